//! Posts, seeds and ports.

use super::*;
use crate::Error;
use crate::transport::listeners::seed_addresses;
use crate::transport::posts::MAX_POST_BYTES;
use std::net::{SocketAddr, TcpListener};

/// An address that is free, on a loopback address that only one test uses.
fn free_address(last: u8) -> SocketAddr {
    TcpListener::bind(format!("127.0.7.{last}:0")).unwrap().local_addr().unwrap()
}

#[test]
fn posts_up_to_the_limit_arrive_whole_even_at_the_sender() {
    let mut peers = job(&["a", "a"]);
    let messages = [0, 1, MAX_POST_BYTES + 1, MAX_POST_BYTES, 70_000].map(|length| noise(1, length));
    for to in [0, 1].map(|rank| peers[rank].member_info.address) {
        messages.iter().for_each(|message| peers[0].net.post(to, message.clone()));
    }
    run(&mut peers, |peers| peers[0].net.posts.is_empty());
    for peer in &peers {
        assert!(peer.posts.iter().eq(messages.iter().filter(|message| message.len() <= MAX_POST_BYTES)));
    }
}

#[test]
fn only_the_newest_posts_wait_for_an_address_and_a_mute_one_holds_up_no_other() {
    let (mut peers, mute) = (job(&["a", "b"]), TcpListener::bind("127.0.0.1:0").unwrap());
    let to = peers[1].member_info.address;
    for number in 0..100 {
        peers[0].net.post(mute.local_addr().unwrap(), noise(number, 8));
        peers[0].net.post(to, noise(number, 8));
    }
    run(&mut peers, |peers| peers[1].posts.len() == 16);
    assert_eq!(peers[1].posts, (84..100).map(|number| noise(number, 8)).collect::<Vec<_>>());
}

#[test]
fn another_rank_takes_over_a_seed_when_its_holder_dies() {
    let seed = free_address(1);
    let elsewhere = SocketAddr::from(([203, 0, 113, 1], seed.port()));
    let interface = Some("127.0.0.1".to_owned());
    let config =
        |rank| NetConfig { seeds: vec![elsewhere, seed], interface: interface.clone(), ..config(rank, "a") };
    let mut peers = vec![Peer::new(config(0), 1), Peer::new(config(1), 1)];
    peers[1].net.post(seed, noise(0, 8));
    run(&mut peers, |peers| peers[0].posts.len() == 1);
    peers.remove(0);
    run(&mut peers, |peers| peers[0].net.acceptor.due(&peers[0].net.context).is_none());
    peers[0].net.post(seed, noise(1, 8));
    run(&mut peers, |peers| peers[0].posts == [noise(1, 8)]);
}

#[test]
fn a_seed_on_loopback_is_also_held_at_the_ranks_own_address() {
    let (seed, own) = (free_address(2), free_address(3).ip());
    let addresses = seed_addresses([192, 0, 2, 1].into(), &[seed]);
    assert_eq!(addresses, [seed, SocketAddr::from(([192, 0, 2, 1], seed.port()))]);
    assert_eq!(seed_addresses(own, &[seed]), [seed]);
}

#[test]
fn ports_come_from_the_range_but_are_never_a_seeds() {
    // Below the ports that the kernel hands out, on an address that only this process uses.
    let [.., high, low] = std::process::id().to_be_bytes();
    let ip = std::net::Ipv4Addr::new(127, 8, high, low);
    let (seeds, interface) = (vec![SocketAddr::from((ip, 21_401))], Some(ip.to_string()));
    let bind = || {
        let (seeds, interface, ports) = (seeds.clone(), interface.clone(), Some(21_400..=21_402));
        Net::bind(NetConfig { seeds, interface, ports, ..config(0, "a") })
    };
    let nets = [bind().unwrap(), bind().unwrap()];
    assert_eq!(nets.each_ref().map(|net| net.address().port()), [21_400, 21_402]);
    assert!(matches!(bind(), Err(Error::Config { setting, .. }) if setting == "COSCATTER_PORTS"));
}

#[test]
fn an_address_of_another_machine_is_named() {
    let bound = Net::bind(NetConfig { interface: Some("203.0.113.1".to_owned()), ..config(0, "a") });
    assert!(matches!(bound, Err(Error::Config { problem, .. }) if problem.contains("203.0.113.1")));
}

#[test]
fn a_world_of_one_listens_nowhere_and_can_be_woken() {
    let mut config = config(0, "a");
    config.job_config.size = 1;
    let mut peer = Peer::new(config, 1);
    assert_eq!(peer.net.address().port(), 0);
    peer.net.waker().wake().unwrap();
    let start = Instant::now();
    peer.turn(PATIENCE);
    assert!(start.elapsed() < PATIENCE);
    peer.net.drain(&peer.member_infos, Duration::MAX);
}

#[test]
fn a_caller_that_waits_at_a_held_seed_is_still_there_once_the_rank_listens() {
    let seed = std::net::TcpListener::bind("127.0.0.77:0").unwrap().local_addr().unwrap();
    let held_seeds = crate::transport::HeldSeeds::take(None, &[seed]);
    let caller = std::net::TcpStream::connect(seed).unwrap();
    let net = Net::bind(NetConfig { seeds: vec![seed], held_seeds, ..config(0, "a") }).unwrap();
    caller.set_nonblocking(true).unwrap();
    assert_eq!(caller.peek(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    drop(net);
}

#[test]
fn a_seed_stays_open_between_a_stand_in_and_its_rank() {
    let seed = std::net::TcpListener::bind("127.0.0.78:0").unwrap().local_addr().unwrap();
    let with = |held_seeds| NetConfig { seeds: vec![seed], held_seeds, ..config(0, "a") };
    let stand_in = crate::transport::StandIn::bind(with(crate::transport::HeldSeeds::take(None, &[seed])));
    let held_seeds = stand_in.unwrap().into_seeds();
    let caller = std::net::TcpStream::connect(seed).unwrap();
    let _net = Net::bind(with(held_seeds)).unwrap();
    caller.set_nonblocking(true).unwrap();
    assert_eq!(caller.peek(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

#[test]
fn a_stand_in_keeps_a_seed_that_no_rank_of_its_machine_would_take() {
    let (seed, interface) = (free_address(79), Some("127.0.0.1".to_owned()));
    let config_of_holder = NetConfig { seeds: vec![seed], interface, ..config(0, "a") };
    let mut stand_in = crate::transport::StandIn::bind(config_of_holder).unwrap();
    // It shares the stand-in's thread, and so is silent when that looks for a rank to take the seed.
    let mut poster = Peer::new(config(1, "b"), 1);
    poster.net.post(seed, noise(0, 8));
    while !poster.net.posts.is_empty() {
        poster.turn(Duration::from_millis(1));
        stand_in.turn(Duration::from_millis(1));
    }
    std::net::TcpStream::connect(seed).unwrap();
}
