//! Times checkpoints, and restores of another host's items, on all ranks at once. See journal/checkpoints.md.
//!
//! `RANK_PROGRAM=$PWD/target/release/examples/checkpoint_speed bench/throttled 8x2 500 MEGABYTES` gives each rank so many.

use coscatter::{Config, Layout, Max, World};
use std::time::Instant;

const RUNS: u64 = 4;

fn peak_resident_mib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("this is Linux");
    let kib = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
    kib.and_then(|it| it.parse::<f64>().ok()).expect("it has a peak") / 1024.0
}

fn main() -> coscatter::Result<()> {
    let numbers = Vec::from_iter(std::env::args().filter_map(|argument| argument.parse::<f64>().ok()));
    let (bytes, link_mbit) = (numbers.first().unwrap_or(&100.0) * 1e6, numbers.get(1));
    let world = World::join(Config::from_env()?)?;
    let (rank, size, one_cell) = (world.rank(), world.size(), Layout::blocks(1, world.size()));
    let slowest =
        |began: Instant| world.scatter(&one_cell, Max, &[0], &[began.elapsed().as_secs_f64()])?.read(&[0]);
    let floor = link_mbit.map(|mbit| bytes * (size / world.hosts()) as f64 * 8e-6 / mbit);
    let value = |run: u64, rank: usize, at: usize| {
        (at as u64 ^ (rank as u64) << 40 ^ run << 60).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    };
    let mut items = vec![0_u64; bytes as usize / 8];
    let mut before = None;
    for run in 0..RUNS {
        items.iter_mut().enumerate().for_each(|(at, item)| *item = value(run, rank, at));
        slowest(Instant::now())?;
        let (before, began) = (*before.get_or_insert_with(peak_resident_mib), Instant::now());
        world.checkpoint(run, &[], &items)?;
        let (saving, more_mib) =
            (slowest(began)?[0], world.allreduce(Max, &[peak_resident_mib() - before])?[0]);
        let (other, began) = ((rank + size / 2) % size, Instant::now());
        let saved = world.last_checkpoint()?.expect("one has just committed");
        world.restore_into(&saved, saved.items_of(other), &mut items)?;
        let restoring = slowest(began)?[0];
        assert!(items.iter().enumerate().all(|(at, &item)| item == value(run, other, at)));
        if rank == 0 {
            let [saving, restoring] = [saving, restoring].map(|seconds| match floor {
                Some(floor) => format!("{seconds:.3} s ({:.2} of the link's time)", seconds / floor),
                None => format!("{seconds:.3} s ({:.0} MB/s a rank)", bytes / seconds / 1e6),
            });
            println!("checkpoint {saving}, restore {restoring}, {more_mib:.0} MiB more memory");
        }
    }
    world.close()
}
