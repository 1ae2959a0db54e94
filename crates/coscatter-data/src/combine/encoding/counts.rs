//! Counts by rising keys. Neighbours have like counts, so each takes a few bits.

use super::bits::{Reader, Writer, unzigzag, zigzag};
use super::column;
use coscatter_base::Malformed;

/// So many share a width, so that the counts of a hot stretch don't widen the rest.
const GROUP: usize = 128;

/// Encodes pairs of a key and a count. The keys must rise.
pub(crate) fn encode_counts(counts: &[(u64, u64)]) -> Vec<u8> {
    let mut bytes = Vec::new();
    if counts.is_empty() {
        return bytes;
    }
    let mut out = Writer::new(&mut bytes);
    out.number(counts.len() as u64);
    for group in counts.chunks(GROUP) {
        out.number(group[0].0);
        out.number(group[0].1);
        column::write(&mut out, group.windows(2).map(|two| two[1].0 - two[0].0 - 1));
        column::write(&mut out, group.windows(2).map(|two| zigzag(two[1].1.wrapping_sub(two[0].1) as i64)));
    }
    bytes.resize(bytes.len().max(counts.len().div_ceil(super::MOST_ENTRIES_A_BYTE)), 0);
    bytes
}

/// Reads what [`encode_counts`] wrote.
pub(crate) fn decode_counts(bytes: &[u8]) -> Result<Vec<(u64, u64)>, Malformed> {
    if bytes.is_empty() {
        return Ok(Vec::new());
    }
    let mut input = Reader::new(bytes);
    let length = input.number((bytes.len() * super::MOST_ENTRIES_A_BYTE) as u64)? as usize;
    let (mut counts, mut gaps, mut steps) = (Vec::with_capacity(length), [0u64; GROUP], [0u64; GROUP]);
    while counts.len() < length {
        let further = (length - counts.len()).min(GROUP) - 1;
        let (mut key, mut count) = (input.number(u64::MAX)?, input.number(u64::MAX)?);
        column::read(&mut input, &mut gaps[..further])?;
        column::read(&mut input, &mut steps[..further])?;
        counts.push((key, count));
        for (&gap, &step) in gaps[..further].iter().zip(&steps) {
            (key, count) =
                (key.saturating_add(gap).saturating_add(1), count.wrapping_add_signed(unzigzag(step)));
            counts.push((key, count));
        }
    }
    input.check().map(|_| counts)
}

#[cfg(test)]
mod tests {
    use super::*;
    use coscatter_base::mix;

    #[test]
    fn any_counts_come_back_and_like_ones_take_under_a_byte() {
        for length in [0, 1, 2, 127, 128, 129, 2000] {
            let wild = Vec::from_iter((0..length).map(|at| (at << 40 | mix(!at) >> 24, mix(at))));
            assert_eq!(decode_counts(&encode_counts(&wild)).unwrap(), wild);
        }
        for spread in [1, 30] {
            let like = Vec::from_iter((0..2000).map(|key| (key, 5000 + mix(key) % spread)));
            let bytes = encode_counts(&like);
            assert!(bytes.len() < like.len());
            assert_eq!(decode_counts(&bytes).unwrap(), like);
        }
    }

    #[test]
    fn random_bytes_give_an_error_or_few_counts() {
        for (seed, length) in (0..20_000).zip((1..60).cycle()) {
            let bytes = Vec::from_iter((0..length).map(|at| mix(seed << 8 | at as u64) as u8));
            assert!(decode_counts(&bytes).map_or(0, |counts| counts.len()) <= 8 * length);
        }
    }
}
