//! One reading of an input, whose slices are dealt round the threads. Each puts its own into partitions of its own.
//!
//! Invariant: a write's number alone decides its thread, however the input is cut into chunks and wherever a thread has run out
//! of pages. So each thread's checksum is the same in every reading.

use super::checksum::Checksum;
use super::input::{Batch, Observer, Onlookers};
use super::pool::{Pages, Pool};
use super::radix::{BUFFER_ENTRIES, Partitions, Radix};
use super::scan;
use super::sieve::Sieve;
use crate::flow::context::Context;
use crate::flow::threads::Scratch;
use crate::plan::{Exponents, Lane};
use coscatter_base::{BadInput, Writes};
use coscatter_os::cpu::with_simd;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

/// How many threads should partition so many `values`. Each needs so many `bytes` for that, and they share pages of so many entries.
///
/// Shorter pages than a 64th of a slice would cost more in the accounts, which one thread keeps, than the others gain.
pub(super) fn threads(context: &Context, values: usize, bytes: usize, page_entries: usize) -> usize {
    let shortest_page = BUFFER_ENTRIES.max(context.slice_values() / 64);
    let most = context.threads_for(values).min(context.threads_within(Scratch::Partitions, bytes));
    most.min(page_entries / shortest_page).max(1)
}

/// Takes some positions and words into a thread's partitions, and says how many.
pub(super) type Put<'a, L> = &'a (dyn Fn(&mut Radix, &mut Pages, &[L], &[u64]) -> usize + Sync);

/// Which writes are kept, and who else sees them.
#[derive(Default)]
pub(super) struct Filters<'a, 'b> {
    pub window: Option<Range<u64>>,
    pub ranges: Option<&'a [Range<u64>]>,
    /// None, or one for each thread.
    pub observers: &'a mut [Observer],
    /// A gather has one thread.
    pub sieve: Option<&'a mut Sieve<'b>>,
}

/// No two lie in one line of the cache.
#[repr(align(128))]
struct Cursor {
    batch: Box<Batch>,
    /// The number of its next write in the whole input.
    next: usize,
    checksum: Option<Checksum>,
    /// What it has done in this quantum: the writes that it read, the entries that it put, and the outliers that it still allows.
    read: usize,
    put: usize,
    outliers_left: usize,
    error: Option<BadInput>,
}

pub(super) struct Slices {
    cursors: Vec<Cursor>,
    /// The writes in a slice, which is a power of two.
    slice: usize,
    /// The writes of earlier chunks, and all that have been read.
    pub earlier: usize,
    pub read: usize,
    /// What a [`scan`] has found of the values, and how many more may lie beyond that.
    outliers: Option<(Exponents, usize)>,
}

impl Slices {
    pub fn new(context: &Context, threads: usize, scanned: Option<Exponents>, has_checksum: bool) -> Slices {
        let writes = (context.slice_values() / context.spec.components as usize).max(1);
        let slice = 1 << if threads > 1 { writes.ilog2() } else { usize::BITS - 1 };
        let cursor = |nth: usize| Cursor {
            batch: Batch::new(),
            next: nth * slice,
            checksum: has_checksum.then(Checksum::default),
            read: 0,
            put: 0,
            outliers_left: 0,
            error: None,
        };
        let outliers = scanned.map(|it| (it, scan::most_outliers(context)));
        Slices { cursors: (0..threads).map(cursor).collect(), slice, earlier: 0, read: 0, outliers }
    }

    /// Whether some thread has entries for which it found no page.
    pub fn is_stalled(&self) -> bool {
        self.cursors.iter().any(|cursor| !cursor.batch.is_empty())
    }

    /// Those of all threads, and the writes that they stand for.
    pub fn checksums(&self) -> Option<(Vec<Checksum>, usize)> {
        Some((self.cursors.iter().map(|cursor| cursor.checksum).collect::<Option<_>>()?, self.read))
    }

    /// Drops the entries that wait for a page, unless they lie in `window`.
    pub fn retain<L: Lane>(&mut self, window: &Range<u64>) {
        self.cursors.iter_mut().for_each(|cursor| cursor.batch.retain::<L>(window));
    }

    /// Reads on in the chunk in hand, until one thread has read `most_values`. So none waits for another that has begun late.
    ///
    /// Gives the entries that were put, and true once all are.
    pub fn read<L: Lane>(
        &mut self,
        (context, writes, most_values): (&Context, &Writes, usize),
        Filters { window, ranges, observers, mut sieve }: Filters,
        (pool, partitions, put): (&mut Pool, &mut Partitions, Put<L>),
    ) -> Result<(usize, bool), BadInput> {
        let (tiling, layout, threads) =
            (&context.routes.tiling, context.routes.tiling.layout(), self.cursors.len());
        assert!(partitions.threads() == threads && (observers.is_empty() || observers.len() >= threads));
        let values = if context.spec.op.takes_pairs() { writes.values.bits() } else { writes.values };
        let (writes, &Slices { slice, earlier, outliers, .. }) = (&Writes { values, ..*writes }, &*self);
        let (chunk_end, most) =
            (earlier + layout.count(writes.cells), most_values.div_ceil(layout.components() as usize));
        let is_over = AtomicBool::new(false);
        let (mut observers, allowed) = (observers.iter_mut(), outliers.map_or(0, |(_, left)| left));
        self.cursors.iter_mut().for_each(|it| (it.read, it.put, it.outliers_left) = (0, 0, allowed));
        let jobs = self.cursors.iter_mut().zip(&mut partitions.radixes);
        let mut jobs =
            Vec::from_iter(jobs.map(|(cursor, radix)| (cursor, radix, observers.next(), sieve.take())));
        jobs.retain(|(cursor, ..)| cursor.next < chunk_end || !cursor.batch.is_empty());
        jobs.sort_by_key(|(cursor, ..)| cursor.next);
        pool.fill(&context.crew, &mut jobs, |(cursor, radix, observer, sieve), pages| {
            let Cursor { batch, next, checksum, read, put: taken, outliers_left, error } = cursor;
            let onlookers = &mut Onlookers {
                checksum: checksum.as_mut(),
                observer: observer.take(),
                outliers: outliers.map(|(scanned, _)| (scanned, outliers_left)),
                sieve: sieve.take(),
                ranges,
            };
            while error.is_none() {
                *taken += batch.offer::<L>(|positions, words| put(radix, pages, positions, words));
                if *read >= most {
                    is_over.store(true, Relaxed);
                }
                if !batch.is_empty() || *next >= chunk_end || is_over.load(Relaxed) {
                    break;
                }
                let slice_end = (*next | (slice - 1)) + 1;
                let some = *next - earlier..slice_end.min(chunk_end) - earlier;
                match with_simd(
                    #[inline(always)]
                    |simd| batch.read::<L>((writes, some), (simd, tiling, window.as_ref()), onlookers),
                ) {
                    Ok(count) if *next + count < slice_end => (*read, *next) = (*read + count, *next + count),
                    Ok(count) => (*read, *next) = (*read + count, slice_end + (threads - 1) * slice),
                    Err(bad) => *error = Some(bad),
                }
            }
        });
        // The first bad index is reported, so the threads that are behind one read on.
        let failed = self.cursors.iter_mut().filter(|it| it.next < chunk_end);
        let failed = failed.min_by_key(|it| (it.error != Some(BadInput::Changed), it.next));
        failed.and_then(|it| it.error.take()).map_or(Ok(()), |bad| Err(bad.after(earlier)))?;
        let all = |of: &dyn Fn(&Cursor) -> usize| self.cursors.iter().map(of).sum::<usize>();
        if let Some((_, left)) = &mut self.outliers {
            *left = left.checked_sub(all(&|it| allowed - it.outliers_left)).ok_or(BadInput::Changed)?;
        }
        self.read += all(&|it| it.read);
        Ok((all(&|it| it.put), self.read == chunk_end && !self.is_stalled()))
    }
}
