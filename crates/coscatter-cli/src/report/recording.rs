//! The files that one job's ranks wrote.

use crate::units::printable;
use anyhow::{Context, Result};
use coscatter::observe::{Line, Place};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

/// A damaged file must not size our tables.
const MAX_RANKS: u32 = coscatter::Layout::MAX_RANKS as u32;

pub struct Recording {
    files: Vec<PathBuf>,
    /// For each of those, by history: the round from which a restore has undone what it tells.
    undone: Vec<BTreeMap<u64, u64>>,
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
        let count = all.len();
        let files = of_latest_history(all.into_iter().map(|(_, job, path)| (path, job == latest)))?;
        let undone = undone_rounds(&files);
        Ok(Recording { other_files: count - files.len(), files, undone, rounds })
    }

    /// Shows each line with the place of its rank, and counts those that make no sense, as a crash leaves them.
    pub fn each(&self, mut visit: impl FnMut(&Place, &Line) -> Result<()>) -> Result<usize> {
        let mut unreadable = 0;
        for (path, undone) in self.files.iter().zip(&self.undone) {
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
                    (Some(place), Some(line)) if self.is_wanted(line, undone.get(&place.history)) => {
                        visit(place, line)?
                    }
                    (Some(_), Some(_)) => {}
                    _ => unreadable += 1,
                }
            }
        }
        Ok(unreadable)
    }

    fn is_wanted(&self, line: &Line, undone: Option<&u64>) -> bool {
        let is_wanted = |round| self.rounds.contains(&round) && undone.is_none_or(|first| round < *first);
        match line {
            Line::Committed(part) => is_wanted(part.round.0),
            Line::Failed { round, .. } | Line::Checkpoint { round, .. } => is_wanted(round.0),
            Line::SlowHost(slow) => is_wanted(slow.round.0),
            _ => true,
        }
    }
}

/// Jobs that share a key differ in their histories, and the launches of one job can differ in their keys.
/// `paths` are in the order of their starts, each with whether it has the latest key.
///
/// A bare job begins a new history when it loses its log, and the file of a rank that lives through that has both.
fn of_latest_history(paths: impl Iterator<Item = (PathBuf, bool)>) -> Result<Vec<PathBuf>> {
    let (mut files, mut ours, mut known) = (Vec::new(), BTreeSet::new(), 0);
    for (path, has_key) in paths {
        let histories = match histories(&path) {
            read if has_key => read.with_context(|| format!("cannot read {}", path.display()))?,
            // A rank that knows no history yet writes 0.
            Ok(histories) if histories.first().is_some_and(|it| it.0 != 0) => histories,
            _ => continue,
        };
        if has_key && !histories.is_empty() {
            ours = histories.clone();
        }
        files.push((path, histories));
    }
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

/// A rank commits a round twice only if the job has gone back to a backup, or a backup was tested.
/// `files` are in the order of their starts.
fn undone_rounds(files: &[PathBuf]) -> Vec<BTreeMap<u64, u64>> {
    let mut starts: BTreeMap<u32, Vec<(usize, Commits)>> = BTreeMap::new();
    for (at, (rank, commits)) in files.iter().enumerate().filter_map(|(at, path)| Some((at, commits(path)?)))
    {
        starts.entry(rank).or_default().push((at, commits));
    }
    let mut undone = vec![BTreeMap::new(); files.len()];
    for mut earlier in starts.into_values() {
        let mut later: BTreeMap<u64, u64> = BTreeMap::new();
        while let Some((at, its)) = earlier.pop() {
            undone[at] = later.clone();
            let next = later.get(&its.history).copied();
            if next.is_some_and(|next| earlier.iter().any(|(_, other)| other.leads_to(next, &its))) {
                // The job went on from an earlier start, so this one was a test.
                undone[at].insert(its.history, 0);
            } else {
                later.insert(its.history, next.map_or(its.first, |next| next.min(its.first)));
            }
        }
    }
    undone
}

/// The first and the last round that a start of a rank committed in its first history.
struct Commits {
    history: u64,
    first: u64,
    last: u64,
}

impl Commits {
    /// Whether round `next` follows these rather than `rival`. Gathers and failed rounds leave gaps.
    fn leads_to(&self, next: u64, rival: &Commits) -> bool {
        let is_closer =
            if rival.last < next { rival.last < self.last } else { self.last.saturating_add(1) == next };
        self.history == rival.history && self.last < next && is_closer
    }
}

/// With the file's rank.
fn commits(path: &Path) -> Option<(u32, Commits)> {
    let (mut place, mut found) = (None::<Place>, None);
    for bytes in BufReader::new(File::open(path).ok()?).split(b'\n') {
        match (serde_json::from_slice(&bytes.ok()?), &place) {
            (Ok(Line::Place(new)), _) => place = Some(new),
            (Ok(Line::Committed(part)), Some(Place { rank, history, .. })) => {
                let (history, round) = (*history, part.round.0);
                let (_, commits) =
                    found.get_or_insert((rank.0, Commits { history, first: round, last: round }));
                if commits.history == history {
                    commits.last = round;
                }
            }
            _ => {}
        }
    }
    found
}

/// Each with 0, or if it has no name, with its job's size: nothing else tells such jobs apart.
fn histories(path: &Path) -> std::io::Result<BTreeSet<(u64, u32)>> {
    let mut histories = BTreeSet::new();
    for bytes in BufReader::new(File::open(path)?).split(b'\n') {
        let bytes = bytes?;
        if bytes.starts_with(b"{\"place\"")
            && let Ok(Line::Place(place)) = serde_json::from_slice(&bytes)
        {
            histories.insert((place.history, if place.history == 0 { place.size } else { 0 }));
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
