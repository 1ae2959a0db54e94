//! Tells an onlooker what a frame carries for an exchange. The simulator counts messages by it.

use super::message::{Header, Message, Receipt, take_record};
use crate::combine::{Piece, Run};
use bytes::Bytes;
use coscatter_base::{Malformed, Type};
use coscatter_channel::Topic;

/// What a message of an exchange is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cargo {
    /// Pages that are lent or returned, within a host.
    Pages,
    /// Entries for a merger or a relay, or a gather's requests.
    Entries,
    /// Finished values for an owner or its partner, or a gather's other records.
    Results,
    /// A message for either of those that holds no entry or value.
    Nothing,
    /// A receiver has room.
    Credit,
    /// A sender asks for room.
    Ask,
    /// The tally's counts.
    Counts,
}

impl Cargo {
    /// That of a numbered frame's payload, in a round whose values are of type `ty`. None if it is not an exchange's.
    pub fn of(payload: &Bytes, ty: Type) -> Result<Option<Cargo>, Malformed> {
        let (Topic::Exchange(..), body) = Topic::read(payload)? else { return Ok(None) };
        let ((message, mut records), mut run) = (Message::read(&body)?, Run::default());
        match message {
            Message::Handoff | Message::Return(_) => return Ok(Some(Cargo::Pages)),
            Message::Requests(_) => return Ok(Some(Cargo::Entries)),
            Message::Gather => return Ok(Some(Cargo::Results)),
            Message::Credit(_) | Message::Go | Message::Blocked | Message::Merged { .. } => {
                return Ok(Some(Cargo::Credit));
            }
            Message::Ask(_) => return Ok(Some(Cargo::Ask)),
            Message::Sent { .. } | Message::Expected { .. } | Message::Counts(_) => {
                return Ok(Some(Cargo::Counts));
            }
            Message::Bundles(_) | Message::Data(_) | Message::Forwarded | Message::Relay => {
                while !records.is_empty() {
                    if !take_record::<Header>(&mut records)?.1.is_empty() {
                        return Ok(Some(Cargo::Entries));
                    }
                }
            }
            Message::Results => {
                while !records.is_empty() {
                    Piece::decode(ty, &take_record::<Receipt>(&mut records)?.1, &mut run)?;
                    if run.entries() > 0 {
                        return Ok(Some(Cargo::Results));
                    }
                }
            }
        }
        Ok(Some(Cargo::Nothing))
    }
}
