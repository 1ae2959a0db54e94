//! What the protocol needs of the kernel and the processor: mapped memory, forks, jobs for threads and vector instructions.
//!
//! The crates of the protocol make no system call but through this one. Programs use `coscatter`.

mod allowance;
pub mod cpu;
mod crew;
mod file_size;
pub mod fork;
pub mod memory;
mod memory_file;
mod mman;
mod region;
pub mod standard_streams;

pub use allowance::Allowance;
pub use crew::{Crew, Shared, Workers};
pub use file_size::growing_a_file;
pub use memory::{before_unmap, expect_copies, shield_locks};
pub use memory_file::ask_for_spare_descriptors;
pub use region::{Access, HUGE_PAGE_BYTES, Region, populate};
pub use rustix::param::page_size;
