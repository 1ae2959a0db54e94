//! The words that the other crates of coscatter share. Nothing here has behaviour over time. Programs use `coscatter`.

mod call;
pub mod codec;
mod commit_state;
mod disk;
mod fault;
mod ids;
mod layout;
mod lists;
mod lost_stores;
pub mod networks;
mod settings;
mod slow_host;
mod stats;
mod stop;
mod topology;
mod world_id;

pub use call::gathering::{Gathering, ValuesMut};
pub use call::spec::{Collective, HaloSpec, Op, Pairs, Purpose, Spec, Type};
pub use call::writes::{Cells, Input, Next, Stencils, Values, Writes};
pub use codec::Malformed;
pub use commit_state::{CheckpointRecord, CheckpointSpec, CommitState, Outcome, Record};
pub use disk::{
    AnnexedStore, BATCH_BYTES, Batch, DiskReply, DiskRequest, LEAST_RECORD_BYTES, Location, OtherStore,
    SHORT_BATCH_BYTES, SpillRequest,
};
pub use fault::{BadInput, Fault, Field, name_ranks};
pub use ids::{BlockId, EpochId, Host, Incarnation, Rank, Round, Time, Uptime, mix};
pub use layout::{BoxList, Cuboid, GridError, Layout, LayoutError, Order, Subarray};
pub use lists::{NoMemory, try_collect, try_push};
pub use lost_stores::LostStores;
pub use settings::{Bug, Durability, JobConfig, LinkSpeed, Policy, Settings};
pub use slow_host::{Mobility, Obstacle, Remedy, Resumption, SlowHost};
pub use stats::pace::{Lag, Lags, Paces};
pub use stats::round::{Estimates, HotRange, Stats};
pub use stats::straggler::{Busy, Finish, Limit, Straggler};
pub use stats::timeline::Timeline;
pub use stop::Stop;
pub use topology::{HostName, MemberInfo, Roster, Topology};
pub use world_id::{Permit, WorldId};
