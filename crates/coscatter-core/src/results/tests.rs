//! Replies that outlive the incarnation that asked for them.

use super::*;
use crate::channel::{self, Channels};
use crate::model::{
    Card, Durability, EpochId, HostName, Op, Outcome, Policy, Roster, Round, Spec, Terms, Type,
};

/// Rank 0 of two, which has just begun an epoch with an empty disk and one kept round.
struct Asker {
    settings: Settings,
    mail: Mail,
    results: Results,
    record: Record,
}

fn layout() -> Layout {
    Layout::blocks(8, 2)
}

fn roster(terms: Terms, name: u64) -> Arc<Roster> {
    let card = |(rank, name)| {
        let (address, host) = (([10, 0, 0, 1], 1).into(), HostName { name: String::new(), machine: 0 });
        Card { rank: Rank(rank), incarnation: Incarnation(name), address, host, store: 0, terms }
    };
    Roster::new([(0, name), (1, 1)].map(card).to_vec()).unwrap().into()
}

impl Asker {
    fn start(name: u64, durability: Durability) -> Asker {
        let (me, budget_bytes, policy) = (Rank(0), Terms::min_budget_bytes(2), Policy::Direct);
        let terms = Terms { size: 2, budget_bytes, durability, keep: 2, policy };
        let settings =
            Settings { rank: me, terms, timeout: Duration::from_secs(10), estimates: false, planted: None };
        let (mut channels, roster) = (Channels::new(&settings, Incarnation(name)), roster(terms, name));
        channels.set_roster(Time::ZERO, roster.clone());
        let mut mail = Mail { me, now: Time::ZERO, channels, own: VecDeque::new(), council_messages: 0 };
        let spec = Spec::new(&layout(), Op::Sum, Type::F64, 0, 0);
        let (record, mut ledger) = (Record { round: Round(1), epoch: EpochId(1), spec }, Ledger::default());
        ledger.push(Outcome::Committed(record), terms.keep);
        let mut results = Results::new(&settings, Shelf::default());
        results.start(&mut mail, Holders { roster, durability, strays: Vec::new() }, ledger.into());
        Asker { settings, mail, results, record }
    }

    fn sent(&mut self) -> Message {
        let Some(channel::Output::Send(_, frame, _)) = self.mail.channels.poll() else { panic!("nothing") };
        decode(&Topic::read(&frame.payload).unwrap().1).unwrap()
    }

    fn read(&mut self, cell: u64) -> Nonce {
        self.results.read(&mut self.mail, 1, self.record, &layout(), vec![cell]);
        let Message::Read { nonce, .. } = self.sent() else { panic!("no read") };
        nonce
    }

    fn hear(&mut self, message: Message) {
        self.results.handle(&mut self.mail, Rank(1), &encode(&message)).unwrap();
    }
}

#[test]
fn the_values_that_a_predecessor_asked_for_answer_no_read() {
    let [mut first, mut second] = [1, 2].map(|name| Asker::start(name, Durability::Bare));
    let [stale, own] = [first.read(5), second.read(6)];
    second.hear(Message::Values(stale, vec![55]));
    second.hear(Message::Values(own, vec![66]));
    assert!(matches!(second.results.poll(), Some((_, Reading::Values(values))) if values == [66]));
}

#[test]
fn a_fetch_that_a_new_name_has_cut_short_is_repeated() {
    let mut asker = Asker::start(1, Durability::Stored);
    let Message::Fetch(nonce, block) = asker.sent() else { panic!("no fetch") };
    asker.mail.channels.rename(&asker.settings, Incarnation(2));
    asker.mail.channels.set_roster(Time::ZERO, roster(asker.settings.terms, 2));
    asker.hear(Message::End(nonce));
    assert!(matches!(asker.sent(), Message::Fetch(_, again) if again == block));
}
