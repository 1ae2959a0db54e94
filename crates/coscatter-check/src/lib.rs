//! An exhaustive check of commit and epoch recovery at small sizes: `cargo xtask model`.
//!
//! Every decision about a commit state is taken by the production code, which `real` calls. The rest is
//! abstracted: `coordinator` is the votes and the majority log, `recovery` and `handover` the two ways to begin
//! an epoch, and `restart` what happens to processes and disks. Where the model differs from the code, it
//! allows more. journal/recovery.md says what is left out. `resize` is a model apart, of rival starts on any stores, and
//! `custody` one of the stores that must be heard before a block is given up. `seats` has starts beside a job that runs,
//! `permit` the beginning of a job, and `exchanges` the calls inside a step.

mod bounds;
mod cases;
mod coordinator;
mod custody;
mod digits;
mod exchanges;
mod finding;
mod handover;
mod path;
mod permit;
mod real;
mod recovery;
mod resize;
mod restart;
mod search;
mod seats;
mod snapshot;
mod state;
mod step;
mod tidy;
mod unsaved;

pub use cases::{Case, Size, cases};
pub use finding::Finding;
pub use path::Path;
pub use search::Report;
