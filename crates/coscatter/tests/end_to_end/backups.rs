//! A host that is restored from a backup which has been started.

use crate::harness::new_seed;
use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order, SAVES};
use coscatter::Round;
use coscatter_base::codec::decode_prefix;
use coscatter_control::history::state::Memory;
use std::fs;
use std::path::Path;
use std::process::Command;

/// A saved state has two slots of this size, each with a header.
const SLOT_BYTES: usize = 64 << 10;
const HEADER_BYTES: usize = 40;

fn copy_into(store: &Path, folder: &Path) {
    assert!(Command::new("cp").arg("-a").arg(store).arg(folder).status().unwrap().success());
}

/// The first of these `saves` that has the commit of `round` in its log.
pub fn first_with(saves: &Path, round: Round) -> Vec<u8> {
    let has_logged = |slot: &[u8]| {
        let memory = slot.get(HEADER_BYTES..).and_then(|it| decode_prefix::<Memory>(it).ok());
        memory.is_some_and(|(it, _)| it.tail.commit_state.last_commit() == round)
    };
    let mut all = (0..).map(|nth| fs::read(saves.join(nth.to_string())).unwrap());
    all.find(|state| state.chunks(SLOT_BYTES).any(has_logged)).unwrap()
}

#[test]
fn a_host_on_a_backup_that_was_tested_with_a_scatter_does_not_drop_a_gather_that_the_other_has_only_logged() {
    let (mut job, [saves, backup]) = (Job::new(&[1, 1], &[]), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    job.spawn(0);
    job.set(SAVES, saves.path().display().to_string());
    job.spawn(1);
    assert_eq!(job.agreed(&[0, 1]), Got::Joined { restarted: false });
    let scatter = job.commit(1);
    (0..2).for_each(|rank| job.pause(rank));
    (0..2).for_each(|rank| copy_into(&job.store(rank), backup.path()));
    (0..2).for_each(|rank| job.resume(rank));
    assert_eq!(job.ask(&[0, 1], Order::Gather(2)), Got::Done);
    // As if rank 1 had lost its power just after it had logged the gather.
    job.kill(&[0, 1]);
    fs::write(job.store(1).join("state"), first_with(saves.path(), scatter.next())).unwrap();

    let (store, seed) = (backup.path().display().to_string(), new_seed().to_string());
    let settings = [("COSCATTER_STORE", &store[..]), ("COSCATTER_SEEDS", &seed), ("COSCATTER_FENCED", "yes")];
    let mut test = Job::new(&[1, 1], &settings);
    test.restart(&[0, 1]);
    test.commit(3);
    test.kill(&[0, 1]);

    fs::remove_dir_all(job.store(0)).unwrap();
    copy_into(&backup.path().join("rank-0"), job.folder.path());
    (0..2).for_each(|rank| job.spawn(rank));
    let got = job.agreed(&[0, 1]);
    assert!(
        matches!(&got, Got::Other(it) if it.contains("rank 1 logged one, and rank 0 went on")),
        "{got:?}"
    );

    job.kill(&[0, 1]);
    fs::remove_dir_all(job.store(0)).unwrap();
    job.restart(&[0, 1]);
    assert_eq!(job.ask(&[0, 1], Order::Outcome(scatter.next())), Got::Done);
    job.check_kept(scatter, 1);
}
