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
fn a_link_is_fast_if_no_queue_forms_however_little_it_is_given() {
    // Both are given 5 MB a second.
    for (link_bytes_per_s, is_fast) in [(2e9, true), (60e6, false)] {
        let Ranks { mut channels, .. } = Ranks::on(&[0, 1]);
        let [sender, reader] = &mut channels[..] else { unreachable!() };
        let (mut queue, mut free_at) = (VecDeque::new(), Time::ZERO);
        for step in 0..20_000 {
            let now = Duration::from_micros(100 * step);
            for _ in 0..if step % 1000 == 0 { 5 } else { 0 } {
                sender.send(now, Rank(1), Lane::Bulk, vec![0; 100_000].into());
            }
            sender.tick(now);
            while let Some(Output::Send(_, frame, _)) = sender.poll() {
                free_at = free_at.max(now) + Duration::from_secs_f64(frame.bytes() as f64 / link_bytes_per_s);
                queue.push_back((free_at, frame));
            }
            while let Some((_, frame)) = queue.pop_front_if(|(at, _)| *at <= now) {
                reader.receive(now, Rank(0), frame);
            }
            reader.tick(now);
            while let Some(Output::Send(_, frame, _)) = reader.poll() {
                sender.receive(now, Rank(1), frame);
            }
        }
        assert_eq!(sender.is_fast(), Some(is_fast));
    }
}
