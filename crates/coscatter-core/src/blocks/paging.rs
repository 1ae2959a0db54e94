//! Answers reads from a block's file, for the blocks of a smaller job, which the memory bound has no room for.
//!
//! A *pass* serves several reads of one block, and loads only the records that may have their values. The first passes
//! learn which range each record has. Invariant: one short batch is in memory at a time.

use super::loads::{Load, Purpose};
use super::message::{Message, Nonce, Refusal, Words};
use super::{Results, value_places};
use bytes::Bytes;
use coscatter_base::{Batch, BlockId, CommitState, Rank, Spec, Time};
use coscatter_channel::Mail;
use coscatter_data::combine::{Block, BlockError, Piece, Recycler, Run};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// A read of up to so many cells needs few records, so it never has a whole block loaded.
const FEW_CELLS: usize = 64;

#[derive(Default)]
pub(super) struct Paging {
    directories: BTreeMap<BlockId, Directory>,
    waiting: VecDeque<(BlockId, Read)>,
    pass: Option<Pass>,
    /// When the readers are told to ask again, unless the disk has answered. A hung disk must not use up their questions.
    pub wake_at: Option<Time>,
}

struct Read {
    from: Rank,
    nonce: Nonce,
    /// Places, until their values take their place.
    words: Vec<u64>,
}

/// The ranges of a file's first pieces. Record 0 is its label.
#[derive(Default)]
struct Directory {
    stamp: Option<u64>,
    pieces: Vec<Range<u64>>,
}

struct Pass {
    id: BlockId,
    reads: Vec<Read>,
    /// Each place that is wanted, in order, with its read and its position there.
    wanted: Vec<(u64, u32, u32)>,
    found: usize,
    /// The record that the disk is asked for.
    next: u64,
}

impl Paging {
    pub fn prune(&mut self, commit_state: &CommitState) {
        self.directories.retain(|&id, _| commit_state.keeps(id));
    }

    /// Takes the oldest read, and later ones of its block up to about `most_values`.
    fn next_pass(&mut self, most_values: usize) -> Option<Pass> {
        let (id, mut reads, mut wanted) = (self.waiting.front()?.0, Vec::new(), Vec::new());
        for (its, read) in std::mem::take(&mut self.waiting) {
            if its == id && wanted.len() < most_values {
                wanted.extend(read.words.iter().zip(0..).map(|(&place, at)| (place, reads.len() as u32, at)));
                reads.push(read);
            } else {
                self.waiting.push_back((its, read));
            }
        }
        wanted.sort_unstable();
        Some(Pass { id, reads, wanted, found: 0, next: 1 })
    }
}

impl Pass {
    fn within(&self, range: &Range<u64>) -> Range<usize> {
        let [start, end] = [range.start, range.end].map(|at| self.wanted.partition_point(|it| it.0 < at));
        start..end
    }

    /// Takes the wanted values from the next record, and gives its range.
    fn sift(&mut self, spec: &Spec, record: &Bytes, run: &mut Run) -> Result<Range<u64>, BlockError> {
        let Piece { offset, width } = Piece::decode(spec.ty, record, run)?;
        let range = offset..offset.saturating_add(width);
        let wanted = &self.wanted[self.within(&range)];
        if !wanted.is_empty() {
            // So vast a block stays packed.
            let mut part = Block::of(spec, u64::MAX, &Recycler::default());
            part.insert(offset, width, run)?;
            for &(place, read, at) in wanted {
                self.reads[read as usize].words[at as usize] = part.raw(place).expect("it lies in the piece");
            }
        }
        (self.found, self.next) = (self.found + wanted.len(), self.next + 1);
        Ok(range)
    }
}

impl Results {
    /// Whether a read of so many cells is answered from the file, if its block is not in memory.
    pub(super) fn is_paged(&self, id: BlockId, cells: usize) -> bool {
        let job = &self.settings.job_config;
        let is_paged =
            |ranks: u32| ranks < job.size && (cells <= FEW_CELLS || !job.can_cache_block_of(ranks));
        self.commit_state.readable().any(|record| record.block(id.owner) == id && is_paged(record.ranks))
    }

    pub(super) fn page(
        &mut self,
        mail: &mut Mail,
        id: BlockId,
        (from, nonce): (Rank, Nonce),
        cells: (u32, &Words),
    ) {
        if from != mail.me && !self.replies.has_room_for(cells.1.len().saturating_mul(cells.0 as usize)) {
            return self.reply(mail, from, Message::Refusal(nonce, Refusal::NotYet));
        }
        self.paging.waiting.push_back((id, Read { from, nonce, words: value_places(cells.0, cells.1) }));
        self.paging.wake_at.get_or_insert(mail.now + self.settings.timeout);
        if self.paging.pass.is_none() {
            self.end_pass(mail, None);
        }
    }

    /// Answers the reads of the pass, if there is one, and begins the next.
    pub(super) fn end_pass(&mut self, mail: &mut Mail, refusal: Option<Refusal>) {
        for Read { from, nonce, words } in self.paging.pass.take().into_iter().flat_map(|pass| pass.reads) {
            let values = || Message::Values(nonce, Words::new(&words, 0));
            self.reply(mail, from, refusal.map_or_else(values, |why| Message::Refusal(nonce, why)));
        }
        // Its list then takes a quarter as much as all ranks' questions.
        let job_config = &self.settings.job_config;
        self.paging.pass = self.paging.next_pass(job_config.read_values() * job_config.size as usize / 2);
        self.paging.wake_at = None;
        self.load_page(mail.now);
    }

    fn load_page(&mut self, now: Time) {
        let Some(pass) = &mut self.paging.pass else { return };
        let known = self.paging.directories.entry(pass.id).or_default().pieces.iter();
        pass.next +=
            known.skip(pass.next as usize - 1).take_while(|it| pass.within(it).is_empty()).count() as u64;
        let load = Load { id: pass.id, first: pass.next, purpose: Purpose::Page };
        self.paging.wake_at = Some(now + self.settings.timeout);
        self.load(load);
    }

    pub(super) fn paged(&mut self, mail: &mut Mail, Batch { records, total, stamp }: Batch) {
        let Some(pass) = &mut self.paging.pass else { return };
        let (id, mut run) = (pass.id, Run::default());
        let directory = self.paging.directories.entry(id).or_default();
        let spec = self.commit_state.readable().find(|it| it.block(id.owner) == id).map(|it| it.spec);
        // Another writing of the block has its pieces in other cuts.
        let Some(spec) = spec.filter(|_| *directory.stamp.get_or_insert(stamp) == stamp) else {
            self.paging.directories.remove(&id);
            return self.end_pass(mail, Some(Refusal::NotYet));
        };
        // The last record is no piece.
        for record in records.iter().take(total.saturating_sub(pass.next + 1) as usize) {
            let is_new = pass.next as usize > directory.pieces.len();
            match pass.sift(&spec, record, &mut run) {
                Ok(range) => directory.pieces.extend(is_new.then_some(range)),
                Err(error) => {
                    if let BlockError::Malformed(_) = error {
                        self.unusable(mail, id, &error.to_string());
                    }
                    return self.end_pass(mail, Some(Refusal::NotYet));
                }
            }
        }
        if pass.found == pass.wanted.len() {
            self.end_pass(mail, None);
        } else if records.is_empty() || pass.next + 1 >= total {
            self.end_pass(mail, Some(Refusal::Missing));
        } else {
            self.load_page(mail.now);
        }
    }

    /// The pass stays until the disk answers, with nothing to find.
    pub(super) fn put_off_paged_reads(&mut self, mail: &mut Mail) {
        if self.paging.wake_at.take_if(|at| *at <= mail.now).is_none() {
            return;
        }
        let mut reads = Vec::from_iter(self.paging.waiting.drain(..).map(|(_, read)| read));
        if let Some(pass) = &mut self.paging.pass {
            reads.append(&mut pass.reads);
            (pass.wanted, pass.found) = (Vec::new(), 0);
        }
        reads
            .into_iter()
            .for_each(|it| self.reply(mail, it.from, Message::Refusal(it.nonce, Refusal::NotYet)));
    }
}
