//! `coscatter status`: finds a job, asks one of its ranks, and says who is being waited for.

mod finding;
mod inquiry;

use crate::processes;
use crate::units::{printable, some};
use anyhow::{Context, Result, bail};
use coscatter::observe::{self, Job, Overview};
use coscatter::{Config, Key};
use finding::Finding;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    /// Where seeds or ranks listen [default: the job's seeds, then its ranks on this machine]
    #[arg(value_name = "HOST:PORT,...")]
    addresses: Option<String>,
    /// Which of your jobs on this machine, by the process id of a rank or its launcher [default: the only one]
    #[arg(long, value_name = "PID", conflicts_with = "key_file")]
    job: Option<u32>,
    /// A file with the job's key [default: COSCATTER_KEY or COSCATTER_KEY_FILE, or else that of --job]
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// How long a rank may take to answer
    #[arg(long, default_value = "5s", value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Print JSON, one object a line
    #[arg(long)]
    json: bool,
}

pub fn show(args: &Args) -> Result<ExitCode> {
    let mut config = Config::partly_from_env()?;
    if let Some(addresses) = &args.addresses {
        config.set("COSCATTER_SEEDS", addresses)?;
    }
    if let Some(file) = &args.key_file {
        // The path is not repeated: it could be the key itself, given by mistake.
        let secret = std::fs::read(file).context("cannot read the file given as --key-file")?;
        config.key = Some(Key::from_secret(&secret));
    }
    if let Some(key) = config.key.filter(|_| args.job.is_none()) {
        if args.addresses.is_none() {
            config.seeds.extend(observe::ranks_here(&key));
        }
        let overview = inquiry::first_answer(&config.seeds, &key, args.timeout)?;
        return show_one(args, &key, overview).map(|()| ExitCode::SUCCESS);
    }
    let mut code = ExitCode::FAILURE;
    // An MPI program can have a world for each of its communicators.
    for job in choose(args.job)? {
        let addresses = if args.addresses.is_some() {
            config.seeds.clone()
        } else {
            [job.seeds.clone(), job.ranks()].concat()
        };
        match inquiry::first_answer(&addresses, &job.key, args.timeout) {
            Ok(overview) => {
                show_one(args, &job.key, overview)?;
                code = ExitCode::SUCCESS;
            }
            Err(error) => crate::complain(format_args!("{error:#}")),
        }
    }
    Ok(code)
}

fn show_one(args: &Args, key: &Key, overview: Overview) -> Result<()> {
    let holder = inquiry::founding_holder(&overview, key, args.timeout);
    let finding = Finding::new(overview, holder);
    let text = if args.json { serde_json::to_string(&finding)? + "\n" } else { finding.to_string() };
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}

/// The user's jobs on this machine that are in or under the process `pid`, or else the only one.
fn choose(pid: Option<u32>) -> Result<Vec<Job>> {
    let mut jobs = observe::jobs_here();
    if jobs.is_empty() {
        bail!(
            "you have no rank running on this machine; ask on one that has, \
             or give --key-file and the address of a seed"
        );
    }
    let list: String = jobs.iter().map(describe).collect();
    let lineage = |&rank: &u32| std::iter::successors(Some(rank), |&child| processes::parent(child));
    jobs.retain(|job| pid.is_none_or(|pid| job.pids.iter().flat_map(lineage).any(|it| it == pid)));
    if jobs.is_empty() || (pid.is_none() && jobs.len() > 1) {
        bail!("choose one of your jobs:{list}");
    }
    Ok(jobs)
}

fn describe(job: &Job) -> String {
    let program = printable(&processes::field(job.pids[0], "Name:").unwrap_or_default());
    format!("\n  --job {:<8} {program}, {}", job.pids[0], some(job.size, "rank"))
}
