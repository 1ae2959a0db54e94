//! Follows seeds whose names come to stand for other addresses or for none, as when a machine is replaced.
//!
//! A lookup can hang, so it has a thread of its own, which starts at the join. A lookup is made only while the rank is posting to the seeds.

use super::Config;
use crate::bootstrap::text;
use crate::error::Result;
use crate::os::signals::Monitor;
use crate::os::threads;
use std::ffi::OsString;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// Thousands of ranks may be asking one name server.
const LOOKUP_GAP: Duration = Duration::from_secs(5);

pub(super) const KNOWN: &str = "SEEDS_OF_COSCATTER_LAUNCHER";

/// The variable in which a launcher says where it knows the job to meet, and its value.
pub fn known_seeds_variable(seeds: &[SocketAddr]) -> (OsString, OsString) {
    (KNOWN.into(), Vec::from_iter(seeds.iter().map(SocketAddr::to_string)).join(",").into())
}

impl Config {
    /// Sets the seeds from their `names`. If none resolves, the `known` addresses stand in.
    pub(super) fn set_seeds_knowing(&mut self, names: &str, known: &str) -> Result<()> {
        let Err(error) = self.set("COSCATTER_SEEDS", names) else { return Ok(()) };
        let Ok((_, unresolved)) = text::look_up(names) else { return Err(error) };
        self.set("COSCATTER_SEEDS", known)?;
        (self.seed_names, self.unresolved_seeds) = (Some((names.into(), self.seeds.clone())), unresolved);
        Ok(())
    }

    /// The seeds but for any that stand in, and each written port at an address that no host has.
    pub(crate) fn given_seeds(&self) -> Vec<SocketAddr> {
        let Some(written) = self.written_seeds() else { return self.seeds.clone() };
        let names = self.seed_names.iter().flat_map(|it| it.0.split(',')).count();
        let resolved = self.seeds.iter().copied().filter(|_| self.unresolved_seeds.len() < names);
        let ports = written.iter().filter_map(|it| it.rsplit_once(':')?.1.parse::<u16>().ok());
        resolved.chain(ports.map(|port| (Ipv4Addr::UNSPECIFIED, port).into())).collect()
    }
}

/// What the engine shares with the thread.
#[derive(Default)]
struct Lookup {
    /// One is wanted, or under way.
    is_open: bool,
    has_ended: bool,
    /// What the last one gave.
    found: Vec<SocketAddr>,
}

pub(crate) struct MovedSeeds {
    /// The seeds that the node knows.
    known: Vec<SocketAddr>,
    lookup: Arc<Monitor<Lookup>>,
    thread: Option<JoinHandle<()>>,
    due: Instant,
}

impl MovedSeeds {
    /// Gives nothing if no seed has a name.
    pub fn of(config: &Config) -> Result<Option<MovedSeeds>> {
        let has_name = |names: &str| names.split(',').any(|seed| seed.trim().parse::<SocketAddr>().is_err());
        let named =
            config.seed_names.clone().filter(|(names, seeds)| *seeds == config.seeds && has_name(names));
        let Some((names, known)) = named else { return Ok(None) };
        let lookup = Arc::<Monitor<Lookup>>::default();
        let its = lookup.clone();
        let thread =
            crate::os::loader::spawn_and_await("coscatter-seeds", threads::STACK_BYTES, move || {
                look_up(&names, &its)
            })?;
        Ok(Some(MovedSeeds { known, lookup, thread: Some(thread), due: Instant::now() + LOOKUP_GAP }))
    }

    /// Where else to send a post for `to`. What goes to one seed goes to all, so the first stands for them.
    pub fn beside(&mut self, to: SocketAddr) -> Vec<SocketAddr> {
        if self.known.first() != Some(&to) {
            return Vec::new();
        }
        let mut lookup = self.lookup.lock();
        if Instant::now() >= self.due && !lookup.is_open {
            (lookup.is_open, self.due) = (true, Instant::now() + LOOKUP_GAP);
            self.lookup.notify_all();
        }
        lookup.found.iter().copied().filter(|seed| !self.known.contains(seed)).collect()
    }
}

impl Drop for MovedSeeds {
    fn drop(&mut self) {
        let mut lookup = self.lookup.lock();
        lookup.has_ended = true;
        // An idle thread is waited for, since the library may be unloaded next.
        let idle = self.thread.take().filter(|_| !lookup.is_open);
        drop(lookup);
        self.lookup.notify_all();
        let _ = idle.map(JoinHandle::join);
    }
}

fn look_up(names: &str, lookup: &Monitor<Lookup>) {
    while !lookup.wait(lookup.lock(), Duration::MAX, |it| it.is_open || it.has_ended).has_ended {
        let found = text::addresses(names);
        let mut lookup = lookup.lock();
        lookup.is_open = false;
        if let Ok((found, _)) = found {
            lookup.found = found;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_post_to_the_seeds_also_goes_where_their_names_now_lead() {
        let mut config = Config::default();
        config.set("COSCATTER_SEEDS", "127.0.0.1:8").unwrap();
        assert!(MovedSeeds::of(&config).unwrap().is_none());
        config.set("COSCATTER_SEEDS", "localhost:7,127.0.0.1:8").unwrap();
        let (mut seeds, old) = (MovedSeeds::of(&config).unwrap().unwrap(), "127.0.0.9:7".parse().unwrap());
        (seeds.known[0], seeds.due) = (old, Instant::now());
        seeds.beside(old);
        while seeds.lookup.lock().is_open {
            std::thread::sleep(Duration::from_millis(1));
        }
        assert_eq!((seeds.beside(old), seeds.beside(config.seeds[1])), (vec![config.seeds[0]], vec![]));
    }

    #[test]
    fn a_post_to_the_seeds_does_not_wait_for_a_library_that_is_being_loaded() {
        if crate::transport::tests::confined::confined("", "a_post_to_the_seeds_does_not_wait") {
            let mut config = Config::default();
            config.set("COSCATTER_SEEDS", "localhost:7").unwrap();
            let mut seeds = MovedSeeds::of(&config).unwrap().unwrap();
            seeds.due = Instant::now();
            threads::tests::while_a_library_loads(|| drop(seeds.beside(config.seeds[0])));
        }
    }
}
