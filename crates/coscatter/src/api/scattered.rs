//! The result of a committed round.

use crate::api::item::Item;
use crate::error::{Error, Result};
use crate::os::floats::with_default_floats;
use crate::os::spare;
use crate::progress::requests::RequestQueue;
use coscatter_base::{GridError, Layout, Op, Rank, Record, Round, Stats, Type};
use coscatter_core::node::Answer;
use coscatter_data::combine::{Block, BlockError, Element, LocalCopy};
use std::fmt;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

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
    pub(crate) requests: Arc<RequestQueue>,
    pub(crate) rank: Rank,
    pub(crate) record: Record,
    layout: Layout,
    /// That of the stored blocks, if it is another. Reads go by this one.
    pub(crate) stored_layout: Option<Arc<StoredLayout>>,
    pub(crate) block: Arc<Block>,
    first_index: u64,
    stats: Arc<Stats>,
    element: PhantomData<T>,
}

/// How a round's blocks were stored.
pub(crate) struct StoredLayout {
    pub layout: Layout,
    /// The owner of a lost block, if there is any. Nothing says which cells those had, so they are gaps in `layout`.
    pub lost: Option<Rank>,
}

impl<T: Element> Scattered<T> {
    /// The result in an answer about a round, or the error to hand to the caller.
    pub(crate) fn new(
        requests: &Arc<RequestQueue>,
        rank: Rank,
        layout: &Layout,
        answer: Answer,
    ) -> Result<Self> {
        let Answer::Committed { record, block, mut stats } = answer else {
            return Err(requests.hand_over(answer));
        };
        let block = block.ok_or(Error::Lost { round: record.round, owner: rank })?;
        spare::make_room();
        let (requests, layout, first) = (requests.clone(), layout.clone(), block.first_index.unwrap_or(0));
        for range in &mut stats.hot_ranges {
            (range.start, range.end) = (range.start.wrapping_add(first), range.end.wrapping_add(first));
        }
        let (first_index, stats) = (first, stats.into());
        Ok(Scattered {
            requests,
            rank,
            record,
            layout,
            stored_layout: None,
            block,
            first_index,
            stats,
            element: PhantomData,
        })
    }

    /// The items of a round that was [begun untyped](crate::World::begin_untyped).
    #[doc(hidden)]
    pub fn item(&self) -> Item {
        match Item::of(self.record.spec.op, self.record.spec.ty) {
            Item::Plain(ty) if self.record.spec.components != self.layout.components() => Item::Complex(ty),
            item => item,
        }
    }

    /// The result of such a round, as the numbers of those items.
    #[doc(hidden)]
    pub fn retyped<U: Element>(self) -> Scattered<U> {
        let Scattered { requests, rank, record, layout, stored_layout, block, first_index, stats, .. } = self;
        assert_eq!(U::TYPE, record.spec.ty);
        let (layout, element) = (layout.with_components(record.spec.components), PhantomData);
        Scattered { requests, rank, record, layout, stored_layout, block, first_index, stats, element }
    }

    /// The same result, whose block was made from those of the layout `stored`.
    pub(crate) fn stored_as(self, StoredLayout { layout: stored, lost }: StoredLayout) -> Result<Self> {
        // Indices wrap around as the caller's layout says, which they do only in a grid.
        let boxes = (0..stored.ranks()).map(|rank| stored.box_of(rank));
        let as_grid = (self.layout.is_grid() && !stored.is_grid())
            .then(|| Layout::grid(stored.shape(), boxes, stored.order()));
        let as_grid = as_grid.map(GridError::split).transpose().map_err(Error::of_layout)?;
        let as_grid = as_grid.and_then(Result::ok).map(|grid| grid.with_components(stored.components()));
        let layout = as_grid.unwrap_or(stored).periodic(self.layout.periods());
        Ok(Scattered { stored_layout: Some(StoredLayout { layout, lost }.into()), ..self })
    }

    /// The same result, which counts from `first_index` if its round has recorded none.
    #[doc(hidden)] // The first release's results counted from 1 in Fortran, and from 0 in other languages.
    pub fn or_counting_from(self, first_index: u64) -> Self {
        Scattered { first_index: self.block.first_index.unwrap_or(first_index), ..self }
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
        spare::make_room();
        self.block.copy(|_, _| true).map_err(|error| self.error_of(error))
    }

    /// Like [`local_copy`](Self::local_copy), but within the memory bound, or else refused.
    #[doc(hidden)] // For Python, whose `local` is a copy that nobody has asked for.
    pub fn bounded_copy(&self) -> Result<LocalCopy<T>> {
        spare::make_room();
        let has_room = |bytes, lease| self.requests.take_room_for_copy(self.round(), bytes, lease);
        self.block.copy(has_room).map_err(|error| self.error_of(error))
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
        self.first_index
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

impl<T: Element> fmt::Debug for Scattered<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut out = f.debug_struct("Scattered");
        out.field("commit", &Commit::of(&self.record)).field("local_cells", &self.local_cells());
        out.finish_non_exhaustive()
    }
}
