//! A last commit that only a lost host had heard, when that host is restored from a backup whose test has left odd traces.

use super::backups::{
    WAYS, Way, empty, images, join_all, last_commit, restore_after, restore_in, run_in, start_test,
    test_again, test_the_backup,
};
use super::*;
use crate::disk::Image;
use coscatter_base::codec::decode_prefix;
use coscatter_control::history::state::Memory;

/// Whether the last round is a gather, and whether it was open at the backup. No missing block gives these away.
const LAST_ROUNDS: [(bool, bool); 2] = [(true, false), (false, true)];

fn memory(image: &Image) -> Memory {
    decode_prefix(image.saved.as_ref().unwrap()).unwrap().0
}

/// Each of these `stops` names both sides. `restore_after` has seen to it that empty stores then resume the job with the commit.
fn check(stops: Vec<Option<Stop>>, expected: Option<Stop>) {
    stops.into_iter().for_each(|stop| assert_eq!(stop, expected));
}

fn ways_and_rounds() -> impl Iterator<Item = (Way, (bool, bool))> {
    WAYS.into_iter().flat_map(|way| LAST_ROUNDS.map(|round| (way, round)))
}

#[test]
fn a_tested_backup_drops_no_last_round_that_only_the_lost_host_had_heard() {
    for (way, (is_gather, is_open)) in ways_and_rounds().chain(WAYS.map(|way| (way, (false, false)))) {
        let test = |trial: &mut Trial, backup: &[Image], _: &mut [Image]| test_the_backup(trial, backup, way);
        check(restore_after(is_gather, is_open, test), way.stop(2, None));
    }
}

#[test]
fn a_backup_that_was_tested_with_a_scatter_drops_no_commit() {
    for (way, (is_gather, is_open)) in ways_and_rounds() {
        let test =
            |_: &mut Trial, backup: &[Image], _: &mut [Image]| run_in(job(&[0, 0, 1, 1], 0), backup, 1, way);
        check(restore_after(is_gather, is_open, test), way.stop(2, Some(3)));
    }
}

/// The other host has promised the number of the test's epoch, in a recovery of its own that was cut short too.
#[test]
fn a_backup_whose_test_was_killed_as_it_joined_drops_no_commit() {
    for (way, (is_gather, is_open)) in ways_and_rounds() {
        let kill_both = |trial: &mut Trial, backup: &[Image], stores: &mut [Image]| {
            let (mut test, number) = (job(&trial.job.scenario.places, 0), memory(&backup[0]).promised + 1);
            start_test(&mut test, backup, way);
            while images(&test)[..2].iter().any(|it| memory(it).epoch.unwrap().number < number) {
                test.advance().unwrap();
            }
            (0..2).for_each(|rank| _ = trial.start_afresh(rank, 0));
            (2..4).for_each(|rank| _ = trial.start_on(rank, &stores[rank]));
            while images(trial)[2..].iter().any(|it| memory(it).promised < number) {
                trial.advance().unwrap();
            }
            stores[2..].clone_from_slice(&trial.power_off()[2..]);
            test.power_off()
        };
        check(restore_after(is_gather, is_open, kill_both), way.stop(2, None));
    }
}

/// The last epoch no longer records the job's.
#[test]
fn a_backup_that_was_tested_more_often_than_an_epoch_has_ancestors_drops_no_commit() {
    for (way, commits) in [(Way::Restore, 0), (Way::Snapshot, 0), (Way::Snapshot, 1)] {
        let test = |trial: &mut Trial, backup: &[Image], _: &mut [Image]| {
            // The judge has not seen the calls of the tests.
            if commits > 0 {
                trial.roll_back();
            }
            test_again(trial, backup, (65, commits), way)
        };
        check(restore_after(false, false, test), way.stop(2, (commits > 0).then_some(131)));
    }
}

/// The stores that come back may all have been made by the test, like those of a spare that the job has taken in.
#[test]
fn a_backup_that_lacked_some_stores_when_it_was_tested_drops_no_commit() {
    for (way, (is_gather, is_open)) in ways_and_rounds().chain(WAYS.map(|way| (way, (false, false)))) {
        for lacking in [1..2, 0..2, 2..4] {
            let test = |trial: &mut Trial, backup: &[Image], _: &mut [Image]| {
                let mut backup = backup.to_vec();
                lacking.clone().for_each(|rank| backup[rank] = empty(rank));
                test_the_backup(trial, &backup, way)
            };
            check(restore_after(is_gather, is_open, test), way.stop(2, None));
        }
    }
}

#[test]
fn hosts_that_were_backed_up_in_two_epochs_and_tested_together_drop_no_commit() {
    let earlier = job(&[0, 0, 1, 1], 0).power_off();
    let restart = || {
        let mut trial = job(&[0, 0, 1, 1], 0);
        let stores = trial.power_off();
        trial.start_all_on(&stores);
        join_all(&mut trial);
        trial
    };
    for (way, is_gather) in WAYS.into_iter().flat_map(|way| [(way, false), (way, true)]) {
        let test = |trial: &mut Trial, backup: &[Image], _: &mut [Image]| {
            let mut test = job(&trial.job.scenario.places, 0);
            // Or it would draw the id of the job's epoch.
            test.job.agenda.rng.seed(1);
            run_in(test, &[&earlier[..2], &backup[2..]].concat(), 0, way)
        };
        check(restore_in(restart, is_gather, false, test), way.stop(3, None));
    }
}

/// On one machine the voters are the first five ranks, so most of the test's voters are on the host that comes back.
#[test]
fn a_backup_that_was_tested_with_other_voters_drops_no_commit() {
    let (places, mut stops) = ([0, 0, 0, 1, 1, 1, 2, 2, 2], 0);
    for delay in (0..60).map(|nth| us(250 * nth)) {
        let mut trial = job(&places, 0);
        trial.pass(ms(100));
        let (backup, round) = (images(&trial), trial.call());
        trial.pass_time(delay).unwrap();
        (3..9).for_each(|pid| trial.job.kill(pid));
        trial.pass(ms(100));
        trial.job.habits.rest_after = Some(Round(0));
        let (was_given, own) =
            (trial.job.processes[0].caller.commit_state.last_commit() == round, trial.power_off());
        if !was_given || own[3..].iter().any(|it| memory(it).heard.decided() >= round) {
            continue;
        }
        let mut test = job(&[0; 9], 0);
        // Or it would draw the id of the job's epoch.
        test.job.agenda.rng.seed(7);
        let tested = run_in(test, &backup, 0, Way::Snapshot);
        (0..3).for_each(|rank| trial.job.lose_disk(Rank(rank), true));
        let stop = trial.refuse(&[&tested[..3], &own[3..]].concat());
        assert!(matches!(stop, Stop::Disputed { round: its, .. } if its == round), "{stop}");
        trial.start_all_on(&[&[empty(0), empty(1), empty(2)], &own[3..]].concat());
        join_all(&mut trial);
        assert_eq!(last_commit(&trial).unwrap().0, round);
        stops += 1;
    }
    assert!(stops > 0, "the other hosts always heard it too");
}

/// The commit was open at a crash, and it is the next epoch's beginning that has decided it.
#[test]
fn a_snapshot_with_a_later_term_drops_no_commit_that_a_later_epoch_has_begun_with() {
    use coscatter_control::history::state::{Epoch, EpochConfig, RecoveryState};
    let mut trial = job(&[0, 1], 0);
    trial.pass(ms(100));
    let (before, round) = (memory(&images(&trial)[0]), trial.call());
    trial.commit(round).unwrap();
    let (first, with_it) = (before.epoch.unwrap(), memory(&images(&trial)[0]).tail.commit_state);
    let child = |number, commit_state: &CommitState, term| {
        let epoch = Epoch { id: coscatter_base::EpochId(number), number, ..first.clone() };
        let epoch = epoch.after(&first, commit_state.last_commit(), term);
        Memory::of(&EpochConfig { epoch, commit_state: commit_state.clone(), extra_replicas: Vec::new() })
    };
    // Nor is it excused by the word that a process of that start has left in a close.
    let mut all =
        RecoveryState::of(Rank(0), child(3, &before.heard, 9), Some(Round(0)), true, &[]).inheriting(true);
    all.merge(RecoveryState::of(Rank(1), child(2, &with_it, 1), None, true, &[]));
    let roster = trial.job.processes[0].roster.clone().unwrap();
    let adopted = all.adopt(&trial.job.scenario.job_config, roster.member_infos(), first, false);
    assert_eq!(
        adopted,
        Err(Stop::Disputed { round, logged: vec![Rank(1)], lacking: vec![Rank(0)], later: None })
    );
}
