//! A round that is a checkpoint. Counts of items go up the tree with the survey, and the index comes down in place of
//! a plan. Then the blocks are replicated, and a rank votes once all that it must hold are synced.

use super::replicator::{Message, Replicator};
use super::{Current, Parts, Stage, Survey};
use crate::blocks::CheckpointIndex;
use crate::node::io::{CheckpointCall, Items};
use bytes::Bytes;
use coscatter_base::codec::decode_prefix;
use coscatter_base::{
    BadInput, BlockId, Bug, CheckpointRecord, CheckpointSpec, Durability, Fault, Malformed, Rank, Record,
    Round,
};
use coscatter_channel::Topic;
use coscatter_data::{Intent, Report, SourceReport};

pub(super) struct Checkpointing {
    /// Its number of items is known with the index.
    record: CheckpointRecord,
    own_items: u64,
    /// Until all have been copied.
    items: Option<Items>,
    /// Records from primaries that had the index before this rank. Their windows bound them.
    early: Vec<(Rank, Bytes)>,
    replicator: Option<Replicator>,
}

impl Checkpointing {
    /// Whether the round can't commit once the caller has taken its items back, or others may have yet to call.
    pub fn needs_caller(&self) -> bool {
        self.items.is_some()
    }

    pub fn stage(&self) -> &'static str {
        match &self.replicator {
            None => "waiting for calls",
            Some(replicator) if replicator.waits_for_disk() => "storing",
            Some(_) => "exchanging",
        }
    }
}

impl Current {
    pub(super) fn checkpoint(&mut self, parts: &mut Parts, call: CheckpointCall) {
        let (me, pinned) = (self.settings.rank, self.check_checkpoint(parts, &call));
        let pinned = match pinned {
            Ok(pinned) => pinned,
            Err(why) => return self.trouble(parts, BadInput::Refused { why }.into()),
        };
        let CheckpointCall { tag, rounds, item_bytes, items } = call;
        let (round, epoch, ranks) = (self.round, self.epoch, self.settings.job_config.size);
        let record = CheckpointRecord { round, epoch, ranks, tag, item_bytes, items: 0, pinned };
        let own_items = (*items).as_ref().len() as u64 / item_bytes;
        let checkpointing =
            Checkpointing { record, own_items, items: Some(items), early: Vec::new(), replicator: None };
        self.stage = Stage::Checkpointing(Box::new(checkpointing));
        self.item_counts.push((me, own_items));
        let intent = Intent::Checkpoint(CheckpointSpec::new(tag, item_bytes, &rounds));
        self.report_own(Report::called(me, intent, SourceReport::default()));
    }

    /// The records of the rounds that a sound call names. All earlier rounds are decided, so every rank finds the same.
    fn check_checkpoint(&self, parts: &Parts, call: &CheckpointCall) -> Result<Vec<Record>, String> {
        let (bytes, item_bytes, most) =
            ((*call.items).as_ref().len() as u64, call.item_bytes, CheckpointRecord::MAX_PINNED);
        if self.settings.job_config.durability == Durability::Bare {
            return Err("a bare world has no disks for a checkpoint; set COSCATTER_STORE".into());
        } else if item_bytes == 0 || !bytes.is_multiple_of(item_bytes) {
            return Err(format!("{bytes} bytes are no whole number of items of {item_bytes} bytes"));
        } else if call.rounds.len() > most {
            return Err(format!("a checkpoint can name {most} rounds, not {}", call.rounds.len()));
        }
        let is_stored = |record: &Record| {
            let mut owners = self.settings.rank.stands_for(record.ranks, self.roster.topology().size());
            owners.all(|owner| parts.block_store.is_stored(record.block(owner)))
        };
        let find = |&round: &Round| match parts.commit_state.readable().find(|record| record.round == round) {
            Some(record) if is_stored(record) => Ok(*record),
            Some(_) => Err(format!("the checkpoint names round {round}, of which this rank's block is lost")),
            None => Err(format!(
                "the checkpoint names round {round}, which is no stored scatter that is kept or in the last checkpoint; \
                 COSCATTER_KEEP says how many are kept"
            )),
        };
        call.rounds.iter().map(find).collect()
    }

    /// This goes ahead of the subtree's report, so whoever has all reports has all counts.
    pub(super) fn send_item_counts(&mut self, parts: &mut Parts, parent: Rank) {
        if !self.item_counts.is_empty() {
            let counts = Message::Counts(std::mem::take(&mut self.item_counts));
            parts.mail.send(parent, Topic::Checkpoint(self.epoch, self.round), &counts);
        }
    }

    /// On rank 0, once all ranks have called the same checkpoint.
    pub(super) fn number_items(&mut self, parts: &mut Parts) {
        let Stage::Checkpointing(it) = &self.stage else { return };
        self.item_counts.sort_unstable();
        let record_bytes = self.settings.job_config.checkpoint_record_bytes() as u32;
        let index =
            CheckpointIndex::new(it.record.item_bytes, record_bytes, self.item_counts.iter().map(|it| it.1));
        self.follow_index(parts, index).unwrap_or_else(|error| self.trouble(parts, error.into()));
    }

    fn follow_index(&mut self, parts: &mut Parts, index: CheckpointIndex) -> Result<(), Malformed> {
        let Stage::Checkpointing(it) = &mut self.stage else { return Ok(()) };
        let (me, topology) = (self.settings.rank, self.roster.topology());
        it.record.items = index.items();
        index.check(&it.record)?;
        let own = index.items_of(me);
        if own.end - own.start != it.own_items || it.replicator.is_some() || self.survey != Survey::Over {
            return Err(Malformed("an unexpected index"));
        }
        let message = Message::Index(index.clone());
        for child in topology.children(me) {
            parts.mail.send(child, Topic::Checkpoint(self.epoch, self.round), &message);
        }
        self.meter.sampled.get_or_insert(parts.mail.now);
        self.meter.planned = Some(parts.mail.now);
        let replicator = Replicator::new(parts, (&self.settings.job_config, topology), &it.record, index);
        let replicator = it.replicator.insert(replicator);
        it.early.drain(..).try_for_each(|(from, record)| replicator.received(parts, from, record))
    }

    pub fn checkpoint_message(&mut self, parts: &mut Parts, from: Rank, bytes: &Bytes) {
        self.hear_of_checkpoint(parts, from, bytes).unwrap_or_else(|error| self.trouble(parts, error.into()));
    }

    fn hear_of_checkpoint(&mut self, parts: &mut Parts, from: Rank, bytes: &Bytes) -> Result<(), Malformed> {
        let (message, rest) = decode_prefix(bytes)?;
        match (message, &mut self.stage) {
            (Message::Counts(counts), _) => self.item_counts.extend(counts),
            (Message::Index(index), _) => self.follow_index(parts, index)?,
            (Message::Record, Stage::Checkpointing(it)) => match &mut it.replicator {
                Some(replicator) => replicator.received(parts, from, bytes.slice_ref(rest))?,
                None => it.early.push((from, bytes.slice_ref(rest))),
            },
            (Message::Written(number), Stage::Checkpointing(it)) => {
                it.replicator.iter_mut().for_each(|replicator| replicator.hear_written(from, number))
            }
            // This rank has voted, one way or the other.
            (Message::Record | Message::Written(_), _) => {}
        }
        Ok(())
    }

    /// The disk has answered a flush of some block, or else a seal.
    pub fn checkpoint_written(
        &mut self,
        parts: &mut Parts,
        (id, is_seal): (BlockId, bool),
        result: &Result<(), String>,
    ) {
        let Stage::Checkpointing(it) = &mut self.stage else { return };
        let Some(replicator) = it.replicator.as_mut().filter(|_| it.record.block(id.owner) == id) else {
            return;
        };
        match result {
            Ok(()) if is_seal => _ = replicator.unsealed.remove(&id.owner),
            Ok(()) => replicator.flushed(parts, id.owner),
            Err(error) => {
                self.refuse(parts, Fault::Disk { rank: self.settings.rank, error: Fault::brief(error) })
            }
        }
    }

    /// Does one quantum, and votes when all is stored. True if there may be more.
    pub(super) fn drive_checkpoint(&mut self, parts: &mut Parts) -> bool {
        let Stage::Checkpointing(it) = &mut self.stage else { return false };
        let Some(replicator) = &mut it.replicator else { return false };
        let worked = replicator.work(parts, &mut it.items);
        if worked.is_ok() && replicator.is_whole() {
            self.meter.whole.get_or_insert(parts.mail.now);
            if replicator.unsealed.is_empty() || self.settings.has(Bug::CheckpointBeforeSync) {
                parts.control.vote_for_checkpoint(it.record.clone().into());
                (self.stage, self.meter.voted) = (Stage::Waiting, Some(parts.mail.now));
            }
        }
        worked.unwrap_or_else(|error| (self.trouble(parts, error.into()), true).1)
    }
}
