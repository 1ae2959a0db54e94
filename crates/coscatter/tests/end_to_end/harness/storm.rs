//! A steady job: rounds of one size, whose hot spot is somewhere new each time.

use super::reference::noise;
use coscatter::{Error, Layout, Sum, World};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Storm {
    pub rounds: u64,
    /// Those of each rank, like the cells.
    pub writes: usize,
    /// In even rounds, and in odd ones.
    pub block_cells: [u64; 2],
}

/// What one round took on one rank.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Touched {
    /// The minor faults of all threads, from the call until the block has been read.
    pub pages: u64,
    /// The pages that are resident afterwards.
    pub resident: u64,
    pub passes: u64,
}

fn page_faults() -> u64 {
    // SAFETY: zeros are a valid `rusage`, and the kernel writes no more than one.
    let usage = unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage
    };
    usage.ru_minflt as u64
}

impl Storm {
    pub fn run(self, world: &World) -> Result<Vec<Touched>, Error> {
        // One fault could otherwise stand for 512 fresh pages.
        rustix::thread::disable_transparent_huge_pages(true).unwrap();
        let layouts = self.block_cells.map(|cells| Layout::blocks(cells * world.size() as u64, world.size()));
        let (mut cells, mut masses) = (vec![0; self.writes], vec![0.0; self.writes]);
        let mut touched = Vec::with_capacity(self.rounds as usize);
        for round in 0..self.rounds {
            let layout = &layouts[round as usize % 2];
            let hot = layout.cells() / 100;
            let shore = noise(round) % (layout.cells() - hot);
            for (at, (cell, mass)) in cells.iter_mut().zip(&mut masses).enumerate() {
                let bits = noise((round, world.rank(), at));
                *cell = if at % 3 == 0 { shore + bits % hot } else { bits % layout.cells() };
                *mass = (bits >> 11) as f64 / 1e13;
            }
            let before = page_faults();
            let result = world.scatter(layout, Sum, &cells, &masses)?;
            assert!(result.local().iter().sum::<f64>() > 0.0);
            let pages = page_faults() - before;
            let sizes = std::fs::read_to_string("/proc/self/statm").unwrap();
            let resident = sizes.split(' ').nth(1).unwrap().parse().unwrap();
            touched.push(Touched { pages, resident, passes: result.stats().passes });
        }
        Ok(touched)
    }
}
