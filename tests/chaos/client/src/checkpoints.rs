//! A checkpoint's items count up from a salt of their call's own. So what a restore gives is recorded as runs, from
//! which the checker sees whose call each item was of.

use crate::record::{both, describe, now};
use crate::{Client, reader, typed};
use chaos_workload::{Dice, Step};
use coscatter::Checkpoint;
use serde_json::json;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

/// More would be wrong anyway, and would only fill the record.
const MOST_RUNS: usize = 1000;

/// Whether a step begins with one. Some gaps are longer than any job's `keep`.
pub fn is_due(client: &Client, step: u64) -> bool {
    client.args.checkpoints && [2, 3, 6].contains(&(step % 12))
}

/// Records the last checkpoint, and gives it.
fn note_last(client: &Client) -> Option<Checkpoint> {
    let (began, last) = (now(), client.world.last_checkpoint());
    let fields = last.as_ref().map_or_else(describe, |last| {
        json!({"saved": last.as_ref().map(|saved| {
            let ends = Vec::from_iter((0..saved.ranks()).map(|rank| saved.items_of(rank).end));
            let rounds = Vec::from_iter(saved.rounds().iter().map(|commit| commit.round.0));
            json!({"round": saved.round().0, "step": saved.tag(), "rounds": rounds, "ends": ends})
        })})
    });
    client.record.put("last checkpoint", both(json!({"began": began}), fields));
    last.ok()?
}

/// Restores any items, and opens the rounds that go with them, from a thread of its own.
pub fn keep_restoring(client: &Client) {
    let mut dice = Dice::new(&[client.world.rank() as u64, now().to_bits()]);
    while client.args.checkpoints && !client.closing.load(Relaxed) {
        if let Some(saved) = note_last(client) {
            let (first, began) = (dice.below(saved.items() + 1), now());
            let any = first..saved.items().min(first + dice.below(2 * client.job.writes));
            let items = if dice.one_in(2) { saved.own_items() } else { any };
            let fields =
                client.world.restore::<u64>(&saved, items.clone()).as_ref().map_or_else(describe, |got| {
                    let runs = got.chunk_by(|a, b| a.wrapping_add(1) == *b).map(|run| (run[0], run.len()));
                    json!({"runs": Vec::from_iter(runs.take(MOST_RUNS))})
                });
            let asked = json!({"asked": saved.round().0, "items": [items.start, items.end], "began": began});
            client.record.put("restore", both(asked, fields));
            for commit in saved.rounds() {
                let (round, step) = (commit.round.0, Step::new(client.job, commit.tag));
                reader::note_open(client, round, now(), &typed::open(&client.world, round, &step));
            }
        }
        sleep(Duration::from_millis(dice.below(400)));
    }
}
