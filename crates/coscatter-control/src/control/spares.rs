//! This rank's part in a takeover by a spare.

use super::Control;
use crate::vacancies::{Offer, Reply};
use coscatter_base::{BlockId, Malformed, Rank};
use coscatter_channel::Mail;
use std::net::SocketAddr;

impl Control {
    /// Has this process greet the ranks at these addresses as it does the seeds, which may have died.
    pub fn set_contacts(&mut self, contacts: Vec<SocketAddr>) {
        self.directory.contacts = contacts;
    }

    pub fn answer_spare(&mut self, mail: &mut Mail, offer: &Offer) -> Reply {
        self.vacancies.offer(mail, &self.settings, self.coordinator.as_ref(), offer)
    }

    /// `is_settled` says whether this rank has a block on its disk, or knows that nobody has.
    pub fn vacancy_message(
        &mut self,
        mail: &mut Mail,
        message: (Rank, &[u8]),
        is_settled: impl Fn(BlockId) -> bool,
    ) -> Result<(), Malformed> {
        self.vacancies.handle(mail, (&self.settings, self.coordinator.as_ref()), message, is_settled)
    }
}
