//! Answers that wait for a block to be read from the disk, or written to it.

use super::Node;
use super::calls::Calls;
use std::collections::BTreeSet;

impl Node {
    /// Has the blocks loaded that callers wait for and that are not held in memory. True if a load can begin.
    pub(super) fn load_watched(&mut self) -> bool {
        let mut wanted = BTreeSet::new();
        if self.results.has_surplus && self.calls.iter().flat_map(Calls::watched).next().is_some() {
            self.settle();
            let watched = self.calls.iter().flat_map(Calls::watched);
            let kept = watched.filter_map(|round| self.commit_state.readable().find(|it| it.round == round));
            wanted.extend(kept.map(|record| record.block(self.settings.rank)));
        }
        for id in wanted.extract_if(.., |&id| self.results.is_unavailable(self.mail.now, id)) {
            self.calls.iter_mut().for_each(|calls| calls.refuse_unloaded(id.round));
        }
        self.results.load_own(&mut self.mail, wanted)
    }

    /// A block that has gone from the disk would end with the process, so it is written first.
    pub(super) fn leave_when_stored(&mut self) {
        if self.is_leaving && !self.results.is_storing_again() {
            self.is_leaving = false;
            self.calls.iter_mut().for_each(Calls::leave);
        }
    }
}
