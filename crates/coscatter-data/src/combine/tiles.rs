//! The accumulators of many tiles of one block, which take writes in any order, with no partitioning.
//!
//! A batch of values first becomes *terms*, in a vector loop: limbs under one scale, or the states of a fold. Each write then costs
//! a look-up of its tile and one merge for each component. The bitmaps of touched slots are left until a table is taken out.
//!
//! Invariant: whether a write is added depends only on that write, and on the tiles that are open.

mod stencils;

use super::accumulator::Accumulator;
use super::element::Element;
use super::fold::{And, Extreme, Fold};
use super::located::Order;
use super::sum::limbs::{self, Limbs, Scale};
use super::table::NoMemory;
use bytemuck::{Pod, cast_slice, cast_slice_mut};
use coscatter_base::{Op, Spec, Values};
use coscatter_os::cpu::{Simd, at_full_speed, prefetch, prefetch_ahead};
use std::ops::{Add, Range};
use std::ptr::null_mut;

/// The most writes in a batch.
pub const BATCH_WRITES: usize = 256;
/// States that mostly lie within so many bytes of each other stay in the second-level cache.
const CACHED_BYTES: usize = 128 << 10;
/// Those of other batches are fetched so many writes ahead.
const AHEAD: usize = 64;
/// A tile's first writes are only listed, up to one for so many slots. So its table enters the cache when most come.
const SLOTS_A_STRAY: usize = 128;

/// The cells of a batch, and room for the places of those that are missed.
type Batch<'a> = (&'a [u64], &'a mut [u8; BATCH_WRITES]);

/// Consecutive tiles, each with a table or none.
pub struct Tiles {
    spec: Spec,
    scale: Scale,
    shift: u32,
    /// Their values, as numbered in the whole array.
    values: Range<u64>,
    tables: Vec<Option<Accumulator>>,
    /// By tile: where the state of the first of `values` would lie, if its table began there. Null without a table that
    /// takes terms. Any other use of the table renews it.
    origins: Vec<*mut u64>,
    /// By tile, from its opening until its table is [`touch`](Self::touch)ed: the slots and words of its first few writes.
    strays: Vec<Option<(Vec<u32>, Vec<u64>)>>,
    /// Of the batch.
    terms: Vec<u128>,
}

// SAFETY: the pointers lead into tables that it owns.
unsafe impl Send for Tiles {}

/// Evaluates `$body` with `$all` as the slice of `$values`.
macro_rules! with_slice {
    ($values:expr, $all:ident => $body:expr) => {
        match $values {
            Values::F32($all) => $body,
            Values::F64($all) => $body,
            Values::I32($all) => $body,
            Values::I64($all) => $body,
            Values::U32($all) => $body,
            Values::U64($all) => $body,
        }
    };
}

impl Tiles {
    /// Closed tiles of `2^shift` slots. A float sum takes terms like those of the `input` at some `places`.
    pub fn new(
        spec: Spec,
        (values, shift): (Range<u64>, u32),
        input: Values,
        places: impl Iterator<Item = usize>,
    ) -> Tiles {
        let scale =
            Scale::of(places.map(|at| with_slice!(input, all => all[at].to_word()))).unwrap_or(Scale::UNIT);
        let count = (values.end - values.start).div_ceil(1 << shift) as usize;
        let tables = std::iter::repeat_with(|| None).take(count).collect();
        let (origins, strays) = (vec![null_mut(); count], vec![None; count]);
        Tiles { spec, scale, shift, values, tables, origins, strays, terms: Vec::new() }
    }

    /// Takes the terms that `other` does, so that the tables of both can be merged. No tile may be open.
    pub fn follow(&mut self, other: &Tiles) {
        self.scale = other.scale;
    }

    /// How many tiles there are.
    pub fn count(&self) -> usize {
        self.tables.len()
    }

    /// Two floats between which lie the digits of all terms that a float sum takes.
    pub fn extremes(&self) -> [u64; 2] {
        self.scale.extremes().map(f64::to_bits)
    }

    /// The tile that has all of a cell, if one has.
    #[inline(always)]
    pub fn tile_of(&self, cell: u64) -> Option<usize> {
        place(&(self.values.clone(), self.shift), cell, self.spec.components as usize).map(|(tile, _)| tile)
    }

    /// Gives a tile a table that is empty, or will be once it is [zeroed](Accumulator::zero).
    pub fn open(&mut self, tile: usize, table: Accumulator) {
        assert!(table.kind() == (self.spec.op, self.spec.ty, 1 << self.shift));
        (self.tables[tile], self.origins[tile]) = (Some(table), null_mut());
        self.strays[tile] = Some(Default::default());
    }

    /// Zeroes a table as writes begin to crowd in, which then find it in the cache.
    fn touch(&mut self, tile: usize) -> Result<(), NoMemory> {
        let (Some((slots, words)), Some(table)) = (self.strays[tile].take(), &mut self.tables[tile]) else {
            return Ok(());
        };
        table.zero();
        // It must have our scale before its first term.
        table.states(self.scale);
        table.add_columns(&slots, &words)?;
        self.renew(tile);
        Ok(())
    }

    fn renew(&mut self, tile: usize) {
        let states = self.tables[tile].as_mut().and_then(|table| table.states(self.scale));
        self.origins[tile] = states.map_or(null_mut(), |all| all.as_mut_ptr().wrapping_sub(tile * all.len()));
    }

    /// Closes all tiles, and gives their tables in order.
    pub fn take_tables(&mut self) -> Result<impl Iterator<Item = (usize, Accumulator)>, NoMemory> {
        (0..self.count()).try_for_each(|tile| self.touch(tile))?;
        self.origins.fill(null_mut());
        let open = self.tables.iter_mut().enumerate().filter_map(|(tile, table)| Some((tile, table.take()?)));
        Ok(open.map(|(tile, mut table)| (table.mark_states(), (tile, table)).1))
    }

    /// Begins a batch, whose values are the `input`'s from `first` on. A write that has a value which no table could take gets a cell in no tile.
    pub fn load(&mut self, cells: &mut [u64], input: Values, first: usize) {
        let (Spec { op, ty, .. }, components) = (self.spec, self.spec.components as usize);
        let range = first..first + cells.len() * components;
        self.terms.resize(range.len(), 0);
        match input {
            Values::F32(all) if op == Op::Sum => return self.split(cells, all, range),
            Values::F64(all) if op == Op::Sum => return self.split(cells, all, range),
            _ => {}
        }
        let words = &mut cast_slice_mut::<_, u64>(&mut self.terms)[..range.len()];
        at_full_speed(
            #[inline(always)]
            move || {
                with_slice!(words_of(op, input), all => coscatter_os::cpu::convert(all, first, words, Element::to_word));
                match op {
                    Op::Sum | Op::Or | Op::Xor => {}
                    Op::And => to_states(words, And),
                    Op::Max | Op::Min if ty.is_float() => to_states(words, Extreme::<true>::new(op, ty)),
                    Op::Max | Op::Min => to_states(words, Extreme::<false>::new(op, ty)),
                    Op::MinLoc | Op::MaxLoc => {
                        let order = Order::new(op, ty);
                        for pair in words.as_chunks_mut().0 {
                            *pair = bytemuck::cast(order.key(*pair));
                        }
                    }
                }
            },
        );
    }

    fn split<T: Copy + Into<f64>>(&mut self, cells: &mut [u64], all: &[T], range: Range<usize>) {
        let (scale, values, terms) =
            (self.scale, &all[range.clone()], cast_slice_mut::<_, Limbs>(&mut self.terms));
        prefetch_ahead(all, range);
        let all_fit = stencils::split((Simd::current(), scale), values, terms);
        if !all_fit {
            let components = self.spec.components as usize;
            // The caller may have changed a value meanwhile, so each term is made again from the reading that judges it.
            for (at, (term, &value)) in terms.iter_mut().zip(values).enumerate() {
                let fits;
                (*term, fits) = scale.split(value.into());
                if !fits {
                    cells[at / components] = u64::MAX;
                }
            }
        }
    }

    /// Adds the batch's writes to open tiles. Lists the places of the others in `missed`, and says how many they are.
    /// A table that has outgrown its limbs misses its writes too, and so does one that has had only strays.
    pub fn add(&mut self, cells: &[u64], missed: &mut [u8; BATCH_WRITES]) -> Result<usize, NoMemory> {
        // Two writes in a row are seldom strays.
        for pair in cells.chunks(BATCH_WRITES / 4).flat_map(<[_]>::first_chunk::<2>) {
            if let Some(tile) = self.tile_of(pair[0]).filter(|&tile| self.strays[tile].is_some())
                && self.tile_of(pair[1]) == Some(tile)
            {
                self.touch(tile)?;
            }
        }
        let (components, batch) = (self.spec.components as usize, (cells, &mut *missed));
        let (misses, needs_settling) = match self.spec.op {
            Op::Sum if self.spec.ty.is_float() => {
                let (misses, [_, lows]) = self.merge::<Limbs, 1>(batch, |sum, term, any| {
                    limbs::add(sum, term);
                    [any[0] | sum[0], any[1] | sum[1]]
                });
                (misses, limbs::is_full(lows))
            }
            Op::Sum => self.fold::<_, 1>(batch, u64::wrapping_add),
            Op::Max | Op::Min => self.fold::<u64, 1>(batch, branch_free_max()),
            Op::Or | Op::And => self.fold::<u64, 1>(batch, |a, b| a | b),
            Op::Xor => self.fold::<u64, 1>(batch, |a, b| a ^ b),
            Op::MinLoc | Op::MaxLoc => self.fold::<_, 2>(batch, u128::max),
        };
        if needs_settling {
            let mut missed = missed[..misses].iter().peekable();
            for (_, &cell) in (0..=u8::MAX).zip(cells).filter(|(at, _)| missed.next_if_eq(&at).is_none()) {
                self.with_table(cell, |table, slot| {
                    (slot..slot + components).try_for_each(|it| table.settle(it))
                })?;
            }
        }
        Ok(misses)
    }

    /// Gives the number of misses, and whether any state has become zero.
    fn fold<S: Pod + Eq + From<bool> + Add<Output = S>, const VALUES: usize>(
        &mut self,
        batch: Batch,
        fold: impl Fn(S, S) -> S,
    ) -> (usize, bool) {
        let (misses, zeros) = self.merge::<S, VALUES>(batch, |state, term, zeros| {
            *state = fold(*state, term);
            zeros + S::from(*state == S::zeroed())
        });
        (misses, zeros != S::zeroed())
    }

    /// Merges terms into states, each of which stands for so many `VALUES`. Gives the number of misses, and what
    /// `merge` has last returned. That gets its own last answer, or zero.
    fn merge<S: Pod, const VALUES: usize>(
        &mut self,
        batch: Batch,
        merge: impl Fn(&mut S, S, S) -> S,
    ) -> (usize, S) {
        let (cells, components) = (batch.0, self.spec.components as usize);
        let is_far = |cell: &&u64| {
            cell.abs_diff(cells[0]) > (CACHED_BYTES / size_of::<S>()) as u64 >> components.ilog2()
        };
        let is_spread = cells.iter().step_by(cells.len().div_ceil(8)).filter(is_far).count() >= 2;
        at_full_speed(
            #[inline(always)]
            || match (VALUES, components, is_spread) {
                (1, 1, false) => self.merge_each::<S, VALUES>(batch, (1, false), merge),
                (1, 1, true) => self.merge_each::<S, VALUES>(batch, (1, true), merge),
                (1, 2, _) => self.merge_each::<S, VALUES>(batch, (2, is_spread), merge),
                (1, 3, _) => self.merge_each::<S, VALUES>(batch, (3, is_spread), merge),
                (1, 4, _) => self.merge_each::<S, VALUES>(batch, (4, is_spread), merge),
                _ => self.merge_each::<S, VALUES>(batch, (components, is_spread), merge),
            },
        )
    }

    #[inline(always)]
    fn merge_each<S: Pod, const VALUES: usize>(
        &mut self,
        (cells, missed): Batch,
        (components, is_spread): (usize, bool),
        merge: impl Fn(&mut S, S, S) -> S,
    ) -> (usize, S) {
        let (tiles, origins, mut misses, mut seen) =
            ((self.values.clone(), self.shift), &self.origins[..], 0, S::zeroed());
        // SAFETY: it gets only tiles that `place` has given, and each of `values` lies in a tile.
        let origin = |tile: usize| unsafe { origins.get_unchecked(tile).cast::<S>() };
        let fetch = |&cell: &u64| {
            if let Some((tile, value)) = place(&tiles, cell.wrapping_mul(components as u64), 1) {
                prefetch(origin(tile), value / VALUES);
                if 64 % (components / VALUES * size_of::<S>()) != 0 {
                    prefetch(origin(tile), (value + components) / VALUES - 1);
                }
            }
        };
        if is_spread {
            cells.iter().take(AHEAD).for_each(fetch);
        } else if components == VALUES
            && let [first, .., last] = *cells
            && first == last
            && cells.iter().fold(0, |others, cell| others | (cell ^ first)) == 0
            && let Some((tile, value)) = place(&tiles, first, components)
            && !origin(tile).is_null()
        {
            // SAFETY: the cell lies in this tile, whose table we own. Under this operation its states are `S`s.
            let state = unsafe { &mut *origin(tile).wrapping_add(value / VALUES) };
            // In memory, each write to the one cell would wait for the store of the last.
            let mut merged = *state;
            for &term in &cast_slice::<_, S>(&self.terms)[..cells.len()] {
                seen = merge(&mut merged, term, seen);
            }
            *state = merged;
            return (0, seen);
        }
        let terms = cast_slice::<_, S>(&self.terms).chunks_exact(components / VALUES);
        for (at, (&cell, terms)) in cells.iter().zip(terms).enumerate() {
            if is_spread && let Some(later) = cells.get(at + AHEAD) {
                fetch(later);
            }
            if let Some((tile, value)) = place(&tiles, cell, components)
                && let origin = origin(tile)
                && !origin.is_null()
            {
                for (nth, &term) in terms.iter().enumerate() {
                    // SAFETY: the cell lies wholly in this tile, whose table we own. Under this operation its states are `S`s.
                    seen = merge(unsafe { &mut *origin.wrapping_add(value / VALUES + nth) }, term, seen);
                }
            } else {
                std::hint::cold_path();
                missed[misses % BATCH_WRITES] = at as u8;
                misses += 1;
            }
        }
        (misses, seen)
    }

    /// Adds one write to an open tile, the slow way. Its values are the `input`'s from `first` on.
    pub fn add_one(&mut self, cell: u64, input: Values, first: usize) -> Result<(), NoMemory> {
        let (input, range) = (words_of(self.spec.op, input), first..first + self.spec.components as usize);
        let (tile, slot) = self.tile_and_slot(cell);
        if let Some((slots, words)) = &mut self.strays[tile] {
            slots.extend((slot as u32..).take(range.len()));
            with_slice!(input, all => words.extend(all[range].iter().map(|it| it.to_word())));
            return if slots.len() * SLOTS_A_STRAY < 1 << self.shift { Ok(()) } else { self.touch(tile) };
        }
        let words = with_slice!(input, all => Vec::from_iter(all[range].iter().map(|it| it.to_word())));
        self.with_table(cell, |table, slot| {
            table.add_columns(&Vec::from_iter((slot as u32..).take(words.len())), &words)
        })
    }

    fn tile_and_slot(&self, cell: u64) -> (usize, usize) {
        let value = cell * u64::from(self.spec.components) - self.values.start;
        ((value >> self.shift) as usize, value as usize & ((1 << self.shift) - 1))
    }

    /// Gives `change` the table of a cell in an open tile, and the cell's first slot.
    fn with_table<R>(&mut self, cell: u64, change: impl FnOnce(&mut Accumulator, usize) -> R) -> R {
        let (tile, slot) = self.tile_and_slot(cell);
        let changed = change(self.tables[tile].as_mut().expect("the tile is open"), slot);
        self.renew(tile);
        changed
    }
}

/// The tile that has all of a cell, if one of those with these `values` has, and the place among them of the cell's first.
#[inline(always)]
fn place((values, shift): &(Range<u64>, u32), cell: u64, components: usize) -> Option<(usize, usize)> {
    let first = cell.wrapping_mul(components as u64).wrapping_sub(values.start);
    let is_whole = || 64 % components == 0 || first >> shift == (first + components as u64 - 1) >> shift;
    (first < values.end - values.start && is_whole()).then_some(((first >> shift) as usize, first as usize))
}

/// The greater of two numbers, by the borrow of their difference. If the compiler can see a comparison, it makes a branch of it,
/// which is mispredicted for a cell's first writes.
fn branch_free_max() -> impl Fn(u64, u64) -> u64 {
    let top_bit = std::hint::black_box(63);
    move |a, b| {
        let borrow = (!a & b) | (!(a ^ b) & a.wrapping_sub(b));
        a ^ ((a ^ b) & (borrow as i64).wrapping_shr(top_bit) as u64)
    }
}

/// The words of a value and its payload are their own bits.
fn words_of(op: Op, input: Values) -> Values {
    if op.takes_pairs() { input.bits() } else { input }
}

#[inline(always)]
fn to_states(words: &mut [u64], fold: impl Fold) {
    for word in words {
        *word = fold.add(0, *word);
    }
}

#[test]
fn a_sum_that_outgrows_its_limbs_stays_exact() {
    use coscatter_base::{Layout, Type};
    let spec = Spec::new(&Layout::blocks(256, 1), Op::Sum, Type::F64, 0, 0);
    let mut tiles = Tiles::new(spec, (100..228, 6), Values::F64(&[1.0]), 0..1);
    tiles.open(1, Accumulator::new(Op::Sum, Type::F64, 64, usize::MAX, false).unwrap());
    let (term, batches, mut slow) = (256_f64.next_down(), 1 << 15, 0);
    for _ in 0..batches {
        let (mut cells, values) = ([200; BATCH_WRITES], [term; BATCH_WRITES]);
        tiles.load(&mut cells, Values::F64(&values), 0);
        let misses = tiles.add(&cells, &mut [0; BATCH_WRITES]).unwrap();
        (0..misses).for_each(|_| tiles.add_one(200, Values::F64(&values), 0).unwrap());
        slow += misses;
    }
    let mut run = super::Run::default();
    tiles.take_tables().unwrap().for_each(|(_, mut table)| table.finish(&mut run));
    assert_eq!((run.slots, run.words), (vec![36], vec![(term * (batches * BATCH_WRITES) as f64).to_bits()]));
    assert!(slow > 0, "the table has turned into planes");
}

#[test]
fn a_table_that_was_rounded_without_being_cleared_takes_strays_and_crowds_anew() {
    use coscatter_base::{Layout, Type};
    for op in [Op::Sum, Op::Max] {
        let spec = Spec::new(&Layout::blocks(1024, 1), op, Type::F64, 0, 0);
        let mut table = Accumulator::new(op, Type::F64, 1024, usize::MAX, false).unwrap();
        for (value, count) in [(9.0, 200), (5.0, 3), (3.0, 100), (1.0, 0)] {
            let (values, mut finished) = (Values::F64(&[value]), [0.0; 1024]);
            let mut tiles = Tiles::new(spec, (0..1024, 10), values, 0..1);
            tiles.open(0, table);
            (0..count).for_each(|cell| tiles.add_one(cell, values, 0).unwrap());
            table = tiles.take_tables().unwrap().next().unwrap().1;
            table.finish_dense(cast_slice_mut::<f64, _>(&mut finished), 0, &mut [0; 16]);
            assert_eq!(finished, std::array::from_fn(|cell| if (cell as u64) < count { value } else { 0.0 }));
        }
    }
}
