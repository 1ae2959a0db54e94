//! Times the accumulators and the encoding of runs, and counts the bits they send.
//!
//! `cargo run --release -p coscatter-data --example combine_speed -- [THREADS [plain|avx2|avx512 [CASE]]]`
//!
//! Every thread does the same work on its own data, and the first reports. The writes come from DRAM, in
//! pages that lie in no order.

use coscatter_base::{Op, Type, mix};
use coscatter_data::combine::{Accumulator, Element, Entry, Run};
use coscatter_os::cpu::Simd;
use std::sync::Barrier;
use std::time::Instant;

/// For each thread: more than the last cache holds.
const ENTRIES: usize = 4 << 20;

#[derive(Clone, Copy)]
struct Case {
    name: &'static str,
    op: Op,
    ty: Type,
    slots: usize,
    writes_a_slot: f64,
    page_entries: usize,
    /// Makes a slot from random bits and the write's number in its tile.
    slot: fn(u64, usize) -> u64,
    /// Makes a word from random bits.
    word: fn(u64) -> u64,
}

const DENSE: Case = Case {
    name: "masses",
    op: Op::Sum,
    ty: Type::F64,
    slots: 1 << 15,
    writes_a_slot: 5.0,
    page_entries: 1024,
    slot: |r, _| r,
    word: |r| mass(r).to_word(),
};
const SPARSE: Case = Case { slots: 1 << 16, writes_a_slot: 0.05, page_entries: 256, ..DENSE };

const CASES: &[Case] = &[
    DENSE,
    Case { name: "pages of 256", page_entries: 256, ..DENSE },
    Case { name: "pages of 16", page_entries: 16, ..DENSE },
    Case { name: "stencil", word: |r| (1..5).map(|i| unit(mix(r ^ i))).product::<f64>().to_word(), ..DENSE },
    Case { name: "forces", word: |r| mass(r).to_word() | r << 63, ..DENSE },
    Case { name: "sorted", slot: |r, nth| (nth as u64 + r % 2) / 5, ..DENSE },
    Case { name: "zipf", slot: |r, _| (15.0 * unit(r)).exp2() as u64, ..DENSE },
    Case { name: "one slot", slot: |_, _| 7, ..DENSE },
    Case { name: "wide", word: wide, ..DENSE },
    Case { name: "wide", word: wide, writes_a_slot: 50.0, ..DENSE },
    Case { name: "2,000 binades", word: |r| r % (2000 << 52), ..DENSE },
    Case { name: "f32", ty: Type::F32, word: |r| (mass(r) as f32).to_word(), ..DENSE },
    Case { name: "max", op: Op::Max, ..DENSE },
    Case { name: "or", op: Op::Or, ty: Type::U64, word: |r| 1 << (r % 64), ..DENSE },
    Case { name: "i32 < 16", ty: Type::I32, word: |r| r % 16, ..DENSE },
    Case { writes_a_slot: 0.5, ..SPARSE },
    Case { writes_a_slot: 0.1, ..SPARSE },
    SPARSE,
    Case { writes_a_slot: 0.03, ..SPARSE },
    Case { name: "forces", word: |r| mass(r).to_word() | r << 63, ..SPARSE },
    Case { name: "1% zeros", word: |r| if r % 100 == 0 { 0 } else { mass(r).to_word() }, ..SPARSE },
    Case { name: "wide", word: wide, ..SPARSE },
    Case { name: "f32", ty: Type::F32, word: |r| (mass(r) as f32).to_word(), ..SPARSE },
    Case { name: "i32 < 16", ty: Type::I32, word: |r| r % 16, ..SPARSE },
    Case { name: "one write", writes_a_slot: 1.0 / 65_536.0, page_entries: 1, ..SPARSE },
];

fn unit(random: u64) -> f64 {
    (random >> 11) as f64 / (1u64 << 53) as f64
}

fn mass(random: u64) -> f64 {
    1025.0 * unit(random).powi(2)
}

/// Masses of either sign, spread over 200 binades.
fn wide(random: u64) -> u64 {
    (mass(random) * 2f64.powi((mix(random) % 200) as i32 - 100)).to_word() | random << 63
}

/// The least time that each step took in several passes. A pass calls its argument at the end of each step.
fn best_ns<const STEPS: usize>(mut pass: impl FnMut(&mut dyn FnMut(usize))) -> [f64; STEPS] {
    let mut best = [f64::INFINITY; STEPS];
    for _ in 0..3 {
        let (mut spent, mut since) = ([0.0; STEPS], Instant::now());
        pass(&mut |step| {
            spent[step] += since.elapsed().as_nanos() as f64;
            since = Instant::now();
        });
        best = std::array::from_fn(|step| best[step].min(spent[step]));
    }
    best
}

fn measure(case: Case, start: &Barrier) -> String {
    let Case { name, op, ty, slots, writes_a_slot, page_entries, .. } = case;
    let tile_pages = ((slots as f64 * writes_a_slot) as usize).div_ceil(page_entries);
    let tile_count = (ENTRIES / page_entries / tile_pages).min(2048);
    let mut order: Vec<usize> = (0..tile_count * tile_pages).collect();
    order.sort_by_key(|&page| mix(page as u64));
    let mut pool = vec![Entry::default(); order.len() * page_entries];
    for at in 0..pool.len() {
        let random = mix(mix(at as u64 + 1));
        let slot = (case.slot)(random, at % (tile_pages * page_entries)) as u16;
        pool[order[at / page_entries] * page_entries + at % page_entries] =
            Entry { slot, word: (case.word)(mix(random)) };
    }
    let mut sums = Accumulator::new(op, ty, slots, usize::MAX, false).expect("there is memory for a tile");
    let add = |sums: &mut Accumulator, pages: &[usize]| {
        let page = |page: &usize| &pool[page * page_entries..][..page_entries];
        for (at, entries) in pages.iter().map(page).enumerate() {
            pages.get(at + 1 + 128 / page_entries).map(page).into_iter().for_each(Accumulator::prefetch);
            sums.add(entries).expect("memory");
        }
    };
    let (mut run, mut bytes, mut counts) = (Run::default(), Vec::new(), [0; 3]);
    start.wait();
    let [add_ns, drain, encode, decode, merge, finish] = best_ns(|lap| {
        counts = [0; 3];
        for pages in order.chunks(tile_pages) {
            add(&mut sums, pages);
            lap(0);
            sums.drain(usize::MAX, &mut run);
            lap(1);
            bytes.clear();
            run.encode(ty, &mut bytes);
            lap(2);
            run.decode(ty, &bytes).expect("the run was just encoded");
            lap(3);
            sums.add_run(&run).expect("memory");
            lap(4);
            let more = [run.entries(), run.slots.len(), bytes.len()];
            counts = std::array::from_fn(|at| counts[at] + more[at]);
            sums.finish(&mut run);
            lap(5);
        }
    });
    let (mut block, mut touched) = (vec![1u64; slots * tile_count.min(32)], vec![0; slots / 64]);
    let [_, dense] = best_ns(|lap| {
        for (pages, values) in order.chunks(tile_pages).zip(block.chunks_mut(slots)) {
            add(&mut sums, pages);
            lap(0);
            sums.finish_dense(&mut bytemuck::cast_slice_mut(values)[..slots * ty.bytes()], 0, &mut touched);
            lap(1);
        }
    });
    let ([entries, mains, bytes], writes) = (counts.map(|count| count as f64), pool.len() as f64);
    let for_entries: String =
        [encode, decode, merge, finish].map(|ns| format!(" {:6.2}", ns / entries)).concat();
    let (add, drain, dense) = (add_ns / writes, drain / writes, dense / block.len() as f64);
    let (bits, extras) = (8.0 * bytes / mains, entries / mains - 1.0);
    format!(
        "{name:14} {writes_a_slot:5.2} | {add:6.2} {drain:6.2} |{for_entries} | {dense:6.2} | {bits:6.2} {extras:6.3}"
    )
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let threads = args.first().map_or(1, |text| text.parse().expect("a number of threads"));
    if let Some(name) = args.get(1) {
        let simd = Simd::ALL.into_iter().find(|simd| format!("{simd:?}").eq_ignore_ascii_case(name));
        simd.expect("plain, avx2 or avx512").force().expect("this processor lacks those instructions");
    }
    println!("              writes |    ns a write |       ns an entry of a run  | ns/slot|  a touched slot");
    println!("case          a slot |    add  drain | encode decode  merge finish |  dense |   bits extras");
    for &case in CASES.iter().filter(|case| {
        args.get(2).is_none_or(|name| format!("{} {}", case.name, case.writes_a_slot).starts_with(name))
    }) {
        let start = Barrier::new(threads);
        std::thread::scope(|scope| {
            (1..threads).for_each(|_| _ = scope.spawn(|| measure(case, &start)));
            println!("{}", measure(case, &start));
        });
    }
}
