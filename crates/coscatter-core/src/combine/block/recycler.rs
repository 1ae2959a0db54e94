//! A pool of one block's memory. A page fault costs several times as much as writing the page.

use super::{Block, Packed};
use crate::model::memory::{Buffer, Mapping};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, Weak};

/// How much one turn unmaps: a millisecond or so in small pages, and several times what a turn can fault in.
const QUANTUM_WORDS: usize = 2 << 20;

/// Keeps the memory of one dropped block for the next of its size, so that a steady job takes no page faults.
///
/// That is at most a dense array with its bitmaps, and room for packed values of a sixteenth of that.
/// A large array that it cannot use waits for [`free_some`](Recycler::free_some).
#[derive(Clone, Debug, Default)]
pub struct Recycler(Arc<Mutex<Spares>>);

/// A round is open while this lives. Once its block has an array, no spare is kept: the memory bound has room for only one.
#[derive(Debug)]
pub struct OpenRound {
    has_array: Arc<AtomicBool>,
}

/// A result that outlives its world must not keep spares alive.
#[derive(Debug)]
pub(super) struct WeakRecycler(Weak<Mutex<Spares>>);

#[derive(Debug, Default)]
struct Spares {
    /// The size of the dense array of the blocks that the rest is for.
    block_words: usize,
    /// With an empty vector for bitmaps.
    array: Option<(Buffer<u64>, Vec<u64>)>,
    /// Empty.
    thin: Vec<u64>,
    unwanted: Vec<Mapping<u64>>,
    round_has_array: Weak<AtomicBool>,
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
}

impl Recycler {
    /// See [`OpenRound`].
    pub fn open_round(&self) -> OpenRound {
        let round = OpenRound { has_array: Arc::default() };
        self.0.lock().unwrap_or_else(PoisonError::into_inner).round_has_array =
            Arc::downgrade(&round.has_array);
        round
    }

    /// Unmaps a quantum of the arrays that nobody needs. True if more is left.
    pub fn free_some(&self) -> bool {
        let take = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let Some(mut mapping) = take().unwanted.pop() else { return false };
        mapping.truncate(mapping.len().saturating_sub(QUANTUM_WORDS));
        let mut spares = take();
        spares.unwanted.extend((!mapping.is_empty()).then_some(mapping));
        !spares.unwanted.is_empty()
    }

    pub(super) fn downgrade(&self) -> WeakRecycler {
        WeakRecycler(Arc::downgrade(&self.0))
    }
}

impl Block {
    /// Frees the spares of any other size, and takes the room for packed values.
    pub(super) fn adopt_spares(&mut self) {
        let block_words = self.dense_words();
        let other = |spares: &mut Spares| {
            let is_other = spares.block_words != block_words;
            is_other.then(|| {
                spares.block_words = block_words;
                let array = spares.array.take().map(|(words, bits)| (spares.discard(words), bits));
                (array, std::mem::take(&mut spares.thin))
            })
        };
        drop(self.recycler.with(other));
        let thin = self.with_spares(|spares| Some(std::mem::take(&mut spares.thin)));
        self.packed = Packed { thin: thin.unwrap_or_default(), ..Packed::default() }.into();
    }

    pub(super) fn has_spare_array(&self) -> bool {
        self.with_spares(|spares| spares.array.is_some().then_some(())).is_some()
    }

    /// Does nothing if the job has gone on to another size of block.
    fn with_spares<R>(&self, work: impl FnOnce(&mut Spares) -> Option<R>) -> Option<R> {
        self.recycler.with(|spares| work(Some(spares).filter(|it| it.block_words == self.dense_words())?))
    }

    pub(super) fn take_spare_array(&self) -> Option<(Buffer<u64>, Vec<u64>)> {
        let (words, bits) = self.with_spares(|spares| {
            spares.round_has_array.upgrade().inspect(|has| has.store(true, Relaxed));
            spares.array.take()
        })?;
        if words.is_reusable() {
            return Some((words, bits));
        }
        self.recycler.with(|spares| spares.discard(words));
        None
    }

    pub(super) fn give_up_array(&mut self, words: Buffer<u64>) {
        let mut bits = std::mem::take(&mut self.bits);
        bits.clear();
        self.recycler.with(|spares| {
            let has_room = spares.round_has_array.upgrade().is_none_or(|has| !has.load(Relaxed));
            let fits = has_room && words.is_reusable() && spares.block_words == self.dense_words();
            let (words, bits) = if fits { spares.array.replace((words, bits))? } else { (words, bits) };
            Some((spares.discard(words), bits))
        });
    }

    /// Does nothing while they are being read.
    pub(super) fn give_up_packed(&self) {
        let taken = self.packed.try_write().map(|mut packed| std::mem::take(&mut *packed));
        let Ok(Packed { mut thin, .. }) = taken else { return };
        thin.clear();
        if thin.capacity() > 0 {
            self.with_spares(|spares| Some(std::mem::replace(&mut spares.thin, thin)));
        }
    }
}

impl WeakRecycler {
    /// It never waits: recycling is optional, and in a forked child the lock's holder may be gone.
    ///
    /// `work` returns what it displaces, so that the lock is not held while that is freed.
    fn with<R>(&self, work: impl FnOnce(&mut Spares) -> Option<R>) -> Option<R> {
        work(&mut *self.0.upgrade()?.try_lock().ok()?)
    }
}

#[test]
fn a_block_that_is_dropped_while_a_round_has_its_array_is_not_kept_beside_it() {
    let recycler = Recycler::default();
    let dense = || {
        let mut block = Block::new(crate::model::Type::U64, 64, 0, &recycler);
        block.insert_dense(0, 64, |_, _| {}).unwrap();
        block
    };
    let (held, expiring, round) = (dense(), dense(), recycler.open_round());
    let made = dense();
    drop(held);
    assert!(!made.has_spare_array());
    drop((round, expiring));
    assert!(made.has_spare_array());
}
