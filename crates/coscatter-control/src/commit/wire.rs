//! Raft's messages in our own encoding, so that its old protobuf parser never sees a peer's bytes.

use super::saves::Report;
use bytes::Bytes;
use coscatter_base::Malformed;
use raft::eraftpb::{Entry, Message, MessageType};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

/// No term or index gets this far, and none below it can overflow.
const MAX_NUMBER: u64 = 1 << 60;

/// The kinds that pass between voters.
pub(crate) const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgSnapshot,
];

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    kind: u8,
    term: u64,
    log_term: u64,
    index: u64,
    commit: (u64, u64),
    reject: Option<u64>,
    /// The term and data of the entries after `index`.
    entries: Vec<(u64, Bytes)>,
    /// The term, index and data of a snapshot.
    snapshot: Option<(u64, u64, Bytes)>,
    pub saves: Report,
}

impl RaftMessage {
    pub fn pack(message: &Message) -> Option<RaftMessage> {
        let snapshot = message
            .snapshot
            .as_ref()
            .map(|it| (it.get_metadata().term, it.get_metadata().index, it.data.clone()));
        Some(RaftMessage {
            kind: KINDS.iter().position(|&kind| kind == message.msg_type)? as u8,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: (message.commit_term, message.commit),
            reject: message.reject.then_some(message.reject_hint),
            entries: message.entries.iter().map(|entry| (entry.term, entry.data.clone())).collect(),
            snapshot,
            saves: Report::default(),
        })
    }

    /// The commit states in it, still encoded.
    pub fn payloads(&self) -> impl Iterator<Item = &Bytes> {
        let all =
            self.entries.iter().map(|(_, data)| data).chain(self.snapshot.iter().map(|(_, _, data)| data));
        all.filter(|data| !data.is_empty())
    }

    /// Whether a voter could have sent this to one in `term` whose log ends at `last_index`, and whose last
    /// committed entry has the term and index `committed`.
    ///
    /// Raft trusts its peers, and panics at what none of them would say.
    pub fn is_possible(&self, term: u64, committed: (u64, u64), last_index: u64) -> bool {
        let (snapshot_term, snapshot_index) = self.snapshot.as_ref().map_or((0, 0), |it| (it.0, it.1));
        let numbers = [self.term, self.index, self.commit.1, self.reject.unwrap_or(0), snapshot_index];
        let entry_terms = self.entries.iter().map(|(term, _)| *term);
        let fits = match KINDS.get(usize::from(self.kind)) {
            Some(MessageType::MsgAppend) => {
                // A leader has every committed entry, and the terms in its log never fall.
                let is_complete =
                    self.term < term || self.index < committed.1 || self.log_term >= committed.0;
                is_complete
                    && (self.log_term == 0) == (self.index == 0)
                    && [self.log_term.max(1)].into_iter().chain(entry_terms).chain([self.term]).is_sorted()
            }
            Some(MessageType::MsgAppendResponse) => self.term != term || self.index <= last_index,
            Some(MessageType::MsgHeartbeat) => self.term < term || self.commit.1 <= last_index,
            Some(MessageType::MsgSnapshot) => {
                // A snapshot ends at a committed entry, and those are the same in every log.
                let agrees = match snapshot_index.cmp(&committed.1) {
                    Ordering::Less => true,
                    Ordering::Equal => snapshot_term == committed.0,
                    Ordering::Greater => snapshot_term >= committed.0,
                };
                agrees && snapshot_index > 0 && (1..=self.term).contains(&snapshot_term)
            }
            _ => true,
        };
        fits && self.term > 0 && numbers.iter().all(|&number| number < MAX_NUMBER)
    }

    /// The message from voter `from` to voter `to`, of `voters` in all.
    pub fn unpack(self, from: u64, to: u64, voters: u64) -> Result<Message, Malformed> {
        let msg_type = *KINDS.get(usize::from(self.kind)).ok_or(Malformed("unknown kind of log message"))?;
        let entry = |(after, (term, data))| Entry {
            term,
            index: self.index.saturating_add(after),
            data,
            ..Entry::default()
        };
        let mut message = Message {
            msg_type,
            from,
            to,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit_term: self.commit.0,
            commit: self.commit.1,
            reject: self.reject.is_some(),
            reject_hint: self.reject.unwrap_or(0),
            entries: (1..).zip(self.entries).map(entry).collect(),
            ..Message::default()
        };
        if let Some((term, index, data)) = self.snapshot {
            message.mut_snapshot().data = data;
            let about = message.mut_snapshot().mut_metadata();
            (about.term, about.index) = (term, index);
            about.mut_conf_state().voters = (1..=voters).collect();
        }
        Ok(message)
    }
}
