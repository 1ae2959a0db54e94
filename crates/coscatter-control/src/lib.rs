//! The control protocol of coscatter: who is in the job, and what has been decided. Nothing here knows of cells.
//!
//! Each module imports only from those before it: [`history`], `liveness`, `commit`, `membership`, `recovery`,
//! `vacancies`, and `control`, which joins them into one rank's [`Control`]. Programs use `coscatter`.

#![allow(missing_docs)]

mod commit;
mod control;
pub mod history;
mod liveness;
mod membership;
mod recovery;
mod vacancies;

pub use control::{Control, Output};
pub use liveness::watch::Heartbeat;
pub use membership::members::{
    has_only_promised, last_location, may_be_needed, timeline_of, upgraded_state, voter_name,
};
pub use membership::restore::{RestoreError, restored_state};
pub use vacancies::{
    Cause, Copying, Draining, Duty, Ending, Hold, LastLeases, Leaseholder, Move, Offer, Process, Purpose,
    Reply, Survey, Verdict, reserve_seeds,
};

/// The digests of sample messages of this crate, which its tests keep up to date.
pub const WIRE_DIGESTS: &str = include_str!("../wire-digests.txt");
