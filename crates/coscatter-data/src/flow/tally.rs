//! Ends an exchange by counting, so that nobody need tell a merger that it has nothing for it.
//!
//! A reduce-scatter over the tree, pipelined by a low watermark: each rank sends up how many entries its subtree has
//! for whom, in the steps that all its sources have closed. Rank 0 sends the totals down, each towards its rank.
//!
//! Invariant: a step's counts go up once, when nobody below can add to them. The watermarks only rise.

use super::context::Context;
use super::message::Message;
use super::outbox::Outbox;
use coscatter_base::{Malformed, Rank};

/// What is counted. The steps close in this order.
#[derive(Clone, Copy)]
pub(crate) enum Step {
    /// The entries that a rank must relay.
    Relay,
    /// The entries that it must merge in one sweep, from other hosts.
    Sweep(u32),
    /// The entries that others merge for the blocks that it keeps, as their owner or partner.
    Moved,
}

pub(crate) struct Tally {
    ranks: u64,
    /// The first step that is not closed: for this rank's source, and for each child's subtree.
    own_until: u32,
    children: Vec<(Rank, u32)>,
    sent_until: u32,
    /// Entries by `step * ranks + rank`, not yet sent up. A key can occur several times beyond `sorted`.
    counts: Vec<(u64, u64)>,
    sorted: usize,
    /// By step, for this rank: the totals that are known, and what has come.
    expected: Vec<u64>,
    received: Vec<u64>,
}

impl Tally {
    pub fn new(context: &Context) -> Tally {
        Tally {
            ranks: context.topology().size() as u64,
            own_until: 0,
            children: context.topology().children(context.me()).into_iter().map(|child| (child, 0)).collect(),
            sent_until: 0,
            counts: Vec::new(),
            sorted: 0,
            expected: Vec::new(),
            received: vec![0; context.sweeps() as usize + 2],
        }
    }

    fn number(&self, step: Step) -> u32 {
        match step {
            Step::Relay => 0,
            Step::Sweep(sweep) => sweep + 1,
            Step::Moved => self.received.len() as u32 - 1,
        }
    }

    /// This rank's source sends so many more entries.
    pub fn add(&mut self, step: Step, to: Rank, entries: u64) {
        debug_assert!(self.number(step) >= self.own_until, "a closed step is not added to");
        self.counts.push((u64::from(self.number(step)) * self.ranks + u64::from(to.0), entries));
        self.compact_if_long();
    }

    /// It sends no more through relays, or in the sweeps before `until`. With the last sweep, all is closed.
    pub fn close(&mut self, until: u32) {
        let next = self.number(Step::Sweep(until));
        self.own_until = next + u32::from(next == self.number(Step::Moved));
    }

    fn compact_if_long(&mut self) {
        if self.counts.len() > 2 * self.sorted + 4096 {
            self.compact();
        }
    }

    fn compact(&mut self) {
        self.counts.sort_by_key(|&(key, _)| key);
        self.counts.dedup_by(|(next, more), (kept, entries)| {
            *entries = entries.wrapping_add(if next == kept { *more } else { 0 });
            next == kept
        });
        self.sorted = self.counts.len();
    }

    /// The counts of a message for the steps `from..until`, with their keys made whole again.
    fn expand(
        &self,
        (from, until): (u32, u32),
        mut counts: Vec<(u64, u64)>,
    ) -> Result<Vec<(u64, u64)>, Malformed> {
        let mut key = 0u64;
        for (gap, _) in &mut counts {
            key = key.saturating_add(*gap);
            *gap = key;
        }
        let keys = u64::from(from) * self.ranks..u64::from(until) * self.ranks;
        let is_sound = (from..=self.received.len() as u32).contains(&until)
            && counts.iter().all(|(key, _)| keys.contains(key));
        if is_sound { Ok(counts) } else { Err(Malformed("counts for other steps")) }
    }

    /// A child's subtree has closed the steps before `until`.
    pub fn sent(&mut self, child: Rank, until: u32, counts: Vec<(u64, u64)>) -> Result<(), Malformed> {
        let at = self
            .children
            .iter()
            .position(|&(rank, _)| rank == child)
            .ok_or(Malformed("counts from no child"))?;
        let counts = self.expand((self.children[at].1, until), counts)?;
        self.children[at].1 = until;
        self.counts.extend(counts);
        self.compact_if_long();
        Ok(())
    }

    /// Passes on the steps that have closed. Rank 0 waits for the plan, since counts under other routes are void.
    pub fn work(&mut self, context: &Context, outbox: &mut Outbox, can_report: bool) -> bool {
        let until = self.children.iter().map(|&(_, until)| until).fold(self.own_until, u32::min);
        let parent = context.topology().parent(context.me());
        let may_send = if parent.is_some() { can_report } else { context.is_planned };
        let is_needed = context.topology().hosts() > 1 || !context.routes.is_direct();
        if until == self.sent_until || !may_send || !is_needed {
            return false;
        }
        self.compact();
        let closed = self.counts.partition_point(|&(key, _)| key < u64::from(until) * self.ranks);
        let open = self.counts.split_off(closed);
        let counts = std::mem::replace(&mut self.counts, open);
        (self.sent_until, self.sorted) = (until, self.counts.len());
        match parent {
            Some(parent) => outbox.tell(parent, &Message::Sent { until, counts: as_gaps(counts) }),
            None => self.spread(context, outbox, until, counts),
        }
        true
    }

    /// The totals of this rank's subtree have come.
    pub fn expected(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        until: u32,
        counts: Vec<(u64, u64)>,
    ) -> Result<(), Malformed> {
        let counts = self.expand((self.expected.len() as u32, until), counts)?;
        self.spread(context, outbox, until, counts);
        Ok(())
    }

    fn spread(&mut self, context: &Context, outbox: &mut Outbox, until: u32, counts: Vec<(u64, u64)>) {
        let mut shares = vec![Vec::new(); self.children.len()];
        self.expected.resize(until as usize, 0);
        for (key, entries) in counts {
            let rank = Rank((key % self.ranks) as u32);
            let mut ancestors = std::iter::successors(Some(rank), |&below| context.topology().parent(below));
            if rank == context.me() {
                self.expected[(key / self.ranks) as usize] = entries;
            } else if let Some(at) =
                ancestors.find_map(|it| self.children.iter().position(|&(child, _)| child == it))
            {
                shares[at].push((key, entries));
            }
        }
        for (&(child, _), counts) in self.children.iter().zip(shares) {
            outbox.tell(child, &Message::Expected { until, counts: as_gaps(counts) });
        }
    }

    /// So many of the entries that were counted for this rank have come.
    pub fn receive(&mut self, step: Step, entries: u64) {
        let at = self.number(step) as usize;
        self.received[at] = self.received[at].saturating_add(entries);
    }

    /// Whether any totals have come. They follow the plan, so the routes are then final.
    pub fn has_totals(&self) -> bool {
        !self.expected.is_empty()
    }

    /// Whether all of a step has come.
    pub fn is_complete(&self, step: Step) -> Result<bool, Malformed> {
        let at = self.number(step) as usize;
        match (self.expected.get(at), self.received[at]) {
            (Some(&expected), received) if received > expected => {
                Err(Malformed("more entries came than were sent"))
            }
            (expected, received) => Ok(expected == Some(&received)),
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.counts[..])
    }
}

/// Sorted keys are close together, and their gaps take a byte.
fn as_gaps(mut counts: Vec<(u64, u64)>) -> Vec<(u64, u64)> {
    let mut last = 0;
    counts.iter_mut().for_each(|(key, _)| *key -= std::mem::replace(&mut last, *key));
    counts
}
