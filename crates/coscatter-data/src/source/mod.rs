//! The first stage: a rank partitions its writes by tile, combines where that pays, and lends the pages to its host.
//!
//! Partitioning needs no plan. Arrays beyond the pool are scanned for it first, and other inputs sampled by their first pass. Each lot of pages is then routed:
//! sorted into buckets, and counted for the [`Tally`]. Until the plan comes, that is done as if it moved nothing.
//!
//! Invariant: every entry that is handed over for another host has been counted, under the same routes.

mod buckets;
mod bundler;
mod checksum;
mod early;
mod filter;
mod forecast;
mod halves;
mod input;
mod lender;
mod lines;
mod order;
mod output;
mod own;
mod partitioner;
mod passes;
mod pool;
mod radix;
mod refiner;
mod replay;
mod rotation;
mod routing;
mod scan;
mod sieve;
mod slices;
mod stager;
mod stash;
mod stripes;
#[cfg(test)]
mod tests;
mod unbundler;
mod words;
#[cfg(target_arch = "x86_64")]
mod x86;
pub(crate) mod zoning;

pub(crate) use input::MOST_COMPONENTS;
pub(crate) use order::Order;
pub(crate) use passes::Staged;
pub(crate) use stager::Stager;
pub(crate) use stash::{Stash, Stashed};
pub(crate) use unbundler::Unbundler;

use super::flow::accumulators::Accumulators;
use super::flow::context::Context;
use super::flow::error::ExchangeError;
use super::flow::gateway;
use super::flow::inbox::Turn;
use super::flow::message::{Span, Stage};
use super::flow::outbox::Outbox;
use super::flow::pattern_version::PatternVersion;
use super::flow::tally::{Step, Tally, is_wide};
use crate::combine::Accumulator;
use crate::plan::{Bundling, Exponents, Sample, Sampler};
use buckets::Cutter;
use bundler::Bundler;
use coscatter_base::{BadInput, Host, Input, Malformed, Op, Policy, Rank, Round, Stats};
use coscatter_os::Region;
use early::Neighbourhood;
use forecast::Forecast;
use halves::{Claim, Experience};
use input::Observer;
use lender::Lender;
use own::{Leftovers, Own, Picked, Readers, Room};
use partitioner::Partitioner;
use passes::{Passes, Supply};
use pool::{Part, Pool, SPANS_AHEAD};
use radix::Buffer;
use std::collections::BTreeSet;
use std::sync::Arc;
use stripes::Claims;

/// What the first pass found out.
#[derive(Default)]
pub struct SourceReport {
    /// None if the rank has set off without a plan.
    pub sample: Option<Sample>,
    /// The range of its values' exponents.
    pub exponents: Exponents,
    /// What it holds in tables of its own writes.
    pub own_bytes: u64,
    /// About how many values it writes. 0 for a pattern.
    pub values: u64,
    /// What it says to partitioning twice.
    pub bundling: Bundling,
    /// It has not set off early, and waits for a plan.
    pub needs_plan: bool,
    /// The hosts that the rank writes to, if it knows that they are few.
    pub neighbours: Option<BTreeSet<Host>>,
    /// The round that its pattern remembers.
    pub pattern_version: PatternVersion,
}

/// What a source leaves for that of the next round.
#[derive(Default)]
pub(crate) struct Kept {
    buffers: Vec<Buffer>,
    leftovers: Leftovers,
    unbundler_buffers: Vec<Buffer>,
    /// By [`Part`].
    claims: [Claims; 3],
    cutters: Vec<Cutter>,
    neighbourhood: Neighbourhood,
    experience: Experience,
    forecast: Forecast,
    /// Gathers keep their own, so that steps of both kinds don't undo each other's.
    gather_claims: [Claims; 3],
    gather_neighbourhood: Neighbourhood,
}

/// Pages on their way from the partitioner to their readers.
struct Lot {
    /// By tile: those that are not yet routed.
    staged: Staged,
    next: usize,
    /// By bucket, each with its merger.
    routed: Vec<(Span, Rank)>,
    /// Its ways to the hosts for which it has little, once it is counted.
    thin: Option<Vec<Option<Stage>>>,
    /// It has been handed over before there was a plan.
    has_left: bool,
}

pub(crate) struct Source {
    input: Option<Box<dyn Input>>,
    round: Round,
    /// By thread, for as long as anything is left to find out.
    observers: Vec<Observer>,
    /// The next write of the scan, while there is one.
    scanned: Option<usize>,
    /// Of writes that are made on demand, the first chunk stands for all.
    binades: Option<u16>,
    source_report: Option<SourceReport>,
    /// Whether it may hand over before there is a plan.
    pub is_early: bool,
    neighbourhood: Neighbourhood,
    experience: Experience,
    forecast: Forecast,
    own: Own,
    /// What the pool has given up to accumulators.
    pub ceded_bytes: usize,
    /// If most of an array's or a callback's writes are its own.
    reader: Option<Readers>,
    partitioner: Partitioner,
    claim: Claim,
    /// It takes the partitioner's place if the plan has zones.
    bundler: Option<Box<Bundler>>,
    pool: Pool,
    /// By thread.
    cutters: Vec<Cutter>,
    lender: Lender,
    lot: Option<Lot>,
    /// What the last lot has left for later, since the sums of a moved tile must go first.
    rest: Option<Staged>,
    /// Whether the findings have been made, and whether any lot has left.
    has_found: bool,
    has_handed_over: bool,
}

impl Source {
    pub fn new(
        context: &Context,
        (round, input, may_start_early): (Round, Box<dyn Input>, bool),
        pattern: Option<(Arc<Order>, bool)>,
        (region, kept): (Arc<Region>, &mut Kept),
    ) -> Source {
        let Kept { buffers, leftovers, claims, cutters, neighbourhood, experience, forecast, .. } = kept;
        let (job_config, spec) = (&context.settings.job_config, &context.spec);
        let round = if input.is_read_once() { forecast::ROUND } else { round };
        let expected = input.expected_values();
        let values = expected.unwrap_or_else(|| input.writes().values.shape().1);
        let pool_bytes = context.pool_bytes().min(region.bytes());
        let room = Room::new(context, if region.may_free_pages() { pool_bytes } else { 0 });
        let picked =
            pattern.as_ref().map(|(order, _)| Picked::new(context, order, &room)).unwrap_or_default();
        let reader = if pattern.is_none() {
            Readers::new(context, (&*input, values), room.tables(), leftovers)
        } else {
            None
        };
        // A reader has no scan, and so holds up the plan. With much to send over a slow link, that costs more than it saves.
        let is_held_by_link = |it: &Readers| {
            experience.link_is_slow && it.expected_values(values) > Pool::capacity(pool_bytes) / 2
        };
        let reader = reader.filter(|it| expected.is_some() || !is_held_by_link(it));
        let values = reader.as_ref().map_or(values, |reader| reader.expected_values(values));
        let is_chunked = expected.is_some() || reader.is_some();
        let is_early =
            may_start_early && job_config.policy == Policy::Adaptive && values <= early::MOST_VALUES;
        let tables = reader.as_ref().map_or(picked.most_tables(), |reader| reader.most_tables());
        let supply = match (input.is_read_once(), is_chunked) {
            (true, _) => Supply::Once,
            (false, true) => Supply::OnDemand,
            (false, false) => Supply::Arrays,
        };
        let claim = match &pattern {
            _ if reader.is_some() || tables > 0 || pool_bytes < context.pool_bytes() => Claim::Whole,
            Some((order, _)) if halves::fixed(context, values, Some(order)) == Part::Whole => Claim::Whole,
            Some(_) => Claim::Front,
            None => halves::claim(context, (values, supply), *experience),
        };
        let takes_all = claim.bundling() == Bundling::Refused;
        // One that may do with the front leaves the back as it is, so that steady rounds free and map nothing.
        let needed = if takes_all { values - picked.values() } else { 0 };
        let Ok(ceded_bytes) = Pool::cede((&region, pool_bytes), room.bytes_from_pool(tables), needed) else {
            // The kernel keeps the pages, so the tables must do without that room. It is not asked again.
            drop((reader, picked));
            return Source::new(context, (round, input, may_start_early), pattern, (region, kept));
        };
        let part = if claim == Claim::Front { Part::Front } else { Part::Whole };
        let own_bytes = if takes_all { pool_bytes - ceded_bytes } else { part.of(pool_bytes).len() };
        let (is_sampled, pool_entries) =
            (pattern.is_none() && (!is_early || is_chunked), Pool::capacity(own_bytes));
        let (partitioner, page_entries) =
            Partitioner::new(context, (values, supply), pattern, pool_entries, buffers);
        // For an only pass, reading the indices twice costs more than the plan's wait.
        let exceeds_pool = !is_chunked && partitioner.passes().is_some_and(Passes::exceeds_pool);
        let is_scanned = exceeds_pool || claim == Claim::Undecided;
        let (is_early, is_sampled) = (is_early && !is_scanned, is_sampled || is_scanned);
        let mut exponents = scan::glance(input.writes().values);
        reader.iter().for_each(|reader| exponents.add_all(&reader.extremes()));
        let observer = Observer {
            // A rank that may need no plan samples only once it knows that it does, unless that would run a callback again.
            sampler: if is_sampled { sampler(context, round, values) } else { None },
            exponents: (spec.op == Op::Sum && spec.ty.is_float()).then_some(exponents),
        };
        let mut source = Source {
            binades: expected.map(|_| input::binades(input.writes().values)),
            input: Some(input),
            round,
            observers: vec![observer; context.threads_for(values)],
            scanned: is_scanned.then_some(0),
            source_report: None,
            is_early,
            neighbourhood: neighbourhood.next_round(),
            experience: Experience { link_is_slow: false, ..*experience },
            forecast: std::mem::take(forecast),
            own: Own::default(),
            ceded_bytes,
            reader,
            partitioner,
            claim,
            bundler: None,
            pool: Pool::new(
                (region, pool_bytes, part),
                (page_entries, values),
                (claims[part as usize].clone(), context.neighbours().len()),
            ),
            cutters: cutters.drain(..).take(context.crew.threads()).collect(),
            lender: Lender::new(context),
            lot: None,
            rest: None,
            has_found: false,
            has_handed_over: false,
        };
        if let Partitioner::Replay(replay, _) = &mut source.partitioner {
            replay.picked = picked;
        }
        if tables > 0 {
            source.own.expect_tables(context, &mut source.pool);
        }
        source
    }

    /// Does one quantum of work, if there is any.
    pub fn work(
        &mut self,
        context: &Context,
        (outbox, tally, accumulators): (&mut Outbox, &mut Tally, &mut Accumulators),
        link_is_fast: bool,
    ) -> Result<bool, ExchangeError> {
        if let (Some(first), Some(input)) = (self.scanned, &self.input) {
            self.scanned = scan::scan((context, self.round), (&input.writes(), first), &mut self.observers)?;
            if let Partitioner::Passes(passes) = &mut self.partitioner {
                passes.scanned = self.observers[0].exponents;
            }
            return Ok(self.scanned.is_some() || self.finish_reading(context, 0)?);
        }
        if self.claim == Claim::Undecided {
            return Ok(false);
        }
        self.pool.prefault();
        self.experience.link_is_slow = !outbox.link.is_fast && context.topology().hosts() > 1;
        let mut worked = false;
        if self.lot.is_none() && (self.holds_input() || self.rest.is_some()) {
            let staged;
            // A link that has not been tried passes for fast, which must not make the whole input stream.
            let streams = if self.has_handed_over { outbox.link.is_fast } else { link_is_fast };
            (worked, staged) = self.stage((context, streams), (outbox, tally), accumulators)?;
            if !worked {
                self.lender.press(context, outbox);
            }
            let Some(staged) = staged else { return Ok(worked) };
            let until = staged.until;
            self.is_early &= until == context.sweeps()
                && self.partitioner.passes().is_none_or(|it| it.written <= early::MOST_VALUES);
            self.lot = Some(Lot { staged, next: 0, routed: Vec::new(), thin: None, has_left: false });
            // The plan is on the critical path, so the findings go before the routing.
            if !self.is_early && self.finish_reading(context, until)? {
                return Ok(true);
            }
        }
        let Some(mut lot) = self.lot.take() else { return Ok(worked) };
        if lot.thin.is_none() {
            worked = true;
            if self.own.has_moved() && self.rest.is_none() && lot.next == 0 {
                self.rest = self.own.drain_into(context, (&mut self.pool, accumulators), &mut lot.staged);
            }
            let tools = (&mut self.pool, &mut self.cutters, accumulators);
            lot.next += routing::route(context, tools, &lot.staged.spans[lot.next..], &mut lot.routed)?;
            if lot.next == lot.staged.spans.len() {
                // Should a plan move anything after all, the lot will need as many pages again.
                self.is_early = self.is_early
                    && lot.routed.len() <= self.pool.free_pages()
                    && !self.neighbourhood.needs_plan(
                        context,
                        (&lot.routed, self.own.values),
                        (outbox.link.is_fast, link_is_fast),
                    );
                self.finish_reading(context, lot.staged.until)?;
                self.count(context, outbox, tally, &mut lot);
            }
        }
        if lot.thin.is_some() && !lot.has_left && (context.is_planned || self.is_early) {
            (worked, lot.has_left) = (true, true);
            self.hand_over(context, outbox, &lot);
        }
        // A lot that left early is kept, in case the plan turns out to move something.
        self.has_handed_over |= lot.thin.is_some() && context.is_planned;
        self.lot = Some(lot).filter(|lot| lot.thin.is_none() || !context.is_planned);
        Ok(worked)
    }

    /// Does one quantum of partitioning. Says whether it could, and gives the pages of a lot if they are ready.
    fn stage(
        &mut self,
        link @ (context, _): (&Context, bool),
        (outbox, tally): (&mut Outbox, &mut Tally),
        accumulators: &mut Accumulators,
    ) -> Result<(bool, Option<Staged>), ExchangeError> {
        let Some(input) = self.input.as_deref_mut().filter(|_| self.rest.is_none()) else {
            let rest = self.rest.take_if(|_| self.own.reserve_page(context, &mut self.pool));
            return Ok((rest.is_some(), rest));
        };
        if self.claim == Claim::Retreating {
            return Ok((false, None));
        }
        if let (Some(bundler), Some(zones)) = (&mut self.bundler, &context.zones) {
            let tools = &mut bundler::Tools { pool: &mut self.pool, lender: &mut self.lender, outbox, tally };
            return bundler.work((context, zones), &input.writes(), tools);
        }
        let observers = &mut self.observers[..];
        let (pool, stats) = (&mut self.pool, &mut outbox.stats);
        match (&mut self.partitioner, &mut self.reader) {
            (Partitioner::Passes(it), None) => it.work(link, (input, observers, None), (pool, stats)),
            (Partitioner::Passes(it), Some(reader)) => loop {
                let (worked, staged) = it.work(
                    link,
                    (&mut reader.over(context, input, (&mut self.own, accumulators)), observers, None),
                    (pool, stats),
                )?;
                stats.writes = (it.written + self.own.values) as u64;
                if staged.is_some() && input.is_read_once() {
                    reader.retire(context, (&mut self.own, accumulators))?;
                }
                if reader.ends_quantum() || !worked || staged.is_some() {
                    break Ok((worked, staged));
                }
            },
            (Partitioner::Replay(it, _), _) => it.scatter(
                context,
                (input.writes().values, observers.first_mut().and_then(|it| it.exponents.as_mut())),
                (&mut self.own, accumulators),
                (pool, stats),
            ),
        }
    }

    /// Takes its part of the pool, once it has the plan and knows its input's size. It takes the zones too, if it has waited for them.
    pub fn settle(&mut self, context: &Context, region: &Arc<Region>, kept: &Kept) -> Result<(), Malformed> {
        if context.zones.is_some() && self.claim.bundling() == Bundling::Refused {
            return Err(Malformed("a plan with zones that this rank has refused"));
        }
        let passes = if let Partitioner::Passes(it) = &mut self.partitioner { Some(it) } else { None };
        let is_counted = passes.as_ref().is_some_and(|it| it.is_between_passes()) && self.input.is_some();
        let is_due = self.claim == Claim::Undecided || (self.claim == Claim::Uncounted && is_counted);
        let passes = passes.filter(|_| is_due || self.claim == Claim::Retreating);
        let part = passes.as_ref().map(|passes| halves::planned(context, passes));
        if context.zones.is_some() || (self.claim == Claim::Undecided && part == Some(Part::Whole)) {
            region.lift_limit();
            self.ceded_bytes = 0;
        }
        let (Some(part), Some(passes)) = (part, passes) else { return Ok(()) };
        if self.claim != Claim::Undecided && (part == Part::Whole || self.pool.bytes() > 0) {
            self.claim = if part == Part::Whole { Claim::Whole } else { Claim::Retreating };
            return Ok(());
        }
        let mut page_entries = self.pool.page_entries() as usize;
        if let Some(zones) = &context.zones {
            let buffers = passes.swap_buffers(Vec::new());
            let threads;
            (threads, page_entries) = zoning::threads_and_page_entries(
                context,
                passes.written,
                zones.all.len() + zones.shape.width,
            );
            self.bundler = Some(Box::new(Bundler::new(context, zones, passes.scanned, (buffers, threads))));
        } else if part == Part::Front {
            passes.halve();
            page_entries = radix::BUFFER_ENTRIES.max(page_entries / 2);
        }
        let place = (region.clone(), context.pool_bytes(), part);
        let readers = (kept.claims[part as usize].clone(), context.neighbours().len());
        self.pool = Pool::new(place, (page_entries, passes.written), readers);
        self.claim = if part == Part::Front { Claim::Front } else { Claim::Whole };
        Ok(())
    }

    /// Gives up the memory of the back of the pool, if it does not need that. Says how much it is.
    pub fn cede_back(&mut self, context: &Context, region: &Region) -> usize {
        let back = Part::Back.of(context.pool_bytes());
        if self.claim != Claim::Front || !region.may_free_pages() || region.limit(back.start).is_err() {
            return 0;
        }
        self.ceded_bytes = back.len();
        back.len()
    }

    /// Whether it has, or will have, tables that the merger must adopt before it adds anything.
    pub fn has_own_tables(&self) -> bool {
        self.own.has_staying()
    }

    /// Those tables, each with its tile's position. The routes must be final.
    pub fn take_own_tables(&mut self) -> impl Iterator<Item = (u64, Accumulator)> {
        self.own.take_staying()
    }

    /// Makes the findings, unless it has, and says so. With the last sweep, it lets go of the input.
    fn finish_reading(&mut self, context: &Context, until: u32) -> Result<bool, BadInput> {
        let is_first = !std::mem::replace(&mut self.has_found, true);
        if let Some(input) = self.input.as_deref().filter(|_| is_first) {
            let (writes, threads) = (input.writes(), self.observers.len());
            let Observer { sampler: mut taken, exponents } =
                Observer::unite(std::mem::take(&mut self.observers));
            if taken.is_none()
                && !self.is_early
                && let Some(passes) = self.partitioner.passes()
            {
                taken = sampler(context, self.round, passes.written);
                let all = 0..context.routes.tiling.layout().count(writes.cells);
                input::sample((&writes, all), &context.routes.tiling, taken.as_mut())?;
            }
            let is_open = input.is_read_once() && self.partitioner.passes().is_some_and(Passes::is_reading);
            if let Some(seen) = taken.take_if(|_| is_open) {
                let observer = |sampler| Observer { sampler: Some(sampler), exponents: None };
                self.observers =
                    Vec::from_iter((1..threads).map(|_| seen.blank()).chain([seen.clone()]).map(observer));
                taken = Some(self.forecast.complete(context.routes.tiling.layout(), seen));
            }
            let mut sample = match &self.partitioner {
                _ if self.is_early => None,
                Partitioner::Passes(_) => taken.map(Sampler::finish),
                Partitioner::Replay(replay, _) => replay.sample(),
            };
            if let Some(sample) = sample.as_mut().filter(|_| exponents.is_some()) {
                sample.spread_over(self.binades.unwrap_or_else(|| input::binades(writes.values)));
            }
            let mut exponents = exponents.unwrap_or_default();
            exponents.is_open = is_open;
            self.source_report = Some(SourceReport {
                sample,
                exponents,
                own_bytes: self.own.bytes() as u64,
                values: self.partitioner.passes().map_or(0, |passes| passes.written as u64),
                bundling: self.partitioner.passes().map_or(Bundling::Refused, |_| self.claim.bundling()),
                needs_plan: !self.is_early,
                neighbours: self.neighbourhood.named.clone(),
                pattern_version: PatternVersion::Mixed,
            });
        }
        let was_read_once =
            self.input.take_if(|_| until == context.sweeps()).is_some_and(|it| it.is_read_once());
        if let Some(passes) = self.partitioner.passes().filter(|_| was_read_once) {
            self.experience.last_read_once = passes.written;
        }
        if self.input.is_none() {
            self.reader.iter_mut().for_each(Readers::drop_parts);
            if let Some(whole) = Observer::unite(std::mem::take(&mut self.observers)).sampler {
                self.forecast.note(context.routes.tiling.layout(), whole);
            }
        }
        Ok(is_first)
    }

    /// What the first pass found, once.
    pub fn take_source_report(&mut self) -> Option<SourceReport> {
        self.source_report.take()
    }

    /// The plan says that no host was named by more ranks than this.
    pub fn adopt_neighbours(&mut self, fan_in: u32) {
        self.neighbourhood.adopt(fan_in);
    }

    /// The plan has moved something, so the first lot is routed again.
    pub fn reroute(&mut self, context: &Context, stats: &mut Stats) {
        self.lender = Lender::new(context);
        self.own.reroute(context);
        if let Some(lot) = &mut self.lot {
            // Routing writes over the pages, and ranks that have yet to hear of the plan may still be reading them.
            for (span, _) in lot.routed.iter_mut().filter(|_| lot.has_left) {
                stats.entries_rerouted += u64::from(span.extent.len);
                span.extent =
                    self.pool.copy(span.extent).expect("only a lot with room for a copy leaves early");
            }
            lot.staged.spans.splice(..lot.next, lot.routed.drain(..).map(|(span, _)| span));
            (lot.next, lot.thin, lot.has_left) = (0, None, false);
        }
    }

    /// Chooses the ways, and tells the tally what each relay, each merger and each owner has to expect.
    fn count(&mut self, context: &Context, outbox: &mut Outbox, tally: &mut Tally, lot: &mut Lot) {
        let is_everything = !self.has_handed_over && !self.needs_pages();
        let thin = gateway::thin_ways(context, if is_everything { &lot.routed } else { &[] });
        for same in lot.routed.chunk_by(|a, b| a.0.position == b.0.position) {
            let (sweep, merger) = (context.routes.tiling.sweep(same[0].0.position), same[0].1);
            let entries = same.iter().map(|(span, _)| u64::from(span.extent.len)).sum::<u64>();
            outbox.stats.entries_combined += same.iter().map(|(span, _)| span.values() as u64).sum::<u64>();
            outbox.balance.count_sent(merger, sweep.into(), entries);
            if !context.is_near(merger) {
                tally.add(Step::Sweep(sweep), merger, entries);
            }
            let (owner, _) = context.routes.tiling.place(same[0].0.position);
            if owner != merger {
                context.keepers(owner).for_each(|keeper| tally.add(Step::Moved, keeper, entries));
            }
            let host = context.topology().host(merger);
            if thin[host.index()] == Some(Stage::Relay) {
                tally.add(Step::Relay, gateway::relay(context, host), entries);
                outbox.stats.entries_relayed += entries;
            }
        }
        tally.close(lot.staged.until, self.is_early && is_wide(context, &lot.routed));
        lot.thin = Some(thin);
    }

    /// Gives each rank of the host the spans that it merges or aggregates, and says how far this source has come.
    fn hand_over(&mut self, context: &Context, outbox: &mut Outbox, lot: &Lot) {
        let mut buckets = Vec::from_iter(lot.routed.chunk_by(|a, b| a.0.position == b.0.position));
        buckets.sort_by_cached_key(|spans| Turn::of(context, spans[0].0.position, spans[0].1));
        let mut lists = vec![[const { Vec::new() }; Stage::USUAL]; context.neighbours().len()];
        for spans in buckets {
            let merger = spans[0].1;
            let thin = lot.thin.as_ref().and_then(|thin| thin[context.topology().host(merger).index()]);
            let (reader, stage) = gateway::reader(context, thin, merger);
            lists[context.topology().local_rank(reader)][stage as usize]
                .extend(spans.iter().map(|&(span, _)| span));
        }
        // Once the input is read, pages are not used again, and need no account.
        if self.needs_pages() {
            for (at, (span, _)) in lot.routed.iter().enumerate() {
                lot.routed
                    .get(at + SPANS_AHEAD)
                    .inspect(|(later, _)| self.pool.prefetch_account(later.extent.start));
                self.pool.lend(span.extent);
            }
        }
        let served = self.partitioner.passes().map(Passes::served).unwrap_or_default();
        for (local_rank, lists) in lists.into_iter().enumerate() {
            self.lender.lend((context, outbox), local_rank, (lists, lot.staged.until, served));
        }
    }

    /// A rank of this host has read so many more spans for each stage.
    pub fn take_back(
        &mut self,
        (context, outbox): (&Context, &mut Outbox),
        reader: Rank,
        counts: [u32; Stage::ALL.len()],
    ) -> Result<(), Malformed> {
        let (local_rank, needs_pages) = (context.topology().local_rank(reader), self.needs_pages());
        self.lender.take_back((context, outbox), (local_rank, counts), needs_pages.then_some(&mut self.pool))
    }

    pub fn holds_input(&self) -> bool {
        self.input.is_some()
    }

    fn needs_pages(&self) -> bool {
        self.holds_input() || self.own.has_moved()
    }

    /// Whether everything has been lent.
    pub fn is_done(&self) -> bool {
        !self.needs_pages() && self.lot.as_ref().is_none_or(|lot| lot.has_left)
    }

    pub fn bytes(&self) -> usize {
        self.pool.bytes() + self.own.bytes()
    }

    pub fn end(mut self, kept: &mut Kept) {
        let buffers =
            self.bundler.map_or_else(|| self.partitioner.swap_buffers(Vec::new()), |it| it.into_buffers());
        (kept.buffers, kept.neighbourhood, kept.cutters) = (buffers, self.neighbourhood, self.cutters);
        self.reader.into_iter().for_each(|reader| kept.leftovers = reader.into_leftovers());
        (kept.experience, kept.forecast) = (self.experience, self.forecast);
        self.pool.keep_claims(&mut kept.claims);
    }
}

/// An empty sampler for about so many `values`, if a plan has any use for one.
fn sampler(context: &Context, round: Round, values: usize) -> Option<Sampler> {
    let job_config = &context.settings.job_config;
    let is_used = job_config.policy == Policy::Adaptive && job_config.size > 1;
    let writes = values / context.spec.components as usize;
    is_used.then(|| Sampler::new(context.host, round, writes))
}
