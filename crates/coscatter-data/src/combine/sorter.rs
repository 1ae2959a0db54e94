//! Sorts and merges the entries of a tile that has far fewer of them than slots, under any operation.
//!
//! It is a counting sort, in which a slot's place is its *rank*: the number of ones before it in a bitmap of the slots
//! written. Only the few slots that are written again go through an [`Accumulator`], numbered densely to stay in the cache.

use super::accumulator::Accumulator;
use super::ranks::Ranks;
use super::run::{Entry, Run};
use super::table::NoMemory;
use super::touched::ones;
use coscatter_os::cpu::{at_full_speed, prefetch_far};

/// So many entries are five cache lines.
const GROUP: usize = 32;

impl Ranks {
    /// Inserts the slots of up to a group of entries. Gives a bit for each that the set had already.
    #[inline(always)]
    fn insert_all(&mut self, entries: &[Entry], mask: u16) -> u32 {
        let flags =
            entries.iter().fold(0, |flags, entry| 2 * flags + u32::from(self.insert(entry.slot & mask)));
        flags.reverse_bits().unbounded_shr((GROUP - entries.len()) as u32)
    }

    /// Puts entries at the ranks of their slots, from the last to the first.
    ///
    /// # Safety
    /// The set has their slots, and has been counted. `slots` and `words` are as long as that count.
    #[inline(always)]
    unsafe fn place_all(&self, entries: &[Entry], mask: u16, (slots, words): (&mut [u32], &mut [u64])) {
        for &Entry { slot, word } in entries.iter().rev() {
            let rank = self.rank(slot & mask);
            // SAFETY: a member's rank is under the count.
            unsafe {
                (*slots.get_unchecked_mut(rank), *words.get_unchecked_mut(rank)) =
                    ((slot & mask).into(), word)
            };
        }
    }
}

/// Fetches pages a few lines at a time, so that no loop waits for them.
struct Fetcher<'a, P> {
    lines: &'a [u8],
    pages: P,
}

impl<'a, P: Iterator<Item = &'a [Entry]>> Fetcher<'a, P> {
    #[inline(always)]
    fn fetch(&mut self, lines: usize) {
        if self.lines.is_empty() {
            let Some(page) = self.pages.next() else { return };
            self.lines = bytemuck::cast_slice(page);
        }
        (0..lines).for_each(|line| prefetch_far(self.lines.as_ptr(), 64 * line));
        self.lines = &self.lines[self.lines.len().min(64 * lines)..];
    }
}

/// Entries are [added](Self::add), [sorted](Self::sort), [merged](Self::merge) if some repeat, and [drained](Self::drain).
pub(crate) struct Sorter {
    /// The slots written, and the ranks of those that were written again.
    sets: Box<[Ranks; 2]>,
    slots: usize,
    entries: Vec<Entry>,
    /// A bit for each entry that is not its slot's first.
    repeats: Vec<u32>,
    sorted: Run,
    /// How many of its main entries and its extras have been drained.
    drained: [usize; 2],
    /// The rank of each slot that was written again, their entries, and what those merge to.
    repeated: Vec<u16>,
    terms: Vec<Entry>,
    merged: Run,
}

impl Sorter {
    /// For tiles of so many `slots`: a power of two, up to 2^16.
    pub fn new(slots: usize) -> Sorter {
        assert!(slots.is_power_of_two() && slots <= 1 << u16::BITS, "a tile of {slots} slots");
        let (entries, repeats, sorted, drained, repeated, terms, merged) = Default::default();
        let sets = bytemuck::zeroed_box();
        Sorter { sets, slots, entries, repeats, sorted, drained, repeated, terms, merged }
    }

    /// The entries that have been added, and not yet sorted.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Forgets those.
    pub fn clear(&mut self) {
        self.entries.clear();
    }

    /// Takes entries, up to 2^16 in all.
    ///
    /// Each is read once, and its slot taken modulo the tile's. So they may lie in shared memory.
    pub fn add(&mut self, entries: &[Entry]) {
        let end = self.entries.len() + entries.len();
        assert!(end <= 1 << u16::BITS, "{end} entries to sort");
        self.entries.reserve_exact(end.next_power_of_two() - self.entries.len());
        self.entries.extend_from_slice(entries);
    }

    /// Sorts each slot's first entry. Says how many slots have more, which must then be merged.
    ///
    /// Meanwhile it fetches the `later` pages, which are sorted next.
    pub fn sort<'a>(&mut self, later: impl Iterator<Item = &'a [Entry]>) -> usize {
        let (mut pages, mut count) = ([&[][..]; 64], 0);
        later.take(pages.len()).for_each(|page| (pages[count], count) = (page, count + 1));
        // A fetch that misses the TLB holds up all that follows, so all pages miss it together.
        for page in &pages[..count] {
            [0, page.len().saturating_sub(1)].into_iter().for_each(|at| prefetch_far(page.as_ptr(), at));
        }
        let mut fetcher = Fetcher { lines: &[], pages: pages[..count].iter().copied() };
        let ([seen, again], Run { slots, words, .. }) = (&mut *self.sets, &mut self.sorted);
        let (entries, repeats) = (&self.entries[..], &mut self.repeats);
        let (repeated, terms, end, mask) =
            (&mut self.repeated, &mut self.terms, self.slots, (self.slots - 1) as u16);
        at_full_speed(
            #[inline(always)]
            move || {
                // A list of the repeats would make the place of each store wait for the bitmap.
                let (groups, rest) = entries.as_chunks::<GROUP>();
                repeats.resize(groups.len() + 1, 0);
                for (flags, group) in repeats.iter_mut().zip(groups) {
                    fetcher.fetch(2);
                    *flags = seen.insert_all(group, mask);
                }
                repeats[groups.len()] = seen.insert_all(rest, mask);
                let count = seen.count(end);
                slots.resize(count, 0);
                words.resize(count, 0);
                let (slots, words) = (&mut slots[..count], &mut words[..count]);
                // From the back, so that each slot is left with its first word.
                // SAFETY: the entries are our own copy, and all have been inserted and counted.
                unsafe {
                    seen.place_all(rest, mask, (slots, words));
                    for group in groups.iter().rev() {
                        fetcher.fetch(3);
                        seen.place_all(group, mask, (slots, words));
                    }
                }
                // A group has about two repeats. Listing four whatever it has spares most of the mispredicted branches.
                let mut found = 0;
                repeated.resize(entries.len() - count + 4, 0);
                for (nth, &flags) in repeats.iter().enumerate() {
                    let (mut flags, mut at) = (flags, found);
                    found += flags.count_ones() as usize;
                    loop {
                        for place in &mut repeated[at..][..4] {
                            *place = (GROUP * nth + flags.trailing_zeros() as usize) as u16;
                            flags &= flags.wrapping_sub(1);
                        }
                        if flags == 0 {
                            break;
                        }
                        at += 4;
                    }
                }
                terms.clear();
                terms.extend(repeated[..found].iter().map(|&at| entries[usize::from(at)]));
                for term in terms.iter_mut() {
                    term.slot = seen.rank(term.slot & mask) as u16;
                    again.insert(term.slot);
                }
                again.count(count);
                terms.iter_mut().for_each(|term| term.slot = again.rank(term.slot) as u16);
                repeated.clear();
                for (nth, bits) in again.bits[..count.div_ceil(64)].iter_mut().enumerate() {
                    for rank in ones(std::mem::take(bits)).map(|bit| 64 * nth + bit) {
                        terms.push(Entry { slot: repeated.len() as u16, word: words[rank] });
                        repeated.push(rank as u16);
                    }
                }
            },
        );
        self.clear();
        self.sets[0].bits[..self.slots.div_ceil(64)].fill(0);
        self.sorted.extra_slots.clear();
        self.sorted.extra_words.clear();
        self.drained = [0; 2];
        self.repeated.len()
    }

    /// Merges the slots that repeat in an empty `table` with room for them, and leaves that empty.
    ///
    /// An operand has so many entries. Only a source that has died can leave one that is not whole.
    pub fn merge(&mut self, table: &mut Accumulator, operand: usize) -> Result<(), NoMemory> {
        table.add(&self.terms[..self.terms.len() / operand * operand])?;
        table.drain(usize::MAX, &mut self.merged);
        let (sorted, merged) = (&mut self.sorted, &mut self.merged);
        let rank = |number: u32| usize::from(self.repeated[(number as usize).min(self.repeated.len() - 1)]);
        merged.slots.iter().zip(&merged.words).for_each(|(&number, &word)| sorted.words[rank(number)] = word);
        sorted.extra_slots.extend(merged.extra_slots.iter().map(|&number| sorted.slots[rank(number)]));
        std::mem::swap(&mut sorted.extra_words, &mut merged.extra_words);
        Ok(())
    }

    /// As [`Accumulator::drain`], but it must not be called again once nothing is left.
    pub fn drain(&mut self, max_entries: usize, run: &mut Run) -> bool {
        let (sorted, [mains, extras]) = (&mut self.sorted, self.drained);
        if mains == 0 && sorted.entries() <= max_entries {
            std::mem::swap(sorted, run);
            return true;
        }
        let (slots, extra_slots) = (&sorted.slots[mains..], &sorted.extra_slots[extras..]);
        let extras_of = |count: usize| extra_slots.partition_point(|&slot| slot <= slots[count - 1]);
        // A binary search, in even steps so that a payload stays with its value.
        let mut count = 0;
        for step in (1..=(slots.len() + 1).ilog2()).rev().map(|shift| 1 << shift) {
            let more = slots.len().min(count + step);
            count = if more + extras_of(more) <= max_entries { more } else { count };
        }
        let (count, extra_count) = (count.max(1), extras_of(count.max(1)));
        slots[..count].clone_into(&mut run.slots);
        sorted.words[mains..][..count].clone_into(&mut run.words);
        extra_slots[..extra_count].clone_into(&mut run.extra_slots);
        sorted.extra_words[extras..][..extra_count].clone_into(&mut run.extra_words);
        self.drained = [mains + count, extras + extra_count];
        count == slots.len()
    }
}

#[test]
fn a_sorter_gives_the_runs_that_a_table_does_under_every_operation_and_in_records_of_any_length() {
    use coscatter_base::{Op, Type, mix};
    const SLOTS: usize = 1 << 13;
    let floats: [fn(u64) -> u64; 3] = [
        |n| (1.0 + (mix(n) >> 11) as f64 / 1e13).to_bits(),
        |n| mix(n) & !(1 << 52),
        |n| [f64::MAX, -f64::MAX, f64::INFINITY, -0.0, 1e-310][mix(n) as usize % 5].to_bits(),
    ];
    let sums = floats.map(|word| (Op::Sum, Type::F64, word));
    let others = [Op::Sum, Op::Max, Op::Xor, Op::MinLoc].map(|op| (op, Type::U64, mix as fn(u64) -> u64));
    let (mut sorter, mut run) = (Sorter::new(SLOTS), Run::default());
    for (op, ty, word) in sums.into_iter().chain(others) {
        let (operand, new) =
            (op.operand_entries(), |slots| Accumulator::new(op, ty, slots, usize::MAX, false));
        for (count, spread, most) in
            [(2, SLOTS, 64), (2000, SLOTS, 65), (2000, 6, 64), (2000, 900, usize::MAX)]
        {
            let slot =
                |n: usize| mix((n / operand) as u64) as usize % spread / operand * operand + n % operand;
            // Slots count modulo the tile's.
            let entry = |n| Entry { slot: (slot(n) + SLOTS * (n % 3)) as u16, word: word(!n as u64) };
            let entries = Vec::from_iter((0..count).map(entry));
            entries.chunks(250).for_each(|page| sorter.add(page));
            let repeated = sorter.sort(entries.chunks(250));
            if repeated > 0 {
                sorter.merge(&mut new(repeated.next_power_of_two().max(64)).unwrap(), operand).unwrap();
            }
            let (mut slots, mut sent, mut is_empty) = (Vec::new(), Vec::new(), false);
            while !is_empty {
                is_empty = sorter.drain(most, &mut run);
                assert!(
                    run.entries() <= most && run.slots.len() % operand == 0 && run.extra_slots.is_sorted()
                );
                assert!(run.extra_slots.iter().all(|slot| run.slots.contains(slot)));
                slots.extend(&run.slots);
                run.append_to(&mut sent);
            }
            let [found, expected] = [&sent, &entries].map(|entries| {
                let (mut table, mut run) = (new(SLOTS).unwrap(), Run::default());
                table.add(entries).unwrap();
                table.finish(&mut run);
                run
            });
            assert!(
                found == expected && expected.slots == slots as Vec<u32>,
                "{op:?}, {count} on {spread} slots"
            );
        }
    }
}
