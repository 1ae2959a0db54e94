//! What a callback writes into: a buffer of fixed size, which goes to the engine whenever it is full.
//!
//! The round begins with the first of them, so that the engine has an estimate of the input's size from the start.

use super::queue::{Buffer, Queue, Reader};
use super::ranges::Ranges;
use super::trays::Trays;
use crate::api::input::Index;
use crate::api::options::Options;
use crate::api::pending::Pending;
use crate::api::rewritten::Rewriting;
use crate::api::world::World;
use crate::error::Result;
use crate::os::signals::Blocked;
use crate::progress::requests::{Place, RequestQueue, is_wanted};
use coscatter_base::{BadInput, Cells, Input, JobConfig, Layout, Next, Op, Rank, Writes};
use coscatter_core::node::{Call, Ticket};
use coscatter_data::combine::Element;
use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How often a caller who waits for the engine looks whether it has been interrupted.
const SLICE: Duration = Duration::from_millis(50);

/// What is expected of writes that are made once and fill a buffer. Too many cost little, and too few make small pages.
const GUESSED_VALUES: usize = 4 << 20;

/// The ticket of a round, and its input.
type Begun<I, T> = (Result<Ticket>, Arc<Queue<I, T>>);

/// Takes the writes that a callback of [`World::scatter_from`] makes, any number of them.
///
/// When it is full it hands them to the round, and waits if the round is behind. Once the round has failed, or the
/// deadline has passed, it drops what it is given, and the callback is not called again.
pub struct Chunk<'a, I, T> {
    buffer: Buffer<I, T>,
    /// The indices and the values of one write, and the writes of a full buffer.
    width: (usize, usize),
    most_writes: usize,
    /// The values of this reading's earlier buffers.
    values_before: usize,
    /// None if the writes can be made only once.
    ranges: Option<Ranges>,
    pub(super) requests: Arc<RequestQueue>,
    place: Place,
    call: (JobConfig, Layout, Op, Options<T>),
    /// The deadline counts from here. An `add` leaves it to its first wait, since reading the clock takes longer than a small one.
    pub(super) began: Option<Instant>,
    callback: PhantomData<&'a ()>,
    pub(super) is_interrupted: bool,
    is_refused: bool,
    /// From the first buffer on.
    round: Option<Begun<I, T>>,
    pub(super) has_stopped: bool,
}

impl<I: Index, T: Element> Chunk<'_, I, T> {
    /// Adds one write, where a cell has one index and one component.
    #[inline]
    pub fn push(&mut self, cell: I, value: T) {
        self.extend(&[cell], &[value]);
    }

    /// Adds one write or many, from slices like those of [`World::scatter`]. Lengths that don't match are bad input.
    #[inline]
    pub fn extend(&mut self, cells: &[I], values: &[T]) {
        self.extend_widening(cells, values);
    }

    #[inline]
    fn extend_widening<J: Copy + Into<I>>(&mut self, cells: &[J], values: &[T]) {
        let fits = self.buffer.values.len() + values.len() <= self.most_writes * self.width.1;
        if fits && self.are_whole(cells.len(), values.len()) && self.has_room(cells.len(), values.len()) {
            self.buffer.cells.extend(cells.iter().map(|&cell| cell.into()));
            self.buffer.values.extend_from_slice(values);
        } else {
            self.spill(cells, values);
        }
    }

    /// Whether so many indices and values make whole writes, as many of each.
    #[inline]
    fn are_whole(&self, cells: usize, values: usize) -> bool {
        let (indices, components) = self.width;
        cells * components == values * indices && (indices == 1 || cells.is_multiple_of(indices))
    }

    /// Makes room in the buffer for so many more indices and values, if there is memory.
    #[inline]
    fn has_room(&mut self, cells: usize, values: usize) -> bool {
        let fits = self.buffer.cells.spare_capacity_mut().len() >= cells
            && self.buffer.values.spare_capacity_mut().len() >= values;
        fits || self.grow(cells, values)
    }

    /// The engine frees these buffers, for which it needs the lock of this thread's arena. So no handler may interrupt `malloc`.
    #[cold]
    fn grow(&mut self, cells: usize, values: usize) -> bool {
        let _blocked = Blocked::new();
        self.buffer.cells.try_reserve(cells).is_ok() && self.buffer.values.try_reserve(values).is_ok()
    }

    #[cold]
    fn spill<J: Copy + Into<I>>(&mut self, mut cells: &[J], mut values: &[T]) {
        let (indices, components) = self.width;
        if !cells.len().is_multiple_of(indices) {
            return self
                .fail(BadInput::PartOfACell { indices: cells.len() as u64, dimensions: indices as u8 });
        }
        if !self.are_whole(cells.len(), values.len()) {
            let (indices, values) = (cells.len() as u64, values.len() as u64);
            return self.fail(BadInput::UnequalLengths { indices, values, components: components as u32 });
        }
        while !self.has_stopped {
            let rooms = [(indices, self.buffer.cells.len()), (components, self.buffer.values.len())];
            let [for_cells, for_values] = rooms.map(|(width, used)| self.most_writes * width - used);
            let (some_cells, some_values);
            (some_cells, cells) = cells.split_at(for_cells.min(cells.len()));
            (some_values, values) = values.split_at(for_values.min(values.len()));
            if !self.has_room(some_cells.len(), some_values.len()) {
                return self.stop(Ok(Next::NoMemory(self.call.0.chunk_bytes())));
            }
            self.buffer.cells.extend(some_cells.iter().map(|&cell| cell.into()));
            self.buffer.values.extend_from_slice(some_values);
            if values.is_empty() {
                return;
            }
            self.hand_over(false);
        }
        self.empty();
    }
}

impl<T: Element> Chunk<'_, i64, T> {
    /// Like [`extend`](Self::extend), with indices that name the same cells as they would in a scatter.
    #[doc(hidden)] // For the bindings, whose callbacks may give indices of any type.
    pub fn extend_any<J: Index>(&mut self, cells: &[J], values: &[T]) {
        match J::as_cells(cells) {
            Cells::I32(cells) => self.extend_widening(cells, values),
            Cells::U32(cells) => self.extend_widening(cells, values),
            Cells::I64(cells) => self.extend(cells, values),
            Cells::U64(cells) => self.extend_unsigned(cells, values),
        }
    }

    /// Like [`extend_any`](Self::extend_any), where the numbers of one `item` serve every component of every write.
    #[doc(hidden)] // For the bindings.
    pub fn extend_single<J: Index>(&mut self, cells: &[J], item: &[T]) {
        const VALUES: usize = 4096;
        let (indices, components) = self.width;
        let writes = VALUES.div_ceil(components).min(cells.len().max(1));
        let values = Vec::from_iter(item.iter().copied().cycle().take(writes * components));
        for cells in cells.chunks(writes * indices) {
            self.extend_any(cells, &values[..cells.len() / indices * components]);
        }
    }

    fn extend_unsigned(&mut self, cells: &[u64], values: &[T]) {
        const PIECE: usize = 256;
        let ((indices, components), (_, layout, _, options)) = (self.width, &self.call);
        // Only along a periodic axis is a vast index another cell than the negative one of the same bits.
        let wraps = layout.periods().contains(&true) && options.first_index.cast_signed() >= 0;
        if !wraps || !self.are_whole(cells.len(), values.len()) || cells.iter().all(|&it| it >> 63 == 0) {
            return self.extend(bytemuck::cast_slice(cells), values);
        }
        let layout = layout.clone();
        let (shape, periods) = (layout.shape(), layout.periods());
        let signed = |(at, &index): (usize, &u64)| match (shape[at % indices], periods[at % indices]) {
            (extent @ 1.., true) => (index % extent).cast_signed(),
            _ => index.cast_signed(),
        };
        for (cells, values) in cells.chunks(PIECE * indices).zip(values.chunks(PIECE * components)) {
            self.extend(&Vec::from_iter(cells.iter().enumerate().map(signed)), values);
        }
    }
}

impl<I: Index, T: Element> Chunk<'_, I, T> {
    pub(super) fn new(world: &World, (layout, op, options): (&Layout, Op, Options<T>)) -> Result<Self> {
        let call = (world.job_config, layout.clone(), op, options);
        let width = (call.1.dimensions(), call.1.components().max(1) as usize);
        let write_bytes = width.0 * size_of::<I>() + width.1 * size_of::<T>();
        Ok(Chunk {
            buffer: Buffer::default(),
            width,
            most_writes: (call.0.chunk_bytes() / write_bytes).max(1),
            values_before: 0,
            ranges: None,
            requests: world.engine.requests.clone(),
            place: world.engine.requests.place()?,
            call,
            began: Some(Instant::now()),
            callback: PhantomData,
            is_interrupted: false,
            is_refused: false,
            round: None,
            has_stopped: false,
        })
    }

    pub(super) fn new_trays(&self) -> Trays<T> {
        crate::os::spare::make_room();
        Trays::new(self.width, self.call.0.chunk_bytes())
    }

    /// Moves the writes and their round into another chunk.
    pub(super) fn take(&mut self) -> Self {
        let (buffer, ranges, round) =
            (std::mem::take(&mut self.buffer), self.ranges.take(), self.round.take());
        Chunk { buffer, ranges, round, requests: self.requests.clone(), call: self.call.clone(), ..*self }
    }

    /// The round, to be waited for. A caller who gives up has still made its call.
    pub(super) fn pending(&mut self, rank: Rank) -> Result<Pending<T>> {
        let (ticket, requests, layout) =
            (self.begin(false).0.clone()?, self.requests.clone(), self.call.1.clone());
        let deadline = if self.is_interrupted { Some(Duration::ZERO) } else { self.time_left() };
        Ok(Pending {
            requests,
            ticket,
            rank,
            layout,
            deadline,
            input: None,
            is_refused: self.is_refused,
            element: PhantomData,
        })
    }

    /// What is left of the deadline, if there is one.
    fn time_left(&mut self) -> Option<Duration> {
        let deadline = self.call.3.deadline.or(self.requests.default_deadline)?;
        Some(deadline.saturating_sub(self.began.get_or_insert_with(Instant::now).elapsed()))
    }

    /// Reads all `items` as often as the round wants.
    pub(super) fn fill(
        &mut self,
        items: usize,
        mut callback: impl FnMut(std::ops::Range<usize>, &mut Self) -> Result<(), BadInput>,
    ) {
        (self.ranges, self.values_before) = (Some(Ranges::new(items)), 0);
        while !self.has_stopped {
            let values = self.values_before + self.buffer.values.len();
            if let Some(range) = self.ranges.as_mut().and_then(|it| it.next(values)) {
                callback(range, self).unwrap_or_else(|failure| self.fail(failure));
            } else {
                self.hand_over(true);
                (self.ranges, self.values_before) = (Some(Ranges::new(items)), 0);
            }
            self.await_room();
        }
    }

    /// Waits until the round takes another buffer, or stops.
    fn await_room(&mut self) {
        while !self.has_stopped {
            let patience = self.time_left().map_or(SLICE, |left| left.min(SLICE));
            if patience.is_zero() || self.requests.is_forked() {
                self.has_stopped = true;
            } else if let Some(wants_more) =
                self.round.as_ref().map_or(Some(true), |it| it.1.wants_more(patience))
            {
                self.has_stopped = !wants_more;
                return;
            } else {
                self.is_interrupted = !is_wanted();
                self.has_stopped = self.is_interrupted;
            }
        }
    }

    /// Whether so many values fill two buffers, and so take longer to copy than to wait for.
    pub(super) fn is_worth_lending(&self, writes: Writes) -> bool {
        let (_, layout, _, options) = &self.call;
        writes.values.shape().1 >= 2 * self.most_writes * self.width.1
            && writes.check_lengths(layout).is_ok()
            && !options.skips_outside
    }

    /// Has the round read some arrays in place. If it stops meanwhile, the round may hold them until it has been waited for.
    pub(super) fn lend(&mut self, arrays: Box<dyn Input>) {
        let values = arrays.writes().values.shape().1;
        let own = std::mem::replace(&mut self.buffer, Buffer { lent: Some(arrays), ..Buffer::default() });
        self.requests.lend_core();
        self.send(values, false);
        self.buffer = own;
        self.await_room();
    }

    pub(super) fn hand_over(&mut self, is_last: bool) {
        self.send(self.buffer.values.len(), is_last);
        self.empty();
    }

    fn send(&mut self, values: usize, is_last: bool) {
        self.values_before += values;
        self.buffer.expected_values = match &self.ranges {
            Some(ranges) => ranges.expected_values(self.values_before),
            None if is_last => self.values_before,
            None => GUESSED_VALUES.max(2 * self.values_before),
        };
        self.buffer.is_last = is_last;
        if self.round.is_none() {
            self.begin(is_last);
            // The round keeps an only chunk, and needs nothing more.
            self.has_stopped |= is_last;
        } else {
            self.await_room();
            if let Some((_, queue)) = self.round.as_ref().filter(|_| !self.has_stopped) {
                let must_wake;
                (self.buffer, must_wake) = queue.put(std::mem::take(&mut self.buffer));
                must_wake.then(|| self.requests.wake_engine());
            }
        }
    }

    fn empty(&mut self) {
        self.buffer.cells.clear();
        self.buffer.values.clear();
        if !self.has_stopped {
            // If this fails, the next write finds out.
            let _blocked = Blocked::new();
            let _ = self.buffer.cells.try_reserve_exact(self.most_writes * self.width.0);
            let _ = self.buffer.values.try_reserve_exact(self.most_writes * self.width.1);
            crate::os::spare::make_room();
        }
    }

    /// Begins the round with what the buffer holds, unless it has begun.
    fn begin(&mut self, is_whole: bool) -> &Begun<I, T> {
        let (&(ref job_config, ref layout, op, options), requests) = (&self.call, &self.requests);
        self.round.get_or_insert_with(|| {
            let _blocked = Blocked::new();
            // The buffer may have taken the last bytes.
            crate::os::spare::make_room();
            let (queue, in_hand) =
                (Queue::new(!is_whole && self.buffer.lent.is_none()), std::mem::take(&mut self.buffer));
            requests.expect_scatter(job_config, layout, in_hand.expected_values);
            let (first_index, is_read_once) = (options.first_index, self.ranges.is_none() && !is_whole);
            let input = Box::new(Reader {
                queue: queue.clone(),
                in_hand,
                first_index,
                is_whole,
                is_read_once,
                has_ended: false,
            });
            let input = Rewriting::new(&options, layout, T::values(&[])).apply((job_config, layout), input);
            let call = Call::Scatter { spec: options.spec(layout, op), layout: layout.clone(), input };
            let ticket = requests.open_at(self.place, call);
            // A caller who has nothing more to make may drive the engine itself.
            (!is_whole).then(|| requests.wake_engine());
            (ticket, queue)
        })
    }

    /// Fails the round everywhere, unless it needs no more writes.
    pub(super) fn fail(&mut self, failure: BadInput) {
        self.stop(Err(failure));
    }

    fn stop(&mut self, failure: Result<Next, BadInput>) {
        // The round may have stopped taking writes. Its caller knows of this failure all the same.
        self.has_stopped = true;
        if !std::mem::replace(&mut self.is_refused, true) && !self.requests.is_forked() {
            self.empty();
            self.begin(false).1.fail(failure);
            self.requests.wake_engine();
        }
    }
}

impl<I, T> fmt::Debug for Chunk<'_, I, T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Chunk").finish_non_exhaustive()
    }
}
