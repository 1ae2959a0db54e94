//! What a rank does for a spare machine: it answers offers, and says which blocks it holds.

use super::{Action, Node, Notice};
use crate::blocks::Results;
use coscatter_base::{BlockId, Malformed, Obstacle, Rank, Time};
use coscatter_control::{Copying, LastLeases, Offer, Reply};
use std::net::SocketAddr;

impl Node {
    /// For a rank that has a launcher: names ranks to greet beside the seeds, until the next epoch begins.
    pub fn set_contacts(&mut self, contacts: Vec<SocketAddr>) {
        self.control.set_contacts(contacts);
    }

    /// Says what stands against moving this rank unasked. Until then that is its lack of a launcher.
    pub fn set_obstacle(&mut self, obstacle: Option<Obstacle>) {
        self.mobility.obstacle = obstacle;
    }

    /// For a job on several launchers: a start that lacks stores which one may have taken over waits, at most until `limit`.
    pub fn await_heirs(&mut self, limit: Time) {
        self.control.await_heirs(limit);
    }

    /// The leases of a voter that gets no further event. Only the next process of its rank may be given them.
    pub fn last_leases(&self) -> Option<LastLeases> {
        self.control.last_leases(&self.mail)
    }

    /// Takes on those of a process that stopped so long before this one's start.
    pub fn inherit_leases(&mut self, last: LastLeases, ago: Time) {
        self.control.inherit_leases(last, ago);
    }

    /// The reply to a spare, unless this rank has stopped. Like an event, it can leave work and actions.
    pub fn answer_spare(&mut self, now: Time, offer: &Offer) -> Option<Reply> {
        (!self.stopped).then(|| {
            self.set_time(now);
            let has_loss = self.results.has_loss().filter(|_| self.untold_epoch.is_none());
            let mut reply = self.control.answer_spare(&mut self.mail, offer, has_loss);
            reply.is_waiting = self.has_open_call();
            reply
        })
    }

    pub(super) fn serve_as_deputy(&mut self) {
        let mut has_advanced = self.control.take_deputys_progress();
        if self.untold_epoch.is_none() {
            let owners = self.control.deputy_for(self.mail.now);
            let copying = self.results.keep_third_copies(&mut self.mail, owners);
            self.control.note_third_copies(&mut self.mail, copying);
            has_advanced |= copying == Copying::Advancing && self.joining.is_some();
        }
        self.out.extend(has_advanced.then_some(Action::Notice(Notice::CatchingUp)));
    }

    pub(super) fn vacancy_message(&mut self, from: Rank, body: &[u8]) -> Result<(), Malformed> {
        let is_settled = is_settled(&self.results, self.control.rereads_since());
        let result = self.control.vacancy_message(&mut self.mail, (from, body), is_settled);
        self.results.reread(self.control.rereads_since());
        result
    }

    /// Takes in any post, which may be such a message.
    /// Whether the job has let this member go, for a later start of its rank.
    pub fn is_released(&self) -> bool {
        self.control.is_released()
    }

    pub(super) fn post(&mut self, post: &[u8]) {
        self.control.post(&mut self.mail, post, is_settled(&self.results, self.control.rereads_since()));
        self.results.reread(self.control.rereads_since());
    }
}

fn is_settled(results: &Results, reread_since: Time) -> impl Fn(BlockId) -> bool {
    move |id| results.has_reread_since(reread_since) && results.is_settled(id)
}
