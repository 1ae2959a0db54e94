//! One voter's share of the outcome log: the `raft` crate, driven by our clock, channels and disk.
//!
//! A voter lives for one epoch and never comes back, so its term and vote need no disk. Only the end
//! of its log is saved, before it is acknowledged, for the next recovery to read. The one exception is a
//! round that a rank has vetoed, which must be reported even if the voters' disks are the ones that fail.

use super::saves::Saves;
use super::wire::RaftMessage;
use crate::history::state::{Handover, Tail, extended, is_forgettable, needs_saved_tail};
use coscatter_base::codec::{decode, encode};
use coscatter_base::{CommitState, Durability, JobConfig, Malformed, Outcome, Rank, Round, Time};
use raft::eraftpb::{Entry, Message, MessageType, Snapshot};
use raft::storage::MemStorage;
use raft::{Config, GetEntriesContext, RaftState, RawNode, SnapshotStatus, StateRole, Storage};
use std::collections::VecDeque;
use std::time::Duration;

const TICK: Duration = Duration::from_millis(50);
const HEARTBEAT_TICKS: usize = 4;
const ELECTION_TICKS: usize = 14;
/// Entries kept behind the last decided one, for a voter that lags a little.
const BACKLOG: u64 = 16;
/// Messages held back for the disk. Raft repeats what it needs, so the oldest can go.
const MAX_HELD: usize = 64;
/// Saves that must fail in a row before anything is acknowledged unsaved. Sound disks should get there first.
const PATIENCE: u32 = 2;

/// What a voter must do.
pub enum Output {
    Send(Rank, RaftMessage),
    /// Ask the leader to record this.
    Forward(Rank, Round, Outcome),
    /// Save this, and call [`Log::saved`].
    Save(Tail),
    Decided(CommitState),
}

/// Raft's own memory store, with the decided commit state as its snapshot.
struct Store {
    entries: MemStorage,
    decided: Tail,
}

impl Storage for Store {
    fn initial_state(&self) -> raft::Result<RaftState> {
        self.entries.initial_state()
    }
    fn entries(
        &self,
        low: u64,
        high: u64,
        most: impl Into<Option<u64>>,
        why: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        self.entries.entries(low, high, most, why)
    }
    fn term(&self, index: u64) -> raft::Result<u64> {
        self.entries.term(index)
    }
    fn first_index(&self) -> raft::Result<u64> {
        self.entries.first_index()
    }
    fn last_index(&self) -> raft::Result<u64> {
        self.entries.last_index()
    }
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot =
            Snapshot { data: encode(&self.decided.commit_state).into(), ..Snapshot::default() };
        let about = snapshot.mut_metadata();
        (about.term, about.index) = self.decided.position;
        Ok(snapshot)
    }
}

pub(crate) struct Log {
    raft: RawNode<Store>,
    voters: Vec<Rank>,
    terms: JobConfig,
    tick_at: Time,
    /// An outcome that we want recorded, and the leader and term that it was last given to.
    pending: Option<(Round, Outcome)>,
    given_to: (u64, u64),
    /// The term in which this voter, as the leader, has appended a close.
    pub close_term: Option<u64>,
    /// How the log is to end, should this voter lead it.
    handover: Option<Handover>,
    /// Messages that may go once all up to their `Ready` is saved.
    held: VecDeque<(u64, Vec<Message>)>,
    unsaved: bool,
    /// The `Ready` that the disk is saving, and the position and the round of its last entry.
    saving: Option<(u64, (u64, u64), Round)>,
    saves: Saves,
    failed_saves: u32,
    retry_at: Time,
    out: VecDeque<Output>,
}

impl Log {
    /// The log of `me`, if it is one of `voters`.
    pub fn new(
        me: Rank,
        voters: &[Rank],
        terms: JobConfig,
        commit_state: CommitState,
        now: Time,
    ) -> Option<Log> {
        let voter_index = voters.iter().position(|&voter| voter == me)?;
        // Timeouts are staggered instead of random, so that a seed replays the same elections.
        let election = ELECTION_TICKS + 1 + 3 * voter_index;
        let config = Config {
            id: voter_index as u64 + 1,
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: ELECTION_TICKS,
            min_election_tick: election,
            max_election_tick: election + 1,
            max_size_per_msg: 256 << 10,
            pre_vote: true,
            check_quorum: true,
            // The tree carries outcomes, so followers don't need a message of their own for each.
            skip_bcast_commit: true,
            ..Config::default()
        };
        let entries =
            MemStorage::new_with_conf_state(((1..=voters.len() as u64).collect::<Vec<_>>(), vec![]));
        let saves = Saves::new(voter_index, voters.len(), commit_state.decided());
        let store = Store { entries, decided: Tail { position: (0, 0), commit_state } };
        let mut raft = RawNode::new(&config, store, &slog::Logger::root(slog::Discard, slog::o!())).ok()?;
        if voter_index == 0 {
            raft.campaign().ok()?;
        }
        Some(Log {
            raft,
            voters: voters.to_vec(),
            terms,
            tick_at: now + TICK,
            pending: None,
            given_to: (0, 0),
            close_term: None,
            handover: None,
            held: VecDeque::new(),
            unsaved: false,
            saving: None,
            saves,
            failed_saves: 0,
            retry_at: now,
            out: VecDeque::new(),
        })
    }

    fn voter(&self, id: u64) -> Option<Rank> {
        self.voters.get(usize::try_from(id).ok()?.checked_sub(1)?).copied()
    }

    pub fn leader(&self) -> Option<Rank> {
        self.voter(self.raft.raft.leader_id)
    }

    /// The log as it stands up to `index`, which is not before the last decided entry.
    fn up_to(&self, index: u64) -> Tail {
        let (log, decided) = (&self.raft.raft.raft_log, &self.raft.store().decided);
        let entries = log.slice(decided.position.1 + 1, index + 1, None, GetEntriesContext::empty(false));
        let last = entries.unwrap_or_default().into_iter().rev().find_map(|entry| decode(&entry.data).ok());
        Tail {
            position: (log.term(index).unwrap_or(0), index),
            commit_state: last.unwrap_or_else(|| decided.commit_state.clone()),
        }
    }

    pub fn tail(&self) -> Tail {
        self.up_to(self.raft.raft.raft_log.last_index())
    }

    /// Asks for `outcome` to be recorded, unless another record for `round` gets there first.
    pub fn propose(&mut self, round: Round, outcome: Outcome) {
        if self.pending.as_ref().is_none_or(|(pending, _)| *pending < round) {
            (self.pending, self.given_to) = (Some((round, outcome)), (0, 0));
        }
    }

    pub fn hand_over(&mut self, handover: &Handover) {
        if self.handover.as_ref().is_none_or(|known| known.to.id != handover.to.id) {
            self.handover = Some(handover.clone());
        }
    }

    pub fn handle(&mut self, from: Rank, message: RaftMessage) -> Result<(), Malformed> {
        let voter_index =
            self.voters.iter().position(|&voter| voter == from).ok_or(Malformed("not from a voter"))?;
        message.payloads().try_for_each(|data| decode::<CommitState>(data).map(drop))?;
        let log = &self.raft.raft.raft_log;
        let committed = (log.term(log.committed).unwrap_or(0), log.committed);
        if !message.is_possible(self.raft.raft.term, committed, log.last_index()) {
            return Err(Malformed("a log message that no voter would send"));
        }
        self.saves.hear(voter_index, message.saves);
        let message = message.unpack(voter_index as u64 + 1, self.raft.raft.id, self.voters.len() as u64)?;
        if self.is_unasked_vote(&message) {
            return Err(Malformed("a vote that was not asked for yet"));
        }
        self.raft.step(message).map_err(|_| Malformed("a log message that raft refuses"))?;
        // A snapshot must be taken in before anything looks at the log.
        self.take_ready();
        Ok(())
    }

    /// A candidate asks for votes only once its log is saved, and raft panics if it wins before that.
    fn is_unasked_vote(&self, message: &Message) -> bool {
        let raft = &self.raft.raft;
        message.msg_type == MessageType::MsgRequestVoteResponse
            && (raft.state, raft.term) == (StateRole::Candidate, message.term)
            && raft.raft_log.persisted < raft.raft_log.last_index()
    }

    pub fn tick(&mut self, now: Time) {
        if now >= self.tick_at {
            self.tick_at = now + TICK;
            self.raft.tick();
            // A forwarded proposal may have been skipped.
            self.given_to = (0, 0);
        }
        self.take_ready();
        self.give_pending();
        self.end();
        self.take_ready();
        self.note_decided();
        self.release_and_save(now);
        self.note_decided();
        if self.leads() {
            self.saves.count(self.raft.raft.term, self.raft.store().decided.commit_state.decided());
        }
    }

    /// The last decided round that most voters are known to have saved.
    pub fn saved_by_most(&self) -> Round {
        self.saves.report.by_most
    }

    /// The next thing to do after a tick. Saves are filled in last, so that no decision travels ahead of its count.
    pub fn poll(&mut self) -> Option<Output> {
        let (report, is_stored) = (self.saves.report, self.terms.durability == Durability::Stored);
        self.out.pop_front().map(|output| match output {
            Output::Send(to, mut message) => {
                message.saves = report;
                Output::Send(to, message)
            }
            Output::Decided(commit_state) if is_stored => {
                Output::Decided(commit_state.saved_until(report.by_most))
            }
            other => other,
        })
    }

    fn give_pending(&mut self) {
        self.pending.take_if(|(round, _)| *round <= self.raft.store().decided.commit_state.decided());
        let reign = (self.raft.raft.leader_id, self.raft.raft.term);
        let (Some((round, outcome)), Some(leader)) = (&self.pending, self.leader()) else { return };
        if self.given_to == reign {
            return;
        }
        let tail = self.tail();
        if !self.leads() {
            self.out.push_back(Output::Forward(leader, *round, outcome.clone()));
        } else if needs_saved_tail(&tail.commit_state, outcome) && !self.is_saved_anywhere(&tail) {
            return;
        } else if let Some(commit_state) = extended(&tail.commit_state, *round, outcome, self.terms.keep) {
            // A round may be failing for a hole in the tree, so all voters are told of that at once.
            self.raft.skip_bcast_commit(!matches!(outcome, Outcome::Failed(_)));
            if self.raft.propose(Vec::new(), encode(&commit_state)).is_ok() && commit_state.is_closed() {
                self.close_term = Some(self.raft.raft.term);
            }
        }
        self.given_to = reign;
    }

    fn is_saved_anywhere(&self, tail: &Tail) -> bool {
        self.saves.report.anywhere >= tail.position || self.terms.durability == Durability::Bare
    }

    fn leads(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    fn end(&mut self) {
        let handover = self.handover.as_ref().filter(|_| self.leads());
        if let Some(commit_state) =
            handover.and_then(|handover| handover.last_entry(&self.tail().commit_state))
        {
            _ = self.raft.propose(Vec::new(), encode(&commit_state));
        }
    }

    fn take_ready(&mut self) {
        if !self.raft.has_ready() {
            return;
        }
        let mut ready = self.raft.ready();
        self.send(ready.take_messages());
        if !ready.snapshot().is_empty() {
            let (snapshot, store) = (ready.snapshot().clone(), self.raft.mut_store());
            let position = (snapshot.get_metadata().term, snapshot.get_metadata().index);
            store.decided = Tail { position, commit_state: decode(&snapshot.data).unwrap_or_default() };
            self.out.push_back(Output::Decided(store.decided.commit_state.clone()));
            _ = store.entries.wl().apply_snapshot(snapshot);
            // A campaign reads the entries after the last applied one, and those before the snapshot are gone.
            // `advance_apply_to` would insist on waiting for the disk, which may outlast an election timeout.
            self.raft.raft.raft_log.applied = position.1;
            self.unsaved = true;
        }
        _ = self.raft.store().entries.wl().append(ready.entries());
        self.unsaved |= !ready.entries().is_empty();
        if self.held.len() == MAX_HELD {
            self.held.pop_front();
        }
        // An answer to a heartbeat acknowledges no entry. Held for a slow disk, it would make the leader step down,
        // and each new leader appends an entry, whose save holds the answers again.
        let is_heartbeat = |message: &Message| message.msg_type == MessageType::MsgHeartbeatResponse;
        let (heartbeats, others) = ready.take_persisted_messages().into_iter().partition(is_heartbeat);
        self.send(heartbeats);
        self.held.push_back((ready.number(), others));
        self.raft.advance_append_async(ready);
        let log = &self.raft.raft.raft_log;
        debug_assert!(log.first_index() <= log.applied + 1, "an entry was dropped before it was applied");
    }

    fn release_and_save(&mut self, now: Time) {
        while let Some(&(number, _)) = self.held.back().filter(|_| self.may_acknowledge()) {
            self.release(number);
        }
        if self.must_save() && self.saving.is_none() && now >= self.retry_at {
            let (number, tail) = (self.held.back().map_or(0, |(number, _)| *number), self.tail());
            (self.unsaved, self.saving) = (false, Some((number, tail.position, tail.commit_state.decided())));
            self.out.push_back(Output::Save(tail));
        }
    }

    fn must_save(&self) -> bool {
        self.unsaved && self.terms.durability == Durability::Stored
    }

    fn may_acknowledge(&self) -> bool {
        let is_excused =
            || is_forgettable(&self.raft.store().decided.commit_state, &self.tail().commit_state);
        (!self.must_save() && self.saving.is_none()) || (self.failed_saves >= PATIENCE && is_excused())
    }

    fn release(&mut self, number: u64) {
        self.raft.on_persist_ready(number);
        while let Some((_, messages)) = self.held.pop_front_if(|(held, _)| *held <= number) {
            self.send(messages);
        }
        self.take_ready();
    }

    /// The disk has answered. If it failed, it is tried again until it succeeds.
    pub fn saved(&mut self, now: Time, ok: bool) {
        let Some((number, position, round)) = self.saving.take() else { return };
        if ok {
            self.failed_saves = 0;
            self.saves.saved(position, round);
            self.release(number);
        } else {
            (self.unsaved, self.retry_at) = (true, now + 4 * TICK);
            self.failed_saves = self.failed_saves.saturating_add(1);
        }
    }

    fn send(&mut self, messages: Vec<Message>) {
        for message in messages {
            if let (Some(to), Some(packed)) = (self.voter(message.to), RaftMessage::pack(&message)) {
                self.out.push_back(Output::Send(to, packed));
            }
            if message.msg_type == MessageType::MsgSnapshot {
                self.raft.report_snapshot(message.to, SnapshotStatus::Finish);
            }
        }
    }

    fn note_decided(&mut self) {
        let log = &self.raft.raft.raft_log;
        let (committed, applied) = (log.committed, log.committed.min(log.persisted));
        if committed > self.raft.store().decided.position.1 {
            let decided = self.up_to(committed);
            self.out.push_back(Output::Decided(decided.commit_state.clone()));
            self.raft.mut_store().decided = decided;
        }
        if applied > self.raft.raft.raft_log.applied && !self.raft.has_ready() {
            self.raft.advance_apply_to(applied);
            _ = self.raft.store().entries.wl().compact(applied.saturating_sub(BACKLOG));
        }
    }

    pub fn wake_at(&self) -> Time {
        self.tick_at
    }
}

#[cfg(test)]
mod tests;
