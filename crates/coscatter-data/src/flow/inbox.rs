//! The reader's side of shared pages: a k-way merge of the lists of spans that the sources of this host have lent.
//!
//! Each source sends each stage of this rank its spans in the order of their [`Turn`]s, a window at a time (`source::lender`).
//! So a reader's memory depends neither on the skew, nor on how many ranks its host has.
//!
//! A source keeps lent entries unchanged while the round can commit. A dead or restarted one may leave anything in
//! them, so only their bounds matter to safety, and those are checked against a mapping that we keep alive.
//!
//! Invariant: a source's spans are read in the order sent, so a count says which have come back.

use super::context::Context;
use super::message::{Extent, Handoff, Message, Served, Span, Stage, take_record};
use super::outbox::Outbox;
use crate::combine::{Accumulator, Entry};
use bytes::{Buf, Bytes};
use coscatter_base::{Malformed, Rank};
use coscatter_os::Region;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

/// The readers of a host may together be late with one in so many of a source's pages.
const LATE_PAGES_RATIO: usize = 32;

/// The order of buckets: by lap, and then from the next host on, so that each host is sending to a different one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Turn {
    /// The first sweep of its lap.
    lap: u32,
    hosts_on: u32,
    pub sweep: u32,
    pub position: u64,
}

impl Turn {
    /// No bucket of the lap that begins with that sweep comes earlier.
    pub fn first_of(sweep: u32) -> Turn {
        Turn { lap: sweep, sweep, hosts_on: 0, position: 0 }
    }

    pub fn of(context: &Context, position: u64, merger: Rank) -> Turn {
        let sweep = context.routes.tiling.sweep(position);
        Turn { lap: context.lap(sweep).start, hosts_on: context.hosts_on(merger), sweep, position }
    }
}

/// What one source has lent to one stage.
#[derive(Default)]
struct Feed {
    pool: Option<Arc<Region>>,
    lists: VecDeque<(Handoff, Bytes)>,
    /// The first span, or what is left of it.
    head: Option<(Turn, Extent)>,
    /// The header of the list that is being read, or was read last, and that of the last to come.
    reading: Option<Handoff>,
    latest: Option<Handoff>,
    /// All its spans of the sweeps before this have been read.
    read_until: u32,
    /// The spans that have been read, and that the source has not been told of, and their entries.
    unreturned: (u32, usize),
}

impl Feed {
    fn until(&self) -> u32 {
        self.reading.map_or(0, |handoff| handoff.until)
    }

    /// How far its source had come with the list that is being read.
    fn progress(&self) -> (u32, Served) {
        self.reading.map_or_else(Default::default, |handoff| (handoff.until, handoff.served))
    }

    /// Whether its source has sent its last list, and so has no use for more pages or for more room.
    fn has_ended(&self, context: &Context) -> bool {
        self.latest.is_some_and(|it| it.is_last && it.until == context.sweeps())
    }

    fn is_starved(&self) -> bool {
        self.head.is_none() && self.reading.is_some_and(|it| !it.is_last)
    }

    /// Whether its source will add to the sweep of its first span.
    fn is_streamed(&self) -> bool {
        let (until, served) = self.progress();
        self.head.is_some_and(|(turn, _)| turn.sweep >= until.max(served.until))
    }

    fn is_at(&self, turn: Turn) -> bool {
        self.head.is_some_and(|(head, _)| head == turn)
    }

    /// Moves on to the next span that has come.
    fn advance(&mut self, context: &Context) -> Result<(), Malformed> {
        let last = self.head.take().map(|(turn, _)| turn);
        while let Some(&mut (handoff, ref mut spans)) = self.lists.front_mut() {
            self.reading = Some(handoff);
            let Some(bytes) = spans.get(..size_of::<Span>()) else {
                self.read_until = if handoff.is_last { handoff.until } else { self.read_until };
                self.lists.pop_front();
                continue;
            };
            let Span { position, extent } = bytemuck::pod_read_unaligned(bytes);
            spans.advance(size_of::<Span>());
            if !self.holds(extent) {
                return Err(Malformed("a span lies outside its pool"));
            }
            context.check_whole(extent.len as usize)?;
            let turn = match last.filter(|last| last.position == position) {
                Some(same) => same,
                None => Turn::of(context, position, context.bucket(position)?.merger),
            };
            (self.head, self.read_until) = (Some((turn, extent)), turn.sweep.min(handoff.until));
            break;
        }
        Ok(())
    }

    /// Whether these are some entries of its source's pool.
    fn holds(&self, Extent { start, len }: Extent) -> bool {
        let room = self.pool.as_ref().map_or(0, |pool| pool.bytes() / size_of::<Entry>());
        len > 0 && start as usize + len as usize <= room
    }

    /// Entries that it [`holds`](Self::holds).
    fn entries(&self, Extent { start, len }: Extent) -> &[Entry] {
        let pool = self.pool.as_ref().expect("the extent was checked against it");
        // SAFETY: the extent has been checked against this mapping, which is never replaced and cannot shrink.
        // Any bytes are entries. Should they change while we read, no index is taken from them unmasked.
        unsafe { std::slice::from_raw_parts(pool.as_ptr().cast::<Entry>().add(start as usize), len as usize) }
    }

    /// The spans that it has next for `turn`.
    fn extents(&self, turn: Turn) -> impl Iterator<Item = Extent> {
        let head = self.head.map(|(turn, extent)| Span { position: turn.position, extent });
        let lists = self.lists.iter().flat_map(|(_, spans)| spans.chunks_exact(size_of::<Span>()));
        let spans = head.into_iter().chain(lists.map(bytemuck::pod_read_unaligned));
        spans.take_while(move |span| span.position == turn.position).map(|span| span.extent)
    }
}

/// A streamed lot waits until so many `senders` have one, so that a table is fetched once for all, and a cell crosses the link once.
///
/// It does not if another list has come behind it. A sender that lacks pages lends an empty one.
fn are_in_step(context: &Context, feeds: &[Feed], senders: usize) -> bool {
    let is_pressed = |feed: &Feed| feed.lists.len() > 1 || feed.reading.is_some_and(|it| !it.is_last);
    feeds.iter().filter(|feed| feed.head.is_some() || feed.has_ended(context)).count() >= senders
        || feeds.iter().any(|feed| feed.head.is_some() && is_pressed(feed))
}

/// Entries that count as read, and that their source keeps until this rank next [gives back](Inboxes::give_back).
pub(crate) struct Loan {
    local_rank: usize,
    extent: Extent,
}

impl Loan {
    pub fn entries(&self) -> usize {
        self.extent.len as usize
    }
}

/// What waits for one stage of this rank.
pub(crate) struct Inbox {
    /// By local rank, with the one that was read last.
    feeds: Vec<Feed>,
    local_rank: usize,
    /// How many feeds have a head, and how many are starved. Each turn of the engine asks, and most find nothing.
    heads: usize,
    starved: usize,
    /// Whether a span has been read since the sources were last told.
    has_read: bool,
}

impl Inbox {
    fn new(local_ranks: usize) -> Inbox {
        let feeds = std::iter::repeat_with(Feed::default).take(local_ranks).collect();
        Inbox { feeds, local_rank: 0, heads: 0, starved: 0, has_read: false }
    }

    fn advance(&mut self, context: &Context, local_rank: usize) -> Result<(), Malformed> {
        let feed = &mut self.feeds[local_rank];
        self.heads -= usize::from(feed.head.is_some());
        self.starved -= usize::from(feed.is_starved());
        let outcome = feed.advance(context);
        self.heads += usize::from(feed.head.is_some());
        self.starved += usize::from(feed.is_starved());
        outcome
    }

    /// Whether no span waits to be read.
    pub fn is_empty(&self) -> bool {
        self.heads == 0
    }

    /// Whether every source has begun to hand over.
    pub fn has_heard_all(&self) -> bool {
        self.feeds.iter().all(|feed| feed.reading.is_some())
    }

    /// Whether some source's next span is still to come, so that its turn is unknown.
    pub fn is_starved(&self) -> bool {
        self.starved > 0
    }

    /// Whether some source needs its spans back, or has a later lot behind them, which may go back to an earlier sweep.
    pub fn is_urgent(&self, context: &Context) -> bool {
        let needs_pages = |feed: &&Feed| {
            feed.head.is_some() && !(feed.has_ended(context) && feed.until() == context.sweeps())
        };
        let is_urgent = |feeds: &[Feed], senders: usize| {
            let are_in_step = are_in_step(context, feeds, senders);
            feeds.iter().filter(needs_pages).any(|feed| are_in_step || !feed.is_streamed())
        };
        let (sources, far_ends) = self.feeds.split_at(context.neighbours().len());
        let (_, sharers) = context.topology().place_at_connection(context.me());
        !self.is_empty() && (is_urgent(sources, sources.len()) || is_urgent(far_ends, sharers as usize))
    }

    /// Whether some source's next span is for a sweep to which it will add.
    pub fn is_streamed(&self) -> bool {
        !self.is_empty() && self.feeds.iter().any(Feed::is_streamed)
    }

    /// The spans of the sweeps before this come in order, and no source will add to them.
    pub fn until(&self) -> u32 {
        self.feeds.iter().map(Feed::until).min().unwrap_or(0)
    }

    /// All of the sweeps before this has been read.
    pub fn read_until(&self) -> u32 {
        self.feeds.iter().map(|feed| feed.read_until).min().unwrap_or(0)
    }

    /// The first turn before sweep `until`.
    pub fn first(&self, until: u32) -> Option<Turn> {
        let heads = self.feeds.iter().take_while(|_| !self.is_empty()).filter_map(|feed| feed.head);
        heads.map(|(turn, _)| turn).filter(|turn| turn.sweep < until).min()
    }

    /// The first turn to which the source that is furthest behind will add nothing, or any of that source's own. So one can always go on.
    ///
    /// True if it is *streamed*: its own source will add to its sweep. Then it must lie before `streamed_until`, and be [in step](are_in_step).
    pub fn first_whole(&self, context: &Context, streamed_until: u32) -> Option<(Turn, bool)> {
        let last @ (until, served) =
            self.feeds.iter().take_while(|_| !self.is_empty()).map(Feed::progress).min()?;
        let streamed_until =
            if are_in_step(context, &self.feeds, self.feeds.len()) { streamed_until } else { 0 };
        let is_served =
            |turn: Turn| turn.sweep < until || (turn.sweep < served.until && turn.hosts_on < served.hosts);
        let whole = |feed: &Feed| {
            let ((turn, _), own) = (feed.head?, feed.progress());
            match feed.is_streamed() {
                true => (turn.sweep < streamed_until).then_some((turn, true)),
                false => (own == last || is_served(turn)).then_some((turn, false)),
            }
        };
        self.feeds.iter().filter_map(whole).min()
    }

    /// How many entries [`take`](Self::take) can give for `turn`, up to `most`.
    pub fn count(&self, turn: Turn, most: usize) -> usize {
        let mut count = 0;
        for extent in self.feeds.iter().filter(|feed| feed.is_at(turn)).flat_map(|feed| feed.extents(turn)) {
            count += extent.len as usize;
            if count >= most {
                break;
            }
        }
        count.min(most)
    }

    /// The local rank whose entries [`take`](Self::take) gives next.
    pub fn next_feed(&self, turn: Turn) -> Option<usize> {
        (self.local_rank..self.feeds.len())
            .chain(0..self.local_rank)
            .find(|&local_rank| self.feeds[local_rank].is_at(turn))
    }

    /// Up to `most` more entries for `turn`. They count as read. `most` must not part a pair.
    pub fn take(
        &mut self,
        context: &Context,
        turn: Turn,
        most: usize,
    ) -> Result<Option<&[Entry]>, Malformed> {
        let Some(loan) = self.borrow(context, turn, most)? else { return Ok(None) };
        let next = &self.feeds[self.next_feed(turn).unwrap_or(loan.local_rank)];
        next.head.inspect(|&(_, extent)| Accumulator::prefetch(next.entries(extent)));
        Ok(Some(self.entries(&loan)))
    }

    /// The same, for a job that reads them later.
    pub fn borrow(&mut self, context: &Context, turn: Turn, most: usize) -> Result<Option<Loan>, Malformed> {
        let Some(local_rank) = self.next_feed(turn) else { return Ok(None) };
        let feed = &mut self.feeds[local_rank];
        let (_, rest) = feed.head.as_mut().expect("it is at this turn");
        let extent = rest.split_off((rest.len as usize).min(most) as u32);
        feed.unreturned.1 += extent.len as usize;
        if rest.len == 0 {
            feed.unreturned.0 += 1;
            self.has_read = true;
            self.advance(context, local_rank)?;
        }
        self.local_rank = local_rank;
        Ok(Some(Loan { local_rank, extent }))
    }

    /// Those of a `loan` that it has made.
    pub fn entries(&self, loan: &Loan) -> &[Entry] {
        let feed = &self.feeds[loan.local_rank];
        assert!(feed.holds(loan.extent));
        feed.entries(loan.extent)
    }

    /// What each source has for its next bucket, for a reader who fetches that ahead.
    pub fn next_entries(&self) -> impl Iterator<Item = &[Entry]> {
        self.feeds.iter().flat_map(|feed| {
            let extents = feed.head.into_iter().flat_map(|(turn, _)| feed.extents(turn));
            extents.filter(|&it| feed.holds(it)).map(|it| feed.entries(it))
        })
    }

    fn bytes(&self) -> usize {
        let lists = self.feeds.iter().flat_map(|feed| &feed.lists).map(|(_, spans)| spans.len());
        lists.sum::<usize>()
    }
}

/// An inbox for each [`Stage`]. That of the merger also has a feed from each far end, if the round is partitioned twice.
pub(crate) struct Inboxes([Inbox; Stage::Unbundled as usize]);

/// The inbox and the feed for what the rank in `local_rank` lends to a stage.
fn feed_of(context: &Context, stage: Stage, local_rank: usize) -> (Stage, usize) {
    match stage {
        Stage::Unbundled => (Stage::Merger, context.neighbours().len() + local_rank),
        _ => (stage, local_rank),
    }
}

impl Index<Stage> for Inboxes {
    type Output = Inbox;

    fn index(&self, stage: Stage) -> &Inbox {
        &self.0[stage as usize]
    }
}

impl IndexMut<Stage> for Inboxes {
    fn index_mut(&mut self, stage: Stage) -> &mut Inbox {
        &mut self.0[stage as usize]
    }
}

impl Inboxes {
    pub fn new(context: &Context) -> Inboxes {
        Inboxes(std::array::from_fn(|_| Inbox::new(context.neighbours().len())))
    }

    /// The merger has all its entries only once each far end of this host has said so.
    pub fn await_far_ends(&mut self, context: &Context) {
        self[Stage::Merger].feeds.resize_with(2 * context.neighbours().len(), Feed::default);
    }

    /// Whether the aggregator can't tell which bucket comes next.
    pub fn is_starved(&self) -> bool {
        [Stage::Relay, Stage::Gateway].into_iter().any(|stage| self[stage].is_starved())
    }

    /// Takes the lists of a handoff from a source of this host.
    pub fn accept(
        &mut self,
        context: &Context,
        (from, pool): (Rank, Option<Arc<Region>>),
        mut records: Bytes,
    ) -> Result<(), Malformed> {
        while !records.is_empty() {
            let (handoff, spans, _) = take_record::<Handoff>(&mut records)?;
            if handoff.stage == Stage::Unbundled {
                self.await_far_ends(context);
            }
            let (stage, local_rank) = feed_of(context, handoff.stage, context.topology().local_rank(from));
            let inbox = &mut self[stage];
            let feed = &mut inbox.feeds[local_rank];
            let follows = |last: Handoff| match last.is_last {
                true => last.until < context.sweeps() && last.until <= handoff.until,
                false => last.until == handoff.until,
            };
            if handoff.until.max(handoff.served.until) > context.sweeps()
                || !feed.latest.replace(handoff).is_none_or(follows)
            {
                return Err(Malformed("sweeps out of order"));
            } else if !spans.len().is_multiple_of(size_of::<Span>()) {
                return Err(Malformed("a list ends inside a span"));
            }
            // Most stages are only told that they get nothing.
            if spans.is_empty() && handoff.is_last && feed.reading.is_none() {
                (feed.reading, feed.read_until) = (Some(handoff), handoff.until);
                continue;
            }
            feed.pool = feed.pool.take().or_else(|| pool.clone());
            feed.lists.push_back((handoff, spans));
            if feed.head.is_none() {
                inbox.advance(context, local_rank)?;
                let feed = &inbox.feeds[local_rank];
                feed.head.inspect(|&(_, extent)| Accumulator::prefetch(feed.entries(extent)));
            }
        }
        Ok(())
    }

    /// Tells the sources what has been read, unless they have no use for more pages or for more room.
    ///
    /// Each message wakes a source. So while the aggregator `will_go_on` without any, it lets a few pages gather.
    pub fn give_back(&mut self, context: &Context, outbox: &mut Outbox, will_go_on: bool) {
        if self.0.each_mut().map(|inbox| std::mem::take(&mut inbox.has_read)) == [false; _] {
            return;
        }
        let pool_entries = context.settings.job_config.staging_bytes() / size_of::<Entry>();
        let few = pool_entries / LATE_PAGES_RATIO / context.neighbours().len();
        for (local_rank, &source) in context.neighbours().iter().enumerate() {
            let can_wait = |stage: Stage| {
                let (inbox, feed) = feed_of(context, stage, local_rank);
                self[inbox].feeds.get(feed).is_none_or(
                    |&Feed { unreturned: (spans, entries), head, .. }| {
                        spans == 0 || (stage == Stage::Gateway && head.is_some() && entries < few)
                    },
                )
            };
            if will_go_on && Stage::ALL.into_iter().all(can_wait) {
                self[Stage::Gateway].has_read = true;
                continue;
            }
            let spans = Stage::ALL.map(|stage| {
                let (inbox, feed) = feed_of(context, stage, local_rank);
                let feed = self[inbox].feeds.get_mut(feed).filter(|feed| !feed.has_ended(context));
                feed.map_or(0, |feed| std::mem::take(&mut feed.unreturned).0)
            });
            if spans.iter().any(|&spans| spans > 0) {
                outbox.tell(source, &Message::Return(spans));
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(Inbox::bytes).sum()
    }
}
