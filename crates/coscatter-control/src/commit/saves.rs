//! What a voter knows of the voters' disks.
//!
//! Raft counts acknowledgements, and a failing disk acknowledges a veto unsaved. So each log message also reports
//! saves, and the leader counts those as Raft counts a match index: by majority, and only within its own term.
//! The count may lag behind the disks. It must never run ahead, or sound disks would be taken for old ones.

use coscatter_base::Round;
use serde::{Deserialize, Serialize};

/// What one voter tells the others.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The last term and index that it knows to be on some voter's disk.
    pub anywhere: (u64, u64),
    /// The last decided round that it knows to be on most voters' disks.
    pub by_most: Round,
    /// The term and the round of the last entry on its own disk.
    own: (u64, Round),
}

pub(crate) struct Saves {
    pub report: Report,
    voter_index: usize,
    /// Each voter's `own`.
    by_voter_index: Vec<(u64, Round)>,
}

impl Saves {
    /// `inherited` is the last round of the epoch's first commit state, which is in every memory of the epoch.
    pub fn new(voter_index: usize, voters: usize, inherited: Round) -> Saves {
        let report = Report { by_most: inherited, ..Report::default() };
        Saves { report, voter_index, by_voter_index: vec![report.own; voters] }
    }

    /// This voter's disk has taken the log that ends at `position`, with `round`.
    pub fn saved(&mut self, position: (u64, u64), round: Round) {
        self.report.own = (position.0, round);
        self.hear(self.voter_index, Report { anywhere: position, ..self.report });
    }

    pub fn hear(&mut self, voter_index: usize, report: Report) {
        self.report.anywhere = self.report.anywhere.max(report.anywhere);
        self.report.by_most = self.report.by_most.max(report.by_most);
        self.by_voter_index[voter_index] = self.by_voter_index[voter_index].max(report.own);
    }

    /// On the leader of `term`. A log that ends in its term is a prefix of its own.
    pub fn count(&mut self, term: u64, decided: Round) {
        let rounds = || self.by_voter_index.iter().filter(|own| own.0 == term).map(|own| own.1);
        let is_on_most =
            |round: &Round| rounds().filter(|it| it >= round).count() > self.by_voter_index.len() / 2;
        let by_most = rounds().filter(is_on_most).max().unwrap_or_default();
        self.report.by_most = self.report.by_most.max(by_most.min(decided));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the leader of term 2 makes of these disks, when 7 rounds are decided.
    fn counted(disks: &[(u64, u64)]) -> u64 {
        let mut saves = Saves::new(0, disks.len(), Round(1));
        for (voter_index, &(term, round)) in disks.iter().enumerate() {
            saves.hear(voter_index, Report { own: (term, Round(round)), ..Report::default() });
        }
        saves.count(2, Round(7));
        saves.report.by_most.0
    }

    #[test]
    fn half_of_the_disks_are_not_most() {
        assert_eq!(counted(&[(2, 7), (2, 6), (2, 4), (2, 3)]), 4);
        assert_eq!(counted(&[(2, 7), (2, 6), (2, 5), (2, 3), (0, 0)]), 5);
    }

    #[test]
    fn entries_that_another_leader_may_overwrite_do_not_count_as_saved() {
        assert_eq!(counted(&[(2, 7), (1, 7), (1, 7)]), 1);
        assert_eq!(counted(&[(2, 8), (2, 8), (2, 8)]), 7);
    }
}
