//! When a rank is unreachable, a round is delayed or refused, and never silently completed.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use coscatter::{Fault, Rank, Round};
use std::thread::sleep;
use std::time::Duration;

#[test]
fn a_close_that_was_in_doubt_has_an_outcome_once_the_late_rank_has_closed() {
    let job = Job::start(&[2, 1], &[("COSCATTER_DEADLINE", "3s")]);
    assert!(matches!(job.ask(&[0, 1], Order::Close), Got::InDoubt(Round(1), _)));
    assert_eq!(job.ask(&[2], Order::Close), Got::Done);
    assert_eq!(job.ask(&[0, 1], Order::Outcome(Round(1))), Got::Done);
}

#[test]
fn any_killed_rank_is_named_on_all_survivors_and_its_block_is_read_from_the_copy() {
    for victim in 0..6 {
        let mut job = Job::start(&[2, 2, 2], &[]);
        let (round, survivors) = (job.commit(1), job.all_but(&[victim]));
        job.kill(&[victim]);
        let (fault, host) = (Fault::Unreachable { rank: Rank(victim as u32) }, job.hosts[victim].clone());
        assert_eq!(job.ask(&survivors, Order::Step(2)), Got::Failed { round: Round(2), fault, host });
        job.check_read(&survivors, round, 1);
    }
}

#[test]
fn the_blocks_of_a_whole_host_are_read_from_their_copies() {
    let mut job = Job::start(&[2, 2, 2], &[]);
    let round = job.commit(1);
    job.kill(&[2, 3]);
    job.check_read(&[0, 1, 4, 5], round, 1);
    assert!(matches!(job.fail(&[0, 1, 4, 5], 2), Fault::Unreachable { rank: Rank(2 | 3) }));
}

#[test]
fn a_rank_killed_at_any_moment_of_a_round_leaves_one_outcome() {
    for (victim, delay_ms) in [0, 2, 4, 6, 9, 12, 16, 22, 30, 45, 70, 110].into_iter().enumerate() {
        let mut job = Job::start(&[2, 2, 2], &[]);
        let (victim, survivors) = (victim % 6, job.all_but(&[victim % 6]));
        job.order(&job.all(), Order::Step(1));
        sleep(Duration::from_millis(delay_ms));
        job.kill(&[victim]);
        let got: Vec<Got> = survivors.iter().map(|&rank| job.got(rank)).collect();
        if let Got::Failed { fault, .. } = &got[0] {
            assert_eq!(*fault, Fault::Unreachable { rank: Rank(victim as u32) });
            assert_eq!(got, vec![got[0].clone(); 5]);
        } else {
            for (&rank, got) in survivors.iter().zip(got) {
                assert_eq!(job.check_block(rank, 1, got), Round(1));
            }
            job.check_read(&survivors, Round(1), 1);
        }
    }
}

#[test]
fn a_block_out_of_reach_with_its_copy_is_unavailable() {
    let mut job = Job::start(&[1, 1, 1], &[]);
    let round = job.commit(1);
    job.kill(&[1, 2]);
    assert_eq!(job.ask(&[0], Order::ReadAll(round)), Got::Unavailable(Rank(1)));
}

#[test]
fn reads_that_wait_for_a_paused_owner_hold_up_no_read_of_another() {
    let job = Job::start(&[1, 1, 1], &[("COSCATTER_DURABILITY", "bare"), ("COSCATTER_TIMEOUT", "10min")]);
    let round = job.commit(1);
    job.pause(2);
    assert_eq!(job.ask(&[0], Order::ReadPast(round, 16)), Got::Done);
}

#[test]
fn a_bare_block_is_lost_on_the_word_of_its_host_and_only_unavailable_without_it() {
    let mut job = Job::start(&[2, 2, 2], &[("COSCATTER_DURABILITY", "bare")]);
    let round = job.commit(1);
    job.kill(&[3]);
    assert_eq!(job.ask(&job.all_but(&[3]), Order::ReadAll(round)), Got::Lost(Rank(3)));

    // From outside, a host whose ranks all refuse looks the same as one behind a firewall.
    let mut job = Job::start(&[2, 2, 1], &[("COSCATTER_DURABILITY", "bare")]);
    let round = job.commit(1);
    job.kill(&[4]);
    assert_eq!(job.ask(&job.all_but(&[4]), Order::ReadAll(round)), Got::Unavailable(Rank(4)));
    job.restart(&[4]);
    assert_eq!(job.ask(&job.all_but(&[4]), Order::ReadAll(round)), Got::Lost(Rank(4)));
}

#[test]
fn a_pause_shorter_than_the_timeout_only_delays() {
    let job = Job::start(&[2, 2], &[]);
    for rank in [0, 3] {
        job.pause(rank);
        job.order(&job.all(), Order::Step(1));
        sleep(Duration::from_secs(1));
        job.resume(rank);
        job.committed(1);
    }
    job.close();
}

#[test]
fn a_rank_paused_beyond_the_timeout_wakes_hears_the_same_outcomes_and_carries_on() {
    for sleeper in [0, 3] {
        let job = Job::start(&[2, 2], &[("COSCATTER_TIMEOUT", "2s")]);
        let (round, others) = (job.commit(1), job.all_but(&[sleeper]));
        job.pause(sleeper);
        let refusal = job.ask(&others, Order::Step(2));
        let unreachable = Fault::Unreachable { rank: Rank(sleeper as u32) };
        assert!(matches!(&refusal, Got::Failed { fault, .. } if *fault == unreachable), "{refusal:?}");
        job.check_read(&others, round, 1);
        job.resume(sleeper);
        assert_eq!(job.ask(&[sleeper], Order::Step(2)), refusal);
        assert_eq!(job.commit(2), Round(3));
        job.close();
    }
}

#[test]
fn a_rank_that_is_slow_to_call_is_waited_for_and_named_in_a_warning() {
    let job = Job::start(&[2, 2], &[("COSCATTER_TIMEOUT", "2s")]);
    job.order(&[0, 1, 2], Order::Step(1));
    sleep(Duration::from_secs(6));
    job.order(&[3], Order::Step(1));
    assert_eq!(job.committed(1), Round(1));
    let logs: String = job.all().into_iter().map(|rank| job.log(rank)).collect();
    let mut warnings = logs.lines().filter_map(|line| line.split_once(": warn: "));
    assert!(warnings.any(|(_, text)| text.contains('3')), "{logs}");
}

#[test]
fn only_the_highest_ranks_that_wait_give_the_warning() {
    for (slow, warners) in [(3, &[0][..]), (0, &[1, 2])] {
        let job = Job::start(&[2, 2], &[("COSCATTER_TIMEOUT", "2s")]);
        let warns = |rank: &usize| job.log(*rank).contains("has been open");
        job.order(&job.all_but(&[slow]), Order::Step(1));
        sleep(Duration::from_secs(3));
        job.order(&[slow], Order::Step(1));
        job.committed(1);
        assert_eq!(job.all().into_iter().filter(warns).collect::<Vec<_>>(), warners);
    }
}

#[test]
fn a_rank_cut_off_from_the_log_is_in_doubt_and_learns_the_outcome_later() {
    let job = Job::start(&[1, 1, 1], &[]);
    job.commit(1);
    job.pause(0);
    job.pause(1);
    let doubt = job.ask(&[2], Order::StepWithin(2, Duration::from_millis(500)));
    assert!(matches!(doubt, Got::InDoubt(Round(2), _)), "{doubt:?}");
    job.resume(0);
    job.resume(1);
    let outcome = job.ask(&[2], Order::Outcome(Round(2)));
    assert!(matches!(outcome, Got::Failed { fault: Fault::GaveUp { rank: Rank(2) }, .. }), "{outcome:?}");
    assert_eq!(job.ask(&[0, 1], Order::Step(2)), outcome);
    assert_eq!(job.commit(2), Round(3));
    job.close();
}

#[test]
fn a_rank_that_sleeps_through_many_failures_is_given_each_in_turn() {
    let job = Job::start(&[2, 2], &[("COSCATTER_TIMEOUT", "1s")]);
    let round = job.commit(1);
    job.pause(3);
    let failures: Vec<Got> = (0..40).map(|_| job.ask(&[0, 1, 2], Order::Step(2))).collect();
    job.resume(3);
    for failure in failures {
        assert!(matches!(failure, Got::Failed { .. }));
        assert_eq!(job.ask(&[3], Order::Step(2)), failure);
    }
    job.check_kept(round, 1);
}

#[test]
fn a_close_fails_without_a_rank_that_has_not_called_it_and_goes_ahead_without_one_that_has() {
    for sleeper in [0, 2, 5] {
        let job = Job::start(&[2, 2, 2], &[("COSCATTER_TIMEOUT", "2s")]);
        let (round, others) = (job.commit(1), job.all_but(&[sleeper]));
        job.pause(sleeper);
        let refusal = job.ask(&others, Order::Close);
        assert!(matches!(refusal, Got::Failed { fault: Fault::Unreachable { .. }, .. }), "{refusal:?}");
        job.resume(sleeper);
        assert_eq!(job.ask(&[sleeper], Order::Close), refusal);
        job.check_kept(round, 1);

        job.order(&[sleeper], Order::Close);
        sleep(Duration::from_millis(500));
        job.pause(sleeper);
        let end = job.ask(&others, Order::Close);
        job.resume(sleeper);
        // Only a leaf of the tree can have passed on all that its call must.
        assert!(matches!((sleeper, &end), (5, Got::Done) | (0 | 2, Got::Failed { .. })), "{end:?}");
        assert_eq!(job.got(sleeper), end);
    }
}

#[test]
fn with_most_voters_dead_a_round_is_in_doubt_until_they_restart() {
    let mut job = Job::start(&[1, 1, 1], &[]);
    job.commit(1);
    job.kill(&[0, 1]);
    let doubt = job.ask(&[2], Order::StepWithin(2, Duration::from_secs(3)));
    assert_eq!(doubt, Got::InDoubt(Round(2), vec![Rank(0), Rank(1)]));
    job.restart(&[0, 1]);
    assert!(matches!(job.ask(&[2], Order::Outcome(Round(2))), Got::Failed { .. }));
    job.check_kept(Round(1), 1);
}
