//! One epoch's votes and its majority log.
//!
//! There are no messages. Instead a leader's log, a yes, an acknowledgement and the right to vote in an
//! election all outlive their process, which covers any delay. Only a live seat can take in an entry.

use crate::bounds::{Bounds, Flaw};
use crate::digits::{Digits, Log, Verdict};
use crate::real;
use crate::state::{MAX_TERMS, Memory, Stage, State};

/// The voter that takes in entries, and the leader that they come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Link {
    rank: usize,
    epoch: usize,
    term: u8,
    /// Otherwise it acknowledges them although its save has failed.
    saves: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// A rank stores its block, and votes for the round after the last that it has heard.
    Vote {
        rank: usize,
    },
    Hear {
        rank: usize,
        round: u8,
    },
    /// The voters with a bit in `quorum` elect the one with the newest log.
    Elect {
        epoch: usize,
        quorum: u8,
    },
    /// A voter takes in the first so many entries of a leader's log.
    Accept(Link, u8),
    /// A leader adds an outcome, and the first voter takes it in. Before that it has no effect.
    Propose(Link, Verdict),
    /// The last epoch decides a round. No founding follows, so it does not matter how.
    Conclude(Verdict),
}

pub(crate) fn steps(state: &State, bounds: &Bounds, offer: &mut impl FnMut(Step)) {
    if state.is_final(bounds) && state.stage == Stage::Serve && state.proposals < bounds.proposals {
        offer(Step::Conclude(Verdict::Timeout));
        offer(Step::Conclude(Verdict::Commit(state.charters - 1)));
    }
    for (rank, member) in state.members[..bounds.ranks].iter().enumerate() {
        let Some(epoch) = member.memory.epoch.filter(|_| member.serving) else { continue };
        let next = member.memory.heard.len() + 1;
        if member.seats[usize::from(epoch)].yes & bit(next) == 0 {
            offer(Step::Vote { rank });
        }
        (next..=state.epochs[usize::from(epoch)].decided.len())
            .for_each(|round| offer(Step::Hear { rank, round }));
    }
    for epoch in 0..state.epochs().len() {
        let live = (0..bounds.voters).filter(|&rank| state.members[rank].seats[epoch].live);
        // Nobody else can tell when older incarnations act, so they may as well act last.
        if !state.is_served(epoch) && !state.is_final(bounds) {
            continue;
        }
        if state.elections < bounds.elections && live.clone().next().is_some() {
            let quorums =
                (0..1 << bounds.voters).filter(|it: &u8| it.count_ones() as usize == bounds.majority());
            quorums.for_each(|quorum| offer(Step::Elect { epoch, quorum }));
        }
        for rank in live {
            for term in state.members[rank].seats[epoch].term.max(1)..=last_term(state, epoch) {
                replication(state, bounds, Link { rank, epoch, term, saves: true }, offer);
            }
        }
    }
}

fn bit(round: u8) -> u8 {
    1 << (round - 1)
}

fn last_term(state: &State, epoch: usize) -> u8 {
    state.epochs[epoch].reigns.iter().map(|log| log.terms.last()).max().unwrap_or(0)
}

fn reign(state: &State, link: Link) -> Log {
    state.epochs[link.epoch].reigns[usize::from(link.term - 1)]
}

fn missing_votes(state: &State, bounds: &Bounds, epoch: usize, round: u8) -> usize {
    state.members[..bounds.ranks].iter().filter(|member| member.seats[epoch].yes & bit(round) == 0).count()
}

fn replication(state: &State, bounds: &Bounds, link: Link, offer: &mut impl FnMut(Step)) {
    let (leaders, own) = (reign(state, link), state.members[link.rank].seats[link.epoch].log);
    let unsaved = bounds.has(Flaw::EarlyAck).then_some(Link { saves: false, ..link });
    let links = || [link].into_iter().chain(unsaved);
    for entries in 1..=leaders.terms.len() {
        let log = leaders.first(entries);
        if !own.terms.starts_with(log.terms) {
            links().for_each(|link| offer(Step::Accept(link, entries)));
        }
    }
    if state.proposals == bounds.proposals {
        return;
    }
    let round = leaders.ledger.len() + 1;
    let missing = missing_votes(state, bounds, link.epoch, round);
    let is_refused = state.epochs[link.epoch].refused & bit(round) != 0;
    let verdicts = [
        (Verdict::Timeout, true),
        (Verdict::Disk, bounds.failing_disks && missing > 0),
        (Verdict::Commit(link.epoch as u8), missing <= bounds.has(Flaw::MissingVote).into() && !is_refused),
    ];
    for (verdict, _) in verdicts.into_iter().filter(|(_, is_possible)| *is_possible) {
        links().for_each(|link| offer(Step::Propose(link, verdict)));
    }
}

pub(crate) fn take(state: &mut State, bounds: &Bounds, step: Step) {
    match step {
        Step::Vote { rank } => {
            let member = &mut state.members[rank];
            let round = member.memory.heard.len() + 1;
            member.seats[usize::from(member.memory.epoch.unwrap_or(0))].yes |= bit(round);
            member.last_yes = Some(round);
            let label = Memory { position: (0, 0), tail: Digits::default(), ..member.memory };
            member.disk.label = Some(label).filter(|_| !bounds.bare);
        }
        Step::Hear { rank, round } => {
            let memory = &mut state.members[rank].memory;
            memory.heard = state.epochs[usize::from(memory.epoch.unwrap_or(0))].decided.first(round);
        }
        Step::Elect { epoch, quorum } => {
            let (term, mut newest) = (last_term(state, epoch) + 1, None::<Log>);
            assert!(usize::from(term) <= MAX_TERMS, "the bounds are too large for the model");
            for rank in (0..bounds.voters).filter(|rank| quorum >> rank & 1 == 1) {
                let seat = &mut state.members[rank].seats[epoch];
                seat.term = term;
                newest = newest.into_iter().chain([seat.log]).max_by_key(|log| log.position());
            }
            let log = newest.unwrap_or_default();
            state.epochs[epoch].reigns[usize::from(term - 1)] = Log { terms: log.terms.with(term), ..log };
            state.elections += 1;
        }
        Step::Conclude(verdict) => {
            let epoch = &mut state.epochs[usize::from(state.charters - 1)];
            epoch.decided = real::extended(epoch.decided, verdict);
            state.proposals += 1;
        }
        Step::Accept(link, entries) => accept(state, bounds, link, entries),
        Step::Propose(link, verdict) => {
            let old = reign(state, link);
            let log = Log { terms: old.terms.with(link.term), ledger: real::extended(old.ledger, verdict) };
            let round = log.ledger.len();
            let is_unanimous = missing_votes(state, bounds, link.epoch, round) == 0;
            let epoch = &mut state.epochs[link.epoch];
            epoch.reigns[usize::from(link.term - 1)] = log;
            match verdict {
                Verdict::Commit(_) if !is_unanimous => epoch.unvoted |= bit(round),
                Verdict::Disk => epoch.refused |= bit(round),
                _ => {}
            }
            state.proposals += 1;
            accept(state, bounds, link, log.terms.len());
        }
    }
}

fn accept(state: &mut State, bounds: &Bounds, link: Link, entries: u8) {
    let (log, term) = (reign(state, link).first(entries), usize::from(link.term - 1));
    let member = &mut state.members[link.rank];
    let seat = &mut member.seats[link.epoch];
    (seat.term, seat.log, seat.acked[term]) = (link.term, log, entries);
    // The seat may be an older incarnation's, whose disk nobody will read.
    if member.serving && member.memory.epoch == Some(link.epoch as u8) {
        (member.memory.position, member.memory.tail) = (log.position(), log.ledger);
        if link.saves {
            state.save(bounds, link.rank);
        }
    }
    // Raft counts acknowledgements only for entries of the leader's own term.
    let voters = &state.members[..bounds.voters];
    let acks = |index: u8| voters.iter().filter(|it| it.seats[link.epoch].acked[term] >= index).count();
    let is_decided = |&index: &u8| log.terms.at(index) == link.term && acks(index) >= bounds.majority();
    let Some(index) = (1..=entries).rev().find(is_decided) else { return };
    let (ledger, decided) = (log.first(index).ledger, &mut state.epochs[link.epoch].decided);
    if ledger.starts_with(*decided) {
        *decided = ledger;
    }
    state.forked |= !decided.starts_with(ledger);
}
