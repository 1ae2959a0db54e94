//! A job that has more than doubled answers reads of its old rounds from their files.

use crate::harness::threads::job_with;
use coscatter::{Config, Layout, Max, Round};
use std::collections::HashSet;

const WRITES: u64 = 200_000;
/// How far apart the written cells are in each round: dense, thick, thin and far.
const GAPS: [u64; 4] = [1, 3, 1000, 1 << 30];

#[test]
fn reads_of_dense_and_sparse_rounds_of_one_rank_give_their_values_and_the_fill_on_five() {
    let root = tempfile::tempdir().unwrap();
    let written = |gap: u64| Vec::from_iter((0..WRITES).map(|nth| nth * gap));
    let values = |cell: u64| [(cell % 9973) as f32, -((cell % 7919) as f32)];
    let layout = |gap: u64, ranks| Layout::blocks(WRITES * gap, ranks).with_components(2);
    job_with(
        &[1],
        |config: &mut Config| config.store = Some(root.path().into()),
        |world| {
            for (gap, cells) in GAPS.map(|gap| (gap, written(gap))) {
                let all = Vec::from_iter(cells.iter().copied().flat_map(values));
                world.scatter(&layout(gap, 1), Max, &cells, &all).unwrap();
            }
        },
    );
    let resizing = |config: &mut Config| (config.store, config.resize) = (Some(root.path().into()), true);
    job_with(&[5], resizing, |world| {
        let random = |nth: u64| coscatter_base::mix(5 * nth + world.rank() as u64);
        for (round, gap) in (1..).map(Round).zip(GAPS) {
            let (result, touched) =
                (world.open::<f32>(round, &layout(gap, 5)).unwrap(), HashSet::<u64>::from_iter(written(gap)));
            for count in [1, 40, 20_000] {
                let cells =
                    Vec::from_iter((0..count).map(|nth| random(nth) % WRITES * gap + nth % gap.min(2)));
                let expected =
                    |cell: &u64| if touched.contains(cell) { values(*cell) } else { [f32::NEG_INFINITY; 2] };
                assert!(
                    result.read(&cells).unwrap().into_iter().eq(cells.iter().flat_map(expected)),
                    "{count} of round {round}"
                );
            }
        }
    });
}

fn bytes_read() -> u64 {
    let counts = std::fs::read_to_string("/proc/self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

/// How often a read of so many random cells goes over the file.
fn scans_for_a_read_of(count: u64) -> u64 {
    const CELLS: u64 = 1 << 21;
    let (root, cells) = (tempfile::tempdir().unwrap(), Vec::from_iter(0..CELLS));
    let values = Vec::from_iter((0..CELLS).map(coscatter_base::mix));
    job_with(
        &[1],
        |config: &mut Config| config.store = Some(root.path().into()),
        |world| drop(world.scatter(&Layout::blocks(CELLS, 1), Max, &cells, &values).unwrap()),
    );
    let resizing = |config: &mut Config| {
        (config.store, config.resize, config.budget_bytes) = (Some(root.path().into()), true, 256 << 20)
    };
    job_with(&[5], resizing, |world| {
        let result = world.open::<u64>(Round(1), &Layout::blocks(CELLS, 5)).unwrap();
        world.allreduce(Max, &[1]).unwrap();
        if world.rank() != 0 {
            return 0;
        }
        let (cells, before) =
            (Vec::from_iter((0..count).map(|nth| coscatter_base::mix(nth) % CELLS)), bytes_read());
        assert!(result.read(&cells).unwrap().into_iter().eq(cells.iter().map(|&it| values[it as usize])));
        (bytes_read() - before) / (8 * CELLS)
    })[0]
}

/// What this test prints in a process of its own, unless this is that process. The count of bytes is the whole process's.
fn output_alone() -> Option<String> {
    std::env::var_os("COUNTS_READS").is_none().then(|| {
        let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
        alone.args(["--exact", std::thread::current().name().unwrap()]).env("COUNTS_READS", "");
        String::from_utf8(alone.output().unwrap().stdout).unwrap()
    })
}

#[test]
fn a_long_read_in_random_order_goes_over_the_file_of_a_smaller_job_only_a_few_times() {
    if let Some(output) = output_alone() {
        return assert!(output.contains(" 1 passed"), "{output}");
    }
    // It takes 64 requests. Each reads a little beyond its cells, and on a busy machine both holders are asked.
    let scans = scans_for_a_read_of(1 << 20);
    assert!((1..20).contains(&scans), "the file was read {scans} times");
}

#[test]
#[should_panic(expected = "the file was read several times")]
fn known_issue_a_very_long_read_in_random_order_goes_over_the_file_of_a_smaller_job_once() {
    if let Some(output) = output_alone() {
        // That process passes only if it has the expected panic.
        assert!(!output.contains(" 1 passed"), "the file was read several times");
        return println!("{output}");
    }
    let scans = scans_for_a_read_of(1 << 22);
    assert!(scans < 3, "the file was read several times: {scans}");
}
