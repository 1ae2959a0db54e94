//! Polls the holders that have restarted while rank 0 is away.
//!
//! Only rank 0 calls the roll, so no channel leads to them. The seeds know where they are, and they are asked by post.

use super::Vacancies;
use super::poll::Message;
use crate::commit::coordinator::Coordinator;
use crate::membership::directory::Directory;
use coscatter_base::codec::{decode, encode};
use coscatter_base::{BlockId, Rank, Time};
use coscatter_channel::Mail;
use std::time::Duration;

const POST_GAP: Duration = Duration::from_millis(250);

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

    /// The answer to a post, if that is a question.
    pub fn answer_post(
        &mut self,
        now: Time,
        bytes: &[u8],
        is_settled: impl Fn(BlockId) -> bool,
    ) -> Option<Vec<u8>> {
        let (id, number, message): (u64, u64, Message) = decode(bytes).ok()?;
        let Message::Ask(question) = message else { return None };
        Some(encode(&(id, number, Message::Holds(self.holder.answer(now, question, is_settled)))))
    }
}
