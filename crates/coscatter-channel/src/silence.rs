//! Which peers don't answer, and the silences that are not their fault.

use super::Channels;
use super::clock::Wait;
use super::frame::{Header, Kind, Way};
use super::peer::{Health, Lane, Peer};
use super::probation::Owed;
use coscatter_base::{Incarnation, Rank, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// How late a rank is when the voters are asked to ping it. With the timeout, its slack and a heartbeat's gap, it fits the promised 2 s.
pub const PING_WAIT: Duration = Duration::from_millis(600);
/// A frame that takes longer has met a queue that the throttle did not foresee.
const LONG_WAIT: Duration = Duration::from_secs(1);

impl Channels {
    /// Whether `rank` answers.
    pub fn health(&self, now: Time, rank: Rank) -> Health {
        self.peers.get(&rank).map_or(Health::Well, |peer| peer.health(now, &self.timeouts))
    }

    /// The peers that have been slow for a second, which a busy link seldom explains.
    pub fn quiet(&self, now: Time) -> impl Iterator<Item = Rank> {
        let earlier = now.saturating_sub(Duration::from_secs(1));
        let is_quiet = move |peer: &Peer| peer.health(earlier, &self.timeouts) == Health::Slow;
        self.peers.iter().filter(move |(_, peer)| is_quiet(peer)).map(|(&rank, _)| rank)
    }

    /// The peers that have answered, but with which long frames have not got through since.
    pub fn choked(&self, now: Time) -> impl Iterator<Item = Rank> {
        let is_choked = move |peer: &Peer| peer.probation.has_witnessed(now, self.timeouts.detour / 2);
        self.peers.iter().filter(move |(_, peer)| is_choked(peer)).map(|(&rank, _)| rank)
    }

    /// Counts no answer of `rank` until it has shown that it carries bulk. If that is overdue, the same goes for all its host.
    pub fn examine(&mut self, now: Time, rank: Rank) {
        let (Some(roster), timeouts) = (self.roster.clone(), self.timeouts) else { return };
        let is_overdue =
            self.peers.get(&rank).is_some_and(|it| it.probation.has_lasted(now, timeouts.detour));
        let (members, bytes) =
            (roster.topology().members(roster.topology().host(rank)), self.packet_bytes(rank));
        for &member in members.iter().filter(|&&it| bytes > 0 && (it == rank || is_overdue)) {
            self.open(member)
                .into_iter()
                .for_each(|peer| peer.put_on_probation(now, Owed::Exam, bytes, &timeouts));
        }
        self.look_by(now + timeouts.probe);
    }

    /// Whether `rank` counts as silent because bulk does not get through, though its short messages may.
    pub fn has_failed_probation(&self, now: Time, rank: Rank) -> bool {
        self.peers.get(&rank).is_some_and(|peer| peer.has_failed_probation(now, &self.timeouts))
    }

    /// Whether `rank` is suspected on no other grounds than [that](Self::examine).
    pub fn fails_only_exam(&self, now: Time, rank: Rank) -> bool {
        self.peers.get(&rank).is_some_and(|peer| peer.fails_only_exam(now, &self.timeouts))
    }

    /// Whether `rank` refuses to be dialled, or has owed an answer for `wait`.
    pub fn fails_to_answer(&self, now: Time, rank: Rank, wait: Duration) -> bool {
        self.peers.get(&rank).is_some_and(|peer| peer.fails_to_answer(now, wait, &self.timeouts))
    }

    /// Since when `rank` has owed an answer, if it does.
    pub fn unanswered_since(&self, rank: Rank) -> Option<Time> {
        self.peers.get(&rank)?.unanswered_since(self.now, &self.timeouts).filter(|&since| since <= self.now)
    }

    /// When `rank` was last heard from, if it owes no answer.
    pub fn idle_since(&self, rank: Rank) -> Option<Time> {
        let Some(peer) = self.peers.get(&rank) else { return Some(Time::ZERO) };
        self.unanswered_since(rank).is_none().then_some(peer.heard_at)
    }

    /// This process of our own host has ended. If the news will wait in queues, it sets off sooner.
    pub fn died(&mut self, rank: Rank, incarnation: Incarnation) {
        if let Some(peer) = self.peers.get_mut(&rank)
            && peer.incarnation == incarnation
            && !std::mem::replace(&mut peer.is_dead, true)
            && self.throttle.is_queued()
        {
            peer.hasten_refusal(self.timeouts.refusal * 4 / 5);
        }
    }

    /// Whether this rank has seen `rank` end. Only one of the same host can.
    pub fn is_dead(&self, rank: Rank) -> bool {
        self.peers.get(&rank).is_some_and(|peer| peer.is_dead)
    }

    /// The peers that are silent or gone.
    pub fn suspects(&self) -> &BTreeSet<Rank> {
        &self.suspects
    }

    /// There is news that makes all silence from before `earliest` stale.
    pub fn reprieve(&mut self, now: Time, earliest: Time) {
        self.peers.values_mut().for_each(|peer| peer.reprieve(earliest));
        if !self.suspects.is_empty() {
            let health = |rank: &Rank| self.peers.get(rank).map(|peer| peer.health(now, &self.timeouts));
            self.suspects.retain(|rank| health(rank) >= Some(Health::Silent));
            self.look_by(now);
        }
    }

    /// A frame has come from `rank`, which was to count as silent from `silent_at` on.
    ///
    /// A healed network comes back link by link, so once a suspect answers, all get the time that TCP needs. But not
    /// before the voters can have judged it: another host may really have gone silent, and is due to be named on time.
    pub(super) fn note_answer(&mut self, now: Time, rank: Rank, silent_at: Option<Time>) {
        if !self.suspects.contains(&rank) || self.health(now, rank) >= Health::Silent {
            return;
        }
        if silent_at.is_some_and(|at| at <= now && now < at + PING_WAIT) {
            self.suspects.remove(&rank);
        } else {
            self.reprieve(now, (now + self.timeouts.reprieve).saturating_sub(self.timeouts.silence));
        }
    }

    /// Takes in the header of a frame, before its channel drops what it acknowledges.
    ///
    /// A link that suddenly slows may need more than the timeout for what it has been given, and pings wait behind that. Frames
    /// keep coming from its host meanwhile, ever later, so all ranks there get as much more time as those have waited.
    /// A rank that hangs is named later by the wait at most. A host that goes silent is named a timeout after its last frame,
    /// which is later than promised (bug 43). Counting from when frames were sent would keep that promise, but fail living hosts.
    pub(super) fn allow_for_queue(&mut self, now: Time, header: &Header, wait: Wait) {
        let from = header.from.0;
        let (Some(roster), Some(peer)) = (&self.roster, self.peers.get(&from)) else { return };
        let acknowledged = [0, 1].map(|lane| peer.streams[lane].covered_by(header.acks[lane]).last());
        // Probes don't count, since they go on if their sender hears nothing.
        if header.kind != Kind::Bulk && acknowledged.iter().all(Option::is_none) {
            return;
        }
        let wait =
            wait.least + acknowledged[Lane::Bulk as usize].map_or(Duration::ZERO, |_| header.wait.least);
        if wait <= LONG_WAIT || header.way != Way::Usual || !self.is_far(from) {
            return;
        }
        let topology = roster.topology();
        for rank in topology.members(topology.host(from)).iter().filter(|rank| !self.suspects.contains(rank))
        {
            self.peers.entry(*rank).and_modify(|peer| peer.allow_for(now, wait));
        }
    }

    /// This rank was not running for a while, which is no fault of its peers.
    pub fn excuse(&mut self, now: Time, absence: Duration) {
        self.peers.values_mut().for_each(|peer| peer.excuse(now, absence));
    }
}
