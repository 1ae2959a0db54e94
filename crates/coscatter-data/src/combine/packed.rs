//! A tile's exact sums without their table: encoded runs, and a log of the entries that have come since, as in an LSM tree.
//!
//! A table gives every slot room for the digits of all its terms. Here a sum takes only the digits that it has.

use super::accumulator::Accumulator;
use super::run::{Entry, Run};
use super::table::NoMemory;
use coscatter_os::memory::Mapping;

const RUN_ENTRIES: usize = 4096;

#[derive(Default)]
pub(crate) struct PackedSums {
    /// Only the pages of its first `len` bytes are touched.
    memory: Mapping<u8>,
    len: usize,
    /// Where each run ends. The log follows the last.
    ends: Vec<usize>,
}

impl PackedSums {
    /// Empties the `table`. `run` is scratch.
    pub fn of(table: &mut Accumulator, run: &mut Run) -> Result<PackedSums, NoMemory> {
        let (mut packed, mut bytes, mut is_empty) = (PackedSums::default(), Vec::new(), false);
        packed.reserve(table.bytes())?;
        while !is_empty {
            is_empty = table.drain(RUN_ENTRIES, run);
            bytes.clear();
            run.encode(table.kind().1, &mut bytes);
            packed.append(&bytes)?;
            packed.ends.push(packed.len);
        }
        Ok(packed)
    }

    fn reserve(&mut self, len: usize) -> Result<(), NoMemory> {
        if len > self.memory.len() {
            let mut memory = Mapping::zeroed(2 * len).ok_or(NoMemory(2 * len))?;
            memory.avoid_huge_pages();
            memory[..self.len].copy_from_slice(&self.memory[..self.len]);
            self.memory = memory;
        }
        Ok(())
    }

    fn append(&mut self, bytes: &[u8]) -> Result<(), NoMemory> {
        self.reserve(self.len + bytes.len())?;
        self.memory[self.len..][..bytes.len()].copy_from_slice(bytes);
        self.len += bytes.len();
        Ok(())
    }

    pub fn add(&mut self, entries: &[Entry]) -> Result<(), NoMemory> {
        self.append(bytemuck::cast_slice(entries))
    }

    /// Adds all that it holds to the `table`. `run` is scratch.
    pub fn unpack(self, table: &mut Accumulator, run: &mut Run) -> Result<(), NoMemory> {
        let mut start = 0;
        for &end in &self.ends {
            // These are its own bytes, so only the run's memory can be lacking.
            run.decode(table.kind().1, &self.memory[start..end]).map_err(|_| NoMemory(end - start))?;
            table.add_run(run)?;
            start = end;
        }
        table.add(bytemuck::cast_slice(&self.memory[start..self.len]))
    }

    pub fn bytes(&self) -> usize {
        self.len
    }

    /// The part of that which is not yet merged.
    pub fn log_bytes(&self) -> usize {
        self.len - self.ends.last().unwrap_or(&0)
    }
}
