//! Turns a tile's entries into those of its buckets: combined if its cells repeat, and cut where the plan cuts it.
//!
//! Both are done in the tile's own pages, so neither can run out of them.
//!
//! A table for combining has room for sums of a few words. A tile whose sums need more is sorted into *parts*, each of which is
//! combined in a small table that holds any sum.

use super::input;
use super::pool::Pages;
use crate::combine::{Accumulator, Entry, LIMB_BINADES, Run};
use crate::flow::accumulators::{Accumulators, Use};
use crate::flow::budget::COMBINING_SLOT_BYTES;
use crate::flow::context::{Context, LEAST_REPEATS};
use crate::flow::error::ExchangeError;
use crate::flow::message::{Extent, Span};
use crate::flow::slim::Slim;
use crate::plan::{Bucket, Tiling};
use coscatter_base::{Op, Rank, Values};
use std::collections::BTreeMap;
use std::ops::Range;

const FEWEST_COMBINED: usize = 64;
/// The most entries in which repeats are looked for, before they are counted.
const GLANCE: usize = 256;
/// Wide sums may have to move the digits of all slots. With an entry for so many, that costs less than listing and sorting the terms.
const SLOTS_A_PLANED_ENTRY: usize = 16;
/// So many of a tile's values show how wide its sums are. Values in a few clusters make short sums, so no more words are expected than these.
const GLANCED_VALUES: usize = 32;
const MOST_EXPECTED_WORDS: usize = 8;

/// A tile's buckets, and its spans.
pub(super) type Tile<'a> = (&'a [Bucket], &'a [Span]);

/// How large a table may become, and how many entries may be outside the pages.
#[derive(Clone, Copy)]
struct Limits {
    table_bytes: usize,
    entries: usize,
}

#[derive(Default)]
pub(super) struct Cutter {
    run: Run,
    entries: Vec<Entry>,
    sorted: Vec<Entry>,
    /// By slot: the number of its bucket or part within the tile.
    numbers: Vec<u16>,
}

pub(super) fn entries_in(spans: &[Span]) -> usize {
    spans.iter().map(|span| span.extent.len as usize).sum()
}

/// Whether `spans` have several entries for each word that their sums will take.
pub(super) fn is_worth_combining(context: &Context, pool: &mut Pages, spans: &[Span], slots: usize) -> bool {
    if !has_many_repeats(pool, spans, slots) {
        return false;
    } else if context.spec.op != Op::Sum || !context.spec.ty.is_float() {
        return true;
    }
    let glanced = pool.entries(spans[0].extent).iter().take(GLANCED_VALUES);
    let binades = input::binades(Values::F64(&Vec::from_iter(glanced.map(|it| f64::from_bits(it.word)))));
    let words = MOST_EXPECTED_WORDS.min(1 + usize::from(binades).div_ceil(f64::MANTISSA_DIGITS as usize));
    // A table's scale leaves a quarter of its limbs' range for the sums.
    binades <= LIMB_BINADES / 4 * 3 || has_repeats(pool, (spans, slots), LEAST_REPEATS * words)
}

/// Whether `spans` have several entries for each slot that they write.
pub(super) fn has_many_repeats(pool: &mut Pages, spans: &[Span], slots: usize) -> bool {
    has_repeats(pool, (spans, slots), LEAST_REPEATS)
}

/// Whether they have at `least` so many.
fn has_repeats(pool: &mut Pages, (spans, slots): (&[Span], usize), least: usize) -> bool {
    let count = entries_in(spans);
    if count < FEWEST_COMBINED || count >= least * slots {
        return count >= FEWEST_COMBINED;
    }
    // The birthday problem: entries on so few slots would collide this often in a glance. Most tiles stop here.
    let glance = (3 * count.isqrt()).min(GLANCE);
    let (mut recent, mut collisions, mut unseen) = ([u16::MAX; 4 * GLANCE], 0, glance);
    for span in spans.iter().take(glance) {
        for &Entry { slot, .. } in pool.entries(span.extent).iter().take(unseen) {
            let place = &mut recent[(u32::from(slot).wrapping_mul(0x9e37_79b1) >> 22) as usize];
            (collisions, unseen) =
                (collisions + usize::from(std::mem::replace(place, slot) == slot), unseen - 1);
        }
    }
    if collisions * count < glance * glance / 2 {
        return false;
    }
    // New slots turn up ever more rarely, so the latest rate bounds what the rest can add. Dense tiles stop early too.
    let (mut seen, mut read, mut distinct, mut judged) = ([0u64; 1 << 10], 0, 0, (0, 0));
    for (at, span) in spans.iter().enumerate() {
        pool.prefetch(&spans[at + 1..]);
        for &Entry { slot, .. } in &*pool.entries(span.extent) {
            let (word, bit) = (&mut seen[usize::from(slot / 64)], 1 << (slot % 64));
            distinct += usize::from(*word & bit == 0);
            *word |= bit;
        }
        read += span.extent.len as usize;
        if least * distinct >= count {
            return false;
        }
        if read >= judged.0 + 4 * GLANCE {
            let to_come = (distinct - judged.1) * (count - read) / (read - judged.0);
            if least * (distinct + to_come) < count {
                break;
            }
            judged = (read, distinct);
        }
    }
    true
}

/// The most entries that a thread holds outside the pages.
fn scratch_entries(context: &Context, is_first: bool) -> usize {
    if is_first { context.settings.job_config.scratch_entries() } else { Slim::most_entries(context) }
}

impl Cutter {
    /// [`combine`](Self::combine) for a further thread. False if its table is too small, and the tile is as it was.
    pub fn combine_slim(
        &mut self,
        context: &Context,
        (pool, slim): (&mut Pages, &mut Slim),
        tile: Tile,
        out: &mut Vec<Span>,
    ) -> Result<bool, ExchangeError> {
        let limits =
            Limits { table_bytes: Slim::most_table_bytes(context), entries: Slim::most_entries(context) };
        slim.with(context, |table, run| {
            std::mem::swap(&mut self.run, run);
            (self.merge_in(pool, (table, 0, limits), tile, out), std::mem::swap(&mut self.run, run)).0
        })
    }

    /// Appends to `out` what each of a tile's `buckets` gets of its `spans`, combined wherever that shortens them.
    pub fn combine(
        &mut self,
        context: &Context,
        (pool, accumulators): (&mut Pages, &mut Accumulators),
        (buckets, spans): Tile,
        out: &mut Vec<Span>,
    ) -> Result<(), ExchangeError> {
        let (tile, part) = (context.routes.tiling.slots(), context.part_slots());
        let whole = (Use::Combining, 0..tile);
        if !context.budget.source_has_only_parts
            && self.merge(context, (pool, accumulators), whole, (buckets, spans), out)?
        {
            return Ok(());
        }
        let (mut sorted, position) = (Vec::new(), buckets[0].position);
        let parts = Vec::from_iter((0..tile).step_by(part).map(|first| (position + first as u64, 0)));
        self.numbers.clear();
        self.numbers.extend((0..tile).map(|slot| (slot / part) as u16));
        self.sort((pool, scratch_entries(context, true)), &parts, spans, &mut sorted);
        sorted.sort_by_key(|span| span.position);
        for spans in sorted.chunk_by_mut(|a, b| a.position == b.position) {
            let first = (spans[0].position - position) as usize;
            spans.iter_mut().for_each(|span| span.position = position);
            let part @ (_, Range { start, end }) = (Use::Part, first..first + part);
            let repeats = has_many_repeats(pool, spans, end - start);
            if !(repeats && self.merge(context, (pool, accumulators), part, (buckets, spans), out)?) {
                self.cut(context, (pool, true), (buckets, spans), out);
            }
        }
        Ok(())
    }

    /// Combines `spans`, which write only to these `slots`, unless their sums outgrow the table, the scratch space or their pages.
    /// Says whether it did.
    fn merge(
        &mut self,
        context: &Context,
        (pool, accumulators): (&mut Pages, &mut Accumulators),
        (usage, slots): (Use, Range<usize>),
        (buckets, spans): Tile,
        out: &mut Vec<Span>,
    ) -> Result<bool, ExchangeError> {
        let mut table = accumulators.take(context, slots.len(), usage)?;
        let table_bytes = if usage == Use::Part { usize::MAX } else { slots.len() * COMBINING_SLOT_BYTES };
        let limits = Limits { table_bytes, entries: scratch_entries(context, true) };
        let fits = self.merge_in(pool, (&mut table, slots.start as u32, limits), (buckets, spans), out)?;
        accumulators.put(context, table, usage, false);
        Ok(fits)
    }

    /// The same in an empty `table`, which begins at slot `first` of the tile.
    fn merge_in(
        &mut self,
        pool: &mut Pages,
        (table, first, limits): (&mut Accumulator, u32, Limits),
        (buckets, spans): Tile,
        out: &mut Vec<Span>,
    ) -> Result<bool, ExchangeError> {
        if SLOTS_A_PLANED_ENTRY * entries_in(spans) >= table.slots() {
            table.expect_repeats();
        }
        let (mut added, mut count) = (0, 0);
        while added < spans.len() && table.bytes() <= limits.table_bytes {
            pool.prefetch(&spans[added + 1..]);
            table.add(pool.entries(spans[added].extent))?;
            (count, added) = (count + spans[added].extent.len as usize, added + 1);
        }
        // A sum can take more words than its terms did.
        let most = count.min(limits.entries);
        // A tile's worth is touched at once, or each round that combines a little more than any before would take fresh pages.
        let tile = table.slots().min(limits.entries);
        if self.entries.capacity() < tile {
            self.entries = vec![Entry { slot: u16::MAX, word: 0 }; tile];
        }
        let fits = added == spans.len() && table.drain(most, &mut self.run) && self.run.entries() <= most;
        if fits {
            self.run.slots.iter_mut().chain(&mut self.run.extra_slots).for_each(|slot| *slot += first);
            let (run, mut rest) = (&self.run, Rewriter::new(spans));
            let mut parts = [(&run.slots[..], &run.words[..]), (&run.extra_slots, &run.extra_words)];
            let first_slot = |bucket: &Bucket| (bucket.position - buckets[0].position) as u32;
            for (nth, bucket) in buckets.iter().enumerate() {
                let (first, end) = (first_slot(bucket), buckets.get(nth + 1).map_or(u32::MAX, first_slot));
                let entry = |(&slot, &word): (&u32, &u64)| Entry { slot: (slot - first) as u16, word };
                self.entries.clear();
                for (slots, words) in &mut parts {
                    let count = slots.partition_point(|&slot| slot < end);
                    self.entries.extend(slots[..count].iter().zip(*words).map(entry));
                    (*slots, *words) = (&slots[count..], &words[count..]);
                }
                rest.write(pool, bucket.position, &self.entries, out);
            }
            rest.release(pool);
        } else {
            table.clear();
        }
        Ok(fits)
    }

    /// Appends the spans of each bucket to `out`, with slots that count from the bucket's start.
    pub fn cut(
        &mut self,
        context: &Context,
        (pool, is_first): (&mut Pages, bool),
        (buckets, spans): Tile,
        out: &mut Vec<Span>,
    ) {
        if buckets.len() == 1 || spans.is_empty() {
            return out.extend(spans);
        }
        self.numbers.clear();
        for (number, bucket) in buckets.iter().enumerate() {
            self.numbers.resize(self.numbers.len() + bucket.width, number as u16);
        }
        let first_slot = |bucket: &Bucket| (bucket.position - buckets[0].position) as u16;
        self.sort(
            (pool, scratch_entries(context, is_first)),
            &Vec::from_iter(buckets.iter().map(|it| (it.position, first_slot(it)))),
            spans,
            out,
        );
    }

    /// A counting sort by the slots' `numbers`. Each of those `groups` has the position of its spans, and the slot from which its own count.
    fn sort(
        &mut self,
        (pool, scratch_entries): (&mut Pages, usize),
        groups: &[(u64, u16)],
        mut spans: &[Span],
        out: &mut Vec<Span>,
    ) {
        while !spans.is_empty() {
            self.entries.clear();
            let mut taken = 0;
            while taken < spans.len() && self.entries.len() < scratch_entries / 2 {
                self.entries.extend_from_slice(pool.entries(spans[taken].extent));
                taken += 1;
            }
            // Shared memory is never trusted with an index, not even our own.
            let last = (self.numbers.len() - 1) as u16;
            self.entries.iter_mut().for_each(|entry| entry.slot = last.min(entry.slot));
            let mut ends = vec![0; groups.len() + 1];
            self.entries
                .iter()
                .for_each(|entry| ends[usize::from(self.numbers[usize::from(entry.slot)]) + 1] += 1);
            (1..ends.len()).for_each(|number| ends[number] += ends[number - 1]);
            self.sorted.resize(self.entries.len(), Entry { slot: 0, word: 0 });
            for &Entry { slot, word } in &self.entries {
                let number = usize::from(self.numbers[usize::from(slot)]);
                self.sorted[ends[number]] = Entry { slot: slot - groups[number].1, word };
                ends[number] += 1;
            }
            let (mut rewriter, mut start) = (Rewriter::new(&spans[..taken]), 0);
            for (&(position, _), &end) in groups.iter().zip(&ends) {
                rewriter.write(pool, position, &self.sorted[start..end], out);
                start = end;
            }
            spans = &spans[taken..];
        }
    }
}

/// Cuts a block's thin span where the plan cuts the block, and appends the parts with their mergers.
pub(super) fn cut_thin(context: &Context, pool: &mut Pages, mut span: Span, out: &mut Vec<(Span, Rank)>) {
    let (tiling, (owner, first)) = (&context.routes.tiling, context.routes.tiling.place(span.position));
    let last = tiling.layout().values_of(owner).min(first + tiling.sweep_values()) - 1;
    // Shared memory is never trusted with an index, not even our own.
    let range =
        |offset: u64| context.routes.range(owner, offset.clamp(first, last)).expect("it is in the block");
    if range(first).0.end > last {
        return out.push((span, range(first).1));
    }
    let mut parts = BTreeMap::<_, Vec<Entry>>::new();
    for operand in pool.entries(span.extent).chunks_exact(2 * context.spec.op.operand_entries()) {
        let (offsets, merger) = range(operand[1].word);
        parts.entry((offsets.start.max(first), merger)).or_default().extend(operand);
    }
    for ((start, merger), entries) in parts {
        let extent = span.extent.split_off(entries.len() as u32);
        pool.entries(extent).copy_from_slice(&entries);
        out.push((Span { position: Tiling::THIN | tiling.position(owner, start), extent }, merger));
    }
}

/// Writes over the entries of some spans, from the front.
pub(super) struct Rewriter<'a> {
    current: Extent,
    later: &'a [Span],
}

impl Rewriter<'_> {
    pub fn new(spans: &[Span]) -> Rewriter<'_> {
        Rewriter { current: Extent { start: 0, len: 0 }, later: spans }
    }

    pub fn write(&mut self, pool: &mut Pages, position: u64, mut entries: &[Entry], out: &mut Vec<Span>) {
        while !entries.is_empty() {
            if self.current.len == 0 {
                (self.current, self.later) = (self.later[0].extent, &self.later[1..]);
            }
            let (some, rest) = entries.split_at(entries.len().min(self.current.len as usize));
            let extent = self.current.split_off(some.len() as u32);
            pool.entries(extent).copy_from_slice(some);
            out.push(Span { position, extent });
            entries = rest;
        }
    }

    /// Frees what has not been written.
    pub fn release(self, pool: &mut Pages) {
        pool.release([self.current].into_iter().chain(self.later.iter().map(|span| span.extent)));
    }
}
