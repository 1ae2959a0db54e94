//! Counts a rank's writes by lot, so that each lot can be given exactly the room that it needs.

use super::scan::CHUNK;
use crate::plan::Routes;

pub(crate) struct Tally {
    /// By lot.
    pub(super) counts: Vec<u64>,
    lots: [u32; CHUNK],
}

impl Tally {
    pub(super) fn new(lots: usize) -> Tally {
        Tally { counts: vec![0; lots], lots: [0; CHUNK] }
    }

    /// Counts a chunk of cells.
    #[inline(always)]
    pub(super) fn add(&mut self, routes: &Routes, cells: &[u64]) {
        routes.lots(cells, &mut self.lots);
        let counts = &mut self.counts[..];
        self.lots[..cells.len()].iter().for_each(|&lot| counts[lot as usize] += 1);
    }
}
