//! The last stage: finished pieces reach their owner's block, its disk, and its partner's.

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
        let (piece, is_ours) = (Piece { offset, width: width.into() }, to == schedule.me());
        self.encoded.clear();
        if !is_ours || self.stored {
            piece.encode(schedule.spec.ty, run, &mut self.encoded);
        }
        // Were the owner to pass the copy on, a hot one's link would carry every piece twice, in turn.
        let partner = schedule.topology().partner(to).filter(|_| self.stored);
        let keepers = Some(to).filter(|_| !is_ours).into_iter().chain(partner);
        let bytes = outbox.piece(schedule, to, keepers, &self.encoded);
        if !is_ours {
            outbox.stats.entries_forwarded += run.entries() as u64;
            return Ok(());
        }
        self.block.insert(offset, piece.width, run).map_err(|_| Malformed("a piece does not fit"))?;
        self.arrived(to, &piece, bytes)
    }

    /// Takes a piece from a merger: of this rank's block, or of a ward's.
    pub fn piece(&mut self, schedule: &Schedule, owner: Rank, bytes: Bytes) -> Result<(), Malformed> {
        if owner != schedule.me() {
            return self.arrived(owner, &Piece::peek(&bytes)?, bytes);
        }
        let piece = Piece::decode(schedule.spec.ty, &bytes, &mut self.run)?;
        self.block
            .insert(piece.offset, piece.width, &self.run)
            .map_err(|_| Malformed("a piece does not fit"))?;
        self.arrived(owner, &piece, bytes)
    }

    fn arrived(&mut self, owner: Rank, piece: &Piece, bytes: Bytes) -> Result<(), Malformed> {
        let lacking = self.lacking.get_mut(&owner).filter(|lacking| **lacking > 0);
        let lacking = lacking.ok_or(Malformed("a piece of a block that is not awaited"))?;
        *lacking = lacking.checked_sub(piece.width).ok_or(Malformed("more pieces than a block holds"))?;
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
        std::mem::take(&mut self.block)
    }
}
