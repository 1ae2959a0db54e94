//! Ways that deliver late, or only short frames.

use super::*;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[test]
fn the_late_echo_of_a_trial_in_one_stall_does_not_win_in_the_next() {
    let (mut peer, timeouts, way) = (Peer::new(Incarnation(1)), Timeouts::new(TIMEOUT), Way::Detour(Rank(2)));
    let echo = |marks| Echo { way, marks, bytes: HEADER_BYTES, usual: Duration::ZERO };
    let earlier = [(); 2].map(|()| echo(peer.trial(ms(950), way, 0).0));
    let frame =
        Unacked { payload: Bytes::new(), sum: 0, paced: 0, has_more: false, timing: Timing::at(ms(1000)) };
    peer.push(ms(1000), Lane::Control, frame);
    for (at, echo) in [2500, 9000].into_iter().zip(&earlier) {
        peer.echoed(ms(at), echo, 0, &timeouts);
    }
    let ways = [9000, 9100].map(|at| {
        let marks = peer.trial(ms(at), way, 0).0;
        peer.echoed(ms(at + 1), &echo(marks), 0, &timeouts);
        peer.way
    });
    assert_eq!(ways, [Way::Usual, way]);
}

#[test]
fn an_echo_in_the_very_turn_in_which_a_stall_ends_does_not_win_in_the_next() {
    let (mut peer, timeouts, way) = (Peer::new(Incarnation(1)), Timeouts::new(TIMEOUT), Way::Detour(Rank(2)));
    let echo = |marks| Echo { way, marks, bytes: HEADER_BYTES, usual: Duration::ZERO };
    for _ in 0..2 {
        let timing = Timing::at(ms(1000));
        let frame = Unacked { payload: Bytes::new(), sum: 0, paced: 0, has_more: false, timing };
        peer.push(ms(1000), Lane::Control, frame);
    }
    let marks = peer.trial(ms(2500), way, 0).0;
    peer.echoed(ms(2600), &echo(marks), 0, &timeouts);
    peer.acknowledge(ms(2600), [1, 0], false, &timeouts);
    let ways = [9000, 9100].map(|at| {
        let marks = peer.trial(ms(at), way, 0).0;
        peer.echoed(ms(at + 1), &echo(marks), 0, &timeouts);
        peer.way
    });
    assert_eq!(ways, [Way::Usual, way]);
}

#[test]
fn a_rivals_trial_waits_four_of_its_round_trips_after_the_last_trial_and_the_first_waits_for_none() {
    let (timeouts, way) = (Timeouts::new(TIMEOUT), Way::Detour(Rank(2)));
    // A way that has stalled since 10 s asks a rival at 12 s. When does that get its trial?
    let trial_at = |has_tried: bool, round_trip: u64| {
        let (mut peer, timing) = (Peer::new(Incarnation(1)), Timing::at(ms(10_000)));
        let frame = Unacked { payload: Bytes::new(), sum: 0, paced: 0, has_more: false, timing };
        peer.push(ms(10_000), Lane::Control, frame);
        has_tried.then(|| peer.trial(ms(12_000), Way::Detour(Rank(3)), 0));
        let echo = Echo { way, marks: peer.marks(ms(12_000)), bytes: HEADER_BYTES, usual: Duration::ZERO };
        peer.echoed(ms(12_000 + round_trip), &echo, 0, &timeouts);
        peer.race.trial_at
    };
    let prompt = |round_trip: u64| Some(ms(12_000 + round_trip) + timeouts.probe / 2);
    assert_eq!([trial_at(true, 500), trial_at(true, 1000)], [Some(ms(14_000)), Some(ms(16_000))]);
    assert_eq!([trial_at(true, 1), trial_at(false, 1000)], [prompt(1), prompt(1000)]);
}

#[test]
fn a_peer_that_gets_only_short_frames_is_suspected_after_the_timeout_and_until_long_ones_pass() {
    for stops in [|(_, to)| to == 1, |(from, _): (u32, u32)| from == 0] {
        let mut ranks = Ranks::on(&[0, 1, 2]);
        ranks.channels[0].send(ranks.now, Rank(1), Lane::Control, vec![7; 5000].into());
        let suspects = [10_000, 1500, 20_000].map(|time| {
            ranks.run(ms(time), |link, frame| usize::from(!stops(link) || frame.bytes() <= 1500));
            ranks.channels[0].suspects().len()
        });
        assert_eq!(suspects, [0, 1, 1]);
        ranks.run(ms(2000), |_, _| 1);
        assert_eq!((&ranks.got[1][..], ranks.channels[0].suspects().len()), (&[7][..], 0));
    }
}

#[test]
fn a_way_that_drops_long_frames_is_left_for_one_that_does_not_and_not_taken_again() {
    for good in 2..6 {
        let mut ranks = Ranks::on(&[0, 1, 2, 3, 4, 5]);
        ranks.channels[0].send(ranks.now, Rank(1), Lane::Control, vec![7; 5000].into());
        for _ in 0..40 {
            ranks.channels[0].retry_direct(ranks.now);
            ranks.run(ms(750), |(from, to), frame| {
                usize::from(to != 1 || from == good || frame.bytes() <= 1500)
            });
        }
        assert_eq!(
            (&ranks.got[1][..], ranks.channels[0].peers[&Rank(1)].way),
            (&[7][..], Way::Detour(Rank(good)))
        );
    }
}

/// Rank 0 examines rank 1 for two timeouts. Each of the frames to that rank takes the next of `delays`, and keeps its order.
fn fails_exam(delays: &[u64]) -> bool {
    let (mut ranks, mut flight, mut delays) = (Ranks::on(&[0, 1]), VecDeque::new(), delays.iter().cycle());
    ranks.channels[0].examine(ranks.now, Rank(1));
    for _ in 0..2 * TIMEOUT.as_millis() / 5 {
        let now = ranks.now;
        ranks.run(ms(5), |(_, to), frame| {
            flight.extend((to == 1).then(|| (now + ms(*delays.next().unwrap()), frame.clone())));
            usize::from(to != 1)
        });
        while let Some((_, frame)) = flight.pop_front_if(|(at, _)| *at <= ranks.now) {
            ranks.channels[1].receive(ranks.now, Rank(0), frame);
        }
    }
    ranks.channels[0].health(ranks.now, Rank(1)) == Health::Silent
}

#[test]
fn an_exam_is_passed_on_any_steady_way_and_failed_on_one_that_mostly_backs_off() {
    assert_eq!(
        [&[0][..], &[600], &[3000], &[0, 0, 200], &[0, 3000, 3000, 3000]].map(fails_exam),
        [false, false, false, false, true]
    );
}

#[test]
fn a_link_whose_queue_fills_during_an_exam_passes_it() {
    let mut failed = Vec::new();
    for quick in 1..16 {
        // At once, or by so much more for each frame.
        for (full, step) in [700, 1000, 2000, 3000].into_iter().flat_map(|it| [(it, it), (it, 300), (it, 50)])
        {
            let filling = (1..500).map(|frame| full.min(frame * step));
            let delays = Vec::from_iter(std::iter::repeat_n(0, quick).chain(filling));
            failed.extend(fails_exam(&delays).then_some((quick, full, step)));
        }
    }
    assert_eq!(failed, []);
}

/// Rank 0 reaches rank 3 through rank 1, and the usual way back is through rank 2. A reader nudges its holder after 500 ms.
#[test]
fn a_reply_does_not_crawl_behind_the_nudges_of_a_reader_whose_relay_is_gone() {
    let mut ranks = Ranks::on(&[0, 0, 1, 1]);
    ranks.channels[3].send(ranks.now, Rank(0), Lane::Control, vec![0].into());
    ranks.channels[3].link_lost(ranks.now, Rank(2), true);
    ranks.run(ms(100), |(_, to), _| usize::from(to != 2));
    ranks.channels[0].reply(ranks.now, Rank(3), vec![7; 240_000].into());
    ranks.run(ms(400), |(_, to), _| usize::from(to != 2));
    assert_eq!(ranks.got[3], [7]);
}
