//! From a type that is known only at run time to a Rust type.

/// Calls a generic function with the [`Element`](crate::Element) that a [`Type`](crate::Type) names.
///
/// It is for code that learns the type at run time: from another language, or from a [`Commit`](crate::Commit).
///
/// ```
/// use coscatter::{Element, Type, with_element};
///
/// fn bytes<T: Element>(values: usize) -> usize {
///     values * size_of::<T>()
/// }
/// assert_eq!(with_element!(Type::F32, bytes(10)), 40);
/// ```
#[macro_export]
macro_rules! with_element {
    ($ty:expr, $function:ident($($argument:expr),*)) => {
        match $ty {
            $crate::Type::F32 => $function::<f32>($($argument),*),
            $crate::Type::F64 => $function::<f64>($($argument),*),
            $crate::Type::I32 => $function::<i32>($($argument),*),
            $crate::Type::I64 => $function::<i64>($($argument),*),
            $crate::Type::U32 => $function::<u32>($($argument),*),
            $crate::Type::U64 => $function::<u64>($($argument),*),
        }
    };
}
