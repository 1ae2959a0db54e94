//! Checks a step's answer without the library's float arithmetic. See `journal/checking-answers.md`.
//!
//! The fingerprint covers every cell of a sum, and notices a write that is lost, doubled or misplaced.
//! The reference covers all cells of a small job and a sample of a large one, and notices a wrong last bit.

mod fingerprint;
mod reference;
mod tally;

pub use fingerprint::{Fingerprint, Imbalance, Verdict};
pub use reference::Reference;
