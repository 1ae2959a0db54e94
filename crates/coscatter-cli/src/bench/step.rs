//! One step on one rank: new writes, a barrier, the timed round, the checks, and a report to rank 0.

use super::args::Args;
use super::check::{Fingerprint, Imbalance, Reference, Verdict};
use super::floor::RemoteCells;
use super::input::Input;
use super::memory::{Meter, Peak, page_faults};
use super::rounds::{Phase, Rounds};
use super::workload::untouched;
use coscatter::observe::Finish;
use coscatter::{Config, Layout, LinkSpeed, Stats};
use std::time::Instant;

/// The parts of a round's time, in the order of [`RankReport::stage_seconds`].
pub const STAGES: [&str; 6] = ["queued", "sampling", "waiting", "exchanging", "storing", "committing"];

/// Short loops over a batch overlap their cache misses, which one long loop over each write does not.
const BATCH_WRITES: usize = 1024;

/// What one rank tells rank 0 about a step.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct RankReport {
    pub seconds: f64,
    pub stage_seconds: [f64; 6],
    pub counts: Counts,
    /// Zero if it sent no entries.
    pub first_sent_seconds: f64,
    pub finish: Finish,
    pub peak: Peak,
    pub page_faults: u64,
    pub memory_bound_bytes: u64,
    /// This rank's share of the cells that its host's floor counts.
    pub floor_cells: u64,
    pub checked_cells: u64,
    pub wrong_cells: u64,
    pub imbalance: Imbalance,
    pub digest: u64,
}

/// Some of the library's own [`Stats`].
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Counts {
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub entries_merged: u64,
    pub weight: f64,
    pub plan_messages: u64,
    pub plan_bytes: u64,
    pub commit_messages: u64,
    pub passes: u64,
    pub took_fast_way: u64,
    pub credit_stalls: u64,
    pub resends: u64,
    pub detours: u64,
}

impl From<&Stats> for Counts {
    fn from(stats: &Stats) -> Counts {
        let Stats { bytes_sent, bytes_received, entries_merged, plan_messages, plan_bytes, .. } = *stats;
        let Stats { commit_messages, passes, credit_stalls, resends, detours, .. } = *stats;
        Counts {
            bytes_sent,
            bytes_received,
            entries_merged,
            weight: stats.weight,
            plan_messages,
            plan_bytes,
            commit_messages,
            passes,
            took_fast_way: (stats.link_speed == Some(LinkSpeed::Fast)).into(),
            credit_stalls,
            resends,
            detours,
        }
    }
}

/// What rank 0 knows after a step.
pub struct Reports {
    pub ranks: Vec<RankReport>,
    pub fingerprint: Verdict,
}

/// A rank's large buffers. They are made once, so that the rest of the process's memory is the library's.
pub struct Buffers {
    grid: Layout,
    input: Input,
    reference: Reference,
}

impl Buffers {
    pub fn new(args: &Args, config: &Config) -> anyhow::Result<Buffers> {
        let grid = Layout::blocks(args.cells(), config.size);
        let input = Input::new(args, args.writes_of_step(config.size, 0).count(config.rank))?;
        Ok(Buffers { input, reference: Reference::new(args, &grid)?, grid })
    }
}

/// What a step's writes have given the checks, beside the reference's own tallies.
struct Checks {
    step: u32,
    fingerprint: Fingerprint,
    reference_layout: Layout,
}

pub struct Stepper<'a> {
    args: &'a Args,
    rounds: &'a Rounds<'a>,
    pub grid: Layout,
    input: Input,
    /// The step whose writes are in `input` and `remote`.
    input_step: Option<u32>,
    checks: Option<Checks>,
    pub reference: Reference,
    pub remote: RemoteCells,
    meter: Meter,
    /// The largest bound of any round so far: the checks' blocks can outgrow a tiny grid's.
    memory_bound_bytes: u64,
    /// When the latest timed round began.
    pub began: Instant,
}

impl<'a> Stepper<'a> {
    pub fn new(
        args: &'a Args,
        rounds: &'a Rounds,
        buffers: Buffers,
        meter: Meter,
    ) -> anyhow::Result<Stepper<'a>> {
        let (world, Buffers { grid, input, reference }) = (rounds.world, buffers);
        let remote = RemoteCells::new(world, &grid)?;
        let meter = meter.excluding(input.held_bytes() + reference.held_bytes() + remote.held_bytes())?;
        let memory_bound_bytes =
            world.memory_bound_bytes(&grid).max(world.memory_bound_bytes(remote.layout()));
        Ok(Stepper {
            args,
            rounds,
            grid,
            input,
            input_step: None,
            checks: None,
            reference,
            remote,
            meter,
            memory_bound_bytes,
            began: Instant::now(),
        })
    }

    /// One pass over the step's writes, for the input and the floor, or for the checks, or both. A retry needs none.
    fn prepare(&mut self, step: u32, wants_checks: bool) {
        let for_input = self.input_step.replace(step) != Some(step);
        let for_checks = wants_checks && self.checks.as_ref().is_none_or(|it| it.step != step);
        if !for_input && !for_checks {
            return;
        }
        let rank = self.rounds.world.rank();
        let writes = self.args.writes_of_step(self.grid.ranks(), step);
        let mut fingerprint = Fingerprint::new(self.args.op, &writes);
        if for_input {
            self.remote.begin(&writes);
        }
        if for_checks {
            self.reference.begin(&writes, self.grid.block(rank));
        }
        let (mut all, mut batch) = (writes.of_rank(rank), Vec::with_capacity(BATCH_WRITES));
        for first in (0..writes.count(rank) as usize).step_by(BATCH_WRITES) {
            batch.clear();
            batch.extend(all.by_ref().take(BATCH_WRITES));
            if for_input {
                self.input.set(first, &batch);
                self.remote.add(&batch);
            }
            if for_checks {
                fingerprint.add(&batch);
                self.reference.add(&batch);
            }
        }
        if for_input {
            self.remote.end();
        }
        if for_checks {
            self.checks =
                Some(Checks { step, fingerprint, reference_layout: self.reference.end(&self.grid) });
        }
    }

    /// Collective. `on_start` is called as the clock starts. Only rank 0 gets reports.
    pub fn run(&mut self, step: u32, on_start: impl FnOnce()) -> coscatter::Result<Option<Reports>> {
        let (rounds, world) = (self.rounds, self.rounds.world);
        // The survivors still have their input, and wait for a replacement alone. So it leaves its checks for later.
        self.prepare(step, self.checks.is_some() || !world.restarted());

        let (timed, peak) = self.meter.during(|| {
            // A commit reaches all ranks together however heavy its round was, so this is the barrier.
            let count_remote = self.remote.unite(rounds, Phase::Barrier.of(step))?;
            self.began = Instant::now();
            on_start();
            let faults_before = page_faults();
            let block = self.input.scatter(rounds, Phase::Timed.of(step), &self.grid)?;
            coscatter::Result::Ok((self.began.elapsed(), page_faults() - faults_before, block, count_remote))
        });
        let (elapsed, page_faults, block, count_remote) = timed?;
        self.prepare(step, true);
        let Checks { fingerprint, reference_layout, .. } = self.checks.as_ref().expect("they are prepared");

        let (values, stats) = (block.values(self.args, world.size()), block.stats());
        let comparison = self.reference.compare(
            rounds,
            Phase::Reference.of(step),
            reference_layout,
            self.grid.block(world.rank()),
            &values,
        )?;
        let written = values.iter().filter(|&(_, bits)| bits != untouched(self.args.op)).count() as u64;
        let stages =
            [stats.queued, stats.sampling, stats.waiting, stats.exchanging, stats.storing, stats.committing];
        let report = RankReport {
            seconds: elapsed.as_secs_f64(),
            stage_seconds: stages.map(|stage| stage.as_secs_f64()),
            counts: stats.into(),
            first_sent_seconds: stats.first_sent.as_secs_f64(),
            finish: Finish::of(stats),
            peak,
            page_faults,
            memory_bound_bytes: self.memory_bound_bytes,
            floor_cells: if world.hosts() > 1 { count_remote() + written } else { 0 },
            checked_cells: comparison.checked,
            wrong_cells: comparison.wrong,
            imbalance: fingerprint.less_block(values.iter()),
            digest: values.digest(),
        };
        self.memory_bound_bytes = self.memory_bound_bytes.max(world.memory_bound_bytes(reference_layout));
        let ranks = rounds.gather(Phase::Report.of(step), &report)?;
        let fingerprint = fingerprint.judge(ranks.iter().map(|rank| rank.imbalance));
        Ok((world.rank() == 0).then_some(Reports { ranks, fingerprint }))
    }
}
