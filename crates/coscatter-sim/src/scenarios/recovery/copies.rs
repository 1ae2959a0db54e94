//! Voters that start on copies of their stores, while the processes with the originals may only hang.

use super::backups::{images, join_all, last_commit};
use super::forks::forked;
use super::seats::misses_nobody;
use super::*;
use crate::disk::Image;
use crate::job::restore;

/// What becomes of a store on its way to another machine.
type Transfer = fn(&Image) -> Image;

fn start_elsewhere(trial: &mut Trial, rank: usize, transfer: Transfer) {
    let disk = Disk::of(transfer(&trial.job.processes[rank].disk.image));
    trial.job.start(Rank(rank as u32), 2, disk);
}

fn copied(ranks: &[u32]) -> Stop {
    Stop::Copied { ranks: ranks.iter().copied().map(Rank).collect() }
}

/// Ranks 0 and 1, two of the three voters, hang so long after a round is called, and are started on their stores
/// after a `transfer`. Rank 2 survives, or restarts too. Gives that round.
fn start_beside_a_hung_host(delay: Duration, survives: bool, transfer: Transfer) -> (Trial, Round) {
    let mut trial = job(&[0, 0, 1], 1).declaring_every_loss();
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
        start_elsewhere(&mut trial, rank, transfer);
        // The judge is to go on, so that the callers' commit states tell the whole story.
        trial.job.lose_disk(Rank(rank as u32), true);
    }
    trial.pass(ms(5000));
    (trial, round)
}

/// Then the two wake. Gives the outcomes that any caller has heard of that round.
fn copy_the_stores_of_a_hung_host(delay: Duration, survives: bool, transfer: Transfer) -> (Trial, Vec<bool>) {
    let (mut trial, round) = start_beside_a_hung_host(delay, survives, transfer);
    (0..2).for_each(|pid| trial.job.set_paused(pid, false));
    trial.pass(ms(5000));
    let outcomes = trial.job.processes.iter().filter_map(|it| it.caller.commit_state.outcome(round));
    let is_commit = outcomes.map(|outcome| !matches!(outcome, Outcome::Failed(_))).collect();
    (trial, is_commit)
}

fn is_split(commits: &[bool]) -> bool {
    commits.contains(&true) && commits.contains(&false)
}

#[test]
fn voters_on_copied_stores_fail_no_round_that_their_hung_predecessors_can_commit() {
    let moved = Stop::Unfenced { ranks: vec![Rank(0), Rank(1)], round: Round(2) };
    for (transfer, expected) in [(Image::copied as Transfer, copied(&[0, 1])), (Image::moved, moved)] {
        let mut refusals = 0;
        for delay in (0..80).map(|nth| us(250 * nth)) {
            let (trial, commits) = copy_the_stores_of_a_hung_host(delay, true, transfer);
            assert!(!is_split(&commits), "after {delay:?}");
            assert_eq!(trial.stop_of(2), None, "after {delay:?}");
            let Some(stop) = trial.stop_of(3) else { continue };
            assert_eq!(stop, expected);
            refusals += 1;
            let (mut hung, _) = start_beside_a_hung_host(delay, true, transfer);
            assert_eq!(hung.stop_of(3), Some(stop.clone()));
            (0..2).for_each(|pid| hung.job.kill(pid));
            // Unless the job has gone on with the woken originals, the error's advice must work.
            let has_gone_on = |trial: &Trial| (0..3).all(|pid| misses_nobody(trial, pid));
            for mut trial in [trial, hung] {
                if has_gone_on(&trial) {
                    trial.commit_among(&[0, 1, 2]);
                    continue;
                }
                if matches!(stop, Stop::Copied { .. }) {
                    restore(&mut trial.job);
                } else {
                    (0..3).for_each(|pid| trial.job.kill(pid));
                    trial
                        .newest()
                        .into_iter()
                        .for_each(|pid| restart(&mut trial.job, pid, Fate::Intact, false));
                }
                trial.await_join(trial.job.newest(Rank(2)));
            }
        }
        assert!((1..80).contains(&refusals), "{refusals} of 80 were refused");
    }
}

#[test]
fn survivors_wait_while_voters_on_copies_are_refused_and_go_on_once_those_have_the_originals() {
    let mut refusals = 0;
    for delay in (0..80).map(|nth| us(250 * nth)) {
        let mut trial = job(&[0, 0, 1], 1);
        trial.pass(ms(100));
        trial.call();
        trial.pass_time(delay).unwrap();
        trial.job.habits.rest_after = Some(Round(0));
        (0..2).for_each(|pid| trial.job.kill(pid));
        (0..2).for_each(|rank| start_elsewhere(&mut trial, rank, Image::copied));
        trial.pass(ms(5000));
        for rank in 0..2 {
            if trial.stop_of(3 + rank).is_some() {
                refusals += 1;
                start_elsewhere(&mut trial, rank, Image::clone);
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
        let (trial, commits) = copy_the_stores_of_a_hung_host(delay, false, Image::copied);
        assert!(!is_split(&commits), "one round has both committed and failed");
        trial.newest().into_iter().for_each(|pid| assert_eq!(trial.stop_of(pid), Some(copied(&[0, 1]))));
    }
}

#[test]
fn a_process_that_is_shut_out_by_a_history_without_its_commit_says_so() {
    let runs = (0..80).map(|nth| copy_the_stores_of_a_hung_host(us(250 * nth), false, Image::moved));
    let (trial, _) = runs.into_iter().find(|(_, commits)| is_split(commits)).unwrap();
    assert_eq!(forked(trial.stop_of(0)), [0]);
}

#[test]
fn a_whole_job_resumes_unasked_on_the_same_folders_or_if_few_voters_are_on_copies() {
    for transfers in
        [[Image::moved as Transfer; 2], [Image::clone, Image::copied], [Image::moved, Image::copied]]
    {
        let mut trial = job(&[0, 0, 1], 1);
        let commit = last_commit(&trial);
        trial.power_off();
        restart(&mut trial.job, 2, Fate::Intact, false);
        (0..2).for_each(|rank| start_elsewhere(&mut trial, rank, transfers[rank]));
        join_all(&mut trial);
        assert_eq!(last_commit(&trial), commit);
    }
}

/// The judge excuses no loss here.
#[test]
fn a_job_resumes_on_copies_only_after_a_restore_whether_it_has_crashed_or_closed() {
    for (places, has_closed) in
        [&[0][..], &[0, 1], &[0, 0, 1]].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut trial = job(places, 0);
        trial.pass(ms(100));
        let commit = last_commit(&trial);
        if has_closed {
            trial.job.habits.close_at = Some(0);
            trial.call();
            trial.until("the close", |job| job.processes.iter().all(|it| it.node.is_none())).unwrap();
            trial.job.habits.close_at = None;
        }
        let copies = Vec::from_iter(trial.power_off().iter().map(Image::copied));
        assert_eq!(trial.refuse(&copies), copied(&Vec::from_iter(0..places.len() as u32)));
        restore(&mut trial.job);
        join_all(&mut trial);
        assert_eq!(last_commit(&trial), commit);
    }
}

#[test]
fn a_restore_that_has_missed_a_store_or_used_two_names_stops_the_start_until_it_is_made_whole() {
    let mut trial = job(&[0, 1, 2], 0);
    trial.pass(ms(100));
    let (commit, mut stores) =
        (last_commit(&trial), Vec::from_iter(trial.power_off().iter().map(Image::copied)));
    let mixed = Stop::Mixed { ranks: vec![Rank(2)], others: vec![Rank(0), Rank(1)] };
    stores = vec![stores[0].restored(1), stores[1].restored(1), stores[2].clone()];
    assert_eq!(trial.refuse(&stores), mixed);
    stores[2] = stores[2].restored(2);
    assert_eq!(trial.refuse(&stores), mixed);
    trial.start_all_on(&Vec::from_iter(stores.iter().map(|it| it.restored(1))));
    join_all(&mut trial);
    assert_eq!(last_commit(&trial), commit);
}

#[test]
fn a_copy_stays_one_after_it_has_saved_a_promise() {
    let mut trial = job(&[0, 1, 2], 0);
    trial.pass(ms(100));
    let mut stores = trial.power_off();
    stores[0] = stores[0].copied();
    trial.start_all_on(&stores);
    while images(&trial)[0].saved == stores[0].saved {
        trial.advance().unwrap();
    }
    let promised = trial.power_off().remove(0);
    assert_eq!(trial.refuse(&[promised, stores[1].copied(), stores[2].clone()]), copied(&[0, 1]));
}

/// They are another job, and may commit what they like. But they must take no part in the restored one.
#[test]
fn originals_that_wake_after_a_restore_neither_join_the_restored_job_nor_change_it() {
    for (delay, absent) in (0..40).flat_map(|nth| [(us(500 * nth), None), (us(500 * nth), Some(2))]) {
        let mut trial = job(&[0, 1, 2], 0);
        trial.pass(ms(100));
        trial.call();
        trial.pass_time(delay).unwrap();
        trial.job.habits.rest_after = Some(Round(0));
        let stores = Vec::from_iter(images(&trial).iter().map(|it| it.copied().restored(1)));
        // A paused process would keep the seed's address.
        trial.job.kill(0);
        (1..3).for_each(|pid| trial.job.set_paused(pid, true));
        trial.pass(ms(1500));
        trial.roll_back();
        let pids =
            Vec::from_iter((0..3).filter(|&it| Some(it) != absent).map(|it| trial.start_on(it, &stores[it])));
        trial.pass(ms(3000));
        let commit = absent.is_none().then(|| last_commit(&trial));
        (1..3).for_each(|pid| trial.job.set_paused(pid, false));
        trial.pass(ms(15_000));
        match commit {
            Some(commit) => {
                assert!(
                    pids.iter().all(|&pid| trial.stop_of(pid).is_none()) && last_commit(&trial) == commit
                );
                assert!((1..3).all(|pid| trial.stop_of(pid).is_some()));
                trial.commit_among(&pids);
            }
            None => assert!(pids.iter().all(|&pid| !trial.job.processes[pid].caller.has_joined)),
        }
    }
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
        trial.job.start(Rank(rank as u32), 1, Disk::of(stores[of].copied()));
    }
    trial.roll_back();
    trial.pass(ms(5000));
    assert_eq!(trial.stop_of(3), Some(copied(&[0, 1, 2])));
}

/// The new ranks read the bytes of a power loss, and the old ones see a pause.
#[test]
#[should_panic(expected = "one round has both committed and failed")]
fn known_issue_a_job_that_restarts_on_snapshots_of_whole_volumes_does_not_fence_its_hung_processes() {
    for delay in (0..80).map(|nth| us(250 * nth)) {
        let (_, commits) = copy_the_stores_of_a_hung_host(delay, false, Image::moved);
        assert!(!is_split(&commits), "one round has both committed and failed");
    }
}

/// So whatever lets a job resume after that power loss has it go on beside the originals too.
#[test]
fn ranks_on_snapshots_cannot_tell_hung_originals_from_a_power_loss() {
    let run = |delay, has_lost_power: bool| {
        let mut trial = job(&[0, 0, 1], 1);
        trial.pass(ms(100));
        let round = trial.call();
        trial.pass_time(delay).unwrap();
        (0..2).for_each(|pid| trial.job.set_paused(pid, true));
        trial.pass(ms(1500));
        trial.job.kill(2);
        trial.job.habits.rest_after = Some(Round(0));
        trial.pass(ms(1500));
        let stores = Vec::from_iter(images(&trial).iter().map(Image::moved));
        (0..2).filter(|_| has_lost_power).for_each(|pid| trial.job.kill(pid));
        trial.job.permit = Some(coscatter_base::Permit::Lacking);
        trial.job.agenda.rng.seed(0);
        for (rank, store) in (0..).map(Rank).zip(stores) {
            trial.job.start(rank, 1, Disk::of(store));
            trial.job.lose_disk(rank, true);
        }
        trial.pass(ms(5000));
        let seen = Vec::from_iter(
            trial.job.processes[3..].iter().map(|it| (it.disk.image.saved.clone(), it.control_messages)),
        );
        (0..2).filter(|_| !has_lost_power).for_each(|pid| trial.job.set_paused(pid, false));
        trial.pass(ms(5000));
        let outcomes = trial.job.processes.iter().filter_map(|it| it.caller.commit_state.outcome(round));
        (seen, is_split(&Vec::from_iter(outcomes.map(|it| !matches!(it, Outcome::Failed(_))))))
    };
    let runs = (0..80).map(|nth| [true, false].map(|it| run(us(250 * nth), it)));
    let splits = runs.filter(|[(after_loss, is_wrong), (beside_originals, has_split)]| {
        assert!(after_loss == beside_originals && !is_wrong);
        *has_split
    });
    assert!(splits.count() > 0);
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
            let copy = Disk::of(trial.job.processes[rank].disk.image.copied());
            trial.job.start(Rank(rank as u32), rank.min(1), copy);
        }
        trial.pass(ms(5000));
        assert!(matches!(trial.stop_of(5), Some(Stop::Copied { .. })), "{:?}", trial.stop_of(5));
        if is_killed {
            trial.job.kill(3)
        } else {
            trial.job.set_paused(3, true)
        }
        trial.pass(ms(2000));
        trial.start_afresh(3, 1);
        for (rank, original) in
            (0..3).map(|pid| (pid, trial.job.processes[pid].disk.image.clone())).collect::<Vec<_>>()
        {
            trial.start_on(rank, &original);
        }
        trial.newest().into_iter().for_each(|pid| trial.await_join(pid));
    }
}
