//! The result of a committed round.

use crate::desk::Desk;
use crate::error::{Error, Result};
use crate::floats::with_default_floats;
use crate::input::Index;
use coscatter_core::combine::{Block, BlockError, Element, LocalCopy};
use coscatter_core::model::{Layout, Op, Rank, Record, Round, Stats, Type};
use coscatter_core::node::{Answer, Request};
use std::fmt;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

/// A batch of a long read takes its cells from so many places, so that as many owners can answer at once.
const SPANS_A_BATCH: usize = 16;

/// What the log holds about a committed round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Commit {
    /// Its number.
    pub round: Round,
    /// The caller's tag.
    pub tag: u64,
    /// Its operation.
    pub op: Op,
    /// The type of its values.
    pub ty: Type,
    /// The number of cells in its array.
    pub cells: u64,
    /// The number of values in a cell.
    pub components: u32,
}

impl Commit {
    pub(crate) fn of(&Record { round, spec, .. }: &Record) -> Commit {
        Commit {
            round,
            tag: spec.tag,
            op: spec.op,
            ty: spec.ty,
            cells: spec.cells,
            components: spec.components,
        }
    }
}

/// A committed result: this rank's block, and the way to everyone else's. Cloning is cheap.
///
/// The block holds only the cells that were touched, so an array may be far larger than any memory.
///
/// The block stays valid as long as this is held, also after the round has expired or the world has
/// gone. A block that is held beyond its round's expiry is outside the memory bound.
#[derive(Clone)]
pub struct Scattered<T> {
    desk: Arc<Desk>,
    rank: Rank,
    record: Record,
    layout: Layout,
    block: Arc<Block>,
    stats: Arc<Stats>,
    element: PhantomData<T>,
}

impl<T: Element> Scattered<T> {
    /// The result in an answer about a round, or the error to hand to the caller.
    pub(crate) fn new(desk: &Arc<Desk>, rank: Rank, layout: &Layout, answer: Answer) -> Result<Self> {
        let Answer::Committed { record, block, mut stats } = answer else {
            return Err(desk.hand_over(answer));
        };
        let block = block.ok_or(Error::Lost { round: record.round, owner: rank })?;
        let (desk, layout, first) = (desk.clone(), layout.clone(), block.first_index);
        for range in &mut stats.hot_ranges {
            (range.start, range.end) = (range.start.wrapping_add(first), range.end.wrapping_add(first));
        }
        Ok(Scattered { desk, rank, record, layout, block, stats: stats.into(), element: PhantomData })
    }

    /// The values of all this rank's cells, a cell's components next to each other. Untouched ones hold the fill.
    ///
    /// Of a grid it holds [`local_box`](Self::local_box), in the layout's order: see [`local_position`](Self::local_position).
    ///
    /// If few were touched, the first call makes the slice. [`touched`](Self::touched) and
    /// [`merge_into`](Self::merge_into) never need it.
    ///
    /// # Panics
    /// If there is no memory for it. [`try_local`](Self::try_local) returns an error instead.
    #[track_caller]
    pub fn local(&self) -> &[T] {
        match self.try_local() {
            Ok(values) => values,
            Err(error) => panic!("{error}"),
        }
    }

    /// Like [`local`](Self::local), for an array that may be too large.
    ///
    /// # Errors
    /// [`Error::NoMemory`] if the system refuses the memory. The result stays usable.
    pub fn try_local(&self) -> Result<&[T]> {
        self.block.values().map_err(|error| self.error_of(error))
    }

    /// Like [`try_local`](Self::try_local), but a copy, which may be written to.
    ///
    /// That of a large block takes memory only for the pages that are written to, and in a steady job next to no time.
    ///
    /// ```
    /// # use coscatter::{Config, Layout, Sum, World};
    /// # let world = World::join(Config::default())?;
    /// let mass = world.scatter(&Layout::blocks(2, 1), Sum, &[1_u32], &[2.0])?;
    /// let mut mine = mass.local_copy()?;
    /// mine[1] += 40.0;
    /// assert_eq!((&mine[..], mass.local()), (&[0.0, 42.0][..], &[0.0, 2.0][..]));
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    ///
    /// # Errors
    /// As for [`try_local`](Self::try_local).
    pub fn local_copy(&self) -> Result<LocalCopy<T>> {
        self.block.copy().map_err(|error| self.error_of(error))
    }

    fn error_of(&self, error: BlockError) -> Error {
        match error {
            BlockError::NoMemory(bytes) => Error::NoMemory { round: self.round(), bytes: bytes as u64 },
            BlockError::Malformed(_) => Error::Internal(error.to_string()),
        }
    }

    /// This rank's cells that any rank wrote to, in order, with their values. Cells count as in the scatter.
    ///
    /// A cell is touched even if its value equals the fill. With k components it comes k times in a row.
    /// The cells of a grid come as numbers: see [`touched_points`](Self::touched_points).
    ///
    /// ```
    /// # use coscatter::{Config, Layout, Sum, World};
    /// # let world = World::join(Config::default())?;
    /// let mass = world.scatter(&Layout::blocks(1000, 1), Sum, &[900_u32, 17, 900], &[1.0, 0.5, -1.0])?;
    /// assert!(mass.touched().eq([(17, 0.5), (900, 0.0)]));
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn touched(&self) -> impl Iterator<Item = (u64, T)> {
        self.touched_from(0)
    }

    /// Like [`touched`](Self::touched), but passes over the first `skipped` cells of the block, touched or not.
    pub fn touched_from(&self, skipped: u64) -> impl Iterator<Item = (u64, T)> {
        let (start, width) = (self.local_cells().start, u64::from(self.layout.components()));
        // The test spares most callers a division for each value.
        let cell = move |at: u64| start.wrapping_add(if width == 1 { at } else { at / width });
        self.block.touched(skipped.saturating_mul(width)).map(move |(at, value)| (cell(at), value))
    }

    /// How many of this rank's cells were touched.
    pub fn touched_count(&self) -> usize {
        (self.block.touched_count() / u64::from(self.layout.components())) as usize
    }

    /// Folds the touched cells into `block`, which is laid out as [`local`](Self::local), with the round's
    /// operation. The other cells stay as they are, whatever the fill. Not collective.
    ///
    /// A float sum is rounded once more, by the addition to `block`. It still has the same bits for any ranks,
    /// and in any floating-point mode.
    ///
    /// ```
    /// # use coscatter::{Config, Layout, Sum, World};
    /// # let world = World::join(Config::default())?;
    /// let mut depth = [1.0; 4];
    /// world.scatter(&Layout::blocks(4, 1), Sum, &[2_u32, 2], &[0.5, 0.25])?.merge_into(&mut depth)?;
    /// assert_eq!(depth, [1.0, 1.0, 1.75, 1.0]);
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    ///
    /// # Errors
    /// [`Error::Usage`] if `block` has another length. It is then unchanged.
    pub fn merge_into(&self, block: &mut [T]) -> Result<()> {
        let (round, given, held) = (self.round(), block.len() as u64, self.block.shape().1);
        if given != held {
            return Err(Error::Usage(format!(
                "cannot merge round {round} into {given} values: this rank's block has {held}"
            )));
        }
        with_default_floats(|| self.block.merge_into(self.record.spec.op, block));
        Ok(())
    }

    /// The cells that [`local`](Self::local) holds. For those of a grid, see [`local_box`](Self::local_box).
    pub fn local_cells(&self) -> Range<u64> {
        let (block, first) = (self.layout.block(self.rank.index()), self.first_index());
        block.start.wrapping_add(first)..block.end.wrapping_add(first)
    }

    /// The index of the array's first cell, as this rank gave it in [`Options`](crate::Options::first_index).
    ///
    /// [`read`](Self::read), [`local_cells`](Self::local_cells), [`touched`](Self::touched) and the hot
    /// ranges count from it.
    pub fn first_index(&self) -> u64 {
        self.block.first_index
    }

    /// The values that this round gave to any cells, in the order asked. Not collective.
    ///
    /// Cells are named as in the scatter, so those of a grid by several indices each. While an owner is down, its cells come from the copy.
    ///
    /// # Errors
    /// [`Error::Expired`], [`Error::Lost`], [`Error::Unavailable`] (also when the world's deadline
    /// passes), or [`Error::Usage`] for a cell that the array does not have.
    pub fn read<I: Index>(&self, cells: &[I]) -> Result<Vec<T>> {
        let (round, first, cells) = (self.round(), self.first_index(), I::as_cells(cells));
        let unfit = |what| {
            Error::Usage(format!("cannot read round {round}, whose cells are counted from {first}: {what}"))
        };
        let count = self.layout.checked_count(cells).map_err(unfit)?;
        let (began, width) = (Instant::now(), self.layout.components() as usize);
        // In a forked child there is no roster, and the first request fails.
        let most = self.desk.roster().map_or(0, |roster| roster.cards()[0].terms.read_batch_values()) / width;
        let mut values = vec![T::from_raw(0); count * width];
        for spans in batches(count, most) {
            let mut asked = Vec::with_capacity(spans.iter().map(Range::len).sum());
            for span in &spans {
                let before = asked.len();
                asked.resize(before + span.len(), 0);
                self.layout.number(cells, first, span.start, &mut asked[before..]).map_err(unfit)?;
            }
            let deadline = self.desk.default_deadline.map(|whole| whole.saturating_sub(began.elapsed()));
            let request = |ticket| Request::Read(ticket, self.record, self.layout.clone(), asked);
            let bits = match self.desk.ask(deadline, request)? {
                Answer::Values(bits) => bits,
                other => return Err(self.desk.error_for(round, other)),
            };
            let places = spans.into_iter().flat_map(|span| span.start * width..span.end * width);
            places.zip(bits).for_each(|(place, bits)| values[place] = T::from_raw(bits));
        }
        Ok(values)
    }

    /// The round that made this result.
    pub fn round(&self) -> Round {
        self.record.round
    }

    /// That round's operation.
    pub fn op(&self) -> Op {
        self.record.spec.op
    }

    /// The rank whose block it holds.
    pub fn rank(&self) -> usize {
        self.rank.index()
    }

    /// The tag that the callers gave it.
    pub fn tag(&self) -> u64 {
        self.record.spec.tag
    }

    /// Which rank owns which cells, counted from 0.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// What this rank did for the round. All zero for a result of [`World::open`](crate::World::open).
    pub fn stats(&self) -> &Stats {
        &self.stats
    }
}

/// Cuts the positions of a read into one batch or more, of about `most` each.
///
/// The engine takes in a request at one go, and in memory of its own. A long one would make its rank seem dead.
fn batches(cells: usize, most: usize) -> impl Iterator<Item = Vec<Range<usize>>> {
    let (part, step) = (cells.div_ceil(SPANS_A_BATCH).max(1), (most / SPANS_A_BATCH).max(1));
    (0..part).step_by(step).map(move |offset| {
        let span = |start: usize| (start + offset).min(cells)..(start + part.min(offset + step)).min(cells);
        (0..cells).step_by(part).map(span).collect()
    })
}

impl<T: Element> fmt::Debug for Scattered<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut out = f.debug_struct("Scattered");
        out.field("commit", &Commit::of(&self.record)).field("local_cells", &self.local_cells());
        out.finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_batches_of_a_read_are_small_and_hold_each_position_once() {
        for (cells, most) in (0..200).flat_map(|cells| [0, 16, 40, 1000].map(|most| (cells, most))) {
            let all: Vec<Vec<usize>> =
                batches(cells, most).map(|it| it.into_iter().flatten().collect()).collect();
            assert!(!all.is_empty() && all.iter().all(|batch| batch.len() <= most.max(SPANS_A_BATCH)));
            assert!(all.len() == 1 || cells > most / 2);
            let mut positions = all.concat();
            positions.sort();
            assert!(positions.into_iter().eq(0..cells));
        }
    }
}
