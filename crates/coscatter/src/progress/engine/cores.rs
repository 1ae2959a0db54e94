//! What the scheduler can give the ranks of a host.

use rustix::thread::{gettid, sched_getaffinity};
use std::time::Duration;

/// The shortest time slice that the kernel grants.
const SHORT_SLICE: Duration = Duration::from_micros(100);

/// How many cores the ranks of this host have among them.
pub(super) fn of_host(ranks_on_host: usize) -> usize {
    let usable = std::thread::available_parallelism().map_or(1, |cores| cores.get());
    let allowed = sched_getaffinity(None).map_or(usable, |cores| cores.count() as usize);
    // SAFETY: it takes no pointer.
    let online = usize::try_from(unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }).unwrap_or(usable);
    shared_out([usable, allowed, online], ranks_on_host)
}

/// A rank's share of them, if the host has so many.
pub(super) fn of_rank(ranks_on_host: usize) -> usize {
    (of_host(ranks_on_host) / ranks_on_host.max(1)).max(1)
}

/// A rank that is bound to no more than its share of the machine takes it that a launcher has given each rank its own.
/// A quota, which leaves fewer cores usable than are allowed, is for all of them.
fn shared_out([usable, allowed, online]: [usize; 3], ranks: usize) -> usize {
    let together = allowed.saturating_mul(ranks);
    if usable == allowed && together <= online { together } else { usable }
}

/// The time slice of the engine's thread.
///
/// A thread that wakes on a busy core waits for the running one's slice to end, at a tick, unless its own is shorter
/// (from Linux 6.12 on). So between rounds, when it wakes only to answer, it has the shortest. In a round it computes.
pub(super) struct Slice {
    thread: i32,
    is_short: bool,
}

impl Slice {
    pub fn of_this_thread() -> Slice {
        Slice { thread: gettid().as_raw_pid(), is_short: false }
    }

    /// It only saves time, so failures are ignored.
    pub fn set_short(&mut self, is_short: bool) {
        if std::mem::replace(&mut self.is_short, is_short) != is_short
            && let Some(mut attributes) =
                attributes(self.thread).filter(|it| it.sched_policy == libc::SCHED_OTHER as u32)
        {
            attributes.sched_runtime = if is_short { SHORT_SLICE.as_nanos() as u64 } else { 0 };
            // SAFETY: the kernel reads as much of the structure as it has itself written.
            unsafe { libc::syscall(libc::SYS_sched_setattr, self.thread, &raw const attributes, 0) };
        }
    }
}

fn attributes(thread: i32) -> Option<libc::sched_attr> {
    // SAFETY: the structure has only numbers, and the kernel writes no more than its size.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let size = size_of::<libc::sched_attr>();
        (libc::syscall(libc::SYS_sched_getattr, thread, &raw mut attributes, size, 0) == 0)
            .then_some(attributes)
    }
}

#[test]
fn ranks_that_are_bound_to_a_core_each_have_as_many_as_they_are_unless_the_machine_or_a_quota_says_less() {
    assert_eq!(shared_out([1, 1, 32], 32), 32);
    assert_eq!(shared_out([32, 32, 32], 8), 32);
    assert_eq!(shared_out([1, 1, 32], 64), 1);
    assert_eq!(shared_out([2, 4, 32], 8), 2);
}

#[test]
fn a_short_slice_is_given_back_and_leaves_the_programs_niceness_alone() {
    let seen = || attributes(0).map(|it| (it.sched_runtime, it.sched_nice)).unwrap();
    let check = move || {
        rustix::process::nice(1).unwrap();
        let (mut slice, (usual, nice)) = (Slice::of_this_thread(), seen());
        slice.set_short(true);
        // A kernel that has no such slices shows none.
        assert_eq!(seen(), (usual.min(SHORT_SLICE.as_nanos() as u64), nice));
        slice.set_short(false);
        assert_eq!(seen(), (usual, nice));
    };
    std::thread::spawn(check).join().unwrap();
}
