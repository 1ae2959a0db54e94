//! When the caller hears of an outcome.
//!
//! Invariant: a caller is given a commit only after its rank's disk has answered a save that shows it.

use super::{Action, Node, Notice};

impl Node {
    /// Tells the caller what is decided, once this rank's disk would show it after a crash.
    pub(super) fn settle(&mut self) {
        if self.control.is_recording() {
            return;
        }
        let has_news = !self.untold.is_empty();
        self.told = self.commit_state.clone();
        self.out.extend(
            self.untold.drain(..).map(|commit_state| Action::Notice(Notice::CommitState(commit_state))),
        );
        if let Some(Err(stop)) =
            self.calls.as_mut().map(|calls| calls.settle(&self.commit_state, &self.results.block_store))
        {
            return self.stop(stop);
        }
        // Not before, or a read would show the commit by what it has expired.
        if let Some((epoch, holders)) = self.untold_epoch.take() {
            self.results.block_store.orphan_others(&self.commit_state, |id| epoch.descends_from(id));
            self.results.decided(self.commit_state.clone());
            self.results.start(&mut self.mail, holders, self.commit_state.clone());
        } else if has_news {
            self.results.decided(self.commit_state.clone());
        }
    }
}
