//! Links between honest ranks.

use super::*;
use crate::transport::link::NAME_LEASE;
use std::net::TcpListener;

#[test]
fn frames_of_every_size_arrive_whole_and_in_order_both_ways() {
    for hosts in BOTH_WAYS {
        let mut peers = job(&hosts);
        for number in 0..2000 {
            let bits = if number % 200 == 7 { 21 } else { mix(number.into()) % 17 };
            let frame = frame(number, mix(!u64::from(number)) as usize % (1 << bits));
            peers[0].send(1, frame.clone(), ORDINARY);
            peers[1].send(0, frame, ORDINARY);
        }
        run(&mut peers, |peers| peers.iter().all(|peer| peer.frames.len() == 2000));
        for peer in &peers {
            assert_eq!((peer.numbers(), &peer.losses), ((0..2000).collect(), &vec![]));
        }
    }
}

#[test]
fn ranks_of_one_host_need_no_system_call_for_a_frame_to_be_seen() {
    for (hosts, seen) in BOTH_WAYS.into_iter().zip([0, 1]) {
        let mut peers = linked(hosts);
        settle(&mut peers);
        peers[0].send(1, frame(1, 10), ORDINARY);
        peers[0].turn(Duration::ZERO);
        let (Peer { net, member_infos, .. }, mut events) = (&mut peers[1], Vec::new());
        net.links.read(member_infos, &mut events); // Without asking the poll.
        assert_eq!(events.len(), seen);
    }
}

#[test]
fn an_urgent_frame_overtakes_all_but_the_frame_that_is_being_written() {
    for hosts in BOTH_WAYS {
        let mut peers = linked(hosts);
        peers[0].send(1, frame(1, 16 << 20), ORDINARY);
        peers[0].send(1, frame(2, 100), ORDINARY);
        peers[0].turn(Duration::ZERO);
        peers[0].send(1, frame(3, 100), URGENT);
        peers[0].send(1, frame(4, 0), URGENT);
        run(&mut peers, |peers| peers[1].frames.len() == 4);
        assert_eq!(peers[1].numbers(), [1, 3, 4, 2]);
    }
}

#[test]
fn expendable_frames_are_dropped_only_while_too_many_wait_on_all_links() {
    let mut peers = job(&["a", "b", "a"]);
    let length = peers[0].member_info.job_config.relay_bytes() / 4 - HEADER_BYTES;
    for round in 1..=2 {
        for number in 0..10 {
            peers[0].send(1 + number % 2, frame(number, length), EXPENDABLE);
        }
        peers[0].send(1, frame(10, length), ORDINARY);
        peers[0].send(2, frame(11, length), ORDINARY);
        run(&mut peers, |peers| peers[1..].iter().all(|peer| peer.frames.len() >= 3 * round));
        assert_eq!(peers[1].numbers(), [0, 2, 10].repeat(round));
        assert_eq!(peers[2].numbers(), [1, 3, 11].repeat(round));
    }
}

#[test]
fn a_stalled_link_does_not_keep_probes_from_other_links() {
    let mut peers = job(&["a", "b", "c"]);
    let length = peers[0].member_info.job_config.relay_bytes() - HEADER_BYTES;
    peers[0].send(2, frame(0, length), EXPENDABLE);
    peers[0].send(1, frame(1, 0), EXPENDABLE);
    run(&mut peers[..2], |peers| peers[1].numbers() == [1]);
}

#[test]
fn crossed_dials_lose_nothing_in_any_order_of_turns() {
    for seed in 0..600 {
        let mut peers = job(&BOTH_WAYS[seed as usize % 2]);
        let starts = [0, 1].map(|rank| mix(seed << 8 | (100 + rank)) % 6);
        for step in 0..16 {
            for rank in (0..2).filter(|&rank| step >= starts[rank]) {
                peers[rank].send(1 - rank as u32, frame(step as u32, 9), ORDINARY);
            }
            peers[mix(seed << 8 | step) as usize % 2].turn(Duration::ZERO);
        }
        let sent = starts.map(|start| (start as u32..16).collect::<Vec<_>>());
        run(&mut peers, |peers| {
            assert!(peers.iter().all(|peer| peer.losses.is_empty()), "seed {seed}");
            peers[0].numbers() == sent[1] && peers[1].numbers() == sent[0]
        });
    }
}

#[test]
fn the_lower_ranks_dial_wins_and_the_higher_keeps_its_frames_if_that_fails() {
    for (slow, other) in [(0, 1), (1, 0)] {
        // The dial of `slow` hangs, as if its verdict were still on the way.
        let (mut peers, mute) = (job(&["a", "b"]), TcpListener::bind("127.0.0.1:0").unwrap());
        let member_info =
            MemberInfo { address: mute.local_addr().unwrap(), ..peers[other].member_info.clone() };
        peers[slow].learn(&member_info);
        peers[slow].send(other as u32, frame(1, 0), ORDINARY);
        peers[other].send(slow as u32, frame(2, 0), ORDINARY);
        if slow == 0 {
            settle(&mut peers);
            assert_eq!(peers[0].frames, []);
            drop(mute);
        }
        run(&mut peers, |peers| peers[slow].numbers() == [2] && peers[other].frames.len() == slow);
        assert_eq!((peers[0].losses.len(), peers[1].losses.len()), (1 - slow, 0));
    }
}

#[test]
fn many_ranks_that_all_dial_at_once_each_hear_from_all() {
    let mut peers = job(&["a", "b", "c"].repeat(4));
    for (peer, to) in (0..12).flat_map(|peer| (0..12).map(move |to| (peer, to))) {
        peers[peer].send(to, frame(to, 5000), ORDINARY);
    }
    run(&mut peers, |peers| peers.iter().all(|peer| peer.frames.len() == 11));
    settle(&mut peers);
    for (rank, peer) in (0..).zip(&mut peers) {
        peer.frames.sort();
        assert_eq!(
            peer.frames,
            (0..12).filter(|&from| from != rank).map(|from| (from, rank)).collect::<Vec<_>>()
        );
        assert_eq!((peer.losses.len(), peer.net.acceptor.visitors()), (0, (0, 0)));
    }
}

#[test]
fn a_turn_is_bounded_and_every_link_gets_its_turn() {
    let mut peers = job(&["a"; 48]);
    peers.iter_mut().for_each(|peer| peer.net.context.job_config.budget_bytes = 21 << 20); // Rings of 128 KiB.
    for to in 1..48 {
        peers[0].send(to, frame(0, 0), ORDINARY);
    }
    run(&mut peers, |peers| peers[1..].iter().all(|peer| peer.frames.len() == 1));
    let mut heard = Vec::new();
    for _ in 0..2 {
        for peer in &mut peers[1..] {
            // This fills a ring, and all rings together hold more than one turn's worth.
            (0..8).for_each(|_| peer.send(0, frame(1, (16 << 10) - HEADER_BYTES), ORDINARY));
            peer.turn(Duration::ZERO);
        }
        peers[0].turn(Duration::ZERO);
        heard.push(
            peers[0].frames.iter().map(|frame| frame.0).collect::<std::collections::BTreeSet<_>>().len(),
        );
    }
    assert_eq!(heard, [32, 47]);
}

#[test]
fn a_death_is_told_once_after_the_last_frames_and_the_next_dial_is_refused() {
    for hosts in BOTH_WAYS {
        let mut peers = linked(hosts);
        peers[1].send(0, frame(1, 100), ORDINARY);
        peers[1].turn(Duration::ZERO);
        peers.pop();
        peers[0].send(1, frame(2, 100), ORDINARY);
        run(&mut peers, |peers| !peers[0].losses.is_empty());
        settle(&mut peers);
        assert_eq!((peers[0].numbers(), &peers[0].losses), (vec![1], &vec![(1, false)]));
        peers[0].send(1, frame(3, 0), ORDINARY);
        run(&mut peers, |peers| peers[0].losses.len() == 2);
        assert_eq!(peers[0].losses[1], (1, true));
        assert_eq!(peers[0].deaths == [1], hosts[0] == hosts[1], "only its own host can be certain");
    }
}

#[test]
fn answering_every_loss_with_a_frame_does_not_spin() {
    let mut peers = job(&["a", "b"]);
    peers.pop();
    let (start, mut turns) = (Instant::now(), 0);
    while peers[0].losses.len() < 5 {
        peers[0].send(1, frame(0, 0), ORDINARY);
        peers[0].turn(PATIENCE);
        turns += 1;
    }
    assert!(turns <= 20 && start.elapsed() >= Duration::from_millis(190), "{turns} turns");
}

#[test]
fn a_disconnect_drops_the_queue_and_is_told_only_to_the_other_side() {
    for hosts in BOTH_WAYS {
        let mut peers = linked(hosts);
        peers[0].send(1, frame(1, 0), ORDINARY);
        peers[0].net.disconnect(Rank(1));
        peers[0].send(1, frame(2, 0), ORDINARY);
        run(&mut peers, |peers| !peers[1].frames.is_empty());
        assert_eq!((peers[1].numbers(), &peers[1].losses), (vec![2], &vec![(0, false)]));
        assert_eq!(peers[0].losses, []);
    }
}

#[test]
fn a_new_connection_replaces_one_that_still_seems_open() {
    for (hosts, twin) in BOTH_WAYS.into_iter().flat_map(|hosts| [(hosts, 0), (hosts, 1)]) {
        // A twin of the same incarnation stands for a peer whose end of the link vanished without a word.
        let (mut peers, other) = (linked(hosts), 1 - twin as usize);
        peers.push(Peer::new(config(twin, hosts[twin as usize]), 10));
        let member_info = peers[other].member_info.clone();
        peers[2].learn(&member_info);
        peers[2].send(other as u32, frame(5, 0), ORDINARY);
        run(&mut peers, |peers| !peers[other].frames.is_empty());
        assert_eq!(peers[other].losses, [(twin, false)]);
    }
}

#[test]
fn an_unknown_rank_is_let_in_and_answered_but_an_older_incarnation_is_not() {
    for hosts in BOTH_WAYS {
        let mut peers = job(&hosts[..1]);
        let member_info = peers[0].member_info.clone();
        peers[0].send(1, frame(0, 0), ORDINARY); // Neither a member info nor a link: dropped.
        for incarnation in [20, 19, 19] {
            let mut peer = Peer::new(config(1, hosts[1]), incarnation);
            peer.learn(&member_info);
            peer.send(0, frame(incarnation as u32, 0), ORDINARY);
            peers.push(peer);
        }
        run(&mut peers[..2], |peers| peers[0].numbers() == [20]);
        peers[0].send(1, frame(1, 0), ORDINARY);
        run(&mut peers[..3], |peers| peers[1].numbers() == [1] && peers[2].losses == [(0, false)]);

        // Now it is the member info that is newer, with no link open.
        let newer = peers[1].member_info.clone();
        peers[0].learn(&newer);
        peers[0].net.disconnect(Rank(1));
        run(&mut peers, |peers| peers[3].losses == [(0, false)]);
        assert_eq!((peers[0].numbers(), &peers[0].losses), (vec![20], &vec![]));
    }
}

#[test]
fn an_idle_link_that_no_member_info_confirms_gives_way_to_a_lesser_name_in_time() {
    let mut peers = job(&["a"]);
    let member_info = peers[0].member_info.clone();
    for incarnation in [20, 19] {
        peers.push(Peer::new(config(1, "b"), incarnation));
        peers.last_mut().unwrap().learn(&member_info);
    }
    peers[1].send(0, frame(20, 0), ORDINARY);
    run(&mut peers, |peers| peers[0].numbers() == [20]);
    std::thread::sleep(NAME_LEASE);
    peers[2].send(0, frame(19, 0), ORDINARY);
    run(&mut peers, |peers| peers[0].numbers() == [20, 19] || !peers[2].losses.is_empty());
    peers[0].send(1, frame(1, 0), ORDINARY);
    run(&mut peers, |peers| peers[1].frames.len() + peers[2].frames.len() == 1);
    assert_eq!((peers[2].numbers(), &peers[0].losses), (vec![1], &vec![(1, false)]));
}

#[test]
fn another_rank_or_incarnation_at_the_address_is_a_refusal() {
    for hosts in BOTH_WAYS {
        let mut peers = job(&hosts);
        let true_member_info = peers[1].member_info.clone();
        peers[0].learn(&MemberInfo { rank: Rank(2), ..true_member_info.clone() });
        peers[0].learn(&MemberInfo { incarnation: Incarnation(9), ..true_member_info });
        peers[0].send(1, frame(0, 0), ORDINARY);
        peers[0].send(2, frame(0, 0), ORDINARY);
        run(&mut peers, |peers| peers[0].losses.len() == 2);
        peers[0].losses.sort();
        assert_eq!((&peers[0].losses, peers[1].frames.len()), (&vec![(1, true), (2, true)], 0));
        assert!(peers[0].deaths.is_empty(), "a living process may have taken a new name");
    }
}

#[test]
fn the_refusal_of_an_old_incarnation_is_not_laid_on_the_new_one() {
    let mut peers = job(&["a", "b"]);
    let true_member_info = peers[1].member_info.clone();
    peers[0].learn(&MemberInfo { incarnation: Incarnation(9), ..true_member_info.clone() });
    peers[0].send(1, frame(0, 0), ORDINARY);
    peers[0].turn(Duration::ZERO);
    peers[0].learn(&true_member_info);
    run(&mut peers, |peers| !peers[0].losses.is_empty());
    assert_eq!(peers[0].losses, [(1, false)]);
}

#[test]
fn a_damaged_header_closes_the_link() {
    for hosts in BOTH_WAYS {
        let mut peers = linked(hosts);
        let mut damaged = frame(2, 10);
        damaged.header[20] ^= 1;
        for frame in [frame(1, 10), damaged, frame(3, 10)] {
            peers[0].send(1, frame, ORDINARY);
        }
        run(&mut peers, |peers| peers[0].losses == [(1, false)] && peers[1].losses == [(0, false)]);
        assert_eq!(peers[1].numbers(), [1]);
    }
}

#[test]
fn a_peer_that_never_answers_is_given_up_but_not_called_refused() {
    let (mut peers, mute) = (job(&["a", "b"]), TcpListener::bind("127.0.0.1:0").unwrap());
    let member_info = MemberInfo { address: mute.local_addr().unwrap(), ..peers[1].member_info.clone() };
    peers[0].learn(&member_info);
    peers[0].send(1, frame(0, 0), ORDINARY);
    run(&mut peers[..1], |peers| !peers[0].losses.is_empty());
    assert_eq!(peers[0].losses, [(1, false)]);
}

#[test]
fn sleepers_are_woken_for_frames_and_for_room() {
    for hosts in BOTH_WAYS {
        let start = Instant::now();
        std::thread::scope(|scope| {
            for (rank, mut peer) in (0..).zip(job(&hosts)) {
                scope.spawn(move || {
                    for number in 0..3000 {
                        peer.send(
                            1 - rank,
                            frame(number, if number % 100 == 0 { 1 << 20 } else { 8 }),
                            ORDINARY,
                        );
                        while peer.frames.len() <= number as usize {
                            peer.turn(PATIENCE);
                            assert!(start.elapsed() < PATIENCE, "a wake-up was lost");
                        }
                    }
                    peer.net.drain(&peer.member_infos, PATIENCE);
                });
            }
        });
    }
}

#[test]
fn a_drain_gets_everything_out_even_with_unread_frames_coming_in() {
    for hosts in BOTH_WAYS {
        let mut peers = job(&hosts);
        let mut leaver = peers.pop().unwrap();
        (0..100).for_each(|number| leaver.send(0, frame(number, 100_000), ORDINARY));
        let leaving = std::thread::spawn(move || leaver.net.drain(&leaver.member_infos, PATIENCE));
        while peers[0].losses.is_empty() {
            peers[0].send(1, frame(0, 1000), ORDINARY);
            peers[0].turn(Duration::from_millis(1));
        }
        leaving.join().unwrap();
        assert_eq!(peers[0].numbers(), (0..100).collect::<Vec<_>>());
    }
}

#[test]
fn a_drain_gives_up_on_a_peer_that_does_not_read() {
    let mut peers = linked(["a", "a"]);
    peers[0].send(1, frame(1, 1 << 20), ORDINARY);
    let Peer { net, member_infos, .. } = &mut peers[0];
    net.drain(member_infos, Duration::from_millis(20));
    run(&mut peers, |peers| peers[1].losses == [(0, false)]);
    assert_eq!(peers[1].frames, []);
}

#[test]
fn a_connection_is_given_up_if_its_bytes_stand_still_but_not_if_they_move_or_have_arrived() {
    let mut peers = linked(["a", "b"]);
    let mut now = Instant::now();
    let mut audit = |peers: &mut [Peer]| {
        now += crate::transport::socket::USUAL_TIMEOUT / 2;
        peers[0].net.links.audit(now);
        peers[0].turn(Duration::ZERO);
    };
    for number in 0..3 {
        peers[0].send(1, frame(number, 1 << 20), ORDINARY);
        run(&mut peers, |peers| peers[1].frames.len() > number as usize);
        settle(&mut peers);
        audit(&mut peers);
    }
    (0..3).for_each(|_| audit(&mut peers));
    assert_eq!(peers[0].losses, []);

    // Rank 1 reads no more. The audits' clock runs fast, so they come long before the kernel's own limit.
    peers[0].send(1, frame(3, 16 << 20), ORDINARY);
    for _ in 0..20 {
        peers[0].turn(Duration::from_millis(5));
        audit(&mut peers);
    }
    assert_eq!(peers[0].losses, [(1, false)]);
    peers[0].send(1, frame(4, 10), ORDINARY);
    run(&mut peers, |peers| peers[1].numbers().contains(&4));
}

#[test]
fn links_off_the_rails_make_room_for_each_other_whoever_dials_and_those_on_them_stay() {
    let mut peers = job(&["a", "b", "c", "d", "e", "f"]);
    peers[0].net.links.set_rails(vec![Rank(1)], 2);
    for rank in 1..6 {
        peers[rank].send(0, frame(rank as u32, 0), ORDINARY);
        run(&mut peers, |peers| peers[0].frames.len() == rank);
    }
    run(&mut peers, |peers| peers[2..4].iter().all(|peer| peer.losses == [(0, false)]));
    // A link that is in use outlasts a newer one that is not.
    for to in [4, 2] {
        peers[0].send(to, frame(0, 0), ORDINARY);
        run(&mut peers, |peers| peers[to as usize].frames.len() == 1);
    }
    assert_eq!(peers[0].losses, [(2, false), (3, false), (5, false)]);
}

#[test]
fn a_longer_timeout_gives_a_connection_whose_bytes_stand_still_longer() {
    let timeout = Duration::from_secs(100);
    let patient = Peer::new(NetConfig { timeout, ..config(0, "a") }, 10);
    let mut peers = [patient, Peer::new(config(1, "b"), 10)];
    let other = peers[1].member_info.clone();
    peers[0].learn(&other);
    peers[0].send(1, frame(0, 0), ORDINARY);
    run(&mut peers, |peers| !peers[1].frames.is_empty());
    peers[0].send(1, frame(1, 12 << 20), ORDINARY);
    let began = Instant::now();
    let lost_after = (1..100).find(|&seconds| {
        peers[0].net.links.audit(began + Duration::from_secs(seconds));
        peers[0].turn(Duration::from_millis(1));
        !peers[0].losses.is_empty()
    });
    assert!(lost_after.is_none_or(|seconds| seconds >= 50), "{lost_after:?}");
}
