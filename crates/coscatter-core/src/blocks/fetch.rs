//! One attempt to get a scatter's block from one holder, a batch at a time.
//!
//! Records go to the disk as soon as they have been checked. Invariant: all are from one writing of the block.

use super::assembly::{Assembly, Quantum};
use super::block_store::BlockStore;
use super::message::{Lack, Message, Nonce};
use super::replies::Replies;
use bytes::Bytes;
use coscatter_base::{BlockId, Incarnation, Rank, Time};
use coscatter_channel::{Health, Mail, Topic};
use coscatter_data::combine::{Block, BlockError};
use std::time::Duration;

/// How soon a batch that was refused is asked for again, and how often a holder that a caller waits for is nudged.
const GAP: Duration = Duration::from_millis(200);

pub(super) struct Fetch {
    pub id: BlockId,
    pub nonce: Nonce,
    /// Not if this rank has a file that it only could not load just now.
    pub is_for_disk: bool,
    holder: Rank,
    ends: Option<[Incarnation; 2]>,
    assembly: Assembly,
    /// The records that have come, and are not on the disk yet.
    pub unwritten: Replies,
    /// Only if a caller waits for the block.
    nudge_at: Option<Time>,
    /// Since when the holder has refused the next batch, and when it is asked again.
    refused_since: Option<Time>,
    resume_at: Option<Time>,
    end: Option<End>,
}

/// How a fetch has ended.
pub(super) enum End {
    Whole(Box<Block>),
    /// The holder has written the block again, or records were lost with the channel.
    Interrupted,
    NoMemory,
    Refused(Lack),
    /// The holder has stopped answering. Only a caller is not kept waiting for it.
    Silent,
}

impl Fetch {
    pub fn begin(
        mail: &mut Mail,
        (holder, nonce): (Rank, Nonce),
        id: BlockId,
        assembly: Assembly,
        is_awaited: bool,
    ) -> Fetch {
        let (ends, nudge_at) = (mail.channels.ends(holder), is_awaited.then_some(mail.now + GAP));
        let (unwritten, refused_since, resume_at, end) = Default::default();
        let mut fetch = Fetch {
            id,
            nonce,
            is_for_disk: true,
            holder,
            ends,
            assembly,
            unwritten,
            nudge_at,
            refused_since,
            resume_at,
            end,
        };
        fetch.ask(mail);
        fetch
    }

    /// Asks for the next batch, if that is due.
    pub fn ask(&mut self, mail: &mut Mail) {
        if self.resume_at.is_none()
            && let Some(first) = self.assembly.ask()
        {
            let message = if self.nudge_at.is_some() { Message::FetchNow } else { Message::Fetch };
            mail.send(self.holder, Topic::Results, &message(self.nonce, self.id, first));
        }
    }

    pub fn builds(&self) -> bool {
        self.assembly.builds()
    }

    pub fn has_begun(&self) -> bool {
        self.assembly.has_begun()
    }

    pub fn record(&mut self, record: Bytes) {
        self.assembly.push(self.unwritten.always_count(record));
    }

    pub fn end_batch(&mut self, total: u64, stamp: u64) {
        self.refused_since = None;
        if self.assembly.accepts(stamp) {
            self.assembly.end_batch(total);
        } else {
            self.end = Some(End::Interrupted);
        }
    }

    /// A holder that is short of memory refuses a batch now and then. What has come is kept for so much `patience`.
    pub fn refused(&mut self, now: Time, lack: Lack, patience: Duration) {
        if lack == Lack::Cannot && self.has_begun() && now < *self.refused_since.get_or_insert(now) + patience
        {
            self.assembly.unask();
            self.resume_at = Some(now + GAP);
        } else {
            self.end = Some(End::Refused(lack));
        }
    }

    /// Checks and stores the records that have come.
    pub fn work(
        &mut self,
        mail: &mut Mail,
        block_store: &mut BlockStore,
        quantum: &mut Quantum,
    ) -> Option<End> {
        self.resume_at.take_if(|at| *at <= mail.now);
        let end = self.end.take().or_else(|| {
            let store = |record| {
                if self.is_for_disk {
                    block_store.append(self.id, record)
                }
            };
            match self.assembly.work(quantum, store) {
                Ok(block) => Some(End::Whole(block?.into())),
                Err(BlockError::NoMemory(_)) => Some(End::NoMemory),
                // All that its one writing holds has passed the checksums, and is no block.
                Err(BlockError::Malformed(_)) => Some(End::Refused(Lack::Missing)),
            }
        });
        match end {
            Some(End::Whole(_)) => end,
            _ if mail.channels.ends(self.holder) != self.ends => Some(End::Interrupted),
            Some(_) => end,
            None => self.watch(mail),
        }
    }

    /// A channel notices a silent peer only while it has something to deliver.
    fn watch(&mut self, mail: &mut Mail) -> Option<End> {
        *self.nudge_at.as_mut().filter(|at| **at <= mail.now)? = mail.now + GAP;
        mail.offer(self.holder, Topic::Results, &Message::Nudge);
        (mail.channels.health(mail.now, self.holder) >= Health::Silent).then_some(End::Silent)
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.nudge_at.into_iter().chain(self.resume_at).min()
    }
}
