//! Whether a claim's holder saw its process join.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Provenance {
    Hearsay,
    Witnessed,
    /// Saved states of format 7 have this, with a digest of the launcher's command and its role.
    Launched {
        is_witnessed: bool,
        command: (u64, u32),
    },
}

impl Provenance {
    pub fn new(is_witnessed: bool) -> Provenance {
        if is_witnessed { Provenance::Witnessed } else { Provenance::Hearsay }
    }

    /// Whoever has this copy saw the process join. Hearsay can understate an age by any amount.
    pub fn is_witnessed(self) -> bool {
        matches!(self, Provenance::Witnessed | Provenance::Launched { is_witnessed: true, .. })
    }
}
