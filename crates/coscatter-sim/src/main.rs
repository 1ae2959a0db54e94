//! `cargo xtask sim`: runs many seeds at once, and names those that break a promise.

use anyhow::{Result, ensure};
use clap::{Parser, value_parser};
use coscatter_base::{Policy, Rank};
use coscatter_sim::scenarios::{Size, Trial};
use coscatter_sim::{Ending, Options, RARE_PATHS, Report, run};
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::mpsc::channel;
use std::thread;

/// Runs the protocol under a seeded clock, network and disk, with faults, and checks its promises.
#[derive(Parser)]
#[command(bin_name = "cargo xtask sim")]
struct Args {
    /// How many seeds to run
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Replays this one seed instead, and prints its faults and answers
    #[arg(long, value_name = "SEED")]
    replay: Option<u64>,
    /// With --replay: prints every frame too
    #[arg(long, requires = "replay")]
    frames: bool,
    #[command(flatten)]
    options: Options,
    /// How many seeds run at a time [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Instead: reads a set of these options from each line of the input, and runs all their seeds from one queue
    #[arg(long, conflicts_with_all = ["seeds", "replay", "hosts"])]
    batch: bool,
    /// Instead: runs Tidewater's bad step on this many hosts of 2 or 3 ranks, and kills a rank and a host
    #[arg(long, value_parser = value_parser!(u32).range(2..), conflicts_with_all = ["seeds", "ranks"])]
    hosts: Option<u32>,
    /// With --hosts: the writes of each rank
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(100..), requires = "hosts")]
    writes: u32,
    /// With --hosts: leaves every bucket with its owner
    #[arg(long, requires = "hosts")]
    direct: bool,
}

fn main() -> Result<ExitCode> {
    let args = Args::parse();
    let threads = args.threads.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
    if args.batch {
        return Ok(run_seeds(&read_batch()?, threads));
    }
    let Some(hosts) = args.hosts else { return Ok(run_seeds(&[(String::new(), args)], threads)) };
    let policy = if args.direct { Policy::Direct } else { Policy::Adaptive };
    let mut trial =
        Trial::join(Size { hosts: hosts as usize, writes: args.writes as usize, policy, planted: None })?;
    println!("all times are simulated; the ranks join in {:.3?}", trial.now());
    println!("{}", trial.step()?);
    // The first rank of the second host is an inner node of the tree, and a relay.
    for (whole_host, what) in [(false, "rank 2 is killed"), (true, "its host loses power")] {
        let [refusal, retry] = trial.kill_and_retry(Rank(2), whole_host)?;
        println!(
            "{what}: all have heard after {refusal:.3?}, and the retry commits {retry:.3?} after the restart"
        );
    }
    Ok(ExitCode::SUCCESS)
}

/// Each line, as a heading and as options.
fn read_batch() -> Result<Vec<(String, Args)>> {
    let parse = |line: String| {
        let args = Args::try_parse_from(["sim"].into_iter().chain(line.split_whitespace()))?;
        ensure!(args.hosts.is_none() && !args.batch, "a batch has only seeds, but one line is `{line}`");
        Ok((format!("{line}\n"), args))
    };
    std::io::stdin().lines().map(|line| parse(line?)).collect()
}

fn options(args: &Args) -> Options {
    let trace = u8::from(args.replay.is_some()) + u8::from(args.frames);
    Options { trace, ..args.options }
}

/// Runs the seeds of all configurations in their order, and prints the totals of each when it has ended.
fn run_seeds(configurations: &[(String, Args)], threads: usize) -> ExitCode {
    let count = |args: &Args| if args.replay.is_some() { 1 } else { args.seeds };
    let queue = Mutex::new(configurations.iter().enumerate().flat_map(|(at, (_, args))| {
        let first = args.replay.unwrap_or(args.from);
        (0..count(args)).map(move |number| (at, first.wrapping_add(number), options(args)))
    }));
    let (sender, reports) = channel();
    let mut totals = Vec::from_iter(configurations.iter().map(|_| Totals::default()));
    thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, threads.max(1)) {
            let seeds = std::iter::from_fn(|| queue.lock().expect("taking a seed does not panic").next());
            scope.spawn(move || {
                seeds.for_each(|(at, seed, options)| _ = sender.send((at, seed, run(seed, &options))));
            });
        }
        for (at, seed, report) in reports {
            let ((heading, args), totals) = (&configurations[at], &mut totals[at]);
            if let Err(error) = &report.verdict {
                println!("{heading}seed {seed} FAILED: {error:#}");
            }
            totals.add(&report);
            if totals.passed() + totals.failed == count(args) {
                print!("{heading}");
                totals.print();
            }
        }
    });
    ExitCode::from(u8::from(totals.iter().any(|totals| totals.failed > 0)))
}

#[derive(Default)]
struct Totals {
    endings: [u64; 3],
    failed: u64,
    faults: u64,
    commits: u64,
    gathers: u64,
    checkpoints: u64,
    failures: u64,
    hours: f64,
    took: [u64; RARE_PATHS.len()],
}

impl Totals {
    fn add(&mut self, report: &Report) {
        match &report.verdict {
            Ok(ending) => self.endings[*ending as usize] += 1,
            Err(_) => self.failed += 1,
        }
        self.took.iter_mut().zip(report.took).for_each(|(jobs, took)| *jobs += u64::from(took));
        self.faults += report.faults;
        self.commits += report.commits;
        self.gathers += report.gathers;
        self.checkpoints += report.checkpoints;
        self.failures += report.failures;
        self.hours += report.time.as_secs_f64() / 3600.0;
    }

    fn passed(&self) -> u64 {
        self.endings.iter().sum()
    }

    fn print(&self) {
        let Totals { endings, failed, faults, commits, gathers, checkpoints, failures, hours, took } = self;
        let paths: Vec<String> =
            took.iter().zip(RARE_PATHS).map(|(jobs, path)| format!("{path} in {jobs}")).collect();
        println!("jobs committed rounds with {}", paths.join(", "));
        println!(
            "{hours:.1} simulated hours, {faults} faults, {commits} rounds committed ({gathers} gathers, {checkpoints} checkpoints) and {failures} refused"
        );
        let [closed, lost, beyond] =
            [Ending::Closed, Ending::LogLost, Ending::BeyondPromises].map(|it| endings[it as usize]);
        println!(
            "{closed} jobs closed, {lost} rightly lost their log, {beyond} were hostile or beyond promises"
        );
        if *failed > 0 {
            println!("To see a failure, add --replay SEED to the same options.");
        }
        println!("{} passed, {failed} failed", self.passed());
    }
}
