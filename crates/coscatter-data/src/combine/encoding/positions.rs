//! Strictly increasing positions, as the gaps between them, or between the holes if those are fewer.

use super::bits::{Reader, Writer, mask};
use super::{column, vectorised};
use crate::combine::touched::{ones, signs};
use coscatter_base::Malformed;

const OUT_OF_RANGE: Malformed = Malformed("a position in a run is out of range");

/// Writes the positions, but not how many they are.
#[inline(always)]
pub(super) fn write(out: &mut Writer, positions: &[u32]) {
    let (Some(&first), Some(&last)) = (positions.first(), positions.last()) else { return };
    let gaps = positions.iter().zip(&positions[1..]).map(|(a, b)| b - a - 1);
    let holes = (last - first) as usize - gaps.len();
    let dense = holes < positions.len() / 2;
    out.number(first.into());
    out.put(dense.into(), 1);
    if !dense {
        return column::write(out, gaps);
    }
    // For each hole, the number of positions between it and the hole before.
    let (mut stretches, mut done, mut flags) = (Vec::with_capacity(holes), 0, [0; 64]);
    for start in (1..positions.len()).step_by(64) {
        let (before, these) = (&positions[start - 1..], &positions[start..positions.len().min(start + 64)]);
        for ((flag, a), b) in flags.iter_mut().zip(before).zip(these) {
            *flag = 1u64.wrapping_sub((b - a).into());
        }
        for at in ones(signs(&flags) & mask(these.len() as u32)) {
            stretches.push((start + at - std::mem::replace(&mut done, start + at)) as u32);
            (1..these[at] - before[at] - 1).for_each(|_| stretches.push(0));
        }
    }
    out.number(holes as u64);
    column::write(out, stretches.into_iter());
}

/// Fills `positions`. Whatever the input, they are strictly increasing or there is an error.
#[inline(always)]
pub(super) fn read(input: &mut Reader, positions: &mut [u32]) -> Result<(), Malformed> {
    if positions.is_empty() {
        return Ok(());
    }
    let first = input.number(u32::MAX.into())?;
    if input.get(1) == 1 {
        return read_dense(input, first, positions);
    }
    positions[0] = first as u32;
    column::read(input, &mut positions[1..])?;
    let last = positions.iter().map(|&gap| u64::from(gap)).sum::<u64>() + positions.len() as u64 - 1;
    u32::try_from(last).map_err(|_| OUT_OF_RANGE)?;
    for at in (8 * vectorised!(add_up(positions))).max(1)..positions.len() {
        positions[at] += positions[at - 1] + 1;
    }
    Ok(())
}

fn read_dense(input: &mut Reader, mut at: u64, mut positions: &mut [u32]) -> Result<(), Malformed> {
    let holes = input.number(positions.len() as u64 / 2)?;
    u32::try_from(at + holes + positions.len() as u64 - 1).map_err(|_| OUT_OF_RANGE)?;
    let mut stretches = vec![0u32; holes as usize];
    column::read(input, &mut stretches)?;
    let fill = |positions: &mut [u32], first: u64| {
        positions.iter_mut().enumerate().for_each(|(i, position)| *position = first as u32 + i as u32);
    };
    for stretch in stretches {
        fill(positions.split_off_mut(..stretch as usize).ok_or(OUT_OF_RANGE)?, at);
        at += u64::from(stretch) + 1;
    }
    fill(positions, at);
    Ok(())
}
