//! Voters that start on copies of their stores, while the processes with the originals may only hang.

use super::forks::forked;
use super::*;
use coscatter_base::Predecessor;

fn start_on_a_copy(trial: &mut Trial, rank: usize, predecessor: Predecessor) {
    let mut copy = Disk::of(trial.job.processes[rank].disk.image.clone());
    (copy.lock.place, copy.predecessor) = (1, predecessor);
    trial.job.start(Rank(rank as u32), 2, copy);
}

/// Ranks 0 and 1, two of the three voters, hang so long after a round is called, and are started on copies of their
/// stores, where they `find` this of them. Rank 2 survives, or restarts too. Then the two wake. Gives the outcomes that
/// any caller has heard of that round.
fn copy_the_stores_of_a_hung_host(delay: Duration, survives: bool, find: Predecessor) -> (Trial, Vec<bool>) {
    let mut trial = job(&[0, 0, 1], 1);
    trial.pass(ms(100));
    let round = trial.call();
    trial.pass_time(delay).unwrap();
    (0..2).for_each(|pid| trial.job.set_paused(pid, true));
    trial.pass(ms(1500));
    if !survives {
        trial.job.kill(2);
        restart(&mut trial.job, 2, Fate::Intact, false);
    }
    for rank in 0..2 {
        start_on_a_copy(&mut trial, rank, find);
        // The judge is to go on, so that the callers' commit states tell the whole story.
        trial.job.lose_disk(Rank(rank as u32), true);
    }
    trial.pass(ms(5000));
    (0..2).for_each(|pid| trial.job.set_paused(pid, false));
    trial.pass(ms(5000));
    let outcomes = trial.job.processes.iter().filter_map(|it| it.caller.commit_state.outcome(round));
    let is_commit = outcomes.map(|outcome| !matches!(outcome, Outcome::Failed(_))).collect();
    (trial, is_commit)
}

fn is_split(commits: &[bool]) -> bool {
    commits.contains(&true) && commits.contains(&false)
}

/// Kills the old processes and starts all ranks again, as the error says to.
fn vouch_and_resume(trial: &mut Trial) {
    (0..2).for_each(|pid| trial.job.kill(pid));
    for pid in trial.newest() {
        trial.job.processes[pid].disk.predecessor = Predecessor::Vouched;
        restart(&mut trial.job, pid, Fate::Intact, false);
    }
    trial.await_join(trial.job.newest(Rank(2)));
}

#[test]
fn voters_on_copied_stores_fail_no_round_that_their_hung_predecessors_can_commit() {
    for find in [Predecessor::Unknown, Predecessor::Elsewhere] {
        let mut refusals = 0;
        for delay in (0..80).map(|nth| us(250 * nth)) {
            let (mut trial, commits) = copy_the_stores_of_a_hung_host(delay, true, find);
            assert!(!is_split(&commits), "after {delay:?}");
            assert_eq!(trial.stop_of(2), None, "after {delay:?}");
            let Some(stop) = trial.stop_of(3) else { continue };
            assert_eq!(stop, Stop::Unfenced { ranks: vec![Rank(0), Rank(1)], round: Round(2) });
            refusals += 1;
            trial.job.kill(2);
            vouch_and_resume(&mut trial);
        }
        assert!((1..80).contains(&refusals), "{refusals} of 80 were refused");
    }
}

#[test]
fn survivors_wait_while_voters_on_copies_are_refused_and_go_on_once_those_are_vouched_for() {
    let mut refusals = 0;
    for delay in (0..80).map(|nth| us(250 * nth)) {
        let mut trial = job(&[0, 0, 1], 1);
        trial.pass(ms(100));
        trial.call();
        trial.pass_time(delay).unwrap();
        trial.job.habits.rest_after = Some(Round(0));
        (0..2).for_each(|pid| trial.job.kill(pid));
        (0..2).for_each(|rank| start_on_a_copy(&mut trial, rank, Predecessor::Unknown));
        trial.pass(ms(5000));
        for pid in 3..5 {
            if trial.stop_of(pid).is_some() {
                refusals += 1;
                trial.job.processes[pid].disk.predecessor = Predecessor::Vouched;
                restart(&mut trial.job, pid, Fate::Intact, false);
            }
        }
        assert_eq!(trial.newest()[2], 2);
        trial.commit_among(&trial.newest());
    }
    assert!(refusals > 0);
}

#[test]
fn a_whole_job_that_restarts_on_copies_of_live_stores_fails_no_round_that_the_old_voters_commit() {
    for delay in (0..80).map(|nth| us(250 * nth)) {
        let (trial, commits) = copy_the_stores_of_a_hung_host(delay, false, Predecessor::Unknown);
        assert!(!is_split(&commits), "one round has both committed and failed");
        for pid in trial.newest() {
            assert!(matches!(trial.stop_of(pid), Some(Stop::Unfenced { .. })), "after {delay:?}");
        }
    }
    vouch_and_resume(&mut copy_the_stores_of_a_hung_host(ms(0), false, Predecessor::Alive).0);
}

#[test]
fn a_process_that_is_shut_out_by_a_history_without_its_commit_says_so() {
    let runs = (0..80).map(|nth| copy_the_stores_of_a_hung_host(us(250 * nth), false, Predecessor::Vouched));
    let (trial, _) = runs.into_iter().find(|(_, commits)| is_split(commits)).unwrap();
    assert_eq!(forked(trial.stop_of(0)), [0]);
}

#[test]
fn a_whole_job_resumes_unasked_on_the_same_folders_or_if_most_old_voters_are_known_to_be_dead() {
    use Predecessor::{Alive, Elsewhere, Gone};
    for finds in [[Elsewhere; 2], [Gone; 2], [Gone, Alive]] {
        let mut trial = job(&[0, 0, 1], 1);
        trial.power_off();
        restart(&mut trial.job, 2, Fate::Intact, false);
        (0..2).for_each(|rank| start_on_a_copy(&mut trial, rank, finds[rank]));
        trial.newest().into_iter().for_each(|pid| trial.await_join(pid));
    }
}

#[test]
fn a_job_that_has_closed_resumes_unasked_on_copies_of_its_stores() {
    let mut trial = job(&[0, 0, 1], 1);
    trial.job.habits.close_at = Some(0);
    trial.call();
    trial.until("the close", |job| job.processes.iter().all(|it| it.node.is_none())).unwrap();
    trial.job.habits.close_at = None;
    restart(&mut trial.job, 2, Fate::Intact, false);
    (0..2).for_each(|rank| start_on_a_copy(&mut trial, rank, Predecessor::Unknown));
    trial.newest().into_iter().for_each(|pid| trial.await_join(pid));
}

#[test]
fn a_close_in_one_log_does_not_count_twice_if_two_ranks_start_on_copies_of_it() {
    let mut trial = job(&[0, 0, 1], 1);
    trial.pass(ms(100));
    for pid in 1..3 {
        closes::close_alone(&mut trial, pid);
        trial.job.set_paused(pid, true);
    }
    closes::close_alone(&mut trial, 0);
    trial.job.habits.close_at = None;
    let stores = trial.power_off();
    for (rank, of) in [0, 0, 2].into_iter().enumerate() {
        let mut copy = Disk::of(stores[of].clone());
        copy.lock.place = 1;
        trial.job.start(Rank(rank as u32), 1, copy);
    }
    trial.roll_back();
    trial.pass(ms(5000));
    assert!(matches!(trial.stop_of(3), Some(Stop::Unfenced { .. })), "{:?}", trial.stop_of(3));
}

/// The new ranks read the bytes of a power loss, and the old ones see a pause.
#[test]
#[should_panic(expected = "one round has both committed and failed")]
fn known_issue_a_job_that_restarts_on_snapshots_of_whole_volumes_does_not_fence_its_hung_processes() {
    for delay in (0..80).map(|nth| us(250 * nth)) {
        let (_, commits) = copy_the_stores_of_a_hung_host(delay, false, Predecessor::Elsewhere);
        assert!(!is_split(&commits), "one round has both committed and failed");
    }
}

/// Nothing tells it that the processes which had the originals do not only hang.
#[test]
#[should_panic(expected = "it needs the user's word")]
fn known_issue_a_job_that_has_crashed_does_not_resume_unasked_on_copies_on_other_machines() {
    let mut trial = job(&[0, 0, 1], 1);
    trial.power_off();
    restart(&mut trial.job, 2, Fate::Intact, false);
    (0..2).for_each(|rank| start_on_a_copy(&mut trial, rank, Predecessor::Unknown));
    trial.pass(ms(5000));
    assert!(!matches!(trial.stop_of(3), Some(Stop::Unfenced { .. })), "it needs the user's word");
}

#[test]
fn a_sealed_detached_rank_is_found_again_though_the_sibling_that_spoke_for_it_is_gone() {
    for is_killed in [true, false] {
        let mut trial = job(&[0, 1, 1, 1, 1], 0);
        trial.pass(ms(100));
        // Ranks 3 and 4 vote for a round that most voters don't live to log.
        let round = trial.call();
        trial
            .until("the blocks", |job| {
                job.processes.iter().all(|it| it.disk.image.sealed.keys().any(|id| id.round == round))
            })
            .unwrap();
        trial.job.habits.rest_after = Some(Round(0));
        (0..3).for_each(|pid| trial.job.kill(pid));
        for rank in 0..3 {
            let mut copy = Disk::of(trial.job.processes[rank].disk.image.clone());
            copy.lock.place = 1;
            trial.job.start(Rank(rank as u32), rank.min(1), copy);
        }
        trial.pass(ms(5000));
        assert!(matches!(trial.stop_of(5), Some(Stop::Unfenced { .. })), "{:?}", trial.stop_of(5));
        if is_killed {
            trial.job.kill(3)
        } else {
            trial.job.set_paused(3, true)
        }
        trial.pass(ms(2000));
        trial.start_afresh(3, 1);
        for pid in 5..8 {
            trial.job.processes[pid].disk.predecessor = Predecessor::Vouched;
            restart(&mut trial.job, pid, Fate::Intact, false);
        }
        trial.newest().into_iter().for_each(|pid| trial.await_join(pid));
    }
}
