//! Times what the runtime adds to a call, in a world of one with the settings of the environment.
//!
//! `cargo run --release -p coscatter --example hand_off`. For a stored round, set `COSCATTER_STORE`.
//! See `journal/runtime.md`.

use coscatter::{Config, Layout, Result, Sum, World};
use std::time::Instant;

fn main() -> Result<()> {
    let world = World::join(Config::from_env()?)?;
    let layout = Layout::blocks(64, world.size());
    time("to the engine and back", || world.status())?;
    time("a round of one write", || world.scatter(&layout, Sum, &[7], &[0.5]))?;
    world.close()
}

fn time<R>(name: &str, call: impl Fn() -> Result<R>) -> Result<()> {
    let once = |_| {
        let start = Instant::now();
        call().map(|_| start.elapsed().as_micros())
    };
    let mut times = (0..3000).map(once).collect::<Result<Vec<_>>>()?;
    times.sort_unstable();
    println!("{name:24} median {:5} us, 99% {:5} us", times[times.len() / 2], times[times.len() * 99 / 100]);
    Ok(())
}
