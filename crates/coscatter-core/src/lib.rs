//! The protocol of coscatter: events in, actions out.
//!
//! A [`Node`] joins the data path, the control protocol and the kept blocks into one rank. It opens no socket or file,
//! reads no clock and starts no thread. The `coscatter` crate gives it the real ones, and `coscatter-sim` gives it
//! seeded ones. Programs use `coscatter`.

mod blocks;
pub mod halo;
pub mod node;
mod refusal;
pub mod step;
pub mod wire;

pub use blocks::{AND_FOLLOWING, CheckpointIndex, Extent, Label};
pub use node::Node;
