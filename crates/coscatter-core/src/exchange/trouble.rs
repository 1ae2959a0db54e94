//! Why an exchange stops, and the fault that its round then reports.

use crate::combine::{BlockError, NoMemory};
use crate::model::{BadInput, Fault, Layout, Malformed, Rank};

#[derive(Clone, Debug)]
pub(crate) enum Trouble {
    Malformed(Malformed),
    NoMemory(usize),
    /// The array has more tiles than can be numbered. This rank owns its largest block.
    TooLarge(Rank),
    BadInput(BadInput),
    /// A gather is asked for a block that the caller has taken back.
    Withdrawn,
}

impl From<Malformed> for Trouble {
    fn from(error: Malformed) -> Trouble {
        Trouble::Malformed(error)
    }
}

impl From<NoMemory> for Trouble {
    fn from(NoMemory(bytes): NoMemory) -> Trouble {
        Trouble::NoMemory(bytes)
    }
}

impl From<BlockError> for Trouble {
    fn from(error: BlockError) -> Trouble {
        match error {
            BlockError::Malformed(error) => Trouble::Malformed(error),
            BlockError::NoMemory(bytes) => Trouble::NoMemory(bytes),
        }
    }
}

impl From<BadInput> for Trouble {
    fn from(what: BadInput) -> Trouble {
        Trouble::BadInput(what)
    }
}

impl Trouble {
    pub fn too_large(layout: &Layout) -> Trouble {
        let largest =
            (0..layout.ranks()).max_by_key(|&rank| layout.block(rank).end - layout.block(rank).start);
        Trouble::TooLarge(Rank(largest.unwrap_or(0) as u32))
    }

    pub fn fault(self, rank: Rank) -> Fault {
        match self {
            Trouble::Malformed(error) => Fault::Inconsistent { rank, what: error.0.into() },
            Trouble::NoMemory(bytes) => Fault::OutOfMemory { rank, bytes: bytes as u64 },
            Trouble::TooLarge(rank) => Fault::OutOfMemory { rank, bytes: u64::MAX },
            Trouble::Withdrawn => Fault::GaveUp { rank },
            Trouble::BadInput(what) => Fault::BadInput { rank, what },
        }
    }
}
