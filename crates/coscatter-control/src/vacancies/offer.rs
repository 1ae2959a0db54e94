//! What launchers and `coscatter drain` say to the job, and what its ranks reply.

use coscatter_base::{EpochId, Incarnation, MemberInfo, Rank, Roster};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;

/// What a launcher or a command says to the job, again and again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    /// Its random name.
    pub taker: u64,
    /// The digest of the id of the job whose ranks it would start, if it would start any.
    pub job: Option<u64>,
    /// The most ranks that it can run as a spare.
    pub room: u32,
    /// Its machine has been replaced as slow, so it takes ranks only if no other spare can.
    pub is_last_resort: bool,
    /// What it wants.
    pub purpose: Purpose,
    /// The moves whose ranks it is starting. This renews their leases.
    pub taken: Vec<Move>,
    /// The last few moves for which it runs no process, and never will.
    pub given_back: Vec<(u64, Ending)>,
    /// Processes of its own that have stopped, while it is not known that their ranks have others.
    pub stopped: Vec<Process>,
    /// The ranks that it has started again, until these have joined. In a running job it names their stopped processes,
    /// and for a job that is starting again the new ones.
    pub retaken: Vec<Process>,
}

/// Why a taker has given back its share of a move.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    /// Its lease has run out or been revoked. It can be tried again.
    Lapsed,
    /// The program has ended before it joined.
    ProgramFailed,
    /// A deputy has declined.
    NoThirdCopies,
}

/// Why an [`Offer`] is made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    /// It would take no further ranks.
    Watch,
    /// It would take only the ranks of its stopped processes.
    TakeBack,
    /// An idle machine would take a whole host.
    Spare,
    /// The machine of this process would take a share of one.
    Absorb(Process),
    /// A launcher is about to start these ranks, on hosts of these names.
    Return(Vec<(Rank, String)>),
    /// The user wants the job to leave a host.
    Drain {
        /// The host's name.
        host: String,
        /// It waits for no checkpoint.
        at_once: bool,
    },
}

/// A process, as far as its launcher can name it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Process {
    /// It has told its launcher that it joined, under this name.
    Member(Rank, Incarnation),
    /// It was started on a host of this name, perhaps to succeed that incarnation.
    OnHost(Rank, String, Option<Incarnation>),
}

/// Why ranks move.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cause {
    /// Their host is missed.
    Loss,
    /// Their host is drained.
    Drain,
    /// Another machine runs their command.
    Return,
    /// The job has found their host slow, and drains it.
    Slowness,
}

/// The replacement of some processes, under one lease. It is over for good once an epoch lacks one of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    pub(super) id: u64,
    /// The number of the epoch in which it was planned.
    pub(super) epoch: u64,
    pub(super) cause: Cause,
    /// By ascending rank.
    pub(super) seats: Vec<Seat>,
}

/// A process that is to be replaced, and who starts its successor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Seat {
    pub rank: Rank,
    pub incarnation: Incarnation,
    pub store: u64,
    pub host: String,
    pub taker: u64,
    /// A rank that the taker was running in that epoch.
    pub beside: Option<Rank>,
}

/// What a rank says to an [`Offer`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    /// The job's number of ranks.
    pub size: u32,
    /// The first epoch of this rank's job, once it has joined.
    pub history: Option<EpochId>,
    /// The number of this rank's epoch, or 0.
    pub epoch: u64,
    /// Where that epoch's voters listen. They stand in for seeds that have died. A rank that has not joined names rank 0.
    pub voters: Vec<SocketAddr>,
    /// Some rank of that epoch is away.
    pub misses_ranks: bool,
    /// This rank's caller waits for the others, or its last call has failed for lack of one.
    pub is_waiting: bool,
    /// The answer to its purpose.
    pub verdict: Verdict,
    /// Those of the free ranks that another host had, which the job has given up.
    pub(super) abandoned: Vec<Rank>,
    pub(super) moves: Vec<(u64, Progress)>,
    pub(super) stopped: Vec<(Rank, Succession)>,
}

/// The answer to a [`Purpose`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// This rank misses nobody.
    NoVacancy,
    /// Ranks may be about to move, so an offer should come again soon.
    Undecided,
    /// The leader is working on this very offer, or it must wait for another move.
    Polling,
    /// No holder of this rank's blocks has answered that it has them all.
    NoHolder(Rank),
    /// The lost host had so many ranks.
    NoRoom(u32),
    /// The taker may start its ranks, and has so long from its offer for them to join.
    Granted(Move, Duration),
    /// These ranks need no lease, since no other machine runs them.
    Free(Vec<Rank>),
    /// The job keeps no copies, so no host can ever be replaced without a loss.
    Bare,
    /// The job has closed.
    Closed,
    /// To a drain.
    Draining(Draining),
    /// The job has another id, so neither has a say over the other.
    OtherJob,
}

/// How a drain stands.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Draining {
    /// The other hosts have no majority of the voters, so the job could not go on.
    NeedsItsVoters,
    /// Nobody has offered room for its ranks.
    AwaitsSpare,
    /// The program has yet to take a checkpoint.
    AwaitsCheckpoint,
    /// Its ranks are being started elsewhere.
    Moving,
    /// The program has ended there before it joined.
    Failed,
    /// A host that stays could not keep third copies of its blocks.
    NoThirdCopies,
    /// No rank runs on a host of that name. Once all have caught up, this says whether the job has lost a block.
    NoRanks(Option<bool>),
}

/// How a move stands for one of its takers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Progress {
    /// Its lease lasts so long from the offer.
    Renewed(Duration),
    /// Another taker has given back its share, a deputy has declined, the move must give way to a takeover, or it is over
    /// without this share.
    Revoked(Ending),
    /// An epoch has begun with successors for this share.
    Filled,
    /// The same, but they run on the old stores, and on the old host, which has this name.
    FilledInPlace(String),
    /// A voter has its lease, and no grant can follow any more.
    Unclaimed,
}

/// What has become of a stopped process's rank.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Succession {
    /// An epoch has begun with another process, which has its blocks.
    Done,
    /// Another process has joined, answers, or has a lease.
    Pending,
    /// None of these.
    Failed,
    /// The job is starting again on its stores, and has heard of no process of that rank.
    Absent,
    /// The job is starting again, and cannot go on from the store that its process of that rank has.
    Wanted,
}

/// Whether `host` is the name of that `machine`, or of one of its pretend hosts, which go on with a hyphen.
pub(super) fn is_of_machine(host: &str, machine: &str) -> bool {
    host.strip_prefix(machine).is_some_and(|it| it.is_empty() || it.starts_with('-'))
}

impl Offer {
    /// An offer that has taken nothing yet.
    pub fn new(taker: u64, room: u32, purpose: Purpose) -> Offer {
        Offer {
            taker,
            job: None,
            room,
            is_last_resort: false,
            purpose,
            taken: Vec::new(),
            given_back: Vec::new(),
            stopped: Vec::new(),
            retaken: Vec::new(),
        }
    }

    /// Whether it is only that of a launcher which has ranks and stands by. Every host may make one.
    pub fn is_routine(&self) -> bool {
        matches!(self.purpose, Purpose::Absorb(_) | Purpose::Watch)
            && self.taken.is_empty()
            && self.stopped.is_empty()
            && self.retaken.is_empty()
    }

    /// How often it is made to a job of `size`.
    pub fn gap(&self, size: usize) -> Duration {
        let hosts = if self.is_routine() { size as u32 / self.room.max(1) } else { 0 };
        Duration::from_millis(250).max(Duration::from_millis(4) * hosts)
    }

    pub(super) fn has_taken(&self, id: u64) -> bool {
        self.taken.iter().any(|it| it.id == id)
    }
}

impl Reply {
    pub(crate) fn new(size: u32, verdict: Verdict) -> Reply {
        let (history, epoch, voters, misses_ranks, is_waiting, abandoned, moves, stopped) =
            Default::default();
        Reply { size, history, epoch, voters, misses_ranks, is_waiting, verdict, abandoned, moves, stopped }
    }

    /// Adds which ranks of `offer` are `absent` or `wanted`, for a rank that is waiting for the job to start again.
    pub(crate) fn note_absent(&mut self, offer: &Offer, absent: &[Rank], wanted: &[Rank]) {
        let succession = |rank| match () {
            _ if wanted.contains(&rank) => Succession::Wanted,
            _ if absent.contains(&rank) => Succession::Absent,
            _ => Succession::Pending,
        };
        self.stopped = offer.stopped.iter().map(|it| (it.rank(), succession(it.rank()))).collect();
    }
}

impl Process {
    /// Its rank.
    pub fn rank(&self) -> Rank {
        let (Process::Member(rank, _) | Process::OnHost(rank, ..)) = self;
        *rank
    }

    pub(super) fn is_on(&self, roster: &Roster) -> bool {
        roster.member_infos().get(self.rank().index()).is_some_and(|member| match self {
            Process::Member(_, name) => member.incarnation == *name,
            Process::OnHost(_, host, old) => member.host.name == *host && Some(member.incarnation) != *old,
        })
    }

    /// Whether the roster still has its predecessor, so that the next may have this process.
    pub(super) fn may_follow(&self, roster: &Roster) -> bool {
        matches!(*self, Process::OnHost(rank, _, Some(old)) if Process::Member(rank, old).is_on(roster))
    }
}

impl Seat {
    pub fn new(old: &MemberInfo, taker: u64, beside: Option<Rank>) -> Seat {
        let MemberInfo { rank, incarnation, store, .. } = *old;
        Seat { rank, incarnation, store, host: old.host.name.clone(), taker, beside }
    }

    pub fn is_unchanged(&self, roster: &Roster) -> bool {
        Process::Member(self.rank, self.incarnation).is_on(roster)
    }

    /// Whether its rank has the same host and store there, under whichever process.
    pub fn is_in_place(&self, roster: &Roster) -> bool {
        let member = roster.member_infos().get(self.rank.index());
        member.is_some_and(|it| it.store == self.store && it.host.name == self.host)
    }
}

impl Move {
    pub(super) fn ranks(&self) -> impl Iterator<Item = Rank> {
        self.seats.iter().map(|it| it.rank)
    }

    /// The processes that it replaces, if it is open on this `roster`.
    pub(super) fn predecessors(&self, roster: &Roster) -> Vec<MemberInfo> {
        self.ranks().map(|it| roster.member_infos()[it.index()].clone()).collect()
    }

    pub(super) fn share(&self, taker: u64) -> impl Iterator<Item = &Seat> {
        self.seats.iter().filter(move |it| it.taker == taker)
    }

    pub(super) fn involves(&self, taker: u64) -> bool {
        self.share(taker).next().is_some()
    }

    pub(super) fn is_open(&self, roster: &Roster) -> bool {
        self.seats.iter().all(|it| it.is_unchanged(roster))
    }

    /// How it has ended for `taker`, if it has in the epoch of this `number`.
    pub(super) fn outcome(&self, taker: u64, number: u64, roster: &Roster) -> Option<Progress> {
        if number <= self.epoch || self.is_open(roster) {
            return None;
        }
        Some(match self.share(taker).find(|it| !it.is_unchanged(roster)) {
            _ if self.share(taker).any(|it| !it.is_in_place(roster)) => Progress::Filled,
            Some(seat) => Progress::FilledInPlace(seat.host.clone()),
            None => Progress::Revoked(Ending::Lapsed),
        })
    }
}
