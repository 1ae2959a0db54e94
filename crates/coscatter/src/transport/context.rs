//! What every part of the network side needs: who this rank is, the time, and the set of watched sockets.

use super::socket::USUAL_TIMEOUT;
use crate::bootstrap::key::Key;
use crate::os::close_on_fork::CloseOnFork;
use coscatter_base::codec::encode;
use coscatter_base::{HostName, Incarnation, JobConfig, MemberInfo, Rank};
use coscatter_channel::Buffers;
use coscatter_core::Node;
use mio::unix::SourceFd;
use mio::{Interest, Token};
use std::cell::Cell;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant};

const BETWEEN_WARNINGS: Duration = Duration::from_secs(10);
/// The kernel does not say when more descriptors may be passed, so we ask again this often.
const BETWEEN_PASSES: Duration = Duration::from_millis(20);

/// What the network asks of a [`Node`]. Tests answer from a table.
pub(crate) trait Directory {
    /// The newest member info known of `rank`.
    fn member_info(&self, rank: Rank) -> Option<&MemberInfo>;
    /// The number of ranks on this host, as far as it is known.
    fn ranks_on_host(&self) -> usize;
    /// Where payloads are put.
    fn buffers(&self) -> &Buffers;
    /// Where that incarnation is dialled first, if not at its own address.
    fn preferred_address(&self, _rank: Rank) -> Option<SocketAddr> {
        None
    }
    /// What an asker from outside is told, if so many links have fallen back to the seeds' network.
    fn overview(&self, fallbacks: u32) -> Vec<u8>;
}

impl Directory for Node {
    fn member_info(&self, rank: Rank) -> Option<&MemberInfo> {
        Node::member_info(self, rank)
    }

    fn ranks_on_host(&self) -> usize {
        Node::ranks_on_host(self)
    }

    fn buffers(&self) -> &Buffers {
        Node::buffers(self)
    }

    fn preferred_address(&self, rank: Rank) -> Option<SocketAddr> {
        Node::preferred_address(self, rank)
    }

    fn overview(&self, fallbacks: u32) -> Vec<u8> {
        let mut overview = Node::overview(self);
        overview.fallbacks = fallbacks;
        encode(&overview)
    }
}

/// One start of one rank.
pub(super) type Identity = (Rank, Incarnation);

/// Whom an event of the poll is for.
#[derive(Clone, Copy)]
pub(super) enum Source {
    Waker,
    Listener(usize),
    Visitor(usize),
    Link(usize),
    Post(usize),
}

impl Source {
    pub fn token(self) -> Token {
        Token(match self {
            Source::Waker => 0,
            Source::Listener(number) => number << 3 | 1,
            Source::Visitor(number) => number << 3 | 2,
            Source::Link(number) => number << 3 | 3,
            Source::Post(number) => number << 3 | 4,
        })
    }

    pub fn of(Token(bits): Token) -> Source {
        match bits & 7 {
            1 => Source::Listener(bits >> 3),
            2 => Source::Visitor(bits >> 3),
            3 => Source::Link(bits >> 3),
            4 => Source::Post(bits >> 3),
            _ => Source::Waker,
        }
    }
}

pub(super) struct Context {
    pub key: Key,
    pub rank: Rank,
    pub job_config: JobConfig,
    pub host: HostName,
    /// `COSCATTER_TIMEOUT`, which TCP's limits follow.
    pub timeout: Duration,
    /// What local links pass on. Without it, no other rank has this host name.
    pub pool_file: Option<CloseOnFork>,
    pub poll: mio::Poll,
    /// Read before and after each wait.
    pub now: Instant,
    /// A connection has failed for want of address space.
    pub is_out_of_room: Cell<bool>,
    /// No descriptors are passed before this.
    pub passes_at: Cell<Instant>,
    warned: Cell<Option<Instant>>,
}

impl Context {
    pub fn new(key: Key, rank: Rank, job_config: JobConfig, host: HostName, poll: mio::Poll) -> Context {
        Context {
            key,
            rank,
            job_config,
            host,
            timeout: USUAL_TIMEOUT,
            pool_file: None,
            poll,
            now: Instant::now(),
            is_out_of_room: Cell::new(false),
            passes_at: Cell::new(Instant::now()),
            warned: Cell::new(None),
        }
    }

    /// Asked anew each time, because a rank's incarnation can rise.
    pub fn me(&self, node: &dyn Directory) -> Identity {
        (
            self.rank,
            node.member_info(self.rank).map(|member_info| member_info.incarnation).unwrap_or_default(),
        )
    }

    /// Has the poll report changes of `socket`, whether or not it was watched before. Closing it ends that.
    pub fn watch(&self, socket: impl AsFd, source: Source, interest: Interest) -> io::Result<()> {
        let (registry, fd) = (self.poll.registry(), socket.as_fd().as_raw_fd());
        match registry.register(&mut SourceFd(&fd), source.token(), interest) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                registry.reregister(&mut SourceFd(&fd), source.token(), interest)
            }
            result => result,
        }
    }

    /// Runs `pass`, which sends descriptors. False if it must be tried again at `passes_at`.
    ///
    /// All processes of an ordinary user together may have only `ulimit -n` descriptors sent and not yet received. Many ranks
    /// that link at once reach that, and it passes as they read. To dial afresh instead would only make more work for all.
    pub fn try_passing(&self, pass: impl FnOnce() -> io::Result<()>) -> io::Result<bool> {
        if self.now < self.passes_at.get() {
            return Ok(false);
        }
        match pass() {
            Err(error) if error.raw_os_error() == Some(libc::ETOOMANYREFS) => {
                self.passes_at.set(self.now + BETWEEN_PASSES);
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }

    /// A handshake has waited in vain to pass its descriptors.
    pub fn warn_of_passing(&self) {
        self.warn(format_args!(
            "cannot link to a rank of this host: this user's processes have too many descriptors in flight; raise the limit (ulimit -n)"
        ));
    }

    /// Warns, but seldom: the cause usually comes back with every attempt.
    pub fn warn(&self, what: std::fmt::Arguments<'_>) {
        if self.warned.get().is_none_or(|last| self.now >= last + BETWEEN_WARNINGS) {
            self.warned.set(Some(self.now));
            tracing::warn!("{what}");
        }
    }

    /// Warns if `error` is a lack of descriptors or of address space, which no retry will cure.
    pub fn warn_if_exhausted(&self, error: &io::Error) {
        if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) {
            self.warn(format_args!("cannot make a connection: {error}; raise the limit (ulimit -n)"));
        } else if error.raw_os_error() == Some(libc::ENOMEM) {
            self.is_out_of_room.set(true);
            self.warn(format_args!("cannot make a connection: {error}; raise the limit (ulimit -v)"));
        }
    }
}
