//! The state of the whole job. All that concerns one rank is in its `Member`, so that ranks can trade places.

use crate::bounds::{Bounds, Failing};
use crate::digits::{Digits, Log, MAX_EPOCHS};
use coscatter_base::mix;
use std::hash::{Hash, Hasher};

const MAX_RANKS: usize = 5;
pub(crate) const MAX_TERMS: usize = 3;
/// The production `Ancestor::EVERY_TERM`.
pub(crate) const EVERY_TERM: u8 = u8::MAX;

/// The production `Memory`, with its epoch as a place in [`State::epochs`].
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Memory {
    pub promised: u8,
    pub epoch: Option<u8>,
    pub position: (u8, u8),
    pub tail: Digits,
    pub heard: Digits,
    /// How many of the last rounds that it has heard were not on most voters' disks then.
    pub heard_unsaved: u8,
    /// The round and the epoch of the last commit that it has given its caller.
    pub given: Option<(u8, u8)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Disk {
    pub store: u8,
    pub saved: Memory,
    /// The label of its newest block.
    pub label: Option<Memory>,
}

/// What a process has acted on, and its disk lacks.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Unsaved {
    /// The epoch that it has inherited.
    pub epoch_config: bool,
    /// Entries that it has acknowledged.
    pub entries: bool,
}

/// One incarnation of a rank.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Process {
    pub memory: Memory,
    /// It serves the epoch that it remembers.
    pub serving: bool,
    /// A bit for each epoch that it will begin if a log names it.
    pub pending_configs: u8,
    pub last_yes: Option<u8>,
    pub unsaved: Unsaved,
}

impl Process {
    /// The epoch that it serves.
    pub fn served(&self) -> Option<usize> {
        self.memory.epoch.filter(|_| self.serving).map(usize::from)
    }

    pub fn pending_configs(&self) -> impl Iterator<Item = usize> + use<> {
        let pending_configs = self.pending_configs;
        (0..MAX_EPOCHS).filter(move |pending_config| pending_configs >> pending_config & 1 == 1)
    }
}

/// What a rank can come back with later.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Past {
    Backup(Disk),
    /// A paused incarnation.
    Sleeper(Disk, Process),
    /// A snapshot, and the epoch that a program which was started on it has stored there. See `snapshot`.
    Started(Disk, Epoch),
}

/// One rank's part in one epoch. It outlives the process, as its messages can.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct VoterIndex {
    /// Some incarnation still serves the epoch.
    pub live: bool,
    /// A bit for each round that it has voted for.
    pub yes: u8,
    pub term: u8,
    /// How many entries it has acknowledged to the leader of each term.
    pub acked: [u8; MAX_TERMS],
    pub log: Log,
    /// The last commit state that it has saved, if disks can fail.
    pub saved: Digits,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Member {
    /// Its newest incarnation.
    pub process: Process,
    /// It has done the present step of the recovery.
    pub done: bool,
    /// It has had a bad disk since the last complete recovery.
    pub bad: bool,
    pub disk: Disk,
    pub past: Option<Past>,
    /// The greatest name that a store of this rank has had.
    pub newest_store: u8,
    /// Its store in the epoch that was founded on snapshots, until that has a place.
    pub snapshot_store: u8,
    /// By epoch: the store that its epoch config names.
    pub stores: [u8; MAX_EPOCHS],
    pub voter_indexs: [VoterIndex; MAX_EPOCHS],
}

impl Member {
    /// Its newest incarnation stops serving.
    pub fn leave(&mut self) {
        self.process.served().into_iter().for_each(|epoch| self.voter_indexs[epoch].live = false);
        self.process.serving = false;
    }

    pub fn counts_as_bad(&self, bounds: &Bounds) -> bool {
        self.bad || (self.process.unsaved.entries && bounds.failing == Failing::AsBad)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Epoch {
    pub history: u8,
    pub number: u8,
    /// The epoch whose log was asked to hand over to it, if it is a pending config.
    pub from: Option<u8>,
    /// The epoch whose log it takes over, by a handover or under seal.
    pub parent: Option<u8>,
    /// The term that it records for its parent, and for the parent of that if it has adopted a pending config unseen.
    pub terms: (u8, Option<u8>),
    /// A pending config has started once it is named, even if nobody has heard that.
    pub started: bool,
    /// The length of its first commit state.
    pub inherited: u8,
    /// Its first commit state, and then all that a majority has acknowledged: what any caller may have heard.
    pub decided: Digits,
    /// A bit for each round whose commit was proposed without every vote, and for each that a disk has refused.
    pub unvoted: u8,
    pub refused: u8,
    /// The log of each term's leader. Empty until it is elected.
    pub reigns: [Log; MAX_TERMS],
    /// The last position that any voter has saved, if disks can fail.
    pub saved: (u8, u8),
}

impl Epoch {
    pub fn begin_with(&mut self, commit_state: Digits) {
        (self.decided, self.inherited) = (commit_state, commit_state.len());
    }

    pub fn first_commit_state(&self) -> Digits {
        self.decided.first(self.inherited)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) enum Stage {
    MembershipCheck,
    #[default]
    Seal,
    /// With the number, and the epoch that is to hand over.
    Promise(u8, Option<u8>),
    /// The last epoch is a pending config that has not been named.
    HandOver,
    Install,
    Serve,
    /// All ranks have stopped with an error.
    Stopped,
    /// They have stopped because a logged commit can neither be kept nor dropped.
    Disputed,
    /// No disk is left that knows of the job, so whatever follows is another job.
    Erased,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct State {
    pub members: [Member; MAX_RANKS],
    /// Every epoch config that has been made, and every pending config that all have promised, in order.
    pub epochs: [Epoch; MAX_EPOCHS],
    pub epoch_configs: u8,
    pub stage: Stage,
    /// How much of each bound is used.
    pub restarts: u8,
    pub proposals: u8,
    pub elections: u8,
    pub old_disks: u8,
    /// One epoch's log has decided a round in two ways.
    pub forked: bool,
    /// An epoch config differs from what one of its own processes has heard.
    pub retold: bool,
}

impl State {
    pub fn epochs(&self) -> &[Epoch] {
        &self.epochs[..self.epoch_configs.into()]
    }

    pub fn last_epoch(&self) -> usize {
        usize::from(self.epoch_configs - 1)
    }

    pub fn save(&mut self, bounds: &Bounds, rank: usize) {
        let Member { process, disk, .. } = &mut self.members[rank];
        process.unsaved = Unsaved::default();
        if !bounds.bare {
            disk.saved = process.memory;
        }
        if let (Some(epoch), Memory { position, tail, .. }) = (process.served(), process.memory) {
            self.note_saved(bounds, rank, epoch, position, tail);
        }
    }

    pub fn note_saved(
        &mut self,
        bounds: &Bounds,
        rank: usize,
        epoch: usize,
        position: (u8, u8),
        tail: Digits,
    ) {
        if bounds.failing != Failing::Never {
            self.epochs[epoch].saved = self.epochs[epoch].saved.max(position);
            self.members[rank].voter_indexs[epoch].saved = tail;
        }
    }

    /// Whether one more bad disk, this rank's, is within the bounds.
    pub fn may_go_bad(&self, bounds: &Bounds, rank: usize) -> bool {
        let others = (0..bounds.voters).filter(|&it| it != rank && self.members[it].counts_as_bad(bounds));
        rank >= bounds.voters || others.count() < bounds.bad_voters
    }

    /// Whether no recovery can follow, so that only the commit states matter.
    pub fn is_final(&self, bounds: &Bounds) -> bool {
        let has_rival = || {
            let from = self.epochs[self.last_epoch()].from;
            self.epochs[..self.last_epoch()].iter().any(|epoch| epoch.from == from)
        };
        match self.stage {
            Stage::Serve => self.restarts == bounds.restarts,
            Stage::HandOver => self.restarts == bounds.restarts && !has_rival(),
            Stage::MembershipCheck | Stage::Seal | Stage::Promise(..) | Stage::Install => false,
            Stage::Stopped | Stage::Disputed | Stage::Erased => true,
        }
    }

    /// Whether the newest incarnation of some rank serves this epoch, or waits for it to name a pending config.
    pub fn is_heeded(&self, epoch: usize) -> bool {
        let is_awaited = |pending_config: usize| {
            !self.epochs[pending_config].started && self.epochs[pending_config].from == Some(epoch as u8)
        };
        self.members
            .iter()
            .any(|it| it.process.served() == Some(epoch) || it.process.pending_configs().any(is_awaited))
    }

    /// The same for states that differ only in the order of the voters, or of the other ranks.
    pub fn fingerprint(&self, bounds: &Bounds) -> u64 {
        let epochs = usize::from(self.epoch_configs);
        let of_member = |(rank, it): (usize, &Member)| {
            let process = (rank < bounds.voters, it.process, it.done, it.bad);
            hash((
                process,
                it.disk,
                it.past,
                it.newest_store,
                it.snapshot_store,
                &it.stores[..epochs],
                &it.voter_indexs[..epochs],
            ))
        };
        let members = self.members[..bounds.ranks].iter().enumerate().map(of_member);
        let used = [self.restarts, self.proposals, self.elections, self.old_disks];
        hash((members.fold(0, u64::wrapping_add), self.epochs(), self.stage, used, self.forked, self.retold))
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
