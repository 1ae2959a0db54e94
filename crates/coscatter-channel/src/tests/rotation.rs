//! A large scatter's traffic on modelled links: each rank asks its peers in turn, and sends each one long message.

use super::*;
use coscatter_base::mix;

const PACKET_BYTES: usize = 59_948;
const MESSAGE_BYTES: usize = 850_000;
const LINK_BYTES_PER_S: f64 = 31.25e6;
const HOSTS: usize = 33;
const RANKS_ON_HOST: usize = 2;
const TICK: Duration = Duration::from_micros(500);
const TURNS_AHEAD: usize = 4;
const ASK: &[u8] = b"ask";
const GO: &[u8] = b"go";

/// What a step has cost.
#[derive(Debug, Default)]
struct Cost {
    /// When half of the messages had arrived, and when all had, over the time that all bytes need.
    floors: [f64; 2],
    /// For each message: the frames by kind, and the packets of its bulk.
    frames: [f64; 5],
    packets: f64,
}

/// What is on its way, in the order of its stages.
enum Packet {
    Leaving(Frame, Option<u32>),
    Arriving(Frame, Option<u32>),
    /// TCP's acknowledgement, which waits in the same queues.
    ReceiptLeaving(u32),
    ReceiptArriving(u32),
}

#[derive(Default)]
struct Gateway {
    unasked: VecDeque<Rank>,
    unanswered: usize,
    ready: VecDeque<Rank>,
    inbox: Vec<(Rank, Frame)>,
    receipts: Vec<(Rank, u32)>,
    /// From when and until when it did not run.
    absent: [Time; 2],
}

struct Rotation {
    now: Time,
    channels: Vec<Channels>,
    gateways: Vec<Gateway>,
    gives_receipts: bool,
    /// For how long a host does not run, from a time in the step on.
    absence: fn(usize, Duration) -> Duration,
    /// By host: when its link is free, out and in.
    free_at: [[Time; 2]; HOSTS],
    packets: Vec<(Time, [Rank; 2], Packet)>,
}

fn host(rank: Rank) -> usize {
    rank.index() / RANKS_ON_HOST
}

/// Every host is often away for a few milliseconds.
fn busy(host: usize, now: Duration) -> Duration {
    let draw = mix((host as u64) << 32 | now.as_micros() as u64);
    Duration::from_micros(if draw.is_multiple_of(10) { draw >> 32 & 8191 } else { 0 })
}

impl Rotation {
    fn new() -> Rotation {
        let hosts = Vec::from_iter((0..HOSTS * RANKS_ON_HOST).map(|rank| (rank / RANKS_ON_HOST) as u64));
        let mut channels = Ranks::on(&hosts).channels;
        channels.iter_mut().for_each(|it| it.set_packet_bytes(PACKET_BYTES));
        let (gateways, free_at) =
            (hosts.iter().map(|_| Gateway::default()).collect(), [[Time::ZERO; 2]; HOSTS]);
        Rotation {
            now: Time::ZERO,
            channels,
            gateways,
            gives_receipts: true,
            absence: busy,
            free_at,
            packets: Vec::new(),
        }
    }

    fn step(&mut self) -> Cost {
        let ranks = self.gateways.len();
        for (rank, gateway) in self.gateways.iter_mut().enumerate() {
            let aheads = (1..HOSTS).filter(|&it| it.min(HOSTS - it) % RANKS_ON_HOST == rank % RANKS_ON_HOST);
            gateway.unasked = aheads.map(|it| Rank(((rank + it * RANKS_ON_HOST) % ranks) as u32)).collect();
        }
        let (message, messages) = (Bytes::from(vec![7; MESSAGE_BYTES]), HOSTS * (HOSTS - 1));
        let floor = Duration::from_secs_f64(((HOSTS - 1) * MESSAGE_BYTES) as f64 / LINK_BYTES_PER_S);
        let (mut cost, mut arrived, began, mut times) = (Cost::default(), 0, self.now, [None; 2]);
        // The last acknowledgements count too, and the connections go cold.
        while times[1].is_none_or(|at| self.now < at + Duration::from_secs(3)) {
            self.now += TICK;
            assert!(self.now < began + 60 * floor, "the step never ends");
            arrived += (0..ranks)
                .map(|rank| self.turn(Rank(rank as u32), began, &message, &mut cost))
                .sum::<usize>();
            self.carry();
            times = [(0, messages / 2), (1, messages)]
                .map(|(at, all)| times[at].or((arrived >= all).then_some(self.now)));
        }
        assert_eq!(arrived, messages);
        for channels in &self.channels {
            assert_eq!((channels.throttle.receipts.awaited, channels.traffic().resends), (0, 0));
            assert!(channels.peers.values().all(|peer| peer.backlog.in_flight == 0));
        }
        Cost {
            floors: times.map(|at| (at.unwrap() - began).div_duration_f64(floor)),
            frames: cost.frames.map(|it| it / messages as f64),
            packets: cost.packets / messages as f64,
        }
    }

    /// Gives the number of messages that have come.
    fn turn(&mut self, rank: Rank, began: Time, message: &Bytes, cost: &mut Cost) -> usize {
        let (now, mut arrived) = (self.now, 0);
        let (channels, gateway) = (&mut self.channels[rank.index()], &mut self.gateways[rank.index()]);
        if now < gateway.absent[1] {
            return 0;
        }
        channels.resume(now, gateway.absent[1] - gateway.absent[0]);
        gateway.absent = [now, now + (self.absence)(host(rank), now - began)];
        // A receipt wakes nobody.
        if !gateway.inbox.is_empty() || channels.wake_at().is_some_and(|at| at <= now) {
            gateway.receipts.drain(..).for_each(|(to, number)| channels.take_receipt(to, number));
        } else if gateway.unanswered > 0 || !gateway.ready.is_empty() || gateway.unasked.is_empty() {
            return 0;
        }
        for (from, frame) in gateway.inbox.drain(..) {
            match channels.receive(now, from, frame) {
                Some((_, it)) if it == ASK => channels.send(now, from, Lane::Unhurried, GO.into()),
                Some((_, it)) if it == GO => {
                    gateway.unanswered -= 1;
                    gateway.ready.push_back(from);
                }
                other => arrived += usize::from(other.is_some_and(|(_, it)| it == message)),
            }
        }
        channels.tick(now);
        while let Some(to) = gateway.ready.pop_front_if(|_| channels.room_bytes() > 0) {
            channels.send(now, to, Lane::Bulk, message.clone());
        }
        while let Some(to) =
            gateway.unasked.pop_front_if(|_| gateway.unanswered + gateway.ready.len() < TURNS_AHEAD)
        {
            gateway.unanswered += 1;
            channels.send(now, to, Lane::Unhurried, ASK.into());
        }
        channels.tick(now);
        while let Some(Output::Send(to, frame, urgency)) = channels.poll() {
            let kind = usize::from(frame.header[4]);
            cost.frames[kind] += 1.0;
            cost.packets +=
                if kind == Kind::Bulk as usize { frame.bytes().div_ceil(PACKET_BYTES) as f64 } else { 0.0 };
            let free_at = &mut self.free_at[host(rank)][0];
            let leaves_at = now.max(*free_at);
            *free_at = leaves_at + Duration::from_secs_f64(frame.bytes() as f64 / LINK_BYTES_PER_S);
            let receipt = urgency.receipt.filter(|_| self.gives_receipts);
            self.packets.push((leaves_at, [rank, to], Packet::Leaving(frame, receipt)));
        }
        arrived
    }

    /// Takes each packet whose time has come to its next stage.
    fn carry(&mut self) {
        let now = self.now;
        for (at, [from, to], packet) in Vec::from_iter(self.packets.extract_if(.., |(at, ..)| *at <= now)) {
            let next = match packet {
                Packet::Leaving(frame, receipt) => {
                    let free_at = &mut self.free_at[host(to)][1];
                    *free_at =
                        at.max(*free_at) + Duration::from_secs_f64(frame.bytes() as f64 / LINK_BYTES_PER_S);
                    Some((*free_at, Packet::Arriving(frame, receipt)))
                }
                Packet::Arriving(frame, receipt) => {
                    self.gateways[to.index()].inbox.push((from, frame));
                    receipt.map(|it| (self.free_at[host(to)][0], Packet::ReceiptLeaving(it)))
                }
                Packet::ReceiptLeaving(it) => {
                    Some((self.free_at[host(from)][1], Packet::ReceiptArriving(it)))
                }
                Packet::ReceiptArriving(it) => {
                    self.gateways[from.index()].receipts.push((to, it));
                    None
                }
            };
            self.packets.extend(next.map(|(at, packet)| (at, [from, to], packet)));
        }
    }

    /// One whose ranks have measured their own links.
    fn after_a_step() -> Rotation {
        let mut rotation = Rotation::new();
        rotation.step();
        rotation
    }
}

#[test]
fn a_long_message_on_a_cold_connection_costs_its_packets_and_one_acknowledgement_and_its_ask_and_go_none() {
    let cost = Rotation::after_a_step().step();
    let [control, bulk, acks, probes, _] = cost.frames;
    assert!(control == 2.0 && bulk > 2.0 && acks <= 1.02 && probes == 0.0, "{cost:?}");
    assert!(cost.packets < MESSAGE_BYTES.div_ceil(PACKET_BYTES) as f64 + 0.1, "{cost:?}");
    assert!(cost.floors[1] < 1.4, "{cost:?}");
}

#[test]
fn senders_go_on_to_the_next_peers_while_some_are_paused() {
    let mut rotation = Rotation::after_a_step();
    // They have just said "go".
    rotation.absence = |host, now| match (host % 8, now.as_millis()) {
        (0 | 1, 20..40) => Duration::from_secs(1),
        _ => busy(host, now),
    };
    let cost = rotation.step();
    assert!(cost.floors[0] < 1.0, "{cost:?}");
}

#[test]
fn long_messages_arrive_once_even_if_no_receipt_ever_comes() {
    Rotation { gives_receipts: false, ..Rotation::new() }.step();
}

#[test]
fn fragments_that_a_host_has_given_receipts_for_and_then_lost_are_sent_again() {
    let Rotation { mut channels, mut now, .. } = Rotation::after_a_step();
    let (sender, to, mut receipts) = (&mut channels[0], Rank(4), 0);
    sender.send(now, to, Lane::Bulk, vec![9; 2 * MESSAGE_BYTES].into());
    for _ in 0..400 {
        now += TICK;
        sender.tick(now);
        while let Some(Output::Send(_, _, urgency)) = sender.poll() {
            sender.take_receipt(to, urgency.receipt.unwrap());
            receipts += 1;
        }
    }
    assert!(receipts > 1 && sender.peers[&to].backlog.held.is_empty());
    sender.link_lost(now, to, false);
    let mut ranks = Ranks { now, got: vec![Vec::new(); channels.len()], channels };
    ranks.run(Duration::from_millis(100), |_, _| 1);
    assert_eq!((&ranks.got[to.index()][..], ranks.channels[0].traffic().resends), (&[9][..], receipts));
}

#[test]
fn an_unhurried_message_is_acknowledged_late_without_a_probe_unless_another_follows_it() {
    let ms = Duration::from_millis;
    for (lanes, is_prompt) in [(&[Lane::Unhurried][..], false), (&[Lane::Unhurried, Lane::Control], true)] {
        let (mut ranks, mut frames) = (Ranks::on(&[0, 1]), 0);
        lanes.iter().for_each(|&lane| ranks.channels[0].send(ranks.now, Rank(1), lane, vec![1].into()));
        assert_eq!(ranks.channels[0].unanswered_since(Rank(1)).is_some(), is_prompt);
        let counts = [100, 350, 2000].map(|time| {
            ranks.run(ms(time), |_, _| {
                frames += 1;
                1
            });
            assert_eq!(ranks.channels[0].health(ranks.now, Rank(1)), Health::Well);
            frames - lanes.len()
        });
        assert_eq!(counts, [usize::from(is_prompt), usize::from(is_prompt), 1]);
    }
}

#[test]
fn an_unhurried_message_that_is_lost_is_sent_again_and_a_peer_that_never_takes_it_is_suspected() {
    for (lost_for, got, suspects) in [(TIMEOUT / 100, 1, 0), (TIMEOUT * 2, 0, 1)] {
        let mut ranks = Ranks::on(&[0, 1]);
        ranks.channels[0].send(ranks.now, Rank(1), Lane::Unhurried, vec![1].into());
        ranks.run(lost_for.min(TIMEOUT * 111 / 100), |_, _| 0);
        ranks.run(TIMEOUT / 10 * got, |_, _| 1);
        assert_eq!((ranks.got[1].len(), ranks.channels[0].suspects().len()), (got as usize, suspects));
    }
}
