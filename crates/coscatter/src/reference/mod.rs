//! The exact rules for cases that few programs meet. The manual, in the repository's `docs/`, has the usual ones.

#[doc = include_str!("calls.md")]
pub mod calls {}

#[doc = include_str!("faults.md")]
pub mod faults {}

#[doc = include_str!("launching.md")]
pub mod launching {}

#[doc = include_str!("security.md")]
pub mod security {}

#[doc = include_str!("stores.md")]
pub mod stores {}
