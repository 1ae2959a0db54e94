//! One voter, under messages, timeouts and saves in any order.

use super::*;
use crate::commit::wire::KINDS;
use coscatter_base::Policy;
use proptest::prelude::*;

/// The last entry of the follower's log: far enough on for the first ones to have been compacted.
const LAST: u64 = 3 * BACKLOG;

fn append(term: u64, (log_term, index): (u64, u64), entries: u64) -> Message {
    let entries = (0..entries).map(|_| Entry { term, ..Entry::default() }).collect();
    Message { msg_type: MessageType::MsgAppend, term, log_term, index, entries, ..Message::default() }
}

fn snapshot(term: u64, position: (u64, u64)) -> Message {
    let mut message = Message { msg_type: MessageType::MsgSnapshot, term, ..Message::default() };
    let about = message.mut_snapshot().mut_metadata();
    (about.term, about.index) = position;
    message
}

fn give(log: &mut Log, from: u32, message: &Message) -> Result<(), Malformed> {
    let taken = log.handle(Rank(from), RaftMessage::pack(message).unwrap());
    log.tick(log.tick_at);
    taken
}

/// A voter in term 3 with entries of term 2 only, all but the last two committed.
fn follower() -> Log {
    follower_with(Durability::Bare)
}

/// The same, with nothing left to save.
fn follower_with(durability: Durability) -> Log {
    let terms = JobConfig { size: 3, budget_bytes: 0, durability, keep: 2, policy: Policy::Direct };
    let mut log = Log::new(Rank(1), &[0, 1, 2].map(Rank), terms, CommitState::default(), Time::ZERO).unwrap();
    give(&mut log, 0, &Message { commit: LAST - 2, ..append(2, (0, 0), LAST) }).unwrap();
    log.saved(log.tick_at, true);
    give(&mut log, 0, &append(3, (2, LAST), 0)).unwrap();
    assert!(log.raft.store().first_index().unwrap() > 1);
    log
}

#[test]
fn an_append_that_contradicts_a_committed_entry_is_refused() {
    for (term, index) in [(3, LAST - 2), (3, LAST), (4, LAST + 9)] {
        assert!(give(&mut follower(), 0, &append(term, (1, index), 1)).is_err());
    }
}

#[test]
fn only_a_snapshot_that_contradicts_a_committed_entry_is_refused() {
    for position in [(1, LAST - 2), (3, LAST - 2), (1, LAST + 9)] {
        assert!(give(&mut follower(), 0, &snapshot(3, position)).is_err());
    }
    for position in [(1, LAST - 3), (2, LAST - 2), (2, LAST + 9)] {
        give(&mut follower(), 0, &snapshot(3, position)).unwrap();
    }
}

#[test]
fn a_deposed_leader_and_one_that_probes_an_earlier_entry_are_not_refused() {
    give(&mut follower(), 2, &append(1, (1, LAST), 1)).unwrap();
    give(&mut follower(), 0, &append(3, (1, LAST - 3), 0)).unwrap();
}

/// Lets an election timeout pass, and returns the kinds of the messages that have been sent.
fn time_out(log: &mut Log) -> Vec<MessageType> {
    (0..2 * ELECTION_TICKS).for_each(|_| log.tick(log.tick_at));
    let kind = |output| match output {
        Output::Send(_, message) => Some(message.unpack(2, 1, 3).unwrap().msg_type),
        _ => None,
    };
    std::iter::from_fn(|| log.poll()).filter_map(kind).collect()
}

#[test]
fn a_voter_that_times_out_while_saving_a_snapshot_asks_for_votes_once_it_is_saved() {
    let mut log = follower_with(Durability::Stored);
    while log.poll().is_some() {}
    give(&mut log, 0, &snapshot(3, (3, 2 * LAST))).unwrap();
    assert_eq!(time_out(&mut log), []);
    log.saved(log.tick_at, true);
    let sent = time_out(&mut log);
    assert!(sent.contains(&MessageType::MsgAppendResponse), "{sent:?}");
    assert!(sent.contains(&MessageType::MsgRequestPreVote), "{sent:?}");
}

#[test]
fn a_vote_for_a_candidate_whose_request_still_waits_for_the_disk_is_refused() {
    let mut log = follower_with(Durability::Stored);
    give(&mut log, 0, &append(3, (2, LAST), 1)).unwrap();
    time_out(&mut log);
    let grant = |msg_type| Message { msg_type, term: 4, ..Message::default() };
    give(&mut log, 0, &grant(MessageType::MsgRequestPreVoteResponse)).unwrap();
    assert!(give(&mut log, 0, &grant(MessageType::MsgRequestVoteResponse)).is_err());
    log.saved(log.tick_at, true);
    give(&mut log, 0, &grant(MessageType::MsgRequestVoteResponse)).unwrap();
    assert!(log.leads());
}

/// Any message whose numbers are near those of the follower's log.
fn message() -> impl Strategy<Value = Message> {
    let index = || prop_oneof![0..3u64, LAST - BACKLOG - 5..LAST - BACKLOG + 2, LAST - 4..LAST + 4];
    let position = || (0..6u64, index());
    let parts = (0..KINDS.len(), 2..7u64, position(), position(), 0..3u64, any::<bool>(), index());
    parts.prop_map(|(kind, term, after, (commit_term, commit), entries, reject, reject_hint)| {
        let (msg_type, message) = (KINDS[kind], append(term, after, entries));
        let mut message = Message { msg_type, commit_term, commit, reject, reject_hint, ..message };
        if msg_type == MessageType::MsgSnapshot {
            let about = message.mut_snapshot().mut_metadata();
            (about.term, about.index) = after;
        }
        message
    })
}

proptest! {
    #[test]
    fn no_run_of_log_messages_causes_a_panic(
        leads: bool,
        messages in prop::collection::vec((any::<bool>(), message()), 1..40),
    ) {
        let mut log = follower();
        if leads {
            log.raft.raft.become_candidate();
            log.raft.raft.become_leader();
            log.tick(Time::ZERO);
        }
        for (from, message) in messages {
            _ = give(&mut log, 2 * u32::from(from), &message);
        }
    }

    #[test]
    fn no_run_of_log_messages_timeouts_and_slow_or_failed_saves_causes_a_panic(
        leads: bool,
        steps in prop::collection::vec((any::<bool>(), message(), 0..12u8), 1..40),
    ) {
        let mut log = follower_with(Durability::Stored);
        if leads {
            log.raft.raft.become_candidate();
            log.raft.raft.become_leader();
            log.tick(Time::ZERO);
        }
        for (from, message, then) in steps {
            _ = give(&mut log, 2 * u32::from(from), &message);
            match then {
                0..3 => _ = time_out(&mut log),
                3..6 => log.saved(log.tick_at, then != 3),
                _ => {}
            }
        }
    }
}
