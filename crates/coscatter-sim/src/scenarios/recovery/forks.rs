//! Histories that fork: by a replaced process that wakes, by a restore from a backup, or with the store of another run.

use super::*;
use crate::disk::Image;
use crate::judge::forks::{Dropped, last_commit};

impl Trial {
    /// The newest process of each rank.
    pub(super) fn newest(&self) -> Vec<Pid> {
        self.job.judge.witnesses.iter().map(|it| it.pid).collect()
    }

    pub(super) fn last_commit(&self, pid: Pid) -> Option<(Round, Outcome)> {
        last_commit(&self.job.processes[pid].caller.commit_state)
    }

    /// Has these processes commit a round, until the moment at which the last of them is told. It asks no judge.
    pub(super) fn commit_among(&mut self, pids: &[Pid]) -> Option<(Round, Outcome)> {
        pids.iter().for_each(|&pid| self.await_join(pid));
        self.pass(ms(100));
        self.call();
        let round = self.job.processes[pids[0]].caller.commit_state.decided().next();
        self.job.habits.rest_after = Some(round);
        self.step_until(|job| {
            pids.iter().all(|&pid| job.processes[pid].caller.commit_state.last_commit() == round)
        });
        self.last_commit(pids[0])
    }

    pub(super) fn stop_of(&self, pid: Pid) -> Option<Stop> {
        match &self.job.processes[pid].exit {
            Some((Exit::Stopped(stop), _)) => Some(stop.clone()),
            _ => None,
        }
    }

    /// Kills all ranks, with all that their disks were still to do, and gives their stores.
    pub(super) fn power_off(&mut self) -> Vec<Image> {
        let pids = self.newest();
        let images = pids.iter().map(|&pid| self.job.processes[pid].disk.image.clone()).collect();
        pids.into_iter().for_each(|pid| self.job.kill(pid));
        images
    }

    pub(super) fn start_on(&mut self, rank: usize, image: &Image) -> Pid {
        self.job.start(Rank(rank as u32), self.job.scenario.places[rank], Disk::of(image.clone()));
        self.job.newest(Rank(rank as u32))
    }

    pub(super) fn start_all_on(&mut self, images: &[Image]) -> Vec<Pid> {
        images.iter().enumerate().map(|(rank, image)| self.start_on(rank, image)).collect()
    }

    /// Starts the whole job, which must stop with no store changed. Gives the cause, which is the same for all.
    pub(super) fn refuse(&mut self, images: &[Image]) -> Stop {
        let pids = self.start_all_on(images);
        self.pass(ms(5000));
        let stop = self.stop_of(pids[0]).expect("the job has gone on");
        for (&pid, image) in pids.iter().zip(images) {
            let after = &self.job.processes[pid].disk.image;
            assert_eq!(self.stop_of(pid).as_ref(), Some(&stop));
            assert!(after.saved == image.saved && after.sealed == image.sealed, "a store has changed");
        }
        stop
    }

    /// Tells the judge that every disk is an old one.
    pub(super) fn roll_back(&mut self) {
        (0..self.job.scenario.size()).for_each(|rank| self.job.lose_disk(Rank(rank as u32), true));
    }

    fn store_of_another_run_for(&self, rank: u32) -> Image {
        Trial::store_of_another_run(&self.job.scenario, Rank(rank)).image
    }
}

pub(super) fn forked(stop: Option<Stop>) -> Vec<u32> {
    match stop {
        Some(Stop::Forked { ranks, .. }) => ranks.iter().map(|rank| rank.0).collect(),
        other => panic!("it has not stopped for a fork: {other:?}"),
    }
}

/// Rank 1 hangs and is replaced, and a round commits. The replacement hangs, rank 0 returns on an empty disk, and goes on
/// with the process that hung first. Gives that rank 0 and the replacement.
fn wake_a_predecessor(durability: Durability, phase: u64) -> (Trial, Pid, Pid) {
    let mut trial = job_with(durability, &[0, 1], 0).declaring_every_loss();
    // Which of two epochs has the greater id is chance.
    trial.job.agenda.rng.seed(phase);
    trial.job.kill(0);
    restart(&mut trial.job, 0, Fate::Intact, false);
    trial.commit_among(&[2, 1]);
    trial.job.set_paused(1, true);
    trial.pass(ms(2000));
    let replacement = trial.start_afresh(1, 2);
    trial.commit_among(&[replacement, 2]);
    trial.job.habits.rest_after = Some(Round(0));
    trial.job.set_paused(replacement, true);
    trial.job.kill(2);
    let founder = trial.start_afresh(0, 0);
    trial.pass(ms(2000));
    trial.job.set_paused(1, false);
    trial.await_join(founder);
    (trial, founder, replacement)
}

#[test]
fn of_two_running_processes_that_have_given_different_commits_one_stops() {
    for (phase, durability) in (0..8).zip([Durability::Stored, Durability::Bare].into_iter().cycle()) {
        let (mut trial, founder, replacement) = wake_a_predecessor(durability, phase);
        trial.commit_among(&[founder, 1]);
        let before = [founder, replacement].map(|pid| trial.last_commit(pid));
        trial.job.set_paused(replacement, false);
        trial.pass(ms(10_000));
        assert_eq!(forked(trial.stop_of(founder).or(trial.stop_of(replacement))).len(), 1);
        assert_eq!([founder, replacement].map(|pid| trial.last_commit(pid)), before);
    }
}

#[test]
fn a_job_goes_on_from_the_one_of_two_histories_that_has_all_commits() {
    for phase in 0..6 {
        let (mut trial, founder, replacement) = wake_a_predecessor(Durability::Stored, phase);
        let commit = trial.last_commit(replacement);
        trial.job.set_paused(replacement, false);
        trial.pass(ms(10_000));
        // Its caller has heard the round of that commit fail.
        assert_eq!(trial.stop_of(founder), Some(Stop::Diverged { ranks: vec![Rank(0)] }));
        trial.job.kill(1);
        restart(&mut trial.job, founder, Fate::Intact, false);
        let founder = trial.job.newest(Rank(0));
        trial.await_join(founder);
        assert_eq!(trial.last_commit(founder), commit);
    }
}

#[test]
fn a_history_without_a_commit_does_not_win_by_a_greater_number() {
    let (mut trial, founder, replacement) = wake_a_predecessor(Durability::Stored, 0);
    trial.job.kill(founder);
    restart(&mut trial.job, founder, Fate::Intact, false);
    trial.await_join(trial.job.newest(Rank(0)));
    trial.job.set_paused(replacement, false);
    trial.pass(ms(10_000));
    assert_eq!(trial.stop_of(replacement), None);
    assert_eq!(trial.stop_of(trial.job.newest(Rank(0))), Some(Stop::Diverged { ranks: vec![Rank(0)] }));
}

#[test]
fn a_replacement_that_restarts_on_its_own_store_does_not_drop_its_commit() {
    let (mut trial, founder, replacement) = wake_a_predecessor(Durability::Stored, 0);
    trial.commit_among(&[founder, 1]);
    trial.job.kill(replacement);
    restart(&mut trial.job, replacement, Fate::Intact, false);
    trial.pass(ms(10_000));
    assert_eq!(forked(trial.stop_of(trial.job.newest(Rank(1)))), [1]);
    assert_eq!(trial.stop_of(founder), None);
}

/// A job of six is backed up, and commits in each of so many more `starts`. Then all but rank 3 are restored, and it gets
/// an empty disk. Gives the job, which is running, and the stores that were given up.
pub(super) fn restore_without_rank_3(starts: usize) -> (Trial, Vec<Image>) {
    let mut trial = job(&[0, 1, 2, 3, 4, 5], 0);
    let mut backup = trial.power_off();
    let mut abandoned = backup.clone();
    for _ in 0..starts {
        let pids = trial.start_all_on(&abandoned);
        (0..2).for_each(|_| _ = trial.commit_among(&pids));
        abandoned = trial.power_off();
    }
    backup[3] = Disk::empty(&mut trial.job.agenda.rng).image;
    trial.roll_back();
    trial.start_all_on(&backup).into_iter().for_each(|pid| trial.await_join(pid));
    (trial, abandoned)
}

#[test]
fn a_store_from_before_a_restore_stops_the_start_and_costs_no_commit() {
    for (starts, are_leftovers) in [(1, false), (2, false), (2, true), (70, false)] {
        let (mut trial, abandoned) = restore_without_rank_3(starts);
        let commit = trial.commit_among(&trial.newest());
        let mut images = trial.power_off();
        match are_leftovers {
            true => images[3].sealed.extend(abandoned[3].sealed.clone()),
            false => images[3] = abandoned[3].clone(),
        }
        // After more starts than an epoch has ancestors, only the voters' promises show that they had no part in them.
        for _ in 0..2 {
            match trial.refuse(&images) {
                Stop::LogLost { .. } if starts == 70 => {}
                stop => assert_eq!(forked(Some(stop)), [3]),
            }
        }
        images[3] = Disk::empty(&mut trial.job.agenda.rng).image;
        let founder = trial.start_all_on(&images)[0];
        trial.await_join(founder);
        assert_eq!(trial.last_commit(founder), commit);
    }
}

#[test]
fn a_store_from_before_a_restore_stops_only_its_own_rank_of_a_running_job() {
    for commits in 0..2 {
        let (mut trial, abandoned) = restore_without_rank_3(2);
        (0..commits).for_each(|_| _ = trial.commit_among(&trial.newest()));
        come_back_on(&mut trial, 3, &abandoned[3]);
    }
}

#[test]
fn a_store_from_before_a_restore_stops_only_its_own_rank_also_where_no_log_works_without_it() {
    for starts in 1..3 {
        let mut trial = job(&[0, 1], 0);
        let backup = trial.power_off();
        let mut abandoned = backup.clone();
        for _ in 0..starts {
            let pids = trial.start_all_on(&abandoned);
            trial.commit_among(&pids);
            abandoned = trial.power_off();
        }
        trial.roll_back();
        trial.start_all_on(&backup).into_iter().for_each(|pid| trial.await_join(pid));
        come_back_on(&mut trial, 1, &abandoned[1]);
    }
}

/// A running job of five is backed up, and commits so many more `scatters`. Gives the backup, but for rank 3's store.
fn restore_all_but_rank_3(scatters: usize) -> (Trial, Vec<Image>) {
    let mut trial = job(&[0, 1, 2, 3, 4], 0);
    trial.pass(ms(100));
    let mut images: Vec<Image> = (0..5).map(|pid| trial.job.processes[pid].disk.image.clone()).collect();
    (0..scatters).for_each(|_| _ = trial.commit_among(&trial.newest()));
    images[3] = trial.power_off().remove(3);
    trial.roll_back();
    (trial, images)
}

#[test]
fn a_restore_within_one_epoch_that_misses_a_voter_stops_the_start() {
    let (mut trial, images) = restore_all_but_rank_3(2);
    assert_eq!(trial.refuse(&images), Stop::LogLost { round: Round(4), voters: vec![0, 1, 2, 4] });
}

#[test]
fn a_restore_that_misses_a_voter_one_scatter_ahead_stops_the_start() {
    let (mut trial, mut images) = restore_all_but_rank_3(1);
    assert_eq!(trial.refuse(&images), Stop::LogLost { round: Round(3), voters: vec![0, 1, 2, 4] });
    images[3] = Disk::empty(&mut trial.job.agenda.rng).image;
    let founder = trial.start_all_on(&images)[0];
    trial.await_join(founder);
    assert_eq!(trial.last_commit(founder).map(|(round, _)| round), Some(Round(1)));
}

#[test]
fn a_power_loss_at_any_moment_of_a_scatter_is_not_taken_for_a_restore() {
    for delay in (0..80).map(|nth| us(250 * nth)) {
        let mut trial = job(&[0, 1, 2, 3, 4], 0);
        trial.pass(ms(100));
        trial.call();
        trial.pass_time(delay).unwrap();
        trial.job.habits.rest_after = Some(Round(0));
        let images = trial.power_off();
        trial.start_all_on(&images).into_iter().for_each(|pid| trial.await_join(pid));
    }
}

#[test]
fn a_backup_that_is_unpacked_over_newer_blocks_is_not_taken_for_current() {
    let mut trial = job(&[0, 1, 2], 0);
    let mut backup = trial.power_off();
    let pids = trial.start_all_on(&backup);
    trial.commit_among(&pids);
    for (old, new) in backup.iter_mut().zip(trial.power_off()) {
        old.sealed.extend(new.sealed);
    }
    assert!(matches!(trial.refuse(&backup), Stop::LogLost { .. }));
}

#[test]
fn blocks_of_an_epoch_that_the_job_does_not_descend_from_are_left_to_the_user() {
    let mut trial = job(&[0, 1, 2], 0);
    let backup = trial.power_off();
    let pids = trial.start_all_on(&backup);
    let (round, _) = trial.commit_among(&pids).unwrap();
    // No label knows the outcome of its own round.
    let mut leftovers = trial.power_off().remove(1).sealed;
    leftovers.retain(|id, _| id.round == round);
    trial.roll_back();
    let pids = trial.start_all_on(&backup);
    let commit = trial.commit_among(&pids);
    let mut images = trial.power_off();
    images[1].sealed.extend(leftovers.clone());
    let pid = trial.start_all_on(&images)[1];
    trial.await_join(pid);
    trial.pass(ms(100));
    assert_eq!(trial.last_commit(pid), commit);
    assert_eq!(trial.job.processes[pid].disk.image.orphans, Vec::from_iter(leftovers.into_keys()));
}

#[test]
fn an_old_disk_of_the_same_history_is_taken_however_many_epochs_it_has_missed() {
    let mut trial = job(&[0, 1, 2], 0);
    let old = trial.power_off();
    let mut images = old.clone();
    for _ in 0..70 {
        images[1] = old[1].clone();
        trial.job.lose_disk(Rank(1), true);
        let pids = trial.start_all_on(&images);
        trial.commit_among(&pids);
        images = trial.power_off();
    }
}

#[test]
fn old_voter_disks_stop_the_job_if_any_other_rank_has_given_a_later_commit() {
    for gather_percent in [0, 100] {
        let mut trial = job(&[0, 1, 2, 3, 4, 4], 0);
        trial.job.scenario = Scenario { gather_percent, ..Scenario::clone(&trial.job.scenario) }.into();
        let shape = Shape::of(&trial.job.scenario, Round(2));
        trial.job.judge.prescribe(Round(2), shape);
        trial.pass(ms(100));
        let mut images: Vec<Image> = (0..5).map(|pid| trial.job.processes[pid].disk.image.clone()).collect();
        trial.job.processes[5].disk.stall = ms(300);
        let (_, commit) = trial.commit_among(&trial.newest()).unwrap();
        assert_eq!(matches!(commit, Outcome::Gathered(_)), gather_percent == 100);
        images.push(trial.power_off().remove(5));
        assert!(matches!(trial.refuse(&images), Stop::LogLost { .. }));
    }
}

#[test]
fn a_job_that_goes_on_without_a_commit_that_one_of_its_stores_has_given_is_caught() {
    let mut trial = job(&[0, 1, 2], 0);
    let mut backup = trial.power_off();
    let pids = trial.start_all_on(&backup);
    backup[1].given = trial.commit_among(&pids);
    trial.power_off();
    trial.roll_back();
    trial.start_all_on(&backup);
    assert!(trial.pass_time(ms(5000)).unwrap_err().is::<Dropped>());
}

/// `rank` of a running job restarts on a store that must be refused. The job goes on once it has an empty one.
pub(super) fn come_back_on(trial: &mut Trial, rank: usize, image: &Image) {
    let survivor = trial.job.newest(Rank((rank == 0).into()));
    let commit = trial.last_commit(survivor);
    trial.job.kill(trial.job.newest(Rank(rank as u32)));
    let pid = trial.start_on(rank, image);
    trial.job.judge.may_have_forked = true;
    trial.pass(ms(5000));
    assert_eq!(forked(trial.stop_of(pid)), [rank as u32]);
    assert!(trial.job.processes[pid].had_cause);
    let after = &trial.job.processes[pid].disk.image;
    assert!(after.saved == image.saved && after.sealed == image.sealed, "its store has changed");
    assert_eq!(trial.last_commit(survivor), commit);
    restart(&mut trial.job, pid, Fate::Empty, false);
    trial.commit_among(&trial.newest());
}

#[test]
fn a_newcomer_with_the_store_of_another_run_stops_alone() {
    for rank in [0, 1, 5] {
        let mut trial = job(&[0, 1, 2, 3, 4, 5], 0);
        let stale = trial.store_of_another_run_for(rank);
        come_back_on(&mut trial, rank as usize, &stale);
    }
}

#[test]
fn the_blocks_of_another_run_stop_a_newcomer_whose_state_is_lost() {
    let mut trial = Trial::start(idle(vec![0, 1], Policy::Direct, JobConfig::min_budget_bytes(2))).unwrap();
    let stale = Image { saved: None, given: None, ..trial.store_of_another_run_for(1) };
    come_back_on(&mut trial, 1, &stale);
}

#[test]
fn a_running_job_without_a_commit_does_not_take_the_history_of_a_newcomer() {
    let mut trial = Trial::start(idle(vec![0, 1], Policy::Direct, JobConfig::min_budget_bytes(2))).unwrap();
    let stale = trial.store_of_another_run_for(1);
    come_back_on(&mut trial, 1, &stale);
}

#[test]
fn a_stop_as_forked_has_no_cause_if_the_named_store_is_only_old_or_new() {
    let mut trial = job(&[0, 1, 2], 0);
    let old = trial.power_off();
    let pids = trial.start_all_on(&old);
    trial.commit_among(&pids);
    trial.job.kill(pids[1]);
    trial.job.judge.may_have_forked = true;
    for pid in [trial.start_on(1, &old[1]), pids[0]] {
        let ranks = vec![trial.job.net.ends[pid].rank];
        assert!(!trial.job.has_cause(pid, &Stop::Forked { ranks, round: Round(1) }));
    }
}

#[test]
fn a_stop_as_forked_has_no_cause_if_it_names_the_running_job() {
    let mut trial = job(&[0, 1, 2], 0);
    trial.job.kill(1);
    let newcomer = trial.start_on(1, &trial.store_of_another_run_for(1));
    trial.job.judge.may_have_forked = true;
    let names = |rank| Stop::Forked { ranks: vec![Rank(rank)], round: Round(1) };
    assert!(trial.job.has_cause(newcomer, &names(1)) && !trial.job.has_cause(0, &names(0)));
}

#[test]
fn a_whole_job_that_starts_with_a_store_of_another_run_names_the_minority() {
    for rank in 0..3 {
        let mut trial = job(&[0, 1, 2], 0);
        let mut images = trial.power_off();
        images[rank as usize] = trial.store_of_another_run_for(rank);
        assert_eq!(forked(Some(trial.refuse(&images))), [rank]);
    }
}

#[test]
fn an_old_disk_of_a_history_that_was_wiped_stops_the_job_that_has_begun_since() {
    let mut trial = job(&[0, 1], 0);
    let wiped = trial.power_off();
    let pids = [trial.start_afresh(0, 0), trial.start_afresh(1, 1)];
    trial.commit_among(&pids);
    let images = [wiped[0].clone(), trial.power_off().remove(1)];
    assert_eq!(forked(Some(trial.refuse(&images))).len(), 1);
}

#[test]
fn a_process_of_another_job_takes_no_rank_of_a_running_job() {
    for (rank, is_dead) in [(0, true), (2, true), (2, false)] {
        let mut trial = job(&[0, 1, 2], 0);
        if is_dead {
            trial.job.kill(rank);
        }
        let stranger = trial.start_afresh(rank as u32, rank);
        let other = coscatter_base::WorldId { job: 1, ..Default::default() };
        trial.job.processes[stranger].node.as_mut().unwrap().set_world(other, false);
        trial.pass(ms(8000));
        assert!(matches!(trial.stop_of(stranger), Some(Stop::CannotJoin { .. })), "rank {rank}");
        assert!((0..3).all(|pid| trial.stop_of(pid).is_none()));
        trial.job.kill(rank);
        trial.start_afresh(rank as u32, rank);
        trial.commit_among(&trial.newest());
    }
}

/// These are also the disks of a job whose other host is on a snapshot that was started as often.
#[test]
#[should_panic(expected = "one host's old disk has stopped the job: Some(Disputed")]
fn known_issue_a_disk_that_has_missed_over_64_epochs_does_not_catch_up_in_a_job_of_two_hosts() {
    let mut trial = job(&[0, 1], 0);
    trial.pass(ms(100));
    let old = trial.power_off();
    let mut images = old.clone();
    for _ in 0..70 {
        let pids = trial.start_all_on(&images);
        trial.commit_among(&pids);
        images = trial.power_off();
    }
    trial.job.lose_disk(Rank(1), true);
    let pids = trial.start_all_on(&[images[0].clone(), old[1].clone()]);
    trial.pass(ms(5000));
    let stop = trial.stop_of(pids[0]);
    assert!(stop.is_none(), "one host's old disk has stopped the job: {stop:?}");
}

#[test]
fn one_disk_of_three_that_has_missed_over_64_epochs_catches_up_also_after_a_kill_in_a_start() {
    let mut trial = job(&[0, 1, 2], 0);
    trial.pass(ms(100));
    let mut stores = vec![trial.power_off()];
    for _ in 0..70 {
        let pids = trial.start_all_on(stores.last().unwrap());
        trial.commit_among(&pids);
        stores.push(trial.power_off());
    }
    let pids = trial.start_all_on(&stores[70]);
    trial.step_until(|job| job.processes[pids[2]].disk.image.saved != stores[70][2].saved);
    let promised = trial.job.processes[pids[2]].disk.image.clone();
    trial.step_until(|job| job.processes[pids[0]].roster.is_some());
    let installed = trial.power_off().remove(1);
    trial.job.lose_disk(Rank(0), true);
    let pids = trial.start_all_on(&[stores[0][0].clone(), installed, promised]);
    trial.commit_among(&pids);
}
