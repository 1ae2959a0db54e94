//! Why an exchange stops, and the fault that its round then reports.

use crate::combine::{BlockError, NoMemory};
use coscatter_base::{BadInput, Fault, Layout, Malformed, Rank};

/// What has stopped an exchange on this rank.
#[derive(Clone, Debug)]
pub enum ExchangeError {
    /// A peer's message made no sense.
    Malformed(Malformed),
    /// So many bytes could not be had.
    NoMemory(usize),
    /// Sums could not be spilled, or read back.
    Disk(String),
    /// The array has more tiles than can be numbered. This rank owns its largest block.
    TooLarge(Rank),
    /// The caller's input is wrong.
    BadInput(BadInput),
    /// A gather is asked for a block that the caller has taken back.
    Withdrawn,
}

impl From<Malformed> for ExchangeError {
    fn from(error: Malformed) -> ExchangeError {
        ExchangeError::Malformed(error)
    }
}

impl From<NoMemory> for ExchangeError {
    fn from(NoMemory(bytes): NoMemory) -> ExchangeError {
        ExchangeError::NoMemory(bytes)
    }
}

impl From<BlockError> for ExchangeError {
    fn from(error: BlockError) -> ExchangeError {
        match error {
            BlockError::Malformed(error) => ExchangeError::Malformed(error),
            BlockError::NoMemory(bytes) => ExchangeError::NoMemory(bytes),
        }
    }
}

impl From<BadInput> for ExchangeError {
    fn from(what: BadInput) -> ExchangeError {
        ExchangeError::BadInput(what)
    }
}

impl ExchangeError {
    /// Blames the rank with the largest block.
    pub fn too_large(layout: &Layout) -> ExchangeError {
        let largest =
            (0..layout.ranks()).max_by_key(|&rank| layout.block(rank).end - layout.block(rank).start);
        ExchangeError::TooLarge(Rank(largest.unwrap_or(0) as u32))
    }

    /// The fault with which `rank` votes no.
    pub fn fault(self, rank: Rank) -> Fault {
        match self {
            ExchangeError::Malformed(error) => Fault::Inconsistent { rank, what: error.0.into() },
            ExchangeError::NoMemory(bytes) => Fault::OutOfMemory { rank, bytes: bytes as u64 },
            ExchangeError::TooLarge(rank) => Fault::BadInput { rank, what: BadInput::layout_too_large() },
            ExchangeError::Disk(error) => Fault::Disk { rank, error: Fault::brief(&error) },
            ExchangeError::Withdrawn => Fault::GaveUp { rank },
            ExchangeError::BadInput(what) => Fault::BadInput { rank, what },
        }
    }
}
