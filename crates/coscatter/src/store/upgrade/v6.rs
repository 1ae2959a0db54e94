//! The state of format 6, frozen, and the step from it to that of today. Its blocks and its memory are as they are now.
//!
//! It records no promised epochs, no tenure, and no blocks that were given up.

use super::v5::Ground;
use coscatter_base::codec::decode;
use coscatter_base::{EpochId, Location, Malformed, Round};
use coscatter_control::history::state::{Memory, Origin};
use coscatter_control::upgraded_state;
use serde::Deserialize;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

/// What follows the memory in a saved state.
#[derive(Deserialize)]
struct Members {
    _uptime: (u64, Duration),
    _claims: Vec<Claim>,
    location: Option<Location>,
    origin: Origin,
    parting_yes: Option<(EpochId, Round)>,
}

/// It is only skipped, as in format 5.
type Claim = (MemberInfo, u64, Duration, Option<(u64, u64, u64)>, bool, u64, Vec<(u64, Ground)>, u32);
type MemberInfo =
    (u32, u64, SocketAddr, Vec<Network>, (String, u64, Option<u32>), u64, (u32, u64, u32, u32, u32));
type Network = (IpAddr, u8, (bool, u32, bool), u16);

pub(super) fn state(memory: &Memory, members: &[u8]) -> Result<Vec<u8>, Malformed> {
    let Members { location, origin, parting_yes, .. } = decode(members)?;
    Ok(upgraded_state(memory, (location, origin), parting_yes))
}
