//! Values chosen to break sums, and other things that the tests share.

use coscatter_base::{Op, Type};
use coscatter_data::combine::{Accumulator, Element, Entry, Run};
use coscatter_os::cpu::Simd;
use proptest::prelude::*;
use proptest::sample::select;
use std::sync::{Mutex, PoisonError};

pub const TYPES: [Type; 6] = [Type::F32, Type::F64, Type::I32, Type::I64, Type::U32, Type::U64];
/// Those that take one value at a time.
pub const OPS: [Op; 6] = [Op::Sum, Op::Max, Op::Min, Op::Or, Op::And, Op::Xor];

pub fn config(cases: u32) -> ProptestConfig {
    ProptestConfig { cases, failure_persistence: None, ..ProptestConfig::default() }
}

pub fn entries(writes: &[(u32, u64)]) -> Vec<Entry> {
    writes.iter().map(|&(slot, word)| Entry { slot: slot as u16, word }).collect()
}

pub fn entries_of(run: &Run) -> Vec<Entry> {
    let mut entries = Vec::new();
    run.append_to(&mut entries);
    entries
}

/// An accumulator of at least so many slots that has been given `writes`.
pub fn loaded(op: Op, ty: Type, slots: usize, writes: &[(u32, u64)]) -> Accumulator {
    let mut accumulator =
        Accumulator::new(op, ty, slots.next_power_of_two().max(64), usize::MAX, false).unwrap();
    accumulator.add(&entries(writes)).unwrap();
    accumulator
}

/// What `work` gives, once that has been seen to be the same with each set of instructions that the processor has.
pub fn with_each_simd<R: PartialEq + std::fmt::Debug>(work: impl Fn() -> R) -> R {
    // The choice is the whole process's. Other tests may run meanwhile, but none may change it.
    static CHOICE: Mutex<()> = Mutex::new(());
    let _choice = CHOICE.lock().unwrap_or_else(PoisonError::into_inner);
    let results = Simd::ALL.into_iter().filter(|simd| simd.force().is_ok()).map(|_| work());
    results.reduce(|plain, wider| (assert_eq!(plain, wider), plain).1).unwrap()
}

/// Everything that an accumulator holds, in runs of at most `max_entries`.
pub fn drained(accumulator: &mut Accumulator, max_entries: usize) -> Vec<Run> {
    let mut runs = Vec::new();
    loop {
        let mut run = Run::default();
        let empty = accumulator.drain(max_entries, &mut run);
        assert!(run.entries() <= max_entries && (empty || run.entries() > 0));
        runs.push(run);
        if empty {
            return runs;
        }
    }
}

/// The words written to one cell.
pub fn terms(ty: Type) -> BoxedStrategy<Vec<u64>> {
    let bits = prop_oneof![any::<u64>(), 0..4u64, select(&[!0, 1 << 63, !0 >> 1, 1 << 31, !0 >> 33][..])];
    let word = move |bits| match ty {
        Type::I32 => i32::from_raw(bits).to_word(),
        Type::U32 => u32::from_raw(bits).to_word(),
        _ => bits,
    };
    if ty.is_float() { float_terms(ty) } else { prop::collection::vec(bits.prop_map(word), 1..20).boxed() }
}

/// Terms whose exponents lie around one centre, some of them with their negatives.
///
/// Short fractions at nearby exponents make ties common. The centres at either end of the range give
/// subnormals and overflow, and the negatives bring a sum back from there or leave only its smallest terms.
fn float_terms(ty: Type) -> BoxedStrategy<Vec<u64>> {
    let (digits, top) = if ty == Type::F32 { (23i64, 254i64) } else { (52, 2046) };
    let ones = (1u64 << digits) - 1;
    let word = move |negative: bool, exponent: i64, fraction: u64| {
        let bits = (u64::from(negative) * (top as u64 + 2) + exponent as u64) << digits | fraction;
        if ty == Type::F32 { f32::from_raw(bits).to_word() } else { f64::from_raw(bits).to_word() }
    };
    let fraction = prop_oneof![3 => Just(0), 1 => Just(1), 1 => Just(ones), 2 => 0..=ones];
    let offset = prop_oneof![3 => -1..=1i64, 2 => -digits - 2..=-digits, 1 => -130..0i64, 1 => -top..top];
    let term = (any::<bool>(), offset, fraction, prop::bool::weighted(0.3));
    let special = (any::<bool>(), select(vec![(0, 0), (0, 0), (top + 1, 0), (top + 1, 0), (top + 1, 1)]));
    let specials = prop_oneof![5 => Just(Vec::new()), 1 => prop::collection::vec(special, 1..3)];
    let terms = prop_oneof![prop::collection::vec(term.clone(), 1..5), prop::collection::vec(term, 1..60)];
    (prop_oneof![Just(0), Just(top), 0..=top], terms, specials)
        .prop_map(move |(centre, terms, specials)| {
            let mut words = Vec::new();
            for (negative, offset, fraction, cancelled) in terms {
                let exponent = (centre + offset).clamp(0, top);
                words.push(word(negative, exponent, fraction));
                words.extend(cancelled.then(|| word(!negative, exponent, fraction)));
            }
            words.extend(specials.into_iter().map(|(negative, bits)| word(negative, bits.0, bits.1)));
            words
        })
        .boxed()
}
