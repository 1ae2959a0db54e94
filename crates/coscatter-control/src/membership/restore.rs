//! What `coscatter store restore` does to a saved state. See [`Origin`] for why.
//!
//! The timeline follows from the name alone, so machines need not confer, and a restore can be repeated. The log and the
//! epoch stay as they are: the restored job's first start is an ordinary recovery.

use super::members::{SavedMembers, decode_state};
use crate::history::state::{Fence, Origin, Timeline};
use coscatter_base::Location;

/// Why a store cannot be restored.
#[derive(Debug, PartialEq, Eq)]
pub enum RestoreError {
    Unreadable,
    /// It is a copy of a store of that very timeline, so it would still be taken for its original.
    NameInUse,
}

/// The `saved` state of the store that is `here`, as an original on `timeline`. None if it is that already.
pub fn restored_state(
    saved: &[u8],
    here: Location,
    timeline: Timeline,
) -> Result<Option<Vec<u8>>, RestoreError> {
    let (memory, members) = decode_state(saved).map_err(|_| RestoreError::Unreadable)?;
    match members.origin(&memory, &here) {
        Origin { timeline: own, .. } if own != Some(timeline) => {}
        Origin { fence: Fence::Copied, .. } => return Err(RestoreError::NameInUse),
        _ => return Ok(None),
    }
    let moved_in = memory.epoch.as_ref().map(|epoch| epoch.id);
    let origin = Origin { fence: Fence::Holds, timeline: Some(timeline), moved_in };
    // The members were processes of the other job.
    let members = SavedMembers { location: Some(here), origin, claims: Vec::new(), ..members };
    Ok(Some(members.encode_with(&memory)))
}
