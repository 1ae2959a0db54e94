//! The input of an open round is the caller's. Whatever it does, no rank crashes or hangs.

use crate::harness::PATIENCE;
use crate::harness::reference::noise;
use crate::harness::threads::{configs, each, job, job_with};
use coscatter::{Config, Durability, Error, Fault, Layout, Options, Policy, Rank, Sum, World};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::channel;
use std::sync::{Arc, Mutex};
use std::thread;

/// An index of cell 0, which runs the caller's code when it is read and when it is dropped.
struct Hooked<F: Fn(&str)>(F);

impl<F: Fn(&str)> AsRef<[u32]> for Hooked<F> {
    fn as_ref(&self) -> &[u32] {
        self.0("as_ref");
        &[0]
    }
}

impl<F: Fn(&str)> Drop for Hooked<F> {
    fn drop(&mut self) {
        self.0("drop");
    }
}

#[test]
fn an_input_is_borrowed_once_and_dropped_on_its_callers_thread() {
    job(&[1, 1], |world| {
        let seen = Arc::new(Mutex::new(Vec::new()));
        let noted = seen.clone();
        let cells = Hooked(move |what| noted.lock().unwrap().push((what.to_owned(), thread::current().id())));
        world.begin(&Layout::blocks(2, 2), Sum, cells, [1], Options::new()).unwrap().wait().unwrap();
        assert_eq!(
            *seen.lock().unwrap(),
            ["as_ref", "drop"].map(|it| (it.to_owned(), thread::current().id()))
        );
    });
}

#[test]
fn an_input_that_panics_leaves_its_rank_running() {
    job(&[1, 1], |world| {
        let layout = Layout::blocks(2, 2);
        for fatal in ["as_ref", "drop"] {
            let cells = Hooked(move |what| assert!(what != fatal || thread::panicking(), "on purpose"));
            let round = || world.begin(&layout, Sum, cells, [1], Options::new())?.wait();
            assert!(catch_unwind(AssertUnwindSafe(round)).is_err());
        }
        assert_eq!(
            world.open::<i32>(world.last_committed().unwrap().round, &layout).unwrap().read(&[0]),
            Ok(vec![2])
        );
        assert_eq!(world.scatter(&layout, Sum, &[0], &[2]).unwrap().read(&[0]), Ok(vec![4]));
    });
}

#[test]
fn the_input_of_a_dropped_round_can_call_its_world_and_be_the_last_to_hold_it() {
    let mut others = each(configs(&[1, 1, 1], |_| {}), |config| World::join(config).unwrap());
    let (world, layout) = (Arc::new(others.pop().unwrap()), Layout::blocks(3, 3));
    let ((tell, told), held) = (channel(), world.clone());
    let cells = Hooked(move |what| _ = (what == "drop").then(|| tell.send(held.status().is_ok())));
    // The others have not called, so the input is still needed, and this drop must not wait for them.
    drop(world.begin(&layout, Sum, cells, [1], Options::new()).unwrap());
    drop(world);
    // Whether the first round commits depends on how soon that world ends.
    let round = |other: &World| other.scatter(&layout, Sum, &[0], &[1]).err();
    each(others.iter().collect(), round);
    assert_eq!(told.recv_timeout(PATIENCE), Ok(true));
    for error in each(others.iter().collect(), round) {
        assert_eq!(error.unwrap().fault(), Some(&Fault::Unreachable { rank: Rank(2) }));
    }
}

/// An array that one thread writes while the library reads it, as a C program can. Rust's types forbid that.
#[derive(Clone)]
struct Racy(Arc<[AtomicU64]>);

impl<T: bytemuck::Pod> AsRef<[T]> for Racy {
    fn as_ref(&self) -> &[T] {
        // SAFETY: none, once it is written to. The library is to survive that, as it must for its bindings.
        bytemuck::cast_slice(unsafe {
            std::slice::from_raw_parts(self.0.as_ptr().cast::<u64>(), self.0.len())
        })
    }
}

#[derive(Clone, Copy, Debug)]
enum Change {
    /// To any bits, NaNs among them.
    Values,
    /// To other cells of the array: all to one, then all to another.
    IndicesTogether,
    IndicesApart,
    /// Just beyond the array, or far beyond, once the round has run for a while.
    IndicesOutside,
    /// One index is outside for a moment, again and again.
    IndexFlickers,
}

impl Change {
    fn make(self, [cells, values]: &[Racy; 2], count: u64, sweep: u64) {
        let (array, to): (_, &dyn Fn(u64) -> u64) = match self {
            Change::Values => (values, &|at| noise((sweep, at))),
            Change::IndicesTogether => (cells, &|_| noise((sweep, 0)) % count),
            Change::IndicesApart => (cells, &|at| noise((sweep, at)) % count),
            Change::IndicesOutside => {
                (cells, &|at| count + (noise((sweep, at)) >> (1 + noise((sweep, 0)) % 63)))
            }
            Change::IndexFlickers => {
                let last = cells.0.last().unwrap();
                return (0..10_000).for_each(|turn| last.store([u64::MAX, 0][turn % 2], Relaxed));
            }
        };
        array.0.iter().zip(0..).for_each(|(item, at)| item.store(to(at), Relaxed));
    }
}

/// Rank 1 changes its arrays under each round, from a later stage of it each time. Gives every round's fault, if any.
fn change_arrays_under_rounds(world: &World, layout: &Layout, writes: u64) -> Vec<Option<Fault>> {
    use Change::*;
    let (mut faults, count) = (Vec::new(), layout.cells());
    for change in [Values, IndicesTogether, IndicesApart, IndicesOutside, IndexFlickers] {
        for moment in 0..4 {
            // All in a corner at first, so that no plan is ready for where they move to.
            let cells = Racy(
                (0..writes).map(|at| (noise((moment, at)) % (count >> (moment % 2 * 6))).into()).collect(),
            );
            let values = (0..writes * u64::from(layout.components())).map(|_| 1_f64.to_bits().into());
            let (arrays, is_over) = ([cells, Racy(values.collect())], AtomicBool::new(false));
            let [cells, values] = arrays.clone();
            let open = world.begin::<u64, f64>(layout, Sum, cells, values, Options::new()).unwrap();
            let outcome = thread::scope(|scope| {
                scope.spawn(|| {
                    let is_early =
                        || world.status().is_ok_and(|it| ["idle", "sampling"].contains(&&*it.stage));
                    while world.rank() == 1 && moment >= 2 && !is_over.load(Relaxed) && is_early() {}
                    for sweep in (0..).take_while(|_| world.rank() == 1 && !is_over.load(Relaxed)) {
                        change.make(&arrays, count, sweep);
                    }
                });
                let outcome = open.wait();
                is_over.store(true, Relaxed);
                outcome
            });
            faults.push(match outcome {
                Ok(_) => None,
                Err(Error::Failed { fault, .. }) => Some(fault),
                Err(error) => panic!("rank {} got `{error}` after a change of {change:?}", world.rank()),
            });
        }
    }
    faults
}

#[test]
fn arrays_that_change_under_a_round_crash_and_hang_no_rank() {
    let uneven = Layout::ranges([0..10, 10..700_000, 700_000..1_000_003]).unwrap();
    for (policy, layout, writes) in [
        (Policy::Adaptive, Layout::blocks(3000, 3), 500),
        (Policy::Adaptive, Layout::blocks(1_000_000, 3), 1_000_000),
        (Policy::Direct, uneven, 300_000),
        (Policy::Dealt, Layout::blocks(30_000, 3).with_components(3), 300_000),
    ] {
        // The budget is less than the largest input, which is then read several times.
        let adjust = |it: &mut Config| {
            (it.policy, it.durability, it.budget_bytes) = (policy, Durability::Bare, 9 << 20)
        };
        let faults = job_with(&[2, 1], adjust, |world| {
            let faults = change_arrays_under_rounds(world, &layout, writes);
            let after = world.scatter(&Layout::blocks(3, 3), Sum, &[2], &[1]).unwrap();
            assert_eq!(after.read(&[0, 1, 2]).unwrap(), [0, 0, 3]);
            faults
        });
        assert!(faults.iter().all(|of_rank| *of_rank == faults[0]), "{faults:?}");
        for fault in faults[0].iter().flatten() {
            println!("{policy:?}, {writes} writes: {fault}");
            assert!(
                matches!(fault, Fault::BadInput { rank: Rank(1), .. } | Fault::Inconsistent { .. }),
                "{fault}"
            );
        }
    }
}
