//! Streams a checkpoint from the caller's memory to this rank's disk and to its partner's, and stores its primaries'.
//!
//! It is a sliding window: a record is made only when both disks have written all but a window of those before it.

use super::Parts;
use crate::blocks::{CheckpointIndex, CheckpointLabel, Draft};
use crate::node::io::Items;
use bytes::Bytes;
use coscatter_base::codec::append;
use coscatter_base::{CheckpointRecord, JobConfig, Malformed, Rank, Topology};
use coscatter_channel::{Lane, Topic};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// How many records one turn copies: about a millisecond's worth.
const QUANTUM_RECORDS: usize = 8;
/// More than a topic and a message's kind take.
const HEAD_BYTES: usize = 32;

#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    /// Up the tree, ahead of the report: how many items each rank of a subtree has.
    Counts(Vec<(Rank, u64)>),
    /// Down the tree, once all calls are known to be alike.
    Index(CheckpointIndex),
    /// To the partner. The next record of the sender's block follows.
    Record,
    /// From the partner: its disk has written the records up to this one.
    Written(u64),
}

pub(super) struct Replicator {
    topic: Topic,
    index: Arc<CheckpointIndex>,
    /// With the last record that its disk has written.
    partner: Option<(Rank, u64)>,
    window: u64,
    /// By owner: this rank and its primaries.
    drafts: BTreeMap<Rank, Draft>,
    pub unsealed: BTreeSet<Rank>,
}

impl Replicator {
    pub fn new(
        parts: &mut Parts,
        (job_config, topology): (&JobConfig, &Topology),
        checkpoint: &CheckpointRecord,
        index: CheckpointIndex,
    ) -> Replicator {
        let label = CheckpointLabel::encode(index.clone(), parts.control.memory_for_label());
        let (me, index) = (parts.mail.me, Arc::new(index));
        // A partner's primaries share its room.
        let window_at = |partner| {
            (job_config.checkpoint_window() / topology.primaries(partner).len().max(1) as u64).max(1)
        };
        let (window, of_primaries) = (window_at(topology.partner(me).unwrap_or(me)), window_at(me));
        let unsealed = BTreeSet::from_iter(topology.primaries(me).into_iter().chain([me]));
        let begin = |&owner: &Rank| {
            let window = if owner == me { window } else { of_primaries };
            (
                owner,
                Draft::begin(
                    parts.block_store,
                    checkpoint.block(owner),
                    (label.clone(), index.clone()),
                    window,
                ),
            )
        };
        Replicator {
            topic: Topic::Checkpoint(checkpoint.epoch, checkpoint.round),
            partner: topology.partner(me).map(|partner| (partner, 0)),
            drafts: unsealed.iter().map(begin).collect(),
            index,
            window,
            unsealed,
        }
    }

    /// Copies a quantum of the caller's `items`, and drops them after the last. True if it copied any.
    pub fn work(&mut self, parts: &mut Parts, items: &mut Option<Items>) -> Result<bool, Malformed> {
        let (mail, partner) = (&mut *parts.mail, self.partner.map(|(partner, _)| partner));
        let (Some(own), Some(lent)) = (self.drafts.get_mut(&mail.me), items.as_deref()) else {
            return Ok(false);
        };
        let (before, written) =
            (own.appended, self.partner.map_or(own.written, |(_, its)| its.min(own.written)));
        for number in (own.appended + 1..=own.last.min(written + self.window)).take(QUANTUM_RECORDS) {
            if partner.is_some_and(|partner| mail.channels.is_far(partner)) && mail.channels.room_bytes() == 0
            {
                break;
            }
            let range = self.index.record(mail.me, number);
            let record = &lent.as_ref()[range.start as usize..range.end as usize];
            let mut message = Vec::with_capacity(HEAD_BYTES + record.len());
            append(&(self.topic, Message::Record), &mut message);
            message.extend_from_slice(record);
            // The caller's memory is read once, so both disks get the same bytes whatever is written there meanwhile.
            let message = Bytes::from(message);
            own.append(parts.block_store, message.slice(message.len() - record.len()..))?;
            partner.into_iter().for_each(|partner| mail.send_bytes(partner, Lane::Bulk, message.clone()));
        }
        items.take_if(|_| own.is_whole());
        Ok(own.appended > before)
    }

    pub fn received(&mut self, parts: &mut Parts, from: Rank, record: Bytes) -> Result<(), Malformed> {
        let draft = self.drafts.get_mut(&from).ok_or(Malformed("a record from a rank that is no primary"))?;
        draft.append(parts.block_store, record)
    }

    pub fn hear_written(&mut self, from: Rank, number: u64) {
        if let Some((_, written)) = self.partner.as_mut().filter(|(partner, _)| *partner == from) {
            *written = number;
        }
    }

    pub fn flushed(&mut self, parts: &mut Parts, owner: Rank) {
        let Some(draft) = self.drafts.get_mut(&owner) else { return };
        draft.flushed();
        if owner != parts.mail.me {
            parts.mail.send(owner, self.topic, &Message::Written(draft.written));
        }
    }

    /// Whether the disk has been given every record.
    pub fn is_whole(&self) -> bool {
        self.drafts.values().all(Draft::is_whole)
    }

    /// Whether this rank's disk is what holds up a block.
    pub fn waits_for_disk(&self) -> bool {
        self.is_whole()
            || self.drafts.values().any(|it| !it.is_whole() && it.appended - it.written >= self.window)
    }
}

#[cfg(test)]
coscatter_pins::pin!(checkpoint: Message, CheckpointLabel);
