//! What all the stages of one rank's exchange know: the routes, and the order in which lots are visited.

use crate::combine::{self, OldAccumulator, Packing};
use crate::model::memory::Freed;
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
/// Fewer entries than this do not fill even one large packet.
const SMALL_ENTRIES: u64 = 8 << 10;
/// With fewer bursts than this from a host, the last of them would leave links idle for a noticeable time.
const MANY_BURSTS: u64 = 512;
/// Unless each has fewer entries than this.
const TINY_ENTRIES: u64 = SMALL_ENTRIES / 2;

/// How many bytes of parcels a sender may have out.
#[derive(Clone, Copy)]
pub(super) struct Credit(pub usize);

impl Credit {
    /// It is given back once there is so much. That should be several lots', since each time costs packets.
    pub fn withheld(self) -> usize {
        self.0 / 8 * 3
    }

    /// The part that is sure to come back.
    fn certain(self) -> usize {
        self.0 - self.withheld()
    }
}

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
    /// Whether all that one host has for another passes between one pair of ranks.
    pub has_gates: bool,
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
        let (sweeps, hosts) = (routes.sweeps() as u64, topology.hosts() as u64);
        let has_gates = plan.suits_gates.is_some_and(|entries| {
            let (parcels, bursts) = (sweeps * mergers.len() as u64, sweeps * hosts);
            entries < if bursts < MANY_BURSTS { TINY_ENTRIES * bursts } else { SMALL_ENTRIES * parcels }
        });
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
            has_gates,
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

    pub fn is_other_host(&self, host: Host) -> bool {
        host != self.host && host.index() < self.topology().hosts()
    }

    /// The rank to which `host` sends what it has for `merger`.
    pub fn receiver(&self, host: Host, merger: Rank) -> Rank {
        let home = self.topology().host(merger);
        if self.has_gates && home != host { self.topology().gate(home, host) } else { merger }
    }

    /// The rank of `host` that speaks to `merger`.
    pub fn speaker_on(&self, host: Host, merger: Rank) -> Rank {
        self.topology().speaker(host, self.receiver(host, merger))
    }

    /// The rank of this host that does.
    pub fn speaker(&self, merger: Rank) -> Rank {
        self.speaker_on(self.host, merger)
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

    /// A sieve with a layer for the cells of each run of turns.
    pub fn sieve(&self, passes: &[Range<usize>]) -> Sieve {
        let layers = passes.iter().map(|turns| {
            let mut sweeps = vec![0..0; self.topology().size()];
            for (sweep, merger) in turns.clone().map(|turn| self.visit(turn)) {
                let its = &mut sweeps[merger.index()];
                *its = if its.end == 0 { sweep } else { its.start }..sweep + 1;
            }
            move |merger: Rank| sweeps[merger.index()].clone()
        });
        self.routes.sieve(&layers.collect::<Vec<_>>())
    }

    pub fn accumulator(&self, slots: usize) -> Result<Box<dyn OldAccumulator>, Trouble> {
        self.accumulator_with(slots, Freed::MayBeCached)
    }

    pub fn accumulator_with(&self, slots: usize, freed: Freed) -> Result<Box<dyn OldAccumulator>, Trouble> {
        let inexact = self.settings.has(Bug::InexactSum);
        combine::accumulator_with(self.spec.op, self.spec.ty, slots, inexact, freed)
            .ok_or(Trouble::NoMemory(16 * slots))
    }

    /// The accumulator in `kept`, for any lot. It is made when it is first needed.
    pub fn scratch<'a>(
        &self,
        kept: &'a mut Option<Box<dyn OldAccumulator>>,
    ) -> Result<&'a mut Box<dyn OldAccumulator>, Trouble> {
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

    /// The most in a parcel for `merger`. Each parcel can cost several packets.
    pub fn parcel_bytes(&self, merger: Rank) -> usize {
        let host = self.topology().host(merger);
        let at_gate = if self.has_gates { self.gate_credit(host).certain() } else { usize::MAX };
        self.remote_credit(host).certain().min(at_gate)
    }

    /// What a speaker has with a receiver on `host`.
    pub fn remote_credit(&self, host: Host) -> Credit {
        let (hosts, seats) = (self.topology().hosts(), self.topology().members(host).len());
        Credit(self.settings.terms.remote_credit_bytes(hosts, self.has_gates.then_some(seats)))
    }

    /// What a gate of `host` has with a merger there.
    pub fn gate_credit(&self, host: Host) -> Credit {
        Credit(self.settings.terms.gate_credit_bytes(self.topology().members(host).len()))
    }
}
