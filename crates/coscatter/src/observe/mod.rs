//! Looking at a job from outside. `coscatter status` and `coscatter report` stand on this.
//!
//! A running job answers [`ask`], and [`jobs_here`] finds the user's own. With
//! [`Config::record`](crate::Config::record), each rank writes a file of JSON, one [`Line`] to a line.
//! `docs/observing.md` says more.

mod badge;
mod line;
mod observer;
mod recorder;
mod superseded;

pub use crate::cases::CaseLog;
pub use crate::config::{LAUNCH, LAUNCHED_RANK, LAUNCHERS_RESTARTS, launch_variable};
pub use crate::net::{ask, ranks_here};
pub use crate::temporary::{
    EARLIER_CLOSES, TEMPORARY_STORE, earlier_closes, holds_unclosed_job, is_temporary,
};
pub use badge::{Job, jobs_here};
pub(crate) use badge::{ancestor_in_place_of, wear as wear_badge};
pub use coscatter_core::model::{Busy, Finish, Limit, Straggler, before_unmap};
pub use coscatter_core::node::{Ended, Neighbour, Overview};
pub use line::{Committed, Line, Place};
pub(crate) use observer::Observer;
pub use superseded::Superseded;
pub(crate) use superseded::launcher_restarts;
