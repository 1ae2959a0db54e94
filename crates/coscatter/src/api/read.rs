//! Reads any rank's cells of a result. The caller's thread looks up its own, and radix-partitions the others by owner, a batch at a time.
//!
//! The engine fetches one batch while the caller makes the next. It takes in a batch at one go, so a long one would make its rank seem dead.

use crate::api::input::Index;
use crate::api::scattered::Scattered;
use crate::error::{Error, Result};
use crate::os::spare::{SMALL_BYTES, make_room};
use crate::progress::engine::lacking_bytes;
use crate::progress::requests::{InCallback, Permit, ReadBuffers, RequestQueue};
use coscatter_base::{BadInput, Cells, Layout, Rank};
use coscatter_core::node::{Answer, Request, Ticket};
use coscatter_data::combine::{Element, Lookup};
use coscatter_os::cpu::prefetch;
use std::collections::TryReserveError;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A batch of a long read takes its cells from so many places, so that as many owners can answer at once if they are in order.
const SPANS: usize = 16;
/// So many cells are numbered at a time, in the first-level cache.
const PIECE: usize = 1024;
/// One read at a time has whole batches. Others go on beside it with this part of one, in no more memory than half of its.
const NARROW_PART: usize = 128;
/// They do so once it has taken so long over one batch.
const STUCK: Duration = Duration::from_millis(250);
/// The buffers and messages for so many remote values need no more than the engine's emergency reserve.
const FEW_VALUES: usize = 4096;
/// How often a read may go over its cells. See [`Scattered::bands`].
const MOST_BANDS: usize = 64;
/// How far ahead each owner's run is fetched. They are too many for the processor to follow by itself.
const AHEAD: usize = 16;

impl<T: Element> Scattered<T> {
    /// The values that this round gave to any cells, in the order asked. Not collective.
    ///
    /// Cells are named as in the scatter, so those of a grid by several indices each. While an owner is down, its cells come from the copy.
    /// Threads that read at once share one part of the budget, so long reads take turns, or go in small steps.
    ///
    /// # Errors
    /// [`Error::Expired`], [`Error::Lost`], [`Error::Unavailable`] (also when the world's deadline
    /// passes), [`Error::NoMemory`], or [`Error::Usage`] for a cell that the array does not have
    /// and for a round that was not [stored](crate::Options::stored).
    pub fn read<I: Index>(&self, cells: &[I]) -> Result<Vec<T>> {
        let count = self.read_layout().count(I::as_cells(cells));
        let len = count.saturating_mul(self.read_layout().components() as usize);
        let mut values =
            bytemuck::try_zeroed_vec(len).map_err(|()| self.no_memory(len.saturating_mul(size_of::<T>())))?;
        self.read_into(cells, &mut values).map(|()| values)
    }

    /// Like [`read`](Self::read), into a slice of exactly the right length. After an error that holds no promise.
    pub fn read_into<I: Index>(&self, cells: &[I], out: &mut [T]) -> Result<()> {
        if self.record.spec.is_unstored {
            let round = self.round();
            return Err(Error::Usage(format!(
                "cannot read round {round}: it was not stored; gather from the ranks' blocks instead"
            )));
        }
        let (cells, began) = (I::as_cells(cells), Instant::now());
        match self.read_in_batches(usize::MAX, (cells, began), out) {
            Err(Error::NoMemory { .. }) => self.read_in_batches(FEW_VALUES, (cells, began), out),
            read => read,
        }
    }

    /// A batch has at most `most_values`, or one cell.
    fn read_in_batches(
        &self,
        most_values: usize,
        (cells, began): (Cells, Instant),
        out: &mut [T],
    ) -> Result<()> {
        let layout = self.read_layout();
        self.check_room()?;
        let (count, width) = (layout.checked_count(cells).map_err(|it| self.unfit(it))?, layout.components());
        if out.len() != count * width as usize {
            return Err(Error::Usage(format!(
                "there is room for {} values, not {count} x {width}",
                out.len()
            )));
        }
        InCallback::check()?;
        // A forked child is turned away before it waits for a permit that nobody will leave.
        self.requests.commit_state()?;
        let whole = self
            .requests
            .roster()
            .map_or(0, |roster| roster.member_infos()[0].job_config.read_batch_values());
        let [wide, narrow] =
            [whole, whole / NARROW_PART].map(|values| (values.min(most_values) / width as usize).max(1));
        // Beside its two batches, a read has a vector for each owner, which takes as much as three values.
        let permits = (whole / (2 * narrow * width as usize + 3 * layout.ranks())).max(2);
        let time_left = || self.requests.default_deadline.map(|whole| whole.saturating_sub(began.elapsed()));
        let (mut permit, most) = match (count > narrow).then(|| self.wide_permit(time_left())).flatten() {
            Some(permit) => (permit, wide),
            None => {
                let permit = self.requests.narrow_reads.take(permits, time_left().unwrap_or(Duration::MAX));
                (permit.ok_or_else(|| self.not_begun(cells))?, narrow)
            }
        };
        let in_band = |band: Range<u64>| pieces(count, PIECE.min(most)).zip(std::iter::repeat(band));
        let (own, mut pieces) =
            (self.block.lookup(out.len()), self.bands(out.len()).flat_map(in_band).peekable());
        let [mut batch, mut earlier] =
            permit.held.each_mut().map(|buffers| Batch::new(&self.requests, buffers));
        loop {
            self.requests.wide_batches.fetch_add(u64::from(most == wide), Relaxed);
            // A vector that is never quite freed grows where it began, and not in the arena of each thread in turn.
            batch
                .make_runs(layout.ranks(), usize::from(most == wide))
                .map_err(|_| self.no_memory(SMALL_BYTES))?;
            while let Some((piece, band)) = pieces.next_if(|(piece, _)| batch.len() + piece.len() <= most) {
                self.sift((cells, piece, band), (&own, out), &mut batch)?;
            }
            self.check_room()?;
            // Even if all cells are this rank's, only the engine knows whether the round has expired.
            let asked = std::mem::take(&mut batch.buffers.runs);
            batch.ticket =
                Some(self.requests.open(|ticket| Request::Read(ticket, self.record, layout.clone(), asked))?);
            if pieces.peek().is_none() {
                self.receive(&mut earlier, time_left(), out)?;
                return self.receive(&mut batch, time_left(), out);
            }
            self.requests.wake_engine();
            self.receive(&mut earlier, time_left(), out)?;
            std::mem::swap(&mut batch, &mut earlier);
        }
    }

    /// The ranges of cells that a read of so many `values` asks for, one after the other.
    ///
    /// A holder that has no room for a block answers from its file. A question with cells from all over would scan all of that.
    fn bands(&self, values: usize) -> impl Iterator<Item = Range<u64>> + use<T> {
        let job = self.requests.roster().map(|roster| roster.member_infos()[0].job_config);
        let paging = job.filter(|it| !it.can_cache_block_of(self.record.ranks));
        let bands = paging.map_or(1, |it| values.div_ceil(it.read_values()).clamp(1, MOST_BANDS)) as u64;
        let step = self.read_layout().cells() / bands;
        (0..bands).map(move |nth| nth * step..if nth + 1 < bands { (nth + 1) * step } else { u64::MAX })
    }

    /// Waits for whole batches, but not behind a read that is stuck at an absent owner, nor for over half of the time left.
    fn wide_permit(&self, time_left: Option<Duration>) -> Option<Permit<'_, [ReadBuffers; 2]>> {
        let (began, patience) = (Instant::now(), time_left.map_or(Duration::MAX, |left| left / 2));
        loop {
            let (batches, left) =
                (self.requests.wide_batches.load(Relaxed), patience.saturating_sub(began.elapsed()));
            let permit = self.requests.wide_read.take(1, STUCK.min(left));
            if permit.is_some() || left <= STUCK || self.requests.wide_batches.load(Relaxed) == batches {
                return permit;
            }
        }
    }

    /// The deadline has passed before the read's turn. The others wait for a rank that does not answer, if there is one.
    fn not_begun(&self, cells: Cells) -> Error {
        let (layout, first) = (self.read_layout(), &mut [0]);
        let is_sound = layout.count(cells) > 0 && layout.number(cells, self.first_index(), 0, first).is_ok();
        let owner = layout.owner(first[0]).filter(|_| is_sound).map_or(self.rank, |owner| Rank(owner as u32));
        let absent =
            self.requests.status().ok().and_then(|it| it.unreachable.into_iter().chain(it.quiet).next());
        self.requests.error_for(self.round(), Answer::Unavailable(absent.unwrap_or(owner)))
    }

    fn read_layout(&self) -> &Layout {
        self.stored_layout.as_ref().map_or(self.layout(), |stored| &stored.layout)
    }

    fn check_room(&self) -> Result<()> {
        if make_room() { Ok(()) } else { Err(self.no_memory(SMALL_BYTES)) }
    }

    fn no_memory(&self, bytes: usize) -> Error {
        Error::NoMemory { round: self.round(), bytes: bytes as u64 }
    }

    fn unfit(&self, what: BadInput) -> Error {
        let (round, first) = (self.round(), self.first_index());
        if let (BadInput::InGap { .. }, Some(owner)) =
            (&what, self.stored_layout.as_ref().and_then(|it| it.lost))
        {
            return Error::Lost { round, owner };
        }
        Error::Usage(format!("cannot read round {round}, whose cells are counted from {first}: {what}"))
    }

    /// Reads those cells of a piece that are this rank's, and adds the others to the batch if they lie in the band.
    fn sift(
        &self,
        (cells, piece, band): (Cells, Range<usize>, Range<u64>),
        (own, out): (&Lookup<T>, &mut [T]),
        batch: &mut Batch,
    ) -> Result<()> {
        let block = if self.stored_layout.is_none() { self.layout().block(self.rank.index()) } else { 0..0 };
        let width = self.layout().components() as usize;
        let numbers = &mut [0; PIECE][..piece.len()];
        self.read_layout()
            .number(cells, self.first_index(), piece.start, numbers)
            .map_err(|it| self.unfit(it))?;
        // Whose a cell is can be a coin toss, so there is no branch: this rank's are listed from the front, and others from the back.
        let (order, mut front, mut back) = (&mut [0_u16; PIECE][..piece.len()], 0, piece.len());
        for (nth, &cell) in numbers.iter().enumerate() {
            let is_own = cell.wrapping_sub(block.start) < block.end - block.start;
            let is_wanted = cell.wrapping_sub(band.start) < band.end - band.start;
            (order[front], order[back - 1]) = (nth as u16, nth as u16);
            (front, back) = (front + usize::from(is_own), back - usize::from(!is_own & is_wanted));
        }
        let (mine, others) = (&order[..front], &order[back..]);
        // The batch could otherwise take the last bytes, and leave the engine none for its messages.
        if (batch.len() * width..(batch.len() + others.len()) * width).contains(&FEW_VALUES)
            && let Some(bytes) =
                self.requests.roster().and_then(|roster| lacking_bytes(&roster.member_infos()[0].job_config))
        {
            return Err(self.no_memory(bytes));
        }
        batch
            .add(self.read_layout(), (piece.start, numbers), others)
            .map_err(|_| self.no_memory(2 * size_of::<u64>() * (batch.len() + others.len())))?;
        for component in 0..width {
            let place =
                |at: usize| (numbers[usize::from(mine[at])] - block.start) * width as u64 + component as u64;
            let out = &mut out[piece.start * width + component..];
            own.for_each(mine.len(), place, |at, value| out[usize::from(mine[at]) * width] = value);
        }
        Ok(())
    }

    /// Waits for a batch, if it has been asked for, and puts its values in their places.
    fn receive(&self, batch: &mut Batch, deadline: Option<Duration>, out: &mut [T]) -> Result<()> {
        let Some(ticket) = batch.ticket.take() else { return Ok(()) };
        batch.buffers.runs = match self.requests.take(ticket, deadline)? {
            Answer::Values(runs) => runs,
            other => return Err(self.requests.error_for(self.round(), other)),
        };
        let batch = &mut *batch.buffers;
        let (width, mut tags) = (self.read_layout().components() as usize, &batch.tags[..]);
        let mut runs = Vec::from_iter(batch.runs.iter().map(Vec::as_slice));
        for (start, count) in batch.pieces.drain(..) {
            let out = &mut out[start * width..];
            for &tag in tags.split_off(..count).unwrap_or_default() {
                let (run, nth) = (&mut runs[tag as usize / PIECE], tag as usize % PIECE);
                prefetch(run.as_ptr(), AHEAD);
                if width == 1 {
                    out[nth] = T::from_raw(run[0]);
                } else {
                    let values = out[nth * width..][..width].iter_mut();
                    values.zip(*run).for_each(|(value, &bits)| *value = T::from_raw(bits));
                }
                *run = &run[width..];
            }
        }
        batch.tags.clear();
        for run in &mut batch.runs {
            // The next batch may be for other owners, and the memory of both must not add up.
            run.shrink_to(2 * run.len() + 1);
            run.clear();
        }
        Ok(())
    }
}

/// Some cells of other ranks.
struct Batch<'a> {
    buffers: &'a mut ReadBuffers,
    ticket: Option<Ticket>,
    requests: &'a RequestQueue,
}

impl<'a> Batch<'a> {
    fn new(requests: &'a RequestQueue, buffers: &'a mut ReadBuffers) -> Batch<'a> {
        Batch { buffers, ticket: None, requests }
    }

    fn len(&self) -> usize {
        self.buffers.tags.len()
    }

    fn make_runs(&mut self, owners: usize, capacity: usize) -> Result<(), TryReserveError> {
        let runs = &mut self.buffers.runs;
        runs.truncate(owners);
        runs.try_reserve_exact(owners - runs.len())?;
        runs.resize_with(owners, Vec::new);
        runs.iter_mut().try_for_each(|run| run.try_reserve_exact(capacity))
    }

    /// Adds some of the `cells` of the piece that begins at `start`. They are listed from the last to the first.
    fn add(
        &mut self,
        layout: &Layout,
        (start, cells): (usize, &[u64]),
        chosen: &[u16],
    ) -> Result<(), TryReserveError> {
        assert!(layout.ranks() <= u32::MAX as usize / PIECE, "a tag has room for any rank");
        // Blocks are usually of one size, so a multiplication guesses the owner, and a search is rare.
        let reciprocal = u64::MAX / layout.cells().div_ceil(layout.ranks() as u64).max(1);
        let ReadBuffers { runs, tags, pieces } = self.buffers;
        tags.try_reserve(chosen.len()).and_then(|()| pieces.try_reserve(1))?;
        for &nth in chosen.iter().rev() {
            let cell = cells[usize::from(nth)];
            let guess = ((u128::from(cell) * u128::from(reciprocal)) >> 64) as usize;
            let owner =
                if layout.block(guess).contains(&cell) { guess } else { layout.owner(cell).unwrap_or(0) };
            let run = &mut runs[owner];
            prefetch(run.as_ptr(), run.len() + AHEAD);
            run.try_reserve(1)?;
            run.push(cell);
            tags.push((owner * PIECE) as u32 + u32::from(nth));
        }
        pieces.extend((!chosen.is_empty()).then_some((start, chosen.len())));
        Ok(())
    }
}

/// A read that has failed leaves nothing behind, in the engine or for the next.
impl Drop for Batch<'_> {
    fn drop(&mut self) {
        self.ticket.inspect(|&ticket| drop(self.requests.take(ticket, Some(Duration::ZERO))));
        self.buffers.runs.iter_mut().for_each(Vec::clear);
        self.buffers.tags.clear();
        self.buffers.pieces.clear();
    }
}

/// Cuts the positions of a read into pieces of at most `most`, which come from each of its spans in turn.
fn pieces(cells: usize, most: usize) -> impl Iterator<Item = Range<usize>> {
    let span = cells.div_ceil(SPANS).max(most);
    let starts = (0..span).step_by(most).flat_map(move |offset| (offset..cells).step_by(span));
    starts.map(move |start| start..cells.min(start + most.min(span - start % span)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pieces_of_a_read_are_small_and_hold_each_position_once() {
        for (cells, most) in (0..400).flat_map(|cells| [1, 3, 16, 1000].map(|most| (cells, most))) {
            assert!(pieces(cells, most).all(|piece| (1..=most).contains(&piece.len())));
            assert!(pieces(cells, most).count() <= cells / most + SPANS);
            let mut positions = Vec::from_iter(pieces(cells, most).flatten());
            positions.sort();
            assert!(positions.into_iter().eq(0..cells));
        }
    }
}
