//! Control frames that are copied by two detours.

use super::*;

impl Ranks {
    fn send_hedged(&mut self, from: u32, to: u32, byte: u8) {
        let channels = &mut self.channels[from as usize];
        channels.send(self.now, Rank(to), Lane::Control, vec![byte].into());
        channels.hedge(Rank(to));
    }
}

#[test]
fn hedged_frames_pass_a_fresh_cut_at_once_whichever_other_rank_is_down() {
    for hosts in [&[0, 0, 1, 1, 2, 2][..], &[0, 0, 0, 1, 1, 2, 2, 2], &[0, 0, 1, 1, 1, 2, 3], &[0, 1, 2, 3]] {
        let on_host = |host| (0..hosts.len() as u32).filter(move |&rank| hosts[rank as usize] == host);
        let pairs = on_host(0).flat_map(|from| on_host(1).map(move |to| (from, to)));
        for ((from, to), down) in pairs.flat_map(|pair| (0..hosts.len() as u32).map(move |it| (pair, it))) {
            if down == from || down == to {
                continue;
            }
            let mut ranks = Ranks::on(hosts);
            ranks.channels[from as usize].send(ranks.now, Rank(to), Lane::Control, vec![0].into());
            (1..3).for_each(|byte| ranks.send_hedged(from, to, byte));
            let is_cut = |(one, other): (u32, u32)| hosts[one as usize] + hosts[other as usize] == 1;
            ranks.run(Duration::from_millis(25), |link, _| usize::from(!is_cut(link) && link.1 != down));
            assert_eq!(ranks.got[to as usize], [0, 1, 2], "{from} to {to} without {down}, on {hosts:?}");
        }
    }
}

#[test]
fn a_hedged_frame_is_copied_twice_and_arrives_once() {
    let mut ranks = Ranks::on(&[0, 1, 2, 3]);
    ranks.send(0, 1, 0..1);
    (1..4).for_each(|byte| ranks.send_hedged(0, 1, byte));
    ranks.run(TIMEOUT, |_, _| 1);
    let Traffic { resends, detours, .. } = ranks.channels[0].traffic();
    assert_eq!((&ranks.got[1][..], resends, detours), (&[0, 1, 2, 3][..], 0, 6));
}

#[test]
fn hedged_frames_that_keep_arriving_do_not_put_off_the_detour_for_bulk() {
    let mut ranks = Ranks::on(&[0, 1, 2]);
    ranks.send(0, 1, 0..1);
    for _ in 0..10 {
        ranks.send_hedged(0, 1, 1);
        ranks.run(TIMEOUT / 40, |link, _| usize::from(link != (0, 1)));
    }
    assert!(ranks.got[1].contains(&0));
}

#[test]
fn a_hedged_frame_is_acknowledged_in_time_whichever_of_its_ways_does_not_lead_back() {
    for cut in [(1, 0), (2, 0), (3, 0)] {
        let mut ranks = Ranks::on(&[0, 1, 2, 3]);
        ranks.send_hedged(0, 1, 1);
        ranks.run(Duration::from_millis(100), |link, _| usize::from(link != cut));
        assert_eq!(ranks.channels[0].unanswered_since(Rank(1)), None, "with {cut:?} cut");
    }
}
