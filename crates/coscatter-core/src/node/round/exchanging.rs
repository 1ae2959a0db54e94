//! The second half of a round: its exchange runs, the blocks are stored, and this rank votes.

use super::{Current, Envelope, Parts, Stage, Transfer};
use crate::blocks::Label;
use coscatter_base::{BlockId, Bug, Durability, Fault, Rank, Record, Spec};
use coscatter_channel::Topic;
use coscatter_data::{ToStore, has_entries};
use std::collections::BTreeSet;

impl Current {
    /// A message under another address is for routes that have yet to come, or else for none that matter.
    pub fn exchange_message(&mut self, parts: &mut Parts, envelope: Envelope) {
        let is_uncalled = matches!(self.stage, Stage::Uncalled | Stage::Deferred(_));
        match self.exchange_mut() {
            Some(exchange) if exchange.topic() == envelope.topic => {
                let from = envelope.from.0;
                exchange
                    .handle(envelope.from, &envelope.body)
                    .unwrap_or_else(|trouble| self.trouble(parts, trouble));
                if parts.mail.channels.is_far(from) && has_entries(&envelope.body) {
                    self.meter.flow.received_entries(parts.mail.now);
                }
            }
            Some(exchange) if !exchange.is_planned() => self.early.push(envelope),
            _ => self.early.extend(is_uncalled.then_some(envelope)),
        }
    }

    pub(super) fn read_early(&mut self, parts: &mut Parts) {
        for envelope in std::mem::take(&mut self.early) {
            self.exchange_message(parts, envelope);
        }
    }

    fn block_id(&self, owner: Rank) -> BlockId {
        BlockId { round: self.round, epoch: self.epoch, owner }
    }

    /// The first index stays with the block, and with its copy.
    pub(super) fn count_from(&mut self, parts: &mut Parts, first_index: u64) {
        let (me, is_stored) = (self.settings.rank, self.job_config().durability == Durability::Stored);
        let partner = self.roster.topology().partner(me).filter(|_| is_stored);
        parts.block_store.called(parts.mail, partner, self.block_id(me), first_index);
        self.first_index = first_index;
    }

    /// Begins the files of this rank's block and of its primaries' copies.
    fn label_blocks(&self, parts: &mut Parts) -> Option<BTreeSet<BlockId>> {
        let (me, memory, (spec, layout)) =
            (self.settings.rank, parts.control.memory_for_label(), self.exchange()?.call());
        let begin = |owner| {
            let (values, subarray) = (layout.values_of(owner), Some(layout.subarray(owner)));
            let label = Label { spec, values, subarray, memory: memory.clone() };
            parts.block_store.begin(self.block_id(owner), &label);
            self.block_id(owner)
        };
        Some(self.roster.topology().primaries(me).into_iter().chain([me]).map(begin).collect())
    }

    /// Passes on what the exchange has made, and votes when all is done. True if that gave anyone more work.
    pub(super) fn drive(&mut self, parts: &mut Parts) -> bool {
        let mut sent = false;
        while let Some((to, lane, bytes)) =
            self.exchange_mut().and_then(|it| it.poll(parts.mail.channels.room_bytes()))
        {
            if parts.mail.channels.is_far(to) && Topic::read(&bytes).is_ok_and(|(_, body)| has_entries(&body))
            {
                self.meter.flow.sent_entries(parts.mail.now);
            }
            parts.mail.send_bytes(to, lane, bytes);
            sent = true;
        }
        while let Some(next) = self.exchange_mut().and_then(|exchange| exchange.poll_store()) {
            self.unsealed = self.unsealed.take().or_else(|| self.label_blocks(parts));
            match next {
                ToStore::Piece(owner, piece) => parts.block_store.append(self.block_id(owner), piece),
                ToStore::Whole(owner) => parts.block_store.seal(self.block_id(owner)),
            }
        }
        // A gather can have its values before the calls have been compared. Rank 0 compares them, so its yes must wait.
        let may_be_vetoed = |exchange: &Transfer| self.settings.rank == Rank(0) && !exchange.is_planned();
        if self.exchange().is_some_and(|exchange| exchange.is_done() && !may_be_vetoed(exchange)) {
            self.meter.sampled.get_or_insert(parts.mail.now);
            self.meter.planned.get_or_insert(parts.mail.now);
            self.meter.whole.get_or_insert(parts.mail.now);
            if self.unsealed.as_ref().is_none_or(BTreeSet::is_empty) || self.settings.has(Bug::VoteBeforeSync)
            {
                self.vote(parts);
            }
        }
        sent
    }

    pub fn sealed(&mut self, parts: &mut Parts, id: BlockId, result: Result<(), String>) {
        if let (true, Err(error)) = (self.unsealed.as_mut().is_some_and(|it| it.remove(&id)), result) {
            self.refuse(parts, Fault::Disk { rank: self.settings.rank, error: Fault::brief(&error) });
        }
    }

    /// A gather `stores` nothing. From here on the caller may take its arrays back without failing the round.
    pub(super) fn vote_yes(&mut self, parts: &mut Parts, stores: Option<Spec>, balance: u64) {
        parts.control.vote_yes(parts.mail, stores, balance);
        self.meter.voted = Some(parts.mail.now);
    }

    /// Whether this rank has voted yes.
    pub fn has_voted(&self) -> bool {
        self.meter.voted.is_some()
    }

    fn vote(&mut self, parts: &mut Parts) {
        self.stage = match std::mem::replace(&mut self.stage, Stage::Waiting) {
            Stage::Exchanging(gather @ Transfer::Gather(_)) => {
                self.vote_yes(parts, None, 0);
                Stage::Voted(gather)
            }
            Stage::Exchanging(Transfer::Scatter(mut exchange)) => {
                let (mut block, balance) = exchange.take_result().expect("a rank votes once");
                self.follows_wide_round = exchange.is_wide();
                block.first_index = Some(self.first_index);
                block.subarray = Some(exchange.call().1.subarray(self.settings.rank));
                let (spec, ranks) = (exchange.call().0, self.settings.job_config.size);
                if spec.is_unstored {
                    self.unstored =
                        Some((Record { round: self.round, epoch: self.epoch, spec, ranks }, block.into()));
                } else {
                    parts.block_store.hold(self.block_id(self.settings.rank), block);
                }
                self.vote_yes(parts, (!spec.is_unstored).then_some(spec), balance);
                Stage::Voted(Transfer::Scatter(exchange))
            }
            other => other,
        };
    }
}
