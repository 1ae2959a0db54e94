//! A rank's disk: its saved state and its blocks, in one locked folder, served by one thread.
//!
//! A fault of the disk is an error in a reply. What is read at the start and is wrong is set aside.
//! A store of another format or of another job is refused untouched.
//! What cannot be read is never given up, since the error may pass.

mod backlog;
mod block;
mod files;
mod folder;
mod format;
mod job;
mod quarantine;
mod state;
#[cfg(test)]
mod tests;

pub(crate) use folder::Place;
pub(crate) use job::MAX_NAME_BYTES;
pub use job::holds_unclosed_job;

use crate::error::{Error, Result};
use crate::logs::Logs;
use crate::threads;
use backlog::Backlog;
use bytes::Bytes;
use coscatter_core::model::{BlockId, DiskReply, DiskRequest};
use files::{Files, is_beyond_repair};
use folder::Folder;
use job::JobRecord;
use quarantine::Quarantine;
use state::StateFile;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

/// What a store held when it was opened. All of it is verified and durable.
#[derive(Debug, PartialEq)]
pub(crate) struct Found {
    pub id: u64,
    pub saved: Option<Bytes>,
    /// The sealed blocks, each with its first record.
    pub blocks: Vec<(BlockId, Bytes)>,
    /// Other files were damaged, and have been set aside.
    pub has_damaged: bool,
}

pub(crate) struct Store {
    job: JobRecord,
    files: Files,
    state: StateFile,
    quarantine: Quarantine,
    folder: Folder,
}

impl Store {
    /// Locks the folder, making it if need be, and checks all that it holds.
    pub fn open(place: Place, job_name: &str) -> Result<(Store, Found)> {
        let doing = format!("opening the store {}", place.path().display());
        let random = || getrandom::u64().map_err(|error| io::Error::other(error.to_string()));
        let open = || {
            let mut folder = Folder::lock(place)?;
            let is_ours =
                |name: &str| [folder::STATE, job::FILE].contains(&name) || name.starts_with(files::PREFIX);
            let claimed = format::check(&folder, is_ours).and_then(|()| {
                let mut quarantine = Quarantine::open(&folder, random()?)?;
                Ok((job::claim(&folder, &mut quarantine, job_name)?, quarantine))
            });
            let (job, mut quarantine) = claimed.inspect_err(|_| folder.leave_untouched())?;
            let set_aside = |bytes: &[u8]| quarantine.copy(&folder, folder::STATE, bytes);
            let opened = folder.state_file().and_then(|file| StateFile::open(file, random()?, set_aside));
            if !matches!(opened, Ok((_, None))) {
                folder.keep_for_restart();
            }
            let (state, saved) = opened?;
            let (files, blocks) = Files::open(&folder, &mut quarantine, random()?)?;
            // Without a state a new job may begin here, and its later processes must not take these for its own.
            if saved.is_none() {
                quarantine.orphan(&folder)?;
            }
            let found = Found { id: state.id(), saved, blocks, has_damaged: !quarantine.is_empty() };
            io::Result::Ok((Store { job, files, state, quarantine, folder }, found))
        };
        open().map_err(|error| Error::from_io(doing, error))
    }

    /// Starts the store's thread. It reports each reply, or an error if it has died.
    pub fn serve(mut self, report: impl Fn(Result<DiskReply>) + Send + 'static) -> Result<Serving> {
        let ((orders, inbox), backlog) = (channel(), Arc::new(Backlog::default()));
        let (waiting, subscriber) = (backlog.clone(), tracing::dispatcher::get_default(Clone::clone));
        let thread = threads::spawn("coscatter-store", move || {
            let _logs = Logs::share(subscriber);
            if let Err(error) =
                threads::contain(|| self.run(&inbox, &waiting, &mut |reply| report(Ok(reply))))
            {
                report(Err(error));
            }
        })?;
        Ok(Serving { orders, backlog, thread: Some(thread) })
    }

    fn run(&mut self, inbox: &Receiver<Order>, backlog: &Backlog, reply: &mut impl FnMut(DiskReply)) {
        for order in inbox {
            match order {
                Order::Work => self.carry_out(backlog.take(), reply),
                Order::Close => self.close(),
                Order::Stop => return,
            }
        }
    }

    fn close(&mut self) {
        self.job.is_closed = true;
        // If this fails, a launcher keeps a store that it could have removed.
        let _ = self.job.write(&self.folder);
        self.folder.discard_if_temporary();
    }

    /// Carries out requests in order. Seals with no other reply between them share one sync of the folder.
    fn carry_out(&mut self, requests: Vec<DiskRequest>, reply: &mut impl FnMut(DiskReply)) {
        let mut sealed = Vec::new();
        for request in requests {
            match request {
                DiskRequest::Append(id, record) => self.files.append(&self.folder, id, &record),
                DiskRequest::Seal(id) => sealed.push((id, self.files.seal(&self.folder, id))),
                DiskRequest::Remove(id) => self.files.remove(&self.folder, id),
                DiskRequest::SetAside(id) => self.files.set_aside(&self.folder, &mut self.quarantine, id),
                DiskRequest::DropDamaged => self.quarantine.delete(&self.folder),
                DiskRequest::KeepDamaged => self.quarantine.keep(&self.folder),
                DiskRequest::Save(state) => {
                    self.confirm(&mut sealed, reply);
                    self.folder.keep_for_restart();
                    let saved = self.state.save(&state).and_then(|()| self.folder.check_present());
                    reply(DiskReply::Saved(saved.map_err(|error| self.explain(&error))));
                }
                DiskRequest::Load(id) => {
                    self.confirm(&mut sealed, reply);
                    reply(match self.files.load(&self.folder, id) {
                        Err(error) if !is_beyond_repair(&error) => {
                            DiskReply::NotNow(id, self.explain(&error))
                        }
                        records => DiskReply::Loaded(id, records.map_err(|error| self.explain(&error))),
                    });
                }
            }
        }
        self.confirm(&mut sealed, reply);
    }

    /// Makes the names of sealed blocks durable, and only then answers for them.
    fn confirm(&mut self, sealed: &mut Vec<(BlockId, io::Result<()>)>, reply: &mut impl FnMut(DiskReply)) {
        if sealed.is_empty() {
            return;
        }
        let synced = self.files.sync_names(&self.folder);
        for (id, written) in sealed.drain(..) {
            let outcome = written.as_ref().and(synced.as_ref()).copied();
            reply(DiskReply::Sealed(id, outcome.map_err(|error| self.explain(error))));
        }
    }

    /// The cause comes first, because a fault's text is cut short.
    fn explain(&self, error: &io::Error) -> String {
        format!("{error}, in {}", self.folder.path().display())
    }
}

enum Order {
    /// There is a backlog.
    Work,
    Close,
    Stop,
}

/// A store at work. Dropping this waits for the requests made so far, and gives up the lock.
pub(crate) struct Serving {
    orders: Sender<Order>,
    backlog: Arc<Backlog>,
    thread: Option<JoinHandle<()>>,
}

impl Serving {
    /// Queues requests. The core's memory bound covers what waits here.
    pub fn request(&self, requests: Vec<DiskRequest>) {
        if self.backlog.add(requests) {
            // If the thread has died, it has reported that.
            let _ = self.orders.send(Order::Work);
        }
    }

    /// The job is over: nobody will look for a temporary store again.
    pub fn close(self) {
        let _ = self.orders.send(Order::Close);
    }
}

impl Drop for Serving {
    fn drop(&mut self) {
        let _ = self.orders.send(Order::Stop);
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}
