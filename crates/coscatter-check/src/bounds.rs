//! How large a run may be, and what may go wrong in it.

use std::fmt;

/// A defect put into the model, or switched on in the code, to show that the check can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    /// The planted bug of `RecoveryState::adopt`: a restarted voter counts as its former self.
    Trusting,
    /// An epoch's number is not stored before its epoch config.
    NoPromise,
    /// A survivor vouches that nothing committed, whatever it voted for.
    CarelessWitness,
    /// A voter gives its recovery state, and goes on serving.
    NoSeal,
    /// A voter gives only what it knows to be decided.
    NoTail,
    /// A voter acknowledges any entry before it is saved.
    EarlyAck,
    /// A commit is proposed with one vote missing.
    MissingVote,
    /// The old log is asked to hand over before all have stored the pending config's number.
    HastyHandover,
    /// A sealed rank still begins the pending configs that it has promised.
    PendingConfigAfterSeal,
    /// A block's label names its epoch, and lacks the epoch's first commit state.
    ThinLabel,
    /// A restarted rank has joined, and so recovered, before it has saved its epoch.
    EarlyJoin,
    /// A disk failure follows another that no voter has saved.
    TwoUnsaved,
    /// Failures of any kind are acknowledged unsaved.
    UnsavedTimeout,
    /// The commit of a round that stores nothing is acknowledged unsaved, on sound disks too.
    UnsavedGather,
    /// Ranks hear that a veto is on most voters' disks when it has only been acknowledged.
    SaidSaved,
    /// An epoch overrules any commit that its ancestor's log lacked, whatever the terms.
    AnyTerm,
    /// It overrules one of the very term in which that log ended.
    SameTerm,
}

/// Whose saves can fail. Rounds then fail for a disk, and voters acknowledge that unsaved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failing {
    Never,
    /// A voter counts as bad until it has saved all that it acknowledged.
    AsBad,
    /// Everybody's, however many disks are bad besides.
    All,
}

/// The counts are for a whole run, which begins before the first recovery.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bounds {
    pub ranks: usize,
    /// The first so many ranks keep the log.
    pub voters: usize,
    pub restarts: u8,
    /// Outcomes that a leader puts in its log. Each recovery fails a round besides.
    pub proposals: u8,
    /// Changes of leader within an epoch.
    pub elections: u8,
    /// How many of the restarts may be on an old disk.
    pub old_disks: u8,
    /// Whether an old disk can be a copy. Otherwise it is a paused process's, which is far fewer states.
    pub backups: bool,
    /// Whether a program can be started on snapshots of the disks, apart from the job, before one comes back as an old disk.
    pub snapshots: bool,
    /// How many voters may have had a bad disk since the last complete recovery. Other ranks always may.
    pub bad_voters: usize,
    pub failing: Failing,
    /// Whether the roll can also be called without a new process: for a new name, or after a long wait.
    pub renames: bool,
    /// Whether every recovery seals, as it does when the membership check comes at a bad moment. That is far fewer states.
    pub always_seals: bool,
    pub bare: bool,
    /// A bit for each round, from 0, that is a gather. Its votes store no block, and so no label.
    pub gathers: u16,
    pub flaw: Option<Flaw>,
}

impl Bounds {
    /// All ranks vote, and as many disks go bad as docs/guarantees.md tolerates.
    pub fn tolerated(ranks: usize, restarts: u8, proposals: u8, elections: u8) -> Bounds {
        Bounds {
            ranks,
            voters: ranks,
            restarts,
            proposals,
            elections,
            old_disks: 0,
            backups: false,
            snapshots: false,
            bad_voters: ranks / 2,
            failing: Failing::Never,
            renames: false,
            always_seals: false,
            bare: false,
            gathers: 0,
            flaw: None,
        }
    }

    pub fn with_non_voter(self) -> Bounds {
        Bounds { ranks: self.ranks + 1, ..self }
    }

    pub fn with_old_disks(self, old_disks: u8) -> Bounds {
        Bounds { old_disks, backups: true, ..self }
    }

    pub fn with_started_snapshot(self) -> Bounds {
        Bounds { old_disks: 1, snapshots: true, ..self }
    }

    pub fn with_sleeper(self) -> Bounds {
        Bounds { old_disks: 1, ..self }
    }

    pub fn with_failing(self, failing: Failing) -> Bounds {
        Bounds { failing, ..self }
    }

    pub fn with_bad_voters(self, bad_voters: usize) -> Bounds {
        Bounds { bad_voters, ..self }
    }

    pub fn with_renames(self) -> Bounds {
        Bounds { renames: true, ..self }
    }

    pub fn sealed(self) -> Bounds {
        Bounds { always_seals: true, ..self }
    }

    pub fn with_flaw(self, flaw: Flaw) -> Bounds {
        Bounds { flaw: Some(flaw), ..self }
    }

    pub fn bare(self) -> Bounds {
        Bounds { bare: true, ..self }
    }

    pub fn with_gathers(self, gathers: u16) -> Bounds {
        Bounds { gathers, ..self }
    }

    pub fn is_gather(&self, round: u8) -> bool {
        self.gathers >> round & 1 == 1
    }

    pub fn beyond_tolerance(self) -> Bounds {
        self.with_bad_voters(self.voters)
    }

    pub fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    pub fn majority(&self) -> usize {
        self.voters / 2 + 1
    }
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Bounds { voters, restarts, old_disks, bad_voters, proposals, elections, .. } = self;
        write!(f, "voters {voters}+{}, bad {bad_voters}, ", self.ranks - voters)?;
        write!(f, "restarts {restarts} (old {old_disks}), proposals {proposals}, elections {elections}")?;
        let modes = [
            (self.always_seals, "sealed"),
            (*old_disks > 0 && !self.backups && !self.snapshots, "no copies"),
            (self.snapshots, "started snapshot"),
            (self.bare, "bare"),
            (self.renames, "renames"),
            (self.failing == Failing::AsBad, "failing disks"),
            (self.failing == Failing::All, "all disks fail"),
        ];
        modes.iter().filter(|(is_on, _)| *is_on).try_for_each(|(_, mode)| write!(f, ", {mode}"))?;
        if self.gathers != 0 {
            write!(f, ", gathers {:#x}", self.gathers)?;
        }
        self.flaw.iter().try_for_each(|flaw| write!(f, ", {flaw:?}"))
    }
}
