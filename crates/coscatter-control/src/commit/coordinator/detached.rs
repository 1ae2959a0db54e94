//! A rank whose parent is away *pleads* with the voters for each outcome, and reports to them directly.
//!
//! One death detached ranks up to eight ranks of its host, and a hundred hosts can have one at once. So those turn to the first of
//! their siblings that answers, and the voters and seeds hear from one rank of each host.

use super::{Coordinator, Message};
use coscatter_base::{Fault, Outcome, Rank, Round};
use coscatter_channel::Mail;
use std::time::Duration;

const OUTCOME_REQUEST_GAP: Duration = Duration::from_millis(500);
/// A sibling that takes longer to answer is passed over. A kill must be heard in time, though that one is paused.
const SIBLING_WAIT: Duration = Duration::from_millis(200);

impl Coordinator {
    /// The sibling on this host that speaks for this rank, if it is a detached rank.
    pub fn proxy(&self, mail: &Mail) -> Option<Rank> {
        let is_near = |rank: &Rank| !mail.channels.is_far(*rank);
        let parent = self.parent.filter(|it| !self.keeps_log() && is_near(it) && self.is_away(mail, *it))?;
        let elders = self.roster.topology().children(parent).into_iter().filter(is_near);
        elders.take_while(|&it| it != mail.me).find(|it| {
            !self.replaced.contains_key(it) && !mail.channels.fails_to_answer(mail.now, *it, SIBLING_WAIT)
        })
    }

    /// A sealed rank pleads no more, and would never miss the one that speaks for it to the seeds.
    pub(super) fn watch_proxy(&self, mail: &mut Mail) {
        if let Some(proxy) = self.proxy(mail).filter(|_| self.sealed) {
            mail.offer(proxy, self.topic(), &Message::Ping);
        }
    }

    /// The siblings that have pleaded with this rank as their proxy, and have had no answer.
    pub fn waiting_siblings(&self) -> impl Iterator<Item = Rank> {
        let is_sibling = move |it: &Rank| self.roster.topology().parent(*it) == self.parent;
        self.told.keys().copied().filter(is_sibling)
    }

    /// A detached rank's part in a vote. An outcome request may reach nobody, so it is repeated.
    pub(super) fn request_outcome_as_detached_rank(&mut self, mail: &mut Mail) {
        let proxy = self.proxy(mail);
        let is_new = self.tally.fault.is_some() && !std::mem::replace(&mut self.tally.no_sent, true);
        let has_turned = std::mem::replace(&mut self.tally.proxy, proxy) != proxy;
        if is_new || has_turned || mail.now >= self.tally.request_outcome_at {
            self.tally.request_outcome_at = mail.now + OUTCOME_REQUEST_GAP;
            let fault = self.tally.fault.clone();
            match proxy {
                Some(it) => {
                    _ = self.offer(mail, it, &Message::OutcomeRequest(self.commit_state.progress(), fault))
                }
                None => self.request_outcome(mail, fault, None),
            }
        }
    }

    /// Takes in the outcome request of a rank that has `heard` so much. It is answered once there is more to tell.
    pub(super) fn hear_outcome_request(&mut self, from: Rank, heard: (Round, Round), fault: Option<Fault>) {
        match (fault, &mut self.log) {
            (Some(fault), Some(log)) => log.propose(heard.0.next(), Outcome::Failed(fault)),
            (Some(fault), None) if heard.0 == self.commit_state.decided() => self.vote_no(fault),
            _ => {}
        }
        self.told.entry(from).and_modify(|told| *told = heard.max(*told)).or_insert(heard);
    }

    pub(super) fn request_outcome(&self, mail: &mut Mail, fault: Option<Fault>, except: Option<Rank>) {
        let outcome_request = Message::OutcomeRequest(self.commit_state.progress(), fault);
        for &(voter, _) in self.epoch_config.epoch.voters.iter().filter(|(voter, _)| Some(*voter) != except) {
            self.offer(mail, voter, &outcome_request);
        }
    }
}
