//! Why a round failed. A fault is part of the log's record, so every rank hears the same one.

use super::ids::Rank;
use serde::{Deserialize, Serialize};

/// Why a round failed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs)] // The fields are explained by the messages.
pub enum Fault {
    /// A rank's input can't be scattered or gathered.
    #[error("rank {rank} gave bad input: {what}; correct it and call again")]
    BadInput { rank: Rank, what: BadInput },
    /// A rank's call differs from the others'.
    #[error(
        "rank {rank} called with {field:?} {its}, but rank {other} with {others}; \
         all ranks must make the same calls in the same order"
    )]
    Mismatch { rank: Rank, field: Field, its: String, other: Rank, others: String },
    /// A rank died, or was silent for the whole timeout.
    #[error("rank {rank} is unreachable; retry once it is back or restarted")]
    Unreachable { rank: Rank },
    /// Ranks were restarted, and have lost what they held in memory. At most 16 are listed.
    #[error("{} restarted; resume from what committed last", name_ranks(.ranks))]
    Restarted { ranks: Vec<Rank> },
    /// Like `Restarted`, in bare mode, and the log went too: those ranks may have heard another outcome.
    #[error("{} restarted and the log was lost; a new history begins", name_ranks(.ranks))]
    HistoryLost { ranks: Vec<Rank> },
    /// A rank's deadline passed while its input was still needed.
    #[error("rank {rank} gave up at its deadline; retry, perhaps with a longer one")]
    GaveUp { rank: Rank },
    /// A rank could not store its block or a copy.
    #[error("rank {rank} could not write to its store: {error}; free or mend the disk and retry")]
    Disk { rank: Rank, error: String },
    /// A rank has no memory or address space for its block, or for the round's work.
    #[error(
        "rank {rank} is out of memory or address space, and cannot allocate {bytes} bytes; \
         use fewer cells, more ranks or a lower COSCATTER_BUDGET, or raise ulimit -v; \
         an accumulation of floats may need a higher budget instead"
    )]
    OutOfMemory { rank: Rank, bytes: u64 },
    /// What was sent is not what was merged, or a message made no sense.
    #[error("rank {rank} found the round's data inconsistent ({what}); retry, and report this as a bug")]
    Inconsistent { rank: Rank, what: String },
    /// So many rounds have failed since that the reason is no longer kept.
    #[error("it failed too long ago for the reason to be kept; retry")]
    Forgotten,
}

/// What is wrong with one rank's input.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs)] // The fields are explained by the messages.
pub enum BadInput {
    /// An index names no cell.
    #[error("index {index} at position {position} is outside the {cells} cells")]
    IndexOutOfRange { position: u64, index: i128, cells: u64 },
    /// There are not `components` values for each index.
    #[error("{indices} indices need {components} value(s) each, but there are {values} values")]
    UnequalLengths { indices: u64, values: u64, components: u32 },
    /// A bitwise operation was asked of floats.
    #[error("bitwise or, and and xor need integers")]
    BitwiseOnFloats,
    /// The layout is for another number of ranks.
    #[error("the layout has {blocks} blocks for {ranks} ranks")]
    LayoutRanks { blocks: u64, ranks: u32 },
    /// The layout has no components, or too many.
    #[error("a cell must have 1 to 65,536 components, not {components}")]
    Components { components: u32 },
    /// The caller refused its own arguments, as a binding does with a null pointer.
    #[error("{why}")]
    Refused { why: String },
    /// An input that is read in several passes was not the same in each.
    #[error("the indices or values changed while the round was reading them")]
    Changed,
    /// An index lies beyond an axis of a grid that is not periodic. Positions count cells, and they and axes count from 0.
    #[error("index {index} on axis {axis} at position {position} is outside the {extent} cells from {first}")]
    OutsideGrid { position: u64, axis: u8, index: i128, first: i64, extent: u64 },
    /// There is not one index for each dimension of each cell.
    #[error("a cell of this grid takes {dimensions} indices, but there are {indices} in all")]
    PartOfACell { indices: u64, dimensions: u8 },
    /// The block given to a gather is not this rank's block of the layout.
    #[error("the block has {values} values, but the layout gives this rank {expected}")]
    BlockLength { values: u64, expected: u64 },
    /// The output of a gather has not `components` values for each index.
    #[error("{indices} indices need {components} value(s) each, but the output has room for {values}")]
    OutputLength { indices: u64, values: u64, components: u32 },
    /// An operation on pairs was asked of a layout with an odd number of components.
    #[error("a value and its payload are two components, but a cell has {components}")]
    Unpaired { components: u32 },
    /// A cell of a grid with gaps lies in none of its boxes.
    #[error("the cell at position {position} lies in a gap between the boxes")]
    InGap { position: u64 },
}

impl BadInput {
    /// The values of the layout cannot be numbered.
    pub fn layout_too_large() -> BadInput {
        let why =
            "its block is too large: ranks times values of the largest block must stay below 99% of 2^63";
        BadInput::Refused { why: why.into() }
    }

    /// The same, if it was found in a chunk that follows so many writes.
    pub fn after(mut self, writes: usize) -> BadInput {
        if let BadInput::IndexOutOfRange { position, .. }
        | BadInput::OutsideGrid { position, .. }
        | BadInput::InGap { position } = &mut self
        {
            *position += writes as u64;
        }
        self
    }
}

/// The part of a call in which two ranks differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Field {
    /// They differ in whether they scatter, gather, close or take a checkpoint, or in the rounds that it names.
    Call,
    Operation,
    Type,
    Layout,
    Tag,
    Fill,
}

impl Fault {
    /// The most ranks that a fault or a warning lists.
    pub const MAX_LISTED: usize = 16;

    /// The ranks to blame.
    pub fn ranks(&self) -> &[Rank] {
        match self {
            Fault::BadInput { rank, .. }
            | Fault::Mismatch { rank, .. }
            | Fault::Unreachable { rank }
            | Fault::GaveUp { rank }
            | Fault::Disk { rank, .. }
            | Fault::OutOfMemory { rank, .. }
            | Fault::Inconsistent { rank, .. } => std::slice::from_ref(rank),
            Fault::Restarted { ranks } | Fault::HistoryLost { ranks } => ranks,
            Fault::Forgotten => &[],
        }
    }

    /// Whether some rank has lost its memory, so that all should go back to a checkpoint.
    pub fn is_restart(&self) -> bool {
        matches!(self, Fault::Restarted { .. } | Fault::HistoryLost { .. })
    }

    /// Whether a rank says this in place of its yes, so that the round could never have committed.
    #[doc(hidden)]
    pub fn is_veto(&self) -> bool {
        use Fault::*;
        matches!(self, BadInput { .. } | Mismatch { .. } | GaveUp { .. } | Disk { .. } | OutOfMemory { .. })
    }

    /// Cuts free text short, so that the log's records stay small.
    pub fn brief(text: &str) -> String {
        text[..text.floor_char_boundary(200)].to_owned()
    }
}

/// "rank 3", "ranks 3, 4", or "ranks 3, 8 to 511". All ranks of a large job would bury the rest of a message.
pub fn name_ranks(ranks: &[Rank]) -> String {
    const MOST_IN_A_ROW: usize = 16;
    let name = |run: &[Rank]| match run {
        [first, .., last] if run.len() > MOST_IN_A_ROW => vec![format!("{first} to {last}")],
        _ => run.iter().map(Rank::to_string).collect(),
    };
    let names: Vec<String> = ranks.chunk_by(|a, b| a.0.checked_add(1) == Some(b.0)).flat_map(name).collect();
    format!("rank{} {}", if ranks.len() == 1 { "" } else { "s" }, names.join(", "))
}

#[test]
fn a_long_row_of_ranks_is_named_by_its_ends() {
    let ranks = Vec::from_iter([1, 2, 3].into_iter().chain(8..512).chain([u32::MAX]).map(Rank));
    assert_eq!(name_ranks(&ranks), "ranks 1, 2, 3, 8 to 511, 4294967295");
    assert_eq!(name_ranks(&ranks[..1]), "rank 1");
}
