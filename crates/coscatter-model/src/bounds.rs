//! How large a run may be, and what may go wrong in it.

use std::fmt;

/// A defect put into the model, or switched on in the code, to show that the check can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    /// The planted bug of `Evidence::adopt`: a restarted voter counts as its former self.
    Trusting,
    /// An epoch's number is not stored before its charter.
    NoPromise,
    /// A survivor vouches that nothing committed, whatever it voted for.
    CarelessWitness,
    /// A voter gives its evidence, and goes on serving.
    NoSeal,
    /// A voter gives only what it knows to be decided.
    NoTail,
    /// A voter acknowledges any entry before it is saved.
    EarlyAck,
    /// A commit is proposed with one vote missing.
    MissingVote,
}

/// The counts are for a whole run, which begins before the first founding.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bounds {
    pub ranks: usize,
    /// The first so many ranks keep the log.
    pub voters: usize,
    pub restarts: u8,
    /// Outcomes that a leader puts in its log. Each founding fails a round besides.
    pub proposals: u8,
    /// Changes of leader within an epoch.
    pub elections: u8,
    /// How many of the restarts may be on an old disk.
    pub old_disks: u8,
    /// How many voters may have had a bad disk since an epoch last started. Other ranks always may.
    pub bad_voters: usize,
    /// Whether saves can fail, and rounds with them.
    pub failing_disks: bool,
    pub bare: bool,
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
            bad_voters: ranks / 2,
            failing_disks: false,
            bare: false,
            flaw: None,
        }
    }

    pub fn with_non_voter(self) -> Bounds {
        Bounds { ranks: self.ranks + 1, ..self }
    }

    pub fn with_old_disks(self, old_disks: u8) -> Bounds {
        Bounds { old_disks, ..self }
    }

    pub fn with_failing_disks(self) -> Bounds {
        Bounds { failing_disks: true, ..self }
    }

    pub fn with_flaw(self, flaw: Flaw) -> Bounds {
        Bounds { flaw: Some(flaw), ..self }
    }

    pub fn bare(self) -> Bounds {
        Bounds { bare: true, ..self }
    }

    pub fn beyond_tolerance(self) -> Bounds {
        Bounds { bad_voters: self.voters, ..self }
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
        let modes = [(self.bare, "bare"), (self.failing_disks, "failing disks")];
        modes.iter().filter(|(is_on, _)| *is_on).try_for_each(|(_, mode)| write!(f, ", {mode}"))?;
        self.flaw.iter().try_for_each(|flaw| write!(f, ", {flaw:?}"))
    }
}
