//! What the survey finds out about the ranks' patterns: whether all remember the same round.

use coscatter_base::Round;
use serde::{Deserialize, Serialize};

/// What the patterns of some ranks remember.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum PatternVersion {
    /// Some rank has no pattern, or they remember different rounds.
    #[default]
    Mixed,
    /// All have a pattern that remembers nothing, and have sent their samples.
    Blank,
    /// All remember this round of this epoch, and have sent no samples.
    Of {
        /// That round.
        round: Round,
        /// Every dictionary had room.
        is_whole: bool,
    },
}

impl PatternVersion {
    /// Adds what other ranks remember.
    pub fn merge(&mut self, other: PatternVersion) {
        *self = match (*self, other) {
            (PatternVersion::Blank, PatternVersion::Blank) => PatternVersion::Blank,
            (PatternVersion::Of { round, is_whole }, PatternVersion::Of { round: theirs, is_whole: too })
                if round == theirs =>
            {
                PatternVersion::Of { round, is_whole: is_whole && too }
            }
            _ => PatternVersion::Mixed,
        };
    }
}
