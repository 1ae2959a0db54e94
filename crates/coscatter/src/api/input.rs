//! Hands a caller's arrays to the engine's thread without copying them.
//!
//! The engine sees only plain slices. The caller's `AsRef` and `Drop` never run on it, where they could hang or end the rank.

use crate::os::{signals, threads};
use coscatter_base::{Cells, Gathering, Input, Values, ValuesMut, Writes};
use coscatter_core::step::{Records, Room};
use coscatter_data::combine::Element;
use std::convert::Infallible;
use std::mem::ManuallyDrop;
use std::ptr::NonNull;
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};

/// A type that can name cells: `u32`, `u64`, `i32`, `i64` or `usize`. A negative index is bad input.
pub trait Index: Copy + Send + Sync + 'static + sealed::AsCells {}

mod sealed {
    pub trait AsCells: Sized {
        fn as_cells(indices: &[Self]) -> super::Cells<'_>;
    }
}

macro_rules! index {
    ($ty:ty, $width:ident) => {
        impl Index for $ty {}
        impl sealed::AsCells for $ty {
            fn as_cells(indices: &[Self]) -> Cells<'_> {
                Cells::$width(bytemuck::cast_slice(indices))
            }
        }
    };
}

index!(u32, U32);
index!(u64, U64);
index!(i32, I32);
index!(i64, I64);
#[cfg(target_pointer_width = "64")]
index!(usize, U64);
#[cfg(target_pointer_width = "32")]
index!(usize, U32);

/// Indices as the core takes them.
pub(crate) fn cells<I: Index>(indices: &[I]) -> Cells<'_> {
    I::as_cells(indices)
}

/// The caller's slices, as the engine holds them. Neither reading nor dropping this runs code of the caller's.
pub(crate) struct Borrowed<I, T> {
    cells: NonNull<[I]>,
    values: NonNull<[T]>,
    first_index: u64,
    /// Never sends. Dropping it tells the [`Lender`] that the slices are no longer in use.
    _in_use: SyncSender<Infallible>,
}

// SAFETY: it stands for two shared slices.
unsafe impl<I: Sync, T: Sync> Send for Borrowed<I, T> {}
// SAFETY: likewise.
unsafe impl<I: Sync, T: Sync> Sync for Borrowed<I, T> {}

impl<I, T> Borrowed<I, T> {
    pub fn slices(&self) -> (&[I], &[T]) {
        // SAFETY: whoever called `borrow` keeps the slices until `self` has been dropped.
        unsafe { (self.cells.as_ref(), self.values.as_ref()) }
    }
}

impl<I: Index, T: Element> Input for Borrowed<I, T> {
    fn writes(&self) -> Writes<'_> {
        let (cells, values) = self.slices();
        Writes { cells: I::as_cells(cells), values: T::values(values), first_index: self.first_index }
    }
}

/// Dropping this waits until the engine has dropped its input.
struct Lender(Receiver<Infallible>);

impl Drop for Lender {
    fn drop(&mut self) {
        if self.0.try_recv() == Err(TryRecvError::Empty) {
            let Err(_) = signals::with_signals(|| self.0.recv());
        }
    }
}

/// # Safety
/// The slices must stay valid until the lender has been dropped.
unsafe fn borrow<I, T>(cells: &[I], values: &[T], first_index: u64) -> (Lender, Borrowed<I, T>) {
    let (in_use, returned) = sync_channel(0);
    let input = Borrowed { cells: cells.into(), values: values.into(), first_index, _in_use: in_use };
    (Lender(returned), input)
}

/// Gives `borrower` an input that borrows its writes. Neither returns nor unwinds until it is dropped.
pub(crate) fn lend<I: Index, T: Element, R>(
    cells: &[I],
    values: &[T],
    first_index: u64,
    borrower: impl FnOnce(Box<dyn Input>) -> R,
) -> R {
    // SAFETY: the slices outlive this call, and so `_lender`.
    let (_lender, input) = unsafe { borrow(cells, values, first_index) };
    borrower(Box::new(input))
}

/// Like [`lend`], for one who makes an input of the two slices.
pub(crate) fn lend_typed<A, B, R>(one: &[A], other: &[B], borrower: impl FnOnce(Borrowed<A, B>) -> R) -> R {
    // SAFETY: the slices outlive this call, and so `_lender`.
    let (_lender, both) = unsafe { borrow(one, other, 0) };
    borrower(both)
}

impl AsRef<[u8]> for Borrowed<(), u8> {
    fn as_ref(&self) -> &[u8] {
        self.slices().1
    }
}

/// Like [`lend`], for the items of a checkpoint.
pub(crate) fn lend_bytes<R>(bytes: &[u8], borrower: impl FnOnce(coscatter_core::node::Items) -> R) -> R {
    // SAFETY: the slice outlives this call, and so `_lender`.
    let (_lender, items) = unsafe { borrow::<(), u8>(&[], bytes, 0) };
    borrower(Box::new(items))
}

impl<I: Index> Records for Borrowed<I, u8> {
    fn ranks(&self) -> Cells<'_> {
        I::as_cells(self.slices().0)
    }

    fn bytes(&self) -> &[u8] {
        self.slices().1
    }
}

/// Like [`lend`], for records and the ranks that they go to.
pub(crate) fn lend_records<I: Index, R>(
    ranks: &[I],
    bytes: &[u8],
    borrower: impl FnOnce(Box<dyn Records>) -> R,
) -> R {
    // SAFETY: the slices outlive this call, and so `_lender`.
    let (_lender, records) = unsafe { borrow(ranks, bytes, 0) };
    borrower(Box::new(records))
}

/// The memory into which a broadcast is written, as the engine holds it.
struct BorrowedRoom {
    bytes: NonNull<[u8]>,
    _in_use: SyncSender<Infallible>,
}

// SAFETY: it stands for an exclusive slice.
unsafe impl Send for BorrowedRoom {}

impl AsMut<[u8]> for BorrowedRoom {
    fn as_mut(&mut self) -> &mut [u8] {
        // SAFETY: `lend_room` holds the only reference, and leaves it unused until `self` has been dropped.
        unsafe { self.bytes.as_mut() }
    }
}

/// Like [`lend`], for that memory.
pub(crate) fn lend_room<R>(bytes: &mut [u8], borrower: impl FnOnce(Room) -> R) -> R {
    let (in_use, returned) = sync_channel(0);
    let _lender = Lender(returned);
    borrower(Box::new(BorrowedRoom { bytes: bytes.into(), _in_use: in_use }))
}

/// The slices of a gather, as the engine holds them.
struct BorrowedToGather<I, T> {
    /// Its values are the block.
    read: Borrowed<I, T>,
    output: NonNull<[T]>,
    skips_outside: bool,
}

// SAFETY: it stands for two shared slices and an exclusive one.
unsafe impl<I: Sync, T: Send + Sync> Send for BorrowedToGather<I, T> {}

impl<I: Index, T: Element> Gathering for BorrowedToGather<I, T> {
    fn cells(&self) -> Cells<'_> {
        self.read.writes().cells
    }

    fn first_index(&self) -> u64 {
        self.read.first_index
    }

    fn skips_outside(&self) -> bool {
        self.skips_outside
    }

    fn block(&self) -> Values<'_> {
        self.read.writes().values
    }

    fn parts(&mut self) -> (Cells<'_>, Values<'_>, ValuesMut<'_>) {
        let Writes { cells, values, .. } = self.read.writes();
        // SAFETY: `lend_to_gather` holds the only reference, and leaves it unused until `self` has been dropped.
        (cells, values, T::values_mut(unsafe { self.output.as_mut() }))
    }
}

/// Like [`lend`], for the arrays of a gather.
pub(crate) fn lend_to_gather<I: Index, T: Element, R>(
    (cells, first_index, skips_outside): (&[I], u64, bool),
    block: &[T],
    output: &mut [T],
    borrower: impl FnOnce(Box<dyn Gathering>) -> R,
) -> R {
    // SAFETY: the slices outlive this call, and so `_lender`.
    let (_lender, read) = unsafe { borrow(cells, block, first_index) };
    borrower(Box::new(BorrowedToGather { read, output: output.into(), skips_outside }))
}

/// The arguments of `begin`, which stay on the caller's side while the engine reads their slices.
pub(crate) struct Owner {
    /// Fields drop in order: first this waits for the engine.
    lender: Lender,
    _arguments: Arguments,
}

/// A leaked box, since moving a `Box` would claim that nothing points into it.
struct Arguments(NonNull<dyn Send>);

// SAFETY: it owns something that is `Send`.
unsafe impl Send for Arguments {}
// SAFETY: a shared `Owner` gives access to nothing.
unsafe impl Sync for Owner {}

impl Drop for Arguments {
    fn drop(&mut self) {
        // SAFETY: it came from `Box::leak`, and its slices are no longer in use.
        drop(unsafe { Box::from_raw(self.0.as_ptr()) });
    }
}

impl Owner {
    /// Calls each `as_ref` once, here.
    pub fn new<I: Index, T: Element>(
        cells: impl AsRef<[I]> + Send + 'static,
        values: impl AsRef<[T]> + Send + 'static,
        first_index: u64,
    ) -> (Owner, Box<dyn Input>) {
        let (owner, input) = Owner::typed(cells, values, first_index);
        (owner, Box::new(input))
    }

    /// The same, for one who wraps the input in another.
    pub fn typed<I: Index, T: Element>(
        cells: impl AsRef<[I]> + Send + 'static,
        values: impl AsRef<[T]> + Send + 'static,
        first_index: u64,
    ) -> (Owner, Borrowed<I, T>) {
        let both = NonNull::from(Box::leak(Box::new((cells, values))));
        let arguments = Arguments(both);
        // SAFETY: nothing moves or touches the pair again until `arguments` drops, which is after the lender.
        let (lender, input) = unsafe {
            let (cells, values) = both.as_ref();
            borrow(cells.as_ref(), values.as_ref(), first_index)
        };
        (Owner { lender, _arguments: arguments }, input)
    }

    /// Drops it without waiting for the round: here if the engine is done with it, or else on a thread of its own.
    pub fn drop_when_read(self) {
        if self.lender.0.try_recv() == Err(TryRecvError::Disconnected) {
            return;
        }
        // With no thread to be had it leaks, since waiting here would hide a collective in a `Drop`.
        let owner = ManuallyDrop::new(self);
        if let Err(error) = threads::spawn("coscatter-drop", move || drop(ManuallyDrop::into_inner(owner))) {
            tracing::warn!("the input of a dropped round will never be freed: {error}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::time::Duration;

    #[test]
    fn a_loan_outlasts_its_last_use_even_when_the_caller_panics() {
        let seen = Arc::new(AtomicUsize::new(0));
        let seen_there = seen.clone();
        let outcome = std::panic::catch_unwind(|| {
            lend(&[1_usize, 2, 3], &[0.0; 3], 0, |input| {
                std::thread::spawn(move || {
                    std::thread::sleep(Duration::from_millis(100));
                    seen_there.store(input.writes().cells.count(), Ordering::SeqCst);
                });
                std::panic::resume_unwind(Box::new(()))
            })
        });
        assert!(outcome.is_err());
        assert_eq!(seen.load(Ordering::SeqCst), 3);
    }
}
