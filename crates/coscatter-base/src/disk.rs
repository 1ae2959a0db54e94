//! What the core asks of a disk. Requests are carried out in order. A bare rank makes none.

use super::ids::{BlockId, Rank};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A request to the store. A stored block is a list of records, whose meaning is the core's business.
#[derive(Clone, Debug)]
pub enum DiskRequest {
    /// Replace the saved state, atomically and durably, even on a full disk. At most 60 KiB.
    Save(Bytes),
    /// Add a record to a block that is being written. An error shows when the block is sealed.
    Append(BlockId, Bytes),
    /// Write the records that a block has been given, so that they take no memory. This syncs nothing.
    Flush(BlockId),
    /// Make the block durable. Until then, a restart does not find it.
    Seal(BlockId),
    /// Read a [`Batch`] of a sealed block's records, verified, from the one with this number on.
    Load(BlockId, u64),
    /// The same, for a batch of that record alone.
    LoadOne(BlockId, u64),
    /// The same, for a batch of [`SHORT_BATCH_BYTES`].
    LoadFew(BlockId, u64),
    /// Forget a block, sealed or not, if it is there. An earlier `Seal` of it that still waits may then fail.
    Remove(BlockId),
    /// Forget the unsealed writing of a block, and keep an earlier one that is sealed.
    Discard(BlockId),
    /// Forget a sealed block that is unusable, but keep its bytes with the other damaged files.
    SetAside(BlockId),
    /// Forget a sealed block of another history, and leave its bytes to the user for good.
    Orphan(BlockId),
    /// Give back the room of the removed blocks, whose files the store may have kept for later ones.
    Trim,
    /// Delete the damaged files: every rank has all that it must hold, durably.
    DropDamaged,
    /// Leave the damaged files to the user for good: they may be all that is left of something.
    KeepDamaged,
    /// Look now whether the sealed blocks are still there, and answer [`DiskReply::Gone`] for each that is not.
    CheckBlocks,
    /// Read every sealed block again, between later requests. The bad ones are reported, and then [`DiskReply::Reread`] comes.
    Reread,
    /// Look for other ranks' stores beside this one.
    LookBeside,
    /// List the stores beside this one that have a saved state or a block. If the folders are many, only those whose
    /// numbers leave the first as their remainder by the second.
    FindStores(u32, u32),
    /// Lock and verify the stores in the folders of these ranks, and let go of any that were annexed before. This changes none.
    Annex(Vec<Rank>),
    /// Save each state in the annexed store of that rank, and make all their blocks this store's too, durably.
    SaveAnnexed(Vec<(Rank, Bytes)>),
    /// Let go of the annexed stores. Their files stay, and their damaged ones go the way of this store's.
    ReleaseAnnexed,
    /// Remove these blocks from the stores that were annexed.
    DropAnnexed(Vec<BlockId>),
    /// Use the file of spilled sums.
    Spill(SpillRequest),
}

/// A request about a scratch file, which is never synced and which no restart finds.
#[derive(Clone, Debug)]
pub enum SpillRequest {
    /// Write these bytes at this offset.
    Write(u64, Bytes),
    /// Read so many bytes at this offset.
    Read(u64, usize),
    /// Give back its room. This has no answer.
    Drop,
}

/// A store beside a rank's own, which that rank has locked and verified.
#[derive(Clone, Debug)]
pub struct AnnexedStore {
    /// Whose it was, by its name.
    pub rank: Rank,
    /// As on the member info of a rank that has it.
    pub id: u64,
    /// Where this process has it.
    pub location: Location,
    /// Its saved state, unless it has lost that.
    pub saved: Option<Bytes>,
    /// Its sealed blocks, each with its first record.
    pub blocks: Vec<(BlockId, Bytes)>,
}

/// Another rank's store, which holds blocks and lies in the same folder as this rank's.
#[derive(Clone, Debug)]
pub struct OtherStore {
    /// Whose it is, by its name.
    pub rank: Rank,
    /// As on the member info of a rank that has it.
    pub id: u64,
    /// If it is not this world's to resume: the settings that would, for the user.
    pub other_owner: Option<String>,
    /// A process has it. A copy has the same id, so that does not tell.
    pub is_locked: bool,
    /// Its saved state. A store of another format, or with a spoilt `state`, has none that can be read, nor an id.
    pub saved: Option<Bytes>,
    /// The blocks that its files are titled for, if no process has it. The look that comes unasked leaves them out.
    pub blocks: Vec<BlockId>,
    /// Where it is, for the user.
    pub path: String,
    /// Where a process of this machine would have it.
    pub location: Location,
}

/// A batch ends with the record that brings it to this size. It is a round trip's worth on most links, and a
/// millisecond or two of copying.
pub const BATCH_BYTES: usize = 2 << 20;
/// That size while address space is scarce. Such a batch and its copy fit the engine's emergency reserve.
pub const SHORT_BATCH_BYTES: usize = 128 << 10;
/// A record or a message counts as at least so many bytes, which it takes to keep and send one.
pub const LEAST_RECORD_BYTES: usize = 256;

/// Consecutive records of a stored block. It is empty only if they would lie beyond the block's end.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    /// The records.
    pub records: Vec<Bytes>,
    /// How many the whole block has.
    pub total: u64,
    /// Names this writing of the block. Another may cut the same values into other records.
    pub stamp: u64,
}

/// The store's answers, in the order of the requests. An error is a sentence for the user.
#[derive(Clone, Debug)]
pub enum DiskReply {
    /// Answers [`DiskRequest::Save`] and [`DiskRequest::SaveAnnexed`].
    Saved(Result<(), String>),
    /// Answers [`DiskRequest::Spill`] with the bytes that were read, if any.
    Spilled(Result<Bytes, String>),
    /// Answers [`DiskRequest::Flush`].
    Flushed(BlockId, Result<(), String>),
    /// Answers [`DiskRequest::Seal`].
    Sealed(BlockId, Result<(), String>),
    /// Answers [`DiskRequest::Load`]. After an error, the block is set aside.
    Loaded(BlockId, Result<Batch, String>),
    /// Answers it after an error that may pass, and so says nothing about the block.
    NotNow(BlockId, String),
    /// The disk gives an error for a sealed block's file, which the store goes on trying to read. This can come at any time.
    Unreadable(BlockId, String),
    /// Such a file has been read whole.
    Readable(BlockId),
    /// Answers [`DiskRequest::Reread`], perhaps after later requests.
    Reread,
    /// A sealed block has gone from the disk. The store also looks by itself, so this can come at any time.
    Gone(BlockId, String),
    /// Answers [`DiskRequest::LookBeside`]. A store that has looked as it opened says this unasked.
    Beside(Vec<OtherStore>),
    /// Answers [`DiskRequest::FindStores`].
    Found(Vec<OtherStore>),
    /// Answers [`DiskRequest::Annex`] with the stores that could be had.
    Annexed(Result<Vec<AnnexedStore>, String>),
}

/// Where a process has its store. A copy of the store has its id, and only this tells the two apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// A digest of the machine's name.
    pub machine: u32,
    /// The kernel's name for this boot, if it says.
    pub boot: Option<u128>,
    /// The folder's device. Its number can change whenever it is mounted.
    pub device: u64,
    /// The folder's inode.
    pub inode: u64,
    /// When the folder was made, if its file system says.
    pub born: Option<u64>,
    /// A digest of the folder's path.
    pub path: u32,
}

impl Location {
    /// Whether both are known to be on one machine, with no reboot between.
    pub fn has_kernel_of(&self, other: &Location) -> bool {
        self.boot.is_some() && self.boot == other.boot
    }

    /// Whether both are one folder under one kernel, which gives its lock to one process at a time.
    pub fn has_lock_of(&self, other: &Location) -> bool {
        self.has_kernel_of(other)
            && (self.device, self.inode, self.born) == (other.device, other.inode, other.born)
    }
}
