//! The last stage: finished buckets reach their owner's block, its disk, and its partner's.
//!
//! Invariant: the pieces of a block cover it exactly once. A stretch that nobody wrote is one empty piece, however long.
//! The merger of a moved range sends no such piece. Owner and partner fill those in, once the tally shows that they
//! have the results of all the entries for moved ranges.

use super::context::Context;
use super::message::{Receipt, begin_record, take_record};
use super::outbox::{Kind, Outbox};
use super::tally::{Step, Tally};
use super::trouble::Trouble;
use crate::combine::{Accumulator, Block, OpenRound, Piece, Recycler, Run};
use crate::model::{Durability, Malformed, Rank};
use crate::plan::Bucket;
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// The most values in a piece. Control waits behind a message, and a slow link takes a while over a long one.
const PIECE_ENTRIES: usize = 7 << 10;
/// From one entry for so many slots on, it is quicker to write a whole bucket than to look for the touched slots.
const SLOTS_A_DENSE_ENTRY: usize = 4;
/// A block's size is foretold only in its first sweeps, up to one in so many. By then a full one has become dense anyway.
const FORETELLING_RATIO: u64 = 16;
/// What stands for a piece in the conservation check, where entries have their sweep.
const PIECES: u64 = u64::MAX;

/// What must be stored: by this rank, of its own block or of a ward's.
pub(crate) enum ToStore {
    Piece(Rank, Bytes),
    /// That was the block's last piece.
    Whole(Rank),
}

pub(super) struct Owner {
    /// It is dropped first, so that the block of a failed round is recycled.
    _round: OpenRound,
    block: Option<Block>,
    /// For this rank and each ward: how many values of its block have not come yet.
    lacking: BTreeMap<Rank, u64>,
    /// What this rank's merger has yet to deliver of its own block, in order.
    undelivered: Vec<Range<u64>>,
    /// What has not come of the moved ranges of those blocks, in order, and the entries whose results have just come.
    moved: Vec<(Rank, Range<u64>)>,
    counted: u64,
    /// The sweep of the latest bucket of its own block.
    sweep: u32,
    is_stored: bool,
    run: Run,
    part: Run,
    encoded: Vec<u8>,
    pub to_store: VecDeque<ToStore>,
}

impl Owner {
    pub fn new(context: &Context, recycler: &Recycler) -> Owner {
        let (me, layout) = (context.me(), context.routes.tiling.layout());
        let is_stored = context.settings.terms.durability == Durability::Stored;
        let wards = if is_stored { context.topology().wards(me) } else { Vec::new() };
        let mut owner = Owner {
            _round: recycler.open_round(context.settings.terms.keep),
            block: Some(Block::new(context.spec.ty, layout.values_of(me), context.spec.fill, recycler)),
            lacking: wards.into_iter().chain([me]).map(|rank| (rank, layout.values_of(rank))).collect(),
            undelivered: Vec::new(),
            moved: Vec::new(),
            counted: 0,
            sweep: 0,
            is_stored,
            run: Run::default(),
            part: Run::default(),
            encoded: Vec::new(),
            to_store: VecDeque::new(),
        };
        owner.reroute(context);
        owner
    }

    /// Takes the routes. If they are a plan's that moves something, nothing can have been finished without it.
    pub fn reroute(&mut self, context: &Context) {
        (self.undelivered, self.moved) = (Vec::new(), Vec::new());
        for &owner in self.lacking.keys() {
            for (offsets, merger) in context.routes.ranges_of(owner) {
                if merger != owner {
                    self.moved.push((owner, offsets));
                } else if owner == context.me() {
                    self.undelivered.push(offsets);
                }
            }
        }
    }

    fn block(&mut self) -> Result<(&mut Block, &mut Run), Malformed> {
        Ok((self.block.as_mut().ok_or(Malformed("a piece of a block that is whole"))?, &mut self.run))
    }

    /// Rounds and empties the table of a bucket, which has had so many entries. A range's buckets come in order.
    pub fn deliver(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        (bucket, entries, counted): (&Bucket, usize, u64),
        table: &mut Accumulator,
    ) -> Result<(), Trouble> {
        let (&Bucket { owner, offset, width, .. }, is_stored) = (bucket, self.is_stored);
        if owner == context.me() {
            self.reach(context, outbox, bucket)?;
        }
        let (block, run) = self.block()?;
        if owner == context.me() && entries >= width / SLOTS_A_DENSE_ENTRY {
            block.insert_dense(offset, width, |values, touched| {
                table.finish_dense(values, context.spec.fill, touched)
            })?;
            if is_stored { block.extract(offset, width, run) } else { run.clear() }
        } else {
            table.finish(run);
            match owner == context.me() {
                true => block.insert(offset, width as u64, run)?,
                false => outbox.stats.entries_forwarded += run.entries() as u64,
            }
        }
        self.send_run(context, outbox, bucket, counted)
    }

    /// Takes the finished values of a range of this rank's own block, which may be wider than a tile.
    pub fn deliver_run(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        range: &Bucket,
        run: &mut Run,
    ) -> Result<(), Trouble> {
        self.reach(context, outbox, range)?;
        std::mem::swap(&mut self.run, run);
        let (block, run) = self.block()?;
        block.insert(range.offset, range.width as u64, run)?;
        self.send_run(context, outbox, range, 0)
    }

    /// Where the values that this rank merges of its own block end, from `offset` on.
    pub fn end_of_range(&self, offset: u64) -> u64 {
        self.undelivered[self.undelivered.partition_point(|offsets| offsets.end <= offset)].end
    }

    /// The merger has come to a bucket of this rank's own block, so nobody wrote what it has skipped.
    fn reach(&mut self, context: &Context, outbox: &mut Outbox, bucket: &Bucket) -> Result<(), Trouble> {
        let &Bucket { offset, width, .. } = bucket;
        let at = self.undelivered.partition_point(|offsets| offsets.end <= offset);
        let untouched = std::mem::replace(&mut self.undelivered[at].start, offset + width as u64)..offset;
        self.send_untouched(context, outbox, untouched)?;
        Ok(self.foretell(context, context.routes.tiling.sweep(bucket.position))?)
    }

    /// Sends the values of `run`, which are those of `bucket`, to whoever keeps them.
    fn send_run(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        bucket: &Bucket,
        counted: u64,
    ) -> Result<(), Trouble> {
        let &Bucket { owner, offset, width, .. } = bucket;
        if owner == context.me() && !self.is_stored {
            return Ok(self.arrived(owner, width as u64, Bytes::new())?);
        }
        let (mut done, mut start) = (0, 0);
        loop {
            let (run, part) = (&self.run, &mut self.part);
            let until = run.slots.len().min(done + PIECE_ENTRIES);
            let end = run.slots.get(until).map_or(width as u32, |&next| next.min(width as u32));
            part.clear();
            part.slots.extend(run.slots[done..until].iter().map(|slot| slot - start));
            part.words.extend_from_slice(&run.words[done..until]);
            let counted = if end == width as u32 && owner != context.me() { counted } else { 0 };
            self.send(
                context,
                outbox,
                Receipt { owner, counted },
                Piece { offset: offset + u64::from(start), width: (end - start).into() },
            )?;
            (done, start) = (until, end);
            if end == width as u32 {
                return Ok(());
            }
        }
    }

    /// Tells the block, as a sweep begins, what the earlier ones promise. So it becomes dense while that is a short move.
    fn foretell(&mut self, context: &Context, sweep: u32) -> Result<(), Malformed> {
        let (tiling, is_new) = (&context.routes.tiling, sweep > self.sweep);
        let (done, values) =
            (u64::from(sweep) * tiling.sweep_values(), tiling.layout().values_of(context.me()));
        self.sweep = self.sweep.max(sweep);
        if is_new && done <= values / FORETELLING_RATIO {
            self.block()?.0.expect_growth(values / done);
        }
        Ok(())
    }

    /// The merger has finished. So every rank has made this call, and even an empty block can be stored.
    pub fn deliver_the_rest(&mut self, context: &Context, outbox: &mut Outbox) -> Result<(), Trouble> {
        for offsets in std::mem::take(&mut self.undelivered) {
            self.send_untouched(context, outbox, offsets)?;
        }
        let is_empty = |rank: &&Rank| self.is_stored && context.routes.tiling.layout().values_of(**rank) == 0;
        self.to_store.extend(self.lacking.keys().filter(is_empty).map(|&rank| ToStore::Whole(rank)));
        Ok(())
    }

    fn send_untouched(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        offsets: Range<u64>,
    ) -> Result<(), Trouble> {
        self.part.clear();
        let piece = Piece { offset: offsets.start, width: offsets.end - offsets.start };
        self.block()?.0.insert(piece.offset, piece.width, &Run::default())?;
        let receipt = Receipt { owner: context.me(), counted: 0 };
        if offsets.is_empty() { Ok(()) } else { self.send(context, outbox, receipt, piece) }
    }

    /// Sends a piece with the values of `part`. It needs no credit: it is used at once, and the bound has room for a block of them.
    fn send(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        receipt: Receipt,
        piece: Piece,
    ) -> Result<(), Trouble> {
        self.encoded.clear();
        piece.encode(context.spec.ty, &self.part, &mut self.encoded);
        // Were the owner to pass the copy on, a hot one's link would carry every piece twice, in turn.
        for keeper in context.keepers(receipt.owner) {
            if keeper == context.me() {
                let mut copy = outbox.buffers.take(self.encoded.len());
                copy.extend_from_slice(&self.encoded);
                self.keep(context, receipt, piece, copy.freeze())?;
                continue;
            }
            outbox.balance.count_sent(keeper, PIECES, piece.width);
            outbox.add((keeper, Kind::Results), 24 + self.encoded.len(), |out| {
                begin_record(out, &receipt, self.encoded.len());
                out.extend_from_slice(&self.encoded);
            });
        }
        Ok(())
    }

    /// Takes pieces from a merger: of this rank's block, or of a ward's.
    pub fn received(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        mut records: Bytes,
    ) -> Result<(), Trouble> {
        while !records.is_empty() {
            let (receipt, bytes, _) = take_record::<Receipt>(&mut records)?;
            let piece = Piece::peek(&bytes)?;
            if receipt.owner == context.me() {
                let (block, run) = self.block()?;
                Piece::decode(context.spec.ty, &bytes, run)?;
                block.insert(piece.offset, piece.width, run)?;
            }
            outbox.balance.count_merged(PIECES, piece.width);
            self.keep(context, receipt, piece, bytes)?;
        }
        Ok(())
    }

    /// A moved range's pieces come in order, so nobody wrote what one has skipped.
    fn keep(
        &mut self,
        context: &Context,
        receipt: Receipt,
        piece: Piece,
        bytes: Bytes,
    ) -> Result<(), Trouble> {
        let (Receipt { owner, counted }, Piece { offset, width }) = (receipt, piece);
        let at = self.moved.partition_point(|(rank, offsets)| (*rank, offsets.end) <= (owner, offset));
        if let Some((_, rest)) =
            self.moved.get_mut(at).filter(|(rank, rest)| *rank == owner && rest.start <= offset)
        {
            if width > rest.end - offset {
                return Err(Malformed("a piece ends beyond its range").into());
            }
            let skipped = std::mem::replace(&mut rest.start, offset + width)..offset;
            self.counted = self.counted.saturating_add(counted);
            self.fill_in(context, owner, skipped)?;
        }
        Ok(self.arrived(owner, width, bytes)?)
    }

    /// If all the results of moved ranges have come, the rest of those is untouched. True if there was any.
    pub fn settle(&mut self, context: &Context, tally: &mut Tally) -> Result<bool, Trouble> {
        tally.receive(Step::Moved, std::mem::take(&mut self.counted));
        if self.moved.is_empty() || !tally.is_complete(Step::Moved)? {
            return Ok(false);
        }
        for (owner, offsets) in std::mem::take(&mut self.moved) {
            self.fill_in(context, owner, offsets)?;
        }
        Ok(true)
    }

    fn fill_in(&mut self, context: &Context, owner: Rank, offsets: Range<u64>) -> Result<(), Trouble> {
        let (piece, mut bytes) =
            (Piece { offset: offsets.start, width: offsets.end - offsets.start }, Vec::new());
        if offsets.is_empty() {
            return Ok(());
        }
        if owner == context.me() {
            self.block()?.0.insert(piece.offset, piece.width, &Run::default())?;
        }
        piece.encode(context.spec.ty, &Run::default(), &mut bytes);
        Ok(self.arrived(owner, piece.width, bytes.into())?)
    }

    fn arrived(&mut self, owner: Rank, width: u64, bytes: Bytes) -> Result<(), Malformed> {
        let lacking = self.lacking.get_mut(&owner).filter(|lacking| **lacking > 0);
        let lacking = lacking.ok_or(Malformed("a piece of a block that is not awaited"))?;
        *lacking = lacking.checked_sub(width).ok_or(Malformed("more pieces than a block holds"))?;
        if self.is_stored {
            self.to_store.push_back(ToStore::Piece(owner, bytes));
            self.to_store.extend((*lacking == 0).then_some(ToStore::Whole(owner)));
        }
        Ok(())
    }

    pub fn is_done(&self) -> bool {
        self.lacking.values().all(|&values| values == 0)
    }

    pub fn take_block(&mut self) -> Option<Block> {
        debug_assert!(self.block.as_ref().is_none_or(Block::is_covered), "its pieces cover a block");
        self.block.take()
    }
}
