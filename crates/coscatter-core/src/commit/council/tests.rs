use super::*;
use crate::channel::Channels;
use crate::commit::evidence::Epoch;
use crate::model::codec::encode;
use crate::model::{Durability, HostName, Incarnation, Policy, Terms};

/// What rank 1 of two has learnt, if it is sealed and then told of this outcome.
fn learnt_under_seal(outcome: Outcome) -> Option<Outcome> {
    let (me, durability, policy) = (Rank(1), Durability::Stored, Policy::Direct);
    let terms = Terms { size: 2, budget_bytes: Terms::min_budget_bytes(2), durability, keep: 2, policy };
    let settings =
        Settings { rank: me, terms, timeout: Duration::from_secs(10), estimates: false, planted: None };
    let card = |rank: u32| {
        let (address, host) =
            (([10, 0, 0, 1], 1).into(), HostName { name: String::new(), machine: rank.into() });
        Card { rank: Rank(rank), incarnation: Incarnation(1), address, host, store: 0, terms }
    };
    let roster = Arc::new(Roster::new(vec![card(0), card(1)]).unwrap());
    let mut channels = Channels::new(&settings, Incarnation(1));
    channels.set_roster(Time::ZERO, roster.clone());
    let mut mail = Mail { me, now: Time::ZERO, channels, own: VecDeque::new(), council_messages: 0 };
    let (id, voters) = (EpochId(1), vec![(Rank(0), 0), (me, 0)]);
    let epoch = Epoch { history: id, number: 1, id, size: 2, voters, ancestors: Vec::new() };
    let charter = Charter { epoch, ledger: Ledger::default(), strays: Vec::new() };
    let (mut council, mut ledger) = (Council::new(&mail, &settings, roster, &charter), Ledger::default());
    council.seal();
    ledger.push(outcome, terms.keep);
    council.handle(&mut mail, Rank(0), &encode(&Message::Decided(ledger.into()))).unwrap();
    assert_eq!(council.sealed, !council.ledger.is_closed(), "a rank that stays sealed never says farewell");
    council.ledger.outcome(Round(1))
}

/// Those who heard of the close ignore the recovery, so it can never end.
#[test]
fn a_rank_that_is_sealed_as_the_job_closes_hears_of_that_and_of_nothing_else() {
    assert_eq!(learnt_under_seal(Outcome::Closed), Some(Outcome::Closed));
    assert_eq!(learnt_under_seal(Outcome::Gathered(EpochId(1))), None);
    assert_eq!(learnt_under_seal(Outcome::Failed(Fault::Forgotten)), None);
}
