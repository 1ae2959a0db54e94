//! The files that one job's ranks wrote.

use crate::units::printable;
use anyhow::{Context, Result};
use coscatter::observe::{Line, Place};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

/// A damaged file must not size our tables.
const MAX_RANKS: u32 = 1 << 20;

pub struct Recording {
    files: Vec<PathBuf>,
    rounds: RangeInclusive<u64>,
    /// The folder's files that belong to earlier jobs.
    pub other_files: usize,
}

impl Recording {
    pub fn open(folder: &Path, rounds: RangeInclusive<u64>) -> Result<Recording> {
        let entries = fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))?;
        let mut all: Vec<_> = entries.flatten().filter_map(|entry| identify(entry.path())).collect();
        all.sort();
        let (_, latest, _) = all.last().cloned().with_context(|| {
            format!("{} holds no recording; run the job with COSCATTER_RECORD set to it", folder.display())
        })?;
        let (ours, others): (Vec<_>, Vec<_>) = all.into_iter().partition(|(_, job, _)| *job == latest);
        let with_key = ours.len();
        let files = of_latest_history(ours.into_iter().map(|(_, _, path)| path))?;
        Ok(Recording { other_files: others.len() + with_key - files.len(), files, rounds })
    }

    /// Shows each line with the place of its rank, and counts those that make no sense, as a crash leaves them.
    pub fn each(&self, mut visit: impl FnMut(&Place, &Line) -> Result<()>) -> Result<usize> {
        let mut unreadable = 0;
        for path in &self.files {
            let context = || format!("cannot read {}", path.display());
            let mut place = None;
            for bytes in BufReader::new(File::open(path).with_context(context)?).split(b'\n') {
                let mut line = serde_json::from_slice(&bytes.with_context(context)?).ok();
                if let Some(Line::Place(Place { host_name: text, .. }) | Line::Failed { fault: text, .. }) =
                    &mut line
                {
                    *text = printable(text);
                }
                if let Some(Line::Place(new)) = &line {
                    place = Some(new.clone()).filter(is_possible);
                }
                match (&place, &line) {
                    (Some(place), Some(line)) if self.is_wanted(line) => visit(place, line)?,
                    (Some(_), Some(_)) => {}
                    _ => unreadable += 1,
                }
            }
        }
        Ok(unreadable)
    }

    fn is_wanted(&self, line: &Line) -> bool {
        match line {
            Line::Committed(part) => self.rounds.contains(&part.round.0),
            Line::Failed { round, .. } => self.rounds.contains(&round.0),
            _ => true,
        }
    }
}

/// Jobs that share a key differ in their histories. `paths` are in the order of their starts.
///
/// A bare job begins a new history when it loses its log, and the file of a rank that lives through that has both.
fn of_latest_history(paths: impl Iterator<Item = PathBuf>) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in paths {
        let histories = histories(&path).with_context(|| format!("cannot read {}", path.display()))?;
        files.push((path, histories));
    }
    let latest = files.iter().map(|(_, histories)| histories).rfind(|it| !it.is_empty());
    let (mut ours, mut known) = (latest.cloned().unwrap_or_default(), 0);
    while ours.len() > known {
        known = ours.len();
        for (_, histories) in &files {
            if !histories.is_disjoint(&ours) {
                ours.extend(histories);
            }
        }
    }
    Ok(files.into_iter().filter(|(_, histories)| histories.is_subset(&ours)).map(|(path, _)| path).collect())
}

fn histories(path: &Path) -> std::io::Result<BTreeSet<u64>> {
    let mut histories = BTreeSet::new();
    for bytes in BufReader::new(File::open(path)?).split(b'\n') {
        let bytes = bytes?;
        if bytes.starts_with(b"{\"place\"")
            && let Ok(Line::Place(place)) = serde_json::from_slice(&bytes)
        {
            histories.insert(place.history);
        }
    }
    Ok(histories)
}

/// The start and the job that a file's name gives.
fn identify(path: PathBuf) -> Option<(u64, String, PathBuf)> {
    let parts: Vec<&str> = path.file_name()?.to_str()?.split('.').collect();
    let [job, _rank, start, "jsonl"] = parts[..] else { return None };
    Some((start.parse().ok()?, job.to_owned(), path))
}

fn is_possible(place: &Place) -> bool {
    place.rank.0 < place.size
        && place.host.max(place.copy_host.unwrap_or(0)) < place.hosts
        && (place.hosts..=MAX_RANKS).contains(&place.size)
}
