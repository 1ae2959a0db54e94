//! Living in somebody else's process: threads, signals, forks, the heap, the floating-point environment and logs.

pub(crate) mod allocator;
pub(crate) mod close_on_fork;
pub(crate) mod floats;
pub(crate) mod free_lists;
pub(crate) mod heap;
pub(crate) mod kernel_copy;
pub(crate) mod ledger;
pub(crate) mod loader;
pub(crate) mod logs;
pub(crate) mod notes;
pub(crate) mod private;
pub(crate) mod signals;
pub(crate) mod spare;
pub(crate) mod stack;
pub(crate) mod tcp;
pub(crate) mod threads;
pub(crate) mod user;
pub(crate) mod workers;
