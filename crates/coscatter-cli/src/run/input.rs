//! Rank 0's input. Each start of that rank reads it from the beginning, or a restart would run with other parameters.
//!
//! A file is rewound. A pipe or a socket can't be, so what rank 0 has read of one is kept, and given to its successor first. Only
//! what it has read is taken out of the pipe: the rest may be for the script that started us.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, SeekFrom, fstat, seek};
use rustix::io::{Errno, ioctl_fionread, retry_on_intr};
use rustix::net::{RecvFlags, recv};
use rustix::pipe::{PIPE_BUF, SpliceFlags, fcntl_setpipe_size, tee};
use rustix::stdio::stdin;
use std::fs::File;
use std::io::{self, PipeWriter};
use std::os::unix::fs::FileExt;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread;
use std::time::Duration;

/// An endless input must not fill a disk that the stores need.
const MAX_KEPT_BYTES: u64 = 1 << 30;
/// How often the feeder looks for a new start. A daemon of the old one may be holding its pipe open.
const LOOK_GAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

pub enum Input {
    /// A terminal, for one. Or there will be no restart.
    Inherited,
    File {
        start: u64,
    },
    Pipe {
        starts: Sender<PipeWriter>,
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
        let feeder = Feeder { kind, inbox, next: None, kept: None, kept_bytes: 0, is_kept: is_kept.clone() };
        let (is_running, running) = mpsc::channel();
        thread::Builder::new().name("input".into()).spawn(move || {
            feeder.run();
            drop(is_running);
        })?;
        Ok(Input::Pipe { starts, is_kept, _feeder: Running(running) })
    }

    pub fn can_be_repeated(&self) -> bool {
        !matches!(self, Input::Pipe { is_kept, .. } if !is_kept.load(Ordering::SeqCst))
    }

    /// For the next start of rank 0.
    pub fn open(&self) -> io::Result<Stdio> {
        match self {
            Input::Inherited => {}
            Input::File { start } => _ = seek(stdin(), SeekFrom::Start(*start))?,
            Input::Pipe { starts, .. } => {
                let (reader, writer) = io::pipe()?;
                // With room for one piece, it is writable only once that has been read.
                fcntl_setpipe_size(&writer, PIPE_BUF)?;
                starts.send(writer).map_err(io::Error::other)?;
                return Ok(reader.into());
            }
        }
        Ok(Stdio::inherit())
    }
}

struct Feeder {
    /// Some shells make their pipelines of sockets.
    kind: FileType,
    inbox: Receiver<PipeWriter>,
    /// The pipe of a start that came while the last one's was being fed.
    next: Option<PipeWriter>,
    kept: Option<File>,
    kept_bytes: u64,
    is_kept: Arc<AtomicBool>,
}

impl Feeder {
    fn run(mut self) {
        while let Some(pipe) = self.next.take().or_else(|| self.inbox.recv().ok()) {
            self.feed(&pipe);
        }
    }

    /// Ends with the input, or with the reader.
    fn feed(&mut self, pipe: &PipeWriter) -> Option<()> {
        let mut piece = [0; PIPE_BUF];
        for at in (0..self.kept_bytes).step_by(PIPE_BUF) {
            let piece = &mut piece[..PIPE_BUF.min((self.kept_bytes - at) as usize)];
            self.kept.as_ref()?.read_exact_at(piece, at).ok()?;
            retry_on_intr(|| rustix::io::write(pipe, piece)).ok()?;
            self.wait_until_read(pipe)?;
        }
        loop {
            self.wait(PollFd::from_borrowed_fd(stdin(), PollFlags::IN))?;
            let length = match self.show(pipe, &mut piece) {
                Err(Errno::AGAIN | Errno::INTR) => continue,
                copied => copied.ok().filter(|&length| length > 0)?,
            };
            let goes_on = self.wait_until_read(pipe);
            let length = length.checked_sub(ioctl_fionread(pipe).ok()? as usize).filter(|&read| read > 0)?;
            let length = retry_on_intr(|| rustix::io::read(stdin(), &mut piece[..length])).ok()?;
            if !self.is_kept.load(Ordering::SeqCst) || self.keep(&piece[..length]).is_none() {
                self.is_kept.store(false, Ordering::SeqCst);
                self.kept = None;
            }
            goes_on?;
        }
    }

    /// Copies the input's next `piece` to the `pipe`, without taking it.
    fn show(&self, pipe: &PipeWriter, piece: &mut [u8]) -> rustix::io::Result<usize> {
        if self.kind == FileType::Fifo {
            return tee(stdin(), pipe, piece.len(), SpliceFlags::NONBLOCK);
        }
        let (length, _) = recv(stdin(), &mut *piece, RecvFlags::PEEK | RecvFlags::DONTWAIT)?;
        rustix::io::write(pipe, &piece[..length])
    }

    fn keep(&mut self, piece: &[u8]) -> Option<()> {
        if self.kept.is_none() {
            self.kept = tempfile::tempfile().ok();
        }
        self.kept.as_ref()?.write_all_at(piece, self.kept_bytes).ok()?;
        self.kept_bytes += piece.len() as u64;
        (self.kept_bytes <= MAX_KEPT_BYTES).then_some(())
    }

    fn wait_until_read(&mut self, pipe: &PipeWriter) -> Option<()> {
        loop {
            self.wait(PollFd::new(pipe, PollFlags::OUT))?;
            if ioctl_fionread(pipe).ok()? == 0 {
                return Some(());
            }
            // Its reader has enlarged it. It can't shrink while the piece fills several buffers.
            if fcntl_setpipe_size(pipe, PIPE_BUF).is_err() {
                self.check_same_start()?;
                thread::sleep(Duration::from_millis(1));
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

    /// Gives nothing if the pipe has lost its reader, or the rank has been started again, or the job is over.
    fn wait(&mut self, fd: PollFd<'_>) -> Option<()> {
        let mut polled = [fd];
        while retry_on_intr(|| poll(&mut polled, Some(&LOOK_GAP))).ok()? == 0 {
            self.check_same_start()?;
        }
        (!polled[0].revents().contains(PollFlags::ERR)).then_some(())
    }
}
