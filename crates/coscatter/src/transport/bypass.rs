//! A way round a seed whose port another user has taken, for the ranks of rank 0's machine.
//!
//! A seed only passes member infos on to rank 0. While rank 0 lacks a seed of its machine, it also listens at a local socket,
//! and ranks that have waited for a while post there too. Its name is a tag of the key, the seeds and the time, as in a one-time
//! password. Anybody can see it, and take it once rank 0 has died, but nobody can foresee that of the next second.
//!
//! Ranks work the name out, and search no table of the kernel's: another user can make those take minutes to read.

use super::socket::Socket;
use crate::bootstrap::key::Key;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::{Duration, SystemTime};

/// Stands for that socket among the addresses of posts. Nobody can listen at it.
pub(super) const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);
/// Most joins are over by then.
pub(super) const FIRST_POST: Duration = Duration::from_secs(2);
/// Rank 0 takes a new name a little less often than once a second.
const NAMES_TRIED: u64 = 3;

/// What the ranks that would meet at a seed have in common.
#[derive(Clone)]
pub(super) struct Meeting {
    key: Key,
    seeds: String,
}

/// By the wall clock, which is the only one that all namespaces of a machine share.
fn this_second() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

impl Meeting {
    pub fn new(key: &Key, seeds: &[SocketAddr]) -> Meeting {
        Meeting { key: key.clone(), seeds: format!("{seeds:?}") }
    }

    fn name(&self, second: u64) -> String {
        let tag = self.key.tag(&[b"rank 0", &second.to_le_bytes(), self.seeds.as_bytes()]).to_hex();
        format!("coscatter-rank-0/{}", &tag[..32])
    }

    /// Listens under this second's name.
    pub fn listen(&self) -> io::Result<Socket> {
        Socket::listen_at(&self.name(this_second()))
    }

    /// Connects to the newest name that this user listens under.
    pub fn connect(&self) -> io::Result<Socket> {
        let now = this_second();
        let connect = |age| Socket::connect_to(&self.name(now.saturating_sub(age)));
        (1..NAMES_TRIED).fold(connect(0), |newer, age| newer.or_else(|_| connect(age)))
    }
}

/// A listener under the name of each second of the next minute, so that a test need not be quick.
#[cfg(test)]
fn listen_for_a_minute(meeting: &Meeting) -> Vec<Socket> {
    let now = this_second();
    (now..now + 60).map(|second| Socket::listen_at(&meeting.name(second)).unwrap()).collect()
}

#[test]
fn rank_0_is_found_only_with_its_key_and_its_seeds() {
    let [seed, other_seed] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let meeting = Meeting::new(&Key::random(), &[seed]);
    let _listeners = listen_for_a_minute(&meeting);
    assert!(meeting.connect().is_ok());
    assert!(Meeting::new(&meeting.key, &[other_seed]).connect().is_err());
    assert!(Meeting::new(&Key::random(), &[seed]).connect().is_err());
}

#[test]
fn looking_for_rank_0_does_not_wait_for_a_library_that_is_being_loaded() {
    if super::tests::confined::confined("", "looking_for_rank_0_does_not_wait") {
        let meeting = Meeting::new(&Key::random(), &[]);
        let _listeners = listen_for_a_minute(&meeting);
        crate::os::threads::tests::while_a_library_loads(|| assert!(meeting.connect().is_ok()));
    }
}
