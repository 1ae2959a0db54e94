//! Joining ranks that can already talk, as those of an MPI communicator can.
//!
//! A few allgathers replace the seeds and the key. In the first, the ranks show their addresses. Those on rank 0's
//! machine watch which network some probes take, and say so in the next. In the last, rank 0 names a seed there.
//! The first and the last also carry the `agreement` on a fresh secret.

mod addresses;
mod agreement;
mod connections;

use crate::bootstrap::config::{Config, Durability};
use crate::bootstrap::key::Key;
use crate::error::{Error, Result};
use crate::os::close_on_fork::CloseOnFork;
use addresses::Machine;
use agreement::{Agreement, Bits};
use coscatter_base::Fault;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType, sockopt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;

/// What each rank adds to an allgather: room for a [`Machine`], two flags and a public key, for an id, or for a complaint.
const SLOT_BYTES: usize = 512;

impl Config {
    /// For a process whose `MPI_COMM_WORLD` has one rank: fails if a launcher has started several.
    ///
    /// MPI makes each process a job of its own under a launcher that it does not know, and each would sum alone.
    pub fn for_mpi_singleton(self) -> Result<Config> {
        if (self.rank, self.size) == (0, 1) {
            return Ok(self);
        }
        let problem = "is needed, since a launcher has started several ranks, and MPI takes this one for the only one. \
                       Start the program with its own MPI's launcher, or join without a communicator. For a world of one, \
                       set COSCATTER_RANK=0 and COSCATTER_SIZE=1";
        Err(Error::bad_setting("COSCATTER_RANK", problem))
    }

    /// Collective: settles the seeds and the key among `size` ranks that can already talk, so that they
    /// can [`join`](crate::World::join) with neither configured.
    ///
    /// `allgather(mine, all)` must fill `all` with every rank's `mine`, in rank order, as `MPI_Allgather`
    /// does. It is called on this thread, and the job's key does not pass through it.
    ///
    /// `config` gives all settings but the rank, size, seeds and key. It is a `Result`, as from
    /// [`Config::partly_from_env`], so that an error on one rank fails the call on all and leaves none waiting.
    ///
    /// Unless the ranks have a [`store`](Config::store) when they join, the world is [bare](Durability::Bare), and
    /// rank 0 warns of that. If one rank asks for a stored world here, all need a store.
    pub fn introduce(
        config: Result<Config>,
        rank: usize,
        size: usize,
        allgather: impl FnMut(&[u8], &mut [u8]) -> io::Result<()>,
    ) -> Result<Config> {
        if rank >= size || size > coscatter_base::Layout::MAX_RANKS {
            return Err(Error::Usage(format!("cannot join as rank {rank} of {size}")));
        }
        let mut group = Group { size, allgather };
        let agreement = Agreement::new(rank);
        let here = config.as_ref().map_err(Error::clone).and_then(|config| {
            let public_key = agreement.as_ref().map_err(Error::clone)?.public_key();
            let chosen = [config.is_stored(), config.store.is_some()];
            Ok((Machine::here(config.interface.as_deref())?, chosen, public_key))
        });
        let (machines, chosen, public_keys): (Vec<Machine>, Vec<[bool; 2]>, Vec<Bits>) =
            group.share(here)?.into_iter().collect();
        let (mut config, agreement) = (config?, agreement?);
        if chosen.iter().any(|[is_stored, _]| *is_stored) {
            let first_that = |has_store| chosen.iter().position(|[_, it]| *it == has_store);
            if let Some((with, without)) = first_that(true).zip(first_that(false)) {
                let problem =
                    format!("is set on rank {with}, but not on rank {without}; all ranks need a store");
                return Err(Error::bad_setting("COSCATTER_STORE", problem));
            }
            if config.durability == Durability::Auto {
                config.durability = Durability::Stored;
            }
        }
        (config.is_introduced, config.unknown_place) = (true, None);

        (config.rank, config.size) = (rank, size);
        config.forget_launcher();
        group.settle_job(&mut config)?;
        let watches =
            (rank == 0 || machines[rank].shares_loopback(&machines[0])) && config.interface.is_none();
        let readings = group.probe(watches)?;
        let carriers = connections::carriers(&readings, |it| addresses::reaches_all(&machines, it));
        let carriers = group.share(carriers)?.concat();
        let reserved = (rank == 0).then(|| {
            let ip = match config.interface {
                None => addresses::seed(&machines, &carriers),
                Some(_) => addresses::fastest(&machines),
            };
            reserve(ip?, config.ports.clone())
        });
        let reserved = reserved.transpose();
        let invitation = reserved
            .as_ref()
            .map_err(Error::clone)
            .map(|reserved| (reserved.as_ref().map(|(_, seed)| *seed), agreement.difference(&public_keys)));
        let (seeds, differences): (Vec<_>, Vec<Bits>) = group.share(invitation)?.into_iter().unzip();
        let (seed, secret) =
            (seeds[0].ok_or_else(|| garbled(0))?, agreement.secret(&public_keys, &differences));

        (config.seeds, config.key) = (vec![seed], Some(Key::from_secret(&secret)));
        config.held_port = reserved?.map(|(socket, _)| Arc::new(socket));
        Ok(config)
    }

    /// Collective: gives what this rank has `started`, or an error on all ranks if any had one.
    #[doc(hidden)] // For Python.
    pub fn share_start<T>(
        started: Result<T>,
        size: usize,
        allgather: impl FnMut(&[u8], &mut [u8]) -> io::Result<()>,
    ) -> Result<T> {
        Group { size, allgather }.share(started.as_ref().map(drop).map_err(Error::clone)).and(started)
    }
}

struct Group<F> {
    size: usize,
    allgather: F,
}

impl<F: FnMut(&[u8], &mut [u8]) -> io::Result<()>> Group<F> {
    /// Gives all ranks the id that any was given, or else one that is new. A launcher need not pass variables to all machines.
    fn settle_job(&mut self, config: &mut Config) -> Result<()> {
        let launched = config.own_start().map(|it| it.job.id.clone()).filter(|_| config.job.is_empty());
        let is_launched = launched.is_some();
        let own = launched.unwrap_or_else(|| config.job.clone());
        let all = self.share(crate::new_job(None).map(|new| (own, new)))?;
        let given = BTreeSet::from_iter(all.iter().map(|(id, _)| id).filter(|id| !id.is_empty()));
        config.launch_id = given.is_empty().then(|| all[0].1.clone());
        match Vec::from_iter(given)[..] {
            [one, other, ..] => {
                let problem = format!("is `{one}` on some ranks and `{other}` on others; a job has one id");
                return Err(Error::bad_setting("COSCATTER_JOB", problem));
            }
            [id] if !is_launched && config.job.is_empty() => config.inherit_job(id),
            _ => {}
        }
        Ok(())
    }

    /// Makes the probing allgathers. A rank that `watches` gets its traffic before the first, and after each.
    fn probe(&mut self, watches: bool) -> Result<Vec<connections::Traffic>> {
        let mut readings = Vec::from_iter(watches.then(connections::Traffic::now));
        for bytes in connections::PROBE_BYTES {
            (self.allgather)(&vec![0; bytes], &mut vec![0; bytes * self.size])
                .map_err(|error| trouble(error.to_string()))?;
            readings.extend(watches.then(connections::Traffic::now));
        }
        Ok(readings)
    }

    /// Gives every rank's value, or an error on all ranks if any had one.
    fn share<T: Serialize + DeserializeOwned>(&mut self, mine: Result<T>) -> Result<Vec<T>> {
        let mut slot = [0; SLOT_BYTES];
        let said = mine.as_ref().map_err(|error| Fault::brief(&error.to_string()));
        // What overflows its slot reads as garbled, on every rank alike.
        if postcard::to_slice(&said, &mut slot).is_err() {
            slot.fill(u8::MAX);
        }
        let mut all = vec![0; SLOT_BYTES * self.size];
        (self.allgather)(&slot, &mut all).map_err(|error| trouble(error.to_string()))?;
        mine?;
        let heard = |(rank, slot)| match postcard::from_bytes::<Result<T, String>>(slot) {
            Ok(said) => said.map_err(|complaint| trouble(format!("rank {rank} cannot join: {complaint}"))),
            Err(_) => Err(garbled(rank)),
        };
        all.chunks(SLOT_BYTES).enumerate().map(heard).collect()
    }
}

/// Holds a free port for the seed, so that no other program or world takes it before a rank listens there.
fn reserve(ip: IpAddr, ports: Option<RangeInclusive<u16>>) -> Result<(CloseOnFork, SocketAddr)> {
    let hold = |port| {
        let family = if ip.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
        let socket =
            CloseOnFork::open(|| net::socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC, None))?;
        net::bind(&socket, &SocketAddr::new(ip, port))?;
        // Set only now: the bind above then shares with nobody, yet a listener may follow it.
        sockopt::set_socket_reuseaddr(&socket, true)?;
        let held = SocketAddr::try_from(net::getsockname(&socket)?)?;
        io::Result::Ok((socket, held))
    };
    let held = ports.unwrap_or(0..=0).find_map(|port| hold(port).ok());
    held.ok_or_else(|| trouble(format!("no port is free on {ip}; widen COSCATTER_PORTS")))
}

fn garbled(rank: usize) -> Error {
    trouble(format!("what rank {rank} sent makes no sense; do all ranks run the same version?"))
}

fn trouble(error: String) -> Error {
    Error::from_io("introducing the ranks to each other", error)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::sync::{Barrier, Mutex};

    #[test]
    fn ranks_agree_on_a_new_key_that_follows_from_no_run_of_bytes_that_they_sent() {
        let mut known = Vec::new();
        for size in [1, 2, 3, 7] {
            let (sent, barrier) = (Mutex::new(vec![0; 9 * size * SLOT_BYTES]), Barrier::new(size));
            let introduce = |rank: usize| {
                let mut start = 0;
                let allgather = |mine: &[u8], all: &mut [u8]| {
                    sent.lock().unwrap()[start + rank * mine.len()..][..mine.len()].copy_from_slice(mine);
                    barrier.wait();
                    all.copy_from_slice(&sent.lock().unwrap()[start..][..all.len()]);
                    start += all.len();
                    Ok(())
                };
                Config::introduce(Ok(Config::default()), rank, size, allgather)
                    .unwrap()
                    .key
                    .unwrap()
                    .to_bytes()
            };
            let keys: Vec<_> = std::thread::scope(|scope| {
                let ranks: Vec<_> = (0..size).map(|rank| scope.spawn(move || introduce(rank))).collect();
                ranks.into_iter().map(|rank| rank.join().unwrap()).collect()
            });
            assert!(keys.iter().all(|key| *key == keys[0]) && !known.contains(&keys[0]));
            let sent = sent.into_inner().unwrap();
            let reveals = |run: &[u8]| run == keys[0] || Key::from_secret(run).to_bytes() == keys[0];
            assert!(!sent.windows(32).chain(sent.windows(64)).any(reveals), "the secret was sent");
            known.push(keys[0]);
        }
    }

    proptest! {
        #[test]
        fn no_change_to_what_ranks_say_causes_a_panic(
            rank in 0..2_usize,
            changes in prop::collection::vec((0..2_usize, 0..96_usize, prop_oneof![0..3_u8, any::<u8>()]), 0..4),
        ) {
            let allgather = |mine: &[u8], all: &mut [u8]| {
                all.copy_from_slice(&mine.repeat(2));
                changes.iter().for_each(|&(slot, at, byte)| all[slot * SLOT_BYTES + at] = byte);
                Ok(())
            };
            let introduced = Config::introduce(Ok(Config::default()), rank, 2, allgather);
            prop_assert!(introduced.is_ok() || rank > 0 || !changes.is_empty());
        }
    }
}
