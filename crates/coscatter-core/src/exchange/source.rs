//! The first stage: a rank combines its own writes as far as that pays, and hands them to its host's speakers.

use super::message::{Message, Segment};
use super::outbox::Outbox;
use super::pages::{Give, append_to};
use super::scan::QUANTUM;
use super::schedule::{Schedule, Trouble};
use super::staging::{Legacy, Staging};
use crate::model::{Bug, Input};

const MAX_BATCH_BYTES: usize = 128 << 10;
/// The credit that is enough to keep a slow link busy.
const SLOW_CREDIT_BYTES: usize = 128 << 10;
/// The fewest entries for which a segment is begun.
const MIN_SEGMENT_ENTRIES: usize = 64;

pub(super) struct Source {
    input: Option<Box<dyn Input>>,
    pub staging: Staging,
    /// By the speaker's seat, once the speakers have been told what to expect.
    credits: Vec<usize>,
    /// At most half of a whole credit, so that one can be filled while another is merged.
    batch_bytes: usize,
}

impl Source {
    pub fn new(schedule: &Schedule, input: Box<dyn Input>, legacy: Legacy) -> Source {
        let staging = Staging::new(schedule, &input.writes(), legacy);
        Source { input: Some(input), staging, credits: Vec::new(), batch_bytes: 0 }
    }

    /// Does one quantum of work, if there is any.
    pub fn work(&mut self, schedule: &Schedule, outbox: &mut Outbox) -> Result<bool, Trouble> {
        let mut worked = false;
        if let Some(writes) = self.input.as_ref().map(|input| input.writes()) {
            worked = self.staging.work(schedule, &writes)?;
            let values = writes.values.shape().1;
            (outbox.stats.writes, outbox.stats.passes) = (values as u64, self.staging.passes);
            if self.credits.is_empty() {
                self.announce(schedule, outbox, values);
            }
            self.input.take_if(|_| !self.staging.needs_input());
        }
        Ok(worked | self.hand_over(schedule, outbox)?)
    }

    /// Tells each speaker what to expect, so that nobody waits for, or sends, an empty lot.
    fn announce(&mut self, schedule: &Schedule, outbox: &mut Outbox, values: usize) {
        let Some(turns) = self.staging.turns(schedule) else { return };
        let mut manifests = vec![Vec::new(); schedule.neighbours().len()];
        turns.for_each(|turn| manifests[schedule.seat_of(turn)].push(turn as u32));
        // Running far ahead of a slow link only takes cores from ranks that have yet to start theirs.
        // But a large input is read several times, and what waits at the speakers covers the gaps.
        let fits = values.saturating_mul(schedule.packing.bytes()) <= schedule.settings.terms.staging_bytes();
        let holds_back = fits && schedule.topology().hosts() > 1 && !outbox.link_is_fast;
        let credit = schedule.local_credit().min(if holds_back { SLOW_CREDIT_BYTES } else { usize::MAX });
        self.batch_bytes = (credit / 2).min(MAX_BATCH_BYTES);
        for (turns, &speaker) in manifests.into_iter().zip(schedule.neighbours()) {
            self.credits.push(if schedule.settings.has(Bug::NoCredit) { usize::MAX / 2 } else { credit });
            outbox.share(speaker, outbox.begin(&Message::Manifest { turns, credit: credit as u32 }, 0));
        }
    }

    fn hand_over(&mut self, schedule: &Schedule, outbox: &mut Outbox) -> Result<bool, Trouble> {
        let (batch_bytes, mut handed) = (self.batch_bytes, 0);
        // The speaker that is furthest behind goes first: the others can't finish a sweep without it.
        while handed < QUANTUM * schedule.packing.bytes() / 4 {
            let able = (0..self.credits.len())
                .filter(|&seat| !fetches(schedule, seat) && self.credits[seat] >= batch_bytes)
                .filter_map(|seat| Some((self.staging.next_turn(seat)?, seat)));
            let Some((_, seat)) = able.min() else { break };
            handed += self.send_batch(schedule, outbox, seat, batch_bytes)?;
            outbox.stats.credit_stalls += u64::from(self.credits[seat] < batch_bytes);
        }
        Ok(handed > 0)
    }

    fn send_batch(
        &mut self,
        schedule: &Schedule,
        outbox: &mut Outbox,
        seat: usize,
        most: usize,
    ) -> Result<usize, Trouble> {
        let (speaker, entry_bytes) = (schedule.neighbours()[seat], schedule.packing.bytes());
        let mut batch = outbox.begin(&Message::Batch, most);
        let start = batch.len();
        while let Some(turn) = self.staging.next_turn(seat) {
            let room = (start + most).saturating_sub(batch.len() + Segment::HEADER_BYTES) / entry_bytes;
            if room < MIN_SEGMENT_ENTRIES {
                break;
            }
            let bytes = Segment::write(&mut batch, turn, |out| {
                self.staging.take(schedule, seat, room, &mut append_to(out))
            })?;
            outbox.stats.entries_combined += (bytes / entry_bytes) as u64;
            outbox.count_sent(speaker, turn.into(), bytes);
        }
        let bytes = batch.len() - start;
        if bytes < most / 2 {
            // Shrinking in place would leave a small block at the start of each large hole, and the heap would creep.
            batch = batch.as_slice().to_vec();
        }
        self.credits[seat] -= bytes;
        outbox.share(speaker, batch);
        Ok(bytes)
    }

    /// Gives the next entries of `turn` to this rank's own speaker, and says whether they are its last.
    pub fn lend(&mut self, schedule: &Schedule, turn: u32, give: &mut Give) -> Result<Option<bool>, Trouble> {
        if !fetches(schedule, schedule.seat) || self.staging.next_turn(schedule.seat) != Some(turn) {
            return Ok(None);
        }
        self.staging
            .take(schedule, schedule.seat, self.batch_bytes / schedule.packing.bytes(), give)
            .map(Some)
    }

    pub fn credit(&mut self, seat: usize, bytes: usize) {
        self.credits.get_mut(seat).into_iter().for_each(|credit| *credit = credit.saturating_add(bytes));
    }

    pub fn holds_input(&self) -> bool {
        self.input.is_some()
    }

    pub fn is_done(&self) -> bool {
        !self.holds_input() && self.staging.is_empty()
    }
}

/// Whether a speaker fetches its entries itself. Our own does, which saves a copy, but is a way of waiting for it.
fn fetches(schedule: &Schedule, seat: usize) -> bool {
    seat == schedule.seat && !schedule.settings.has(Bug::NoCredit)
}
