//! Looks inside frames, for traces and counts. No check of an answer depends on it.

use coscatter_channel::Frame;
use coscatter_core::node::Notice;

/// Whether a frame is a numbered message for a recovery, the coordinator or the survey.
pub fn is_control(frame: &Frame) -> bool {
    frame.header[4] == 0 && matches!(frame.payload.first(), Some(0 | 2 | 3))
}

/// Whether a frame carries a message.
pub fn is_numbered(frame: &Frame) -> bool {
    frame.header[4] <= 1
}

/// A frame, on one line.
pub fn describe(frame: &Frame) -> String {
    let word = |at: usize| frame.header[at..].first_chunk().map_or(0, |word| i32::from_le_bytes(*word));
    let kind = ["control", "bulk", "ack", "probe", "echo"].get(usize::from(frame.header[4])).unwrap_or(&"?");
    let (from, to, via, number, acks) = (word(8), word(20), word(32), word(36), [word(40), word(44)]);
    let start = &frame.payload[..frame.payload.len().min(16)];
    format!("{kind} {from}>{to} via {via} #{number} acks {acks:?} {} bytes {start:02x?}", frame.payload.len())
}

/// A notice, on one line.
pub fn summarise(notice: &Notice) -> String {
    match notice {
        Notice::Roster(roster) => format!("begins an epoch with voters {:?}", roster.topology().voters()),
        Notice::CommitState(commit_state) => {
            format!(
                "hears {}: {:.70}",
                commit_state.decided(),
                format!("{:?}", commit_state.outcome(commit_state.decided()))
            )
        }
        other => format!("{:.100}", format!("{other:?}")),
    }
}
