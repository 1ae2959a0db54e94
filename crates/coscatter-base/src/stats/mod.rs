//! What the ranks did in a round, and who held it up.

pub(crate) mod pace;
pub(crate) mod round;
pub(crate) mod seconds;
pub(crate) mod straggler;
pub(crate) mod timeline;
