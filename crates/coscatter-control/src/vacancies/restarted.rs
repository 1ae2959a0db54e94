//! Polls the holders that have restarted while rank 0 is away.
//!
//! Only rank 0 calls the roll, so no channel leads to them. The seeds know where they are, and they are asked by post.

use super::Vacancies;
use super::poll::Message;
use crate::commit::coordinator::Coordinator;
use crate::membership::directory::Directory;
use coscatter_base::codec::{decode, encode};
use coscatter_base::{BlockId, MemberInfo, Rank, Settings, Time};
use coscatter_channel::Mail;
use std::time::Duration;

pub(super) const POST_GAP: Duration = Duration::from_millis(250);

impl Vacancies {
    /// Repeats by post what the polls have asked in vain.
    pub fn ask_restarted(&mut self, mail: &Mail, coordinator: &Coordinator, directory: &mut Directory) {
        if !mail.channels.suspects().contains(&Rank(0)) {
            return;
        }
        for poll in self.polls.values_mut().filter(|it| !it.unheld.is_empty() && !it.is_over(mail.now)) {
            if mail.now < poll.began + POST_GAP * (poll.posts + 1) {
                continue;
            }
            if poll.posts == 0 {
                directory.ask_seeds(mail.now);
            }
            poll.posts += 1;
            for (holder, question) in poll.questions(coordinator) {
                if let Some(newcomer) = directory.newcomer(holder).cloned() {
                    directory.post_poll(&newcomer, encode(&(poll.of.id, poll.number, question)));
                }
            }
        }
    }

    /// Takes in a post, unless it is an answer that a channel could have brought too.
    pub fn take_post(
        &mut self,
        (now, settings): (Time, &Settings),
        directory: &mut Directory,
        (from, bytes): (&MemberInfo, &[u8]),
        keeps_log: bool,
        is_settled: impl Fn(BlockId) -> bool,
    ) -> bool {
        let Ok((id, number, message)) = decode::<(u64, u64, Message)>(bytes) else { return false };
        let answer = match message {
            Message::Ask(question) => Some(Message::Holds(self.holder.answer(now, question, is_settled))),
            Message::Hail => Some(Message::Here),
            Message::Here => {
                self.reserves.hear(now, from.rank);
                None
            }
            Message::Petition(petition) => (!keeps_log
                && self.hear_petition((now, settings), directory, petition))
            .then_some(Message::Recorded),
            Message::Holds(_)
            | Message::Request(..)
            | Message::Recorded
            | Message::Ping
            | Message::Appoint(..)
            | Message::Appointed
            | Message::Copying
            | Message::SlowHosts(..)
            | Message::HeardOfSlowHosts(..)
            | Message::PastMoves(_)
            | Message::Replace(..)
            | Message::Declined(_) => return false,
        };
        answer.into_iter().for_each(|it| directory.post_poll(from, encode(&(id, number, it))));
        true
    }
}
