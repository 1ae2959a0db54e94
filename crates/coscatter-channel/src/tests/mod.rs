//! Channels over links that a test can break. The simulator tries the same with a whole node on top.

mod fragments;
mod hedges;
mod pace;
mod queues;
mod rotation;
mod stalls;

use super::throttle::MAX_STRANGERS;
use super::*;
use coscatter_base::{Durability, HostName, JobConfig, MemberInfo, Policy};
use proptest::prelude::*;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(10);

/// The channels of a job, and all that each rank has been given.
struct Ranks {
    now: Time,
    channels: Vec<Channels>,
    got: Vec<Vec<u8>>,
}

impl Ranks {
    fn on(hosts: &[u64]) -> Ranks {
        let (size, durability, policy) = (hosts.len() as u32, Durability::Bare, Policy::Direct);
        let job_config = JobConfig { size, budget_bytes: 256 << 20, durability, keep: 2, policy };
        let member_info = |(rank, &machine)| MemberInfo {
            rank: Rank(rank),
            incarnation: Incarnation(1),
            address: ([127, 0, 0, 1], 1).into(),
            host: HostName { name: String::new(), machine, domain: None },
            networks: Vec::new(),
            store: 0,
            job_config,
        };
        let roster = Arc::new(Roster::new((0..).zip(hosts).map(member_info).collect()).unwrap());
        let open = |rank| {
            let mut channels = Channels::new(
                &Settings { rank, job_config, timeout: TIMEOUT, estimates: false, planted: None },
                Incarnation(1),
            );
            channels.set_roster(Time::ZERO, roster.clone());
            channels
        };
        let channels = roster.topology().ranks().map(open).collect();
        Ranks { now: Time::ZERO, channels, got: vec![Vec::new(); hosts.len()] }
    }

    fn send(&mut self, from: usize, to: u32, messages: std::ops::Range<u8>) {
        messages.for_each(|byte| self.channels[from].send(self.now, Rank(to), Lane::Bulk, vec![byte].into()));
    }

    /// Runs for a while. `link` says how many times a frame from one rank to another arrives.
    fn run(&mut self, time: Duration, mut link: impl FnMut((u32, u32), &mut Frame) -> usize) {
        for _ in 0..time.as_millis() / 5 {
            self.now += Duration::from_millis(5);
            for from in 0..self.channels.len() {
                self.channels[from].tick(self.now);
                while let Some(Output::Send(to, mut frame, _)) = self.channels[from].poll() {
                    frame.seal();
                    for _ in 0..link((from as u32, to.0), &mut frame) {
                        let message =
                            self.channels[to.index()].receive(self.now, Rank(from as u32), frame.clone());
                        self.got[to.index()].extend(message.map(|(_, bytes)| bytes[0]));
                    }
                }
            }
        }
    }
}

#[test]
fn lost_doubled_and_damaged_frames_arrive_once_and_in_order() {
    let (mut ranks, mut count) = (Ranks::on(&[0, 1]), 0);
    ranks.send(0, 1, 0..20);
    ranks.run(TIMEOUT, |_, frame| {
        count += 1;
        if count % 13 == 0 {
            frame.payload = vec![255; frame.payload.len()].into();
        }
        if count % 17 == 0 { 0 } else { 1 + count % 2 }
    });
    assert_eq!(ranks.got[1], (0..20).collect::<Vec<u8>>());
}

#[test]
fn nothing_is_sent_again_until_an_echo_shows_that_it_was_lost() {
    let mut ranks = Ranks::on(&[0, 1]);
    ranks.send(0, 1, 0..20);
    ranks.run(TIMEOUT / 2, |(from, _), _| usize::from(from == 0));
    ranks.run(TIMEOUT / 2, |_, _| 1);
    assert_eq!((ranks.got[1].len(), ranks.channels[0].traffic().resends), (20, 0));
}

#[test]
fn a_cut_in_one_direction_is_gone_round_through_a_third_host() {
    for cut in [(0, 1), (1, 0)] {
        let mut ranks = Ranks::on(&[0, 1, 2]);
        ranks.send(0, 1, 0..3);
        ranks.run(2 * TIMEOUT, |link, _| usize::from(link != cut));
        assert_eq!(ranks.got[1], [0, 1, 2]);
        assert_eq!(ranks.channels[0].health(ranks.now, Rank(1)), Health::Well);
    }
}

#[test]
fn a_peer_that_wakes_and_reads_a_detour_first_is_sent_nothing_again() {
    for asleep in (16..40).map(|tenths| Duration::from_millis(100 * tenths)) {
        let (mut ranks, mut unread) = (Ranks::on(&[0, 1, 2]), Vec::new());
        ranks.send(0, 1, 0..3);
        ranks.run(asleep, |(from, to), frame| {
            unread.extend((to == 1).then(|| (from, frame.clone())));
            usize::from(to != 1)
        });
        // The newest probe through the third host, and a little later all the rest.
        let newest = unread.remove(unread.iter().rposition(|&(from, _)| from == 2).unwrap());
        for frames in [vec![newest], unread] {
            for (from, frame) in frames {
                ranks.channels[1].receive(ranks.now, Rank(from), frame);
            }
            ranks.run(Duration::from_millis(20), |link, _| usize::from(link != (0, 1)));
        }
        ranks.run(TIMEOUT, |_, _| 1);
        let Traffic { resends, detours, .. } = ranks.channels[0].traffic();
        assert_eq!((resends, detours), (0, 0), "after {asleep:?}");
    }
}

#[test]
fn a_stuck_message_goes_another_way_within_2_s_however_slow_other_peers_are() {
    let ms = Duration::from_millis;
    for (hosts, late, bytes) in [(3, 0, 1), (3, 200, 1), (3, 1000, 50_000), (256, 0, 1), (256, 200, 50_000)] {
        let mut ranks = Ranks::on(&(0..hosts).collect::<Vec<_>>());
        ranks.send(0, 2, 0..1);
        ranks.now += ms(late);
        ranks.run(ms(100), |_, _| 1);
        ranks.channels[0].send(ranks.now, Rank(1), Lane::Control, vec![0; bytes].into());
        let arrived = [1500, 500].map(|time| {
            ranks.run(ms(time), |link, _| usize::from(link != (0, 1)));
            ranks.got[1].len()
        });
        assert_eq!(arrived, [0, 1], "on {hosts} hosts, after an answer that was {late} ms late");
    }
}

#[test]
fn a_detour_that_fails_is_left_promptly_however_slow_other_peers_are() {
    let mut ranks = Ranks::on(&[0, 1, 2, 3]);
    ranks.send(0, 2, 0..1);
    ranks.now += Duration::from_millis(200);
    ranks.send(0, 1, 0..1);
    ranks.run(TIMEOUT * 6 / 10, |link, _| usize::from(link != (0, 1)));
    let Way::Detour(pivot) = ranks.channels[0].peers[&Rank(1)].way else { panic!("no detour") };
    ranks.send(0, 1, 1..2);
    ranks.run(TIMEOUT / 4, |link, _| usize::from(link != (0, 1) && link.1 != pivot.0));
    assert_eq!(ranks.got[1], [0, 1]);
}

#[test]
fn a_cut_is_gone_round_whichever_other_rank_is_down() {
    for hosts in [&[0, 0, 1, 1, 2, 2][..], &[0, 0, 0, 1, 1, 2, 2, 2], &[0, 0, 1, 1, 2, 2, 3, 3, 4, 4]] {
        let on_host = |host| (0..hosts.len() as u32).filter(move |&rank| hosts[rank as usize] == host);
        let pairs = on_host(0).flat_map(|from| on_host(1).map(move |to| (from, to)));
        for ((from, to), down) in pairs.flat_map(|pair| (0..hosts.len() as u32).map(move |it| (pair, it))) {
            if down == from || down == to {
                continue;
            }
            let mut ranks = Ranks::on(hosts);
            ranks.send(from as usize, to, 0..3);
            let is_cut = |(one, other): (u32, u32)| hosts[one as usize] + hosts[other as usize] == 1;
            ranks.run(TIMEOUT / 2, |link, _| usize::from(!is_cut(link) && link.1 != down));
            assert_eq!(ranks.got[to as usize], [0, 1, 2], "{from} to {to} without {down}, on {hosts:?}");
        }
    }
}

#[test]
fn a_cut_is_gone_round_while_the_link_to_the_nearest_relay_is_stalled() {
    let mut ranks = Ranks::on(&[0, 0, 1, 1, 2, 2]);
    ranks.send(3, 1, 0..3);
    let is_stalled = |link| [(3, 5), (5, 3)].contains(&link);
    ranks.run(TIMEOUT / 3, |(from, to), _| {
        usize::from((from / 2, to / 2) != (0, 1) && !is_stalled((from, to)))
    });
    assert_eq!(
        (&ranks.got[1][..], ranks.channels[3].health(ranks.now, Rank(1))),
        (&[0, 1, 2][..], Health::Well)
    );
}

#[test]
fn every_rank_of_the_other_hosts_is_tried_as_the_relay_and_only_along_rails() {
    let hosts = [0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5];
    for relay in 4..12 {
        let mut ranks = Ranks::on(&hosts);
        ranks.send(0, 2, 0..3);
        ranks.run(TIMEOUT, |(from, to), _| {
            let ends = [from, to].map(|rank| hosts[rank as usize]);
            assert!(ends[0] == ends[1] || from % 2 == to % 2, "{from} dials {to}");
            usize::from(ends[0] + ends[1] != 1 && (to < 4 || to == relay))
        });
        assert_eq!(ranks.got[2], [0, 1, 2], "through {relay}");
    }
}

#[test]
fn rounds_that_commit_meanwhile_do_not_put_off_a_detour() {
    let mut ranks = Ranks::on(&[0, 1, 2]);
    ranks.send(0, 1, 0..3);
    for _ in 0..20 {
        ranks.channels[0].reprieve(ranks.now, ranks.now);
        ranks.run(TIMEOUT / 20, |link, _| usize::from(link != (0, 1)));
    }
    assert_eq!(ranks.got[1], [0, 1, 2]);
}

#[test]
fn a_relay_that_is_gone_is_gone_round_without_waiting() {
    let mut ranks = Ranks::on(&[0, 0, 1, 1]);
    ranks.send(0, 3, 0..3);
    ranks.channels[0].link_lost(Time::ZERO, Rank(1), true);
    ranks.run(Duration::from_millis(50), |(_, to), _| usize::from(to != 1));
    assert_eq!(ranks.got[3], [0, 1, 2]);
}

#[test]
fn a_silent_relay_is_gone_round_on_the_way_there_or_back() {
    for relay in [1, 2] {
        let mut ranks = Ranks::on(&[0, 0, 1, 1]);
        ranks.send(0, 3, 0..3);
        ranks.run(TIMEOUT / 3, |(_, to), _| usize::from(to != relay));
        assert_eq!(ranks.got[3], [0, 1, 2]);
        assert_eq!(ranks.channels[0].health(ranks.now, Rank(3)), Health::Well);
    }
}

#[test]
fn a_slow_peer_behind_relays_that_answer_gets_no_link_off_the_rails() {
    let mut ranks = Ranks::on(&[0, 0, 1, 1, 2, 2]);
    ranks.send(0, 3, 0..3);
    ranks.run(TIMEOUT / 2, |link, _| {
        assert_ne!(link, (0, 3));
        usize::from(link.1 != 3)
    });
    ranks.run(TIMEOUT / 10, |_, _| 1);
    assert_eq!(ranks.got[3], [0, 1, 2]);
}

#[test]
fn new_links_are_asked_for_a_few_at_a_time_and_dead_peers_give_up_their_places() {
    let (mut ranks, mut next) = (Ranks::on(&(0..100).collect::<Vec<_>>()), 1);
    let mut fill = |ranks: &mut Ranks| {
        let first = next;
        while ranks.channels[0].room_bytes() > 0 && next < 100 {
            ranks.send(0, next, 0..1);
            next += 1;
        }
        (next - first) as usize
    };
    assert_eq!(fill(&mut ranks), MAX_STRANGERS);
    ranks.run(Duration::from_millis(5), |_, _| 1);
    assert_eq!(fill(&mut ranks), MAX_STRANGERS);
    ranks.run(TIMEOUT / 2, |_, _| 0);
    assert_eq!(fill(&mut ranks), 0);
    ranks.run(TIMEOUT, |_, _| 0);
    assert_eq!(fill(&mut ranks), MAX_STRANGERS);
}

#[test]
fn a_peer_is_suspected_only_after_the_timeout_and_until_it_answers() {
    let mut ranks = Ranks::on(&[0, 1]);
    ranks.send(0, 1, 0..1);
    ranks.run(TIMEOUT, |_, _| 0);
    assert!(ranks.channels[0].suspects().is_empty());
    ranks.run(TIMEOUT / 10, |_, _| 0);
    assert_eq!(ranks.channels[0].suspects(), &BTreeSet::from([Rank(1)]));
    ranks.run(TIMEOUT / 10, |_, _| 1);
    assert!(ranks.channels[0].suspects().is_empty());
}

#[test]
fn frames_from_or_for_an_older_incarnation_are_dropped() {
    for restarted in [0, 1] {
        let mut ranks = Ranks::on(&[0, 1]);
        let mut member_infos = ranks.channels[1].roster().unwrap().member_infos().to_vec();
        member_infos[restarted].incarnation = Incarnation(2);
        ranks.channels[1].me.1 = member_infos[1].incarnation;
        ranks.channels[1].set_roster(Time::ZERO, Arc::new(Roster::new(member_infos).unwrap()));
        ranks.send(0, 1, 0..3);
        ranks.run(TIMEOUT, |_, _| 1);
        assert_eq!(ranks.got[1], []);
        assert!(!ranks.channels[1].is_jammed());
    }
}

#[test]
fn a_channel_that_a_greater_name_has_taken_without_a_membership_check_is_jammed() {
    let mut ranks = Ranks::on(&[0, 1]);
    ranks.channels[1].peers.insert(Rank(0), Peer::new(Incarnation(2)));
    ranks.send(0, 1, 0..3);
    ranks.run(TIMEOUT, |_, _| 1);
    assert!(ranks.channels[1].is_jammed());
}

#[test]
fn such_a_channel_is_found_jammed_even_if_the_member_has_nothing_to_say() {
    let mut ranks = Ranks::on(&[0, 1]);
    ranks.channels[1].peers.insert(Rank(0), Peer::new(Incarnation(2)));
    ranks.send(1, 0, 0..3);
    ranks.run(TIMEOUT, |_, _| 1);
    assert_eq!(
        (ranks.channels[1].is_jammed(), ranks.channels[0].is_jammed(), ranks.got[0].len()),
        (true, false, 0)
    );
}

fn any_frame() -> impl Strategy<Value = Frame> {
    let kind = prop::sample::select(vec![Kind::Control, Kind::Bulk, Kind::Ack, Kind::Probe, Kind::Echo]);
    let number = || prop_oneof![4 => 0..5u32, 1 => u32::MAX - 2.., 1 => any::<u32>()];
    let end = || (number().prop_map(Rank), prop_oneof![4 => Just(1), 1 => 0..3u64].prop_map(Incarnation));
    let route = (end(), end(), prop_oneof![Just(Way::Usual), number().prop_map(Way::of)], any::<u8>());
    let contents = (kind, [number(), number(), number()], prop::collection::vec(0..4u8, 0..5));
    (route, contents).prop_map(|((from, to, way, hops), (kind, [number, acks @ ..], payload))| {
        let payload_sum = checksum(&payload);
        Header {
            kind,
            hops,
            eager: hops % 2 == 0,
            is_unhurried: hops % 11 == 0,
            has_more: hops % 3 == 0,
            wait: Wait { least: Duration::from_millis(u64::from(hops).pow(2)), is_vague: hops % 7 == 0 },
            inflow_per_s: u64::from(number),
            is_crowded: hops % 5 == 0,
            clock_us: !number,
            from,
            to,
            way,
            number,
            acks,
            payload_sum,
        }
        .frame(payload.into())
    })
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::with_cases(2000) })]

    #[test]
    fn any_flipped_bit_of_a_frame_is_noticed(frame in any_frame(), bit: prop::sample::Index) {
        prop_assert!(Header::of(&frame).is_ok());
        let (mut bytes, bit) = ([&frame.header[..], &frame.payload].concat(), bit.index(8 * frame.bytes()));
        bytes[bit / 8] ^= 1 << (bit % 8);
        let (header, payload) = bytes.split_first_chunk().unwrap();
        let damaged = Frame::new(*header, Bytes::copy_from_slice(payload));
        prop_assert!(Header::of(&damaged).is_err());
    }

    #[test]
    fn no_frames_with_good_checksums_cause_a_panic(
        frames in prop::collection::vec((0..5u32, any_frame()), 1..40),
    ) {
        let mut ranks = Ranks::on(&[0, 0, 1, 2]);
        (1..4).for_each(|to| ranks.send(0, to, 0..3));
        for (neighbour, frame) in frames {
            ranks.now += Duration::from_millis(100);
            ranks.channels[0].receive(ranks.now, Rank(neighbour), frame);
            ranks.channels[0].tick(ranks.now);
        }
    }
}

#[test]
fn replies_go_a_few_at_a_time_and_pass_a_reader_that_is_dead() {
    let mut ranks = Ranks::on(&[0, 1, 2]);
    for byte in 0..40 {
        let to = if byte < 2 { 1 } else { 2 };
        ranks.channels[0].reply(Time::ZERO, Rank(to), vec![byte; 10_000].into());
    }
    ranks.run(Duration::from_millis(200), |(_, to), _| usize::from(to != 1));
    assert!(ranks.channels[0].traffic().sent_bytes < 30_000);
    ranks.run(Duration::from_millis(300), |(_, to), _| usize::from(to != 1));
    assert_eq!(ranks.got[2], (2..40).collect::<Vec<u8>>());
}

#[test]
fn a_reply_behind_many_to_dead_readers_does_not_wait_for_each_of_them() {
    let mut ranks = Ranks::on(&[0, 1, 2]);
    for to in [1; 100].into_iter().chain([2]) {
        ranks.channels[0].reply(Time::ZERO, Rank(to), vec![7; 100_000].into());
    }
    ranks.run(TIMEOUT / 4, |(_, to), _| usize::from(to != 1));
    assert_eq!(ranks.got[2], [7]);
}

#[test]
fn the_hosts_of_a_large_job_leave_a_slow_rank_alone_for_a_while_and_still_make_up_for_a_loss() {
    for (hosts, probes) in [(8, 4 * 7), (256, 0)] {
        let (mut ranks, mut frames) = (Ranks::on(&(0..hosts).collect::<Vec<_>>()), 0);
        (1..hosts).for_each(|from| ranks.send(from as usize, 0, 0..1));
        ranks.run(Duration::from_millis(1400), |_, _| {
            frames += 1;
            0
        });
        assert_eq!(frames, hosts - 1 + probes);
        ranks.run(Duration::from_millis(200), |_, _| 1);
        assert_eq!(ranks.got[0].len() as u64, hosts - 1);
    }
}

#[test]
fn a_link_that_stays_down_while_others_come_back_one_by_one_gets_its_rank_suspected() {
    let (mut ranks, ms) = (Ranks::on(&[0, 1, 2, 3]), Duration::from_millis);
    (1..4).for_each(|to| ranks.send(0, to, 0..1));
    ranks.run(TIMEOUT + ms(100), |_, _| 0);
    ranks.channels[1].send(ranks.now, Rank(0), Lane::Control, vec![0].into());
    ranks.channels[0].link_lost(ranks.now, Rank(1), false);
    ranks.run(ms(550), |(from, to), _| usize::from(from.max(to) < 2));
    ranks.channels[0].link_lost(ranks.now, Rank(2), false);
    ranks.run(ms(650), |(from, to), _| usize::from(from.max(to) < 3));
    assert_eq!(Vec::from_iter(ranks.channels[0].suspects()), [&Rank(3)]);
}

#[test]
fn a_link_that_comes_back_does_not_take_back_the_verdict_on_another() {
    let (mut ranks, ms) = (Ranks::on(&[0, 1, 2]), Duration::from_millis);
    ranks.send(0, 1, 0..1);
    ranks.run(ms(2000), |_, _| 0);
    ranks.send(0, 2, 0..1);
    ranks.run(TIMEOUT - ms(1450), |_, _| 0);
    assert_eq!(Vec::from_iter(ranks.channels[0].suspects()), [&Rank(1)]);
    ranks.channels[0].link_lost(ranks.now, Rank(2), false);
    ranks.run(ms(200), |(from, to), _| usize::from(from != 1 && to != 1));
    let health = [1, 2].map(|rank| ranks.channels[0].health(ranks.now, Rank(rank)));
    assert_eq!(health, [Health::Silent, Health::Well]);
    // A frame that acknowledges nothing does not show that ours arrive.
    ranks.send(1, 0, 0..1);
    ranks.run(ms(50), |(_, to), _| usize::from(to != 1));
    assert_eq!((ranks.got[0].len(), Vec::from_iter(ranks.channels[0].suspects())), (1, vec![&Rank(1)]));
}

#[test]
fn a_pool_is_that_of_the_incarnation_on_the_roster_and_is_dropped_with_it() {
    let (mut ranks, region) = (Ranks::on(&[0, 0]), || Arc::new(Region::anonymous(1).unwrap()));
    let held = |ranks: &Ranks| ranks.channels[0].pool(Rank(1)).map(Arc::as_ptr);
    let (old, new) = (region(), region());
    ranks.channels[0].link_opened(Rank(1), old.clone());
    ranks.send(1, 0, 0..1);
    ranks.run(TIMEOUT / 10, |_, _| 1);
    // Its successor's link must not pass for the pool that its messages speak of.
    ranks.channels[0].link_lost(ranks.now, Rank(1), false);
    ranks.channels[0].link_opened(Rank(1), new.clone());
    assert_eq!(held(&ranks), Some(Arc::as_ptr(&old)));

    let mut member_infos = ranks.channels[0].roster().unwrap().member_infos().to_vec();
    member_infos[1].incarnation = Incarnation(2);
    let (job_config, roster) = (member_infos[1].job_config, Arc::new(Roster::new(member_infos).unwrap()));
    let settings = Settings { rank: Rank(1), job_config, timeout: TIMEOUT, estimates: false, planted: None };
    ranks.channels[1].rename(&settings, Incarnation(2));
    ranks.channels[1].set_roster(ranks.now, roster.clone());
    ranks.send(1, 0, 1..2);
    ranks.run(TIMEOUT / 10, |_, _| 1);
    assert_eq!((held(&ranks), Arc::strong_count(&old)), (None, 1));
    ranks.channels[0].set_roster(ranks.now, roster);
    assert_eq!(held(&ranks), Some(Arc::as_ptr(&new)));
}
