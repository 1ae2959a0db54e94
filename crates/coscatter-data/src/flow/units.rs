//! A gather moves *units*: whole cells, or equal parts of very wide ones. It never looks into one, so all its stages see an array of
//! units, as if each were one wide value.

use coscatter_base::Layout;

/// A tile has at least 64 units, and a small budget must have room for it.
const MOST_VALUES: usize = 256;

/// The values in a unit.
pub(crate) fn values(layout: &Layout) -> u32 {
    layout.widest_part(MOST_VALUES)
}

/// The same cells, whose components are units.
pub(crate) fn layout(layout: &Layout) -> Layout {
    layout.clone().with_components(layout.components() / values(layout))
}

/// Evaluates `$body` with `$size` as a constant, if it is a usual one for a unit. Each copy is then a move or two, and no call.
macro_rules! with_size {
    ($size:ident => $body:expr) => {
        crate::flow::units::with_size!($size => $body; 4, 8, 12, 16, 24, 32)
    };
    ($size:ident => $body:expr; $($bytes:literal),*) => {
        match $size {
            $($bytes => {
                let $size: usize = $bytes;
                $body
            })*
            _ => $body,
        }
    };
}
pub(crate) use with_size;

/// The `nth` of some units of `size` bytes.
#[inline(always)]
pub(crate) fn nth(units: &[u8], nth: usize, size: usize) -> &[u8] {
    &units[nth * size..nth * size + size]
}

#[inline(always)]
pub(crate) fn nth_mut(units: &mut [u8], nth: usize, size: usize) -> &mut [u8] {
    &mut units[nth * size..nth * size + size]
}
