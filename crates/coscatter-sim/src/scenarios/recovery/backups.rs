//! Restores that miss some stores, and backups that have been started.

use super::forks::{come_back_on, forked};
use super::*;
use crate::disk::Image;
use coscatter_base::BlockId;
use coscatter_base::codec::decode_prefix;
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

/// How a program is started on a backup, to test it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Way {
    /// On a copy, after `coscatter store restore`.
    Restore,
    /// On a snapshot of the volume, on another machine.
    Snapshot,
    /// On a snapshot in the very place of its original.
    InPlace,
}

pub(super) const WAYS: [Way; 3] = [Way::Restore, Way::Snapshot, Way::InPlace];

fn ranks(ranks: std::ops::Range<u32>) -> Vec<Rank> {
    ranks.map(Rank).collect()
}

impl Way {
    /// The stop of two hosts of two ranks, if the second has logged `round`, and the first is on a backup that was tested so.
    pub fn stop(self, round: u64, later: Option<u64>) -> Option<Stop> {
        Some(match self {
            Way::Restore => Stop::Mixed { ranks: ranks(0..2), others: ranks(2..4) },
            _ => Stop::Disputed {
                round: Round(round),
                logged: ranks(2..4),
                lacking: ranks(0..2),
                later: later.map(Round),
            },
        })
    }
}

pub(super) fn empty(rank: usize) -> Image {
    Image { id: rank as u64, ..Image::default() }
}

/// What a job that is started on `backup` leaves there. It runs apart from `trial`'s.
pub(super) fn test_the_backup(trial: &Trial, backup: &[Image], way: Way) -> Vec<Image> {
    run_in(job(&trial.job.scenario.places, 0), backup, 0, way)
}

/// The same for so many tests in a row, each with so many `commits`.
pub(super) fn test_again(
    trial: &Trial,
    backup: &[Image],
    (tests, commits): (u64, usize),
    way: Way,
) -> Vec<Image> {
    (0..tests).fold(backup.to_vec(), |backup, nth| {
        let mut test = job(&trial.job.scenario.places, 0);
        // Or all tests would draw the same id for their epochs.
        test.job.agenda.rng.seed(nth);
        run_in(test, &backup, commits, way)
    })
}

pub(super) fn start_test(test: &mut Trial, backup: &[Image], way: Way) {
    test.power_off();
    test.roll_back();
    test.job.declares_every_loss = true;
    let new_name = 1 + backup.iter().map(|it| it.location.inode).max().unwrap();
    let prepare = |image: &Image| match way {
        Way::Restore => image.copied().restored(new_name),
        Way::Snapshot => image.moved(),
        Way::InPlace => image.clone(),
    };
    test.start_all_on(&Vec::from_iter(backup.iter().map(prepare)));
}

pub(super) fn run_in(mut test: Trial, backup: &[Image], commits: usize, way: Way) -> Vec<Image> {
    start_test(&mut test, backup, way);
    join_all(&mut test);
    (0..commits).for_each(|_| _ = test.commit_among(&test.newest()));
    test.power_off()
}

pub(super) fn start_on_old(trial: &mut Trial, rank: usize, image: &Image) {
    trial.start_on(rank, image);
    trial.job.lose_disk(Rank(rank as u32), true);
}

/// Starts a job of three hosts on its `own` stores, but the last host on a `tested` backup. It must stop with no store
/// changed, and then go on from its last `commit` with empty stores for that host. Gives the stop.
fn refuse_the_last_host(
    trial: &mut Trial,
    own: &[Image],
    tested: &[Image],
    commit: Option<(Round, Outcome)>,
) -> Stop {
    (4..6).for_each(|rank| trial.job.lose_disk(Rank(rank), true));
    let stop = trial.refuse(&[&own[..4], &tested[4..]].concat());
    trial.start_all_on(&[&own[..4], &[empty(4), empty(5)]].concat());
    join_all(trial);
    assert_eq!(last_commit(trial), commit);
    trial.commit_among(&trial.newest());
    stop
}

fn assert_last_host_is_named(stop: Option<Stop>) {
    assert_eq!(stop, Some(Stop::Mixed { ranks: ranks(4..6), others: ranks(0..4) }));
}

#[test]
fn a_host_on_a_backup_that_has_been_started_stops_the_start_until_it_has_empty_stores() {
    for (way, tests, restarts) in
        WAYS.into_iter().flat_map(|it| [(it, 2, 0), (it, 2, 1), (it, 4, 0), (it, 64, 0)])
    {
        let mut trial = job(&[0, 0, 1, 1, 2, 2], 0);
        trial.pass(ms(100));
        let (commit, tested) = (last_commit(&trial), test_again(&trial, &images(&trial), (tests, 0), way));
        for _ in 0..restarts {
            let stores = trial.power_off();
            trial.start_all_on(&stores);
            join_all(&mut trial);
        }
        let own = trial.power_off();
        match refuse_the_last_host(&mut trial, &own, &tested, commit) {
            Stop::LogLost { .. } if way != Way::Restore => {}
            stop => assert_last_host_is_named(Some(stop)),
        }
    }
}

#[test]
fn a_running_job_goes_on_if_a_host_comes_back_on_a_backup_that_has_been_started() {
    for (way, restarts) in WAYS.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut trial = job(&[0, 0, 1, 1, 2, 2], 0);
        trial.pass(ms(100));
        let (commit, tested) = (last_commit(&trial), test_again(&trial, &images(&trial), (2, 0), way));
        for _ in 0..restarts {
            let stores = trial.power_off();
            trial.start_all_on(&stores);
            join_all(&mut trial);
        }
        let alive = trial.newest();
        alive[4..].iter().for_each(|&pid| trial.job.kill(pid));
        (4..6).for_each(|rank| start_on_old(&mut trial, rank, &tested[rank]));
        if way == Way::Restore {
            trial.pass(ms(5000));
            trial.newest()[4..].iter().for_each(|&pid| assert_last_host_is_named(trial.stop_of(pid)));
            (4..6).for_each(|rank| _ = trial.start_afresh(rank, 2));
        }
        join_all(&mut trial);
        assert_eq!((last_commit(&trial), &trial.newest()[..4]), (commit, &alive[..4]));
        trial.commit_among(&trial.newest());
    }
}

/// A survivor that has voted for the open round may have missed its commit, which only the others' lost disks had.
#[test]
fn most_voters_on_a_tested_snapshot_from_before_the_last_restart_stop_a_running_job() {
    let stops = |&delay: &Duration| {
        let mut trial = job(&[0, 0, 1], 0);
        trial.pass(ms(100));
        let tested = test_the_backup(&trial, &images(&trial), Way::Snapshot);
        // Or both jobs would draw the same id for their next epochs.
        trial.commit_among(&trial.newest());
        let stores = trial.power_off();
        let pids = trial.start_all_on(&stores);
        trial.commit_among(&pids);
        trial.call();
        trial.pass_time(delay).unwrap();
        pids[..2].iter().for_each(|&pid| trial.job.kill(pid));
        (0..2).for_each(|rank| start_on_old(&mut trial, rank, &tested[rank]));
        trial.pass(ms(5000));
        matches!(trial.stop_of(pids[2]), Some(Stop::LogLost { .. }))
    };
    assert!((0..80).map(|nth| us(250 * nth)).filter(stops).count() > 0, "it always went on");
}

#[test]
fn one_of_two_hosts_is_restored_from_a_backup_that_has_been_started_and_no_commit_is_dropped() {
    let mut rescued = Vec::new();
    for (way, delay) in WAYS.into_iter().flat_map(|it| (0..80).map(move |nth| (it, us(250 * nth)))) {
        let mut trial = job(&[0, 0, 1, 1], 0).declaring_every_loss();
        trial.pass(ms(100));
        let tested = test_the_backup(&trial, &images(&trial), way);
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
        (0..2).for_each(|rank| start_on_old(&mut trial, rank, &tested[rank]));
        let pid = [trial.start_on(2, &second), trial.start_on(3, &third)][0];
        trial.pass(ms(5000));
        if let Some(stop) = trial.stop_of(pid) {
            assert_eq!(Some(stop), way.stop(round.0, None));
            trial.start_all_on(&[empty(0), empty(1), second, third]);
            join_all(&mut trial);
        }
        assert!(!was_given || last_commit(&trial).unwrap().0 == round, "{way:?}, after {delay:?}");
        rescued.extend(is_unheard.then_some(way));
    }
    assert!(WAYS.iter().all(|way| rescued.contains(way)));
}

#[test]
fn a_running_job_goes_on_from_its_own_log_if_a_host_on_a_tested_backup_is_killed_as_it_joins() {
    let (three, two) = (&[0, 0, 1, 1, 2, 2][..], &[0, 0, 1, 1][..]);
    let cases = [(three, Way::Restore), (two, Way::Restore), (three, Way::Snapshot), (two, Way::Snapshot)];
    for ((places, way), delay) in cases.into_iter().flat_map(|it| (0..30).map(move |nth| (it, ms(nth)))) {
        let mut trial = job(places, 0);
        trial.pass(ms(100));
        let (tested, host) = (test_the_backup(&trial, &images(&trial), way), places.len() - 2..places.len());
        for _ in 0..2 {
            trial.newest()[host.clone()].iter().for_each(|&pid| trial.job.kill(pid));
            host.clone().for_each(|rank| start_on_old(&mut trial, rank, &tested[rank]));
            trial.pass_time(delay).unwrap();
        }
        if way == Way::Restore {
            trial.pass(ms(10_000));
            assert!(matches!(trial.stop_of(trial.newest()[host.start]), Some(Stop::Mixed { .. })));
            host.for_each(|rank| _ = trial.start_afresh(rank as u32, places[rank]));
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
    for way in WAYS {
        let mut trial = job(&[0, 0, 1, 1], 0);
        trial.pass(ms(100));
        let tested = test_the_backup(&trial, &images(&trial), way);
        trial.job.kill(3);
        for _ in 0..6 {
            trial.call();
            trial.pass(ms(1500));
        }
        let failed = trial.job.processes[0].caller.commit_state.decided();
        assert!(failed > Round(5));
        trial.job.habits.rest_after = Some(Round(0));
        let stores = trial.power_off();
        (2..4).for_each(|rank| trial.job.lose_disk(Rank(rank), true));
        let sides = match trial.refuse(&[&stores[..2], &tested[2..]].concat()) {
            Stop::Mixed { ranks, others } if way == Way::Restore => (ranks, others),
            Stop::Disputed { lacking, logged, .. } if way != Way::Restore => (lacking, logged),
            stop => panic!("{way:?}: {stop}"),
        };
        assert_eq!(sides, (ranks(2..4), ranks(0..2)));
        trial.start_all_on(&[&stores[..2], &[empty(2), empty(3)]].concat());
        join_all(&mut trial);
        assert!(trial.job.processes[trial.job.newest(Rank(0))].caller.commit_state.decided() > failed);
    }
}

#[test]
fn a_backup_that_has_commits_of_its_own_is_the_one_that_is_named_and_ousts_nobody() {
    for way in [Way::Restore, Way::Snapshot] {
        let mut trial = job(&[0, 0, 1, 1, 2, 2], 0);
        trial.pass(ms(2000));
        let tested = run_in(job(&trial.job.scenario.places, 0), &images(&trial), 1, way);
        let (alive, own, commit) = (trial.newest(), images(&trial), last_commit(&trial));
        start_on_old(&mut trial, 5, &tested[5]);
        trial.pass(ms(5000));
        assert_eq!(forked(trial.stop_of(trial.job.newest(Rank(5)))), [5]);
        assert!(alive.iter().all(|&pid| trial.stop_of(pid).is_none()));

        alive.into_iter().for_each(|pid| trial.job.kill(pid));
        match refuse_the_last_host(&mut trial, &own, &tested, commit) {
            stop if way == Way::Restore => assert_last_host_is_named(Some(stop)),
            stop => assert!(matches!(stop, Stop::LogLost { .. }), "{stop}"),
        }
    }
}

#[test]
fn a_rank_gives_up_its_withheld_blocks_when_another_of_its_host_has_no_room_to_catch_up() {
    let mut trial = job(&[0, 0, 1, 1], 0);
    trial.pass(ms(100));
    let backup = images(&trial);
    (0..10).for_each(|_| _ = trial.commit_among(&trial.newest()));
    trial.job.habits.rest_after = Some(Round(0));
    (2..4).for_each(|pid| trial.job.kill(pid));
    start_on_old(&mut trial, 2, &backup[2]);
    let full = trial.start_afresh(3, 1);
    trial.job.processes[full].disk.health = Health::Full;
    trial.pass(ms(5000));
    let image = &trial.job.processes[trial.job.newest(Rank(2))].disk.image;
    assert!(image.orphans.is_empty() && backup[2].sealed.keys().all(|id| !image.sealed.contains_key(id)));
}

/// Of two hosts, only the first hears a round commit before both crash. It comes back on what a `test` has made of a backup
/// from before the round, or from while it `is_open`. That is also given the crashed stores. Gives the stop of each such run.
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
    let run = |delay: Option<Duration>| {
        let mut trial = begin().declaring_every_loss();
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
        match delay {
            Some(delay) => trial.pass_time(delay).unwrap(),
            // The very step in which it is decided, which the delays can miss.
            None => trial
                .step_until(|job| job.processes[pids[0]].node.as_ref().unwrap().status().decided == round),
        }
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
                    start_on_old(trial, rank, image);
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
    let stops = Vec::from_iter((0..80).map(|nth| Some(us(250 * nth))).chain([None]).filter_map(run));
    assert!(!stops.is_empty(), "the other host always heard it too");
    stops
}

#[test]
fn a_host_on_a_backup_that_was_tested_with_a_grid_is_named() {
    let mut trial = job(&[0, 0, 1, 1, 2, 2], 0);
    trial.pass(ms(100));
    let mut test = job(&trial.job.scenario.places, 0);
    // `World::grid` is a gather. The round before it fails for the restart.
    let gathers = Scenario { gather_percent: 100, ..Scenario::clone(&test.job.scenario) };
    test.job.judge.prescribe(Round(3), Shape::of(&gathers, Round(3)));
    let tested = run_in(test, &images(&trial), 1, Way::Restore);
    assert!(matches!(tested[4].given, Some((Round(3), Outcome::Gathered(_)))));
    let commit = trial.commit_among(&trial.newest());
    trial.job.habits.rest_after = Some(Round(0));
    let own = trial.power_off();
    assert_last_host_is_named(Some(refuse_the_last_host(&mut trial, &own, &tested, commit)));
}
