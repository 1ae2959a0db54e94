//! Which peers don't answer, and the silences that are not their fault.

use super::Channels;
use super::peer::{Health, Peer};
use crate::model::{Rank, Time};
use std::collections::BTreeSet;
use std::time::Duration;

impl Channels {
    pub fn health(&self, now: Time, rank: Rank) -> Health {
        self.peers.get(&rank).map_or(Health::Well, |peer| peer.health(now, &self.patience))
    }

    /// The peers that have been slow for a second, which a busy link seldom explains.
    pub fn quiet(&self, now: Time) -> impl Iterator<Item = Rank> {
        let earlier = now.saturating_sub(Duration::from_secs(1));
        let is_quiet = move |peer: &Peer| peer.health(earlier, &self.patience) == Health::Slow;
        self.peers.iter().filter(move |(_, peer)| is_quiet(peer)).map(|(&rank, _)| rank)
    }

    /// The peers that are silent or gone.
    pub fn suspects(&self) -> &BTreeSet<Rank> {
        &self.suspects
    }

    /// There is news that makes all silence from before `earliest` stale.
    pub fn reprieve(&mut self, now: Time, earliest: Time) {
        self.peers.values_mut().for_each(|peer| peer.reprieve(earliest));
        if !self.suspects.is_empty() {
            let health = |rank: &Rank| self.peers.get(rank).map(|peer| peer.health(now, &self.patience));
            self.suspects.retain(|rank| health(rank) >= Some(Health::Silent));
            self.look_by(now);
        }
    }

    /// A frame has come from `rank`, which `was_quiet` for half of the time that makes it silent.
    ///
    /// A healed network comes back link by link, and the slowest must not get a healthy rank blamed. Once a suspect
    /// answers, all get the time that TCP needs. Before that a host may really have gone silent, and its verdict is
    /// due within the timeout plus 2 s: verdicts are put off only briefly, and none is taken back.
    pub(super) fn note_answer(&mut self, now: Time, rank: Rank, was_quiet: bool) {
        if was_quiet && self.peers.get(&rank).is_some_and(|peer| !peer.is_half_silent(now, &self.patience)) {
            let unjudged = self.peers.iter_mut().filter(|(rank, _)| !self.suspects.contains(rank));
            unjudged.for_each(|(_, peer)| peer.spare(now));
        }
        if self.suspects.contains(&rank) && self.health(now, rank) < Health::Silent {
            self.reprieve(now, (now + self.patience.reprieve).saturating_sub(self.patience.silence));
        }
    }

    /// How long the last link may take to come back, once a partition has healed.
    pub fn time_to_heal(&self) -> Duration {
        self.patience.reprieve
    }

    /// This rank was not running for a while, which is no fault of its peers.
    pub fn excuse(&mut self, now: Time, absence: Duration) {
        self.peers.values_mut().for_each(|peer| peer.excuse(now, absence));
    }
}
