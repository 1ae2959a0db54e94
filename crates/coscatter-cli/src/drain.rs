//! `coscatter drain`: asks a running job to move the ranks of one host to a spare, and waits until it has.

use crate::job_choice::JobChoice;
use anyhow::{Result, bail, ensure};
use coscatter::Config;
use coscatter::observe::{Courier, Draining, Offer, Purpose, Verdict};
use std::process::ExitCode;
use std::time::Duration;

const TURN: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
#[command(after_long_help = include_str!("help/drain.txt"))]
pub struct Args {
    /// The host's name, as in COSCATTER_HOST or else the machine's own
    #[arg(value_name = "HOST")]
    host: String,
    #[command(flatten)]
    job: JobChoice,
    /// Wait for no checkpoint. The job then repeats the steps since its last one
    #[arg(long)]
    now: bool,
    /// How long the job may leave this command without an answer
    #[arg(long, default_value = "30s", value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

pub fn run(Args { host, job, now, timeout }: &Args) -> Result<ExitCode> {
    let (mut worlds, mut config) = (job.worlds()?, Config::default());
    ensure!(worlds.len() == 1, "that job has several worlds; give the key and a seed of one");
    let (seeds, key) = worlds.remove(0);
    ensure!(!seeds.is_empty(), "no rank on this machine has that key; give the address of a seed");
    (config.seeds, config.key) = (seeds, Some(key));
    let mut courier = Courier::new(&config)?;
    let offer = Offer::new(courier.name(), 0, Purpose::Drain { host: host.clone(), at_once: *now });
    let (mut had_ranks, mut said, mut epoch) = (false, Vec::new(), 0);
    loop {
        while let Some((reply, _)) = courier.poll(&offer)? {
            // A rank that lags may not know that the host has joined.
            epoch = reply.epoch.max(epoch);
            let news = match reply.verdict {
                _ if reply.epoch < epoch => continue,
                Verdict::Draining(Draining::NoRanks(_)) if !had_ranks => {
                    bail!("the job has no host `{host}`")
                }
                Verdict::Draining(Draining::NoRanks(Some(false))) => {
                    crate::complain(format_args!("the job has left {host}"));
                    return Ok(ExitCode::SUCCESS);
                }
                Verdict::Draining(stage) => Some(describe(host, stage)?.to_owned()),
                Verdict::NoHolder(owner) => Some(format!(
                    "waiting until another host has read back a good copy of rank {owner}'s blocks"
                )),
                Verdict::Bare => bail!("the job is bare, so it has no copies to go on from"),
                Verdict::Closed => bail!("the job has closed"),
                Verdict::Undecided => None,
                _ => continue,
            };
            had_ranks = true;
            // The voters differ in what they know, so each line comes once.
            if let Some(news) = news.filter(|it| !said.contains(it)) {
                crate::complain(&news);
                said.push(news);
            }
        }
        ensure!(
            courier.silence() < *timeout,
            "no rank of the job answers; it has ended, or has other seeds or another key"
        );
        std::thread::sleep(TURN);
    }
}

/// What a drain waits for at this `stage`, or why it has failed.
fn describe(host: &str, stage: Draining) -> Result<&'static str> {
    Ok(match stage {
        Draining::AwaitsSpare => "waiting for a spare, or for launchers with --absorb",
        Draining::AwaitsCheckpoint => "waiting for the program's next checkpoint; --now would not",
        Draining::Moving => "the ranks are moving",
        Draining::NoRanks(Some(true)) => {
            bail!(
                "the ranks have moved, but the job has lost a block; keep the store of {host}, which may have it"
            )
        }
        Draining::NoRanks(_) => "waiting until every block is on two other disks",
        Draining::NeedsItsVoters => {
            bail!("{host} has half of the job's voters or more; a job needs three hosts to be drained of one")
        }
        Draining::NoThirdCopies => bail!(
            "another host could not store third copies of the blocks of {host}, so the ranks stay there. Make room on the \
             other hosts; or, to move without those copies, end the launcher on {host}"
        ),
        Draining::Failed => bail!(
            "the ranks could not join from another machine, whose launcher says why, so they stay on {host}"
        ),
    })
}
