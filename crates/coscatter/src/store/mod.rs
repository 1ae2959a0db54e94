//! A rank's disk: its saved state and its blocks, in one locked folder, served by one thread.
//!
//! A fault of the disk is an error in a reply. What is read at the start and is wrong is set aside.
//! A store of another format or of another job is refused untouched. One with a history is only read until the
//! core's first write, which comes after every rank has joined the recovery, and so after every store has accepted the job.
//! What cannot be read is never given up, since the error may pass.

mod annex;
mod backlog;
mod beside;
mod block;
mod entries;
mod export;
mod files;
mod folder;
mod foreign;
mod format;
mod glance;
mod holder;
mod job;
mod location;
mod lock;
mod loose;
mod names;
mod owner;
mod path;
mod permit;
mod quarantine;
mod restore;
mod serving;
mod slot;
mod spill;
mod state;
#[cfg(test)]
mod tests;
mod upgrade;
mod vacated;

pub(crate) use annex::await_release;
pub use export::Export;
pub(crate) use export::{confirmed, layout_in};
pub(crate) use folder::Place;
pub use job::job_in_store;
pub(crate) use job::{MAX_NAME_BYTES, has_world, holds_unclosed_job};
pub use loose::{read_in_store, write_in_store};
pub(crate) use owner::{Applicant, MAIN_WORLD, Refusal, Resumes, quoted, world_name};
pub use path::sync as sync_folder;
pub(crate) use permit::{Beginning, PermitFile};
pub use permit::{grant as grant_permit, make_job, new_job};
pub use restore::{Restored, restore_stores};
pub(crate) use serving::Serving;

use crate::error::{Error, Result};
use bytes::Bytes;
use coscatter_base::{BlockId, DiskReply, DiskRequest, Location, OtherStore, Rank, SHORT_BATCH_BYTES};
use files::{Files, is_beyond_repair, is_shortage};
use folder::{Folder, SUPERSEDED, Standing};
use job::{Claim, End};
use quarantine::Quarantine;
use rustix::fs::OFlags;
use state::StateFile;
use std::io;
use std::time::{Duration, Instant};
use vacated::Vacated;

const OVERTAKEN: &str =
    "another start of this rank still writes to it, or has since; end one of the two, and restart this rank";
const BEGUN_ELSEWHERE: &str = "another start with this id and world name has just begun the job on another store, and a job \
     begins only once. Give each case its own id, or its own COSCATTER_WORLD";

/// What a store held when it was opened. All of it is verified, and durable once a save has succeeded.
#[derive(Debug, PartialEq)]
pub(crate) struct Found {
    pub id: u64,
    pub location: Location,
    pub saved: Option<Bytes>,
    /// The sealed blocks, each with its first record.
    pub blocks: Vec<(BlockId, Bytes)>,
    /// Other files were damaged, and are set aside.
    pub has_damaged: bool,
}

pub(crate) struct Store {
    /// Paths from its folder that must not look old either.
    pub in_use: Vec<std::path::PathBuf>,
    /// It is spent with the first save that has an epoch.
    pub unspent_permit: Option<PermitFile>,
    claim: Claim,
    /// See [`Store::prepare`].
    is_prepared: bool,
    /// What shows that another process has the store, so that this one must write nothing more.
    ousted_by: Option<&'static str>,
    /// Other ranks' stores that this one holds, by their folders.
    annexed: Vec<(Rank, Store)>,
    vacated: Vec<Vacated>,
    /// Requests to read all files again that have no answer yet.
    rereads: usize,
    spill: spill::SpillFile,
    files: Files,
    state: StateFile,
    quarantine: Quarantine,
    folder: Folder,
    /// For a temporary store: the folder whose making says that all stores beside this one are out of date.
    pub after_close: Option<std::path::PathBuf>,
    /// It comes after `folder`, whose removal makes room.
    close_note: Option<CloseNote>,
}

/// Makes that folder, and again when it is dropped, since a full disk may have had no room for it.
struct CloseNote(std::path::PathBuf);

impl CloseNote {
    fn write(&self) {
        if let (Ok(()), Some(above)) = (crate::os::private::create_folder(&self.0), self.0.parent()) {
            let _ = path::open(above, false).and_then(|it| path::sync(&it));
        }
    }
}

impl Drop for CloseNote {
    fn drop(&mut self) {
        self.write();
    }
}

impl Store {
    /// Locks the folder, making it if need be, and checks all that it holds.
    pub fn open(place: Place, applicant: impl Into<Applicant>) -> Result<(Store, Found)> {
        Store::try_open(place.clone(), applicant.into()).map_err(|error| Store::not_opened(&place, error))
    }

    pub fn not_opened(place: &Place, error: io::Error) -> Error {
        Error::from_io(format!("opening the store {}", place.path().display()), error)
    }

    /// Like [`Store::open`]. The error holds a [`Refusal`] if the store is another job's or world's.
    pub fn try_open(place: Place, applicant: Applicant) -> io::Result<(Store, Found)> {
        let random = || getrandom::u64().map_err(|error| io::Error::other(error.to_string()));
        let mut folder = Folder::take(place.clone(), applicant.has_lease)?;
        if folder.is_temporary() && job::is_discarded(folder.open(names::JOB, OFlags::RDONLY)) {
            folder.discard_if_temporary();
            drop(folder);
            folder = Folder::lock(place)?;
        }
        let claimed = foreign::check(folder.directory()).and_then(|()| Claim::new(&folder, applicant));
        let claim = claimed.inspect_err(|_| folder.leave_untouched())?;
        let (mut state, saved) = StateFile::open(&folder, random()?)?;
        state.check_fenceable(&folder).inspect_err(|_| folder.leave_untouched())?;
        let location = location::locate(&folder, &mut state, saved.as_deref())?;
        let (files, blocks) = Files::open(&folder, random()?)?;
        let quarantine = Quarantine::open(&folder, random()?)?;
        let has_damaged =
            claim.has_damaged(&folder) || state.is_damaged() || files.has_damaged() || !quarantine.is_empty();
        let found = Found { id: state.id(), location, saved, blocks, has_damaged };
        let mut store = Store {
            in_use: Vec::new(),
            unspent_permit: None,
            claim,
            is_prepared: false,
            ousted_by: None,
            annexed: Vec::new(),
            vacated: Vec::new(),
            rereads: 0,
            spill: Default::default(),
            files,
            state,
            quarantine,
            folder,
            after_close: None,
            close_note: None,
        };
        if store.claim.has_history {
            store.state.sync()?;
        } else {
            match store.prepare() {
                // It has no room to fence an earlier start, so it tries again at its first write, like any other.
                Err(_) if store.state.is_contested && store.ousted_by.is_none() => {}
                prepared => prepared.and_then(|()| store.state.leave_blank())?,
            }
        }
        Ok((store, found))
    }

    pub fn has_neighbours(&self) -> bool {
        !beside::is_alone(&self.folder)
    }

    pub fn look_beside(&self) -> Vec<OtherStore> {
        beside::look((&self.folder, &self.claim.applicant), !self.state.is_new()).unwrap_or_default()
    }

    /// Makes the store ready for writes, unless it is: records the job's id, and puts in order what `open` found.
    fn prepare(&mut self) -> io::Result<()> {
        let Store { claim, is_prepared: false, files, state, quarantine, folder, .. } = self else {
            return self.state.fill(&mut self.folder);
        };
        let mut note_loss = |error| match state::is_lost(&error) {
            true => io::Error::other(*self.ousted_by.insert(OVERTAKEN)),
            false => error,
        };
        state.take_over(folder, quarantine).map_err(&mut note_loss)?;
        // A seal changes no state, and the core must not take this store for one that lacks the block.
        if files.end_inventory(folder, state.is_contested)? {
            return Err(note_loss(io::ErrorKind::ResourceBusy.into()));
        }
        files.tidy(folder, quarantine);
        claim.write(folder, quarantine)?;
        state.mend(folder).map_err(note_loss)?;
        files.make_durable(folder)?;
        // Without a state a new job may begin here, and its later processes must not take these for its own.
        if state.is_new() {
            quarantine.orphan(folder)?;
        }
        folder.sync()?;
        self.is_prepared = true;
        Ok(())
    }

    /// The first save that has an epoch reserves the permit before it, and spends it afterwards.
    fn save_own(&mut self, state: &Bytes) -> io::Result<()> {
        let Some(permit) =
            self.unspent_permit.as_mut().filter(|_| !coscatter_control::has_only_promised(state))
        else {
            return self.state.save(&mut self.folder, state);
        };
        if !permit.reserve(self.state.id())? {
            return Err(io::Error::other(*self.ousted_by.insert(BEGUN_ELSEWHERE)));
        }
        self.state.save(&mut self.folder, state)?;
        permit.spend()?;
        self.unspent_permit = None;
        Ok(())
    }

    /// Mends what has been done to the store from outside, reports the blocks that have gone, and keeps all
    /// files from looking old.
    fn scrub(&mut self, at_once: bool, reply: &mut impl FnMut(DiskReply)) {
        if self.is_prepared {
            // If these fail, the next scrub tries again.
            let _ = self.state.secure(&mut self.folder).and_then(|()| self.state.check_length());
            if self
                .folder
                .visit(names::JOB)
                .map_or_else(|error| is_beyond_repair(&error), |job| job.st_size == 0)
            {
                let _ = self.folder.check_present().and_then(|()| self.claim.record.write(&self.folder));
            }
            self.state.keep_reserve(&self.folder);
            let state = self.folder.lock.name.to_string();
            [&state, names::STATE, "."].into_iter().for_each(|name| _ = self.folder.visit(name));
            self.in_use.iter().for_each(|path| _ = self.folder.visit(path));
            self.quarantine.visit(&self.folder);
        }
        for (id, error) in self.files.visit(&self.folder, at_once) {
            self.report(id, &error, reply);
        }
    }

    /// Goes on reading the files that are due, for about so long.
    fn reread(&mut self, time: Duration, reply: &mut impl FnMut(DiskReply)) {
        let began = Instant::now();
        while self.files.can_reread() {
            match self.files.reread_some(&self.folder) {
                Some((id, Ok(()))) => reply(DiskReply::Readable(id)),
                Some((id, Err(error))) => self.report(id, &error, reply),
                None => {}
            }
            if began.elapsed() >= time {
                break;
            }
        }
        if self.rereads > 0 && self.files.are_reread() && self.ousted_by.is_none() {
            (0..std::mem::take(&mut self.rereads)).for_each(|_| reply(DiskReply::Reread));
        }
    }

    /// Says what an error shows about a block's file.
    fn report(&mut self, id: BlockId, error: &io::Error, reply: &mut impl FnMut(DiskReply)) {
        if !is_shortage(error) && !self.is_ousted() {
            let finding = if is_beyond_repair(error) { DiskReply::Gone } else { DiskReply::Unreadable };
            reply(finding(id, self.explain(error)));
        }
    }

    /// Whether another process has the store. That one deletes the blocks that expire, which must not pass for lost here.
    fn is_ousted(&mut self) -> bool {
        if self.state.is_overtaken(&self.folder) {
            self.ousted_by.get_or_insert(OVERTAKEN);
        }
        self.check_standing().is_err()
    }

    /// Fails for good once another process has the store.
    fn check_standing(&mut self) -> Result<()> {
        if self.folder.standing().is_ok_and(|it| it == Standing::Superseded) {
            self.ousted_by.get_or_insert(SUPERSEDED);
        }
        let Some(why) = self.ousted_by else { return Ok(()) };
        Err(Error::from_io(format!("using the store {}", self.folder.path().display()), why))
    }

    fn stop(&mut self) {
        self.files.remove_spares(&self.folder);
        if !self.is_prepared && self.claim.record.end == End::Unclosed {
            self.folder.leave_untouched();
        }
    }

    fn close(&mut self) {
        self.close_note = self.after_close.take().map(CloseNote);
        self.close_note.iter().for_each(CloseNote::write);
        self.claim.record.end = if self.folder.is_temporary() { End::Discarded } else { End::Kept };
        // If this fails, a launcher keeps a store that it could have removed.
        let _ = self.claim.record.write(&self.folder);
        self.folder.discard_if_temporary();
    }

    /// Carries out requests in order. Seals with only other blocks' records between them are a group commit:
    /// the disk is given all those blocks before the first is waited for, and they share one sync of the folder.
    fn carry_out(
        &mut self,
        requests: impl IntoIterator<Item = DiskRequest>,
        reply: &mut impl FnMut(DiskReply),
    ) {
        let mut sealed = Vec::new();
        for request in requests {
            if !matches!(&request, DiskRequest::Append(id, _) | DiskRequest::Seal(id) if !sealed.contains(id))
            {
                self.confirm(&mut sealed, reply);
            }
            // Only a save is reported as failed for this. Blocks can do without it, and the next write tries again.
            let only_reads = matches!(
                request,
                DiskRequest::Load(..)
                    | DiskRequest::LoadOne(..)
                    | DiskRequest::LoadFew(..)
                    | DiskRequest::CheckBlocks
                    | DiskRequest::Reread
                    | DiskRequest::LookBeside
                    | DiskRequest::FindStores(..)
                    | DiskRequest::Annex(_)
            );
            let writes_state =
                matches!(request, DiskRequest::Save(_)) || (!only_reads && self.state.is_blank);
            if writes_state && self.state.is_overtaken(&self.folder) {
                self.ousted_by.get_or_insert(OVERTAKEN);
            }
            let prepared = if only_reads || self.ousted_by.is_some() { Ok(()) } else { self.prepare() };
            if self.ousted_by.is_some() {
                return;
            }
            match request {
                DiskRequest::CheckBlocks => self.scrub(true, reply),
                DiskRequest::Reread => {
                    self.files.reread_all();
                    self.rereads += 1;
                }
                DiskRequest::LookBeside => {
                    let mut stores = self.look_beside();
                    stores.iter_mut().for_each(|store| _ = beside::list_blocks(store));
                    reply(DiskReply::Beside(stores));
                }
                DiskRequest::FindStores(part, parts) => reply(DiskReply::Found(beside::find(
                    (&self.folder, &self.claim.applicant),
                    (part, parts),
                ))),
                DiskRequest::Annex(ranks) => reply(DiskReply::Annexed(self.annex(&ranks))),
                DiskRequest::SaveAnnexed(states) => {
                    self.folder.keep_for_restart();
                    let prepared = prepared.map_err(|error| self.explain(&error));
                    reply(DiskReply::Saved(prepared.and_then(|()| self.save_annexed(&states))));
                }
                DiskRequest::ReleaseAnnexed => self.release_annexed(),
                DiskRequest::DropAnnexed(blocks) => self.drop_annexed(&blocks),
                DiskRequest::Append(id, record) => {
                    self.state.note_joined(&self.folder);
                    self.files.append(&self.folder, id, record);
                }
                DiskRequest::Seal(id) => {
                    self.files.finish(&self.folder, id);
                    sealed.push(id);
                }
                DiskRequest::Remove(id) => self.files.remove(&self.folder, id),
                DiskRequest::Discard(id) => self.files.discard(&self.folder, id),
                DiskRequest::SetAside(id) => self.files.set_aside(&self.folder, &mut self.quarantine, id),
                DiskRequest::Orphan(id) => self.files.orphan(&self.folder, &mut self.quarantine, id),
                DiskRequest::Trim => self.files.remove_spares(&self.folder),
                DiskRequest::DropDamaged => self.settle_damaged(Quarantine::delete),
                DiskRequest::KeepDamaged => self.settle_damaged(Quarantine::keep),
                DiskRequest::Save(state) => {
                    self.folder.keep_for_restart();
                    let saved = prepared.and_then(|()| self.save_own(&state));
                    if saved.as_ref().is_err_and(state::is_lost) {
                        self.ousted_by.get_or_insert(SUPERSEDED);
                    }
                    reply(DiskReply::Saved(saved.map_err(|error| self.explain(&error))));
                }
                DiskRequest::Spill(request) => {
                    if let Some(answer) = self.spill.carry_out(&self.folder, request) {
                        reply(DiskReply::Spilled(answer.map_err(|error| self.explain(&error))));
                    }
                }
                DiskRequest::Flush(id) => {
                    let flushed = self.files.flush(&self.folder, id);
                    reply(DiskReply::Flushed(id, flushed.map_err(|error| self.explain(&error))));
                }
                DiskRequest::Load(id, first) => self.load(id, first, self.files.batch_bytes, reply),
                DiskRequest::LoadOne(id, number) => self.load(id, number, 1, reply),
                DiskRequest::LoadFew(id, first) => self.load(id, first, SHORT_BATCH_BYTES, reply),
            }
        }
        self.confirm(&mut sealed, reply);
    }

    fn load(&mut self, id: BlockId, first: u64, batch_bytes: usize, reply: &mut impl FnMut(DiskReply)) {
        match self.files.load(&self.folder, id, first, batch_bytes) {
            Err(error) if is_shortage(&error) => reply(DiskReply::NotNow(id, self.explain(&error))),
            Err(error) if self.is_ousted() || !is_beyond_repair(&error) => {
                self.files.distrust(id);
                self.report(id, &error, reply);
                reply(DiskReply::NotNow(id, self.explain(&error)));
            }
            batch => reply(DiskReply::Loaded(id, batch.map_err(|error| self.explain(&error)))),
        }
    }

    /// Makes finished blocks and their names durable, and only then answers for them.
    fn confirm(&mut self, sealed: &mut Vec<BlockId>, reply: &mut impl FnMut(DiskReply)) {
        if sealed.is_empty() {
            return;
        }
        let written = Vec::from_iter(sealed.drain(..).map(|id| (id, self.files.seal(&self.folder, id))));
        let mut synced = self.files.sync_names(&self.folder);
        if synced.is_err() && self.folder.standing().is_ok_and(|it| it == Standing::Deleted) {
            synced = self.state.secure(&mut self.folder).and_then(|()| self.files.sync_names(&self.folder));
        }
        for (id, written) in written {
            let outcome = written.as_ref().and(synced.as_ref()).copied();
            reply(DiskReply::Sealed(id, outcome.map_err(|error| self.explain(error))));
        }
    }

    /// The cause comes first, because a fault's text is cut short.
    fn explain(&self, error: &io::Error) -> String {
        format!("{error}, in {}", self.folder.path().display())
    }
}
