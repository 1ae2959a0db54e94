//! Strictly increasing positions, as the gaps between them, or between the holes if those are fewer.

use super::bits::{Reader, Writer};
use super::column;
use coscatter_base::Malformed;

const OUT_OF_RANGE: Malformed = Malformed("a position in a run is out of range");

/// Writes the positions, but not how many they are.
#[inline(always)]
pub(super) fn write(out: &mut Writer, positions: &[u32]) {
    let (Some(&first), Some(&last)) = (positions.first(), positions.last()) else { return };
    let gaps = positions.iter().zip(&positions[1..]).map(|(a, b)| u64::from(b - a - 1));
    let holes = (last - first) as usize - gaps.len();
    let dense = holes < positions.len() / 2;
    out.number(first.into());
    out.put(dense.into(), 1);
    if !dense {
        return column::write(out, gaps);
    }
    // For each hole, the number of positions between it and the hole before.
    let (mut stretches, mut stretch) = (Vec::with_capacity(holes), 1);
    for gap in gaps {
        for _ in 0..gap {
            stretches.push(std::mem::take(&mut stretch));
        }
        stretch += 1;
    }
    out.number(holes as u64);
    column::write(out, stretches.into_iter());
}

/// Fills `positions`. Whatever the input, they are strictly increasing or there is an error. `scratch` is no shorter.
#[inline(always)]
pub(super) fn read(input: &mut Reader, positions: &mut [u32], scratch: &mut [u64]) -> Result<(), Malformed> {
    if positions.is_empty() {
        return Ok(());
    }
    let mut at = input.number(u32::MAX.into())?;
    if input.get(1) == 1 {
        return read_dense(input, at, positions);
    }
    positions[0] = at as u32;
    column::read(input, &mut scratch[1..positions.len()])?;
    for (position, gap) in positions[1..].iter_mut().zip(&scratch[1..]) {
        at = at.wrapping_add(gap.wrapping_add(1));
        *position = at as u32;
    }
    let increasing = positions.iter().zip(&positions[1..]).fold(true, |so_far, (a, b)| so_far & (a < b));
    if increasing { Ok(()) } else { Err(OUT_OF_RANGE) }
}

fn read_dense(input: &mut Reader, mut at: u64, mut positions: &mut [u32]) -> Result<(), Malformed> {
    let holes = input.number(positions.len() as u64 / 2)?;
    u32::try_from(at + holes + positions.len() as u64 - 1).map_err(|_| OUT_OF_RANGE)?;
    let mut stretches = vec![0; holes as usize];
    column::read(input, &mut stretches)?;
    let fill = |positions: &mut [u32], first: u64| {
        positions.iter_mut().enumerate().for_each(|(i, position)| *position = first as u32 + i as u32);
    };
    for stretch in stretches {
        fill(positions.split_off_mut(..stretch as usize).ok_or(OUT_OF_RANGE)?, at);
        at += stretch + 1;
    }
    fill(positions, at);
    Ok(())
}
