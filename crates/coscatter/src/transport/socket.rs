//! The system calls on sockets. None blocks or raises SIGPIPE, and no descriptor survives a `fork` or an `exec`.

use crate::bootstrap::key::Key;
use crate::os::close_on_fork::CloseOnFork;
use coscatter_os::standard_streams;
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType, sockopt,
};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

const FLAGS: SocketFlags = SocketFlags::NONBLOCK.union(SocketFlags::CLOEXEC);
/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 1 << 16;
/// The default of `COSCATTER_TIMEOUT`. With a shorter one, TCP's limits would leave no time for a single repeat.
pub(super) const USUAL_TIMEOUT: Duration = Duration::from_secs(10);
/// What a socket may hold unsent. The rest waits in its link's queue, where control overtakes it.
const UNSENT_BYTES: libc::c_int = 256 << 10;
/// What a new connection can take in. The kernel's usual 64 KiB are a single long packet, and TCP would then send halves.
/// If its scale of 1,024 is lost, a wider window would no longer count as [tiny](Socket::has_tiny_window).
const FIRST_WINDOW_BYTES: usize = 500_000;
/// TCP's default segment. Even the least receive buffer offers a new connection more.
const LEAST_WINDOW_BYTES: u32 = 536;
/// Since Linux 6.15. `libc` lacks the name.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// How often a dial that waits for an answer asks the other kernel whether it still knows the connection.
const KEEPALIVE_SECONDS: libc::c_int = 1;
/// How long the kernel keeps a connection to itself while it has sent nothing.
const DEFER_SECONDS: libc::c_int = 3;
/// Since Linux 6.16: whether files can be sent to a local socket. `libc` lacks the name.
const SO_PASSRIGHTS: libc::c_int = 83;
/// The most files that one message passes: a pool and rings.
const MOST_FILES: usize = 2;

/// How long TCP waits, in a job with some timeout.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// Between two repeats. TCP takes a cut for a long round trip, and would then wait as long to repeat a loss.
    /// Before Linux 6.15 it has no such limit.
    pause: Duration,
    /// For a connection to be made.
    pub connect: Duration,
    /// For an acknowledgement. TCP doubles its pause after each loss, so it would notice late that a cut has healed.
    /// It also ends a connection whose window stays closed so long, as a paused rank's does. The channel then resumes.
    pub unacknowledged: Duration,
}

impl Limits {
    pub fn of(timeout: Duration) -> Limits {
        // The kernel allows no pause of over two minutes.
        let timeout = timeout.clamp(USUAL_TIMEOUT, 120 * USUAL_TIMEOUT);
        Limits { pause: timeout / 10, connect: timeout / 5, unacknowledged: timeout / 2 }
    }
}

/// A stream socket, TCP or local.
pub(super) struct Socket(CloseOnFork);

impl Socket {
    fn new(family: AddressFamily) -> io::Result<Socket> {
        Ok(Socket(CloseOnFork::open(|| net::socket_with(family, SocketType::STREAM, FLAGS, None))?))
    }

    /// Accepted sockets inherit these options from their listener.
    fn tcp(address: SocketAddr) -> io::Result<Socket> {
        let socket = Socket::new(if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 })?;
        sockopt::set_tcp_nodelay(&socket, true)?;
        socket.wish(libc::TCP_NOTSENT_LOWAT, UNSENT_BYTES);
        socket.avoid_bbr();
        socket.widen_first_window();
        Ok(socket)
    }

    /// `SO_RCVBUF` would end the buffer's growth, and usually allows only 208 KiB. But the kernel makes room for what is awaited.
    fn widen_first_window(&self) {
        self.await_bytes(FIRST_WINDOW_BYTES);
        self.await_bytes(1);
        // It has also taken that as the widest window there will ever be.
        self.wish(libc::TCP_WINDOW_CLAMP, 0);
    }

    /// The poll reports the socket only once it holds so many bytes, has little room left, or has ended.
    pub fn await_bytes(&self, bytes: usize) {
        let bytes = bytes.try_into().unwrap_or(libc::c_int::MAX);
        if let Err(error) = self.set_option(libc::SOL_SOCKET, libc::SO_RCVLOWAT, bytes) {
            tracing::info!("doing without SO_RCVLOWAT = {bytes}: {error}");
        }
    }

    /// Zero if the kernel does not say.
    pub fn receive_buffer_bytes(&self) -> usize {
        sockopt::socket_recv_buffer_size(self).unwrap_or(0)
    }

    /// The most that one of TCP's packets holds, if the kernel says.
    pub fn packet_bytes(&self) -> Option<usize> {
        Some(crate::os::tcp::info(self.as_fd()).tcpi_advmss as usize).filter(|&bytes| bytes > 0)
    }

    /// Some sandboxes lack these options, and they only save time. A local socket has no use for them.
    pub fn set_limits(&self, limits: Limits) {
        self.wish(libc::TCP_USER_TIMEOUT, limits.unacknowledged.as_millis() as libc::c_int);
        self.wish(TCP_RTO_MAX_MS, limits.pause.as_millis() as libc::c_int);
    }

    /// BBR paces a connection by its last rates, which in an all-to-all say nothing of its next burst. So
    /// the last bytes of a round can crawl over an idle link. Any other choice of the machine's is kept.
    fn avoid_bbr(&self) {
        if sockopt::tcp_congestion(self).is_ok_and(|name| name.starts_with("bbr")) {
            // Only Reno is always allowed.
            let _ = sockopt::set_tcp_congestion(self, "cubic")
                .or_else(|_| sockopt::set_tcp_congestion(self, "reno"));
        }
    }

    /// Sets a TCP option that we can do without.
    fn wish(&self, option: libc::c_int, value: libc::c_int) {
        if let Err(error) = self.set_option(libc::IPPROTO_TCP, option, value) {
            tracing::info!("doing without TCP's option {option} = {value}: {error}");
        }
    }

    /// It is no error if this kernel or this kind of socket has no such option, or a sandbox forbids it.
    fn set_option(&self, level: libc::c_int, option: libc::c_int, value: libc::c_int) -> io::Result<()> {
        let (fd, size) = (self.0.as_raw_fd(), size_of::<libc::c_int>() as libc::socklen_t);
        // SAFETY: the descriptor is open, and the pointer is to a live `c_int` of `size` bytes.
        let status = unsafe { libc::setsockopt(fd, level, option, (&raw const value).cast(), size) };
        match (status != 0).then(io::Error::last_os_error) {
            Some(error)
                if !matches!(
                    error.raw_os_error(),
                    Some(libc::ENOPROTOOPT | libc::EOPNOTSUPP | libc::EPERM)
                ) =>
            {
                Err(error)
            }
            _ => Ok(()),
        }
    }

    pub fn listen(address: SocketAddr) -> io::Result<Socket> {
        let socket = Socket::tcp(address)?;
        sockopt::set_socket_reuseaddr(&socket, address.port() != 0)?;
        net::bind(&socket, &address)?;
        // With this an honest peer arrives with its hello, and is never mistaken for an idle stranger.
        socket.wish(libc::TCP_DEFER_ACCEPT, DEFER_SECONDS);
        net::listen(&socket, BACKLOG)?;
        Ok(socket)
    }

    /// Starts to connect. Until that has ended, `send` would block; if it failed, `send` says why.
    pub fn connect(to: SocketAddr) -> io::Result<Socket> {
        let socket = Socket::tcp(to)?;
        // The kernel may give this socket a seed's port. This lets a rank bind that port all the same.
        sockopt::set_socket_reuseaddr(&socket, true)?;
        // A dial that waits has nothing to repeat. If its other end gave up during a cut, only this shows it.
        socket.wish(libc::TCP_KEEPIDLE, KEEPALIVE_SECONDS);
        socket.wish(libc::TCP_KEEPINTVL, KEEPALIVE_SECONDS);
        let _ = sockopt::set_socket_keepalive(&socket, true);
        match net::connect(&socket, &to) {
            Ok(()) | Err(rustix::io::Errno::INPROGRESS) => {}
            Err(error) => return Err(error.into()),
        }
        // It may even be given the very port that it dials, if nobody listens there, and answer itself.
        if socket.address()? == to {
            socket.reset();
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        Ok(socket)
    }

    /// The dial has become a link, which the core probes when it must. Idle, it sends nothing.
    pub fn stop_keepalives(&self) {
        let _ = sockopt::set_socket_keepalive(self, false);
    }

    /// A local socket that takes no files yet, where the kernel can see to that. Those that it accepts inherit this.
    pub fn local() -> io::Result<Socket> {
        let socket = Socket::new(AddressFamily::UNIX)?;
        socket.set_option(libc::SOL_SOCKET, SO_PASSRIGHTS, 0)?;
        Ok(socket)
    }

    /// Whether the other end of a local connection is this user's or root's. Only then may it be read, or pass files.
    pub fn admit_own_user(&self) -> bool {
        // Not by rustix, which has no value for the process id 0 of a peer in another namespace.
        let mut peer = libc::ucred { pid: 0, uid: libc::uid_t::MAX, gid: 0 };
        let (fd, mut size) = (self.0.as_raw_fd(), size_of_val(&peer) as libc::socklen_t);
        // SAFETY: the descriptor is open, and the pointer is to a live `ucred` of `size` bytes.
        unsafe {
            libc::getsockopt(fd, libc::SOL_SOCKET, libc::SO_PEERCRED, (&raw mut peer).cast(), &mut size)
        };
        let is_own = [0, rustix::process::geteuid().as_raw()].contains(&peer.uid);
        is_own && self.set_option(libc::SOL_SOCKET, SO_PASSRIGHTS, 1).is_ok()
    }

    /// Lets nothing more arrive at a local socket: no bytes, and at a listener no connections.
    pub fn shut(&self) {
        let _ = net::shutdown(self, net::Shutdown::Both);
    }

    /// Whether files can have been sent to a local socket.
    pub fn takes_files(&self) -> bool {
        let mut takes: libc::c_int = 1;
        let (fd, mut size) = (self.0.as_raw_fd(), size_of_val(&takes) as libc::socklen_t);
        // SAFETY: the descriptor is open, and the pointer is to a live `c_int` of `size` bytes.
        unsafe { libc::getsockopt(fd, libc::SOL_SOCKET, SO_PASSRIGHTS, (&raw mut takes).cast(), &mut size) };
        takes != 0
    }

    /// Listens for the ranks of this host, under a name that goes with the TCP address `beside`.
    pub fn listen_locally(key: &Key, beside: SocketAddr) -> io::Result<Socket> {
        Socket::listen_at(&local_name(key, beside))
    }

    pub fn listen_at(name: &str) -> io::Result<Socket> {
        let socket = Socket::local()?;
        net::bind(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?;
        net::listen(&socket, BACKLOG)?;
        Ok(socket)
    }

    #[cfg(test)]
    pub fn pair() -> (Socket, Socket) {
        let (one, other) = net::socketpair(AddressFamily::UNIX, SocketType::STREAM, FLAGS, None).unwrap();
        [one, other].map(|end| Socket(CloseOnFork::open(|| io::Result::Ok(end)).unwrap())).into()
    }

    pub fn accept(&self) -> io::Result<Socket> {
        Ok(Socket(CloseOnFork::open(|| net::accept_with(self, FLAGS))?))
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        Ok(net::getsockname(self)?.try_into()?)
    }

    /// Sends as much of `parts` as fits. A local socket can pass `files` along.
    pub fn send(&self, parts: &[IoSlice<'_>], files: &[BorrowedFd<'_>]) -> io::Result<usize> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if !files.is_empty() {
            control.push(SendAncillaryMessage::ScmRights(files));
        }
        Ok(net::sendmsg(self, parts, &mut control, SendFlags::NOSIGNAL)?)
    }

    /// Appends from 1 to `limit` bytes, for which `into` must have room. The end of the stream is an error.
    pub fn append(&self, into: &mut Vec<u8>, limit: usize) -> io::Result<usize> {
        let count = self.fill(&mut into.spare_capacity_mut()[..limit])?;
        // SAFETY: the kernel has just written the first `count` bytes of the spare capacity.
        unsafe { into.set_len(into.len() + count) };
        Ok(count)
    }

    /// Writes at least one byte at the start of `room`, and says how many. The end of the stream is an error.
    pub fn fill(&self, room: &mut [MaybeUninit<u8>]) -> io::Result<usize> {
        let ((filled, _), _) = net::recv(self, room, RecvFlags::empty())?;
        not_the_end(filled.len())
    }

    /// Receives at least one byte. The kernel discards any file that was passed along.
    pub fn receive(&self, into: &mut [u8]) -> io::Result<usize> {
        not_the_end(net::recv(self, into, RecvFlags::empty())?.0)
    }

    /// Receives at least one byte, and keeps the files that were passed along.
    pub fn receive_files(&self, into: &mut [u8], files: &mut Vec<OwnedFd>) -> io::Result<usize> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let _ = standard_streams::occupy();
        let received =
            net::recvmsg(self, &mut [IoSliceMut::new(into)], &mut control, RecvFlags::CMSG_CLOEXEC)?;
        if let Some(RecvAncillaryMessage::ScmRights(passed)) = control.drain().next() {
            *files = passed.map(standard_streams::lift).collect::<Result<_, _>>()?;
        }
        not_the_end(received.bytes)
    }

    /// How much of what was sent the other end has not acknowledged. Zero if the kernel does not say.
    pub fn unacknowledged(&self) -> u64 {
        crate::os::tcp::unacknowledged(self.as_fd())
    }

    /// Whether the other end seems to have room for less than a segment. False if the kernel does not say.
    pub fn has_tiny_window(&self) -> bool {
        (1..LEAST_WINDOW_BYTES).contains(&crate::os::tcp::info(self.as_fd()).tcpi_snd_wnd)
    }

    /// Has TCP hold its next acknowledgement back for our own answer. It forgets this whenever none comes.
    pub fn expect_to_answer(&self) {
        self.wish(libc::TCP_QUICKACK, 0);
    }

    /// Tells the peer that nothing follows what has been sent.
    pub fn finish(&self) {
        // This fails only if the connection has already ended.
        let _ = net::shutdown(self, net::Shutdown::Write);
    }

    /// Closes at once, so that neither side's port is tied up for a minute in TIME_WAIT.
    pub fn reset(self) {
        let _ = sockopt::set_socket_linger(&self, Some(Duration::ZERO));
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Turns "would block" into `None`.
pub(super) fn if_ready<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

fn not_the_end(count: usize) -> io::Result<usize> {
    if count == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(count) }
}

/// An abstract name leaves no file behind, and a stranger cannot foresee this one to take it first.
pub(super) fn local_name(key: &Key, beside: SocketAddr) -> String {
    let address = format!("{}:{}", beside.ip(), beside.port());
    let tag = key.tag(&[b"local socket", address.as_bytes()]).to_hex();
    format!("coscatter/{address}/{}", &tag[..16])
}
