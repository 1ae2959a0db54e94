//! Checks on what a C caller passes. A complaint is a sentence about one argument.

use std::ffi::{CStr, c_char};
use std::mem::MaybeUninit;
use std::ptr::NonNull;
use std::time::Duration;

pub(crate) type Checked<T> = Result<T, String>;

pub(crate) fn given<T>(argument: Option<T>, name: &str) -> Checked<T> {
    argument.ok_or_else(|| format!("`{name}` is NULL"))
}

/// The place for a new handle, made null so that it is never stale after an error.
pub(crate) fn cleared<'a, T>(
    place: Option<&'a mut MaybeUninit<Option<Box<T>>>>,
    name: &str,
) -> Checked<&'a mut Option<Box<T>>> {
    Ok(given(place, name)?.write(None))
}

/// `count` items of the caller's. An empty array may be null, as `std::vector` makes it.
pub(crate) fn items<T>(data: *const T, count: usize, name: &str) -> Checked<NonNull<[T]>> {
    let start = if count == 0 { NonNull::dangling() } else { given(NonNull::new(data.cast_mut()), name)? };
    if !start.is_aligned() {
        return Err(format!("`{name}` is not aligned to {} bytes", align_of::<T>()));
    }
    if std::alloc::Layout::array::<T>(count).is_err() {
        return Err(format!("`{name}` cannot hold {count} items; is its count negative?"));
    }
    Ok(NonNull::slice_from_raw_parts(start, count))
}

/// # Safety
/// `text` is null, or a C string that outlives the result.
pub(crate) unsafe fn text<'a>(text: *const c_char, name: &str) -> Checked<&'a str> {
    given((!text.is_null()).then_some(()), name)?;
    // SAFETY: it is not null, and the caller vouches for the rest.
    unsafe { CStr::from_ptr(text) }.to_str().map_err(|_| format!("`{name}` is not UTF-8"))
}

/// Zero means that the caller gives none, as in a struct initialised with `{0}`.
pub(crate) fn deadline(seconds: f64) -> Checked<Option<Duration>> {
    (seconds != 0.0).then(|| duration(seconds)).transpose()
}

pub(crate) fn duration(seconds: f64) -> Checked<Duration> {
    Duration::try_from_secs_f64(seconds).map_err(|_| format!("{seconds} is not a number of seconds to wait"))
}

pub(crate) fn layers(ghosts: &[i32]) -> Checked<Vec<u64>> {
    let all = ghosts.iter().map(|&layers| layers.try_into()).collect::<Result<_, _>>();
    all.map_err(|_| format!("`ghosts` is {ghosts:?}, but needs a count for each axis"))
}

pub(crate) fn rank(rank: i32, ranks: usize) -> Checked<usize> {
    let inside = usize::try_from(rank).ok().filter(|&rank| rank < ranks);
    inside.ok_or_else(|| format!("there is no rank {rank} among {ranks}"))
}
