//! Tells the user while kept blocks have one copy too few, because this rank's disk lacks them.

use coscatter_base::{Fault, Rank, Time};
use std::time::Duration;

const REMINDER_GAP: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq)]
enum Cause {
    Fetching,
    Disk,
    /// This rank has the only copy, and cannot read it.
    Unreadable(Rank),
    NoHolder,
}

#[derive(Default)]
pub(super) struct Shortage {
    /// Why the disk last refused a fetched block, until the repair is done.
    error: Option<String>,
    /// No round has been failed for that refusal yet.
    is_news: bool,
    /// The same for this holder's failure to read a last copy.
    unreadable_at: Option<Rank>,
    has_progress: bool,
    /// The records that have come since the disk last answered for a block, and the most of them that it has refused.
    records: u64,
    refused_records: u64,
    warned: Option<(Cause, Time)>,
}

impl Shortage {
    pub fn refused(&mut self, error: &str) {
        (self.error, self.is_news) = (Some(error.to_owned()), true);
        self.refused_records = self.refused_records.max(std::mem::take(&mut self.records));
    }

    /// For a whole timeout, `holder` has failed to read a block that this rank lacks and no other gives.
    pub fn unreadable(&mut self, holder: Rank) {
        self.unreadable_at = Some(holder);
    }

    /// The disk has taken a fetched block.
    pub fn stored(&mut self) {
        self.unreadable_at = None;
        (self.records, self.refused_records, self.has_progress) = (0, 0, true);
    }

    /// A fetched record has come. For a disk that refuses them they come again and again, so only getting further is progress.
    pub fn note_record(&mut self) {
        self.records += 1;
        self.has_progress |= self.records > self.refused_records;
    }

    pub fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_progress)
    }

    pub fn is_refused(&self) -> bool {
        self.error.is_some()
    }

    pub fn has_refusal(&self) -> bool {
        self.is_news || self.unreadable_at.is_some()
    }

    /// Each refusal fails at most one round, so callers that retry at once don't spin.
    pub fn take_refusal(&mut self, me: Rank) -> Option<Fault> {
        let own = self.error.as_deref().filter(|_| std::mem::take(&mut self.is_news));
        let holders = self.unreadable_at.take().map(|rank| Fault::Disk {
            rank,
            error: format!(
                "it cannot even read the last copy of a block, which rank {me} needs (its log names the file)"
            ),
        });
        own.map(|error| Fault::Disk { rank: me, error: Fault::brief(error) }).or(holders)
    }

    /// Warns when a shortage begins, when its cause changes, and now and then while it lasts.
    pub fn watch(&mut self, now: Time, wanted: usize, lost: usize, failing: Option<Rank>) {
        let (cause, blocks) = match wanted {
            0 => {
                (self.error, self.is_news, self.unreadable_at) = (None, false, None);
                (Cause::NoHolder, lost)
            }
            _ if self.error.is_some() => (Cause::Disk, wanted),
            _ => (failing.map_or(Cause::Fetching, Cause::Unreadable), wanted),
        };
        if blocks == 0 {
            self.warned = None;
        } else if self.warned.is_none_or(|(last, at)| last != cause || now >= at + REMINDER_GAP) {
            self.warned = Some((cause, now));
            let why = match (cause, &self.error) {
                (Cause::NoHolder, _) => "no other rank has them either".into(),
                (Cause::Unreadable(rank), _) => {
                    format!("waiting for the disk of rank {rank}, which cannot give one; its log says why")
                }
                (_, None) => "fetching them".into(),
                (_, Some(error)) => {
                    format!("cannot store them: {error}; trying again, so free or mend the disk")
                }
            };
            tracing::warn!(
                "{blocks} block(s) of kept rounds are a copy short, which this rank should hold: {why}"
            );
        }
    }
}
