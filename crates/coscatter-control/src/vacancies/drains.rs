//! Hosts that the user wants the job to leave. A voter counts such a host as missed, so it is taken over like a lost one.
//!
//! The leader first has the program take a checkpoint, and then it starts no round, so that no step is repeated. The old
//! processes run until their successors shut them out. A drain lasts while it is asked for again and again, or while
//! some of its ranks are leased: from then on it can't be called off.

use super::takers::Takers;
use crate::commit::coordinator::Coordinator;
use coscatter_base::{MemberInfo, Rank, Round, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

const LIFE: Duration = Duration::from_secs(5);

/// How a drain stands.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Draining {
    /// No rank runs on a host of that name.
    NoRanks,
    /// The other hosts have no majority of the voters, so the job could not go on.
    NeedsItsVoters,
    /// Nobody has offered room for its ranks.
    AwaitsSpare,
    /// The program has yet to take a checkpoint.
    AwaitsCheckpoint,
    /// Its ranks are being started elsewhere.
    Moving,
    /// An epoch has begun with only the quickest absorbers' shares, since the old processes still answer.
    PartlyMoved,
}

/// The user wants the job to leave a host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DrainRequest {
    /// The host's name.
    pub host: String,
    /// It waits for no checkpoint.
    pub at_once: bool,
    /// Some voter has answered [`Draining::PartlyMoved`], which the voters of the new epoch can't know.
    pub is_partly_moved: bool,
}

impl Draining {
    pub(crate) fn is_moving(self) -> bool {
        matches!(self, Draining::Moving | Draining::PartlyMoved)
    }
}

struct Drain {
    is_partly_moved: bool,
    /// The processes that the host had when it began.
    members: Vec<MemberInfo>,
    /// The round after which a checkpoint must come, if one must.
    checkpoint_after: Option<Round>,
    until: Time,
    leased_until: Time,
}

#[derive(Default)]
pub(super) struct Drains {
    by_host: BTreeMap<String, Drain>,
    /// This rank's caller has asked whether to take a checkpoint, so it takes them.
    pub has_caller_asked: bool,
}

fn members_on<'a>(coordinator: &'a Coordinator, host: &'a str) -> impl Iterator<Item = &'a MemberInfo> {
    coordinator.roster.member_infos().iter().filter(move |it| it.host.name == host)
}

impl Drain {
    fn is_on(&self, now: Time, coordinator: &Coordinator) -> bool {
        let has_stayed =
            |old: &MemberInfo| coordinator.roster.member_infos()[old.rank.index()].store == old.store;
        now < self.until || (now < self.leased_until && self.members.iter().any(has_stayed))
    }

    /// The host's ranks, and how it stands as the leader sees it.
    fn stage(
        &self,
        host: &str,
        now: Time,
        coordinator: &Coordinator,
        takers: &Takers,
    ) -> (Vec<Rank>, Draining) {
        let (ranks, commit_state) =
            (Vec::from_iter(members_on(coordinator, host).map(|it| it.rank)), &coordinator.commit_state);
        let checkpoint =
            commit_state.checkpoint().map(|it| it.round).filter(|&it| it == commit_state.last_commit());
        let voters = &coordinator.epoch_config.epoch.voters;

        let stage = if ranks.is_empty() {
            Draining::NoRanks
        } else if self.is_partly_moved || ranks.len() < self.members.len() {
            Draining::PartlyMoved
        } else if 2 * voters.iter().filter(|(voter, _)| ranks.contains(voter)).count() >= voters.len() {
            Draining::NeedsItsVoters
        } else if !takers.have_room_for(now, &ranks) {
            Draining::AwaitsSpare
        } else if self.checkpoint_after.is_some_and(|after| checkpoint <= Some(after)) {
            Draining::AwaitsCheckpoint
        } else {
            Draining::Moving
        };
        (ranks, stage)
    }
}

impl Drains {
    pub fn hear(
        &mut self,
        now: Time,
        coordinator: &Coordinator,
        takers: &Takers,
        request: &DrainRequest,
    ) -> Draining {
        self.by_host.retain(|_, it| it.is_on(now, coordinator) && !it.members.is_empty());
        let DrainRequest { ref host, at_once, is_partly_moved } = *request;
        let has_checkpoints = self.has_caller_asked || coordinator.commit_state.checkpoint().is_some();
        let drain = self.by_host.entry(host.to_owned()).or_insert_with(|| Drain {
            members: members_on(coordinator, host).cloned().collect(),
            checkpoint_after: None,
            is_partly_moved,
            until: now,
            leased_until: now,
        });
        drain.is_partly_moved = is_partly_moved;
        let after = drain.checkpoint_after.unwrap_or(coordinator.commit_state.decided());
        (drain.checkpoint_after, drain.until) = ((has_checkpoints && !at_once).then_some(after), now + LIFE);
        drain.stage(host, now, coordinator, takers).1
    }

    pub fn note_lease(&mut self, now: Time, coordinator: &Coordinator, ranks: &[Rank], until: Time) {
        for drain in self.by_host.values_mut() {
            if drain.is_on(now, coordinator) && drain.members.iter().any(|it| ranks.contains(&it.rank)) {
                drain.leased_until = until;
            }
        }
    }

    /// The ranks of each host that is being drained, and its stage.
    pub fn hosts(&self, now: Time, coordinator: &Coordinator, takers: &Takers) -> Vec<(Vec<Rank>, Draining)> {
        let asked = self.by_host.iter().filter(|(_, it)| it.is_on(now, coordinator));
        let stages = asked.map(|(host, it)| it.stage(host, now, coordinator, takers));
        stages.filter(|(_, stage)| !matches!(stage, Draining::NoRanks | Draining::NeedsItsVoters)).collect()
    }

    /// The processes of drained hosts whose ranks have other ones now.
    pub fn replaced<'a>(&'a self, coordinator: &'a Coordinator) -> impl Iterator<Item = &'a MemberInfo> {
        let members = self.by_host.values().flat_map(|it| &it.members);
        members.filter(|old| coordinator.roster.member_infos()[old.rank.index()].host != old.host)
    }
}
