//! A source's part in a gather: asks for the distinct slots of each tile that it has staged, and writes the answers to the output.
//!
//! The entries never leave its pages. So a tile costs the other stages no more however often its cells repeat, and a plan that cuts
//! it only cuts a bitmap.
//!
//! Invariant: the tiles that have been asked for and are not yet written fit the window, or are one.

use super::wire::{self, Part, Record, Ticket};
use super::{Tools, turn_of};
use crate::combine::Entry;
use crate::flow::context::{Context, QUANTUM};
use crate::flow::inbox::Turn;
use crate::flow::message::Extent;
use crate::flow::outbox::Kind;
use crate::source::{Staged, Stager};
use bytes::Bytes;
use coscatter_base::Malformed;
use coscatter_os::cpu::prefetch;
use std::collections::{BTreeMap, VecDeque};

/// What the records of a part take at all stages, in slots of the window.
const PART_COST: usize = 16;

/// A tile's entries in one lot.
struct Tile {
    turn: Turn,
    /// Its lot closes the sweeps before this.
    until: u32,
    extents: Vec<Extent>,
    /// How many of them have been read for the step that it is at.
    read: usize,
}

/// A tile that has been asked for.
struct Open {
    tile: Tile,
    /// Each part with its set, and its values once they have come.
    parts: Vec<(Part, Box<[u8]>, Option<Bytes>)>,
    lacking: usize,
    cost: usize,
}

pub(super) struct Asker {
    /// In the order in which they are to be asked for.
    staged: VecDeque<Tile>,
    /// That of the last lot, and what the aggregators have been told.
    until: u32,
    closed: Turn,
    /// By the number of its first part.
    open: BTreeMap<u64, Open>,
    answered: VecDeque<Open>,
    /// The parts whose values lie in the message that is being read.
    borrowed: Vec<u64>,
    parts: u64,
    cost: usize,
    window: usize,
    /// The slots of the first staged tile, and the values of the first answered one.
    bits: Vec<u64>,
    part_bits: Vec<u64>,
    table: Vec<u8>,
}

impl Asker {
    /// With a window of so many slots.
    pub fn new(context: &Context, window: usize) -> Asker {
        Asker {
            staged: VecDeque::new(),
            until: 0,
            closed: Turn::first_of(0),
            open: BTreeMap::new(),
            answered: VecDeque::new(),
            borrowed: Vec::new(),
            parts: 0,
            cost: 0,
            window,
            bits: vec![0; context.routes.tiling.slots() / 64],
            part_bits: Vec::new(),
            table: Vec::new(),
        }
    }

    pub fn take_lot(&mut self, context: &Context, Staged { spans, until }: Staged) -> Result<(), Malformed> {
        // Coarse partitions are sorted by the positions in their pages, and shared memory is never trusted with an index.
        let tiling = &context.routes.tiling;
        let mut places =
            spans.chunk_by(|a, b| a.position == b.position).map(|it| tiling.place(it[0].position));
        if places.any(|(owner, offset)| offset >= tiling.layout().values_of(owner)) {
            return Err(Malformed("a staged entry lies in no block"));
        }
        let mut tiles = Vec::from_iter(spans.chunk_by(|a, b| a.position == b.position).map(|spans| {
            let extents = spans.iter().map(|span| span.extent).collect();
            Tile { turn: turn_of(context, spans[0].position), until, extents, read: 0 }
        }));
        tiles.sort_unstable_by_key(|tile| tile.turn);
        self.staged.extend(tiles);
        self.until = until;
        Ok(())
    }

    /// Asks for one quantum of tiles. True if it had anything to do.
    pub fn ask(&mut self, context: &Context, stager: &mut Stager, tools: &mut Tools) -> bool {
        // Waiting for a quarter of the window keeps the messages long.
        let (mut effort, has_room) = (0, self.cost <= self.window / 4 * 3);
        while has_room
            && effort < 2 * QUANTUM
            && let Some(tile) = self.staged.front_mut()
        {
            let most =
                tile.extents.iter().take(64 * self.bits.len()).map(|it| it.len as usize).sum::<usize>();
            if self.cost > 0 && self.cost + most.min(64 * self.bits.len()) > self.window {
                break;
            }
            while tile.read < tile.extents.len() && effort < 2 * QUANTUM {
                stager.prefetch(&tile.extents[tile.read + 1..]);
                let entries = stager.entries(tile.extents[tile.read]);
                mark(&mut self.bits, entries);
                (tile.read, effort) = (tile.read + 1, effort + entries.len());
            }
            if let Some(tile) = self.staged.pop_front_if(|tile| tile.read == tile.extents.len()) {
                self.staged.front().inspect(|next| stager.prefetch(&next.extents));
                effort += 256 * (1 + self.send(context, tools, Tile { read: 0, ..tile }));
            }
        }
        let next = |tile: &Tile| tile.turn.min(Turn::first_of(tile.until));
        let until = self.staged.front().map_or(Turn::first_of(self.until), next);
        let has_closed_more = std::mem::replace(&mut self.closed, until) != until;
        if has_closed_more && context.topology().hosts() > 1 {
            for &aggregator in context.neighbours() {
                Record::Closed(until).send(&mut tools.outbox, (aggregator, Kind::Prompt), &[]);
            }
        }
        effort > 0 || has_closed_more
    }

    /// Sends the marked slots of each part of a tile, and says how many parts had any.
    ///
    /// An owner on this host is asked directly, whatever the plan: that costs no link anything.
    fn send(&mut self, context: &Context, tools: &mut Tools, tile: Tile) -> usize {
        let (start, tiling) = (tile.turn.position, &context.routes.tiling);
        let ((owner, offset), is_streamed) = (tiling.place(start), tile.turn.sweep >= tile.until);
        let is_near = context.is_near(owner);
        let whole = start..start + (tiling.slots() as u64).min(tiling.layout().values_of(owner) - offset);
        let buckets = context.routes.buckets(start).take_while(|_| !is_near);
        let ranges = buckets.map(|it| (it.position..it.position + it.width as u64, it.merger));
        let (first, mut parts, mut cost) = (self.parts, Vec::new(), 0);
        for (positions, answerer) in ranges.chain(is_near.then_some((whole, owner))) {
            for part in Part::all(context, positions) {
                self.part_bits.clear();
                self.part_bits
                    .extend_from_slice(&self.bits[(part.base() - start) as usize / 64..][..part.words()]);
                part.trim(&mut self.part_bits);
                let (slots, number) = (wire::count(&self.part_bits), self.parts);
                if slots == 0 {
                    continue;
                }
                let (set, outbox) = (tools.sets.encode(&self.part_bits, false), &mut tools.outbox);
                if is_near {
                    Record::Request(Ticket::Source(number), part).send(outbox, (owner, Kind::Requests), set);
                } else {
                    let to = (context.topology().aggregator(context.host, answerer), Kind::Prompt);
                    Record::Wish { number, part, answerer, is_streamed }.send(outbox, to, set);
                }
                outbox.stats.entries_combined += slots as u64;
                parts.push((part, set.into(), None));
                (self.parts, cost) = (number + 1, cost + slots + PART_COST);
            }
        }
        self.bits.fill(0);
        self.cost += cost;
        let lacking = parts.len();
        match (Open { tile, parts, lacking, cost }) {
            open @ Open { lacking: 0, .. } => self.answered.push_back(open),
            open => _ = self.open.insert(first, open),
        }
        lacking
    }

    /// The values of a part have come. [`end_message`](Self::end_message) must follow.
    pub fn answered(&mut self, number: u64, values: Bytes) -> Result<(), Malformed> {
        let unasked = Malformed("an answer to no request");
        let (&first, open) = self.open.range_mut(..=number).next_back().ok_or(unasked)?;
        match open.parts.get_mut((number - first) as usize) {
            Some((.., awaited @ None)) => *awaited = Some(values),
            _ => return Err(unasked),
        }
        open.lacking -= 1;
        match open.lacking {
            0 => self.answered.extend(self.open.remove(&first)),
            _ => self.borrowed.push(number),
        }
        Ok(())
    }

    /// Copies the values that must wait for the rest of their tile, so that they keep no long message alive.
    pub fn end_message(&mut self) {
        for number in self.borrowed.drain(..) {
            if let Some((first, open)) = self.open.range_mut(..=number).next_back()
                && let Some((.., Some(values))) = open.parts.get_mut((number - first) as usize)
            {
                *values = Bytes::copy_from_slice(values);
            }
        }
    }

    /// Writes one quantum of answered entries to the output. True if there were any.
    pub fn write(
        &mut self,
        context: &Context,
        (stager, output): (&mut Stager, &mut [u8]),
        tools: &mut Tools,
    ) -> Result<bool, Malformed> {
        let (mut effort, size) = (0, context.spec.ty.bytes());
        while effort < 2 * QUANTUM
            && let Some(Open { tile, parts, cost, .. }) = self.answered.front_mut()
        {
            self.table.resize(context.routes.tiling.slots() * size, 0);
            stager.prefetch(&tile.extents[tile.read..]);
            for (part, set, values) in parts.drain(..) {
                let (values, slots) = (values.unwrap_or_default(), tools.sets.decode(part, &set)?);
                let table = &mut self.table[(part.base() - tile.turn.position) as usize * size..];
                tools.answers.spread(&values, slots, table)?;
                effort += 64;
            }
            while tile.read < tile.extents.len() && effort < 2 * QUANTUM {
                let extent = tile.extents[tile.read];
                (tile.read, effort) = (tile.read + 1, effort + 16 + extent.len as usize);
                stager.prefetch(&tile.extents[tile.read..]);
                stager.answer(extent, &self.table, output);
            }
            if tile.read == tile.extents.len() {
                self.cost -= *cost;
                self.answered.pop_front();
            }
        }
        Ok(effort > 0)
    }

    /// Whether all of the input has been staged, asked for and answered.
    pub fn is_done(&self, context: &Context) -> bool {
        self.until == context.sweeps()
            && self.closed == Turn::first_of(self.until)
            && self.open.is_empty()
            && self.answered.is_empty()
    }

    /// With the room that it keeps for answers.
    pub fn bytes(&self) -> usize {
        self.cost * size_of::<Entry>() + self.table.len() + self.staged.len() * size_of::<Tile>()
    }
}

/// Sets the bits of the entries' slots. Shared memory is never trusted with an index, not even our own.
fn mark(bits: &mut [u64], entries: &[Entry]) {
    let mask = bits.len() - 1;
    let mut set = |&Entry { slot, .. }: &Entry| bits[usize::from(slot / 64) & mask] |= 1 << (slot % 64);
    let (lines, rest) = entries.as_chunks::<6>();
    for line in lines {
        prefetch(line.as_ptr(), 192);
        line.iter().for_each(&mut set);
    }
    rest.iter().for_each(set);
}
