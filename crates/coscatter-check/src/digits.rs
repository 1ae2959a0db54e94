//! Commit states and logs in a few bytes, so that a state is cheap to copy and to hash.

use std::fmt;

pub(crate) const MAX_EPOCHS: usize = 6;

/// Up to eight numbers from 1 to 15.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Digits(u32);

impl Digits {
    pub fn len(self) -> u8 {
        (u32::BITS - self.0.leading_zeros()).div_ceil(4) as u8
    }

    /// The digit at `place`, counted from 1 as rounds and log entries are; 0 if there is none.
    pub fn at(self, place: u8) -> u8 {
        if (1..=8).contains(&place) { (self.0 >> (4 * (place - 1))) as u8 & 15 } else { 0 }
    }

    pub fn last(self) -> u8 {
        self.at(self.len())
    }

    pub fn with(self, digit: u8) -> Digits {
        assert!(self.len() < 8 && (1..16).contains(&digit), "the bounds are too large for the model");
        Digits(self.0 | u32::from(digit) << (4 * self.len()))
    }

    pub fn first(self, count: u8) -> Digits {
        Digits((u64::from(self.0) & ((1 << (4 * count)) - 1)) as u32)
    }

    pub fn starts_with(self, other: Digits) -> bool {
        self.first(other.len()) == other
    }

    pub fn iter(self) -> impl Iterator<Item = u8> {
        (1..=self.len()).map(move |place| self.at(place))
    }

    /// The pending config that a commit state names.
    pub fn successor(self) -> Option<u8> {
        if let Some(Verdict::HandOver(pending_config)) = Verdict::of(self.last()) {
            Some(pending_config)
        } else {
            None
        }
    }

    /// A commit state as callers hear it.
    pub fn as_heard(self) -> Digits {
        self.successor().map_or(self, |_| self.first(self.len() - 1).with(Verdict::Restarted.digit()))
    }
}

/// A round's outcome, as one digit of a commit state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Any failure that can race with a commit.
    Timeout,
    /// Any veto.
    Disk,
    Restarted,
    HistoryLost,
    /// With the epoch in which the round ran.
    Commit(u8),
    /// The last entry of a log, with the pending config that it names. The first epoch is nobody's pending config.
    HandOver(u8),
}

impl Verdict {
    const FAILURES: [Verdict; 4] =
        [Verdict::Timeout, Verdict::Disk, Verdict::Restarted, Verdict::HistoryLost];
    const FIRST_COMMIT: u8 = 5;
    const LAST_COMMIT: u8 = Verdict::FIRST_COMMIT + MAX_EPOCHS as u8 - 1;

    pub fn digit(self) -> u8 {
        match self {
            Verdict::Timeout => 1,
            Verdict::Disk => 2,
            Verdict::Restarted => 3,
            Verdict::HistoryLost => 4,
            Verdict::Commit(epoch) => Verdict::FIRST_COMMIT + epoch,
            Verdict::HandOver(pending_config) => Verdict::LAST_COMMIT + pending_config,
        }
    }

    pub fn of(digit: u8) -> Option<Verdict> {
        match digit {
            0 => None,
            1..Verdict::FIRST_COMMIT => Some(Verdict::FAILURES[usize::from(digit - 1)]),
            Verdict::FIRST_COMMIT..=Verdict::LAST_COMMIT => {
                Some(Verdict::Commit(digit - Verdict::FIRST_COMMIT))
            }
            _ => Some(Verdict::HandOver(digit - Verdict::LAST_COMMIT)),
        }
    }
}

/// Shows them as a commit state.
impl fmt::Debug for Digits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter().filter_map(Verdict::of)).finish()
    }
}

/// A Raft log. The first entry of each term is empty, and each other one decides a round.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Log {
    /// The term of each entry.
    pub terms: Digits,
    /// The commit state after the last entry.
    pub commit_state: Digits,
}

impl Log {
    pub fn position(self) -> (u8, u8) {
        (self.terms.last(), self.terms.len())
    }

    pub fn first(self, entries: u8) -> Log {
        let decides = |&index: &u8| self.terms.at(index) == self.terms.at(index - 1);
        let rounds_cut = (entries + 1..=self.terms.len()).filter(decides).count() as u8;
        Log {
            terms: self.terms.first(entries),
            commit_state: self.commit_state.first(self.commit_state.len() - rounds_cut),
        }
    }
}
