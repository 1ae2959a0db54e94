//! Tests with real sockets. One thread turns all the ranks of a job, so a test decides who runs when.

mod bulk;
pub(crate) mod confined;
mod links;
mod measure;
mod networks;
mod other_users;
mod packets;
mod pools;
mod posts;
mod rotation;
mod strangers;

use super::{Directory, Net, NetConfig};
use crate::Key;
use bytes::Bytes;
use coscatter_base::codec::checksum;
use coscatter_base::{Durability, Incarnation, JobConfig, MemberInfo, Policy, Rank, mix};
use coscatter_channel::{Buffers, Frame, HEADER_BYTES, Urgency};
use coscatter_core::node::Event;
use coscatter_os::Region;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub(super) const JOB_CONFIG: JobConfig = JobConfig {
    size: 64,
    budget_bytes: 8 << 20,
    durability: Durability::Bare,
    keep: 2,
    policy: Policy::Direct,
};
const ORDINARY: Urgency = Urgency { urgent: false, expendable: false, receipt: None };
const URGENT: Urgency = Urgency { urgent: true, expendable: false, receipt: None };
const EXPENDABLE: Urgency = Urgency { urgent: false, expendable: true, receipt: None };
/// Only so that a broken test ends.
const PATIENCE: Duration = Duration::from_secs(60);
/// The hosts of two ranks that talk by TCP, and of two that share memory.
const BOTH_WAYS: [[&str; 2]; 2] = [["a", "b"], ["a", "a"]];
const OVERVIEW: &[u8] = b"what a rank is doing";

struct MemberInfos(BTreeMap<Rank, MemberInfo>, Buffers, Option<std::net::SocketAddr>);

impl Directory for MemberInfos {
    fn member_info(&self, rank: Rank) -> Option<&MemberInfo> {
        self.0.get(&rank)
    }

    fn ranks_on_host(&self) -> usize {
        2
    }

    fn buffers(&self) -> &Buffers {
        &self.1
    }

    fn preferred_address(&self, _: Rank) -> Option<std::net::SocketAddr> {
        self.2
    }

    fn overview(&self, _: u32) -> Vec<u8> {
        OVERVIEW.to_vec()
    }
}

fn config(rank: u32, host: &str) -> NetConfig {
    // Each test is a job of its own, since one may be given the port of another's dead rank.
    let secret = format!("{} {:?}", std::process::id(), std::thread::current().id());
    let (key, host) = (Key::from_secret(secret.as_bytes()), Some(host.to_owned()));
    NetConfig {
        held_seeds: Default::default(),
        key,
        rank: Rank(rank),
        job_config: JOB_CONFIG,
        timeout: super::socket::USUAL_TIMEOUT,
        seeds: Vec::new(),
        interface: None,
        ports: None,
        host,
        domain: None,
    }
}

/// A frame that a link accepts, whose every byte follows from `number`.
fn frame(number: u32, length: usize) -> Frame {
    Frame::new(header(number, length), noise(number.into(), length))
}

fn header(number: u32, length: usize) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..4].copy_from_slice(&(length as u32).to_le_bytes());
    header[4..8].copy_from_slice(&number.to_le_bytes());
    let sum = checksum(&header[..HEADER_BYTES - 4]);
    header[HEADER_BYTES - 4..].copy_from_slice(&sum.to_le_bytes());
    header
}

fn noise(seed: u64, length: usize) -> Bytes {
    (0..length as u64).map(|at| mix(seed << 32 | at) as u8).collect()
}

/// A rank, and all that its network has delivered.
struct Peer {
    net: Net,
    member_info: MemberInfo,
    member_infos: MemberInfos,
    /// The senders and numbers of the frames. Their bytes are checked as they come.
    frames: Vec<(u32, u32)>,
    losses: Vec<(u32, bool)>,
    deaths: Vec<u32>,
    /// The pools, each with the number of frames that came before it.
    pools: Vec<(Arc<Region>, usize)>,
    posts: Vec<Bytes>,
    receipts: Vec<u32>,
    packet_bytes: Option<usize>,
}

impl Peer {
    fn new(config: NetConfig, incarnation: u64) -> Peer {
        let (rank, job_config, incarnation) = (config.rank, config.job_config, Incarnation(incarnation));
        let net = Net::bind(config).unwrap();
        let member_info = MemberInfo {
            rank,
            incarnation,
            address: net.address(),
            host: net.host(),
            networks: net.networks(),
            store: 0,
            job_config,
        };
        let member_infos = MemberInfos([(rank, member_info.clone())].into(), Buffers::new(&job_config), None);
        Peer {
            net,
            member_info,
            member_infos,
            frames: Vec::new(),
            losses: Vec::new(),
            deaths: Vec::new(),
            pools: Vec::new(),
            posts: Vec::new(),
            receipts: Vec::new(),
            packet_bytes: None,
        }
    }

    fn learn(&mut self, member_info: &MemberInfo) {
        self.member_infos.0.insert(member_info.rank, member_info.clone());
    }

    fn send(&mut self, to: u32, frame: Frame, urgency: Urgency) {
        self.net.send(&self.member_infos, Rank(to), frame, urgency);
    }

    fn turn(&mut self, timeout: Duration) {
        let mut events = Vec::new();
        self.net.turn(&self.member_infos, timeout, &mut events);
        for event in events {
            match event {
                Event::Frame(from, got) => {
                    let number = u32::from_le_bytes(got.header[4..8].try_into().unwrap());
                    let sent = frame(number, got.payload.len());
                    assert!(got.header == sent.header && got.payload == sent.payload, "frame {number}");
                    // A long one is in a recycled buffer, whose size the tests of `Buffers` check.
                    if sent.payload.len() < 16 << 10 {
                        let allocation = got.payload.try_into_mut().map_or(0, |payload| payload.capacity());
                        assert_eq!(allocation, sent.payload.len());
                    }
                    self.frames.push((from.0, number));
                }
                Event::LinkLost { peer, refused } => self.losses.push((peer.0, refused)),
                Event::Pool(_, pool) => self.pools.push((pool, self.frames.len())),
                Event::Died(peer, _) => self.deaths.push(peer.0),
                Event::Post(message) => self.posts.push(message),
                Event::Receipt(_, number) => self.receipts.push(number),
                Event::PacketBytes(bytes) => self.packet_bytes = Some(bytes),
                Event::PostRefused(_) => {}
                _ => unreachable!("the network delivers nothing else"),
            }
        }
    }

    fn numbers(&self) -> Vec<u32> {
        self.frames.iter().map(|&(_, number)| number).collect()
    }
}

/// A rank on each of `hosts`. All know each other.
fn job(hosts: &[&str]) -> Vec<Peer> {
    let mut peers: Vec<_> = (0..).zip(hosts).map(|(rank, host)| Peer::new(config(rank, host), 10)).collect();
    let member_infos: BTreeMap<_, _> =
        peers.iter().map(|peer| (peer.member_info.rank, peer.member_info.clone())).collect();
    peers.iter_mut().for_each(|peer| peer.member_infos.0 = member_infos.clone());
    peers
}

/// Two ranks with an open link, which rank 0 dialled.
fn linked(hosts: [&str; 2]) -> Vec<Peer> {
    let mut peers = job(&hosts);
    peers[0].send(1, frame(0, 0), ORDINARY);
    run(&mut peers, |peers| !peers[1].frames.is_empty());
    peers[1].frames.clear();
    peers
}

#[track_caller]
fn run(peers: &mut [Peer], mut done: impl FnMut(&[Peer]) -> bool) {
    let start = Instant::now();
    while !done(peers) {
        assert!(start.elapsed() < PATIENCE, "it never happened");
        peers.iter_mut().for_each(|peer| peer.turn(Duration::ZERO));
        std::thread::sleep(Duration::from_micros(50));
    }
}

/// Gives time for what should not happen.
fn settle(peers: &mut [Peer]) {
    let start = Instant::now();
    run(peers, |_| start.elapsed() > Duration::from_millis(120));
}
