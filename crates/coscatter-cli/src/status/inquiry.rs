//! Whom to ask. The rank that holds a job up may well be the one at the seed's address.

use anyhow::{Result, anyhow, ensure};
use coscatter::observe::{self, Overview};
use coscatter::{Key, Rank};
use std::net::SocketAddr;
use std::sync::mpsc::channel;
use std::thread;
use std::time::Duration;

const MOST_ASKED: usize = 16;
/// How long an address has to itself, before the next is tried as well.
const HEAD_START: Duration = Duration::from_millis(300);
/// More than the way up the tree and down again.
const MOST_HOPS: usize = 24;

/// The view of whichever rank answers first.
pub fn first_answer(addresses: &[SocketAddr], key: &Key, patience: Duration) -> Result<Overview> {
    ensure!(
        !addresses.is_empty(),
        "no rank on this machine has that key; give the address of a seed, or name a job with --job"
    );
    let (tell, answers) = channel();
    let mut errors = Vec::new();
    let mut note =
        |answer: coscatter::Result<Overview>| answer.map_err(|it| errors.push(it.to_string())).ok();
    for &address in addresses.iter().take(MOST_ASKED) {
        let (tell, key) = (tell.clone(), key.clone());
        thread::Builder::new().spawn(move || _ = tell.send(observe::ask(address, &key, patience)))?;
        if let Some(overview) = answers.recv_timeout(HEAD_START).ok().and_then(&mut note) {
            return Ok(overview);
        }
    }
    drop(tell);
    let overview = answers.into_iter().find_map(note);
    errors.truncate(3);
    overview.ok_or_else(|| anyhow!("no rank answers:\n  {}", errors.join("\n  ")))
}

/// The rank that holds up the founding of an epoch.
pub struct Holder {
    pub rank: Rank,
    pub host: Option<String>,
    /// If it does, it is waiting for its disk.
    pub answers: bool,
}

/// No news travels along the tree before the first epoch, so this walks the tree from outside.
pub fn founding_holder(start: &Overview, key: &Key, patience: Duration) -> Option<Holder> {
    let mut view = start.clone();
    for _ in 0..MOST_HOPS {
        let next = view.held_by?;
        let holder =
            |answers| Holder { rank: next.rank, host: view.host_names.get(&next.rank).cloned(), answers };
        if next.rank == view.rank {
            return Some(holder(true));
        }
        match observe::ask(next.address, key, patience) {
            Ok(further) => view = further,
            Err(_) => return Some(holder(false)),
        }
    }
    None
}
