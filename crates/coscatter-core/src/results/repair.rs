//! Catching up: when an epoch begins, each rank gets back every kept block and copy that it should hold.
//!
//! Several holders are asked at once, and while earlier blocks are being synced. Each is asked for one block at a
//! time, since it has that block in memory until it is sent.

use super::holders::Holders;
use super::message::{Message, Nonce};
use super::shelf::{Shelf, assemble};
use crate::channel::{Mail, Topic};
use crate::model::{BlockId, Durability, Incarnation, Ledger, Rank, mix};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// More senders would only crowd one link, and a write of the log waits behind every block that the disk was given.
const MOST_IN_TRANSIT: usize = 16;

#[derive(Default)]
pub(super) struct Repair {
    /// This rank's blocks that are on its disk, but not in memory. The first is being loaded.
    to_load: VecDeque<BlockId>,
    /// By the holder that is to be asked next. No queue is empty.
    to_fetch: BTreeMap<Rank, VecDeque<Want>>,
    fetching: BTreeMap<Rank, Fetch>,
    /// These outlast an epoch, or the disk's answer to an old seal would pass for that to a new one.
    sealing: BTreeSet<BlockId>,
    /// How many blocks may be in transit, from the request until the sync.
    room: usize,
    /// Starts at a place of this incarnation's own: a holder may still be sending what a predecessor fetched.
    nonce: Nonce,
}

#[derive(Clone, Copy)]
struct Want {
    id: BlockId,
    /// How many of its holders have turned out not to have it.
    misses: usize,
}

struct Fetch {
    want: Want,
    nonce: Nonce,
    ends: Option<[Incarnation; 2]>,
    records: Vec<Bytes>,
}

impl Repair {
    pub fn restart(&mut self, me: Rank, holders: &Holders, ledger: &Ledger, shelf: &Shelf) {
        if self.nonce == 0 {
            self.nonce = mix(holders.roster.cards()[me.index()].incarnation.0);
        }
        (self.to_load, self.to_fetch, self.fetching) = Default::default();
        if holders.durability != Durability::Stored {
            return;
        }
        let wards = holders.roster.topology().wards(me);
        // A rank that is catching up is in no round, so the bound leaves it 6 blocks and 2 for each ward. It may
        // be sending one to each ward and to its partner, have one cached for reads, and be assembling one.
        self.room = (wards.len() + 2).min(MOST_IN_TRANSIT);
        for owner in wards.into_iter().chain([me]) {
            for record in ledger.kept() {
                self.queue(me, holders, shelf, Want { id: record.block(owner), misses: 0 });
            }
        }
    }

    /// Has a block wait for its next step, if it needs one. The last to be queued is fetched first.
    fn queue(&mut self, me: Rank, holders: &Holders, shelf: &Shelf, want: Want) {
        let Want { id, misses } = want;
        if shelf.sealed.contains(&id) {
            self.to_load.extend((id.owner == me && shelf.block(id).is_none()).then_some(id));
        } else if let Some(holder) = holders.of(id.owner).into_iter().filter(|&it| it != me).nth(misses) {
            self.to_fetch.entry(holder).or_default().push_front(want);
        } else if id.owner == me {
            tracing::warn!("the block of rank {} of round {} is on no disk any more", id.owner, id.round);
        }
    }

    pub fn is_done(&self) -> bool {
        self.to_fetch.is_empty() && self.in_transit() == 0
    }

    pub fn wants(&self, id: BlockId) -> bool {
        let mut wants = self.to_fetch.values().flatten().chain(self.fetching.values().map(|it| &it.want));
        self.sealing.contains(&id) || self.to_load.contains(&id) || wants.any(|want| want.id == id)
    }

    fn in_transit(&self) -> usize {
        self.to_load.len().min(1) + self.fetching.len() + self.sealing.len()
    }

    /// Asks for as many blocks as there is room for. Gives the block that should be loading, if any.
    pub fn advance(&mut self, mail: &mut Mail, holders: &Holders, shelf: &Shelf) -> Option<BlockId> {
        while let Some((holder, want)) = self.next() {
            if shelf.sealed.contains(&want.id) {
                self.queue(mail.me, holders, shelf, want);
                continue;
            }
            self.nonce = self.nonce.wrapping_sub(1);
            mail.send(holder, Topic::Results, &Message::Fetch(self.nonce, want.id));
            let ends = mail.channels.ends(holder);
            self.fetching.insert(holder, Fetch { want, nonce: self.nonce, ends, records: Vec::new() });
        }
        self.to_load.front().copied()
    }

    /// Takes a block whose holder is free, if there is room for it.
    fn next(&mut self) -> Option<(Rank, Want)> {
        if self.in_transit() >= self.room {
            return None;
        }
        let (holder, want) = self.to_fetch.iter_mut().find_map(|(holder, wants)| {
            let is_free = !self.fetching.contains_key(holder);
            Some((*holder, wants.pop_front_if(|want| is_free && !self.sealing.contains(&want.id))?))
        })?;
        if self.to_fetch[&holder].is_empty() {
            self.to_fetch.remove(&holder);
        }
        Some((holder, want))
    }

    /// A block has been loaded, or has turned out to be damaged and been removed.
    pub fn loaded(&mut self, me: Rank, holders: &Holders, shelf: &Shelf, id: BlockId) {
        if let Some(at) = self.to_load.iter().position(|&it| it == id) {
            self.to_load.remove(at);
            self.queue(me, holders, shelf, Want { id, misses: 0 });
        }
    }

    pub fn record(&mut self, from: Rank, nonce: Nonce, record: Bytes) {
        if let Some(fetch) = self.fetching.get_mut(&from).filter(|fetch| fetch.nonce == nonce) {
            fetch.records.push(record);
        }
    }

    /// A holder has sent all that it has of a block, which may be nothing.
    pub fn end(&mut self, mail: &mut Mail, holders: &Holders, shelf: &mut Shelf, from: Rank, nonce: Nonce) {
        let ended = self.fetching.extract_if(from..=from, |_, fetch| fetch.nonce == nonce).next();
        let Some((_, Fetch { want: Want { id, misses }, ends, records, .. })) = ended else { return };
        let Ok(block) = assemble(&records) else {
            // If either has taken a new name, some records were lost with the channel.
            let misses = misses + usize::from(mail.channels.ends(from) == ends);
            return self.queue(mail.me, holders, shelf, Want { id, misses });
        };
        if id.owner == mail.me {
            shelf.hold(id, block);
        }
        shelf.remove_stored(id);
        records.into_iter().for_each(|record| shelf.append(id, record));
        shelf.seal(id);
        self.sealing.insert(id);
    }

    /// A block has been sealed, or could not be. Then the job goes on with one copy fewer.
    pub fn sealed(&mut self, id: BlockId) {
        self.sealing.remove(&id);
    }
}
