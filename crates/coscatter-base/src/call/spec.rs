//! What a round computes.

use crate::fault::{BadInput, Field};
use crate::ids::{Rank, mix};
use crate::layout::Layout;
use serde::{Deserialize, Serialize};
use std::num::NonZeroU64;

/// How values aimed at one cell are merged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Op {
    /// For floats the exact sum, rounded once to nearest even; a zero sum is +0. Integers wrap.
    Sum,
    /// The greatest value. -0 is less than +0, and any NaN makes the cell NaN.
    Max,
    /// The least value. -0 is less than +0, and any NaN makes the cell NaN.
    Min,
    /// Bitwise or, on integers only.
    Or,
    /// Bitwise and, on integers only. The default fill is all ones.
    And,
    /// Bitwise exclusive or, on integers only.
    Xor,
    /// [`Min`](Op::Min) with the winner's payload, as `MPI_MINLOC`. Among equal values, or NaNs, the least payload wins.
    ///
    /// A cell's components are `Located` pairs, so their number is even. The fill is an
    /// untouched pair's value. Its payload is the greatest integer.
    MinLoc,
    /// Like [`MinLoc`](Op::MinLoc), for the greatest value. It is still the least payload that wins a tie.
    MaxLoc,
}

impl Op {
    /// Every operation.
    pub const ALL: [Op; 8] = [Op::Sum, Op::Max, Op::Min, Op::Or, Op::And, Op::Xor, Op::MinLoc, Op::MaxLoc];

    /// Whether it works on the bits of integers, and refuses floats.
    pub fn is_bitwise(self) -> bool {
        matches!(self, Op::Or | Op::And | Op::Xor)
    }

    /// Whether its operands are pairs of a value and a payload.
    pub fn takes_pairs(self) -> bool {
        matches!(self, Op::MinLoc | Op::MaxLoc)
    }

    /// The components in one operand. Their entries are never parted.
    pub fn operand_entries(self) -> usize {
        1 + usize::from(self.takes_pairs())
    }

    /// The type by which values of `ty` become words. A payload is no float, so pairs go as their bits.
    pub fn word_type(self, ty: Type) -> Type {
        match (self.takes_pairs(), ty.bytes()) {
            (false, _) => ty,
            (true, 4) => Type::U32,
            (true, _) => Type::U64,
        }
    }
}

/// The type of a round's values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Type {
    F32,
    F64,
    I32,
    I64,
    U32,
    U64,
}

impl Type {
    /// The size of one value.
    pub fn bytes(self) -> usize {
        match self {
            Type::F32 | Type::I32 | Type::U32 => 4,
            Type::F64 | Type::I64 | Type::U64 => 8,
        }
    }

    /// Whether this is `f32` or `f64`.
    pub fn is_float(self) -> bool {
        matches!(self, Type::F32 | Type::F64)
    }
}

/// What a halo's caller has asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HaloSpec {
    /// The [`bit`](Self::bit) of each of its operations.
    pub ops: u16,
    /// The type of the first operation's fields.
    pub ty: Type,
    /// The values that a cell has in all fields together.
    pub width: u32,
    /// A digest of which of those values are parts of complex or located items, and of which belong to which
    /// operation. It is 0 for plain numbers under one operation.
    pub items: u32,
}

impl HaloSpec {
    /// That of an operation, or without one of a fill.
    pub fn bit(op: Option<Op>) -> u16 {
        1 << op.map_or(Op::ALL.len(), |op| op as usize)
    }
}

impl std::fmt::Display for HaloSpec {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let ops = Op::ALL.map(Some).into_iter().chain([None]).filter(|&op| self.ops & HaloSpec::bit(op) != 0);
        let verbs = Vec::from_iter(ops.map(|op| op.map_or("fill".to_owned(), |op| format!("{op:?}"))));
        write!(f, "halo {} of {} {:?} a cell", verbs.join(" and "), self.width, self.ty)?;
        match (self.items, verbs.len()) {
            (0, _) => Ok(()),
            (digest, 1) => write!(f, " in complex or located items (digest {digest:x})"),
            (digest, _) => write!(f, " (digest {digest:x} of the fields for each)"),
        }
    }
}

/// What two numbers that make one item stand for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Pairs {
    /// A real and an imaginary part.
    Complex,
    /// A value and its payload.
    Located,
}

/// A call that the library builds from letters, or from unstored scatters and gathers of plain numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)] // They are named after the calls.
pub enum Collective {
    Halo(HaloSpec),
    Allreduce {
        values: u64,
    },
    Shared,
    Grid,
    WantsCheckpoint,
    /// It goes with a plain gather of its parts, which is all that Rust has.
    GatherOf(Pairs),
    /// With a digest of its calls.
    Step {
        calls: u64,
        digest: u64,
    },
    /// Of records, to any ranks or to a halo's neighbours.
    Exchange {
        item_bytes: u64,
        is_near: bool,
    },
    Broadcast {
        root: Rank,
        bytes: u64,
    },
    Allgather {
        item_bytes: u64,
    },
    Interpolate,
}

impl Collective {
    /// The length of a broadcast, if only its root knows that.
    pub const UNKNOWN_BYTES: u64 = u64::MAX;
}

/// The call that a round serves. Different calls can make the very same round, so ranks compare this too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Purpose {
    /// The call.
    pub call: Collective,
    /// A digest of how the caller has divided its values, among axes or fields. Undivided ones go with any others.
    pub shape: Option<NonZeroU64>,
}

impl Purpose {
    /// That of a call whose values are divided by these `extents`.
    pub fn new(call: Collective, extents: impl IntoIterator<Item = usize>) -> Purpose {
        let add =
            |(count, digest): (u64, u64), extent| (count + 1, mix(digest.wrapping_add(1) ^ extent as u64));
        let (count, digest) = extents.into_iter().fold((0, mix(1)), add);
        Purpose { call, shape: NonZeroU64::new(digest | 1).filter(|_| count > 1) }
    }

    /// It leaves out the shape and the pairs, in which the ranks of a round may differ.
    fn words(self) -> Option<[u64; 4]> {
        Some(match self.call {
            Collective::Allreduce { values } => [1, values, 0, 0],
            Collective::Shared => [2; 4],
            Collective::Grid => [3; 4],
            Collective::WantsCheckpoint => [4; 4],
            Collective::Interpolate => [5; 4],
            Collective::GatherOf(_)
            | Collective::Halo(_)
            | Collective::Step { .. }
            | Collective::Exchange { .. }
            | Collective::Broadcast { .. }
            | Collective::Allgather { .. } => return None,
        })
    }
}

impl std::fmt::Display for Purpose {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.call {
            Collective::Halo(halo) => halo.fmt(f),
            Collective::Allreduce { values } => write!(f, "allreduce of {values} value(s)"),
            Collective::Step { calls, digest } => write!(f, "step of {calls} call(s) (digest {digest:x})"),
            Collective::Exchange { item_bytes, is_near } => {
                let among = if is_near { " among a halo's neighbours" } else { "" };
                write!(f, "exchange of records of {item_bytes} bytes{among}")
            }
            Collective::Broadcast { root, bytes: Collective::UNKNOWN_BYTES } => {
                write!(f, "broadcast of any array from rank {root}")
            }
            Collective::Broadcast { root, bytes } => write!(f, "broadcast of {bytes} bytes from rank {root}"),
            Collective::Allgather { item_bytes } => write!(f, "allgather of records of {item_bytes} bytes"),
            Collective::Shared => f.write_str("shared"),
            Collective::Interpolate => f.write_str("interpolate"),
            Collective::Grid => f.write_str("grid"),
            Collective::WantsCheckpoint => f.write_str("wants_checkpoint"),
            Collective::GatherOf(Pairs::Complex) => f.write_str("gather of complex values"),
            Collective::GatherOf(Pairs::Located) => f.write_str("gather of located values"),
        }?;
        self.shape.map_or(Ok(()), |shape| write!(f, " (shape digest {shape:x})"))
    }
}

/// Everything about a scatter or a gather on which all ranks must agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Spec {
    /// The operation.
    pub op: Op,
    /// The type of the values.
    pub ty: Type,
    /// The caller's tag.
    pub tag: u64,
    /// The bits that an untouched cell holds, in the low half for a 32-bit type.
    pub fill: u64,
    /// The layout's number of cells.
    pub cells: u64,
    /// The layout's number of components.
    pub components: u32,
    /// The layout's digest.
    pub layout: u64,
    /// The result of this scatter goes to its callers alone. The log has it as a gather, so no record has this set.
    #[serde(skip)]
    pub is_unstored: bool,
    /// The call that this unstored scatter or gather serves.
    #[serde(skip)]
    pub purpose: Option<Purpose>,
}

impl Spec {
    /// The spec of a scatter into `layout`.
    pub fn new(layout: &Layout, op: Op, ty: Type, tag: u64, fill: u64) -> Spec {
        let (cells, components) = (layout.cells(), layout.components());
        Spec {
            op,
            ty,
            tag,
            fill,
            cells,
            components,
            layout: layout.digest(),
            is_unstored: false,
            purpose: None,
        }
    }

    /// The spec of a gather from `layout`. It has no operation and no fill, so those are the same on all ranks.
    pub fn of_gather(layout: &Layout, ty: Type, tag: u64) -> Spec {
        Spec::new(layout, Op::Sum, ty, tag, 0)
    }

    /// What the log has for the layout of a complex sum, so that it differs from a real one of twice the components.
    pub fn complex_digest(layout_digest: u64) -> u64 {
        !layout_digest
    }

    /// What `layout` has for a sum of format 4 that may be complex. That release stored it like a real one of twice the
    /// components, and opened it as either.
    pub fn unmarked_digest(layout_digest: u64) -> u64 {
        layout_digest ^ 1
    }

    /// Whether the operation applies to the type and to cells of so many components.
    pub fn check(&self) -> Result<(), BadInput> {
        if self.op.is_bitwise() && self.ty.is_float() {
            Err(BadInput::BitwiseOnFloats)
        } else if !(self.components as usize).is_multiple_of(self.op.operand_entries()) {
            Err(BadInput::Unpaired { components: self.components })
        } else {
            Ok(())
        }
    }

    /// A number that differs between unequal specs.
    pub fn digest(&self) -> u64 {
        let fields = [self.op as u64, self.ty as u64, self.tag, self.fill, self.layout];
        fields
            .into_iter()
            .chain(self.purpose.and_then(Purpose::words).into_iter().flatten())
            .fold(1 + u64::from(self.is_unstored), |digest, field| mix(digest.wrapping_add(1) ^ field))
    }

    /// The first field in which two specs differ, with both values in words.
    pub fn difference(&self, other: &Spec) -> Option<(Field, [String; 2])> {
        let both = |show: fn(&Spec) -> String| [show(self), show(other)];
        Some(if self.op != other.op {
            (Field::Operation, both(|spec| format!("{:?}", spec.op)))
        } else if self.ty != other.ty {
            (Field::Type, both(|spec| format!("{:?}", spec.ty)))
        } else if self.layout != other.layout {
            (
                Field::Layout,
                both(|s| format!("{} cells of {} (digest {:x})", s.cells, s.components, s.layout)),
            )
        } else if self.tag != other.tag {
            (Field::Tag, both(|spec| spec.tag.to_string()))
        } else if self.fill != other.fill {
            (Field::Fill, both(|spec| format!("bits {:#x}", spec.fill)))
        } else {
            return None;
        })
    }
}
