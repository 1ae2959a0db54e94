//! `coscatter drain`: asks a running job to move the ranks of one host to a spare, and waits until it has.

use crate::job_choice::JobChoice;
use anyhow::{Result, bail, ensure};
use coscatter::Config;
use coscatter::observe::{DrainRequest, Draining, Purpose, Spare, Verdict};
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
    let request =
        |is_partly_moved| Purpose::Drain(DrainRequest { host: host.clone(), at_once: *now, is_partly_moved });
    let mut asker = Spare::new(&config, 0)?.with_purpose(request(false));
    let (mut had_ranks, mut said) = (false, "");
    loop {
        while let Some((verdict, _)) = asker.poll()? {
            let news = match verdict {
                Verdict::Draining(Draining::NoRanks) if had_ranks => return see_off(asker, host),
                Verdict::Draining(Draining::NoRanks) => bail!("the job has no host `{host}`"),
                Verdict::Draining(Draining::NeedsItsVoters) => {
                    bail!(
                        "{host} has half of the job's voters or more; a job needs three hosts to be drained of one"
                    )
                }
                Verdict::Draining(Draining::AwaitsSpare) => {
                    "waiting for a spare, or for launchers with --absorb"
                }
                Verdict::Draining(Draining::AwaitsCheckpoint) => {
                    "waiting for the program's next checkpoint; --now would not"
                }
                Verdict::Draining(Draining::Moving | Draining::PartlyMoved) => "the ranks are moving",
                Verdict::Bare => bail!("the job is bare, so it has no copies to go on from"),
                Verdict::Closed => bail!("the job has closed"),
                Verdict::Undecided => said,
                _ => continue,
            };
            had_ranks = true;
            if verdict == Verdict::Draining(Draining::PartlyMoved) {
                asker = asker.with_purpose(request(true));
            }
            if std::mem::replace(&mut said, news) != news {
                crate::complain(news);
            }
        }
        ensure!(
            asker.silence() < *timeout,
            "no rank of the job answers; it has ended, or has other seeds or another key"
        );
        std::thread::sleep(TURN);
    }
}

/// The voters tell the old processes of their successors whenever they are asked.
fn see_off(mut asker: Spare, host: &str) -> Result<ExitCode> {
    crate::complain(format_args!("the job has left {host}"));
    for _ in 0..100 {
        while asker.poll()?.is_some() {}
        std::thread::sleep(TURN);
    }
    Ok(ExitCode::SUCCESS)
}
