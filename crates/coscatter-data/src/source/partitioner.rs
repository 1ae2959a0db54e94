//! What makes a source's lots: passes over its indices, or the replay of a pattern.

use super::order::Order;
use super::passes::{Passes, Supply};
use super::radix::Buffer;
use super::replay::Replay;
use crate::flow::context::Context;
use std::sync::Arc;

pub(super) enum Partitioner {
    Passes(Box<Passes>),
    /// With what passes keep from round to round.
    Replay(Box<Replay>, Vec<Buffer>),
}

impl Partitioner {
    /// For so many values. Also gives the size of the pool's pages.
    ///
    /// A `pattern` stands for the indices. It comes with whether the planner needs its sample.
    pub fn new(
        context: &Context,
        values: (usize, Supply),
        pattern: Option<(Arc<Order>, bool)>,
        pool_entries: usize,
        buffers: &mut Vec<Buffer>,
    ) -> (Partitioner, usize) {
        if let Some(pattern) = pattern {
            let (replay, page_entries) = Replay::new(context, pattern, pool_entries);
            (Partitioner::Replay(Box::new(replay), std::mem::take(buffers)), page_entries)
        } else {
            let (passes, page_entries) = Passes::new(context, values, pool_entries, buffers);
            (Partitioner::Passes(Box::new(passes)), page_entries)
        }
    }

    /// See [`Passes::swap_buffers`].
    pub fn swap_buffers(&mut self, others: Vec<Buffer>) -> Vec<Buffer> {
        match self {
            Partitioner::Passes(passes) => passes.swap_buffers(others),
            Partitioner::Replay(_, buffers) => std::mem::replace(buffers, others),
        }
    }

    pub fn passes(&self) -> Option<&Passes> {
        if let Partitioner::Passes(passes) = self { Some(passes) } else { None }
    }
}
