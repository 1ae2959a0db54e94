//! The last checkpoint's blocks: restoring from them, serving them, and getting them back after a restart.
//!
//! They are never in memory as a whole. Everything goes a record at a time, from a disk.

mod draft;
mod fetcher;
mod index;
mod repair;
mod server;

pub(crate) use draft::Draft;
pub(crate) use index::CheckpointLabel;
pub use index::{CheckpointIndex, Extent};

use super::loads::{Load, Purpose};
use super::message::{Lack, Message};
use super::{BlockStore, Reading, Results};
use bytes::Bytes;
use coscatter_base::codec::encode;
use coscatter_base::{BlockId, Rank, Settings, Time};
use coscatter_channel::{Mail, Topic};
use fetcher::{Asker, Failure, Fetcher};
use repair::{Means, Repair};
use server::{Request, Server};
use std::time::Duration;

pub(super) struct Checkpoints {
    fetcher: Fetcher,
    server: Server,
    repair: Repair,
}

impl Checkpoints {
    pub fn new(settings: &Settings) -> Box<Checkpoints> {
        let window = settings.job_config.restore_window();
        let window_bytes = window as usize * settings.job_config.checkpoint_record_bytes();
        Box::new(Checkpoints {
            fetcher: Fetcher::new(settings.timeout),
            server: Server::new(window, window_bytes),
            repair: Repair::new(window, window_bytes),
        })
    }

    pub fn has_lost(&self, id: BlockId) -> bool {
        self.repair.lost.contains(&id)
    }

    pub fn lost(&self) -> &std::collections::BTreeSet<BlockId> {
        &self.repair.lost
    }

    /// How many blocks this rank's disk lacks, and may yet get.
    pub fn wanted(&self, block_store: &BlockStore) -> usize {
        self.repair.wanted(block_store).count()
    }

    pub fn wants(&self, block_store: &BlockStore, id: BlockId) -> bool {
        self.repair.wanted(block_store).any(|wanted| wanted == id)
    }

    pub fn is_sealing(&self, id: BlockId) -> bool {
        self.repair.sealing == Some(id)
    }

    pub fn is_done(&self, block_store: &BlockStore) -> bool {
        self.repair.is_done(block_store)
    }

    pub fn failing_holder(&self) -> Option<Rank> {
        self.repair.failing_holder()
    }

    pub fn excuse(&mut self, now: Time, absence: Duration) {
        self.fetcher.excuse(now, absence);
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.fetcher.wake_at.into_iter().chain(self.repair.wake_at).min()
    }
}

impl Results {
    fn checkpoint_repair(&mut self) -> (&mut Repair, Means<'_>) {
        let Checkpoints { fetcher, repair, .. } = &mut *self.checkpoints;
        (repair, Means { fetcher, block_store: &mut self.block_store })
    }

    pub(super) fn is_of_last_checkpoint(&self, id: BlockId) -> bool {
        self.commit_state
            .checkpoint()
            .is_some_and(|last| last.block(id.owner) == id && id.owner.0 < last.ranks)
    }

    /// An epoch has begun.
    pub(super) fn restart_checkpoints(&mut self, mail: &mut Mail) {
        self.note_checkpoint();
        let (Some(holders), Checkpoints { fetcher, repair, .. }) = (&self.holders, &mut *self.checkpoints)
        else {
            return;
        };
        repair.restart(&mut Means { fetcher, block_store: &mut self.block_store }, mail.me, holders);
        fetcher.restart(mail, holders);
        self.end_failed_fetches(mail.now);
    }

    pub(super) fn set_checkpoint_owners(&mut self, owners: Vec<Rank>) {
        let (repair, mut means) = self.checkpoint_repair();
        repair.set_owners(&mut means, owners);
    }

    /// The commit state has changed.
    pub(super) fn note_checkpoint(&mut self) {
        self.checkpoints.fetcher.sources.retain(|&id, _| self.commit_state.keeps(id));
        let checkpoint = self.commit_state.checkpoint().cloned();
        let (repair, mut means) = self.checkpoint_repair();
        repair.decided(&mut means, checkpoint.as_ref());
    }

    /// Gets one record for a caller: of the checkpoint, or of a scatter that it opens with another layout.
    pub fn restore(&mut self, mail: &mut Mail, ticket: u64, id: BlockId, number: u64) {
        match self.holders.as_ref().filter(|_| self.commit_state.keeps(id)) {
            Some(holders) => {
                self.checkpoints.fetcher.want(mail, holders, (id, number, Asker::Restore(ticket)))
            }
            None => self.reader.done.push_back((ticket, Reading::Expired(id.round))),
        }
        self.end_failed_fetches(mail.now);
    }

    pub(super) fn give_up_restore(&mut self, ticket: u64) {
        let id = self.checkpoints.fetcher.cancel(Asker::Restore(ticket));
        self.reader.done.extend(id.map(|id| (ticket, Reading::Unavailable(id.owner))));
    }

    /// A file that gives errors is tried all the same, since they may be for other records.
    pub(super) fn serve_restore(&mut self, mail: &mut Mail, request @ (_, id, _): Request) {
        if !self.block_store.is_stored(id) {
            refuse_restore(mail, request, self.lack(id));
        } else if let Some(crowded_out) = self.checkpoints.server.admit(mail, request) {
            refuse_restore(mail, crowded_out, Lack::Busy);
        }
    }

    /// The disk has answered for a request.
    pub(super) fn loaded_to_restore(
        &mut self,
        mail: &mut Mail,
        request: Request,
        record: Result<Bytes, Lack>,
    ) {
        let (to, id, number) = request;
        self.checkpoints.server.done();
        match record {
            Err(lack) => refuse_restore(mail, request, lack),
            Ok(record) if to == mail.me => self.restored(mail, to, (id, number), record),
            Ok(record) => {
                let message = encode(&(Topic::Results, Message::Restored(id, number, record)));
                self.checkpoints.server.send(mail, to, message.into());
            }
        }
    }

    pub(super) fn restored(
        &mut self,
        mail: &mut Mail,
        from: Rank,
        (id, number): (BlockId, u64),
        record: Bytes,
    ) {
        // It carries the acknowledgement, for which the holder's next record may be waiting.
        if from != mail.me {
            mail.offer(from, Topic::Results, &Message::Nudge);
        }
        for asker in self.checkpoints.fetcher.received(mail.now, from, id, number) {
            if let Asker::Restore(ticket) = asker {
                self.reader.done.push_back((ticket, Reading::Record(record.clone())));
            } else {
                let (repair, mut means) = self.checkpoint_repair();
                repair.received(&mut means, mail.now, (id, number), record.clone());
                self.shortage.note_record();
            }
        }
    }

    pub(super) fn not_restored(&mut self, mail: &mut Mail, from: Rank, record: (BlockId, u64), lack: Lack) {
        self.checkpoints.fetcher.refused(mail, from, record, lack);
        self.end_failed_fetches(mail.now);
    }

    fn end_failed_fetches(&mut self, now: Time) {
        while let Some(((id, _, asker), failure)) = self.checkpoints.fetcher.failed.pop_front() {
            let Asker::Restore(ticket) = asker else {
                let (repair, mut means) = self.checkpoint_repair();
                repair.failed(&mut means, now, id, failure);
                if let (Failure::Unreadable(holder), false) = (failure, self.block_store.is_stored(id)) {
                    self.shortage.unreadable(holder);
                }
                continue;
            };
            let reading = match failure {
                Failure::Expired => Reading::Expired(id.round),
                Failure::Lost => Reading::Lost(id.owner),
                Failure::Unavailable | Failure::Unreadable(_) => Reading::Unavailable(id.owner),
            };
            self.reader.done.push_back((ticket, reading));
        }
    }

    /// The disk has answered a flush of some block, or else a seal.
    pub(super) fn note_written(&mut self, now: Time, block: (BlockId, bool), result: &Result<(), String>) {
        let (repair, mut means) = self.checkpoint_repair();
        if let Some(error) = repair.written(&mut means, now, block, result) {
            self.shortage.refused(error);
        }
    }

    pub(super) fn work_on_checkpoint(&mut self, mail: &mut Mail) {
        let Checkpoints { fetcher, repair, .. } = &mut *self.checkpoints;
        fetcher.tick(mail);
        if let Some(holders) = &self.holders {
            repair.advance(&mut Means { fetcher, block_store: &mut self.block_store }, mail, holders);
        }
        self.end_failed_fetches(mail.now);
        while let Some(request @ (from, id, first)) = self.checkpoints.server.next(mail) {
            if self.block_store.sealed.contains(&id) {
                self.load(Load { id, first, purpose: Purpose::Restore(from) });
            } else {
                self.loaded_to_restore(mail, request, Err(self.lack(id)));
            }
        }
    }
}

fn refuse_restore(mail: &mut Mail, (to, id, number): Request, lack: Lack) {
    mail.send(to, Topic::Results, &Message::NotRestored(id, number, lack));
}
