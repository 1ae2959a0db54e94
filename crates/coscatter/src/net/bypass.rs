//! A way round a seed whose port another user has taken, for the ranks of rank 0's machine.
//!
//! A seed only passes cards on to rank 0. While rank 0 lacks a seed of its machine, it shows its own address
//! in the name of a local socket, and ranks that have waited for a while post there too. The name has a tag
//! of the key, the seeds and the address, so nobody can take it first or forge it, and no other job heeds it.

use super::socket::Socket;
use crate::key::Key;
use coscatter_core::model::standard_streams;
use std::fs::File;
use std::io::{BufRead, BufReader, Split};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const PREFIX: &str = "coscatter-rank-0/";
/// Most joins are over by then.
const FIRST_LOOKUP: Duration = Duration::from_secs(2);
const LOOKUP_GAP: Duration = Duration::from_secs(5);
/// Bounds what one post takes of the engine's time.
const LINES_AT_ONCE: usize = 16 << 10;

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

    /// The address in a line of the kernel's table of local sockets, if that is a name which rank 0 shows.
    fn address_in(&self, line: &[u8]) -> Option<SocketAddr> {
        let (_, name) = str::from_utf8(line).ok()?.rsplit_once(" @")?;
        let address = name.strip_prefix(PREFIX)?.split_once('/')?.0.parse().ok()?;
        (name == self.name(address)).then_some(address)
    }

    #[cfg(test)]
    fn shown(&self) -> Vec<SocketAddr> {
        let mut bypass = Bypass { due: Instant::now(), ..Bypass::new(self.clone()) };
        loop {
            let found = bypass.addresses();
            if bypass.table.is_none() {
                return found;
            }
        }
    }
}

/// Looks for rank 0 a piece of the kernel's table at a time, since anybody can make that long.
pub(super) struct Bypass {
    meeting: Meeting,
    /// There are several if a predecessor lives on, or somebody has copied its name.
    found: Vec<SocketAddr>,
    /// The rest of a reading that is under way, and what it has found so far.
    table: Option<Split<BufReader<File>>>,
    seen: Vec<SocketAddr>,
    due: Instant,
}

impl Bypass {
    pub fn new(meeting: Meeting) -> Bypass {
        Bypass {
            meeting,
            found: Vec::new(),
            table: None,
            seen: Vec::new(),
            due: Instant::now() + FIRST_LOOKUP,
        }
    }

    /// Where rank 0 was last seen. It looks on only while it is being asked.
    pub fn addresses(&mut self) -> Vec<SocketAddr> {
        if self.table.is_none() && Instant::now() >= self.due {
            let file = standard_streams::avoid(|| File::open("/proc/net/unix")).ok();
            self.table = file.map(|file| BufReader::new(file).split(b'\n'));
            self.due = Instant::now() + LOOKUP_GAP;
        }
        for _ in 0..LINES_AT_ONCE {
            let Some(table) = &mut self.table else { break };
            let Some(Ok(line)) = table.next() else {
                (self.table, self.found) = (None, std::mem::take(&mut self.seen));
                break;
            };
            let Some(address) = self.meeting.address_in(&line) else { continue };
            for list in [&mut self.seen, &mut self.found].into_iter().filter(|list| !list.contains(&address))
            {
                list.push(address);
            }
        }
        self.found.clone()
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

#[test]
fn looking_for_rank_0_does_not_wait_for_a_library_that_is_being_loaded() {
    if super::tests::confined::confined("", "looking_for_rank_0_does_not_wait") {
        let (meeting, address) = (Meeting::new(&Key::random(), &[]), SocketAddr::from(([127, 0, 0, 1], 3)));
        let _shown = meeting.show(address).unwrap();
        let mut bypass = Bypass { due: Instant::now(), ..Bypass::new(meeting) };
        crate::threads::tests::while_a_library_loads(|| while bypass.addresses() != [address] {});
    }
}
