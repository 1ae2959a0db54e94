//! What a rank tells somebody who asks from outside the job.

use super::Node;
use super::io::Status;
use coscatter_base::{Fault, Outcome, Rank, Round, SlowHost};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::SocketAddr;

const OUTCOMES_TOLD: usize = 4;
/// Runs of equal failures are searched this far back.
const ROUNDS_SEARCHED: u64 = 1024;
const NAME_BYTES: usize = 64;

/// One rank's view of its job, with the names that people need. It is small in a job of any size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Overview {
    /// The rank whose view this is.
    pub rank: Rank,
    /// The number of ranks.
    pub size: u32,
    /// The number of hosts, once all ranks have announced themselves.
    pub hosts: Option<u32>,
    /// Where links reach this rank, if not on the network of the seeds.
    pub network: Option<SocketAddr>,
    /// How many of its links have fallen back to that.
    pub fallbacks: u32,
    /// Who is being waited for.
    pub status: Status,
    /// How long ago this rank's caller made the oldest call that has no outcome.
    pub open_seconds: Option<f64>,
    /// The last few outcomes, newest first.
    pub outcomes: Vec<Ended>,
    /// The hosts of this rank and of those in `status`, as far as they are known.
    pub host_names: BTreeMap<Rank, String>,
    /// While an epoch is being founded: the neighbour in the tree that this rank is waiting for.
    pub held_by: Option<Neighbour>,
    /// The last few hosts that have been replaced as slow, and some that are slow now.
    pub slow_hosts: Vec<SlowHost>,
}

impl Overview {
    /// That of a rank that is still opening its store, and knows nothing of the others.
    #[doc(hidden)] // For the runtime.
    pub fn opening(rank: Rank, size: u32, host_name: String) -> Overview {
        Overview {
            rank,
            size,
            hosts: None,
            network: None,
            fallbacks: 0,
            status: Status { stage: "joining".into(), storing: vec![rank], ..Status::default() },
            open_seconds: None,
            outcomes: Vec::new(),
            host_names: [(rank, host_name)].into(),
            held_by: None,
            slow_hosts: Vec::new(),
        }
    }
}

/// How one round ended, or several that were gathers or failed alike.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ended {
    /// The first of the rounds.
    pub first: Round,
    /// The last of the rounds.
    pub last: Round,
    /// The caller's tag, if it was a scatter or the last checkpoint, and committed.
    pub tag: Option<u64>,
    /// Why it failed, if it did. With neither a tag nor a fault, it was a gather or closed the job.
    pub fault: Option<Fault>,
    /// They were gathers, and committed.
    pub gathered: bool,
    /// It is the last checkpoint. The log has earlier ones as gathers.
    pub is_checkpoint: bool,
}

/// A rank that can be asked in its turn.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbour {
    /// Which rank it is.
    pub rank: Rank,
    /// Where it listens.
    pub address: SocketAddr,
}

impl Node {
    /// This rank's view of the job. Asking changes nothing.
    pub fn overview(&self) -> Overview {
        let (rank, status) = (self.settings.rank, self.status());
        let holder = self.control.recovery_awaits(&self.mail).and_then(|rank| self.member_info(rank));
        let named = status.named().chain([rank]).chain(holder.map(|member_info| member_info.rank));
        let host_name = |rank| {
            let name = &self.member_info(rank)?.host.name;
            Some((rank, name[..name.floor_char_boundary(NAME_BYTES)].to_owned()))
        };
        let open = self.calls.as_ref().and_then(|calls| calls.open.front());
        Overview {
            rank,
            size: self.settings.job_config.size,
            hosts: self.mail.channels.roster().map(|roster| roster.topology().hosts() as u32),
            network: self.preferred_address(rank),
            fallbacks: 0,
            open_seconds: open.map(|open| self.mail.now.saturating_sub(open.began).as_secs_f64()),
            outcomes: self.last_outcomes(),
            host_names: named.filter_map(host_name).collect(),
            held_by: holder
                .map(|member_info| Neighbour { rank: member_info.rank, address: member_info.address }),
            slow_hosts: self.control.slow_hosts().to_vec(),
            status,
        }
    }

    fn last_outcomes(&self) -> Vec<Ended> {
        let (decided, mut all) = (self.commit_state.decided().0, Vec::<Ended>::new());
        for round in (decided.saturating_sub(ROUNDS_SEARCHED)..=decided).rev().map(Round) {
            let outcome = self.commit_state.outcome(round);
            let checkpoint = self.commit_state.checkpoint().filter(|it| it.round == round);
            let is_checkpoint = checkpoint.is_some();
            let gathered = matches!(outcome, Some(Outcome::Gathered(_))) && !is_checkpoint;
            let (tag, fault) = match outcome {
                Some(Outcome::Committed(record)) => (Some(record.spec.tag), None),
                Some(Outcome::Failed(fault)) => (None, Some(fault)),
                Some(Outcome::Closed | Outcome::Gathered(_) | Outcome::Checkpointed(_)) => {
                    (checkpoint.map(|it| it.tag), None)
                }
                None => break,
            };
            match all.last_mut() {
                Some(newer) if (fault.is_some() && newer.fault == fault) || (gathered && newer.gathered) => {
                    newer.first = round
                }
                _ => all.push(Ended { first: round, last: round, tag, fault, gathered, is_checkpoint }),
            }
        }
        all.truncate(OUTCOMES_TOLD);
        all
    }
}

#[cfg(test)]
coscatter_pins::pin!(overview: Overview);
