//! The blocks that this rank holds, in memory and on its disk.

use super::message::Message;
use bytes::Bytes;
use coscatter_base::codec::encode;
use coscatter_base::{BlockId, CommitState, DiskRequest, EpochId, Rank, Round, Spec, Subarray};
use coscatter_channel::{Mail, Topic};
use coscatter_data::combine::Block;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// The first record of a stored block. Its pieces follow, and the last is its owner's first index, or empty.
#[derive(Serialize, Deserialize)]
pub struct Label {
    /// What its round computed.
    pub spec: Spec,
    /// How many values it has, touched or not.
    pub values: u64,
    /// Where it lies in the array, unless its round was stored before format 6.
    pub subarray: Option<Subarray>,
    /// What the writer knew to be decided, which shows it up if the log's disks turn out to be old.
    pub memory: Bytes,
}

#[derive(Default)]
pub(crate) struct BlockStore {
    /// This rank's own blocks.
    pub(super) blocks: BTreeMap<BlockId, Arc<Block>>,
    /// Its blocks beyond `keep`, of rounds that a checkpoint pins or an earlier start kept. One of a smaller job counts as several.
    /// The memory bound has no room for them.
    pub(super) surplus: BTreeSet<BlockId>,
    /// The copy, or the surplus block, that was read last.
    pub(super) cached: Option<(BlockId, Arc<Block>)>,
    /// Blocks and copies on the disk, and those of them that are whole and synced.
    pub(super) written: BTreeSet<BlockId>,
    pub(super) sealed: BTreeSet<BlockId>,
    /// The sealed blocks whose files give errors. Such a file stays until a new one is sealed, since it may be the last.
    pub(super) unreadable: BTreeSet<BlockId>,
    /// The blocks of which a writing has begun and not ended.
    drafts: BTreeSet<BlockId>,
    /// The blocks of the stores that were annexed for the next epoch.
    pub(super) annexed: BTreeSet<BlockId>,
    /// The first index of each owner's latest call. It can come before this rank is in that round, or that epoch.
    first_indices: BTreeMap<Rank, (BlockId, u64)>,
    /// Blocks that have all their pieces, and wait for that.
    unindexed: BTreeSet<BlockId>,
    /// Blocks that had expired when this process joined. After a restore that missed some stores, they may be the last whole results.
    pub(super) withheld: BTreeSet<BlockId>,
    /// The store has set damaged files aside, and has not been told what becomes of them.
    pub has_damaged: bool,
    /// The last round of which this process has set a file aside.
    pub(super) last_damaged: Round,
    pub disk: VecDeque<DiskRequest>,
}

impl BlockStore {
    pub fn new(stored: impl Iterator<Item = BlockId>) -> BlockStore {
        let written: BTreeSet<BlockId> = stored.collect();
        BlockStore { sealed: written.clone(), written, ..BlockStore::default() }
    }

    /// The disk has taken these from another store.
    pub fn acquire(&mut self, blocks: &[BlockId]) {
        self.written.extend(blocks);
        self.sealed.extend(blocks);
        self.annexed.extend(blocks);
        // That store may have some.
        self.has_damaged = true;
    }

    pub fn block(&self, id: BlockId) -> Option<&Arc<Block>> {
        self.blocks.get(&id).or(self
            .cached
            .as_ref()
            .filter(|(cached, _)| *cached == id)
            .map(|(_, block)| block))
    }

    /// Holds this rank's block until its round fails or expires.
    pub fn hold(&mut self, id: BlockId, block: Block) {
        if self.surplus.contains(&id) {
            self.cached = Some((id, Arc::new(block)));
        } else {
            self.blocks.insert(id, Arc::new(block));
        }
    }

    /// Whether this rank's block of a kept round must be loaded before it can be given.
    pub fn is_unloaded(&self, round: Round) -> bool {
        self.surplus.iter().any(|&id| id.round == round && self.block(id).is_none())
    }

    pub fn begin(&mut self, id: BlockId, label: &Label) {
        self.append(id, encode(label).into());
    }

    pub fn append(&mut self, id: BlockId, record: Bytes) {
        self.written.insert(id);
        self.drafts.insert(id);
        self.disk.push_back(DiskRequest::Append(id, record));
    }

    /// This rank has called a round. The partner, if there is to be a copy, needs the first index too.
    pub fn called(&mut self, mail: &mut Mail, partner: Option<Rank>, id: BlockId, first_index: u64) {
        self.index(id, first_index);
        if let Some(partner) = partner {
            mail.send(partner, Topic::Results, &Message::FirstIndex(id, first_index));
        }
    }

    pub(super) fn index(&mut self, id: BlockId, first_index: u64) {
        self.first_indices.insert(id.owner, (id, first_index));
        if self.unindexed.remove(&id) {
            self.seal(id);
        }
    }

    /// Ends a block that has all its pieces, as soon as its first index is known.
    pub fn seal(&mut self, id: BlockId) {
        match self.first_indices.get(&id.owner) {
            Some(&(of, first_index)) if of == id => {
                self.append(id, encode(&first_index).into());
                self.seal_fetched(id);
            }
            _ => _ = self.unindexed.insert(id),
        }
    }

    /// Ends a block that has all its records, as another holder had them.
    pub(super) fn seal_fetched(&mut self, id: BlockId) {
        self.drafts.remove(&id);
        self.disk.push_back(DiskRequest::Seal(id));
    }

    pub(super) fn mark_sealed(&mut self, id: BlockId) {
        self.unreadable.remove(&id);
        self.sealed.extend(self.written.get(&id));
    }

    pub(super) fn remove_stored(&mut self, id: BlockId) {
        self.unindexed.remove(&id);
        self.sealed.remove(&id);
        self.unreadable.remove(&id);
        if self.written.remove(&id) | self.drafts.remove(&id) {
            self.disk.push_back(DiskRequest::Remove(id));
        }
    }

    /// Drops what there is of a block, but for a sealed file.
    pub(super) fn discard(&mut self, id: BlockId) {
        if self.sealed.contains(&id) {
            self.disk.extend(self.drafts.take(&id).map(DiskRequest::Discard));
        } else {
            self.remove_stored(id);
        }
    }

    pub(super) fn set_aside(&mut self, id: BlockId) {
        self.unreadable.remove(&id);
        self.sealed.remove(&id);
        self.disk.extend(self.written.take(&id).map(DiskRequest::SetAside));
        (self.has_damaged, self.last_damaged) = (true, self.last_damaged.max(id.round));
    }

    /// Leaves any damaged files to the user, because no good copy can take their place.
    pub fn keep_damaged(&mut self) {
        self.disk.extend(std::mem::take(&mut self.has_damaged).then_some(DiskRequest::KeepDamaged));
    }

    pub(super) fn drop_damaged(&mut self) {
        self.disk.extend(std::mem::take(&mut self.has_damaged).then_some(DiskRequest::DropDamaged));
    }

    pub fn is_stored(&self, id: BlockId) -> bool {
        self.sealed.contains(&id)
    }

    /// Whether a block is sealed, and nothing is known against its file.
    pub(super) fn is_sound(&self, id: BlockId) -> bool {
        self.sealed.contains(&id) && !self.unreadable.contains(&id)
    }

    /// The blocks on the disk that a restart would find.
    pub fn stored(&self) -> impl Iterator<Item = BlockId> {
        self.sealed.iter().copied()
    }

    /// Leaves to the user the blocks of epochs that the job does not descend from. They may be of commits that no
    /// disk here shows.
    pub fn orphan_others(&mut self, commit_state: &CommitState, is_ancestor: impl Fn(EpochId) -> bool) {
        for id in self.sealed.extract_if(.., |id| !is_ancestor(id.epoch) && !commit_state.keeps(*id)) {
            self.written.remove(&id);
            self.disk.push_back(DiskRequest::Orphan(id));
        }
    }

    pub(super) fn withhold_expired(&mut self, commit_state: &CommitState) {
        let checkpoint = commit_state.checkpoint().map_or(Round(0), |checkpoint| checkpoint.round);
        let is_past = |id: &BlockId| commit_state.has_expired(id.round) || id.round < checkpoint;
        self.withheld.extend(self.sealed.extract_if(.., |id| is_past(id) && !commit_state.keeps(*id)));
        self.written.retain(|id| !self.withheld.contains(id));
    }

    /// Deletes the withheld blocks, or leaves them to the user if the job `has_loss` among the later ones.
    pub(super) fn release_withheld(&mut self, has_loss: bool) {
        let request = if has_loss { DiskRequest::Orphan } else { DiskRequest::Remove };
        self.disk.extend(std::mem::take(&mut self.withheld).into_iter().map(request));
    }

    /// Drops what `commit_state` has failed or expired; and, when an epoch begins, all that it does not keep.
    pub(super) fn prune(&mut self, commit_state: &CommitState, new_epoch: bool) {
        let wanted =
            |id: &BlockId| commit_state.keeps(*id) || (id.round > commit_state.decided() && !new_epoch);
        self.blocks.retain(|id, _| wanted(id));
        self.cached.take_if(|(id, _)| !wanted(id));
        for id in self.written.iter().copied().filter(|id| !wanted(id)).collect::<Vec<_>>() {
            self.remove_stored(id);
        }
    }
}

/// Whether it is a block of a scatter that can be read.
pub(super) fn is_kept(commit_state: &CommitState, id: BlockId) -> bool {
    commit_state.readable().any(|record| record.block(id.owner) == id)
}
