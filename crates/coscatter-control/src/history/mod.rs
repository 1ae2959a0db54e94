//! What ranks remember of epochs and their logs, and the rules by which a new epoch adopts one.

pub(crate) mod epoch_config;
pub(crate) mod handover;
pub(crate) mod inventory;
pub mod state;
