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

/// Maps the pages that exist already of the program's code and of the neighbours' pools. The first sight of one is a fault, but no fresh memory.
fn map_what_others_hold() {
    let page_bytes = rustix::param::page_size();
    for line in std::fs::read_to_string("/proc/self/maps").unwrap().lines() {
        let fields =
            Vec::from_iter(line.split([' ', '-']).take(2).map(|it| usize::from_str_radix(it, 16).unwrap()));
        let (start, pages) = (fields[0], (fields[1] - fields[0]) / page_bytes);
        if !["r--s", "r--p", "r-xp"].iter().any(|access| line.contains(access)) || !line.contains(" /") {
            continue;
        }
        let (mut exists, mut at) = (vec![0; pages], start);
        // SAFETY: the kernel writes a byte for each page.
        unsafe { libc::mincore(start as _, pages * page_bytes, exists.as_mut_ptr()) };
        for run in exists.chunk_by(|a, b| a == b) {
            if run[0] & 1 == 1 {
                // SAFETY: this advice changes no contents.
                unsafe { libc::madvise(at as _, run.len() * page_bytes, libc::MADV_POPULATE_READ) };
            }
            at += run.len() * page_bytes;
        }
    }
}

impl Storm {
    /// It says when a round is `over`, so that the harness waits for each as it does for any other.
    pub fn run(self, world: &World, over: impl Fn()) -> Result<Vec<Touched>, Error> {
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
            // Once only, so that a view that is unmapped later counts again.
            if round == 3 {
                map_what_others_hold();
            }
            let before = page_faults();
            let result = world.scatter(layout, Sum, &cells, &masses)?;
            assert!(result.local().iter().sum::<f64>() > 0.0);
            let pages = page_faults() - before;
            touched.push(Touched { pages, passes: result.stats().passes });
            over();
        }
        Ok(touched)
    }
}
