//! A block that is gone must not keep a call from the others.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::saving::Saving;
use crate::harness::threads::job_with;
use coscatter::{Config, Layout, Round, Sum};
use std::fs;
use std::path::Path;

/// Deletes the files of `owner`'s blocks of round 1 from a store.
fn delete_blocks(store: &Path, owner: u32) {
    let is_title = |it: &[u8]| it[..8] == 1_u64.to_le_bytes() && it[16..] == owner.to_le_bytes();
    let is_its = |path: &_| fs::read(path).is_ok_and(|bytes| bytes.windows(20).take(20).any(is_title));
    let entries = fs::read_dir(store).unwrap().map(Result::unwrap);
    let blocks =
        entries.filter(|it| it.file_name().to_str().unwrap().starts_with("block-")).map(|it| it.path());
    let [path] = &Vec::from_iter(blocks.filter(is_its))[..] else { panic!("not one file") };
    fs::remove_file(path).unwrap();
}

#[test]
fn the_last_checkpoint_is_known_from_a_copy_while_the_ranks_own_part_is_out_of_reach() {
    let mut job = Job::start(&[1, 1, 1], &[]);
    assert_eq!(job.ask(&job.all(), Order::Saving(Saving::Save(7, 1000, Vec::new()))), Got::Done);
    job.kill(&[1]);
    delete_blocks(&job.store(0), 0);
    assert_eq!(
        job.ask(&[0], Order::Saving(Saving::Restore(vec![2]))),
        Got::Commit { round: Round(1), tag: 7 }
    );
}

/// The old layout is put together from the labels of all blocks.
#[test]
#[should_panic(expected = "rank 0 needs no cell of the lost block")]
fn known_issue_a_lost_block_fails_every_open_in_another_layout() {
    let root = tempfile::tempdir().unwrap();
    let on_root = |config: &mut Config| config.store = Some(root.path().into());
    job_with(&[2], on_root, |world| drop(world.scatter(&Layout::blocks(9, 2), Sum, &[0], &[1]).unwrap()));
    let resizing = |config: &mut Config| (config.store, config.resize) = (Some(root.path().into()), true);
    let opened = job_with(&[3], resizing, |world| {
        world.allreduce(Sum, &[1]).unwrap();
        (world.rank() == 0).then(|| {
            // A job that has grown has its old blocks only on the disks.
            ["rank-0", "rank-1", "rank-2"].iter().for_each(|it| delete_blocks(&root.path().join(it), 1));
            world.open::<i32>(Round(1), &Layout::ranges([0..1, 1..2, 2..9]).unwrap()).is_ok()
        })
    });
    assert_eq!(opened[0], Some(true), "rank 0 needs no cell of the lost block");
}
