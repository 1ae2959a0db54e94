//! Opens a result with another layout than its own, as after a resize. Nothing is rewritten.
//!
//! The labels of its blocks give the old layout, and the round's digest confirms that. The caller's thread then gets the
//! stored records of each block that overlaps its box, and keeps the values that lie in it.

use crate::api::checkpoint::Asked;
use crate::api::scattered::StoredLayout;
use crate::api::world::World;
use crate::error::{Error, Result};
use crate::store::{confirmed, layout_in};
use bytes::Bytes;
use coscatter_base::codec::decode;
use coscatter_base::{Cuboid, Layout, Rank, Record, Spec, Subarray};
use coscatter_core::node::Answer;
use coscatter_core::{AND_FOLLOWING, Label};
use coscatter_data::combine::{Block, BlockError, Piece, Recycler, Run};
use std::collections::VecDeque;
use std::sync::PoisonError;

/// How many labels are asked for at a time.
const WINDOW: usize = 32;
/// The values that go into the new block at a time.
const RANGE_VALUES: u64 = 1 << 16;
/// How often a block is begun again because its holders take turns at failing.
const MOST_TRIES: usize = 16;

/// A touched value: its place in the new block, and its word.
type Value = (u64, u64);

impl World {
    /// The layout of a kept round, unless it is a grid that an earlier release has stored, and no caller has given it.
    pub(super) fn stored_layout(&self, record: &Record) -> Result<Option<StoredLayout>> {
        let known = self
            .stored_layouts
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .get(&record.spec.layout)
            .cloned();
        let whole = |layout| StoredLayout { layout, lost: None };
        if known.is_some() {
            return Ok(known.map(whole));
        }
        // Each rank begins with another owner.
        let (first, mut asked, mut labels) =
            (self.rank.0 % record.ranks.max(1), Asked::new(&self.engine.requests)?, Vec::new());
        let mut blocks = (first..record.ranks).chain(0..first).map(|owner| record.block(Rank(owner)));
        for _ in 0..record.ranks {
            blocks.by_ref().take(WINDOW - asked.records.len()).try_for_each(|id| asked.ask(id, 0, 0..0))?;
            labels.push(match asked.take() {
                Err(Error::Lost { .. }) => None,
                label => Some(Label { memory: Bytes::new(), ..decode(&label?.0).map_err(internal)? }),
            });
        }
        labels.rotate_right(first as usize);
        if let Some(owner) = labels.iter().position(Option::is_none).map(|at| Rank(at as u32)) {
            let layout = around_lost(&labels)
                .transpose()
                .map_err(Error::of_layout)?
                .ok_or(Error::Lost { round: record.round, owner })?;
            return Ok(Some(StoredLayout {
                layout: layout.with_components(record.spec.components),
                lost: Some(owner),
            }));
        }
        let labels = Vec::from_iter(labels.into_iter().flatten());
        let boxes = layout_in(&labels, record.spec.components)?;
        let layout = boxes.map_or(Ok(None), |boxes| confirmed(&boxes, &record.spec))?;
        Ok(layout
            .map(|(layout, _)| layout)
            .inspect(|layout| self.note_stored_layout(record, layout))
            .map(whole))
    }

    pub(super) fn note_stored_layout(&self, record: &Record, layout: &Layout) {
        let Ok(commit_state) = self.engine.requests.commit_state() else { return };
        let mut known = self.stored_layouts.lock().unwrap_or_else(PoisonError::into_inner);
        known.retain(|digest, _| commit_state.readable().any(|it| it.spec.layout == *digest));
        known.insert(record.spec.layout, layout.clone());
    }

    /// This rank's block in `layout`, of a round that was `stored` with another of the same shape.
    pub(super) fn redistributed(
        &self,
        record: &Record,
        stored: &StoredLayout,
        layout: &Layout,
    ) -> Result<Block> {
        let StoredLayout { layout: stored, lost } = stored;
        let own = Vec::from_iter(layout.boxes_of(self.rank()).map(|its| Cuboid::new(&its)));
        let in_own = |its: Cuboid| own.iter().map(|own| own.intersection(&its).volume()).sum::<u64>();
        let shared =
            |&owner: &usize| stored.boxes_of(owner).map(|its| in_own(Cuboid::new(&its))).sum::<u64>();
        let mut owners = Vec::from_iter((0..stored.ranks()).filter(|owner| shared(owner) > 0));
        if owners.iter().map(shared).sum::<u64>() != own.iter().map(Cuboid::volume).sum::<u64>() {
            let round = record.round;
            let gap = format!("cannot open round {round}: its grid has a gap where this rank has cells");
            return Err(lost.map_or(Error::Usage(gap), |owner| Error::Lost { round, owner }));
        }
        // The first index follows a block's values. It is this rank's own, or for a new rank that of any owner.
        if self.rank() < stored.ranks() && !owners.contains(&self.rank()) {
            owners.push(self.rank());
        } else if owners.is_empty() {
            let mut others = (0..stored.ranks()).map(|nth| (self.rank() + nth) % stored.ranks());
            owners.extend(others.find(|&owner| lost.is_none() || !stored.block(owner).is_empty()));
        }
        let (mut values, mut first_index) = (Vec::new(), None);
        for owner in owners {
            let its = self.sift(record, (stored, owner), layout, &mut values)?;
            first_index = if owner == self.rank() { its } else { first_index.or(its) };
        }
        values.sort_unstable_by_key(|(place, _)| *place);
        let mut block =
            block_of(&record.spec, layout.values_of(self.rank), &values).map_err(|error| match error {
                BlockError::NoMemory(bytes) => Error::NoMemory { round: record.round, bytes: bytes as u64 },
                BlockError::Malformed(_) => internal(error),
            })?;
        block.first_index = first_index;
        Ok(block)
    }

    /// Adds the values of `owner`'s stored block that lie in this rank's box. Gives that block's first index.
    fn sift(
        &self,
        record: &Record,
        (stored, owner): (&Layout, usize),
        layout: &Layout,
        values: &mut Vec<Value>,
    ) -> Result<Option<u64>> {
        let (id, components) = (record.block(Rank(owner as u32)), u64::from(record.spec.components));
        let (own, start) = (layout.block(self.rank()), stored.block(owner).start);
        let place = |at: u64| {
            let point = stored.point(start + at / components)?.map(u64::cast_signed);
            let cell = layout.cell_at(&point[..layout.dimensions()]).filter(|cell| own.contains(cell))?;
            Some((cell - own.start) * components + at % components)
        };
        let before = values.len();
        let mut asked = Asked::new(&self.engine.requests)?;
        let batch = |first| {
            asked.ask(id, first + AND_FOLLOWING, 0..0)?;
            decode(&asked.take()?.0).map_err(internal)
        };
        let sifted = from_one_writing(batch, |next| {
            values.truncate(before);
            let (mut whole, mut run) =
                (Block::of(&record.spec, stored.values_of(id.owner), &Recycler::default()), Run::default());
            while !whole.is_covered() {
                let Piece { offset, width } =
                    Piece::decode(record.spec.ty, &next()?, &mut run).map_err(internal)?;
                whole.skip(offset, width, &run).map_err(internal)?;
                let bytes = (2 * size_of::<Value>() * (values.len() + run.slots.len())) as u64;
                values
                    .try_reserve(run.slots.len())
                    .map_err(|_| Error::NoMemory { round: record.round, bytes })?;
                let within = |nth: usize| run.places.get(nth).copied().unwrap_or(run.slots[nth].into());
                let touched = run.words.iter().enumerate();
                values.extend(touched.filter_map(|(nth, &word)| Some((place(offset + within(nth))?, word))));
            }
            let last = next()?;
            (!last.is_empty()).then(|| decode(&last)).transpose().map_err(internal)
        });
        sifted.unwrap_or_else(|| Err(self.engine.requests.error_for(id.round, Answer::Unavailable(id.owner))))
    }
}

/// The boxes of the blocks that still have their `labels`. Those from before format 6 do not say where they lie.
fn around_lost(labels: &[Option<Label>]) -> Option<Result<Layout, crate::NoMemory>> {
    let Subarray { shape, order, .. } = labels.iter().flatten().next()?.subarray.as_ref()?;
    let subarrays = labels.iter().map(|label| label.as_ref()?.subarray.as_ref());
    let boxes = subarrays.map(|it| it.into_iter().flat_map(|it| it.ranges.chunks(shape.len().max(1))));
    crate::GridError::split(Layout::from_boxes(shape, boxes, *order, true)).map(Result::ok).transpose()
}

/// Has `read` take a block's records, from the one after its label. It starts again if a `batch` has another stamp
/// than the last, since two files of a block have their pieces in other cuts and orders. None if that goes on.
fn from_one_writing<T>(
    mut batch: impl FnMut(u64) -> Result<(u64, VecDeque<Bytes>)>,
    mut read: impl FnMut(&mut dyn FnMut() -> Result<Bytes>) -> Result<T>,
) -> Option<Result<T>> {
    (0..MOST_TRIES).find_map(|_| {
        let (mut records, mut next, mut first_stamp, mut is_mixed) = (VecDeque::new(), 1, None, false);
        let result = read(&mut || {
            if records.is_empty() {
                let (stamp, more) = batch(next)?;
                is_mixed = *first_stamp.get_or_insert(stamp) != stamp;
                (next, records) = (next + more.len() as u64, more);
            }
            let record = records.pop_front().filter(|_| !is_mixed);
            record.ok_or_else(|| Error::Internal("a stored block ends too soon".into()))
        });
        (!is_mixed).then_some(result)
    })
}

/// A block of `len` values, of which the sorted `values` are touched.
fn block_of(spec: &Spec, len: u64, values: &[Value]) -> Result<Block, BlockError> {
    let (mut block, mut covered) = (Block::of(spec, len, &Recycler::default()), 0);
    for range in values.chunk_by(|a, b| a.0 / RANGE_VALUES == b.0 / RANGE_VALUES) {
        let start = range[0].0 / RANGE_VALUES * RANGE_VALUES;
        let (slots, words) = range.iter().map(|&(place, word)| ((place - start) as u32, word)).unzip();
        block.insert(covered, start - covered, &Run::default())?;
        covered = len.min(start.saturating_add(RANGE_VALUES));
        block.insert(start, covered - start, &Run { slots, words, ..Run::default() })?;
    }
    block.insert(covered, len - covered, &Run::default()).map(|()| block)
}

fn internal(error: impl std::error::Error) -> Error {
    Error::Internal(error.to_string())
}

#[test]
fn a_block_whose_holder_changes_midway_is_read_from_one_of_its_files() {
    let files = [&["a", "b", "c", "d"][..], &["cd", "ab"]];
    for change in 0..4 {
        let mut batches = 0..;
        let batch = |first: u64| {
            let file = usize::from(batches.next() >= Some(change));
            Ok((file as u64, files[file].get(first as usize - 1).map(|&it| it.into()).into_iter().collect()))
        };
        let read = from_one_writing(batch, |next| {
            let mut all = Vec::new();
            while all.len() < 4 {
                all.extend(next()?);
            }
            Ok(all)
        });
        assert_eq!(read.unwrap().unwrap(), b"cdab");
    }
}
