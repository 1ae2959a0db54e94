//! Puts a rank's writes into the rooms of their lots. This is where most of a source's time goes.

use super::bundles::{Bundles, CHANGED};
use super::scan::{self, CHUNK, OverValues};
use super::schedule::Schedule;
use crate::combine::{Accumulator, Element, NARROW, Packing, WIDE, pack};
use crate::model::cpu::{at_full_speed, prefetch_far};
use crate::model::{Malformed, Writes};
use crate::plan::Sieve;
use std::collections::BTreeMap;
use std::ops::Range;

/// Wide sums can appear by the thousand, so their growth is looked at after this many entries.
const WATCHED_ENTRIES: usize = 8 << 10;
/// How many writes are sifted before those that passed are located.
const SIFTED: usize = 8 * CHUNK;
/// Two cache lines of entries.
const PREFETCH_ENTRIES: usize = 13;

/// Where the next entry of a lot goes, and where its room ends, in entries.
#[derive(Clone, Copy)]
pub(super) struct Cursor {
    pub at: u32,
    pub end: u32,
}

impl Cursor {
    /// For a lot of another pass. Its entries overwrite each other here, which is cheaper than a branch.
    pub const SINK: Cursor = Cursor { at: 0, end: 1 };
}

/// A dense lot's accumulators, and where its buffer begins.
pub(super) type Dense = (Box<dyn Accumulator>, u32);

/// Where the writes of one pass go.
pub(super) struct Rooms {
    pub packing: Packing,
    /// Without these, each lot is the room of the same number.
    pub bundles: Option<Bundles>,
    /// By room.
    pub cursors: Vec<Cursor>,
    pub dense: BTreeMap<usize, Dense>,
    /// How much `dense` may still grow. None if it has outgrown that, and the pass must be planned again.
    pub headroom_bytes: Option<usize>,
}

impl Rooms {
    /// Stages those of some writes that pass the sieve, if there is one.
    pub fn fill(
        &mut self,
        schedule: &Schedule,
        memory: &mut [u8],
        (writes, span): (&Writes, Range<usize>),
        sieve: Option<&Sieve>,
    ) -> Result<(), Malformed> {
        match self.packing {
            Packing::Narrow => {
                let memory = memory.as_chunks_mut::<NARROW>().0;
                scan::over_values(writes.values, Fill { rooms: self, memory, schedule, writes, span, sieve })
            }
            Packing::Wide => {
                let memory = memory.as_chunks_mut::<WIDE>().0;
                scan::over_values(writes.values, Fill { rooms: self, memory, schedule, writes, span, sieve })
            }
        }
    }

    pub fn room(&self, lot: usize) -> usize {
        self.bundles.as_ref().map_or(lot, |bundles| bundles.room(lot))
    }

    /// The room of each cell, and its slot there.
    #[inline(always)]
    fn locate(&self, schedule: &Schedule, cells: &[u64], rooms: &mut [u32], slots: &mut [u32]) {
        schedule.routes.locate(cells, rooms, slots);
        if let Some(bundles) = &self.bundles {
            bundles.redirect(&mut rooms[..cells.len()], slots);
        }
    }

    /// Puts entries, as room, slot and word, in their rooms.
    #[inline(always)]
    fn put<const N: usize>(
        &mut self,
        memory: &mut [[u8; N]],
        entries: impl Iterator<Item = (u32, u32, u64)>,
    ) -> Result<(), Malformed> {
        let cursors = &mut self.cursors[..];
        for (room, slot, word) in entries {
            let cursor = &mut cursors[room as usize];
            if cursor.at == cursor.end {
                let dense = self.dense.get_mut(&(room as usize));
                flush(dense, cursor, (self.packing, memory.as_flattened()), &mut self.headroom_bytes)?;
            }
            let at = cursor.at as usize;
            cursor.at += u32::from(cursor.at != Cursor::SINK.at);
            // The processor can't foresee thousands of streams, and would stall on each new line.
            prefetch_far(memory.as_ptr(), at + PREFETCH_ENTRIES);
            pack(&mut memory[at], slot, word);
        }
        Ok(())
    }

    /// After the last write: empties a dense lot's buffer and gives its entries, or sees that a room is full.
    pub fn close(&mut self, lot: usize, memory: &[u8]) -> Result<usize, Malformed> {
        let room = self.room(lot);
        let cursor = &mut self.cursors[room];
        match self.dense.get_mut(&room) {
            None if cursor.at == cursor.end => Ok(0),
            dense => flush(dense, cursor, (self.packing, memory), &mut self.headroom_bytes),
        }
    }

    pub fn dense_bytes(&self) -> usize {
        self.dense.values().map(|(accumulator, _)| accumulator.bytes()).sum()
    }
}

/// Empties a dense lot's buffer into its accumulators, and gives its entries. No other lot can run out of room.
///
/// Once there is no headroom the entries are dropped, since the pass is about to start again.
#[cold]
fn flush(
    dense: Option<&mut Dense>,
    cursor: &mut Cursor,
    (packing, memory): (Packing, &[u8]),
    headroom_bytes: &mut Option<usize>,
) -> Result<usize, Malformed> {
    let (accumulator, start) = dense.ok_or(CHANGED)?;
    let (start, end) = (*start as usize, std::mem::replace(&mut cursor.at, *start) as usize);
    let buffer = &memory[start * packing.bytes()..end * packing.bytes()];
    if buffer.len() * 4 > accumulator.bytes() {
        accumulator.warm();
    }
    for entries in buffer.chunks(WATCHED_ENTRIES * packing.bytes()) {
        let (Some(headroom), before) = (*headroom_bytes, accumulator.bytes()) else { break };
        accumulator.add_packed(packing, entries)?;
        *headroom_bytes = headroom.checked_sub(accumulator.bytes().saturating_sub(before));
    }
    Ok(end - start)
}

/// Staging for entries of `N` bytes.
struct Fill<'a, const N: usize> {
    rooms: &'a mut Rooms,
    memory: &'a mut [[u8; N]],
    schedule: &'a Schedule,
    writes: &'a Writes<'a>,
    span: Range<usize>,
    sieve: Option<&'a Sieve>,
}

impl<const N: usize> OverValues for Fill<'_, N> {
    type Output = Result<(), Malformed>;

    fn run<T: Element>(self, values: &[T]) -> Result<(), Malformed> {
        let components = self.schedule.spec.components as usize;
        if values.len() < self.span.end * components {
            return Err(CHANGED);
        }
        match self.sieve {
            None => self.all(values),
            Some(sieve) => self.sifted(sieve, values, components),
        }
    }
}

impl<const N: usize> Fill<'_, N> {
    /// The usual case: one pass, and one value for each index.
    fn all<T: Element>(self, values: &[T]) -> Result<(), Malformed> {
        let (mut buffer, mut lots, mut slots) = ([0; CHUNK], [0; CHUNK], [0; CHUNK]);
        for chunk in scan::chunks(self.span, CHUNK) {
            let cells = scan::cells(self.writes, chunk.clone(), &mut buffer);
            self.rooms.locate(self.schedule, cells, &mut lots, &mut slots);
            let entries = lots.iter().zip(&slots).zip(&values[chunk]).map(|((&lot, &slot), value)| {
                prefetch_far(value, SIFTED);
                (lot, slot, value.to_word())
            });
            self.rooms.put(self.memory, entries)?;
        }
        Ok(())
    }

    fn sifted<T: Element>(self, sieve: &Sieve, values: &[T], components: usize) -> Result<(), Malformed> {
        let (mut cells, mut positions) = ([0; SIFTED], [0; SIFTED]);
        let (mut lots, mut slots) = ([0; SIFTED], [0; SIFTED]);
        for span in scan::chunks(self.span, SIFTED) {
            let values = &values[span.start * components..span.end * components];
            let stride = components * size_of::<T>();
            let count =
                sift(sieve, self.writes, span, (values.as_ptr().cast(), stride), &mut cells, &mut positions);
            self.rooms.locate(self.schedule, &cells[..count], &mut lots, &mut slots);
            for component in 0..components {
                let entries = lots.iter().zip(&slots).zip(&positions[..count]).map(|((&lot, &slot), &at)| {
                    (lot, slot + component as u32, values[usize::from(at) * components + component].to_word())
                });
                self.rooms.put(self.memory, entries)?;
            }
        }
        Ok(())
    }
}

/// Lists the cells of `span` that pass, and their positions in it, and gives their number.
///
/// Meanwhile it fetches their values, which begin at `values` and lie `stride` bytes apart.
fn sift(
    sieve: &Sieve,
    writes: &Writes,
    span: Range<usize>,
    (values, stride): (*const u8, usize),
    passed: &mut [u64; SIFTED],
    positions: &mut [u16; SIFTED],
) -> usize {
    at_full_speed(
        #[inline(always)]
        || {
            let (passes, mut buffer, mut count) = (sieve.passes(), [0; CHUNK], 0);
            for chunk in scan::chunks(span.clone(), CHUNK) {
                let (first, cells) = (chunk.start - span.start, scan::cells(writes, chunk, &mut buffer));
                // A byte can't run out of this list, so the loop needs no checks.
                let (mut chosen, mut found) = ([0u8; 256], 0u8);
                let mut sift = |at: usize, cell| {
                    chosen[usize::from(found)] = at as u8;
                    found += u8::from(passes(cell));
                };
                let (eights, rest) = cells.as_chunks::<8>();
                for (at, eight) in (0..).step_by(8).zip(eights) {
                    prefetch_far(values, (first + at) * stride);
                    (0..8).for_each(|nth| sift(at + nth, eight[nth]));
                }
                (cells.len() - rest.len()..).zip(rest).for_each(|(at, &cell)| sift(at, cell));
                let lists = passed[count..].iter_mut().zip(&mut positions[count..]);
                for ((cell, position), &at) in lists.zip(&chosen[..found.into()]) {
                    (*cell, *position) = (cells[usize::from(at)], first as u16 + u16::from(at));
                }
                count += usize::from(found);
            }
            count
        },
    )
}
