//! What a round says that each rank did.

use crate::harness::threads::job;
use coscatter::{Layout, Stats, Sum};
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
