//! What moves a round's data, in either direction. The round drives both alike.

use bytes::Bytes;
use coscatter_base::{Fault, Layout, Rank, Spec, Stats};
use coscatter_channel::{Lane, Topic};
use coscatter_data::plan::Plan;
use coscatter_data::{Conditions, Exchange, ExchangeError, Gather, Intent, SourceReport, ToStore, Workspace};
use coscatter_os::Region;
use std::sync::Arc;

pub(super) enum Transfer {
    Scatter(Box<Exchange>),
    Gather(Box<Gather>),
}

/// Evaluates the same expression for either kind.
macro_rules! either {
    ($transfer:expr, $it:ident => $expression:expr) => {
        match $transfer {
            Transfer::Scatter($it) => $expression,
            Transfer::Gather($it) => $expression,
        }
    };
}

/// See the methods of [`Exchange`].
impl Transfer {
    pub fn intent(&self) -> Intent {
        match self {
            Transfer::Scatter(it) => Intent::scatter(it.call().0),
            Transfer::Gather(it) => Intent::gather(it.call().0),
        }
    }

    pub fn handle(&mut self, from: (Rank, Option<Arc<Region>>), bytes: &Bytes) -> Result<(), ExchangeError> {
        match self {
            Transfer::Scatter(it) => it.handle(from, bytes),
            Transfer::Gather(it) => it.handle(from.0, bytes),
        }
    }

    pub fn poll_store(&mut self) -> Option<ToStore> {
        if let Transfer::Scatter(it) = self { it.poll_store() } else { None }
    }

    /// A gather needs the caller's arrays at least until it votes.
    pub fn holds_input(&self) -> bool {
        if let Transfer::Scatter(it) = self { it.holds_input() } else { true }
    }

    pub fn kept_plan(&self) -> Option<&Plan> {
        either!(self, it => it.kept_plan())
    }

    pub fn commit(&mut self) {
        either!(self, it => it.commit())
    }

    pub fn take_source_report(&mut self) -> Option<SourceReport> {
        either!(self, it => it.take_source_report())
    }

    pub fn follow(&mut self, plan: &Plan) -> Result<(), ExchangeError> {
        either!(self, it => it.follow(plan))
    }

    pub fn is_planned(&self) -> bool {
        either!(self, it => it.is_planned())
    }

    pub fn topic(&self) -> Topic {
        either!(self, it => it.topic())
    }

    pub fn call(&self) -> (Spec, &Layout) {
        either!(self, it => it.call())
    }

    pub fn sweep_cells(&self) -> u64 {
        either!(self, it => it.sweep_cells())
    }

    pub fn work(&mut self, workspace: &mut Workspace, conditions: Conditions) -> Result<bool, ExchangeError> {
        either!(self, it => it.work(workspace, conditions))
    }

    pub fn poll(&mut self, room_bytes: usize) -> Option<(Rank, Lane, Bytes)> {
        either!(self, it => it.poll(room_bytes))
    }

    pub fn entries(&self) -> u64 {
        either!(self, it => it.entries())
    }

    pub fn is_done(&self) -> bool {
        either!(self, it => it.is_done())
    }

    pub fn is_awaited(&self) -> bool {
        either!(self, it => it.is_awaited())
    }

    /// As many as a fault lists.
    pub fn debtors(&self) -> Vec<Rank> {
        either!(self, it => it.debtors().take(Fault::MAX_LISTED).collect())
    }

    pub fn end(self, workspace: &mut Workspace) -> Stats {
        either!(self, it => it.end(workspace))
    }
}
