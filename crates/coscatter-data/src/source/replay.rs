//! Partitions a pattern's values by its [`Order`], in place of `passes`.
//!
//! The size of each tile is known, so each lot gets exactly its pages before it is filled, and no value is put twice
//! or in vain. A lot ends with a sweep if it can. A sweep that is larger than a lot is streamed.
//!
//! The nearly empty tiles of a block and sweep share a [thin bucket](Tiling::THIN), as they do after a pass.
//!
//! Invariant: lots take the tiles in order, and a tile's values in the order of their chunks. So a lot leaves at most one sweep open.

use super::buckets::Cutter;
use super::order::{Order, Stretch};
use super::own::{Own, Picked};
use super::passes::{SPAN_BYTES, Staged};
use super::pool::Pool;
use super::radix::BUFFER_ENTRIES;
use super::words::{Deposit, Places, Words};
use crate::combine::Element;
use crate::flow::accumulators::Accumulators;
use crate::flow::context::{Context, QUANTUM};
use crate::flow::error::ExchangeError;
use crate::flow::keys::{self, CROWD};
use crate::flow::message::{Extent, Span};
use crate::plan::{Bucket, Exponents, Sample, Tiling};
use coscatter_base::{Stats, Values};
use coscatter_os::cpu;
use std::ops::Range;
use std::sync::Arc;

/// Each page that crosses a fast link is a record, which the merger unpacks in the first-level cache.
const MOST_PAGE_ENTRIES: usize = 2048;
/// Each reader's last page of a lot is not full. Together those take at most one part in so many of the pool.
const PAGES_A_READER: usize = 32;
/// No page may part the entries of a thin value and its payload.
const THIN_GRAIN: usize = 4;
/// How many picks ahead a thin value is fetched.
const AHEAD: usize = 16;

/// The next pick of a chunk: its stretch, how many of that are taken, and its number within the chunk.
#[derive(Clone, Copy)]
struct Cursor {
    stretch: usize,
    taken: u32,
    pick: u32,
}

impl Cursor {
    /// Passes so many picks of its `stretch`.
    #[inline(always)]
    fn advance(&mut self, count: u32, stretch: Stretch) {
        (self.pick, self.taken) = (self.pick + count, self.taken + count);
        if self.taken == stretch.picks {
            (self.stretch, self.taken) = (self.stretch + 1, 0);
        }
    }
}

/// What a lot takes of one tile, or of the thin ones of a block and sweep.
struct Share {
    position: u64,
    /// Its values need no pages.
    is_own: bool,
    /// The entries that have yet to be put. They go into `room`, and then into the spans from `next` on.
    left: usize,
    room: Extent,
    next: usize,
}

/// The lot that is being made.
struct Lot {
    first_tile: usize,
    /// By tile from that one on: the number of its share, and the offset in its block from which those of its picks count.
    numbers: Vec<u32>,
    bases: Vec<u64>,
    shares: Vec<Share>,
    spans: Vec<Span>,
    /// The shares that have all their spans, and the entries of the next that have.
    placed: (usize, usize),
    /// By reader: what is left of its last page.
    pages: Vec<Extent>,
    /// The chunks that have been put.
    chunks: usize,
    /// The spans that have been cut into smaller tiles.
    split: Vec<Span>,
}

pub(super) struct Replay {
    order: Arc<Order>,
    /// Whether the planner needs the sample.
    is_sampled: bool,
    /// The most entries and tiles in a lot.
    most_entries: usize,
    most_tiles: usize,
    /// The first tile that no lot has taken whole, and how many of its values they have.
    next: (usize, usize),
    cursors: Vec<Cursor>,
    lot: Option<Lot>,
    cutter: Cutter,
    pub picked: Picked,
}

/// The most entries in a lot.
fn lot_entries(order: &Order, pool_entries: usize) -> usize {
    // Like a page, a lot parts no value from its payload.
    let capacity = pool_entries / 5 * 4;
    // One lot is filled while the last is read.
    if order.values() <= capacity { capacity } else { capacity / 2 }
}

/// Whether a sweep is larger than a lot.
pub(super) fn streams(context: &Context, order: &Order, pool_entries: usize) -> bool {
    let (most, sweep_values) = (lot_entries(order, pool_entries), context.routes.tiling.sweep_values());
    let sweep = |tile: &(u64, usize)| order.tiling.place(tile.0).1 / sweep_values;
    let mut sweeps = order.tiles.chunk_by(|a, b| sweep(a) == sweep(b));
    order.values() > most && sweeps.any(|tiles| tiles.iter().map(|tile| tile.1).sum::<usize>() > most)
}

impl Replay {
    /// Also gives the size that the pool's pages should have.
    pub fn new(
        context: &Context,
        (order, is_sampled): (Arc<Order>, bool),
        pool_entries: usize,
    ) -> (Replay, usize) {
        let most_entries = lot_entries(&order, pool_entries);
        let most_tiles =
            (context.settings.job_config.partition_bytes() / 4 * 3 / SPAN_BYTES).max(BUFFER_ENTRIES);
        let page_entries = pool_entries / (PAGES_A_READER * context.neighbours().len());
        let page_entries = page_entries.min(order.values() / 4).clamp(BUFFER_ENTRIES, MOST_PAGE_ENTRIES);
        let cursors = order.firsts.iter().map(|&stretch| Cursor { stretch, taken: 0, pick: 0 }).collect();
        let replay = Replay {
            picked: Picked::default(),
            order,
            is_sampled,
            most_entries,
            most_tiles,
            next: (0, 0),
            cursors,
            lot: None,
            cutter: Cutter::default(),
        };
        (replay, 1 << page_entries.ilog2())
    }

    pub fn sample(&self) -> Option<Sample> {
        self.order.sample.as_ref().filter(|_| self.is_sampled).cloned()
    }

    /// The position of the round's tile in which one of the order's begins.
    fn position(&self, context: &Context, tile: usize) -> u64 {
        let (tiling, (owner, offset)) = (&context.routes.tiling, self.order.place(tile));
        tiling.position(owner, offset & !(tiling.slots() as u64 - 1))
    }

    /// The sweep of a tile, or the number of sweeps after the last.
    fn sweep(&self, context: &Context, tile: usize) -> u32 {
        match tile < self.order.tiles.len() {
            true => context.routes.tiling.sweep(self.position(context, tile)),
            false => context.sweeps(),
        }
    }

    fn begin(&mut self, context: &Context, answers_own: bool) -> Lot {
        let (tiling, first_tile, mut room) = (&context.routes.tiling, self.next.0, self.most_entries);
        let (mut numbers, mut bases, mut shares) = (Vec::new(), Vec::new(), Vec::<Share>::new());
        // The offsets of the last thin tile's sweep, and by owner the number of its thin share.
        let (mut sweep, mut thin) = (0..0, Vec::new());
        let may_be_thin = !answers_own && tiling.may_be_thin(tiling.tiles_a_sweep());
        while let Some(&(_, values)) = self.order.tiles.get(self.next.0)
            && room > 0
            && numbers.len() < self.most_tiles
        {
            let ((tile, taken), (owner, offset)) = (self.next, self.order.place(self.next.0));
            let is_own = if answers_own { owner == context.me() } else { self.picked.takes(tile) };
            bases.push(offset & !u64::from(u16::MAX));
            let mut add = |position, left| {
                shares.push(Share { position, is_own, left, room: Extent::EMPTY, next: 0 });
                shares.len() as u32 - 1
            };
            if may_be_thin && !is_own && values < CROWD && taken == 0 && 2 * values + THIN_GRAIN <= room {
                if !sweep.contains(&offset) {
                    let start = offset - offset % tiling.sweep_values();
                    sweep = start..start + tiling.sweep_values();
                    thin.clear();
                    thin.resize(tiling.layout().ranks(), None);
                }
                let number = *thin[owner.index()].get_or_insert_with(|| {
                    room -= THIN_GRAIN;
                    add(Tiling::THIN | tiling.position(owner, sweep.start), 0)
                });
                shares[number as usize].left += 2 * values;
                numbers.push(number);
                (room, self.next) = (room - 2 * values, (tile + 1, 0));
            } else {
                let left = if is_own { values } else { room.min(values - taken) };
                numbers.push(add(self.position(context, tile), left));
                room -= if is_own { 0 } else { left };
                self.next = if taken + left == values { (tile + 1, 0) } else { (tile, taken + left) };
            }
        }
        // A host merges its ranks' entries only in sweeps that they have handed over whole.
        let open = self.sweep(context, self.next.0);
        let closed = shares.partition_point(|share| tiling.sweep(share.position) < open);
        if (1..shares.len()).contains(&closed) {
            shares.truncate(closed);
            numbers.truncate(numbers.partition_point(|&number| (number as usize) < closed));
            self.next = (first_tile + numbers.len(), 0);
        }
        let (pages, (spans, split)) = (vec![Extent::EMPTY; context.neighbours().len()], Default::default());
        Lot { first_tile, numbers, bases, shares, spans, placed: (0, 0), pages, chunks: 0, split }
    }

    /// Does one quantum of a scatter. Says whether it could, and gives pages if any are ready. The first lot shows `exponents` all values.
    pub fn scatter(
        &mut self,
        context: &Context,
        (values, exponents): (Values, Option<&mut Exponents>),
        own: (&mut Own, &mut Accumulators),
        to: (&mut Pool, &mut Stats),
    ) -> Result<(bool, Option<Staged>), ExchangeError> {
        match if context.spec.op.takes_pairs() { values.bits() } else { values } {
            Values::F32(all) => self.deposit(context, Deposit { all, exponents }, own, to),
            Values::F64(all) => self.deposit(context, Deposit { all, exponents }, own, to),
            Values::I32(all) => self.deposit(context, Deposit { all, exponents }, own, to),
            Values::I64(all) => self.deposit(context, Deposit { all, exponents }, own, to),
            Values::U32(all) => self.deposit(context, Deposit { all, exponents }, own, to),
            Values::U64(all) => self.deposit(context, Deposit { all, exponents }, own, to),
        }
    }

    fn deposit<T: Element>(
        &mut self,
        context: &Context,
        mut deposit: Deposit<T>,
        (own, accumulators): (&mut Own, &mut Accumulators),
        to: (&mut Pool, &mut Stats),
    ) -> Result<(bool, Option<Staged>), ExchangeError> {
        if own.is_expecting {
            self.picked.work((context, &self.order), &mut deposit, (own, accumulators))?;
        }
        deposit.exponents.take_if(|_| self.picked.values() > 0);
        Ok(if own.is_expecting { (true, None) } else { self.work(context, deposit, to) })
    }

    /// The same for a gather, whose words are places in the `output`. Cells of the rank's own `block` are answered at once.
    pub fn gather(
        &mut self,
        context: &Context,
        (block, output): (&[u8], &mut [u8]),
        to: (&mut Pool, &mut Stats),
    ) -> (bool, Option<Staged>) {
        self.work(context, Places { block, output, size: context.unit_bytes() }, to)
    }

    fn work<W: Words>(
        &mut self,
        context: &Context,
        mut words: W,
        (pool, stats): (&mut Pool, &mut Stats),
    ) -> (bool, Option<Staged>) {
        if self.lot.is_none() && pool.lent_extents() > self.most_tiles {
            return (false, None);
        }
        let mut lot = self.lot.take().unwrap_or_else(|| self.begin(context, W::ANSWERS_OWN));
        (stats.writes, stats.passes) = (self.order.values() as u64, 1);
        let (has_pages, mut effort) = (lot.place(context, pool), 0);
        debug_assert!(has_pages || pool.lent_extents() > 0, "a lot fits the pool");
        let mask = (context.routes.tiling.slots().max(self.order.tiling.slots()) - 1) as u16;
        while has_pages && effort < 2 * QUANTUM && lot.chunks < self.cursors.len() {
            effort += self.put_chunk(&mut words, (&mut lot, pool, mask));
        }
        if !has_pages || lot.chunks < self.cursors.len() || !self.split(context, pool, &mut lot) {
            self.lot = Some(lot);
            return (has_pages, None);
        }
        debug_assert!(lot.shares.iter().all(|share| share.left == 0), "the chunks fill their lot");
        lot.pages.into_iter().for_each(|rest| pool.release(rest));
        let (mut spans, until) = (lot.spans, self.sweep(context, self.next.0));
        spans.append(&mut lot.split);
        spans.sort_by_key(Span::order);
        let streamed = spans.iter().filter(|span| context.routes.tiling.sweep(span.position) >= until);
        stats.entries_streamed += streamed.map(|span| span.values() as u64).sum::<u64>();
        (true, Some(Staged { spans, until }))
    }

    /// Puts what the lot takes of its next chunk, and gives the effort.
    fn put_chunk(&mut self, words: &mut impl Words, (lot, pool, mask): (&mut Lot, &mut Pool, u16)) -> usize {
        let (order, cursor) = (&*self.order, &mut self.cursors[lot.chunks]);
        let (chunk, Range { end, .. }) = order.chunk(lot.chunks);
        let (picks, stretches) = (&order.picks[chunk.clone()], &order.stretches[..end]);
        lot.chunks += 1;
        let (first_tile, numbers) = (lot.first_tile, &lot.numbers[..]);
        let share_at = move |at: usize| {
            Some(*numbers.get((stretches.get(at)?.tile as usize).wrapping_sub(first_tile))? as usize)
        };
        let (before, takes_all) = (
            cursor.pick,
            cursor.pick == 0 && self.picked.values() == 0 && share_at(end.wrapping_sub(1)).is_some(),
        );
        cpu::at_full_speed(
            #[inline(always)]
            || {
                let effort = words.look_over(chunk.clone(), takes_all);
                while let Some(number) = share_at(cursor.stretch).filter(|&it| lot.shares[it].left > 0) {
                    let (share, stretch) = (&mut lot.shares[number], stretches[cursor.stretch]);
                    if share.room.len == 0 && !share.is_own {
                        (share.room, share.next) = (lot.spans[share.next].extent, share.next + 1);
                    }
                    if share.position >= Tiling::THIN {
                        // Its stretches are mostly of one value, which is in no cache.
                        let (pick, room) = (picks[cursor.pick as usize], share.room.split_off(2));
                        picks.get(cursor.pick as usize + AHEAD).inspect(|&&it| words.fetch(chunk.start, it));
                        let base = lot.bases[stretch.tile as usize - first_tile];
                        let write = (base + u64::from(pick.offset), words.word(chunk.start, pick));
                        pool.entries(room).copy_from_slice(&keys::entries_of(write));
                        pool.prefetch_all(Extent { start: room.start + 8, len: 1 });
                        share.left -= 2;
                        cursor.advance(1, stretch);
                        continue;
                    }
                    let count = stretch.picks - cursor.taken;
                    let extent = share.room.split_off(share.room.len.min(count));
                    let count = if share.is_own { count } else { extent.len };
                    let (picks, is_own) = (&picks[cursor.pick as usize..][..count as usize], share.is_own);
                    share.left -= picks.len();
                    cursor.advance(count, stretch);
                    if let Some(next) = share_at(cursor.stretch) {
                        let Extent { start, len } = lot.shares[next].room;
                        pool.prefetch_all(Extent { start, len: len.min(stretches[cursor.stretch].picks) });
                    }
                    match is_own {
                        true => words.answer(chunk.clone(), picks, order.place(stretch.tile as usize).1),
                        false => words.put(chunk.clone(), (picks, mask), pool.entries(extent)),
                    }
                }
                effort + 64 + (cursor.pick - before) as usize
            },
        )
    }

    /// A gather on a crowded host has smaller tiles than the order. Cuts one quantum of spans into those, and says whether all are.
    fn split(&mut self, context: &Context, pool: &mut Pool, lot: &mut Lot) -> bool {
        let (tiling, mut effort) = (&context.routes.tiling, 0);
        let (width, parts) = (tiling.slots(), self.order.tiling.slots() / tiling.slots());
        while parts > 1
            && let Some(&Span { position, .. }) = lot.spans.last()
        {
            if effort >= QUANTUM {
                return false;
            }
            let same = lot.spans.iter().rev().take(QUANTUM / pool.page_entries() as usize);
            let spans =
                lot.spans.split_off(lot.spans.len() - same.take_while(|it| it.position == position).count());
            let ((owner, offset), done) = (tiling.place(position), lot.split.len());
            let part =
                |nth: usize| Bucket { position: (nth * width) as u64, width, owner, offset, merger: owner };
            let tile = (&Vec::from_iter((0..parts).map(part))[..], &spans[..]);
            self.cutter.cut(context, (&mut pool.pages(), true), tile, &mut lot.split);
            lot.split[done..]
                .iter_mut()
                .for_each(|span| span.position = tiling.position(owner, offset + span.position));
            effort += self.order.tiling.slots() / 8
                + spans.iter().map(|span| span.extent.len as usize).sum::<usize>();
        }
        true
    }
}

impl Lot {
    /// Gives the shares their spans, side by side in their readers' pages. False if it must wait for pages.
    fn place(&mut self, context: &Context, pool: &mut Pool) -> bool {
        while let Some(share) = self.shares.get_mut(self.placed.0) {
            let local_rank = context.reader(share.position);
            if self.placed.1 == 0 {
                share.next = self.spans.len();
            }
            while self.placed.1 < share.left && !share.is_own {
                let page = &mut self.pages[local_rank];
                if share.position >= Tiling::THIN {
                    pool.release(page.split_off(page.len % THIN_GRAIN as u32));
                }
                if page.len == 0 {
                    let Some(fresh) = pool.allocate(local_rank, 0) else { return false };
                    *page = fresh;
                }
                let extent = page.split_off((page.len as usize).min(share.left - self.placed.1) as u32);
                self.spans.push(Span { position: share.position, extent });
                self.placed.1 += extent.len as usize;
            }
            self.placed = (self.placed.0 + 1, 0);
        }
        true
    }
}
