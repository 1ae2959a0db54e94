//! Checks a rank's block against the reference, in each way that a caller can read it.

use super::reference::Expected;
use anyhow::{Result, ensure};
use coscatter_base::{Record, Type};
use coscatter_data::combine::{Block, Element};
use std::ops::Range;

/// Of a larger block, only the touched values and their neighbours are read.
const MOST_WALKED: u64 = 1 << 24;

/// `places` are the block's positions in the whole array.
pub fn check(block: &Block, record: &Record, places: Range<u64>, expected: &Expected) -> Result<()> {
    ensure!(block.shape() == (record.spec.ty, places.end - places.start), "a block of the wrong shape");
    let (touched, is_vast) = (expected.touched(&places), places.end - places.start > MOST_WALKED);
    let near = |&(at, _): &(u64, u64)| at.saturating_sub(1).max(places.start)..places.end.min(at + 2);
    for range in if is_vast { touched.iter().map(near).collect() } else { vec![places.clone()] } {
        for (at, bits) in (range.start - places.start..).zip(expected.bits(range)) {
            let got = block.raw(at).unwrap_or(0);
            ensure!(got == bits, "value {at}: {got:#x} is not {bits:#x}");
        }
    }
    let check_as = match record.spec.ty {
        Type::F32 => check_as::<f32>,
        Type::F64 => check_as::<f64>,
        Type::I32 => check_as::<i32>,
        Type::I64 => check_as::<i64>,
        Type::U32 => check_as::<u32>,
        Type::U64 => check_as::<u64>,
    };
    // Other ranks' reads then meet blocks both with and without a dense slice.
    check_as(block, places, expected, record.round.0.is_multiple_of(2) && !is_vast)
}

fn check_as<T: Element>(
    block: &Block,
    places: Range<u64>,
    expected: &Expected,
    asks_for_dense: bool,
) -> Result<()> {
    let touched = expected.touched(&places);
    let (count, walk) =
        (block.touched_count(), block.touched::<T>(0).map(|(at, value)| (places.start + at, value.to_raw())));
    ensure!(
        count == touched.len() as u64,
        "{count} values are touched, but {} were written to",
        touched.len()
    );
    ensure!(walk.eq(touched.iter().copied()), "the walk of touched values is wrong");
    if asks_for_dense {
        let dense = block.values::<T>()?.iter().map(|value| value.to_raw());
        ensure!(dense.eq(expected.bits(places)), "the dense slice is wrong");
    }
    Ok(())
}
