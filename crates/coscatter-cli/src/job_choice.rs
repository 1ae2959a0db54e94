//! Which running job a command is about.

use crate::processes;
use crate::units::{printable, some};
use anyhow::{Context, Result, bail};
use coscatter::observe::{self, Job};
use coscatter::{Config, Key};
use std::net::SocketAddr;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct JobChoice {
    /// Where seeds or ranks listen [default: the job's seeds, then its ranks on this machine]
    #[arg(value_name = "HOST:PORT,...")]
    addresses: Option<String>,
    /// Which of your jobs on this machine, by the process id of a rank or its launcher [default: the only one]
    #[arg(long, value_name = "PID", conflicts_with = "key_file")]
    job: Option<u32>,
    /// A file with the job's key [default: COSCATTER_KEY or COSCATTER_KEY_FILE, or else that of --job]
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
}

impl JobChoice {
    /// For each of the job's worlds: where to ask, and its key.
    pub fn worlds(&self) -> Result<Vec<(Vec<SocketAddr>, Key)>> {
        let mut config = Config::partly_from_env()?;
        if let Some(addresses) = &self.addresses {
            config.set("COSCATTER_SEEDS", addresses)?;
        }
        if let Some(file) = &self.key_file {
            // The path is not repeated: it could be the key itself, given by mistake.
            let secret = std::fs::read(file).context("cannot read the file given as --key-file")?;
            config.key = Some(Key::from_secret(&secret));
        }

        if let Some(key) = config.key.filter(|_| self.job.is_none()) {
            if self.addresses.is_none() {
                config.seeds.extend(ranks_of_one_job(&key, &config.seeds)?);
            }
            return Ok(vec![(config.seeds, key)]);
        }
        let addresses = |job: &Job| {
            if self.addresses.is_some() {
                config.seeds.clone()
            } else {
                [job.seeds.clone(), job.ranks()].concat()
            }
        };
        Ok(choose(self.job)?.into_iter().map(|job| (addresses(&job), job.key)).collect())
    }
}

/// The ranks on this machine of the job that has `key`, and one of the `seeds` if there are any. Jobs may share a key.
fn ranks_of_one_job(key: &Key, seeds: &[SocketAddr]) -> Result<Vec<SocketAddr>> {
    let mut ranks = observe::ranks_here(key);
    let with_key =
        observe::jobs_here().into_iter().filter(|job| job.ranks().iter().any(|it| ranks.contains(it)));
    let (meant, others): (Vec<Job>, Vec<Job>) =
        with_key.partition(|job| seeds.is_empty() || job.seeds.iter().any(|it| seeds.contains(it)));
    if meant.len() > 1 {
        bail!("several jobs have that key; choose one:{}", String::from_iter(meant.iter().map(describe)));
    }
    let of_others = Vec::from_iter(others.iter().flat_map(Job::ranks));
    ranks.retain(|it| !of_others.contains(it));
    Ok(ranks)
}

/// The user's jobs on this machine that are in or under the process `pid`, or else the only one.
fn choose(pid: Option<u32>) -> Result<Vec<Job>> {
    let mut jobs = observe::jobs_here();
    if let Some(group) =
        observe::groups_of_hidden_ranks().first().filter(|_| pid.is_none() || jobs.is_empty())
    {
        let others = String::from_iter(jobs.iter().map(describe));
        let choice = if jobs.is_empty() { "" } else { ", or choose another job:" };
        bail!(
            "you have a job under the group {group}; ask under that group (see `sg`), or with --key-file{choice}{others}"
        );
    }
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
