//! What all the stages of one rank's exchange know: the routes, and who talks to whom.

use super::budget::{self, Budget};
use super::error::ExchangeError;
use super::units;
use crate::combine::{Entry, MOST_WORDS, NEW_SLOT_BYTES, slot_bytes};
use crate::plan::{Bucket, Bundling, FEWEST_SLOTS, LinkSpeed, Plan, Routes, ZoneShape, Zones};
use coscatter_base::{
    Durability, Host, JobConfig, Layout, Malformed, Rank, Roster, Settings, Spec, Topology,
};
use coscatter_os::Crew;
use std::ops::Range;
use std::sync::Arc;

/// How many entries one stage handles before the others, and the network, have their turn.
pub(crate) const QUANTUM: usize = 128 << 10;
/// How much of the pool a pass is planned to fill. The rest is for pages that are not full, and for the next pass to begin in.
pub(crate) const PASS_SHARE: f64 = 0.8;
/// Combining costs about as much as moving an entry does, so it must leave under a third.
pub(crate) const LEAST_REPEATS: usize = 3;
/// A turn that is paid in credit. With longer ones, tables would leave the cache between one host's entries and the next one's.
const SHORT_TURN_BYTES: usize = 256 << 10;
/// Results leave only between laps. So a round has so many, unless many hosts would then send each other short messages.
const FEWEST_LAPS: usize = 4;
/// About what an encoded entry takes.
const ENTRY_BYTES: f64 = 8.0;

pub(crate) struct Context {
    pub settings: Settings,
    pub spec: Spec,
    pub routes: Routes,
    pub host: Host,
    roster: Arc<Roster>,
    /// Whether the routes are the plan's, and not only a guess that it will move nothing.
    pub is_planned: bool,
    /// The plan's verdict, which is the same on all ranks. None until it has come, and in a round that needs no plan.
    pub link: Option<LinkSpeed>,
    pub budget: Budget,
    /// If the round is partitioned twice.
    pub zones: Option<Zones>,
    pub is_gather: bool,
    /// About how many entries the plan expects in all, after each host has merged its own. 0 if nothing is known.
    entries: u64,
    /// Whether that is at most one for every [`LEAST_REPEATS`] values.
    has_repeats: bool,
    /// The values that a slot stands for. Only a gather's [`units`] have several, and its layout and spec count those.
    pub unit_values: usize,
    /// See [`Workspace::follows_wide_round`](crate::Workspace::follows_wide_round).
    pub follows_wide_round: bool,
    /// The most ranks of other hosts whose credit one rank must have room for.
    pub peers: usize,
    pub crew: Crew,
}

impl Context {
    /// Under direct routes.
    pub fn new(
        settings: &Settings,
        roster: Arc<Roster>,
        spec: Spec,
        layout: &Layout,
    ) -> Result<Context, ExchangeError> {
        let too_large = || ExchangeError::too_large(layout);
        let routes =
            Routes::direct(budget::tiling(&settings.job_config, &spec, layout).ok_or_else(too_large)?);
        let host = roster.topology().host(settings.rank);
        Ok(Context {
            peers: roster.topology().most_gateway_peers(),
            settings: *settings,
            spec,
            routes,
            host,
            roster,
            is_planned: false,
            link: None,
            budget: Budget::unplanned(&spec),
            zones: None,
            is_gather: false,
            entries: 0,
            has_repeats: false,
            unit_values: 1,
            follows_wide_round: false,
            crew: Crew::default(),
        })
    }

    /// That of a gather, with the slots that each source may have asked for at once.
    pub fn of_gather(
        settings: &Settings,
        roster: Arc<Roster>,
        spec: Spec,
        layout: &Layout,
    ) -> Result<(Context, usize), ExchangeError> {
        let (unit_values, layout) = (units::values(layout) as usize, &units::layout(layout));
        let context =
            Context::new(settings, roster, Spec { components: layout.components(), ..spec }, layout)?;
        let (tiling, window) =
            budget::of_gather(settings, context.topology(), (&context.routes.tiling, unit_values as u64));
        let routes = Routes::direct(tiling.ok_or(ExchangeError::TooLarge(settings.rank))?);
        Ok((
            Context { routes, is_gather: true, unit_values, peers: context.topology().hosts(), ..context },
            window,
        ))
    }

    /// What the values of a slot take.
    pub fn unit_bytes(&self) -> usize {
        self.unit_values * self.spec.ty.bytes()
    }

    /// Takes the plan's routes.
    pub fn follow(&mut self, plan: &Plan) -> Result<(), Malformed> {
        (self.budget, self.routes) = Budget::planned(&self.settings, &self.spec, &self.routes.tiling, plan)?;
        (self.is_planned, self.link, self.entries) = (true, plan.link, plan.entries);
        self.has_repeats = (1..=plan.values / LEAST_REPEATS as u64).contains(&plan.entries);
        if !self.is_gather && plan.entries > 0 {
            self.fit_laps(plan.entries);
        }
        Ok(())
    }

    /// Numbers the zones, if the `plan` that it follows allows for two partitions.
    pub fn draw_zones(&mut self, plan: &Plan, shape: ZoneShape) {
        let is_open = self.budget.band == self.sweeps();
        // Where cells repeat, and a host's ranks can hold the sums of half of them, those need not be sent at all.
        let room = (self.settings.job_config.staging_bytes() * self.topology().most_ranks_a_host()) as u64;
        let slots = self.routes.tiling.tiles() << self.routes.tiling.shift();
        let is_held = self.has_repeats && slots <= room / NEW_SLOT_BYTES as u64;
        if plan.bundling == Bundling::Wanted && self.link == Some(LinkSpeed::Fast) && is_open && !is_held {
            self.zones = Some(Zones::new(shape, &self.routes, self.topology(), self.me()));
            // Bundles share their credit with other records. So none of those may wait for its lap.
            self.budget.lap = self.sweeps();
        }
    }

    /// Whether it may pay to hold a host's sums from lot to lot. On a fast link, that takes hot ranges, or cells that repeat all over.
    pub fn may_hold_sums(&self) -> bool {
        let pays = self.link == Some(LinkSpeed::Slow) || !self.routes.is_direct() || self.has_repeats;
        pays && self.is_planned && self.zones.is_none()
    }

    /// Whether a host writes most cells, and each several times. Even on a fast link it then pays to read an input again, so that
    /// all of a tile's entries are combined while its table is in the cache. A lone rank combines nothing before its merger.
    pub fn repeats_all_over(&self) -> bool {
        let values = self.routes.tiling.layout().cells().saturating_mul(self.spec.components.into());
        self.has_repeats
            && !self.is_gather
            && self.topology().size() > 1
            && self.entries / self.topology().hosts() as u64 >= values / 2
    }

    /// About how many entries a merger can expect.
    pub fn entries_a_rank(&self) -> usize {
        (self.entries / self.topology().size() as u64) as usize
    }

    /// Cuts a round of so many entries into laps, in each of which a connection has one turn.
    fn fit_laps(&mut self, entries: u64) {
        let (job_config, sweeps, band) = (&self.settings.job_config, self.sweeps(), self.budget.band);
        let entries = entries as f64 / self.topology().size() as f64;
        let bytes = ENTRY_BYTES * entries / self.peers as f64;
        let (turn_bytes, fewest) = match self.has_long_turns() {
            true => (job_config.ask_bytes() as f64, (2.0 * bytes) as usize / job_config.ask_bytes()),
            false => (self.credit_bytes().min(SHORT_TURN_BYTES) as f64, usize::MAX),
        };
        // With two laps open, a host that is one ahead need not wait for the last.
        let longest = if band < sweeps && self.has_long_turns() { band.div_ceil(2) } else { band };
        let filling = ((turn_bytes / bytes * f64::from(sweeps)) as u32).max(1);
        let laps = sweeps.div_ceil(filling).max(fewest.clamp(1, FEWEST_LAPS) as u32);
        // Where a whole pass makes about one turn for each connection, the end of a lap would only cut those in two.
        let pool_entries = (job_config.staging_bytes() / size_of::<Entry>()) as f64;
        let pass_bytes = ENTRY_BYTES * PASS_SHARE * pool_entries;
        let has_short_passes =
            entries > 2.0 * pool_entries && pass_bytes < 1.5 * turn_bytes * self.peers as f64;
        self.budget.lap = if has_short_passes { longest } else { sweeps.div_ceil(laps).min(longest) };
    }

    /// Whether a turn is one long message or two, which its receiver admits. So it is among many hosts whose links the plan has
    /// found slow. Each of a few can have credit for long messages, and need not wait for an answer.
    pub fn has_long_turns(&self) -> bool {
        self.link == Some(LinkSpeed::Slow) && !self.is_gather && !self.topology().has_few_peers()
    }

    /// How much each peer may have sent in short messages, and not seen taken. More would only wait outside the caches.
    pub fn credit_bytes(&self) -> usize {
        let threads = if self.is_gather { 1 } else { self.crew.threads() };
        self.settings.job_config.credit_bytes(self.peers, self.has_long_turns()).min(threads * (2 << 20))
    }

    /// How much of other hosts' records a merger gathers before it adds them. The last batch is added while the links are idle,
    /// so it is a small part of the round.
    pub fn batch_bytes(&self) -> usize {
        const FEWEST_BATCHES: f64 = 8.0;
        let bytes = ENTRY_BYTES * self.entries as f64 / self.topology().size() as f64 / FEWEST_BATCHES;
        if self.has_long_turns() {
            (self.settings.job_config.long_turn_bytes() / 2).min(bytes as usize)
        } else {
            0
        }
    }

    /// The room for the long messages that a rank has admitted, from all its peers together.
    pub fn admitted_bytes(&self) -> usize {
        self.settings.job_config.long_turn_bytes() - self.batch_bytes()
    }

    /// The sweeps of the lap that holds `sweep`. A lap lies within one band.
    pub fn lap(&self, sweep: u32) -> Range<u32> {
        let start = sweep - sweep % self.budget.band % self.budget.lap;
        start..(start + self.budget.lap).min(self.band_end(sweep))
    }

    /// How much a rank may have forwarded to a merger of its host, and not seen merged.
    pub fn forwarding_bytes(&self) -> usize {
        (self.settings.job_config.thin_bytes() / 2 / self.neighbours().len()).max(8 << 10)
    }

    /// Refuses a number of entries that parts a value from its payload.
    pub fn check_whole(&self, entries: usize) -> Result<(), Malformed> {
        let is_whole = !self.spec.op.takes_pairs() || entries.is_multiple_of(2);
        is_whole.then_some(()).ok_or(Malformed("entries end between a value and its payload"))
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

    /// The end of the band that holds `sweep`. Bands begin at the same sweeps on all ranks.
    pub fn band_end(&self, sweep: u32) -> u32 {
        ((sweep / self.budget.band + 1) * self.budget.band).min(self.sweeps())
    }

    /// The most that one of a merger's tables can grow to.
    pub fn widest_table_bytes(&self) -> usize {
        self.routes.tiling.slots() * slot_bytes(self.spec.op, self.spec.ty, self.budget.places.len() as u32)
    }

    /// The slots that a merger can have open.
    pub fn band_slots(&self) -> u64 {
        (u64::from(self.budget.band).saturating_mul(self.routes.sweep_slots())).min(self.routes.whole_slots())
    }

    /// The size of the table in which a host combines its entries for `bucket`. Draining one scans all its slots.
    pub fn combining_slots(&self, bucket: &Bucket) -> usize {
        bucket.slots().max(self.routes.tiling.slots() / budget::PARTS_A_TILE)
    }

    /// The slots of a tile's part, whose sums fit the source's scratch space however wide they are.
    pub fn part_slots(&self) -> usize {
        let fitting = 1 << (self.settings.job_config.scratch_entries() / MOST_WORDS).ilog2();
        (self.routes.tiling.slots() / budget::PARTS_A_TILE).min(fitting).max(FEWEST_SLOTS as usize)
    }

    /// What a merger may take for buckets that it does not know to be crowded.
    pub fn real_room_bytes(&self) -> usize {
        let job_config = &self.settings.job_config;
        let is_vast = budget::is_vast(job_config, self.routes.tiling.layout());
        if is_vast { job_config.budget_bytes as usize / 2 } else { usize::MAX }
    }

    /// See [`JobConfig::stocked_payload_bytes`](coscatter_base::JobConfig::stocked_payload_bytes).
    pub fn stocked_payload_bytes(&self) -> usize {
        let layout = self.routes.tiling.layout();
        let block_values = layout.largest_block().saturating_mul(layout.components().into());
        self.settings.job_config.stocked_payload_bytes(block_values, self.keepers(self.me()).count())
    }

    /// What the bound has for payloads in this round. An earlier one, whose results lent nothing, may have left more.
    pub fn most_payload_bytes(&self) -> usize {
        let (job_config, layout) = (&self.settings.job_config, self.routes.tiling.layout());
        let on_disk_way = budget::block_bytes(layout).saturating_mul(self.keepers(self.me()).count() as u64);
        let shares = job_config.stocked_payload_bytes(0, 0) + JobConfig::UNSTOCKED_BYTES;
        (shares.saturating_add(on_disk_way as usize)).saturating_add(self.result_limit_bytes())
    }

    /// See [`budget::lent_bytes`].
    pub fn lent_bytes(&self) -> u64 {
        budget::lent_bytes(&self.settings.job_config, &self.spec, &self.routes.tiling)
    }

    /// The most that results take on their way: those that wait to leave, and a block that waits for the disk.
    pub fn transit_bytes(&self) -> u64 {
        budget::block_bytes(self.routes.tiling.layout()).saturating_add(self.result_limit_bytes() as u64)
    }

    /// A merger finishes no bucket while so much of its results waits to leave.
    pub fn result_limit_bytes(&self) -> usize {
        let bytes = budget::result_bytes(&self.settings.job_config, &self.routes.tiling) - self.lent_bytes();
        usize::try_from(bytes).unwrap_or(usize::MAX)
    }

    /// The bucket that begins at a position which a peer has named.
    pub fn bucket(&self, position: u64) -> Result<Bucket, Malformed> {
        let bucket = self.routes.bucket(position).filter(|bucket| bucket.position == position);
        bucket.ok_or(Malformed("entries for no bucket"))
    }

    /// The ranks of this host, by local rank.
    pub fn neighbours(&self) -> &[Rank] {
        self.topology().members(self.host)
    }

    /// How many hosts after this one that of `rank` comes, in a circle.
    pub fn hosts_on(&self, rank: Rank) -> u32 {
        let hosts = self.topology().hosts() as u32;
        (self.topology().host(rank).0 + hosts - self.host.0) % hosts
    }

    pub fn is_near(&self, rank: Rank) -> bool {
        self.topology().host(rank) == self.host
    }

    /// The local rank that reads this host's entries for a position, as far as the routes are known. A gather's pages have one reader.
    pub fn reader(&self, position: u64) -> usize {
        let local_rank = |bucket: Bucket| {
            self.topology().local_rank(match self.is_near(bucket.merger) {
                true => bucket.merger,
                false => self.topology().gateways(self.host, bucket.merger)[0],
            })
        };
        (!self.is_gather).then(|| self.routes.bucket(position)).flatten().map_or(0, local_rank)
    }

    /// The ranks that keep `owner`'s block: its partner, if blocks are stored, and itself.
    pub fn keepers(&self, owner: Rank) -> impl Iterator<Item = Rank> + use<> {
        let is_stored = self.settings.job_config.durability == Durability::Stored;
        self.topology().partner(owner).filter(|_| is_stored).into_iter().chain([owner])
    }
}
