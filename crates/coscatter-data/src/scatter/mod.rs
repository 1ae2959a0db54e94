//! One round's way of a write: two-stage routing with combining at every stage.
//!
//! A *source* partitions its writes by tile into shared pages. An *aggregator* gathers its host's entries for a
//! bucket and sends them to the bucket's *merger*, which rounds each value once and hands it to its *owner*. The
//! *tally* tells each merger how much to expect. Every rank runs all stages at once, a quantum at a time, and each
//! is held back by the next: by pages that are not yet returned, or by its receiver's room. So memory depends on neither the skew
//! nor the input's size.
//!
//! An exchange begins before there is a plan, on the guess that it will move nothing. If it does move something,
//! all that was sent is void, and the routing begins again under another address. Nothing can have been finished
//! by then: a merger needs the tally, which waits for the plan, or on a lone host the pages of every rank. And if every
//! rank has set off without a plan, the plan moves nothing.

mod aggregator;
mod forwarder;
mod merger;
mod owner;
#[cfg(test)]
pub(crate) mod tests;
mod thin;
#[cfg(test)]
mod timing;

pub use owner::ToStore;

use crate::combine::Block;
use crate::flow::conditions::Conditions;
use crate::flow::context::Context;
use crate::flow::error::ExchangeError;
use crate::flow::inbox::Inboxes;
use crate::flow::message::{Message, Stage};
use crate::flow::outbox::Outbox;
use crate::flow::pattern_version::PatternVersion;
use crate::flow::tally::{Counts, Level, Tally};
use crate::pattern::{self, Pattern, PatternUse};
use crate::plan::Plan;
use crate::source::{Source, SourceReport, Unbundler, zoning};
use crate::workspace::Workspace;
use aggregator::Aggregator;
use bytes::Bytes;
use coscatter_base::codec::encode;
use coscatter_base::{
    BadInput, EpochId, Input, Layout, Malformed, Rank, Roster, Round, Settings, Spec, Stats,
};
use coscatter_channel::{Buffers, Lane, Topic};
use coscatter_os::Region;
use forwarder::Forwarder;
use merger::{Merger, Tools};
use owner::Owner;
use std::sync::Arc;

/// One rank's part in a scatter.
pub struct ScatterCall {
    /// What the round computes.
    pub spec: Spec,
    /// Who owns which cells.
    pub layout: Layout,
    /// This rank's writes.
    pub input: Box<dyn Input>,
    /// It stands for the input's indices.
    pub pattern: Option<Arc<Pattern>>,
}

impl ScatterCall {
    /// All that can be wrong with it, but for its indices.
    fn check(&self, ranks: u32) -> Result<(), ExchangeError> {
        let (writes, components) = (self.input.writes(), self.layout.components());
        self.spec.check()?;
        pattern::check_layout(&self.layout, ranks)?;
        let Some(pattern) = &self.pattern else { return Ok(writes.check_lengths(&self.layout)?) };
        let (indices, values) = (pattern.order()?.indices as u64, writes.values.shape().1 as u64);
        if indices.checked_mul(components.into()) != Some(values) {
            return Err(BadInput::UnequalLengths { indices, values, components }.into());
        }
        Ok(())
    }
}

/// The stages that begin again when the routes change.
struct Routed {
    inboxes: Inboxes,
    aggregator: Aggregator,
    forwarder: Forwarder,
    unbundler: Unbundler,
    merger: Merger,
    tally: Tally,
    outbox: Outbox,
    topic: Topic,
}

impl Routed {
    fn new(context: &Context, (epoch, round): (EpochId, Round), buffers: Buffers) -> Routed {
        // Only a rank that has made the same call, and follows the same routes, reads what is sent under them.
        let topic = Topic::Exchange(
            epoch,
            round,
            (context.spec.digest() ^ u64::from(context.routes.is_direct())).to_le_bytes(),
        );
        let mut outbox = Outbox::new(context, encode(&topic), buffers);
        (outbox.stats.sweeps, outbox.stats.weight) = (context.sweeps().into(), 1.0);
        outbox.stats.hot_ranges = context.routes.moved_from(context.me());
        let (inboxes, tally) = (Inboxes::new(context), Tally::new(context));
        let (aggregator, forwarder, unbundler, merger) = Default::default();
        Routed { inboxes, aggregator, forwarder, unbundler, merger, tally, outbox, topic }
    }
}

/// One rank's part in moving a round's data.
pub struct Exchange {
    context: Context,
    name: (EpochId, Round),
    own_pool: Arc<Region>,
    source: Source,
    routed: Routed,
    owner: Owner,
    visit: Option<PatternUse>,
}

impl Exchange {
    /// With `may_start_early`, a rank that has few writes sends them without waiting for the plan.
    pub fn new(
        (settings, roster): (&Settings, Arc<Roster>),
        name: (EpochId, Round),
        (deposit, may_start_early): (ScatterCall, bool),
        workspace: &mut Workspace,
    ) -> Result<Exchange, ExchangeError> {
        deposit.check(settings.job_config.size)?;
        let mut context = Context::new(settings, roster, deposit.spec, &deposit.layout)?;
        (context.follows_wide_round, context.crew) = (workspace.follows_wide_round, workspace.crew.clone());
        let mut routed = Routed::new(&context, name, workspace.messages.clone());
        let (visit, dictionary) =
            deposit.pattern.map(|pattern| PatternUse::begin(&context, name, pattern)).unzip();
        routed.outbox.dictionary = dictionary.unwrap_or_default();
        let order = visit.as_ref().map(PatternUse::order).transpose()?;
        let memory = (workspace.pool.clone(), &mut workspace.source);
        let source = Source::new(&context, (name.1, deposit.input, may_start_early), order, memory);
        routed.merger.run = std::mem::take(&mut workspace.accumulators.run);
        workspace.accumulators.begin_round(&context);
        if context.lent_bytes() > 0 {
            workspace.messages.shed(context.most_payload_bytes());
        }
        workspace.accumulators.ceded_bytes = source.ceded_bytes;
        Ok(Exchange {
            source,
            routed,
            visit,
            owner: Owner::new(&context, &workspace.recycler),
            own_pool: workspace.pool.clone(),
            name,
            context,
        })
    }

    /// What the first pass over the input found, once it has ended.
    pub fn take_source_report(&mut self) -> Option<SourceReport> {
        let pattern_version =
            self.visit.as_ref().map_or(PatternVersion::Mixed, |visit| visit.pattern_version);
        self.source
            .take_source_report()
            .map(|source_report| SourceReport { pattern_version, ..source_report })
    }

    /// The plan that this rank's pattern remembers.
    pub fn kept_plan(&self) -> Option<&Plan> {
        self.visit.as_ref()?.kept_plan()
    }

    /// The round has committed, so its pattern may remember it.
    pub fn commit(&mut self) {
        if let Some(visit) = self.visit.take() {
            visit.commit(std::mem::take(&mut self.routed.outbox.dictionary));
        }
    }

    /// The plan has come.
    pub fn follow(&mut self, plan: &Plan) -> Result<(), ExchangeError> {
        let recalled =
            self.visit.as_mut().map(|it| it.follow(plan, &mut self.routed.outbox.dictionary)).transpose()?;
        let plan = recalled.as_ref().unwrap_or(plan);
        self.context.follow(plan)?;
        zoning::shape(&self.context).inspect(|&shape| self.context.draw_zones(plan, shape));
        plan.fan_in.inspect(|&fan_in| self.source.adopt_neighbours(fan_in));
        if !self.context.routes.is_direct() {
            if self.routed.merger.has_finished_any() {
                return Err(Malformed("a plan that moves what is finished").into());
            }
            let Stats { writes, passes, narrowings, entries_sorted, .. } = self.routed.outbox.stats;
            let dictionary = std::mem::take(&mut self.routed.outbox.dictionary);
            let void = std::mem::take(&mut self.routed.merger);
            self.routed = Routed::new(&self.context, self.name, self.routed.outbox.buffers.clone());
            self.routed.merger.succeed(void);
            self.routed.outbox.dictionary = dictionary;
            let stats = &mut self.routed.outbox.stats;
            (stats.writes, stats.passes, stats.narrowings, stats.entries_sorted) =
                (writes, passes, narrowings, entries_sorted);
            self.source.reroute(&self.context, stats);
            self.owner.reroute(&self.context, &mut self.routed.outbox);
            self.routed.outbox.stats.weight = plan.weights.of(self.context.host);
        }
        self.routed.outbox.fit(&self.context);
        // Counts that rank 0 has already go down with the plan, and wake nobody a second time.
        self.routed.tally.work(&self.context, &mut self.routed.outbox, (self.source.is_early, false))?;
        Ok(())
    }

    /// Whether its plan has come.
    pub fn is_planned(&self) -> bool {
        self.context.is_planned
    }

    /// Whether most ranks have written to most hosts. Once the round has committed, all ranks say the same.
    pub fn is_wide(&self) -> bool {
        self.routed.tally.is_wide()
    }

    /// The address of its messages.
    pub fn topic(&self) -> Topic {
        self.routed.topic
    }

    /// What its caller has asked for.
    pub fn call(&self) -> (Spec, &Layout) {
        (self.context.spec, self.context.routes.tiling.layout())
    }

    /// The cells of each block that a sweep has.
    pub fn sweep_cells(&self) -> u64 {
        self.context.routes.tiling.sweep_values().div_ceil(self.call().1.components().into())
    }

    /// Takes in a message, without its address. A sender of this host comes with its pool.
    pub fn handle(
        &mut self,
        (from, pool): (Rank, Option<Arc<Region>>),
        bytes: &Bytes,
    ) -> Result<(), ExchangeError> {
        let (context, Routed { inboxes, forwarder, unbundler, merger, tally, outbox, .. }) =
            (&self.context, &mut self.routed);
        match (Message::read(bytes)?, context.is_near(from)) {
            ((Message::Handoff, data), true) => inboxes.accept(context, (from, pool), data)?,
            ((Message::Return(mut counts), _), true) => {
                unbundler.take_back(
                    (context, outbox),
                    from,
                    std::mem::take(&mut counts[Stage::Unbundled as usize]),
                )?;
                self.source.take_back((context, outbox), from, counts)?
            }
            ((Message::Bundles(grant), data), false) => {
                outbox.take_credit(from, grant);
                unbundler.received(context, (tally, outbox), from, data)?
            }
            ((Message::Data(grant), data), false) => {
                outbox.take_credit(from, grant);
                let own = forwarder.deliver((context, outbox), (Some(from), data))?;
                merger.received(context, (tally, outbox), Some(from), own)?
            }
            ((Message::Forwarded, data), false) => {
                let own = forwarder.deliver((context, outbox), (None, data))?;
                merger.received(context, (tally, outbox), None, own)?
            }
            ((Message::Forwarded, data), true) => {
                merger.received(context, (tally, outbox), Some(from), data)?
            }
            ((Message::Blocked, _), true) => forwarder.asked(from),
            ((Message::Merged { bytes, oldest }, _), true) => {
                forwarder.merged(from, bytes, oldest.min(context.sweeps()))
            }
            ((Message::Relay, data), _) => forwarder.hold(context, tally, data)?,
            ((Message::Credit(grant), _), false) => outbox.take_credit(from, grant),
            ((Message::Ask(ask), _), false) => outbox.admission.hear(context, from, ask)?,
            ((Message::Go, _), false) => outbox.take_go(from)?,
            ((Message::Results, data), _) => self.owner.received(context, outbox, (from, data))?,
            ((Message::Sent { until, counts }, _), _) => {
                tally.hear((context, outbox), from, Counts::plain(Level::Outbound, until, counts))?
            }
            ((Message::Expected { until, counts }, _), _) => {
                tally.hear((context, outbox), from, Counts::plain(Level::Inbound, until, counts))?
            }
            ((Message::Counts(counts), _), _) => tally.hear((context, outbox), from, counts)?,
            _ => return Err(Malformed("a message from the wrong rank").into()),
        }
        Ok(())
    }

    /// Gives each stage one quantum. True if any had work.
    pub fn work(&mut self, workspace: &mut Workspace, conditions: Conditions) -> Result<bool, ExchangeError> {
        let conditions = conditions.under(self.context.link);
        self.share_pool(workspace)?;
        workspace.messages.prefault();
        self.routed.merger.fit_plan(&self.context, &mut workspace.accumulators)?;
        workspace.accumulators.shed(&self.context);
        workspace.accumulators.prefault(&self.context)?;
        let (accumulators, Routed { unbundler, tally, outbox, .. }) =
            (&mut workspace.accumulators, &mut self.routed);
        outbox.link.is_fast = conditions.link_is_fast;
        outbox.near_unacked_bytes = conditions.near_unacked_bytes;
        // What has just come is still in the cache.
        let mut worked = unbundler.work(&self.context, tally, outbox)?;
        let mut has_fed_link =
            self.source.work(&self.context, (outbox, tally, accumulators), conditions.is_known_fast)?;
        worked |= tally.work(&self.context, outbox, (self.source.is_early, conditions.can_report))?;
        self.read_own_messages()?;

        let (context, Routed { inboxes, aggregator, forwarder, unbundler, merger, tally, outbox, .. }) =
            (&self.context, &mut self.routed);
        if aggregator.room_bytes == 0 && context.may_hold_sums() && inboxes[Stage::Gateway].is_streamed() {
            aggregator.room_bytes = self.source.cede_back(context, &self.own_pool);
            accumulators.ceded_bytes = self.source.ceded_bytes;
        }
        has_fed_link |= aggregator.work(context, (outbox, inboxes, accumulators))?;
        worked |= forwarder.work(context, tally, outbox)? || has_fed_link;
        // A host with slow cores would else keep up with what comes in, fall behind with what goes out, and finish alone.
        let may_lead = !has_fed_link || outbox.link.is_fast;
        let is_paused = !aggregator.has_more(context, outbox, inboxes);
        // What others have sent may be void until then, and could not be taken out of a table again.
        let has_heard_all = context.topology().hosts() == 1 && inboxes[Stage::Merger].has_heard_all();
        if context.is_planned || tally.has_totals() || has_heard_all {
            self.source
                .take_own_tables()
                .try_for_each(|(position, table)| merger.adopt(context, position, table))?;
        }
        // A table that is opened before the plan needs room for any values, for which spare ones would be freed.
        // Without a plan a round is a chain of messages, and merging fills the wait once this host's have left.
        let has_time = self.source.is_early && !worked && inboxes[Stage::Merger].has_heard_all();
        if (context.is_planned || has_time) && !self.source.has_own_tables() {
            merger.is_due |= outbox.link.is_fast;
            let tools =
                &mut Tools { outbox, accumulators, owner: &mut self.owner, spill: &mut workspace.spill };
            worked |= merger.work(context, (tally, &mut inboxes[Stage::Merger], may_lead), tools)?;
        }
        outbox.note_finished(context, merger.oldest());
        forwarder.answer(context, outbox, merger.oldest());
        forwarder.admit(context, outbox, merger.oldest());
        worked |= self.owner.settle(context, tally)?;
        if is_paused || !outbox.has_room_for_results() {
            outbox.flush();
        }
        let will_go_on = !outbox.link.is_fast && (!is_paused || outbox.is_full());
        inboxes.give_back(context, outbox, will_go_on);
        if worked {
            let stages = self.source.bytes()
                + aggregator.bytes()
                + forwarder.bytes()
                + unbundler.bytes()
                + merger.bytes()
                + accumulators.bytes();
            let held =
                (stages + inboxes.bytes() + tally.bytes() + outbox.bytes() + context.routes.bytes()) as u64;
            outbox.stats.peak_buffer_bytes = outbox.stats.peak_buffer_bytes.max(held);
        }
        Ok(self.read_own_messages()? || worked)
    }

    /// Once there is a plan, the source settles on its part of the pool. If there are zones, the unbundler takes the rest.
    fn share_pool(&mut self, workspace: &mut Workspace) -> Result<(), Malformed> {
        let (context, Routed { inboxes, unbundler, .. }) = (&self.context, &mut self.routed);
        if !context.is_planned {
            return Ok(());
        }
        self.source.settle(context, &workspace.pool, &workspace.source)?;
        if let Some(zones) = &context.zones
            && unbundler.open((context, zones), &workspace.pool, &mut workspace.source)
        {
            inboxes.await_far_ends(context);
        }
        workspace.accumulators.ceded_bytes = self.source.ceded_bytes;
        Ok(())
    }

    fn read_own_messages(&mut self) -> Result<bool, ExchangeError> {
        let has_any = !self.routed.outbox.own.is_empty();
        while let Some(bytes) = self.routed.outbox.own.pop_front() {
            self.handle((self.context.me(), Some(self.own_pool.clone())), &bytes)?;
        }
        Ok(has_any)
    }

    /// The next message to send. Bulk for other hosts waits for room.
    pub fn poll(&mut self, room_bytes: usize) -> Option<(Rank, Lane, Bytes)> {
        self.routed.outbox.poll(room_bytes)
    }

    /// The next thing to store.
    pub fn poll_store(&mut self) -> Option<ToStore> {
        self.owner.to_store.pop_front()
    }

    /// The entries that this rank has written and merged so far.
    pub fn entries(&self) -> u64 {
        self.routed.outbox.stats.writes + self.routed.outbox.stats.entries_merged
    }

    /// Whether the caller's input is still needed.
    pub fn holds_input(&self) -> bool {
        self.source.holds_input()
    }

    /// Whether all is merged and the block is whole. There may still be entries to pass on.
    pub fn is_done(&self) -> bool {
        self.routed.merger.is_done(&self.context) && self.owner.is_done()
    }

    /// The block, and this rank's term of the conservation check, once it [`is_done`](Self::is_done).
    pub fn take_result(&mut self) -> Option<(Block, u64)> {
        debug_assert!(
            self.is_done() && self.source.is_done(),
            "a merger waits for its own rank's source too"
        );
        Some((self.owner.take_block()?, self.routed.outbox.balance.sum))
    }

    /// Whether some merger lacks entries that must pass through this rank. It cannot have voted then.
    pub fn is_awaited(&self) -> bool {
        let Routed { inboxes, aggregator, forwarder, unbundler, .. } = &self.routed;
        aggregator.is_awaited(inboxes) || forwarder.bytes() > 0 || unbundler.is_awaited()
    }

    /// The ranks whose room is being waited for.
    pub fn debtors(&self) -> impl Iterator<Item = Rank> {
        self.routed.outbox.debtors().chain(self.routed.forwarder.debtors())
    }

    /// Leaves its memory for the next round, and gives its counts.
    pub fn end(self, workspace: &mut Workspace) -> Stats {
        self.source.end(&mut workspace.source);
        self.routed.unbundler.end(&mut workspace.source);
        workspace.accumulators.run = self.routed.merger.run;
        workspace.accumulators.end_round(&self.context);
        workspace.messages.end_round(self.context.stocked_payload_bytes());
        self.routed.outbox.stats
    }
}
