//! The names of a store's files. A file of any other name is the user's, and is never changed or removed.

/// The saved state. It holds the store's id, so it carries the lock too.
pub(super) const STATE: &str = "state";
/// The job's name, and whether it has closed.
pub(super) const JOB: &str = "job";
/// A file that is being written to take another's place. A stamp follows, except in earlier versions.
pub(super) const REPLACEMENT: &str = "coscatter-replacement";
/// A copy of the state that is to take the place of one which a stranger has locked.
pub(super) const TAKEOVER: &str = "coscatter-takeover";
pub(super) const BLOCK: &str = "block-";
/// Waits for a good copy. The next process on this store waits on.
pub(super) const DAMAGED: &str = "damaged-";
/// May be all that is left of something. No later process deletes it, but for the close of a temporary store.
pub(super) const ORPHANED: &str = "orphaned-";

const STAMP_DIGITS: usize = 16;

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
    [STATE, JOB].contains(&name) || is_block(name)
}

/// Whether this is a file that was set aside under `prefix`.
pub(super) fn is_set_aside(name: &str, prefix: &str) -> bool {
    stem(name).and_then(|stem| stem.strip_prefix(prefix)?.strip_suffix('-')).is_some_and(is_in_use)
}

pub(super) fn is_ours(name: &str) -> bool {
    is_in_use(name)
        || is_replacement(name)
        || name == TAKEOVER
        || is_set_aside(name, DAMAGED)
        || is_set_aside(name, ORPHANED)
}
