//! Combining scatters into a distributed array.
//!
//! Every process of a job, a *rank*, holds values and the cells that they are aimed at. A scatter
//! merges all values aimed at one cell, by a sum or another [`Op`], into a new array.
//!
//! ```
//! use coscatter::{Config, Layout, Sum, World};
//!
//! let world = World::join(Config::from_env()?)?; // with no launcher, a world of one
//! let grid = Layout::blocks(1000, world.size());
//! let (cells, masses) = ([17_u32, 17, 999], [0.5, 0.25, 2.0]);
//! let mass = world.scatter(&grid, Sum, &cells, &masses)?; // committed everywhere, or failed everywhere
//! assert_eq!(mass.read(&[17])?, [0.75 * world.size() as f64]);
//! world.close()?;
//! # Ok::<(), coscatter::Error>(())
//! ```
//!
//! # Guarantees
//!
//! - **All or nothing.** Each collective call is a numbered *round*. It commits on every rank or
//!   fails on every rank, with the same [`Fault`]. Rounds are decided in order. Many halos can be one round: see [`World::step`].
//! - **One answer.** Every write counts once. A float sum is the exact sum, rounded once, so it has
//!   the same bits for any number of ranks, any route and any retry.
//! - **No guesses.** A rank that cannot know an outcome waits, or at its deadline is told
//!   [`Error::InDoubt`].
//! - **Results last.** The last few committed rounds can be read from any rank. Unless the job is
//!   [`Durability::Bare`], they survive crashes and restarts.
//! - **Bounded memory.** See [`World::memory_bound_bytes`]. Skew and stalled peers don't raise it.
//!
//! A [`World`] runs two to five threads. They block all signals, and it installs no
//! signal handlers. A forked child has none of its sockets and locks.

mod api;
mod bootstrap;
mod error;
pub mod observe;
mod os;
mod progress;
#[cfg(doc)]
pub mod reference;
mod store;
mod transport;

pub use api::checkpoint::Checkpoint;
#[doc(hidden)] // For the bindings, whose arrays may overlap.
pub use api::guarded::{Guarded, Role};
pub use api::halo::{Halo, PendingHalo};
pub use api::input::Index;
#[doc(hidden)] // For the bindings, whose arrays may hold complex numbers and pairs.
pub use api::item::Item;
#[doc(hidden)]
pub use api::on_demand::check_not_in_callback;
pub use api::on_demand::{Accumulation, CallbackResult, Chunk};
pub use api::options::Options;
#[doc(hidden)]
pub use api::output::check_output;
pub use api::particles::{Cloud, Real};
pub use api::pattern::Pattern;
pub use api::pending::Pending;
#[doc(hidden)]
pub use api::pending::Stay;
pub use api::records::{Arrived, Records};
pub use api::scattered::{Commit, Scattered};
pub use api::step::Step;
#[doc(hidden)]
pub use api::untyped::{Reading, TakenType};
pub use api::world::World;
pub use bootstrap::config::{Config, Durability};
pub use bootstrap::key::Key;
pub use coscatter_base::Op::{And, Max, MaxLoc, Min, MinLoc, Or, Sum, Xor};
pub use coscatter_base::{
    BadInput, Estimates, Fault, Field, GridError, HotRange, Layout, LayoutError, LinkSpeed, LostStores, Op,
    Order, Policy, Rank, Round, Stats, Timeline, Type,
};
#[doc(hidden)]
pub use coscatter_base::{BoxList, NoMemory};
pub use coscatter_core::halo::FieldMut;
pub use coscatter_core::node::{Status, Stop};
pub use coscatter_data::combine::{Element, LocalCopy, Located};
pub use coscatter_os::cpu::Simd;
#[doc(hidden)] // For Python, whose `local` is a copy.
pub use coscatter_os::expect_copies;
pub use error::{Error, Result};
pub use os::allocator::Allocator;
#[doc(hidden)] // For the bindings, which convert floats too.
pub use os::floats::with_default_floats;
#[doc(hidden)] // For the bindings, which allocate too.
pub use os::signals::OneCall;
#[doc(hidden)] // For the bindings, which start a thread too.
pub use os::threads::thread_local_bytes;
#[doc(hidden)]
pub use progress::requests::while_wanted;
#[doc(hidden)] // For `coscatter export`.
pub use store::sync_folder;
pub use store::{Export, Restored, new_job, restore_stores};
