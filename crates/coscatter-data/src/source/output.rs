//! Brings a gather's values from the order of their cells back into the order in which they were asked for.
//!
//! A tile's places lie all over the output, so in a large one each value would fetch a cache line. That is a scatter's problem, and has
//! its cure: the values are partitioned by tiles of the output, and each of those is filled in the cache. The places of a page ascend, so
//! unless the array has very many tiles, a page is partitioned already: its entries get their values where they lie, and its *runs* are listed.
//!
//! A unit of over 8 bytes does not fit an entry, and takes a good part of its line anyway. It is written directly.
//!
//! Invariant: any value may be written directly instead, so a lack of pages costs only time.

use super::pool::Pool;
use super::radix::{Buffer, PARTITION_BYTES, Radix};
use crate::combine::{Entry, Ranks};
use crate::flow::context::QUANTUM;
use crate::flow::message::Extent;
use crate::flow::units::{self, with_size};
use crate::plan::Tiling;
use coscatter_base::{JobConfig, Layout};
use coscatter_os::cpu::{at_full_speed, prefetch};

/// A place in such a tile of the output fits an entry's slot, and the tile the second-level cache. An output of a few is written directly.
const SHIFT: u32 = u16::BITS;
const FEWEST_TILES: usize = 4;
/// With fewer than one value for so many places, a cache line would take too few of them to repay the partitioning.
const SPARSEST: usize = 4;
/// Finding and fetching a shorter run costs more than moving its entries.
const SHORTEST_RUN: usize = 24;
/// How many entries ahead the output is fetched, where it is written directly, and how many short runs are passed over for the one to fetch.
const AHEAD: usize = 32;
const RUNS_AHEAD: usize = 2;
const BATCH: usize = 128;
/// So many entries are a cache line, or a little less.
const LINE: usize = 6;

#[derive(Default)]
pub(super) struct Output {
    /// Until it is closed. Then its buffers.
    radix: Option<Radix>,
    pub buffers: Vec<Buffer>,
    /// By tile of the output: entries with a place and a value. The last tile is filled first.
    runs: Vec<Vec<Extent>>,
    /// How many runs have been listed, and may be.
    listed: usize,
    most_listed: usize,
    /// The values that have been written from them. It paces the fetching of the next tile.
    written: usize,
}

/// The slots of a tile, and their values.
#[derive(Clone, Copy)]
struct Answer<'a, const BYTES: usize>(&'a Ranks, &'a [[u8; BYTES]]);

impl<const BYTES: usize> Answer<'_, BYTES> {
    /// Shared memory is never trusted with an index, not even our own.
    #[inline(always)]
    fn value(self, slot: u16) -> [u8; BYTES] {
        self.1.get(self.0.rank(slot)).map_or([0; BYTES], |&value| value)
    }

    #[inline(always)]
    fn word(self, slot: u16) -> u64 {
        let mut bytes = [0; 8];
        bytes[..BYTES].copy_from_slice(&self.value(slot));
        u64::from_ne_bytes(bytes)
    }
}

impl Output {
    /// For the last `entries` of an output of so many `values` of `size` bytes, when no pass needs pages or `buffers` any more.
    pub fn new(job_config: &JobConfig, buffers: Vec<Buffer>, [entries, values, size]: [usize; 3]) -> Output {
        let tiles = values.div_ceil(1 << SHIFT);
        let pays = (FEWEST_TILES..=job_config.partition_bytes() / PARTITION_BYTES).contains(&tiles)
            && SPARSEST * entries >= values
            && size <= size_of::<u64>();
        let Some(tiling) = Tiling::new(&Layout::blocks(values as u64, 1), SHIFT).filter(|_| pays) else {
            return Output { buffers, ..Output::default() };
        };
        let mut radix = Radix::new(buffers, &tiling, tiling.tiles_a_sweep(), true);
        radix.begin(&(0..tiling.sweeps()), |_| 0);
        // A gather has no thin traffic, so the lists take its room. They may be half empty.
        let most_listed = job_config.thin_bytes() / (2 * size_of::<Extent>());
        Output { radix: Some(radix), runs: vec![Vec::new(); tiles], most_listed, ..Output::default() }
    }

    /// Gives some entries their values from their tile's answer, and frees them once those are in the output. It fetches the `next`.
    pub fn put<const BYTES: usize>(
        &mut self,
        pool: &mut Pool,
        (extent, next): (Extent, *const Entry),
        (slots, values): (&Ranks, &[u8]),
        output: &mut [u8],
    ) {
        let answer = Answer::<BYTES>(slots, values.as_chunks().0);
        let (entries, last, mut rest) = (pool.entries(extent), output.len() / BYTES - 1, extent);
        let (count, reach) =
            (entries.len() as u64, entries[entries.len() - 1].word.wrapping_sub(entries[0].word));
        if let Some(radix) = self.radix.as_mut().filter(|_| reach >= SPARSEST as u64 * count) {
            if reach >> SHIFT < count / SHORTEST_RUN as u64 && self.listed < self.most_listed {
                return at_full_speed(
                    #[inline(always)]
                    move || self.list_runs((entries, next), extent, answer),
                );
            }
            rest = partition(radix, pool, (extent, last), answer);
        }
        write(pool.entries(rest), (slots, values), output, BYTES);
        pool.release(extent);
    }

    #[inline(always)]
    fn list_runs<const BYTES: usize>(
        &mut self,
        (entries, next): (&mut [Entry], *const Entry),
        mut extent: Extent,
        answer: Answer<BYTES>,
    ) {
        let (mut at, last) = (0, self.runs.len() - 1);
        while at < entries.len() {
            let (tile, first) = (entries[at].word >> SHIFT, at);
            while let Some(entry) = entries.get_mut(at).filter(|entry| entry.word >> SHIFT == tile) {
                prefetch(next, at);
                *entry = Entry { slot: entry.word as u16, word: answer.word(entry.slot) };
                at += 1;
            }
            self.runs[last.min(tile as usize)].push(extent.split_off((at - first) as u32));
            self.listed += 1;
        }
    }

    /// Writes one quantum of what has been partitioned, once all has been [`put`](Self::put).
    pub fn fill<const BYTES: usize>(&mut self, pool: &mut Pool, output: &mut [u8]) {
        let output = output.as_chunks_mut::<BYTES>().0;
        if let Some(radix) = self.radix.as_mut().filter(|_| self.written == 0 || self.runs.is_empty()) {
            // The buffers that find no page wait for those that have been written.
            let is_closed = radix.close(pool);
            self.runs.resize(output.len().div_ceil(1 << SHIFT), Vec::new());
            for span in radix.take(pool, 0) {
                self.runs[(span.position >> SHIFT) as usize].push(span.extent);
            }
            self.radix.take_if(|_| is_closed).into_iter().for_each(|radix| self.buffers = radix.buffers);
        }
        let (end, mut tiles) = (self.written + 2 * QUANTUM, self.runs.len());
        while self.written < end && tiles > 0 {
            let (runs, tile) = (&mut self.runs[tiles - 1], &mut output[(tiles - 1) << SHIFT..]);
            let Some(run) = runs.pop() else {
                tiles -= 1;
                continue;
            };
            let ahead = if run.len as usize >= 2 * BATCH { 0 } else { RUNS_AHEAD };
            let later = runs.iter().nth_back(ahead).map(|&it| pool.entries(it).as_ptr());
            let (next_tile, (lines, rest)) =
                (tile.as_ptr().wrapping_sub(1 << SHIFT), pool.entries(run).as_chunks::<LINE>());
            let mut write = |&Entry { slot, word }: &Entry| {
                tile.get_mut(usize::from(slot))
                    .into_iter()
                    .for_each(|value| value.copy_from_slice(&word.to_ne_bytes()[..BYTES]))
            };
            for (nth, line) in lines.iter().enumerate() {
                later.inspect(|&later| prefetch(later, LINE * nth));
                prefetch(next_tile, (self.written + LINE * nth) % (1 << SHIFT));
                line.iter().for_each(&mut write);
            }
            rest.iter().for_each(write);
            self.written += run.len as usize;
            pool.release(run);
        }
        self.runs.truncate(tiles);
    }

    pub fn is_whole(&self) -> bool {
        self.radix.is_none() && self.runs.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.listed * 2 * size_of::<Extent>()
    }
}

/// Writes some entries' units of `size` bytes straight to their places. Shared memory is never trusted with an index, not even our own.
pub(super) fn write(entries: &[Entry], (slots, values): (&Ranks, &[u8]), output: &mut [u8], size: usize) {
    at_full_speed(
        #[inline(always)]
        move || {
            with_size!(size => {
                let (start, last_place) = (output.as_ptr(), output.len() / size - 1);
                let Some(last_value) = (values.len() / size).checked_sub(1) else { return };
                let fetch = |entry: &Entry| {
                    let first = (entry.word as usize).wrapping_mul(size);
                    prefetch(start, first);
                    // An array is aligned to 16 bytes.
                    if 16 % size != 0 {
                        prefetch(start, first.wrapping_add(size - 1));
                    }
                };
                entries.iter().take(AHEAD).for_each(fetch);
                for (at, &Entry { slot, word }) in entries.iter().enumerate() {
                    entries.get(at + AHEAD).into_iter().for_each(fetch);
                    let value = units::nth(values, last_value.min(slots.rank(slot)), size);
                    units::nth_mut(output, last_place.min(word as usize), size).copy_from_slice(value);
                }
            })
        },
    )
}

/// Partitions some entries' values by their places, of which `last` is the greatest. Gives those for which there was no page.
fn partition<const BYTES: usize>(
    radix: &mut Radix,
    pool: &mut Pool,
    (mut extent, last): (Extent, usize),
    answer: Answer<BYTES>,
) -> Extent {
    at_full_speed(
        #[inline(always)]
        || {
            let (mut places, mut words, mut has_room) = ([0; BATCH], [0; BATCH], true);
            while extent.len > 0 && has_room {
                let count = BATCH.min(extent.len as usize);
                let entries = &pool.entries(extent)[..count];
                (0..count).step_by(LINE).for_each(|at| prefetch(entries.as_ptr(), at + 2 * BATCH));
                for ((place, value), entry) in places.iter_mut().zip(&mut words).zip(entries) {
                    (*place, *value) = (entry.word.min(last as u64), answer.word(entry.slot));
                }
                let taken = radix.put(&mut pool.pages(), &places[..count], &words[..count]);
                extent.split_off(taken as u32);
                has_room = taken == count;
            }
            extent
        },
    )
}

#[test]
fn every_value_reaches_its_place_whether_pages_have_runs_or_not_and_however_few_are_free() {
    use coscatter_os::Region;
    const PAGE: usize = 256;
    const PAGES: usize = 1031;
    let (durability, policy) = Default::default();
    let job_config = JobConfig { size: 1, budget_bytes: 16 << 20, durability, keep: 2, policy };
    let (values, table) = (PAGE * PAGES, Vec::from_iter((0..64).map(|slot| 1000 + slot as u32)));
    let mut slots = bytemuck::zeroed_box::<Ranks>();
    slots.bits[0] = u64::MAX;
    // A page's places are next to each other, a few apart, or all over the output. The first pages have one kind, and the rest another.
    for (strides, first_pages, free_pages) in [
        ([1, PAGES], 10, 9),
        ([PAGES, 51_750], 10, 0),
        ([51_750, PAGES], 10, 3),
        ([PAGES, 51_750], PAGES - 1, 0),
    ] {
        let bytes = (PAGES + free_pages) * PAGE * size_of::<Entry>();
        let region = std::sync::Arc::new(Region::anonymous(bytes).unwrap());
        let mut pool = Pool::new(
            (region, bytes, crate::source::pool::Part::Whole),
            (PAGE, values),
            (Default::default(), 1),
        );
        let (mut output, mut written) =
            (Output::new(&job_config, Vec::new(), [values, values, 4]), vec![0u32; values]);
        let (pages, mut expected) =
            (Vec::from_iter(std::iter::from_fn(|| pool.allocate(0, 0))), written.clone());
        pages.iter().skip(PAGES).for_each(|&page| pool.release(page));
        for (nth, &page) in pages.iter().take(PAGES).enumerate() {
            let stride = strides[usize::from(nth >= first_pages.min(pages.len() - 1))];
            for (at, entry) in pool.entries(page).iter_mut().enumerate() {
                let place = (nth + at * stride) % values;
                (*entry, expected[place]) =
                    (Entry { slot: place as u16 % 61, word: place as u64 }, table[place % (1 << SHIFT) % 61]);
            }
            output.put::<4>(
                &mut pool,
                (page, std::ptr::null()),
                (&slots, bytemuck::cast_slice(&table)),
                bytemuck::cast_slice_mut(&mut written),
            );
        }
        while !output.is_whole() {
            output.fill::<4>(&mut pool, bytemuck::cast_slice_mut(&mut written));
        }
        assert!(written == expected && pool.bytes() == 0, "{strides:?}");
    }
}
