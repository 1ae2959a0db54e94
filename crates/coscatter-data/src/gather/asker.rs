//! A source's part in a gather: asks for the slots of each tile that it has staged, and writes the answers to the output.
//!
//! A few slots are listed as they lie, and their entries numbered. Others are marked in a bitmap, so a tile costs the other stages no more
//! however often its cells repeat. Either way an entry finds its value in the answer by the rank of its slot.
//!
//! Invariant: the tiles that have been asked for and are not yet written fit the window, or are one.

use super::wire::{self, Part, Record, Ticket};
use super::{Tools, turn_of};
use crate::combine::{Entry, Ranks};
use crate::flow::context::{Context, QUANTUM};
use crate::flow::inbox::Turn;
use crate::flow::message::Extent;
use crate::flow::outbox::{Kind, Outbox};
use crate::source::{Staged, Stager};
use bytes::Bytes;
use coscatter_base::{Malformed, Rank};
use coscatter_os::cpu::{at_full_speed, prefetch};
use std::collections::{BTreeMap, VecDeque};
use std::hint::select_unpredictable;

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
    /// The slots that its entries have now.
    bits: Box<[u64]>,
    /// How many values each part was asked for, and its answer once that has come.
    parts: Vec<(usize, Option<Bytes>)>,
    lacking: usize,
    cost: usize,
}

impl Open {
    /// Asks for so many `slots` of its next part, if any. Its `first` part has that number.
    fn send(
        &mut self,
        (context, outbox): (&Context, &mut Outbox),
        (first, (part, answerer)): (u64, (Part, Rank)),
        (set, slots, reads): (&[u8], usize, usize),
    ) {
        let (number, is_streamed) = (first + self.lacking as u64, self.tile.turn.sweep >= self.tile.until);
        if slots == 0 {
            return;
        } else if context.is_near(context.routes.tiling.place(part.position).0) {
            Record::Request(Ticket::Source(number), part, answerer).send(
                outbox,
                (answerer, Kind::Requests),
                set,
            );
        } else {
            let to = (context.topology().gateways(context.host, answerer)[0], Kind::Prompt);
            let reads = reads.try_into().unwrap_or(u32::MAX);
            Record::Wish { number, part, answerer, is_streamed, reads }.send(outbox, to, set);
        }
        outbox.stats.entries_combined += slots as u64;
        self.parts.push((slots, None));
        (self.lacking, self.cost) = (self.lacking + 1, self.cost + slots + PART_COST);
    }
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
    /// The slots of the first staged tile, and its parts with those who answer for them.
    bits: Vec<u64>,
    ways: Vec<(Part, Rank)>,
    /// The slots and the values of the first answered tile.
    ranks: Box<Ranks>,
    values: Vec<u8>,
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
            ways: Vec::new(),
            ranks: bytemuck::zeroed_box(),
            values: Vec::new(),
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
            // Reading a page fetches as much of the next, so the one that is not full comes last.
            let extents = spans.iter().rev().map(|span| span.extent).collect();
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
            find_ways(context, tile.turn.position, &mut self.ways);
            let is_listed = self.ways.iter().all(|&(part, _)| wire::is_few(part, most));
            while !is_listed && tile.read < tile.extents.len() && effort < 2 * QUANTUM {
                let next = stager.start_of(&tile.extents[tile.read + 1..]);
                let entries = stager.entries(tile.extents[tile.read]);
                at_full_speed(
                    #[inline(always)]
                    || mark(&mut self.bits, entries, next),
                );
                (tile.read, effort) = (tile.read + 1, effort + entries.len());
            }
            if let Some(tile) = self.staged.pop_front_if(|tile| is_listed || tile.read == tile.extents.len())
            {
                self.staged.front().inspect(|next| stager.prefetch(&next.extents));
                let (first, tile) = (self.parts, Tile { read: 0, ..tile });
                let mut open = Open { tile, bits: Box::default(), parts: Vec::new(), lacking: 0, cost: 0 };
                open.bits = match is_listed {
                    true => self.send_lists(context, (tools, stager), &mut open),
                    false => self.send_marked(context, tools, &mut open, most),
                };
                open.cost += open.bits.len();
                (self.parts, self.cost) = (first + open.lacking as u64, self.cost + open.cost);
                effort += 256 * (1 + open.lacking) + most;
                match open.lacking {
                    0 => self.answered.push_back(open),
                    _ => _ = self.open.insert(first, open),
                }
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

    /// Sends the slots of each part as they lie, and replaces each with its number among those sent. Gives the set of these.
    fn send_lists(
        &mut self,
        context: &Context,
        (tools, stager): (&mut Tools, &mut Stager),
        open: &mut Open,
    ) -> Box<[u64]> {
        let mut slots = Vec::new();
        open.tile
            .extents
            .iter()
            .for_each(|&it| slots.extend(stager.entries(it).iter().map(|entry| entry.slot)));
        let (mut sent, mut numbers, mut count) = (vec![0; slots.len() + 1], vec![0; slots.len()], 0);
        for &way @ (part, _) in &self.ways {
            let (first, base) = (count, (part.base() - open.tile.turn.position) as u16);
            for (slot, number) in slots.iter().zip(&mut numbers) {
                sent[count] = slot.wrapping_sub(base);
                let is_inside = sent[count].wrapping_sub(part.slots().start as u16) < part.width;
                *number = select_unpredictable(is_inside, count as u16, *number);
                count += usize::from(is_inside);
            }
            let set = tools.sets.list(&sent[first..count]);
            open.send((context, &mut tools.outbox), (self.parts, way), (set, count - first, count - first));
        }
        let mut numbers = numbers.into_iter();
        for &extent in &open.tile.extents {
            stager
                .entries(extent)
                .iter_mut()
                .zip(&mut numbers)
                .for_each(|(entry, number)| entry.slot = number);
        }
        vec![u64::MAX; count.div_ceil(64)].into()
    }

    /// Sends the slots of each part that so many `entries` have marked, and gives them all.
    fn send_marked(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        open: &mut Open,
        entries: usize,
    ) -> Box<[u64]> {
        let marked = wire::count(&self.bits).max(1);
        for &way @ (part, _) in &self.ways {
            let first = (part.base() - open.tile.turn.position) as usize / 64;
            let mut bits = self.bits[first..][..part.words()].to_vec();
            part.trim(&mut bits);
            let (set, slots) = (tools.sets.encode(&bits, false), wire::count(&bits));
            open.send(
                (context, &mut tools.outbox),
                (self.parts, way),
                (set, slots, slots * entries / marked),
            );
        }
        self.bits.iter_mut().map(std::mem::take).collect()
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
        (stager, output): (&mut Stager, &mut [u8]),
        tools: &mut Tools,
    ) -> Result<bool, Malformed> {
        let mut effort = 0;
        while effort < 2 * QUANTUM
            && let Some(Open { tile, bits, parts, cost, .. }) = self.answered.front_mut()
        {
            stager.prefetch(&tile.extents[tile.read..]);
            if !parts.is_empty() {
                // They are read in no order, and a copy is the quickest way into the cache.
                self.values.clear();
                for (count, answer) in parts.drain(..) {
                    self.values.extend_from_slice(&tools.answers.values(&answer.unwrap_or_default(), count)?);
                }
                self.ranks.bits[..bits.len()].copy_from_slice(bits);
                at_full_speed(
                    #[inline(always)]
                    || self.ranks.count(64 * bits.len()),
                );
            }
            while tile.read < tile.extents.len() && effort < 2 * QUANTUM {
                let extent = tile.extents[tile.read];
                let weight = tools.answers.unit_values.div_ceil(4);
                (tile.read, effort) = (tile.read + 1, effort + 16 + weight * extent.len as usize);
                let next = stager.start_of(&tile.extents[tile.read..]);
                stager.answer((extent, next), (&self.ranks, &self.values), output);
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
    pub fn bytes(&self, context: &Context) -> usize {
        self.cost * (8 * context.unit_values + 2) + self.values.len() + self.staged.len() * size_of::<Tile>()
    }
}

/// The parts of the tile at position `start`, each with its answerer.
///
/// An owner on this host is asked directly, whatever the plan: that costs no link anything.
fn find_ways(context: &Context, start: u64, ways: &mut Vec<(Part, Rank)>) {
    let (tiling, (owner, offset)) = (&context.routes.tiling, context.routes.tiling.place(start));
    let whole = start..start + (tiling.slots() as u64).min(tiling.layout().values_of(owner) - offset);
    let near = context.is_near(owner).then_some((whole, owner));
    let buckets = context.routes.buckets(start).take_while(|_| !context.is_near(owner));
    ways.clear();
    for (positions, answerer) in
        buckets.map(|it| (it.position..it.position + it.width as u64, it.merger)).chain(near)
    {
        ways.extend(Part::all(context, positions).map(|part| (part, answerer)));
    }
}

/// Sets the bits of the entries' slots, and fetches the `next`. Shared memory is never trusted with an index, not even our own.
#[inline(always)]
fn mark(bits: &mut [u64], entries: &[Entry], next: *const Entry) {
    let mask = bits.len() - 1;
    let mut set = |&Entry { slot, .. }: &Entry| bits[usize::from(slot / 64) & mask] |= 1 << (slot % 64);
    let (lines, rest) = entries.as_chunks::<6>();
    for (nth, line) in lines.iter().enumerate() {
        prefetch(next, 6 * nth);
        line.iter().for_each(&mut set);
    }
    rest.iter().for_each(set);
}
