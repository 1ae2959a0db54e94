//! What a byte of bulk costs, for journal/transport.md:
//! `cargo test --release -p coscatter --lib net::tests::bulk -- --ignored --nocapture`

use super::*;
use rustix::time::{ClockId, clock_gettime};
use std::hint::black_box;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

const RANKS: usize = 8;
const MESSAGES: usize = 2000;
const MESSAGES_A_TURN: usize = 2;
const POOL_BYTES: usize = 32 << 20;

/// One rank of an all-to-all. It copies messages out of a pool, and adds up and answers those that it gets.
/// Gives the bytes that it sent, and the nanoseconds of processor time in the turns that had work.
fn take_part(mut peer: Peer, window: usize, running: &AtomicUsize) -> [f64; 2] {
    let (me, pool, mut table) = (peer.member_info.rank.index(), vec![1_u8; POOL_BYTES], vec![0_u64; 1 << 16]);
    let mut unanswered = vec![std::collections::VecDeque::new(); RANKS];
    let (mut sent, mut answered, mut bytes, mut busy, mut events) = (0, 0, 0, 0, Vec::new());
    let clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap().as_nanos();
    while running.load(Relaxed) > 0 {
        let (began, mut worked) = (clock(), false);
        for _ in 0..MESSAGES_A_TURN.min(MESSAGES - sent).min(window + answered - sent) {
            let (to, length) =
                ((me + 1 + sent % (RANKS - 1)) % RANKS, 100_000 + mix(sent as u64) as usize % 156_000);
            let mut buffer = peer.member_infos.1.take(length);
            buffer.extend_from_slice(&pool[bytes % (POOL_BYTES - length)..][..length]);
            let payload = buffer.freeze();
            black_box(checksum(&payload));
            unanswered[to].push_back(payload.clone());
            peer.send(to as u32, Frame::new(header(0, length), payload), ORDINARY);
            (sent, bytes, worked) = (sent + 1, bytes + length, true);
        }
        peer.net.turn(&peer.member_infos, Duration::ZERO, &mut events);
        worked |= !events.is_empty();
        for event in events.drain(..) {
            let Event::Frame(from, Frame { payload, .. }) = event else { continue };
            if payload.is_empty() {
                unanswered[from.index()].pop_front();
                answered += 1;
                running.fetch_sub(usize::from(answered == MESSAGES), Relaxed);
                continue;
            }
            black_box(checksum(&payload));
            for (at, entry) in payload.as_chunks::<10>().0.iter().enumerate() {
                table[(at * 40_503) & 0xffff] += u64::from(entry[2]);
            }
            peer.send(from.0, frame(0, 0), URGENT);
        }
        if worked { busy += clock() - began } else { std::thread::yield_now() }
    }
    black_box(table);
    [bytes as f64, busy as f64]
}

#[test]
#[ignore = "a measurement"]
fn ten_bytes_from_a_pool_to_an_accumulator_over_tcp() {
    let budget_bytes = 256 << 20;
    for window in [7, 40] {
        let nanos = measure::spread(|| {
            let (mut peers, running) =
                (job(&["a", "b", "c", "d", "e", "f", "g", "h"]), &AtomicUsize::new(RANKS));
            peers.iter_mut().for_each(|peer| {
                peer.member_infos.1 = Buffers::new(&JobConfig { budget_bytes, ..JOB_CONFIG })
            });
            let totals: Vec<_> = std::thread::scope(|scope| {
                let ranks: Vec<_> = peers
                    .into_iter()
                    .map(|peer| scope.spawn(move || take_part(peer, window, running)))
                    .collect();
                ranks.into_iter().map(|rank| rank.join().unwrap()).collect()
            });
            let [bytes, nanos] = [0, 1].map(|at| totals.iter().map(|total| total[at]).sum::<f64>());
            10.0 * nanos / bytes
        });
        println!("{window} messages in flight: {nanos} ns");
    }
}
