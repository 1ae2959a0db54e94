//! Promise 9 for a checkpoint: a commit shows that its blocks are on two disks again.

use crate::scenarios::*;

/// Has a host's ranks come back on empty disks, and commits a round.
fn replace(trial: &mut Trial, ranks: [Rank; 2]) -> Result<()> {
    let (pids, began) = (ranks.map(|rank| trial.job.newest(rank)), trial.now());
    pids.iter().for_each(|&pid| trial.job.kill(pid));
    pids.iter().for_each(|&pid| restart(&mut trial.job, pid, Fate::Empty, false));
    let pids = ranks.map(|rank| trial.job.newest(rank));
    trial.until("the restart", |job| pids.iter().all(|&pid| job.processes[pid].caller.has_joined))?;
    ensure!(
        pids.iter().all(|&pid| trial.job.processes[pid].caller.fetched_at > began),
        "a join showed no progress"
    );
    let round = trial.call();
    trial.commit(round)
}

#[test]
fn a_checkpoint_outlives_the_loss_of_both_its_hosts_if_a_round_commits_in_between() -> Result<()> {
    let scenario = idle(vec![0, 0, 1, 1, 2, 2, 3, 3], Policy::Direct, small_budget_bytes(8));
    let mut trial = Trial::start(Scenario { checkpoint_percent: 100, ..scenario })?;
    let saved = trial.call();
    trial.job.judge.checkpoints.until = Some(saved);
    trial.commit(saved)?;
    let (topology, owners) = (Topology::new(&trial.job.scenario.places), [2, 3].map(Rank));
    replace(&mut trial, owners)?;
    replace(&mut trial, owners.map(|owner| topology.partner(owner).unwrap()))?;
    assert_eq!(Vec::from_iter(trial.job.checkpoint_copies().iter().map(|(_, copies)| *copies)), [2; 8]);

    // The judge compares every byte, and allows no error.
    let (before, job) = (trial.job.judge.checkpoints.restored, &mut trial.job);
    for pid in Vec::from_iter(topology.ranks().map(|rank| job.newest(rank))) {
        job.processes[pid].caller.restore(&mut job.agenda.rng, &job.judge, true);
        job.submit(pid);
    }
    trial.until("the restores", |job| {
        job.judge.witnesses.iter().all(|it| !job.processes[it.pid].caller.has_errands())
    })?;
    assert!(trial.job.judge.checkpoints.restored > before + 8);
    Ok(())
}

/// A rank begins to load its newest blocks before it knows their kinds. Each scatter has it come to the checkpoint's later.
#[test]
fn a_restart_on_an_intact_disk_sets_no_checkpoint_aside() -> Result<()> {
    for scatters in 0..8 {
        let mut scenario = idle(vec![0], Policy::Direct, small_budget_bytes(1));
        (scenario.checkpoint_percent, scenario.job_config.keep) = (100, 8);
        let mut trial = Trial::start(scenario)?;
        trial.job.judge.checkpoints.until = Some(Round(1));
        for _ in 0..=scatters {
            let round = trial.call();
            trial.commit(round)?;
        }
        trial.job.kill(0);
        restart(&mut trial.job, 0, Fate::Intact, false);
        trial.until("the restart", |job| job.processes[1].caller.has_joined)?;
        trial.pass_time(ms(1000))?;
        assert!(matches!(trial.job.checkpoint_copies()[..], [(_, 1)]), "after {scatters} scatters");
    }
    Ok(())
}
