//! Checks a rank's block against the reference, in each way that a caller can read it.

use super::reference::Expected;
use anyhow::{Result, ensure};
use coscatter_core::combine::{Block, Element};
use coscatter_core::model::{Record, Type};
use std::ops::Range;

/// `places` are the block's positions in the whole array.
pub fn check(block: &Block, record: &Record, places: Range<u64>, expected: &Expected) -> Result<()> {
    ensure!(block.shape() == (record.spec.ty, places.end - places.start), "a block of the wrong shape");
    let bits = &expected.bits[places.start as usize..places.end as usize];
    for (at, &bits) in (0..).zip(bits) {
        let got = block.raw(at).unwrap_or(0);
        ensure!(got == bits, "value {at}: {got:#x} is not {bits:#x}");
    }
    let nth = |place| expected.touched.partition_point(|&at| at < place);
    let touched = expected.touched[nth(places.start)..nth(places.end)].iter().map(|at| at - places.start);
    let check_as = match record.spec.ty {
        Type::F32 => check_as::<f32>,
        Type::F64 => check_as::<f64>,
        Type::I32 => check_as::<i32>,
        Type::I64 => check_as::<i64>,
        Type::U32 => check_as::<u32>,
        Type::U64 => check_as::<u64>,
    };
    // Other ranks' reads then meet blocks both with and without a dense slice.
    check_as(block, bits, &touched.collect::<Vec<_>>(), record.round.0.is_multiple_of(2))
}

fn check_as<T: Element>(block: &Block, bits: &[u64], touched: &[u64], asks_for_dense: bool) -> Result<()> {
    let (count, walk) =
        (block.touched_count(), block.touched::<T>(0).map(|(at, value)| (at, value.to_raw())));
    ensure!(
        count == touched.len() as u64,
        "{count} values are touched, but {} were written to",
        touched.len()
    );
    ensure!(
        walk.eq(touched.iter().map(|&at| (at, bits[at as usize]))),
        "the walk of touched values is wrong"
    );
    if asks_for_dense {
        let dense = block.values::<T>()?.iter().map(|value| value.to_raw());
        ensure!(dense.eq(bits.iter().copied()), "the dense slice is wrong");
    }
    Ok(())
}
