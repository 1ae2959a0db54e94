//! Long messages that are cut for a slow link.

use super::*;

#[test]
fn a_message_that_was_cut_before_the_roster_came_is_not_spliced_with_the_next() {
    let mut ranks = Ranks::on(&[0, 0]);
    let roster = ranks.channels[0].roster.take().unwrap();
    ranks.channels[0].throttle = Throttle::new(8 << 20);
    ranks.send(1, 0, 0..1);
    ranks.run(Duration::from_millis(50), |_, _| 1);

    let [sender, reader] = &mut ranks.channels[..] else { unreachable!() };
    let replies = [1, 2, 3].map(|byte| Bytes::from(vec![byte; 48_000]));
    replies[..2].iter().for_each(|reply| sender.send(ranks.now, Rank(1), Lane::Bulk, reply.clone()));
    assert!(sender.peers[&Rank(1)].backlog.is_cut);
    sender.set_roster(ranks.now, roster);
    sender.reply(ranks.now, Rank(1), replies[2].clone());

    let mut got = Vec::new();
    for now in (1..1000).map(|step| ranks.now + Duration::from_millis(5 * step)) {
        sender.tick(now);
        while let Some(Output::Send(_, frame, _)) = sender.poll() {
            got.extend(reader.receive(now, Rank(0), frame).map(|(_, message)| message));
        }
        reader.tick(now);
        while let Some(Output::Send(_, frame, _)) = reader.poll() {
            sender.receive(now, Rank(1), frame);
        }
    }
    assert!(got == replies, "{:?}", Vec::from_iter(got.iter().map(Bytes::len)));
}

#[test]
fn a_wait_that_holding_back_cannot_shorten_leaves_the_job_over_a_third_of_the_link() {
    const LINK_BYTES_PER_S: f64 = 12.5e6;
    // With one peer its window must find that out, and with two the outlet too.
    for hosts in [2, 3] {
        let Ranks { mut channels, .. } = Ranks::on(&Vec::from_iter(0..hosts));
        let (mut queue, mut free_at, mut messages, mut got_bytes) = (VecDeque::new(), Time::ZERO, 0, 0);
        for now in (1..8000).map(Time::from_millis) {
            // From here on, another program keeps the queue full.
            let wait = Duration::from_millis(if now.as_secs() < 2 { 0 } else { 200 });
            channels.iter_mut().for_each(|it| it.resume(now, Duration::ZERO));
            channels[0].tick(now);
            while channels[0].room_bytes() > 0 {
                messages += 1;
                channels[0].send(
                    now,
                    Rank(1 + messages % (hosts as u32 - 1)),
                    Lane::Bulk,
                    vec![0; 100_000].into(),
                );
            }
            while let Some(Output::Send(to, frame, _)) = channels[0].poll() {
                free_at = free_at.max(now) + Duration::from_secs_f64(frame.bytes() as f64 / LINK_BYTES_PER_S);
                queue.push_back((free_at + wait, to, frame));
            }
            while let Some((_, to, frame)) = queue.pop_front_if(|(at, ..)| *at <= now) {
                got_bytes += if now.as_secs() < 4 { 0 } else { frame.payload.len() };
                channels[to.index()].receive(now, Rank(0), frame);
                channels[to.index()].tick(now);
                while let Some(Output::Send(_, frame, _)) = channels[to.index()].poll() {
                    channels[0].receive(now, to, frame);
                }
            }
        }
        let share = got_bytes as f64 / 4.0 / LINK_BYTES_PER_S;
        assert!(share > 1.0 / 3.0, "{share} among {hosts} hosts");
    }
}
