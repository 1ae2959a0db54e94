//! `coscatter run`: starts the ranks of this machine, and nothing anywhere else. With `--mpi`, MPI's launcher starts all.
//!
//! No process can clean up after its own SIGKILL, so there are two, and each cleans up after the other:
//!
//! ```text
//! launcher          what the user started: settles id, seeds, key and store, and passes signals down
//! └─ supervisor     in a session of its own: starts, restarts and ends the ranks, labels their output
//!    └─ rank ...    each in a process group of its own
//! ```

mod args;
mod bookmark;
mod input;
mod launcher;
mod mpi;
mod nesting;
mod output;
mod port;
mod process;
mod standby;
mod store;
mod supervisor;

pub use args::{Args, SuperviseArgs};
pub use launcher::launch;
pub use store::TemporaryStore;
pub use supervisor::supervise;
