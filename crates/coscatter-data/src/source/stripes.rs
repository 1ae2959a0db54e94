//! Decides which page of a pool comes next, so that each reader's pages lie together, round after round.
//!
//! The kernel maps a whole huge page, or sixteen small ones, for a reader who touches one byte. Were pages mixed,
//! every rank would have all its host's pools resident. So a pool is cut into *stripes*, and the first reader who needs
//! one keeps it, as a thread keeps its arena in malloc. A reader gets another's pages only if the pass would otherwise wait for it alone.
//!
//! Invariant: a stripe changes hands only before its first page of the round is taken.

use coscatter_os::HUGE_PAGE_BYTES;
use std::collections::BTreeMap;
use std::ops::Range;

/// So much of a small input lies together, whoever reads it: a reader maps as much for its first byte anyway.
/// In a stripe each, its pages would need a page table each, and would all compete for the same sets of the cache.
const MIXED_BYTES: usize = 64 << 10;

/// A round stocks half as much as its input takes, or this. Hundreds of ranks that touch several inputs' worth at once stall their host.
const LEAST_STOCKING_BYTES: usize = 8 << 20;

/// A pool that is too small to give each local rank a huge page has one stripe for each.
fn stripe_bytes(pool_bytes: usize, local_ranks: usize) -> usize {
    pool_bytes.div_ceil(local_ranks).clamp(1, HUGE_PAGE_BYTES)
}

/// The local rank that has each stripe, from the front of the pool. It outlasts the round.
#[derive(Clone, Default)]
pub(crate) struct Claims {
    /// The local ranks and the pool's bytes for which they hold.
    shape: (usize, usize),
    holders: Vec<u32>,
    /// The largest input so far, and how much has been touched ahead of need at the front of each stripe.
    most_input_bytes: usize,
    stocked_bytes: Vec<usize>,
}

/// The pages of one reader's stripes, as far as this round has opened them.
#[derive(Clone, Default)]
struct Arena {
    pages: usize,
    free: Vec<u32>,
    /// What is unused of the latest stripe.
    fresh: Range<u32>,
    lent_extents: usize,
}

impl Arena {
    fn pop(&mut self) -> Option<u32> {
        self.free.pop().or_else(|| self.fresh.next())
    }
}

pub(super) struct Stripes {
    pub claims: Claims,
    pub is_awaited: bool,
    arenas: Vec<Arena>,
    /// By stripe: whether this round has used it.
    is_open: Vec<bool>,
    /// Where its pages begin in the region, and what they take.
    base_bytes: usize,
    pool_bytes: usize,
    stripe_bytes: usize,
    page_bytes: usize,
    /// So many stripes hold the round's input, with a last one for each local rank that is not full.
    enough: usize,
    /// As much of that input as an earlier round had too.
    steady_bytes: usize,
    /// How much more this round may touch ahead of need.
    stocking_bytes: usize,
    /// Where the last open stripe ends.
    reach_bytes: usize,
    /// So many more pages come from the first stripe, for any reader.
    mixed_pages: usize,
}

impl Stripes {
    pub fn new(
        (claims, local_ranks): (Claims, usize),
        [base_bytes, pool_bytes, usable_bytes, page_bytes, input_bytes]: [usize; 5],
    ) -> Stripes {
        let shape = (local_ranks, pool_bytes);
        let mut claims = if claims.shape == shape { claims } else { Claims { shape, ..Claims::default() } };
        let steady_bytes = input_bytes.min(claims.most_input_bytes);
        claims.most_input_bytes = input_bytes.max(claims.most_input_bytes);
        let (stripe_bytes, is_cut) = (stripe_bytes(pool_bytes, local_ranks), usable_bytes < pool_bytes);
        let pool_bytes = pool_bytes.min(usable_bytes);
        if is_cut {
            claims.holders.truncate(pool_bytes.div_ceil(stripe_bytes));
            claims.stocked_bytes.truncate(pool_bytes.div_ceil(stripe_bytes));
        }
        let (arenas, is_open) =
            (vec![Arena::default(); local_ranks], vec![false; pool_bytes.div_ceil(stripe_bytes)]);
        let enough = input_bytes.div_ceil(stripe_bytes) + local_ranks;
        // After a large round the first stripe may be a huge page.
        let is_small = input_bytes <= MIXED_BYTES && claims.most_input_bytes < HUGE_PAGE_BYTES;
        Stripes {
            mixed_pages: if is_small { MIXED_BYTES.min(stripe_bytes) / page_bytes } else { 0 },
            claims,
            is_awaited: false,
            enough,
            steady_bytes,
            stocking_bytes: (steady_bytes / 2).max(LEAST_STOCKING_BYTES),
            arenas,
            is_open,
            base_bytes,
            pool_bytes,
            stripe_bytes,
            page_bytes,
            reach_bytes: 0,
        }
    }

    /// A page for the reader in `local_rank`, and the local rank whose arena it is from. None also if its own will come back.
    pub fn take(&mut self, local_rank: usize) -> Option<(u32, usize)> {
        let first_holder = || self.claims.holders.first().map_or(local_rank, |&holder| holder as usize);
        let local_rank = if self.mixed_pages > 0 { first_holder() } else { local_rank };
        self.mixed_pages = self.mixed_pages.saturating_sub(1);
        loop {
            if let Some(page) = self.arenas[local_rank].pop() {
                return Some((page, local_rank));
            }
            let Some(stripe) = self.unopened(local_rank) else { break };
            self.open(stripe, local_rank);
        }
        // Always in the same order, so that a stripe has few thieves.
        let mut others = (local_rank + 1..self.arenas.len()).chain(0..local_rank);
        let may_steal = self.arenas[local_rank].lent_extents == 0 || self.has_plenty();
        may_steal.then(|| others.find_map(|other| Some((self.arenas[other].pop()?, other))))?
    }

    /// The page that an arena is likely to give next.
    pub fn next_of(&self, arena: usize) -> u32 {
        self.arenas[arena].free.last().copied().unwrap_or(self.arenas[arena].fresh.start)
    }

    /// Its own next stripe. Failing that, the pool grows until it has enough, and then the local rank with the most to spare gives one.
    fn unopened(&self, local_rank: usize) -> Option<usize> {
        let holders = &self.claims.holders;
        let closed = || (0..holders.len()).filter(|&stripe| !self.is_open[stripe]);
        let unclaimed = (holders.len()..self.is_open.len()).next();
        let spare = || {
            let mut counts = BTreeMap::<u32, usize>::new();
            closed().max_by_key(|&stripe| {
                *counts.entry(holders[stripe]).and_modify(|count| *count += 1).or_default()
            })
        };
        let own = closed().find(|&stripe| holders[stripe] as usize == local_rank);
        own.or(unclaimed.filter(|&stripe| stripe < self.enough)).or_else(spare).or(unclaimed)
    }

    fn open(&mut self, stripe: usize, local_rank: usize) {
        let holders = &mut self.claims.holders;
        holders.resize(holders.len().max(stripe + 1), 0);
        (holders[stripe], self.is_open[stripe]) = (local_rank as u32, true);
        let (start, end) =
            (stripe * self.stripe_bytes, self.pool_bytes.min((stripe + 1) * self.stripe_bytes));
        // A page across two huge ones would make its reader map both, so it stays unused.
        let overhang = if self.are_huge() { 0 } else { self.page_bytes - 1 };
        let bytes = self.base_bytes + start..self.base_bytes + self.pool_bytes.min(end + overhang);
        let pages = bytes.start.div_ceil(self.page_bytes)..bytes.end / self.page_bytes;
        self.arenas[local_rank].pages += pages.len();
        self.arenas[local_rank].fresh = pages.start as u32..pages.end as u32;
        self.reach_bytes = self.reach_bytes.max(end);
    }

    /// The next range to touch ahead of need, so that a steady job has pages for any reader to get several times its share.
    pub fn prefault(&mut self) -> Option<Range<usize>> {
        const SHARES: usize = 4;
        let (local_ranks, stocked) = (self.arenas.len(), &mut self.claims.stocked_bytes);
        let wanted = (self.steady_bytes * SHARES / local_ranks.max(SHARES)).min(self.stripe_bytes);
        let stripes = (self.steady_bytes.div_ceil(self.stripe_bytes) + local_ranks).min(self.is_open.len());
        stocked.resize(stocked.len().max(stripes), 0);
        let stripe = stocked[..stripes]
            .iter()
            .position(|&bytes| bytes < wanted)
            .filter(|_| self.stocking_bytes > 0)?;
        let (start, done) = (stripe * self.stripe_bytes, std::mem::replace(&mut stocked[stripe], wanted));
        let [start, end] = [done, wanted].map(|bytes| self.base_bytes + self.pool_bytes.min(start + bytes));
        self.stocking_bytes = self.stocking_bytes.saturating_sub(end - start);
        Some(start..end)
    }

    pub fn count(&self) -> usize {
        self.is_open.len()
    }

    fn are_huge(&self) -> bool {
        self.stripe_bytes == HUGE_PAGE_BYTES
    }

    /// How much of the pool's front should be in huge pages, if the pages in use fill at least half of that.
    pub fn huge_bytes(&self, used_bytes: usize) -> Option<usize> {
        (self.are_huge() && 2 * used_bytes >= self.reach_bytes).then_some(self.base_bytes + self.reach_bytes)
    }

    pub fn free(&mut self, page: u32, arena: usize) {
        self.arenas[arena].free.push(page);
    }

    pub fn count_lent(&mut self, arena: usize, change: isize) {
        let lent = &mut self.arenas[arena].lent_extents;
        *lent = lent.saturating_add_signed(change);
    }

    /// Whether less than a sixteenth of an arena is free, and more will come back.
    pub fn is_refilling(&self, local_rank: usize) -> bool {
        let Arena { pages, free, lent_extents, .. } = &self.arenas[local_rank];
        *lent_extents > 0 && free.len() < pages / 16 && !self.has_plenty()
    }

    /// Whether a link waits for the pass, and an eighth of the pool is free. One slow reader must not then hold up the others.
    fn has_plenty(&self) -> bool {
        let all = |of: fn(&Arena) -> usize| self.arenas.iter().map(of).sum::<usize>();
        self.is_awaited && 8 * all(|it| it.free.len() + it.fresh.len()) > all(|it| it.pages)
    }
}
