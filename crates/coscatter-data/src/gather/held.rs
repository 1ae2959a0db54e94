//! The values that a host holds while its sources stream, so that a cell crosses the link once however many lots read it.
//!
//! It is a read-through cache by part. Each has only the values that were asked for, in the order of their set, so the room follows
//! the distinct cells. When that is full, the part whose reads repeat least gives way to one whose reads repeat twice as often.
//! journal/long-inputs.md has the figures.

use super::wire::{Part, Sets};
use crate::combine::Ranks;
use crate::flow::inbox::Turn;
use crate::source::{Stash, Stashed};
use coscatter_base::{Malformed, Rank};
use coscatter_os::cpu::at_full_speed;
use std::collections::{BTreeMap, BTreeSet};

/// A part, with its turn and its answerer.
pub(super) type Key = (Turn, Part, Rank);

/// Of every 16 reads of a part in one lot, those that repeat a cell. A value is about as likely to be read again in the next.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Repeats(u8);

impl Repeats {
    pub fn of(reads: u64, distinct: usize) -> Repeats {
        Repeats((16 * reads.saturating_sub(distinct as u64) / reads.max(1)) as u8)
    }
}

/// What has been fetched of a part: a value for each slot of the set.
pub(super) struct Fetched {
    set: Stashed,
    values: Stashed,
}

pub(super) struct Held {
    stash: Stash,
    parts: BTreeMap<Key, (Fetched, Repeats)>,
    by_repeats: BTreeSet<(Repeats, Key)>,
    /// Those of the part in hand.
    pub slots: Box<Ranks>,
    pub values: Vec<u8>,
    spare: Vec<u8>,
}

impl Held {
    pub fn new(stash: Stash) -> Held {
        let (parts, by_repeats, values, spare) = Default::default();
        Held { stash, parts, by_repeats, slots: bytemuck::zeroed_box(), values, spare }
    }

    /// Takes a part out, so that nothing displaces it while more of it is fetched.
    pub fn take(&mut self, key: Key) -> Option<Fetched> {
        let (fetched, repeats) = self.parts.remove(&key)?;
        self.by_repeats.remove(&(repeats, key));
        Some(fetched)
    }

    pub fn put_back(&mut self, key: Key, fetched: Fetched, repeats: Repeats) {
        self.by_repeats.insert((repeats, key));
        self.parts.insert(key, (fetched, repeats));
    }

    /// Whether a new part of so many `bytes` has a chance to stay.
    pub fn may_admit(&self, bytes: usize, repeats: Repeats) -> bool {
        self.stash.has_room(&[1, bytes], &[]) || self.rival(repeats).is_some()
    }

    fn rival(&self, Repeats(repeats): Repeats) -> Option<Key> {
        self.by_repeats.first().filter(|(Repeats(least), _)| repeats > 2 * least + 1).map(|&(_, key)| key)
    }

    /// Takes the slots of a part in hand.
    pub fn load_slots(
        &mut self,
        sets: &mut Sets,
        part: Part,
        old: Option<&Fetched>,
    ) -> Result<(), Malformed> {
        let bits = &mut self.slots.bits[..part.words()];
        bits.fill(0);
        let Some(old) = old else { return Ok(()) };
        self.stash.read(&old.set, &mut self.spare);
        sets.unite(part, &self.spare, bits)
    }

    /// Then its values, with some `new` ones for slots that it lacks. Each has `size` bytes.
    pub fn load_values(
        &mut self,
        (part, old): (Part, Option<&Fetched>),
        (slots, new): (&[u32], &[u8]),
        size: usize,
    ) -> Result<(), Malformed> {
        self.spare.clear();
        old.inspect(|old| self.stash.read(&old.values, &mut self.spare));
        let count = at_full_speed(
            #[inline(always)]
            || {
                if !slots.is_empty() {
                    self.slots.count(part.slots().end);
                    self.values.clear();
                    let mut copied = 0;
                    for (&slot, value) in slots.iter().zip(new.chunks_exact(size)) {
                        let end = (self.slots.rank(slot as u16) * size).clamp(copied, self.spare.len());
                        self.values.extend_from_slice(&self.spare[std::mem::replace(&mut copied, end)..end]);
                        self.values.extend_from_slice(value);
                    }
                    self.values.extend_from_slice(&self.spare[copied..]);
                    slots.iter().for_each(|&slot| _ = self.slots.insert(slot as u16));
                } else {
                    std::mem::swap(&mut self.values, &mut self.spare);
                }
                self.slots.count(part.slots().end)
            },
        );
        // Shared memory is never trusted with an index, not even our own.
        (count * size == self.values.len()).then_some(()).ok_or(Malformed("held values that fit no slots"))
    }

    /// Keeps the part in hand in the place of the `old` one, if there is room or it can be made. Otherwise that stays.
    pub fn keep(&mut self, sets: &mut Sets, key @ (_, part, _): Key, old: Option<Fetched>, repeats: Repeats) {
        let set = sets.encode(&self.slots.bits[..part.words()], false);
        let replaced = Vec::from_iter(old.iter().flat_map(|old| [&old.set, &old.values]));
        while !self.stash.has_room(&[set.len(), self.values.len()], &replaced) {
            match self.rival(repeats) {
                Some(rival) => self.forget(rival),
                None => return old.into_iter().for_each(|old| self.put_back(key, old, repeats)),
            }
        }
        old.into_iter().for_each(|old| self.free(old));
        let fetched = Fetched { set: self.stash.put(set), values: self.stash.put(&self.values) };
        self.put_back(key, fetched, repeats);
    }

    pub fn first(&self) -> Option<Key> {
        self.parts.keys().next().copied()
    }

    pub fn forget(&mut self, key: Key) {
        self.take(key).into_iter().for_each(|fetched| self.free(fetched));
    }

    fn free(&mut self, Fetched { set, values }: Fetched) {
        [set, values].into_iter().for_each(|stashed| self.stash.free(stashed));
    }

    pub fn bytes(&self) -> usize {
        self.stash.bytes() + self.values.len() + self.spare.len()
    }
}

#[test]
fn a_part_gives_way_only_to_one_whose_reads_repeat_far_more() {
    const BYTES: usize = 1 << 20;
    let region = std::sync::Arc::new(coscatter_os::Region::anonymous(BYTES).unwrap());
    let (mut held, mut sets) = (Held::new(Stash::new(region, BYTES)), Sets::default());
    let (slots, part) = (Vec::from_iter(0..16_384), Part { position: 0, width: 16_384 });
    let mut offer = |nth: u32, reads: u64| {
        held.load_slots(&mut sets, part, None).unwrap();
        held.load_values((part, None), (&slots, &[nth as u8; 8 << 14]), 8).unwrap();
        held.keep(&mut sets, (Turn::first_of(nth), part, Rank(0)), None, Repeats::of(reads, slots.len()));
        Vec::from_iter(held.parts.keys().map(|key| key.0.sweep))
    };
    let kept = [(0, 20_000), (1, 17_000), (2, 20_000), (3, 18_000), (4, 100_000)]
        .map(|(nth, reads)| offer(nth, reads));
    assert_eq!(kept[2..], [[0, 1, 2], [0, 1, 2], [0, 2, 4]]);
}
