//! Runs the Rust programs of the manual as tests.

#[cfg(doctest)]
#[doc = include_str!("../../docs/porting.md")]
struct Porting;
