//! What the survey finds out about the ranks' patterns: whether all remember the same round.

use crate::model::Round;
use serde::{Deserialize, Serialize};

/// What the patterns of some ranks remember.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Recall {
    /// Some rank has no pattern, or they remember different rounds.
    #[default]
    Mixed,
    /// All have a pattern that remembers nothing, and have sent their samples.
    Blank,
    /// All remember this round of this epoch, and have sent no samples. `is_whole` if every dictionary had room.
    Of { round: Round, is_whole: bool },
}

impl Recall {
    pub fn merge(&mut self, other: Recall) {
        *self = match (*self, other) {
            (Recall::Blank, Recall::Blank) => Recall::Blank,
            (Recall::Of { round, is_whole }, Recall::Of { round: theirs, is_whole: too })
                if round == theirs =>
            {
                Recall::Of { round, is_whole: is_whole && too }
            }
            _ => Recall::Mixed,
        };
    }
}
