//! The third stage: the writes of all hosts for a bucket meet here, and are rounded once.
//!
//! Sweeps take turns, so that the tables in use stay in the cache. Only *urgent* entries are added before their turn, if there is
//! memory for their tables: pages that a source needs back, streamed records, and encoded ones, whose link is slow. Were
//! those to wait, a source or a link would stand idle until the slowest host of all had caught up.
//!
//! The records of long turns gather into a *batch*, which is added tile by tile. A table leaves the cache between two hosts' records,
//! and each of those alone would fetch a third of it. A batch has room of its own, so its records hold up no sender.
//!
//! Invariant: only a band's worth of sweeps have tables, and a sweep is finished only when all of it is added.

mod additions;
mod packing;

use super::owner::Owner;
use super::thin::{self, Thin};
use crate::combine::{Accumulator, Entry, PackedSums, Piece, Place, Run, Spill, Write};
use crate::flow::accumulators::{Accumulators, Use};
use crate::flow::budget::LISTED_SLOT_BYTES;
use crate::flow::context::{Context, QUANTUM};
use crate::flow::credit::WAITING_RECORD_BYTES;
use crate::flow::error::ExchangeError;
use crate::flow::inbox::{Inbox, Turn};
use crate::flow::keys;
use crate::flow::message::{Form, Header, Receipt, entries, take_record};
use crate::flow::outbox::Outbox;
use crate::flow::tally::{Step, Tally};
use crate::plan::Bucket;
use additions::{Additions, Part};
use bytes::Bytes;
use coscatter_base::{Bug, Malformed, Rank};
use coscatter_os::Allowance;
use std::collections::{BTreeMap, VecDeque, btree_map};

/// A bucket's entries are only listed until they are one for so many slots. A sparse array then needs no table for each.
const SLOTS_A_LISTED_ENTRY: usize = 16;
const _: () =
    assert!(2 * size_of::<Entry>() <= SLOTS_A_LISTED_ENTRY * LISTED_SLOT_BYTES, "a list may be half empty");
/// A shorter list would soon be moved.
const FIRST_LISTED_ENTRIES: usize = 64;

/// A table has left the cache once so many entries have gone to others. So many records show what is coming for it.
const COOLING_ENTRIES: u64 = 64 << 10;
const RECORDS_AHEAD: usize = 16;

/// So many values of thin tiles make one piece. They are given by their places if those take under a bit for each value between.
const THIN_PIECE_VALUES: usize = 4 << 10;
const VALUES_A_PLACE: u64 = 128;
/// Only the counts of other ranks' blocks matter, and their thin writes all come in thin buckets.
const COUNTED_A_THIN_WRITE: u64 = 2;

/// A record from another host, which waits to be added.
struct Delivery {
    bucket: Bucket,
    header: Header,
    data: Bytes,
    /// What it takes here, and whose room that is.
    bytes: usize,
    room: Room,
}

#[derive(Clone, Copy, PartialEq)]
enum Room {
    /// That of the rank which it came from, who gets it back.
    Sender(Rank),
    /// It came through a relay, and its source has kept to a share.
    Share,
    Batch,
}

const _: () = assert!(size_of::<Delivery>() <= WAITING_RECORD_BYTES);

/// Some entries of one bucket.
#[derive(Clone, Copy)]
enum Entries<'a> {
    Raw(&'a [Entry]),
    Run(&'a Run),
}

impl Entries<'_> {
    fn len(self) -> usize {
        match self {
            Entries::Raw(entries) => entries.len(),
            Entries::Run(run) => run.entries(),
        }
    }

    fn append_to(self, list: &mut Vec<Entry>) {
        match self {
            Entries::Raw(entries) => list.extend_from_slice(entries),
            Entries::Run(run) => run.append_to(list),
        }
    }
}

/// A bucket that has had entries, and is not finished.
struct Open {
    bucket: Bucket,
    listed: Vec<Entry>,
    table: Option<Accumulator>,
    /// In the place of both, once it has been [packed](Merger::pack).
    packed: Option<Box<PackedSums>>,
    /// The last record of its further sums on the disk.
    spilled: Place,
    usage: Use,
    entries: usize,
    counted: u64,
    /// How long its list may grow before it is [compacted](Open::compact), if memory is short.
    compact_at: usize,
    /// How many entries the merger had added in all, when this one last got any.
    last_used: u64,
}

/// What a merger works with.
pub(super) struct Tools<'a> {
    pub outbox: &'a mut Outbox,
    pub accumulators: &'a mut Accumulators,
    pub owner: &'a mut Owner,
    pub spill: &'a mut Spill,
}

#[derive(Default)]
pub(super) struct Merger {
    /// By whether they are urgent, and by sweep.
    waiting: BTreeMap<(bool, u32), VecDeque<Delivery>>,
    oldest: u32,
    has_finished_any: bool,
    fits_plan: bool,
    /// Whether its sums have taken more than the budget has set aside for them.
    has_outgrown: bool,
    /// The tables of the merger whose routes the plan has replaced.
    void: Vec<Accumulator>,
    /// By [`thin::key`].
    open: BTreeMap<u64, Open>,
    thin: Thin,
    additions: Additions,
    entries: Vec<Entry>,
    writes: Vec<Write>,
    pub run: Run,
    decoded: Run,
    held_bytes: usize,
    /// The part of that in `waiting`, and the part of that in the batch.
    waiting_bytes: usize,
    batch_bytes: usize,
    /// Whether it must add what it can of those, and not let more gather.
    pub is_due: bool,
}

impl Open {
    fn bytes(&self) -> usize {
        self.packed.as_ref().map_or_else(|| self.unpacked_bytes(), |packed| packed.bytes())
    }

    fn unpacked_bytes(&self) -> usize {
        self.listed.capacity() * size_of::<Entry>()
            + self.table.as_ref().map_or(0, Accumulator::bytes)
            + self.packed.as_ref().map_or(0, |packed| packed.log_bytes())
    }

    /// Its table, with what was listed or packed.
    fn table(
        &mut self,
        context: &Context,
        accumulators: &mut Accumulators,
    ) -> Result<&mut Accumulator, ExchangeError> {
        let table = match &mut self.table {
            Some(table) => table,
            none => none.insert(accumulators.take(context, self.bucket.slots(), Use::Merging)?),
        };
        // It may have been taken before the plan.
        table.confine(&context.budget.places);
        // It may have been drained since it was taken.
        context.budget.scale.inspect(|&scale| _ = table.pin(scale));
        if !self.listed.is_empty() {
            table.add(&self.listed)?;
            self.listed.clear();
        }
        self.packed.take().map(|packed| packed.unpack(table, &mut Run::default())).transpose()?;
        Ok(table)
    }

    /// Merges its repeats. If few entries are left, they are listed again and it keeps no table. `run` is scratch.
    fn compact(
        &mut self,
        context: &Context,
        accumulators: &mut Accumulators,
        run: &mut Run,
    ) -> Result<(), ExchangeError> {
        let most = self.bucket.width / SLOTS_A_LISTED_ENTRY;
        self.compact_at = usize::MAX;
        if most < FIRST_LISTED_ENTRIES {
            return Ok(());
        }
        let is_sparse = self.table(context, accumulators)?.drain(most, run);
        self.listed = Vec::new();
        run.append_to(&mut self.listed);
        if !is_sparse {
            return self.table(context, accumulators).map(drop);
        }
        self.table.take().into_iter().for_each(|table| accumulators.put(context, table, Use::Merging, false));
        (self.entries, self.compact_at) =
            (self.listed.len(), FIRST_LISTED_ENTRIES.max(2 * self.listed.len()));
        Ok(())
    }

    /// Counts `entries` in, and says whether they are to be listed. The list then has room for them.
    fn lists(&mut self, entries: usize) -> Result<bool, ExchangeError> {
        self.entries += entries;
        let (len, lists) =
            (self.listed.len() + entries, self.entries < self.bucket.width / SLOTS_A_LISTED_ENTRY);
        if lists {
            let least = FIRST_LISTED_ENTRIES.min(self.bucket.width / SLOTS_A_LISTED_ENTRY);
            // Under even input the lists of a whole band double in the same turn, which no turn has room set aside for.
            let more = len.max(least).next_power_of_two() - self.listed.len();
            let room = Allowance::take_for(&self.listed, more)
                .and_then(|()| self.listed.try_reserve_exact(more).ok());
            room.ok_or(ExchangeError::NoMemory(more * size_of::<Entry>()))?;
        }
        Ok(lists)
    }
}

/// Whether a record is urgent, and its sweep.
fn queue_of(context: &Context, header: &Header) -> (bool, u32) {
    let is_encoded = matches!(header.form, Form::Run | Form::TaggedRun);
    let is_urgent = header.is_streamed || is_encoded || context.has_long_turns();
    (is_urgent, context.routes.tiling.sweep(header.position))
}

fn key_of(context: &Context, bucket: Bucket) -> u64 {
    thin::key(&context.routes.tiling, bucket.owner, bucket.offset)
}

impl Merger {
    /// The bucket at `position` and its sweep, if it is still to be merged here.
    fn bucket(&self, context: &Context, position: u64) -> Result<(Bucket, u32), Malformed> {
        let (bucket, sweep) = (context.bucket(position)?, context.routes.tiling.sweep(position));
        let is_awaited = sweep >= self.oldest && bucket.merger == context.me();
        is_awaited
            .then_some((bucket, sweep))
            .ok_or(Malformed("entries for a finished sweep, or for another merger"))
    }

    /// Takes records from another host. They come in the room of their `sender`, unless they were relayed.
    pub fn received(
        &mut self,
        context: &Context,
        (tally, outbox): (&mut Tally, &mut Outbox),
        sender: Option<Rank>,
        mut records: Bytes,
    ) -> Result<(), Malformed> {
        let (whole, mut rest, mut queues) = (records.len(), records.clone(), BTreeMap::<_, usize>::new());
        let mut cost = whole;
        while !rest.is_empty() {
            let (header, _, bytes) = take_record::<Header>(&mut rest)?;
            *queues.entry(queue_of(context, &header)).or_default() += bytes;
            cost += WAITING_RECORD_BYTES;
        }
        let Some((&last @ (_, last_sweep), _)) = queues.last_key_value() else { return Ok(()) };
        let is_batched = !self.is_due
            && self.batch_bytes + cost <= context.batch_bytes()
            && last_sweep < self.oldest + context.budget.band;
        let room = if is_batched { Room::Batch } else { sender.map_or(Room::Share, Room::Sender) };
        while !records.is_empty() {
            let (header, mut data, bytes) = take_record::<Header>(&mut records)?;
            let ((bucket, sweep), queue) =
                (self.bucket(context, header.position)?, queue_of(context, &header));
            if matches!(header.form, Form::Raw) {
                entries(&data)?;
            }
            // A slice keeps its whole message. So a sender's room goes back only for copies, or for nearly all of a message at once.
            if !is_batched && queues[&queue] < whole - whole / 16 {
                let mut copy = outbox.buffers.take(data.len());
                copy.extend_from_slice(&data);
                data = copy.freeze();
            }
            let bytes = if is_batched { 0 } else { bytes + WAITING_RECORD_BYTES };
            self.waiting.entry(queue).or_default().push_back(Delivery { bucket, header, data, bytes, room });
            tally.receive(Step::Sweep(sweep), header.counted);
        }
        if is_batched {
            // The batch has room again when the last record of a message is added.
            self.waiting.get_mut(&last).and_then(VecDeque::back_mut).expect("it has just come").bytes = cost;
            self.batch_bytes += cost;
            sender.inspect(|&sender| outbox.give_credit(sender, cost));
        }
        self.is_due |= !is_batched;
        self.held_bytes += cost;
        self.waiting_bytes += cost;
        Ok(())
    }

    /// Takes a table of this rank's own writes for that of their tile, before it has added anything to that.
    pub fn adopt(&mut self, context: &Context, position: u64, table: Accumulator) -> Result<(), Malformed> {
        let (bucket, _) = self.bucket(context, position)?;
        // No plan may come after this either.
        self.has_finished_any = true;
        self.held_bytes += table.bytes();
        let (listed, table) = (Vec::new(), Some(table));
        let open = Open {
            bucket,
            listed,
            table,
            packed: None,
            spilled: Place::default(),
            usage: Use::Own,
            entries: bucket.width,
            counted: 0,
            compact_at: usize::MAX,
            last_used: 0,
        };
        self.open
            .insert(key_of(context, bucket), open)
            .map_or(Ok(()), |_| Err(Malformed("a tile has two tables")))
    }

    /// Takes the place of one that began before a plan that moves something.
    pub fn succeed(&mut self, void: Merger) {
        self.void = Vec::from_iter(void.open.into_values().flat_map(|open| open.table));
    }

    /// Before the plan, a table had room for any values. The plan's band has room only for tables as wide as its values.
    pub fn fit_plan(
        &mut self,
        context: &Context,
        accumulators: &mut Accumulators,
    ) -> Result<(), ExchangeError> {
        if context.is_planned && !std::mem::replace(&mut self.fits_plan, true) {
            for mut table in self.void.drain(..) {
                table.clear();
                accumulators.put(context, table, Use::Merging, true);
            }
            for table in self.open.values_mut().flat_map(|open| &mut open.table) {
                self.held_bytes -= table.bytes();
                accumulators.narrow(context, table, &mut self.run)?;
                self.held_bytes += table.bytes();
            }
        }
        Ok(())
    }

    /// Does one quantum of work, if there is any. The `inbox` has the entries of this host.
    /// Unless it `may_lead`, other hosts' entries wait until their sweep is the oldest.
    pub fn work(
        &mut self,
        context: &Context,
        (tally, inbox, may_lead): (&Tally, &mut Inbox, bool),
        tools: &mut Tools,
    ) -> Result<bool, ExchangeError> {
        if let Some(error) = tools.spill.error() {
            return Err(ExchangeError::Disk(error.into()));
        }
        let mut effort = 0;
        while effort < self.additions.quantum(context) && !self.is_done(context) && !tools.spill.is_busy() {
            let (next, band) = (self.oldest + 1, self.oldest + context.budget.band);
            let has_oldest_sweep = self.has_oldest_sweep(context, tally, inbox)?;
            let oldest_end = if self.is_due || has_oldest_sweep { next } else { 0 };
            // Threads need the tables of several sweeps.
            let leads = self.is_due && may_lead || !self.additions.is_empty() && oldest_end > 0;
            let remote_end = if leads { band } else { oldest_end };
            effort += 64
                + if let Some(effort) = self.add_first(context, inbox, tools, [next, oldest_end])? {
                    effort
                } else if has_oldest_sweep && self.additions.is_empty() && tools.outbox.has_room_for_results()
                {
                    self.finish(context, tools)?
                } else if let Some(effort) = self.add_first(context, inbox, tools, [band, remote_end])? {
                    effort
                } else {
                    break;
                };
        }
        self.catch_up(context, inbox, tools)?;
        self.is_due &= !self.waiting.is_empty();
        Ok(effort > 0)
    }

    fn has_oldest_sweep(&self, context: &Context, tally: &Tally, inbox: &Inbox) -> Result<bool, Malformed> {
        let is_alone = context.topology().hosts() == 1;
        Ok(inbox.read_until() > self.oldest && (is_alone || tally.is_complete(Step::Sweep(self.oldest))?))
    }

    /// Adds something of the earliest sweep that has any: the oldest, or if it is urgent, any before its end. Gives the effort.
    fn add_first(
        &mut self,
        context: &Context,
        inbox: &mut Inbox,
        tools: &mut Tools,
        [end, remote_end]: [u32; 2],
    ) -> Result<Option<usize>, ExchangeError> {
        let due = [(false, 0)..(false, context.lap(self.oldest).end), (true, 0)..(true, remote_end)];
        let remote = due.into_iter().find_map(|keys| self.waiting.range(keys).next()).map(|(&key, _)| key);
        let remote = remote.filter(|_| remote_end > 0);
        let end = remote.map_or(end, |(_, sweep)| sweep + 1);
        let local_end =
            if !self.additions.is_empty() || inbox.is_urgent(context) { end } else { self.oldest + 1 };
        if let Some(turn @ Turn { position, .. }) = inbox.first(local_end) {
            let ((bucket, _), mut effort) = (self.bucket(context, position)?, 0);
            self.warm_up(context, tools, bucket, |most| inbox.count(turn, most));
            while effort < QUANTUM && !tools.spill.is_busy() {
                effort += 64
                    + if self.puts_off(context, tools, bucket) {
                        let Some(loan) = inbox.borrow(context, turn, QUANTUM)? else { break };
                        self.put_off(context, tools, (bucket, loan.entries() as u64), Part::Lent(loan))
                    } else {
                        let Some(entries) = inbox.take(context, turn, QUANTUM)? else { break };
                        self.add(context, tools, (bucket, entries.len() as u64), Entries::Raw(entries))?
                    };
            }
            return Ok(Some(effort));
        }
        let Some(btree_map::Entry::Occupied(mut first)) = remote.map(|key| self.waiting.entry(key)) else {
            return Ok(None);
        };
        let Delivery { bucket, header, data, bytes, room } =
            first.get_mut().pop_front().expect("no empty queue is kept");
        let same = first.get().iter().take(RECORDS_AHEAD).filter(|it| it.bucket.position == bucket.position);
        let coming = same.fold(data.len(), |bytes, it| bytes + it.data.len()) / size_of::<Entry>();
        if first.get().is_empty() {
            first.remove();
        }
        self.warm_up(context, tools, bucket, |_| coming);
        let is_plain =
            matches!(header.form, Form::Raw | Form::Run) && !context.settings.has(Bug::DoubledFrame);
        let effort = match is_plain && self.puts_off(context, tools, bucket) {
            true => self.put_off(context, tools, (bucket, header.counted), Part::Record(header.form, data)),
            false => self.add_record(context, tools, (bucket, header), data)?,
        };
        self.held_bytes -= bytes;
        self.waiting_bytes -= bytes;
        match room {
            Room::Sender(sender) => tools.outbox.give_credit(sender, bytes),
            Room::Batch => self.batch_bytes -= bytes,
            Room::Share => {}
        }
        Ok(Some(effort))
    }

    /// Gives the effort.
    fn add_record(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        (bucket, header): (Bucket, Header),
        data: Bytes,
    ) -> Result<usize, ExchangeError> {
        let (mut run, mut decoded) = (std::mem::take(&mut self.decoded), std::mem::take(&mut self.entries));
        let entries = match header.form {
            Form::Raw => Entries::Raw(entries(&data)?),
            Form::Run if bucket.is_thin() => {
                self.thin.run.decode(context, &data, &mut decoded)?;
                Entries::Raw(&decoded)
            }
            Form::Run => {
                run.decode(context.spec.ty, &data)?;
                context.check_whole(run.slots.len())?;
                Entries::Run(&run)
            }
            Form::TaggedRun | Form::TaggedRaw => {
                let scratch = (&mut run, &mut decoded);
                Entries::Raw(tools.outbox.dictionary.read(
                    (context.spec.ty, context.me()),
                    (&header, &data),
                    scratch,
                )?)
            }
        };
        context.check_whole(entries.len())?;
        if context.settings.has(Bug::DoubledFrame) && header.counted % 3 == 0 {
            self.add(context, tools, (bucket, 0), entries)?;
        }
        let decoding = if matches!(header.form, Form::Run | Form::TaggedRun) { 2 * entries.len() } else { 0 };
        let effort = self.add(context, tools, (bucket, header.counted), entries)? + decoding;
        (self.decoded, self.entries) = (run, decoded);
        Ok(effort)
    }

    /// See [`Accumulator::warm_up`].
    fn warm_up(&self, context: &Context, tools: &Tools, bucket: Bucket, coming: impl FnOnce(usize) -> usize) {
        let is_cold = |open: &&Open| tools.outbox.stats.entries_merged > open.last_used + COOLING_ENTRIES;
        let open = self
            .open
            .get(&key_of(context, bucket))
            .filter(is_cold)
            .filter(|_| !self.puts_off(context, tools, bucket));
        open.and_then(|open| open.table.as_ref()).inspect(|table| table.warm_up(coming));
    }

    fn add(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        (bucket, counted): (Bucket, u64),
        entries: Entries,
    ) -> Result<usize, ExchangeError> {
        let tiling = &context.routes.tiling;
        let sweep = tiling.sweep(bucket.position);
        tools.outbox.stats.entries_merged += entries.len() as u64 >> u32::from(bucket.is_thin());
        tools.outbox.balance.count_merged(sweep.into(), counted);
        let mut writes = std::mem::take(&mut self.writes);
        let is_own_tile = bucket.owner == context.me() && bucket.width == tiling.slots();
        // Several sources write to a tile, so a part of a crowd promises a whole one. Yet it may be only repeats.
        let is_short = self.is_short(context);
        let is_few = is_own_tile
            && (4 * entries.len() < thin::crowd(tiling)
                || is_short && entries.len() < 8 * thin::crowd(tiling));
        let end = match (bucket.is_thin(), entries) {
            (true, Entries::Raw(entries)) => {
                writes.extend(keys::writes_of(entries));
                let merged_away = counted.saturating_sub(entries.len() as u64) / COUNTED_A_THIN_WRITE;
                self.thin.note_merged_away(bucket.owner, merged_away);
                context.routes.thin_end(&bucket)
            }
            (true, Entries::Run(_)) => return Err(Malformed("a run for a thin bucket").into()),
            (false, _) if is_few && !self.open.contains_key(&key_of(context, bucket)) => {
                self.entries.clear();
                entries.append_to(&mut self.entries);
                writes.extend(
                    self.entries.iter().map(|&Entry { slot, word }| (bucket.offset + u64::from(slot), word)),
                );
                bucket.offset + bucket.width as u64
            }
            (false, _) => {
                self.writes = writes;
                return self.add_to_open(context, tools, (bucket, counted), entries);
            }
        };
        keys::confine(context, (&mut writes, 0), bucket.offset..end);
        let to_key = key_of(context, bucket) - bucket.offset;
        writes.iter_mut().for_each(|write| write.0 += to_key);
        let crowded = self.thin.add(
            context,
            is_short.then_some(tools.accumulators),
            if bucket.owner == context.me() { tiling.sweep_values() } else { end - bucket.offset },
            &writes,
        )?;
        self.open_tiles(context, tools, &crowded)?;
        writes.clear();
        self.writes = writes;
        Ok(4 * entries.len())
    }

    /// Whether repeats must be merged before they take more memory.
    fn is_short(&self, context: &Context) -> bool {
        self.bytes() + 2 * self.open.len() * size_of::<Open>() > context.real_room_bytes()
    }

    /// Moves writes of thin tiles to their buckets.
    fn open_tiles(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        mut writes: &[Write],
    ) -> Result<(), ExchangeError> {
        while let Some(&(key, _)) = writes.first() {
            let (owner, offset) = thin::place(&context.routes.tiling, key);
            let bucket = context.routes.bucket(context.routes.tiling.position(owner, offset));
            let bucket = bucket.expect("thin writes lie in the block");
            let slots =
                writes.iter().map(|&(at, word)| (at.wrapping_sub(key - (offset - bucket.offset)), word));
            let inside = slots.take_while(|&(slot, _)| slot < bucket.width as u64);
            let entries = Vec::from_iter(inside.map(|(slot, word)| Entry { slot: slot as u16, word }));
            self.add_to_open(
                context,
                tools,
                (bucket, COUNTED_A_THIN_WRITE * entries.len() as u64),
                Entries::Raw(&entries),
            )?;
            writes = &writes[entries.len()..];
        }
        Ok(())
    }

    fn add_to_open(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        (bucket, counted): (Bucket, u64),
        entries: Entries,
    ) -> Result<usize, ExchangeError> {
        let is_short = self.is_short(context);
        let open = self.open.entry(key_of(context, bucket)).or_insert(Open {
            bucket,
            listed: Vec::new(),
            table: None,
            packed: None,
            spilled: Place::default(),
            usage: Use::Merging,
            entries: 0,
            counted: 0,
            compact_at: FIRST_LISTED_ENTRIES,
            last_used: 0,
        });
        (open.counted, open.last_used) =
            (open.counted.saturating_add(counted), tools.outbox.stats.entries_merged);
        let (bytes_before, listed_before) = (open.bytes(), open.listed.len());
        match (open.lists(entries.len())?, &mut open.packed, entries) {
            (_, Some(packed), Entries::Raw(entries)) => packed.add(entries)?,
            (_, Some(packed), Entries::Run(run)) => {
                self.entries.clear();
                run.append_to(&mut self.entries);
                packed.add(&self.entries)?
            }
            (true, ..) => entries.append_to(&mut open.listed),
            (.., Entries::Raw(entries)) => open.table(context, tools.accumulators)?.add(entries)?,
            (.., Entries::Run(run)) => open.table(context, tools.accumulators)?.add_run(run)?,
        }
        open.table.iter().for_each(|table| tools.accumulators.notice_growth(context, table));
        let mut effort = entries.len() + listed_before.saturating_sub(open.listed.len());
        if is_short && open.entries >= open.compact_at {
            effort += open.entries.min(bucket.width);
            open.compact(context, tools.accumulators, &mut self.run)?;
        }
        self.held_bytes = self.held_bytes + open.bytes() - bytes_before;
        self.has_outgrown |= open.has_outgrown(context);
        Ok(effort + self.keep_to_room(context, tools)?)
    }

    /// Finishes some thin tiles from key `first` on and before `end`, in one table with a slot for each cell written.
    fn finish_thin(
        &mut self,
        context: &Context,
        tools: &mut Tools,
        first: u64,
        end: u64,
    ) -> Result<usize, ExchangeError> {
        let ((owner, offset), slots) =
            (thin::place(&context.routes.tiling, first), context.routes.tiling.slots());
        let (offsets, _) = context.routes.range(owner, offset).expect("thin writes lie in the block");
        let writes = self.thin.take(end.min(first + (offsets.end - offset)), slots.min(THIN_PIECE_VALUES));
        let places = keys::number(context, writes, &mut self.entries);
        let mut table = tools.accumulators.take(context, slots, Use::Merging)?;
        table.add(&self.entries)?;
        table.finish(&mut self.run);
        tools.accumulators.put(context, table, Use::Merging, false);
        let (width, writes) =
            (places[places.len() - 1] + 1, self.entries.len() + self.thin.take_merged_away(owner));
        match places.len() as u64 <= 8 + width / VALUES_A_PLACE {
            true => self.run.places = places,
            false => self.run.slots.iter_mut().zip(places).for_each(|(slot, place)| *slot = place as u32),
        }
        let piece =
            (Receipt { owner, counted: COUNTED_A_THIN_WRITE * writes as u64 }, Piece { offset, width });
        tools.owner.deliver_run(context, tools.outbox, piece, &self.run)?;
        Ok(16 * self.entries.len())
    }

    /// Finishes one bucket of the oldest sweep, or some thin tiles, or closes that sweep.
    fn finish(&mut self, context: &Context, tools: &mut Tools) -> Result<usize, ExchangeError> {
        self.has_finished_any = true;
        if let Some(effort) = self.make_room_for_results(context, tools)? {
            return Ok(effort);
        }
        let end = context.routes.tiling.positions(&(self.oldest..self.oldest + 1)).end;
        let next =
            self.open.iter().next().map(|(&key, open)| (key, open.bucket.width)).filter(|it| it.0 < end);
        match (self.thin.first(context, end).first(), next) {
            (Some(&(first, _)), None) => return self.finish_thin(context, tools, first, end),
            (Some(&(first, _)), Some((key, _))) if first < key => {
                return self.finish_thin(context, tools, first, key);
            }
            (Some(_), Some((key, width))) => {
                let writes = self.thin.take(key + width as u64, usize::MAX).to_vec();
                self.open_tiles(context, tools, &writes)?;
            }
            (None, _) => {}
        }
        if let Some(open) = next.and_then(|it| self.open.get_mut(&it.0)).filter(|it| !it.spilled.is_empty()) {
            self.held_bytes -= open.bytes();
            open.read_back(context, tools, &mut self.run)?;
            self.held_bytes += open.bytes();
            return Ok(self.run.entries());
        }
        let first = next.and_then(|_| self.open.first_entry());
        let Some(mut open) = first.map(|first| first.remove()) else {
            self.oldest += 1;
            if self.is_done(context) {
                debug_assert!(self.open.is_empty() && self.bytes() == 0, "all that came has been merged");
                tools.owner.deliver_the_rest(context, tools.outbox)?;
            }
            return Ok(0);
        };
        self.held_bytes -= open.bytes();
        let (&Open { bucket, entries, counted, usage, .. }, was_filled) = (&open, open.table.is_some());
        let counted =
            counted.saturating_add(COUNTED_A_THIN_WRITE * self.thin.take_merged_away(bucket.owner) as u64);
        tools.owner.deliver(
            context,
            tools.outbox,
            (&bucket, entries, counted),
            (open.table(context, tools.accumulators)?, &mut self.run),
        )?;
        open.table.into_iter().for_each(|table| {
            tools.accumulators.put(context, table, usage, was_filled && usage == Use::Merging)
        });
        Ok(2 * entries.min(bucket.width))
    }

    #[cfg(test)]
    pub fn waiting_deliveries(&self) -> usize {
        self.waiting.values().map(VecDeque::len).sum()
    }

    #[cfg(test)]
    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    #[cfg(test)]
    pub fn batch_bytes(&self) -> usize {
        self.batch_bytes
    }

    #[cfg(test)]
    pub fn open_buckets(&self) -> usize {
        self.open.len()
    }

    #[cfg(test)]
    pub fn table_bytes(&self) -> usize {
        self.open.values().flat_map(|open| &open.table).map(Accumulator::bytes).sum()
    }

    /// The first sweep that is not finished. Records of its lap are taken without waiting for any other rank.
    pub fn oldest(&self) -> u32 {
        self.oldest
    }

    pub fn has_finished_any(&self) -> bool {
        self.has_finished_any
    }

    pub fn is_done(&self, context: &Context) -> bool {
        self.oldest == context.sweeps()
    }

    pub fn bytes(&self) -> usize {
        self.held_bytes + self.thin.bytes()
    }
}
