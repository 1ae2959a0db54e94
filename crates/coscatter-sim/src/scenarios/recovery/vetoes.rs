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
        assert!(trial.job.processes[BYSTANDER].caller.commit_state.is_vetoed(round));
        trial.pass(ms(500));
    }
}

/// Backs up the voters and runs `between`. Then a round commits, and before the bystander has heard of that,
/// the voters restart on their backups. All must stop.
fn roll_back_a_commit(bystander_restarts: bool, between: impl Fn(&mut Trial)) {
    roll_back_a_commit_after(ms(500), bystander_restarts, between);
}

/// The same, if the round is called `pause` after the disks are mended.
fn roll_back_a_commit_after(pause: Duration, bystander_restarts: bool, between: impl Fn(&mut Trial)) {
    let mut trial = job(&[0, 1, 2, 3, 4, 4], 0);
    trial.pass(ms(500));
    let backups: Vec<_> = VOTERS.map(|pid| trial.job.processes[pid].disk.image.clone()).collect();
    between(&mut trial);
    set_health(&mut trial, VOTERS, Health::Sound);
    trial.pass(pause);
    let round = trial.call();
    // A caller is told only after one more save. Meanwhile the bystander's parent must not pass the news on.
    trial.step_until(|job| job.processes[0].node.as_ref().unwrap().status().decided == round);
    trial.job.set_paused(BYSTANDER - 1, true);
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

#[test]
fn disks_that_are_rolled_back_to_before_their_mending_stop_the_job() {
    // Without a pause, the bystander labels its blocks before it hears that the vetoes are saved.
    for pause in [ms(500), ms(0)] {
        for (vetoes, bystander_restarts) in [(3, false), (3, true), (1, false), (1, true)] {
            roll_back_a_commit_after(pause, bystander_restarts, |trial| {
                set_health(trial, 0..4, Health::Failing);
                veto(trial, vetoes);
            });
        }
    }
}

/// Runs until the bystander has stored its block of `round`, and its copy of another's.
fn await_blocks(trial: &mut Trial, round: Round) {
    let has_stored = |disk: &Disk| disk.image.sealed.keys().filter(|id| id.round == round).count() == 2;
    while !has_stored(&trial.job.processes[BYSTANDER].disk) {
        trial.advance().unwrap();
    }
}

#[test]
fn a_rank_that_cannot_record_that_the_vetoes_are_saved_vetoes_the_round() {
    let mut trial = job(&[0, 1, 2, 3, 4, 4], 0);
    set_health(&mut trial, 0..4, Health::Failing);
    veto(&mut trial, 3);
    set_health(&mut trial, VOTERS, Health::Sound);
    let round = trial.call();
    await_blocks(&mut trial, round);
    set_health(&mut trial, BYSTANDER..BYSTANDER + 1, Health::Failing);
    trial.until("a veto", |job| job.processes[BYSTANDER].caller.commit_state.is_vetoed(round)).unwrap();
    set_health(&mut trial, BYSTANDER..BYSTANDER + 1, Health::Sound);
    trial.pass(ms(500));
    let retry = trial.call();
    trial.commit(retry).unwrap();
}

#[test]
fn labels_that_tell_of_unsaved_vetoes_do_not_stop_a_job_that_has_lost_one_disk() {
    let mut trial = job(&[0, 1, 2, 3, 4, 4], 0);
    trial.pass(ms(500));
    let states: Vec<_> = (0..4).map(|pid| trial.job.processes[pid].disk.image.saved.clone()).collect();
    set_health(&mut trial, 0..4, Health::Failing);
    veto(&mut trial, 3);
    // The next round's blocks are stored before the voters try their logs again.
    set_health(&mut trial, 0..4, Health::Sound);
    let round = trial.call();
    await_blocks(&mut trial, round);
    (0..=BYSTANDER).for_each(|pid| trial.job.kill(pid));
    // A failed save may have reached the disk all the same. Here none did.
    for (pid, state) in states.into_iter().enumerate() {
        trial.job.processes[pid].disk.image.saved = state;
    }
    for pid in 0..=BYSTANDER {
        restart(&mut trial.job, pid, if pid == 4 { Fate::Empty } else { Fate::Intact }, false);
    }
    let founder = trial.job.newest(Rank(0));
    trial.await_join(founder);
}

/// No disk can save a veto. Rank 1 is paused before it reads the news, and replaced, and all that have heard it die.
#[test]
fn a_replaced_process_that_wakes_to_a_veto_which_no_disk_took_hears_a_failure_and_is_shut_out() {
    assert!((0..16).filter(|&draw| wake_a_replaced_process(draw)).count() >= 4);
}

/// Says whether it has heard the veto. The last frames of a killed process are lost in some draws.
fn wake_a_replaced_process(draw: u64) -> bool {
    let mut trial = job(&[0, 1, 2], 0);
    trial.job.agenda.rng.seed(draw);
    trial.pass(ms(500));
    let states: Vec<_> = (0..3).map(|pid| trial.job.processes[pid].disk.image.saved.clone()).collect();
    set_health(&mut trial, 0..3, Health::Failing);
    let round = trial.call();
    trial.pass(ms(50));
    trial.job.set_paused(1, true);
    trial.until("a veto", |job| job.processes[0].caller.commit_state.is_vetoed(round)).unwrap();
    trial.pass(ms(50));
    for pid in [0, 2] {
        trial.job.kill(pid);
        trial.job.processes[pid].disk.image.saved = states[pid].clone();
        restart(&mut trial.job, pid, Fate::Intact, false);
    }
    let successor = trial.start_afresh(1, 3);
    trial.await_join(successor);
    assert!(!trial.job.processes[successor].caller.commit_state.is_vetoed(round));
    trial.job.set_paused(1, false);
    trial.until("a stop", |job| job.processes[1].exit.is_some()).unwrap();
    let late = trial.job.processes[1].caller.commit_state.clone();
    assert_eq!(trial.stop_of(1), Some(Stop::Superseded { rank: Rank(1) }));
    if late.decided() < round {
        return false;
    }
    assert!(late.is_vetoed(round));

    // The same is caught of a veto that most voters had saved, and of a process that is still its rank.
    let (saved, roster) = (late.resumed(), trial.job.processes[successor].roster.clone().unwrap());
    for (pid, commit_state) in [(1, &saved), (successor, &*late)] {
        let heard = trial.job.judge.heard((pid, Rank(1)), [&CommitState::default(), commit_state], &roster);
        assert!(format!("{:#}", heard.unwrap_err()).contains("promise 4"));
    }
    true
}
