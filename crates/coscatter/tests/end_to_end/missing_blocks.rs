//! A block that is gone must not keep a call from the others.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::saving::Saving;
use crate::harness::threads::job_with;
use crate::harness::wait_until;
use coscatter::{Config, Error, Layout, Rank, Round, Scattered, Sum, World};
use std::fs;
use std::path::{Path, PathBuf};

/// The files of `owner`'s block of round 1 in a store.
fn files_of(store: &Path, owner: u32) -> Vec<PathBuf> {
    let is_title = |it: &[u8]| it[..8] == 1_u64.to_le_bytes() && it[16..] == owner.to_le_bytes();
    let is_its = |path: &_| fs::read(path).is_ok_and(|bytes| bytes.windows(20).take(20).any(is_title));
    let entries = fs::read_dir(store).unwrap().map(Result::unwrap);
    let blocks =
        entries.filter(|it| it.file_name().to_str().unwrap().starts_with("block-")).map(|it| it.path());
    blocks.filter(is_its).collect()
}

fn delete_blocks(store: &Path, owner: u32) {
    let [path] = &files_of(store, owner)[..] else { panic!("not one file") };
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

/// Three ranks store nine cells, which hold thrice their numbers. Four resume, and lose the block of `owner`. Rank 0 then does `act`.
fn after_losing<T: Send>(owner: u32, act: impl Fn(&World) -> T + Sync) -> T {
    let (root, cells) = (tempfile::tempdir().unwrap(), Vec::from_iter(0..9));
    let on_root = |config: &mut Config| config.store = Some(root.path().into());
    // The larger job has the oldest of these only on its disks.
    job_with(&[3], on_root, |world| {
        (0..4).for_each(|_| drop(world.scatter(&Layout::blocks(9, 3), Sum, &cells, &cells).unwrap()))
    });
    let resizing = |config: &mut Config| (config.store, config.resize) = (Some(root.path().into()), true);
    let mut results = job_with(&[4], resizing, |world| {
        world.allreduce(Sum, &[1]).unwrap();
        (world.rank() == 0).then(|| {
            let stores = (0..4).map(|rank| root.path().join(format!("rank-{rank}")));
            // A holder may be storing it again meanwhile.
            wait_until(|| {
                stores
                    .clone()
                    .flat_map(|store| files_of(&store, owner))
                    .for_each(|path| _ = fs::remove_file(path));
                matches!(open_front(world, 4), Err(Error::Lost { .. }))
            });
            act(world)
        })
    });
    results.remove(0).unwrap()
}

/// Rank 0 gets the cells up to `end`.
fn open_front(world: &World, end: u64) -> Result<Scattered<i32>, Error> {
    world.open(Round(1), &Layout::ranges([0..end, end..7, 7..8, 8..9]).unwrap())
}

#[test]
fn a_lost_block_fails_only_the_opens_and_reads_in_another_layout_that_need_its_cells() {
    let (local, reads, wider) = after_losing(1, |world| {
        let front = open_front(world, 2)?;
        let reads = [&[8, 0, 6, 2][..], &[0, 4]].map(|cells| front.read(cells));
        Ok::<_, Error>((front.local().to_vec(), reads, open_front(world, 4).err()))
    })
    .unwrap();
    let lost = Error::Lost { round: Round(1), owner: Rank(1) };
    assert_eq!((local, reads, wider), (vec![0, 3], [Ok(vec![24, 0, 18, 6]), Err(lost.clone())], Some(lost)));
}

/// Only that block says from which index the rank counts.
#[test]
#[should_panic(expected = "it needs no cell of the lost block")]
fn known_issue_a_rank_whose_own_old_block_is_lost_opens_its_round_in_no_layout() {
    let layout = Layout::ranges([0..0, 0..7, 7..8, 8..9]).unwrap();
    let is_open = after_losing(0, |world| world.open::<i32>(Round(1), &layout).is_ok());
    assert!(is_open, "it needs no cell of the lost block");
}
