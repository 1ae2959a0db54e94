//! Counts the distinct cells of other hosts that a host writes, which the floor needs.
//!
//! Each host has a bitmap, spread over its own ranks, and an `or` scatter unites their marks. Where a
//! bit for each cell would take too much room, a bit stands for `stride` cells, of which one, picked
//! at random, is watched. Each cell is then watched with probability 1 / `stride`, so the count times
//! `stride` is unbiased.

use super::random::scramble;
use super::rounds::{Position, Rounds, Words, layout_of};
use super::workload::{Purpose, Writes};
use coscatter::{Layout, Or, World};

/// A rank's share of the bitmap is no larger than a block of the grid, but within these bounds.
const WORDS_A_RANK: (u64, u64) = (1 << 10, 1 << 17);

pub struct RemoteCells {
    stride: u64,
    salt: u64,
    marks: Words,
    layout: Layout,
    /// The ranks of this host, in order.
    neighbours: Vec<usize>,
    is_remote: Vec<bool>,
    grid_block: u64,
}

impl RemoteCells {
    pub fn new(world: &World, grid: &Layout) -> anyhow::Result<RemoteCells> {
        let hosts: Vec<usize> = (0..world.size()).map(|rank| world.host_of(rank).unwrap_or(0)).collect();
        let mut members = vec![0; world.hosts()];
        hosts.iter().for_each(|&host| members[host] += 1);

        let most_for_u32 = u64::from(u32::MAX) / world.size() as u64;
        let words_a_rank = grid.largest_block().clamp(WORDS_A_RANK.0, WORDS_A_RANK.1).min(most_for_u32);
        let room_bits = 64 * words_a_rank * members.iter().min().unwrap_or(&1);
        let stride =
            if world.hosts() == 1 { 1 } else { grid.cells().div_ceil(room_bits).next_power_of_two() };
        let words = if world.hosts() == 1 { 0 } else { grid.cells().div_ceil(64 * stride) };
        let is_remote: Vec<bool> = hosts.iter().map(|&host| host != hosts[world.rank()]).collect();
        Ok(RemoteCells {
            stride,
            salt: 0,
            marks: Words::new(words)?,
            layout: layout_of(hosts.iter().map(|&host| words.div_ceil(members[host]))),
            neighbours: (0..world.size()).filter(|&rank| !is_remote[rank]).collect(),
            is_remote,
            grid_block: grid.largest_block(),
        })
    }

    /// 1 if the count is exact.
    pub fn stride(&self) -> u64 {
        self.stride
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn held_bytes(&self) -> usize {
        self.marks.held_bytes()
    }

    pub fn begin(&mut self, writes: &Writes) {
        self.salt = writes.shared_random(Purpose::Floor).bits();
        self.marks.words.fill(0);
    }

    pub fn add(&mut self, writes: &[(u64, u64)]) {
        for &(cell, _) in writes {
            let bit = cell >> self.stride.trailing_zeros();
            let watched = (cell ^ scramble(bit ^ self.salt)) & (self.stride - 1) == 0;
            if watched && self.is_remote[(cell / self.grid_block) as usize] {
                self.marks.words[(bit / 64) as usize] |= 1 << (bit % 64);
            }
        }
    }

    /// Ends this rank's writes.
    pub fn end(&mut self) {
        let share = self.marks.words.len().div_ceil(self.neighbours.len());
        self.marks.pack(|word| {
            self.layout.block(self.neighbours[word / share]).start as u32 + (word % share) as u32
        });
    }

    /// Collective. Unites the marks, and returns a way to count this rank's share of them later.
    pub fn unite(&self, rounds: &Rounds, at: Position) -> coscatter::Result<impl FnOnce() -> u64 + use<>> {
        let (united, stride) = (self.marks.scatter(rounds, at, &self.layout, Or)?, self.stride);
        Ok(move || stride * united.local().iter().map(|word| u64::from(word.count_ones())).sum::<u64>())
    }
}
