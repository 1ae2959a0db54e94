//! A bounded queue of chunks, from the caller's thread to the engine, which never waits for it.
//!
//! Invariant: at most `MOST_QUEUED + 2` buffers exist: the one being filled, those in the queue, and the one being read.

use crate::api::input::Index;
use crate::os::signals::{Guard, Monitor};
use coscatter_base::{BadInput, Input, Next, Writes};
use coscatter_data::combine::Element;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// With two, neither side has to be woken for every chunk.
const MOST_QUEUED: usize = 2;

pub(super) struct Buffer<I, T> {
    pub cells: Vec<I>,
    pub values: Vec<T>,
    /// Arrays of the caller's, in place of those two. It waits until they have been read.
    pub lent: Option<Box<dyn Input>>,
    /// The values of the whole reading, to judge by what has been made up to here.
    pub expected_values: usize,
    /// Whether it ends its reading.
    pub is_last: bool,
}

impl<I, T> Default for Buffer<I, T> {
    fn default() -> Self {
        Buffer { cells: Vec::new(), values: Vec::new(), lent: None, expected_values: 0, is_last: false }
    }
}

struct State<I, T> {
    full: VecDeque<Buffer<I, T>>,
    empty: Vec<Buffer<I, T>>,
    /// Whether the engine wants chunks. After the last of a reading, or a lent one, it does not until it asks for another.
    is_reading: bool,
    /// The engine found no chunk, and may be asleep.
    is_starved: bool,
    /// The engine has dropped its end.
    is_closed: bool,
    /// What the engine is told in place of the next chunk.
    failure: Option<Result<Next, BadInput>>,
}

pub(super) struct Queue<I, T> {
    state: Monitor<State<I, T>>,
}

/// The caller's side.
impl<I, T> Queue<I, T> {
    /// `is_reading` says whether more follows the first chunk, which the [`Reader`] has from the start.
    pub fn new(is_reading: bool) -> Arc<Queue<I, T>> {
        let (full, empty, is_starved, is_closed, failure) = Default::default();
        let state = Monitor::new(State { full, empty, is_reading, is_starved, is_closed, failure });
        Arc::new(Queue { state })
    }

    fn lock(&self) -> Guard<'_, State<I, T>> {
        self.state.lock()
    }

    /// Waits at most `patience` to hear whether the engine takes another chunk, or never will.
    pub fn wants_more(&self, patience: Duration) -> Option<bool> {
        let is_known = |it: &State<I, T>| it.is_closed || (it.is_reading && it.full.len() < MOST_QUEUED);
        let state = self.state.wait(self.lock(), patience, is_known);
        is_known(&state).then(|| !state.is_closed)
    }

    /// Takes a full buffer, for which there is room. Gives an empty one, and whether the engine must be woken.
    pub fn put(&self, buffer: Buffer<I, T>) -> (Buffer<I, T>, bool) {
        let mut state = self.lock();
        debug_assert!(state.is_reading && state.full.len() < MOST_QUEUED);
        state.is_reading = !buffer.is_last && buffer.lent.is_none();
        let empty = if buffer.lent.is_none() { state.empty.pop() } else { None };
        if !state.is_closed {
            state.full.push_back(buffer);
        }
        (empty.unwrap_or_default(), std::mem::take(&mut state.is_starved))
    }

    /// The reading can't go on. The engine hears so when it next asks for a chunk.
    pub fn fail(&self, failure: Result<Next, BadInput>) {
        self.lock().failure = Some(failure);
    }
}

/// The engine's side. It holds only buffers of plain numbers, so no code of the caller's runs in the engine.
pub(super) struct Reader<I, T> {
    pub queue: Arc<Queue<I, T>>,
    pub in_hand: Buffer<I, T>,
    pub first_index: u64,
    /// The first chunk is also the last. It is then an array like any other, and stays for all readings.
    pub is_whole: bool,
    pub is_read_once: bool,
    /// The last reading has ended, and no other has been asked for.
    pub has_ended: bool,
}

impl<I: Index, T: Element> Input for Reader<I, T> {
    fn writes(&self) -> Writes<'_> {
        let Buffer { cells, values, lent, .. } = &self.in_hand;
        if let Some(lent) = lent {
            return Writes { first_index: self.first_index, ..lent.writes() };
        }
        Writes { cells: I::as_cells(cells), values: T::values(values), first_index: self.first_index }
    }

    fn expected_values(&self) -> Option<usize> {
        (!self.is_whole).then_some(self.in_hand.expected_values)
    }

    fn is_read_once(&self) -> bool {
        self.is_read_once
    }

    fn next_chunk(&mut self) -> Result<Next, BadInput> {
        if std::mem::take(&mut self.in_hand.is_last) {
            self.in_hand.cells.clear();
            self.in_hand.values.clear();
            self.has_ended = true;
            return Ok(Next::End);
        }
        let mut state = self.queue.lock();
        if let Some(failure) = &state.failure {
            return failure.clone();
        }
        // The chunk in hand must stay until another is given, so an empty one takes the place of a lent one.
        if self.in_hand.lent.take().is_some() {
            state.is_reading = true;
            drop(state);
            self.queue.state.notify_all();
            return Ok(Next::Chunk);
        }
        let is_asked_again = std::mem::take(&mut self.has_ended);
        let next = state.full.pop_front();
        (state.is_reading, state.is_starved) = (state.is_reading || is_asked_again, next.is_none());
        let answer = if next.is_some() { Next::Chunk } else { Next::NotYet };
        state.empty.extend(
            next.map(|next| std::mem::replace(&mut self.in_hand, next)).filter(|it| it.values.capacity() > 0),
        );
        drop(state);
        if is_asked_again || answer == Next::Chunk {
            self.queue.state.notify_all();
        }
        Ok(answer)
    }
}

impl<I, T> Drop for Reader<I, T> {
    fn drop(&mut self) {
        let mut state = self.queue.lock();
        (state.is_closed, state.full) = (true, VecDeque::new());
        drop(state);
        self.queue.state.notify_all();
    }
}
