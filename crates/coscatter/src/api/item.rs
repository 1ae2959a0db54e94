//! What the bindings' arrays hold: plain numbers, complex ones, or values with payloads.
//!
//! The library knows only plain numbers. An item of two parts is two components of its cell, so an array of n items is
//! one of 2n numbers, without a copy, and a layout has twice the components. Every call of a binding maps them here.

use coscatter_base::{Layout, Op, Pairs, Type};
use coscatter_data::combine::{Element, Located};

/// The type of an array's items. Each names the type of its numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item {
    /// One number.
    Plain(Type),
    /// A real and an imaginary part.
    Complex(Type),
    /// A value and its payload.
    Located(Type),
}

impl Item {
    /// Every item, the plain ones first.
    pub fn all() -> impl Iterator<Item = Item> {
        let types = [Type::F32, Type::F64, Type::I32, Type::I64, Type::U32, Type::U64];
        let complex = [Type::F32, Type::F64].map(Item::Complex);
        types.map(Item::Plain).into_iter().chain(complex).chain(types.map(Item::Located))
    }

    /// That of a round, as far as the log knows. It has a complex sum as a sum of floats.
    pub fn of(op: Op, ty: Type) -> Item {
        if op.takes_pairs() { Item::Located(ty) } else { Item::Plain(ty) }
    }

    /// The type of its numbers.
    pub fn ty(self) -> Type {
        let (Item::Plain(ty) | Item::Complex(ty) | Item::Located(ty)) = self;
        ty
    }

    pub(crate) fn pairs(self) -> Option<Pairs> {
        match self {
            Item::Plain(_) => None,
            Item::Complex(_) => Some(Pairs::Complex),
            Item::Located(_) => Some(Pairs::Located),
        }
    }

    /// How many numbers it has.
    pub fn parts(self) -> usize {
        if matches!(self, Item::Plain(_)) { 1 } else { 2 }
    }

    /// The library's layout, for the caller's layout of these items.
    pub fn flat_layout(self, layout: &Layout) -> Layout {
        layout.clone().with_components(layout.components().saturating_mul(self.parts() as u32))
    }

    /// The items in a cell of so many numbers.
    pub fn components(self, flat: u32) -> u32 {
        flat / self.parts() as u32
    }

    /// Complains if `op` does not apply to these items.
    pub fn check(self, op: Op) -> Result<(), String> {
        match (self, op.takes_pairs()) {
            (Item::Complex(_), _) if op != Op::Sum => {
                Err(format!("complex values have no {op:?}, only a Sum"))
            }
            (Item::Plain(_), true) => Err(format!("{op:?} needs located values, each with its payload")),
            (Item::Located(_), false) => {
                Err(format!("located values have no {op:?}, only a MinLoc and a MaxLoc"))
            }
            _ => Ok(()),
        }
    }

    /// The library's fill for one that is given as an item's parts. A round has room for only one number.
    pub fn fill<T: Element>(self, parts: &[T]) -> Result<T, String> {
        let greatest = u64::MAX >> (65 - 8 * size_of::<T>());
        match self {
            Item::Complex(_) if parts[0].to_raw() != parts[1].to_raw() => {
                Err("a complex fill must have equal parts, as 0 and (NaN, NaN) do".to_owned())
            }
            Item::Located(_) if Located::pairs(parts)[0].payload.to_raw() != greatest => {
                Err(format!("the payload of a fill must be {greatest}"))
            }
            _ => Ok(parts[0]),
        }
    }
}
