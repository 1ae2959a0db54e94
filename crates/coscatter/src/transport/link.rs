//! The link to one neighbour: how it is made, used and lost.
//!
//! No frame is written before the acceptor's verdict, so a dial can be given up without losing any.

use super::acceptor::Neighbour;
use super::carrier::{Rings, Stream, Transport};
use super::context::{Context, Directory, Source};
use super::dial::{self, Dial, Reach};
use super::handshake::{Failure, HANDSHAKE_TIMEOUT, Handshake, Message, Word};
use super::pool::View;
use super::queue::Queue;
use super::reader::Reader;
use super::socket::{Limits, Socket};
use coscatter_base::{Incarnation, MemberInfo, Rank};
use coscatter_channel::{Buffers, Payload};
use coscatter_core::node::Event;
use coscatter_os::Region;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The core may answer every loss with a new frame. This keeps the two from spinning.
const BETWEEN_DIALS: Duration = Duration::from_millis(50);
/// How long a connection keeps out lesser names on its own word. Its membership check brings a member info by then, which does so for good.
/// Without one it may be half open, and would keep out a dead process's successor whose clock is behind.
pub(super) const NAME_LEASE: Duration = Duration::from_secs(2);

enum State {
    /// It is dialled when a frame waits.
    Closed,
    Dialling(Box<Dial>),
    Open(Open),
}

struct Open {
    transport: Box<dyn Transport>,
    reader: Box<Reader>,
    /// The pool that the handshake brought, until the core has been given it.
    pool: Option<Arc<Region>>,
    /// Likewise, the size of its packets.
    packet_bytes: Option<usize>,
    since: Instant,
    /// When the verdict came, if this side dialled.
    welcomed: Option<Instant>,
    /// A write has failed. The peer's last frames are still read before the link counts as lost.
    broken: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Loss {
    Broken,
    /// This incarnation is no longer at its address.
    Refused(Incarnation),
}

/// Which network the next dial takes, if the peer has a preferred one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Network {
    Preferred,
    /// That of its own address, since the preferred one has just failed.
    Trying,
    /// The same, and it has worked.
    FallenBack,
}

pub(super) struct Link {
    pub peer: Rank,
    pub queue: Queue,
    pub view: View,
    /// Whom the connection and the queue are for.
    incarnation: Incarnation,
    source: Source,
    state: State,
    next_dial: Instant,
    /// Since when dials have been told to give way to the peer's.
    crossed: Option<Instant>,
    /// A loss that the core has not been told of.
    loss: Option<Loss>,
    /// At the last dial, the peer was on this host, had no local socket, and nobody spoke at its address.
    is_vacant: bool,
    network: Network,
    /// Neither network has connected, so if the second is the first to do so again, that may be chance.
    was_cut: bool,
    /// It is to be dialled once though no frame waits.
    pub is_wanted: bool,
}

impl Link {
    pub fn new(peer: Rank, source: Source) -> Link {
        Link {
            peer,
            queue: Queue::default(),
            view: View::default(),
            incarnation: Incarnation(0),
            source,
            state: State::Closed,
            next_dial: Instant::now(),
            crossed: None,
            loss: None,
            is_vacant: false,
            network: Network::Preferred,
            was_cut: false,
            is_wanted: false,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    pub fn is_dialling(&self) -> bool {
        self.is_wanted || matches!(self.state, State::Dialling(_))
    }

    pub fn has_fallen_back(&self) -> bool {
        self.network == Network::FallenBack
    }

    pub fn is_unused(&self) -> bool {
        matches!(self.state, State::Closed) && self.queue.is_empty()
    }

    /// Whether it has nothing to do until it is given a frame or a report from the poll.
    pub fn is_at_rest(&self) -> bool {
        let is_quiet = match &self.state {
            State::Closed => !self.is_wanted,
            State::Dialling(_) => false,
            State::Open(open) => !open.broken && open.pool.is_none() && open.transport.is_at_rest(),
        };
        is_quiet && self.queue.is_empty() && !self.queue.owes_receipts() && self.loss.is_none()
    }

    /// Closes the link and drops its queue, and the core is not told.
    pub fn close(&mut self) {
        (self.state, self.queue, self.crossed, self.loss) = (State::Closed, Queue::default(), None, None);
        self.is_wanted = false;
    }

    /// Closes the link, since its descriptor is needed. To the core it has broken.
    pub fn evict(&mut self) {
        self.lose(false);
    }

    fn lose(&mut self, refused: bool) {
        let is_in_use = self.is_open() || !self.queue.is_empty() || self.loss.is_some();
        if !self.is_open() && std::mem::replace(&mut self.network, Network::Preferred) != Network::Preferred {
            self.was_cut = !refused;
        }
        self.close();
        self.loss = is_in_use.then_some(if refused { Loss::Refused(self.incarnation) } else { Loss::Broken });
    }

    /// A dial has not reached the peer. Only at its own address does that say anything about it.
    fn fail_dial(&mut self, context: &Context, reach: Reach, refused: impl FnOnce() -> bool) {
        if reach == Reach::Preferred {
            (self.state, self.network) = (State::Closed, Network::Trying);
            (self.next_dial, self.is_wanted) = (context.now, true);
        } else {
            self.lose(refused());
        }
    }

    /// The peer is known to have reached `incarnation`. A connection to an older one is lost.
    pub fn aim_at(&mut self, incarnation: Incarnation) {
        if self.is_unused() {
            self.incarnation = incarnation;
        } else if incarnation > self.incarnation {
            self.lose(false);
            self.incarnation = incarnation;
        }
    }

    /// When [`run_due`](Link::run_due) next has something to do, if nothing happens before.
    pub fn due(&self) -> Option<Instant> {
        match &self.state {
            State::Closed => Some(self.next_dial).filter(|_| self.is_wanted || !self.queue.is_empty()),
            State::Dialling(dial) => Some(dial.resumes_at().unwrap_or(dial.deadline())),
            State::Open(_) => None,
        }
    }

    /// Starts a dial, or gives up on one.
    pub fn run_due(&mut self, context: &Context, node: &dyn Directory) {
        if self.due().is_none_or(|due| context.now < due) {
            return;
        }
        let hopeless = self.crossed.is_some_and(|since| context.now >= since + HANDSHAKE_TIMEOUT);
        match (&self.state, node.member_info(self.peer)) {
            (State::Closed, Some(member_info)) if !hopeless => {
                let is_far = member_info.host != context.host;
                let preferred = node
                    .preferred_address(self.peer)
                    .filter(|_| is_far && self.network == Network::Preferred);
                let to = preferred.map_or((member_info.address, Reach::Tcp), |it| (it, Reach::Preferred));
                match self.dial(context, node, member_info, to) {
                    Ok(()) => self.advance_dial(context),
                    Err(error) => {
                        self.fail_dial(context, to.1, || dial::report(context, to.0, &error.into()))
                    }
                }
            }
            (State::Dialling(dial), _) if context.now < dial.deadline() => self.advance_dial(context),
            (State::Dialling(dial), _) if dial.resumes_at().is_some() => {
                context.warn_of_passing();
                self.lose(false);
            }
            (State::Dialling(dial), _) if dial.is_connecting() => {
                self.fail_dial(context, dial.reach, || false)
            }
            _ => self.lose(false),
        }
    }

    fn dial(
        &mut self,
        context: &Context,
        node: &dyn Directory,
        member_info: &MemberInfo,
        (address, reach): (SocketAddr, Reach),
    ) -> io::Result<()> {
        (self.next_dial, self.is_wanted) = (context.now + BETWEEN_DIALS, false);
        self.incarnation = member_info.incarnation;
        let nearby = (member_info.host == context.host)
            .then(|| Socket::connect_locally(&context.key, member_info.address));
        self.is_vacant = matches!(&nearby, Some(Err(error)) if error.kind() == ErrorKind::ConnectionRefused);
        let (socket, reach) = match nearby {
            Some(Ok(socket)) => (socket, Reach::Local),
            Some(Err(_)) => (Socket::connect(member_info.address)?, Reach::Check),
            None => (Socket::connect(address)?, reach),
        };
        let (from, to) = (context.me(node), (self.peer, member_info.incarnation));
        let bytes = context.job_config.ring_bytes(node.ranks_on_host()) as u32;
        let hello = Message { from, to, bytes, ..Message::of(Word::Link) };
        let dial = Box::new(Dial::new(context, self.source, socket, (address, reach), hello)?);
        self.state = State::Dialling(dial);
        Ok(())
    }

    fn advance_dial(&mut self, context: &Context) {
        let State::Dialling(dial) = &mut self.state else { return };
        let (to, reach) = (dial.to, dial.reach);
        if let Err(failure) = self.hear_verdict(context) {
            self.is_vacant &= matches!(failure, Failure::Broken(_));
            // A verdict has come from the peer itself, on whichever network.
            let reach = if matches!(self.state, State::Dialling(_)) { reach } else { Reach::Tcp };
            self.fail_dial(context, reach, || dial::report(context, to, &failure));
        }
    }

    fn hear_verdict(&mut self, context: &Context) -> Result<(), Failure> {
        let State::Dialling(dial) = &mut self.state else { return Ok(()) };
        if !dial.advance(context)? {
            return Ok(());
        }
        let verdicts = [Word::Welcome, Word::Crossed, Word::Unwelcome];
        let Some(verdict) = dial.handshake.hear(&context.key, &verdicts)? else { return Ok(()) };
        match (verdict.word, std::mem::replace(&mut self.state, State::Closed)) {
            (Word::Welcome, State::Dialling(dial)) => {
                let (Handshake { socket, files, .. }, now) = (dial.handshake, Some(context.now));
                if dial.reach != Reach::Local {
                    if self.network == Network::Trying {
                        self.network = Network::FallenBack;
                        let peer = self.peer;
                        context.warn(format_args!(
                            "rank {peer} does not answer on the faster network, so its link takes the seeds'"
                        ));
                    }
                    self.was_cut &= self.has_fallen_back();
                    return Ok(self.open(context, Box::new(Stream::new(socket)), None, now)?);
                }
                let [pool, rings] = passed(files)?;
                let pool = self.view.map(&pool, self.incarnation)?;
                Ok(self.open(context, Box::new(Rings::new(socket, &rings, true)?), Some(pool), now)?)
            }
            (Word::Crossed, _) => {
                // The peer's dial should come. In case it fails, ours is repeated, and the queue is kept.
                // If it is only slow, more dials make it slower, so each wait is as long as all before.
                let waited = context.now - *self.crossed.get_or_insert(context.now);
                self.next_dial = context.now + BETWEEN_DIALS.max(waited);
                Ok(())
            }
            _ => Err(ErrorKind::PermissionDenied.into()),
        }
    }

    /// Gives the verdict on a dial from the peer, and takes over its connection if it is welcome.
    ///
    /// Gives the connection back if its welcome must wait: see [`Context::try_passing`].
    pub fn admit(
        &mut self,
        context: &Context,
        node: &dyn Directory,
        mut neighbour: Neighbour,
    ) -> Option<Neighbour> {
        let verdict = self.judge(context, node, &neighbour);
        if verdict != Word::Welcome {
            let _ = neighbour.handshake.say(&context.key, &Message::of(verdict), &[]);
            return None;
        }
        if neighbour.local && context.now < context.passes_at.get() {
            return Some(neighbour);
        }
        if self.is_open() {
            self.lose(false);
        }
        self.aim_at(neighbour.hello.from.1);
        self.welcome(context, node, neighbour).inspect_err(|error| context.warn_if_exhausted(error)).ok()?
    }

    fn judge(&self, context: &Context, node: &dyn Directory, neighbour: &Neighbour) -> Word {
        let incarnation = neighbour.hello.from.1;
        let known = node.member_info(self.peer).map(|member_info| member_info.incarnation);
        let is_held = match &self.state {
            State::Open(open) => context.now < open.since + NAME_LEASE,
            _ => !self.is_unused(),
        };
        let newest = known.max(Some(self.incarnation).filter(|_| is_held));
        if neighbour.hello.to != context.me(node) || Some(incarnation) < newest {
            return Word::Unwelcome;
        }
        let crossed = match &self.state {
            State::Closed => false,
            State::Dialling(_) => context.rank < self.peer,
            // The peer gave up its own dial when it welcomed ours, but its proof may have been on the way.
            // That cannot be so if we challenged it after the welcome: then it has lost the link.
            State::Open(open) => open.welcomed.is_some_and(|welcomed| neighbour.challenged <= welcomed),
        };
        if crossed && incarnation == self.incarnation { Word::Crossed } else { Word::Welcome }
    }

    fn welcome(
        &mut self,
        context: &Context,
        node: &dyn Directory,
        mut neighbour: Neighbour,
    ) -> io::Result<Option<Neighbour>> {
        let Neighbour { handshake, hello, local, .. } = &mut neighbour;
        let welcome = Message::of(Word::Welcome);
        let Some(own_pool) = context.pool_file.as_ref().filter(|_| *local) else {
            handshake.say(&context.key, &welcome, &[])?;
            let preferred = node.preferred_address(context.rank);
            let has_fallen_back = preferred.is_some() && preferred != handshake.socket.address().ok();
            self.network = if has_fallen_back { Network::FallenBack } else { Network::Preferred };
            self.was_cut = false;
            return self
                .open(context, Box::new(Stream::new(neighbour.handshake.socket)), None, None)
                .map(|()| None);
        };
        let [pool_file] = passed(std::mem::take(&mut handshake.files))?;
        let pool = self.view.map(&pool_file, hello.from.1)?;
        // Whichever side knows of more ranks on the host asks for the smaller ring.
        let ring_bytes = context.job_config.ring_bytes(node.ranks_on_host()).min(hello.bytes as usize);
        let rings = Rings::new_file(ring_bytes)?;
        if !context
            .try_passing(|| handshake.say(&context.key, &welcome, &[own_pool.as_fd(), rings.as_fd()]))?
        {
            handshake.files = vec![pool_file];
            return Ok(Some(neighbour));
        }
        let rings = Rings::new(neighbour.handshake.socket, &rings, false)?;
        self.open(context, Box::new(rings), Some(pool), None).map(|()| None)
    }

    pub fn open(
        &mut self,
        context: &Context,
        transport: Box<dyn Transport>,
        pool: Option<Arc<Region>>,
        welcomed: Option<Instant>,
    ) -> io::Result<()> {
        let (descriptor, interest) = transport.signal();
        context.watch(descriptor, self.source, interest)?;
        let (reader, since) = (Box::new(Reader::new()), context.now);
        let packet_bytes = transport.packet_bytes();
        self.state =
            State::Open(Open { transport, reader, pool, packet_bytes, since, welcomed, broken: false });
        (self.crossed, self.is_wanted) = (None, false);
        Ok(())
    }

    pub fn notify(&mut self, context: &Context, event: &mio::event::Event) {
        match &mut self.state {
            State::Open(open) => open.transport.notify(event),
            _ => self.advance_dial(context),
        }
    }

    /// Tends the connection, or gives it up if it carries nothing any more, and says so. The next read tells the core.
    pub fn audit(&mut self, now: Instant, limits: Limits) -> bool {
        let State::Open(open) = &mut self.state else { return false };
        open.transport.tend();
        open.broken |= open.transport.is_stuck(now, limits.unacknowledged);
        if std::mem::take(&mut self.was_cut) {
            (open.broken, self.network) = (true, Network::Preferred);
        }
        open.broken
    }

    /// Whether it has so much to write, or to read, that a thread of its own would pay.
    pub fn has_bulk_to_write(&self) -> bool {
        matches!(&self.state, State::Open(open) if self.queue.has_large() && open.transport.writable())
    }

    pub fn has_bulk_to_read(&self) -> bool {
        matches!(&self.state, State::Open(open) if open.reader.expects_large() && open.transport.readable())
    }

    /// Writes up to about `share_bytes`, and gives the number of bytes.
    pub fn write(&mut self, share_bytes: usize) -> usize {
        let State::Open(open) = &mut self.state else { return 0 };
        let mut moved = 0;
        while moved < share_bytes && !self.queue.is_empty() && !open.broken && open.transport.writable() {
            match self.queue.write(&mut *open.transport, share_bytes - moved) {
                Ok(0) => break,
                Ok(count) => moved += count,
                Err(_) => open.broken = true,
            }
        }
        moved
    }

    /// Tells what has become of it since the last read. This comes before the next.
    pub fn report(&mut self, node: &dyn Directory, deliver: &mut Vec<Event>) {
        let peer = self.peer;
        if let Some(loss) = self.loss.take() {
            // The core lays a refusal on the newest member info, which may have come while we dialled the old one.
            let refused = node
                .member_info(peer)
                .is_some_and(|member_info| loss == Loss::Refused(member_info.incarnation));
            deliver.push(Event::LinkLost { peer, refused });
            if let (Loss::Refused(incarnation), true) = (loss, self.is_vacant) {
                deliver.push(Event::Died(peer, incarnation));
            }
        }
        let State::Open(open) = &mut self.state else { return };
        deliver.extend(open.pool.take().map(|pool| Event::Pool(peer, pool)));
        deliver.extend(open.packet_bytes.take().map(Event::PacketBytes));
    }

    /// Reads up to about `share_bytes`, and gives the number of bytes. A loss is told in its place among the frames.
    pub fn read(
        &mut self,
        share_bytes: usize,
        (scratch, buffers): (&mut Payload, &Buffers),
        deliver: &mut Vec<Event>,
    ) -> usize {
        let State::Open(open) = &mut self.state else { return 0 };
        let (peer, mut moved) = (self.peer, 0);
        let error = loop {
            if !(open.broken || open.transport.readable()) {
                open.transport.await_bytes(open.reader.missing_bytes());
                return moved;
            } else if moved >= share_bytes {
                return moved;
            }
            let mut emit = |frame| deliver.push(Event::Frame(peer, frame));
            match open.reader.read(&mut *open.transport, scratch, buffers, &mut emit) {
                Ok(0) if open.broken => break ErrorKind::BrokenPipe.into(),
                Ok(0) if open.transport.readable() => return moved,
                Ok(count) => moved += count,
                Err(error) => break error,
            }
        };
        tracing::debug!("the link to rank {peer} is lost: {error}");
        self.close();
        deliver.push(Event::LinkLost { peer, refused: false });
        moved
    }

    pub fn give_receipts(&mut self, deliver: &mut Vec<Event>) {
        if let State::Open(open) = &self.state
            && self.queue.owes_receipts()
        {
            let receipts = self.queue.take_receipts(open.transport.unacknowledged_bytes());
            deliver.extend(receipts.map(|number| Event::Receipt(self.peer, number)));
        }
    }

    /// Whether a read or a write has something to do.
    pub fn can_move(&self) -> bool {
        let State::Open(Open { transport, broken, .. }) = &self.state else { return self.loss.is_some() };
        transport.readable()
            || (!self.queue.is_empty() && transport.writable())
            || *broken
            || self.loss.is_some()
    }

    pub fn prefetch(&self, for_write: bool) {
        if let State::Open(open) = &self.state
            && (for_write || open.transport.readable())
        {
            open.transport.prefetch(for_write);
        }
    }

    /// Asks to be signalled of anything new.
    pub fn prepare_to_sleep(&mut self) {
        if let State::Open(open) = &mut self.state {
            open.transport.prepare_to_sleep(!self.queue.is_empty());
        }
    }

    pub fn wake_up(&mut self) {
        if let State::Open(open) = &mut self.state {
            open.transport.wake_up();
        }
    }

    /// Writes nothing more. An open link stays until the peer has read to the end, and closed it.
    pub fn finish(&mut self) {
        self.queue = Queue::default();
        match &mut self.state {
            State::Open(open) => open.transport.finish(),
            _ => self.close(),
        }
    }
}

/// The files of a local handshake. The kernel drops those for which the receiver has no descriptor left.
fn passed<const COUNT: usize>(files: Vec<OwnedFd>) -> io::Result<[OwnedFd; COUNT]> {
    files.try_into().map_err(|_| io::Error::from_raw_os_error(libc::EMFILE))
}
