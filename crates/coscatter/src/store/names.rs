//! The names of a store's files. A file of any other name is the user's, and is never changed or removed.

use std::fmt;

/// A store's first state file. See [`StateName`].
pub(super) const STATE: &str = "state";
/// The job's id, and whether it has closed.
pub(super) const JOB: &str = "job";
/// A file that is being written to take another's place. A stamp follows, except in earlier versions.
pub(super) const REPLACEMENT: &str = "coscatter-replacement";
/// A process of format 5 may have left this, as a copy of a state that a stranger had locked.
const TAKEOVER: &str = "coscatter-takeover";
/// Holds room for the next state file, in a store that machines share.
pub(super) const RESERVE: &str = "coscatter-reserve";
pub(super) const BLOCK: &str = "block-";
/// Waits for a good copy. The next process on this store waits on.
pub(super) const DAMAGED: &str = "damaged-";
/// May be all that is left of something. No later process deletes it, but for the close of a temporary store.
pub(super) const ORPHANED: &str = "orphaned-";

const NUMBERED: &str = "state-";
const MOVED: &str = "state-before-";
const STAMP_DIGITS: usize = 16;

/// The name of a file that holds the store's id and its saved state. A higher one supersedes a lower.
///
/// `N` is a stamp, so a user's backup `state-2` is not taken for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum StateName {
    /// `state-before-N` was `state`, until the start that made `state-N` moved it aside.
    Moved(u64),
    /// `state`.
    First,
    /// `state-N`, from 1.
    Numbered(u64),
}

impl StateName {
    /// The number of the file that supersedes this one.
    pub fn next_number(self) -> u64 {
        match self {
            StateName::Moved(_) | StateName::First => 1,
            StateName::Numbered(number) => number + 1,
        }
    }

    pub fn parse(name: &str) -> Option<StateName> {
        let number = || u64::from_str_radix(&name[name.len() - STAMP_DIGITS..], 16).ok();
        match stem(name) {
            None if name == STATE => Some(StateName::First),
            Some(MOVED) => number().map(StateName::Moved),
            Some(NUMBERED) => number().filter(|it| (1..u64::MAX).contains(it)).map(StateName::Numbered),
            _ => None,
        }
    }
}

impl fmt::Display for StateName {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            StateName::Moved(number) => out.write_str(&stamped(MOVED, *number)),
            StateName::First => out.write_str(STATE),
            StateName::Numbered(number) => out.write_str(&stamped(NUMBERED, *number)),
        }
    }
}

pub(super) fn is_state(name: &str) -> bool {
    StateName::parse(name).is_some()
}

pub(super) fn stamped(stem: &str, stamp: u64) -> String {
    format!("{stem}{stamp:0STAMP_DIGITS$x}")
}

/// The stem, if `name` is one that [`stamped`] makes.
fn stem(name: &str) -> Option<&str> {
    let (stem, stamp) = name.split_at_checked(name.len().checked_sub(STAMP_DIGITS)?)?;
    stamp.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f')).then_some(stem)
}

pub(super) fn is_block(name: &str) -> bool {
    stem(name) == Some(BLOCK)
}

pub(super) fn is_replacement(name: &str) -> bool {
    stem(name).unwrap_or(name) == REPLACEMENT
}

/// Whether a rank reads this file at its start.
pub(super) fn is_in_use(name: &str) -> bool {
    name == JOB || is_state(name) || is_block(name)
}

/// Whether this is a file that was set aside under `prefix`.
pub(super) fn is_set_aside(name: &str, prefix: &str) -> bool {
    stem(name).and_then(|stem| stem.strip_prefix(prefix)?.strip_suffix('-')).is_some_and(is_in_use)
}

pub(super) fn is_ours(name: &str) -> bool {
    is_in_use(name)
        || is_replacement(name)
        || name == TAKEOVER
        || name == RESERVE
        || is_set_aside(name, DAMAGED)
        || is_set_aside(name, ORPHANED)
}
