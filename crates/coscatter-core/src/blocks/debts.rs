//! The replies that each holder owes this rank, those for abandoned reads included.
//!
//! A holder is asked no more until it has paid, so however many ranks read one hot block, and however
//! impatient they are, its queue of replies is bounded.

use super::message::{Message, Nonce};
use coscatter_base::{Incarnation, Rank, Time};
use coscatter_channel::{Mail, Topic};
use std::collections::BTreeMap;
use std::time::Duration;

const MOST_OWED: usize = 2;
/// A channel notices a silent peer only while it has something to deliver.
const NUDGE_GAP: Duration = Duration::from_millis(500);

struct Debt {
    ends: Option<[Incarnation; 2]>,
    nonces: Vec<Nonce>,
    nudge_at: Time,
}

#[derive(Default)]
pub(super) struct Debts(BTreeMap<Rank, Debt>);

impl Debts {
    /// Makes sure that `holder` has been asked this question, if it can be. True if it was asked just now.
    pub fn ask(
        &mut self,
        mail: &mut Mail,
        holder: Rank,
        nonce: Nonce,
        question: impl FnOnce() -> Message,
    ) -> bool {
        let (ends, nudge_at) = (mail.channels.ends(holder), mail.now + NUDGE_GAP);
        let debt = self.0.entry(holder).or_insert(Debt { ends, nonces: Vec::new(), nudge_at });
        if std::mem::replace(&mut debt.ends, ends) != ends {
            debt.nonces.clear();
        }
        let has_room = debt.nonces.len() < MOST_OWED && !debt.nonces.contains(&nonce);
        let asked = has_room && mail.offer(holder, Topic::Results, &question());
        if asked {
            debt.nonces.push(nonce);
            debt.nudge_at = nudge_at;
        } else if mail.now >= debt.nudge_at {
            mail.offer(holder, Topic::Results, &Message::Nudge);
            debt.nudge_at = nudge_at;
        }
        asked
    }

    /// `holder` has replied. True if other questions may have been waiting for that.
    pub fn paid(&mut self, holder: Rank, nonce: Nonce) -> bool {
        let Some(debt) = self.0.get_mut(&holder) else { return false };
        let was_full = debt.nonces.len() == MOST_OWED;
        debt.nonces.retain(|&owed| owed != nonce);
        if debt.nonces.is_empty() {
            self.0.remove(&holder);
        }
        was_full
    }
}
