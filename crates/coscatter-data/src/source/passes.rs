//! Partitions an input of any size within a fixed pool, in passes that each take a window of sweeps.
//!
//! A pass that fits the pool gives all of a rank's writes to a tile at once, so its host can merge them all. A pass
//! that overflows narrows its window. Where that would take too many passes, or can't help, the pass *streams*: it gives
//! up its pages in lots as they fill, and the mergers keep a whole *band* of sweeps open. So time is linear in the input.
//! A fast link gains nothing from merged entries unless cells repeat all over, so there it streams whenever that takes fewer readings.
//! A slow one is idle until the first pass ends, so there that has a narrow window. Among many hosts, several passes share
//! the sweeps of a lap, and each takes some hosts of a [`Rotation`].
//!
//! Only the first reading counts writes that are made on demand. So that pass takes all sweeps until it overflows.
//! If they can be read only once, it then streams, and the plan makes all sweeps one band.
//!
//! Invariant: the windows follow each other, and a streaming one lies within one band. Of a pass that has ended, a lot
//! leaves at most one sweep open.

use super::checksum::Checksum;
use super::input::Observer;
use super::pool::Pool;
use super::radix::{self, BUFFER_ENTRIES, Buffer, MOST_PAGE_ENTRIES, PARTITION_BYTES, Partitions, Radix};
use super::refiner::Refiner;
use super::rotation::{self, Rotation};
use super::sieve::Sieve;
use super::slices::{self, Filters, Slices};
use crate::flow::context::{Context, PASS_SHARE, QUANTUM};
use crate::flow::error::ExchangeError;
use crate::flow::keys::CROWD;
use crate::flow::message::{Served, Span};
use crate::plan::{Exponents, Lane};
use coscatter_base::{BadInput, Input, Next, Stats, Writes};
use std::ops::Range;

/// Each pass reads all of the input, for about a fifteenth of what a write costs otherwise. An input of more pools streams.
const MOST_POOLS: usize = 6;
/// A slow link takes longer for such a part of a window than the next pass does for a whole one.
const FIRST_WINDOWS_A_WINDOW: u32 = 4;
/// The partitions of a rotation that lie outside its window have no buffer and no pages, so it can span so many of the widest.
const UNBUFFERED_WIDTHS: u32 = 4;
/// What a span of a coarse partition takes: while it is sorted, while its lot is routed, and while the last lot's is lent.
pub(super) const SPAN_BYTES: usize = 200;
/// The buffers of more coarse partitions would leave the cache.
const MOST_COARSE_PARTITIONS: usize = 2048;
/// One with fewer values would cost more than they do, and one with more would not be sorted in the cache.
const COARSE_VALUES: [usize; 2] = [256, 4096];
/// The pages of an input of up to so many values are still in the cache when they are read.
const CACHED_VALUES: usize = 256 << 10;

/// Partitioned entries, for the next stage.
pub(crate) struct Staged {
    /// In the order of their tiles.
    pub spans: Vec<Span>,
    /// No more will come for the sweeps before this one.
    pub until: u32,
}

/// How an input comes. Unless it is in arrays, the number of its values is a guess until it has been read.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Supply {
    Arrays,
    OnDemand,
    Once,
}

struct Pass {
    window: Range<u32>,
    streams: bool,
    /// They have no checksums if it should be the only pass.
    slices: Slices,
    has_last_chunk: bool,
    /// The entries that have been put since pages were last given up.
    held: usize,
    /// Whether its last quantum ran out of pages.
    is_stalled: bool,
    /// Whether it is giving up its pages, and whether those are its last.
    is_emptying: bool,
    has_ended: bool,
}

pub(super) struct Passes {
    partitions: Partitions,
    refiner: Refiner,
    /// The most spans in a lot of coarse partitions.
    most_spans: usize,
    /// The most entries that a pass should expect, and the most sweeps that it can take.
    capacity: usize,
    widest: u32,
    /// The entries that no pass has given up yet.
    left: usize,
    /// The values of the input. If they are made on demand, that is a guess until the first pass has ended.
    pub written: usize,
    supply: Supply,
    /// What a [`scan`] has found of the values.
    pub scanned: Option<Exponents>,
    pass: Option<Pass>,
    rotation: Option<Rotation>,
    until: u32,
    count: u64,
    /// Those of the first pass, with its count. Were a later one to read anything else, writes would be doubled or dropped.
    checksums: Option<(Vec<Checksum>, usize)>,
}

impl Passes {
    /// For an input of so many `values`. Also gives the size that the pool's pages should have.
    pub fn new(
        context: &Context,
        (values, supply): (usize, Supply),
        pool_entries: usize,
        buffers: &mut Vec<Buffer>,
    ) -> (Passes, usize) {
        let (tiling, table_bytes) = (&context.routes.tiling, context.settings.job_config.partition_bytes());
        let (sweeps, tiles) = (tiling.sweeps(), tiling.tiles());
        let mut partitions = (table_bytes / PARTITION_BYTES).min(radix::MOST_PARTITIONS);
        let mut widest = (partitions as u64 / tiling.tiles_a_sweep()).min(sweeps.into()) as u32;
        let mut capacity = Passes::one_pass(pool_entries);
        let (mut sweep_partitions, mut page_entries) = (tiling.tiles_a_sweep(), MOST_PAGE_ENTRIES);
        let most_spans = (table_bytes / 4 * 3 / SPAN_BYTES).max(BUFFER_ENTRIES);
        let (is_on_demand, is_once) = (supply != Supply::Arrays, supply == Supply::Once);
        let most_passes = if is_once || (is_on_demand && values <= capacity / 2) { 1 } else { MOST_POOLS };
        let is_thin = !context.is_gather
            && tiling.may_be_thin(sweep_partitions)
            && values as u64 / tiles < CROWD as u64;
        if widest as usize * most_passes < sweeps as usize || is_thin || tiles > 4 * values as u64 + 256 {
            partitions =
                (partitions / 4).clamp(if is_once { sweeps as usize } else { 1 }, MOST_COARSE_PARTITIONS);
            // A long input takes as many passes as it would with fewer tiles. That makes its spans so many times longer.
            let passes =
                if values > MOST_POOLS * capacity / 2 && !is_on_demand { MOST_POOLS as u32 } else { 1 };
            widest = sweeps.div_ceil(passes).min(partitions as u32);
            sweep_partitions =
                (partitions.min(values / (most_spans / 4).clamp(COARSE_VALUES[0], COARSE_VALUES[1])) as u64
                    / u64::from(widest))
                .max(1);
            (capacity, page_entries) = (capacity / 2, page_entries.min(most_spans / 2));
        }
        let sweep_partitions = sweep_partitions.min(tiling.tiles_a_sweep());
        let radix = Radix::new(std::mem::take(buffers), tiling, sweep_partitions, values > CACHED_VALUES);
        // A guess that is too low must not cut a full pool into so many pages that their lists exceed the budget.
        let paged = if is_on_demand { values.max(capacity) } else { values };
        let share = (paged as u64 / (u64::from(sweeps) * sweep_partitions))
            .min(pool_entries as u64 / (u64::from(widest) * sweep_partitions) * 2);
        let most = widest as usize * sweep_partitions as usize;
        let bytes = (most * radix::CURSOR_BYTES).max(most.min(radix::MOST_CACHED_BUFFERS) * PARTITION_BYTES);
        let threads = match context.is_gather || radix.is_coarse() {
            true => 1,
            false => slices::threads(context, values, bytes, share as usize / 4),
        };
        let page_entries = page_entries.min(share as usize / 4 / threads).max(BUFFER_ENTRIES);
        let (pass, left) = (None, values);
        let passes = Passes {
            partitions: Partitions::new(radix, threads),
            refiner: Refiner::default(),
            most_spans,
            capacity,
            widest,
            left,
            written: values,
            supply,
            scanned: None,
            pass,
            rotation: None,
            until: 0,
            count: 0,
            checksums: None,
        };
        (passes, 1 << page_entries.ilog2())
    }

    /// The values that one pass takes in a pool of so many entries.
    pub fn one_pass(pool_entries: usize) -> usize {
        (PASS_SHARE * pool_entries as f64) as usize
    }

    /// An input with more values than this streams, whatever the link.
    pub fn most_passes(pool_entries: usize) -> usize {
        MOST_POOLS * Passes::one_pass(pool_entries)
    }

    /// Whether it has read its input once, and has yet to begin the next pass.
    pub fn is_between_passes(&self) -> bool {
        self.pass.is_none() && self.count > 0
    }

    /// Later passes have only half of the pool.
    pub fn halve(&mut self) {
        self.capacity /= 2;
    }

    pub fn is_coarse(&self) -> bool {
        self.partitions.is_coarse()
    }

    /// None if it must wait for the plan. While it `is_observed`, there can be none before it gives up pages.
    fn begin(
        &mut self,
        (context, writes): (&Context, &Writes),
        overlaps: bool,
        is_observed: bool,
    ) -> Result<Option<Pass>, BadInput> {
        let (start, sweeps_left) = (self.until, context.sweeps() - self.until);
        // Coarse partitions take twice the passes, which cost less than the bytes that streaming would add.
        let most = (MOST_POOLS * self.capacity) << u32::from(self.partitions.is_coarse());
        let (is_long, is_once) = (self.written > most, self.supply == Supply::Once);
        let passes = self.left.div_ceil(self.capacity.max(1)).clamp(1, u32::MAX as usize) as u32;
        let may_stream =
            !is_observed && (is_long || (!overlaps && passes > 1 && !context.repeats_all_over()));
        let may_rotate = overlaps
            && !(is_observed || is_long || context.is_gather || self.partitions.is_coarse())
            && self.supply == Supply::Arrays
            && context.peers >= rotation::FEWEST_PEERS;
        if (may_stream || may_rotate) && !context.is_planned {
            return Ok(None);
        }
        let bands = (context.sweeps() - 1) / context.budget.band + 1 - start / context.budget.band;
        let (streams, even) = (may_stream && (is_long || bands < passes), sweeps_left.div_ceil(passes));
        // Where cells must repeat, a narrow window merges to too little to keep the link busy during the next pass.
        let is_sparse = (self.written / context.spec.components as usize) as u64
            <= context.routes.tiling.layout().cells();
        let narrowing = if overlaps && self.count == 0 && is_sparse { FIRST_WINDOWS_A_WINDOW } else { 1 };
        let lap = start..context.lap(start).end.min(start + UNBUFFERED_WIDTHS * self.widest);
        if may_rotate && self.rotation.is_none() && lap.len() as u64 * u64::from(passes) > sweeps_left.into()
        {
            let first = if narrowing > 1 { self.capacity / narrowing as usize } else { 0 };
            let fewest = lap.len().div_ceil(self.widest as usize);
            self.rotation = Rotation::new(context, (writes, lap), [first, self.capacity], fewest)?;
        }
        let width = match is_observed {
            true if self.supply != Supply::Arrays => sweeps_left,
            true if is_long => 0,
            false if streams => context.band_end(start) - start,
            false => even.div_ceil(narrowing),
            true => even,
        };
        let window =
            self.rotation.as_ref().map_or(start..start + width.min(self.widest), |it| it.sweeps.clone());
        let streams = streams && self.rotation.is_none();
        self.partitions.begin(&window, |tile| context.reader(tile));
        self.count += 1;
        let is_whole = self.count == 1 && window.end == context.sweeps() && self.rotation.is_none();
        debug_assert!(is_whole || !is_once, "an input that is read once has a partition for each sweep");
        let is_only = self.supply == Supply::Arrays && is_whole && (streams || !self.exceeds_pool());
        Ok(Some(Pass {
            window,
            streams: streams || is_once,
            slices: Slices::new(context, self.partitions.threads(), self.scanned, !is_only && !is_once),
            has_last_chunk: self.supply == Supply::Arrays,
            held: 0,
            is_stalled: false,
            is_emptying: false,
            has_ended: false,
        }))
    }

    /// How far the lots have come within the sweeps that they have left open.
    pub fn served(&self) -> Served {
        self.rotation.as_ref().map(Rotation::served).unwrap_or_default()
    }

    pub fn exceeds_pool(&self) -> bool {
        self.written > self.capacity
    }

    /// Whether a pass has begun, and has more to read.
    pub fn is_reading(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| !pass.has_ended)
    }

    /// Does one quantum. Says whether it could, and gives pages if any are ready.
    pub fn work(
        &mut self,
        (context, link_is_fast): (&Context, bool),
        (input, observers, sieve): (&mut dyn Input, &mut [Observer], Option<&mut Sieve>),
        (pool, stats): (&mut Pool, &mut Stats),
    ) -> Result<(bool, Option<Staged>), ExchangeError> {
        let writes = &input.writes();
        let overlaps = !link_is_fast && context.topology().hosts() > 1 && self.exceeds_pool();
        pool.set_awaited(overlaps);
        if self.pass.as_ref().is_some_and(|pass| pass.is_emptying) {
            let staged = self.give_up(context, pool);
            return Ok((staged.is_some(), staged));
        }
        // Going on with each page that comes back would fetch all the write-combining buffers for a few entries.
        if let Some(pass) = self.pass.as_ref().filter(|pass| pass.is_stalled) {
            // A slow link leaves time to wait for half of the pages that it still needs. So the last step, which the link awaits, is short.
            let read = (pass.slices.read * context.spec.components as usize).max(1);
            let needed = pass.held as f64 * (self.written.saturating_sub(read) as f64 / read as f64);
            let is_short = pool.free_pages() * (pool.page_entries() as usize) < needed as usize / 2;
            if pool.is_refilling() || (overlaps && !pass.streams && is_short && pool.lent_extents() > 0) {
                return Ok((false, None));
            }
        }
        if self.pass.is_none() {
            self.pass = self.begin((context, writes), overlaps, !observers.is_empty())?;
        }
        let Some(mut pass) = self.pass.take() else { return Ok((false, None)) };
        let before = (pass.slices.read, pass.held);
        let read = if context.routes.tiling.is_narrow() { Self::read::<u32> } else { Self::read::<u64> };
        let has_used_up = read(self, context, (writes, observers, sieve), pool, &mut pass)?;
        let has_read = pass.slices.read != before.0;
        let has_read_all = has_used_up && pass.has_last_chunk;
        let has_moved_on = has_used_up && !has_read_all && self.move_on(context, input, &mut pass)?;
        (stats.writes, stats.passes) = (self.written as u64, self.count);
        if self.partitions.is_coarse() {
            stats.entries_sorted += (pass.held - before.1) as u64;
        }
        let checksums = has_read_all.then(|| pass.slices.checksums()).flatten();
        if checksums.is_some_and(|sums| *self.checksums.get_or_insert_with(|| sums.clone()) != sums) {
            return Err(BadInput::Changed.into());
        }
        pass.has_ended = has_read_all && self.partitions.close(pool);
        // Lent pages always come back, so only a pass that fills the pool by itself has overflowed.
        let overflows = (has_read_all || pass.slices.is_stalled()) && pool.lent_extents() == 0;
        // Coarse partitions free half of their pages as they are refined, so the pool need keep none for the next lot.
        let is_due = pass.held >= if self.partitions.is_coarse() { self.capacity } else { self.capacity / 2 };
        // A rotation's windows were measured beforehand, and its ranges cut across the partitions.
        pass.streams |= overflows && !pass.has_ended && self.rotation.is_some();
        if pass.has_ended {
            pass.is_emptying = true;
        } else if pass.streams && (overflows || is_due) {
            stats.entries_streamed += std::mem::take(&mut pass.held) as u64;
            pass.is_emptying = true;
        } else if overflows {
            stats.narrowings += 1;
            self.narrow(context, pool, &mut pass);
        }
        let (is_emptying, worked) =
            (pass.is_emptying, overflows || has_read || has_moved_on || before.1 != pass.held);
        pass.is_stalled = pass.slices.is_stalled();
        self.pass = Some(pass);
        Ok((worked || is_emptying, is_emptying.then(|| self.give_up(context, pool)).flatten()))
    }

    /// Goes on to the next chunk of writes that are made on demand. False if that is still being made.
    fn move_on(
        &mut self,
        context: &Context,
        input: &mut dyn Input,
        pass: &mut Pass,
    ) -> Result<bool, ExchangeError> {
        let (next, layout) = (input.next_chunk()?, context.routes.tiling.layout());
        match next {
            Next::NotYet => return Ok(false),
            Next::NoMemory(bytes) => return Err(ExchangeError::NoMemory(bytes)),
            Next::Chunk | Next::End => {}
        }
        input.writes().check_lengths(layout)?;
        (pass.slices.earlier, pass.has_last_chunk) = (pass.slices.read, next == Next::End);
        if self.count == 1 {
            let expected = input.expected_values().filter(|_| next != Next::End).unwrap_or(0);
            self.written = expected.max(pass.slices.read * layout.components() as usize);
            self.left = self.written;
        }
        Ok(true)
    }

    /// True once all of the chunk in hand is in the partitions.
    fn read<L: Lane>(
        &mut self,
        context: &Context,
        (writes, observers, sieve): (&Writes, &mut [Observer], Option<&mut Sieve>),
        pool: &mut Pool,
        pass: &mut Pass,
    ) -> Result<bool, BadInput> {
        let ranges = self.rotation.as_ref().map(Rotation::cells);
        let is_part = pass.window != (0..context.sweeps()) || ranges.is_some();
        let window = is_part.then(|| context.routes.tiling.positions(&pass.window));
        let (put, is_used_up) = pass.slices.read::<L>(
            (context, writes, 2 * QUANTUM),
            Filters { window, ranges, observers, sieve },
            (pool, &mut self.partitions, &|radix, pages, positions, words| {
                radix.put(pages, positions, words)
            }),
        )?;
        pass.held += put;
        Ok(is_used_up)
    }

    /// Keeps the first sweeps of the window, as many as should fit if the rest of the input is like what has been read.
    fn narrow(&mut self, context: &Context, pool: &mut Pool, pass: &mut Pass) {
        let (tiling, start) = (&context.routes.tiling, pass.window.start);
        let mut counts = vec![0; pass.window.len()];
        for (position, entries) in self.partitions.counts(pool) {
            counts[(tiling.sweep(position) - start) as usize] += entries;
        }
        let held = counts.iter().sum::<usize>() as f64;
        let (read, writes) = (pass.slices.read, self.written / context.spec.components as usize);
        let mut room = held * PASS_SHARE * read as f64 / writes.max(read) as f64;
        let fit = counts[..counts.len() - 1].iter().take_while(|&&entries| {
            room -= entries as f64;
            room >= 0.0
        });
        pass.window.end = match fit.count() as u32 {
            // Nothing vouches for what it has read, so it keeps none of that, and begins again for the checksum's sake.
            _ if pass.slices.checksums().is_none() => {
                pass.slices = Slices::new(context, self.partitions.threads(), self.scanned, true);
                start
            }
            0 if self.count > 1 => {
                // A cell may cross the link once for every lot, so only the sweep that must be streamed is.
                pass.streams = true;
                start + 1
            }
            fit => start + fit,
        };
        let window = tiling.positions(&pass.window);
        for span in self.partitions.take(pool, window.end) {
            pool.release(span.extent);
        }
        self.partitions.truncate(window.end);
        let retain = if tiling.is_narrow() { Slices::retain::<u32> } else { Slices::retain::<u64> };
        retain(&mut pass.slices, &window);
    }

    /// The next lot of a pass that is giving up its pages, unless too many spans are lent.
    fn give_up(&mut self, context: &Context, pool: &mut Pool) -> Option<Staged> {
        let (tiling, pass) = (&context.routes.tiling, self.pass.as_mut()?);
        let spans = match self.partitions.is_coarse() {
            false => self.partitions.take(pool, tiling.positions(&pass.window).start),
            true if pool.lent_extents() > self.most_spans => return None,
            true => match self.refiner.take(
                (tiling, if context.is_gather { 0 } else { CROWD as u8 }),
                (self.partitions.first(), pool),
                self.most_spans,
            ) {
                Some(spans) => spans,
                None => return Some(Staged { spans: Vec::new(), until: self.until }),
            },
        };
        // A changed input can make a streaming pass find more than there is, before its checksum shows that.
        self.left = self.left.saturating_sub(spans.iter().map(Span::values).sum());
        let next =
            self.partitions.first().first_filled(pool).map(|(positions, _)| tiling.sweep(positions.start));
        pass.is_emptying = next.is_some();
        if pass.has_ended {
            self.rotation.take_if(|rotation| !rotation.advance() || self.left == 0);
            let end = if self.rotation.is_some() { pass.window.start } else { pass.window.end };
            self.until = next.unwrap_or(if self.left == 0 { context.sweeps() } else { end });
            self.pass.take_if(|pass| !pass.is_emptying);
        }
        Some(Staged { spans, until: self.until })
    }

    /// Lends the write-combining buffers after the last pass, or takes them back.
    pub fn swap_buffers(&mut self, buffers: Vec<Buffer>) -> Vec<Buffer> {
        std::mem::replace(&mut self.partitions.first().buffers, buffers)
    }
}
