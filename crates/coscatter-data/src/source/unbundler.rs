//! The far end of a connection, in a round that is partitioned twice: it partitions bundles by tile while their message is in the
//! cache, and lends the pages to the mergers of its host.
//!
//! It has half of the pool to itself, and the mergers have all their tables open. So it waits for no other host, and the credit
//! for a message always comes back.
//!
//! Invariant: its last lot leaves only when the tally has shown that no more bundles can come.

use super::bundler::tiles_of;
use super::lender::Lender;
use super::pool::{Part, Pool};
use super::radix::{self, Radix};
use super::{Kept, zoning};
use crate::flow::context::{Context, QUANTUM};
use crate::flow::credit::WAITING_RECORD_BYTES;
use crate::flow::message::{Bundle, Header, Stage, take_record};
use crate::flow::outbox::Outbox;
use crate::flow::tally::{Step, Tally};
use crate::plan::Zones;
use bytes::Bytes;
use coscatter_base::{Malformed, Rank};
use coscatter_os::Region;
use std::collections::VecDeque;
use std::sync::Arc;

/// A lot leaves once it fills this part of the pages. The longer it is, the more a merger adds for each table that it fetches.
const LOT_SHARE: f64 = 0.36;

/// The bundles of one zone, from another host.
struct Record {
    position: u64,
    bundles: Bytes,
    /// The last of a message has its sender, and the credit for all of it.
    credit: Option<(Rank, usize)>,
}

struct Pages {
    radix: Radix,
    pool: Pool,
    lender: Lender,
    /// The entries that have not been lent.
    held: usize,
    is_stalled: bool,
}

#[derive(Default)]
enum Phase {
    /// There is no plan yet, or it has no zones.
    #[default]
    Idle,
    Open(Box<Pages>),
    Ended(Box<Pages>),
}

#[derive(Default)]
pub(crate) struct Unbundler {
    phase: Phase,
    waiting: VecDeque<Record>,
    waiting_bytes: usize,
    /// The next bundle and write of the first record.
    next: (usize, usize),
}

impl Unbundler {
    /// Takes its half of the pool, unless it has. Says whether it did.
    pub fn open(
        &mut self,
        (context, zones): (&Context, &Zones),
        region: &Arc<Region>,
        kept: &mut Kept,
    ) -> bool {
        let Phase::Idle = self.phase else { return false };
        let tiles = zones.own.len() * zones.shape.width;
        let readers =
            (0..tiles).map(|nth| zones.position(zones.own.start, nth).map_or(0, |it| context.reader(it)));
        let pool = Pool::new(
            (region.clone(), context.settings.job_config.staging_bytes(), Part::Back),
            (zoning::page_entries(context, tiles), context.entries_a_rank()),
            (kept.claims[Part::Back as usize].clone(), context.neighbours().len()),
        );
        let radix = Radix::numbered(std::mem::take(&mut kept.unbundler_buffers), readers);
        let pages = Pages { radix, pool, lender: Lender::new(context), held: 0, is_stalled: false };
        self.phase = Phase::Open(Box::new(pages));
        true
    }

    /// Takes a message from another host. It may come before the plan does.
    pub fn received(
        &mut self,
        context: &Context,
        (tally, outbox): (&mut Tally, &mut Outbox),
        from: Rank,
        mut records: Bytes,
    ) -> Result<(), Malformed> {
        if context.is_planned && context.zones.is_none() || matches!(self.phase, Phase::Ended(_)) {
            return Err(Malformed("bundles that nobody awaits"));
        }
        let mut cost = 0;
        while !records.is_empty() {
            let (Header { position, counted, .. }, bundles, bytes) = take_record(&mut records)?;
            Bundle::all_in(&bundles)?;
            tally.receive(Step::Sweep(context.sweeps() - 1), counted);
            outbox.balance.count_unbundled(counted);
            cost += bytes + WAITING_RECORD_BYTES;
            self.waiting.push_back(Record {
                position,
                bundles,
                credit: records.is_empty().then_some((from, cost)),
            });
        }
        self.waiting_bytes += cost;
        Ok(())
    }

    /// Does one quantum of work, if there is any.
    pub fn work(&mut self, context: &Context, tally: &Tally, outbox: &mut Outbox) -> Result<bool, Malformed> {
        let (Phase::Open(pages), Some(zones)) = (&mut self.phase, &context.zones) else { return Ok(false) };
        pages.pool.prefault();
        if pages.is_stalled && pages.pool.is_refilling() {
            return Ok(false);
        }
        let (mut taken, mut worked, width) = (0, false, zones.shape.width);
        pages.is_stalled = false;
        while let Some(record) = self.waiting.front().filter(|_| taken < 2 * QUANTUM && !pages.is_stalled) {
            let zone = zones
                .named(record.position)
                .filter(|&it| zones.own.contains(&it) && !zones.all[it].has_moves);
            let first = (zone.ok_or(Malformed("bundles for another far end"))? - zones.own.start) * width;
            let bundles = Bundle::all_in(&record.bundles)?;
            taken += pages.radix.unbundle(&mut pages.pool, [first, width], (bundles, &mut self.next));
            pages.is_stalled = self.next.0 < bundles.len();
            if let Some(record) = self.waiting.pop_front_if(|_| !pages.is_stalled) {
                (self.next, worked) = ((0, 0), true);
                if let Some((sender, cost)) = record.credit {
                    outbox.give_credit(sender, cost);
                    self.waiting_bytes -= cost;
                }
            }
        }
        (pages.held, outbox.stats.entries_sorted) =
            (pages.held + taken, outbox.stats.entries_sorted + taken as u64);
        let has_all = self.waiting.is_empty() && tally.is_complete(Step::Sweep(context.sweeps() - 1))?;
        let is_last = has_all && pages.radix.close(&mut pages.pool);
        pages.is_stalled |= has_all && !is_last;
        radix::finish_writing();
        let is_due = pages.held as f64 >= LOT_SHARE * pages.pool.entries_in_all() as f64;
        if is_last || is_due || pages.is_stalled && pages.pool.lent_extents() == 0 {
            pages.lend((context, zones), outbox, is_last)?;
            worked = true;
        }
        if pages.is_stalled {
            pages.lender.press(context, outbox);
        }
        if is_last && let Phase::Open(pages) = std::mem::take(&mut self.phase) {
            self.phase = Phase::Ended(pages);
        }
        Ok(worked || taken > 0)
    }

    /// A merger of this host has read so many more spans.
    pub fn take_back(
        &mut self,
        (context, outbox): (&Context, &mut Outbox),
        reader: Rank,
        count: u32,
    ) -> Result<(), Malformed> {
        let (Phase::Open(pages) | Phase::Ended(pages)) = &mut self.phase else {
            return (count == 0).then_some(()).ok_or(Malformed("entries came back that were not lent"));
        };
        let counts = Stage::ALL.map(|stage| if stage == Stage::Unbundled { count } else { 0 });
        let from = (context.topology().local_rank(reader), counts);
        pages.lender.take_back((context, outbox), from, Some(&mut pages.pool))
    }

    /// Whether it has writes that it has not lent.
    pub fn is_awaited(&self) -> bool {
        !self.waiting.is_empty() || matches!(&self.phase, Phase::Open(pages) if pages.held > 0)
    }

    pub fn bytes(&self) -> usize {
        let (Phase::Open(pages) | Phase::Ended(pages)) = &self.phase else { return self.waiting_bytes };
        self.waiting_bytes + pages.pool.bytes()
    }

    pub fn end(self, kept: &mut Kept) {
        if let Phase::Open(pages) | Phase::Ended(pages) = self.phase {
            kept.unbundler_buffers = pages.radix.buffers;
            pages.pool.keep_claims(&mut kept.claims);
        }
    }
}

impl Pages {
    /// Gives each merger its tiles' pages.
    fn lend(
        &mut self,
        (context, zones): (&Context, &Zones),
        outbox: &mut Outbox,
        is_last: bool,
    ) -> Result<(), Malformed> {
        let (tiling, until) = (&context.routes.tiling, if is_last { context.sweeps() } else { 0 });
        let mut lists = vec![Vec::new(); context.neighbours().len()];
        self.held = 0;
        // A merger's tiles are numbered in the order of their positions.
        for span in tiles_of(zones, zones.own.start, self.radix.take(&mut self.pool, 0))? {
            let (merger, _) = tiling.place(span.position);
            outbox.balance.count_sent(merger, tiling.sweep(span.position).into(), span.extent.len.into());
            self.pool.lend(span.extent);
            lists[context.topology().local_rank(merger)].push(span);
        }
        for (local_rank, list) in lists.into_iter().enumerate().filter(|(_, it)| is_last || !it.is_empty()) {
            self.lender.lend_to((context, outbox), (local_rank, Stage::Unbundled), (list, until));
        }
        Ok(())
    }
}
