//! Reads a mostly local input, or a part of one, into tables, and leaves the partitioner only the writes that none has taken.
//!
//! Invariant: every reading of the same input leaves the same writes. Only the first adds the others. Should the input
//! change, the partitioner's checksum shows whether what is left has.

mod stencils;

use super::SLOTS_A_WRITE;
use crate::combine::{Accumulator, BATCH_WRITES, NoMemory, Tiles};
use crate::flow::accumulators::{Accumulators, Use};
use crate::flow::context::{Context, QUANTUM};
use crate::flow::error::ExchangeError;
use crate::source::checksum::Checksum;
use bytemuck::{cast_slice, cast_slice_mut};
use coscatter_base::{BadInput, Bug, Cells, Input, Next, Policy, Values, Writes};
use coscatter_os::cpu::at_full_speed;
use coscatter_os::{Allowance, Shared};

/// So many writes are looked at, at even steps, to tell whether an input is local enough.
const GLANCED_WRITES: usize = 256;
const WRITES_A_GLANCE: usize = 128;
/// Of a larger block, only so many tiles around the input's middle can be opened.
const MOST_TILES: u64 = 4096;
/// Unless all tiles can have a table, one needs so many writes while the average tile gets twice as many. So strays use up no room.
const OPENING_WRITES: u8 = 64;
/// The bytes of the writes in a chunk. They stay in the cache.
const CHUNK_BYTES: usize = 256 << 10;

/// Items of 4 or 8 bytes.
#[derive(Default)]
struct Column {
    words: Vec<u64>,
    halves: usize,
}

impl Column {
    /// Appends some items of `all`, which has so many `halves` for each: those at `places` from `first` on.
    fn extend(
        &mut self,
        (all, halves): (&[u32], usize),
        first: usize,
        places: &[u8],
    ) -> Result<(), ExchangeError> {
        let end = self.halves + halves * places.len();
        let more = end.div_ceil(2).saturating_sub(self.words.len());
        let room = Allowance::take_for(&self.words, more).and_then(|()| self.words.try_reserve(more).ok());
        room.ok_or(ExchangeError::NoMemory(4 * end))?;
        self.words.resize(self.words.len() + more, 0);
        let (from, to) =
            (&all[first * halves..], &mut cast_slice_mut::<_, u32>(&mut self.words)[self.halves..end]);
        let mut copy = |halves: usize| {
            for (to, &at) in to.chunks_exact_mut(halves).zip(places) {
                to.copy_from_slice(&from[usize::from(at) * halves..][..halves]);
            }
        };
        match halves {
            1 => copy(1),
            2 => copy(2),
            _ => copy(halves),
        }
        self.halves = end;
        Ok(())
    }

    fn items<T: bytemuck::Pod>(&self) -> &[T] {
        cast_slice(&cast_slice::<_, u32>(&self.words)[..self.halves])
    }
}

/// The chunk in hand: indices and values, as the caller gave them. Its memory outlasts the round.
#[derive(Default)]
pub(in crate::source) struct Leftovers([Column; 2]);

impl Leftovers {
    pub(super) fn clear(&mut self) {
        self.0.iter_mut().for_each(|column| column.halves = 0);
    }

    /// They, with the types of the input's `writes`.
    pub(super) fn like(&self, writes: Writes) -> Writes<'_> {
        let [cells, values] = &self.0;
        let cells = match writes.cells {
            Cells::U32(_) => Cells::U32(cells.items()),
            Cells::U64(_) => Cells::U64(cells.items()),
            Cells::I32(_) => Cells::I32(cells.items()),
            Cells::I64(_) => Cells::I64(cells.items()),
        };
        let values = match writes.values {
            Values::F32(_) => Values::F32(values.items()),
            Values::F64(_) => Values::F64(values.items()),
            Values::I32(_) => Values::I32(values.items()),
            Values::I64(_) => Values::I64(values.items()),
            Values::U32(_) => Values::U32(values.items()),
            Values::U64(_) => Values::U64(values.items()),
        };
        Writes { cells, values, first_index: writes.first_index }
    }
}

/// What one reader has to read and to fill, and how many of its writes must find a table.
#[derive(Clone, Copy)]
pub(super) struct Share {
    pub values: usize,
    pub most_tables: usize,
    pub least_percent: usize,
}

/// How a reader's step has ended.
pub(super) enum Step {
    Paused,
    /// It has read nothing, and has its old leftovers, since the next chunk is still being made.
    Starved,
    Ended,
}

/// No two lie in one line of the cache.
#[repr(align(128))]
pub(super) struct Reader {
    tiles: Tiles,
    /// Where they begin in the block.
    offset: u64,
    /// By tile: how many more writes it needs to be open. Each reading counts anew, from `opening_writes`.
    lacking: Vec<u8>,
    opening_writes: Vec<u8>,
    /// The writes since closed tiles last began to count.
    counted: usize,
    open_tiles: usize,
    most_tiles: usize,
    pub leftovers: Leftovers,
    /// Once it has closed its tiles: their tables, each with where it begins in the block, and the values in them.
    pub filled: (Vec<(u64, Accumulator)>, usize),
    /// The number of its first write in the caller's input.
    first_write: usize,
    /// The writes of the input's earlier chunks, those that have been read of its chunk in hand, and how many of all were left.
    earlier: usize,
    read: usize,
    left: usize,
    /// Whether the input may have more stencils, and the writes of those that were taken.
    has_stencils: bool,
    stencil_writes: usize,
    /// Of the glance: the writes that would be left, and all.
    glanced: (usize, usize),
    is_first: bool,
    /// Of a callback's writes: in this reading, and in the first.
    checksums: (Checksum, Option<(Checksum, usize)>),
    /// The values that its last step has read.
    pub effort: usize,
}

impl Reader {
    /// None if too few of its values would find a table, to judge by its first `writes`. It takes terms `like` another's.
    pub fn new(
        context: &Context,
        (writes, first_write): (Writes, usize),
        Share { values, most_tables, least_percent }: Share,
        like: Option<&Reader>,
    ) -> Option<Reader> {
        let (settings, tiling, layout) =
            (&context.settings, &context.routes.tiling, context.routes.tiling.layout());
        let components = layout.components() as usize;
        let most_tiles =
            most_tables.min(values.saturating_add(tiling.slots() / SLOTS_A_WRITE) / tiling.slots());
        let count = layout.count(writes.cells);
        let glanced = (count * components / WRITES_A_GLANCE).min(count).min(GLANCED_WRITES);
        if most_tiles == 0
            || glanced < 8
            || settings.job_config.policy == Policy::Dealt
            || settings.has(Bug::InexactSum)
        {
            return None;
        }
        let (block, mut cells) = (layout.block(context.me().index()), [0; GLANCED_WRITES]);
        let (cells, place) =
            (&mut cells[..glanced], |nth: usize| (nth * (count / glanced) + nth % 61).min(count - 1));
        for (nth, cell) in cells.chunks_mut(1).enumerate() {
            layout.number(writes.cells, writes.first_index, place(nth), cell).ok()?;
        }
        let mut own = Vec::from_iter(cells.iter().copied().filter(|cell| block.contains(cell)));
        if 100 * own.len() < least_percent * glanced {
            return None;
        }
        let half = own.len() / 2;
        let middle = ((*own.select_nth_unstable(half).1 - block.start) * components as u64) >> tiling.shift();
        let (start, end) = (block.start * components as u64, block.end * components as u64);
        let last_start = (end - start).div_ceil(tiling.slots() as u64).saturating_sub(MOST_TILES);
        let offset = middle.saturating_sub(MOST_TILES / 2).min(last_start) << tiling.shift();
        let range = start + offset..end.min(start + offset + (MOST_TILES << tiling.shift()));
        // The first few places lie all over the input, and in every component.
        let places = (0..glanced).map(|nth| place(nth * 101 % glanced) * components + nth % components);
        let mut tiles = Tiles::new(context.spec, (range, tiling.shift()), writes.values, places);
        like.inspect(|other| tiles.follow(&other.tiles));

        let mut hits = vec![0_usize; tiles.count()];
        for (nth, cell) in cells.chunks_mut(1).enumerate() {
            tiles.load(cell, writes.values, place(nth) * components);
            tiles.tile_of(cell[0]).inspect(|&tile| hits[tile] += 1);
        }
        let opening =
            |&hits: &usize| if most_tiles < tiles.count() { OPENING_WRITES } else { u8::from(hits == 0) };
        let opening_writes = Vec::from_iter(hits.iter().map(opening));
        let mut in_window = 0;
        let in_a_row = (0..hits.len())
            .map(|tile| {
                in_window =
                    in_window + hits[tile] - tile.checked_sub(most_tiles).map_or(0, |left| hits[left]);
                in_window
            })
            .fold(0, usize::max);
        // The tiles that were seen most often are partly so by chance.
        hits.sort_unstable_by_key(|&hits| std::cmp::Reverse(hits));
        let taken = hits.iter().take(most_tiles).map(|hits| hits - hits.isqrt()).sum::<usize>().max(in_a_row);
        (100 * taken >= least_percent * glanced).then(|| Reader {
            lacking: Vec::new(),
            tiles,
            offset,
            opening_writes,
            counted: 0,
            open_tiles: 0,
            most_tiles,
            leftovers: Leftovers::default(),
            filled: Default::default(),
            first_write,
            earlier: 0,
            read: 0,
            left: 0,
            has_stencils: true,
            stencil_writes: 0,
            glanced: (1 + glanced - taken, glanced),
            is_first: true,
            checksums: Default::default(),
            effort: 0,
        })
    }

    pub fn most_tables(&self) -> usize {
        self.most_tiles.min(self.tiles.count())
    }

    /// See [`Tiles::extremes`].
    pub fn extremes(&self) -> [u64; 2] {
        self.tiles.extremes()
    }

    /// How many of the input's so many `values` it will leave, to judge by what it has seen.
    pub fn expected_values(&self, values: usize) -> usize {
        // The glance covers all of the input, so it counts for more than its few writes.
        let [left, seen] =
            [(self.left, self.glanced.0), (self.stencil_writes + self.earlier + self.read, self.glanced.1)]
                .map(|(read, glanced)| (read + glanced * WRITES_A_GLANCE) as f64);
        (values as f64 * left / seen) as usize
    }

    /// Closes its tiles, unless it has.
    fn close(&mut self, context: &Context) -> Result<(), NoMemory> {
        if std::mem::take(&mut self.is_first) {
            let (offset, shift) = (self.offset, context.routes.tiling.shift());
            let tables =
                self.tiles.take_tables()?.map(|(tile, table)| (offset + ((tile as u64) << shift), table));
            self.filled = (
                tables.collect(),
                (self.stencil_writes + self.earlier + self.read - self.left)
                    * context.spec.components as usize,
            );
        }
        Ok(())
    }

    /// Leaves all further writes.
    pub fn retire(&mut self, context: &Context) -> Result<(), NoMemory> {
        self.lacking.fill(OPENING_WRITES);
        self.most_tiles = 0;
        self.close(context)
    }

    fn has_room(&self, context: &Context) -> bool {
        let most_halves = CHUNK_BYTES.min(context.settings.job_config.chunk_bytes()) / 4;
        self.effort < 2 * QUANTUM && self.leftovers.0.iter().map(|it| it.halves).sum::<usize>() <= most_halves
    }

    /// Reads on, from chunk to chunk, until the leftovers fill theirs or a quantum is over. After the end it begins again.
    pub fn step(
        &mut self,
        context: &Context,
        input: &mut dyn Input,
        accumulators: &Shared<&mut Accumulators>,
    ) -> Result<Step, ExchangeError> {
        let layout = context.routes.tiling.layout();
        self.effort = 0;
        if self.take_stencils(context, input, accumulators)? {
            self.leftovers.clear();
            return Ok(Step::Paused);
        }
        while self.effort == 0 || self.has_room(context) {
            let next = match self.read == layout.count(input.writes().cells) {
                true if input.expected_values().is_some() => Some(input.next_chunk()?),
                is_used_up => is_used_up.then_some(Next::End),
            };
            match next {
                Some(Next::NotYet) => return Ok(if self.effort == 0 { Step::Starved } else { Step::Paused }),
                Some(Next::NoMemory(bytes)) => return Err(ExchangeError::NoMemory(bytes)),
                _ if self.effort == 0 => self.leftovers.clear(),
                _ => {}
            }
            // Empty chunks must end a quantum too.
            self.effort += 64;
            if next.is_some() {
                input.writes().check_lengths(layout)?;
                self.earlier += std::mem::take(&mut self.read);
            }
            if next == Some(Next::End) {
                return self.end(context).map(|()| Step::Ended);
            }
            self.read(context, input, accumulators)?;
        }
        Ok(Step::Paused)
    }

    fn end(&mut self, context: &Context) -> Result<(), ExchangeError> {
        self.close(context)?;
        let checksum = (std::mem::take(&mut self.checksums.0), std::mem::take(&mut self.earlier));
        self.left = 0;
        self.lacking.clear();
        if *self.checksums.1.get_or_insert(checksum) == checksum {
            Ok(())
        } else {
            Err(BadInput::Changed.into())
        }
    }

    /// Opens the tiles that are open from the start, unless it has.
    fn begin_reading(
        &mut self,
        context: &Context,
        accumulators: &Shared<&mut Accumulators>,
    ) -> Result<(), ExchangeError> {
        if self.lacking.is_empty() {
            (self.lacking, self.counted, self.open_tiles) = (self.opening_writes.clone(), 0, 0);
            // New tables that are mapped in a row, before any is touched, share huge pages.
            (0..self.lacking.len())
                .try_for_each(|tile| self.open_if_due(context, tile, accumulators).map(drop))?;
        }
        Ok(())
    }

    /// The same within the chunk in hand.
    fn read(
        &mut self,
        context: &Context,
        input: &dyn Input,
        accumulators: &Shared<&mut Accumulators>,
    ) -> Result<(), ExchangeError> {
        self.begin_reading(context, accumulators)?;
        let (layout, writes) = (context.routes.tiling.layout(), input.writes());
        let (count, components) = (layout.count(writes.cells), layout.components() as usize);
        let columns = [index_halves(writes.cells), cast_slice(writes.values.bytes())]
            .map(|all| (all, all.len() / count.max(1)));
        let (mut cells, mut missed) = ([0; BATCH_WRITES], [0; BATCH_WRITES]);
        let (batch, may_change) = (
            (BATCH_WRITES >> components.ilog2()).max(1),
            input.expected_values().is_some() && !input.is_read_once(),
        );
        while self.read < count && self.has_room(context) {
            let (first, cells) = (self.read, &mut cells[..batch.min(count - self.read)]);
            at_full_speed(
                #[inline(always)]
                || {
                    layout
                        .number_near(context.me().index(), writes.cells, writes.first_index, first, cells)
                        .map_err(|bad| bad.after(self.first_write + self.earlier))?;
                    if may_change {
                        let (all, halves) = columns[1];
                        self.checksums.0.add(
                            cast_slice(cells),
                            cast_slice(&all[first * halves..][..cells.len() * halves]),
                        );
                    }
                    Ok::<(), BadInput>(())
                },
            )?;
            self.counted += cells.len();
            if self.most_tiles < self.lacking.len()
                && self.counted > 2 * usize::from(OPENING_WRITES) * self.lacking.len()
            {
                self.lacking.iter_mut().filter(|it| **it > 0).for_each(|it| *it = OPENING_WRITES);
                self.counted = 0;
            }
            self.tiles.load(cells, writes.values, first * components);
            let misses = if self.is_first {
                self.tiles.add(cells, &mut missed)?
            } else {
                missed = std::array::from_fn(|at| at as u8);
                cells.len()
            };
            let mut left = 0;
            for nth in 0..misses {
                let at = usize::from(missed[nth]);
                match self.tiles.tile_of(cells[at]) {
                    Some(tile)
                        if self.lacking[tile] == 0 || self.open_if_due(context, tile, accumulators)? =>
                    {
                        if self.is_first {
                            self.tiles.add_one(cells[at], writes.values, (first + at) * components)?;
                        }
                    }
                    _ => (missed[left], left) = (at as u8, left + 1),
                }
            }
            if left > 0 {
                self.leftovers
                    .0
                    .iter_mut()
                    .zip(columns)
                    .try_for_each(|(to, from)| to.extend(from, first, &missed[..left]))?;
            }
            (self.read, self.left, self.effort) =
                (first + cells.len(), self.left + left, self.effort + cells.len() * components);
        }
        Ok(())
    }

    /// Counts a write to a closed tile, and says whether that has opened it.
    fn open_if_due(
        &mut self,
        context: &Context,
        tile: usize,
        accumulators: &Shared<&mut Accumulators>,
    ) -> Result<bool, ExchangeError> {
        self.lacking[tile] = self.lacking[tile].saturating_sub((self.open_tiles < self.most_tiles).into());
        let opens = self.lacking[tile] == 0;
        self.open_tiles += usize::from(opens);
        if opens && self.is_first && !self.tiles.is_open(tile) {
            let table = accumulators.lock().take(context, context.routes.tiling.slots(), Use::Own)?;
            self.tiles.open(tile, table);
        }
        Ok(opens)
    }
}

fn index_halves(cells: Cells<'_>) -> &[u32] {
    match cells {
        Cells::U32(all) => all,
        Cells::U64(all) => cast_slice(all),
        Cells::I32(all) => cast_slice(all),
        Cells::I64(all) => cast_slice(all),
    }
}
