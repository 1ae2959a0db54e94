//! The caller's arrays, as every kind of call takes them.

use crate::args::Checked;
use crate::codes::{TypeCode, item_of, type_code};
use coscatter::Item;
use std::ffi::c_void;
use std::ptr::NonNull;

/// Indices or values of the caller's. coscatter_array_of(pointer, count) makes one.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Array {
    /// The first item. It may be NULL if there are none.
    pub data: *const c_void,
    /// The number of items.
    pub count: usize,
    /// Their type. Indices may have any of the integer types.
    pub r#type: TypeCode,
}

impl Array {
    /// What its items are, and the same memory as plain numbers.
    pub(crate) fn flat(self) -> Checked<(Item, Array)> {
        let item = item_of(self.r#type)?;
        Ok((
            item,
            Array { count: self.count.saturating_mul(item.parts()), r#type: type_code(item.ty()), ..self },
        ))
    }
}

pub(crate) fn overlap<A, B>(one: NonNull<[A]>, other: NonNull<[B]>) -> bool {
    let (start, other_start) = (one.addr().get(), other.addr().get());
    let end = start.saturating_add(one.len() * size_of::<A>());
    start.max(other_start) < end.min(other_start.saturating_add(other.len() * size_of::<B>()))
}
