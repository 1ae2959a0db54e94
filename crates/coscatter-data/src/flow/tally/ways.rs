//! The ways that counts take from every source to every rank: up and down the tree, or beside the entries.
//!
//! The tree costs a host two messages, and its root must hear from all before anybody hears from it. Beside the entries, counts go straight
//! to each host. That takes one hop, and few more packets if each host has entries for the others anyway. So among few hosts, a round
//! that follows one in which most ranks wrote widely takes it. journal/counts-beside-entries.md has the figures.
//!
//! Invariant: there is one way from each source to each rank. A rank's senders at a level are just those that have it as a receiver.

use crate::flow::context::Context;
use crate::flow::counts::Level;
use crate::flow::message::Span;
use coscatter_base::{Host, Rank};

/// Among many real hosts, the packets cost more than the hops that they saved.
const MOST_HOSTS: usize = 16;
/// So many ranks of a host share its counts' writes to sockets. Each must hear from all the others, and answer them.
const MOST_ENDS: usize = 4;

pub(super) type Place = (Rank, Level);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ways {
    Tree,
    /// With how many of each host's first ranks speak to the others.
    Straight {
        ends: usize,
    },
}

impl Ways {
    pub fn of(context: &Context) -> Ways {
        let hosts = context.topology().hosts();
        let sizes = (0..hosts).map(|host| context.topology().members(Host(host as u32)).len());
        match context.follows_wide_round && (2..=MOST_HOSTS).contains(&hosts) {
            true => Ways::Straight { ends: sizes.fold(MOST_ENDS, usize::min) },
            false => Ways::Tree,
        }
    }

    /// The ranks whose counts this one adds up at a level, and where it sends the sums.
    pub fn senders_and_receivers(self, context: &Context, level: Level) -> (Vec<Rank>, Vec<Place>) {
        let (topology, me) = (context.topology(), context.me());
        let at = |level, ranks: Vec<Rank>| Vec::from_iter(ranks.into_iter().map(|rank| (rank, level)));
        let Ways::Straight { ends } = self else {
            let parent = topology.parent(me);
            let family = || {
                let mut ranks = topology.children(me);
                ranks.push(me);
                ranks
            };
            return match level {
                Level::Source => (vec![me], vec![(me, Level::Outbound)]),
                Level::Outbound => (family(), vec![parent.map_or((me, Level::Inbound), |it| (it, level))]),
                Level::Inbound => {
                    let place = |rank| (rank, if rank == me { Level::Total } else { level });
                    (vec![parent.unwrap_or(me)], family().into_iter().map(place).collect())
                }
                Level::Total => (vec![me], Vec::new()),
            };
        };
        let (hosts, end) = (topology.hosts(), topology.local_rank(me));
        let serves = |end, other| end_towards(context, ends, other) == end;
        let is_used = |&end: &usize| (0..hosts).any(|other| serves(end, other));
        let used_ends = || Vec::from_iter((0..ends).filter(is_used).map(|end| context.neighbours()[end]));
        let served = || (0..hosts).filter(|&host| serves(end, host));
        let far_ends = || Vec::from_iter(served().map(|host| topology.members(Host(host as u32))[end]));
        match level {
            Level::Source => (vec![me], at(Level::Outbound, used_ends())),
            Level::Total => (used_ends(), Vec::new()),
            _ if end >= ends || !is_used(&end) => Default::default(),
            Level::Outbound => (context.neighbours().to_vec(), at(Level::Inbound, far_ends())),
            Level::Inbound => (far_ends(), at(Level::Total, context.neighbours().to_vec())),
        }
    }

    /// Which of a level's several receivers gets the counts for `rank`.
    pub fn receiver(self, context: &Context, level: Level, rank: Rank) -> Rank {
        let (topology, me) = (context.topology(), context.me());
        let Ways::Straight { ends } = self else {
            let mut ancestors = std::iter::successors(Some(rank), |&below| topology.parent(below));
            return ancestors.find(|&it| topology.parent(it) == Some(me)).unwrap_or(rank);
        };
        let to = topology.host(rank);
        match level {
            Level::Source => context.neighbours()[end_towards(context, ends, to.index())],
            Level::Outbound => topology.members(to)[topology.local_rank(me)],
            Level::Inbound | Level::Total => rank,
        }
    }
}

/// Whether the hosts are few, and a source has entries for most. `routed` is all that it has, with the mergers.
pub(crate) fn is_wide(context: &Context, routed: &[(Span, Rank)]) -> bool {
    let topology = context.topology();
    let hosts = || routed.iter().fold(0_u32, |hosts, &(_, merger)| hosts | 1 << topology.host(merger).0);
    topology.hosts() <= MOST_HOSTS
        && 2 * (hosts() & !(1 << context.host.0)).count_ones() as usize >= topology.hosts()
}

/// The local rank that speaks to host `other`, on both hosts. A host's counts for itself go by the one for the next.
fn end_towards(context: &Context, ends: usize, other: usize) -> usize {
    let host = context.host.index();
    (host + if other == host { (host + 1) % context.topology().hosts() } else { other }) % ends
}
