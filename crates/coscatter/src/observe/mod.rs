//! Looking at a job from outside. `coscatter status` and `coscatter report` stand on this.
//!
//! A running job answers [`ask`], and [`jobs_here`] finds the user's own. With
//! [`Config::record`](crate::Config::record), each rank writes a file of JSON, one [`Line`] to a line.
//! `docs/observing.md` says more.

mod courier;
mod line;
mod locator;
mod logbook;
mod observer;
mod recorder;

pub use crate::bootstrap::config::{
    LAUNCH, LAUNCHED_RANK, LAUNCHERS_RESTARTS, LaunchedJob, MpiStart, TEMPORARY_STORE, is_temporary,
    known_seeds_variable,
};
pub use crate::bootstrap::store_folder::holds_unclosed_job;
pub use crate::bootstrap::world_id::remove_stale_ids;
pub use crate::os::ledger::Ledger;
pub use crate::store::{grant_permit, job_in_store, make_job, read_in_store, write_in_store};
pub use crate::transport::{ask, ranks_here};
pub use coscatter_base::{Busy, Finish, Lag, Limit, Obstacle, Remedy, SlowHost, Straggler, name_ranks};
pub use coscatter_control::{
    Cause, Draining, Duty, Ending, Leaseholder, Offer, Process, Purpose, Reply, Verdict,
};
pub use coscatter_core::node::{Ended, Neighbour, Overview};
pub use coscatter_os::before_unmap;
pub use courier::Courier;
pub use line::{Committed, Line, Place};
pub use locator::{Job, groups_of_hidden_ranks, jobs_here};
pub(crate) use locator::{ancestor_in_place_of, wear as wear_locator};
pub(crate) use logbook::has_lease;
pub use logbook::{Logbook, Note};
pub(crate) use observer::Observer;
