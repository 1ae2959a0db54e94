//! What all the stages of one rank's exchange know: the routes, and the order in which lots are visited.

use crate::combine::{self, Accumulator, Packing};
use crate::model::{Bug, Fault, Host, Layout, Malformed, Op, Rank, Roster, Settings, Spec, Topology, Type};
use crate::plan::{Plan, Routes, Sieve};
use std::ops::Range;
use std::sync::Arc;

/// Accumulators alive at once: two sweeps at the merger, the speaker's, and two at the source.
const ACCUMULATORS: u64 = 5;
const SOURCE_ACCUMULATORS: u64 = 2;
/// A lot of this many slots has accumulators that fit the second-level cache.
const CACHED_SLOTS: u64 = 48 << 10;
/// Each sweep costs messages, so very large blocks get wider lots instead of more sweeps.
const MAX_SWEEPS_FOR_CACHE: u64 = 128;

/// Why an exchange stops.
#[derive(Debug)]
pub(crate) enum Trouble {
    Malformed(Malformed),
    NoMemory(usize),
}

impl From<Malformed> for Trouble {
    fn from(error: Malformed) -> Trouble {
        Trouble::Malformed(error)
    }
}

impl Trouble {
    pub fn fault(self, rank: Rank) -> Fault {
        match self {
            Trouble::Malformed(error) => Fault::Inconsistent { rank, what: error.0.into() },
            Trouble::NoMemory(bytes) => Fault::OutOfMemory { rank, bytes: bytes as u64 },
        }
    }
}

fn block_values(layout: &Layout) -> u64 {
    layout.largest_block().saturating_mul(layout.components().into())
}

/// The routes of `plan`, with lots as wide as the cache and the budget allow for exact sums.
///
/// Other operations could afford fewer sweeps, but then less of a block's copy would overlap the round.
pub(super) fn routes(settings: &Settings, layout: &Layout, plan: &Plan) -> Result<Routes, Malformed> {
    let block_values = block_values(layout);
    let slot_bytes = combine::widest_slot_bytes(Op::Sum, Type::F64) as u64;
    let affordable = settings.terms.accumulator_bytes(block_values) / ACCUMULATORS / slot_bytes;
    let cached = CACHED_SLOTS.max(block_values / MAX_SWEEPS_FOR_CACHE);
    Routes::new(plan, layout, affordable.min(cached))
}

pub(super) struct Schedule {
    pub settings: Settings,
    pub spec: Spec,
    pub routes: Routes,
    pub host: Host,
    pub seat: usize,
    roster: Arc<Roster>,
    /// The mergers, in the order in which this host visits them in each sweep: the next host's
    /// first and its own last. At any moment, then, each host is sending to a different one.
    pub mergers: Vec<Rank>,
    pub widest_lot: usize,
    pub packing: Packing,
    /// The part of the accumulators' share that the speaker and the merger can never need.
    pub source_accumulator_bytes: usize,
}

impl Schedule {
    pub fn new(
        settings: &Settings,
        roster: Arc<Roster>,
        spec: Spec,
        layout: &Layout,
        plan: &Plan,
    ) -> Result<Schedule, Malformed> {
        let routes = routes(settings, layout, plan)?;
        let topology = roster.topology();
        let (host, seat) = (topology.host(settings.rank), topology.seat(settings.rank));
        let hosts =
            (1..=topology.hosts()).map(|step| Host(((host.index() + step) % topology.hosts()) as u32));
        let ranks = hosts.flat_map(|host| topology.members(host).iter().copied());
        let mergers: Vec<Rank> = ranks.filter(|&rank| routes.lot_slots(rank) > 0).collect();
        let widest_lot = mergers.iter().map(|&rank| routes.lot_slots(rank)).max().unwrap_or(0);
        let packing = Packing::for_lots_of(widest_lot);
        let widest_bytes = widest_lot as u64 * combine::widest_slot_bytes(spec.op, spec.ty) as u64;
        let share = settings.terms.accumulator_bytes(block_values(layout));
        let source_accumulator_bytes =
            share.saturating_sub((ACCUMULATORS - SOURCE_ACCUMULATORS) * widest_bytes) as usize;
        Ok(Schedule {
            settings: *settings,
            spec,
            routes,
            host,
            seat,
            roster,
            mergers,
            widest_lot,
            packing,
            source_accumulator_bytes,
        })
    }

    pub fn me(&self) -> Rank {
        self.settings.rank
    }

    pub fn topology(&self) -> &Topology {
        self.roster.topology()
    }

    /// The ranks of this host, by seat.
    pub fn neighbours(&self) -> &[Rank] {
        self.topology().members(self.host)
    }

    /// The rank of this host that speaks to `merger`.
    pub fn speaker(&self, merger: Rank) -> Rank {
        self.topology().speaker(self.host, merger)
    }

    /// The number of lots that this host visits. A lot's *turn* is its place among them.
    pub fn turns(&self) -> usize {
        self.routes.sweeps() * self.mergers.len()
    }

    /// One more than the highest number of a [`lot`](Self::lot).
    pub fn lots(&self) -> usize {
        self.routes.sweeps() * self.topology().size()
    }

    /// The sweep and the merger of a turn.
    pub fn visit(&self, turn: usize) -> (usize, Rank) {
        (turn / self.mergers.len(), self.mergers[turn % self.mergers.len()])
    }

    /// The number by which the routes know the lot of a turn.
    pub fn lot(&self, turn: usize) -> usize {
        let (sweep, merger) = self.visit(turn);
        sweep * self.topology().size() + merger.index()
    }

    /// The turns from `first` on, each with its merger and its lot.
    pub fn lots_from(&self, first: usize) -> impl Iterator<Item = (usize, Rank, usize)> {
        (first..self.turns()).map(|turn| (turn, self.visit(turn).1, self.lot(turn)))
    }

    /// Whether this rank is the merger of a turn.
    pub fn is_own(&self, turn: usize) -> bool {
        self.visit(turn).1 == self.me()
    }

    /// The seat of the speaker of a turn.
    pub fn seat_of(&self, turn: usize) -> usize {
        self.topology().seat(self.speaker(self.visit(turn).1))
    }

    /// A sieve for the cells of these turns.
    pub fn sieve(&self, turns: Range<usize>) -> Sieve {
        let mut sweeps = vec![0..0; self.topology().size()];
        for (sweep, merger) in turns.map(|turn| self.visit(turn)) {
            let its = &mut sweeps[merger.index()];
            *its = if its.end == 0 { sweep } else { its.start }..sweep + 1;
        }
        self.routes.sieve(|merger| sweeps[merger.index()].clone())
    }

    pub fn accumulator(&self, slots: usize) -> Result<Box<dyn Accumulator>, Trouble> {
        let inexact = self.settings.has(Bug::InexactSum);
        combine::accumulator(self.spec.op, self.spec.ty, slots, inexact).ok_or(Trouble::NoMemory(16 * slots))
    }

    /// The accumulator in `kept`, for any lot. It is made when it is first needed.
    pub fn scratch<'a>(
        &self,
        kept: &'a mut Option<Box<dyn Accumulator>>,
    ) -> Result<&'a mut Box<dyn Accumulator>, Trouble> {
        match kept {
            Some(scratch) => Ok(scratch),
            none => Ok(none.insert(self.accumulator(self.widest_lot)?)),
        }
    }

    pub fn widest_slot_bytes(&self) -> usize {
        combine::widest_slot_bytes(self.spec.op, self.spec.ty)
    }

    pub fn local_credit(&self) -> usize {
        self.settings.terms.local_credit_bytes(self.topology().members(self.host).len())
    }

    /// A merger gives credit back once it has so much. On hundreds of hosts that should still be several lots',
    /// so that a host which has fallen behind does not pay a packet for each.
    pub fn withheld_credit(&self) -> usize {
        self.remote_credit() / 8 * 3
    }

    /// The most in a parcel: all the credit that is sure to come back. Each parcel costs several packets.
    pub fn parcel_bytes(&self) -> usize {
        self.remote_credit() - self.withheld_credit()
    }

    pub fn remote_credit(&self) -> usize {
        self.settings.terms.remote_credit_bytes(self.topology().hosts())
    }
}
