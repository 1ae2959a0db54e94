//! Whether a claim's holder saw its process join, and which command started that.

use coscatter_base::LaunchCommand;
use serde::{Deserialize, Serialize};

/// The saved states of releases up to 0.2 have only the first two, as a `bool`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Provenance {
    Hearsay,
    Witnessed,
    Launched { is_witnessed: bool, command: LaunchCommand },
}

impl Provenance {
    pub fn new(is_witnessed: bool, command: Option<LaunchCommand>) -> Provenance {
        match command {
            Some(command) => Provenance::Launched { is_witnessed, command },
            None if is_witnessed => Provenance::Witnessed,
            None => Provenance::Hearsay,
        }
    }

    /// Whoever has this copy saw the process join. Hearsay can understate an age by any amount.
    pub fn is_witnessed(self) -> bool {
        matches!(self, Provenance::Witnessed | Provenance::Launched { is_witnessed: true, .. })
    }

    pub fn witnessed(self, is_witnessed: bool) -> Provenance {
        Provenance::new(is_witnessed, self.command())
    }

    pub fn command(self) -> Option<LaunchCommand> {
        if let Provenance::Launched { command, .. } = self { Some(command) } else { None }
    }
}
