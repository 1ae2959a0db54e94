//! The state of the whole job. All that concerns one rank is in its `Member`, so that ranks can trade places.

use crate::bounds::Bounds;
use crate::digits::{Digits, Log};
use coscatter_core::model::mix;
use std::hash::{Hash, Hasher};

const MAX_RANKS: usize = 5;
pub(crate) const MAX_EPOCHS: usize = 5;
pub(crate) const MAX_TERMS: usize = 3;

/// The production `Memory`, with its epoch as a place in [`State::epochs`].
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Memory {
    pub promised: u8,
    pub epoch: Option<u8>,
    pub position: (u8, u8),
    pub tail: Digits,
    pub heard: Digits,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Disk {
    pub store: u8,
    pub saved: Memory,
    /// The label of its newest block.
    pub label: Option<Memory>,
}

/// What a rank can come back with later.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Past {
    Backup(Disk),
    /// A paused incarnation: its disk, its memory and its last yes.
    Sleeper(Disk, Memory, u8),
}

/// One rank's part in one epoch. It outlives the process, as its messages can.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Seat {
    /// Some incarnation still serves the epoch.
    pub live: bool,
    /// A bit for each round that it has voted for.
    pub yes: u8,
    pub term: u8,
    /// How many entries it has acknowledged to the leader of each term.
    pub acked: [u8; MAX_TERMS],
    pub log: Log,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Member {
    /// Its newest incarnation serves the epoch that it remembers.
    pub serving: bool,
    /// It has done the present step of the founding.
    pub done: bool,
    /// It has had a bad disk since an epoch last started.
    pub bad: bool,
    pub last_yes: Option<u8>,
    pub memory: Memory,
    pub disk: Disk,
    pub past: Option<Past>,
    /// The greatest name that a store of this rank has had.
    pub newest_store: u8,
    /// By epoch: the store that its charter names.
    pub stores: [u8; MAX_EPOCHS],
    pub seats: [Seat; MAX_EPOCHS],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Epoch {
    pub history: u8,
    pub number: u8,
    pub started: bool,
    /// Its first ledger, and then all that a majority has acknowledged: what any caller may have heard.
    pub decided: Digits,
    /// A bit for each round whose commit was proposed without every vote, and for each that a disk has refused.
    pub unvoted: u8,
    pub refused: u8,
    /// The log of each term's leader. Empty until it is elected.
    pub reigns: [Log; MAX_TERMS],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) enum Stage {
    #[default]
    Seal,
    Promise(u8),
    Install,
    Serve,
    /// All ranks have stopped with an error.
    Stopped,
    /// No disk is left that knows of the job, so whatever follows is another job.
    Erased,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct State {
    pub members: [Member; MAX_RANKS],
    /// Every charter that has been made, in order.
    pub epochs: [Epoch; MAX_EPOCHS],
    pub charters: u8,
    pub stage: Stage,
    /// How much of each bound is used.
    pub restarts: u8,
    pub proposals: u8,
    pub elections: u8,
    pub old_disks: u8,
    /// One epoch's log has decided a round in two ways.
    pub forked: bool,
}

impl State {
    pub fn epochs(&self) -> &[Epoch] {
        &self.epochs[..self.charters.into()]
    }

    pub fn save(&mut self, bounds: &Bounds, rank: usize) {
        if !bounds.bare {
            self.members[rank].disk.saved = self.members[rank].memory;
        }
    }

    /// Whether no founding can follow, so that only the ledgers matter.
    pub fn is_final(&self, bounds: &Bounds) -> bool {
        let is_last_epoch = self.stage == Stage::Serve && self.restarts == bounds.restarts;
        is_last_epoch || matches!(self.stage, Stage::Stopped | Stage::Erased)
    }

    /// Whether the newest incarnation of some rank serves this epoch.
    pub fn is_served(&self, epoch: usize) -> bool {
        self.members.iter().any(|member| member.serving && member.memory.epoch == Some(epoch as u8))
    }

    /// The same for states that differ only in the order of the voters, or of the other ranks.
    pub fn fingerprint(&self, bounds: &Bounds) -> u64 {
        let epochs = usize::from(self.charters);
        let of_member = |(rank, it): (usize, &Member)| {
            let process = (rank < bounds.voters, it.serving, it.done, it.bad, it.last_yes, it.memory);
            hash((process, it.disk, it.past, it.newest_store, &it.stores[..epochs], &it.seats[..epochs]))
        };
        let members = self.members[..bounds.ranks].iter().enumerate().map(of_member);
        let used = [self.restarts, self.proposals, self.elections, self.old_disks];
        hash((members.fold(0, u64::wrapping_add), self.epochs(), self.stage, used, self.forked))
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = Mixer::default();
    value.hash(&mut hasher);
    hasher.finish()
}

/// A state is hundreds of small fields, for which the standard hasher is slow.
#[derive(Default)]
pub(crate) struct Mixer(u64);

impl Hasher for Mixer {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        for chunk in bytes.chunks(8) {
            let mut word = [0; 8];
            word[..chunk.len()].copy_from_slice(chunk);
            let product =
                u128::from(self.0 ^ u64::from_le_bytes(word) ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
            self.0 = product as u64 ^ (product >> 64) as u64;
        }
    }

    fn finish(&self) -> u64 {
        mix(self.0)
    }
}
