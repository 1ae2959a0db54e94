//! A plan, expanded so that a cell's merger and slot are quick to find.
//!
//! The plan cuts the cells into ranges: the moved ones, and what is left of each block. Every range is
//! cut into as many equal buckets as there are sweeps, and sweep `w` takes the `w`-th bucket of each.
//! A merger's *lot* is its buckets of one sweep, end to end. So every sweep loads the links as evenly as
//! the whole round does, and a merger needs accumulators for one lot at a time.

use super::even::Even;
use super::moves::Plan;
use super::sieve::Sieve;
use super::tiles::Tiles;
use crate::model::cpu::{at_full_speed, fuses_multiply_and_add};
use crate::model::{HotRange, Layout, Malformed, Rank};
use std::ops::Range;

/// How many cells are located together where some blocks have moves.
const BATCH: usize = 256;
/// How many of them show whether most are in such blocks.
const GLANCE: usize = 12;

/// Consecutive cells of one block that one merger merges in one sweep.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bucket {
    /// The owner of the cells.
    pub owner: Rank,
    /// Where their values are in the lot.
    pub slots: Range<u32>,
    /// Where the first of them is in the owner's block, counted in values.
    pub offset: u64,
}

/// Divides by multiplying.
#[derive(Clone, Copy, Debug)]
struct Divisor {
    by: u64,
    reciprocal: u64,
}

impl Divisor {
    fn new(by: u64) -> Divisor {
        Divisor { by, reciprocal: u64::MAX / by }
    }

    /// The quotient and the remainder. The reciprocal is rounded down, so the first guess may be one short.
    #[inline]
    fn divide(self, number: u64) -> (u64, u64) {
        let guess = ((u128::from(number) * u128::from(self.reciprocal)) >> 64) as u64;
        let rest = number - guess * self.by;
        (guess + u64::from(rest >= self.by), rest.min(rest.wrapping_sub(self.by)))
    }
}

/// The way of one range.
#[derive(Clone, Copy, Debug)]
struct Route {
    start: u64,
    /// The number of cells in each bucket. The last buckets may be shorter, or empty.
    width: Divisor,
    merger: u32,
    first_slot: u32,
}

/// Every cell's merger, sweep and slot. The same on all ranks.
#[derive(Clone, Debug)]
pub struct Routes {
    layout: Layout,
    ranks: u32,
    components: u32,
    sweeps: usize,
    even: Option<Even>,
    /// By owner: whether `even` is wrong about its block. Empty if it is right about all.
    irregular: Vec<bool>,
    routes: Vec<Route>,
    /// Where each route ends.
    ends: Vec<u64>,
    tiles: Tiles,
    /// The numbers of the routes, by merger and then by slot.
    by_merger: Vec<u32>,
    lot_slots: Vec<u32>,
}

impl Routes {
    /// The routes of `plan`, with enough sweeps that no lot has over `widest_lot` slots.
    ///
    /// A lot holds a cell of each of its merger's ranges. If those alone take over half of `widest_lot`,
    /// it may have them and that half.
    pub fn new(plan: &Plan, layout: &Layout, widest_lot: u64) -> Result<Routes, Malformed> {
        const TOO_LARGE: Malformed = Malformed("the layout is too large to route");
        let ranges = with_the_rest(plan.ranges(layout)?, layout);
        let components = u64::from(layout.components());
        let widest_cells = widest_lot.min(u32::MAX.into()).checked_div(components);
        let sweeps = sweeps(&ranges, layout.ranks(), widest_cells.ok_or(Malformed("cells hold nothing"))?);
        u32::try_from(sweeps.saturating_mul(layout.ranks() as u64)).map_err(|_| TOO_LARGE)?;

        let (even, irregular) = arithmetic(&ranges, layout, sweeps);
        let is_regular = |range: &HotRange| {
            even.is_some()
                && (irregular.is_empty() || !irregular[(range.start / layout.largest_block()) as usize])
        };
        let width = layout.largest_block().div_ceil(sweeps);
        let (mut lot_slots, mut routes) = (vec![0u32; layout.ranks()], Vec::with_capacity(ranges.len()));
        // A regular block comes first in its owner's lots.
        for range in ranges.iter().filter(|range| is_regular(range)) {
            lot_slots[range.merger.index()] =
                u32::try_from(width.saturating_mul(components)).map_err(|_| TOO_LARGE)?;
        }
        for range @ &HotRange { start, end, merger } in &ranges {
            let (mut width, mut first_slot) = (width, 0);
            if !is_regular(range) {
                (width, first_slot) = ((end - start).div_ceil(sweeps), lot_slots[merger.index()]);
                let slots = width.saturating_mul(components).saturating_add(first_slot.into());
                lot_slots[merger.index()] = u32::try_from(slots).map_err(|_| TOO_LARGE)?;
            }
            routes.push(Route { start, width: Divisor::new(width), merger: merger.0, first_slot });
        }
        let even = even.filter(|_| fuses_multiply_and_add());
        let mut by_merger: Vec<u32> = (0..routes.len() as u32).collect();
        by_merger.sort_by_key(|&route| (routes[route as usize].merger, routes[route as usize].first_slot));
        let ends: Vec<u64> = ranges.iter().map(|range| range.end).collect();
        let (ranks, sweeps, tiles) = (layout.ranks() as u32, sweeps as usize, Tiles::new(&ends));
        let (layout, components) = (layout.clone(), layout.components());
        Ok(Routes {
            layout,
            ranks,
            components,
            sweeps,
            even,
            irregular,
            routes,
            ends,
            tiles,
            by_merger,
            lot_slots,
        })
    }

    /// The number of sweeps: at least one.
    pub fn sweeps(&self) -> usize {
        self.sweeps
    }

    /// The number of slots in each lot of `merger`: 0 if it merges nothing.
    pub fn lot_slots(&self, merger: Rank) -> usize {
        self.lot_slots.get(merger.index()).map_or(0, |&slots| slots as usize)
    }

    /// For each cell: its lot, as `sweep * ranks + merger`, and the slot there of its first component.
    ///
    /// The layout must have cells. One that is beyond them gets the place of some cell that is not.
    pub fn locate(&self, cells: &[u64], lots: &mut [u32], slots: &mut [u32]) {
        at_full_speed(
            #[inline(always)]
            || self.find(cells, lots, slots),
        );
    }

    /// Like [`locate`](Self::locate), and quicker for leaving out the slots.
    pub fn lots<const N: usize>(&self, cells: &[u64], lots: &mut [u32; N]) {
        at_full_speed(
            #[inline(always)]
            || self.find(cells, lots, &mut [0; N]),
        );
    }

    #[inline(always)]
    fn find(&self, cells: &[u64], lots: &mut [u32], slots: &mut [u32]) {
        match self.even {
            None => self.look_up(cells, lots, slots),
            Some(even) if self.irregular.is_empty() => {
                for ((&cell, lot), slot) in cells.iter().zip(lots).zip(slots) {
                    (_, *lot, *slot) = even.locate(cell);
                }
            }
            Some(even) => {
                for ((cells, lots), slots) in
                    cells.chunks(BATCH).zip(lots.chunks_mut(BATCH)).zip(slots.chunks_mut(BATCH))
                {
                    self.calculate_most(even, cells, lots, slots);
                }
            }
        }
    }

    /// Calculates all places, and looks up those in irregular blocks again. Most of the tables then stay cold.
    /// But if nearly all cells are in such blocks, picking them out would cost more than it saves.
    #[inline(always)]
    fn calculate_most(&self, even: Even, cells: &[u64], lots: &mut [u32], slots: &mut [u32]) {
        let mut owners = [0; BATCH];
        for (((&cell, owner), lot), slot) in cells.iter().zip(&mut owners).zip(&mut *lots).zip(&mut *slots) {
            (*owner, *lot, *slot) = even.locate(cell);
        }
        let glanced = owners[..cells.len().min(GLANCE)].iter();
        if glanced.filter(|&&owner| self.irregular[owner as usize]).count() > GLANCE * 3 / 4 {
            return self.look_up(cells, lots, slots);
        }
        let (irregular, mut again, mut places, mut count) =
            (&self.irregular[..], [0; BATCH], [0u8; BATCH], 0);
        for (at, (&cell, &owner)) in cells.iter().zip(&owners).enumerate() {
            (again[count % BATCH], places[count % BATCH]) = (cell, at as u8);
            count += usize::from(irregular[owner as usize]);
        }
        let (true_lots, mut true_slots) = (&mut owners, [0; BATCH]);
        self.look_up(&again[..count], true_lots, &mut true_slots);
        for ((&at, &lot), &slot) in places[..count].iter().zip(&*true_lots).zip(&true_slots) {
            (lots[usize::from(at)], slots[usize::from(at)]) = (lot, slot);
        }
    }

    /// A sieve with up to eight layers. Each has the cells of some lots: those of each merger in its sweeps.
    pub fn sieve(&self, layers: &[impl Fn(Rank) -> Range<usize>]) -> Sieve {
        let layers = layers.iter().map(|sweeps| {
            let ranges = self.routes.iter().zip(&self.ends).map(move |(route, &end)| {
                let cell =
                    |sweep| route.start.saturating_add(route.width.by.saturating_mul(sweep as u64)).min(end);
                let sweeps = sweeps(Rank(route.merger));
                cell(sweeps.start)..cell(sweeps.end)
            });
            ranges.filter(|range| !range.is_empty())
        });
        Sieve::new(self.layout.cells(), layers)
    }

    /// In two loops, because each is short enough for the processor to run many cells at once.
    #[inline(always)]
    fn look_up(&self, cells: &[u64], lots: &mut [u32], slots: &mut [u32]) {
        let (ends, routes, last) = (&self.ends[..], &self.routes[..], self.layout.cells() - 1);
        let (ranks, components, at_or_before) = (self.ranks, self.components, self.tiles.at_or_before());
        for (&cell, route) in cells.iter().zip(&mut *lots) {
            let cell = cell.min(last);
            let mut at = at_or_before(cell);
            at += usize::from(cell >= ends[at]);
            *route = if cell < ends[at] { at } else { self.search(cell) } as u32;
        }
        for ((&cell, lot), slot) in cells.iter().zip(lots).zip(slots) {
            let route = &routes[*lot as usize];
            let (sweep, within) = route.width.divide(cell.min(last) - route.start);
            (*lot, *slot) =
                (sweep as u32 * ranks + route.merger, route.first_slot + within as u32 * components);
        }
    }

    /// The first route that ends after `cell`.
    #[cold]
    fn search(&self, cell: u64) -> usize {
        self.ends.partition_point(|&end| end <= cell)
    }

    /// The buckets of one lot that have any cells, by slot. There may be unused slots between them.
    pub fn buckets(&self, merger: Rank, sweep: usize) -> impl Iterator<Item = Bucket> + '_ {
        let merger_of = |route: &u32| self.routes[*route as usize].merger;
        let first = self.by_merger.partition_point(|route| merger_of(route) < merger.0);
        let own = self.by_merger[first..].iter().take_while(move |route| merger_of(route) == merger.0);
        own.filter_map(move |&route| self.bucket(route as usize, sweep as u64))
    }

    fn bucket(&self, at: usize, sweep: u64) -> Option<Bucket> {
        let (route, components) = (&self.routes[at], self.components);
        let start = route.start.checked_add(route.width.by.checked_mul(sweep)?)?;
        let cells = self.ends[at].saturating_sub(start).min(route.width.by);
        let owner = self.layout.owner(start).filter(|_| cells > 0)?;
        Some(Bucket {
            owner: Rank(owner as u32),
            slots: route.first_slot..route.first_slot + cells as u32 * components,
            offset: (start - self.layout.block(owner).start).saturating_mul(components.into()),
        })
    }

    /// The ranges of `owner`'s block that others merge, in order.
    pub fn moved_from(&self, owner: Rank) -> Vec<HotRange> {
        let block = self.layout.block(owner.index());
        let within = self.search(block.start)..self.search(block.end);
        let routes = self.routes[within.clone()].iter().zip(&self.ends[within]);
        let moved = routes.filter(|(route, _)| route.merger != owner.0);
        moved.map(|(route, &end)| HotRange { start: route.start, end, merger: Rank(route.merger) }).collect()
    }

    /// The memory that the tables take.
    pub fn bytes(&self) -> usize {
        let per_route = size_of::<Route>() + size_of::<u64>() + size_of::<u32>();
        self.routes.len() * per_route
            + size_of_val(&self.lot_slots[..])
            + self.irregular.len()
            + self.tiles.bytes()
    }
}

/// All the cells, in order: the moved ranges, and between them those that their owners merge.
fn with_the_rest(moved: Vec<HotRange>, layout: &Layout) -> Vec<HotRange> {
    let mut ranges = Vec::with_capacity(moved.len() + layout.ranks());
    let mut moved = moved.into_iter().peekable();
    for owner in 0..layout.ranks() {
        let (Range { mut start, end }, merger) = (layout.block(owner), Rank(owner as u32));
        while start < end {
            let next_move = moved.peek().map_or(end, |range| range.start.min(end));
            let stays = HotRange { start, end: next_move, merger };
            let range = moved.next_if(|range| range.start == start).unwrap_or(stays);
            start = range.end;
            ranges.push(range);
        }
    }
    ranges
}

/// The arithmetic that locates most cells, if there is any, and the blocks for which it is wrong.
fn arithmetic(ranges: &[HotRange], layout: &Layout, sweeps: u64) -> (Option<Even>, Vec<bool>) {
    let Some(even) = Even::new(layout, sweeps) else { return (None, Vec::new()) };
    let (block, mut irregular) = (layout.largest_block(), vec![false; layout.ranks()]);
    let stays = |range: &HotRange| Some(range.start) == block.checked_mul(range.merger.0.into());
    if ranges.iter().all(stays) {
        return (Some(even), Vec::new());
    }
    // A short last block has no slots to spare for wide buckets, now that it may take others' ranges.
    for range in ranges.iter().filter(|range| !stays(range) || range.end - range.start < block) {
        irregular[(range.start / block) as usize] = true;
    }
    let are_few = 4 * irregular.iter().filter(|&&it| it).count() <= layout.ranks();
    if are_few { (Some(even), irregular) } else { (None, Vec::new()) }
}

fn sweeps(ranges: &[HotRange], ranks: usize, widest_cells: u64) -> u64 {
    let mut mergers = vec![(0u64, 0u64); ranks];
    for range in ranges {
        let (cells, count) = &mut mergers[range.merger.index()];
        (*cells, *count) = (*cells + (range.end - range.start), *count + 1);
    }
    // Each range after the first can waste a cell, since its buckets' width is rounded up.
    let room = |count: u64| (widest_cells + 1).saturating_sub(count).max(widest_cells / 2).max(1);
    mergers.into_iter().map(|(cells, count)| cells.div_ceil(room(count))).fold(1, u64::max)
}
