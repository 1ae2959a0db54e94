//! Logs that lack the last vetoes. That is the mark of old disks, unless failing disks acknowledged those unsaved.

use super::*;
use std::ops::Range;

const VOTERS: Range<Pid> = 0..5;
/// The one rank that is no voter.
const BYSTANDER: Pid = 5;

fn set_health(trial: &mut Trial, pids: Range<Pid>, health: Health) {
    for pid in pids {
        let (judge, rank) = (&mut trial.job.judge, Rank(pid as u32));
        trial.job.processes[pid].disk.health = health;
        judge.bad_disks.insert(rank);
        if health == Health::Failing { judge.losses.fail(rank) } else { judge.losses.mend(rank) }
    }
}

fn veto(trial: &mut Trial, rounds: u32) {
    for _ in 0..rounds {
        let round = trial.call();
        let has_heard = |job: &Job| job.judge.witnesses.iter().all(|it| it.decided >= round);
        trial.until("a veto", has_heard).unwrap();
        assert!(trial.job.processes[BYSTANDER].caller.ledger.is_vetoed(round));
        trial.pass(ms(500));
    }
}

/// Backs up the voters and runs `between`. Then a round commits, and before the bystander has heard of that,
/// the voters restart on their backups. All must stop.
fn roll_back_a_commit(bystander_restarts: bool, between: impl Fn(&mut Trial)) {
    let mut trial = job(&[0, 1, 2, 3, 4, 4], 0);
    trial.pass(ms(500));
    let backups: Vec<_> = VOTERS.map(|pid| trial.job.processes[pid].disk.image.clone()).collect();
    between(&mut trial);
    set_health(&mut trial, VOTERS, Health::Sound);
    trial.pass(ms(500));
    let round = trial.call();
    while trial.job.judge.witnesses.iter().all(|it| it.decided < round) {
        trial.advance().unwrap();
    }
    assert!(trial.job.judge.witnesses.iter().any(|it| it.committed == round));
    VOTERS.for_each(|pid| trial.job.kill(pid));
    if bystander_restarts {
        trial.job.kill(BYSTANDER);
        restart(&mut trial.job, BYSTANDER, Fate::Intact, false);
    }
    for (pid, backup) in VOTERS.zip(backups) {
        trial.job.processes[pid].disk.image = backup;
        restart(&mut trial.job, pid, Fate::Intact, false);
        trial.job.lose_disk(Rank(pid as u32), true);
    }
    let founder = trial.job.newest(Rank(0));
    let is_over =
        |job: &Job| job.processes[founder].caller.has_joined || job.processes[founder].exit.is_some();
    trial.until("a founding", is_over).unwrap();
    let exit = trial.job.processes[founder].exit.clone().map(|(exit, _)| exit);
    assert_eq!(exit, Some(Exit::Stopped(Stop::LogLost { round, voters: vec![0, 1, 2, 3, 4] })));
}

#[test]
fn old_disks_that_lack_a_saved_veto_stop_the_job() {
    for (vetoes, bystander_restarts) in [(3, false), (3, true), (1, false), (1, true)] {
        roll_back_a_commit(bystander_restarts, |trial| {
            set_health(trial, 0..4, Health::Full);
            veto(trial, vetoes);
        });
    }
}

#[test]
fn a_veto_counts_as_saved_once_most_voters_have_saved_it() {
    roll_back_a_commit(false, |trial| {
        set_health(trial, 0..2, Health::Failing);
        veto(trial, 3);
    });
}

#[test]
fn unsaved_vetoes_do_not_excuse_the_lack_of_a_saved_one_before_them() {
    roll_back_a_commit(false, |trial| {
        set_health(trial, 0..4, Health::Full);
        veto(trial, 1);
        set_health(trial, 0..4, Health::Failing);
        veto(trial, 3);
    });
}
