//! A pool of blocks' memory. A page fault costs several times as much as writing the page.

use super::packed::{Packed, Page};
use super::{Block, PACKED_RATIO};
use coscatter_os::memory::{Buffer, Mapping, uninterrupted};
use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

/// How much one turn unmaps: a millisecond or so in small pages, and several times what a turn can fault in.
const QUANTUM_WORDS: usize = 2 << 20;
/// A program's step may scatter into several arrays. What no round has needed for so long is no part of a step.
pub(crate) const REMEMBERED_ROUNDS: usize = 8;

/// Keeps the memory of a dropped block for the next of its size, so that a steady job takes no page faults.
///
/// For each size, that is a dense array with its bitmaps, and pages for packed values of a sixteenth of that. Where the last blocks
/// have had no need of an array, it is pages for half of one.
/// A large array that it cannot use waits for [`free_some`](Recycler::free_some).
///
/// Invariant: the spares and the blocks, as if dense, take no more than `keep + 1` of the largest. Only the spare
/// of the latest size may go beyond that, for blocks that the caller holds, until the open round has an array.
#[derive(Clone, Debug, Default)]
pub struct Recycler(Arc<Shared>);

/// A round is open while this lives.
#[derive(Debug)]
pub struct OpenRound {
    has_array: Arc<AtomicBool>,
}

/// A result that outlives its world must not keep spares alive.
#[derive(Debug)]
pub(super) struct WeakRecycler(Weak<Shared>);

#[derive(Debug, Default)]
struct Shared {
    spares: Mutex<Spares>,
    /// What all blocks would take if they were dense. Dropping one never waits for the lock.
    block_words: AtomicU64,
}

#[derive(Debug, Default)]
struct Spares {
    /// One for each of the last blocks, the latest first. Of those of one size, only the first holds anything.
    recent: VecDeque<Spare>,
    keep: u32,
    unwanted: Vec<Mapping<u64>>,
    round_has_array: Weak<AtomicBool>,
}

#[derive(Debug, Default)]
struct Spare {
    /// The size of the dense array of the blocks that it is for.
    block_words: usize,
    /// With an empty vector for bitmaps.
    array: Option<(Buffer<u64>, Vec<u64>)>,
    pages: Vec<Page>,
    /// Whether a block of this size has become a third full, or been asked for its dense array, while this was the latest.
    needed_array: bool,
}

/// What the last blocks of a size suggest for the next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Outlook {
    Unknown,
    Packed,
    Dense,
}

impl Spare {
    fn take(&mut self) -> Spare {
        let Spare { block_words, needed_array, .. } = *self;
        std::mem::replace(self, Spare { block_words, needed_array, ..Spare::default() })
    }

    fn page_words(&self) -> usize {
        self.pages.iter().map(|page| page.len()).sum()
    }

    /// Gives back the pages beyond so many `words`.
    fn trim_pages(&mut self, mut words: usize) -> Vec<Page> {
        let fits = |page: &&Page| words.checked_sub(page.len()).map(|left| words = left).is_some();
        self.pages.split_off(self.pages.iter().take_while(fits).count())
    }

    fn array_words(&self) -> usize {
        self.array.as_ref().map_or(0, |(words, _)| words.len())
    }
}

impl Spares {
    /// Gives back what is small enough to be freed at once.
    fn discard(&mut self, words: Buffer<u64>) -> Option<Buffer<u64>> {
        match words {
            Buffer::Mapped(mapping) if mapping.len() > QUANTUM_WORDS => {
                self.unwanted.push(mapping);
                None
            }
            small => Some(small),
        }
    }

    fn of(&mut self, block: &Block) -> Option<&mut Spare> {
        self.recent.iter_mut().find(|spare| spare.block_words == block.dense_words())
    }

    /// A program may scatter a few fields of one size in turn, or look at the dense array only now and then.
    fn outlook(&self, block_words: usize) -> Outlook {
        let alike = self.recent.iter().filter(|spare| spare.block_words == block_words);
        match (alike.clone().count(), alike.filter(|spare| spare.needed_array).count()) {
            (0, _) => Outlook::Unknown,
            (all, needed) if 4 * needed >= all => Outlook::Dense,
            _ => Outlook::Packed,
        }
    }

    /// Restores the invariant, from the oldest spare on. Gives back what is to be freed.
    fn shed(&mut self, block_words: u64) -> Vec<(Option<Buffer<u64>>, Spare)> {
        let mut shed = Vec::from_iter(self.recent.drain(self.recent.len().min(REMEMBERED_ROUNDS)..));
        for nth in 0..self.recent.len() {
            let (outlook, spare) = (self.outlook(self.recent[nth].block_words), &mut self.recent[nth]);
            let (array, pages) = match outlook {
                Outlook::Dense => (None, spare.trim_pages(few_page_words(spare.block_words))),
                _ => (
                    spare.array.take(),
                    spare.trim_pages(few_page_words(spare.block_words).max(spare.block_words / 2)),
                ),
            };
            shed.extend((array.is_some() || !pages.is_empty()).then(|| Spare {
                array,
                pages,
                ..Spare::default()
            }));
        }
        let largest = self.recent.iter().map(|spare| counted(spare.block_words)).max().unwrap_or(0);
        let room = (largest * (u64::from(self.keep) + 1)).saturating_sub(block_words);
        let has_array = self.round_has_array.upgrade().map(|has| has.load(Relaxed));
        // The open round's block has been counted, and is about to take that array.
        let latest = self.recent.front().filter(|_| has_array != Some(false));
        let mut words = latest.map_or(0, Spare::array_words) as u64;
        if let Some(latest) = self.recent.front_mut().filter(|_| words > room && has_array == Some(true)) {
            shed.push(Spare { array: latest.array.take(), ..Spare::default() });
            words = 0;
        }
        for spare in self.recent.iter_mut().skip(1) {
            match (spare.array_words() + spare.page_words()) as u64 {
                more if more > room.saturating_sub(words) => shed.push(spare.take()),
                more => words += more,
            }
        }
        Vec::from_iter(
            shed.into_iter().map(|mut it| (it.array.take().and_then(|(words, _)| self.discard(words)), it)),
        )
    }
}

/// Pages for a sixteenth of a block, of which those of a small one may be half empty.
fn few_page_words(block_words: usize) -> usize {
    let words = block_words / PACKED_RATIO as usize;
    words + (words + 256).min(64 << 10)
}

/// No array is larger, and sums of such sizes don't overflow.
fn counted(words: usize) -> u64 {
    (words as u64).min(1 << 44)
}

impl Recycler {
    /// See [`OpenRound`]. Its job keeps `keep` blocks.
    pub fn open_round(&self, keep: u32) -> OpenRound {
        let (round, mut spares) = (OpenRound { has_array: Arc::default() }, self.spares());
        (spares.round_has_array, spares.keep) = (Arc::downgrade(&round.has_array), keep);
        round
    }

    /// Unmaps a quantum of the arrays that nobody needs. True if more is left.
    pub fn free_some(&self) -> bool {
        let Some(mut mapping) = self.spares().unwanted.pop() else { return false };
        mapping.truncate(mapping.len().saturating_sub(QUANTUM_WORDS));
        let mut spares = self.spares();
        spares.unwanted.extend((!mapping.is_empty()).then_some(mapping));
        !spares.unwanted.is_empty()
    }

    fn spares(&self) -> MutexGuard<'_, Spares> {
        self.0.spares.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn downgrade(&self) -> WeakRecycler {
        WeakRecycler(Arc::downgrade(&self.0))
    }
}

impl Block {
    /// Counts a new block in, makes its size the latest, and takes the room for packed values.
    pub(super) fn adopt_spares(&mut self, recycler: &Recycler) {
        let (block_words, mut spares) = (self.dense_words(), recycler.spares());
        let all = recycler.0.block_words.fetch_add(counted(block_words), Relaxed) + counted(block_words);
        let Spare { array, pages, .. } = spares.of(self).map(Spare::take).unwrap_or_default();
        (self.outlook, self.packed) = (spares.outlook(block_words), Packed::new(self.len, pages));
        spares.recent.push_front(Spare { block_words, array, ..Spare::default() });
        let _freed_unlocked = (spares.shed(all), drop(spares));
    }

    /// Counts out a block that is being dropped.
    pub(super) fn leave_recycler(&self) {
        self.recycler.0.upgrade().map(|it| it.block_words.fetch_sub(counted(self.dense_words()), Relaxed));
    }

    pub(super) fn has_spare_array(&self) -> bool {
        self.recycler.with(|spares| spares.of(self)?.array.is_some().then_some(())).is_some()
    }

    pub(super) fn take_spare_array(&self) -> Option<(Buffer<u64>, Vec<u64>)> {
        let (words, bits) = self.recycler.with(|spares| {
            if spares.recent.front()?.block_words == self.dense_words() {
                spares.round_has_array.upgrade().inspect(|has| has.store(true, Relaxed));
            }
            spares.of(self)?.array.take()
        })?;
        if words.is_reusable() {
            return Some((words, bits));
        }
        self.recycler.with(|spares| spares.discard(words));
        None
    }

    pub(super) fn give_up_array(&self, words: Buffer<u64>, mut bits: Vec<u64>) {
        bits.clear();
        self.recycler.with(|spares| {
            let (words, bits) = match spares.of(self).filter(|_| words.is_reusable()) {
                Some(spare) => spare.array.replace((words, bits))?,
                None => (words, bits),
            };
            Some((spares.discard(words), bits))
        });
    }

    pub(super) fn note_need_of_array(&self) {
        if !self.needs_array.load(Relaxed) {
            let noted = self.recycler.with(|spares| spares.of(self).map(|spare| spare.needed_array = true));
            self.needs_array.store(noted.is_some(), Relaxed);
        }
    }

    /// Leaves those that are being read. Beside a dense array only a few are kept.
    pub(super) fn give_up_moved_pages(&self) {
        let mut pages = self.packed.take_moved();
        if !pages.is_empty() {
            let most = self.dense.get().map_or(usize::MAX, |_| few_page_words(self.dense_words()));
            self.recycler.with(|spares| {
                let spare = spares.of(self)?;
                spare.pages.append(&mut pages);
                Some(spare.trim_pages(most))
            });
        }
    }
}

impl WeakRecycler {
    /// It never waits: recycling is optional, and in a forked child the lock's holder may be gone.
    ///
    /// `work` returns what it displaces, so that the lock is not held while that is freed.
    fn with<R>(&self, work: impl FnOnce(&mut Spares) -> Option<R>) -> Option<R> {
        let shared = self.0.upgrade()?;
        let (result, _shed) = uninterrupted(|| {
            let mut spares = shared.spares.try_lock().ok()?;
            Some((work(&mut spares), spares.shed(shared.block_words.load(Relaxed))))
        })?;
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dense(len: u64, recycler: &Recycler) -> Block {
        let mut block = Block::new(coscatter_base::Type::U64, len, 0, recycler);
        block.insert_dense(0, len as usize, |_, _| {}).unwrap();
        block
    }

    #[test]
    fn a_block_that_is_dropped_while_a_round_has_its_array_is_not_kept_beside_it() {
        let recycler = Recycler::default();
        let (held, expiring, round) = (dense(64, &recycler), dense(64, &recycler), recycler.open_round(1));
        let made = dense(64, &recycler);
        drop(held);
        assert!(!made.has_spare_array());
        drop((round, expiring));
        assert!(made.has_spare_array());
    }

    /// Makes blocks of these sizes in turn, and keeps two. Counts the arrays that had to be made, and the words in spares at the end.
    fn fresh_arrays(sizes: impl Iterator<Item = u64>) -> (usize, usize) {
        let (recycler, mut kept, mut fresh, mut largest) = (Recycler::default(), VecDeque::new(), 0, 0);
        let spare_words = || recycler.spares().recent.iter().map(Spare::array_words).sum::<usize>();
        for len in sizes {
            let (round, mut block) =
                (recycler.open_round(2), Block::new(coscatter_base::Type::U64, len, 0, &recycler));
            (fresh, largest) = (fresh + usize::from(!block.has_spare_array()), largest.max(len));
            block.insert_dense(0, len as usize, |_, _| {}).unwrap();
            kept.push_front(block);
            let words =
                |kept: &VecDeque<Block>| kept.iter().map(|it| it.len).sum::<u64>() + spare_words() as u64;
            assert!(words(&kept) <= 3 * largest);
            drop(round);
            kept.truncate(2);
            assert!(words(&kept) <= 3 * largest);
        }
        (fresh, spare_words())
    }

    #[test]
    fn blocks_of_several_sizes_in_turn_use_their_arrays_again_where_the_bound_has_room() {
        for (sizes, arrays) in
            [(&[4096][..], 3), (&[4096, 2048], 4), (&[4096, 64, 1024], 3), (&[4096, 4096, 64], 3)]
        {
            assert_eq!(fresh_arrays(sizes.iter().copied().cycle().take(60)).0, arrays, "{sizes:?}");
        }
        fresh_arrays((0..1000).map(|seed| 64 << (coscatter_base::mix(seed) % 4)));
        fresh_arrays([4096, 4000].into_iter().cycle().take(60));
    }

    /// Makes blocks in turn, in which one value in `step` is touched, and asks some for their slice. Says which were dense before that.
    fn are_dense(blocks: impl IntoIterator<Item = (usize, bool)>) -> Vec<bool> {
        let recycler = Recycler::default();
        let make = |(step, is_asked): (usize, bool)| {
            let slots = Vec::from_iter((0..1 << 20).step_by(step));
            let run = crate::combine::Run { words: vec![1; slots.len()], slots, ..Default::default() };
            let (_round, mut block) =
                (recycler.open_round(1), Block::new(coscatter_base::Type::U64, 1 << 20, 0, &recycler));
            block.insert(0, 1 << 20, &run).unwrap();
            let is_dense = block.is_dense();
            assert!(
                !is_asked || block.values::<u64>().unwrap().iter().sum::<u64>() == run.words.len() as u64
            );
            is_dense
        };
        blocks.into_iter().map(make).collect()
    }

    #[test]
    fn a_block_is_dense_only_while_the_last_ones_were_a_third_full_or_asked_for_their_slice() {
        assert_eq!(are_dense([(4, false); 3]), [false; 3]);
        assert_eq!(are_dense([(4, true); 3]), [false, true, true]);
        assert_eq!(are_dense([(4, false), (1, false), (1, false)]), [false, false, true]);
        assert!(are_dense([(1, false), (4, false)].into_iter().cycle().take(20))[2..].iter().all(|&it| it));
        let rarely_asked = are_dense((0..30).map(|nth| (4, nth % 10 == 9)));
        assert!(!rarely_asked.contains(&true));
        assert!(
            !are_dense([(1, false); 9].into_iter().chain([(4, false); REMEMBERED_ROUNDS])).pop().unwrap()
        );
    }

    #[test]
    fn the_array_of_a_size_that_has_gone_out_of_use_is_freed() {
        assert_eq!(fresh_arrays([4096].into_iter().chain([64; REMEMBERED_ROUNDS])).1, 64);
    }
}
