//! When the caller hears of an outcome.
//!
//! Invariant: a caller is given a commit only after its rank's disk has answered a save that shows it.

use super::{Action, Node, Notice};

impl Node {
    /// Tells the caller what is decided, once this rank's disk would show it after a crash.
    pub(super) fn settle(&mut self) {
        if self.commit.is_recording() {
            return;
        }
        let has_news = !self.untold.is_empty();
        self.told = self.ledger.clone();
        self.out.extend(self.untold.drain(..).map(|ledger| Action::Notice(Notice::Ledger(ledger))));
        if let Some(Err(stop)) =
            self.calls.as_mut().map(|calls| calls.settle(&self.ledger, &self.results.shelf))
        {
            return self.stop(stop);
        }
        // Not before, or a read would show the commit by what it has expired.
        if let Some((epoch, holders)) = self.untold_epoch.take() {
            self.results.shelf.orphan_others(&self.ledger, |id| epoch.descends_from(id));
            self.results.decided(self.ledger.clone());
            self.results.start(&mut self.mail, holders, self.ledger.clone());
        } else if has_news {
            self.results.decided(self.ledger.clone());
        }
    }
}
