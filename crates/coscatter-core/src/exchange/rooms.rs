//! Puts entries into the rooms of their lots.
//!
//! Thousands of rooms cannot all have a line in the cache, and each write would wait for memory. So small lots
//! of one speaker share a room, as a *bundle*. There each entry is followed by a byte, its lot's place in the bundle.

use super::pages::{self, Chain, Pages};
use crate::combine::{OldAccumulator, Packing, pack};
use crate::model::Malformed;
use crate::model::cpu::{LATER, SOON, prefetch};

/// A place in a bundle is a byte.
pub(super) const MOST_BUNDLED_LOTS: usize = 256;
/// How many entries have their lines fetched together.
const BURST: usize = 128;
/// Two cache lines.
const EARLY_BYTES: usize = 128;

/// The entries of one lot, or of a bundle.
pub(super) struct Room {
    /// The speaker's seat.
    pub seat: usize,
    pub turns: Vec<u32>,
    pub chain: Chain,
    pub dense: Option<Dense>,
}

/// The accumulators of a lot with several writes for each slot. Its pages are only a buffer in front of them.
pub(super) struct Dense {
    pub accumulator: Box<dyn OldAccumulator>,
    pub most_pages: usize,
}

impl Room {
    pub fn is_bundle(&self) -> bool {
        self.turns.len() > 1
    }

    pub fn dense_bytes(&self) -> usize {
        self.dense.as_ref().map_or(0, |dense| dense.accumulator.bytes())
    }
}

/// Where the next entry of a room goes.
#[derive(Clone, Copy)]
struct Cursor {
    at: u32,
    /// How many more fit the page.
    left: u16,
    entry_bytes: u16,
}

impl Cursor {
    /// For the lots of other passes. Their entries overwrite each other here, which is cheaper than a branch.
    const SINK: Cursor = Cursor { at: 0, left: u16::MAX, entry_bytes: 0 };
}

/// A slot and a word.
pub(super) type Entry = (u32, u64);

/// Where the writes of one pass go.
pub(super) struct Rooms {
    packing: Packing,
    pub rooms: Vec<Room>,
    /// By room, and then the sink.
    cursors: Vec<Cursor>,
    /// By lot: its room, times [`MOST_BUNDLED_LOTS`], and its place there.
    places: Vec<u32>,
    /// Entries that wait for a free page, with their lots.
    pub homeless: Vec<(u32, Entry)>,
    /// How much the accumulators may still grow. None if they have outgrown that, and entries were dropped.
    pub headroom_bytes: Option<usize>,
    /// How many entries the pages have been given.
    pub entries: u64,
}

impl Rooms {
    /// `lot` gives a turn's lot, which is below `lots`.
    pub fn new(
        (packing, page_bytes): (Packing, usize),
        mut rooms: Vec<Room>,
        (lots, lot): (usize, impl Fn(usize) -> usize),
    ) -> Rooms {
        let (mut places, mut cursors) = (vec![(rooms.len() * MOST_BUNDLED_LOTS) as u32; lots], Vec::new());
        for (number, room) in rooms.iter_mut().enumerate() {
            for (place, &turn) in room.turns.iter().enumerate() {
                places[lot(turn as usize)] = (number * MOST_BUNDLED_LOTS + place) as u32;
            }
            let entry_bytes = packing.bytes() + usize::from(room.is_bundle());
            room.chain.full_bytes = pages::entries_in(page_bytes, entry_bytes) * entry_bytes;
            cursors.push(Cursor { at: 0, left: 0, entry_bytes: entry_bytes as u16 });
        }
        cursors.push(Cursor::SINK);
        let (homeless, headroom_bytes) = (Vec::new(), Some(usize::MAX));
        Rooms { packing, rooms, cursors, places, homeless, headroom_bytes, entries: 0 }
    }

    /// Puts an entry, of `N` bytes when packed, in the room of each of `lots`.
    ///
    /// The processor can't foresee a thousand streams, and would stall on each new line. So a room's next lines
    /// are fetched early, unless `IS_SIFTED`: far more input then passes through the cache, and would push them out.
    #[inline(always)]
    pub fn put<const N: usize, const IS_SIFTED: bool>(
        &mut self,
        pages: &mut Pages,
        lots: &[u32],
        entry: impl Fn(usize) -> Entry,
    ) -> Result<(), Malformed> {
        let count = lots.len();
        let (mut next, mut spots) = (0, [(0, 0); BURST]);
        while next < count {
            let (places, cursors, memory) = (&self.places[..], &mut self.cursors[..], &mut pages.memory[..]);
            let (first, end) = (next, count.min(next + BURST));
            while next < end
                && let Some(spot) = claim(places, cursors, lots[next])
            {
                if IS_SIFTED {
                    prefetch::<SOON, _>(memory.as_ptr(), spot.0 as usize + N);
                    spots[(next - first) % BURST] = spot;
                } else {
                    prefetch::<LATER, _>(memory.as_ptr(), spot.0 as usize + EARLY_BYTES);
                    store::<N>(memory, spot, entry(next));
                }
                next += 1;
            }
            if IS_SIFTED {
                (first..next).zip(&spots).for_each(|(nth, &spot)| store::<N>(memory, spot, entry(nth)));
            }
            if next < end && !self.turn_page(pages, lots[next])? {
                self.homeless.push((lots[next], entry(next)));
                next += 1;
            }
        }
        Ok(())
    }

    /// Gives the room of `lot` another page, if one is free.
    #[inline(never)]
    fn turn_page(&mut self, pages: &mut Pages, lot: u32) -> Result<bool, Malformed> {
        let number = self.places[lot as usize] as usize / MOST_BUNDLED_LOTS;
        let Some(room) = self.rooms.get(number) else {
            self.cursors[number] = Cursor::SINK;
            return Ok(true);
        };
        if room.dense.as_ref().is_some_and(|dense| room.chain.pages.len() >= dense.most_pages) {
            self.flush(pages, number)?;
        }
        let Some(page) = pages.take() else { return Ok(false) };
        let (chain, cursor) = (&mut self.rooms[number].chain, &mut self.cursors[number]);
        chain.pages.push_back(page);
        chain.bytes += chain.full_bytes;
        (cursor.at, cursor.left) = (page, chain.full_bytes as u16 / cursor.entry_bytes);
        self.entries += u64::from(cursor.left);
        Ok(true)
    }

    /// After the last write: gives up the rest of a room's last page. Says how many entries that made it add.
    pub fn close(&mut self, pages: &mut Pages, number: usize) -> Result<usize, Malformed> {
        let cursor = &mut self.cursors[number];
        let left = std::mem::take(&mut cursor.left);
        self.rooms[number].chain.bytes -= usize::from(left * cursor.entry_bytes);
        self.entries -= u64::from(left);
        self.flush(pages, number)
    }

    /// Empties a room's pages into its accumulators, if it has any, and gives the number of entries.
    fn flush(&mut self, pages: &mut Pages, number: usize) -> Result<usize, Malformed> {
        let Room { chain, dense: Some(Dense { accumulator, .. }), .. } = &mut self.rooms[number] else {
            return Ok(0);
        };
        let bytes = chain.bytes;
        if bytes * 4 > accumulator.bytes() {
            accumulator.warm();
        }
        // Wide sums can appear by the thousand, so their growth is looked at after each page.
        for entries in chain.parts(pages) {
            let (Some(headroom), before) = (self.headroom_bytes, accumulator.bytes()) else { break };
            accumulator.add_packed(self.packing, entries)?;
            self.headroom_bytes = headroom.checked_sub(accumulator.bytes().saturating_sub(before));
        }
        chain.clear(pages);
        Ok(bytes / self.packing.bytes())
    }

    pub fn dense_bytes(&self) -> usize {
        self.rooms.iter().map(Room::dense_bytes).sum()
    }

    /// What it holds beside pages and accumulators.
    pub fn table_bytes(&self) -> usize {
        size_of_val(&self.rooms[..]) + size_of_val(&self.cursors[..]) + size_of_val(&self.places[..])
    }
}

/// Where an entry lies, and in the low byte, its lot's place in the bundle.
type Spot = (u32, u32);

/// A spot for an entry of `lot`, unless its room's page is full.
#[inline(always)]
fn claim(places: &[u32], cursors: &mut [Cursor], lot: u32) -> Option<Spot> {
    let place = places[lot as usize] as usize;
    let cursor = &mut cursors[place / MOST_BUNDLED_LOTS];
    let at = cursor.at;
    (cursor.left, cursor.at) = (cursor.left.checked_sub(1)?, at + u32::from(cursor.entry_bytes));
    Some((at, place as u32))
}

/// Outside a bundle, the next entry overwrites the place.
#[inline(always)]
fn store<const N: usize>(memory: &mut [u8], (at, place): Spot, (slot, word): Entry) {
    let (packed, after) = memory[at as usize..at as usize + N + 1].split_at_mut(N);
    pack::<N>(&mut packed.as_chunks_mut().0[0], slot, word);
    after[0] = place as u8;
}
