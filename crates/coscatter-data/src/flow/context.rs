//! What all the stages of one rank's exchange know: the routes, and who talks to whom.

use super::budget::{self, Budget};
use super::error::ExchangeError;
use crate::combine::Entry;
use crate::plan::{Bucket, LinkSpeed, Plan, Routes};
use coscatter_base::{Durability, Host, Layout, Malformed, Rank, Roster, Settings, Spec, Topology};
use std::ops::Range;
use std::sync::Arc;

/// How many entries one stage handles before the others, and the network, have their turn.
pub(crate) const QUANTUM: usize = 128 << 10;
/// A message of this length costs few packets for its bytes. Hosts drift apart, and a link's queue must then hold about √hosts
/// of their turns, so longer ones would overflow it.
const TURN_BYTES: usize = 256 << 10;
/// A round whose laps have less for a connection is over before hosts have drifted apart.
const LEAST_PAIRED_BYTES: f64 = 16e3;
const FEWEST_LAPS: u32 = 4;
/// A message has nine bits for its sender's cycle in the schedule.
pub(crate) const MOST_CYCLES: u32 = (1 << 9) - 1;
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
    pub is_gather: bool,
    /// See [`Workspace::follows_wide_round`](crate::Workspace::follows_wide_round).
    pub follows_wide_round: bool,
    /// The most ranks of other hosts whose credit one rank must have room for.
    pub peers: usize,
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
            is_gather: false,
            follows_wide_round: false,
        })
    }

    /// That of a gather, with the slots that each source may have asked for at once.
    pub fn of_gather(
        settings: &Settings,
        roster: Arc<Roster>,
        spec: Spec,
        layout: &Layout,
    ) -> Result<(Context, usize), ExchangeError> {
        let context = Context::new(settings, roster, spec, layout)?;
        let (tiling, window) = budget::of_gather(settings, context.topology(), &context.routes.tiling);
        let routes = Routes::direct(tiling.ok_or(ExchangeError::TooLarge(settings.rank))?);
        Ok((Context { routes, is_gather: true, peers: context.topology().hosts(), ..context }, window))
    }

    /// Takes the plan's routes.
    pub fn follow(&mut self, plan: &Plan) -> Result<(), Malformed> {
        (self.budget, self.routes) = Budget::planned(&self.settings, &self.spec, &self.routes.tiling, plan)?;
        if !self.is_gather && plan.entries > 0 {
            self.fit_turns(plan.entries);
        }
        (self.is_planned, self.link) = (true, plan.link);
        Ok(())
    }

    /// Has each turn of a connection fill one message, in a round of so many entries. Results leave only between laps.
    fn fit_turns(&mut self, entries: u64) {
        let connections = self.topology().size() as f64 * self.peers as f64;
        let sweep_bytes = ENTRY_BYTES * entries as f64 / connections / f64::from(self.sweeps());
        let bytes = self.settings.job_config.credit_bytes(self.peers).min(TURN_BYTES) as f64;
        let most = self.budget.band.min(self.sweeps().div_ceil(FEWEST_LAPS));
        self.budget.lap = ((bytes / sweep_bytes) as u32).clamp(1, most);
        // Where a whole pass makes about one message for each connection, the end of a lap would only cut those in two.
        let pool_entries = (self.settings.job_config.pool_bytes(self.peers) / size_of::<Entry>()) as f64;
        let has_passes = entries as f64 > 2.0 * pool_entries * self.topology().size() as f64;
        if has_passes && ENTRY_BYTES * pool_entries < 1.5 * bytes * self.peers as f64 {
            self.budget.lap = self.budget.band;
        }
        self.budget.turns = ((sweep_bytes / bytes) as u32).clamp(1, MOST_CYCLES / self.sweeps());
        self.budget.is_paired = !self.topology().has_few_peers()
            && sweep_bytes * f64::from(most) >= bytes.min(LEAST_PAIRED_BYTES);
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

    /// The slots that a merger can have open.
    pub fn band_slots(&self) -> u64 {
        u64::from(self.budget.band) * self.routes.sweep_slots()
    }

    /// What a merger may take for buckets that it does not know to be crowded.
    ///
    /// The room for accumulators counts a block as if it were dense, so in a vast array it is only on paper.
    pub fn real_room_bytes(&self) -> usize {
        let (job_config, layout) = (&self.settings.job_config, self.routes.tiling.layout());
        let room =
            job_config.accumulator_bytes(layout.largest_block().saturating_mul(layout.components().into()));
        if room / 2 > job_config.budget_bytes { job_config.budget_bytes as usize / 2 } else { usize::MAX }
    }

    /// See [`JobConfig::stocked_payload_bytes`](coscatter_base::JobConfig::stocked_payload_bytes).
    pub fn stocked_payload_bytes(&self) -> usize {
        let layout = self.routes.tiling.layout();
        let block_values = layout.largest_block().saturating_mul(layout.components().into());
        self.settings.job_config.stocked_payload_bytes(block_values, self.keepers(self.me()).count())
    }

    /// A merger finishes no bucket while so much of its results waits to leave.
    ///
    /// It may have three blocks to send: a copy of its own, and a block of others' cells to both owner and partner.
    /// The bound has room for two, with the next bucket's pieces. Those of small blocks come out of the slack.
    pub fn result_limit_bytes(&self) -> usize {
        let (tiling, layout) = (&self.routes.tiling, self.routes.tiling.layout());
        let block_values = layout.largest_block().saturating_mul(layout.components().into());
        let values = block_values.saturating_sub(tiling.slots() as u64).saturating_mul(2);
        let values = values.max(self.settings.job_config.light_values());
        usize::try_from(values.saturating_mul(8)).unwrap_or(usize::MAX)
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
