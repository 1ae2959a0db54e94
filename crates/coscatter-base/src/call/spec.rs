//! What a round computes.

use crate::fault::{BadInput, Field};
use crate::ids::mix;
use crate::layout::Layout;
use serde::{Deserialize, Serialize};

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

/// What a halo's caller has asked for. The scatter that serves it only moves bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HaloSpec {
    /// None for a fill.
    pub op: Option<Op>,
    /// The type of the fields.
    pub ty: Type,
    /// The values that a cell has in all fields together.
    pub width: u32,
}

impl std::fmt::Display for HaloSpec {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let verb = self.op.map_or("fill".to_owned(), |op| format!("{op:?}"));
        write!(f, "halo {verb} of {} {:?} a cell", self.width, self.ty)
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
    /// The call that this unstored scatter serves.
    #[serde(skip)]
    pub halo: Option<HaloSpec>,
}

impl Spec {
    /// The spec of a scatter into `layout`.
    pub fn new(layout: &Layout, op: Op, ty: Type, tag: u64, fill: u64) -> Spec {
        let (cells, components) = (layout.cells(), layout.components());
        Spec { op, ty, tag, fill, cells, components, layout: layout.digest(), is_unstored: false, halo: None }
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
        let halo = |it: HaloSpec| [it.op.map_or(u64::MAX, |op| op as u64), it.ty as u64, it.width.into()];
        fields
            .into_iter()
            .chain(self.halo.into_iter().flat_map(halo))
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
