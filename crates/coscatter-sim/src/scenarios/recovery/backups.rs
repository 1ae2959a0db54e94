//! Restores that miss some stores, and backups that have been started.

use super::forks::{come_back_on, forked};
use super::*;
use crate::disk::Image;
use coscatter_base::codec::decode_prefix;
use coscatter_base::{BlockId, Predecessor};
use coscatter_control::history::state::Memory;

pub(super) fn images(trial: &Trial) -> Vec<Image> {
    trial.newest().into_iter().map(|pid| trial.job.processes[pid].disk.image.clone()).collect()
}

pub(super) fn join_all(trial: &mut Trial) {
    trial.newest().into_iter().for_each(|pid| trial.await_join(pid));
    trial.pass(ms(100));
}

pub(super) fn last_commit(trial: &Trial) -> Option<(Round, Outcome)> {
    trial.last_commit(trial.job.newest(Rank(0)))
}

/// The stop of two hosts of two ranks, of which the second has logged `round`, and the first has gone on without it.
pub(super) fn disputed(round: u64, later: Option<u64>) -> Stop {
    let (logged, lacking) = (vec![Rank(2), Rank(3)], vec![Rank(0), Rank(1)]);
    Stop::Disputed { round: Round(round), logged, lacking, later: later.map(Round) }
}

/// Backs a job up, and has it commit ten more scatters. Each rank's store is then restored, empty or missed.
fn restore(fates: &str) -> (Trial, Vec<Image>) {
    let mut trial = job(&Vec::from_iter(0..fates.len()), 0);
    trial.pass(ms(100));
    let backup = images(&trial);
    (0..10).for_each(|_| _ = trial.commit_among(&trial.newest()));
    trial.job.habits.rest_after = Some(Round(0));
    let mut stores = trial.power_off();
    for (rank, fate) in fates.chars().enumerate() {
        match fate {
            'r' => stores[rank] = backup[rank].clone(),
            'e' => stores[rank] = Disk::empty(&mut trial.job.agenda.rng).image,
            _ => continue,
        }
        trial.job.lose_disk(Rank(rank as u32), fate == 'r');
    }
    (trial, stores)
}

#[test]
fn a_restore_with_an_empty_store_and_a_missed_one_stops_the_start() {
    for fates in ["rem", "rrem", "rerem"] {
        let (mut trial, stores) = restore(fates);
        assert!(matches!(trial.refuse(&stores), Stop::LogLost { .. }), "{fates}");
    }
}

#[test]
fn expired_blocks_of_old_disks_are_left_to_the_user_if_later_ones_are_lost_and_else_deleted() {
    for (fates, has_loss) in [("rrmm", true), ("rmrm", false)] {
        let (mut trial, stores) = restore(fates);
        let pid = trial.start_all_on(&stores)[0];
        join_all(&mut trial);
        let (restored, image): (Vec<BlockId>, _) =
            (stores[0].sealed.keys().copied().collect(), &trial.job.processes[pid].disk.image);
        assert!(!restored.is_empty() && restored.iter().all(|id| !image.sealed.contains_key(id)));
        assert_eq!(image.orphans, if has_loss { restored } else { Vec::new() });
    }
}

#[test]
fn a_promise_for_another_epoch_of_the_same_number_does_not_make_a_restored_voter_current() {
    let mut trial = job(&[0, 1, 2], 0);
    trial.pass(ms(100));
    let mut backup = images(&trial);
    (0..6).for_each(|_| _ = trial.commit_among(&trial.newest()));
    trial.job.habits.rest_after = Some(Round(0));
    let crashed = trial.power_off();
    trial.start_all_on(&crashed);
    join_all(&mut trial);
    let missed = trial.power_off().remove(2);
    backup[2] = Disk::empty(&mut trial.job.agenda.rng).image;
    trial.roll_back();
    trial.start_all_on(&backup);
    join_all(&mut trial);
    let mut stores = trial.power_off();
    stores[2] = missed;
    assert!(matches!(trial.refuse(&stores), Stop::LogLost { .. }));
}

#[test]
fn a_store_from_before_a_restore_stops_only_its_own_rank_also_after_64_epochs() {
    let mut trial = job(&[0, 1], 0);
    let run = |trial: &mut Trial, stores: &[Image]| {
        let pids = trial.start_all_on(stores);
        trial.commit_among(&pids);
        trial.job.habits.rest_after = Some(Round(0));
        trial.power_off()
    };
    let first = trial.power_off();
    let backup = (0..66).fold(first, |stores, _| run(&mut trial, &stores));
    let abandoned = (0..2).fold(backup.clone(), |stores, _| run(&mut trial, &stores));
    trial.roll_back();
    trial.start_all_on(&backup);
    join_all(&mut trial);
    come_back_on(&mut trial, 1, &abandoned[1]);
}

/// What a job that is started on a copy of these stores leaves there. It runs apart from `trial`'s.
pub(super) fn test_the_backup(trial: &Trial, backup: &[Image]) -> Vec<Image> {
    run_on_the_backup(trial, backup, 0)
}

pub(super) fn run_on_the_backup(trial: &Trial, backup: &[Image], commits: usize) -> Vec<Image> {
    run_on_copies(trial, backup, commits, |copy, _| copy.lock.place = 1)
}

/// How the store of a rank shows that it is a copy.
pub(super) type Mark = fn(&mut Disk, usize);

pub(super) fn run_on_copies(trial: &Trial, backup: &[Image], commits: usize, mark: Mark) -> Vec<Image> {
    run_in(job(&trial.job.scenario.places, 0), backup, commits, mark)
}

pub(super) fn start_on_copies(test: &mut Trial, backup: &[Image], mark: Mark) {
    test.power_off();
    test.roll_back();
    for (rank, image) in backup.iter().enumerate() {
        let mut copy = Disk::of(image.clone());
        copy.predecessor = Predecessor::Vouched;
        mark(&mut copy, rank);
        test.job.start(Rank(rank as u32), test.job.scenario.places[rank], copy);
    }
}

pub(super) fn run_in(mut test: Trial, backup: &[Image], commits: usize, mark: Mark) -> Vec<Image> {
    start_on_copies(&mut test, backup, mark);
    join_all(&mut test);
    (0..commits).for_each(|_| _ = test.commit_among(&test.newest()));
    test.power_off()
}

pub(super) fn start_restored(trial: &mut Trial, rank: usize, image: &Image) {
    let mut disk = Disk::of(image.clone());
    disk.predecessor = Predecessor::Gone;
    trial.job.start(Rank(rank as u32), trial.job.scenario.places[rank], disk);
    trial.job.lose_disk(Rank(rank as u32), true);
}

#[test]
fn a_host_is_restored_from_a_backup_that_has_been_started_and_the_job_goes_on() {
    for (is_running, restarts) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let mut trial = job(&[0, 0, 1, 1, 2, 2], 0);
        trial.pass(ms(100));
        let commit = last_commit(&trial);
        let tested = test_the_backup(&trial, &test_the_backup(&trial, &images(&trial)));
        for _ in 0..restarts {
            let stores = trial.power_off();
            trial.start_all_on(&stores);
            join_all(&mut trial);
        }
        if is_running {
            trial.newest()[4..].iter().for_each(|&pid| trial.job.kill(pid));
        } else {
            let stores = trial.power_off();
            trial.start_all_on(&stores[..4]);
        }
        (4..6).for_each(|rank| start_restored(&mut trial, rank, &tested[rank]));
        join_all(&mut trial);
        assert_eq!(last_commit(&trial), commit);
        trial.commit_among(&trial.newest());
    }
}

/// A survivor that has voted for the open round may have missed its commit, which only the others' lost disks had.
#[test]
fn most_voters_on_a_tested_backup_from_before_the_last_restart_stop_a_running_job() {
    let stops = |&delay: &Duration| {
        let mut trial = job(&[0, 0, 1], 0);
        trial.pass(ms(100));
        let tested = test_the_backup(&trial, &images(&trial));
        // Or both jobs would draw the same id for their next epochs.
        trial.commit_among(&trial.newest());
        let stores = trial.power_off();
        let pids = trial.start_all_on(&stores);
        trial.commit_among(&pids);
        trial.call();
        trial.pass_time(delay).unwrap();
        pids[..2].iter().for_each(|&pid| trial.job.kill(pid));
        (0..2).for_each(|rank| start_restored(&mut trial, rank, &tested[rank]));
        trial.pass(ms(5000));
        matches!(trial.stop_of(pids[2]), Some(Stop::LogLost { .. }))
    };
    assert!((0..80).map(|nth| us(250 * nth)).filter(stops).count() > 0, "it always went on");
}

#[test]
fn one_of_two_hosts_is_restored_from_a_backup_that_has_been_started_and_no_commit_is_dropped() {
    let mut rescued = 0;
    for delay in (0..80).map(|nth| us(250 * nth)) {
        let mut trial = job(&[0, 0, 1, 1], 0);
        trial.pass(ms(100));
        let tested = test_the_backup(&trial, &images(&trial));
        let round = trial.call();
        trial.pass_time(delay).unwrap();
        (2..4).for_each(|pid| trial.job.set_paused(pid, true));
        let stores = images(&trial);
        (2..4).for_each(|pid| trial.job.kill(pid));
        trial.pass(ms(100));
        trial.job.habits.rest_after = Some(Round(0));
        let was_given = trial.job.processes[0].caller.commit_state.last_commit() == round;
        let [second, third] = [2, 3].map(|pid| trial.job.processes[pid].disk.image.clone());
        let is_unheard = was_given && stores[2].given.as_ref().is_none_or(|it| it.0 < round);
        (0..2).for_each(|pid| trial.job.kill(pid));
        (0..2).for_each(|rank| start_restored(&mut trial, rank, &tested[rank]));
        let pid = [trial.start_on(2, &second), trial.start_on(3, &third)][0];
        trial.pass(ms(5000));
        match trial.stop_of(pid) {
            Some(stop) => assert_eq!(stop, disputed(round.0, None)),
            None => assert!(!was_given || last_commit(&trial).unwrap().0 == round, "after {delay:?}"),
        }
        rescued += usize::from(is_unheard && trial.stop_of(pid).is_none());
    }
    assert!(rescued > 0);
}

#[test]
fn a_running_job_goes_on_from_its_own_log_if_a_host_on_a_tested_backup_is_killed_as_it_joins() {
    for (places, delay) in [&[0, 0, 1, 1, 2, 2][..], &[0, 0, 1, 1]]
        .into_iter()
        .flat_map(|it| (0..30).map(move |nth| (it, ms(nth))))
    {
        let mut trial = job(places, 0);
        trial.pass(ms(100));
        let (tested, host) = (test_the_backup(&trial, &images(&trial)), places.len() - 2..places.len());
        for _ in 0..2 {
            trial.newest()[host.clone()].iter().for_each(|&pid| trial.job.kill(pid));
            host.clone().for_each(|rank| start_restored(&mut trial, rank, &tested[rank]));
            trial.pass_time(delay).unwrap();
        }
        join_all(&mut trial);
        let saved = trial.job.processes[0].disk.image.saved.clone().unwrap();
        let [ours, theirs] = [&saved, tested[0].saved.as_ref().unwrap()]
            .map(|it| decode_prefix::<Memory>(it).unwrap().0.epoch.unwrap());
        assert!(trial.stop_of(0).is_none() && !ours.descends_from(theirs.id), "{places:?} after {delay:?}");
    }
}

#[test]
fn a_tested_backup_on_one_of_two_hosts_does_not_undo_the_failures_that_the_other_has_saved() {
    let mut trial = job(&[0, 0, 1, 1], 0);
    trial.pass(ms(100));
    let tested = test_the_backup(&trial, &images(&trial));
    trial.job.kill(3);
    for _ in 0..6 {
        trial.call();
        trial.pass(ms(1500));
    }
    let failed = trial.job.processes[0].caller.commit_state.decided();
    assert!(failed > Round(5));
    trial.job.habits.rest_after = Some(Round(0));
    let stores = images(&trial);
    (0..3).for_each(|pid| trial.job.kill(pid));
    trial.start_all_on(&stores[..2]);
    (2..4).for_each(|rank| start_restored(&mut trial, rank, &tested[rank]));
    join_all(&mut trial);
    assert!(trial.job.processes[trial.job.newest(Rank(0))].caller.commit_state.decided() > failed);
}

#[test]
fn a_backup_that_has_commits_of_its_own_is_the_one_that_is_named_and_ousts_nobody() {
    let mut trial = job(&[0, 0, 1, 1, 2, 2], 0);
    trial.pass(ms(2000));
    let tested = run_on_the_backup(&trial, &images(&trial), 1);
    let alive = trial.newest();
    let mut stores = images(&trial);
    start_restored(&mut trial, 5, &tested[5]);
    trial.pass(ms(5000));
    assert_eq!(forked(trial.stop_of(trial.job.newest(Rank(5)))), [5]);
    assert!(alive.iter().all(|&pid| trial.stop_of(pid).is_none()));

    alive.into_iter().for_each(|pid| trial.job.kill(pid));
    stores[4..].clone_from_slice(&tested[4..]);
    trial.start_all_on(&stores[..4]);
    (4..6).for_each(|rank| start_restored(&mut trial, rank, &stores[rank]));
    trial.pass(ms(5000));
    assert_eq!(forked(trial.stop_of(trial.job.newest(Rank(0)))), [4, 5]);
}

#[test]
fn a_rank_gives_up_its_withheld_blocks_when_another_of_its_host_has_no_room_to_catch_up() {
    let mut trial = job(&[0, 0, 1, 1], 0);
    trial.pass(ms(100));
    let backup = images(&trial);
    (0..10).for_each(|_| _ = trial.commit_among(&trial.newest()));
    trial.job.habits.rest_after = Some(Round(0));
    (2..4).for_each(|pid| trial.job.kill(pid));
    start_restored(&mut trial, 2, &backup[2]);
    let full = trial.start_afresh(3, 1);
    trial.job.processes[full].disk.health = Health::Full;
    trial.pass(ms(5000));
    let image = &trial.job.processes[trial.job.newest(Rank(2))].disk.image;
    assert!(image.orphans.is_empty() && backup[2].sealed.keys().all(|id| !image.sealed.contains_key(id)));
}

/// Of two hosts, only the first hears a round commit before both crash. It is restored from a backup that was made before
/// the round or while it `is_open`, and tested. Gives the stop of each such run, or none if the job has gone on with the commit.
fn restore_the_host_that_heard(is_gather: bool, is_open: bool, mark: Mark) -> Vec<Option<Stop>> {
    restore_after(is_gather, is_open, |trial, backup, _| run_on_copies(trial, backup, 0, mark))
}

/// The same after any `test`, which is given the backup and the crashed stores, and gives what it has made of the first.
pub(super) fn restore_after(
    is_gather: bool,
    is_open: bool,
    test: impl Fn(&mut Trial, &[Image], &mut [Image]) -> Vec<Image>,
) -> Vec<Option<Stop>> {
    restore_in(|| job(&[0, 0, 1, 1], 0), is_gather, is_open, test)
}

/// The same in the job that `begin` gives.
pub(super) fn restore_in(
    begin: impl Fn() -> Trial,
    is_gather: bool,
    is_open: bool,
    test: impl Fn(&mut Trial, &[Image], &mut [Image]) -> Vec<Image>,
) -> Vec<Option<Stop>> {
    let run = |delay: Duration| {
        let mut trial = begin();
        trial.pass(ms(100));
        let pids = trial.newest();
        let next = trial.job.processes[pids[0]].caller.commit_state.decided().next();
        let scenario =
            Scenario { gather_percent: 100 * u64::from(is_gather), ..Scenario::clone(&trial.job.scenario) };
        trial.job.judge.prescribe(next, Shape::of(&scenario, next));
        let (mut backup, round) = (images(&trial), trial.call());
        let has_block = |image: &Image| image.sealed.keys().any(|id| id.round == round);
        while is_open && !backup[..2].iter().all(has_block) {
            trial.advance().unwrap();
            backup = images(&trial);
        }
        trial.pass_time(delay).unwrap();
        let mut stores = images(&trial);
        pids[2..].iter().for_each(|&pid| trial.job.kill(pid));
        trial.pass(ms(100));
        let has_heard = |pid: Pid| trial.job.processes[pid].caller.commit_state.last_commit() == round;
        let has_saved = |it: &Image| {
            decode_prefix::<Memory>(it.saved.as_ref().unwrap()).unwrap().0.heard.decided() >= round
        };
        stores[2..].clone_from_slice(&images(&trial)[2..]);
        if !has_heard(pids[0]) || stores[2..].iter().any(has_saved) {
            return None;
        }
        trial.job.habits.rest_after = Some(Round(0));
        pids[..2].iter().for_each(|&pid| trial.job.kill(pid));
        let tested = test(&mut trial, &backup, &mut stores);
        let start = |trial: &mut Trial, is_restored: bool| {
            for (rank, image) in tested[..2].iter().enumerate() {
                if is_restored {
                    start_restored(trial, rank, image);
                } else {
                    trial.start_afresh(rank as u32, 0);
                }
            }
            let pid = [2, 3].map(|rank| trial.start_on(rank, &stores[rank]))[0];
            trial.pass(ms(5000));
            trial.stop_of(pid)
        };
        let stop = start(&mut trial, true);
        assert!(stop.is_none() || start(&mut trial, false).is_none(), "empty stores do not resume it");
        assert_eq!(last_commit(&trial).unwrap().0, round, "a commit has been dropped, after {delay:?}");
        Some(stop)
    };
    let stops = Vec::from_iter((0..80).map(|nth| us(250 * nth)).filter_map(run));
    assert!(!stops.is_empty(), "the other host always heard it too");
    stops
}

#[test]
fn a_tested_backup_drops_no_last_gather_and_no_scatter_that_was_open_as_it_was_made() {
    for (is_gather, is_open) in [(true, false), (false, true)] {
        for stop in restore_the_host_that_heard(is_gather, is_open, |copy, _| copy.lock.place = 1) {
            assert_eq!(stop, Some(disputed(2, None)));
        }
    }
}

#[test]
fn a_backup_of_one_host_that_was_tested_beside_empty_stores_drops_no_commit() {
    let empty_the_second = |copy: &mut Disk, rank| match rank {
        0 | 1 => copy.lock.place = 1,
        _ => *copy = Disk::of(Image { id: rank as u64, ..Image::default() }),
    };
    for (is_gather, is_open) in [(true, false), (false, true)] {
        restore_the_host_that_heard(is_gather, is_open, empty_the_second);
    }
}

#[test]
fn a_snapshot_that_was_tested_on_its_own_machine_drops_no_commit() {
    restore_the_host_that_heard(false, false, |copy, _| copy.is_displaced = true);
}

/// The same disks are left by a job that has moved and failed that round, and whose other host is back on old ones.
#[test]
#[should_panic(expected = "the loss of one host stops the job")]
fn known_issue_one_of_two_hosts_on_a_tested_backup_can_stop_the_job() {
    let stops = restore_the_host_that_heard(true, false, |copy, _| copy.lock.place = 1);
    assert!(stops.iter().all(Option::is_none), "the loss of one host stops the job");
}

/// To its stores the test is a restart of the job, after which the other host is back on old disks.
#[test]
fn a_snapshot_that_was_tested_in_the_place_of_its_original_drops_no_commit() {
    for stop in restore_the_host_that_heard(false, false, |_, _| {}) {
        assert_eq!(stop, Some(disputed(2, None)));
    }
}

/// The same disks are left by a job that has moved and made its grid, and whose other hosts are back on old ones.
#[test]
#[should_panic(expected = "the loss of one host stops the job: Some(Forked { ranks: [Rank(4), Rank(5)]")]
fn known_issue_a_host_on_a_backup_that_was_tested_with_a_grid_stops_the_job() {
    let mut trial = job(&[0, 0, 1, 1, 2, 2], 0);
    trial.pass(ms(100));
    let mut test = job(&trial.job.scenario.places, 0);
    // `World::grid` is a gather. The round before it fails for the restart.
    let gathers = Scenario { gather_percent: 100, ..Scenario::clone(&test.job.scenario) };
    test.job.judge.prescribe(Round(3), Shape::of(&gathers, Round(3)));
    let tested = run_in(test, &images(&trial), 1, |copy, _| copy.lock.place = 1);
    assert!(matches!(tested[4].given, Some((Round(3), Outcome::Gathered(_)))));
    trial.commit_among(&trial.newest());
    trial.job.habits.rest_after = Some(Round(0));
    let stores = trial.power_off();
    trial.start_all_on(&stores[..4]);
    (4..6).for_each(|rank| start_restored(&mut trial, rank, &tested[rank]));
    trial.pass(ms(5000));
    let stop = trial.stop_of(trial.job.newest(Rank(0)));
    assert!(stop.is_none(), "the loss of one host stops the job: {stop:?}");
}

#[test]
fn a_backup_is_known_for_one_after_as_many_tests_as_an_epoch_has_ancestors() {
    for tests in [4, 64] {
        let mut trial = job(&[0, 0, 1, 1, 2, 2], 0);
        trial.pass(ms(100));
        let commit = last_commit(&trial);
        let test = |backup: Vec<Image>, nth| {
            let mut test = job(&trial.job.scenario.places, 0);
            // Or all tests would draw the same id for their epochs.
            test.job.agenda.rng.seed(nth);
            run_in(test, &backup, 0, |copy, _| copy.is_displaced = true)
        };
        let tested = (0..tests).fold(images(&trial), test);
        let stores = trial.power_off();
        trial.start_all_on(&stores[..4]);
        (4..6).for_each(|rank| start_restored(&mut trial, rank, &tested[rank]));
        join_all(&mut trial);
        assert_eq!(last_commit(&trial), commit);
    }
}
