//! How the memory for accumulators is shared out: the size of a tile, and how many sweeps a merger can hold.

use crate::combine;
use crate::plan::{Exponents, Plan, Routes, Tiling};
use coscatter_base::{Host, JobConfig, Layout, Malformed, Settings, Spec, Topology};
use std::ops::Range;

/// What combining before the merger may take for a slot. Sums that need more go on as they are.
pub(crate) const COMBINING_SLOT_BYTES: usize = 96;
/// What a merger's list of entries may take for a slot, beside its table.
pub(crate) const LISTED_SLOT_BYTES: usize = 2;
/// The accumulators of such a tile fit the second-level cache. Slots of 16 bits allow for twice as many.
const CACHED_SHIFT: u32 = 15;
/// Beyond so many tiles, the write-combining buffers leave that cache, which costs more.
const MOST_CACHED_TILES: u64 = 2048;
const LEAST_SHIFT: u32 = 6;

pub(crate) struct Budget {
    /// How many sweeps a merger can hold open at once.
    pub band: u32,
    /// How many sweeps a host sends to another in one turn.
    pub lap: u32,
    /// Whether the plan's values are so wide that the aggregator needs a merger's table, and whether that took the source's room.
    pub aggregates_wide_sums: bool,
    pub source_has_no_table: bool,
    /// The most that a slot of a merger's table takes in this round.
    pub slot_bytes: u64,
    /// The binary places that such a table has room for. It lists the few terms that lie beyond them.
    pub places: Range<u32>,
    /// A merger that holds more packs its sums, or spills them. Only an input that is read once can bring it there.
    pub most_merger_bytes: usize,
}

/// The memory for a merger's accumulators, beside the source's and the aggregator's tables of `tile_slots`.
fn merging_bytes(job_config: &JobConfig, layout: &Layout, tile_slots: u64) -> u64 {
    let block_values = layout.largest_block().saturating_mul(layout.components().into());
    job_config.accumulator_bytes(block_values).saturating_sub(2 * tile_slots * COMBINING_SLOT_BYTES as u64)
}

/// The most that a slot takes at a merger, when all digits lie within `span_bits`.
fn merging_slot_bytes(spec: &Spec, span_bits: u32) -> u64 {
    (combine::slot_bytes(spec.op, spec.ty, span_bits) + LISTED_SLOT_BYTES) as u64
}

/// What a slot takes in a table of a rank's own writes.
pub(crate) fn own_slot_bytes(spec: &Spec) -> u64 {
    combine::slot_bytes(spec.op, spec.ty, Exponents::WIDEST_SPAN).min(combine::NEW_SLOT_BYTES) as u64
}

/// The room for such tables: what a merger does not need for a sweep and a half, whatever the values.
pub(crate) fn own_bytes(job_config: &JobConfig, spec: &Spec, tiling: &Tiling) -> u64 {
    let least =
        (tiling.sweep_values() / 2 * 3).saturating_mul(merging_slot_bytes(spec, Exponents::WIDEST_SPAN));
    merging_bytes(job_config, tiling.layout(), tiling.slots() as u64).saturating_sub(least)
}

/// The largest tiles that suit the cache, and of which a merger can hold a sweep and a half, whatever the values.
pub(crate) fn tiling(job_config: &JobConfig, spec: &Spec, layout: &Layout) -> Option<Tiling> {
    let block_values = layout.largest_block().checked_mul(layout.components().into())?;
    let are_many = (block_values >> CACHED_SHIFT).saturating_mul(layout.ranks() as u64) > MOST_CACHED_TILES;
    let whole_block = u64::BITS - block_values.saturating_sub(1).leading_zeros();
    let slot_bytes = merging_slot_bytes(spec, Exponents::WIDEST_SPAN);
    let fits = |shift: &u32| {
        let sweep_slots = Tiling::depth(block_values, *shift) << shift;
        (sweep_slots / 2 * 3).saturating_mul(slot_bytes) <= merging_bytes(job_config, layout, 1 << shift)
    };
    let widest = whole_block.min(CACHED_SHIFT + u32::from(are_many));
    Tiling::new(layout, (LEAST_SHIFT..=widest).rev().find(fits).unwrap_or(LEAST_SHIFT))
}

/// A gather's window, in slots, and tiles that are no larger. It has no accumulators, and takes half of their memory.
///
/// One aggregator may hold the answers for all the windows of its host.
pub(crate) fn of_gather(
    settings: &Settings,
    topology: &Topology,
    tiling: &Tiling,
) -> (Option<Tiling>, usize) {
    /// A value, and its slot in a wish and in a request.
    const SLOT_BYTES: u64 = 12;
    let (layout, hosts) = (tiling.layout(), (0..topology.hosts() as u32).map(Host));
    let local_ranks = hosts.map(|host| topology.members(host).len() as u64).max().unwrap_or(1);
    let bytes =
        settings.job_config.accumulator_bytes(layout.largest_block() * u64::from(layout.components())) / 2;
    let window = (bytes / SLOT_BYTES / (local_ranks + 1)).max(1 << LEAST_SHIFT);
    (Tiling::new(layout, tiling.shift().min(window.ilog2())), window as usize)
}

impl Budget {
    /// Whatever the values are.
    pub fn unplanned(spec: &Spec) -> Budget {
        let slot_bytes = merging_slot_bytes(spec, Exponents::WIDEST_SPAN);
        Budget {
            band: 1,
            lap: 1,
            aggregates_wide_sums: false,
            source_has_no_table: false,
            slot_bytes,
            places: 0..Exponents::WIDEST_SPAN,
            most_merger_bytes: usize::MAX,
        }
    }

    /// A plan says how widely the values are spread, and so what a slot can take. Its routes must fit what that leaves.
    pub fn planned(
        settings: &Settings,
        spec: &Spec,
        tiling: &Tiling,
        plan: &Plan,
    ) -> Result<(Budget, Routes), Malformed> {
        let slot_bytes = merging_slot_bytes(spec, plan.exponents.span());
        let own = plan.own_bytes.min(own_bytes(&settings.job_config, spec, tiling));
        let bytes = merging_bytes(&settings.job_config, tiling.layout(), tiling.slots() as u64) - own;
        // What an aggregator can't merge crosses the link, so its table comes before all else but a merger's one sweep.
        let wider = tiling.slots() as u64 * slot_bytes.saturating_sub(COMBINING_SLOT_BYTES as u64);
        let aggregates_wide_sums = wider > 0;
        let sweep_bytes = tiling.sweep_values().saturating_mul(slot_bytes);
        let source_has_no_table = wider > 0 && sweep_bytes.saturating_add(wider) > bytes;
        let freed = if source_has_no_table { tiling.slots() * COMBINING_SLOT_BYTES } else { 0 };
        let slots = bytes.saturating_add(freed as u64).saturating_sub(wider) / slot_bytes;
        let routes = Routes::new(tiling.clone(), plan, slots.saturating_sub(tiling.sweep_values()))?;
        // A band of all sweeps has the tables of a rank's own writes among its own.
        let (sweeps, has_all) =
            (u64::from(tiling.sweeps()), (slots + own / slot_bytes) / routes.sweep_slots());
        let band = if has_all >= sweeps { sweeps } else { (slots / routes.sweep_slots()).max(1) } as u32;
        let mut budget =
            Budget { band, aggregates_wide_sums, source_has_no_table, slot_bytes, ..Budget::unplanned(spec) };
        if plan.exponents.is_open {
            // No result leaves before all is added, and then each frees its table. So tables can have the three blocks for
            // results, less those that other mergers may send. One table must be able to grow as wide as any.
            let moved: u64 = routes.moved_from(settings.rank).iter().map(|it| it.end - it.start).sum();
            let cells = tiling.layout().largest_block().saturating_mul(3) - moved;
            let room = (bytes + own).saturating_add(cells.saturating_mul(8 * u64::from(spec.components)));
            let widest = tiling.slots() as u64 * merging_slot_bytes(spec, Exponents::WIDEST_SPAN);
            budget.most_merger_bytes =
                room.saturating_sub(widest).max(widest).try_into().unwrap_or(usize::MAX);
            budget.band = tiling.sweeps();
        } else {
            budget.places =
                plan.exponents.first_place()..plan.exponents.first_place() + plan.exponents.span();
        }
        Ok((budget, routes))
    }
}
