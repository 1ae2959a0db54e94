use super::*;
use crate::codec::{decode, encode};
use crate::{Layout, Op, Rank, Type, mix};

const EPOCH: EpochId = EpochId(7);
const GATHERED: Outcome = Outcome::Gathered(EPOCH);
const KEEP: u32 = 3;

fn scatter(round: Round) -> Outcome {
    let spec = Spec::new(&Layout::blocks(1, 1), Op::Sum, Type::F64, 0, 0);
    Outcome::Committed(Record { round, epoch: EPOCH, spec, ranks: 1 })
}

fn failure(rank: u32) -> Outcome {
    Outcome::Failed(Fault::GaveUp { rank: Rank(rank) })
}

fn after(earlier: &CommitState, outcomes: impl IntoIterator<Item = Outcome>) -> CommitState {
    let mut commit_state = earlier.clone();
    outcomes.into_iter().for_each(|outcome| commit_state.push(outcome, KEEP));
    commit_state
}

#[test]
fn any_number_of_gathers_expires_no_result_and_grows_nothing() {
    let begun = after(&CommitState::default(), [scatter(Round(1)), GATHERED]);
    let commit_state = after(&begun, std::iter::repeat_n(GATHERED, 100_000));
    assert_eq!(commit_state.outcome(Round(1)), Some(scatter(Round(1))));
    assert!((2..=100_002).all(|round| commit_state.outcome(Round(round)) == Some(GATHERED)));
    // Two of its round numbers are two bytes longer.
    assert_eq!(encode(&commit_state).len(), encode(&begun).len() + 4);
}

#[test]
fn a_rank_that_sleeps_through_many_failures_still_hears_that_its_gather_committed() {
    let commit_state = after(&CommitState::default(), [GATHERED].into_iter().chain((0..1000).map(failure)));
    assert_eq!(commit_state.outcome(Round(1)), Some(GATHERED));
    assert_eq!(commit_state.outcome(Round(2)), Some(Outcome::Failed(Fault::Forgotten)));
}

#[test]
fn a_rank_that_sleeps_through_many_failures_still_hears_of_the_restart_among_them() {
    let restart = Outcome::Failed(Fault::Restarted { ranks: vec![Rank(1)] });
    let commit_state = after(
        &CommitState::default(),
        (0..1000).map(|at| if at == 9 { restart.clone() } else { failure(at) }),
    );
    assert_eq!(commit_state.outcome(Round(10)), Some(restart));
}

#[test]
fn the_reason_of_the_last_restart_is_kept_beside_those_of_the_last_24_runs() {
    let restart = Outcome::Failed(Fault::Restarted { ranks: vec![Rank(1)] });
    let mut commit_state = CommitState::default();
    for _ in 0..3 {
        let first = commit_state.decided().0 + 1;
        commit_state = after(&commit_state, [restart.clone()].into_iter().chain((0..24).map(failure)));
        assert_eq!(commit_state.outcome(Round(first)), Some(restart.clone()));
        assert_eq!(
            (commit_state.outcome(Round(first + 1)), commit_state.reasons.len()),
            (Some(failure(0)), 25)
        );
    }
}

/// A rank that goes back alone has its step summed with the others' later one.
#[test]
fn users_are_sent_back_to_a_checkpoint_only_for_faults_that_all_ranks_hear() {
    let page =
        std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/recovery.md")).unwrap();
    let rows = page.lines().filter_map(|line| line.strip_prefix("| failed: ")?.split_once(" | "));
    let goes_back =
        |advice: &str| advice.contains("from your checkpoint") || advice.contains("as for *restarted*");
    let faults = Vec::from_iter(rows.filter(|(_, advice)| goes_back(advice)).map(|(fault, _)| fault));
    assert_eq!(faults, ["*restarted*", "*history lost*"]);
}

#[test]
fn in_any_history_an_old_outcome_is_true_or_expired_and_the_commit_state_stays_small() {
    for (seed, scatter_one_in) in (0..12_u64).zip([2, 20, 10_000].into_iter().cycle()) {
        let (mut commit_state, mut truth) = (CommitState::default(), Vec::<Outcome>::new());
        for round in (1..400).map(Round) {
            let bits = mix(seed << 32 | round.0);
            let outcome = match (bits >> 2) % scatter_one_in {
                0 => scatter(round),
                _ if bits & 1 == 0 => GATHERED,
                _ => failure(bits as u32 & 2),
            };
            let next = after(&commit_state, [outcome.clone()]);
            assert!(next.extends(&commit_state) && !commit_state.extends(&next));
            truth.push(outcome);
            commit_state = decode(&encode(&next)).unwrap();
            assert!(commit_state == next && encode(&commit_state).len() < 500);
            for (round, truth) in (1..).map(Round).zip(&truth) {
                match commit_state.outcome(round) {
                    None => assert!(round < commit_state.last_commit()),
                    Some(Outcome::Failed(Fault::Forgotten)) => assert!(matches!(truth, Outcome::Failed(_))),
                    Some(outcome) => assert_eq!(outcome, *truth),
                }
            }
        }
    }
}

#[test]
fn a_log_with_a_failure_in_place_of_a_gather_does_not_extend_what_was_heard_nor_the_other_way_round() {
    let common = after(&CommitState::default(), [GATHERED]);
    let [gathered, failed] = [GATHERED, failure(0)].map(|outcome| after(&common, [outcome]));
    assert!(!after(&failed, [GATHERED]).extends(&gathered));
    assert!(!after(&gathered, [GATHERED]).extends(&failed));
    assert!(!gathered.has_commits_of(&failed) && failed.has_commits_of(&common));
}

#[test]
fn every_close_is_given_as_one_or_has_expired_and_never_as_a_failure() {
    let (mut commit_state, mut closes) = (CommitState::default(), Vec::new());
    for _ in 0..3 * REASONS_KEPT {
        commit_state.push(Outcome::Closed, 2);
        assert!(commit_state.is_closed());
        closes.push(commit_state.decided());
        commit_state.push(Outcome::Failed(Fault::Restarted { ranks: Vec::new() }), 2);
        assert!(!commit_state.is_closed());
        for (age, &close) in closes.iter().rev().enumerate() {
            assert_eq!(commit_state.outcome(close), (age < REASONS_KEPT).then_some(Outcome::Closed));
        }
    }
}

fn checkpoint(earlier: &CommitState, rounds: &[u64]) -> CommitState {
    let find = |&round: &u64| *earlier.readable().find(|it| it.round == Round(round)).unwrap();
    let (round, pinned) = (earlier.decided().next(), rounds.iter().map(find).collect());
    let record = CheckpointRecord { round, epoch: EPOCH, ranks: 1, tag: 0, item_bytes: 1, items: 0, pinned };
    after(earlier, [Outcome::Checkpointed(record.into())])
}

#[test]
fn a_checkpoint_and_its_rounds_outlast_any_number_of_scatters_and_go_with_the_next_checkpoint() {
    let stored = |state: &CommitState| Vec::from_iter(state.blocks_of(Rank(0)).map(|id| id.round.0));
    let first = checkpoint(&after(&CommitState::default(), (1..=3).map(Round).map(scatter)), &[2, 1, 2]);
    assert_eq!((stored(&first), first.last_commit()), (vec![1, 2, 3, 4], Round(4)));

    let later = after(&first, (5..=200).map(Round).map(scatter).chain([failure(0)]));
    assert_eq!(stored(&later), [2, 1, 198, 199, 200, 4]);
    let outcomes = [2, 3, 4].map(|round| later.outcome(Round(round)));
    assert_eq!(outcomes, [Some(scatter(Round(2))), None, Some(GATHERED)]);
    assert_eq!(decode(&encode(&later)), Ok(later.clone()));

    let second = checkpoint(&later, &[1, 200]);
    assert_eq!(stored(&second), [1, 198, 199, 200, 202]);
    let third = checkpoint(&second, &[]);
    assert_eq!((stored(&third), third.outcome(Round(202))), (vec![198, 199, 200, 203], Some(GATHERED)));
    assert!(third.extends(&first) && !after(&later, [failure(1)]).extends(&second));
}

#[test]
fn a_record_with_a_number_of_ranks_that_no_job_has_is_malformed() {
    let Outcome::Committed(record) = scatter(Round(1)) else { unreachable!() };
    let most = Layout::MAX_RANKS as u32;
    for (ranks, is_sound) in [(0, false), (1, true), (most, true), (most + 1, false), (u32::MAX, false)] {
        let checkpoint = |ranks, pinned| {
            let (round, epoch) = (Round(2), EPOCH);
            let record = CheckpointRecord { round, epoch, ranks, tag: 0, item_bytes: 8, items: 0, pinned };
            Outcome::Checkpointed(Arc::new(record))
        };
        let record = Record { ranks, ..record };
        for outcome in [Outcome::Committed(record), checkpoint(ranks, vec![]), checkpoint(1, vec![record])] {
            assert_eq!(decode::<Outcome>(&encode(&outcome)).is_ok(), is_sound, "{outcome:?}");
        }
    }
}
