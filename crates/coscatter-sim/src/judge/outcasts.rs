//! "If most voters were replaced on empty disks while their older processes still run, those go on failing rounds
//! among themselves, and can be any number of rounds ahead of the job. They commit none." (coscatter's reference/stores.md)

use crate::agenda::Pid;
use coscatter_base::{MemberInfo, Rank, Roster, Round};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Outcasts {
    /// By rank: the greatest name in any epoch that has begun.
    members: BTreeMap<Rank, MemberInfo>,
    /// The processes that have heard each round fail, before the job got there.
    hearers: BTreeMap<Round, BTreeSet<Pid>>,
}

impl Outcasts {
    pub fn begin(&mut self, roster: &Roster) {
        for member_info in roster.member_infos() {
            if self
                .members
                .get(&member_info.rank)
                .is_none_or(|known| known.incarnation < member_info.incarnation)
            {
                self.members.insert(member_info.rank, member_info.clone());
            }
        }
    }

    /// Whether later epochs have begun with other disks for `rank`, and for most voters of its `roster`.
    pub fn include(&self, rank: Rank, roster: &Roster) -> bool {
        let is_replaced = |rank: &Rank| {
            let old = &roster.member_infos()[rank.index()];
            self.members
                .get(rank)
                .is_some_and(|new| new.incarnation > old.incarnation && new.store != old.store)
        };
        let voters = roster.topology().voters();
        is_replaced(&rank) && voters.iter().filter(|voter| is_replaced(voter)).count() > voters.len() / 2
    }

    /// One of them has heard `round` fail. True if it is the first.
    pub fn hear_failure(&mut self, round: Round, pid: Pid) -> bool {
        let hearers = self.hearers.entry(round).or_default();
        hearers.insert(pid) && hearers.len() == 1
    }

    pub fn has_heard_fail(&self, round: Round, pid: Pid) -> bool {
        self.hearers.get(&round).is_some_and(|hearers| hearers.contains(&pid))
    }
}
