//! A caller who is about to sleep lends its core to the engine's thread.
//!
//! That core is known to be free. Left to itself, the kernel often wakes several ranks' engines on one core.

use crate::os::signals::Monitor;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

pub(super) struct AffinityHint {
    borrower: Pid,
    /// The cores that it may use, while it is tied to one.
    allowed: Monitor<Option<CpuSet>>,
}

impl AffinityHint {
    /// For the thread that calls this.
    pub fn new() -> AffinityHint {
        AffinityHint { borrower: gettid(), allowed: Monitor::new(None) }
    }

    /// Ties the borrower to this thread's core, if it may run there. It only saves time, so failures are ignored.
    pub fn lend(&self) {
        let (mut kept, core) = (self.allowed.lock(), sched_getcpu());
        let allowed = kept.or_else(|| sched_getaffinity(Some(self.borrower)).ok());
        if allowed.is_some_and(|allowed| core < CpuSet::MAX_CPU && allowed.is_set(core)) {
            let mut only = CpuSet::new();
            only.set(core);
            *kept = allowed;
            let _ = sched_setaffinity(Some(self.borrower), &only);
        }
    }

    /// For the borrower, once it runs: it stays where it is, and is free to move again.
    pub fn untie(&self) {
        let mut kept = self.allowed.lock();
        if let Some(allowed) = kept.take() {
            let _ = sched_setaffinity(None, &allowed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_borrower_is_tied_to_one_core_and_then_has_all_its_own_again_however_often_it_was_lent_one() {
        let (affinity_hint, before) = (AffinityHint::new(), sched_getaffinity(None).unwrap());
        for _ in 0..2 {
            std::thread::scope(|scope| _ = scope.spawn(|| affinity_hint.lend()));
        }
        assert_eq!(sched_getaffinity(None).unwrap().count(), 1);
        affinity_hint.untie();
        assert!(sched_getaffinity(None).unwrap() == before);
    }
}
