//! Slow disks, and ranks that catch up.

mod catching_up;
mod slow_disks;
