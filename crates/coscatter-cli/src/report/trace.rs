//! A recording in the trace event format, which Perfetto opens: a host is a process and a rank a thread.

use super::recording::Recording;
use anyhow::Result;
use coscatter::observe::{Committed, Line, Place};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::Duration;

pub fn write(recording: &Recording, path: &Path) -> Result<()> {
    let (mut file, mut separator) = (BufWriter::new(File::create(path)?), "");
    writeln!(file, "{{\"traceEvents\":[")?;
    let (mut free_at, mut base) = (0, 0);
    recording.each(|place, _| {
        base = base.max(10_u64.pow(place.size.ilog10() + 1));
        Ok(())
    })?;
    // By host: the machines that have had its number, each of which is a process of its own.
    let mut machines: BTreeMap<u32, BTreeMap<String, u64>> = BTreeMap::new();
    recording.each(|place, line| {
        let events = match line {
            Line::Place(_) => {
                free_at = 0;
                names(place)
            }
            Line::Committed(part) => slices(part, &mut free_at),
            _ => Vec::new(),
        };
        let known = machines.entry(place.host).or_default();
        let next = 2 * base * known.len() as u64;
        let first = *known.entry(place.host_name.clone()).or_insert(next);
        for mut event in events {
            // Perfetto prints these after the names, and sets 0 and a thread with its process's id apart.
            event["pid"] = (first + base + u64::from(place.host)).into();
            event["tid"] = (first + 2 * base + u64::from(place.rank.0)).into();
            write!(file, "{}{event}", std::mem::replace(&mut separator, ",\n"))?;
        }
        Ok(())
    })?;
    writeln!(file, "\n]}}")?;
    Ok(file.flush()?)
}

fn names(place: &Place) -> Vec<Value> {
    let name = |what: &str, name: &str| json!({"ph": "M", "name": what, "args": {"name": name}});
    vec![name("process_name", &place.host_name), name("thread_name", &format!("rank {}", place.rank))]
}

/// The round, and its stages within it. Time in the queue is left out, as it is an earlier round's.
///
/// An outcome is recorded a moment after it is heard, so a round could seem to start before the last
/// has ended, at `free_at`. Perfetto would then drop it.
fn slices(part: &Committed, free_at: &mut u64) -> Vec<Value> {
    let stats = &part.stats;
    // No stage is left out, since Perfetto sorts hosts by their numbers of slices before their names.
    let micros = |time: Duration| time.as_micros().clamp(1, 1 << 50) as u64;
    let stages = [
        ("sampling", micros(stats.sampling)),
        ("waiting", micros(stats.waiting)),
        ("exchanging", micros(stats.exchanging)),
        ("storing", micros(stats.storing)),
        ("committing", micros(stats.committing)),
    ];
    let whole: u64 = stages.iter().map(|(_, time)| time).sum();
    *free_at = part.ended_micros.saturating_sub(whole).max(*free_at);
    let figures = json!({
        "tag": part.tag.to_string(),
        "writes": stats.writes,
        "entries_merged": stats.entries_merged,
        "bytes_sent": stats.bytes_sent,
        "bytes_received": stats.bytes_received,
        "hot_ranges": stats.hot_ranges.len(),
    });
    let name = format!("round {}", part.round);
    let mut events = vec![json!({"ph": "X", "name": name, "ts": *free_at, "dur": whole, "args": figures})];
    for (name, time) in stages {
        events.push(json!({"ph": "X", "name": name, "ts": *free_at, "dur": time}));
        *free_at = free_at.saturating_add(time);
    }
    events
}
