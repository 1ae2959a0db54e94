//! Failure detection: heartbeats along the tree, and suspicion by a quorum.

pub(crate) mod suspicion;
pub(crate) mod watch;
