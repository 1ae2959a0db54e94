use super::*;
use crate::history::state::Epoch;
use coscatter_base::codec::encode;
use coscatter_base::{Durability, HostName, Incarnation, JobConfig, Policy};
use coscatter_channel::Channels;

/// What rank 1 of two has learnt, if it is sealed and then told of this outcome.
fn learnt_under_seal(outcome: Outcome) -> Option<Outcome> {
    let (me, durability, policy) = (Rank(1), Durability::Stored, Policy::Direct);
    let job_config =
        JobConfig { size: 2, budget_bytes: JobConfig::min_budget_bytes(2), durability, keep: 2, policy };
    let settings =
        Settings { rank: me, job_config, timeout: Duration::from_secs(10), estimates: false, planted: None };
    let member_info = |rank: u32| {
        let (address, host) =
            (([10, 0, 0, 1], 1).into(), HostName { name: String::new(), machine: rank.into(), domain: None });
        MemberInfo {
            rank: Rank(rank),
            incarnation: Incarnation(1),
            address,
            host,
            networks: Vec::new(),
            store: 0,
            job_config,
        }
    };
    let roster = Arc::new(Roster::new(vec![member_info(0), member_info(1)]).unwrap());
    let mut channels = Channels::new(&settings, Incarnation(1));
    channels.set_roster(Time::ZERO, roster.clone());
    let mut mail = Mail { me, now: Time::ZERO, channels, own: VecDeque::new(), coordinator_messages: 0 };
    let (id, voters) = (EpochId(1), vec![(Rank(0), 0), (me, 0)]);
    let epoch =
        Epoch { history: id, number: 1, id, size: 2, voters, ancestors: Vec::new(), joint: Vec::new() };
    let epoch_config =
        EpochConfig { epoch, commit_state: CommitState::default(), extra_replicas: Vec::new() };
    let (mut coordinator, mut commit_state) =
        (Coordinator::new(&mail, &settings, roster, &epoch_config), CommitState::default());
    coordinator.seal();
    commit_state.push(outcome, job_config.keep);
    coordinator.handle(&mut mail, Rank(0), &encode(&Message::Decided(commit_state.into()))).unwrap();
    assert_eq!(
        coordinator.sealed,
        !coordinator.commit_state.is_closed(),
        "a rank that stays sealed never says farewell"
    );
    coordinator.commit_state.outcome(Round(1))
}

/// Those who heard of the close ignore the recovery, so it can never end.
#[test]
fn a_rank_that_is_sealed_as_the_job_closes_hears_of_that_and_of_nothing_else() {
    assert_eq!(learnt_under_seal(Outcome::Closed), Some(Outcome::Closed));
    assert_eq!(learnt_under_seal(Outcome::Gathered(EpochId(1))), None);
    assert_eq!(learnt_under_seal(Outcome::Failed(Fault::Forgotten)), None);
}
