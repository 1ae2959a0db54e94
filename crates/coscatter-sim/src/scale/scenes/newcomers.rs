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
        assert!((0..4).all(|pid| trial.job.processes[pid].caller.ledger.decided() == Round(1)));
    }
}

/// Only a roll call can judge a store of the job's own history, and by then the seat has changed hands.
#[test]
#[should_panic(expected = "a live rank has been ousted")]
fn known_issue_a_newcomer_with_a_store_from_before_a_restore_ousts_the_live_process_of_its_rank() {
    let (mut trial, abandoned) = forks::restore_without_rank_3(1);
    start_beside(&mut trial, 3, &abandoned[3]);
}
