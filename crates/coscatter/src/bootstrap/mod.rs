//! What a rank finds out before it joins: its settings, its launcher, its key and its seeds.

pub(crate) mod allgather;
pub(crate) mod config;
pub(crate) mod interfaces;
pub(crate) mod key;
mod launchers;
pub(crate) mod store_folder;
mod text;
pub(crate) mod world_id;

pub(crate) use text::OWN_NAME;
