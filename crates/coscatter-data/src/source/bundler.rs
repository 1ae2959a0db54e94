//! The source of a round that is partitioned twice: it reads its input once, into bundles by zone, and lends those to the gateways.
//!
//! Some zones must not leave as they are: those of this host, those with moved ranges, and those with more than their share of the
//! writes. Their bundles are *held* until they fill half of the pool, so that cells have time to repeat. They are then partitioned
//! by tile here, and are routed and combined like any other lot.
//!
//! Invariant: unless pages are lent, a quantum that finds none gives some up. So it never waits for itself.

use super::lender::Lender;
use super::passes::Staged;
use super::pool::{self, Pages, Pool};
use super::radix::{BUFFER_ENTRIES, Buffer, Partitions, Radix};
use super::slices::{Filters, Slices};
use crate::flow::context::{Context, QUANTUM};
use crate::flow::error::ExchangeError;
use crate::flow::inbox::Turn;
use crate::flow::message::{BUNDLE_WRITES, Bundle, Span, Stage};
use crate::flow::outbox::Outbox;
use crate::flow::tally::{Step, Tally};
use crate::plan::{Exponents, Lane, SPARE_SHARE, Zones};
use coscatter_base::{BadInput, Malformed, Writes};
use coscatter_os::Shared;

/// Bundles are lent once they fill one part in so many of the pool.
const LOTS_A_POOL: usize = 6;

enum Phase {
    Reading,
    /// The held zones from this one on are partitioned by tile.
    Sorting {
        zone: usize,
        is_last: bool,
    },
}

/// The second partition of one held zone.
struct Sorting {
    partitions: Partitions,
    pages: Vec<Span>,
    /// By thread.
    hands: Vec<Hand>,
}

/// The page that a thread has in hand, which has been freed, and its next bundle and write.
#[derive(Clone, Default)]
struct Hand {
    bundles: Vec<Bundle>,
    next: (usize, usize),
}

impl Hand {
    fn is_empty(&self) -> bool {
        self.next.0 == self.bundles.len()
    }

    /// Partitions a quantum of the `waiting` pages into `width` tiles, or until the pool has no page. Says how many writes.
    fn sort(
        &mut self,
        (radix, width): (&mut Radix, usize),
        pages: &mut Pages,
        waiting: &Shared<&mut Vec<Span>>,
    ) -> usize {
        let (mut sorted, mut next) = (0, self.next);
        loop {
            sorted += radix.unbundle(pages, [0, width], (&self.bundles, &mut next));
            let goes_on = next.0 == self.bundles.len() && sorted < QUANTUM;
            let Some(Span { extent, .. }) = goes_on.then(|| waiting.lock().pop()).flatten() else { break };
            self.bundles.clear();
            self.bundles.extend_from_slice(bytemuck::cast_slice(pages.entries(extent)));
            pages.release([extent]);
            next = (0, 0);
        }
        self.next = next;
        sorted
    }
}

pub(super) struct Bundler {
    phase: Phase,
    partitions: Partitions,
    slices: Slices,
    /// The values that are in bundles, and those of them that came since the last lot.
    bundled: usize,
    fresh: usize,
    is_stalled: bool,
    /// By zone: the entries that its pages have given up.
    given: Vec<usize>,
    sorting: Option<Sorting>,
    /// The buffers of the last zone that was sorted, the values of all such zones, and the lot that is being made of them.
    spare_buffers: Vec<Buffer>,
    sorted: usize,
    lot: Vec<Span>,
}

/// What a bundler works with.
pub(super) struct Tools<'a> {
    pub pool: &'a mut Pool,
    pub lender: &'a mut Lender,
    pub outbox: &'a mut Outbox,
    pub tally: &'a mut Tally,
}

impl Bundler {
    pub fn new(
        context: &Context,
        zones: &Zones,
        scanned: Option<Exponents>,
        (buffers, threads): (Vec<Buffer>, usize),
    ) -> Bundler {
        let own = context.topology().local_rank(context.me());
        let readers = zones.all.iter().map(|zone| match zone.has_moves || context.is_near(zone.owner) {
            true => own,
            false => context.reader(zone.position),
        });
        Bundler {
            phase: Phase::Reading,
            partitions: Partitions::new(Radix::numbered(buffers, readers), threads),
            slices: Slices::new(context, threads, scanned, false),
            bundled: 0,
            fresh: 0,
            is_stalled: false,
            given: vec![0; zones.all.len()],
            sorting: None,
            spare_buffers: Vec::new(),
            sorted: 0,
            lot: Vec::new(),
        }
    }

    /// Does one quantum. Says whether it could, and gives a lot of tiles if one is ready.
    pub fn work(
        &mut self,
        (context, zones): (&Context, &Zones),
        writes: &Writes,
        tools: &mut Tools,
    ) -> Result<(bool, Option<Staged>), ExchangeError> {
        if self.is_stalled && tools.pool.is_refilling() {
            return Ok((false, None));
        }
        let outcome = match self.phase {
            Phase::Reading => self.bundle((context, zones), writes, tools).map(|worked| (worked, None)),
            Phase::Sorting { .. } => self.sort((context, zones), tools),
        };
        pool::finish_writing();
        outcome
    }

    fn bundle(
        &mut self,
        (context, zones): (&Context, &Zones),
        writes: &Writes,
        tools: &mut Tools,
    ) -> Result<bool, ExchangeError> {
        let before = self.bundled;
        let read = if context.routes.tiling.is_narrow() { Self::read::<u32> } else { Self::read::<u64> };
        let has_read_all = read(self, (context, zones), writes, tools.pool)?;
        let is_last = has_read_all && self.partitions.seal_all(tools.pool);
        self.fresh += self.bundled - before;
        (tools.outbox.stats.writes, tools.outbox.stats.passes) = (writes.values.shape().1 as u64, 1);
        self.is_stalled = !is_last && (has_read_all || self.slices.is_stalled());
        let is_stuck = |pool: &Pool| self.is_stalled && pool.lent_extents() == 0;
        if !(is_last || is_stuck(tools.pool) || self.fresh >= tools.pool.entries_in_all() / LOTS_A_POOL) {
            return Ok(self.bundled > before);
        }
        pool::finish_writing();
        let held = self.lend((context, zones), tools);
        tools.outbox.stats.entries_streamed +=
            if is_last { 0 } else { std::mem::take(&mut self.fresh) as u64 };
        if is_last
            || (self.is_stalled && tools.pool.lent_extents() == 0)
            || held >= tools.pool.entries_in_all() / 2
        {
            (self.phase, self.is_stalled) = (Phase::Sorting { zone: 0, is_last }, false);
        }
        Ok(true)
    }

    /// True once all the writes are in the zones' pages or buffers.
    fn read<L: Lane>(
        &mut self,
        (context, zones): (&Context, &Zones),
        writes: &Writes,
        pool: &mut Pool,
    ) -> Result<bool, BadInput> {
        // A value and its payload stay in one bundle.
        let how = (zones, BUNDLE_WRITES - BUNDLE_WRITES % context.spec.op.operand_entries());
        let (put, is_used_up) = self.slices.read::<L>(
            (context, writes, QUANTUM),
            Filters::default(),
            (pool, &mut self.partitions, &|radix, pages, at, words| radix.bundle(pages, how, (at, words))),
        )?;
        self.bundled += put;
        Ok(is_used_up)
    }

    /// Lends the pages of the zones that may leave as they are, and counts them for their far ends. Gives the entries of the others.
    fn lend(&mut self, (context, zones): (&Context, &Zones), tools: &mut Tools) -> usize {
        let (topology, last_sweep) = (context.topology(), context.sweeps() - 1);
        let all = (self.bundled * BUFFER_ENTRIES / (BUNDLE_WRITES - 1)) as f64;
        let (mut leaving, mut held) = (Vec::new(), 0);
        for ((number, entries), zone) in self.partitions.counts(tools.pool).zip(&zones.all) {
            // Chance gives a zone more than its share too, but seldom by four times its deviation.
            let (fair, has) = (all * zone.share, self.given[number as usize] + entries);
            let is_heavy =
                has as f64 > fair * (1.0 + SPARE_SHARE) + 4.0 * fair.sqrt() + BUFFER_ENTRIES as f64;
            if is_heavy || zone.has_moves || context.is_near(zone.owner) {
                held += entries;
            } else if entries > 0 {
                leaving.push((Turn::of(context, zone.position, zone.owner), number as usize, entries));
            }
        }
        leaving.sort_unstable();
        let mut lists = vec![Vec::new(); context.neighbours().len()];
        for (Turn { position, .. }, number, entries) in leaving {
            let [gateway, far] = topology.gateways(context.host, zones.all[number].owner);
            tools.tally.add(Step::Sweep(last_sweep), far, entries as u64);
            tools.outbox.balance.count_bundled(far, entries as u64);
            self.given[number] += entries;
            let list = &mut lists[topology.local_rank(gateway)];
            let first = list.len();
            self.partitions.take_one(tools.pool, number, list);
            for span in &mut list[first..] {
                span.position = position;
                tools.pool.lend(span.extent);
            }
        }
        for (local_rank, list) in lists.into_iter().enumerate().filter(|(_, list)| !list.is_empty()) {
            tools.lender.lend_to((context, tools.outbox), (local_rank, Stage::Bundles), (list, 0));
        }
        held
    }

    /// Partitions a quantum of the held zones by tile.
    fn sort(
        &mut self,
        (context, zones): (&Context, &Zones),
        Tools { pool, outbox, .. }: &mut Tools,
    ) -> Result<(bool, Option<Staged>), ExchangeError> {
        let Phase::Sorting { zone, is_last } = &mut self.phase else { unreachable!("it is sorting") };
        let (before, width, mut worked) = (self.sorted, zones.shape.width, false);
        let quantum = QUANTUM * self.partitions.threads();
        self.is_stalled = false;
        while !self.is_stalled && self.sorted < before + quantum && *zone < zones.all.len() {
            let Some(Sorting { partitions, pages, hands }) = &mut self.sorting else {
                let mut pages = Vec::new();
                self.partitions.take_one(pool, *zone, &mut pages);
                let values = pages.iter().map(Span::values).sum::<usize>();
                self.given[*zone] += values;
                if pages.is_empty() {
                    *zone += 1;
                } else {
                    let readers =
                        (0..width).map(|nth| zones.position(*zone, nth).map_or(0, |it| context.reader(it)));
                    let radix = Radix::numbered(std::mem::take(&mut self.spare_buffers), readers);
                    let threads = context.threads_for(values).min(self.partitions.threads());
                    let (partitions, hands) =
                        (Partitions::new(radix, threads), vec![Hand::default(); threads]);
                    self.sorting = Some(Sorting { partitions, pages, hands });
                }
                continue;
            };
            if !(pages.is_empty() && hands.iter().all(Hand::is_empty)) {
                let mut jobs =
                    Vec::from_iter(hands.iter_mut().zip(&mut partitions.radixes).map(|it| (it, 0)));
                let (count, waiting) = (pages.len(), Shared::new(&mut *pages));
                pool.fill(&context.crew, &mut jobs, |((hand, radix), sorted), pages| {
                    *sorted = hand.sort((radix, width), pages, &waiting);
                });
                self.sorted += jobs.iter().map(|(_, sorted)| sorted).sum::<usize>();
                (self.is_stalled, worked) =
                    (!hands.iter().all(Hand::is_empty), worked || pages.len() < count);
            } else if partitions.close(pool) {
                self.lot.extend(tiles_of(zones, *zone, partitions.take(pool, 0))?);
                self.spare_buffers = std::mem::take(&mut partitions.first().buffers);
                (self.sorting, *zone, worked) = (None, *zone + 1, true);
            } else {
                self.is_stalled = true;
            }
        }
        outbox.stats.entries_sorted += (self.sorted - before) as u64;
        let until = if *zone == zones.all.len() && *is_last { context.sweeps() } else { 0 };
        if let Some(sorting) = self.sorting.as_mut().filter(|_| self.is_stalled && pool.lent_extents() == 0) {
            self.lot.extend(tiles_of(zones, *zone, sorting.partitions.take(pool, 0))?);
        } else if *zone == zones.all.len() {
            outbox.stats.entries_combined += if *is_last { (self.bundled - self.sorted) as u64 } else { 0 };
            self.phase = Phase::Reading;
        } else {
            return Ok((worked || self.sorted > before, None));
        }
        self.lot.sort_by_key(|span| span.position);
        Ok((true, Some(Staged { spans: std::mem::take(&mut self.lot), until })))
    }

    pub fn into_buffers(mut self) -> Vec<Buffer> {
        std::mem::take(&mut self.partitions.first().buffers)
    }
}

/// Gives their tiles' positions to `spans` that are numbered from the first tile of `zone`.
pub(super) fn tiles_of(zones: &Zones, zone: usize, mut spans: Vec<Span>) -> Result<Vec<Span>, Malformed> {
    for span in &mut spans {
        span.position =
            zones.position(zone, span.position as usize).ok_or(Malformed("a bundle names no tile"))?;
    }
    Ok(spans)
}
