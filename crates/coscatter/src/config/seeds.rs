//! Follows seeds whose names come to stand for other addresses, as when a machine is replaced.
//!
//! A lookup can hang, so it has a thread of its own. One is made only while the rank is posting to the seeds.

use super::{Config, text};
use crate::threads;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// Thousands of ranks may be asking one name server.
const LOOKUP_GAP: Duration = Duration::from_secs(5);

pub(crate) struct MovedSeeds {
    names: String,
    /// The seeds that the node knows.
    known: Vec<SocketAddr>,
    /// What the last lookup gave beside those.
    moved: Arc<Mutex<Vec<SocketAddr>>>,
    lookup: Option<JoinHandle<()>>,
    due: Instant,
}

impl MovedSeeds {
    /// Gives nothing if no seed has a name.
    pub fn of(config: &Config) -> Option<MovedSeeds> {
        let (names, known) = config.seed_names.clone().filter(|(_, seeds)| *seeds == config.seeds)?;
        names.split(',').find(|seed| seed.trim().parse::<SocketAddr>().is_err())?;
        Some(MovedSeeds {
            names,
            known,
            moved: Arc::default(),
            lookup: None,
            due: Instant::now() + LOOKUP_GAP,
        })
    }

    /// Where else to send a post for `to`. What goes to one seed goes to all, so the first stands for them.
    pub fn beside(&mut self, to: SocketAddr) -> Vec<SocketAddr> {
        if self.known.first() != Some(&to) {
            return Vec::new();
        }
        if Instant::now() >= self.due && self.lookup.as_ref().is_none_or(JoinHandle::is_finished) {
            let (names, known, moved) = (self.names.clone(), self.known.clone(), self.moved.clone());
            let look_up = move || {
                if let Ok((mut found, _)) = text::addresses(&names) {
                    found.retain(|seed| !known.contains(seed));
                    *moved.lock().unwrap_or_else(PoisonError::into_inner) = found;
                }
            };
            (self.lookup, self.due) =
                (threads::spawn("coscatter-seeds", look_up).ok(), Instant::now() + LOOKUP_GAP);
        }
        self.moved.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_post_to_the_seeds_also_goes_where_their_names_now_lead() {
        let mut config = Config::default();
        config.set("COSCATTER_SEEDS", "127.0.0.1:8").unwrap();
        assert!(MovedSeeds::of(&config).is_none());
        config.set("COSCATTER_SEEDS", "localhost:7,127.0.0.1:8").unwrap();
        let (mut seeds, old) = (MovedSeeds::of(&config).unwrap(), "127.0.0.9:7".parse().unwrap());
        (seeds.known[0], seeds.due) = (old, Instant::now());
        seeds.beside(old);
        seeds.lookup.take().unwrap().join().unwrap();
        assert_eq!((seeds.beside(old), seeds.beside(config.seeds[1])), (vec![config.seeds[0]], vec![]));
    }
}
