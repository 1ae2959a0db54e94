//! A gather: the scatter backwards, after Shankar and Ranka's random access read.
//!
//! Its slots are [`units`](crate::flow::units), so a cell is asked for as a whole, however many components it has.
//!
//! A source partitions its indices by tile, as it does writes, each with its place in the output. For each tile it sends its
//! slots to the *aggregators* of its host, which unite them, so that a slow link carries a cell once. The bucket's merger *answers* with
//! values alone: it is the owner, or for a range that the plan has moved an *intermediate*, which gets each value from the owner once.
//! The values go back the way that the slots came.
//!
//! A source asks only for what it has room for, and credit bounds the requests that wait. Nobody needs to know how many will come: a rank
//! is done when its output is whole, and answers until the round ends. Any request to an owner is right under any plan, so nothing
//! that leaves early is ever void.

mod aggregator;
mod answerer;
mod asker;
mod held;
#[cfg(test)]
mod tests;
mod wire;

use super::flow::conditions::Conditions;
use super::flow::context::Context;
use super::flow::credit::WAITING_RECORD_BYTES;
use super::flow::error::ExchangeError;
use super::flow::inbox::Turn;
use super::flow::message::{Message, take_record};
use super::flow::outbox::Outbox;
use super::flow::pattern_version::PatternVersion;
use super::pattern::{Pattern, PatternUse};
use super::source::{MOST_COMPONENTS, SourceReport, Stager};
use super::workspace::Workspace;
use crate::plan::Plan;
use aggregator::Aggregator;
use answerer::{Answerer, Request};
use asker::Asker;
use bytes::Bytes;
use coscatter_base::codec::encode;
use coscatter_base::{
    BadInput, EpochId, Gathering, Layout, Malformed, Rank, Roster, Round, Settings, Spec, Stats,
};
use coscatter_channel::{Lane, Topic};
use std::sync::Arc;
use wire::{Answers, Pieces, Record, Sets, Ticket};

/// What all stages work with.
struct Tools {
    outbox: Outbox,
    sets: Sets,
    answers: Answers,
}

/// One rank's part in a gather. It holds the caller's arrays until it ends, since others may ask until then.
pub struct Gather {
    call: (Spec, Layout),
    context: Context,
    topic: Topic,
    arrays: Option<Box<dyn Gathering>>,
    stager: Stager,
    asker: Asker,
    aggregator: Aggregator,
    answerer: Answerer,
    pieces: Pieces,
    tools: Tools,
    visit: Option<PatternUse>,
}

/// The turn of the tile that holds a position. It is the same under any plan.
fn turn_of(context: &Context, position: u64) -> Turn {
    let tiling = &context.routes.tiling;
    Turn::of(context, position >> tiling.shift() << tiling.shift(), tiling.place(position).0)
}

impl Gather {
    /// With `may_start_early`, a rank that has few indices asks without waiting for the plan.
    pub fn new(
        (settings, roster): (&Settings, Arc<Roster>),
        (epoch, round): (EpochId, Round),
        ((spec, layout, mut arrays), may_start_early): ((Spec, &Layout, Box<dyn Gathering>), bool),
        pattern: Option<Arc<Pattern>>,
        workspace: &mut Workspace,
    ) -> Result<Gather, ExchangeError> {
        let indices = match &pattern {
            Some(pattern) => pattern.order()?.indices,
            None => layout.checked_count(arrays.cells())?,
        };
        arrays.check_lengths((layout, indices), (settings.rank, settings.job_config.size))?;
        if !(1..=MOST_COMPONENTS).contains(&(layout.components() as usize)) {
            return Err(BadInput::Components { components: layout.components() }.into());
        }
        debug_assert_eq!([arrays.block().shape().0, arrays.output().shape().0], [spec.ty; 2]);
        let (mut context, window) = Context::of_gather(settings, roster, spec, layout)?;
        context.crew = workspace.crew.clone();
        workspace.accumulators.make_room(&context);
        let topic = Topic::Exchange(epoch, round, (spec.digest() ^ 2).to_le_bytes());
        let mut outbox = Outbox::new(&context, encode(&topic), workspace.messages.clone());
        (outbox.stats.sweeps, outbox.stats.weight) = (context.sweeps().into(), 1.0);
        let (visit, dictionary) =
            pattern.map(|it| PatternUse::begin(&context, (epoch, round), it.for_gathers())).unzip();
        outbox.dictionary = dictionary.unwrap_or_default();
        let order = visit.as_ref().map(PatternUse::order).transpose()?;
        let memory = (workspace.pool.clone(), &mut workspace.source);
        let mut stager = Stager::new(&context, (round, &mut *arrays, may_start_early), order, memory);
        Ok(Gather {
            aggregator: Aggregator::new(&context, stager.stash.take()),
            stager,
            asker: Asker::new(&context, window),
            answerer: Answerer::default(),
            pieces: Pieces::default(),
            tools: Tools { outbox, sets: Sets::default(), answers: Answers::new(&context) },
            call: (spec, layout.clone()),
            context,
            topic,
            arrays: Some(arrays),
            visit,
        })
    }

    /// What the first pass over the indices found, once it has ended.
    pub fn take_source_report(&mut self) -> Option<SourceReport> {
        let pattern_version =
            self.visit.as_ref().map_or(PatternVersion::Mixed, |visit| visit.pattern_version);
        self.stager
            .source_report
            .take()
            .map(|source_report| SourceReport { pattern_version, ..source_report })
    }

    /// The plan that this rank's pattern remembers.
    pub fn kept_plan(&self) -> Option<&Plan> {
        self.visit.as_ref()?.kept_plan()
    }

    /// The round has committed, so its pattern may remember it.
    pub fn commit(&mut self) {
        if let Some(visit) = self.visit.take() {
            visit.commit(std::mem::take(&mut self.tools.outbox.dictionary));
        }
    }

    /// The plan has come.
    pub fn follow(&mut self, plan: &Plan) -> Result<(), ExchangeError> {
        let recalled =
            self.visit.as_mut().map(|it| it.follow(plan, &mut self.tools.outbox.dictionary)).transpose()?;
        let plan = recalled.as_ref().unwrap_or(plan);
        self.context.follow(plan)?;
        plan.fan_in.inspect(|&fan_in| self.stager.adopt_neighbours(fan_in));
        let stats = &mut self.tools.outbox.stats;
        stats.hot_ranges = self.context.routes.moved_from(self.context.me());
        stats.weight = plan.weights.of(self.context.host);
        Ok(())
    }

    /// Whether its plan has come.
    pub fn is_planned(&self) -> bool {
        self.context.is_planned
    }

    /// The address of its messages.
    pub fn topic(&self) -> Topic {
        self.topic
    }

    /// What its caller has asked for.
    pub fn call(&self) -> (Spec, &Layout) {
        (self.call.0, &self.call.1)
    }

    /// The cells of each block that a sweep has.
    pub fn sweep_cells(&self) -> u64 {
        self.context.routes.tiling.sweep_values().div_ceil(self.context.spec.components.into())
    }

    /// Takes in a message, without its address.
    pub fn handle(&mut self, from: Rank, bytes: &Bytes) -> Result<(), ExchangeError> {
        let (context, tools, (message, mut records)) =
            (&self.context, &mut self.tools, Message::read(bytes)?);
        let is_near = context.is_near(from);
        let is_under_credit = matches!(message, Message::Requests(_));
        match message {
            Message::Credit(grant) | Message::Requests(grant) => tools.outbox.take_credit(from, grant),
            Message::Gather => {}
            _ => return Err(Malformed("a scatter's message in a gather").into()),
        }
        while !records.is_empty() {
            let (mut record, mut data, bytes) = take_record::<Record>(&mut records)?;
            if let Record::Tagged { number, part, answerer, is_coded, is_new } = record {
                let (key, dictionary) =
                    ((part.position, [from, answerer], is_coded), &mut tools.outbox.dictionary);
                match is_new {
                    true => _ = dictionary.keep_set(key, &data),
                    false => data = dictionary.known_set(key)?,
                }
                record = Record::Request(Ticket::Aggregator(number), part, answerer);
            }
            match record {
                Record::Wish { number, part, answerer, is_streamed, reads } if is_near => {
                    let asked = (part.checked(context)?, answerer, is_streamed);
                    self.aggregator.wish(context, (from, number), asked, (&data, reads))?
                }
                Record::Closed(until) if is_near => self.aggregator.close(context, from, until),
                Record::Request(ticket, part, answerer)
                    if is_under_credit != matches!(ticket, Ticket::Intermediate(_)) =>
                {
                    let cost = if is_under_credit { bytes + WAITING_RECORD_BYTES } else { 0 };
                    let request =
                        Request { from, ticket, answerer, part: part.checked(context)?, set: data, cost };
                    let block = self.arrays.as_ref().map(|arrays| arrays.block().bytes());
                    self.answerer.requested(context, (tools, block), request)?
                }
                Record::Begun(ticket) => self.pieces.add((from, ticket), &data)?,
                Record::Answer(ticket) => match (ticket, self.pieces.end((from, ticket), data)) {
                    (Ticket::Source(number), values) => self.asker.answered(number, values)?,
                    (Ticket::Aggregator(number), values) => {
                        self.aggregator.answered(context, tools, number, &values)?
                    }
                    (Ticket::Gateway(number), values) => {
                        self.answerer.pass_on(context, tools, number, &values)?
                    }
                    (Ticket::Intermediate(number), values) => {
                        self.answerer.fetched(context, tools, number, &values)?
                    }
                },
                _ => return Err(Malformed("a message from the wrong rank").into()),
            }
        }
        self.asker.end_message();
        Ok(())
    }

    /// Gives each stage one quantum. True if any had work.
    pub fn work(&mut self, workspace: &mut Workspace, conditions: Conditions) -> Result<bool, ExchangeError> {
        let conditions = conditions.under(self.context.link);
        workspace.messages.prefault();
        let Gather { context, arrays, stager, asker, aggregator, answerer, tools, .. } = self;
        tools.outbox.link.is_fast = conditions.link_is_fast;
        let mut worked =
            answerer.work(context, (tools, arrays.as_ref().map(|arrays| arrays.block().bytes())))?;
        if let Some(arrays) = arrays.as_deref_mut() {
            worked |= asker.write((stager, arrays.output().bytes()), tools)?;
            let (has_staged, lot) = stager.work((context, conditions), arrays, &mut tools.outbox.stats)?;
            lot.into_iter().try_for_each(|lot| asker.take_lot(context, lot))?;
            worked |= has_staged;
        }
        if context.is_planned || stager.is_early {
            worked |= asker.ask(context, stager, tools);
        }
        let window_bytes = if conditions.link_is_fast { usize::MAX } else { conditions.window_bytes };
        worked |= aggregator.work(context, tools, window_bytes)?;
        tools.outbox.flush();
        if worked {
            let stages = stager.bytes() + asker.bytes(context) + aggregator.bytes() + answerer.bytes();
            let held = (stages + tools.outbox.bytes() + context.routes.bytes()) as u64;
            tools.outbox.stats.peak_buffer_bytes = tools.outbox.stats.peak_buffer_bytes.max(held);
        }
        while let Some(bytes) = self.tools.outbox.own.pop_front() {
            self.handle(self.context.me(), &bytes)?;
            worked = true;
        }
        Ok(worked)
    }

    /// The next message to send, which may be for this rank itself. Bulk for other hosts waits for room.
    pub fn poll(&mut self, room_bytes: usize) -> Option<(Rank, Lane, Bytes)> {
        self.tools.outbox.poll(room_bytes)
    }

    /// The values that this rank has asked for and answered so far.
    pub fn entries(&self) -> u64 {
        (self.tools.outbox.stats.writes + self.tools.outbox.stats.entries_merged)
            * self.context.unit_values as u64
    }

    /// Whether the output is whole. Others may still ask.
    pub fn is_done(&self) -> bool {
        self.asker.is_done(&self.context) && self.stager.is_done()
    }

    /// Whether some rank lacks values that must pass through this one.
    pub fn is_awaited(&self) -> bool {
        self.aggregator.is_awaited() || self.answerer.is_awaited()
    }

    /// Lets go of the caller's arrays, once it [`is_done`](Self::is_done). Should anyone still need the block, that is [`ExchangeError::Withdrawn`].
    pub fn withdraw(&mut self) {
        debug_assert!(self.is_done());
        self.arrays = None;
    }

    /// The ranks whose credit is being waited for.
    pub fn debtors(&self) -> impl Iterator<Item = Rank> {
        self.tools.outbox.debtors()
    }

    /// Lets go of the caller's arrays, leaves its memory for the next round, and gives its counts.
    pub fn end(self, workspace: &mut Workspace) -> Stats {
        self.stager.end(&mut workspace.source);
        workspace.messages.end_round(self.context.settings.job_config.stocked_payload_bytes(0, 0));
        let mut stats = self.tools.outbox.stats;
        let Stats {
            writes,
            entries_combined,
            entries_sent,
            entries_merged,
            entries_forwarded,
            entries_sorted,
            entries_streamed,
            ..
        } = &mut stats;
        for units in [
            writes,
            entries_combined,
            entries_sent,
            entries_merged,
            entries_forwarded,
            entries_sorted,
            entries_streamed,
        ] {
            *units *= self.context.unit_values as u64;
        }
        stats
    }
}
