//! The second stage: one rank of each host gathers all that the host has for a bucket, and sends it to its merger.
//!
//! While the link is backed up it merges and encodes the entries, so a cell crosses the link once however many ranks
//! wrote it. While it is not, they go as they are. `gateway` says which rank does this, and where it sends them.
//!
//! Invariant: a lap's records are made before any later lap's, but for streamed ones, which a merger takes at once.
//! So what the oldest open lap of the whole job lacks never waits behind anything, and credit cannot deadlock.

mod copies;
mod held;
mod keyed;
mod record;
mod runs;

use crate::combine::{Accumulator, NEW_SLOT_BYTES};
use crate::flow::accumulators::{Accumulators, Use};
use crate::flow::context::Context;
use crate::flow::error::ExchangeError;
use crate::flow::gateway;
use crate::flow::inbox::{Inbox, Inboxes, Turn};
use crate::flow::message::{Form, Header, Stage};
use crate::flow::outbox::Outbox;
use crate::flow::pace::Pace;
use copies::Copies;
use coscatter_base::Malformed;
use held::{Held, Sums};
use keyed::Keyed;
use record::{Encoder, Job};
use runs::Runs;

/// Fewer entries are shorter as they are.
const FEWEST_ENCODED: usize = 12;
/// The slots of fewer are not worth a list in a pattern's dictionary.
const FEWEST_TAGGED: usize = 64;

#[derive(Default)]
pub(super) struct Aggregator {
    job: Option<Job>,
    /// A job's entries were lost for want of memory.
    has_failed: bool,
    encoder: Encoder,
    runs: Runs,
    keyed: Keyed,
    held: Held,
    /// What the held sums may take.
    pub room_bytes: usize,
}

impl Aggregator {
    /// Does one quantum of work, if there is any.
    pub fn work(
        &mut self,
        context: &Context,
        (outbox, inboxes, accumulators): (&mut Outbox, &mut Inboxes, &mut Accumulators),
    ) -> Result<bool, ExchangeError> {
        let mut copies = Copies::default();
        let worked = self.make_records(context, (outbox, inboxes, accumulators), &mut copies);
        // Even after an error, no message may leave with a gap.
        copies.make(context, outbox, inboxes)?;
        self.send_runs(context, (outbox, inboxes, accumulators)).and(worked)
    }

    fn send_runs(
        &mut self,
        context: &Context,
        tools: (&mut Outbox, &Inboxes, &mut Accumulators),
    ) -> Result<(), ExchangeError> {
        self.runs
            .send(context, tools, (&mut self.encoder, &mut self.held, self.room_bytes))
            .inspect_err(|_| self.has_failed = true)
    }

    fn make_records(
        &mut self,
        context: &Context,
        (outbox, inboxes, accumulators): (&mut Outbox, &mut Inboxes, &mut Accumulators),
        copies: &mut Copies,
    ) -> Result<bool, ExchangeError> {
        let mut effort = 0;
        while effort < self.runs.quantum(context) && !outbox.is_full() {
            if self.job.is_none() {
                let next = || self.next_turn(context, outbox, inboxes);
                if self.runs.table_bytes > 0 && next().is_some_and(|(turn, _)| self.runs.hides(turn)) {
                    self.send_runs(context, (outbox, inboxes, accumulators))?;
                }
                self.job = self.next_job(context, (outbox, inboxes, accumulators))?;
            }
            let Some(mut job) = self.job.take() else { break };
            let is_for_threads = Runs::suits(context, &job, &inboxes[job.from.0]);
            if !(is_for_threads && self.runs.has_room(context, outbox, &job)) {
                self.send_runs(context, (outbox, inboxes, accumulators))?;
            }
            let (inbox, turn) = (&mut inboxes[job.from.0], job.from.1);
            if !job.is_held && !outbox.has_room_for_turn(job.to.0) {
                self.job = Some(job);
                break;
            }
            if is_for_threads {
                effort += 64
                    + self
                        .runs
                        .take(context, job, (inbox, accumulators))
                        .inspect_err(|_| self.has_failed = true)?;
                continue;
            }
            outbox.lap_end = context.lap(turn.sweep).end;
            // The bucket may go on in a source's next list, and its cells should cross the link once.
            if job.added > 0 && !job.is_draining && inbox.count(turn, 1) == 0 {
                let fits = |table: &mut Accumulator| self.held.bytes() + table.bytes() <= self.room_bytes;
                if let Some(table) = job.table.take_if(|table| job.is_held && fits(table)) {
                    self.held.put(turn, Sums { table, added: job.added }, context, accumulators);
                    continue;
                }
                job.is_draining = !inbox.is_starved();
                if !job.is_draining {
                    self.job = Some(job);
                    break;
                }
            }
            effort += 64
                + match job.header.form {
                    Form::Raw if job.is_tagged => job.copy_tagged(context, outbox, inbox)?,
                    Form::Raw => job.copy(context, (outbox, inbox), copies)?,
                    _ => {
                        let merged = match job.slots {
                            0 => self.keyed.work(context, (outbox, inbox, accumulators), &mut job),
                            _ => self.encoder.work(context, (outbox, inbox, accumulators), &mut job),
                        };
                        merged.inspect_err(|_| self.has_failed = true)?
                    }
                };
            if job.added > 0 || inbox.count(turn, 1) > 0 {
                self.job = Some(job);
            } else if let Some(table) = job.table {
                accumulators.put(context, table, job.usage, false);
            }
        }
        Ok(effort > 0)
    }

    /// Whether the next quantum will add to the outbox, or will as soon as a source has sent its next list.
    pub fn has_more(&self, context: &Context, outbox: &Outbox, inboxes: &Inboxes) -> bool {
        let is_under_way = self.job.is_some() || inboxes.is_starved();
        !outbox.is_full() && (is_under_way || self.next_turn(context, outbox, inboxes).is_some())
    }

    /// Whether it has entries that the sources have counted, and that it has not delivered.
    pub fn is_awaited(&self, inboxes: &Inboxes) -> bool {
        let has_entries = |inbox: &Inbox| inbox.first(u32::MAX).is_some_and(|turn| inbox.count(turn, 1) > 0);
        self.has_failed
            || self.job.is_some()
            || self.held.bytes() > 0
            || [Stage::Relay, Stage::Gateway, Stage::Bundles]
                .into_iter()
                .any(|stage| has_entries(&inboxes[stage]))
    }

    pub fn bytes(&self) -> usize {
        self.job.iter().flat_map(|job| &job.table).map(Accumulator::bytes).sum::<usize>() + self.held.bytes()
    }
}

impl Aggregator {
    /// The first bucket that can be sent, and whether it is streamed.
    fn next_turn(
        &self,
        context: &Context,
        outbox: &Outbox,
        inboxes: &Inboxes,
    ) -> Option<((Turn, bool), Stage)> {
        if inboxes.is_starved() || outbox.pace() == Pace::Wait {
            return None;
        }
        // A relay sends nothing on until it has all, so what is for relays can't wait for its sweep.
        let relayed = &inboxes[Stage::Relay];
        let relayed = relayed.first(u32::MAX).filter(|_| relayed.has_heard_all());
        let tiles = || {
            let inbox =
                Some(&inboxes[Stage::Gateway]).filter(|it| !it.is_empty() || self.held.bytes() > 0)?;
            let band_end = if context.is_planned { context.band_end(inbox.until()) } else { inbox.until() };
            let held = self.held.first(inbox.until()).map(|turn| (turn, false));
            Some((inbox.first_whole(context, band_end).into_iter().chain(held).min()?, Stage::Gateway))
        };
        let bundles = || inboxes[Stage::Bundles].first(u32::MAX).map(|turn| ((turn, true), Stage::Bundles));
        relayed.map(|turn| ((turn, false), Stage::Relay)).or_else(tiles).or_else(bundles)
    }

    fn next_job(
        &mut self,
        context: &Context,
        (outbox, inboxes, accumulators): (&Outbox, &Inboxes, &mut Accumulators),
    ) -> Result<Option<Job>, Malformed> {
        let Some(next @ ((turn, is_streamed), stage)) = self.next_turn(context, outbox, inboxes) else {
            return Ok(None);
        };
        let mut job = new_job(context, outbox, inboxes, next)?;
        if stage != Stage::Gateway {
            return Ok(Some(job));
        }
        let is_wanted = is_streamed && self.room_bytes > 0 && job.slots > 0;
        let slot_bytes =
            if job.usage == Use::Merging { context.budget.slot_bytes as usize } else { NEW_SLOT_BYTES };
        let has_room = self.held.bytes() + self.runs.table_bytes + job.slots * slot_bytes <= self.room_bytes;
        job.is_held = is_wanted && (has_room || self.held.has(turn));
        if is_wanted
            && !job.is_held
            && let Some(rival) = self.held.rival(job.slots, |most| inboxes[stage].count(turn, most))
        {
            job = new_job(context, outbox, inboxes, ((rival, true), stage))?;
        }
        if let Some(Sums { table, added }) = self.held.take(job.from.1, context, accumulators) {
            table.warm_up(|most| {
                if context.crew.threads() > 1 { 0 } else { inboxes[stage].count(job.from.1, most) }
            });
            (job.table, job.added) = (Some(table), added);
        }
        if job.is_held || job.table.is_some() {
            (job.header.form, job.usage) = (Form::Run, Use::for_holding(context));
        }
        Ok(Some(job))
    }
}

fn new_job(
    context: &Context,
    outbox: &Outbox,
    inboxes: &Inboxes,
    ((turn @ Turn { position, .. }, is_streamed), stage): ((Turn, bool), Stage),
) -> Result<Job, Malformed> {
    let bucket = context.bucket(position)?;
    // A moved bucket may be a single hot cell. With more entries than slots, merging is sure to shorten it.
    let fewest = if bucket.is_thin() { FEWEST_ENCODED } else { FEWEST_ENCODED.min(bucket.width + 1) };
    let is_light = || {
        let too_many = context.routes.overloading_entries(&bucket, context.topology().hosts());
        too_many.is_none_or(|it| inboxes[stage].count(turn, it) < it)
    };
    let is_raw = stage == Stage::Bundles
        || (outbox.pace() == Pace::Raw && !context.repeats_all_over() && is_light())
        || (bucket.is_thin() && (stage == Stage::Relay || outbox.pace() == Pace::Raw))
        || inboxes[stage].count(turn, fewest) < fewest;
    let header =
        Header { position, counted: 0, form: if is_raw { Form::Raw } else { Form::Run }, is_streamed };
    let usage = if context.budget.aggregates_wide_sums { Use::Merging } else { Use::Combining };
    let (from, to) = ((stage, turn), gateway::next_hop(context, stage, bucket.merger)?);
    // A relay has room for only one record from each source.
    let is_tagged = outbox.dictionary.is_in_use
        && !bucket.is_thin()
        && (stage == Stage::Gateway || !is_raw)
        && inboxes[stage].count(turn, FEWEST_TAGGED) == FEWEST_TAGGED;
    Ok(Job {
        from,
        to,
        merger: bucket.merger,
        header,
        is_tagged,
        slots: if bucket.is_thin() { 0 } else { context.combining_slots(&bucket) },
        table: None,
        usage,
        added: 0,
        is_draining: false,
        is_held: false,
    })
}
