//! What a merger does with sums that outgrow its room: it packs them, and if that is not enough, spills them to its disk.

use super::{Merger, Open, SLOTS_A_LISTED_ENTRY, Tools};
use crate::combine::{PackedSums, Run};
use crate::flow::accumulators::Use;
use crate::flow::context::Context;
use crate::flow::error::ExchangeError;

/// With less than one part in so many of the room for their logs, packed sums would be unpacked for every few entries.
const PARTS_OF_ROOM_A_LOG: usize = 16;
/// Spilled sums free no memory as they become results. So the others may keep only so much, in the room for tables.
const UNSPILLED_SLOT_BYTES: usize = 4;

#[derive(Clone, Copy)]
enum Target {
    Memory,
    Disk,
}

impl Open {
    /// Whether it alone has more rare values than are expected of a merger.
    pub(super) fn has_outgrown(&self, context: &Context) -> bool {
        let budget = &context.budget;
        self.bytes() as u64 > self.bucket.slots() as u64 * budget.slot_bytes + budget.rare_bytes / 2
    }

    /// Takes a step towards having its spilled sums in its table. `run` is scratch.
    pub(super) fn read_back(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        run: &mut Run,
    ) -> Result<(), ExchangeError> {
        let mut last = self.spilled;
        let table = self.table(context, tools.accumulators)?;
        tools.spill.read(&mut last, table, run)?;
        tools.accumulators.notice_growth(context, table);
        self.spilled = last;
        Ok(())
    }
}

impl Merger {
    /// Must follow each addition. Gives the effort.
    pub(super) fn keep_to_room(
        &mut self,
        context: &Context,
        tools: &mut Tools,
    ) -> Result<usize, ExchangeError> {
        let (budget, mut effort) = (&context.budget, 0);
        let sums = |merger: &Merger| merger.held_bytes - merger.waiting_bytes;
        self.has_outgrown |= sums(self) > budget.most_merger_bytes;
        let most = budget.most_merger_bytes - if self.has_outgrown { budget.widening_bytes } else { 0 };
        if sums(self) + tools.accumulators.mergers_spare_bytes(context) > most {
            tools.accumulators.free_mergers_spares();
        }
        while sums(self) > most {
            effort += self.pack(context, tools)?;
        }
        Ok(effort)
    }

    /// Packs the bucket that gains most by it, or spills the largest once the packed sums alone have nearly filled the room. Gives the effort.
    ///
    /// A log counts twice, or it would have to outgrow the tables, and the least shortage would do away with them all.
    fn pack(&mut self, context: &Context, tools: &mut Tools) -> Result<usize, ExchangeError> {
        let unpacked_bytes: usize = self.open.values().map(Open::unpacked_bytes).sum();
        let has_room_for_logs = unpacked_bytes > context.budget.most_merger_bytes / PARTS_OF_ROOM_A_LOG;
        let (target, gain): (_, fn(&Open) -> usize) = if has_room_for_logs && !tools.spill.is_used() {
            (Target::Memory, |it| it.unpacked_bytes() << u8::from(it.packed.is_some()))
        } else if tools.spill.has_disk {
            (Target::Disk, Open::bytes)
        } else {
            return Err(ExchangeError::NoMemory(self.held_bytes));
        };
        let (&key, _) = self.open.iter().max_by_key(|it| gain(it.1)).expect("some bucket holds those bytes");
        self.put_away(context, tools, key, target)
    }

    /// Once any sums are spilled, spills a bucket that takes the room of results, if there is one. Gives the effort.
    pub(super) fn make_room_for_results(
        &mut self,
        context: &Context,
        tools: &mut Tools,
    ) -> Result<Option<usize>, ExchangeError> {
        if !tools.spill.is_used() {
            return Ok(None);
        }
        let large =
            self.open.iter().skip(1).find(|(_, it)| it.bytes() > UNSPILLED_SLOT_BYTES * it.bucket.width);
        large.map(|it| *it.0).map(|key| self.put_away(context, tools, key, Target::Disk)).transpose()
    }

    fn put_away(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        key: u64,
        target: Target,
    ) -> Result<usize, ExchangeError> {
        let open = self.open.get_mut(&key).expect("the bucket is open");
        let (bytes_before, mut last, mut packed) = (open.bytes(), open.spilled, PackedSums::default());
        let table = open.table(context, tools.accumulators)?;
        match target {
            Target::Memory => packed = PackedSums::of(table, &mut self.run)?,
            Target::Disk => tools.spill.write(&mut last, table, &mut self.run)?,
        }
        open.table
            .take()
            .into_iter()
            .for_each(|table| tools.accumulators.put(context, table, open.usage, false));
        tools.accumulators.free_mergers_spares();
        (open.packed, open.spilled, open.listed, open.usage) =
            (Some(packed.into()), last, Vec::new(), Use::Merging);
        (open.entries, open.compact_at) =
            (open.entries.max(open.bucket.width / SLOTS_A_LISTED_ENTRY), usize::MAX);
        self.held_bytes = self.held_bytes + open.bytes() - bytes_before;
        Ok(bytes_before / 4)
    }
}
