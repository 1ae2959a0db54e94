//! The far end of a connection, in a round that is partitioned twice: it partitions bundles by tile while their message is in the
//! cache, and lends the pages to the mergers of its host.
//!
//! It has half of the pool to itself, and the mergers have all their tables open. So it waits for no other host, and the credit
//! for a message always comes back.
//!
//! Invariant: its last lot leaves only when the tally has shown that no more bundles can come.

use super::bundler::tiles_of;
use super::lender::Lender;
use super::pool::{self, Pages, Part, Pool};
use super::radix::{Partitions, Radix};
use super::{Kept, zoning};
use crate::flow::context::{Context, QUANTUM};
use crate::flow::credit::WAITING_RECORD_BYTES;
use crate::flow::message::{Bundle, Header, Stage, take_record};
use crate::flow::outbox::Outbox;
use crate::flow::tally::{Step, Tally};
use crate::plan::Zones;
use bytes::Bytes;
use coscatter_base::{Malformed, Rank};
use coscatter_os::{Region, Shared};
use std::collections::VecDeque;
use std::sync::Arc;

/// A lot leaves once it fills this part of the pages. The longer it is, the more a merger adds for each table that it fetches.
const LOT_SHARE: f64 = 0.36;

/// What another host has sent at once.
struct Delivery {
    /// The bundles of each zone, by its position, and the next bundle and write of the first.
    records: VecDeque<(u64, Bytes)>,
    next: (usize, usize),
    /// Its sender, and the credit for it.
    credit: (Rank, usize),
}

/// What one thread is partitioning, and what it has done in this quantum.
#[derive(Default)]
struct Hand {
    delivery: Option<Delivery>,
    taken: usize,
    credits: Vec<(Rank, usize)>,
    error: Option<Malformed>,
}

impl Hand {
    /// Partitions a quantum of what is `waiting`. It is left with a delivery only if the pool has no page for that.
    fn work(
        &mut self,
        (zones, waiting): (&Zones, &Shared<&mut VecDeque<Delivery>>),
        radix: &mut Radix,
        pages: &mut Pages,
    ) -> Result<(), Malformed> {
        let width = zones.shape.width;
        while self.taken < 2 * QUANTUM {
            self.delivery = self.delivery.take().or_else(|| waiting.lock().pop_front());
            let Some(Delivery { records, next, credit }) = &mut self.delivery else { break };
            while let Some((position, bundles)) = records.front() {
                let zone =
                    zones.named(*position).filter(|&it| zones.own.contains(&it) && !zones.all[it].has_moves);
                let first = (zone.ok_or(Malformed("bundles for another far end"))? - zones.own.start) * width;
                let (bundles, mut at) = (Bundle::all_in(bundles)?, std::mem::take(next));
                self.taken += radix.unbundle(pages, [first, width], (bundles, &mut at));
                if at.0 < bundles.len() {
                    *next = at;
                    return Ok(());
                }
                records.pop_front();
            }
            self.credits.push(*credit);
            self.delivery = None;
        }
        Ok(())
    }
}

/// Its half of the pool, and what fills that.
struct Half {
    partitions: Partitions,
    hands: Vec<Hand>,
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
    Open(Box<Half>),
    Ended(Box<Half>),
}

#[derive(Default)]
pub(crate) struct Unbundler {
    phase: Phase,
    waiting: VecDeque<Delivery>,
    /// What those cost, with the ones in hand.
    waiting_bytes: usize,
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
        let (threads, page_entries) = zoning::threads_and_page_entries(context, usize::MAX, tiles);
        let pool = Pool::new(
            (region.clone(), context.pool_bytes(), Part::Back),
            (page_entries, context.entries_a_rank()),
            (kept.claims[Part::Back as usize].clone(), context.neighbours().len()),
        );
        let radix = Radix::numbered(std::mem::take(&mut kept.unbundler_buffers), readers);
        let (partitions, hands) =
            (Partitions::new(radix, threads), (0..threads).map(|_| Hand::default()).collect());
        let half = Half { partitions, hands, pool, lender: Lender::new(context), held: 0, is_stalled: false };
        self.phase = Phase::Open(Box::new(half));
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
        let (mut cost, mut all) = (0, VecDeque::new());
        while !records.is_empty() {
            let (Header { position, counted, .. }, bundles, bytes) = take_record(&mut records)?;
            Bundle::all_in(&bundles)?;
            tally.receive(Step::Sweep(context.sweeps() - 1), counted);
            outbox.balance.count_unbundled(counted);
            cost += bytes + WAITING_RECORD_BYTES;
            all.push_back((position, bundles));
        }
        self.waiting.extend((cost > 0).then_some(Delivery {
            records: all,
            next: (0, 0),
            credit: (from, cost),
        }));
        self.waiting_bytes += cost;
        Ok(())
    }

    /// Does one quantum of work, if there is any.
    pub fn work(&mut self, context: &Context, tally: &Tally, outbox: &mut Outbox) -> Result<bool, Malformed> {
        let (Phase::Open(half), Some(zones)) = (&mut self.phase, &context.zones) else { return Ok(false) };
        half.pool.prefault();
        if half.is_stalled && half.pool.is_refilling() {
            return Ok(false);
        }
        let (mut taken, mut worked) = (0, false);
        let (mut unclaimed, waiting) = (0..self.waiting.len(), Shared::new(&mut self.waiting));
        let hands = half.hands.iter_mut().zip(&mut half.partitions.radixes);
        let mut jobs =
            Vec::from_iter(hands.filter(|(hand, _)| hand.delivery.is_some() || unclaimed.next().is_some()));
        half.pool.fill(&context.crew, &mut jobs, |(hand, radix), pages| {
            hand.error = hand.work((zones, &waiting), radix, pages).err();
        });
        for (hand, _) in jobs {
            hand.error.take().map_or(Ok(()), Err)?;
            taken += std::mem::take(&mut hand.taken);
            for (sender, cost) in hand.credits.drain(..) {
                outbox.give_credit(sender, cost);
                (self.waiting_bytes, worked) = (self.waiting_bytes - cost, true);
            }
        }
        half.is_stalled = half.hands.iter().any(|hand| hand.delivery.is_some());
        (half.held, outbox.stats.entries_sorted) =
            (half.held + taken, outbox.stats.entries_sorted + taken as u64);
        let has_all = self.waiting_bytes == 0 && tally.is_complete(Step::Sweep(context.sweeps() - 1))?;
        let is_last = has_all && half.partitions.close(&mut half.pool);
        half.is_stalled |= has_all && !is_last;
        pool::finish_writing();
        let is_due = half.held as f64 >= LOT_SHARE * half.pool.entries_in_all() as f64;
        if is_last || is_due || half.is_stalled && half.pool.lent_extents() == 0 {
            half.lend((context, zones), outbox, is_last)?;
            worked = true;
        }
        if half.is_stalled {
            half.lender.press(context, outbox);
        }
        if is_last && let Phase::Open(half) = std::mem::take(&mut self.phase) {
            self.phase = Phase::Ended(half);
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
        let (Phase::Open(half) | Phase::Ended(half)) = &mut self.phase else {
            return (count == 0).then_some(()).ok_or(Malformed("entries came back that were not lent"));
        };
        let counts = Stage::ALL.map(|stage| if stage == Stage::Unbundled { count } else { 0 });
        let from = (context.topology().local_rank(reader), counts);
        half.lender.take_back((context, outbox), from, Some(&mut half.pool))
    }

    /// Whether it has writes that it has not lent.
    pub fn is_awaited(&self) -> bool {
        self.waiting_bytes > 0 || matches!(&self.phase, Phase::Open(half) if half.held > 0)
    }

    pub fn bytes(&self) -> usize {
        let (Phase::Open(half) | Phase::Ended(half)) = &self.phase else { return self.waiting_bytes };
        self.waiting_bytes + half.pool.bytes()
    }

    pub fn end(self, kept: &mut Kept) {
        if let Phase::Open(mut half) | Phase::Ended(mut half) = self.phase {
            kept.unbundler_buffers = std::mem::take(&mut half.partitions.first().buffers);
            half.pool.keep_claims(&mut kept.claims);
        }
    }
}

impl Half {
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
        for span in tiles_of(zones, zones.own.start, self.partitions.take(&mut self.pool, 0))? {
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
