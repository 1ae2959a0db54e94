//! A reply whose fragments take longer than a read's patience, which is 30 s here.

use super::*;

/// It stands for the values of a large read.
const PADDING_BYTES: usize = 200_000;
const PATIENCE: Time = Time::from_secs(30);

/// A link that brings one fragment from the holder every 10 s.
struct PoorLink {
    asker: Asker,
    holder: Channels,
    on_the_way: VecDeque<channel::Frame>,
    asked: Vec<Nonce>,
}

impl PoorLink {
    fn new() -> PoorLink {
        let mut asker = Asker::start(1, Durability::Bare);
        let patient = Settings { timeout: Duration::from_secs(100_000), ..asker.settings };
        let [own, holder] = [0, 1].map(|rank| {
            let mut channels = Channels::new(&Settings { rank: Rank(rank), ..patient }, Incarnation(1));
            channels.set_roster(Time::ZERO, roster(patient.job_config, 1));
            channels
        });
        asker.mail.channels = own;
        PoorLink { asker, holder, on_the_way: VecDeque::new(), asked: Vec::new() }
    }

    fn reply(&mut self, nonce: Nonce) {
        let message =
            [vec![0; PADDING_BYTES], encode(&Message::Values(nonce, Words::new(&[55], 0)))].concat().into();
        self.holder.send(self.asker.mail.now, Rank(0), channel::Lane::Bulk, message);
    }

    fn pass_time(&mut self) {
        let now = self.asker.mail.now + Duration::from_secs(10);
        self.asker.mail.now = now;
        self.asker.mail.channels.tick(now);
        while let Some(channel::Output::Send(_, frame, _)) = self.asker.mail.channels.poll() {
            let message = self.holder.receive(now, Rank(0), frame).map(|it| Topic::read(&it.1).unwrap().1);
            if let Some(Ok(Message::Read { nonce, .. })) = message.map(|it| decode(&it)) {
                self.asked.push(nonce);
            }
        }
        self.holder.tick(now);
        while let Some(channel::Output::Send(_, frame, _)) = self.holder.poll() {
            self.on_the_way.push_back(frame);
        }
        while let Some(frame) = self.on_the_way.pop_front() {
            let is_fragment = frame.payload.len() > 200;
            if let Some((_, message)) = self.asker.mail.channels.receive(now, Rank(1), frame) {
                self.asker.hear(decode(&message[PADDING_BYTES..]).unwrap());
            }
            if is_fragment {
                break;
            }
        }
        self.asker.results.work(&mut self.asker.mail, false);
    }

    /// Makes two reads, and sends the `replies` to their nonces. Gives whether each got values, and how long it took.
    fn read_twice(mut self, replies: impl Fn(&[Nonce]) -> Vec<Nonce>) -> [(bool, Duration); 2] {
        let Asker { results, mail, record, .. } = &mut self.asker;
        (0..2).for_each(|id| results.read(mail, id, *record, &layout(), vec![vec![5]]));
        let began = mail.now;
        self.pass_time();
        replies(&self.asked).into_iter().for_each(|nonce| self.reply(nonce));
        [(); 2].map(|()| {
            loop {
                match self.asker.results.poll() {
                    Some((_, end)) => break (matches!(end, Reading::Values(_)), self.asker.mail.now - began),
                    None => self.pass_time(),
                }
            }
        })
    }
}

#[test]
fn a_read_is_not_refused_while_its_reply_or_an_earlier_one_is_arriving() {
    let ends @ [first, second] = PoorLink::new().read_twice(<[Nonce]>::to_vec);
    assert!(first.0 && second.0, "{ends:?}");
    assert!(first.1 > PATIENCE && second.1 > first.1 + PATIENCE, "the link is too good: {ends:?}");
}

#[test]
fn a_read_is_refused_though_its_holder_keeps_sending_other_things() {
    let one_reply = PoorLink::new().read_twice(<[Nonce]>::to_vec)[0].1;
    let ends = PoorLink::new().read_twice(|_| vec![Nonce::MAX; 20]);
    assert!(
        ends.iter()
            .all(|&(has_values, took)| !has_values && (PATIENCE..one_reply + PATIENCE).contains(&took)),
        "{ends:?}"
    );
}
