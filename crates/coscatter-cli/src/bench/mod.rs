//! `coscatter bench`: the program of each rank. It times scatters, and checks every answer.
//!
//! A step is four rounds ([`rounds::Phase`]). After a failure of any of them, or a restart, the
//! ranks [`regroup`] and make the step again from the beginning, with the same writes.

mod args;
mod check;
mod figures;
mod floor;
mod input;
mod judge;
mod memory;
mod random;
mod regroup;
mod resident;
mod rounds;
mod sockets;
mod step;
mod table;
mod workload;

pub use args::Args;

use coscatter::observe::LaunchedJob;
use coscatter::{Config, Durability, Error, Fault, World};
use figures::{Record, Setup, Step, unix_now};
use judge::Judge;
use memory::Meter;
use regroup::{Refusal, last_report_is_wrong, regroup};
use rounds::{Phase, Rounds};
use std::panic::resume_unwind;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use step::{Buffers, Stepper};

const WRONG: &str = "the benchmark found a wrong answer";
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What a world gets that joins with these settings from the environment.
fn durability(config: &Config) -> Durability {
    if config.durability == Durability::Stored { Durability::Stored } else { Durability::Bare }
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let (config, meter) = (Config::from_env()?, Meter::start());
    let judge = (config.rank == 0).then(|| Judge::new(args, durability(&config))).transpose()?;
    // A replacement's join waits for its blocks, and its cores are free to fault in the buffers.
    let (world, buffers) = std::thread::scope(|scope| {
        let allocating = std::thread::Builder::new().spawn_scoped(scope, || Buffers::new(args, &config))?;
        let world = World::join(config.clone())?;
        anyhow::Ok((world, allocating.join().unwrap_or_else(|panic| resume_unwind(panic))?))
    })?;
    let rounds = Rounds::new(&world, args.digest());
    let stepper = Stepper::new(args, &rounds, buffers, meter)?;
    let has_one_launcher = LaunchedJob::of_launcher().is_some_and(|job| job.is_whole);
    let may_move = durability(&config) == Durability::Stored && !has_one_launcher;
    let mut bench =
        Bench { args, rounds: &rounds, stepper, judge, step: 0, may_move, refusal: None, stuck_since: None };

    let setup = bench.setup(&config);
    bench.judge.iter_mut().for_each(|judge| judge.print(&Record::Setup(&setup)));
    let ended = bench.persevere();
    bench.judge.iter_mut().for_each(Judge::summarise);
    match ended {
        Ok(()) => bench.judge.iter().try_for_each(Judge::check_losses).map(|()| ExitCode::SUCCESS),
        Err(error) if error.fault().is_some_and(is_final) => {
            // All ranks have heard the same, so they can leave in order, and one a host can say why.
            let _ = world.close();
            if bench.speaks_for_host() { Err(error.into()) } else { Ok(ExitCode::FAILURE) }
        }
        Err(error) => Err(error.into()),
    }
}

/// Whether a retry would only fail again.
fn is_final(fault: &Fault) -> bool {
    matches!(fault, Fault::BadInput { .. } | Fault::Mismatch { .. } | Fault::OutOfMemory { .. })
}

struct Bench<'a> {
    args: &'a Args,
    rounds: &'a Rounds<'a>,
    stepper: Stepper<'a>,
    judge: Option<Judge>,
    step: u32,
    /// A spare could take a host's ranks.
    may_move: bool,
    /// The first failure since the ranks last regrouped.
    refusal: Option<Refusal>,
    /// The first failure since a step last went through.
    stuck_since: Option<Instant>,
}

impl Bench<'_> {
    fn speaks_for_host(&self) -> bool {
        let world = self.rounds.world;
        (0..world.rank()).all(|lower| world.host_of(lower) != world.host_of(world.rank()))
    }

    fn setup(&self, config: &Config) -> Setup {
        let (args, world) = (self.args, self.rounds.world);
        Setup {
            workload: args.workload,
            op: args.op,
            ranks: world.size(),
            hosts: world.hosts(),
            writes: args.writes,
            cells: args.cells(),
            index_bits: args.index_bits(),
            seed: args.seed,
            link_mbit: args.link_mbit,
            policy: config.policy,
            durability: durability(config),
            budget_bytes: config.budget_bytes,
            floor_stride: self.stepper.remote.stride(),
            full_reference: self.stepper.reference.is_full(),
        }
    }

    /// Tries again after each failure that a restart or a mended link could cure.
    fn persevere(&mut self) -> coscatter::Result<()> {
        loop {
            let error = match self.attempt() {
                Err(error) if error.fault().is_some_and(|fault| !is_final(fault)) => error,
                ended => return ended,
            };
            self.note(&error);
            if self.stuck_since.get_or_insert_with(Instant::now).elapsed() >= self.args.patience {
                return Err(error);
            }
            // Such retries pace themselves, and a rank that wakes would sleep once for each that it has missed.
            if !matches!(error.fault(), Some(Fault::Unreachable { .. } | Fault::Forgotten)) {
                std::thread::sleep(RETRY_PAUSE);
            }
        }
    }

    fn note(&mut self, error: &Error) {
        if self.refusal.is_none() {
            let seconds_into_step = self.stepper.began.elapsed().as_secs_f64();
            self.refusal = Some(Refusal { unix: unix_now(), seconds_into_step });
            // Rank 0 may be the one that is gone, or on another machine.
            if self.judge.is_none() && self.speaks_for_host() {
                crate::complain(format_args!("step {}: {error}", self.step));
            }
        }
        if let Some(judge) = &mut self.judge {
            judge.failure(self.step, error);
        }
    }

    /// Runs from wherever the log says that the job stands, to its end.
    fn attempt(&mut self) -> coscatter::Result<()> {
        let (args, world) = (self.args, self.rounds.world);
        // No later round commits, so every start on these stores finds that report again.
        if let Some(judge) = self.judge.as_mut().filter(|_| last_report_is_wrong(self.rounds, args)) {
            judge.condemn();
            return Err(world.refuse(WRONG));
        }
        let regrouped = regroup(self.rounds, &self.stepper.grid, args, self.refusal.unwrap_or_default())?;
        (self.step, self.refusal) = (regrouped.step, None);
        if let Some(judge) = &mut self.judge {
            regrouped.recovery.iter().for_each(|recovery| judge.print(&Record::Recovery(recovery)));
            regrouped.read_back.into_iter().for_each(|read| judge.read_back(read));
        }
        loop {
            // Stopping at once means that no restart of rank 0 can make the job forget a wrong answer.
            if self.judge.as_ref().is_some_and(|judge| !judge.is_content()) {
                return Err(world.refuse(WRONG));
            }
            let (step, judge) = (self.step, &mut self.judge);
            if step >= args.all_steps() {
                break;
            }
            // The tags say where the job stands, so the checkpoint is empty. It marks where a move repeats nothing.
            if self.may_move && world.wants_checkpoint()? {
                world.checkpoint::<u8>(step.into(), &[], &[])?;
            }
            let announce =
                || judge.iter_mut().for_each(|judge| judge.print(&Record::Begin { step, unix: unix_now() }));
            if let Some((reports, judge)) = self.stepper.run(step, announce)?.zip(judge.as_mut()) {
                judge.step(Step::new(args, world, step, reports));
            }
            (self.step, self.stuck_since) = (step + 1, None);
        }
        self.rounds.barrier(Phase::Done.of(self.step))?;
        world.close()
    }
}
