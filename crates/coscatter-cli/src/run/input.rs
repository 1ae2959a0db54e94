//! Rank 0's input. Each start of that rank reads it from the beginning, or a restart would run with other parameters.
//!
//! A file is rewound. A pipe or a socket can't be, so what rank 0 has read of one is kept, and given to its successor first. Only
//! what it has read is taken out of the pipe: the rest may be for the script that started us.
//!
//! No error passes for the end of the input. A socket is handed on through a socket, which can be reset in turn.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, SeekFrom, fstat, seek};
use rustix::io::{Errno, ioctl_fionread, retry_on_intr};
use rustix::net::{RecvFlags, recv};
use rustix::pipe::{PIPE_BUF, SpliceFlags, fcntl_setpipe_size, tee};
use rustix::stdio::stdin;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

/// An endless input must not fill a disk that the stores need.
const MAX_KEPT_BYTES: u64 = 1 << 30;
/// How often the feeder looks for a new start. A daemon of the old one may be holding its pipe open.
const LOOK_GAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };
const LONGEST_NAP: Duration = Duration::from_millis(20);

pub enum Input {
    /// A terminal, for one. Or there will be no restart.
    Inherited,
    File {
        start: u64,
    },
    Pipe {
        kind: FileType,
        starts: Sender<Outlet>,
        is_kept: Arc<AtomicBool>,
        /// It is dropped after `starts`, whose end tells the feeder to stop.
        _feeder: Running,
    },
}

/// Waits for the feeder, which has yet to take out of the pipe what rank 0 read last.
pub struct Running(Receiver<()>);

impl Drop for Running {
    fn drop(&mut self) {
        // It hangs only if another reader of the pipe has taken that first.
        let _ = self.0.recv_timeout(Duration::from_secs(5));
    }
}

impl Input {
    pub fn for_restarts() -> io::Result<Input> {
        let kind = FileType::from_raw_mode(fstat(stdin())?.st_mode);
        if !matches!(kind, FileType::Fifo | FileType::Socket) {
            return Ok(
                seek(stdin(), SeekFrom::Current(0)).map_or(Input::Inherited, |start| Input::File { start })
            );
        }
        let ((starts, inbox), is_kept) = (mpsc::channel(), Arc::new(AtomicBool::new(true)));
        let feeder = Feeder {
            inbox,
            next: None,
            kept: None,
            kept_bytes: 0,
            is_kept: is_kept.clone(),
            is_reset: false,
        };
        let (is_running, running) = mpsc::channel();
        thread::Builder::new().name("input".into()).spawn(move || {
            feeder.run();
            drop(is_running);
        })?;
        Ok(Input::Pipe { kind, starts, is_kept, _feeder: Running(running) })
    }

    pub fn can_be_repeated(&self) -> bool {
        !matches!(self, Input::Pipe { is_kept, .. } if !is_kept.load(Ordering::SeqCst))
    }

    /// For the next start of rank 0.
    pub fn open(&self) -> io::Result<Stdio> {
        match self {
            Input::Inherited => {}
            Input::File { start } => _ = seek(stdin(), SeekFrom::Start(*start))?,
            Input::Pipe { kind, starts, .. } => {
                let (reader, outlet) = Outlet::new(*kind)?;
                starts.send(outlet).map_err(io::Error::other)?;
                return Ok(reader.into());
            }
        }
        Ok(Stdio::inherit())
    }
}

/// The feeder's end of one start's input.
pub struct Outlet {
    writer: OwnedFd,
    /// The rank's end, if these are sockets. Some shells make their pipelines of those.
    socket: Option<UnixStream>,
}

impl Outlet {
    fn new(kind: FileType) -> io::Result<(OwnedFd, Outlet)> {
        if kind == FileType::Socket {
            let (reader, writer) = UnixStream::pair()?;
            return Ok((reader.try_clone()?.into(), Outlet { writer: writer.into(), socket: Some(reader) }));
        }
        let (reader, writer) = io::pipe()?;
        // With room for one piece, it is writable only once that has been read.
        fcntl_setpipe_size(&writer, PIPE_BUF)?;
        Ok((reader.into(), Outlet { writer: writer.into(), socket: None }))
    }

    fn unread_bytes(&self) -> Option<usize> {
        Some(self.socket.as_ref().map_or_else(|| ioctl_fionread(&self.writer), ioctl_fionread).ok()? as usize)
    }

    /// A socket that is closed with a byte unread resets its peer.
    fn reset(self) {
        let _ = self.socket.map(|mut socket| socket.write(&[0]));
    }
}

struct Feeder {
    inbox: Receiver<Outlet>,
    /// That of a start which came while the last one was being fed.
    next: Option<Outlet>,
    kept: Option<File>,
    kept_bytes: u64,
    is_kept: Arc<AtomicBool>,
    /// The input has failed after the kept bytes. A socket says so only once.
    is_reset: bool,
}

impl Feeder {
    fn run(mut self) {
        while let Some(outlet) = self.next.take().or_else(|| self.inbox.recv().ok()) {
            self.feed(&outlet);
            if self.is_reset {
                outlet.reset();
            }
        }
    }

    /// Ends with the input, or with the reader.
    fn feed(&mut self, outlet: &Outlet) -> Option<()> {
        if !self.is_kept.load(Ordering::SeqCst) {
            return self.end_job(&io::ErrorKind::StorageFull.into());
        }
        let mut piece = [0; PIPE_BUF];
        for at in (0..self.kept_bytes).step_by(PIPE_BUF) {
            let piece = &mut piece[..PIPE_BUF.min((self.kept_bytes - at) as usize)];
            if let Err(error) = self.kept.as_ref()?.read_exact_at(piece, at) {
                return self.end_job(&error);
            }
            retry_on_intr(|| rustix::io::write(&outlet.writer, piece)).ok()?;
            self.wait_until_read(outlet)?;
        }
        while !self.is_reset {
            self.wait(PollFd::from_borrowed_fd(stdin(), PollFlags::IN))?;
            let length = match self.show(outlet, &mut piece) {
                Err(Errno::AGAIN | Errno::INTR) => continue,
                copied => copied.ok().filter(|&length| length > 0)?,
            };
            let goes_on = self.wait_until_read(outlet);
            let length = length.checked_sub(outlet.unread_bytes()?).filter(|&read| read > 0)?;
            let length = retry_on_intr(|| rustix::io::read(stdin(), &mut piece[..length])).ok()?;
            if !self.is_kept.load(Ordering::SeqCst) || self.keep(&piece[..length]).is_none() {
                self.is_kept.store(false, Ordering::SeqCst);
                self.kept = None;
            }
            goes_on?;
        }
        None
    }

    /// Leaves the rank waiting for the rest of its input until it has been killed.
    fn end_job(&mut self, error: &io::Error) -> Option<()> {
        let _ =
            writeln!(io::stderr(), "coscatter: cannot give rank 0 its input again, so the job ends: {error}");
        let _ = signal_hook::low_level::raise(super::process::HURRY);
        self.next = self.inbox.recv().ok();
        None
    }

    /// Copies the input's next `piece` to the `outlet`, without taking it.
    fn show(&mut self, outlet: &Outlet, piece: &mut [u8]) -> rustix::io::Result<usize> {
        if outlet.socket.is_none() {
            return tee(stdin(), &outlet.writer, piece.len(), SpliceFlags::NONBLOCK);
        }
        let peeked = recv(stdin(), &mut *piece, RecvFlags::PEEK | RecvFlags::DONTWAIT);
        self.is_reset = peeked.is_err_and(|error| ![Errno::AGAIN, Errno::INTR].contains(&error));
        rustix::io::write(&outlet.writer, &piece[..peeked?.0])
    }

    fn keep(&mut self, piece: &[u8]) -> Option<()> {
        if self.kept.is_none() {
            self.kept = tempfile::tempfile().ok();
        }
        self.kept.as_ref()?.write_all_at(piece, self.kept_bytes).ok()?;
        self.kept_bytes += piece.len() as u64;
        (self.kept_bytes <= MAX_KEPT_BYTES).then_some(())
    }

    /// Gives nothing if a pipe has lost its reader, or as [`Feeder::wait`] does.
    fn wait_until_read(&mut self, outlet: &Outlet) -> Option<()> {
        let began = Instant::now();
        loop {
            self.wait(PollFd::new(&outlet.writer, PollFlags::OUT))
                .filter(|it| !it.contains(PollFlags::ERR))?;
            if outlet.unread_bytes()? == 0 {
                return Some(());
            }
            // It is a socket, or its reader has enlarged it. A pipe can't shrink while the piece fills several buffers.
            if fcntl_setpipe_size(&outlet.writer, PIPE_BUF).is_err() {
                self.check_same_start()?;
                thread::sleep(began.elapsed().min(LONGEST_NAP));
            }
        }
    }

    fn check_same_start(&mut self) -> Option<()> {
        match self.inbox.try_recv() {
            Err(TryRecvError::Empty) => Some(()),
            next => {
                self.next = next.ok();
                None
            }
        }
    }

    /// Gives nothing if the rank has been started again, or the job is over.
    fn wait(&mut self, fd: PollFd<'_>) -> Option<PollFlags> {
        let mut polled = [fd];
        while retry_on_intr(|| poll(&mut polled, Some(&LOOK_GAP))).ok()? == 0 {
            self.check_same_start()?;
        }
        Some(polled[0].revents())
    }
}
