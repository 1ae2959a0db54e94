//! Reads any rank's cells of a result. The caller's thread looks up its own, and asks for each of the others once, a batch at a time.
//!
//! The engine fetches one batch while the caller makes the next. It takes in a batch at one go, so a long one would make its rank seem dead.

mod batch;
mod repeats;

use crate::api::input::Index;
use crate::api::scattered::Scattered;
use crate::error::{Error, Result};
use crate::os::spare::{SMALL_BYTES, make_room};
use crate::progress::engine::lacking_bytes;
use crate::progress::requests::{InCallback, Permit, ReadRoom, ReadTable};
use batch::Batch;
use coscatter_base::{BadInput, Cells, Layout, Rank};
use coscatter_core::node::{Answer, Request};
use coscatter_data::combine::{Element, Lookup};
use repeats::{END, Indices, Output, Repeats};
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
/// The table of distinct cells has one for so many values of a batch.
const VALUES_A_TABLED_CELL: usize = 4;
/// A link has 32 bits, so a longer read is cut into such parts.
const MOST_POSITIONS: usize = 1 << 31;

impl<T: Element> Scattered<T> {
    /// The values that this round gave to any cells, in the order asked. Not collective.
    ///
    /// A cell that repeats is asked for once, unless so few repeat that finding them would cost more.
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
        let (count, width) =
            (layout.checked_count(cells).map_err(|it| self.unfit(it))?, layout.components() as usize);
        if out.len() != count * width {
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
        let [wide, narrow] = [whole, whole / NARROW_PART].map(|values| values.min(most_values).max(width));
        // Beside its two batches, a read has a vector for each owner, which takes as much as three values.
        let permits = (whole / (2 * narrow + 3 * layout.ranks())).max(2);
        let time_left = || self.requests.default_deadline.map(|whole| whole.saturating_sub(began.elapsed()));
        let (mut permit, most) = match (out.len() > narrow).then(|| self.wide_permit(time_left())).flatten() {
            Some(permit) => (permit, wide),
            None => {
                let permit = self.requests.narrow_reads.take(permits, time_left().unwrap_or(Duration::MAX));
                (permit.ok_or_else(|| self.not_begun(cells))?, narrow)
            }
        };
        let ReadRoom { batches, table } = &mut permit.held;
        // Even a read of no cells finds out whether the round has expired.
        for first in (0..count.max(1)).step_by(MOST_POSITIONS) {
            let values = &mut out[first * width..count.min(first + MOST_POSITIONS) * width];
            let [batch, earlier] = batches.each_mut().map(|buffers| Batch::new(&self.requests, buffers));
            let indices = Indices { cells, layout, first_index: self.first_index(), first };
            let (out, is_wide) = (Output { values, width }, most == wide);
            Read {
                result: self,
                indices,
                out,
                batch,
                earlier,
                most: most / width,
                is_wide,
                time_left: &time_left,
            }
            .run(table, most / VALUES_A_TABLED_CELL)?;
        }
        Ok(())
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
    fn wide_permit(&self, time_left: Option<Duration>) -> Option<Permit<'_, ReadRoom>> {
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
}

/// A read that has its permit.
struct Read<'a, T> {
    result: &'a Scattered<T>,
    indices: Indices<'a>,
    out: Output<'a, T>,
    /// The batch that is being made, the one that is being fetched, and the most cells in each.
    batch: Batch<'a>,
    earlier: Batch<'a>,
    most: usize,
    is_wide: bool,
    time_left: &'a dyn Fn() -> Option<Duration>,
}

impl<T: Element> Read<'_, T> {
    fn run(mut self, table: &mut ReadTable, most_tabled: usize) -> Result<()> {
        let (result, values) = (self.result, self.out.values.len());
        let (count, own) = (values / self.out.width, result.block.lookup(values));
        let block =
            if result.stored_layout.is_none() { result.layout().block(result.rank.index()) } else { 0..0 };
        let mut repeats =
            Repeats::new(table, count, most_tabled).map_err(|_| result.no_memory(32 * most_tabled))?;
        let are_rare = repeats.are_rare(self.indices, count, &block).map_err(|it| result.unfit(it))?;
        self.begin_batch()?;
        for band in result.bands(values) {
            for piece in pieces(count, PIECE) {
                self.sift((piece, &band), (&own, &block), (!are_rare).then_some(&mut repeats))?;
            }
            loop {
                self.ask(repeats.chains())?;
                if !repeats.advance(self.indices, &mut self.out).map_err(|it| result.unfit(it))? {
                    break;
                }
            }
        }
        // Even if all cells are this rank's, only the engine knows whether the round has expired.
        self.send()?;
        self.receive()?;
        self.receive()
    }

    /// Reads those cells of a piece that are this rank's. The others, if they lie in the band, go to `repeats`, or else into batches.
    #[inline(never)] // Its frame is large, and the caller's stack may be small.
    fn sift(
        &mut self,
        (piece, band): (Range<usize>, &Range<u64>),
        (own, block): (&Lookup<T>, &Range<u64>),
        repeats: Option<&mut Repeats>,
    ) -> Result<()> {
        self.result.requests.wide_batches.fetch_add(self.is_wide.into(), Relaxed);
        let (width, numbers) = (self.out.width, &mut [0; PIECE][..piece.len()]);
        self.indices.number(piece.start, numbers).map_err(|it| self.result.unfit(it))?;
        // Whose a cell is can be a coin toss, so there is no branch.
        let mut mine = [0_u32; PIECE];
        let mut others = [0_u32; PIECE];
        let mut counts = [0; 2];
        for (nth, &cell) in numbers.iter().enumerate() {
            let is_own = cell.wrapping_sub(block.start) < block.end - block.start;
            let is_wanted = cell.wrapping_sub(band.start) < band.end - band.start;
            (mine[counts[0]], others[counts[1]]) = (nth as u32, nth as u32);
            counts = [counts[0] + usize::from(is_own), counts[1] + usize::from(!is_own & is_wanted)];
        }
        let (mine, others) = (&mine[..counts[0]], &mut others[..counts[1]]);
        let place = |at: usize| (numbers[mine[at] as usize] - block.start) * width as u64;
        let out = &mut self.out.values[piece.start * width..];
        for component in 0..width {
            let take = |at: usize, value| out[mine[at] as usize * width + component] = value;
            own.for_each(mine.len(), |at| place(at) + component as u64, take);
        }
        if let Some(repeats) = repeats {
            for &nth in &*others {
                let position = piece.start as u32 + nth;
                self.out.link(position, repeats.add(numbers[nth as usize], position));
            }
            return Ok(());
        }
        for (at, nth) in others.iter_mut().enumerate() {
            (numbers[at], *nth) = (numbers[*nth as usize], piece.start as u32 + *nth);
            self.out.link(*nth, END);
        }
        self.ask((&numbers[..others.len()], others))
    }

    /// Adds `cells` to the batch, with the `heads` of their chains. A full batch is sent first.
    fn ask(&mut self, (mut cells, mut heads): (&[u64], &[u32])) -> Result<()> {
        let (result, width) = (self.result, self.out.width);
        while !cells.is_empty() {
            if self.batch.len() == self.most {
                self.send()?;
                result.requests.wake_engine();
                self.receive()?;
                self.begin_batch()?;
            }
            let (before, after) = (self.batch.len(), self.most.min(self.batch.len() + cells.len()));
            // The batch could otherwise take the last bytes, and leave the engine none for its messages.
            if (before * width..after * width).contains(&FEW_VALUES)
                && let Some(bytes) = result
                    .requests
                    .roster()
                    .and_then(|roster| lacking_bytes(&roster.member_infos()[0].job_config))
            {
                return Err(result.no_memory(bytes));
            }
            let added = self.batch.add(self.indices.layout, &cells[..after - before], heads);
            added.map_err(|_| result.no_memory(2 * size_of::<u64>() * after))?;
            (cells, heads) = (&cells[after - before..], &heads[after - before..]);
        }
        Ok(())
    }

    fn begin_batch(&mut self) -> Result<()> {
        self.result.requests.wide_batches.fetch_add(self.is_wide.into(), Relaxed);
        // A vector that is never quite freed grows where it began, and not in the arena of each thread in turn.
        let made = self.batch.make_runs(self.indices.layout.ranks(), self.is_wide.into());
        made.map_err(|_| self.result.no_memory(SMALL_BYTES))
    }

    fn send(&mut self) -> Result<()> {
        self.result.check_room()?;
        let (record, layout) = (self.result.record, self.indices.layout.clone());
        let asked = std::mem::take(&mut self.batch.buffers.runs);
        self.batch.ticket =
            Some(self.result.requests.open(|ticket| Request::Read(ticket, record, layout, asked))?);
        Ok(())
    }

    /// Waits for the earlier batch, if it has been sent, and puts its values in their places. The two then change roles.
    fn receive(&mut self) -> Result<()> {
        let requests = &self.result.requests;
        if let Some(ticket) = self.earlier.ticket.take() {
            match requests.take(ticket, (self.time_left)())? {
                Answer::Values(runs) => self.earlier.deliver(runs, &mut self.out),
                other => return Err(requests.error_for(self.result.round(), other)),
            }
        }
        std::mem::swap(&mut self.batch, &mut self.earlier);
        Ok(())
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
