//! Calls the production code: unpacks the model's small values for it, and packs its answers.

use crate::bounds::{Bounds, Flaw};
use crate::digits::{Digits, Verdict};
use crate::state::{Disk, Memory, State};
use coscatter_core::commit::evidence::{self, Epoch, Evidence, Tail};
use coscatter_core::model::{
    Card, Durability, EpochId, Fault, HostName, Incarnation, Ledger, Op, Outcome, Policy, Rank, Record,
    Round, Spec, Terms, Type,
};

/// More than a run can commit.
const KEEP: u32 = 8;
const SPEC: Spec = Spec { op: Op::Sum, ty: Type::F64, tag: 0, fill: 0, cells: 1, components: 1, layout: 0 };

/// Ids are random, and break ties between equal numbers. The worst luck is that the older epoch wins.
fn id(epoch: u8) -> EpochId {
    EpochId((!epoch).into())
}

fn place(id: EpochId) -> u8 {
    !(id.0 as u8)
}

fn outcome(round: Round, verdict: Verdict) -> Outcome {
    Outcome::Failed(match verdict {
        Verdict::Commit(epoch) => return Outcome::Committed(Record { round, epoch: id(epoch), spec: SPEC }),
        Verdict::Timeout => Fault::Unreachable { rank: Rank(0) },
        Verdict::Disk => Fault::Disk { rank: Rank(0), error: String::new() },
        Verdict::Restarted => Fault::Restarted { ranks: Vec::new() },
        Verdict::HistoryLost => Fault::HistoryLost { ranks: Vec::new() },
    })
}

fn unpack(digits: Digits) -> Ledger {
    let mut ledger = Ledger::default();
    for verdict in digits.iter().filter_map(Verdict::of) {
        ledger.push(outcome(ledger.decided().next(), verdict), KEEP);
    }
    ledger
}

fn pack(ledger: &Ledger) -> Digits {
    let verdict = |round| match ledger.outcome(Round(round)) {
        Some(Outcome::Committed(record)) => Verdict::Commit(place(record.epoch)),
        Some(Outcome::Failed(Fault::Unreachable { .. })) => Verdict::Timeout,
        Some(Outcome::Failed(Fault::Disk { .. })) => Verdict::Disk,
        Some(Outcome::Failed(Fault::Restarted { .. })) => Verdict::Restarted,
        Some(Outcome::Failed(Fault::HistoryLost { .. })) => Verdict::HistoryLost,
        other => panic!("round {round} has an outcome that nobody proposed: {other:?}"),
    };
    (1..=ledger.decided().0).fold(Digits::default(), |digits, round| digits.with(verdict(round).digit()))
}

fn epoch(state: &State, bounds: &Bounds, at: u8) -> Epoch {
    let voter = |rank: usize| (Rank(rank as u32), state.members[rank].stores[usize::from(at)].into());
    let (epoch, voters) = (&state.epochs[usize::from(at)], (0..bounds.voters).map(voter).collect());
    Epoch {
        history: id(epoch.history),
        number: epoch.number.into(),
        id: id(at),
        size: bounds.ranks as u32,
        voters,
    }
}

fn memory(state: &State, bounds: &Bounds, it: Memory) -> evidence::Memory {
    evidence::Memory {
        promised: it.promised.into(),
        epoch: it.epoch.map(|at| epoch(state, bounds, at)),
        tail: Tail { position: (it.position.0.into(), it.position.1.into()), ledger: unpack(it.tail) },
        heard: unpack(it.heard),
    }
}

/// The ledger that a leader puts in its next entry.
pub(crate) fn extended(ledger: Digits, verdict: Verdict) -> Digits {
    let round = Round(u64::from(ledger.len()) + 1);
    let extended = evidence::extended(&unpack(ledger), round, &outcome(round, verdict), KEEP);
    pack(&extended.expect("the round is the next one"))
}

/// What a process remembers when it starts on `disk`.
pub(crate) fn boot(state: &State, bounds: &Bounds, disk: &Disk) -> Memory {
    let mut all = evidence::Memory::default();
    for found in [disk.saved].into_iter().chain(disk.label) {
        all.absorb(memory(state, bounds, found));
    }
    Memory {
        promised: all.promised as u8,
        epoch: all.epoch.map(|epoch| place(epoch.id)),
        position: (all.tail.position.0 as u8, all.tail.position.1 as u8),
        tail: pack(&all.tail.ledger),
        heard: pack(&all.heard),
    }
}

fn evidence(state: &State, bounds: &Bounds, first: usize) -> Evidence {
    let of_rank = |rank: usize| {
        let (mut own, last_yes) = (state.members[rank].memory, state.members[rank].last_yes);
        if bounds.has(Flaw::NoTail) {
            (own.position, own.tail) = ((0, own.heard.len()), own.heard);
        }
        let last_yes =
            last_yes.map(|round| Round(if bounds.has(Flaw::CarelessWitness) { 0 } else { round.into() }));
        Evidence::of(Rank(rank as u32), memory(state, bounds, own), last_yes, false, &[])
    };
    let mut all = of_rank(first);
    (1..bounds.ranks).for_each(|after| all.merge(of_rank((first + after) % bounds.ranks)));
    all
}

pub(crate) fn next_number(state: &State, bounds: &Bounds) -> u8 {
    evidence(state, bounds, 0).next_number() as u8
}

/// The history and the first ledger of the epoch after the last charter, unless the job must stop.
pub(crate) fn adopt(state: &State, bounds: &Bounds, first: usize) -> Option<(u8, Digits)> {
    let durability = if bounds.bare { Durability::Bare } else { Durability::Stored };
    let terms =
        Terms { size: bounds.ranks as u32, budget_bytes: 0, durability, keep: KEEP, policy: Policy::Direct };
    let card = |rank: usize| Card {
        rank: Rank(rank as u32),
        incarnation: Incarnation(0),
        address: ([127, 0, 0, 1], 0).into(),
        host: HostName { name: String::new(), machine: 0 },
        store: state.members[rank].disk.store.into(),
        terms,
    };
    let cards: Vec<Card> = (0..bounds.ranks).map(card).collect();
    let next = epoch(state, bounds, state.charters);
    let charter =
        evidence(state, bounds, first).adopt(&terms, &cards, next, bounds.has(Flaw::Trusting)).ok()?;
    Some((place(charter.epoch.history), pack(&charter.ledger)))
}
