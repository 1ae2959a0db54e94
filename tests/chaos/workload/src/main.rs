//! The checker's arithmetic. Each line in asks about one step, and a line out gives the right digests.

mod exact;

use chaos_workload::{Job, Particles, Place, Step, Unstored, Update, digest};
use serde::Deserialize;
use serde_json::json;
use std::collections::HashMap;

#[derive(Deserialize)]
struct Question {
    job: Job,
    step: u64,
    /// Which input each rank submitted.
    variants: Vec<u64>,
    /// The seeds of reads.
    #[serde(default)]
    reads: Vec<u64>,
    /// For a gather: which block each rank gave.
    salts: Option<Vec<u64>>,
    /// For the step's unstored call: which array each rank gave.
    arrays: Option<Vec<u64>>,
    /// Which of its calls within a `World::step` that is, if it is one.
    nth: Option<usize>,
}

fn main() -> anyhow::Result<()> {
    for line in std::io::stdin().lines() {
        let question: Question = serde_json::from_str(&line?)?;
        let step = Step::new(question.job, question.step);
        if let Some(salts) = &question.salts {
            let held = |cell| step.held(cell, salts[step.owner(cell)]);
            let gathered = |(rank, &variant)| digest(step.cells_of(rank, variant).flat_map(held));
            println!("{}", json!(Vec::from_iter((0..).zip(&question.variants).map(gathered))));
            continue;
        }
        if let Some(salts) = &question.arrays {
            let call = match question.nth {
                Some(nth) => Unstored::within(question.job, question.step).into_iter().nth(nth),
                None => Unstored::new(question.job, question.step),
            };
            println!("{}", json!(call.map(|call| update(&call, salts))));
            continue;
        }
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

/// The digest of each rank's array after the call.
fn update(call: &Unstored, salts: &[u64]) -> Vec<u64> {
    if call.update.moves_records() {
        return call.arrivals(salts);
    } else if call.update == Update::Interpolate {
        let values = |(rank, &salt)| digest(Particles::new(&call.step, rank, salt).interpolated(salts));
        return (0..).zip(salts).map(values).collect();
    }
    let array = |(rank, &salt)| {
        let places = call.places(rank);
        Vec::from_iter(call.values(salt, places.len()).into_iter().zip(places))
    };
    let (arrays, is_fill) = (Vec::from_iter((0..).zip(salts).map(array)), call.update == Update::HaloFill);
    let mut terms = HashMap::<u64, Vec<u64>>::new();
    for &(value, Place { node, is_ghost }) in arrays.iter().flatten() {
        node.filter(|_| !(is_fill && is_ghost)).inspect(|&node| terms.entry(node).or_default().push(value));
    }
    let after = |&(value, Place { node, is_ghost }): &(u64, Place)| match node
        .filter(|_| is_ghost == is_fill)
        .map(|node| &terms[&node][..])
    {
        None => value,
        Some(&[only]) => only,
        Some(all) => exact::combine(call.step.op, call.step.ty, all),
    };
    arrays.iter().map(|array| digest(array.iter().map(after))).collect()
}

fn combine(step: &Step, variants: &[u64]) -> Vec<u64> {
    let (op, ty, width) = (step.op, step.ty, u64::from(step.components));
    let operand = if op.takes_pairs() { 2 } else { 1 };
    // Each write's place, value and payload.
    let mut writes = Vec::new();
    for (rank, &variant) in (0..).zip(variants) {
        let (cells, values) = if step.has_particles {
            Particles::new(step, rank, variant).terms()
        } else {
            (step.cells_of(rank, variant).collect(), step.values_of(rank, variant).collect())
        };
        let places = cells.into_iter().flat_map(|cell| cell * width..(cell + 1) * width);
        let operands = places.step_by(operand).zip(values.chunks(operand));
        writes.extend(operands.map(|(place, it)| (place as usize, it[0], it[operand - 1])));
    }
    writes.sort_unstable_by_key(|write| write.0);
    let untouched = [step.fill.unwrap_or(exact::identity(op, ty)), exact::payload(op, ty, 0, [].into_iter())];
    let mut array = untouched[..operand].repeat((step.cells() * width) as usize / operand);
    let mut values = Vec::new();
    for same in writes.chunk_by(|a, b| a.0 == b.0) {
        let place = same[0].0;
        values.clear();
        values.extend(same.iter().map(|write| write.1));
        array[place] = exact::combine(op, ty, &values);
        if op.takes_pairs() {
            array[place + 1] = exact::payload(op, ty, array[place], same.iter().map(|it| (it.1, it.2)));
        }
    }
    array
}
