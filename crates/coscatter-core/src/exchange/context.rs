//! What all the stages of one rank's exchange know: the routes, who talks to whom, and how memory is shared out.

use crate::combine::{self, BlockError, NoMemory};
use crate::model::{
    BadInput, Durability, Fault, Host, Layout, Malformed, Rank, Roster, Settings, Spec, Topology,
};
use crate::plan::{Bucket, Exponents, Plan, Routes, Tiling};
use std::sync::Arc;

/// How many entries one stage handles before the others, and the network, have their turn.
pub(super) const QUANTUM: usize = 128 << 10;
/// What combining before the merger may take for a slot. Sums that need more go on as they are.
pub(super) const COMBINING_SLOT_BYTES: usize = 96;
/// What a merger's list of entries may take for a slot, beside its table: an entry for every second slot.
pub(super) const LISTED_SLOT_BYTES: usize = size_of::<combine::Entry>() / 2;
/// The accumulators of such a tile fit the second-level cache. Slots of 16 bits allow for twice as many.
const CACHED_SHIFT: u32 = 15;
/// Beyond so many tiles, the write-combining buffers leave that cache, which costs more.
const MOST_CACHED_TILES: u64 = 2048;
const LEAST_SHIFT: u32 = 6;

/// Why an exchange stops.
#[derive(Debug)]
pub(crate) enum Trouble {
    Malformed(Malformed),
    NoMemory(usize),
    /// The array has more tiles than can be numbered. This rank owns its largest block.
    TooLarge(Rank),
    BadInput(BadInput),
}

impl From<Malformed> for Trouble {
    fn from(error: Malformed) -> Trouble {
        Trouble::Malformed(error)
    }
}

impl From<NoMemory> for Trouble {
    fn from(NoMemory(bytes): NoMemory) -> Trouble {
        Trouble::NoMemory(bytes)
    }
}

impl From<BlockError> for Trouble {
    fn from(error: BlockError) -> Trouble {
        match error {
            BlockError::Malformed(error) => Trouble::Malformed(error),
            BlockError::NoMemory(bytes) => Trouble::NoMemory(bytes),
        }
    }
}

impl From<BadInput> for Trouble {
    fn from(what: BadInput) -> Trouble {
        Trouble::BadInput(what)
    }
}

impl Trouble {
    pub fn fault(self, rank: Rank) -> Fault {
        match self {
            Trouble::Malformed(error) => Fault::Inconsistent { rank, what: error.0.into() },
            Trouble::NoMemory(bytes) => Fault::OutOfMemory { rank, bytes: bytes as u64 },
            Trouble::TooLarge(rank) => Fault::OutOfMemory { rank, bytes: u64::MAX },
            Trouble::BadInput(what) => Fault::BadInput { rank, what },
        }
    }
}

pub(super) struct Context {
    pub settings: Settings,
    pub spec: Spec,
    pub routes: Routes,
    pub host: Host,
    roster: Arc<Roster>,
    /// Whether the routes are the plan's, and not only a guess that it will move nothing.
    pub is_planned: bool,
    /// How many sweeps a merger can hold open at once.
    band: u32,
    /// Whether the plan's values are so wide that the aggregator needs a merger's table, and whether that took the source's room.
    pub aggregates_wide_sums: bool,
    pub source_has_no_table: bool,
    /// The most that a slot of a merger's table takes in this round.
    pub slot_bytes: u64,
}

/// The memory for a merger's accumulators, beside the source's and the aggregator's tables of `tile_slots`.
fn merging_bytes(settings: &Settings, layout: &Layout, tile_slots: u64) -> u64 {
    let block_values = layout.largest_block().saturating_mul(layout.components().into());
    settings
        .terms
        .accumulator_bytes(block_values)
        .saturating_sub(2 * tile_slots * COMBINING_SLOT_BYTES as u64)
}

/// The most that a slot takes at a merger, when all digits lie within `span_bits`.
fn merging_slot_bytes(spec: &Spec, span_bits: u32) -> u64 {
    (combine::slot_bytes(spec.op, spec.ty, span_bits) + LISTED_SLOT_BYTES) as u64
}

/// The largest tiles that suit the cache, and of which a merger can hold a sweep and a half, whatever the values.
fn tiling(settings: &Settings, spec: &Spec, layout: &Layout) -> Option<Tiling> {
    let block_values = layout.largest_block().checked_mul(layout.components().into())?;
    let are_many = (block_values >> CACHED_SHIFT).saturating_mul(layout.ranks() as u64) > MOST_CACHED_TILES;
    let whole_block = u64::BITS - block_values.saturating_sub(1).leading_zeros();
    let slot_bytes = merging_slot_bytes(spec, Exponents::WIDEST_SPAN);
    let fits = |shift: &u32| {
        let sweep_slots = Tiling::depth(block_values, *shift) << shift;
        (sweep_slots / 2 * 3).saturating_mul(slot_bytes) <= merging_bytes(settings, layout, 1 << shift)
    };
    let widest = whole_block.min(CACHED_SHIFT + u32::from(are_many));
    Tiling::new(layout, (LEAST_SHIFT..=widest).rev().find(fits).unwrap_or(LEAST_SHIFT))
}

impl Context {
    /// Under direct routes.
    pub fn new(
        settings: &Settings,
        roster: Arc<Roster>,
        spec: Spec,
        layout: &Layout,
    ) -> Result<Context, Trouble> {
        let largest = || {
            roster
                .topology()
                .ranks()
                .max_by_key(|rank| layout.block(rank.index()).end - layout.block(rank.index()).start)
        };
        let too_large = || Trouble::TooLarge(largest().unwrap_or(settings.rank));
        let routes = Routes::direct(tiling(settings, &spec, layout).ok_or_else(too_large)?);
        let host = roster.topology().host(settings.rank);
        Ok(Context {
            settings: *settings,
            spec,
            routes,
            host,
            roster,
            is_planned: false,
            band: 1,
            aggregates_wide_sums: false,
            source_has_no_table: false,
            slot_bytes: merging_slot_bytes(&spec, Exponents::WIDEST_SPAN),
        })
    }

    /// Takes the plan's routes. It also says how widely the values are spread, and so what a slot can take.
    pub fn follow(&mut self, plan: &Plan) -> Result<(), Malformed> {
        let tiling = &self.routes.tiling;
        let slot_bytes = merging_slot_bytes(&self.spec, plan.exponents.span());
        let bytes = merging_bytes(&self.settings, tiling.layout(), tiling.slots() as u64);
        // What an aggregator can't merge crosses the link, so its table comes before all else but a merger's one sweep.
        let wider = tiling.slots() as u64 * slot_bytes.saturating_sub(COMBINING_SLOT_BYTES as u64);
        self.aggregates_wide_sums = wider > 0;
        self.source_has_no_table = wider > 0 && wider + tiling.sweep_values() * slot_bytes > bytes;
        let freed = if self.source_has_no_table { tiling.slots() * COMBINING_SLOT_BYTES } else { 0 };
        let slots = (bytes + freed as u64).saturating_sub(wider) / slot_bytes;
        self.routes = Routes::new(tiling.clone(), plan, slots.saturating_sub(tiling.sweep_values()))?;
        self.band = (slots / self.routes.sweep_slots()).clamp(1, self.sweeps().into()) as u32;
        (self.slot_bytes, self.is_planned) = (slot_bytes, true);
        Ok(())
    }

    pub fn me(&self) -> Rank {
        self.settings.rank
    }

    pub fn topology(&self) -> &Topology {
        self.roster.topology()
    }

    pub fn sweeps(&self) -> u32 {
        self.routes.tiling.sweeps()
    }

    /// How many sweeps a merger can hold open at once.
    pub fn band(&self) -> u32 {
        self.band
    }

    /// The end of the band that holds `sweep`. Bands begin at the same sweeps on all ranks.
    pub fn band_end(&self, sweep: u32) -> u32 {
        ((sweep / self.band + 1) * self.band).min(self.sweeps())
    }

    /// The bucket that begins at a position which a peer has named.
    pub fn bucket(&self, position: u64) -> Result<Bucket, Malformed> {
        let bucket = self.routes.bucket(position).filter(|bucket| bucket.position == position);
        bucket.ok_or(Malformed("entries for no bucket"))
    }

    /// The ranks of this host, by seat.
    pub fn neighbours(&self) -> &[Rank] {
        self.topology().members(self.host)
    }

    pub fn is_near(&self, rank: Rank) -> bool {
        self.topology().host(rank) == self.host
    }

    /// The seat that reads this host's entries for a position, as far as the routes are known.
    pub fn reader(&self, position: u64) -> usize {
        let seat =
            |bucket: Bucket| self.topology().seat(self.topology().aggregator(self.host, bucket.merger));
        self.routes.bucket(position).map_or(0, seat)
    }

    /// The ranks that keep `owner`'s block: its partner, if blocks are stored, and itself.
    pub fn keepers(&self, owner: Rank) -> impl Iterator<Item = Rank> + use<> {
        let is_stored = self.settings.terms.durability == Durability::Stored;
        self.topology().partner(owner).filter(|_| is_stored).into_iter().chain([owner])
    }
}
