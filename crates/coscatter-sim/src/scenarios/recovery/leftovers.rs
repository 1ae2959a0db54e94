//! A process is left over from a launch whose other machines have fallen silent, and the next launch begins on spares.

use super::*;
use coscatter_base::WorldId;

fn launch_as(trial: &mut Trial, pid: Pid, launch: u64) {
    let id = WorldId { launch: Some(launch), ..WorldId::default() };
    trial.job.processes[pid].node.as_mut().unwrap().set_world(id, false);
}

/// Leaves rank `left` over, and starts the others again, on their stores if those are `shared`. Gives its stop.
fn launch_beside(left: usize, seeds: &[usize], shared: bool) -> (Trial, Option<Stop>) {
    let scenario = Scenario::clone(&job(&[0, 1, 2, 3], 0).job.scenario);
    let mut trial = Trial::start(Scenario { seeds: seeds.into(), ..scenario }).unwrap();
    trial.commit_among(&trial.newest());
    trial.job.habits.rest_after = Some(Round(0));
    (0..4).for_each(|pid| launch_as(&mut trial, pid, 1));
    let others = (0..4).filter(|&pid| pid != left);
    for pid in others.clone() {
        trial.job.net.machines[pid].is_down = true;
        trial.job.kill(pid);
    }
    trial.pass(ms(10_000));
    for rank in others {
        let mut disk = std::mem::take(&mut trial.job.processes[rank].disk);
        disk.image = disk.image.moved();
        if !shared {
            disk = Disk::empty(&mut trial.job.agenda.rng);
        }
        trial.job.start(Rank(rank as u32), 4 + rank % 2, disk);
        let pid = trial.job.newest(Rank(rank as u32));
        launch_as(&mut trial, pid, 2);
    }
    // Its successor waits a few seconds for the store.
    trial.pass(ms(2500));
    let stop = trial.stop_of(left);
    (trial, stop)
}

/// The second launch has the store of a rank that is dead, and perhaps copies of those of the paused ones.
#[test]
fn a_second_launch_on_the_jobs_stores_does_not_end_a_job_with_paused_ranks() {
    for launched in [1..2, 1..4] {
        let scenario = Scenario::clone(&job(&[0, 1, 2, 3], 0).job.scenario);
        let mut trial = Trial::start(Scenario { seeds: vec![0], ..scenario }).unwrap();
        trial.commit_among(&trial.newest());
        trial.job.habits.rest_after = Some(Round(0));
        (0..4).for_each(|pid| launch_as(&mut trial, pid, 1));
        let stores = backups::images(&trial);
        trial.job.kill(1);
        (2..4).for_each(|pid| trial.job.set_paused(pid, true));
        trial.pass(ms(10_000));
        for rank in launched {
            let pid = trial.start_on(rank, &stores[rank]);
            launch_as(&mut trial, pid, 2);
        }
        trial.pass(ms(2500));
        assert_eq!(trial.stop_of(0), None);
    }
}

/// To the leftover this is the scene above.
#[test]
#[should_panic(expected = "the leftover has not given way")]
fn known_issue_a_leftover_whose_peers_are_only_silent_turns_a_launch_on_their_stores_away() {
    for (left, seeds) in (0..4).flat_map(|left| [(left, vec![left]), (left, vec![(left + 1) % 4, 4])]) {
        let (mut trial, stop) = launch_beside(left, &seeds, true);
        assert_eq!(
            stop,
            Some(Stop::Superseded { rank: Rank(left as u32) }),
            "the leftover has not given way: {seeds:?}"
        );
        let commit = trial.last_commit(left);
        trial.job.kill(left);
        restart(&mut trial.job, left, Fate::Intact, false);
        let pid = trial.job.newest(Rank(left as u32));
        launch_as(&mut trial, pid, 2);
        backups::join_all(&mut trial);
        assert_eq!(trial.last_commit(pid), commit);
        trial.commit_among(&trial.newest());
    }
}

/// To the leftover this is a job with paused ranks, which a second launch must not end.
#[test]
#[should_panic(expected = "the leftover has turned the next launch away: Some(CannotJoin")]
fn known_issue_a_leftover_whose_peers_are_only_silent_turns_a_launch_on_other_stores_away() {
    let (mut trial, _) = launch_beside(0, &[0], false);
    trial.pass(ms(5000));
    let stop = trial.stop_of(trial.job.newest(Rank(1)));
    assert!(stop.is_none(), "the leftover has turned the next launch away: {stop:?}");
}
