//! Which process is each rank: how they find each other, and how an older one is fenced.

pub(crate) mod directory;
pub(crate) mod fencing;
pub(crate) mod members;
pub(crate) mod restore;
pub(crate) mod store_kind;
