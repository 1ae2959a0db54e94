//! A way round a seed whose port another user has taken, for the ranks of rank 0's machine.
//!
//! A seed only passes cards on to rank 0. While rank 0 lacks a seed of its machine, it shows its own address
//! in the name of a local socket, and ranks that have waited for a while post there too. The name has a tag
//! of the key, the seeds and the address, so nobody can take it first or forge it, and no other job heeds it.

use super::socket::Socket;
use crate::key::Key;
use crate::threads;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

const PREFIX: &str = "coscatter-rank-0/";
/// Most joins are over by then.
const FIRST_LOOKUP: Duration = Duration::from_secs(2);
const LOOKUP_GAP: Duration = Duration::from_secs(5);

/// What the ranks that would meet at a seed have in common.
#[derive(Clone)]
pub(super) struct Meeting {
    key: Key,
    seeds: String,
}

impl Meeting {
    pub fn new(key: &Key, seeds: &[SocketAddr]) -> Meeting {
        Meeting { key: key.clone(), seeds: format!("{seeds:?}") }
    }

    fn name(&self, address: SocketAddr) -> String {
        let address = address.to_string();
        let tag = self.key.tag(&[b"rank 0", self.seeds.as_bytes(), b"/", address.as_bytes()]).to_hex();
        format!("{PREFIX}{address}/{}", &tag[..16])
    }

    /// Shows that rank 0 listens at `address`, for as long as the socket lives.
    pub fn show(&self, address: SocketAddr) -> Option<Socket> {
        Socket::named(&self.name(address)).ok()
    }

    /// There are several if a predecessor lives on, or somebody has copied its name.
    fn shown(&self) -> Vec<SocketAddr> {
        let Ok(table) = File::open("/proc/net/unix") else { return Vec::new() };
        let ours = |line: Vec<u8>| {
            let (_, name) = str::from_utf8(&line).ok()?.rsplit_once(" @")?;
            let address = name.strip_prefix(PREFIX)?.split_once('/')?.0.parse().ok()?;
            (name == self.name(address)).then_some(address)
        };
        let mut addresses = Vec::new();
        for address in BufReader::new(table).split(b'\n').map_while(Result::ok).filter_map(ours) {
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        addresses
    }
}

/// Looks for rank 0 on a thread of its own, since anybody can make the kernel's table long.
pub(super) struct Bypass {
    meeting: Meeting,
    found: Arc<Mutex<Vec<SocketAddr>>>,
    lookup: Option<JoinHandle<()>>,
    due: Instant,
}

impl Bypass {
    pub fn new(meeting: Meeting) -> Bypass {
        Bypass { meeting, found: Arc::default(), lookup: None, due: Instant::now() + FIRST_LOOKUP }
    }

    /// Where rank 0 was last seen. It looks again only while it is being asked.
    pub fn addresses(&mut self) -> Vec<SocketAddr> {
        if Instant::now() >= self.due && self.lookup.as_ref().is_none_or(JoinHandle::is_finished) {
            let (meeting, found) = (self.meeting.clone(), self.found.clone());
            let look_up = move || {
                let shown = meeting.shown();
                *found.lock().unwrap_or_else(PoisonError::into_inner) = shown;
            };
            self.lookup = threads::spawn("coscatter-seeds", look_up).ok();
            self.due = Instant::now() + LOOKUP_GAP;
        }
        self.found.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

#[test]
fn rank_0_is_found_only_with_its_key_and_its_seeds_and_not_by_a_forged_name() {
    let [seed, other_seed, address, forged] =
        [1, 2, 3, 4].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let meeting = Meeting::new(&Key::random(), &[seed]);
    let _shown = meeting.show(address).unwrap();
    let _forged =
        Socket::named(&meeting.name(address).replace(":3/", &format!(":{}/", forged.port()))).unwrap();
    assert_eq!(meeting.shown(), [address]);
    assert_eq!(Meeting::new(&meeting.key, &[other_seed]).shown(), []);
    assert_eq!(Meeting::new(&Key::random(), &[seed]).shown(), []);
}
