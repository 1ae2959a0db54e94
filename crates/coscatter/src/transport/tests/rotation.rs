//! One host of `bench/rotation`: channels over real links, which carry a large scatter's traffic and compute nothing.
//!
//! A rank asks each of its peers in turn, a few turns ahead, and sends it one long message once it has said "go".

use super::*;
use coscatter_base::codec::{decode, encode};
use coscatter_base::{Roster, Settings};
use coscatter_channel::{Channels, Lane, Output};
use serde::{Serialize, de::DeserializeOwned};
use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::SystemTime;

const ASK: &[u8] = b"ask";
const GO: &[u8] = b"go";
const TURNS_AHEAD: usize = 4;
/// The connections go cold between steps, and the last acknowledgements come.
const BETWEEN_STEPS: Duration = Duration::from_millis(1200);

fn variable<T: std::str::FromStr<Err: std::fmt::Debug>>(name: &str) -> T {
    std::env::var(name).expect(name).parse().unwrap()
}

struct Gateway {
    peer: Peer,
    channels: Channels,
    start: Instant,
    due: Duration,
    /// The peers that have said "go", and how many messages have come.
    ready: VecDeque<Rank>,
    received: usize,
    /// The frames sent, by kind.
    frames: [usize; 5],
}

impl Gateway {
    fn turn(&mut self, longest: Duration) {
        let now = self.start.elapsed();
        self.channels.tick(now);
        while let Some(Output::Send(to, frame, urgency)) = self.channels.poll() {
            self.frames[usize::from(frame.header[4])] += 1;
            self.peer.send(to.0, frame, urgency);
        }
        let sleep = self.channels.wake_at().map_or(longest, |at| at.saturating_sub(now).min(longest));
        let mut events = Vec::new();
        self.peer.net.turn(&self.peer.member_infos, sleep, &mut events);
        // As in a node, a rank that wakes within 2 ms counts as having been busy.
        let (before, now) = (std::mem::replace(&mut self.due, now), self.start.elapsed());
        let is_brief = now < before + Duration::from_millis(2);
        self.channels.resume(now, now.saturating_sub(if is_brief { before } else { self.due + sleep }));
        for event in events {
            match event {
                Event::Frame(from, frame) => match self.channels.receive(now, from, frame) {
                    Some((from, message)) if message == ASK => {
                        self.channels.send(now, from, Lane::Unhurried, Bytes::from_static(GO))
                    }
                    Some((from, message)) if message == GO => self.ready.push_back(from),
                    Some((_, message)) => self.received += usize::from(!message.is_empty()),
                    None => {}
                },
                Event::LinkLost { peer, refused } => self.channels.link_lost(now, peer, refused),
                Event::PacketBytes(bytes) => self.channels.set_packet_bytes(bytes),
                Event::Receipt(to, number) => self.channels.take_receipt(to, number),
                _ => {}
            }
        }
    }

    /// Gives every rank's `own`, by way of files, and goes on serving the links meanwhile.
    fn allgather<T: Serialize + DeserializeOwned>(&mut self, name: &str, own: &T) -> Vec<T> {
        let path = |rank: u32| variable::<PathBuf>("TESTBED_STORES").join(format!("{name}-{rank}"));
        std::fs::write(path(self.peer.member_info.rank.0), encode(own)).unwrap();
        let mut all = Vec::new();
        while all.len() < self.peer.member_info.job_config.size as usize {
            match std::fs::read(path(all.len() as u32)).ok().and_then(|bytes| decode(&bytes).ok()) {
                Some(next) => all.push(next),
                None => self.turn(Duration::from_millis(200)),
            }
        }
        all
    }

    /// Returns at the same time on all ranks.
    fn barrier(&mut self, name: &str) {
        let end = self.allgather(name, &SystemTime::now()).into_iter().max().unwrap() + BETWEEN_STEPS;
        while let Ok(left) = end.duration_since(SystemTime::now()) {
            self.turn(left);
        }
    }

    fn step(&mut self, turns: &[Rank], message: &Bytes, in_a_row: usize) {
        let (mut asked, mut sent, expected) = (0, 0, turns.len() * in_a_row);
        let mut waiting = VecDeque::new();
        while sent < expected || self.received < expected {
            let now = self.start.elapsed();
            waiting.extend(self.ready.drain(..).flat_map(|to| std::iter::repeat_n(to, in_a_row)));
            while let Some(to) = waiting.pop_front_if(|_| self.channels.room_bytes() > 0) {
                self.channels.send(now, to, Lane::Bulk, message.clone());
                sent += 1;
            }
            while asked < turns.len().min(sent / in_a_row + TURNS_AHEAD) {
                self.channels.send(now, turns[asked], Lane::Unhurried, Bytes::from_static(ASK));
                asked += 1;
            }
            self.turn(Duration::from_secs(1));
        }
        self.received -= expected;
    }
}

fn run_rank(rank: u32) {
    let [host, hosts, ranks]: [u32; 3] = ["HOST", "HOSTS", "RANKS"].map(variable);
    let job_config = JobConfig { size: hosts * ranks, budget_bytes: 256 << 20, ..JOB_CONFIG };
    let (key, interface) = (Key::from_secret(b"rotation"), Some("link0".to_owned()));
    let mut peer = Peer::new(NetConfig { key, job_config, interface, ..config(rank, &host.to_string()) }, 1);
    let timeout = crate::transport::socket::USUAL_TIMEOUT;
    let settings = Settings { rank: Rank(rank), job_config, timeout, estimates: false, planted: None };
    let (channels, member_info) = (Channels::new(&settings, Incarnation(1)), peer.member_info.clone());
    peer.member_infos.1 = channels.buffers.clone();
    let (ready, received, frames, due) = Default::default();
    let mut it = Gateway { peer, channels, start: Instant::now(), due, ready, received, frames };
    let member_infos = it.allgather("member", &member_info);
    member_infos.iter().for_each(|member_info| it.peer.learn(member_info));
    it.channels.set_roster(it.start.elapsed(), Arc::new(Roster::new(member_infos).unwrap()));
    // One connection for each pair of hosts.
    let aheads = (1..hosts).filter(|&ahead| ahead.min(hosts - ahead) % ranks == rank % ranks);
    let peers = Vec::from_iter(aheads.map(|ahead| Rank((host + ahead) % hosts * ranks + rank % ranks)));
    it.barrier("joined");
    // These make the links, and set the clocks.
    peers.iter().for_each(|&to| it.channels.send(it.start.elapsed(), to, Lane::Control, Bytes::new()));
    it.barrier("linked");
    let (turns, message) = (peers.repeat(variable("LAPS")), Bytes::from(vec![7; variable("BYTES")]));
    for step in 0..variable::<usize>("STEPS") {
        let (before, began) = (counters(), Instant::now());
        it.frames = Default::default();
        it.step(&turns, &message, variable("IN_A_ROW"));
        let seconds = began.elapsed().as_secs_f64();
        it.barrier(&format!("step{step}"));
        let counts = counters().into_iter().zip(before).map(|(after, before)| after - before);
        // A host's first rank speaks for its counters.
        let counts = Vec::from_iter(counts.map(|count| if rank.is_multiple_of(ranks) { count } else { 0 }));
        println!("\nrotation {step} {seconds} {:?} {counts:?}", it.frames);
    }
    it.barrier("end");
}

/// The host's bytes and packets sent, its segments sent again, its tail-loss probes, and the process's wakings and microseconds.
fn counters() -> [u64; 6] {
    let read = |file| std::fs::read_to_string(format!("/proc/thread-self/net/{file}")).unwrap();
    let devices = read("dev");
    let device = Vec::from_iter(devices.split_once("link0:").unwrap().1.split_whitespace());
    let named = |file, name| {
        let text = read(file);
        let mut lines = text.lines().skip_while(|line| !line.contains(name)).map(str::split_whitespace);
        let mut columns = lines.next().unwrap().zip(lines.next().unwrap());
        columns.find(|(it, _)| *it == name).unwrap().1.parse().unwrap()
    };
    // SAFETY: it holds only integers, and the pointer is to a live one.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &raw mut usage);
        usage
    };
    let micros = [usage.ru_utime, usage.ru_stime].map(|it| (it.tv_sec * 1_000_000 + it.tv_usec) as u64);
    let [bytes, packets] = [8, 9].map(|column| device[column].parse().unwrap());
    let [resent, probes] = [named("snmp", "RetransSegs"), named("netstat", "TCPLossProbes")];
    [bytes, packets, resent, probes, usage.ru_nvcsw as u64, micros[0] + micros[1]]
}

#[test]
#[ignore = "a measurement, which bench/rotation runs"]
fn one_host() {
    let [host, ranks]: [u32; 2] = ["HOST", "RANKS"].map(variable);
    std::thread::scope(|scope| {
        (host * ranks..(host + 1) * ranks).for_each(|rank| drop(scope.spawn(move || run_rank(rank))));
    });
}
