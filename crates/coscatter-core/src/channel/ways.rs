//! The way that a frame takes, and the search for another when that one is cut.

use super::frame::{Header, Kind, STRAIGHT};
use super::peer::Peer;
use super::{Channels, Output, Urgency};
use crate::model::codec::{checksum, encode};
use crate::model::{Host, Rank, Time, mix};
use bytes::Bytes;
use std::collections::BTreeSet;

impl Channels {
    fn next_hop(&self, from: Rank, to: Rank, via: Option<Host>) -> Option<Rank> {
        let Some(roster) = &self.roster else { return self.peers.get(&to)?.came_from };
        if via == Some(STRAIGHT) {
            return Some(to);
        }
        let (topology, me) = (roster.topology(), self.me.0);
        let ahead =
            via.filter(|via| via.index() < topology.hosts() && topology.host(me) == topology.host(from));
        let target = ahead.map_or(to, |via| topology.speaker(via, to));
        Some(topology.next_hop(me, target)).filter(|&hop| hop != me)
    }

    pub(super) fn route(&mut self, header: &Header, payload: Bytes, expendable: bool) {
        let Some(hop) = self.next_hop(header.from.0, header.to.0, header.via) else { return };
        let frame = header.frame(payload);
        let far = self.is_far(hop);
        *(if far { &mut self.traffic.sent_bytes } else { &mut self.traffic.shared_bytes }) +=
            frame.bytes() as u64;
        let urgent = !matches!(header.kind, Kind::Bulk | Kind::Probe);
        self.out.push_back(Output::Send(hop, frame, Urgency { urgent, expendable }));
    }

    /// Whether frames for `rank` go through a third host.
    pub fn is_detoured(&self, rank: Rank) -> bool {
        self.peers.get(&rank).is_some_and(Peer::is_detoured)
    }

    /// Looks for another way to `to` at once, if its relay is already known not to answer.
    pub(super) fn avoid_suspects(&mut self, now: Time, to: Rank) {
        if self.suspects.is_empty() {
            return;
        }
        let relay = self.peers.get(&to).and_then(|peer| self.next_hop(self.me.0, to, peer.via));
        if relay.is_some_and(|relay| relay != to && self.suspects.contains(&relay)) {
            self.peers.entry(to).and_modify(|peer| peer.lose_relay(now));
            self.look_by(now);
        }
    }

    /// The link to a neighbour broke: every channel that went through it must find out what was lost.
    pub fn link_lost(&mut self, now: Time, neighbour: Rank, refused: bool) {
        if neighbour.0 >= self.size || neighbour == self.me.0 {
            return;
        }
        let hop = |rank: Rank, peer: &Peer| self.next_hop(self.me.0, rank, peer.via);
        let through = self.peers.iter().filter(|(rank, peer)| hop(**rank, peer) == Some(neighbour));
        for rank in through.map(|(rank, _)| *rank).collect::<Vec<_>>() {
            let Some(peer) = self.peers.get_mut(&rank) else { continue };
            peer.shake(now, refused && rank == neighbour);
            if refused && rank != neighbour {
                peer.lose_relay(now);
            }
        }
        self.look_by(now);
    }

    pub(super) fn probe(&mut self, now: Time, rank: Rank) {
        let is_stalled = self
            .peers
            .get(&rank)
            .is_some_and(|peer| peer.probes > 1 || peer.wants_detour(now, &self.patience));
        let doubts_relay = is_stalled && self.test_relays(now, rank);
        let Some(peer) = self.peers.get_mut(&rank) else { return };
        let marks = Bytes::from(encode(&peer.probe(now)));
        let mut ways = BTreeSet::from([peer.via, None]);
        if let Some(roster) = self.roster.as_ref().filter(|_| peer.wants_detour(now, &self.patience)) {
            let topology = roster.topology();
            let ends = [topology.host(self.me.0), topology.host(rank)];
            let start = mix(u64::from(self.me.0.0) << 32 | u64::from(rank.0)) as u32 as usize;
            let hosts = (0..topology.hosts()).map(|n| start + 2 * peer.probes as usize + n);
            let hosts = hosts.map(|n| Host((n % topology.hosts()) as u32));
            ways.extend(hosts.filter(|host| !ends.contains(host) && ends[0] != ends[1]).take(2).map(Some));
            // Every detour begins with the relay of our own host, so none of them helps if that is down.
            // A neighbour on our rails can need this for its echo too, if it has an older roster.
            let is_neighbour = topology.next_hop(self.me.0, rank) == rank;
            if is_neighbour || doubts_relay || peer.wants_straight(now, &self.patience) {
                ways.insert(Some(STRAIGHT));
            }
        }
        for via in ways {
            self.emit(rank, via, (Kind::Probe, 0, false), marks.clone(), checksum(&marks));
        }
    }

    /// Probes the relays to and from `rank`, which are both our neighbours. True if one fails to answer.
    ///
    /// Only that is worth a link off the rails. A busy owner is slow to answer all its mergers at once.
    fn test_relays(&mut self, now: Time, rank: Rank) -> bool {
        let (Some(roster), me, patience) = (self.roster.clone(), self.me.0, self.patience) else {
            return false;
        };
        let relays = [roster.topology().next_hop(me, rank), roster.topology().next_hop(rank, me)];
        let mut doubted = false;
        for relay in relays.into_iter().filter(|relay| ![me, rank].contains(relay)) {
            let Some(peer) = self.open(relay) else { continue };
            peer.shake(now, false);
            doubted |= peer.wants_detour(now, &patience);
            self.look_by(now + patience.ack / 4);
        }
        doubted
    }

    /// Asks every peer that is reached by a detour whether the direct way is back.
    pub fn retry_direct(&mut self, now: Time) {
        let detoured = self.peers.iter().filter(|(_, peer)| peer.via.is_some());
        for (rank, marks) in
            detoured.map(|(rank, peer)| (*rank, encode(&peer.marks(now)))).collect::<Vec<_>>()
        {
            let sum = checksum(&marks);
            self.emit(rank, None, (Kind::Probe, 0, false), marks.into(), sum);
        }
    }
}
