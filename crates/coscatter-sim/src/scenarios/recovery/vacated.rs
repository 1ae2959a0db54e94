//! Annexed stores whose annexer dies before all ranks have caught up, and comes back on another store.

use super::*;

/// Whether the annexed store is emptied, if the annexer's new store `is_beside` it, or else on another machine.
fn is_emptied(is_beside: bool) -> bool {
    let mut trial = job(&[0, 1, 2, 3, 4], 0);
    let mut disks = Vec::from_iter(trial.power_off().into_iter().map(Disk::of));
    let (left, beside) = (std::mem::take(&mut disks[1].image), disks[4].beside.clone());
    beside.borrow_mut().insert(Rank(1), left);
    (0..).zip(disks).for_each(|(rank, disk)| trial.job.start(Rank(rank), rank as usize, disk));
    let annexer = trial.job.newest(Rank(4));
    trial.step_until(|job| job.processes[annexer].roster.is_some());
    trial.job.kill(annexer);
    trial.pass(ms(3000));
    assert!(!beside.borrow()[&Rank(1)].sealed.is_empty());
    let mut disk = Disk::empty(&mut trial.job.agenda.rng);
    if is_beside {
        disk.beside = beside.clone();
    }
    trial.job.start(Rank(4), if is_beside { 4 } else { 5 }, disk);
    trial.job.lose_disk(Rank(4), false);
    trial.await_join(trial.job.newest(Rank(4)));
    trial.pass(ms(5000));
    beside.take()[&Rank(1)].sealed.is_empty()
}

#[test]
fn a_rank_that_comes_back_on_an_empty_store_empties_the_one_that_it_had_annexed() {
    assert!(is_emptied(true));
}

/// No rank can reach that folder any more.
#[test]
#[should_panic(expected = "its files stay")]
fn known_issue_an_annexed_store_keeps_its_files_if_its_annexer_comes_back_on_another_machine() {
    assert!(is_emptied(false), "its files stay");
}
