//! Finds out about how many writes a rank has for each lot. Of a large input it reads only a sample.

use super::scan::{self, CHUNK, QUANTUM};
use super::schedule::Schedule;
use crate::model::{Writes, mix};

const WIDEST_STRIDE: usize = 64;
const SAMPLED_FOR_A_LOT: usize = 16;
/// Handing on a lot that turns out to be empty takes as long as counting so many writes.
const EMPTY_LOT_WRITES: usize = 8 << 10;

pub(super) struct Census {
    /// The number of writes.
    pub all: usize,
    /// By lot.
    counts: Vec<u64>,
    /// One chunk is counted of so many.
    stride: usize,
    /// The next chunk, among those that are counted.
    position: usize,
    /// A sample has been relied on. It cannot show that a lot is empty, so every lot is announced.
    is_unsure: bool,
}

impl Census {
    pub fn new(lots: usize, writes: usize) -> Census {
        let stride = (writes / (SAMPLED_FOR_A_LOT * lots).max(QUANTUM)).clamp(1, WIDEST_STRIDE);
        Census { all: writes, counts: vec![0; lots], stride, position: 0, is_unsure: false }
    }

    /// Counts one quantum. True when it is complete.
    pub fn work(&mut self, schedule: &Schedule, writes: &Writes) -> bool {
        let (mut buffer, mut lots, all) = ([0; CHUNK], [0; CHUNK], writes.cells.count());
        let (start, last) = (self.position, all.div_ceil(self.stride * CHUNK));
        self.position = last.min(start + QUANTUM / CHUNK);
        for nth in start..self.position {
            // At a random place in its stride, so that no period in the input can fool it.
            let first = all.min((nth * self.stride + mix(nth as u64) as usize % self.stride) * CHUNK);
            let cells = scan::cells(writes, first..all.min(first + CHUNK), &mut buffer);
            schedule.routes.lots(cells, &mut lots);
            lots[..cells.len()].iter().for_each(|&lot| self.counts[lot as usize] += 1);
        }
        if self.position == last && !self.is_exact() {
            let unseen = (0..schedule.turns()).filter(|&turn| self.counts[schedule.lot(turn)] == 0);
            self.is_unsure = unseen.count() <= all / EMPTY_LOT_WRITES;
            if !self.is_unsure {
                self.count_all();
                return false;
            }
        }
        self.position == last
    }

    /// Starts again, with every write.
    pub fn count_all(&mut self) {
        self.counts.fill(0);
        (self.stride, self.position) = (1, 0);
    }

    pub fn is_exact(&self) -> bool {
        self.stride == 1
    }

    /// The same for a lot ever after the first census was complete.
    pub fn may_have_writes(&self, lot: usize) -> bool {
        self.is_unsure || self.counts[lot] > 0
    }

    pub fn writes(&self, lot: usize) -> u64 {
        self.counts[lot] * self.stride as u64
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.counts[..])
    }
}
