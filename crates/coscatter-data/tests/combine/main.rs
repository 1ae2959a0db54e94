//! Accumulators against a big-integer reference, and runs against their encoding.

mod accumulators;
mod any_route;
mod block;
mod encoding;
mod pieces;
mod reference;
mod values;
