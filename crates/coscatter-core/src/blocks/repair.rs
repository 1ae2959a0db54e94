//! Catching up: when an epoch begins, each rank gets back every kept block and copy that it should hold.
//! So it does later for one that turns out to be damaged or gone. An owner stores its block from its
//! memory, if it is there. Others may wait for that, so it waits for no fetch.
//!
//! Invariant: each such block is sealed on this rank's disk, or is still wanted, or every other holder has said that it
//! has none. A step that fails is tried again, and while any block is wanted the rank starts no round.
//!
//! Several holders are asked at once, and while earlier blocks are being synced. Each is asked for one batch at a
//! time, since it has that in memory until it is sent. Records go to the disk as soon as they have been checked.
//!
//! That takes address space. A rank that has little asks one holder at a time, and a running one that has none waits for some.

use super::assembly::{Assembly, Quantum};
use super::block_store::{BlockStore, Label, is_kept};
use super::holders::Holders;
use super::message::{Message, Nonce};
use super::replies::Replies;
use super::rewrite::encode_some;
use bytes::Bytes;
use coscatter_base::{BATCH_BYTES, BlockId, CommitState, Durability, Incarnation, Rank, Record, Time, mix};
use coscatter_channel::{Mail, Topic};
use coscatter_data::combine::{BlockError, Recycler};
use coscatter_os::Allowance;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// More senders would only crowd one link, and a write of the log waits behind every block that the disk was given.
const MOST_IN_TRANSIT: usize = 16;
/// How long a block waits before it is fetched again. It is not held in memory meanwhile, since that can last for hours.
pub(super) const RETRY_GAP: Duration = Duration::from_millis(500);
/// Short of address space, a fetch waits while so much of it is not on the disk. The store may gather 1 MiB before it writes.
const UNWRITTEN_BYTES: usize = 5 << 18;
/// The disk does not say when it has written a record, so such a fetch looks again after this.
const WRITE_GAP: Duration = Duration::from_millis(10);

/// A shortage that lasts is met again several times a second. After this long, it is a new one.
const SHORTAGE_GAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Repair {
    /// When a fetch that waits for the disk looks again.
    pub look_at: Option<Time>,
    /// The first and the last time in this shortage that there was no memory for a block of this rank's own.
    pub lacked_memory: Option<[Time; 2]>,
    /// This rank's blocks that are on its disk, but not in memory. The first is being loaded.
    to_load: VecDeque<BlockId>,
    /// By the holder that is to be asked next. No queue is empty.
    to_fetch: BTreeMap<Rank, VecDeque<Want>>,
    fetching: BTreeMap<Rank, Fetch>,
    /// This rank's blocks that are in its memory and not on its disk, and how far the first has been written.
    to_rewrite: VecDeque<BlockId>,
    rewritten: Option<u64>,
    /// These outlast an epoch, or the disk's answer to an old seal would pass for that to a new one.
    sealing: BTreeSet<BlockId>,
    /// Blocks that are to be fetched at `retry_at`, or at the first time after it that this rank is in no round.
    to_retry: BTreeSet<BlockId>,
    retry_at: Time,
    /// Kept blocks that this rank should hold, and that no other has.
    lost: BTreeSet<BlockId>,
    /// How many blocks may be in transit, from the request until the sync.
    room: usize,
    /// Starts at a place of this incarnation's own: a holder may still be sending what a predecessor fetched.
    nonce: Nonce,
}

#[derive(Clone, Copy)]
struct Want {
    id: BlockId,
    /// How many of its holders have turned out not to have it.
    misses: usize,
}

struct Fetch {
    want: Want,
    nonce: Nonce,
    ends: Option<[Incarnation; 2]>,
    assembly: Assembly,
    unwritten: Replies,
}

fn has_any_room() -> bool {
    Allowance::has(1)
}

impl Fetch {
    fn ask(&mut self, mail: &mut Mail, holder: Rank) {
        if let Some(first) = self.assembly.ask() {
            mail.send(holder, Topic::Results, &Message::Fetch(self.nonce, self.want.id, first));
        }
    }
}

impl Repair {
    pub fn restart(
        &mut self,
        me: Rank,
        holders: &Holders,
        commit_state: &CommitState,
        block_store: &mut BlockStore,
    ) {
        let is_put_off = self.nonce != 0 && !has_any_room();
        if self.nonce == 0 {
            self.nonce = mix(holders.roster.member_infos()[me.index()].incarnation.0);
        }
        self.fetching.values().for_each(|fetch| block_store.remove_stored(fetch.want.id));
        if self.rewritten.take().is_some() {
            block_store.remove_stored(self.to_rewrite[0]);
        }
        self.to_rewrite.clear();
        (self.to_load, self.to_fetch, self.fetching, self.to_retry, self.lost) = Default::default();
        if holders.durability != Durability::Stored {
            return;
        }
        let primaries = holders.roster.topology().primaries(me);
        // A rank that is catching up is in no round, so the bound leaves it 6 blocks and 2 for each primary. Besides
        // these, it may be sending a batch to each primary and to its partner, and have one block cached for reads.
        self.room = (primaries.len() + 2).min(MOST_IN_TRANSIT);
        for rank in primaries.into_iter().chain([me]) {
            let blocks = |&record: &Record| {
                rank.stands_for(record.ranks, holders.roster.topology().size())
                    .map(move |owner| record.block(owner))
            };
            for id in commit_state.readable().flat_map(blocks) {
                if is_put_off && !block_store.sealed.contains(&id) {
                    self.to_retry.insert(id);
                } else {
                    self.queue(me, holders, block_store, Want { id, misses: 0 });
                }
            }
        }
    }

    /// Has a block wait for its next step, if it needs one. The last to be queued is fetched first.
    fn queue(&mut self, me: Rank, holders: &Holders, block_store: &BlockStore, want: Want) {
        let Want { id, misses } = want;
        if block_store.sealed.contains(&id) {
            let is_wanted =
                id.owner == me && block_store.block(id).is_none() && !block_store.surplus.contains(&id);
            self.to_load.extend(is_wanted.then_some(id));
        } else if block_store.blocks.contains_key(&id) {
            self.to_rewrite.push_back(id);
        } else if let Some(holder) = holders.of(id.owner).into_iter().filter(|&it| it != me).nth(misses) {
            self.to_fetch.entry(holder).or_default().push_front(want);
        } else if self.lost.insert(id) && id.owner == me {
            tracing::warn!("the block of rank {} of round {} is on no disk any more", id.owner, id.round);
        }
    }

    pub fn is_done(&self) -> bool {
        self.to_load.is_empty() && self.wanted() == 0
    }

    /// How many blocks are on their way to this rank's disk.
    pub fn wanted(&self) -> usize {
        let queued: usize = self.to_fetch.values().map(VecDeque::len).sum();
        queued + self.fetching.len() + self.to_rewrite.len() + self.sealing.len() + self.to_retry.len()
    }

    pub fn is_lost(&self, id: BlockId) -> bool {
        self.lost.contains(&id)
    }

    pub fn lost_blocks(&self) -> &BTreeSet<BlockId> {
        &self.lost
    }

    pub fn lost(&self) -> usize {
        self.lost.len()
    }

    /// Forgets the blocks that have expired. No fetch is under way while a round commits.
    pub fn decided(&mut self, commit_state: &CommitState) {
        self.lost.retain(|&id| is_kept(commit_state, id));
        self.to_retry.retain(|&id| is_kept(commit_state, id) || id.round > commit_state.decided());
    }

    pub fn note_no_memory(&mut self, now: Time) {
        self.lacked_memory.take_if(|[_, last]| now > *last + SHORTAGE_GAP);
        self.lacked_memory.get_or_insert([now; 2])[1] = now;
    }

    /// Has a block fetched again soon, unless a new epoch has seen to that.
    pub fn retry(&mut self, now: Time, id: BlockId) {
        if self.to_retry.is_empty() {
            self.retry_at = now + RETRY_GAP;
        }
        if !self.wants(id) {
            self.to_retry.insert(id);
        }
    }

    /// Queues the blocks that are to be retried, if it is time. The memory for them is free only between rounds.
    pub fn tick(
        &mut self,
        mail: &Mail,
        holders: &Holders,
        block_store: &BlockStore,
        is_in_round: bool,
    ) -> bool {
        if self.wake_at().is_none_or(|at| mail.now < at) {
            return false;
        }
        self.retry_at = mail.now + RETRY_GAP;
        let has_memory = !is_in_round && has_any_room();
        if has_memory {
            for id in std::mem::take(&mut self.to_retry) {
                self.queue(mail.me, holders, block_store, Want { id, misses: 0 });
            }
        }
        has_memory
    }

    pub fn wake_at(&self) -> Option<Time> {
        (!self.to_retry.is_empty()).then_some(self.retry_at)
    }

    pub fn wants(&self, id: BlockId) -> bool {
        let mut wants = self.to_fetch.values().flatten().chain(self.fetching.values().map(|it| &it.want));
        let is_at_disk =
            self.sealing.contains(&id) || self.to_load.contains(&id) || self.to_rewrite.contains(&id);
        is_at_disk || self.to_retry.contains(&id) || wants.any(|want| want.id == id)
    }

    pub fn new_nonce(&mut self) -> Nonce {
        self.nonce = self.nonce.wrapping_sub(1);
        self.nonce
    }

    fn in_transit(&self) -> usize {
        self.to_load.len().min(1) + self.fetching.len() + self.sealing.len()
    }

    /// Asks for as many blocks as there is room for. Gives the block that should be loading, if any.
    pub fn advance(
        &mut self,
        mail: &mut Mail,
        holders: &Holders,
        block_store: &mut BlockStore,
        recycler: &Recycler,
    ) -> Option<BlockId> {
        while let Some((holder, want)) = self.next() {
            if block_store.sealed.contains(&want.id) {
                self.queue(mail.me, holders, block_store, want);
                continue;
            }
            let nonce = self.new_nonce();
            // An earlier writing of it may have been left unfinished.
            block_store.remove_stored(want.id);
            let is_held = want.id.owner == mail.me && !block_store.surplus.contains(&want.id);
            let assembly = if is_held { Assembly::building(recycler) } else { Assembly::checking() };
            let mut fetch = Fetch {
                want,
                nonce,
                ends: mail.channels.ends(holder),
                assembly,
                unwritten: Replies::default(),
            };
            fetch.ask(mail, holder);
            self.fetching.insert(holder, fetch);
        }
        self.to_load.front().copied()
    }

    /// Takes a block whose holder is free, if there is room for it.
    fn next(&mut self) -> Option<(Rank, Want)> {
        let in_transit = self.in_transit();
        if in_transit >= self.room || self.to_fetch.is_empty() {
            return None;
        }
        // Each may have two batches waiting, and more on their way to the disk.
        Allowance::take(if in_transit == 0 { 0 } else { (in_transit + 1) * 3 * BATCH_BYTES })?;
        let (holder, want) = self.to_fetch.iter_mut().find_map(|(holder, wants)| {
            let is_free = !self.fetching.contains_key(holder);
            Some((*holder, wants.pop_front_if(|want| is_free && !self.sealing.contains(&want.id))?))
        })?;
        if self.to_fetch[&holder].is_empty() {
            self.to_fetch.remove(&holder);
        }
        Some((holder, want))
    }

    /// A block has been loaded, or has turned out to be damaged and been set aside.
    pub fn loaded(&mut self, me: Rank, holders: &Holders, block_store: &BlockStore, id: BlockId) {
        if let Some(at) = self.to_load.iter().position(|&it| it == id) {
            self.to_load.remove(at);
            self.queue(me, holders, block_store, Want { id, misses: 0 });
        }
    }

    fn assembly(&mut self, from: Rank, nonce: Nonce) -> Option<&mut Assembly> {
        self.fetching.get_mut(&from).filter(|fetch| fetch.nonce == nonce).map(|fetch| &mut fetch.assembly)
    }

    pub fn record(&mut self, from: Rank, nonce: Nonce, record: Bytes) {
        if let Some(fetch) = self.fetching.get_mut(&from).filter(|fetch| fetch.nonce == nonce) {
            fetch.assembly.push(fetch.unwritten.count(record));
        }
    }

    pub fn end_batch(&mut self, from: Rank, nonce: Nonce, total: u64) {
        if let Some(assembly) = self.assembly(from, nonce) {
            assembly.end_batch(total);
        }
    }

    /// Checks and stores the records that have come, and asks for more. True if a fetch has ended.
    pub fn work(
        &mut self,
        mail: &mut Mail,
        holders: &Holders,
        block_store: &mut BlockStore,
        quantum: &mut Quantum,
    ) -> bool {
        let (mut ended, ample_bytes) = (Vec::new(), self.fetching.len() * 2 * BATCH_BYTES);
        self.look_at = None;
        for (&holder, fetch) in &mut self.fetching {
            match fetch.assembly.work(quantum, |record| block_store.append(fetch.want.id, record)).transpose()
            {
                None if fetch.unwritten.bytes() >= UNWRITTEN_BYTES && !Allowance::has(ample_bytes) => {
                    self.look_at = Some(mail.now + WRITE_GAP);
                }
                None => fetch.ask(mail, holder),
                Some(outcome) => ended.push((holder, fetch.want, fetch.ends, outcome)),
            }
        }
        let has_ended = !ended.is_empty();
        for (holder, Want { id, misses }, ends, outcome) in ended {
            self.fetching.remove(&holder);
            match outcome {
                Ok(block) => {
                    if id.owner == mail.me && !block_store.surplus.contains(&id) {
                        block_store.hold(id, block);
                    }
                    block_store.seal_fetched(id);
                    self.sealing.insert(id);
                }
                Err(BlockError::NoMemory(_)) => {
                    self.note_no_memory(mail.now);
                    block_store.remove_stored(id);
                    self.retry(mail.now, id);
                }
                Err(BlockError::Malformed(_)) => {
                    block_store.remove_stored(id);
                    // If either has taken a new name, some records were lost with the channel.
                    let misses = misses + usize::from(mail.channels.ends(holder) == ends);
                    self.queue(mail.me, holders, block_store, Want { id, misses });
                }
            }
        }
        has_ended
    }

    /// Another rank waits for this block of ours. No round gets under way without that rank, so there is memory for it.
    pub fn hurry(&mut self, id: BlockId) {
        self.to_rewrite.extend(self.to_retry.take(&id));
    }

    /// The same for all of this rank's blocks that are due by then.
    pub fn hurry_all(&mut self, by: Time, block_store: &BlockStore) {
        if self.wake_at().is_some_and(|at| at <= by) {
            self.to_rewrite.extend(self.to_retry.extract_if(.., |id| block_store.blocks.contains_key(id)));
        }
    }

    pub fn is_rewriting(&self) -> bool {
        !self.to_rewrite.is_empty() || !self.sealing.is_empty()
    }

    /// Writes a quantum of a block from memory, once the disk has taken the last. True if there is more.
    pub fn rewrite(
        &mut self,
        block_store: &mut BlockStore,
        commit_state: &CommitState,
        memory: impl FnOnce() -> Bytes,
    ) -> bool {
        let Some(&id) = self.to_rewrite.front().filter(|_| self.sealing.is_empty()) else { return false };
        let is_due = |record: &&Record| record.block(id.owner) == id && !block_store.sealed.contains(&id);
        let record = commit_state.kept().iter().find(is_due);
        if let Some((record, block)) = record.zip(block_store.blocks.get(&id).cloned()) {
            if self.rewritten.is_none() {
                block_store.remove_stored(id);
                let (values, subarray) = (block.shape().1, block.subarray.clone());
                block_store.begin(id, &Label { spec: record.spec, values, subarray, memory: memory() });
            }
            self.rewritten =
                encode_some(&block, self.rewritten.unwrap_or(0), |it| block_store.append(id, it));
            if self.rewritten.is_some() {
                return true;
            }
            block_store.seal_fetched(id);
            self.sealing.insert(id);
        }
        self.rewritten = None;
        self.to_rewrite.pop_front();
        true
    }

    /// The disk has answered for a block. True if it was a fetched one.
    pub fn end_sealing(&mut self, id: BlockId) -> bool {
        self.sealing.remove(&id)
    }
}

#[test]
fn two_short_shortages_are_not_one_long_one() {
    let mut repair = Repair::default();
    [0, 1, 10, 11].into_iter().for_each(|seconds| repair.note_no_memory(Time::from_secs(seconds)));
    assert_eq!(repair.lacked_memory, Some([10, 11].map(Time::from_secs)));
}
