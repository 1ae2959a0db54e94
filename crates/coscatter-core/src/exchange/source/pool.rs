//! The allocator of a rank's pages. They lie in shared memory, where the other ranks of its host read them in place.
//!
//! Invariant: each entry of a page in use is either held by the source or lent to one reader. A lent entry is
//! never written, and a page is used again only when all its entries have come back.

use crate::combine::{Accumulator, Entry};
use crate::exchange::message::{Extent, Span};
use crate::model::{Malformed, Region, cpu};
use std::sync::Arc;

/// The TLB covers so much in small pages. A pool that grows beyond it asks for huge ones.
const SMALL_PAGED_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Default)]
struct Page {
    /// The entries that are held or lent, and those of them that are lent.
    live: u32,
    lent: u32,
    /// For whoever chains pages together.
    link: u32,
}

pub(super) struct Pool {
    region: Arc<Region>,
    shift: u32,
    /// Those that have been used in this round. They begin at the front, so small rounds touch little memory.
    pages: Vec<Page>,
    most_pages: usize,
    free: Vec<u32>,
    lent_extents: usize,
}

impl Pool {
    /// The entries that `region` can hold.
    pub fn capacity(region: &Region) -> usize {
        (region.bytes() / size_of::<Entry>()).min(u32::MAX as usize / 2)
    }

    /// Takes over the whole region. No earlier round can commit any more, so nobody needs what it held.
    pub fn new(region: Arc<Region>, page_entries: usize) -> Pool {
        debug_assert!(page_entries.is_power_of_two());
        let (shift, most_pages) = (page_entries.ilog2(), Pool::capacity(&region) / page_entries);
        Pool { region, shift, pages: Vec::new(), most_pages, free: Vec::new(), lent_extents: 0 }
    }

    pub fn page_entries(&self) -> u32 {
        1 << self.shift
    }

    /// A whole page, which remembers `link`.
    pub fn allocate(&mut self, link: u32) -> Option<Extent> {
        let number = self.free.pop().or_else(|| {
            let fresh = Some(self.pages.len()).filter(|&fresh| fresh < self.most_pages)?;
            self.pages.push(Page::default());
            let bytes = (self.pages.len() << self.shift) * size_of::<Entry>();
            if bytes > SMALL_PAGED_BYTES {
                self.region.prefer_huge_pages(bytes);
            }
            Some(fresh as u32)
        })?;
        self.pages[number as usize] = Page { live: self.page_entries(), lent: 0, link };
        Some(Extent { start: number << self.shift, len: self.page_entries() })
    }

    pub fn free_pages(&self) -> usize {
        self.most_pages - self.pages.len() + self.free.len()
    }

    /// The same entries in a page of their own. The old ones stay as they are.
    pub fn copy(&mut self, from: Extent) -> Option<Extent> {
        let (mut page, entries) = (self.allocate(0)?, self.entries(from).to_vec());
        let to = page.split_off(from.len);
        self.release(page);
        self.entries(to).copy_from_slice(&entries);
        Some(to)
    }

    /// The link of the page that holds entry `at`.
    pub fn link(&self, at: u32) -> u32 {
        self.pages[(at >> self.shift) as usize].link
    }

    /// Frees entries that the source holds.
    pub fn release(&mut self, extent: Extent) {
        if extent.len > 0 {
            let number = extent.start >> self.shift;
            let page = &mut self.pages[number as usize];
            debug_assert!(page.live >= page.lent + extent.len, "only what is held is released");
            page.live -= extent.len;
            self.free.extend((page.live == 0).then_some(number));
        }
    }

    /// Freezes entries until their reader gives them back.
    pub fn lend(&mut self, extent: Extent) {
        self.pages[(extent.start >> self.shift) as usize].lent += extent.len;
        self.lent_extents += 1;
    }

    pub fn take_back(&mut self, extent: Extent) -> Result<(), Malformed> {
        let page = self.pages.get_mut((extent.start >> self.shift) as usize);
        let page = page.filter(|page| (1..=page.lent).contains(&extent.len) && self.lent_extents > 0);
        page.ok_or(Malformed("entries came back that were not lent"))?.lent -= extent.len;
        self.lent_extents -= 1;
        self.release(extent);
        Ok(())
    }

    pub fn lent_extents(&self) -> usize {
        self.lent_extents
    }

    /// Whether less than a sixteenth of the pages are free.
    pub fn is_nearly_full(&self) -> bool {
        self.pages.len() - self.free.len() > self.most_pages - self.most_pages / 16
    }

    /// The memory of the pages in use.
    pub fn bytes(&self) -> usize {
        ((self.pages.len() - self.free.len()) << self.shift) * size_of::<Entry>()
    }

    /// Starts to fetch the first of some spans that the source holds.
    pub fn prefetch(&mut self, spans: &[Span]) {
        if let Some(span) = spans.first() {
            Accumulator::prefetch(self.entries(span.extent));
        }
    }

    /// Starts to fetch as much room as `written` took: behind it and, if it began a page, in one that will soon be begun.
    #[inline(always)]
    pub fn prefetch_after(&self, written: Extent) {
        const PAGES_AHEAD: usize = 4;
        let (start, end) = (written.start as usize, (written.start + written.len) as usize);
        let fresh =
            start.is_multiple_of(1 << self.shift).then_some((self.pages.len() + PAGES_AHEAD) << self.shift);
        for first in fresh.into_iter().chain(Some(end).filter(|end| !end.is_multiple_of(1 << self.shift))) {
            for at in (0..written.len as usize * size_of::<Entry>()).step_by(64) {
                cpu::prefetch::<{ cpu::LATER }, u8>(self.region.as_ptr(), first * size_of::<Entry>() + at);
            }
        }
    }

    /// Entries that the source holds.
    #[inline(always)]
    pub fn entries(&mut self, Extent { start, len }: Extent) -> &mut [Entry] {
        assert!(start as usize + len as usize <= self.most_pages << self.shift);
        // SAFETY: the range lies in the region, which is writable and outlives the borrow, and any bytes are entries.
        // One pool at a time has the region, and readers look only at what is lent.
        unsafe {
            let first = self.region.as_ptr().cast::<Entry>().add(start as usize);
            std::slice::from_raw_parts_mut(first, len as usize)
        }
    }
}
