//! The progress engine, which drives the node, and the queue by which callers reach it.

pub(crate) mod engine;
pub(crate) mod requests;
