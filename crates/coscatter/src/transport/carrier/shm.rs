//! A link through shared memory: two rings of bytes in a nameless file, within a host.
//!
//! The socket of the handshake stays open. A byte on it wakes a sleeping peer, and its end says that the
//! peer has gone. While both sides are awake, frames pass without a system call.
//!
//! The peer can write anything into the file at any time. So each side keeps its own counts privately,
//! checks the other's at every use, and copies bytes out before anybody looks at them.

use super::Transport;
use crate::os::close_on_fork::CloseOnFork;
use crate::transport::pool::{sealed_bytes, sealed_file};
use crate::transport::socket::{Socket, if_ready};
use coscatter_channel::Payload;
use coscatter_os::cpu::prefetch;
use memmap2::{MmapOptions, MmapRaw};
use mio::Interest;
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

/// The file holds the counters, then the ring that the acceptor writes, then the dialler's.
const COUNTERS_BYTES: usize = 1024;
/// Two cache lines, since processors fetch them in pairs.
const COUNTER_SPACING: usize = 128;
const LARGEST_RING_BYTES: usize = 16 << 20;
/// The most that is copied before the peer is told, so that both sides can copy at once.
const STRIDE_BYTES: usize = 16 << 10;
const WANTS_BYTES: u64 = 1;
const WANTS_ROOM: u64 = 2;

/// Each side has these. Accesses are `SeqCst`, or fenced: one side stores a count and loads `Asleep`, the other
/// stores `Asleep` and loads the count, and at least one of them must see the other's store.
#[derive(Clone, Copy)]
enum Counter {
    Written,
    Read,
    /// What the side wants to be woken for.
    Asleep,
}

pub(in crate::transport) struct Rings {
    bell: Socket,
    map: MmapRaw,
    /// The size of each ring: a power of two.
    size: usize,
    /// 0 for the acceptor, 1 for the dialler.
    side: usize,
    written: u64,
    read: u64,
    peer_gone: bool,
}

impl Rings {
    /// A file for two rings of `ring_bytes`.
    pub fn new_file(ring_bytes: usize) -> io::Result<CloseOnFork> {
        sealed_file("coscatter-rings", COUNTERS_BYTES + 2 * ring_bytes)
    }

    /// One end of the rings in `file`, which need not stay open.
    pub fn new(bell: Socket, file: &OwnedFd, dialled: bool) -> io::Result<Rings> {
        let size = sealed_bytes(file)?.saturating_sub(COUNTERS_BYTES) / 2;
        if !size.is_power_of_two() || size > LARGEST_RING_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let map = MmapOptions::new().len(COUNTERS_BYTES + 2 * size).map_raw(file)?;
        // A forked child has no engine, and would only keep the memory from being freed.
        let _ = map.advise(memmap2::Advice::DontFork);
        // The first lap would take a page fault now and then, for hundreds of small rounds.
        let _ = map.advise(memmap2::Advice::PopulateWrite);
        Ok(Rings { bell, map, size, side: usize::from(dialled), written: 0, read: 0, peer_gone: false })
    }

    fn counter(&self, side: usize, counter: Counter) -> &AtomicU64 {
        let offset = (3 * side + counter as usize) * COUNTER_SPACING;
        // SAFETY: the offset is aligned and below `COUNTERS_BYTES`, the map lives as long as `self`, and
        // this process reaches these bytes only as atomics.
        unsafe { AtomicU64::from_ptr(self.map.as_mut_ptr().add(offset).cast()) }
    }

    fn mine(&self, counter: Counter) -> &AtomicU64 {
        self.counter(self.side, counter)
    }

    fn theirs(&self, counter: Counter) -> &AtomicU64 {
        self.counter(1 - self.side, counter)
    }

    fn unread_by_me(&self) -> u64 {
        self.theirs(Counter::Written).load(SeqCst).wrapping_sub(self.read)
    }

    fn unread_by_peer(&self) -> u64 {
        self.written.wrapping_sub(self.theirs(Counter::Read).load(SeqCst))
    }

    fn checked(&self, unread: u64) -> io::Result<usize> {
        if unread <= self.size as u64 { Ok(unread as usize) } else { Err(io::ErrorKind::InvalidData.into()) }
    }

    /// Where the byte at `position` of `writer`'s stream lies, and how many bytes of the ring start there.
    fn place(&self, writer: usize, position: u64) -> (*mut u8, usize) {
        let at = position as usize & (self.size - 1);
        (self.map.as_mut_ptr().wrapping_add(COUNTERS_BYTES + writer * self.size + at), self.size - at)
    }

    fn wake_peer_if(&self, wants: u64) {
        let asleep = self.theirs(Counter::Asleep);
        if asleep.load(SeqCst) & wants != 0 && asleep.swap(0, SeqCst) != 0 {
            // A full socket has rung enough, and a broken one is noticed by `notify`.
            let _ = self.bell.send(&[IoSlice::new(&[0])], &[]);
        }
    }
}

impl Transport for Rings {
    fn signal(&self) -> (BorrowedFd<'_>, Interest) {
        (self.bell.as_fd(), Interest::READABLE)
    }

    fn notify(&mut self, event: &mio::event::Event) {
        // One read takes all the chimes of an honest peer, but the end of the stream lies behind them.
        loop {
            match if_ready(self.bell.receive(&mut [0; 512])) {
                Ok(Some(_)) if event.is_read_closed() => {}
                Ok(_) => return,
                Err(_) => return self.peer_gone = true,
            }
        }
    }

    fn readable(&self) -> bool {
        self.peer_gone || self.unread_by_me() != 0
    }

    fn writable(&self) -> bool {
        self.unread_by_peer() != self.size as u64
    }

    fn read(&mut self, into: &mut Payload, limit: usize) -> io::Result<usize> {
        let unread = self.checked(self.unread_by_me())?;
        if unread == 0 && self.peer_gone {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let count = unread.min(limit).min(STRIDE_BYTES);
        let end = into.len() + count;
        while into.len() < end {
            let (from, in_a_row) = self.place(1 - self.side, self.read);
            let piece = in_a_row.min(end - into.len());
            let to = into.spare_capacity_mut()[..piece].as_mut_ptr();
            // SAFETY: `piece` bytes lie within the ring, and within the spare capacity, which they then fill.
            // A peer that writes meanwhile changes only which bytes we get.
            unsafe {
                std::ptr::copy_nonoverlapping(from, to.cast::<u8>(), piece);
                into.set_len(into.len() + piece);
            }
            self.read = self.read.wrapping_add(piece as u64);
        }
        self.mine(Counter::Read).store(self.read, SeqCst);
        // Let a writer sleep until there is room worth waking for.
        if unread - count <= self.size / 2 {
            self.wake_peer_if(WANTS_ROOM);
        }
        Ok(count)
    }

    fn write(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        let room = (self.size - self.checked(self.unread_by_peer())?).min(STRIDE_BYTES);
        let mut count = 0;
        for part in parts {
            let mut rest = &part[..part.len().min(room - count)];
            count += rest.len();
            while !rest.is_empty() {
                let (to, in_a_row) = self.place(self.side, self.written);
                let piece = in_a_row.min(rest.len());
                // SAFETY: `piece` bytes lie within `rest`, and within the ring, to which no reference exists.
                unsafe { std::ptr::copy_nonoverlapping(rest.as_ptr(), to, piece) };
                self.written = self.written.wrapping_add(piece as u64);
                rest = &rest[piece..];
            }
        }
        self.mine(Counter::Written).store(self.written, SeqCst);
        // On a crowded host the peer would take our core for each stride, so it sleeps until there is more to do.
        let is_all = count == parts.iter().map(|part| part.len()).sum::<usize>();
        if is_all || self.unread_by_peer() >= self.size as u64 / 2 {
            self.wake_peer_if(WANTS_BYTES);
        }
        Ok(count)
    }

    fn reads_are_dear(&self) -> bool {
        false
    }

    fn prefetch(&self, for_write: bool) {
        let (writer, position) =
            if for_write { (self.side, self.written) } else { (1 - self.side, self.read) };
        [0, 64].into_iter().for_each(|ahead| prefetch(self.place(writer, position).0, ahead));
        for counter in [
            self.counter(writer, Counter::Written),
            self.counter(1 - writer, Counter::Read),
            self.theirs(Counter::Asleep),
        ] {
            prefetch(counter, 0);
        }
    }

    fn prepare_to_sleep(&mut self, wants_room: bool) {
        self.mine(Counter::Asleep).store(WANTS_BYTES | if wants_room { WANTS_ROOM } else { 0 }, Relaxed);
    }

    fn wake_up(&mut self) {
        // If this shows late, the bell only rings for nothing.
        self.mine(Counter::Asleep).store(0, Relaxed);
    }

    fn finish(&mut self) {
        self.bell.finish();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coscatter_base::mix;
    use rustix::fs::{self, MemfdFlags};

    const SIZE: usize = 64;

    fn pair() -> (Rings, Rings) {
        let (file, (one, other)) = (Rings::new_file(SIZE).unwrap(), Socket::pair());
        (Rings::new(one, &file, false).unwrap(), Rings::new(other, &file, true).unwrap())
    }

    fn chimes(rings: &Rings) -> usize {
        if_ready(rings.bell.receive(&mut [0; 64])).unwrap().unwrap_or(0)
    }

    #[test]
    fn bytes_survive_the_wrap_of_the_ring_and_of_its_counts() {
        let (mut writer, mut reader) = pair();
        let start = u64::MAX - 1000;
        (writer.written, reader.read) = (start, start);
        reader.mine(Counter::Read).store(start, SeqCst);
        let sent: Vec<u8> = (0..20_000).map(|at| mix(at) as u8).collect();
        let (mut taken, mut got) = (0, Payload::from(Vec::with_capacity(sent.len() + 100)));
        for step in 0..5000 {
            let offered = &sent[taken..sent.len().min(taken + mix(step) as usize % 100)];
            let (front, back) = offered.split_at(offered.len() / 3);
            taken += writer.write(&[IoSlice::new(front), IoSlice::new(back)]).unwrap();
            assert!(taken - got.len() <= SIZE);
            reader.read(&mut got, mix(!step) as usize % 100).unwrap();
        }
        assert_eq!(got[..], sent);
    }

    #[test]
    fn impossible_counts_are_errors_and_possible_ones_stay_inside_the_ring() {
        for seed in 0..2000 {
            let (hostile, mut victim) = pair();
            let lie = if seed < 200 { u64::wrapping_sub(seed, 100) } else { mix(seed) >> (seed % 64) };
            hostile.mine(Counter::Written).store(lie, SeqCst);
            hostile.mine(Counter::Read).store(lie.wrapping_neg(), SeqCst);
            // The victim's own counters are in reach too.
            hostile.theirs(Counter::Written).store(mix(lie), SeqCst);
            hostile.theirs(Counter::Read).store(mix(lie), SeqCst);
            let possible = Some(lie as usize).filter(|_| lie <= SIZE as u64);
            assert_eq!(victim.read(&mut Vec::with_capacity(999).into(), 999).ok(), possible);
            assert_eq!(victim.write(&[IoSlice::new(&[1; 999])]).ok(), possible.map(|unread| SIZE - unread));
        }
    }

    #[test]
    fn a_file_that_could_shrink_or_has_an_odd_size_is_refused() {
        let unsealed = fs::memfd_create("test", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING).unwrap();
        fs::ftruncate(&unsealed, (COUNTERS_BYTES + 2 * SIZE) as u64).unwrap();
        let odd = [0, 100, 2 * LARGEST_RING_BYTES].map(|size| Rings::new_file(size).unwrap());
        for file in odd.iter().map(|file| &**file).chain([&unsealed]) {
            assert!(Rings::new(Socket::pair().0, file, true).is_err());
        }
        assert!(fs::ftruncate(Rings::new_file(SIZE).unwrap(), 0).is_err());
    }

    #[test]
    fn the_bell_rings_once_and_only_for_a_sleeper() {
        let (mut writer, mut reader) = pair();
        let write = |writer: &mut Rings| writer.write(&[IoSlice::new(&[0; 30])]).unwrap();
        write(&mut writer);
        assert_eq!(chimes(&reader), 0);
        reader.prepare_to_sleep(false);
        assert_eq!((write(&mut writer), write(&mut writer), chimes(&reader)), (30, 4, 1));

        writer.prepare_to_sleep(true);
        reader.read(&mut Vec::with_capacity(8).into(), 8).unwrap();
        assert_eq!(chimes(&writer), 0);
        reader.read(&mut Vec::with_capacity(24).into(), 24).unwrap();
        assert_eq!(chimes(&writer), 1);
    }
}
