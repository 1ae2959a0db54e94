//! Slow disks, and ranks that catch up.

mod catching_up;
mod checkpoints;
mod slow_disks;
