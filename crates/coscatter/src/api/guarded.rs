//! Memory that the library has a claim on between two calls, for the bindings, whose languages have no borrows.
//!
//! Invariants: no call writes to a result's own block, and no open round reads what the wait of another will write.

use std::collections::BTreeMap;
use std::ptr::NonNull;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

/// What some memory is kept for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// A result's own block. A write there would change what all ranks read of a committed round.
    Result,
    /// The `out` of an open round, which its wait will write to.
    Output,
}

/// A role, and the addresses at which the memory starts and ends.
type Claim = (Role, usize, usize);

/// A claim on some memory, until it is dropped.
#[derive(Debug)]
pub struct Guarded(Claim);

/// How many hold each claim. A forked child does without them, since it may have inherited the lock in a locked state.
fn claims() -> Option<MutexGuard<'static, BTreeMap<Claim, usize>>> {
    static CLAIMS: Mutex<BTreeMap<Claim, usize>> = Mutex::new(BTreeMap::new());
    static PROCESS: OnceLock<u32> = OnceLock::new();
    let process = std::process::id();
    (*PROCESS.get_or_init(|| process) == process)
        .then(|| CLAIMS.lock().unwrap_or_else(PoisonError::into_inner))
}

fn claim<T>(role: Role, items: NonNull<[T]>) -> Claim {
    let start = items.addr().get();
    (role, start, start.saturating_add(items.len() * size_of::<T>()))
}

impl Guarded {
    /// Claims the memory of `items`.
    pub fn new<T>(role: Role, items: NonNull<[T]>) -> Guarded {
        let claim = claim(role, items);
        if let Some(mut claims) = claims() {
            *claims.entry(claim).or_default() += 1;
        }
        Guarded(claim)
    }

    /// Whether any byte of `items` has that role.
    pub fn overlaps<T>(role: Role, items: NonNull<[T]>) -> bool {
        let (_, start, end) = claim(role, items);
        let shares = |&(_, from, to): &Claim| from.max(start) < to.min(end);
        claims().is_some_and(|claims| claims.range((role, 0, 0)..(role, end, 0)).any(|(it, _)| shares(it)))
    }

    /// What is wrong with the array of this `name` as the input of a round that stays open.
    pub fn check_open_input<T>(name: &str, items: NonNull<[T]>) -> Result<(), String> {
        match Guarded::overlaps(Role::Output, items) {
            true => {
                Err(format!("`{name}` is the `out` of an open round; wait for that first, or pass a copy"))
            }
            false => Ok(()),
        }
    }
}

impl Drop for Guarded {
    fn drop(&mut self) {
        if let Some(mut claims) = claims()
            && let Some(holders @ 2..) = claims.remove(&self.0)
        {
            claims.insert(self.0, holders - 1);
        }
    }
}
