//! Faults that strike while others are being decided.

mod overlaps;
mod twins;
