//! Adds stencils to the tiles of a float sum. A row of cells costs one look-up of its tile, and a few vector additions.
//!
//! Invariant: a stencil is added whole or not at all. So all its rows are looked up, and all its terms split, before any is added.

use super::Tiles;
use crate::combine::sum::limbs::{self, Limbs, Scale};
use crate::combine::table::NoMemory;
use bytemuck::cast_slice_mut;
use coscatter_base::{Stencils, Values};
use coscatter_os::cpu::{Simd, at_full_speed, with_simd};
use std::hint::select_unpredictable;
use std::ops::Range;
use std::ptr::null_mut;

/// The limbs of so many terms leave most of the first-level cache to the tables.
const GROUP_TERMS: usize = 512;
const LINE_TERMS: usize = 4;
/// The least and the most stencils of a group.
const GROUP: [usize; 2] = [16, 64];

/// Where the sums begin of one row of each stencil of a group.
type Places = [*mut Limbs; GROUP[1]];

impl Tiles {
    /// Whether a tile has a table.
    pub fn is_open(&self, tile: usize) -> bool {
        self.tables[tile].is_some()
    }

    /// Adds those `stencils` whose terms fit the limbs and whose tiles are open, and says how many. The others get [`Stencils::LEFT`].
    ///
    /// It lists in `closed` the tile of each row that has found none open.
    pub fn add_stencils(&mut self, stencils: Stencils, closed: &mut Vec<usize>) -> Result<usize, NoMemory> {
        let Stencils { cells, rows, width, terms } = stencils;
        let (components, count, mut added) = (self.spec.components as usize, cells.len(), 0);
        let each = rows.len() * width * components;
        assert!(
            (1..=3).contains(&width) && rows.len() <= Stencils::MOST_ROWS && terms.shape().1 == count * each
        );
        let group = ((GROUP_TERMS / each) & !7).clamp(GROUP[0], GROUP[1]);
        self.terms.resize(group * each + LINE_TERMS, 0);
        let places = &mut [[null_mut(); GROUP[1]]; Stencils::MOST_ROWS][..rows.len()];
        for (cells, first) in cells.chunks_mut(group).zip((0..).step_by(group)) {
            if !self.look_up((cells, rows, width), places) {
                self.touch_or_list((cells, rows, width), closed)?;
                self.look_up((cells, rows, width), places);
            }
            let some = first * components..(first + cells.len()) * components;
            let (scale, limbs) = (self.scale, aligned(&mut self.terms));
            added += match terms {
                Values::F32(all) => {
                    split_corners(scale, (all, count * components, some), limbs, (cells, places))
                }
                Values::F64(all) => {
                    split_corners(scale, (all, count * components, some), limbs, (cells, places))
                }
                _ => unreachable!("stencils have floats"),
            };
            if limbs::is_full(add_rows((cells, places), limbs, (width, components))) {
                let added = cells.iter().filter(|&&cell| cell != Stencils::LEFT);
                for cell in added
                    .flat_map(|cell| rows.iter().flat_map(move |row| cell + row..cell + row + width as u64))
                {
                    self.with_table(cell, |table, slot| {
                        (slot..slot + components).try_for_each(|it| table.settle(it))
                    })?;
                }
            }
        }
        Ok(added)
    }

    /// Gives for a stencil's cell and a row: the place of that among its values, and whether one tile has all of it.
    #[inline(always)]
    fn finder(&self, width: usize) -> impl Fn(u64, u64) -> (u64, bool) + use<> {
        let (components, Range { start, end }) = (u64::from(self.spec.components), self.values.clone());
        let (span, slots) = (width as u64 * components, 1_u64 << self.shift);
        let starts = [end - start, slots].map(|values| (values + 1).saturating_sub(span));
        #[inline(always)]
        move |cell, row| {
            let first =
                cell.wrapping_mul(components).wrapping_add(row.wrapping_mul(components).wrapping_sub(start));
            (first, (cell != Stencils::LEFT) & (first < starts[0]) & (first & (slots - 1) < starts[1]))
        }
    }

    /// Fills in the `places` of some stencils, with null for a row that no table takes. False if the tile of one takes no terms.
    fn look_up(&self, (cells, rows, width): (&[u64], &[u64], usize), places: &mut [Places]) -> bool {
        let (find, shift, origins) = (self.finder(width), self.shift, &self.origins[..]);
        assert!(!origins.is_empty());
        at_full_speed(
            #[inline(always)]
            move || {
                let (mut lacks, mut found) = (false, [null_mut(); GROUP[1]]);
                for (places, &row) in places.iter_mut().zip(rows) {
                    for (place, &cell) in found.iter_mut().zip(cells) {
                        let (first, is_whole) = find(cell, row);
                        let tile = select_unpredictable(is_whole, first >> shift, 0) as usize;
                        // SAFETY: each of its values lies in a tile, and there is one at least.
                        let origin = unsafe { *origins.get_unchecked(tile) }.cast::<Limbs>();
                        let is_found = is_whole & !origin.is_null();
                        *place =
                            select_unpredictable(is_found, origin.wrapping_add(first as usize), null_mut());
                        lacks |= is_whole != is_found;
                    }
                    // The compiler makes no vector loop of one that writes to what might be `origins`.
                    *places = found;
                }
                !lacks
            },
        )
    }

    #[cold]
    fn touch_or_list(
        &mut self,
        (cells, rows, width): (&[u64], &[u64], usize),
        closed: &mut Vec<usize>,
    ) -> Result<(), NoMemory> {
        let (find, shift) = (&self.finder(width), self.shift);
        let all = cells.iter().flat_map(|&cell| rows.iter().map(move |&row| find(cell, row)));
        for tile in all.filter(|&(_, is_whole)| is_whole).map(|(first, _)| (first >> shift) as usize) {
            if !self.is_open(tile) {
                closed.push(tile);
            } else if self.strays[tile].is_some() {
                self.touch(tile)?;
            }
        }
        Ok(())
    }
}

/// A vector store that straddles two lines of the cache takes twice as long.
fn aligned(terms: &mut [u128]) -> &mut [Limbs] {
    let skipped = terms.as_ptr().align_offset(LINE_TERMS * size_of::<u128>()).min(LINE_TERMS);
    cast_slice_mut(&mut terms[skipped..])
}

/// Makes limbs of `some` terms of each corner, which has so many in `all`.
///
/// It leaves each stencil that has a term which does not fit, or a row without a place. It says how many others there are.
fn split_corners<T: Copy + Into<f64>>(
    scale: Scale,
    (all, each, some): (&[T], usize, Range<usize>),
    limbs: &mut [Limbs],
    (cells, places): (&mut [u64], &[Places]),
) -> usize {
    with_simd(
        #[inline(always)]
        |simd| {
            let (mut from, mut to) = (some.start, 0);
            while from < all.len() {
                let terms = &all[from..][..some.len()];
                if !split((simd, scale), terms, &mut limbs[to..][..some.len()]) {
                    std::hint::cold_path();
                    let components = some.len() / cells.len();
                    let misfits = (0..terms.len()).filter(|&at| !scale.split(terms[at].into()).1);
                    misfits.for_each(|at| cells[at / components] = Stencils::LEFT);
                }
                (from, to) = (from + each, to + some.len());
            }
            for places in places {
                for (cell, place) in cells.iter_mut().zip(places) {
                    *cell = select_unpredictable(place.is_null(), Stencils::LEFT, *cell);
                }
            }
            cells.iter().map(|&cell| usize::from(cell != Stencils::LEFT)).sum()
        },
    )
}

/// Adds the `limbs` of the stencils that are not left. Gives the `|` of the low limbs at their places.
fn add_rows(stencils: (&[u64], &[Places]), limbs: &[Limbs], (width, components): (usize, usize)) -> i64 {
    #[inline(always)]
    fn of_width<const WIDTH: usize>(
        stencils: (&[u64], &[Places]),
        limbs: &[Limbs],
        components: usize,
    ) -> i64 {
        match components {
            1 => add_parts::<WIDTH, 1>(stencils, limbs, 1),
            2 => add_parts::<WIDTH, 2>(stencils, limbs, 1),
            3 => add_parts::<WIDTH, 3>(stencils, limbs, 1),
            4 => add_parts::<WIDTH, 4>(stencils, limbs, 1),
            _ => add_parts::<WIDTH, 1>(stencils, limbs, components),
        }
    }
    at_full_speed(
        #[inline(always)]
        || match width {
            1 => of_width::<1>(stencils, limbs, components),
            2 => of_width::<2>(stencils, limbs, components),
            _ => of_width::<3>(stencils, limbs, components),
        },
    )
}

/// The same for cells that have so many `parts` of `K` components.
#[inline(always)]
fn add_parts<const WIDTH: usize, const K: usize>(
    (cells, places): (&[u64], &[Places]),
    limbs: &[Limbs],
    parts: usize,
) -> i64 {
    let (corner, mut any) = (cells.len() * parts, [[0; 2]; K]);
    let limbs = &limbs.as_chunks::<K>().0[..places.len() * WIDTH * corner];
    for (row, places) in places.iter().enumerate() {
        for (at, (&cell, &place)) in cells.iter().zip(places).enumerate() {
            if cell == Stencils::LEFT {
                std::hint::cold_path();
                continue;
            }
            for part in 0..parts {
                for step in 0..WIDTH {
                    // SAFETY: the row lies wholly in a tile, whose table we own, and have not used since its origin was
                    // read. There are limbs for each part of each corner of each stencil. Checks would be a third of the loop.
                    let (sums, terms) = unsafe {
                        let terms = *limbs.get_unchecked((row * WIDTH + step) * corner + at * parts + part);
                        (&mut *place.cast::<[Limbs; K]>().add(step * parts + part), terms)
                    };
                    let mut more = *sums;
                    for nth in 0..K {
                        limbs::add(&mut more[nth], terms[nth]);
                        any[nth] = [any[nth][0] | more[nth][0], any[nth][1] | more[nth][1]];
                    }
                    *sums = more;
                }
            }
        }
    }
    // If the high limbs went unused, the compiler would not keep these in vectors.
    std::hint::black_box(any).iter().fold(0, |lows, [_, low]| lows | low)
}

/// Makes limbs of the `values`, and says whether all fit.
#[inline(always)]
pub(super) fn split<T: Copy + Into<f64>>(
    (simd, scale): (Simd, Scale),
    values: &[T],
    terms: &mut [Limbs],
) -> bool {
    let (done, mut all_fit) = match simd {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the processor has this set.
        Simd::Avx512 => unsafe { crate::combine::sum::x86::split_eights(scale, values, terms) },
        #[cfg(target_arch = "x86_64")]
        // SAFETY: likewise.
        Simd::Avx2 => unsafe { crate::combine::sum::x86::split_fours(scale, values, terms) },
        _ => (0, true),
    };
    for (term, &value) in terms[done..].iter_mut().zip(&values[done..]) {
        let (limbs, fits) = scale.split(value.into());
        (*term, all_fit) = (limbs, all_fit & fits);
    }
    all_fit
}
