//! The dialler's side of a connection, up to its proof.

use super::context::{Context, Source};
use super::handshake::{Failure, HANDSHAKE_TIMEOUT, Handshake, Message, Word};
use super::socket::{Limits, Socket, if_ready};
use mio::Interest;
use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

/// The longest wait for a preferred network. It leaves time for one repeat of a lost SYN.
const PREFERRED_TIMEOUT: Duration = Duration::from_millis(1250);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Connecting,
    Greeted,
    /// The proof is to be sent, which with a pool may have to wait until then.
    Challenged(Instant),
    Proven,
}

/// How a dial reaches its peer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reach {
    Tcp,
    /// By TCP, on another network than that of its own address.
    Preferred,
    /// By the local socket, over which the proof passes our pool.
    Local,
    /// By TCP within a host, only to learn whether the peer is gone. A link made so would bring no pools.
    Check,
}

pub(super) struct Dial {
    pub handshake: Handshake,
    pub to: SocketAddr,
    pub reach: Reach,
    hello: Message,
    stage: Stage,
    started: Instant,
    connect_timeout: Duration,
}

impl Dial {
    /// Takes over a socket that has begun to connect to `to`.
    pub fn new(
        context: &Context,
        source: Source,
        socket: Socket,
        (to, reach): (SocketAddr, Reach),
        hello: Message,
    ) -> io::Result<Dial> {
        context.watch(&socket, source, Interest::READABLE | Interest::WRITABLE)?;
        let limits = Limits::of(context.timeout);
        socket.set_limits(limits);
        let connect_timeout = if reach == Reach::Preferred {
            PREFERRED_TIMEOUT.min(context.timeout / 4)
        } else {
            limits.connect
        };
        Ok(Dial {
            connect_timeout,
            handshake: Handshake::new(socket),
            to,
            reach,
            hello,
            stage: Stage::Connecting,
            started: context.now,
        })
    }

    pub fn deadline(&self) -> Instant {
        self.started + if self.stage == Stage::Connecting { self.connect_timeout } else { HANDSHAKE_TIMEOUT }
    }

    pub fn is_connecting(&self) -> bool {
        self.stage == Stage::Connecting
    }

    /// When it can go on without any event of its socket.
    pub fn resumes_at(&self) -> Option<Instant> {
        if let Stage::Challenged(at) = self.stage { Some(at) } else { None }
    }

    /// Goes as far as it can. True once the acceptor has proved the key, and has been sent our proof.
    pub fn advance(&mut self, context: &Context) -> Result<bool, Failure> {
        let key = &context.key;
        if self.stage == Stage::Connecting && if_ready(self.handshake.say(key, &self.hello, &[]))?.is_some() {
            self.stage = Stage::Greeted;
        }
        if self.stage == Stage::Greeted
            && let Some(challenge) = self.handshake.hear(key, &[Word::Challenge])?
        {
            if self.hello.word == Word::Link && challenge.from != self.hello.to {
                return Err(Failure::SomebodyElse);
            }
            if self.reach == Reach::Check {
                context.warn(format_args!(
                    "rank {} is on this host, but its local socket is out of reach; if a sandbox keeps ranks \
                     apart, give each its own COSCATTER_HOST",
                    self.hello.to.0
                ));
                return Err(io::ErrorKind::PermissionDenied.into());
            }
            self.stage = Stage::Challenged(context.now);
        }
        if self.resumes_at().is_some() {
            let pool = context.pool_file.as_ref().filter(|_| self.reach == Reach::Local).map(AsFd::as_fd);
            let mut prove = || self.handshake.say(key, &Message::of(Word::Proof), pool.as_slice());
            let is_sent =
                if pool.is_some() { context.try_passing(prove)? } else { prove().map(|()| true)? };
            self.stage = if is_sent { Stage::Proven } else { Stage::Challenged(context.passes_at.get()) };
        }
        Ok(self.stage == Stage::Proven)
    }
}

/// Logs why a dial failed. True if nobody listens at `to`, or somebody else does.
pub(super) fn report(context: &Context, to: impl Display, failure: &Failure) -> bool {
    tracing::debug!("dialling {to} failed: {failure:?}");
    match failure {
        Failure::Broken(error) => {
            context.warn_if_exhausted(error);
            error.kind() == io::ErrorKind::ConnectionRefused
        }
        Failure::Foreign => {
            context.warn(format_args!(
                "the process at {to} has another key, or another version of coscatter; give all ranks the \
                 same COSCATTER_KEY, and each job its own seed ports"
            ));
            true
        }
        Failure::SomebodyElse => true,
    }
}
