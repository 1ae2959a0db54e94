//! Slow disks, and ranks that catch up.

mod bad_files;
mod catching_up;
mod checkpoints;
mod slow_disks;
