//! What one rank's view says about the whole job, as a few lines or as JSON.

use super::inquiry::Holder;
use crate::units::{printable, some};
use coscatter::observe::{Ended, Overview, SlowHost};
use coscatter::{Fault, Rank, Round};
use serde::Serialize;
use std::fmt;

/// More hosts than this would not fit a line.
const HOSTS_SHOWN: usize = 4;

#[derive(Serialize)]
pub struct Finding {
    ranks: u32,
    hosts: Option<u32>,
    /// The address at which links reach the rank that was asked, if it is not on the seeds' network.
    network: Option<std::net::IpAddr>,
    /// How many of its links take the seeds' network all the same.
    fallbacks: u32,
    asked: Placed,
    asked_stage: String,
    /// The first round with no outcome. None while the job joins or closes.
    round: Option<Round>,
    stage: String,
    open_seconds: Option<f64>,
    /// The gravest reason first.
    waiting_for: Vec<Wait>,
    /// Some ranks whose disks lack a block or a copy of a kept round.
    short_of_copies: Vec<Placed>,
    /// The last few that have been replaced, and some that are slow now.
    slow_hosts: Vec<SlowHost>,
    /// The newest first.
    outcomes: Vec<Outcome>,
}

#[derive(Serialize)]
struct Placed {
    rank: Rank,
    host: Option<String>,
}

#[derive(Serialize)]
struct Wait {
    why: Why,
    ranks: Vec<Placed>,
    /// The list is as long as the tree carries, so there may be more.
    cut_short: bool,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum Why {
    NotJoined,
    Unreachable,
    NotAnswering,
    CatchingUp,
    NotCalled,
    OutOfCredit,
    Storing,
}

#[derive(Serialize)]
struct Outcome {
    first_round: Round,
    last_round: Round,
    outcome: &'static str,
    tag: Option<u64>,
    fault: Option<String>,
}

impl Finding {
    pub fn new(mut view: Overview, holder: Option<Holder>) -> Finding {
        let mut status = view.status;
        if let Some(Holder { rank, host, answers }) = holder {
            view.host_names.extend(host.map(|host| (rank, host)));
            let list = if answers { &mut status.storing } else { &mut status.unreachable };
            list.extend((!list.contains(&rank)).then_some(rank));
        }
        let absent = if status.stage == "joining" { Why::NotJoined } else { Why::Unreachable };
        let placed = |&rank: &Rank| Placed { rank, host: view.host_names.get(&rank).cloned() };
        let reasons = [
            (absent, &status.unreachable),
            (Why::NotAnswering, &status.quiet),
            (Why::CatchingUp, &status.catching_up),
            (Why::NotCalled, &status.late),
            (Why::OutOfCredit, &status.out_of_credit),
            (Why::Storing, &status.storing),
        ];
        let wait = |(why, ranks): (Why, &Vec<Rank>)| Wait {
            why,
            ranks: ranks.iter().map(placed).collect(),
            cut_short: ranks.len() >= Fault::MAX_LISTED,
        };
        let is_in_round = !matches!(&*status.stage, "joining" | "founding" | "closing");
        Finding {
            ranks: view.size,
            hosts: view.hosts,
            network: view.network.map(|address| address.ip()),
            fallbacks: view.fallbacks,
            asked: placed(&view.rank),
            asked_stage: status.stage.clone(),
            round: is_in_round.then(|| status.decided.next()),
            // The rank that was asked may be one of the late.
            stage: if is_in_round && !status.late.is_empty() { "waiting for calls" } else { &status.stage }
                .into(),
            open_seconds: view.open_seconds,
            waiting_for: reasons.into_iter().filter(|(_, ranks)| !ranks.is_empty()).map(wait).collect(),
            short_of_copies: status.short_of_copies.iter().map(placed).collect(),
            slow_hosts: view.slow_hosts,
            outcomes: view.outcomes.into_iter().map(Outcome::from).collect(),
        }
    }
}

impl From<Ended> for Outcome {
    fn from(Ended { first, last, tag, fault, gathered, is_checkpoint }: Ended) -> Outcome {
        let outcome = match (&tag, &fault) {
            _ if is_checkpoint => "checkpointed",
            _ if gathered => "gathered",
            (Some(_), _) => "committed",
            (_, Some(_)) => "failed",
            _ => "closed the job",
        };
        Outcome { first_round: first, last_round: last, outcome, tag, fault: fault.map(|it| it.to_string()) }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hosts = self.hosts.map_or(String::new(), |hosts| format!(" on {}", some(hosts as usize, "host")));
        let asked = name(std::slice::from_ref(&self.asked));
        writeln!(f, "job       {}{hosts}, as {asked} sees it", some(self.ranks as usize, "rank"))?;
        let fallen = some(self.fallbacks as usize, "link");
        match (self.network, self.fallbacks) {
            (None, 0) => {}
            (Some(ip), 0) => writeln!(f, "network   that of {ip}, not the seeds'")?,
            (Some(ip), _) => {
                writeln!(f, "network   that of {ip}, but {fallen} of this rank fell back to the seeds'")?
            }
            (None, _) => writeln!(f, "network   {fallen} of this rank fell back to the seeds'")?,
        }
        let open = self.open_seconds.map_or(String::new(), |it| format!(" (called {it:.1} s ago)"));
        match (self.round, &*self.stage) {
            (Some(round), "idle") => writeln!(f, "now       between rounds; the next is {round}")?,
            (Some(round), stage) => writeln!(f, "now       round {round}: {stage}{open}")?,
            (None, stage) => writeln!(f, "now       {stage}")?,
        }
        for Wait { why, ranks, cut_short } in &self.waiting_for {
            let more = if *cut_short { ", and perhaps more" } else { "" };
            writeln!(f, "waits for {}{more}: {why}", name(ranks))?;
        }
        if self.waiting_for.is_empty() {
            writeln!(f, "waits for nobody in particular")?;
        }
        if !self.short_of_copies.is_empty() {
            let ranks = name(&self.short_of_copies);
            writeln!(f, "at risk   kept rounds are a copy short on {ranks}; the logs there say why")?;
        }
        for (at, slow) in self.slow_hosts.iter().enumerate() {
            writeln!(f, "{:9} {}", if at == 0 { "slow" } else { "" }, printable(&slow.to_string()))?;
        }
        for (at, outcome) in self.outcomes.iter().enumerate() {
            writeln!(f, "{:9} {outcome}", if at == 0 { "last" } else { "" })?;
        }
        Ok(())
    }
}

impl fmt::Display for Why {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Why::NotJoined => "not joined yet",
            Why::Unreachable => "unreachable",
            Why::NotAnswering => "not answering, but not yet timed out",
            Why::CatchingUp => "catching up after a restart",
            Why::NotCalled => "not called yet",
            Why::OutOfCredit => "giving no credit, so senders are stalled",
            Why::Storing => "waiting for the disk",
        })
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.first_round, self.last_round) {
            (first, last) if first == last => write!(f, "round {first} {}", self.outcome)?,
            (first, last) => write!(f, "rounds {first}-{last} {}", self.outcome)?,
        }
        self.tag.iter().try_for_each(|tag| write!(f, ", tag {tag}"))?;
        self.fault.iter().try_for_each(|fault| write!(f, ": {}", printable(fault)))
    }
}

/// Such as "ranks 8-11, 13 on n02; 17 on n03".
fn name(ranks: &[Placed]) -> String {
    let run = |run: &[Placed]| match run {
        [first, .., last] => format!("{}-{}", first.rank, last.rank),
        _ => run[0].rank.to_string(),
    };
    let of_host = |ranks: &[Placed]| {
        let runs: Vec<String> =
            ranks.chunk_by(|a, b| a.rank.index() + 1 == b.rank.index()).map(run).collect();
        runs.join(", ")
            + &ranks[0].host.as_ref().map_or(String::new(), |host| format!(" on {}", printable(host)))
    };
    let mut by_host = ranks.chunk_by(|a, b| a.host == b.host);
    let mut parts: Vec<String> = by_host.by_ref().take(HOSTS_SHOWN).map(of_host).collect();
    let others = by_host.flatten().count();
    parts.extend((others > 0).then(|| format!("{others} elsewhere")));
    format!("rank{} {}", if ranks.len() == 1 { "" } else { "s" }, parts.join("; "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_name_cannot_send_escape_codes_to_the_terminal() {
        let named = name(&[Placed { rank: Rank(0), host: Some("n\x1b[2J\n\u{9b}1".into()) }]);
        assert!(!named.contains(char::is_control), "{named:?}");
    }

    #[test]
    fn ranks_are_named_in_runs_by_host_and_only_the_first_hosts_are_spelt_out() {
        let named = |ranks: &[u32]| {
            let placed = |&rank: &u32| Placed { rank: Rank(rank), host: Some(format!("n{}", rank / 8)) };
            name(&ranks.iter().map(placed).collect::<Vec<_>>())
        };
        assert_eq!(named(&[9]), "rank 9 on n1");
        assert_eq!(named(&[4, 6, 7, 8]), "ranks 4, 6-7 on n0; 8 on n1");
        assert_eq!(
            named(&[0, 8, 16, 24, 32, 33, 40]),
            "ranks 0 on n0; 8 on n1; 16 on n2; 24 on n3; 3 elsewhere"
        );
    }
}
