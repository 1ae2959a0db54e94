//! The library's memory by the kernel's count: what the process holds, less the benchmark's own buffers and
//! its views of its neighbours' pools, which count at their owners.

use super::resident::{HighWater, status};
use anyhow::{Context, Result};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

/// A buffer that is resident from the start and never grows, so that its size can be subtracted exactly.
pub fn resident_buffer<T: bytemuck::Pod>(len: u64) -> Result<Vec<T>> {
    let (mut buffer, len) = (Vec::new(), usize::try_from(len)?);
    buffer.try_reserve_exact(len).with_context(|| format!("cannot allocate a buffer of {len} values"))?;
    // Hidden from the optimiser, which would ask for zero pages and leave them untouched.
    buffer.resize(len, std::hint::black_box(T::zeroed()));
    Ok(buffer)
}

/// The most that the library held during one step.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Peak {
    /// Shared memory included: both ends of a ring count it, and the owner of a pool.
    pub resident_bytes: u64,
    pub shared_bytes: u64,
    /// The kernel keeps no peak for sockets, so this is the largest of some looks.
    pub socket_bytes: u64,
}

pub struct Meter {
    /// What is resident and not the library's.
    others_bytes: u64,
}

impl Meter {
    /// Call it before the world is joined.
    pub fn start() -> Meter {
        Meter { others_bytes: status("VmRSS:") << 10 }
    }

    pub fn excluding(self, bytes: usize) -> Meter {
        Meter { others_bytes: self.others_bytes + bytes as u64 }
    }

    pub fn during<T>(&self, work: impl FnOnce() -> T) -> (T, Peak) {
        let mut high_water = HighWater::reset();
        let (result, socket_bytes) = thread::scope(|scope| {
            let (working, done) = mpsc::channel::<()>();
            let high_water = &mut high_water;
            let watcher = scope.spawn(move || watch(&done, high_water));
            let result = work();
            drop(working);
            (result, watcher.join().unwrap_or(0))
        });
        let [all_bytes, shared_bytes] = high_water.finish();
        (
            result,
            Peak { resident_bytes: all_bytes.saturating_sub(self.others_bytes), shared_bytes, socket_bytes },
        )
    }
}

/// Keeps `high_water` up to date, and gives the most that the sockets were seen to hold.
fn watch(done: &mpsc::Receiver<()>, high_water: &mut HighWater) -> u64 {
    const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
    const LONGEST_PAUSE: Duration = Duration::from_millis(500);
    /// The meter is too high by what the views grow between two looks.
    const PAUSE_WHILE_GROWING: Duration = Duration::from_millis(2);
    let (mut peak, mut pause, mut next_count) = (0, PAUSE_WHILE_GROWING, Instant::now() + SHORTEST_PAUSE);
    while done.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
        let (began, is_growing) = (Instant::now(), high_water.look());
        // Looking may take a five-hundredth of a core, so as not to slow the step.
        let rest = || (began.elapsed() * 500).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        pause = if is_growing { PAUSE_WHILE_GROWING } else { rest().min(2 * pause) };
        if began >= next_count {
            peak = peak.max((0..status("FDSize:") as i32).map(socket_bytes).sum());
            next_count = began + rest();
        }
    }
    peak
}

/// What the kernel charges for the queues of `descriptor`, or 0 if that is no socket.
fn socket_bytes(descriptor: i32) -> u64 {
    let mut counts = [0u32; 9];
    let mut len = size_of_val(&counts) as libc::socklen_t;
    // SAFETY: the kernel writes at most `len` bytes to `counts`. The call changes nothing about the
    // descriptor, and fails harmlessly if it is closed or not a socket.
    unsafe {
        libc::getsockopt(
            descriptor,
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            counts.as_mut_ptr().cast(),
            &mut len,
        );
    }
    let count = |which: i32| u64::from(counts[which as usize]);
    // TCP counts what it has yet to send as queued, and a Unix socket as allocated.
    let sending = count(libc::SK_MEMINFO_WMEM_QUEUED).max(count(libc::SK_MEMINFO_WMEM_ALLOC));
    count(libc::SK_MEMINFO_RMEM_ALLOC) + sending
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    #[test]
    fn bytes_that_nobody_has_read_count_as_socket_memory() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (receiver, _) = listener.accept().unwrap();
        let ends = [sender.as_raw_fd(), receiver.as_raw_fd()];
        assert_eq!(ends.map(socket_bytes), [0, 0]);
        sender.write_all(&[1; 10_000]).unwrap();
        assert!(ends.map(socket_bytes).iter().sum::<u64>() >= 10_000);
    }
}
