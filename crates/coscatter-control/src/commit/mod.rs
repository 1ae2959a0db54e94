//! Two-phase commit within one epoch, whose decisions a Raft log keeps.

pub(crate) mod coordinator;
mod log;
mod saves;
mod wire;
