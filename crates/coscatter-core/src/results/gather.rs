//! A copy lacks the ranges that other hosts merged, so its holder fetches them from their mergers to use it.

use super::message::{Message, Nonce};
use super::shelf::{Extent, Label};
use crate::channel::{Mail, Topic};
use crate::model::codec::{decode, encode};
use crate::model::{BlockId, Rank, mix};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};

struct Gather {
    id: BlockId,
    awaited: BTreeSet<Rank>,
    records: Vec<Bytes>,
}

#[derive(Default)]
pub(super) struct Gathers {
    open: BTreeMap<Nonce, Gather>,
    begun: u64,
}

pub(super) fn label(records: &[Bytes]) -> Option<Label> {
    decode(records.first()?).ok()
}

impl Gathers {
    /// Asks for what these records of a copy lack. False if that is nothing.
    pub fn begin(&mut self, mail: &mut Mail, id: BlockId, records: &[Bytes]) -> bool {
        let Some(mut label) = label(records) else { return false };
        let Extent::AllBut(awaited) = std::mem::replace(&mut label.extent, Extent::Whole) else {
            return false;
        };
        self.begun += 1;
        let nonce = mix(self.begun ^ mix(id.epoch.0 ^ id.round.0));
        awaited.iter().for_each(|&merger| _ = mail.send(merger, Topic::Results, &Message::Fetch(nonce, id)));
        let records = [encode(&label).into()].into_iter().chain(records[1..].iter().cloned()).collect();
        self.open.insert(nonce, Gather { id, awaited, records });
        true
    }

    pub fn record(&mut self, nonce: Nonce, record: &Bytes) {
        self.open.entry(nonce).and_modify(|gather| gather.records.push(record.clone()));
    }

    /// A merger has sent all that it has. Gives the whole copy after the last.
    pub fn end(&mut self, from: Rank, nonce: Nonce) -> Option<(BlockId, Vec<Bytes>)> {
        let gather = self.open.get_mut(&nonce)?;
        gather.awaited.remove(&from);
        gather.awaited.is_empty().then(|| self.open.remove(&nonce))?.map(|gather| (gather.id, gather.records))
    }
}
