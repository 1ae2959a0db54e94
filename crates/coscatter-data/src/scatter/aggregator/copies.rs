//! Entries that go as they are, for a rank with several threads: a record first gets only its room, and the threads then fill that.
//!
//! Invariant: no gap is left when the aggregator's quantum ends, and so none in a message that leaves.

use crate::combine::{Accumulator, Entry};
use crate::flow::context::Context;
use crate::flow::inbox::{Inboxes, Loan, Turn};
use crate::flow::message::{Bundle, Stage};
use crate::flow::outbox::Outbox;
use crate::plan::Tiling;
use coscatter_base::Malformed;
use std::collections::BTreeMap;

/// Where in its message some entries belong, what they are, and where they lie.
pub(super) type Gap = (usize, (Stage, Turn), Loan);

/// By the number of their message.
#[derive(Default)]
pub(super) struct Copies(BTreeMap<u64, Vec<Gap>>);

/// The writes that some entries for a stage and turn stand for.
pub(super) fn writes_in((stage, turn): (Stage, Turn), entries: &[Entry]) -> Result<u64, Malformed> {
    Ok(match stage {
        Stage::Bundles => {
            Bundle::all_in(bytemuck::cast_slice(entries))?.iter().map(|it| u64::from(it.count)).sum()
        }
        _ => entries.len() as u64 >> (turn.position / Tiling::THIN),
    })
}

impl Copies {
    /// Whether a record of so many entries is left to the threads.
    pub fn are_put_off(context: &Context, entries: usize) -> bool {
        context.crew.threads() > 1 && entries >= context.slice_values() / 16
    }

    pub fn note(&mut self, message: u64, gaps: Vec<Gap>) {
        self.0.entry(message).or_default().extend(gaps);
    }

    pub fn make(
        mut self,
        context: &Context,
        outbox: &mut Outbox,
        inboxes: &Inboxes,
    ) -> Result<(), Malformed> {
        if self.0.is_empty() {
            return Ok(());
        }
        let with_gaps = |(number, message)| Some((message, self.0.remove(&number)?, Ok(0)));
        let mut jobs: Vec<(&mut [u8], _, _)> = outbox.messages_mut().filter_map(with_gaps).collect();
        assert!(self.0.is_empty(), "a message has left with a gap");
        let entries = |(_, (stage, _), loan): &Gap| inboxes[*stage].entries(loan);
        context.crew.each(&mut jobs, |(message, gaps, writes)| {
            *writes = gaps.iter().enumerate().try_fold(0, |writes, (nth, gap @ &(start, from, _))| {
                gaps.get(nth + 1).map(entries).inspect(|next| Accumulator::prefetch(next));
                let bytes: &[u8] = bytemuck::cast_slice(entries(gap));
                message[start..][..bytes.len()].copy_from_slice(bytes);
                Ok(writes + writes_in(from, entries(gap))?)
            });
        });
        let writes = jobs.into_iter().map(|(_, _, writes)| writes).sum::<Result<u64, _>>()?;
        outbox.stats.entries_sent += writes;
        Ok(())
    }
}
