//! The checker's arithmetic. Each line in asks about one step, and a line out gives the right digests.

mod exact;

use chaos_workload::{Job, Step, digest};
use serde::Deserialize;
use serde_json::json;

#[derive(Deserialize)]
struct Question {
    job: Job,
    step: u64,
    /// Which input each rank submitted.
    variants: Vec<u64>,
    /// The seeds of reads.
    reads: Vec<u64>,
}

fn main() -> anyhow::Result<()> {
    for line in std::io::stdin().lines() {
        let question: Question = serde_json::from_str(&line?)?;
        let step = Step::new(question.job, question.step);
        let array = combine(&step, &question.variants);
        let width = step.components as usize;
        let cell = |cell: u64| array[cell as usize * width..][..width].iter().copied();
        let blocks: Vec<_> = step.blocks.iter().map(|block| digest(block.clone().flat_map(cell))).collect();
        let read = |seed: &u64| digest(step.cells_to_read(*seed).into_iter().flat_map(cell));
        let reads: Vec<_> = question.reads.iter().map(read).collect();
        println!("{}", json!({"blocks": blocks, "reads": reads, "op": step.op, "type": step.ty}));
    }
    Ok(())
}

fn combine(step: &Step, variants: &[u64]) -> Vec<u64> {
    let width = u64::from(step.components);
    let mut writes = Vec::new();
    for (rank, &variant) in (0..).zip(variants) {
        let (cells, values) = step.input(rank, variant, false);
        writes.extend(cells.iter().flat_map(|cell| cell * width..(cell + 1) * width).zip(values));
    }
    writes.sort_unstable_by_key(|write| write.0);
    let untouched = step.fill.unwrap_or(exact::identity(step.op, step.ty));
    let mut array = vec![untouched; (step.cells() * width) as usize];
    let mut values = Vec::new();
    for same in writes.chunk_by(|a, b| a.0 == b.0) {
        values.clear();
        values.extend(same.iter().map(|write| write.1));
        array[same[0].0 as usize] = exact::combine(step.op, step.ty, &values);
    }
    array
}
