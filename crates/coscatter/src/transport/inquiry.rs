//! Both ends of a question from outside the job: what is a rank doing, or is there a vacancy for a spare?
//!
//! The rank answers with one write that never waits, and hangs up. So an asker, however slow, costs
//! it nothing beyond a place at the acceptor.

use super::Net;
use super::handshake::{Failure, Handshake, Message, Word};
use super::listeners::SEED_RETRY;
use super::socket::{self, Socket, if_ready};
use crate::bootstrap::key::Key;
use crate::error::{Error, Result};
use coscatter_base::codec::{decode, encode};
use coscatter_control::{Offer, Reply};
use coscatter_core::node::Overview;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use serde::de::DeserializeOwned;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant};

/// An overview has under 8 KiB, which fits the buffer of a new socket.
const MAX_ANSWER_BYTES: usize = 64 << 10;
const BETWEEN_TRIES: Duration = Duration::from_millis(100);

/// Sends an overview to a proven asker. If it does not fit, the asker finds it cut short.
pub(super) fn answer(key: &Key, mut handshake: Handshake, overview: &[u8]) {
    let header = Message { bytes: overview.len() as u32, ..Message::of(Word::Answer) };
    if handshake.say(key, &header, &[]).is_ok() {
        let _ = handshake.send_body(key, overview, &mut 0);
    }
}

impl Net {
    /// Listens at those of these further seeds that are this machine's, as soon as they are free.
    pub fn want_seeds(&mut self, seeds: &[SocketAddr]) {
        self.acceptor.want_seeds(&self.context, seeds);
    }

    /// Gives each spare that has come the reply to its offer.
    pub fn answer_spares(&mut self, mut reply_to: impl FnMut(&Offer) -> Option<Reply>) {
        for (spare, offer) in self.spares.drain(..) {
            if let Some(reply) = decode(&offer).ok().and_then(|offer| reply_to(&offer)) {
                answer(&self.context.key, spare, &encode(&reply));
            }
        }
    }
}

/// Why an offer has had no reply.
pub(crate) enum Absence {
    /// The machine is there, and no rank of this job listens at that port.
    Refused,
    Silent,
}

/// Makes a spare's offer to whichever rank listens at `address`.
pub(crate) fn offer(
    address: SocketAddr,
    key: &Key,
    offer: &Offer,
    patience: Duration,
) -> Result<Reply, Absence> {
    converse(address, key, Some(&encode(offer)), patience).map_err(|failure| match failure {
        Failure::Broken(error) if error.kind() != ErrorKind::ConnectionRefused => Absence::Silent,
        _ => Absence::Refused,
    })
}

/// Asks whichever rank listens at `address`, its own or a seed's, for its view of the job.
///
/// A rank answers while its caller computes, while it joins and while its job is stuck.
/// A seed is vacant for up to a second when it passes to another rank, so an address that refuses is tried for two.
///
/// # Errors
/// [`Error::Io`] if nobody listens there, has this key, or answers within `patience`.
pub fn ask(address: SocketAddr, key: &Key, patience: Duration) -> Result<Overview> {
    let began = Instant::now();
    let answer = loop {
        let answer = converse(address, key, None, patience.saturating_sub(began.elapsed()));
        let is_vacant =
            matches!(&answer, Err(Failure::Broken(it)) if it.kind() == ErrorKind::ConnectionRefused);
        if !is_vacant || began.elapsed() + BETWEEN_TRIES > (patience / 2).min(2 * SEED_RETRY) {
            break answer;
        }
        std::thread::sleep(BETWEEN_TRIES);
    };
    answer.map_err(|failure| {
        let why = match failure {
            Failure::Broken(error) if error.kind() == ErrorKind::TimedOut => {
                format!("no answer in {patience:?}; that rank may be paused, or its host down")
            }
            Failure::Broken(error) => error.to_string(),
            Failure::Foreign | Failure::SomebodyElse => "it has another key, or another version".into(),
        };
        Error::from_io(format_args!("asking {address}"), why)
    })
}

fn converse<T: DeserializeOwned>(
    address: SocketAddr,
    key: &Key,
    offer: Option<&[u8]>,
    patience: Duration,
) -> Result<T, Failure> {
    let mut line = Handshake::new(Socket::connect(address)?);
    let mut waiter = Waiter { poll: Poll::new()?, began: Instant::now(), patience };
    let (fd, interest) = (line.socket.as_fd().as_raw_fd(), Interest::READABLE | Interest::WRITABLE);
    waiter.poll.registry().register(&mut SourceFd(&fd), Token(0), interest)?;

    let hello = offer
        .map_or(Message::of(Word::Ask), |it| Message { bytes: it.len() as u32, ..Message::of(Word::Offer) });
    waiter.until(|| Ok(if_ready(line.say(key, &hello, &[]))?))?;
    waiter.until(|| line.hear(key, &[Word::Challenge]))?;
    line.say(key, &Message::of(Word::Proof), &[])?;
    if let Some(offer) = offer {
        let mut sent = 0;
        waiter.until(|| Ok(line.send_body(key, offer, &mut sent)?.then_some(())))?;
    }
    let header = waiter.until(|| line.hear(key, &[Word::Answer]))?;
    let length = (header.bytes as usize).min(MAX_ANSWER_BYTES);
    let mut bytes = Vec::new();
    waiter.until(|| Ok(line.hear_body(key, length, &mut bytes)?.then_some(())))?;
    decode(&bytes).map_err(|_| Failure::Foreign)
}

struct Waiter {
    poll: Poll,
    began: Instant,
    patience: Duration,
}

impl Waiter {
    /// Tries `step` whenever the socket has changed, until it gives something.
    fn until<T>(&mut self, mut step: impl FnMut() -> Result<Option<T>, Failure>) -> Result<T, Failure> {
        loop {
            if let Some(done) = step()? {
                return Ok(done);
            }
            let left = self.patience.checked_sub(self.began.elapsed()).ok_or(ErrorKind::TimedOut)?;
            // Only a signal makes this fail.
            let _ = self.poll.poll(&mut Events::with_capacity(1), Some(left));
        }
    }
}

/// The addresses of the ranks on this machine that have `key`, paused ones included.
pub fn ranks_here(key: &Key) -> Vec<SocketAddr> {
    ranks_with_sockets(key, |_| true)
}

/// The same, of those whose local socket has an inode that `is_wanted`.
pub(crate) fn ranks_with_sockets(key: &Key, is_wanted: impl Fn(&str) -> bool) -> Vec<SocketAddr> {
    // The names of other programs' sockets need not be UTF-8.
    let table = std::fs::read("/proc/net/unix").unwrap_or_default();
    let ours = |line: &str| {
        let (columns, name) = line.rsplit_once(" @")?;
        columns.rsplit(' ').next().filter(|inode| is_wanted(inode))?;
        let (ip, port) = name.split('/').nth(1)?.rsplit_once(':')?;
        let address = SocketAddr::new(ip.parse().ok()?, port.parse().ok()?);
        (name == socket::local_name(key, address)).then_some(address)
    };
    let mut addresses: Vec<SocketAddr> = String::from_utf8_lossy(&table).lines().filter_map(ours).collect();
    addresses.sort();
    addresses.dedup();
    addresses
}
