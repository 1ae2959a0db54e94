//! What a rank does for a spare machine: it answers offers, and says which blocks it holds.

use super::Node;
use coscatter_base::{Malformed, Rank, Time};
use coscatter_control::{Offer, Reply};
use std::net::SocketAddr;

impl Node {
    /// Names ranks to greet beside the seeds, before the first event.
    pub fn set_contacts(&mut self, contacts: Vec<SocketAddr>) {
        self.control.set_contacts(contacts);
    }

    /// The reply to a spare, unless this rank has stopped. Like an event, it can leave work and actions.
    pub fn answer_spare(&mut self, now: Time, offer: &Offer) -> Option<Reply> {
        (!self.stopped).then(|| {
            self.set_time(now);
            let has_loss = self.results.has_loss().filter(|_| self.untold_epoch.is_none());
            self.control.answer_spare(&mut self.mail, offer, has_loss)
        })
    }

    pub(super) fn vacancy_message(&mut self, from: Rank, body: &[u8]) -> Result<(), Malformed> {
        self.control.vacancy_message(&mut self.mail, (from, body), |id| self.results.is_settled(id))
    }
}
