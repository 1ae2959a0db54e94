//! A connection backs off for seconds and loses nothing, so nothing should be sent again.

use super::*;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[test]
fn the_late_echo_of_a_search_in_one_stall_does_not_shorten_the_wait_in_the_next() {
    let (mut peer, mut timeouts) = (Peer::new(Incarnation(1)), Timeouts::new(TIMEOUT));
    let detour = Way::Detour(Rank(2));
    timeouts.note_wait(ms(1000), ms(1000));
    let earlier = peer.marks(ms(950));
    let frame =
        Unacked { payload: Bytes::new(), sum: 0, paced: 0, has_more: false, timing: Timing::at(ms(1000)) };
    peer.push(ms(1000), Lane::Control, frame);
    peer.echoed(ms(1001), detour, &earlier, &timeouts);
    let ways = [2500, 4100, 5600].map(|at| {
        let marks = peer.marks(ms(at));
        peer.echoed(ms(at + 1), detour, &marks, &timeouts);
        peer.way
    });
    assert_eq!(ways, [Way::Usual, Way::Usual, detour]);
}

#[test]
fn an_echo_in_the_very_turn_in_which_a_stall_ends_does_not_shorten_the_wait_in_the_next() {
    let (mut peer, mut timeouts) = (Peer::new(Incarnation(1)), Timeouts::new(TIMEOUT));
    let detour = Way::Detour(Rank(2));
    timeouts.note_wait(ms(1000), ms(1000));
    for _ in 0..2 {
        let timing = Timing::at(ms(1000));
        let frame = Unacked { payload: Bytes::new(), sum: 0, paced: 0, has_more: false, timing };
        peer.push(ms(1000), Lane::Control, frame);
    }
    let marks = peer.marks(ms(2500));
    peer.echoed(ms(2600), detour, &marks, &timeouts);
    peer.acknowledge(ms(2600), Way::Usual, [1, 0], &mut timeouts);
    let ways = [4100, 5700, 7200].map(|at| {
        let marks = peer.marks(ms(at));
        peer.echoed(ms(at + 1), detour, &marks, &timeouts);
        peer.way
    });
    assert_eq!(ways, [Way::Usual, Way::Usual, detour]);
}

/// Two stalls of 3 s, on the two hops of a way. Until it ends, that looks like a cut, which must be gone round by then.
#[test]
#[should_panic(expected = "resends with no fault")]
fn known_issue_a_stall_of_over_half_the_timeout_has_resends() {
    let (mut ranks, mut stalled) = (Ranks::on(&[0, 1, 2]), Vec::new());
    ranks.send(0, 2, 0..1);
    ranks.now += ms(200);
    ranks.run(ms(100), |_, _| 1);
    ranks.send(0, 1, 0..1);
    ranks.run(ms(6000), |link, frame| {
        stalled.extend((link == (0, 1)).then(|| frame.clone()));
        usize::from(link != (0, 1))
    });
    stalled.into_iter().for_each(|frame| _ = ranks.channels[1].receive(ranks.now, Rank(0), frame));
    ranks.run(TIMEOUT, |_, _| 1);
    assert_eq!(ranks.channels[0].traffic().resends, 0, "resends with no fault");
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
