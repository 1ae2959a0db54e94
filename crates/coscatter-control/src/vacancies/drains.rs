//! Hosts that the user wants the job to leave, or that rank 0 has found slow.
//!
//! The leader first has the program take a checkpoint, and then it starts no round, so that no step is repeated. The old
//! processes run until their successors shut them out. Only its command keeps a drain alive, and only while the host has
//! a process that it had when the command last spoke. A move that has been granted goes on by its own lease.

use super::leases::Leases;
use super::offer::{Draining, Ending, Move, Process};
use super::takers::Takers;
use crate::commit::coordinator::Coordinator;
use coscatter_base::{Rank, Round, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const LIFE: Duration = Duration::from_secs(5);
/// The name under which rank 0 drains a slow host. Only an unused spare takes those ranks.
pub(super) const OWN_COMMAND: u64 = u64::MAX;

pub(super) struct Drain {
    members: Vec<Process>,
    /// The round after which a checkpoint must come, if one must.
    checkpoint_after: Option<Round>,
    /// It is void once another round has committed after this one.
    last_commit: Option<Round>,
    failure: Option<Draining>,
    until: Time,
}

#[derive(Default)]
pub(super) struct Drains {
    by_command: BTreeMap<u64, Drain>,
    /// This rank's caller has asked whether to take a checkpoint, so it takes them.
    pub has_caller_asked: bool,
}

impl Drain {
    /// A host's ranks leave together, even those that have new processes since the command spoke.
    fn ranks(&self, coordinator: &Coordinator) -> Vec<Rank> {
        let is_valid = self.last_commit.is_none_or(|it| it == coordinator.commit_state.last_commit());
        let (roster, topology) = (&coordinator.roster, coordinator.roster.topology());
        let kept = self.members.iter().filter(|it| is_valid && it.is_on(roster));
        let hosts = BTreeSet::from_iter(kept.map(|it| topology.host(it.rank())));
        hosts.into_iter().flat_map(|it| topology.members(it)).copied().collect()
    }
}

impl Drains {
    pub fn hear(
        &mut self,
        now: Time,
        coordinator: &Coordinator,
        command: u64,
        (host, at_once): (&str, bool),
    ) {
        self.by_command.retain(|_, it| now < it.until);
        let on_host = coordinator.roster.member_infos().iter().filter(|it| it.host.name == host);
        let has_checkpoints = self.has_caller_asked || coordinator.commit_state.checkpoint().is_some();
        let known = self.by_command.get(&command);
        let after = known.and_then(|it| it.checkpoint_after).unwrap_or(coordinator.commit_state.decided());
        let drain = Drain {
            members: on_host.map(|it| Process::Member(it.rank, it.incarnation)).collect(),
            checkpoint_after: (has_checkpoints && !at_once).then_some(after),
            last_commit: None,
            failure: known.and_then(|it| it.failure),
            until: now + LIFE,
        };
        self.by_command.insert(command, drain);
    }

    /// Rank 0 wants the host of this rank drained while that is the last commit, or none.
    pub fn hear_of_slow_host(&mut self, now: Time, coordinator: &Coordinator, wish: Option<(Rank, Round)>) {
        let (known, roster) = (self.by_command.remove(&OWN_COMMAND), &coordinator.roster);
        let Some((rank, after)) = wish.filter(|it| it.0.index() < roster.topology().size()) else { return };
        let member = |&it: &Rank| Process::Member(it, roster.member_infos()[it.index()].incarnation);
        let drain = Drain {
            members: roster.topology().members(roster.topology().host(rank)).iter().map(member).collect(),
            checkpoint_after: None,
            last_commit: Some(after),
            failure: known.filter(|it| it.last_commit == Some(after)).and_then(|it| it.failure),
            until: now + LIFE,
        };
        self.by_command.insert(OWN_COMMAND, drain);
    }

    /// A share of this move has been given back. Unless it has only lapsed, another try would just hold the job up again.
    pub fn end(&mut self, ended: &Move, why: Ending) {
        let failure = match why {
            Ending::Lapsed => return,
            Ending::ProgramFailed => Draining::Failed,
            Ending::NoThirdCopies => Draining::NoThirdCopies,
        };
        for drain in self.by_command.values_mut() {
            if drain.members.iter().any(|it| ended.ranks().any(|rank| rank == it.rank())) {
                drain.failure = Some(failure);
            }
        }
    }

    fn live(&self, now: Time) -> impl Iterator<Item = (&u64, &Drain)> {
        self.by_command.iter().filter(move |(_, it)| now < it.until)
    }

    /// The ranks of all hosts that are to be left.
    pub fn ranks(&self, now: Time, coordinator: &Coordinator) -> BTreeSet<Rank> {
        self.live(now).flat_map(|(_, it)| it.ranks(coordinator)).collect()
    }

    /// Each drain's command, its host's ranks, and how it stands. Only the leader hears of takers.
    pub fn stages(
        &self,
        now: Time,
        coordinator: &Coordinator,
        (takers, leases): (&Takers, &Leases),
    ) -> impl Iterator<Item = (u64, Vec<Rank>, Draining)> {
        let (voters, commit_state) = (&coordinator.epoch_config.epoch.voters, &coordinator.commit_state);
        self.live(now).map(move |(&command, drain)| {
            let checkpoint =
                commit_state.checkpoint().map(|it| it.round).filter(|&it| it == commit_state.last_commit());
            let ranks = drain.ranks(coordinator);
            let stage = if ranks.is_empty() {
                Draining::NoRanks(None)
            } else if let Some(failure) = drain.failure {
                failure
            } else if leases.drained(now).any(|it| ranks.contains(&it)) {
                Draining::Moving
            } else if 2 * voters.iter().filter(|(voter, _)| ranks.contains(voter)).count() >= voters.len() {
                Draining::NeedsItsVoters
            } else if !match command {
                OWN_COMMAND => takers.has_unused_spare(now, ranks.len()),
                _ => takers.have_room_for(now, ranks.len(), &self.ranks(now, coordinator)),
            } {
                Draining::AwaitsSpare
            } else if drain.checkpoint_after.is_some_and(|after| checkpoint <= Some(after)) {
                Draining::AwaitsCheckpoint
            } else {
                Draining::Moving
            };
            (command, ranks, stage)
        })
    }
}
