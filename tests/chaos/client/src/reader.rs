//! Reads, from threads of their own, so that they go on while a round is stuck.

use crate::Client;
use crate::record::{both, describe, now};
use crate::typed::{Outcome, open};
use chaos_workload::{Dice, Step};
use coscatter::{Result, Round};
use serde_json::json;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

pub fn note_open(client: &Client, round: u64, began: f64, opened: &Outcome) {
    let fields = opened.as_ref().map_or_else(describe, |view| view.describe());
    client.record.put("open", both(json!({"asked": round, "began": began}), fields));
}

pub fn open_all_kept(client: &Client) {
    for commit in client.world.kept() {
        let (round, step) = (commit.round.0, Step::new(client.job, commit.tag));
        note_open(client, round, now(), &open(&client.world, round, &step));
    }
}

/// Asks how the latest rounds before this process's first one ended.
pub fn recall_outcomes(client: &Client) -> Result<()> {
    let decided = client.world.status()?.decided.0;
    let oldest = client.world.kept().first().map_or(1, |commit| commit.round.0);
    for round in oldest.max(decided.saturating_sub(20))..=decided {
        let outcome = client.world.outcome(Round(round), Some(Duration::from_secs(1)));
        let fields =
            outcome.as_ref().map_or_else(describe, |commit| json!({"tag": commit.map_or(0, |it| it.tag)}));
        client.record.put("recalled", both(json!({"asked": round, "decided": decided}), fields));
    }
    Ok(())
}

/// Reads anyone's cells of kept rounds, and of rounds that it has held on to for longer.
pub fn read_committed(client: &Client) {
    let mut dice = Dice::new(&[client.world.rank() as u64, now().to_bits()]);
    let mut held = Vec::new();
    while !client.closing.load(Relaxed) {
        sleep(Duration::from_millis(dice.below(120)));
        let kept = client.world.kept();
        if kept.is_empty() {
            continue;
        }
        if held.is_empty() || !dice.one_in(4) {
            let commit = &kept[dice.below(kept.len() as u64) as usize];
            let (round, step, began) = (commit.round.0, Step::new(client.job, commit.tag), now());
            let opened = open(&client.world, round, &step);
            note_open(client, round, began, &opened);
            let Ok(view) = opened else { continue };
            held.insert(0, (round, step, view));
            held.truncate(4);
        } else {
            held.rotate_right(1);
            client.record.put("held", held[0].2.describe());
        }
        let ((round, step, view), seed) = (&held[0], dice.bits());
        client.record.put("read", json!({"asked": round, "seed": seed}));
        let answer = view.digest_of(&step.indices(step.cells_to_read(seed).into_iter(), false));
        client
            .record
            .put("answer", answer.as_ref().map_or_else(describe, |digest| json!({"digest": digest})));
    }
}

/// Reads cells of the last commit on the caller's thread. The record has the other thread's reads in pairs, so this one is a line apart.
pub fn read_last(client: &Client, seed: u64) {
    let Some(commit) = client.world.last_committed() else { return };
    let (round, step, began) = (commit.round.0, Step::new(client.job, commit.tag), now());
    let Ok(view) = open(&client.world, round, &step) else { return };
    let answer = view.digest_of(&step.indices(step.cells_to_read(seed).into_iter(), false));
    let answer = answer.as_ref().map_or_else(describe, |digest| json!({"digest": digest}));
    let read = json!({"asked": round, "seed": seed, "t": began});
    client.record.put("caller's answer", both(json!({"read": read}), answer));
}

/// Tries to open rounds that are open or have failed. Only a success says anything, so only that is recorded.
pub fn probe_uncommitted(client: &Client) {
    while !client.closing.load(Relaxed) {
        sleep(Duration::from_millis(25));
        let attempts = client.attempts.lock().expect("no thread panics with it").clone();
        for (round, step) in attempts {
            let kept = client.world.kept();
            let newer = kept.first().is_none_or(|oldest| oldest.round.0 < round);
            if newer && kept.iter().all(|commit| commit.round.0 != round) {
                let (began, opened) = (now(), open(&client.world, round, &Step::new(client.job, step)));
                if opened.is_ok() {
                    note_open(client, round, began, &opened);
                }
            }
        }
    }
}
