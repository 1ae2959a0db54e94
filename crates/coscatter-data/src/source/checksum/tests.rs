use super::*;
use bytemuck::cast_slice;
use std::collections::BTreeSet;

/// Positions and words.
type Columns = [Vec<u64>; 2];

/// Two blocks and part of a third.
const COUNT: usize = 2 * BLOCK + 37;
const SIGN: u64 = 1 << 63;

fn sums([positions, words]: &Columns) -> [u64; 4] {
    let mut checksum = Checksum::default();
    checksum.add(cast_slice(positions), cast_slice(words));
    let [cells, values] = checksum.0.map(|stream| stream.sums);
    [cells[0].wrapping_add(values[0]), cells[1].wrapping_add(values[1]), cells[2], values[2]]
}

fn columns(entry: impl Fn(u64) -> [u64; 2]) -> Columns {
    [0, 1].map(|column| (0..COUNT as u64).map(|at| entry(at)[column]).collect())
}

/// Inputs whose bits are as regular as programs make them, and one with random bits.
fn inputs() -> [Columns; 6] {
    [
        columns(|_| [0, 0]),
        columns(|_| [u64::MAX; 2]),
        columns(|at| [at, 1f64.to_bits()]),
        columns(|at| [at % 2, at]),
        columns(|at| [at << 40, (at as f64 - 100.0).to_bits()]),
        columns(|at| [mix(at), mix(!at)]),
    ]
}

/// Makes `change` at each pair of places. Each NH alone must show it, since the plain sums may not.
fn assert_each_hash_shows(change: impl Fn(&mut Columns, usize, usize)) {
    for (nth, input) in inputs().iter().enumerate() {
        let (before, mut changed) = (sums(input), input.clone());
        for (one, other) in (0..COUNT).flat_map(|one| (0..one).map(move |other| (one, other))) {
            changed.clone_from(input);
            change(&mut changed, one, other);
            let after = sums(&changed);
            let is_shown = after[0] != before[0] && after[1] != before[1];
            assert_eq!(is_shown, changed != *input, "input {nth}, at {one} and {other}");
        }
    }
}

#[test]
fn swapped_writes_show() {
    assert_each_hash_shows(|columns, one, other| columns.iter_mut().for_each(|it| it.swap(one, other)));
}

#[test]
fn values_that_trade_cells_show() {
    assert_each_hash_shows(|[_, words], one, other| words.swap(one, other));
}

#[test]
fn a_position_that_trades_places_with_a_value_shows() {
    assert_each_hash_shows(|[positions, words], one, other| {
        std::mem::swap(&mut positions[one], &mut words[other]);
        std::mem::swap(&mut positions[other], &mut words[one]);
    });
    assert_each_hash_shows(|[positions, words], at, _| std::mem::swap(&mut positions[at], &mut words[at]));
}

#[test]
fn two_flipped_signs_or_high_bits_show() {
    // The signs of 64-bit and 32-bit values, an exponent's top bit, and the lowest bit of the upper half.
    for (column, bit) in [(1, SIGN), (1, 1 << 31), (1, 1 << 62), (0, SIGN), (0, 1 << 32)] {
        assert_each_hash_shows(|columns, one, other| {
            columns[column][one] ^= bit;
            columns[column][other] ^= bit;
        });
    }
}

#[test]
fn an_amount_that_moves_from_one_entry_to_another_shows() {
    for (column, amount) in [(0, 1), (1, 1), (1, 1 << 52)] {
        assert_each_hash_shows(|columns, one, other| {
            columns[column][one] = columns[column][one].wrapping_add(amount);
            columns[column][other] = columns[column][other].wrapping_sub(amount);
        });
    }
}

#[test]
fn a_stretch_that_is_zeroed_or_rotated_shows() {
    assert_each_hash_shows(|[_, words], end, start| words[start..end].fill(0));
    assert_each_hash_shows(|columns, by, _| columns.iter_mut().for_each(|it| it.rotate_left(by)));
}

#[test]
fn swapped_blocks_show() {
    for input in &inputs()[2..] {
        let mut swapped = input.clone();
        swapped.iter_mut().for_each(|it| it[..2 * BLOCK].rotate_left(BLOCK));
        assert!(sums(input).iter().zip(sums(&swapped)).take(2).all(|(before, after)| *before != after));
    }
}

#[test]
fn zeros_of_any_count_have_a_checksum_of_their_own() {
    let all = BTreeSet::from_iter((0..=COUNT).map(|count| sums(&[vec![0; count], vec![0; count]])));
    assert_eq!(all.len(), COUNT + 1);
}

#[test]
fn a_change_to_one_entry_shows_without_the_hashes() {
    for input in inputs() {
        let before = sums(&input);
        for (at, bit, column) in (0..COUNT * 64 * 2).map(|n| (n / 128, n / 2 % 64, n % 2)) {
            let mut changed = input.clone();
            changed[column][at] ^= 1 << bit;
            assert_ne!(sums(&changed)[2 + column], before[2 + column]);
        }
    }
}

#[test]
fn a_change_that_suits_the_keys_of_one_hash_shows_in_the_other() {
    for (blind, column) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        // Where the lower half is zero with its key, the upper one is multiplied by zero.
        let mut input = columns(|_| [0, 0]);
        input[column][..BLOCK].copy_from_slice(&KEYS.0[2 * blind + column].map(u64::wrapping_neg));
        let before = sums(&input);
        input[column][3] ^= SIGN;
        input[column][77] ^= SIGN;
        let after = sums(&input);
        assert_eq!([0, 1, 2, 3].map(|nth| after[nth] != before[nth]), [blind == 1, blind == 0, false, false]);
    }
}

#[test]
fn batches_of_any_length_and_empty_ones_give_the_same_checksum() {
    let [positions, words] = columns(|at| [mix(at), mix(!at)]);
    let mut whole = Checksum::default();
    whole.add(cast_slice(&positions), cast_slice(&words));
    for bytes in (4..=8 * COUNT).step_by(4) {
        let mut cut = Checksum::default();
        for (positions, words) in cast_slice(&positions).chunks(bytes).zip(cast_slice(&words).chunks(bytes)) {
            coscatter_os::cpu::at_full_speed(
                #[inline(always)]
                || cut.add(positions, words),
            );
            cut.add(&[], &[]);
        }
        assert!(cut == whole, "batches of {bytes} bytes");
    }
}

#[test]
fn the_last_of_an_odd_number_of_short_items_counts() {
    let of = |cells: [u32; 3], values: [u32; 3]| {
        let mut checksum = Checksum::default();
        checksum.add(cast_slice(&cells), cast_slice(&values));
        checksum
    };
    assert!(of([0; 3], [0; 3]) != of([0, 0, 1], [0; 3]) && of([0; 3], [0; 3]) != of([0; 3], [0, 0, 1]));
}

#[test]
fn two_flipped_bits_never_cancel_in_the_checksum() {
    const ENTRIES: usize = 16 * 66;
    let checksum = |flips: &[(usize, usize, u32)]| {
        let mut columns = [vec![0; ENTRIES], vec![0; ENTRIES]];
        flips.iter().for_each(|&(column, at, bit)| columns[column][at] ^= 1 << bit);
        sums(&columns)
    };
    // Two flips cancel if each alone has the same effect.
    let steps = || (0..ENTRIES).step_by(16);
    let flips =
        (0..2).flat_map(|column| steps().flat_map(move |at| (0..64).map(move |bit| (column, at, bit))));
    let sums =
        std::collections::BTreeSet::from_iter(flips.map(|flip| checksum(&[flip])).chain([checksum(&[])]));
    assert_eq!(sums.len(), 2 * steps().count() * 64 + 1);
}
