//! Ranks that listen on a second network beside the seeds'. Other addresses of the loopback stand for it.

use super::*;
use std::net::{SocketAddr, TcpListener};

/// Two ranks, of which rank 0 dials rank 1 first at the address that `preferred` makes of its second.
fn pair(preferred: impl Fn(SocketAddr) -> SocketAddr) -> Vec<Peer> {
    let listing = |rank, host| NetConfig { interface: Some("lo, 127.0.0.2".into()), ..config(rank, host) };
    let mut peers = vec![Peer::new(listing(0, "a"), 10), Peer::new(listing(1, "b"), 10)];
    let other = peers[1].member_info.clone();
    peers[0].learn(&other);
    peers[0].member_infos.2 = Some(preferred(SocketAddr::new(other.networks[1].0.ip, other.networks[1].1)));
    peers
}

#[test]
fn a_link_takes_the_preferred_network() {
    let mut peers = pair(|second| second);
    let unanswered = TcpListener::bind("127.0.0.1:0").unwrap();
    let other = MemberInfo { address: unanswered.local_addr().unwrap(), ..peers[1].member_info.clone() };
    peers[0].learn(&other);
    peers[0].send(1, frame(1, 9), ORDINARY);
    run(&mut peers, |peers| peers[1].numbers() == [1]);
    assert_eq!(peers[0].net.links.fallbacks(), 0);
}

#[test]
fn a_link_falls_back_with_its_frames_and_only_the_ranks_own_address_can_refuse() {
    let mut peers = pair(|second| SocketAddr::from(([127, 0, 0, 3], second.port())));
    peers[0].send(1, frame(1, 9), ORDINARY);
    run(&mut peers, |peers| peers[1].numbers() == [1]);
    assert_eq!((peers[0].net.links.fallbacks(), &peers[0].losses[..]), (1, &[][..]));

    peers.pop();
    run(&mut peers, |peers| peers[0].losses.len() == 1);
    peers[0].send(1, frame(2, 9), ORDINARY);
    run(&mut peers, |peers| peers[0].losses == [(1, false), (1, true)]);
}

#[test]
fn links_are_dialled_ahead_of_their_first_frames_and_a_failure_of_that_is_no_loss() {
    let mut peers = job(&["a"; 1].into_iter().chain(["b"; 12]).collect::<Vec<_>>());
    peers.pop();
    peers[0].net.dial_ahead((1..13).map(Rank));
    run(&mut peers, |peers| peers[1..].iter().all(|peer| !peer.net.links.all_closed()));
    settle(&mut peers);
    assert_eq!(peers[0].losses, []);
}
