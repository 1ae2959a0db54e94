//! Short letters, which are kept whole.

use crate::step::room::{blank, grow};
use coscatter_base::Malformed;
use coscatter_data::ExchangeError;
use coscatter_data::combine::NoMemory;

pub(super) const MISFIT: Malformed = Malformed("records that do not fit their call");

/// One to each peer of a leg, and one from each.
#[derive(Default)]
pub(super) struct Notes {
    pub sent: Vec<Vec<u8>>,
    pub received: Vec<Vec<u8>>,
    /// The one that a rank would send to itself.
    pub kept: Vec<u8>,
}

impl Notes {
    pub fn new(sent: Vec<Vec<u8>>) -> Result<Notes, NoMemory> {
        Ok(Notes { received: blank(sent.len())?, sent, kept: Vec::new() })
    }
}

/// The room for a note of `all` bytes, which is made when its first part comes.
pub(super) fn room(note: &mut Vec<u8>, all: usize, most: usize) -> Result<&mut [u8], ExchangeError> {
    if all > most {
        return Err(MISFIT.into());
    } else if note.is_empty() {
        grow(note, all)?;
    }
    Ok(note)
}
