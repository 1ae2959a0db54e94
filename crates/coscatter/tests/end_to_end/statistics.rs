//! What a round says that each rank did.

use crate::harness::threads::{job, job_with};
use coscatter::{Config, Layout, Stats, Sum};
use std::time::{Duration, Instant};

const WRITES: u64 = 50_000;

#[test]
fn the_times_fit_the_call_the_late_ranks_time_is_apart_and_the_hot_block_is_shown() {
    let stats = job(&[2; 16], |world| {
        let layout = Layout::blocks(WRITES * world.size() as u64, world.size());
        let (cells, masses): (Vec<_>, Vec<_>) =
            (0..WRITES).map(|cell| (cell, 1.0 / (cell + 1) as f64)).unzip();
        std::thread::sleep(Duration::from_secs(u64::from(world.rank() == 1)));
        let began = Instant::now();
        let it = world.scatter(&layout, Sum, &cells, &masses).unwrap().stats().clone();
        let whole = it.queued + it.sampling + it.waiting + it.exchanging + it.storing + it.committing;
        assert!(whole > Duration::ZERO && whole <= began.elapsed(), "{it:?}");
        it
    });
    assert!(stats[0].waiting > stats[1].waiting);

    let total = |of: fn(&Stats) -> u64| stats.iter().map(of).sum::<u64>();
    let entries = [
        total(|it| it.entries_sent),
        total(|it| it.entries_merged),
        total(|it| it.entries_combined),
        total(|it| it.writes),
    ];
    assert!(entries[0] > 0 && entries.is_sorted() && entries[3] == 32 * WRITES, "{entries:?}");
    assert!(total(|it| it.bytes_sent).min(total(|it| it.bytes_received)) > entries[0]);
    let hot = &stats[0].hot_ranges;
    assert!(!hot.is_empty() && hot.iter().all(|range| range.end <= WRITES && range.merger.index() != 0));
}

#[test]
fn a_small_round_sends_no_more_for_being_recorded() {
    let folder = tempfile::tempdir().unwrap();
    let [plain, recorded] = [None, Some(folder.path().to_owned())].map(|record| {
        let adjust = |config: &mut Config| config.record.clone_from(&record);
        job_with(&[2, 2], adjust, |world| {
            let (layout, cells) =
                (Layout::blocks(4000, world.size()), (0..4000).step_by(7).collect::<Vec<u32>>());
            let step = || world.scatter(&layout, Sum, &cells, &vec![0.5; cells.len()]).unwrap();
            // The first round of an epoch always has a plan.
            let [_, small] = [step(), step()];
            (small.stats().plan_bytes, small.stats().estimates.clone())
        })
    });
    // The epoch's random name is in each message, and may be a byte or two shorter.
    for ((plain_bytes, _), (bytes, estimates)) in plain.into_iter().zip(recorded) {
        assert!(bytes.abs_diff(plain_bytes) < 8, "{bytes} bytes against {plain_bytes}");
        assert_eq!(estimates, Default::default());
    }
}
