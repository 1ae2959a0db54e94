//! A recording in the trace event format, which Perfetto opens: a host is a process and a rank a thread.

use super::recording::Recording;
use anyhow::Result;
use coscatter::observe::{Committed, Line, Place};
use serde_json::{Value, json};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::Duration;

pub fn write(recording: &Recording, path: &Path) -> Result<()> {
    let (mut file, mut separator) = (BufWriter::new(File::create(path)?), "");
    writeln!(file, "{{\"traceEvents\":[")?;
    let mut free_at = 0;
    recording.each(|place, line| {
        let events = match line {
            Line::Place(_) => {
                free_at = 0;
                names(place)
            }
            Line::Committed(part) => slices(part, &mut free_at),
            _ => Vec::new(),
        };
        for mut event in events {
            // Perfetto prints these after the names, and sets 0 and a thread with its process's id apart.
            let base = 10_u32.pow(place.size.ilog10() + 1);
            event["pid"] = (base + place.host).into();
            event["tid"] = (2 * base + place.rank.0).into();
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
