//! The data path of coscatter: it moves and combines a round's values, and knows nothing of outcomes.
//!
//! Each module imports only from those before it: [`combine`], [`plan`], `flow`, `source`, `pattern`, `survey`,
//! `workspace`, and side by side `scatter` and `gather`. Programs use `coscatter`.

pub mod combine;
mod flow;
mod gather;
mod pattern;
pub mod plan;
mod scatter;
mod source;
mod survey;
mod workspace;

pub use flow::cargo::Cargo;
pub use flow::conditions::Conditions;
pub use flow::error::ExchangeError;
pub use flow::message::has_entries;
pub use flow::pattern_version::PatternVersion;
pub use gather::Gather;
pub use pattern::Pattern;
pub use scatter::{Exchange, ScatterCall, ToStore};
pub use source::SourceReport;
pub use survey::{Intent, Report};
pub use workspace::Workspace;

/// The digests of sample messages of this crate, which its tests keep up to date.
pub const WIRE_DIGESTS: &str = include_str!("../wire-digests.txt");
