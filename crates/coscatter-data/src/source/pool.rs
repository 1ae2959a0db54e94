//! The allocator of a rank's pages. They lie in shared memory, where the other ranks of its host read them in place.
//!
//! Invariant: each entry of a page in use is either held by the source or lent to one reader. A lent entry is
//! never written, and a page is used again only when all its entries have come back.

mod filling;

pub(super) use filling::{Pages, finish_writing};

use super::stripes::{Claims, Stripes};
use crate::combine::Entry;
use crate::flow::message::Extent;
use coscatter_os::{HUGE_PAGE_BYTES, Region, cpu};
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// The TLB covers so much in small pages. A pool that grows beyond it asks for huge ones.
const SMALL_PAGED_BYTES: usize = 4 << 20;

const MOST_ENTRIES: usize = u32::MAX as usize / 2;
const LEAF_PAGES: usize = 1024;
/// A page's account has left the cache whenever it is needed, so it is fetched so many spans earlier.
pub(super) const SPANS_AHEAD: usize = 16;

/// What a pool has of a rank's pages. In a round that may be partitioned twice, the back is for other hosts' writes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Part {
    Whole,
    Front,
    Back,
}

impl Part {
    /// Its place among so many bytes.
    pub fn of(self, bytes: usize) -> Range<usize> {
        let bytes = bytes.min(MOST_ENTRIES * size_of::<Entry>());
        let middle = bytes / 2 - if bytes >= 8 * HUGE_PAGE_BYTES { bytes / 2 % HUGE_PAGE_BYTES } else { 0 };
        match self {
            Part::Whole => 0..bytes,
            Part::Front => 0..middle,
            Part::Back => middle..bytes,
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Page {
    /// The entries that are held or lent, and those of them that are lent.
    live: u32,
    lent: u32,
    /// For whoever chains pages together.
    link: u32,
    /// The local rank whose stripe it lies in.
    arena: u32,
}

/// Those of [`LEAF_PAGES`] consecutive pages that lie between the lowest and the highest one used. A stripe may begin anywhere among them.
#[derive(Default)]
struct Leaf {
    first: usize,
    pages: Vec<Page>,
}

impl Leaf {
    fn insert(&mut self, number: usize, page: Page) {
        if self.pages.is_empty() {
            self.first = number;
        } else if number < self.first {
            self.pages.splice(..0, std::iter::repeat_n(Page::default(), self.first - number));
            self.first = number;
        }
        self.pages.resize(self.pages.len().max(number - self.first + 1), Page::default());
        self.pages[number - self.first] = page;
    }
}

pub(super) struct Pool {
    region: Arc<Region>,
    part: Part,
    shift: u32,
    /// A table of two levels, so that a small round pays only for the pages that it uses, however far apart they lie.
    pages: Vec<Leaf>,
    stripes: Stripes,
    /// How many pages it has, and the entry at which they end.
    most_pages: usize,
    end: usize,
    used_pages: usize,
    /// The last reader for whom there was no page.
    starved: usize,
    lent_extents: usize,
}

impl Pool {
    /// The entries that so many bytes can hold.
    pub fn capacity(bytes: usize) -> usize {
        (bytes / size_of::<Entry>()).min(MOST_ENTRIES)
    }

    /// Gives up the memory at the end of a pool, so that tables may take the `wanted` bytes. Says how much is given up.
    ///
    /// What earlier rounds wanted stays so, unless this one needs it for its `entries`. So rounds that take turns free and map nothing.
    pub fn cede((region, pool_bytes): (&Region, usize), wanted: usize, entries: usize) -> io::Result<usize> {
        let usable = region.usable_bytes().min(pool_bytes);
        let ceded =
            if entries <= Pool::capacity(usable) / 2 { wanted.max(pool_bytes - usable) } else { wanted };
        region.limit(if ceded == 0 { region.bytes() } else { pool_bytes - ceded })?;
        Ok(ceded)
    }

    /// Takes over a `part` of the first `pool_bytes` of the region, as far as they are usable. No earlier round can commit any more, so nobody needs what it held.
    ///
    /// The `readers` are the claims of the last round, and the number of local ranks.
    pub fn new(
        (region, pool_bytes, part): (Arc<Region>, usize, Part),
        (page_entries, input_entries): (usize, usize),
        readers: (Claims, usize),
    ) -> Pool {
        assert!(page_entries.is_power_of_two() && pool_bytes <= region.bytes());
        let (shift, place) = (page_entries.ilog2(), part.of(pool_bytes));
        let usable = place.start..place.end.min(region.usable_bytes());
        let (most_pages, end) = (Pool::capacity(usable.len()) / page_entries, Pool::capacity(usable.end));
        let bytes = |entries: usize| entries.min(MOST_ENTRIES) * size_of::<Entry>();
        let stripes = Stripes::new(
            readers,
            [place.start, place.len(), usable.len(), bytes(page_entries), bytes(input_entries)],
        );
        let pages = Vec::new();
        Pool {
            region,
            part,
            shift,
            pages,
            stripes,
            most_pages,
            end,
            used_pages: 0,
            starved: 0,
            lent_extents: 0,
        }
    }

    /// Leaves who has which stripe for the next round, in its place among those of all parts.
    pub fn keep_claims(self, by_part: &mut [Claims; 3]) {
        by_part[self.part as usize] = self.stripes.claims;
    }

    /// What its pages have room for.
    pub fn entries_in_all(&self) -> usize {
        self.most_pages << self.shift
    }

    /// Touches one stripe's worth of the pages that a later round like this one may need.
    pub fn prefault(&mut self) {
        self.stripes.prefault().into_iter().for_each(|range| self.region.populate(range));
    }

    /// Says whether a slow link will run dry unless the pass ends in time.
    pub fn set_awaited(&mut self, is_awaited: bool) {
        self.stripes.is_awaited = is_awaited;
    }

    pub fn page_entries(&self) -> u32 {
        1 << self.shift
    }

    /// A whole page for the reader in `local_rank`, which remembers `link`.
    pub fn allocate(&mut self, local_rank: usize, link: u32) -> Option<Extent> {
        let Some((number, arena)) = self.stripes.take(local_rank) else {
            self.starved = local_rank;
            return None;
        };
        self.used_pages += 1;
        if let Some(bytes) =
            self.stripes.huge_bytes(self.bytes()).filter(|_| self.bytes() > SMALL_PAGED_BYTES)
        {
            self.region.prefer_huge_pages(bytes);
        }
        let (len, leaf) = (self.page_entries(), number as usize / LEAF_PAGES);
        self.pages.resize_with(self.pages.len().max(leaf + 1), Leaf::default);
        self.pages[leaf].insert(number as usize, Page { live: len, lent: 0, link, arena: arena as u32 });
        // A store that waits for memory holds up all later ones, so the next page's first lines and its account are fetched now.
        let next = self.stripes.next_of(arena) << self.shift;
        self.prefetch_all(Extent { start: next, len: 8 });
        self.prefetch_account(next);
        Some(Extent { start: number << self.shift, len })
    }

    /// The page that holds entry `at`.
    fn held(&mut self, at: u32) -> &mut Page {
        let number = (at >> self.shift) as usize;
        let leaf = &mut self.pages[number / LEAF_PAGES];
        &mut leaf.pages[number - leaf.first]
    }

    /// At least so many pages can be had while nothing is lent. Each stripe may lose one at its end.
    pub fn free_pages(&self) -> usize {
        (self.most_pages - self.used_pages).saturating_sub(self.stripes.count())
    }

    /// The same entries in a page of their own. The old ones stay as they are.
    pub fn copy(&mut self, from: Extent) -> Option<Extent> {
        let local_rank = self.held(from.start).arena as usize;
        let (mut page, entries) = (self.allocate(local_rank, 0)?, self.entries(from).to_vec());
        let to = page.split_off(from.len);
        self.release(page);
        self.entries(to).copy_from_slice(&entries);
        Some(to)
    }

    /// The link of the page that holds entry `at`.
    pub fn link(&mut self, at: u32) -> u32 {
        self.held(at).link
    }

    /// Frees entries that the source holds.
    pub fn release(&mut self, extent: Extent) {
        if extent.len > 0 {
            let page = self.held(extent.start);
            debug_assert!(page.live >= page.lent + extent.len, "only what is held is released");
            page.live -= extent.len;
            if let Page { live: 0, arena, .. } = *page {
                self.stripes.free(extent.start >> self.shift, arena as usize);
                self.used_pages -= 1;
            }
        }
    }

    /// Freezes entries until their reader gives them back.
    pub fn lend(&mut self, extent: Extent) {
        let page = self.held(extent.start);
        page.lent += extent.len;
        let arena = page.arena as usize;
        self.stripes.count_lent(arena, 1);
        self.lent_extents += 1;
    }

    /// Starts to fetch what it knows of the page of entry `at`, if anything.
    pub fn prefetch_account(&self, at: u32) {
        let number = (at >> self.shift) as usize;
        let leaf = self.pages.get(number / LEAF_PAGES);
        leaf.inspect(|it| cpu::prefetch(it.pages.as_ptr(), number.wrapping_sub(it.first)));
    }

    pub fn take_back(&mut self, extent: Extent) {
        self.pattern_version(extent);
        self.release(extent);
    }

    /// Ends the loan of some entries, which the source then holds again.
    pub fn pattern_version(&mut self, extent: Extent) {
        let page = self.held(extent.start);
        page.lent -= extent.len;
        let arena = page.arena as usize;
        self.stripes.count_lent(arena, -1);
        self.lent_extents -= 1;
    }

    pub fn lent_extents(&self) -> usize {
        self.lent_extents
    }

    /// Whether the last reader who had no page still has few, and will get more back.
    pub fn is_refilling(&self) -> bool {
        self.stripes.is_refilling(self.starved)
    }

    /// The memory of the pages in use.
    pub fn bytes(&self) -> usize {
        (self.used_pages << self.shift) * size_of::<Entry>()
    }

    /// Starts to fetch room that is about to be written.
    #[inline(always)]
    pub fn prefetch_all(&self, Extent { start, len }: Extent) {
        let bytes = start as usize * size_of::<Entry>()..(start + len) as usize * size_of::<Entry>();
        bytes.step_by(64).for_each(|at| cpu::prefetch::<u8>(self.region.as_ptr(), at));
    }

    /// Its first entry.
    pub fn as_ptr(&self) -> *mut Entry {
        self.region.as_ptr().cast()
    }

    /// Entries that the source holds.
    #[inline(always)]
    pub fn entries(&mut self, Extent { start, len }: Extent) -> &mut [Entry] {
        assert!(start as usize + len as usize <= self.end);
        // SAFETY: the range lies in the region, which is writable and outlives the borrow, and any bytes are entries.
        // One pool at a time has the region, and readers look only at what is lent.
        unsafe {
            let first = self.region.as_ptr().cast::<Entry>().add(start as usize);
            std::slice::from_raw_parts_mut(first, len as usize)
        }
    }
}
