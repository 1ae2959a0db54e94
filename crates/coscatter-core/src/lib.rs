//! The protocol of coscatter: events in, actions out.
//!
//! This crate opens no socket or file, reads no clock and starts no thread. The `coscatter` crate
//! gives a [`Node`] the real ones, and `coscatter-sim` gives it seeded ones. Programs use `coscatter`.
//!
//! The modules import one way, in the order in which they are listed in ARCHITECTURE.md.

pub mod channel;
pub mod combine;
pub mod commit;
mod exchange;
pub mod model;
pub mod node;
pub mod plan;
mod results;

pub use exchange::Pattern;
pub use node::Node;
