//! Where a rank listens: at its own address, on a local socket beside it, and at the seeds it can get.

use super::bypass::{self, Meeting};
use super::context::{Context, Source};
use super::machine::{self, io_error};
use super::other_users;
use super::socket::{Limits, Socket, if_ready};
use crate::error::Error;
use crate::os::user;
use coscatter_base::networks::{Interface, Networks};
use mio::Interest;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

pub(super) const SEED_RETRY: Duration = Duration::from_secs(1);
/// The most connections of other users that one call turns away.
const REFUSALS_AT_ONCE: usize = 8;

struct Listener {
    socket: Socket,
    local: bool,
    /// Connections may be waiting.
    ready: bool,
}

#[derive(Default)]
pub(super) struct Listeners {
    all: Vec<Listener>,
    /// Who was served last, so that a flood at one listener leaves the others their turns.
    cursor: usize,
    seeds: Vec<SocketAddr>,
    /// The seeds of this machine that another process holds.
    wanted_seeds: Vec<SocketAddr>,
    retry_at: Option<Instant>,
    /// Where rank 0 listens while it wants a seed, and the number of that listener.
    meeting: Option<Meeting>,
    meeting_at: Option<usize>,
    /// From when on any other rank posts there.
    bypasses_from: Option<Instant>,
    /// Local connections are left waiting for now.
    pub defers_local: bool,
}

/// The seeds that were free when a rank began to open its store. Callers wait there until it can answer them.
#[derive(Default)]
pub(crate) struct HeldSeeds(BTreeMap<SocketAddr, Socket>);

impl HeldSeeds {
    /// Whoever listens next reports any error.
    pub fn take(interface: Option<&str>, seeds: &[SocketAddr]) -> HeldSeeds {
        let ip = (!seeds.is_empty()).then(|| machine::choose_address(interface, seeds).ok()).flatten();
        let seeds = ip.into_iter().flat_map(|ip| seed_addresses(ip, seeds));
        HeldSeeds(seeds.filter_map(|seed| Some((seed, Socket::listen(seed).ok()?))).collect())
    }
}

impl Listeners {
    /// Gives the listeners and the rank's own address.
    pub fn bind(
        context: &Context,
        ip: IpAddr,
        ports: Option<RangeInclusive<u16>>,
        (seeds, held): (&[SocketAddr], HeldSeeds),
    ) -> Result<(Listeners, SocketAddr), Error> {
        let failed = |error| listen_error(ip, &error);
        let own = listen_on(ip, ports.as_ref(), seeds)?;
        let address = own.address().map_err(failed)?;
        let mut listeners = Listeners::default();
        (listeners.seeds, listeners.wanted_seeds) = (seeds.to_vec(), seed_addresses(ip, seeds));
        listeners.add(context, own).map_err(failed)?;
        if let Err(error) = listeners.listen_locally(context, address) {
            context.warn(format_args!("no local socket ({error}), so this rank is a host of its own"));
        }
        if listeners.has_local() && context.rank.0 == 0 {
            listeners.meeting = Some(Meeting::new(&context.key, seeds));
        } else if listeners.has_local() {
            listeners.bypasses_from = Some(Instant::now() + bypass::FIRST_POST);
        }
        listeners.take_seeds_from(context, held);
        Ok((listeners, address))
    }

    /// Listens on the other `interfaces` too. The first is that of the rank's own `address`.
    pub fn add_networks(
        &mut self,
        context: &Context,
        address: SocketAddr,
        interfaces: &[Interface],
        ports: Option<&RangeInclusive<u16>>,
    ) -> Result<Networks, Error> {
        let mut networks = Networks::from_iter(interfaces.first().map(|&own| (own, address.port())));
        for &interface in interfaces.iter().skip(1) {
            let port = listen_on(interface.ip, ports, &self.seeds).and_then(|socket| {
                let port = socket.address().and_then(|it| self.add(context, socket).map(|()| it.port()));
                port.map_err(|error| listen_error(interface.ip, &error))
            });
            match port {
                Ok(port) => networks.push((interface, port)),
                Err(error) if interface.merit.is_listed => return Err(error),
                Err(error) => tracing::info!("leaving out a network: {error}"),
            }
        }
        Ok(if networks.len() > 1 { networks } else { Networks::new() })
    }

    /// Where else to send a post for `to`. What goes to one seed goes to all, so the first that is wanted stands for them.
    pub fn bypass(&self, to: SocketAddr) -> Option<SocketAddr> {
        let first_wanted = self.seeds.iter().find(|seed| self.wanted_seeds.contains(seed));
        let is_due = self.bypasses_from.is_some_and(|from| Instant::now() >= from);
        (is_due && first_wanted == Some(&to)).then_some(bypass::ADDRESS)
    }

    /// Listens for the ranks of this host, beside the rank's own `address`.
    fn listen_locally(&mut self, context: &Context, address: SocketAddr) -> io::Result<()> {
        if user::looks_like_everybody() {
            return Err(io::Error::other("in this namespace all other users look like this one"));
        }
        let mut listener =
            Listener { socket: Socket::listen_locally(&context.key, address)?, local: true, ready: true };
        // A security policy may allow listening and forbid connecting.
        let trial = Socket::connect_locally(&context.key, address).map(|_own| drop(listener.accept()));
        match trial.and_then(|()| {
            context.watch(&listener.socket, Source::Listener(self.all.len()), Interest::READABLE)
        }) {
            Ok(()) => self.all.push(Listener { ready: false, ..listener }),
            Err(error) => {
                listener.close();
                return Err(error);
            }
        }
        Ok(())
    }

    pub fn has_local(&self) -> bool {
        self.all.iter().any(|listener| listener.local)
    }

    fn add(&mut self, context: &Context, socket: Socket) -> io::Result<()> {
        socket.set_limits(Limits::of(context.timeout));
        context.watch(&socket, Source::Listener(self.all.len()), Interest::READABLE)?;
        self.all.push(Listener { socket, local: false, ready: false });
        Ok(())
    }

    /// When [`take_seeds`](Listeners::take_seeds) should next be called.
    pub fn retry_at(&self) -> Option<Instant> {
        self.retry_at
    }

    /// Binds the seed addresses that are free: at the start, and when their holder has died.
    pub fn take_seeds(&mut self, context: &Context) {
        self.take_seeds_from(context, HeldSeeds::default());
    }

    fn take_seeds_from(&mut self, context: &Context, mut held: HeldSeeds) {
        for seed in std::mem::take(&mut self.wanted_seeds) {
            let socket = held.0.remove(&seed).map_or_else(|| Socket::listen(seed), Ok);
            let Err(error) = socket.and_then(|socket| self.add(context, socket)) else {
                continue;
            };
            match error.kind() {
                ErrorKind::AddrNotAvailable => {} // It is another machine's.
                ErrorKind::AddrInUse => self.wanted_seeds.push(seed),
                _ => {
                    context.warn(format_args!("cannot listen at a seed of this machine: {error}"));
                    self.wanted_seeds.push(seed);
                }
            }
        }
        self.retry_at = (!self.wanted_seeds.is_empty()).then(|| context.now + SEED_RETRY);
        if !self.wanted_seeds.is_empty() {
            self.renew_meeting(context);
        }
    }

    /// Moves on to this second's name, if that can be had.
    fn renew_meeting(&mut self, context: &Context) {
        let Some(Ok(socket)) = self.meeting.as_ref().map(Meeting::listen) else { return };
        let listener = Listener { socket, local: true, ready: true };
        let number = self.meeting_at.unwrap_or(self.all.len());
        if context.watch(&listener.socket, Source::Listener(number), Interest::READABLE).is_err() {
            return listener.close();
        }
        match self.meeting_at.replace(number) {
            Some(_) => std::mem::replace(&mut self.all[number], listener).close(),
            None => self.all.push(listener),
        }
    }

    /// Takes these as seeds too.
    pub fn want_seeds(&mut self, context: &Context, seeds: &[SocketAddr]) {
        let new = Vec::from_iter(seeds.iter().filter(|it| !self.seeds.contains(it)));
        if !new.is_empty() {
            self.seeds.extend(new.clone());
            self.wanted_seeds.extend(new);
            self.take_seeds(context);
        }
    }

    pub fn want_no_more_seeds(&mut self) {
        (self.wanted_seeds, self.retry_at) = (Vec::new(), None);
    }

    /// Keeps the listeners at the rank's own address, which come first.
    pub fn give_up_seeds(&mut self) -> HeldSeeds {
        let own = self.all.len().min(1 + usize::from(self.has_local()));
        self.all.extract_if(own.., |listener| listener.local).for_each(Listener::close);
        self.meeting_at = None;
        HeldSeeds(
            self.all.drain(own..).filter_map(|it| Some((it.socket.address().ok()?, it.socket))).collect(),
        )
    }

    pub fn notify(&mut self, number: usize) {
        if let Some(listener) = self.all.get_mut(number) {
            listener.ready = true;
        }
    }

    pub fn any_ready(&self) -> bool {
        self.all.iter().any(|listener| listener.ready && !(listener.local && self.defers_local))
    }

    /// A waiting connection, and whether it is local.
    pub fn accept(&mut self) -> io::Result<Option<(Socket, bool)>> {
        for _ in 0..self.all.len() {
            self.cursor = (self.cursor + 1) % self.all.len();
            let listener = &mut self.all[self.cursor];
            if !(listener.local && self.defers_local)
                && let Some(socket) = listener.accept()?
            {
                return Ok(Some((socket, listener.local)));
            }
        }
        Ok(None)
    }
}

impl Drop for Listeners {
    fn drop(&mut self) {
        self.all.drain(..).for_each(Listener::close);
    }
}

impl Listener {
    /// A waiting connection, but no local one of another user. If it gives none and stays ready, there were many of those.
    fn accept(&mut self) -> io::Result<Option<Socket>> {
        let (mut refused, mut accepted) = (Vec::new(), Ok(None));
        self.ready &= !(self.local && other_users::is_clogged());
        while self.ready && refused.len() < REFUSALS_AT_ONCE && matches!(accepted, Ok(None)) {
            match if_ready(self.socket.accept()) {
                Ok(Some(socket)) if self.local && !socket.admit_own_user() => refused.push(socket),
                Ok(None) => self.ready = false,
                other => accepted = other,
            }
        }
        other_users::discard(refused);
        accepted
    }

    /// Closing a local listener closes the connections that wait at it, with whatever they have sent.
    fn close(self) {
        if !self.local {
            return;
        }
        self.socket.shut();
        let mut left = loop {
            match if_ready(self.socket.accept()) {
                Ok(Some(socket)) if socket.admit_own_user() => {}
                Ok(None) => return,
                other => break Vec::from_iter(other.ok().flatten()),
            }
        };
        left.push(self.socket);
        other_users::discard(left);
    }
}

/// A seed that is loopback here is this machine's name, which other machines resolve to its real address.
pub(super) fn seed_addresses(ip: IpAddr, seeds: &[SocketAddr]) -> Vec<SocketAddr> {
    let ours = seeds.iter().filter(|seed| seed.ip().is_loopback() && !ip.is_loopback());
    let mut all: Vec<_> = ours.map(|seed| SocketAddr::new(ip, seed.port())).chain(seeds.to_vec()).collect();
    all.sort();
    all.dedup();
    all
}

fn listen_error(ip: IpAddr, error: &io::Error) -> Error {
    match error.kind() {
        ErrorKind::AddrNotAvailable => {
            Error::bad_setting("COSCATTER_INTERFACE", format!("{ip} is not an address of this machine"))
        }
        _ => io_error(&format!("listening on {ip}"), error),
    }
}

fn listen_on(ip: IpAddr, ports: Option<&RangeInclusive<u16>>, seeds: &[SocketAddr]) -> Result<Socket, Error> {
    let (failed, is_seed) =
        (|error| listen_error(ip, &error), |port| seeds.iter().any(|it| it.port() == port));
    let Some(ports) = ports else { return listen_anywhere(ip, is_seed).map_err(failed) };
    listen_within(ip, ports, is_seed).map_err(failed)?.ok_or_else(|| {
        let (first, last) = (ports.start(), ports.end());
        let advice = "allow one for each rank of this machine, beside the seeds' ports";
        Error::bad_setting("COSCATTER_PORTS", format!("no port in {first}-{last} is free on {ip}; {advice}"))
    })
}

fn listen_anywhere(ip: IpAddr, is_seed: impl Fn(u16) -> bool) -> io::Result<Socket> {
    // Seed ports are held until the end, so that the kernel cannot offer one twice.
    let mut unwanted = Vec::new();
    loop {
        let socket = Socket::listen(SocketAddr::new(ip, 0))?;
        if !is_seed(socket.address()?.port()) {
            return Ok(socket);
        }
        unwanted.push(socket);
    }
}

fn listen_within(
    ip: IpAddr,
    ports: &RangeInclusive<u16>,
    is_seed: impl Fn(u16) -> bool,
) -> io::Result<Option<Socket>> {
    // Twice round, because two ranks that go for one port at the same instant can both be turned down.
    for port in ports.clone().chain(ports.clone()).filter(|&port| !is_seed(port)) {
        match Socket::listen(SocketAddr::new(ip, port)) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => {}
            result => return result.map(Some),
        }
    }
    Ok(None)
}
