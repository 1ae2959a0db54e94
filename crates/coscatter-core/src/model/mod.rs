//! The words that every other module shares. Nothing here has behaviour over time.

mod allowance;
pub mod codec;
pub mod cpu;
mod disk;
mod fault;
pub mod fork;
mod gathering;
mod ids;
mod intent;
mod layout;
mod ledger;
pub(crate) mod memory;
mod memory_file;
mod mman;
mod region;
mod roster;
mod seconds;
mod settings;
mod spec;
pub mod standard_streams;
mod stats;
mod stop;
mod straggler;
mod timeline;
pub mod wire;
mod writes;

pub use allowance::Allowance;
pub use codec::Malformed;
pub use disk::{
    BATCH_BYTES, Batch, BlockId, DiskReply, DiskRequest, LEAST_RECORD_BYTES, LockId, OtherStore, Predecessor,
    SHORT_BATCH_BYTES,
};
pub use fault::{BadInput, Fault, Field, name_ranks};
pub use gathering::{Gathering, ValuesMut};
pub use ids::{EpochId, Host, Incarnation, Rank, Round, Time, Uptime, mix};
pub use intent::{Case, Intent, LastWorld, Origin, Topic};
pub use layout::{GridError, Layout, LayoutError, Order};
pub use ledger::{Ledger, Outcome, Record};
pub use memory::{before_unmap, expect_copies, shield_locks};
pub use memory_file::ask_for_spare_descriptors;
pub(crate) use region::HUGE_PAGE_BYTES;
pub use region::{Access, Region};
pub use roster::{Card, HostName, Roster, Topology};
pub use settings::{Bug, Durability, Policy, Settings, Terms};
pub use spec::{Op, Spec, Type};
pub use stats::{Estimates, HotRange, Stats};
pub use stop::Stop;
pub use straggler::{Busy, Finish, Limit, Straggler};
pub use timeline::Timeline;
pub use writes::{Cells, Input, Next, Values, Writes};
