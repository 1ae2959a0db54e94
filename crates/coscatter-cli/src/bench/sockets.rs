//! The memory of this process's sockets. The kernel keeps no peak for it, so it is sampled.

use crate::processes;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

static PEAK_BYTES: AtomicU64 = AtomicU64::new(0);
static NEXT_SAMPLE: Mutex<Option<Instant>> = Mutex::new(None);

/// The largest sample since the last call.
pub fn take_peak_bytes() -> u64 {
    PEAK_BYTES.swap(0, Relaxed)
}

/// Takes a sample, as often as a five-hundredth of a core allows. The allocator may call this, also from within it.
pub fn sample_if_due() {
    const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
    const LONGEST_PAUSE: Duration = Duration::from_millis(500);
    let (Ok(mut next), began) = (NEXT_SAMPLE.try_lock(), Instant::now()) else { return };
    if next.is_none_or(|next| began >= next) {
        PEAK_BYTES.fetch_max((0..processes::own_number("FDSize:") as i32).map(socket_bytes).sum(), Relaxed);
        *next = Some(began + (began.elapsed() * 500).clamp(SHORTEST_PAUSE, LONGEST_PAUSE));
    }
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
