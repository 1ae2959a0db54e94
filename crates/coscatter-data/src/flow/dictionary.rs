//! Header compression for slots, after Van Jacobson and HPACK: both ends of a link keep those that have crossed it once.
//!
//! A record whose slots are the next of a kept list names them with a [`Tag`], and carries only values. The sender
//! compares them first, so whatever differs from round to round, such as a sum's remainders, travels as it would anyway.
//!
//! A gather's requests are kept in the same way, as whole sets in the form in which they travel.
//!
//! Invariant: a tag refers only to lists of earlier rounds, which have committed. So the order of records does not matter.

use super::message::{Form, Header, entries};
use crate::combine::{Entry, Run};
use bytes::Bytes;
use coscatter_base::codec::decode_prefix;
use coscatter_base::{Malformed, Rank, Type};
use coscatter_os::Allowance;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a list takes beside its slots, in a map whose nodes are half full.
const LIST_BYTES: usize = 128;

/// Which of a bucket's lists: its aggregator's, of merged entries or of those from the source in one local rank.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Name {
    pub aggregator: Rank,
    pub local_rank: Option<u16>,
}

/// A list's bucket, by its position and its merger, and its name. Wider values can send a bucket of the same plan to another merger.
type Key = ((u64, Rank), Name);

/// A request's position, its aggregator and its answerer, and whether its set is coded for a slow link.
pub(crate) type SetKey = (u64, [Rank; 2], bool);

/// Where a record's slots lie in a list.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Tag {
    name: Name,
    offset: u32,
    /// They come with the record, and are to be kept.
    pub is_new: bool,
}

impl Tag {
    /// The most that it takes in a record.
    pub const MOST_BYTES: usize = 15;
}

#[derive(Default)]
struct List {
    slots: Vec<u16>,
    /// At its aggregator: how many this round has sent.
    sent: usize,
}

#[derive(Default)]
pub(crate) struct Dictionary {
    /// Whether the plan has said that this round's records may have tags.
    pub is_in_use: bool,
    /// The lists of earlier rounds, and those that this one makes.
    known: BTreeMap<Key, List>,
    new: BTreeMap<Key, List>,
    known_sets: BTreeMap<SetKey, Bytes>,
    new_sets: BTreeMap<SetKey, Bytes>,
    bytes: usize,
    limit_bytes: u64,
    has_overflowed: bool,
}

impl Dictionary {
    pub fn begin_round(&mut self, limit_bytes: u64) {
        (self.is_in_use, self.limit_bytes) = (false, limit_bytes);
        self.known.values_mut().for_each(|list| list.sent = 0);
    }

    /// Forgets the earlier rounds. Records of this one may have come already.
    pub fn forget(&mut self) {
        self.known.clear();
        self.known_sets.clear();
        self.bytes = bytes_of(&self.new, &self.new_sets);
    }

    /// Some rank had no room, so nobody keeps anything.
    pub fn give_up(&mut self) {
        *self = Dictionary { has_overflowed: true, ..Dictionary::default() };
    }

    pub fn end_round(&mut self) {
        self.new.values_mut().for_each(|list| list.slots.shrink_to_fit());
        self.known.append(&mut self.new);
        self.known_sets.append(&mut self.new_sets);
        self.bytes = bytes_of(&self.known, &self.known_sets);
    }

    /// Whether it has all that the other ends have.
    pub fn is_whole(&self) -> bool {
        !self.has_overflowed
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// For an aggregator that is about to send `slots`: a tag, and for how many of the first ones it stands.
    #[inline(always)]
    pub fn tag(
        &mut self,
        key @ (_, name): Key,
        slots: impl ExactSizeIterator<Item = u16> + Clone,
    ) -> Option<(Tag, usize)> {
        let count = slots.len();
        let Some(List { slots: known, sent }) = self.known.get_mut(&key) else {
            let offset = self.new.get(&key).map_or(0, |list| list.slots.len());
            let tag = Tag { name, offset: offset.try_into().ok()?, is_new: true };
            self.keep(key, tag, slots);
            return self.is_whole().then_some((tag, count));
        };
        let (tag, rest) = (Tag { name, offset: (*sent).try_into().ok()?, is_new: false }, &known[*sent..]);
        let pairs = slots.zip(rest);
        // Nearly always all agree, and a loop without an exit vectorises.
        let same = match pairs.clone().fold(0, |differ, (slot, known)| differ | slot ^ known) {
            0 => count.min(rest.len()),
            _ => pairs.take_while(|&(slot, &known)| slot == known).count(),
        };
        *sent += count.min(rest.len());
        (same > 0).then_some((tag, same))
    }

    /// Keeps the slots of a record whose tag is new, if there is room.
    fn keep(&mut self, key: Key, tag: Tag, slots: impl ExactSizeIterator<Item = u16>) {
        if self.has_overflowed {
            return;
        }
        let list = self.new.entry(key).or_insert_with(|| {
            self.bytes += LIST_BYTES;
            List::default()
        });
        let (list, start) = (&mut list.slots, tag.offset as usize);
        let (end, before) = (start + slots.len(), list.capacity());
        // Growing by an eighth keeps the copying linear, and leaves little room unused.
        let more = if end > before { end.max(before + before / 8) - before } else { 0 };
        self.has_overflowed = (self.bytes + 2 * more) as u64 > self.limit_bytes
            || Allowance::take(2 * more).is_none()
            || list.try_reserve_exact(before + more - list.len()).is_err();
        if !self.has_overflowed {
            self.bytes += 2 * (list.capacity() - before);
            list.resize(list.len().max(end), 0);
            list[start..].iter_mut().zip(slots).for_each(|(place, slot)| *place = slot);
        }
    }

    /// For an aggregator that is about to ask for `set`: whether it is new and to be kept, or else known. None if it just travels.
    pub fn offer_set(&mut self, key: SetKey, set: &[u8]) -> Option<bool> {
        match self.known_sets.get(&key) {
            _ if !self.is_in_use || self.new_sets.contains_key(&key) => None,
            Some(known) => (known == set).then_some(false),
            None => self.keep_set(key, set).then_some(true),
        }
    }

    /// Says whether there was room.
    pub fn keep_set(&mut self, key: SetKey, set: &[u8]) -> bool {
        self.has_overflowed |= (self.bytes + LIST_BYTES + set.len()) as u64 > self.limit_bytes
            || Allowance::take(set.len()).is_none();
        if !self.has_overflowed {
            self.bytes += LIST_BYTES + set.len();
            self.new_sets.insert(key, Bytes::copy_from_slice(set));
        }
        self.is_whole()
    }

    /// For an answerer: the set of a request that came without one.
    pub fn known_set(&self, key: SetKey) -> Result<Bytes, Malformed> {
        self.known_sets.get(&key).cloned().ok_or(Malformed("a request for no known slots"))
    }

    /// For a merger: the entries of a tagged record. `run` and `decoded` are scratch.
    pub fn read<'a>(
        &mut self,
        (ty, me): (Type, Rank),
        (header, data): (&Header, &'a [u8]),
        (run, decoded): (&mut Run, &'a mut Vec<Entry>),
    ) -> Result<&'a [Entry], Malformed> {
        let (tag, data) = decode_prefix::<Tag>(data)?;
        let key = ((header.position, me), tag.name);
        let known = self.known.get(&key).and_then(|list| list.slots.get(tag.offset as usize..));
        let slots = known.ok_or(Malformed("a tag for no slots"));
        match (header.form, tag.is_new) {
            (Form::TaggedRun, true) => {
                run.decode(ty, data)?;
                self.keep(key, tag, run.slots.iter().map(|&slot| slot as u16));
            }
            (Form::TaggedRun, false) => run.decode_values(ty, data, slots?)?,
            (_, true) => {
                let entries = entries(data)?;
                self.keep(key, tag, entries.iter().map(|entry| entry.slot));
                return Ok(entries);
            }
            (_, false) => {
                let (words, odd) = data.as_chunks::<8>();
                let slots = slots?.get(..words.len()).filter(|_| odd.is_empty());
                let slots = slots.ok_or(Malformed("values that fit no slots"))?;
                decoded.clear();
                let entry = |(&slot, &word)| Entry { slot, word: u64::from_ne_bytes(word) };
                decoded.extend(slots.iter().zip(words).map(entry));
                return Ok(decoded);
            }
        }
        decoded.clear();
        run.append_to(decoded);
        Ok(decoded)
    }
}

fn bytes_of(lists: &BTreeMap<Key, List>, sets: &BTreeMap<SetKey, Bytes>) -> usize {
    let lists = lists.values().map(|list| 2 * list.slots.capacity());
    lists.chain(sets.values().map(Bytes::len)).map(|bytes| LIST_BYTES + bytes).sum()
}
