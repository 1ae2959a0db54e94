//! One rank of the chaos test. It judges nothing: it records what it gave and got, for the checker.

mod callback;
mod checkpoints;
mod children;
mod in_step;
mod mistakes;
mod particles;
mod patterns;
mod reader;
mod record;
mod rounds;
mod typed;
mod unstored;
mod watch;

use anyhow::Result;
use chaos_workload::Job;
use clap::Parser;
use coscatter::{Config, World};
use record::{CLOCK_AHEAD, Record, describe, now};
use serde_json::json;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Scatters, gathers and reads until told to close. The COSCATTER_* variables say who it is.
#[derive(Parser)]
struct Args {
    /// The folder for the records: one file for each process
    #[arg(long)]
    records: PathBuf,
    /// When to close, in seconds since 1970
    #[arg(long)]
    until: f64,
    /// How many seconds after that to give up, with exit code 3
    #[arg(long, default_value_t = 120.0)]
    patience: f64,
    /// The source of all inputs; the same on all ranks, as are --cells and --writes
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Cells in a rank's block
    #[arg(long, default_value_t = 20_000)]
    cells: u64,
    /// Mean writes of a rank in a round
    #[arg(long, default_value_t = 20_000)]
    writes: u64,
    /// Spread the writes of most steps evenly; the same on all ranks
    #[arg(long, default_value_t = false, action = clap::ArgAction::Set)]
    spread: bool,
    /// Also record this process's memory, and what each commit took
    #[arg(long, default_value_t = false, action = clap::ArgAction::Set)]
    weigh: bool,
    /// Sync every line, so that the record survives a power loss
    #[arg(long)]
    sync: bool,
    /// Also record this rank's stages and shared memory, and on joining the outcomes of the latest rounds
    #[arg(long, default_value_t = false, action = clap::ArgAction::Set)]
    curious: bool,
    /// Keep forking children that do nothing, and outlive this process
    #[arg(long, default_value_t = false, action = clap::ArgAction::Set)]
    forks: bool,
    /// Begin some steps with a checkpoint, and keep restoring from the last; the same on all ranks
    #[arg(long, default_value_t = false, action = clap::ArgAction::Set)]
    checkpoints: bool,
    /// Begin some steps with a call of a halo or an allreduce, and accumulate some scatters; the same on all ranks
    #[arg(long, default_value_t = false, action = clap::ArgAction::Set)]
    more_calls: bool,
    /// Begin most steps with many such calls within one `World::step`; the same on all ranks
    #[arg(long, default_value_t = false, action = clap::ArgAction::Set)]
    in_steps: bool,
    /// Give arrays, and no callback, in three steps of four: one callback keeps a whole round from some of its ways
    #[arg(long, default_value_t = false, action = clap::ArgAction::Set)]
    arrays: bool,
    /// Make half of the steps deposits, with --more-calls after an interpolation; the same on all ranks
    #[arg(long, default_value_t = false, action = clap::ArgAction::Set)]
    particles: bool,
    /// Make half of the calls of --more-calls and --in-steps exchanges, allgathers or broadcasts; the same on all ranks
    #[arg(long, default_value_t = false, action = clap::ArgAction::Set)]
    exchanges: bool,
    /// The record's name [default: the rank and the time]
    #[arg(long)]
    name: Option<String>,
}

/// What the threads share.
struct Client {
    args: Args,
    job: Job,
    keep: u64,
    world: World,
    /// The deadline of calls that give none.
    deadline: Option<Duration>,
    record: Arc<Record>,
    /// The rounds and steps of the latest calls, as far as can be guessed before their outcomes.
    attempts: Mutex<Vec<(u64, u64)>>,
    closing: AtomicBool,
    /// What was resident before it joined.
    bytes_before: u64,
}

fn main() -> ExitCode {
    // Returning the error would print a backtrace, whose symbols would be weighed as the library's memory.
    serve().inspect_err(|error| eprintln!("{error:#}")).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn serve() -> Result<()> {
    let (args, mut config) = (Args::parse(), Config::from_env()?);
    let Args { seed, cells, writes, spread, particles, exchanges, .. } = args;
    let job = Job { seed, ranks: config.size as u64, cells, writes, spread, particles, exchanges };
    let name = args.name.clone().unwrap_or(format!("rank-{}-{:.6}", config.rank, now()));
    let record = Arc::new(Record::create(&args.records, &name, args.sync)?);
    let (keep, bare) = (config.keep.into(), config.durability == coscatter::Durability::Bare);
    let timeout = config.timeout.as_secs_f64();
    record.put(
        "start",
        json!({"rank": config.rank, "job": job, "keep": keep, "bare": bare, "timeout": timeout}),
    );
    let deadline = config.deadline;
    record.put("settings", settings(&config));
    record.put("clock", json!({"ahead": *CLOCK_AHEAD}));
    let (clock, give_up) = (record.clone(), args.until + args.patience);
    std::thread::spawn(move || watch::stalls(&clock, give_up));
    if args.curious || args.weigh {
        let record = record.clone();
        std::thread::spawn(move || watch::shared_memory(&record));
    }

    // A launcher may start it under a script.
    config.world = Some("chaos".into());
    let (bytes_before, world) = loop {
        match (watch::resident_bytes(), World::join(config.clone())) {
            // It is its own operator. The checker judges whether the job had cause to ask for one.
            (_, Err(coscatter::Error::Stopped(coscatter::Stop::StoresMissing { stores, blocks_of }))) => {
                record.put("declares", json!({"ranks": stores.ranks, "blocks": blocks_of.is_some()}));
                (config.lost, config.restarts) = (Some(stores), config.restarts + 1);
            }
            (bytes, joined) => {
                break (bytes, joined.inspect_err(|error| record.put("stop", describe(error)))?);
            }
        }
    };
    let hosts: Vec<_> = (0..world.size()).map(|rank| world.host_of(rank)).collect();
    let kept: Vec<_> = world.kept().iter().map(|commit| (commit.round.0, commit.tag)).collect();
    let last = world.last_committed().map(|commit| (commit.round.0, commit.tag));
    record.put("joined", json!({"hosts": hosts, "kept": kept, "last": last, "restarted": world.restarted()}));

    let (attempts, closing) = Default::default();
    let client =
        Arc::new(Client { args, job, keep, world, deadline, record, attempts, closing, bytes_before });
    reader::open_all_kept(&client);
    if client.args.curious {
        reader::recall_outcomes(&client)?;
        let client = client.clone();
        std::thread::spawn(move || watch::stages(&client));
    }
    if client.args.forks {
        let client = client.clone();
        std::thread::spawn(move || children::keep_forking(&client));
    }
    if client.args.weigh {
        let client = client.clone();
        std::thread::spawn(move || watch::memory(&client));
    }
    for task in
        [reader::read_committed, reader::probe_uncommitted, checkpoints::keep_restoring, watch::leader]
    {
        let client = client.clone();
        std::thread::spawn(move || task(&client));
    }
    Ok(rounds::run(&client).inspect_err(|error| client.record.put("stop", describe(error)))?)
}

fn settings(config: &Config) -> serde_json::Value {
    json!({
        "deadline": config.deadline.map(|it| it.as_secs_f64()),
        "budget": config.budget_bytes,
        "join timeout": config.join_timeout.as_secs_f64(),
        "restarts": std::env::var("COSCATTER_RESTARTS").ok(),
        "pid": std::process::id(),
    })
}
