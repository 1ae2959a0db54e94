//! How the memory for accumulators is shared out: the size of a tile, and how many sweeps a merger can hold.

use crate::combine::{self, Scale};
use crate::plan::{Exponents, Plan, Routes, Tiling, Usual};
use coscatter_base::{Durability, JobConfig, Layout, Malformed, Settings, Spec, Topology};
use std::ops::Range;

/// What combining before the merger may take for a slot. Sums that need more go on as they are.
pub(crate) const COMBINING_SLOT_BYTES: usize = 96;
/// A tile whose sums need more is combined in at least so many parts, in a table that holds any sum.
pub(crate) const PARTS_A_TILE: usize = 16;
/// What a merger's list of entries may take for a slot, beside its table.
pub(crate) const LISTED_SLOT_BYTES: usize = 2;
/// The accumulators of such a tile fit the second-level cache. Slots of 16 bits allow for twice as many.
const CACHED_SHIFT: u32 = 15;
/// Beyond so many tiles, the write-combining buffers leave that cache, which costs more.
const MOST_CACHED_TILES: u64 = 2048;
const LEAST_SHIFT: u32 = 6;
/// Among no more ranks, the slowest seldom holds up a band. Tables that filled all the room would leave none to those of other layouts.
const FEW_RANKS: usize = 16;

pub(crate) struct Budget {
    /// How many sweeps a merger can hold open at once.
    pub band: u32,
    /// How many sweeps a host sends to another in one turn.
    pub lap: u32,
    /// Whether the plan's values are so wide that the aggregator needs a merger's table, and whether that left the source room only for parts of tiles.
    pub aggregates_wide_sums: bool,
    pub source_has_only_parts: bool,
    /// The most that a slot of a merger's table takes in this round.
    pub slot_bytes: u64,
    /// The binary places that such a table has room for. It lists the few terms that lie beyond them.
    pub places: Range<u32>,
    /// If a slot has room only for the usual values: the scale of all a merger's tables, and the room for the rare ones.
    pub scale: Option<Scale>,
    pub rare_bytes: u64,
    /// A merger that holds more packs its sums, or spills them. Only an input that is read once can bring it there, or far
    /// more than its share of the rare values.
    pub most_merger_bytes: usize,
    /// What it must leave free of that once it has had more, so that one table can take the digits of all values.
    pub widening_bytes: usize,
}

/// The memory for a band.
struct Room {
    bytes: u64,
    /// That of the tables of a rank's own writes. A band of all sweeps has those among its own.
    own: u64,
}

pub(crate) fn block_bytes(layout: &Layout) -> u64 {
    layout.largest_block().saturating_mul(8 * u64::from(layout.components()))
}

/// The room for results that wait to leave a merger.
///
/// It may have three blocks to send: a copy of its own, and a block of others' cells to both owner and partner.
/// The bound has room for two, with the next bucket's pieces. Those of small blocks come out of the slack.
pub(crate) fn result_bytes(job_config: &JobConfig, tiling: &Tiling) -> u64 {
    let bytes = block_bytes(tiling.layout()).saturating_sub(8 * tiling.slots() as u64).saturating_mul(2);
    bytes.max(8 * job_config.light_values())
}

/// What results lend of that to tables, if a block and a quarter of moved ranges would not fit otherwise. They keep half a block,
/// and all that is stocked for them.
///
/// No plan has a say in it, or a steady job would free and map its tables as its hot spot moves.
pub(crate) fn lent_bytes(job_config: &JobConfig, spec: &Spec, tiling: &Tiling) -> u64 {
    let (layout, block) = (tiling.layout(), block_bytes(tiling.layout()));
    let needed = (block / 8 / 4 * 5).saturating_mul(own_slot_bytes(spec) + LISTED_SLOT_BYTES as u64);
    let kept = (block / 2).max(job_config.stocked_result_bytes(block)).max(8 * job_config.light_values());
    let lendable = result_bytes(job_config, tiling).saturating_sub(kept);
    // A small budget has nothing to spare for stocking what a small loan would add.
    let is_of_use = lendable >= JobConfig::UNSTOCKED_BYTES as u64 && !is_vast(job_config, layout);
    let is_of_use = is_of_use && layout.ranks() > FEW_RANKS;
    if is_of_use && needed > merging_bytes(job_config, layout, tiling.slots() as u64) { lendable } else { 0 }
}

/// The room for accumulators counts a block as if it were dense, so in a vast array it is only on paper.
pub(crate) fn is_vast(job_config: &JobConfig, layout: &Layout) -> bool {
    job_config.accumulator_bytes(layout.largest_block().saturating_mul(layout.components().into())) / 2
        > job_config.budget_bytes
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
    (tiling, unit_values): (&Tiling, u64),
) -> (Option<Tiling>, usize) {
    /// The answer for a larger tile would not stay in the cache.
    const MOST_TILE_VALUES: u64 = 128 << 10;
    // Its values, and its number in a wish and in a request.
    let slot_bytes = 8 * unit_values + 4;
    let (layout, local_ranks) = (tiling.layout(), topology.most_ranks_a_host() as u64);
    let block_values = (layout.largest_block() * u64::from(layout.components())).saturating_mul(unit_values);
    let bytes = settings.job_config.accumulator_bytes(block_values) / 2;
    let window = (bytes / slot_bytes / (local_ranks + 1)).max(1 << LEAST_SHIFT);
    let shift = tiling.shift().min(window.min(MOST_TILE_VALUES / unit_values).ilog2());
    (Tiling::new(layout, shift), window as usize)
}

impl Budget {
    /// Whatever the values are.
    pub fn unplanned(spec: &Spec) -> Budget {
        let slot_bytes = merging_slot_bytes(spec, Exponents::WIDEST_SPAN);
        Budget {
            band: 1,
            lap: 1,
            aggregates_wide_sums: false,
            source_has_only_parts: false,
            slot_bytes,
            places: 0..Exponents::WIDEST_SPAN,
            scale: None,
            rare_bytes: 0,
            widening_bytes: 0,
            most_merger_bytes: usize::MAX,
        }
    }

    /// A plan says how widely the values are spread, and so what a slot can take. Its routes must fit what that leaves.
    ///
    /// Tables have room for the digits of all values, unless room for the usual ones alone holds all sweeps, or twice as many.
    /// [Few ranks](FEW_RANKS) go by the usual ones only if the rare ones lie far from them.
    pub fn planned(
        settings: &Settings,
        spec: &Spec,
        tiling: &Tiling,
        plan: &Plan,
    ) -> Result<(Budget, Routes), Malformed> {
        let (job_config, exponents) = (&settings.job_config, &plan.exponents);
        let own = plan.own_bytes.min(own_bytes(job_config, spec, tiling));
        let unlent = merging_bytes(job_config, tiling.layout(), tiling.slots() as u64);
        let bytes = unlent - own + lent_bytes(job_config, spec, tiling);
        let slot_bytes = merging_slot_bytes(spec, exponents.span());
        // What an aggregator can't merge crosses the link, so its table comes before all else but a merger's one sweep.
        let wider = tiling.slots() as u64 * slot_bytes.saturating_sub(COMBINING_SLOT_BYTES as u64);
        let sweep_bytes = tiling.sweep_values().saturating_mul(slot_bytes);
        let source_has_only_parts = wider > 0 && sweep_bytes.saturating_add(wider) > bytes;
        let freed = if source_has_only_parts {
            tiling.slots() * (COMBINING_SLOT_BYTES - combine::WIDEST_SLOT_BYTES / PARTS_A_TILE)
        } else {
            0
        };
        let for_all = Budget {
            aggregates_wide_sums: wider > 0,
            source_has_only_parts,
            slot_bytes,
            places: exponents.first_place()..exponents.first_place() + exponents.span(),
            ..Budget::unplanned(spec)
        };
        let room = Room { bytes: bytes.saturating_add(freed as u64).saturating_sub(wider), own };
        let (mut budget, routes) = for_all.banded(tiling, plan, room)?;
        if exponents.is_open {
            // No result leaves before all is added, and then each frees its table. So tables can have the three blocks for
            // results, less those that other mergers may send. One table must be able to grow as wide as any.
            let moved: u64 = routes.moved_from(settings.rank).iter().map(|it| it.end - it.start).sum();
            let cells = tiling.layout().largest_block().saturating_mul(3) - moved;
            let room = unlent.saturating_add(cells.saturating_mul(8 * u64::from(spec.components)));
            let widest = tiling.slots() as u64 * merging_slot_bytes(spec, Exponents::WIDEST_SPAN);
            budget.most_merger_bytes =
                room.saturating_sub(widest).max(widest).try_into().unwrap_or(usize::MAX);
            (budget.band, budget.places) = (tiling.sweeps(), 0..Exponents::WIDEST_SPAN);
        }
        // A table of a rank's own writes has a scale of its own.
        if budget.band < tiling.sweeps()
            && (tiling.layout().ranks() > FEW_RANKS || slot_bytes > 3 * combine::NEW_SLOT_BYTES as u64)
            && plan.own_bytes == 0
            && let Some(usual) = exponents.usual()
            && let Some(pinned) = budget.pinned(job_config, (tiling, plan), usual, bytes)?
            && pinned.0.band >= tiling.sweeps().min(2 * budget.band)
        {
            return Ok(pinned);
        }
        Ok((budget, routes))
    }

    /// This one with tables of limbs alone, if `bytes` hold a sweep and a half of those beside the words that they must list.
    fn pinned(
        &self,
        job_config: &JobConfig,
        (tiling, plan): (&Tiling, &Plan),
        usual: Usual,
        bytes: u64,
    ) -> Result<Option<(Budget, Routes)>, Malformed> {
        let slot_bytes = (combine::NEW_SLOT_BYTES + LISTED_SLOT_BYTES) as u64;
        let at_worst = usual.listed_words.saturating_mul(combine::LISTED_WORD_BYTES as u64);
        // The rare values may all be for one merger. Only one that has a disk to spill to can count on getting its share.
        let rare_bytes = match job_config.durability {
            Durability::Bare => at_worst,
            Durability::Stored => at_worst / tiling.layout().ranks() as u64,
        };
        // While a table widens or is packed, its list is there twice.
        let widest = tiling.slots() as u64 * self.slot_bytes;
        let twice = rare_bytes.min(widest);
        let least = (tiling.sweep_values() / 2 * 3).saturating_mul(slot_bytes);
        let left = bytes.checked_sub(rare_bytes.saturating_add(twice)).filter(|&left| left >= least);
        let (Some(left), Some(scale)) = (left, Scale::for_all(&usual.fields)) else { return Ok(None) };
        let pinned = Budget {
            aggregates_wide_sums: false,
            source_has_only_parts: false,
            slot_bytes,
            scale: Some(scale),
            rare_bytes: rare_bytes + twice,
            widening_bytes: (widest - twice) as usize,
            places: self.places.clone(),
            ..*self
        };
        let (mut pinned, routes) = pinned.banded(tiling, plan, Room { bytes: left, own: 0 })?;
        pinned.most_merger_bytes = (bytes - twice).try_into().unwrap_or(usize::MAX);
        Ok(Some((pinned, routes)))
    }

    /// This one with the widest band that fits the `room`.
    fn banded(self, tiling: &Tiling, plan: &Plan, room: Room) -> Result<(Budget, Routes), Malformed> {
        let (slots, sweeps) = (room.bytes / self.slot_bytes, u64::from(tiling.sweeps()));
        let routes = Routes::new(tiling.clone(), plan, slots.saturating_sub(tiling.sweep_values()))?;
        let is_whole = routes.whole_slots() <= (room.bytes + room.own) / self.slot_bytes;
        let band = if is_whole { sweeps } else { (slots / routes.sweep_slots()).clamp(1, sweeps) };
        Ok((Budget { band: band as u32, ..self }, routes))
    }
}
