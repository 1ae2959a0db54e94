//! What a rank concludes from the waits of frames.

use super::*;
use crate::inlet::Inlet;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[test]
fn the_first_frame_between_two_ranks_shows_its_wait_though_they_started_at_other_times() {
    // The second pair of ages lies across the point where readings wrap.
    for [root_age, reader_age] in [[90_000, 5], [4_294_960, 4_000_000]] {
        let (root, mut sender, mut reader) = <(Clock, Clock, Clock)>::default();
        sender.hear(ms(reader_age + 700), root.read(ms(root_age)));
        reader.hear(ms(reader_age), root.read(ms(root_age)));
        let reading = sender.read(ms(reader_age + 705));
        reader.note_absence(ms(reader_age + 65), ms(20));
        let (wait, _) = reader.hear(ms(reader_age + 65), reading);
        assert_eq!(wait, Wait { least: ms(40), is_vague: true });
    }
}

#[test]
fn a_link_is_crowded_only_while_the_frames_of_all_senders_are_late() {
    let is_crowded = |bytes, wait_ms: fn(u64) -> u64| {
        let mut inlet = Inlet::default();
        inlet.ranks_on_host = 8.0;
        (0..100).for_each(|at| inlet.add(ms(10 * at), None, bytes, ms(wait_ms(at))));
        inlet.is_crowded()
    };
    assert!(is_crowded(1000, |_| 200));
    assert!(!is_crowded(1000, |at| if at % 4 == 0 { 5 } else { 600 }));
    assert!(!is_crowded(60_000, |_| 200), "a host with busy cores is sent fragments");
    assert!(is_crowded(60_000, |_| 300));
}

#[test]
fn a_rank_has_slack_only_while_bulk_waits_for_its_link_and_less_if_trips_are_short_or_much_comes_in() {
    let mut ranks = Ranks::on(&[0, 1, 2, 3, 4, 5, 6, 7]);
    for (from, to) in (1..8).map(|to| (0, to)).chain([(1, 0)]) {
        ranks.channels[from].send(Time::ZERO, Rank(to), Lane::Bulk, vec![0; 1 << 20].into());
    }
    assert_eq!(ranks.channels[0].slack(1 << 20), Duration::ZERO, "no trip has been measured");
    let mut longest = Duration::ZERO;
    for _ in 0..200 {
        ranks.run(ms(5), |_, _| 1);
        let (channels, slack) = (&ranks.channels[0], ranks.channels[0].slack(1 << 20));
        assert!(slack.is_zero() || (channels.is_sending() && channels.slack(1) < slack));
        longest = longest.max(slack);
    }
    assert!(Duration::ZERO < longest && longest < ms(17), "{longest:?}");
    assert_eq!((ranks.got[1].len(), ranks.channels[0].slack(1 << 20)), (1, Duration::ZERO));
}
