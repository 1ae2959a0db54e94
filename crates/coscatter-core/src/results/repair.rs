//! Catching up: when an epoch begins, each rank gets back every kept block and copy that it should hold.

use super::holders::Holders;
use super::message::{Message, Nonce};
use super::shelf::{Shelf, assemble};
use crate::channel::{Mail, Topic};
use crate::model::{BlockId, Durability, Incarnation, Ledger, Rank, mix};
use bytes::Bytes;
use std::collections::VecDeque;

/// Blocks are dealt with one at a time, so that only one is in transit.
#[derive(Default)]
pub(super) struct Repair {
    wanted: VecDeque<BlockId>,
    step: Option<Step>,
    /// Starts at a place of this incarnation's own: a holder may still be sending what a predecessor fetched.
    nonce: Nonce,
}

enum Step {
    /// Our own block is being read from our disk.
    Loading,
    /// The first of `holders` has been asked.
    Fetching {
        holders: VecDeque<Rank>,
        ends: Option<[Incarnation; 2]>,
        records: Vec<Bytes>,
    },
    Sealing,
}

impl Repair {
    pub fn restart(&mut self, me: Rank, holders: &Holders, ledger: &Ledger) {
        if self.nonce == 0 {
            self.nonce = mix(holders.roster.cards()[me.index()].incarnation.0);
        }
        self.wanted.clear();
        self.step = None;
        if holders.durability == Durability::Stored {
            for owner in [me].into_iter().chain(holders.roster.topology().wards(me)) {
                self.wanted.extend(ledger.kept().iter().rev().map(|record| record.block(owner)));
            }
        }
    }

    pub fn is_done(&self) -> bool {
        self.wanted.is_empty()
    }

    pub fn wants(&self, id: BlockId) -> bool {
        self.wanted.contains(&id)
    }

    /// Starts on the next block, unless one is under way. Gives the block to load, if that is the next step.
    pub fn advance(&mut self, mail: &mut Mail, holders: &Holders, shelf: &Shelf) -> Option<BlockId> {
        while let Some(&id) = self.wanted.front().filter(|_| self.step.is_none()) {
            if !shelf.sealed.contains(&id) {
                let holders = holders.of(id.owner).into_iter().filter(|&holder| holder != mail.me).collect();
                self.fetch(mail, id, holders);
            } else if id.owner == mail.me && shelf.block(id).is_none() {
                self.step = Some(Step::Loading);
                return Some(id);
            } else {
                self.wanted.pop_front();
            }
        }
        None
    }

    fn fetch(&mut self, mail: &mut Mail, id: BlockId, holders: VecDeque<Rank>) {
        self.nonce = self.nonce.wrapping_sub(1);
        let Some(&holder) = holders.front() else {
            if id.owner == mail.me {
                tracing::warn!("the block of rank {} of round {} is on no disk any more", id.owner, id.round);
            }
            return self.next();
        };
        mail.send(holder, Topic::Results, &Message::Fetch(self.nonce, id));
        self.step = Some(Step::Fetching { holders, ends: mail.channels.ends(holder), records: Vec::new() });
    }

    fn next(&mut self) {
        self.wanted.pop_front();
        self.step = None;
    }

    /// A block has been loaded, or has turned out to be damaged and been removed.
    pub fn loaded(&mut self, id: BlockId) {
        self.step.take_if(|step| matches!(step, Step::Loading) && self.wanted.front() == Some(&id));
    }

    pub fn record(&mut self, nonce: Nonce, record: Bytes) {
        if let Some(Step::Fetching { records, .. }) = self.step.as_mut().filter(|_| nonce == self.nonce) {
            records.push(record);
        }
    }

    /// The holder that was asked has sent all that it has, which may be nothing.
    pub fn end(&mut self, mail: &mut Mail, shelf: &mut Shelf, nonce: Nonce) {
        let fetching = self.step.take_if(|step| nonce == self.nonce && matches!(step, Step::Fetching { .. }));
        let (Some(Step::Fetching { mut holders, ends, records }), Some(&id)) =
            (fetching, self.wanted.front())
        else {
            return;
        };
        let Ok(block) = assemble(&records) else {
            // If either has taken a new name, some records were lost with the channel.
            holders.pop_front_if(|holder| mail.channels.ends(*holder) == ends);
            return self.fetch(mail, id, holders);
        };
        if id.owner == mail.me {
            shelf.hold(id, block);
        }
        shelf.remove_stored(id);
        records.into_iter().for_each(|record| shelf.append(id, record));
        shelf.seal(id);
        self.step = Some(Step::Sealing);
    }

    /// A block has been sealed, or could not be. Then the job goes on with one copy fewer.
    pub fn sealed(&mut self, id: BlockId) {
        if matches!(self.step, Some(Step::Sealing)) && self.wanted.front() == Some(&id) {
            self.next();
        }
    }
}
