//! How jobs that run at once write to one pool: each takes turns at the accounts, and has the pages that it holds to itself.

use super::Pool;
use crate::combine::{Accumulator, Entry};
use crate::flow::message::{Extent, Span};
use coscatter_os::{Crew, Shared, cpu};

enum Accounts<'a, 'p> {
    /// A lock would wait for all stores that are on their way to memory.
    Own(&'a mut Pool),
    Shared(&'a Shared<&'p mut Pool>),
}

/// One job's access to a pool.
pub(in crate::source) struct Pages<'a, 'p> {
    accounts: Accounts<'a, 'p>,
    first: *mut Entry,
    end: usize,
    shift: u32,
}

impl Pool {
    /// For a job that has it to itself.
    #[inline(always)]
    pub fn pages(&mut self) -> Pages<'_, 'static> {
        Pages { first: self.as_ptr(), end: self.end, shift: self.shift, accounts: Accounts::Own(self) }
    }

    /// Does `work` for each of the `jobs`, on the threads of the `crew`. No two may be given the same entries.
    pub fn fill<T: Send>(&mut self, crew: &Crew, jobs: &mut [T], work: impl Fn(&mut T, &mut Pages) + Sync) {
        let work: &(dyn Fn(&mut T, &mut Pages) + Sync) = &|job, pages| {
            work(job, pages);
            finish_writing();
        };
        if let [only] = jobs {
            return work(only, &mut self.pages());
        }
        let (region, end, shift) = (self.region.clone(), self.end, self.shift);
        let pool = Shared::new(self);
        crew.each(jobs, |job| {
            work(
                job,
                &mut Pages { accounts: Accounts::Shared(&pool), first: region.as_ptr().cast(), end, shift },
            )
        });
    }
}

impl Pages<'_, '_> {
    #[inline(always)]
    fn with_accounts<R>(&mut self, change: impl FnOnce(&mut Pool) -> R) -> R {
        match &mut self.accounts {
            Accounts::Own(pool) => change(pool),
            Accounts::Shared(pool) => change(&mut pool.lock()),
        }
    }

    /// See [`Pool::allocate`].
    #[inline(never)]
    pub fn allocate(&mut self, local_rank: usize, link: u32) -> Option<Extent> {
        self.with_accounts(|pool| pool.allocate(local_rank, link))
    }

    /// Frees entries that this job holds.
    pub fn release(&mut self, extents: impl IntoIterator<Item = Extent>) {
        self.with_accounts(|pool| extents.into_iter().for_each(|extent| pool.release(extent)));
    }

    #[inline(always)]
    pub fn page_entries(&self) -> u32 {
        1 << self.shift
    }

    /// The pool's first entry.
    #[inline(always)]
    pub fn as_ptr(&self) -> *mut Entry {
        self.first
    }

    /// Entries that this job holds.
    #[inline(always)]
    pub fn entries(&mut self, Extent { start, len }: Extent) -> &mut [Entry] {
        assert!(start as usize + len as usize <= self.end);
        // SAFETY: as in `Pool::entries`, and the pool is borrowed. No other job holds these.
        unsafe { std::slice::from_raw_parts_mut(self.first.add(start as usize), len as usize) }
    }

    /// Starts to fetch the first of some spans that this job holds.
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
        let fresh = start.is_multiple_of(1 << self.shift).then_some(start + (PAGES_AHEAD << self.shift));
        for first in fresh.into_iter().chain(Some(end).filter(|end| !end.is_multiple_of(1 << self.shift))) {
            for at in (0..written.len as usize * size_of::<Entry>()).step_by(64) {
                cpu::prefetch::<u8>(self.first.cast(), first * size_of::<Entry>() + at);
            }
        }
    }
}

/// Orders the stores that bypass the cache, which no fence of the language does. It ends every job, too.
pub(in crate::source) fn finish_writing() {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction.
    unsafe {
        std::arch::x86_64::_mm_sfence()
    };
}
