//! What the checker needs in order to judge times and memory.

use crate::Client;
use crate::record::{Record, now};
use coscatter::Layout;
use serde_json::{Value, json};
use std::os::unix::fs::MetadataExt;
use std::thread::sleep;
use std::time::Duration;

/// Records whenever this process went without a processor, and ends it if it outstays its time.
pub fn stalls(record: &Record, give_up: f64) {
    const NAP: f64 = 0.02;
    let mut before = now();
    while before < give_up {
        sleep(Duration::from_secs_f64(NAP));
        let woke = now();
        if woke - before > 2.5 * NAP {
            record.put("stall", json!({"began": before + NAP, "ended": woke}));
        }
        before = woke;
    }
    record.put("stop", json!({"error": "OutOfPatience"}));
    std::process::exit(3);
}

/// Records who leads the log: faults are aimed at it, and its death is allowed an election.
pub fn leader(client: &Client) {
    let mut known = None;
    while let Ok(status) = client.world.status() {
        if status.leader != known {
            known = status.leader;
            client.record.put("leader", json!({"rank": known.map(|rank| rank.0)}));
        }
        sleep(Duration::from_millis(100));
    }
}

/// Records what this rank says that it is doing, so that faults can be aimed at a moment of a round.
pub fn stages(client: &Client) {
    let mut known = String::new();
    while let Ok(status) = client.world.status() {
        if status.stage != known {
            known = status.stage;
            client.record.put("stage", json!({"stage": known}));
        }
        sleep(Duration::from_millis(5));
    }
}

/// The private and the shared memory that the kernel has given this process. The pools that it can only read
/// are its neighbours', and count there.
pub fn resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mappings = std::fs::read_to_string("/proc/self/smaps").unwrap_or_default();
    let (mut kib, mut counts) = (0, false);
    for line in status.lines().chain(mappings.lines()) {
        let mut words = line.split_whitespace();
        match (words.next().unwrap_or_default(), words.next().unwrap_or_default()) {
            ("RssAnon:", number) => kib += number.parse().unwrap_or(0),
            ("Rss:", number) if counts => kib += number.parse().unwrap_or(0),
            (range, access) if !range.ends_with(':') => {
                counts =
                    access.ends_with('s') && !(access == "r--s" && line.contains("memfd:coscatter-pool"));
            }
            _ => {}
        }
    }
    kib * 1024
}

/// The memory that this process has gained since it began to join, and the library's bound.
pub fn weigh(client: &Client) -> Value {
    let largest = Layout::blocks(client.job.cells * client.job.ranks, client.world.size());
    let gained = resident_bytes().saturating_sub(client.bytes_before);
    json!({"bytes": gained, "bound": client.world.memory_bound_bytes(&largest)})
}

/// Records each new high of memory.
pub fn memory(client: &Client) {
    let mut high = None;
    loop {
        let weight = weigh(client);
        if weight["bytes"].as_u64() > high {
            high = weight["bytes"].as_u64();
            client.record.put("memory", weight);
        }
        sleep(Duration::from_millis(20));
    }
}

/// Records the shared memory that this process maps or has open, whenever that changes.
pub fn shared_memory(record: &Record) {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let mut known = Value::Null;
    loop {
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
        let describe = |line: &str| {
            let [_, access, _, _, inode, name, ..] = line.split_whitespace().collect::<Vec<_>>()[..] else {
                return None;
            };
            access.ends_with('s').then(|| json!([name, inode.parse::<u64>().ok(), access]))
        };
        let open = std::fs::read_dir("/proc/self/fd").into_iter().flatten().filter_map(|file| {
            let path = file.ok()?.path();
            let name = std::fs::read_link(&path).ok()?.to_str()?.split(' ').next()?.to_owned();
            name.starts_with("/memfd:")
                .then(|| json!([name, path.metadata().ok().map(|it| it.ino()), "open"]))
        });
        let files: Value = maps.lines().filter_map(describe).chain(open).collect();
        if files != known {
            record.put("shared", json!({"boot": boot.trim(), "files": files}));
            known = files;
        }
        sleep(Duration::from_millis(100));
    }
}
