//! Which ranks of the epoch are known to be dead. Without copies, their blocks are lost.
//!
//! A refused dial proves nothing across a network, where a firewall can refuse for a living rank. Only its own
//! host can see that a process has ended. So a reader asks the owner's neighbours, and takes only their word.

use super::message::Message;
use coscatter_base::{Incarnation, Rank, Roster, Time};
use coscatter_channel::{Health, Mail, Topic};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// How often the neighbours are asked. The first question may only make them look.
const REPEAT: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Deaths {
    roster: Option<Arc<Roster>>,
    dead: BTreeSet<Rank>,
    asked_at: BTreeMap<Rank, Time>,
}

impl Deaths {
    pub fn new(roster: Arc<Roster>) -> Deaths {
        Deaths { roster: Some(roster), ..Deaths::default() }
    }

    pub fn is_dead(&self, rank: Rank) -> bool {
        self.dead.contains(&rank)
    }

    fn incarnation(&self, rank: Rank) -> Option<Incarnation> {
        Some(self.roster.as_ref()?.member_infos().get(rank.index())?.incarnation)
    }

    /// The other ranks of `rank`'s host.
    fn neighbours(&self, rank: Rank) -> impl Iterator<Item = Rank> {
        let topology = self.roster.as_ref().map(|roster| roster.topology());
        let members = topology.map_or(&[][..], |topology| topology.members(topology.host(rank)));
        members.iter().copied().filter(move |&other| other != rank)
    }

    pub fn died(&mut self, rank: Rank, incarnation: Incarnation) {
        if self.incarnation(rank) == Some(incarnation) {
            self.dead.insert(rank);
        }
    }

    /// Asks those who can know whether `rank` is dead. False if none of them is within reach.
    pub fn inquire(&mut self, mail: &mut Mail, rank: Rank) -> bool {
        let is_in_reach = |&other: &Rank| mail.channels.health(mail.now, other) < Health::Silent;
        let witnesses: Vec<Rank> = self.neighbours(rank).filter(is_in_reach).collect();
        if self.asked_at.get(&rank).is_none_or(|&at| mail.now >= at + REPEAT) {
            self.asked_at.insert(rank, mail.now);
            witnesses.iter().for_each(|&to| _ = mail.offer(to, Topic::Results, &Message::Inquiry(rank)));
        }
        !witnesses.is_empty()
    }

    /// Tells `to` if `rank` is dead, or else makes sure that we would notice.
    pub fn answer(&self, mail: &mut Mail, to: Rank, rank: Rank) {
        match self.incarnation(rank) {
            Some(known) if self.is_dead(rank) => mail.offer(to, Topic::Results, &Message::Died(rank, known)),
            Some(_) => mail.offer(rank, Topic::Results, &Message::Nudge),
            None => false,
        };
    }
}
