//! Partitioning in two steps: by zone into *bundles*, and those by tile.
//!
//! A bundle is one write-combining buffer of writes that name their tile in a byte. It takes the room of a buffer of entries,
//! so pages, spans and records carry it as they would those.

use super::{BUFFER_ENTRIES, Buffer, Chain, Radix};
use crate::combine::Entry;
use crate::flow::message::{BUNDLE_WRITES, Bundle};
use crate::plan::{Lane, Zones};
use crate::source::pool::{Pages, Pool};
use bytemuck::Zeroable;
use coscatter_os::cpu::{Simd, with_simd};

/// So many writes are looked up at a time.
const KEYS: usize = 128;
const _: () = assert!(size_of::<Bundle>() == size_of::<Buffer>());

impl Radix {
    /// One whose partitions are known by their numbers, which its spans have for positions. Each has one of the `readers`.
    pub fn numbered(mut buffers: Vec<Buffer>, readers: impl Iterator<Item = usize>) -> Radix {
        let chains = Vec::from_iter(readers.map(|it| Chain { room: 0, tail: 0, reader: it as u32 }));
        buffers.reserve_exact(chains.len().saturating_sub(buffers.len()));
        buffers.resize(buffers.len().max(chains.len()), Buffer::zeroed());
        let partitions = chains.len().max(1) as u64;
        Radix {
            shift: 0,
            first_tile: 0,
            sweep_tiles: partitions,
            sweep_partitions: partitions,
            coarseness: 0,
            first_filled: 0,
            buffers,
            is_buffered: true,
            cursors: vec![0; chains.len()],
            chains,
            bypasses_cache: true,
        }
    }

    /// Takes writes into bundles of `most`, until the pool has no page for one. Says how many.
    #[inline(never)]
    pub fn bundle<L: Lane>(
        &mut self,
        pool: &mut Pages,
        (zones, most): (&Zones, usize),
        (positions, words): (&[L], &[u64]),
    ) -> usize {
        assert!((1..=BUNDLE_WRITES).contains(&most) && zones.all.len() == self.cursors.len());
        with_simd(
            #[inline(always)]
            move |simd| {
                let (cursors, buffers) = (self.cursors.as_mut_ptr(), self.buffers.as_mut_ptr());
                let (mut numbers, mut places) = ([0; KEYS], [0; KEYS]);
                for (done, positions) in (0..).step_by(KEYS).zip(positions.chunks(KEYS)) {
                    zones.locate(positions, [&mut numbers, &mut places]);
                    let writes = numbers.iter().zip(&places).zip(&words[done..][..positions.len()]);
                    for (at, ((&zone, &place), &word)) in writes.enumerate() {
                        let zone = zone as usize;
                        // SAFETY: each zone has a cursor and a buffer, which is sealed before it has more than `most` writes.
                        let nth = unsafe {
                            let cursor = cursors.add(zone);
                            let nth = cursor.replace(*cursor + 1) as usize % BUFFER_ENTRIES;
                            Bundle::write(buffers.add(zone).cast(), nth, place, word);
                            nth
                        };
                        if nth + 1 == most {
                            std::hint::cold_path();
                            if !self.seal(simd, pool, zone) {
                                self.cursors[zone] -= 1;
                                return done + at;
                            }
                        }
                    }
                }
                positions.len()
            },
        )
    }

    /// Empties a zone's buffer into its page, as one bundle. False if there is no page.
    #[inline(always)]
    fn seal(&mut self, simd: Simd, pool: &mut Pages, zone: usize) -> bool {
        let (cursor, count) = (self.cursors[zone], self.buffered(zone));
        bytemuck::cast_mut::<_, Bundle>(&mut self.buffers[zone]).count = count as u8;
        self.cursors[zone] = cursor - count + BUFFER_ENTRIES as u32;
        self.flush(simd, pool, zone) || (self.cursors[zone] = cursor, false).1
    }

    /// [`close`](Self::close) for bundles.
    pub fn seal_all(&mut self, pool: &mut Pool) -> bool {
        (0..self.cursors.len())
            .all(|zone| self.buffered(zone) == 0 || self.seal(Simd::Plain, &mut pool.pages(), zone))
    }

    /// Takes the writes of `bundles` into the `width` partitions from `first` on, until the pool has no page for one.
    ///
    /// It begins at bundle and write `next`, which it moves on. Says how many writes it took.
    #[inline(never)]
    pub fn unbundle(
        &mut self,
        pool: &mut Pages,
        [first, width]: [usize; 2],
        (bundles, next): (&[Bundle], &mut (usize, usize)),
    ) -> usize {
        assert!(width > 0 && first + width <= self.cursors.len());
        with_simd(
            #[inline(always)]
            move |simd| {
                let mut all = 0;
                while let Some(bundle) = bundles.get(next.0) {
                    let writes = bundle.writes(next.1);
                    let count = writes.len();
                    let entry = |(place, word): (u32, u64)| {
                        (first + (place as usize >> 16 & (width - 1)), Entry { slot: place as u16, word })
                    };
                    // SAFETY: those partitions have just been checked.
                    let taken = unsafe { self.scatter(simd, pool, writes.map(entry)) };
                    all += taken;
                    if taken < count {
                        next.1 += taken;
                        break;
                    }
                    *next = (next.0 + 1, 0);
                }
                all
            },
        )
    }
}
