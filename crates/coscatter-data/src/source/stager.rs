//! The source of a gather: the same passes, sample and pages, with each value's place in the output for its word.
//!
//! Cells of the rank's own block are answered as they are read, where they are many.
//!
//! Invariant: a lot's pages count as lent until they are answered, so a pass that lacks pages waits for them.

use super::early::{self, Neighbourhood};
use super::halves;
use super::input::{self, Observer};
use super::order::Order;
use super::output::{self, Output};
use super::passes::{Staged, Supply};
use super::pool::{Part, Pool};
use super::sieve::Sieve;
use super::stash::Stash;
use super::{Kept, Partitioner, SourceReport};
use crate::combine::{Entry, Ranks};
use crate::flow::conditions::Conditions;
use crate::flow::context::Context;
use crate::flow::error::ExchangeError;
use crate::flow::message::{Extent, Span};
use crate::plan::Sampler;
use coscatter_base::{Gathering, Input, Policy, Round, Stats, Values, Writes};
use coscatter_os::Region;
use std::sync::Arc;

const FETCHED_ENTRIES: usize = 1024;

pub(crate) struct Stager {
    round: Round,
    /// Until the first pass has ended.
    observer: Option<Observer>,
    pub source_report: Option<SourceReport>,
    /// Whether it may ask before there is a plan, once that pass has ended.
    may_start_early: bool,
    pub is_early: bool,
    neighbourhood: Neighbourhood,
    partitioner: Partitioner,
    has_read_all: bool,
    output: Output,
    pool: Pool,
    /// The back of the pool, if it does not need that, until the aggregator takes it.
    pub stash: Option<Stash>,
    /// Its values are the gather's units.
    value_bytes: usize,
}

/// Writes without values.
struct Indices<'a>(Writes<'a>);

impl Input for Indices<'_> {
    fn writes(&self) -> Writes<'_> {
        self.0
    }
}

impl Stager {
    pub fn new(
        context: &Context,
        (round, arrays, may_start_early): (Round, &mut dyn Gathering, bool),
        pattern: Option<(Arc<Order>, bool)>,
        (region, kept): (Arc<Region>, &mut Kept),
    ) -> Stager {
        let (job_config, values) = (&context.settings.job_config, arrays.output().shape().1);
        let may_start_early =
            may_start_early && job_config.policy == Policy::Adaptive && values <= early::MOST_VALUES;
        let values = values / context.unit_values;
        let pool_bytes = context.pool_bytes().min(region.bytes());
        let part = halves::fixed(context, values, pattern.as_ref().map(|(order, _)| &**order));
        region.lift_limit();
        let sampler =
            if may_start_early || pattern.is_some() { None } else { sampler(context, round, values) };
        let pattern = pattern.map(|(order, is_sampled)| (order, is_sampled && is_planned_for(context)));
        let (partitioner, page_entries) = Partitioner::new(
            context,
            (values, Supply::Arrays),
            pattern,
            Pool::capacity(part.of(pool_bytes).len()),
            &mut kept.buffers,
        );
        Stager {
            round,
            observer: Some(Observer { sampler, exponents: None }),
            source_report: None,
            may_start_early,
            is_early: false,
            neighbourhood: kept.gather_neighbourhood.next_round(),
            partitioner,
            has_read_all: false,
            output: Output::default(),
            stash: (part == Part::Front).then(|| Stash::new(region.clone(), pool_bytes)),
            pool: Pool::new(
                (region, pool_bytes, part),
                (page_entries, values),
                (kept.gather_claims[part as usize].clone(), 1),
            ),
            value_bytes: context.unit_bytes(),
        }
    }

    /// Does one quantum. Says whether it could, and gives a lot if one is ready.
    pub fn work(
        &mut self,
        (context, conditions): (&Context, Conditions),
        arrays: &mut dyn Gathering,
        stats: &mut Stats,
    ) -> Result<(bool, Option<Staged>), ExchangeError> {
        self.pool.prefault();
        let skips_outside = arrays.skips_outside();
        let (first_index, (cells, block, output)) = (arrays.first_index(), arrays.parts());
        super::pool::finish_writing();
        if self.pool.lent_extents() == 0 && !self.output.is_whole() {
            let fill = if self.value_bytes == 8 { Output::fill::<8> } else { Output::fill::<4> };
            fill(&mut self.output, &mut self.pool, output.bytes());
            return Ok((true, None));
        }
        // Nothing can be asked for before the plan, so no pages would come back.
        if self.has_read_all || !(self.observer.is_some() || self.is_early || context.is_planned) {
            return Ok((false, None));
        }
        let writes = Writes { cells, values: Values::U64(&[]), first_index };
        let components = context.spec.components as usize;
        let own = context.routes.tiling.layout().block(context.me().index());
        let values = output.shape().1 / context.unit_values;
        let (block, output, to) = (block.bytes(), output.bytes(), (&mut self.pool, stats));
        let (worked, staged) = match &mut self.partitioner {
            Partitioner::Passes(passes) => {
                let output = self.observer.is_some().then_some(output);
                let mut sieve = Sieve {
                    own,
                    block,
                    output,
                    skips_outside,
                    components,
                    value_bytes: self.value_bytes,
                    ..Sieve::default()
                };
                let from = (&mut Indices(writes) as _, self.observer.as_mut_slice(), Some(&mut sieve));
                let outcome = passes.work((context, conditions.link_is_fast), from, to)?;
                sieve.answer(&[]);
                outcome
            }
            Partitioner::Replay(replay, _) => replay.gather(context, (block, output), to),
        };
        let Some(staged) = staged else { return Ok((worked, None)) };
        self.has_read_all = staged.until == context.sweeps();
        if self.has_read_all {
            let entries = staged.spans.iter().map(|span| span.extent.len as usize).sum();
            self.output = Output::new(
                &context.settings.job_config,
                self.partitioner.swap_buffers(Vec::new()),
                [entries, values, self.value_bytes],
            );
        }
        staged.spans.iter().for_each(|span| self.pool.lend(span.extent));
        if let Some(Observer { sampler: mut taken, .. }) = self.observer.take() {
            let tiling = &context.routes.tiling;
            self.is_early = self.may_start_early && self.has_read_all && {
                let in_values = |it: Span| Span {
                    extent: Extent { len: it.extent.len * context.unit_values as u32, ..it.extent },
                    ..it
                };
                let routed = Vec::from_iter(
                    staged.spans.iter().map(|&it| (in_values(it), tiling.place(it.position).0)),
                );
                !self.neighbourhood.needs_plan(
                    context,
                    (&routed, 0),
                    (conditions.link_is_fast, conditions.is_known_fast),
                )
            };
            let lacks_sample = taken.is_none() && !self.is_early && self.partitioner.passes().is_some();
            if lacks_sample {
                taken = sampler(context, self.round, values);
                let mut sample = |run| input::sample((&writes, run), tiling, taken.as_mut());
                match skips_outside {
                    true => {
                        input::try_runs_inside((&writes, 0..values / components), tiling.layout(), sample)?
                    }
                    false => sample(0..values / components)?,
                }
            }
            self.source_report = Some(SourceReport {
                sample: match &self.partitioner {
                    Partitioner::Replay(replay, _) if !self.is_early => replay.sample(),
                    _ => taken.map(Sampler::finish),
                },
                needs_plan: !self.is_early,
                neighbours: self.neighbourhood.named.clone(),
                ..SourceReport::default()
            });
        }
        Ok((true, Some(staged)))
    }

    /// The plan says that no host was named by more ranks than this.
    pub fn adopt_neighbours(&mut self, fan_in: u32) {
        self.neighbourhood.adopt(fan_in);
    }

    pub fn entries(&mut self, extent: Extent) -> &mut [Entry] {
        self.pool.entries(extent)
    }

    /// Starts to fetch the first entries of some extents.
    pub fn prefetch(&self, extents: &[Extent]) {
        let count = FETCHED_ENTRIES.div_ceil(self.pool.page_entries() as usize);
        extents.iter().take(count).for_each(|&extent| self.pool.prefetch_all(extent));
    }

    /// Where they begin, for a loop that fetches them as it goes.
    pub fn start_of(&mut self, extents: &[Extent]) -> *const Entry {
        self.pool.entries(extents.first().copied().unwrap_or(Extent::EMPTY)).as_ptr()
    }

    /// Gives some entries their values from their tile's slots and answer, and frees them.
    pub fn answer(
        &mut self,
        (extent, next): (Extent, *const Entry),
        answer: (&Ranks, &[u8]),
        output: &mut [u8],
    ) {
        self.pool.pattern_version(extent);
        match self.value_bytes {
            4 => self.output.put::<4>(&mut self.pool, (extent, next), answer, output),
            8 => self.output.put::<8>(&mut self.pool, (extent, next), answer, output),
            size => {
                output::write(self.pool.entries(extent), answer, output, size);
                self.pool.release(extent);
            }
        }
    }

    /// Whether all that it has staged is in the output.
    pub fn is_done(&self) -> bool {
        self.has_read_all && self.pool.lent_extents() == 0 && self.output.is_whole()
    }

    pub fn bytes(&self) -> usize {
        self.pool.bytes() + self.output.bytes()
    }

    pub fn end(mut self, kept: &mut Kept) {
        if self.has_read_all {
            self.partitioner.swap_buffers(self.output.buffers);
        }
        (kept.buffers, kept.gather_neighbourhood) =
            (self.partitioner.swap_buffers(Vec::new()), self.neighbourhood);
        self.pool.keep_claims(&mut kept.gather_claims);
    }
}

/// Whether a plan has any use for a sample. Among two hosts, only one asks for a cell.
fn is_planned_for(context: &Context) -> bool {
    context.settings.job_config.policy == Policy::Adaptive && context.topology().hosts() > 2
}

fn sampler(context: &Context, round: Round, values: usize) -> Option<Sampler> {
    is_planned_for(context)
        .then(|| Sampler::new(context.host, round, values / context.spec.components as usize))
}
