//! Runs survive their encoding, in few bits, and no bytes can hurt the decoder.

use crate::values::{TYPES, config, drained, loaded, with_each_simd};
use coscatter_base::{Op, Type, mix};
use coscatter_data::combine::{Element, Run};
use proptest::prelude::*;
use proptest::sample::{Index, select};

const SLOTS: usize = 65_536;

/// The encoding of `run`, once it has been seen to decode to the same.
fn encoded(ty: Type, run: &Run) -> Vec<u8> {
    let mut bytes = vec![0xff; 3];
    run.encode(ty, &mut bytes);
    assert_eq!(bytes[..3], [0xff; 3], "encoding appends");
    let stale = Run {
        slots: vec![9; 5],
        words: vec![!0; 5],
        extra_slots: vec![9; 2],
        extra_words: vec![!0; 2],
        places: vec![7],
    };
    let mut copy = stale;
    copy.decode(ty, &bytes[3..]).unwrap();
    assert!(copy == *run);
    bytes.split_off(3)
}

/// Words that share some of their bits, with a few zeros and outliers among them.
fn words(count: usize) -> impl Strategy<Value = Vec<u64>> {
    let shape = (any::<u64>(), 0..=64u32, 0..=64u32, any::<bool>(), select(&[0, 3, 200, 256][..]), 0..3u64);
    (shape, any::<u64>()).prop_map(move |((base, up, down, signed, zeros, outliers), seed)| {
        let varying = u64::MAX.unbounded_shl(up).unbounded_shr(down) | u64::from(signed) << 63;
        let word = |i| match (mix(seed ^ i), mix(!seed ^ i) % 256) {
            (bits, dice) if dice < zeros => bits & varying & 1 << 63,
            (bits, dice) if dice + outliers > 255 => bits,
            (bits, _) if seed % 8 == 0 => (1 << (bits % 64)) | (1 << (bits >> 58)),
            (bits, _) => base ^ bits & varying,
        };
        (0..count as u64).map(word).collect()
    })
}

/// Any run that is as its fields describe, whether or not an accumulator could make it.
fn runs() -> impl Strategy<Value = Run> {
    let span = select(&[1, 40, 300, 70_000, u32::MAX][..]);
    let slots = (span, any::<bool>(), select(&[4, 700][..])).prop_flat_map(|(span, from_top, most)| {
        let slot = (0..=span).prop_map(move |slot| if from_top { !slot } else { slot });
        prop::collection::vec(slot, 0..most)
    });
    let extras = prop_oneof![Just(Vec::new()), prop::collection::vec(any::<Index>(), 0..100)];
    (slots, extras).prop_flat_map(|(mut slots, extras)| {
        slots.sort();
        slots.dedup();
        let extras = extras.iter().filter(|_| !slots.is_empty());
        let mut extra_slots: Vec<u32> = extras.map(|index| *index.get(&slots)).collect();
        extra_slots.sort();
        (words(slots.len()), words(extra_slots.len())).prop_map(move |(words, extra_words)| Run {
            places: Vec::new(),
            slots: slots.clone(),
            words,
            extra_slots: extra_slots.clone(),
            extra_words,
        })
    })
}

/// Decodes bytes that may be anything. What comes out must be safe to use, and no larger than they justify.
fn decode_hostile(ty: Type, bytes: &[u8]) {
    let mut run = Run::default();
    let decoded = run.decode(ty, bytes);
    assert!(run.words.capacity() + run.extra_words.capacity() <= 8 * bytes.len());
    if decoded.is_err() {
        return assert_eq!(run, Run::default());
    }
    assert!(run.slots.is_sorted_by(|a, b| a < b) && run.extra_slots.is_sorted());
    assert!(run.extra_slots.iter().all(|slot| run.slots.binary_search(slot).is_ok()));
    encoded(ty, &run);
}

proptest! {
    #![proptest_config(config(4000))]

    #[test]
    fn any_run_survives_in_14_bytes_an_entry_plus_64(ty in select(&TYPES[..]), run in runs()) {
        prop_assert!(with_each_simd(|| encoded(ty, &run)).len() <= 14 * run.entries() + 64);
    }

    #[test]
    fn a_run_cut_short_or_followed_by_more_is_refused(ty in select(&TYPES[..]), run in runs(), cut: Index) {
        let bytes = encoded(ty, &run);
        prop_assert!(Run::default().decode(ty, &bytes[..cut.index(bytes.len())]).is_err());
        prop_assert!(Run::default().decode(ty, &[&bytes[..], &[0]].concat()).is_err());
    }

    #[test]
    fn a_damaged_run_is_refused_or_well_formed(ty in select(&TYPES[..]), run in runs(), seed: u64) {
        let mut bytes = encoded(ty, &run);
        for dice in (0..40).map(|i| mix(seed ^ i) as usize) {
            // Half of the damage falls on the first bytes, where the counts and widths are.
            let at = (dice >> 8) % if dice & 8 == 0 { bytes.len() } else { bytes.len().min(12) };
            bytes[at] ^= 1 << (dice % 8);
            decode_hostile(ty, &bytes);
            if dice & 0x70 != 0 {
                bytes[at] ^= 1 << (dice % 8);
            }
        }
    }

    #[test]
    fn noise_is_refused_or_well_formed(ty in select(&TYPES[..]), bytes: Vec<u8>) {
        (0..=bytes.len()).for_each(|len| decode_hostile(ty, &bytes[..len]));
    }
}

fn mass(random: u64) -> f64 {
    let unit = |random: u64| (random >> 11) as f64 / (1u64 << 53) as f64;
    1025.0 * unit(random) * unit(mix(random))
}

/// The sums of `count` writes to random slots, not yet rounded.
fn sums(ty: Type, count: u64, word: impl Fn(u64) -> u64) -> Run {
    let writes: Vec<_> = (1..=count).map(mix).map(|r| ((r % SLOTS as u64) as u32, word(mix(r)))).collect();
    drained(&mut loaded(Op::Sum, ty, SLOTS, &writes), usize::MAX).remove(0)
}

fn without_extras(run: &Run) -> Run {
    Run { slots: run.slots.clone(), words: run.words.clone(), ..Run::default() }
}

#[track_caller]
fn assert_bits_an_entry(ty: Type, run: &Run, most: f64) {
    let bits = 8.0 * encoded(ty, &without_extras(run)).len() as f64 / run.slots.len() as f64;
    assert!(bits <= most, "{bits:.2} bits an entry");
}

#[test]
fn sparse_masses_take_less_than_a_bare_double_with_their_slots() {
    let run = sums(Type::F64, 3400, |r| mass(r).to_word());
    assert_bits_an_entry(Type::F64, &run, 61.2);
    let short =
        Run { slots: run.slots[2000..2500].into(), words: run.words[2000..2500].into(), ..Run::default() };
    assert_bits_an_entry(Type::F64, &short, 61.5);
    assert_bits_an_entry(Type::F64, &sums(Type::F64, 3400, |r| mass(r).to_word() | r << 63), 62.2);
    assert_bits_an_entry(Type::F32, &sums(Type::F32, 3400, |r| (mass(r) as f32).to_word()), 32.2);
}

#[test]
fn a_remainder_takes_under_two_bytes() {
    let run = sums(Type::F64, 8000, |r| mass(r).to_word());
    let bytes = encoded(Type::F64, &run).len() - encoded(Type::F64, &without_extras(&run)).len();
    assert!(run.extra_slots.len() > 200 && 8 * bytes <= 13 * run.extra_slots.len());
}

#[test]
fn the_slots_of_a_dense_run_cost_next_to_nothing() {
    assert_bits_an_entry(Type::F64, &sums(Type::F64, 230_000, |r| mass(r).to_word()), 54.8);
}

#[test]
fn a_few_zeros_do_not_lengthen_the_other_values() {
    let run = sums(Type::F64, 3400, |r| if r % 50 == 0 { 0 } else { mass(r).to_word() });
    assert_bits_an_entry(Type::F64, &run, 61.0);
}

#[test]
fn constants_and_small_integers_cost_little_more_than_their_slots() {
    let slots = sums(Type::U64, 3400, |_| 0).slots;
    let run = |word: fn(u64) -> u64| Run {
        words: slots.iter().map(|&slot| word(mix(slot.into()))).collect(),
        slots: slots.clone(),
        ..Run::default()
    };
    assert_bits_an_entry(Type::F64, &run(|_| 0.1f64.to_word()), 5.9);
    assert_bits_an_entry(Type::I32, &run(|r| (r as i32 % 8).to_word()), 9.9);
    assert_bits_an_entry(Type::F64, &run(|r| ((r % 8 + 1) as f64).to_word()), 9.9);
}

#[test]
fn a_few_flags_cost_a_byte_each_wherever_they_lie_in_the_word() {
    let flags = |writes: u64| {
        let writes: Vec<_> =
            (1..=writes).map(mix).map(|r| ((r % SLOTS as u64) as u32, 1 << (r >> 58))).collect();
        drained(&mut loaded(Op::Or, Type::U64, SLOTS, &writes), usize::MAX).remove(0)
    };
    assert_bits_an_entry(Type::U64, &flags(3400), 5.9 + 7.3);
    assert_bits_an_entry(Type::U64, &flags(230_000), 25.0);
    assert_bits_an_entry(Type::U64, &flags(3_000_000), 64.1);
}

#[test]
fn values_over_2000_binades_take_no_more_than_their_own_bits() {
    assert_bits_an_entry(Type::F64, &sums(Type::F64, 3400, |r| r % (2000 << 52)), 63.0 + 5.9);
}

#[test]
fn a_tiny_run_has_a_tiny_header() {
    assert_eq!(encoded(Type::F64, &Run::default()).len(), 1);
    for count in 1..=10 {
        let bytes = encoded(Type::F64, &sums(Type::F64, count, |r| mass(r).to_word())).len();
        assert!(bytes <= 9 * count as usize + 8, "{bytes} bytes for {count} entries");
    }
}

/// Stored blocks are encoded runs, so the bytes may change only with the version of the store's format.
#[test]
fn the_format_stays_as_it_is() {
    let mut digest = 0;
    for (count, gap, bits) in (0..200).map(|i| (i * i / 9, 1 << (i % 12), i % 64)) {
        let dice = |i: u64| mix(i ^ count << 32);
        let slots: Vec<_> = (0..count).map(|i| (i * gap + i / 9 + dice(i) % gap) as u32).collect();
        let extra_slots: Vec<_> = slots.iter().copied().filter(|slot| slot % 7 == 0).collect();
        let extra_words = extra_slots.iter().map(|&slot| dice(slot.into()) << 45).collect();
        let words = (0..count).map(|i| (dice(!i) >> bits) / (1 + dice(i) % 9)).collect();
        let run = Run { slots, words, extra_slots, extra_words, places: Vec::new() };
        for ty in [Type::F64, Type::U64] {
            digest = encoded(ty, &run).iter().fold(digest, |digest, &byte| mix(digest ^ u64::from(byte)));
        }
    }
    assert_eq!(digest, 12_477_960_303_823_587_246);
}
