//! Times one scatter again and again, to compare numbers of threads. The digest must be the same for any.
//!
//! `COSCATTER_THREADS=4 RANK_PROGRAM=target/release/examples/thread_speed bench/throttled 2x1 0 calm 4e7 2e6`
//!
//! The words are the writes' aim, their number on each rank, the cells, and perhaps the components. `calm` aims anywhere, `storm`
//! 30% of the writes at a thousandth of the cells, and `local` goes through the rank's own block in order.

use coscatter::{Config, Layout, Max, Sum, World};
use coscatter_base::mix;
use std::time::Instant;

const STEPS: usize = 7;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let words = Vec::from_iter(std::env::args().skip(1).take_while(|word| !word.starts_with("--")));
    let number = |at: usize| words.get(at).map_or(Ok(1), |word| word.parse::<f64>().map(|it| it as u64));
    let (writes, cells, components) = (number(1)?, number(2)?, number(3)?);
    let world = World::join(Config::from_env()?)?;
    let (rank, block) = (world.rank() as u64, cells / world.size() as u64);
    let aim: &dyn Fn(u64, u64) -> u64 = match words.first().map(String::as_str) {
        Some("calm") => &|_, random| random % cells,
        Some("storm") => &|nth, random| {
            if mix(nth) % 10 < 3 { cells / 3 + random % cells.div_ceil(1000) } else { random % cells }
        },
        Some("local") => &|nth, random| (rank * block + nth * block / writes + random % 64) % cells,
        _ => return Err("usage: thread_speed calm|storm|local WRITES CELLS [COMPONENTS]".into()),
    };
    let random = |nth: u64| mix(rank << 40 | nth);
    let indices = Vec::from_iter((0..writes).map(|nth| aim(nth, random(nth)) as u32));
    let values = Vec::from_iter(
        (0..writes * components).map(|nth| (mix(random(nth)) >> 11) as f64 / (1u64 << 53) as f64),
    );
    let layout = Layout::blocks(cells, world.size()).with_components(components as u32);
    let (mut times, mut digest) = (Vec::new(), 0);
    for _ in 0..STEPS {
        world.allreduce(Max, &[0.0])?;
        let began = Instant::now();
        let sums = world.scatter(&layout, Sum, &indices, &values)?;
        times.push(world.allreduce(Max, &[began.elapsed().as_secs_f64()])?[0]);
        let own = sums.local().iter().fold(0, |all: u64, sum| all.rotate_left(1) ^ sum.to_bits());
        digest = world.allreduce(Sum, &[own >> 16])?[0];
    }
    let first = times.remove(0);
    times.sort_by(f64::total_cmp);
    if rank == 0 {
        println!(
            "first {first:.3} s, best {:.3}, median {:.3}, digest {digest:x}",
            times[0],
            times[times.len() / 2]
        );
    }
    Ok(world.close()?)
}
