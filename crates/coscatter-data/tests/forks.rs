//! A forked child can use a block, whatever the parent's other threads were doing with it at the fork.

use coscatter_base::Type;
use coscatter_data::combine::{Block, Recycler, Run};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Barrier;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

const LEN: u64 = 1 << 20;
const FILL: u64 = 7;
/// A child that has not ended by then hangs.
const HANG_SECONDS: u32 = 30;

/// Every `step`-th of the first `touched` values holds its position.
fn block(touched: u64, step: usize, recycler: &Recycler) -> Block {
    let (mut block, mut run) = (Block::new(Type::U64, LEN, FILL, recycler), Run::default());
    run.slots.extend((0..touched as u32).step_by(step));
    run.words.extend((0..touched).step_by(step));
    block.insert(0, LEN, &run).unwrap();
    block
}

/// Runs `check` in a child, and gives the way to wait for its verdict.
fn in_child(check: impl FnOnce() -> bool) -> impl FnOnce() -> bool {
    // SAFETY: the child ends here, without returning to the test's harness.
    let child = unsafe {
        let child = libc::fork();
        if child == 0 {
            libc::alarm(HANG_SECONDS);
            libc::_exit((!catch_unwind(AssertUnwindSafe(check)).unwrap_or(false)).into());
        }
        child
    };
    move || {
        let mut status = -1;
        // SAFETY: `status` is ours to write.
        unsafe { libc::waitpid(child, &raw mut status, 0) == child && status == 0 }
    }
}

/// Forks while another thread repeats `work`.
fn children_get_the_slice(touched: u64, step: usize, work: impl Fn(&Block) + Sync) {
    let is_touched = |at: u64| at < touched && at.is_multiple_of(step as u64);
    let expected = Vec::from_iter((0..LEN).map(|at| if is_touched(at) { at } else { FILL }));
    for _ in 0..50 {
        let block = block(touched, step, &Recycler::default());
        let (started, has_forked) = (Barrier::new(2), AtomicBool::new(false));
        let verdict = std::thread::scope(|scope| {
            scope.spawn(|| {
                started.wait();
                while !has_forked.load(Relaxed) {
                    work(&block);
                }
            });
            started.wait();
            let verdict = in_child(|| block.raw(0) == Some(0) && block.values() == Ok(&expected[..]));
            has_forked.store(true, Relaxed);
            verdict
        });
        assert!(verdict() && block.values() == Ok(&expected[..]));
    }
}

#[test]
fn a_child_that_is_forked_while_a_sparse_block_is_read_gets_its_slice() {
    children_get_the_slice(LEN, 20, |block| block.extract(0, LEN as usize, &mut Run::default()));
}

#[test]
fn a_child_that_is_forked_while_the_slice_is_being_made_gets_it_too() {
    for (touched, step) in [(LEN, 20), (LEN / 8, 1)] {
        children_get_the_slice(touched, step, |block| _ = block.values::<u64>());
    }
}
