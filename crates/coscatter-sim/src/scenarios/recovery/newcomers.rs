//! A process with a store that must be refused, which is started while its rank's own process is alive.

use super::*;
use crate::disk::Image;

fn start_beside(trial: &mut Trial, rank: usize, image: &Image) {
    let alive = trial.newest();
    trial.pass(ms(2000));
    trial.job.start(Rank(rank as u32), trial.job.scenario.size() - 1, Disk::of(image.clone()));
    trial.pass(ms(5000));
    let stop = trial.stop_of(trial.job.newest(Rank(rank as u32)));
    assert!(matches!(&stop, Some(Stop::Forked { ranks, .. }) if *ranks == [Rank(rank as u32)]), "{stop:?}");
    assert!(alive.iter().all(|&pid| trial.stop_of(pid).is_none()), "a live rank has been ousted");
}

#[test]
fn a_newcomer_with_the_store_of_another_run_leaves_the_live_process_of_its_rank_alone() {
    for rank in 0..4 {
        let mut trial = job(&[0, 1, 2, 3], 2);
        let stale = Trial::store_of_another_run(&trial.job.scenario, Rank(rank as u32)).image;
        start_beside(&mut trial, rank, &stale);
        assert!((0..4).all(|pid| trial.job.processes[pid].caller.commit_state.decided() == Round(1)));
    }
}

#[test]
fn a_newcomer_with_a_store_from_before_a_restore_leaves_the_live_process_of_its_rank_alone() {
    for (starts, rank) in [(1, 3), (1, 0), (3, 5), (70, 3)] {
        let (mut trial, abandoned) = forks::restore_without_rank_3(starts);
        start_beside(&mut trial, rank, &abandoned[rank]);
    }
}

#[test]
fn a_newcomer_whose_blocks_alone_are_from_before_a_restore_leaves_the_live_process_of_its_rank_alone() {
    let (mut trial, abandoned) = forks::restore_without_rank_3(2);
    trial.pass(ms(100));
    let mut image = trial.job.processes[trial.job.newest(Rank(3))].disk.image.clone();
    image.sealed.extend(abandoned[3].sealed.clone());
    start_beside(&mut trial, 3, &image);
}

/// Kills a job that has committed a round, and starts it on empty stores, where it commits `rounds`. Gives the real stores.
fn run_on_other_stores(size: usize, seed: usize, rounds: u64) -> (Trial, Vec<Image>) {
    let mut trial = job(&Vec::from_iter(0..size), seed);
    let real = trial.power_off();
    trial.job.habits.rest_after = Some(Round(0));
    let pids = Vec::from_iter((0..size).map(|rank| trial.start_afresh(rank as u32, rank)));
    pids.iter().for_each(|&pid| trial.await_join(pid));
    (0..rounds).for_each(|_| _ = trial.commit_among(&pids));
    trial.job.habits.rest_after = Some(Round(0));
    trial.pass(ms(100));
    assert_eq!(trial.job.processes[pids[0]].caller.commit_state.last_commit(), Round(rounds));
    trial.job.judge.may_have_forked = true;
    (trial, real)
}

#[test]
fn a_newcomer_with_another_runs_store_leaves_the_live_process_alone_before_the_first_commit() {
    for rank in 0..6 {
        let (mut trial, other) = run_on_other_stores(6, 2, 0);
        start_beside(&mut trial, rank, &other[rank]);
    }
}

#[test]
fn a_newcomer_with_another_runs_store_leaves_the_live_process_alone_while_the_seeds_holder_is_joining() {
    for rank in [0, 1, 5] {
        let (mut trial, other) = run_on_other_stores(6, 2, 1);
        trial.pass(ms(2000));
        let (seed, live) = (trial.job.newest(Rank(2)), trial.job.newest(Rank(rank as u32)));
        trial.job.kill(seed);
        restart(&mut trial.job, seed, Fate::Intact, false);
        let newcomer = trial.start_on(rank, &other[rank]);
        trial.pass(ms(10_000));
        assert_eq!(forks::forked(trial.stop_of(newcomer)), [rank as u32]);
        assert_eq!(trial.stop_of(live), None, "rank {rank}");
        trial.await_join(trial.job.newest(Rank(2)));
    }
}

#[test]
fn a_newcomer_with_another_runs_store_leaves_the_live_process_alone_while_the_seeds_holder_is_closing() {
    for rank in 0..2 {
        let (mut trial, other) = run_on_other_stores(3, 2, 1);
        trial.pass(ms(100));
        let seed = trial.job.newest(Rank(2));
        closes::close_alone(&mut trial, seed);
        start_beside(&mut trial, rank, &other[rank]);
    }
}

#[test]
fn a_newcomer_with_another_runs_store_waits_beside_the_live_process_while_most_voters_are_down() {
    for (rank, seed) in [(0, 0), (1, 0), (0, 1)] {
        let (mut trial, other) = run_on_other_stores(5, seed, 1);
        let alive = trial.newest();
        alive[2..].iter().for_each(|&pid| trial.job.kill(pid));
        trial.pass(ms(2000));
        let newcomer = trial.start_on(rank, &other[rank]);
        trial.pass(ms(20_000));
        alive[2..].iter().for_each(|&pid| restart(&mut trial.job, pid, Fate::Intact, false));
        trial.pass(ms(10_000));
        assert_eq!(forks::forked(trial.stop_of(newcomer)), [rank as u32]);
        assert!(alive[..2].iter().all(|&pid| trial.stop_of(pid).is_none()), "a live rank has been ousted");
        trial.await_join(trial.job.newest(Rank(2)));
    }
}

#[test]
fn leftovers_of_another_run_do_not_shut_out_the_job_on_its_real_stores() {
    let shapes: [(usize, &[usize]); 6] =
        [(4, &[0]), (4, &[2]), (4, &[3]), (4, &[2, 3]), (7, &[6]), (7, &[0, 1])];
    for ((size, leftovers), rounds) in shapes.into_iter().flat_map(|shape| [(shape, 0), (shape, 1)]) {
        for (seed, lag) in [0, 2].into_iter().flat_map(|seed| [0, 200, 2000].map(|lag| (seed, ms(lag)))) {
            let (mut trial, real) = run_on_other_stores(size, seed, rounds);
            let (old, others) = (trial.newest(), (0..size).filter(|rank| !leftovers.contains(rank)));
            others.clone().for_each(|rank| trial.job.kill(old[rank]));
            trial.pass(ms(1500));
            others.for_each(|rank| _ = trial.start_on(rank, &real[rank]));
            trial.pass(lag);
            leftovers.iter().for_each(|&rank| _ = trial.start_on(rank, &real[rank]));
            trial.roll_back();
            trial.pass(ms(15_000));
            for pid in trial.newest() {
                let process = &trial.job.processes[pid];
                let case = format!("{leftovers:?} of {size}, {rounds} commit(s), seed {seed}, {lag:?} late");
                assert_eq!((trial.stop_of(pid), process.caller.has_joined), (None, true), "{case}");
                assert_eq!(trial.last_commit(pid), trial.last_commit(0), "{case}");
            }
        }
    }
}

/// Until its successor comes, the leftover could be a survivor whose fellows are back on the wrong stores.
#[test]
#[should_panic(expected = "the job is refused its real stores")]
fn known_issue_a_leftover_whose_successor_comes_late_has_the_job_refused() {
    let (mut trial, real) = run_on_other_stores(4, 0, 1);
    trial.newest()[..3].iter().for_each(|&pid| trial.job.kill(pid));
    trial.pass(ms(1500));
    let pids = trial.start_all_on(&real[..3]);
    trial.pass(ms(10_000));
    assert!(
        !matches!(trial.stop_of(pids[0]), Some(Stop::Forked { .. })),
        "the job is refused its real stores"
    );
}

/// The recovery waits a timeout for it, and fails a round as *restarted*. The voters must not begin to wait only then.
#[test]
fn a_rank_that_hangs_at_the_end_of_its_join_is_named_as_unreachable_in_time() {
    let is_late = (0..60).any(|moment| {
        let mut trial = job(&[0, 0, 0, 1, 1, 1], 1);
        trial.job.kill(1);
        trial.pass(ms(100));
        restart(&mut trial.job, 1, Fate::Intact, false);
        let joiner = trial.job.newest(Rank(1));
        (trial.job.awaited, trial.job.cued_by) = (Some((Cue::Save, 0)), None);
        while trial.job.cued_by.is_none() {
            trial.advance().unwrap();
        }
        trial.pass_time(us(250) * moment).unwrap();
        trial.job.set_paused(joiner, true);
        trial.job.habits.rest_after = None;
        (0..6).for_each(|pid| trial.job.agenda.after(Duration::ZERO, Due::Caller(pid)));
        let is_named = |job: &Job| job.judge.witnesses[0].blame.is_some_and(|it| it.1 == Rank(1));
        trial.until("its name", is_named).unwrap() > trial.job.scenario.timeout + ms(2000)
    });
    assert!(!is_late, "it is named late");
}

#[test]
fn a_newcomer_on_a_restored_backup_leaves_the_live_process_of_its_rank_alone() {
    for (rank, has_restarted) in (0..4).flat_map(|rank| [(rank, false), (rank, true)]) {
        let mut trial = job(&[0, 1, 2, 3], 2);
        trial.pass(ms(100));
        let restored = backups::images(&trial)[rank].copied().restored(1);
        if has_restarted {
            let stores = trial.power_off();
            trial.start_all_on(&stores);
        }
        let alive = trial.newest();
        trial.pass(ms(3000));
        trial.job.start(Rank(rank as u32), 4, Disk::of(restored));
        trial.pass(ms(5000));
        let stop = trial.stop_of(trial.newest()[rank]);
        assert!(matches!(stop, Some(Stop::Mixed { .. })), "{stop:?}");
        assert!(alive.iter().all(|&pid| trial.stop_of(pid).is_none()), "a live rank has been ousted");
    }
}

/// Only rank 1 has given the commit of the backup's test. If it stopped alone, rank 0 would wait for it.
#[test]
fn all_ranks_of_a_host_on_a_tested_backup_stop_though_they_start_far_apart() {
    let mut trial = job(&[0, 0, 1, 1, 2, 2], 1);
    trial.pass(ms(100));
    let backup = backups::images(&trial);
    let tested = backups::run_in(job(&trial.job.scenario.places, 0), &backup, 1, backups::Way::Restore);
    (0..2).for_each(|pid| trial.job.kill(pid));
    let pids = [(1, tested[1].clone()), (0, backup[0].copied().restored(1))].map(|(rank, image)| {
        trial.pass(ms(5000));
        trial.start_on(rank, &image)
    });
    trial.pass(ms(5000));
    assert!(pids.iter().all(|&pid| matches!(trial.stop_of(pid), Some(Stop::Mixed { .. }))));
}

/// The older one's post lies with a seed that sleeps, and its answer to the roll call with a rank 0 that does.
#[test]
#[should_panic(expected = "the newer process has stopped")]
fn known_issue_a_newer_process_stops_for_a_dead_one_of_which_all_news_was_late() {
    for moment in 0..100 {
        let mut trial = job(&[0, 1, 2, 3], 3);
        trial.job.kill(1);
        let older = trial.start_afresh(1, 1);
        trial.pass(ms(5));
        trial.job.set_paused(3, true);
        trial.pass(ms(50));
        trial.sever(&[1], &[3]);
        trial.pass(ms(1500));
        let newer = trial.start_afresh(1, 4);
        trial.job.set_paused(newer, true);
        trial.pass(ms(3000));
        trial.job.set_paused(3, false);
        trial.pass_time(us(100) * moment).unwrap();
        trial.job.set_paused(0, true);
        trial.pass(ms(4000));
        trial.job.set_paused(0, false);
        _ = trial.until("its epoch", |job| job.processes[older].roster.is_some());
        trial.job.kill(older);
        trial.job.set_paused(newer, false);
        trial.pass(ms(10_000));
        assert!(trial.stop_of(newer).is_none(), "the newer process has stopped");
    }
}
