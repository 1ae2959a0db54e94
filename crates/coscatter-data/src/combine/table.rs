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

/// There was no memory for so many more bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoMemory(pub usize);

/// What each operation provides. [`Accumulator`](super::Accumulator) documents the methods.
pub(super) trait Table {
    fn add(&mut self, writes: impl Writes) -> Result<(), NoMemory>;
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
}

impl<T: Element> Dense<'_, T> {
    /// Sets the `nth` 64 values: to the `word` of their states where `touched` has a one, and to the fill elsewhere.
    #[inline(always)]
    pub fn set<S: Copy>(&mut self, nth: usize, touched: u64, states: &[S; 64], word: impl Fn(S) -> u64) {
        let Some(values) = self.values.get_mut(64 * nth..).filter(|values| !values.is_empty()) else {
            return;
        };
        let (count, mut finished) = (values.len().min(64), [T::zeroed(); 64]);
        for (at, (value, &state)) in finished.iter_mut().zip(states).enumerate() {
            *value =
                select_unpredictable(touched >> at & 1 == 1, T::from_word(word(state)), self.fill[at % 2]);
        }
        (0..size_of_val(&finished) / 64)
            .for_each(|line| prefetch::<u8>(values.as_ptr().cast(), OUTPUT_AHEAD_BYTES + 64 * line));
        match values.first_chunk_mut() {
            Some(whole) => *whole = finished,
            None => values.copy_from_slice(&finished[..count]),
        }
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
