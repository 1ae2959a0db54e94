//! One reading of the input, for the writes of a run of turns. This is where most of a source's time goes.

use super::marks::{Marks, Picker, SPAN};
use super::pages::Pages;
use super::rooms::{Room, Rooms};
use super::scan::{self, CHUNK, OverValues, QUANTUM};
use super::schedule::Schedule;
use crate::combine::{Element, NARROW, Packing, WIDE};
use crate::model::cpu::{LATER, at_full_speed, prefetch};
use crate::model::{Malformed, Writes};
use std::ops::Range;

pub(super) const CHANGED: Malformed = Malformed("the input changed while the round was open");

pub(super) struct Pass {
    pub turns: Range<usize>,
    pub rooms: Rooms,
    /// Picks out the writes of this pass, unless they are simply all the values.
    picker: Option<Picker>,
    /// The next write to read, and after the last of them, the next room to close.
    position: usize,
    closed: usize,
}

impl Pass {
    pub fn new(
        schedule: &Schedule,
        pages: &Pages,
        turns: Range<usize>,
        rooms: Vec<Room>,
        picker: Option<Picker>,
    ) -> Pass {
        let lots = (schedule.lots(), |turn| schedule.lot(turn));
        let rooms = Rooms::new((schedule.packing, pages.page_bytes()), rooms, lots);
        Pass { turns, rooms, picker, position: 0, closed: 0 }
    }

    /// Whether it has run out of pages.
    pub fn is_held_up(&self) -> bool {
        !self.rooms.homeless.is_empty()
    }

    /// Stages one quantum, or as much of it as there are pages for. True when the pass is complete.
    pub fn fill(
        &mut self,
        schedule: &Schedule,
        writes: &Writes,
        (pages, marks): (&mut Pages, &mut Marks),
    ) -> Result<bool, Malformed> {
        match schedule.packing {
            Packing::Narrow => scan::over_values(
                writes.values,
                Fill::<NARROW> { pass: self, pages, marks, schedule, writes },
            )?,
            Packing::Wide => {
                scan::over_values(writes.values, Fill::<WIDE> { pass: self, pages, marks, schedule, writes })?
            }
        }
        if self.position < writes.cells.count() || self.is_held_up() {
            return Ok(false);
        }
        // The dense lots' buffers are emptied a quantum at a time too.
        let mut flushed = 0;
        while self.closed < self.rooms.rooms.len() && flushed < QUANTUM {
            flushed += self.rooms.close(pages, self.closed)?;
            self.closed += 1;
        }
        Ok(self.closed == self.rooms.rooms.len())
    }

    /// What it holds beside pages.
    pub fn bytes(&self) -> usize {
        let sieve = if let Some(Picker::Sieve(sieve, _)) = &self.picker { sieve.bytes() } else { 0 };
        self.rooms.table_bytes() + self.rooms.dense_bytes() + sieve
    }
}

/// Staging for entries of `N` bytes.
struct Fill<'a, const N: usize> {
    pass: &'a mut Pass,
    pages: &'a mut Pages,
    marks: &'a mut Marks,
    schedule: &'a Schedule,
    writes: &'a Writes<'a>,
}

impl<const N: usize> OverValues for Fill<'_, N> {
    type Output = Result<(), Malformed>;

    fn run<T: Element>(self, values: &[T]) -> Result<(), Malformed> {
        let Fill { pass: Pass { rooms, picker, position, .. }, pages, marks, schedule, writes } = self;
        let (routes, components) = (&schedule.routes, schedule.spec.components as usize);
        let quantum = scan::quantum(writes, *position, components);
        if values.len() < quantum.end * components {
            return Err(CHANGED);
        }
        let (lots, waiting): (Vec<_>, Vec<_>) = std::mem::take(&mut rooms.homeless).into_iter().unzip();
        rooms.put::<N, false>(pages, &lots, |at| waiting[at])?;
        let (mut cells, mut positions) = ([0; SPAN], [0; SPAN + 8]);
        let (mut lots, mut slots) = ([0; SPAN], [0; SPAN]);
        let (mut buffer, mut words) = ([0; CHUNK], [0; CHUNK]);
        let step = if picker.is_some() { SPAN.div_ceil(components) } else { CHUNK };
        for span in scan::chunks(quantum, step) {
            if !rooms.homeless.is_empty() {
                break;
            }
            let values = &values[span.start * components..span.end * components];
            *position = span.end;
            let Some(picker) = picker else {
                routes.locate(scan::cells(writes, span, &mut buffer), &mut lots, &mut slots);
                to_words(values, &mut words);
                put_all::<N>(rooms, pages, &lots[..values.len()], &slots, &words)?;
                continue;
            };
            let count = marks.pick(picker, writes, span.clone(), &mut positions).ok_or(CHANGED)?.min(SPAN);
            scan::cells_at(writes, (span.start, SPAN), &positions[..count], &mut cells);
            routes.locate(&cells[..count], &mut lots, &mut slots);
            if components == 1 {
                rooms.put::<N, true>(pages, &lots[..count], |at| {
                    let position = usize::from(positions[at % SPAN]);
                    prefetch::<LATER, _>(values.as_ptr(), position + SPAN);
                    (slots[at % SPAN], values[position].to_word())
                })?;
                continue;
            }
            for component in 0..components {
                rooms.put::<N, true>(pages, &lots[..count], |at| {
                    let value = values[usize::from(positions[at]) * components + component];
                    (slots[at] + component as u32, value.to_word())
                })?;
            }
        }
        Ok(())
    }
}

/// Makes the words of a chunk of values, and starts to fetch a later chunk.
fn to_words<T: Element>(values: &[T], words: &mut [u64; CHUNK]) {
    at_full_speed(
        #[inline(always)]
        || {
            scan::fetch_ahead(values, &(0..CHUNK));
            words.iter_mut().zip(values).for_each(|(word, value)| *word = value.to_word());
        },
    )
}

/// On its own, this loop has registers for all that it needs.
#[inline(never)]
fn put_all<const N: usize>(
    rooms: &mut Rooms,
    pages: &mut Pages,
    lots: &[u32],
    slots: &[u32; SPAN],
    words: &[u64; CHUNK],
) -> Result<(), Malformed> {
    rooms.put::<N, false>(pages, &lots[..lots.len().min(CHUNK)], |at| (slots[at], words[at]))
}
