//! Samples, summaries, plans and routes. Nothing here knows of values.
//!
//! 1. Each rank runs its cells through a [`Sampler`], and a host unites its ranks' [`Sample`]s.
//! 2. The host's first rank makes a [`Summary`]. Summaries are merged up the tree of hosts.
//! 3. Rank 0 makes the [`Plan`]: the few ranges that are merged away from their owners. A host
//!    that held up the last rounds gets a smaller share, by the [`Weights`].
//! 4. Each rank lays the plan over the [`Tiling`]. The [`Routes`] give every value a bucket and a merger.
//!
//! A poor plan costs time only. Whatever a peer puts in a sample or a summary, the plan is valid.

mod adaptive;
mod deal;
mod dealt;
mod estimates;
mod exponents;
mod lane;
mod links;
mod loads;
mod moves;
mod phase;
mod routes;
mod sample;
mod stretch;
mod summary;
#[cfg(test)]
pub(crate) mod tests;
mod tiling;
mod weights;
mod zones;

pub use coscatter_base::LinkSpeed;
pub use exponents::Exponents;
pub(crate) use exponents::Usual;
pub use lane::Lane;
pub use links::{Judge, LeastMean, Links};
pub use moves::{Bundling, Plan, Reuse};
pub(crate) use routes::SPARE_SHARE;
pub use routes::{Bucket, FEWEST_SLOTS, Routes};
pub use sample::{Sample, Sampler};
pub use summary::Summary;
pub use tiling::{Tile, Tiling};
pub use weights::{Balancer, Finishes, Weights};
pub(crate) use zones::{ZoneShape, Zones};
