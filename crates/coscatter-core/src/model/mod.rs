//! The words that every other module shares. Nothing here has behaviour over time.

pub mod codec;
pub mod cpu;
mod disk;
mod fault;
pub mod fork;
mod ids;
mod layout;
mod ledger;
pub(crate) mod memory;
mod memory_file;
mod region;
mod roster;
mod settings;
mod spec;
mod stats;
mod stop;
mod straggler;
mod timeline;
mod writes;

pub use codec::Malformed;
pub use disk::{BATCH_BYTES, Batch, BlockId, DiskReply, DiskRequest};
pub use fault::{BadInput, Fault, Field, name_ranks};
pub use ids::{EpochId, Host, Incarnation, Rank, Round, Time, Uptime, mix};
pub use layout::{Layout, LayoutError};
pub use ledger::{Ledger, Outcome, Record};
pub use memory::before_unmap;
pub use region::{Access, Region};
pub use roster::{Card, HostName, Roster, Topology};
pub use settings::{Bug, Durability, Policy, Settings, Terms};
pub use spec::{Op, Spec, Type};
pub use stats::{Estimates, HotRange, Stats};
pub use stop::Stop;
pub use straggler::{Busy, Finish, Limit, Straggler};
pub use timeline::Timeline;
pub use writes::{Cells, Input, Values, Writes};
