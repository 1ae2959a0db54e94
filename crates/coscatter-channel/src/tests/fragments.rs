//! Long messages that are cut for a slow link.

use super::*;

#[test]
fn a_message_that_was_cut_before_the_roster_came_is_not_spliced_with_the_next() {
    let mut ranks = Ranks::on(&[0, 0]);
    let roster = ranks.channels[0].roster.take().unwrap();
    ranks.channels[0].throttle = Throttle::new(1 << 20);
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
