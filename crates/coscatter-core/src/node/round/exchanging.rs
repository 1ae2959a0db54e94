//! The second half of a round: its exchange runs, the blocks are stored, and this rank votes.

use super::{Current, Letter, Parts, Stage};
use crate::channel::Topic;
use crate::exchange::{Deposit, Exchange, ToStore};
use crate::model::codec::encode;
use crate::model::{BlockId, Bug, Durability, Fault, Rank};
use crate::node::head_start::HeadStart;
use crate::plan::Plan;
use crate::results::Label;

impl Current {
    /// Begins the exchange under a plan. That ends any head start.
    pub(super) fn begin_exchange(&mut self, parts: &mut Parts, deposit: Deposit, plan: &Plan) {
        self.label_blocks(parts, &deposit);
        self.meter.planned = Some(parts.mail.now);
        if let Some(overtaken) = self.head_start.take() {
            *parts.legacy = overtaken.exchange.end().1;
        }
        let (spec, address) =
            (deposit.spec, encode(self.topic.insert(Topic::Exchange(self.epoch, self.round))));
        match Exchange::new(
            &self.settings,
            self.roster.clone(),
            deposit,
            plan,
            (address, std::mem::take(parts.legacy)),
        ) {
            Ok(exchange) => {
                parts.mail.channels.expect_bursts(exchange.has_gates());
                self.stage = Stage::Exchanging(Box::new(exchange), spec)
            }
            Err(trouble) => self.trouble(parts, trouble),
        }
        self.read_early(parts);
    }

    /// A head start that is done becomes the round's exchange, once this rank's report has gone.
    pub(super) fn work_ahead(&mut self, parts: &mut Parts) -> bool {
        let Some(head_start) = &mut self.head_start else { return false };
        let worked = head_start.work(parts.mail).unwrap_or_else(|trouble| {
            self.trouble(parts, trouble);
            true
        });
        let is_reported = matches!(self.stage, Stage::Planning(_));
        if let Some(HeadStart { exchange }) =
            self.head_start.take_if(|it| is_reported && it.exchange.is_done())
            && let Stage::Planning(deposit) = std::mem::replace(&mut self.stage, Stage::Waiting)
        {
            self.meter.planned = Some(parts.mail.now);
            self.label_blocks(parts, &deposit);
            self.stage = Stage::Exchanging(exchange, deposit.spec);
        }
        worked
    }

    pub fn exchange_message(&mut self, parts: &mut Parts, (from, topic, bytes): Letter) {
        let is_ours = self.topic == Some(topic);
        let exchange = match (&mut self.stage, &mut self.head_start, topic) {
            (Stage::Exchanging(exchange, _) | Stage::Voted(exchange), ..)
            | (_, Some(HeadStart { exchange }), _)
                if is_ours =>
            {
                exchange
            }
            (Stage::Uncalled | Stage::Sampling(_), _, Topic::HeadStart(..))
            | (Stage::Planning(_), _, Topic::Exchange(..)) => {
                return self.early.push((from, topic, bytes));
            }
            _ => return,
        };
        exchange.handle(from, &bytes).unwrap_or_else(|trouble| self.trouble(parts, trouble));
    }

    pub(super) fn read_early(&mut self, parts: &mut Parts) {
        for letter in std::mem::take(&mut self.early) {
            self.exchange_message(parts, letter);
        }
    }

    fn block_id(&self, owner: Rank) -> BlockId {
        BlockId { round: self.round, epoch: self.epoch, owner }
    }

    /// The first index stays with the block, and with its copy.
    pub(super) fn count_from(&mut self, parts: &mut Parts, first_index: u64) {
        let (me, is_stored) = (self.settings.rank, self.settings.terms.durability == Durability::Stored);
        let partner = self.roster.topology().partner(me).filter(|_| is_stored);
        parts.shelf.called(parts.mail, partner, self.block_id(me), first_index);
        self.first_index = first_index;
    }

    /// Begins the files of this rank's block and of its wards' copies.
    fn label_blocks(&mut self, parts: &mut Parts, deposit: &Deposit) {
        if self.settings.terms.durability == Durability::Bare {
            return;
        }
        let (me, memory) = (self.settings.rank, parts.commit.memory_for_label());
        for owner in self.roster.topology().wards(me).into_iter().chain([me]) {
            let label =
                Label { spec: deposit.spec, values: deposit.layout.values_of(owner), memory: memory.clone() };
            parts.shelf.begin(self.block_id(owner), &label);
            self.unsealed.insert(self.block_id(owner));
        }
    }

    /// Passes on what the exchange has made, and votes when all is done. True if that gave anyone more work.
    pub(super) fn drive(&mut self, parts: &mut Parts) -> bool {
        let id = self.block_id(self.settings.rank);
        let (Stage::Exchanging(exchange, _) | Stage::Voted(exchange)) = &mut self.stage else { return false };
        let mut sent = false;
        while let Some((to, lane, bytes)) = exchange.poll(parts.mail.channels.room_bytes()) {
            if exchange.is_mid_burst() {
                parts.mail.channels.send_before_more(parts.mail.now, to, bytes);
            } else {
                parts.mail.send_bytes(to, lane, bytes);
            }
            sent = true;
        }
        while let Some(next) = exchange.poll_store() {
            match next {
                ToStore::Piece(owner, piece) => parts.shelf.append(BlockId { owner, ..id }, piece),
                ToStore::Whole(owner) => parts.shelf.seal(BlockId { owner, ..id }),
            }
        }
        if exchange.is_done() {
            self.meter.whole.get_or_insert(parts.mail.now);
            if self.unsealed.is_empty() || self.settings.has(Bug::VoteBeforeSync) {
                self.vote(parts);
            }
        }
        sent
    }

    pub fn sealed(&mut self, parts: &mut Parts, id: BlockId, result: Result<(), String>) {
        if let (true, Err(error)) = (self.unsealed.remove(&id), result) {
            self.refuse(parts, Fault::Disk { rank: self.settings.rank, error: Fault::brief(&error) });
        }
    }

    fn vote(&mut self, parts: &mut Parts) {
        self.stage = match std::mem::replace(&mut self.stage, Stage::Waiting) {
            Stage::Exchanging(mut exchange, spec) => {
                let (mut block, balance) = exchange.take_result();
                block.first_index = self.first_index;
                parts.shelf.hold(self.block_id(self.settings.rank), block);
                parts.commit.vote_yes(spec, balance);
                self.meter.voted = Some(parts.mail.now);
                Stage::Voted(exchange)
            }
            other => other,
        };
    }
}
