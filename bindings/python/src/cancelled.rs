//! Takes the arrays back from rounds that a failure has ended. A retry needs them, and may still hold those rounds.

use crate::locking::lock;
use pyo3::prelude::*;
use std::sync::{Mutex, Weak};

/// A round that has been begun.
pub(crate) trait Holder: Send + Sync {
    /// It is called without the GIL.
    fn release_if_failed(&self);
}

/// Used only with the GIL, so that no fork finds it locked.
static HOLDERS: Mutex<Vec<Weak<dyn Holder>>> = Mutex::new(Vec::new());

pub(crate) fn watch(_gil: Python<'_>, holder: Weak<dyn Holder>) {
    let mut holders = lock(&HOLDERS);
    holders.retain(|it| it.strong_count() > 0);
    holders.push(holder);
}

/// Call it whenever the caller is given a failure.
pub(crate) fn release(py: Python<'_>) {
    let holders = Vec::from_iter(lock(&HOLDERS).iter().filter_map(Weak::upgrade));
    holders.iter().for_each(|holder| py.detach(|| holder.release_if_failed()));
}
