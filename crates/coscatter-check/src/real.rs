//! Calls the production code: unpacks the model's small values for it, and packs its answers.

use crate::bounds::{Bounds, Flaw};
use crate::digits::{Digits, Verdict};
use crate::state::{self, Disk, EVERY_TERM, Memory, Stage, State};
use coscatter_base::{
    CommitState, Durability, EpochId, Fault, HostName, Incarnation, JobConfig, MemberInfo, Op, Outcome,
    Policy, Rank, Record, Round, Spec, Stop, Type,
};
use coscatter_control::history::state::{
    self as history, Ancestor, CommitId, Epoch, EpochConfig, Handover, RecoveryState, Tail,
};

/// More than a run can commit.
const KEEP: u32 = 8;
const SPEC: Spec = Spec {
    op: Op::Sum,
    ty: Type::F64,
    tag: 0,
    fill: 0,
    cells: 1,
    components: 1,
    layout: 0,
    is_unstored: false,
    purpose: None,
};

/// Ids are random, and break ties between equal numbers. The worst luck is that the older epoch wins.
fn id(epoch: u8) -> EpochId {
    EpochId((!epoch).into())
}

fn store_id(rank: usize, nth: u8) -> u64 {
    (rank as u64) << 8 | u64::from(nth)
}

fn place(id: EpochId) -> u8 {
    !(id.0 as u8)
}

fn outcome(bounds: &Bounds, round: Round, verdict: Verdict) -> Outcome {
    Outcome::Failed(match verdict {
        Verdict::Commit(epoch) if bounds.is_gather(round.0 as u8) => return Outcome::Gathered(id(epoch)),
        Verdict::Commit(epoch) => {
            return Outcome::Committed(Record { round, epoch: id(epoch), spec: SPEC, ranks: 1 });
        }
        Verdict::Timeout => Fault::Unreachable { rank: Rank(0) },
        Verdict::Disk => Fault::Disk { rank: Rank(0), error: String::new() },
        Verdict::Restarted | Verdict::HandOver(_) => Fault::Restarted { ranks: Vec::new() },
        Verdict::HistoryLost => Fault::HistoryLost { ranks: Vec::new() },
    })
}

fn unpack(bounds: &Bounds, digits: Digits) -> CommitState {
    let mut commit_state = CommitState::default();
    for verdict in digits.iter().filter_map(Verdict::of) {
        match (verdict, outcome(bounds, commit_state.decided().next(), verdict)) {
            (Verdict::HandOver(pending_config), Outcome::Failed(fault)) => {
                commit_state = commit_state.ended(id(pending_config), &fault)
            }
            (_, outcome) => commit_state.push(outcome, KEEP),
        }
    }
    commit_state
}

fn pack(commit_state: &CommitState) -> Digits {
    let pending_config =
        |round| commit_state.successor().filter(|_| Round(round) == commit_state.decided()).map(place);
    let verdict = |round| match commit_state.outcome(Round(round)) {
        Some(Outcome::Committed(record)) => Verdict::Commit(place(record.epoch)),
        Some(Outcome::Gathered(epoch)) => Verdict::Commit(place(epoch)),
        Some(Outcome::Failed(Fault::Unreachable { .. })) => Verdict::Timeout,
        Some(Outcome::Failed(Fault::Disk { .. })) => Verdict::Disk,
        Some(Outcome::Failed(Fault::Restarted { .. })) => {
            pending_config(round).map_or(Verdict::Restarted, Verdict::HandOver)
        }
        Some(Outcome::Failed(Fault::HistoryLost { .. })) => Verdict::HistoryLost,
        other => panic!("round {round} has an outcome that nobody proposed: {other:?}"),
    };
    (1..=commit_state.decided().0)
        .fold(Digits::default(), |digits, round| digits.with(verdict(round).digit()))
}

fn epoch(state: &State, bounds: &Bounds, at: u8) -> Epoch {
    let voter =
        |rank: usize| (Rank(rank as u32), store_id(rank, state.members[rank].stores[usize::from(at)]));
    let (epoch, voters) = (&state.epochs[usize::from(at)], (0..bounds.voters).map(voter).collect());
    let (mut first, mut recorded) = (Digits::default(), None);
    let ancestor = |child: &state::Epoch| {
        // A pending config that was adopted before it was named has no commit state of its own.
        if child.inherited > 0 {
            first = child.first_commit_state();
        }
        let is_commit = |&round: &u8| matches!(Verdict::of(first.at(round)), Some(Verdict::Commit(_)));
        let last_commit = Round((1..=first.len()).rfind(is_commit).unwrap_or(0).into());
        let term = match std::mem::replace(&mut recorded, child.terms.1).unwrap_or(child.terms.0) {
            term if term == EVERY_TERM || bounds.has(Flaw::AnyTerm) => Ancestor::EVERY_TERM,
            term => u64::from(term) + u64::from(bounds.has(Flaw::SameTerm)),
        };
        Some(Ancestor { id: id(child.parent?), last_commit, term })
    };
    let line = std::iter::successors(Some(epoch), |child| Some(&state.epochs[usize::from(child.parent?)]));
    Epoch {
        ancestors: line.filter_map(ancestor).collect(),
        joint: Vec::new(),
        history: id(epoch.history),
        number: epoch.number.into(),
        id: id(at),
        size: bounds.ranks as u32,
        voters,
    }
}

fn heard(bounds: &Bounds, it: Memory) -> CommitState {
    unpack(bounds, it.heard).saved_until(Round((it.heard.len() - it.heard_unsaved).into()))
}

fn memory(state: &State, bounds: &Bounds, it: Memory) -> history::Memory {
    history::Memory {
        promised: it.promised.into(),
        epoch: it.epoch.map(|at| epoch(state, bounds, at)),
        tail: Tail {
            position: (it.position.0.into(), it.position.1.into()),
            commit_state: unpack(bounds, it.tail),
        },
        heard: heard(bounds, it),
        given: it.given.map(|(round, at)| CommitId {
            round: Round(round.into()),
            epoch: id(at),
            history: id(state.epochs[usize::from(at)].history),
        }),
    }
}

fn pack_memory(it: &history::Memory) -> Memory {
    Memory {
        promised: it.promised as u8,
        epoch: it.epoch.as_ref().map(|epoch| place(epoch.id)),
        position: (it.tail.position.0 as u8, it.tail.position.1 as u8),
        tail: pack(&it.tail.commit_state),
        heard: pack(&it.heard),
        heard_unsaved: (it.heard.decided().0 - it.heard.saved().0) as u8,
        given: it.given.map(|commit| (commit.round.0 as u8, place(commit.epoch))),
    }
}

fn way_to(state: &State, bounds: &Bounds, pending_config: u8) -> Handover {
    let from = id(state.epochs[usize::from(pending_config)].from.expect("it is an heir"));
    Handover { from, to: epoch(state, bounds, pending_config), fresh: Vec::new(), extra_replicas: Vec::new() }
}

/// The commit state that a leader puts in its next entry, unless its log has ended.
pub(crate) fn extended(
    state: &State,
    bounds: &Bounds,
    commit_state: Digits,
    verdict: Verdict,
) -> Option<Digits> {
    let (round, commit_state) = (Round(u64::from(commit_state.len()) + 1), unpack(bounds, commit_state));
    let extended = match verdict {
        Verdict::HandOver(pending_config) => way_to(state, bounds, pending_config).last_entry(&commit_state),
        _ => history::extended(&commit_state, round, &outcome(bounds, round, verdict), KEEP),
    };
    extended.as_ref().map(pack)
}

pub(crate) fn is_forgettable(bounds: &Bounds, decided: Digits, tail: Digits) -> bool {
    history::is_forgettable(&unpack(bounds, decided), &unpack(bounds, tail))
}

pub(crate) fn may_vote_yes(bounds: &Bounds, it: Memory) -> bool {
    history::may_vote_yes(&heard(bounds, it))
}

pub(crate) fn needs_saved_tail(bounds: &Bounds, tail: Digits, verdict: Verdict) -> bool {
    history::needs_saved_tail(
        &unpack(bounds, tail),
        &outcome(bounds, Round(u64::from(tail.len()) + 1), verdict),
    )
}

/// The first commit state of `pending_config`, if `decided` names it.
pub(crate) fn inheritance(
    state: &State,
    bounds: &Bounds,
    pending_config: u8,
    decided: Digits,
) -> Option<Digits> {
    way_to(state, bounds, pending_config)
        .epoch_config(&unpack(bounds, decided))
        .map(|epoch_config| pack(&epoch_config.commit_state))
}

/// What a process remembers once it has taken in the epoch config of epoch `at`.
pub(crate) fn install(state: &State, bounds: &Bounds, own: Memory, at: u8) -> Memory {
    let (mut own, commit_state) =
        (memory(state, bounds, own), unpack(bounds, state.epochs[usize::from(at)].first_commit_state()));
    own.install(&EpochConfig { epoch: epoch(state, bounds, at), commit_state, extra_replicas: Vec::new() });
    pack_memory(&own)
}

/// What a process remembers when it starts on `disk`.
pub(crate) fn boot(state: &State, bounds: &Bounds, disk: &Disk) -> Memory {
    let saved = (disk.saved != Memory::default()).then(|| memory(state, bounds, disk.saved));
    let labels = Vec::from_iter(disk.label.map(|label| memory(state, bounds, label)));
    // A label that is given apart is left out, as if its block had been removed.
    pack_memory(&history::Memory::recall(saved, labels).0)
}

/// A rank's caller may be told all that the rank has heard.
///
/// A real rank saves a new commit first. Here that save comes with a later one or never, as on a disk that fails.
pub(crate) fn give(state: &mut State, bounds: &Bounds, rank: usize) {
    let mut own = memory(state, bounds, state.members[rank].process.memory);
    own.give();
    state.members[rank].process.memory = pack_memory(&own);
}

fn recovery_state(state: &State, bounds: &Bounds, first: usize) -> RecoveryState {
    let of_rank = |rank: usize| {
        let process = &state.members[rank].process;
        let mut own = process.memory;
        if bounds.has(Flaw::NoTail) {
            (own.position, own.tail) = ((0, own.heard.len()), own.heard);
        }
        let is_careless = bounds.has(Flaw::CarelessWitness);
        let last_yes = process.last_yes.map(|round| Round(if is_careless { 0 } else { round.into() }));
        let as_voter = |epoch: usize| (rank < bounds.voters).then(|| id(epoch as u8));
        let has_begun = |at: &u8| last_yes.is_some() && state.epochs[usize::from(*at)].started;
        let begun = own.epoch.filter(has_begun).map(|at| epoch(state, bounds, at));
        // The quorums of successors are left to `resize`.
        let memory = memory(state, bounds, own);
        let named = memory.tail.commit_state.successor().or(memory.heard.successor());
        let successor = named.zip(memory.epoch.as_ref().map(Epoch::quorum));
        RecoveryState::of(Rank(rank as u32), memory, last_yes, false, &[])
            .expecting(successor.as_slice())
            .running(begun.as_ref(), None)
            .serving(process.served().and_then(as_voter))
            .awaiting(process.pending_configs().filter_map(as_voter))
    };
    let mut all = of_rank(first);
    (1..bounds.ranks).for_each(|after| all.merge(of_rank((first + after) % bounds.ranks)));
    all
}

pub(crate) fn next_number(state: &State, bounds: &Bounds) -> u8 {
    recovery_state(state, bounds, 0).next_number() as u8
}

/// Whether a running process has missed the chosen epoch, and so stops when it is asked to promise.
pub(crate) fn has_superseded_process(state: &State, bounds: &Bounds) -> bool {
    let running = state.members.iter().map(|it| &it.process).filter(|it| it.last_yes.is_some());
    let has_missed = |last| running.clone().any(|it| memory(state, bounds, it.memory).has_missed(last));
    recovery_state(state, bounds, 0).last_epoch().is_some_and(has_missed)
}

/// The number to promise and the epoch to ask, if the membership check shows that one can hand over.
pub(crate) fn handover(state: &State, bounds: &Bounds, has_entry: bool) -> Option<(u8, u8)> {
    let recovery_state = recovery_state(state, bounds, 0);
    let next = Epoch { number: recovery_state.next_number(), ..epoch(state, bounds, 0) };
    let named = recovery_state.last_epoch().map(|last| last.id).filter(|_| has_entry);
    let next = Some(next).filter(|_| recovery_state.outsiders().is_none())?;
    recovery_state.handover(next, named).map(|handover| (handover.to.number as u8, place(handover.from)))
}

/// Whether the voters with bad disks are most, or the half without the last. They could go on by themselves.
fn has_lost_a_quorum(state: &State, bounds: &Bounds) -> bool {
    let odd = &state.members[..(bounds.voters - 1) | 1];
    odd.iter().filter(|it| it.counts_as_bad(bounds)).count() > odd.len() / 2
}

/// What `adopt` gives if an operator declares lost whichever stores it asks for, where that `is_needed`.
fn declared(
    all: &RecoveryState,
    is_needed: bool,
    adopt: impl Fn(&RecoveryState) -> Result<EpochConfig, Stop>,
) -> Result<EpochConfig, Stop> {
    match adopt(all) {
        Err(Stop::StoresMissing { stores, .. }) if is_needed => adopt(&all.clone().declaring(Some(stores))),
        adopted => adopted,
    }
}

/// The epoch after the last epoch config, which has been drafted, or how the job stops.
///
/// Only one start is under way at a time here, so the loss of a quorum is declared. Any other stop for stores is a finding.
/// `resize` has rival starts.
pub(crate) fn adopt(state: &State, bounds: &Bounds, first: usize) -> Result<state::Epoch, Stage> {
    let durability = if bounds.bare { Durability::Bare } else { Durability::Stored };
    let job_config = JobConfig {
        size: bounds.ranks as u32,
        budget_bytes: 0,
        durability,
        keep: KEEP,
        policy: Policy::Direct,
    };
    let member_info =
        |rank: usize| member_info(rank, store_id(rank, state.members[rank].disk.store), job_config);
    let member_infos: Vec<MemberInfo> = (0..bounds.ranks).map(member_info).collect();
    let next = epoch(state, bounds, state.epoch_configs);
    let recovery_state = recovery_state(state, bounds, first);
    let EpochConfig { epoch, commit_state, .. } =
        match declared(&recovery_state, has_lost_a_quorum(state, bounds), |all| {
            all.adopt(&job_config, &member_infos, next.clone(), bounds.has(Flaw::Trusting))
        }) {
            Ok(epoch_config) => epoch_config,
            Err(Stop::Disputed { .. }) => return Err(Stage::Disputed),
            Err(_) => return Err(Stage::Stopped),
        };
    let (parent, chosen) =
        (epoch.ancestors.first().map(|it| it.id), recovery_state.last_epoch().map(|it| it.id));
    let term = |nth: usize| epoch.ancestors.get(nth).map(|it| u8::try_from(it.term).unwrap_or(EVERY_TERM));
    let mut adopted = state::Epoch {
        history: place(epoch.history),
        number: epoch.number as u8,
        parent: parent.map(place),
        terms: (term(0).unwrap_or(0), term(1).filter(|_| parent != chosen)),
        ..state::Epoch::default()
    };
    adopted.begin_with(pack(&commit_state));
    Ok(adopted)
}

pub(crate) fn member_info(rank: usize, store: u64, job_config: JobConfig) -> MemberInfo {
    MemberInfo {
        rank: Rank(rank as u32),
        incarnation: Incarnation(0),
        address: ([127, 0, 0, 1], 0).into(),
        host: HostName { name: String::new(), machine: 0, domain: None },
        networks: Vec::new(),
        store,
        job_config,
    }
}
