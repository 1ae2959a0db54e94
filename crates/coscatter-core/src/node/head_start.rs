//! A rank with few writes exchanges a copy of them at once, straight to the owners, while the survey runs.
//!
//! Its messages are addressed with its whole call, and only a rank that has made the same call reads them.
//! A block needs word from every host, and a host's word needs all its ranks. So a head start can finish
//! only if *every* rank took one, with the same call. Otherwise it has stored nothing and voted nothing,
//! and the survey ends it: with a fault, or with a plan under which the round begins again.
//!
//! It is taken only right after a commit of the same epoch. Then nobody is more than one round behind,
//! and retries can't pile up data for a rank that is away.

use crate::channel::{Mail, Topic};
use crate::exchange::{Deposit, Exchange, Legacy, Trouble};
use crate::model::codec::encode;
use crate::model::{Roster, Settings};
use crate::plan::Plan;
use std::sync::Arc;

pub(super) struct HeadStart {
    pub exchange: Box<Exchange>,
}

impl HeadStart {
    /// None if memory is short. The round then waits for its plan, which is always safe.
    pub fn new(
        settings: &Settings,
        roster: Arc<Roster>,
        deposit: &Deposit,
        (topic, legacy): (Topic, &mut Legacy),
    ) -> Option<HeadStart> {
        let deposit = deposit.duplicate(deposit.layout.values_of(settings.rank))?;
        let lent = (encode(&topic), std::mem::take(legacy));
        let exchange = Exchange::new(settings, roster, deposit, &Plan::default(), lent).ok()?;
        Some(HeadStart { exchange: Box::new(exchange) })
    }

    /// Does one quantum of work, and sends what it made. What it has for the store waits.
    pub fn work(&mut self, mail: &mut Mail) -> Result<bool, Trouble> {
        let mut worked = self.exchange.work(mail.channels.is_fast())?;
        while let Some((to, lane, bytes)) = self.exchange.poll(mail.channels.room_bytes()) {
            mail.send_bytes(to, lane, bytes);
            worked = true;
        }
        Ok(worked)
    }
}
