//! The tree of a broadcast: a heap over the hosts, and one within each host, so that the bytes cross each link once on the way in.
//!
//! Each rank passes on what has come. So the longer the bytes are, the narrower is the best tree, down to a chain.

use coscatter_base::{Host, Rank, Topology};

/// One rank's place in it, and how far the bytes are.
#[derive(Default)]
pub(super) struct Relay {
    /// Its place among the peers. The root has none.
    pub parent: Option<usize>,
    /// How many bytes there are, once that is known, and how many of them this rank has.
    pub all: Option<usize>,
    pub taken: usize,
    /// The bytes themselves, if they are a label.
    pub label: Vec<u8>,
}

/// The parent and the children of `place`, in a heap of so many places whose top is `top`, for bytes in so many `parts`.
fn heap(
    place: usize,
    top: usize,
    places: usize,
    parts: usize,
) -> (Option<usize>, impl Iterator<Item = usize>) {
    let arity = match parts {
        0 => 8,
        _ if parts < 2 * places => 2,
        _ => 1,
    };
    let (nth, at) = ((place + places - top) % places, move |nth| (nth + top) % places);
    (nth.checked_sub(1).map(|it| at(it / arity)), (nth * arity + 1..places).take(arity).map(at))
}

impl Relay {
    /// Also gives the peers, in order.
    pub fn new(topology: &Topology, (me, root): (Rank, Rank), parts: usize) -> (Vec<Rank>, Relay) {
        let leader = |host: Host| if host == topology.host(root) { root } else { topology.members(host)[0] };
        let (host, of_host) = (topology.host(me), |nth: usize| leader(Host(nth as u32)));
        let (members, top) = (topology.members(host), topology.local_rank(leader(host)));
        let (above, below) = heap(topology.local_rank(me), top, members.len(), parts);
        let (mut parent, mut peers) =
            (above.map(|it| members[it]), Vec::from_iter(below.map(|it| members[it])));
        if me == leader(host) {
            let (above, below) = heap(host.index(), topology.host(root).index(), topology.hosts(), parts);
            parent = above.map(of_host);
            peers.extend(below.map(of_host));
        }
        peers.extend(parent);
        peers.sort_unstable();
        let parent = peers.iter().position(|&rank| Some(rank) == parent);
        (peers, Relay { parent, ..Relay::default() })
    }
}
