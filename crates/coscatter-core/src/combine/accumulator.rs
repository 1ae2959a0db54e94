//! Merges the writes to one tile.

use super::legacy::{OldAccumulator, accumulator, widest_slot_bytes};
use super::{Element, Entry, Run};
use crate::model::{Op, Type};

/// The allocator refused so many bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoMemory(pub usize);

/// Merges the writes to one tile. It is meant to be reused.
pub struct Accumulator {
    ty: Type,
    slots: usize,
    old: Box<dyn OldAccumulator>,
    run: Run,
}

/// The most bytes a slot when the bits of all finite terms lie within `span_bits` binary places.
pub fn slot_bytes(op: Op, ty: Type, span_bits: u32) -> usize {
    widest_slot_bytes(op, ty).min(if span_bits <= 130 { 64 } else { usize::MAX })
}

impl Accumulator {
    /// `slots` is a power of two from 64 to 65,536.
    pub fn new(
        op: Op,
        ty: Type,
        slots: usize,
        _most_slot_bytes: usize,
        inexact: bool,
    ) -> Result<Accumulator, NoMemory> {
        let old = accumulator(op, ty, slots, inexact).ok_or(NoMemory(16 * slots))?;
        Ok(Accumulator { ty, slots, old, run: Run::default() })
    }

    /// The number of slots.
    pub fn slots(&self) -> usize {
        self.slots
    }

    /// Adds entries, in any order.
    pub fn add(&mut self, entries: &[Entry]) -> Result<(), NoMemory> {
        self.add_all(entries.iter().map(|entry| (entry.slot.into(), entry.word)))
    }

    /// Adds a run, extras included.
    pub fn add_run(&mut self, run: &Run) -> Result<(), NoMemory> {
        self.add_all(run.slots.iter().copied().zip(run.words.iter().copied()))?;
        self.add_all(run.extra_slots.iter().copied().zip(run.extra_words.iter().copied()))
    }

    fn add_all(&mut self, writes: impl Iterator<Item = (u32, u64)>) -> Result<(), NoMemory> {
        self.run.clear();
        for (slot, word) in writes {
            self.run.slots.push(slot % self.slots as u32);
            self.run.words.push(word);
        }
        self.old.add_run(&self.run).map_err(|_| NoMemory(288))
    }

    /// Replaces `run` with the lowest touched slots, unrounded, and clears them. Returns whether nothing is left.
    pub fn drain(&mut self, max_entries: usize, run: &mut Run) -> bool {
        self.old.drain(max_entries, run)
    }

    /// Replaces `run` with the final words of the touched slots, and clears all.
    pub fn finish(&mut self, run: &mut Run) {
        self.old.finish(0..self.slots as u32, run);
    }

    /// Rounds into `values`, and clears all.
    pub fn finish_dense(&mut self, values: &mut [u8], fill: u64, touched: &mut [u64]) {
        fn set<T: Element>(run: &Run, values: &mut [u8], fill: u64, touched: &mut [u64]) {
            let values: &mut [T] = bytemuck::cast_slice_mut(values);
            values.fill(T::from_raw(fill));
            touched[..values.len().div_ceil(64)].fill(0);
            for (&slot, &word) in run.slots.iter().zip(&run.words) {
                if let Some(value) = values.get_mut(slot as usize) {
                    *value = T::from_word(word);
                    touched[slot as usize / 64] |= 1 << (slot % 64);
                }
            }
        }
        self.old.finish(0..self.slots as u32, &mut self.run);
        match self.ty {
            Type::F32 => set::<f32>(&self.run, values, fill, touched),
            Type::I32 | Type::U32 => set::<u32>(&self.run, values, fill, touched),
            _ => set::<u64>(&self.run, values, fill, touched),
        }
    }

    /// Forgets everything.
    pub fn clear(&mut self) {
        self.old.finish(0..self.slots as u32, &mut self.run);
    }

    /// The memory held now.
    pub fn bytes(&self) -> usize {
        self.old.bytes()
    }
}
