//! The same partitions for each of several threads, which fill them side by side. Outside those jobs they count as one.

use super::{Buffer, Chain, Radix};
use crate::flow::message::Span;
use crate::source::pool::Pool;
use bytemuck::Zeroable;
use std::ops::Range;

pub(in crate::source) struct Partitions {
    /// By thread. Only the first one's buffers outlast it.
    pub radixes: Vec<Radix>,
}

impl Radix {
    /// Another with the same partitions, which are empty.
    fn sibling(&self) -> Radix {
        let partitions = self.chains.len();
        Radix {
            buffers: vec![Buffer::zeroed(); if self.is_buffered { partitions } else { 0 }],
            cursors: vec![0; partitions],
            chains: Vec::from_iter(self.chains.iter().map(|it| Chain {
                room: 0,
                tail: 0,
                reader: it.reader,
            })),
            ..*self
        }
    }
}

impl Partitions {
    pub fn new(first: Radix, threads: usize) -> Partitions {
        debug_assert!(threads == 1 || !first.is_coarse(), "the refiner takes the pages of one");
        let mut radixes = Vec::from_iter((1..threads).map(|_| first.sibling()));
        radixes.insert(0, first);
        Partitions { radixes }
    }

    pub fn threads(&self) -> usize {
        self.radixes.len()
    }

    pub fn first(&mut self) -> &mut Radix {
        &mut self.radixes[0]
    }

    pub fn is_coarse(&self) -> bool {
        self.radixes[0].is_coarse()
    }

    /// See [`Radix::begin`].
    pub fn begin(&mut self, sweeps: &Range<u32>, reader: impl Fn(u64) -> usize) {
        let (first, others) = self.radixes.split_first_mut().expect("there is a thread");
        first.begin(sweeps, reader);
        others.fill_with(|| first.sibling());
    }

    /// See [`Radix::close`].
    pub fn close(&mut self, pool: &mut Pool) -> bool {
        self.radixes.iter_mut().all(|radix| radix.close(pool))
    }

    /// See [`Radix::seal_all`].
    pub fn seal_all(&mut self, pool: &mut Pool) -> bool {
        self.radixes.iter_mut().all(|radix| radix.seal_all(pool))
    }

    /// The position of each partition, and its entries in pages.
    pub fn counts(&self, pool: &Pool) -> impl Iterator<Item = (u64, usize)> {
        let count = |partition| self.radixes.iter().map(|radix| radix.count(pool, partition)).sum();
        (0..self.radixes[0].chains.len())
            .map(move |partition| (self.radixes[0].start(partition), count(partition)))
    }

    /// See [`Radix::take`].
    pub fn take(&mut self, pool: &mut Pool, from: u64) -> Vec<Span> {
        let mut spans = self.radixes[0].take(pool, from);
        if let [_, others @ ..] = &mut self.radixes[..]
            && !others.is_empty()
        {
            spans.extend(others.iter_mut().flat_map(|radix| radix.take(pool, from)));
            spans.sort_by_key(|span| span.position);
        }
        spans
    }

    /// Gives up all the pages of one partition.
    pub fn take_one(&mut self, pool: &mut Pool, partition: usize, spans: &mut Vec<Span>) {
        self.radixes.iter_mut().for_each(|radix| radix.take_of(partition, pool, usize::MAX, spans));
    }

    /// Ends the window at the sweep that begins at position `end`. The pages beyond it must have been taken.
    pub fn truncate(&mut self, end: u64) {
        for radix in &mut self.radixes {
            let partitions = radix.partition(end);
            radix.cursors.truncate(partitions);
            radix.chains.truncate(partitions);
        }
    }
}
