//! Some cells of other ranks, radix-partitioned by owner, which the engine fetches at one go.

use super::repeats::Output;
use crate::progress::requests::{ReadBuffers, RequestQueue};
use coscatter_base::Layout;
use coscatter_core::node::Ticket;
use coscatter_data::combine::Element;
use coscatter_os::cpu::prefetch;
use std::collections::TryReserveError;
use std::time::Duration;

/// How far ahead each owner's run is fetched. They are too many for the processor to follow by itself.
const AHEAD: usize = 16;

pub(super) struct Batch<'a> {
    pub buffers: &'a mut ReadBuffers,
    pub ticket: Option<Ticket>,
    requests: &'a RequestQueue,
}

impl<'a> Batch<'a> {
    pub fn new(requests: &'a RequestQueue, buffers: &'a mut ReadBuffers) -> Batch<'a> {
        Batch { buffers, ticket: None, requests }
    }

    pub fn len(&self) -> usize {
        self.buffers.tags.len()
    }

    pub fn make_runs(&mut self, owners: usize, capacity: usize) -> Result<(), TryReserveError> {
        let runs = &mut self.buffers.runs;
        runs.truncate(owners);
        runs.try_reserve_exact(owners - runs.len())?;
        runs.resize_with(owners, Vec::new);
        runs.iter_mut().try_for_each(|run| run.try_reserve_exact(capacity))
    }

    /// Adds some `cells`, with the heads of their chains.
    #[inline]
    pub fn add(&mut self, layout: &Layout, cells: &[u64], heads: &[u32]) -> Result<(), TryReserveError> {
        // Blocks are usually of one size, so a multiplication guesses the owner, and a search is rare.
        let reciprocal = u64::MAX / layout.cells().div_ceil(layout.ranks() as u64).max(1);
        let ReadBuffers { runs, tags } = self.buffers;
        tags.try_reserve(cells.len())?;
        for (&cell, &head) in cells.iter().zip(heads) {
            let guess = ((u128::from(cell) * u128::from(reciprocal)) >> 64) as usize;
            let owner =
                if layout.block(guess).contains(&cell) { guess } else { layout.owner(cell).unwrap_or(0) };
            let run = &mut runs[owner];
            prefetch(run.as_ptr(), run.len() + AHEAD);
            run.try_reserve(1)?;
            run.push(cell);
            tags.push((owner as u32, head));
        }
        Ok(())
    }

    /// Puts the values in their places, and is then empty. They come in `runs`, as their cells went.
    pub fn deliver<T: Element>(&mut self, runs: Vec<Vec<u64>>, out: &mut Output<T>) {
        let (mut rests, width) = (Vec::from_iter(runs.iter().map(Vec::as_slice)), out.width);
        out.fill(self.buffers.tags.iter().map(|&(owner, head)| {
            let (values, rest) = rests[owner as usize].split_at(width);
            prefetch(values.as_ptr(), AHEAD);
            rests[owner as usize] = rest;
            (head, values)
        }));
        self.buffers.tags.clear();
        self.buffers.runs = runs;
        for run in &mut self.buffers.runs {
            // The next batch may be for other owners, and the memory of both must not add up.
            run.shrink_to(run.len() + run.len() / 2 + 1);
            run.clear();
        }
    }
}

/// A read that has failed leaves nothing behind, in the engine or for the next.
impl Drop for Batch<'_> {
    fn drop(&mut self) {
        self.ticket.inspect(|&ticket| drop(self.requests.take(ticket, Some(Duration::ZERO))));
        self.buffers.runs.iter_mut().for_each(Vec::clear);
        self.buffers.tags.clear();
    }
}
