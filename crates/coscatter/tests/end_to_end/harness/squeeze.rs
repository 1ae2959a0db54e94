//! Each kind of call, made with little address space to spare.

use super::rank::{Got, squeezed};
use coscatter::{Error, Layout, Options, Sum, World};
use coscatter_base::mix;
use serde::{Deserialize, Serialize};

/// Set for a rank that makes the call on a thread for which malloc has had no room to make an arena.
pub const NEW_THREAD: &str = "END_TO_END_NEW_THREAD";
const CELLS: u64 = 2_000_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Call {
    /// So many writes into so many tiles that, under a small budget, they stream.
    Streamed,
    OnDemand,
    Pattern,
    Read,
    /// The same into an array that is there already, and nothing else.
    ReadInto,
    /// The calls that need little memory, one after another.
    Each,
    /// All ranks but one ask for rank 0's block. That one votes at once, and goes on aggregating for its host.
    GatherPast(usize),
    /// Of two hosts of two ranks, rank 0 writes to rank 3's block. Rank 1 owns nothing and votes at once, but aggregates for rank 3.
    ScatterPast,
}

impl Call {
    /// Collective. It checks the answer, if there is one.
    pub fn make(self, world: &World, spare_bytes: Option<u64>) -> Result<Got, Error> {
        let run = |call: &mut (dyn FnMut() -> Result<bool, Error> + Send)| {
            let is_right = match spare_bytes {
                Some(bytes) if std::env::var_os(NEW_THREAD).is_some() => squeezed(8 << 20, || {
                    std::thread::scope(|scope| scope.spawn(|| squeezed(bytes, call)).join().unwrap())
                }),
                Some(bytes) => squeezed(bytes, call),
                None => call(),
            }?;
            Ok(if is_right { Got::Done } else { Got::Other("wrong values".into()) })
        };
        let (layout, size) = (Layout::blocks(CELLS, world.size()), world.size() as u64);
        let shuffled = |count: u64, cells: u64| Vec::from_iter((0..count).map(|at| at * 1_000_003 % cells));
        let (cells, mut values) = (shuffled(CELLS, CELLS), vec![1_u64; CELLS as usize]);
        let is_whole = |sum: coscatter::Scattered<u64>| sum.touched().all(|(_, value)| value == size);
        match self {
            Call::Streamed => {
                let (layout, cells) = (Layout::blocks(1 << 26, world.size()), shuffled(6_000_000, 1 << 26));
                let values = vec![1_u64; cells.len()];
                run(&mut || world.scatter(&layout, Sum, &cells, &values).map(is_whole))
            }
            Call::OnDemand => run(&mut || {
                world
                    .scatter_from(&layout, Sum, cells.len(), |range, out| {
                        out.extend(&cells[range.clone()], &values[range])
                    })
                    .map(is_whole)
            }),
            Call::Pattern => run(&mut || world.pattern(&layout, &cells)?.scatter(Sum, &values).map(is_whole)),
            Call::Read | Call::ReadInto => {
                let sum = world.scatter(&layout, Sum, &[0], &[0_u64])?;
                // The others don't read: an engine that is busy serving them notices a new limit only at its next turn.
                let cells = &cells[..if spare_bytes.is_some() { cells.len() } else { 0 }];
                values.truncate(cells.len());
                let read = run(&mut || {
                    sum.read_into(cells, &mut values)?;
                    if matches!(self, Call::ReadInto) {
                        return Ok(values.iter().all(|&value| value == 0));
                    }
                    Ok(sum.read(cells)?.iter().chain(&values).all(|&value| value == 0))
                });
                world.scatter(&layout, Sum, &[0], &[0_u64]).and(read)
            }
            Call::Each => {
                let (small, rank) = (Layout::blocks(size, world.size()), world.rank() as u64);
                let (round, mut lent) =
                    (world.scatter(&small, Sum, &[rank], &[7_u64])?.round(), Some(vec![0_u64]));
                run(&mut || {
                    let sum = world.open::<u64>(round, &small)?;
                    let is_right = world.kept().len() == 1
                        && world.outcome(round, None)?.is_some()
                        && world.status().is_ok()
                        && sum.try_local()? == [7]
                        && sum.local_copy()?[..] == [7];
                    // After a failure every rank stops here.
                    world.begin(&small, Sum, lent.take().unwrap(), [1_u64], Options::new())?.wait()?;
                    world.grid(
                        [size],
                        std::slice::from_ref(&(rank..rank + 1)),
                        coscatter::Order::C,
                        [false],
                    )?;
                    Ok(is_right && world.gather(&small, &[rank], &[1])? == [1])
                })
            }
            Call::ScatterPast => {
                let layout = Layout::ranges([0..0, 0..0, 0..0, 0..CELLS]).unwrap();
                let count = if world.rank() == 0 { 2 * CELLS } else { 0 };
                let mut cells = Vec::from_iter((0..count).map(|at| mix(at) % CELLS));
                let mut values = Vec::from_iter((0..count).map(|at| mix(!at) as f64));
                world.scatter(&layout, Sum, &cells[..cells.len() / 8], &values[..cells.len() / 8])?;
                // The last tiles have values of all sizes, for which the aggregator's table must grow.
                for (at, (cell, value)) in (0..).zip(cells.iter_mut().zip(&mut values)) {
                    if *cell > CELLS / 8 * 7 {
                        (*cell, *value) = (*cell / 16 * 16, *value * 2_f64.powi(at % 1801 - 900));
                    }
                }
                run(&mut || world.scatter(&layout, Sum, &cells, &values).map(|_| true))
            }
            Call::GatherPast(idler) => {
                let (layout, block) =
                    (Layout::blocks(4 * CELLS * size, world.size()), vec![7_u64; 4 * CELLS as usize]);
                let cells = Vec::from_iter(0..if world.rank() == idler { 0 } else { 4 * CELLS as u32 });
                let mut out = vec![0; cells.len()];
                run(&mut || {
                    world.gather_into(&layout, &block, &cells, &mut out, Options::new())?;
                    Ok(out.iter().all(|&value| value == 7))
                })
            }
        }
    }
}
