//! What the tables of all operations have in common: their interface, their memory and their dense output.

use super::element::Element;
use super::run::Run;
use super::writes::Writes;
use bytemuck::Pod;
use coscatter_os::Allowance;
use coscatter_os::cpu::prefetch;
use coscatter_os::memory::{Buffer, Freed};
use std::hint::select_unpredictable;

/// How far ahead a dense tile is fetched before it is written.
const OUTPUT_AHEAD_BYTES: usize = 4096;

pub use coscatter_base::NoMemory;

/// What each operation provides. [`Accumulator`](super::Accumulator) documents the methods.
pub(super) trait Table {
    fn add(&mut self, writes: impl Writes) -> Result<(), NoMemory>;
    fn states(&mut self) -> &mut [u64];
    /// What additions write to.
    fn memory(&self) -> &[u64];
    fn settle(&mut self, slot: usize) -> Result<(), NoMemory>;
    fn mark_states(&mut self);
    fn drain(&mut self, max_entries: usize, run: &mut Run) -> bool;
    fn finish(&mut self, run: &mut Run);
    /// Gives `out` all slots, in order.
    fn finish_dense<T: Element>(&mut self, out: &mut Dense<T>);
    fn clear(&mut self);
    fn bytes(&self) -> usize;
}

/// Where a dense tile goes.
pub(super) struct Dense<'a, T> {
    pub values: &'a mut [T],
    /// At even places, and at odd ones.
    pub fill: [T; 2],
    pub touched: &'a mut [u64],
    /// The table will be zeroed before it is used again.
    pub leaves_states: bool,
}

impl<T: Element> Dense<'_, T> {
    /// Sets the `nth` 64 values: to the `word` of their states where `touched` has a one, and to the fill elsewhere.
    ///
    /// The states of untouched values are zero, and all are afterwards, unless it [`leaves_states`](Self::leaves_states).
    #[inline(always)]
    pub fn set<S: Pod>(&mut self, nth: usize, touched: u64, states: &mut [S; 64], word: impl Fn(S) -> u64) {
        let (values, mut last) = (self.values.get_mut(64 * nth..).unwrap_or_default(), None);
        let count = values.len().min(64);
        for line in 0..size_of::<T>() {
            prefetch::<u8>(values.as_ptr().cast(), OUTPUT_AHEAD_BYTES + 64 * line);
        }
        // A table of own writes has left the cache since it was filled.
        for line in 0..size_of::<S>() {
            prefetch::<u8>(states.as_ptr().cast(), OUTPUT_AHEAD_BYTES + 64 * line);
        }
        let finished = values.first_chunk_mut().unwrap_or_else(|| last.insert([T::zeroed(); 64]));
        for (value, &state) in finished.iter_mut().zip(&*states) {
            *value = T::from_word(word(state));
        }
        if !self.leaves_states {
            *states = [S::zeroed(); 64];
        }
        if touched != u64::MAX && self.fill.map(T::to_raw) != [T::from_word(word(S::zeroed())).to_raw(); 2] {
            let [even, odd] = self.fill;
            for (at, value) in finished.iter_mut().enumerate() {
                *value = select_unpredictable(
                    touched & 1 << at != 0,
                    *value,
                    if at % 2 == 0 { even } else { odd },
                );
            }
        }
        if count == 0 {
            return;
        }
        last.inspect(|last| values.copy_from_slice(&last[..count]));
        self.touched[nth] = touched & u64::MAX >> (64 - count);
    }
}

/// A table of zeros. A large one is a mapping, whose pages cost nothing until they are written.
pub(super) fn table<T: Pod>(len: usize) -> Result<Buffer<T>, NoMemory> {
    Buffer::zeroed(len, Freed::GoesToKernel).ok_or(NoMemory(len * size_of::<T>()))
}

/// A few zeros, on the heap.
pub(super) fn zeroed<T: Pod>(len: usize) -> Result<Vec<T>, NoMemory> {
    let bytes = len * size_of::<T>();
    Allowance::take(bytes)
        .and_then(|()| bytemuck::allocation::try_zeroed_vec(len).ok())
        .ok_or(NoMemory(bytes))
}
