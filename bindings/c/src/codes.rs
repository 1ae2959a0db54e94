//! Operations and types as C names them: plain integers, since C can put any number in an enum.
//! Their ranges differ and leave out 0, so that a swapped or forgotten argument is caught.

use coscatter::{Item, Op, Type};

/// How values aimed at one cell are merged: COSCATTER_SUM, _MAX, _MIN, _OR, _AND, _XOR, _MINLOC or _MAXLOC.
pub type OpCode = i32;
/// For floats the exact sum, rounded once. Integers wrap.
pub const COSCATTER_SUM: OpCode = 101;
/// The greatest value. Any NaN makes the cell NaN.
pub const COSCATTER_MAX: OpCode = 102;
/// The least value. Any NaN makes the cell NaN.
pub const COSCATTER_MIN: OpCode = 103;
/// Bitwise or, on integers only.
pub const COSCATTER_OR: OpCode = 104;
/// Bitwise and, on integers only.
pub const COSCATTER_AND: OpCode = 105;
/// Bitwise exclusive or, on integers only.
pub const COSCATTER_XOR: OpCode = 106;
/// The least value with its payload, as MPI_MINLOC, on located values only. Among equals the least payload wins.
pub const COSCATTER_MINLOC: OpCode = 107;
/// The greatest value with its payload, as MPI_MAXLOC, on located values only. Among equals the least payload wins.
pub const COSCATTER_MAXLOC: OpCode = 108;
/// Only for a halo: its ghosts get the bits of their cells, as in coscatter_halo_fill.
pub const COSCATTER_FILL: OpCode = 110;

/// The type of values or indices: COSCATTER_F32, _F64, _I32, _I64, _U32 or _U64.
/// Values may also be complex, for a sum, or located, for COSCATTER_MINLOC and _MAXLOC. Counts and components are then
/// of such items, but coscatter_memory_bound and the limit on components count each as two.
pub type TypeCode = i32;
/// float
pub const COSCATTER_F32: TypeCode = 201;
/// double
pub const COSCATTER_F64: TypeCode = 202;
/// int32_t
pub const COSCATTER_I32: TypeCode = 203;
/// int64_t
pub const COSCATTER_I64: TypeCode = 204;
/// uint32_t
pub const COSCATTER_U32: TypeCode = 205;
/// uint64_t
pub const COSCATTER_U64: TypeCode = 206;
/// float _Complex. A fill must have equal parts.
pub const COSCATTER_F32_COMPLEX: TypeCode = 211;
/// double _Complex. A fill must have equal parts.
pub const COSCATTER_F64_COMPLEX: TypeCode = 212;
/// coscatter_located_f32
pub const COSCATTER_F32_LOCATED: TypeCode = 221;
/// coscatter_located_f64
pub const COSCATTER_F64_LOCATED: TypeCode = 222;
/// coscatter_located_i32
pub const COSCATTER_I32_LOCATED: TypeCode = 223;
/// coscatter_located_i64
pub const COSCATTER_I64_LOCATED: TypeCode = 224;
/// coscatter_located_u32
pub const COSCATTER_U32_LOCATED: TypeCode = 225;
/// coscatter_located_u64
pub const COSCATTER_U64_LOCATED: TypeCode = 226;

pub(crate) fn op_code(op: Op) -> OpCode {
    match op {
        Op::Sum => COSCATTER_SUM,
        Op::Max => COSCATTER_MAX,
        Op::Min => COSCATTER_MIN,
        Op::Or => COSCATTER_OR,
        Op::And => COSCATTER_AND,
        Op::Xor => COSCATTER_XOR,
        Op::MinLoc => COSCATTER_MINLOC,
        Op::MaxLoc => COSCATTER_MAXLOC,
    }
}

pub(crate) fn type_code(ty: Type) -> TypeCode {
    match ty {
        Type::F32 => COSCATTER_F32,
        Type::F64 => COSCATTER_F64,
        Type::I32 => COSCATTER_I32,
        Type::I64 => COSCATTER_I64,
        Type::U32 => COSCATTER_U32,
        Type::U64 => COSCATTER_U64,
    }
}

pub(crate) fn item_code(item: Item) -> TypeCode {
    match item {
        Item::Plain(ty) => type_code(ty),
        Item::Complex(Type::F32) => COSCATTER_F32_COMPLEX,
        Item::Complex(_) => COSCATTER_F64_COMPLEX,
        Item::Located(Type::F32) => COSCATTER_F32_LOCATED,
        Item::Located(Type::F64) => COSCATTER_F64_LOCATED,
        Item::Located(Type::I32) => COSCATTER_I32_LOCATED,
        Item::Located(Type::I64) => COSCATTER_I64_LOCATED,
        Item::Located(Type::U32) => COSCATTER_U32_LOCATED,
        Item::Located(Type::U64) => COSCATTER_U64_LOCATED,
    }
}

pub(crate) fn op_of(code: OpCode) -> Result<Op, String> {
    let op = Op::ALL.into_iter().find(|&op| op_code(op) == code);
    op.ok_or_else(|| format!("{code} is not an operation such as COSCATTER_SUM"))
}

pub(crate) fn item_of(code: TypeCode) -> Result<Item, String> {
    let item = Item::all().find(|&item| item_code(item) == code);
    item.ok_or_else(|| format!("{code} is not a type such as COSCATTER_F64"))
}

/// The type of plain numbers, such as indices or the values of a flat array.
pub(crate) fn type_of(code: TypeCode) -> Result<Type, String> {
    match item_of(code)? {
        Item::Plain(ty) => Ok(ty),
        other => Err(format!("{other:?} is given where plain numbers are needed")),
    }
}

/// Calls a function whose first type parameter is the type of the indices, or else complains of their type code.
macro_rules! with_index {
    ($code:expr, $function:ident $(::<_, $rest:ty>)? ($($argument:expr),*)) => {
        match $crate::codes::type_of($code)? {
            coscatter::Type::I32 => $function::<i32 $(, $rest)?>($($argument),*),
            coscatter::Type::I64 => $function::<i64 $(, $rest)?>($($argument),*),
            coscatter::Type::U32 => $function::<u32 $(, $rest)?>($($argument),*),
            coscatter::Type::U64 => $function::<u64 $(, $rest)?>($($argument),*),
            coscatter::Type::F32 | coscatter::Type::F64 => Err("`cells` must be integers".to_owned()),
        }
    };
}
pub(crate) use with_index;
