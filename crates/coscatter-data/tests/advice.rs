//! The program's heap is not ours to advise. This test has a process to itself, since it reads all its mappings.

use coscatter_base::Type;
use coscatter_data::combine::{Block, Recycler};

/// How many mappings of this process ask for huge pages.
fn advised() -> usize {
    let mappings = std::fs::read_to_string("/proc/self/smaps").unwrap();
    mappings.lines().filter(|line| line.starts_with("VmFlags:") && line.contains(" hg")).count()
}

#[test]
fn advice_ends_with_the_block_that_it_was_for() {
    let before = advised();
    // Once glibc has freed a large allocation, it serves the next of that size from its heap.
    for _ in 0..3 {
        let block = Block::new(Type::F64, 1 << 20, 1, &Recycler::default());
        block.values::<f64>().unwrap();
        let above = std::hint::black_box(vec![1_u8; 1 << 20]);
        drop(block);
        assert_eq!(advised(), before);
        drop(above);
    }
}
