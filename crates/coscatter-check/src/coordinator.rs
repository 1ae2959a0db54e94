//! One epoch's votes and its majority log.
//!
//! There are no messages. Instead a leader's log, a yes, an acknowledgement and the right to vote in an
//! election all outlive their process, which covers any delay. Only a live voter index can take in an entry.

use crate::bounds::{Bounds, Failing, Flaw};
use crate::digits::{Digits, Log, Verdict};
use crate::state::{MAX_TERMS, Member, Memory, Stage, State, Unsaved};
use crate::{handover, real};

/// The voter that takes in entries, and the leader that they come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Link {
    rank: usize,
    pub epoch: usize,
    term: u8,
    /// Otherwise it acknowledges them although its save has failed.
    pub saves: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// A rank stores its block, and votes for the round after the last that it has heard, if that is saved.
    ///
    /// A real rank stores its block once, and then saves what it has heard since. Here a second label stands for that.
    Vote { rank: usize },
    /// A rank hears of a new round, or that more of the same are saved.
    Hear { rank: usize, round: u8 },
    /// A save that was under way, or had failed, succeeds.
    Save { rank: usize },
    /// The voters with a bit in `quorum` elect the one with the newest log.
    Elect { epoch: usize, quorum: u8 },
    /// A voter takes in the first so many entries of a leader's log.
    Accept(Link, u8),
    /// A leader adds an outcome, and the first voter takes it in. Before that it has no effect.
    Propose(Link, Verdict),
    /// The last epoch decides a round. No recovery follows, so it does not matter how.
    Conclude(Verdict),
}

pub(crate) fn steps(state: &State, bounds: &Bounds, offer: &mut impl FnMut(Step)) {
    if state.is_final(bounds) && state.stage == Stage::Serve && state.proposals < bounds.proposals {
        offer(Step::Conclude(Verdict::Timeout));
        offer(Step::Conclude(Verdict::Commit(state.epoch_configs - 1)));
    }
    for (rank, member) in state.members[..bounds.ranks].iter().enumerate() {
        let process = &member.process;
        if process.unsaved != Unsaved::default() {
            offer(Step::Save { rank });
        }
        let Some(epoch) = process.served() else { continue };
        let (next, decided) = (process.memory.heard.len() + 1, state.epochs[epoch].decided);
        if member.voter_indexs[epoch].yes & bit(next) == 0 {
            offer(Step::Vote { rank });
        }
        let Memory { heard, heard_unsaved, .. } = process.memory;
        if heard_unsaved > 0 && unsaved(state, bounds, epoch, heard) < heard_unsaved {
            offer(Step::Hear { rank, round: heard.len() });
        }
        // To hear of a pending config that it has promised is to inherit.
        let inherits = decided
            .successor()
            .is_some_and(|pending_config| process.pending_configs >> pending_config & 1 == 1);
        (next..=decided.len() - u8::from(inherits)).for_each(|round| offer(Step::Hear { rank, round }));
    }
    for epoch in (0..state.epochs().len()).filter(|&epoch| state.epochs[epoch].started) {
        let live = (0..bounds.voters).filter(|&rank| state.members[rank].voter_indexs[epoch].live);
        // Nobody else can tell when older incarnations act, so they may as well act last.
        if !state.is_heeded(epoch) && !state.is_final(bounds) {
            continue;
        }
        if state.elections < bounds.elections && live.clone().next().is_some() {
            let quorums =
                (0..1 << bounds.voters).filter(|it: &u8| it.count_ones() as usize == bounds.majority());
            quorums.for_each(|quorum| offer(Step::Elect { epoch, quorum }));
        }
        for rank in live {
            for term in state.members[rank].voter_indexs[epoch].term.max(1)..=last_term(state, epoch) {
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
    state.members[..bounds.ranks]
        .iter()
        .filter(|member| member.voter_indexs[epoch].yes & bit(round) == 0)
        .count()
}

/// Whether the voter can fail to save a log that ends with `tail`, and acknowledge it all the same.
fn may_skip_save(state: &State, bounds: &Bounds, link: Link, tail: Digits) -> bool {
    // Nobody will read the disk of an older incarnation, nor any disk after the last restart.
    if state.members[link.rank].process.served() != Some(link.epoch) || state.restarts == bounds.restarts {
        return false;
    }
    let can_fail = match bounds.failing {
        Failing::Never => false,
        Failing::AsBad => state.may_go_bad(bounds, link.rank),
        Failing::All => true,
    };
    // A voter may know less to be decided, and then saves more.
    let decided = state.epochs[link.epoch].decided.first(tail.len());
    match bounds.flaw {
        Some(Flaw::EarlyAck) => true,
        Some(Flaw::UnsavedGather) => {
            let own = state.members[link.rank].process.memory.tail;
            let is_gathered = |round| {
                bounds.is_gather(round) && matches!(Verdict::of(tail.at(round)), Some(Verdict::Commit(_)))
            };
            tail.len() > own.len() && tail.starts_with(own) && (own.len() + 1..=tail.len()).all(is_gathered)
        }
        Some(Flaw::UnsavedTimeout) if tail.last() == Verdict::Timeout.digit() => {
            can_fail && real::is_forgettable(bounds, decided, tail.first(tail.len() - 1))
        }
        _ => can_fail && real::is_forgettable(bounds, decided, tail),
    }
}

/// How many of the last rounds of `heard` most voters have not saved.
///
/// A real leader may know of fewer saves. Then a recovery only stops less often.
fn unsaved(state: &State, bounds: &Bounds, epoch: usize, heard: Digits) -> u8 {
    if bounds.failing == Failing::Never || bounds.has(Flaw::SaidSaved) {
        return 0;
    }
    let disks = || state.members[..bounds.voters].iter().map(|member| member.voter_indexs[epoch].saved);
    let is_unsaved =
        |&round: &u8| disks().filter(|it| it.starts_with(heard.first(round))).count() < bounds.majority();
    (state.epochs[epoch].inherited + 1..=heard.len()).filter(is_unsaved).count() as u8
}

fn replication(state: &State, bounds: &Bounds, link: Link, offer: &mut impl FnMut(Step)) {
    let (leaders, own) = (reign(state, link), state.members[link.rank].voter_indexs[link.epoch].log);
    let unsaved = |tail| may_skip_save(state, bounds, link, tail).then_some(Link { saves: false, ..link });
    let links = |tail| [link].into_iter().chain(unsaved(tail));
    for entries in 1..=leaders.terms.len() {
        let log = leaders.first(entries);
        if !own.terms.starts_with(log.terms) {
            links(log.commit_state).for_each(|link| offer(Step::Accept(link, entries)));
        }
    }
    let pending_configs =
        (0..state.epoch_configs).filter(|&at| state.epochs[usize::from(at)].from == Some(link.epoch as u8));
    for verdict in outcomes(state, bounds, link).chain(pending_configs.map(Verdict::HandOver)) {
        links(leaders.commit_state.with(verdict.digit()))
            .for_each(|link| offer(Step::Propose(link, verdict)));
    }
}

/// What a leader can be asked to record for its next round.
fn outcomes(state: &State, bounds: &Bounds, link: Link) -> impl Iterator<Item = Verdict> {
    let (leaders, epoch) = (reign(state, link), &state.epochs[link.epoch]);
    let round = leaders.commit_state.len() + 1;
    // Only a rank that has heard of one round says anything about the next.
    let is_open = state.proposals < bounds.proposals && round <= epoch.decided.len() + 1;
    let missing = missing_votes(state, bounds, link.epoch, round);
    let is_refused = epoch.refused & bit(round) != 0;
    let awaits_save = || {
        let is_saved = epoch.saved >= leaders.position() || bounds.has(Flaw::TwoUnsaved);
        !is_saved && real::needs_saved_tail(bounds, leaders.commit_state, Verdict::Disk)
    };
    let verdicts = [
        (Verdict::Timeout, true),
        (Verdict::Disk, bounds.failing != Failing::Never && missing > 0 && !awaits_save()),
        (Verdict::Commit(link.epoch as u8), missing <= bounds.has(Flaw::MissingVote).into() && !is_refused),
    ];
    verdicts.into_iter().filter(move |(_, is_possible)| is_open && *is_possible).map(|(verdict, _)| verdict)
}

pub(crate) fn take(state: &mut State, bounds: &Bounds, step: Step) {
    match step {
        Step::Vote { rank } => {
            let Member { process, voter_indexs, disk, .. } = &mut state.members[rank];
            let (epoch, round) = (process.served().unwrap_or(0), process.memory.heard.len() + 1);
            if real::may_vote_yes(bounds, process.memory) {
                voter_indexs[epoch].yes |= bit(round);
                process.last_yes = Some(round);
            }
            let first = state.epochs[epoch].first_commit_state();
            let tail = if bounds.has(Flaw::ThinLabel) { Digits::default() } else { first };
            let label = Memory { position: (0, 0), tail, ..process.memory };
            if !bounds.is_gather(round) {
                disk.label = Some(label).filter(|_| !bounds.bare);
            }
        }
        Step::Hear { rank, round } => {
            let epoch = state.members[rank].process.served().unwrap_or(0);
            let heard = state.epochs[epoch].decided.first(round);
            let (unsaved, member) = (unsaved(state, bounds, epoch, heard), &mut state.members[rank]);
            (member.process.memory.heard, member.process.memory.heard_unsaved) = (heard, unsaved);
            if heard.successor().is_some() {
                member.leave();
            }
            real::give(state, bounds, rank);
        }
        Step::Save { rank } => state.save(bounds, rank),
        Step::Elect { epoch, quorum } => {
            let (term, mut newest) = (last_term(state, epoch) + 1, None::<Log>);
            assert!(usize::from(term) <= MAX_TERMS, "the bounds are too large for the model");
            for rank in (0..bounds.voters).filter(|rank| quorum >> rank & 1 == 1) {
                let voter_index = &mut state.members[rank].voter_indexs[epoch];
                voter_index.term = term;
                newest = newest.into_iter().chain([voter_index.log]).max_by_key(|log| log.position());
            }
            let log = newest.unwrap_or_default();
            state.epochs[epoch].reigns[usize::from(term - 1)] = Log { terms: log.terms.with(term), ..log };
            state.elections += 1;
        }
        Step::Conclude(verdict) => {
            let (at, decided) = (state.last_epoch(), state.epochs[state.last_epoch()].decided);
            state.epochs[at].decided =
                real::extended(state, bounds, decided, verdict).expect("it has no heir");
            state.proposals += 1;
        }
        Step::Accept(link, entries) => accept(state, bounds, link, entries),
        Step::Propose(link, verdict) => propose(state, bounds, link, verdict),
    }
}

fn propose(state: &mut State, bounds: &Bounds, link: Link, verdict: Verdict) {
    let old = reign(state, link);
    let Some(commit_state) = real::extended(state, bounds, old.commit_state, verdict) else { return };
    let (log, round) = (Log { terms: old.terms.with(link.term), commit_state }, commit_state.len());
    let is_unanimous = missing_votes(state, bounds, link.epoch, round) == 0;
    let epoch = &mut state.epochs[link.epoch];
    epoch.reigns[usize::from(link.term - 1)] = log;
    match verdict {
        Verdict::Commit(_) if !is_unanimous => epoch.unvoted |= bit(round),
        Verdict::Disk => epoch.refused |= bit(round),
        _ => {}
    }
    state.proposals += u8::from(commit_state.successor().is_none());
    accept(state, bounds, link, log.terms.len());
}

fn accept(state: &mut State, bounds: &Bounds, link: Link, entries: u8) {
    let (log, term) = (reign(state, link).first(entries), usize::from(link.term - 1));
    let member = &mut state.members[link.rank];
    let voter_index = &mut member.voter_indexs[link.epoch];
    (voter_index.term, voter_index.log, voter_index.acked[term]) = (link.term, log, entries);
    // The voter index may be an older incarnation's, whose disk nobody will read.
    if member.process.served() == Some(link.epoch) {
        let process = &mut member.process;
        (process.memory.position, process.memory.tail) = (log.position(), log.commit_state);
        process.unsaved.entries = true;
        if link.saves {
            state.save(bounds, link.rank);
        }
    } else {
        state.note_saved(bounds, link.rank, link.epoch, log.position(), log.commit_state);
    }
    // Raft counts acknowledgements only for entries of the leader's own term.
    let voters = &state.members[..bounds.voters];
    let acks =
        |index: u8| voters.iter().filter(|it| it.voter_indexs[link.epoch].acked[term] >= index).count();
    let is_decided = |&index: &u8| log.terms.at(index) == link.term && acks(index) >= bounds.majority();
    let Some(index) = (1..=entries).rev().find(is_decided) else { return };
    let (commit_state, decided) = (log.first(index).commit_state, &mut state.epochs[link.epoch].decided);
    if decided.starts_with(commit_state) {
        return;
    }
    state.forked |= !commit_state.starts_with(*decided);
    if !state.forked {
        *decided = commit_state;
        handover::start_pending_config(state, bounds, link.epoch);
    }
}
