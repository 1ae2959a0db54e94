//! One thread copies the output of all ranks, a whole line at a time, each behind its rank's label.
//!
//! It is not the supervisor's own thread, so a reader that stops reading can hold up the ranks'
//! writes, as it would without us, but never a signal or a restart.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, IntoRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread::{self, JoinHandle};

/// A pipe's usual capacity. A line that has grown past this waits in a temporary file, to bound our memory.
const CHUNK_BYTES: usize = 64 << 10;
/// What those files may hold together. Output with no line ends must not fill a disk that the stores need.
const SPILL_BYTES: u64 = 1 << 30;

#[derive(Clone, Copy)]
pub enum Stream {
    Out,
    Err,
}

/// Why some output did not reach its reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Undelivered {
    ReaderLeft,
    Failed,
}

impl Undelivered {
    /// What a program that wrote there itself would give.
    pub fn exit_code(self) -> u8 {
        match self {
            Undelivered::ReaderLeft => 128 + libc::SIGPIPE as u8,
            Undelivered::Failed => 1,
        }
    }
}

enum Message {
    Copy(Source),
    Note(String),
}

pub struct Output {
    messages: Sender<Message>,
    bell: PipeWriter,
    thread: JoinHandle<Result<(), Undelivered>>,
}

impl Output {
    pub fn start() -> io::Result<Output> {
        let (messages, inbox) = mpsc::channel();
        let (rung, bell) = io::pipe()?;
        rustix::io::ioctl_fionbio(&bell, true)?;
        let thread = thread::Builder::new().name("output".into()).spawn(move || copy_all(&inbox, rung))?;
        Ok(Output { messages, bell, thread })
    }

    /// Copies what comes out of `pipe` to `stream`.
    pub fn copy(&self, pipe: impl Into<OwnedFd>, stream: Stream, label: &str) {
        let lines = Lines::new(label);
        self.send(Message::Copy(Source { pipe: File::from(pipe.into()), stream, lines }));
    }

    /// Says something of our own, after what the ranks have written so far.
    pub fn note(&self, text: impl std::fmt::Display) {
        self.send(Message::Note(format!("coscatter: {text}\n")));
    }

    fn send(&self, message: Message) {
        // The thread outlives `self`, and a bell that is full has been rung already.
        let _ = self.messages.send(message);
        let _ = (&self.bell).write(&[0]);
    }

    /// Copies what is left. Call it when the writers are gone.
    ///
    /// A reader that has stopped can hold this up, for as long as `wait_a_moment` returns true.
    pub fn finish(self, mut wait_a_moment: impl FnMut() -> bool) -> Result<(), Undelivered> {
        drop((self.messages, self.bell));
        while !self.thread.is_finished() && wait_a_moment() {}
        if !self.thread.is_finished() {
            return Err(Undelivered::Failed);
        }
        self.thread.join().unwrap_or(Err(Undelivered::Failed))
    }
}

fn copy_all(inbox: &Receiver<Message>, mut rung: PipeReader) -> Result<(), Undelivered> {
    let (stdout, stderr) = (io::stdout(), io::stderr());
    let (mut out, mut err) = (Sink::new(stdout.as_fd()), Sink::new(stderr.as_fd()));
    let mut spill_room = SPILL_BYTES;
    let mut sources: Vec<Source> = Vec::new();
    let mut chunk = vec![0; CHUNK_BYTES];
    loop {
        let mut notes = String::new();
        let finishing = loop {
            match inbox.try_recv() {
                Ok(Message::Copy(source)) => sources.push(source),
                Ok(Message::Note(note)) => notes.push_str(&note),
                Err(why) => break why == TryRecvError::Disconnected,
            }
        };
        let mut polled: Vec<_> =
            sources.iter().map(|source| PollFd::new(&source.pipe, PollFlags::IN)).collect();
        polled.push(PollFd::new(&rung, PollFlags::IN));
        let hurry = finishing || !notes.is_empty();
        if rustix::io::retry_on_intr(|| poll(&mut polled, hurry.then_some(&Timespec::default()))).is_err() {
            return Err(Undelivered::Failed);
        }
        let mut ready: Vec<bool> = polled.iter().map(|fd| !fd.revents().is_empty()).collect();
        if ready.pop() == Some(true) {
            let _ = rung.read(&mut chunk);
        }
        let idle = !ready.contains(&true);
        let mut ready = ready.into_iter();
        sources.retain_mut(|source| {
            let sink = match source.stream {
                Stream::Out => &mut out,
                Stream::Err => &mut err,
            };
            ready.next() != Some(true) || source.copy_some(&mut chunk, sink, &mut spill_room)
        });
        if finishing && idle {
            // A writer that we could not kill still has its pipe open.
            for Source { stream, lines, .. } in &mut sources {
                let sink = if matches!(stream, Stream::Out) { &mut out } else { &mut err };
                lines.label(&[], sink, &mut spill_room);
            }
            out.flush();
        }
        for error in [&mut out, &mut err].into_iter().filter_map(|sink| sink.untold.take()) {
            notes += &format!("coscatter: some of the ranks' output is lost: {error}\n");
        }
        err.write(notes.as_bytes());
        if finishing && idle {
            err.flush();
            return out.undelivered.or(err.undelivered).map_or(Ok(()), Err);
        }
    }
}

/// Our standard output or error. It is not `io::Stdout`, which takes a bad descriptor for a success.
struct Sink<'a> {
    fd: BorrowedFd<'a>,
    undelivered: Option<Undelivered>,
    /// The first error, until the user has been told.
    untold: Option<io::Error>,
}

impl<'a> Sink<'a> {
    fn new(fd: BorrowedFd<'a>) -> Sink<'a> {
        Sink { fd, undelivered: None, untold: None }
    }

    /// After an error later text is still tried: a full disk may get room again.
    fn write(&mut self, mut text: &[u8]) {
        while !text.is_empty() {
            match rustix::io::write(self.fd, text) {
                Ok(0) => return self.fail(io::ErrorKind::WriteZero.into()),
                Ok(written) => text = &text[written..],
                Err(Errno::INTR) => {}
                // Whoever shares the pipe or terminal with us has made it non-blocking.
                Err(Errno::AGAIN) => _ = poll(&mut [PollFd::new(&self.fd, PollFlags::OUT)], None),
                Err(Errno::PIPE) => return self.undelivered = Some(Undelivered::ReaderLeft),
                Err(error) => return self.fail(error.into()),
            }
        }
    }

    /// NFS tells of a full disk or quota only when a descriptor is closed.
    fn flush(&mut self) {
        let Ok(copy) = self.fd.try_clone_to_owned() else { return };
        // SAFETY: the descriptor is ours alone, and this is its last use.
        if unsafe { libc::close(copy.into_raw_fd()) } != 0 {
            self.fail(io::Error::last_os_error());
        }
    }

    fn fail(&mut self, error: io::Error) {
        if self.undelivered.is_none() {
            (self.undelivered, self.untold) = (Some(Undelivered::Failed), Some(error));
        }
    }
}

struct Source {
    pipe: File,
    stream: Stream,
    lines: Lines,
}

impl Source {
    /// Returns whether to keep the pipe. When our reader is gone, closing it tells the rank so.
    fn copy_some(&mut self, chunk: &mut [u8], sink: &mut Sink<'_>, spill_room: &mut u64) -> bool {
        let read = match self.pipe.read(chunk) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return true,
            read => read.unwrap_or(0),
        };
        self.lines.label(&chunk[..read], sink, spill_room);
        read > 0 && sink.undelivered != Some(Undelivered::ReaderLeft)
    }
}

struct Lines {
    label: String,
    /// The start of a long line, and its length. To write it out early would mean to hold up all other ranks' lines.
    spilt: Option<(File, u64)>,
    unfinished: Vec<u8>,
}

impl Lines {
    fn new(label: &str) -> Lines {
        Lines { label: label.to_owned(), spilt: None, unfinished: Vec::new() }
    }

    /// Writes the lines that `chunk` finishes, labelled. An empty chunk is the end, and finishes the last.
    fn label(&mut self, chunk: &[u8], sink: &mut Sink<'_>, spill_room: &mut u64) {
        let mut text = Vec::new();
        for piece in chunk.split_inclusive(|&byte| byte == b'\n') {
            self.unfinished.extend_from_slice(piece);
            if piece.ends_with(b"\n")
                || (self.unfinished.len() > CHUNK_BYTES && self.spill(spill_room).is_none())
            {
                self.finish_line(&mut text, sink, spill_room);
            }
        }
        if chunk.is_empty() && (!self.unfinished.is_empty() || self.spilt.is_some()) {
            self.finish_line(&mut text, sink, spill_room);
        }
        sink.write(&text);
    }

    /// Gives nothing if there is no room. The line must then be broken.
    fn spill(&mut self, room: &mut u64) -> Option<()> {
        let bytes = self.unfinished.len() as u64;
        let left = room.checked_sub(bytes)?;
        if self.spilt.is_none() {
            self.spilt = Some((tempfile::tempfile().ok()?, 0));
        }
        let (file, length) = self.spilt.as_mut()?;
        file.write_all_at(&self.unfinished, *length).ok()?;
        (*room, *length) = (left, *length + bytes);
        self.unfinished.clear();
        Some(())
    }

    fn finish_line(&mut self, text: &mut Vec<u8>, sink: &mut Sink<'_>, spill_room: &mut u64) {
        text.extend_from_slice(self.label.as_bytes());
        if let Some((file, length)) = self.spilt.take() {
            for at in (0..length).step_by(CHUNK_BYTES) {
                sink.write(text);
                text.resize(CHUNK_BYTES.min((length - at) as usize), 0);
                if let Err(error) = file.read_exact_at(text, at) {
                    text.clear();
                    sink.fail(error);
                }
            }
            *spill_room += length;
        }
        let is_whole = self.unfinished.ends_with(b"\n");
        text.append(&mut self.unfinished);
        text.extend((!is_whole).then_some(b'\n'));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endless_line_is_broken_and_loses_nothing() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (mut sink, mut lines, mut room) = (Sink::new(file.as_fd()), Lines::new("[0] "), 300_000);
        for chunk in [b'x'; 1_000_000].chunks(CHUNK_BYTES).chain([&[][..]]) {
            lines.label(chunk, &mut sink, &mut room);
        }
        let text = std::fs::read_to_string(file.path()).unwrap();
        assert_eq!((text.matches('x').count(), room), (1_000_000, 300_000));
        assert!(text.lines().count() > 1 && text.lines().all(|line| line.starts_with("[0] x")));
    }
}
