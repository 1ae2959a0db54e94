//! This rank's part in a takeover by a spare.

use super::{Control, Output};
use crate::vacancies::{Draining, Offer, Purpose, Reply, Vacancies};
use coscatter_base::{BlockId, Malformed, Rank, Time};
use coscatter_channel::Mail;
use std::net::SocketAddr;

impl Control {
    /// Has this process greet the ranks at these addresses as it does the seeds, which may have died.
    pub fn set_contacts(&mut self, contacts: Vec<SocketAddr>) {
        self.directory.contacts = contacts;
    }

    pub fn answer_spare(&mut self, mail: &mut Mail, offer: &Offer) -> Reply {
        if let (Purpose::Drain(..), Some(coordinator)) = (&offer.purpose, &self.coordinator) {
            self.vacancies
                .drained(coordinator)
                .for_each(|old| self.directory.tell_of_successor(mail.now, old));
        }
        if let Some(coordinator) = &self.coordinator {
            self.vacancies.ask_restarted(mail, coordinator, &mut self.directory, offer.spare);
        }
        self.vacancies.offer(mail, &self.settings, self.coordinator.as_ref(), offer)
    }

    /// Answers the membership check, unless it has only some of the ranks that a spare is starting.
    pub(super) fn answer_roll(&mut self, now: Time) {
        let Some(attempt) = &mut self.attempt else { return };
        let present = self.coordinator.as_ref().map(|it| &it.roster);
        attempt.awaits_spare =
            present.is_some_and(|it| self.vacancies.splits_a_lease(now, it, &attempt.roster));
        self.out.extend((!attempt.awaits_spare).then_some(Output::ReportState));
    }

    pub(super) fn vacancy_post(&mut self, mail: &mut Mail, is_settled: impl Fn(BlockId) -> bool) {
        let Some((from, message)) = self.directory.polled.take() else { return };
        match Vacancies::answer_post(&message, &is_settled) {
            Some(answer) => self.directory.post_poll(&from, answer),
            // A malformed post is dropped, like any other.
            None => _ = self.vacancy_message(mail, (from.rank, &message), is_settled),
        }
    }

    /// The caller asks whether a drain waits for a checkpoint. Only the leader says so.
    pub fn wants_checkpoint(&mut self, mail: &Mail) -> bool {
        self.vacancies.expect_checkpoints();
        self.coordinator.as_ref().is_some_and(|it| {
            self.vacancies.draining(mail, it).iter().any(|(_, stage)| *stage == Draining::AwaitsCheckpoint)
        })
    }

    /// Whether a drained host's ranks are moving, so that any round that began now would have to be repeated.
    pub fn holds_calls(&self, mail: &Mail) -> bool {
        self.coordinator
            .as_ref()
            .is_some_and(|it| self.vacancies.draining(mail, it).iter().any(|(_, stage)| stage.is_moving()))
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
