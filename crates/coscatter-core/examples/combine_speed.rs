//! Times the accumulators and the encoding of runs on one core, and counts the bits they send.
//!
//! `cargo run --release -p coscatter-core --example combine_speed`

use coscatter_core::combine::{Element, OldAccumulator, Packing, Run, accumulator};
use coscatter_core::model::{Op, Type, mix};
use std::time::Instant;

const SLOTS: usize = 65_536;
/// Enough different lots that the branch predictor cannot learn them.
const LOTS: u64 = 24;

/// Makes a word from random bits.
type Values = fn(u64) -> u64;

/// A name, a type, the writes for each 100 slots, and their values.
const CASES: [(&str, Type, usize, Values); 12] = [
    ("masses, 1%", Type::F64, 1, |r| mass(r).to_word()),
    ("masses, 5%", Type::F64, 5, |r| mass(r).to_word()),
    ("masses, 12%", Type::F64, 12, |r| mass(r).to_word()),
    ("masses, 350%", Type::F64, 350, |r| mass(r).to_word()),
    ("squares, 5%", Type::F64, 5, |r| (1025.0 * unit(r).powi(2)).to_word()),
    ("f32 masses, 5%", Type::F32, 5, |r| (mass(r) as f32).to_word()),
    ("signed masses, 5%", Type::F64, 5, |r| mass(r).to_word() | r << 63),
    ("1% zeros, 5%", Type::F64, 5, |r| if r % 100 == 0 { 0 } else { mass(r).to_word() }),
    ("ones, 5%", Type::F64, 5, |_| 1f64.to_word()),
    ("integers < 16, 5%", Type::I64, 5, |r| r % 16),
    ("2,000 binades, 5%", Type::F64, 5, |r| r % (2000 << 52)),
    ("2,000 binades, 350%", Type::F64, 350, |r| r % (2000 << 52)),
];

fn unit(random: u64) -> f64 {
    (random >> 11) as f64 / (1u64 << 53) as f64
}

/// Tidewater's masses.
fn mass(random: u64) -> f64 {
    1025.0 * unit(random) * unit(mix(random))
}

/// The packed writes to each lot.
fn lots(per_hundred: usize, values: Values) -> Vec<Vec<u8>> {
    let lot = |lot: u64| {
        let dice = (1..=(SLOTS * per_hundred / 100) as u64).map(|i| mix(mix(lot << 32 | i)));
        let (slots, words) = dice.map(|r| ((r % SLOTS as u64) as u32, values(mix(r)))).unzip();
        let mut packed = Vec::new();
        Run { slots, words, ..Run::default() }.pack(Packing::Narrow, &mut packed);
        packed
    };
    (0..LOTS).map(lot).collect()
}

/// Adds up the nanoseconds of each step of `pass`, and keeps each step's best of several passes.
fn best_ns<const STEPS: usize>(mut pass: impl FnMut(&mut dyn FnMut(usize))) -> [f64; STEPS] {
    let mut best = [f64::INFINITY; STEPS];
    for _ in 0..7 {
        let (mut spent, mut since) = ([0.0; STEPS], Instant::now());
        pass(&mut |step| {
            spent[step] += since.elapsed().as_nanos() as f64;
            since = Instant::now();
        });
        best = std::array::from_fn(|step| best[step].min(spent[step]));
    }
    best
}

/// The run that each lot becomes, before or after rounding.
fn runs(sums: &mut dyn OldAccumulator, lots: &[Vec<u8>], finished: bool) -> Vec<Run> {
    let run = |packed: &Vec<u8>| {
        let mut run = Run::default();
        sums.add_packed(Packing::Narrow, packed).expect("the slots lie in the lot");
        if finished {
            sums.finish(0..SLOTS as u32, &mut run);
        } else {
            sums.drain(usize::MAX, &mut run);
        }
        run
    };
    lots.iter().map(run).collect()
}

/// The mean size of the runs' main entries, and of their extras.
fn bits(ty: Type, runs: &[Run]) -> (f64, f64) {
    let (mut whole, mut bare) = (Vec::new(), Vec::new());
    for run in runs {
        run.encode(ty, &mut whole);
        Run { slots: run.slots.clone(), words: run.words.clone(), ..Run::default() }.encode(ty, &mut bare);
    }
    let each = |bytes: usize, count: usize| 8.0 * bytes as f64 / count.max(1) as f64;
    let extras = runs.iter().map(|run| run.extra_slots.len()).sum();
    (each(bare.len(), runs.iter().map(|run| run.slots.len()).sum()), each(whole.len() - bare.len(), extras))
}

fn measure(name: &str, ty: Type, lots: &[Vec<u8>]) {
    let mut sums = accumulator(Op::Sum, ty, SLOTS, false).expect("there is memory for one lot");
    let (mut run, mut bytes) = (Run::default(), Vec::new());
    let [add, rest @ ..] = best_ns::<6>(|lap| {
        for packed in lots {
            sums.add_packed(Packing::Narrow, packed).expect("the slots lie in the lot");
            lap(0);
            sums.drain(usize::MAX, &mut run);
            lap(1);
            bytes.clear();
            run.encode(ty, &mut bytes);
            lap(2);
            run.decode(ty, &bytes).expect("the run was just encoded");
            lap(3);
            sums.add_run(&run).expect("the slots lie in the lot");
            lap(4);
            sums.finish(0..SLOTS as u32, &mut run);
            lap(5);
        }
    });
    let drained = runs(&mut *sums, lots, false);
    let entries = drained.iter().map(Run::entries).sum::<usize>() as f64;
    let mains = drained.iter().map(|run| run.slots.len()).sum::<usize>() as f64;
    let writes = lots.iter().map(Vec::len).sum::<usize>() / Packing::Narrow.bytes();
    print!("{name:20} {:6.1}", add / writes as f64);
    rest.iter().for_each(|ns| print!(" {:6.1}", ns / entries));
    let ((main, extra), (finished, _)) = (bits(ty, &drained), bits(ty, &runs(&mut *sums, lots, true)));
    println!(" | {main:6.2} {extra:6.2} {finished:6.2} | {:5.1}%", 100.0 * (entries / mains - 1.0));
}

fn main() {
    println!("{:20} {:41} | {:20} | extras", "", "ns a write (add) or an entry", "bits an entry");
    println!("{:20}    add  drain encode decode  merge finish |   main  extra  final |", "values, density");
    for (name, ty, per_hundred, values) in CASES {
        measure(name, ty, &lots(per_hundred, values));
    }
}
