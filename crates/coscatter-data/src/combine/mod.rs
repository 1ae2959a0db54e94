//! Operations, exact sums, runs and their encoding. Nothing here knows of ranks or networks.
//!
//! A *tile* is a range of values small enough to merge in cache, and a *slot* is a value's place in its
//! tile. Writes go into an [`Accumulator`] and come out as a [`Run`]: sorted, merged, and not yet
//! rounded. Runs can be merged again in any order and grouping, and the answer keeps the same bits.

mod accumulator;
mod block;
mod bucket_sort;
mod element;
mod encoding;
mod fold;
mod located;
mod packed;
mod piece;
mod ranks;
mod rows;
mod run;
mod sorter;
mod spill;
mod sum;
mod table;
mod tiles;
mod touched;
mod writes;

pub use accumulator::{Accumulator, NEW_SLOT_BYTES, slot_bytes};
pub(crate) use block::REMEMBERED_ROUNDS;
pub use block::{Block, BlockError, LocalCopy, Lookup, OpenRound, Recycler};
pub(crate) use bucket_sort::{BucketSort, Write};
pub use element::{Element, fills, identity};
pub use located::Located;
pub(crate) use packed::PackedSums;
pub use piece::Piece;
pub(crate) use ranks::Ranks;
pub use rows::merge_rows;
pub use run::{Entry, Run};
pub(crate) use sorter::Sorter;
pub(crate) use spill::Place;
pub use spill::Spill;
pub use sum::limbs::Scale;
pub(crate) use sum::limbs::{LIMB_BINADES, LIMB_SPARE_BITS};
pub(crate) use sum::{LISTED_WORD_BYTES, MOST_WORDS, WIDEST_SLOT_BYTES};
pub use table::NoMemory;
pub(crate) use tiles::{BATCH_WRITES, Tiles};
pub(crate) use touched::list_slots;
pub(crate) use writes::Pick;
