//! A collective call: what it computes, and the caller's arrays.

pub(crate) mod gathering;
pub(crate) mod spec;
pub(crate) mod writes;
