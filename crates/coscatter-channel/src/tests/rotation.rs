//! A large scatter's traffic on modelled links: each rank asks its peers in turn, and sends each one long message.

use super::*;
use coscatter_base::mix;

const PACKET_BYTES: usize = 59_948;
const TICK: Duration = Duration::from_micros(500);
const TURNS_AHEAD: usize = 4;
const ASK: &[u8] = b"ask";
const GO: &[u8] = b"go";

#[derive(Clone, Copy)]
struct Shape {
    hosts: usize,
    ranks: usize,
    link_bytes_per_s: f64,
    message_bytes: usize,
    in_a_row: usize,
    /// For how long a host does not run from a time on, if at all.
    absence: fn(usize, Time) -> Duration,
}

/// What a step has cost.
#[derive(Debug, Default)]
struct Cost {
    /// When the median rank had sent its last, and when all had arrived, over the time that the bytes need.
    floors: [f64; 2],
    /// For each message: the frames by kind, and the packets of its bulk.
    frames: [f64; 5],
    packets: f64,
    /// The longest wait for a link, out and in.
    queue_s: [f64; 2],
    over: [f64; 2],
}

impl Cost {
    fn note(&mut self, way: usize, wait: Duration, bytes: usize) {
        self.queue_s[way] += wait.as_secs_f64() * bytes as f64;
        self.over[way] += if wait.as_millis() > 80 { bytes as f64 } else { 0.0 };
    }
}

#[derive(Default)]
struct Gateway {
    unasked: VecDeque<Rank>,
    unanswered: usize,
    ready: VecDeque<Rank>,
    inbox: VecDeque<(Time, Rank, Frame)>,
    absent: [Time; 2],
}

struct Rotation {
    shape: Shape,
    now: Time,
    landing: Vec<(Time, u8, Rank, Rank, u32)>,
    channels: Vec<Channels>,
    gateways: Vec<Gateway>,
    /// By host: when its link is free, out and in, and the frames that wait to leave.
    free_at: Vec<[Time; 2]>,
    leaving: Vec<VecDeque<(Time, [Rank; 2], Frame)>>,
}

impl Rotation {
    fn new(shape: Shape) -> Rotation {
        let hosts = Vec::from_iter((0..shape.hosts * shape.ranks).map(|rank| (rank / shape.ranks) as u64));
        let mut channels = Ranks::on(&hosts).channels;
        channels.iter_mut().for_each(|it| it.set_packet_bytes(PACKET_BYTES));
        let gateways = hosts.iter().map(|_| Gateway::default()).collect();
        let (free_at, leaving) = (vec![[Time::ZERO; 2]; shape.hosts], vec![VecDeque::new(); shape.hosts]);
        Rotation { landing: Vec::new(), shape, now: Time::ZERO, channels, gateways, free_at, leaving }
    }

    fn step(&mut self) -> Cost {
        let Shape { hosts, ranks, message_bytes, in_a_row, link_bytes_per_s, .. } = self.shape;
        for (rank, gateway) in self.gateways.iter_mut().enumerate() {
            let aheads = (1..hosts).filter(|&ahead| ahead.min(hosts - ahead) % ranks == rank % ranks);
            gateway.unasked = aheads.map(|it| Rank(((rank + it * ranks) % (hosts * ranks)) as u32)).collect();
        }
        let (message, messages) = (Bytes::from(vec![7; message_bytes]), hosts * (hosts - 1) * in_a_row);
        let (mut cost, mut arrived, mut sent_at, began) = (Cost::default(), 0, vec![self.now; hosts * ranks], self.now);
        let floor = Duration::from_secs_f64((messages / hosts * message_bytes) as f64 / link_bytes_per_s);
        let mut ended = None;
        // The last acknowledgements count too.
        while ended.is_none_or(|at| self.now < at + Duration::from_secs(3)) {
            self.now += TICK;
            assert!(self.now < began + 60 * floor, "the step never ends");
            for (rank, sent_at) in sent_at.iter_mut().enumerate() {
                let bulk = cost.packets;
                arrived += self.turn(rank, &message, &mut cost);
                *sent_at = if cost.packets > bulk { self.now } else { *sent_at };
            }
            self.switch(&mut cost);
            ended = ended.or((arrived == messages).then_some(self.now));
        }
        sent_at.sort();
        [cost.queue_s, cost.over] = [cost.queue_s, cost.over].map(|it| it.map(|sum| sum / (messages * message_bytes) as f64));
        cost.floors = [sent_at[sent_at.len() / 2], ended.unwrap()].map(|at| (at - began).div_duration_f64(floor));
        (cost.frames, cost.packets) = (cost.frames.map(|it| it / messages as f64), cost.packets / messages as f64);
        cost
    }

    /// Gives the number of messages that have come.
    fn turn(&mut self, rank: usize, message: &Bytes, cost: &mut Cost) -> usize {
        let (now, host, mut arrived) = (self.now, rank / self.shape.ranks, 0);
        let (channels, gateway) = (&mut self.channels[rank], &mut self.gateways[rank]);
        if now < gateway.absent[1] {
            return 0;
        }
        channels.resume(now, gateway.absent[1] - gateway.absent[0]);
        gateway.absent = [now, now + (self.shape.absence)(host, now)];
        while let Some((_, from, frame)) = gateway.inbox.pop_front_if(|(at, ..)| *at <= now) {
            match channels.receive(now, from, frame) {
                Some((_, it)) if it == ASK => channels.send(now, from, Lane::Unhurried, GO.into()),
                Some((_, it)) if it == GO => {
                    gateway.unanswered -= 1;
                    gateway.ready.extend(std::iter::repeat_n(from, self.shape.in_a_row));
                }
                other => arrived += usize::from(other.is_some_and(|(_, it)| it.len() == message.len())),
            }
        }
        while channels.room_bytes() > 0
            && let Some(at) = gateway.ready.iter().position(|&to| knob("PEER", 1.0) == 0.0 || channels.has_room_for(to))
        {
            channels.send(now, gateway.ready.remove(at).unwrap(), Lane::Bulk, message.clone());
        }
        while gateway.unanswered + gateway.ready.len().div_ceil(self.shape.in_a_row) < TURNS_AHEAD
            && let Some(to) = gateway.unasked.pop_front()
        {
            gateway.unanswered += 1;
            channels.send(now, to, Lane::Unhurried, ASK.into());
        }
        channels.tick(now);
        while let Some(Output::Send(to, frame, _)) = channels.poll() {
            let kind = Header::of(&frame).unwrap().kind;
            cost.frames[kind as usize] += 1.0;
            cost.packets += if kind == Kind::Bulk { frame.bytes().div_ceil(PACKET_BYTES) as f64 } else { 0.0 };
            let begins_at = self.free_at[host][0].max(now);
            cost.note(0, begins_at - now, frame.bytes());
            self.free_at[host][0] = begins_at + Duration::from_secs_f64(frame.bytes() as f64 / self.shape.link_bytes_per_s);
            self.leaving[host].push_back((begins_at, [Rank(rank as u32), to], frame));
        }
        arrived
    }

    /// Puts the frames that begin to leave their hosts in the queues of their receivers.
    fn switch(&mut self, cost: &mut Cost) {
        self.landing.retain_mut(|(at, stage, from, to, number)| {
            if *at > self.now { return true; }
            *stage += 1;
            match *stage {
                1 => *at = self.free_at[to.index() / self.shape.ranks][0],
                2 => *at = self.now.max(self.free_at[from.index() / self.shape.ranks][1]) + Duration::from_millis(mix(at.as_micros() as u64) % (4 * self.shape.ranks as u64).min(16)),
                _ => self.channels[from.index()].take_receipt(*to, *number),
            }
            *stage < 3
        });
        for leaving in &mut self.leaving {
            while let Some((at, [from, to], frame)) = leaving.pop_front_if(|(at, ..)| *at <= self.now) {
                let free_at = &mut self.free_at[to.index() / self.shape.ranks][1];
                cost.note(1, free_at.saturating_sub(at), frame.bytes());
                *free_at = at.max(*free_at) + Duration::from_secs_f64(frame.bytes() as f64 / self.shape.link_bytes_per_s);
                let header = Header::of(&frame).unwrap();
                if header.kind == Kind::Bulk { self.landing.push((*free_at, 0, from, to, header.number)); }
                self.gateways[to.index()].inbox.push_back((*free_at, from, frame));
            }
        }
    }
}

/// Every host is often away for a few milliseconds, and now and then for longer.
fn busy(host: usize, now: Time) -> Duration {
    let draw = mix((host as u64) << 32 | now.as_micros() as u64);
    Duration::from_micros(match draw % 1000 { 0 => 60_000, 1..100 => draw >> 32 & 8191, _ => 0 })
}

#[test]
#[ignore]
fn explore() {
    let two = Shape { hosts: 161, ranks: 2, link_bytes_per_s: 31.25e6, message_bytes: 850_000, in_a_row: 1, absence: busy };
    let eight = Shape { hosts: 65, ranks: 8, link_bytes_per_s: 62.5e6, message_bytes: 1_000_000, in_a_row: 4, absence: busy };
    let starved = Shape { absence: |host, now| if host % 32 == 5 { Duration::from_millis(if now.as_millis() % 50 < 15 { 0 } else { 35 }) } else if host == 9 && now.as_millis() % 2500 < 100 { Duration::from_millis(500) } else { busy(host, now) }, ..two };
    let all = [two, eight, starved].map(|shape| std::thread::spawn(move || { let mut it = Rotation::new(shape); [it.step(), it.step()] }));
    for cost in all.into_iter().flat_map(|it| it.join().unwrap()) {
        println!("floors {:.3?} frames {:.2?} packets {:.1} queues {:.3?} over {:.2?}", cost.floors, cost.frames, cost.packets, cost.queue_s, cost.over);
    }
}
