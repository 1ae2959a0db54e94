//! The way from one epoch to the next while the old log still works: its last record names its successor.
//!
//! Nobody is sealed meanwhile. Until that record is decided the old epoch fails rounds, and from then on the
//! new one does. So no crash can leave the survivors without a log, unless it takes most of the voters.

use super::epoch_config::{Epoch, EpochConfig};
use coscatter_base::{CommitState, EpochId, Fault, Rank};
use serde::{Deserialize, Serialize};

/// An epoch that begins if the log of another says so. Every rank has it before that log is asked.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handover {
    /// The epoch that is to end.
    pub from: EpochId,
    /// The one that is to begin. How many commits it takes over is known only once the old log has ended.
    pub to: Epoch,
    /// Some of the ranks that have restarted.
    pub fresh: Vec<Rank>,
    /// As in a [`EpochConfig`].
    pub extra_replicas: Vec<(Rank, Rank)>,
}

impl Handover {
    /// The last entry of a log that now ends with `tail`, unless it has ended otherwise.
    pub fn last_entry(&self, tail: &CommitState) -> Option<CommitState> {
        (tail.successor().is_none() && !tail.is_closed())
            .then(|| tail.ended(self.to.id, &Fault::Restarted { ranks: self.fresh.clone() }))
    }

    /// How the new epoch begins, if `decided` is that entry.
    pub fn epoch_config(&self, decided: &CommitState) -> Option<EpochConfig> {
        let (mut epoch, extra_replicas) = (self.to.clone(), self.extra_replicas.clone());
        epoch.ancestors.iter_mut().take(1).for_each(|parent| parent.last_commit = decided.last_commit());
        (decided.successor() == Some(epoch.id)).then(|| EpochConfig {
            epoch,
            commit_state: decided.resumed(),
            extra_replicas,
        })
    }
}
