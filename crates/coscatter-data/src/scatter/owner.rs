//! The last stage: finished buckets reach their owner's block, its disk, and its partner's.
//!
//! Invariant: the pieces of a block cover it exactly once. Those of a range with one merger come in order, so owner and
//! partner fill in what a piece has skipped: nobody wrote that. The owner's merger ends each of its ranges with a piece.
//! That of a moved range does not, since the tally shows when the results of all the entries for moved ranges have come.

use crate::combine::{Accumulator, Block, OpenRound, Piece, Recycler, Run};
use crate::flow::context::Context;
use crate::flow::error::ExchangeError;
use crate::flow::gateway;
use crate::flow::message::{Receipt, begin_record, take_record};
use crate::flow::outbox::{Kind, Outbox};
use crate::flow::tally::{Step, Tally};
use crate::plan::Bucket;
use bytes::Bytes;
use coscatter_base::{Durability, Malformed, Rank};
use coscatter_os::Allowance;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// Beyond so many pieces at a time, each is charged so much for its places in queues that double.
const FREE_PIECES: usize = 16;
const QUEUED_BYTES: usize = 256;

/// The most values in a piece. Control waits behind a message, and a slow link takes a while over a long one.
const PIECE_ENTRIES: usize = 7 << 10;
/// From one entry for so many slots on, it is quicker to write a whole bucket than to look for the touched slots.
const SLOTS_A_DENSE_ENTRY: usize = 4;
/// What stands for a piece in the conservation check, where entries have their sweep.
const PIECES: u64 = u64::MAX;

/// What must be stored: by this rank, of its own block or of a primary's.
pub enum ToStore {
    /// An encoded range of the block of the rank that it names.
    Piece(Rank, Bytes),
    /// That was the block's last piece.
    Whole(Rank),
}

/// What has not come of a range that one rank merges.
struct Awaited {
    owner: Rank,
    rest: Range<u64>,
    merger: Rank,
}

pub(super) struct Owner {
    /// It is dropped first, so that the block of a failed round is recycled.
    _round: OpenRound,
    block: Option<Block>,
    /// For this rank and each primary: how many values of its block have not come yet.
    lacking: BTreeMap<Rank, u64>,
    /// The ranges of those blocks, in order.
    ranges: Vec<Awaited>,
    /// See [`gateway::entrances`].
    entrances: BTreeMap<Rank, usize>,
    /// Whether results of moved ranges may still come, and the entries whose results have just come.
    awaits_moved: bool,
    counted: u64,
    is_stored: bool,
    part: Run,
    encoded: Vec<u8>,
    pub to_store: VecDeque<ToStore>,
}

fn add_piece(outbox: &mut Outbox, to: Rank, receipt: Receipt, encoded: &[u8]) {
    outbox.add((to, Kind::Results), 24 + encoded.len(), |out| {
        begin_record(out, &receipt, encoded.len());
        out.extend_from_slice(encoded);
    });
}

impl Owner {
    pub fn new(context: &Context, recycler: &Recycler) -> Owner {
        let (me, layout) = (context.me(), context.routes.tiling.layout());
        let is_stored = context.settings.job_config.durability == Durability::Stored;
        let primaries = if is_stored { context.topology().primaries(me) } else { Vec::new() };
        let mut owner = Owner {
            _round: recycler.open_round(context.settings.job_config.keep),
            block: Some(Block::of(&context.spec, layout.values_of(me), recycler)),
            lacking: primaries.into_iter().chain([me]).map(|rank| (rank, layout.values_of(rank))).collect(),
            ranges: Vec::new(),
            entrances: BTreeMap::new(),
            awaits_moved: false,
            counted: 0,
            is_stored,
            part: Run::default(),
            encoded: Vec::new(),
            to_store: VecDeque::new(),
        };
        owner.list_ranges(context);
        owner
    }

    /// Takes the routes of a plan that moves something. Nothing can have been finished without it.
    pub fn reroute(&mut self, context: &Context, outbox: &mut Outbox) {
        self.list_ranges(context);
        self.entrances = gateway::entrances(context);
        outbox.reserve_for_results(self.entrances.get(&context.me()).copied().unwrap_or(0));
    }

    /// The rank to which `merger` sends its results for `keeper`. A block's copy has a connection of its own.
    pub fn first_hop(&self, context: &Context, [owner, merger, keeper]: [Rank; 3]) -> Rank {
        let far = (owner != merger).then(|| gateway::entrance(context, merger, keeper)).flatten();
        far.filter(|far| self.entrances.contains_key(far)).unwrap_or(keeper)
    }

    fn list_ranges(&mut self, context: &Context) {
        self.ranges.clear();
        for &owner in self.lacking.keys() {
            let ranges = context.routes.ranges_of(owner).into_iter();
            self.ranges.extend(ranges.map(|(rest, merger)| Awaited { owner, rest, merger }));
        }
        self.awaits_moved = self.ranges.iter().any(|range| range.merger != range.owner);
    }

    fn block(&mut self) -> Result<&mut Block, Malformed> {
        self.block.as_mut().ok_or(Malformed("a piece of a block that is whole"))
    }

    /// The number of the first range that ends after `offset` of `owner`'s block.
    fn range_at(&self, owner: Rank, offset: u64) -> usize {
        self.ranges.partition_point(|range| (range.owner, range.rest.end) <= (owner, offset))
    }

    /// Rounds and empties the table of a bucket, which has had so many entries. `run` is scratch.
    pub fn deliver(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        (bucket, entries, counted): (&Bucket, usize, u64),
        (table, run): (&mut Accumulator, &mut Run),
    ) -> Result<(), ExchangeError> {
        let &Bucket { owner, offset, width, .. } = bucket;
        let (receipt, piece) = (Receipt { owner, counted }, Piece { offset, width: width as u64 });
        // Entries may repeat, so only the run shows how few values a packed block needs for them.
        if owner != context.me() || entries < width / SLOTS_A_DENSE_ENTRY || self.block()?.would_pack(width) {
            table.finish(run);
            return self.deliver_run(context, outbox, (receipt, piece), run);
        }
        self.block()?.insert_dense(offset, width, |values, touched| {
            table.finish_dense(values, context.spec.fill, touched)
        })?;
        if self.is_stored {
            self.block()?.extract(offset, width, run);
        }
        self.send(context, outbox, (receipt, piece), run)
    }

    /// Takes finished values, which may lie further apart than a tile is wide. Those of a range come in order.
    pub fn deliver_run(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        (receipt, piece): (Receipt, Piece),
        run: &Run,
    ) -> Result<(), ExchangeError> {
        if receipt.owner == context.me() {
            self.block()?.insert(piece.offset, piece.width, run)?;
        } else {
            outbox.stats.entries_forwarded += run.entries() as u64;
        }
        self.send(context, outbox, (receipt, piece), run)
    }

    /// The merger has finished. So every rank has made this call, and even an empty block can be stored.
    pub fn deliver_the_rest(&mut self, context: &Context, outbox: &mut Outbox) -> Result<(), ExchangeError> {
        for at in 0..self.ranges.len() {
            let Awaited { owner, rest: Range { start, end }, merger } = self.ranges[at];
            if [owner, merger] == [context.me(); 2] && start < end {
                let last = (Receipt { owner, counted: 0 }, Piece { offset: start, width: end - start });
                self.deliver_run(context, outbox, last, &Run::default())?;
            }
        }
        let is_empty = |rank: &&Rank| self.is_stored && context.routes.tiling.layout().values_of(**rank) == 0;
        self.to_store.extend(self.lacking.keys().filter(is_empty).map(|&rank| ToStore::Whole(rank)));
        Ok(())
    }

    /// Sends the values of `run`, in pieces, to whoever keeps them.
    ///
    /// They need no credit: they are used at once, and their receiver has room for each block that it keeps.
    fn send(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        (Receipt { owner, counted }, whole): (Receipt, Piece),
        run: &Run,
    ) -> Result<(), ExchangeError> {
        if owner == context.me() && !self.is_stored {
            return self.keep(context, Receipt { owner, counted: 0 }, whole, Bytes::new());
        }
        let (mut done, mut start) = (0, 0);
        while start < whole.width {
            let until = run.slots.len().min(done + PIECE_ENTRIES);
            let end = run.slots.get(until).map_or(whole.width, |&next| whole.width.min(next.into()));
            self.part.clear();
            self.part.slots.extend(run.slots[done..until].iter().map(|slot| slot - start as u32));
            self.part.words.extend_from_slice(&run.words[done..until]);
            // A run with places fits one piece.
            self.part.places.extend_from_slice(&run.places);
            let counted = if end == whole.width && owner != context.me() { counted } else { 0 };
            let receipt = Receipt { owner, counted };
            let piece = Piece { offset: whole.offset + start, width: end - start };
            self.encoded.clear();
            piece.encode(context.spec.ty, &self.part, &mut self.encoded);
            // Were the owner to pass the copy on, a hot one's link would carry every piece twice, in turn.
            for keeper in context.keepers(owner) {
                // One turn can finish many buckets, whose pieces are more than it has room set aside for.
                Allowance::take(self.encoded.len()).ok_or(ExchangeError::NoMemory(self.encoded.len()))?;
                if keeper == context.me() {
                    let mut copy = outbox.buffers.take(self.encoded.len());
                    copy.extend_from_slice(&self.encoded);
                    self.keep(context, receipt, piece, copy.freeze())?;
                } else {
                    outbox.balance.count_sent(keeper, PIECES, piece.width);
                    let to = self.first_hop(context, [owner, context.me(), keeper]);
                    add_piece(outbox, to, receipt, &self.encoded);
                }
            }
            (done, start) = (until, end);
        }
        Ok(())
    }

    /// Takes pieces from a merger: of this rank's block, of a primary's, or of one that a neighbour keeps.
    pub fn received(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        (from, mut records): (Rank, Bytes),
    ) -> Result<(), ExchangeError> {
        while !records.is_empty() {
            let (receipt, bytes, _) = take_record::<Receipt>(&mut records)?;
            if !self.lacking.contains_key(&receipt.owner) {
                self.hand_on(context, outbox, from, (receipt, &bytes))?;
                continue;
            }
            let piece = Piece::peek(&bytes)?;
            if let Some(block) = self.block.as_mut().filter(|_| receipt.owner == context.me()) {
                Piece::decode(context.spec.ty, &bytes, &mut self.part)?;
                block.insert(piece.offset, piece.width, &self.part)?;
            }
            outbox.balance.count_merged(PIECES, piece.width);
            self.keep(context, receipt, piece, bytes)?;
        }
        Ok(())
    }

    fn hand_on(
        &self,
        context: &Context,
        outbox: &mut Outbox,
        merger: Rank,
        (receipt @ Receipt { owner, .. }, bytes): (Receipt, &[u8]),
    ) -> Result<(), Malformed> {
        let is_served = |&keeper: &Rank| self.first_hop(context, [owner, merger, keeper]) == context.me();
        let keeper =
            (owner.index() < context.topology().size()).then(|| context.keepers(owner).find(is_served));
        let keeper = keeper.flatten().ok_or(Malformed("a piece that is not awaited"))?;
        add_piece(outbox, keeper, receipt, bytes);
        Ok(())
    }

    /// Counts a piece in, with what it has skipped.
    fn keep(
        &mut self,
        context: &Context,
        Receipt { owner, counted }: Receipt,
        Piece { offset, width }: Piece,
        bytes: Bytes,
    ) -> Result<(), ExchangeError> {
        let at = self.range_at(owner, offset);
        let is_awaited =
            |it: &Awaited| it.owner == owner && it.rest.start <= offset && width <= it.rest.end - offset;
        if !self.ranges.get(at).is_some_and(is_awaited) {
            return Err(Malformed("a piece that is not awaited").into());
        }
        self.counted = self.counted.saturating_add(counted);
        self.fill_in(context, at, offset)?;
        self.arrived(at, width, bytes)
    }

    /// If all the results of moved ranges have come, the rest of those is untouched. True if there was any.
    pub fn settle(&mut self, context: &Context, tally: &mut Tally) -> Result<bool, ExchangeError> {
        tally.receive(Step::Moved, std::mem::take(&mut self.counted));
        if !self.awaits_moved || !tally.is_complete(Step::Moved)? {
            return Ok(false);
        }
        self.awaits_moved = false;
        for at in 0..self.ranges.len() {
            if self.ranges[at].merger != self.ranges[at].owner {
                self.fill_in(context, at, self.ranges[at].rest.end)?;
            }
        }
        Ok(true)
    }

    /// Nobody wrote what range `at` lacks before offset `end`. That is one empty piece, however long.
    fn fill_in(&mut self, context: &Context, at: usize, end: u64) -> Result<(), ExchangeError> {
        let Awaited { owner, rest: Range { start, .. }, .. } = self.ranges[at];
        if start < end {
            let (piece, mut bytes) = (Piece { offset: start, width: end - start }, Vec::new());
            if owner == context.me() {
                self.block()?.insert(piece.offset, piece.width, &Run::default())?;
            }
            if self.is_stored {
                piece.encode(context.spec.ty, &Run::default(), &mut bytes);
            }
            self.arrived(at, piece.width, bytes.into())?;
        }
        Ok(())
    }

    /// The next `width` values of range `at` have come.
    fn arrived(&mut self, at: usize, width: u64, bytes: Bytes) -> Result<(), ExchangeError> {
        // A turn has room for a few pieces in the queues to the disk. Sparse tiles make many, each smaller than its place there.
        if self.to_store.len() >= FREE_PIECES {
            Allowance::take(QUEUED_BYTES)
                .ok_or(ExchangeError::NoMemory(self.to_store.len() * QUEUED_BYTES))?;
        }
        let Awaited { owner, rest, .. } = &mut self.ranges[at];
        let lacking = self.lacking.get_mut(owner).expect("each range is of a block that is kept here");
        (rest.start, *lacking) = (rest.start + width, *lacking - width);
        if self.is_stored {
            self.to_store.push_back(ToStore::Piece(*owner, bytes));
            self.to_store.extend((*lacking == 0).then_some(ToStore::Whole(*owner)));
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
