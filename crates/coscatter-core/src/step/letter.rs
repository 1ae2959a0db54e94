//! What two ranks of a step say to each other, and where that waits for its call.

use bytes::Bytes;
use coscatter_base::codec::decode_prefix;
use coscatter_base::{EpochId, Fault, Field, Malformed, Rank, Round};
use coscatter_data::{Intent, Report, SourceReport};
use serde::{Deserialize, Serialize};

/// Names a call. Two ranks trade only if theirs are alike.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Name {
    /// How many calls of its step came before it, and a digest of them and of this one.
    pub number: u64,
    pub digest: u64,
    pub intent: Intent,
    /// It is a whole round.
    pub is_lone: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Kind {
    /// The bytes of a letter of so many, from the `first` on, follow. Its sender sends at most `part` at a time.
    Bytes { first: u64, all: u64, part: u64 },
    /// The sender waits for the receiver's letter, and has room for so many of its bytes.
    Question { room: u64 },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Head {
    /// How many letters these two ranks have traded before in this round.
    pub turn: u64,
    pub kind: Kind,
}

/// A part of a letter, or a question.
pub(super) struct Message {
    pub from: Rank,
    pub round: (EpochId, Round),
    pub name: Name,
    pub head: Head,
    pub bytes: Bytes,
}

impl Name {
    pub fn describe(&self) -> String {
        let call = match self.intent {
            Intent::Unstored(_, Some(purpose)) => purpose.to_string(),
            _ => "an unknown call".to_owned(),
        };
        if self.is_lone {
            format!("{call} outside any step")
        } else {
            format!("{call} as call {} of a step", self.number.saturating_add(1))
        }
    }
}

impl Message {
    /// The fault of `me`, which has made the call that `its` describes, and cannot answer this message.
    pub fn mismatch(&self, me: Rank, its: String) -> Fault {
        Fault::Mismatch { rank: me, field: Field::Call, its, other: self.from, others: self.name.describe() }
    }

    /// Complains unless it belongs to the call of `me` that has this `name`.
    pub fn check(&self, me: Rank, name: &Name) -> Result<(), Fault> {
        if self.name == *name {
            return Ok(());
        }
        let is_in_place = (self.name.number, self.name.is_lone) == (name.number, name.is_lone);
        let mut both = Report::called(me, name.intent, SourceReport::default());
        both.merge(Report::called(self.from, self.name.intent, SourceReport::default()));
        match both.verdict() {
            _ if !is_in_place => Err(self.mismatch(me, name.describe())),
            Ok(_) if self.name.digest == name.digest => Ok(()),
            Err(Fault::Mismatch { rank, field, its, other, others }) => {
                let others = format!("{others}, as call {} of a step", name.number + 1);
                Err(Fault::Mismatch { rank, field, its, other, others })
            }
            _ => Err(self.mismatch(me, "other calls before it".to_owned())),
        }
    }
}

/// The messages that no call has taken yet.
///
/// For each exchange that a rank has open, it holds at most the first part of that rank's letter and a question.
#[derive(Default)]
pub(crate) struct Inbox(pub(super) Vec<Message>);

impl Inbox {
    /// Keeps a message of this round. Its sender's earlier rounds are over, so nobody needs their messages.
    pub fn push(&mut self, from: Rank, round: (EpochId, Round), body: &Bytes) -> Result<(), Malformed> {
        let ((name, head), rest) = decode_prefix(body)?;
        self.0.retain(|it| (it.from, it.round.0) != (from, round.0) || it.round.1 >= round.1);
        self.0.push(Message { from, round, name, head, bytes: body.slice(body.len() - rest.len()..) });
        Ok(())
    }

    pub fn forget_until(&mut self, decided: Round) {
        self.0.retain(|it| it.round.1 > decided);
    }

    /// The fault of `me`, whose `round` is no step, if another rank waits for it in one. A lone halo is left to the survey.
    pub fn stray(&mut self, me: Rank, round: (EpochId, Round)) -> Option<Fault> {
        let stray = self.0.extract_if(.., |it| it.round == round).filter(|it| !it.name.is_lone).last()?;
        Some(stray.mismatch(me, "a round outside any step".to_owned()))
    }
}

#[cfg(test)]
coscatter_pins::pin!(step: Name, Head);
