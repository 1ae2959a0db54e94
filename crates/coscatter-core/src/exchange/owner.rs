//! The last stage: finished pieces reach their owner's block, its disk, and its partner's.

use super::message::Message;
use super::outbox::Outbox;
use super::schedule::Schedule;
use crate::combine::{Block, Piece, Run};
use crate::model::{Durability, Layout, Malformed, Rank};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};

/// What must be stored: by this rank, of its own block or of a ward's.
pub(crate) enum ToStore {
    Piece(Rank, Bytes),
    /// That was the block's last piece.
    Whole(Rank),
}

pub(super) struct Owner {
    block: Block,
    /// For this rank and each ward: how many values of its block have not come yet.
    lacking: BTreeMap<Rank, u64>,
    stored: bool,
    run: Run,
    encoded: Vec<u8>,
    pub to_store: VecDeque<ToStore>,
}

impl Owner {
    pub fn new(schedule: &Schedule, layout: &Layout, block: Block) -> Owner {
        let stored = schedule.settings.terms.durability == Durability::Stored;
        let wards = if stored { schedule.topology().wards(schedule.me()) } else { Vec::new() };
        let sizes = wards.into_iter().chain([schedule.me()]).map(|rank| (rank, layout.values_of(rank)));
        let lacking: BTreeMap<Rank, u64> = sizes.collect();
        let empty = lacking.iter().filter(|(_, values)| stored && **values == 0);
        let to_store = empty.map(|(rank, _)| ToStore::Whole(*rank)).collect();
        Owner { block, lacking, stored, run: Run::default(), encoded: Vec::new(), to_store }
    }

    /// Takes finished values from this rank's merger, for `width` values from `offset` on of `to`'s block.
    pub fn deliver(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        to: Rank,
        (offset, width): (u64, u32),
        run: &Run,
    ) -> Result<(), Malformed> {
        let piece = Piece { offset, width };
        let mut encoded = std::mem::take(&mut self.encoded);
        encoded.clear();
        if to != schedule.me() || self.stored {
            piece.encode(schedule.spec.ty, run, &mut encoded);
        }
        if to == schedule.me() {
            piece.apply(run, schedule.spec.fill, &mut self.block)?;
            self.keep(schedule, outbox, &piece, &encoded)?;
        } else {
            outbox.piece(schedule, to, &Message::Piece, &encoded);
            outbox.stats.entries_forwarded += run.entries() as u64;
        }
        self.encoded = encoded;
        Ok(())
    }

    /// Takes a piece of this rank's block from another merger.
    pub fn piece(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        from: Rank,
        bytes: &[u8],
    ) -> Result<(), Malformed> {
        let piece = Piece::decode(schedule.spec.ty, bytes, &mut self.run)?;
        piece.apply(&self.run, schedule.spec.fill, &mut self.block)?;
        outbox.count_merged(from, u64::MAX, bytes.len());
        self.keep(schedule, outbox, &piece, bytes)
    }

    fn keep(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        piece: &Piece,
        bytes: &[u8],
    ) -> Result<(), Malformed> {
        let bytes = match schedule.topology().partner(schedule.me()).filter(|_| self.stored) {
            Some(partner) => outbox.piece(schedule, partner, &Message::Copy, bytes),
            None => Bytes::copy_from_slice(bytes),
        };
        self.arrived(schedule.me(), piece, bytes)
    }

    /// Takes a piece of a ward's block.
    pub fn copy(&mut self, outbox: &mut Outbox, ward: Rank, bytes: Bytes) -> Result<(), Malformed> {
        outbox.count_merged(ward, u64::MAX, bytes.len());
        self.arrived(ward, &Piece::peek(&bytes)?, bytes)
    }

    fn arrived(&mut self, owner: Rank, piece: &Piece, bytes: Bytes) -> Result<(), Malformed> {
        let lacking = self.lacking.get_mut(&owner).filter(|lacking| **lacking > 0);
        let lacking = lacking.ok_or(Malformed("a piece of a block that is not awaited"))?;
        *lacking =
            lacking.checked_sub(piece.width.into()).ok_or(Malformed("more pieces than a block holds"))?;
        if self.stored {
            self.to_store.push_back(ToStore::Piece(owner, bytes));
            self.to_store.extend((*lacking == 0).then_some(ToStore::Whole(owner)));
        }
        Ok(())
    }

    pub fn is_done(&self) -> bool {
        self.lacking.values().all(|&values| values == 0)
    }

    pub fn take_block(&mut self) -> Block {
        std::mem::replace(&mut self.block, Block::EMPTY)
    }
}
