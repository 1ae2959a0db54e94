//! A last commit that only a lost host had heard, when that host is restored from a backup whose test has left odd traces.

use super::backups::{
    disputed, images, join_all, restore_after, restore_in, run_in, run_on_copies, run_on_the_backup,
    start_on_copies,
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

fn assert_disputed(stops: Vec<Option<Stop>>) {
    for stop in stops {
        assert_eq!(stop, Some(disputed(2, None)));
    }
}

/// Tests `backup` 65 times in a row, each with so many `commits`. The last epoch no longer records the job's.
fn test_65_times(trial: &Trial, backup: &[Image], commits: usize) -> Vec<Image> {
    (0..65).fold(backup.to_vec(), |backup, nth| {
        let mut test = job(&trial.job.scenario.places, 0);
        // Or all tests would draw the same id for their epochs.
        test.job.agenda.rng.seed(nth);
        run_in(test, &backup, commits, |copy, _| copy.is_displaced = true)
    })
}

fn empty(rank: usize) -> Disk {
    Disk::of(Image { id: rank as u64, ..Image::default() })
}

#[test]
fn a_backup_that_was_tested_with_a_scatter_drops_no_commit() {
    for (is_gather, is_open) in LAST_ROUNDS {
        for stop in restore_after(is_gather, is_open, |trial, backup, _| run_on_the_backup(trial, backup, 1))
        {
            assert_eq!(stop, Some(disputed(2, Some(3))));
        }
    }
}

/// The other host has promised the number of the test's epoch, in a recovery of its own that was cut short too.
#[test]
fn a_backup_whose_test_was_killed_as_it_joined_drops_no_commit() {
    let kill_both = |trial: &mut Trial, backup: &[Image], stores: &mut [Image]| {
        let (mut test, number) = (job(&trial.job.scenario.places, 0), memory(&backup[0]).promised + 1);
        start_on_copies(&mut test, backup, |copy, _| copy.lock.place = 1);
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
    for (is_gather, is_open) in LAST_ROUNDS {
        assert_disputed(restore_after(is_gather, is_open, kill_both));
    }
}

#[test]
fn a_backup_that_was_tested_more_often_than_an_epoch_has_ancestors_drops_no_commit() {
    assert_disputed(restore_after(false, false, |trial, backup, _| test_65_times(trial, backup, 0)));
}

#[test]
fn a_backup_that_lacked_a_store_when_it_was_tested_drops_no_commit() {
    let lose_one = |copy: &mut Disk, rank| match rank {
        1 => *copy = empty(rank),
        _ => copy.lock.place = 1,
    };
    assert_disputed(restore_after(false, false, |trial, backup, _| {
        run_on_copies(trial, backup, 0, lose_one)
    }));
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
    let test = |trial: &mut Trial, backup: &[Image], _: &mut [Image]| {
        let mut test = job(&trial.job.scenario.places, 0);
        // Or it would draw the id of the job's epoch.
        test.job.agenda.rng.seed(1);
        run_in(test, &[&earlier[..2], &backup[2..]].concat(), 0, |copy, _| copy.lock.place = 1)
    };
    for is_gather in [false, true] {
        for stop in restore_in(restart, is_gather, false, test).into_iter().flatten() {
            assert_eq!(stop, disputed(3, None));
        }
    }
}

/// The same disks are left by a job that has gone on from that commit for 65 epochs, and has one host on old ones.
#[test]
fn a_backup_that_was_tested_65_times_with_commits_drops_no_commit() {
    restore_after(false, false, |trial, backup, _| {
        // The judge has not seen the calls of the tests.
        trial.roll_back();
        test_65_times(trial, backup, 1)
    });
}

/// The restored stores were made by the test, so none is a copy. They are like those of a spare that the job has taken in.
#[test]
fn a_backup_that_lacked_the_restored_host_when_it_was_tested_drops_no_commit() {
    let lose_the_first = |copy: &mut Disk, rank| match rank {
        0 | 1 => *copy = empty(rank),
        _ => copy.lock.place = 1,
    };
    restore_after(false, false, |trial, backup, _| run_on_copies(trial, backup, 0, lose_the_first));
}
