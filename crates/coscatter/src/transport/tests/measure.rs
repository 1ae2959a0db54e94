//! The figures of journal/transport.md:
//! `cargo test --release -p coscatter --lib net::tests::measure -- --ignored --nocapture --test-threads 1`

use super::*;
use crate::transport::carrier::Stream;
use crate::transport::socket::Socket;

const REPEATS: usize = 5;

#[derive(Clone, Copy, Debug)]
enum Way {
    /// With the rings of the default budget on a host of this many ranks.
    Rings(u64),
    UnixSocket,
    Tcp,
}

fn pair(way: Way) -> Vec<Peer> {
    let mut peers = job(&BOTH_WAYS[usize::from(matches!(way, Way::Rings(_)))]);
    match way {
        Way::Rings(ranks) => {
            peers.iter_mut().for_each(|peer| peer.net.context.job_config.budget_bytes = (512 << 20) / ranks)
        }
        Way::UnixSocket => {
            for (rank, socket) in (0..).zip(<[Socket; 2]>::from(Socket::pair())) {
                let Net { links, context, .. } = &mut peers[rank as usize].net;
                let link = links.link(Rank(1 - rank));
                link.aim_at(Incarnation(10));
                link.open(context, Box::new(Stream::new(socket)), None, None).unwrap();
            }
        }
        Way::Tcp => {}
    }
    peers[0].send(1, frame(0, 0), ORDINARY);
    run(&mut peers, |peers| !peers[1].frames.is_empty());
    peers
}

/// Rank 0 keeps up to `window` frames unanswered, and rank 1 answers each with an empty one. Seconds a frame.
/// A rank sleeps once it has heard nothing for `spin`.
fn exchange(way: Way, length: usize, count: usize, window: usize, spin: Duration) -> f64 {
    let (peers, frames) = (pair(way), [frame(0, length), frame(0, 0)]);
    let start = Instant::now();
    std::thread::scope(|scope| {
        for ((rank, mut peer), (frame, lead)) in (0..).zip(peers).zip(frames.into_iter().zip([window, 0])) {
            scope.spawn(move || {
                let (mut sent, mut heard, mut events) = (0, 0, Vec::new());
                let mut last_heard = Instant::now();
                loop {
                    while sent < count.min(heard + lead) {
                        peer.send(1 - rank, frame.clone(), ORDINARY);
                        sent += 1;
                    }
                    if heard >= count {
                        return peer.net.drain(&peer.member_infos, PATIENCE);
                    }
                    let timeout = if last_heard.elapsed() < spin { Duration::ZERO } else { PATIENCE };
                    peer.net.turn(&peer.member_infos, timeout, &mut events);
                    if !events.is_empty() {
                        last_heard = Instant::now();
                    }
                    heard += events.drain(..).count();
                }
            });
        }
    });
    start.elapsed().as_secs_f64() / count as f64
}

pub(super) fn spread(mut measure: impl FnMut() -> f64) -> String {
    let mut runs: [f64; REPEATS] = std::array::from_fn(|_| measure());
    runs.sort_by(f64::total_cmp);
    format!("{:.1} ({:.1}-{:.1})", runs[REPEATS / 2], runs[0], runs[REPEATS - 1])
}

#[test]
#[ignore = "a measurement"]
fn transports() {
    println!("\n| way | spin | round trip, us | 4 KiB, GB/s | 32 KiB | 256 KiB |");
    for spin in [0, 50].map(Duration::from_micros) {
        for way in [Way::Rings(4), Way::Rings(32), Way::UnixSocket, Way::Tcp] {
            let trip = spread(|| 1e6 * exchange(way, 64, 5000, 1, spin));
            let rates = [4 << 10, 32 << 10, 256 << 10].map(|length| {
                let (count, window) = ((256 << 20) / length, (2 << 20) / length);
                spread(|| length as f64 / 1e9 / exchange(way, length, count, window, spin))
            });
            println!("| {way:?} | {spin:?} | {trip} | {} |", rates.join(" | "));
        }
    }
}

#[test]
#[ignore = "a measurement"]
fn an_idle_turn_with_many_links() {
    for links in [1, 8, 264, 1000] {
        let mut peer = job(&["a"]).remove(0);
        let keep_open = (1..=links).map(|rank| {
            let (near, far) = Socket::pair();
            peer.net
                .links
                .link(Rank(rank))
                .open(&peer.net.context, Box::new(Stream::new(near)), None, None)
                .unwrap();
            far
        });
        let _far_ends: Vec<_> = keep_open.collect();
        let micros = spread(|| {
            let start = Instant::now();
            (0..10_000).for_each(|_| peer.turn(Duration::ZERO));
            start.elapsed().as_secs_f64() * 100.0
        });
        println!("{links} links: {micros} us a turn");
    }
}

#[test]
#[ignore = "a measurement, which needs 12,000 descriptors"]
fn posts_of_2048_ranks_at_once() {
    let config = |rank| NetConfig {
        job_config: JobConfig { size: 6000, ..config(0, "").job_config },
        ..config(rank, "a")
    };
    let mut peers: Vec<_> = (0..=2048).map(|rank| Peer::new(config(rank), 1)).collect();
    let (address, start) = (peers[0].member_info.address, Instant::now());
    peers[1..].iter_mut().for_each(|peer| peer.net.post(address, noise(0, 100)));
    run(&mut peers, |peers| peers.iter().all(|peer| peer.net.posts.is_empty()));
    println!("{} posts arrived in {:?}", peers[0].posts.len(), start.elapsed());
}
