//! Repair by reconciliation: what this rank should hold of the kept scatters is compared with what it has.
//!
//! Invariant: each such block is sound on this rank's disk, or is wanted, or every other holder has said that it has
//! none. A rank's own blocks are wanted in its memory too. No event is remembered: a want lasts as long as its cause.
//! A step that fails is tried again, and while a block is lacking the rank starts no round.
//!
//! An owner stores its block from its memory, if it is there. Otherwise several holders are asked at once, and while
//! earlier blocks are being synced. Each is asked for one batch at a time, since it has that in memory until it is sent.
//!
//! That takes memory. A rank that is in a round, or has little address space, moves one block at a time and no faster
//! than its disk writes. A running one that has no address space waits for some.

use super::assembly::{Assembly, Quantum};
use super::block_store::{BlockStore, is_kept};
use super::fetch::{End, Fetch};
use super::holders::Holders;
use super::message::{Lack, Nonce};
use super::replies::Replies;
use super::rewrite::Rewrite;
use bytes::Bytes;
use coscatter_base::{BATCH_BYTES, BlockId, CommitState, Durability, Rank, Time, mix};
use coscatter_channel::Mail;
use coscatter_data::combine::Recycler;
use coscatter_os::Allowance;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// More senders would only crowd one link, and a write of the log waits behind every block that the disk was given.
const MOST_IN_TRANSIT: usize = 16;
/// How long a block waits before it is fetched again. It is not held in memory meanwhile, since that can last for hours.
pub(super) const RETRY_GAP: Duration = Duration::from_millis(500);
/// Short of memory, a transfer waits while so much of it is not on the disk. The store may gather 1 MiB before it writes.
const UNWRITTEN_BYTES: usize = 5 << 18;
/// The disk does not say when it has written a record, so such a transfer looks again after this.
const WRITE_GAP: Duration = Duration::from_millis(10);

/// A shortage that lasts is met again several times a second. After this long, it is a new one.
const SHORTAGE_GAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Repair {
    me: Rank,
    /// How long a holder may fail to read a block before rounds fail for it.
    patience: Duration,
    /// This rank and its primaries, and the job's size. A bare job has none.
    owners: Vec<Rank>,
    size: usize,
    /// How many blocks the memory bound has room for, on their way to the disk.
    room: usize,
    /// This rank's surplus blocks that callers wait for.
    opened: BTreeSet<BlockId>,
    pub is_in_round: bool,
    wants: BTreeMap<BlockId, Want>,
    fetching: BTreeMap<Rank, Fetch>,
    rewrite: Option<Rewrite>,
    /// These outlast an epoch, or the disk's answer to an old seal would pass for that to a new one.
    sealing: BTreeSet<BlockId>,
    /// Kept blocks that this rank should hold, and that no other has.
    lost: BTreeSet<BlockId>,
    /// When the wants that rest are tried again.
    retry_at: Time,
    /// When a transfer that waits for the disk looks again.
    look_at: Option<Time>,
    /// The first and the last time in this shortage that there was no memory for a block of this rank's own.
    pub lacked_memory: Option<[Time; 2]>,
    /// A holder that has just refused a block that this rank lacks, as it has for a whole timeout.
    pub unreadable_at: Option<Rank>,
    /// Starts at a place of this incarnation's own: a holder may still be sending what a predecessor fetched.
    nonce: Nonce,
}

#[derive(Default)]
struct Want {
    step: Step,
    /// This rank's own disk has not given it in this try, and a caller waits.
    has_tried_own: bool,
    /// How many of its holders have not given it in this try, and whether any of those may have it all the same.
    asked: usize,
    may_exist: bool,
    /// A holder that has the block and cannot read it.
    failing: Option<Rank>,
    /// Since when it has given none of it.
    failing_since: Option<Time>,
    /// When the first try failed.
    failed_at: Option<Time>,
    /// This rank's file gives errors, and no holder could give a better one. No wait would help, so rounds go on.
    is_last: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Step {
    /// It waits for the next try.
    #[default]
    Resting,
    /// Its source has yet to be chosen.
    Ready,
    /// It waits for its turn to be written from memory, or to be fetched from this holder.
    ToRewrite,
    ToFetch(Rank),
    Loading,
    Rewriting,
    Fetching,
    Sealing,
}

fn has_any_room() -> bool {
    Allowance::has(1)
}

impl Repair {
    pub fn new(patience: Duration) -> Repair {
        Repair { patience, ..Repair::default() }
    }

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
        Vec::from_iter(self.wants.keys().copied()).into_iter().for_each(|id| self.forget(block_store, id));
        self.lost.clear();
        if holders.durability == Durability::Stored {
            let topology = holders.roster.topology();
            (self.me, self.size) = (me, topology.size());
            self.owners = topology.primaries(me).into_iter().chain([me]).collect();
        }
        self.room = (self.owners.len() + 1).min(MOST_IN_TRANSIT);
        self.reconcile(commit_state, block_store);
        self.rouse(|id| !is_put_off || block_store.is_sound(id));
    }

    /// Changes whose blocks this rank should hold, within an epoch.
    pub fn set_owners(&mut self, owners: Vec<Rank>) {
        self.lost.retain(|id| owners.contains(&Rank(id.owner.0 % self.size as u32)));
        self.owners = owners;
    }

    /// The blocks that this rank lacks on its disk or in its memory, and may yet get.
    fn lacking(&self, commit_state: &CommitState, block_store: &BlockStore) -> BTreeSet<BlockId> {
        let due = commit_state.readable().flat_map(|record| {
            let owners = self.owners.iter().flat_map(|rank| rank.stands_for(record.ranks, self.size));
            owners.map(|owner| record.block(owner))
        });
        let lacks = |&id: &BlockId| !block_store.is_sound(id) || self.must_build(block_store, id);
        due.filter(lacks).filter(|id| !self.lost.contains(id)).collect()
    }

    /// Whether a block should be in this rank's memory, and is not.
    fn must_build(&self, block_store: &BlockStore, id: BlockId) -> bool {
        id.owner == self.me
            && block_store.block(id).is_none()
            && (!block_store.surplus.contains(&id) || self.opened.contains(&id))
    }

    /// Wants exactly the blocks that are lacking.
    pub fn reconcile(&mut self, commit_state: &CommitState, block_store: &mut BlockStore) {
        self.lost.retain(|&id| is_kept(commit_state, id));
        let lacking = self.lacking(commit_state, block_store);
        for id in Vec::from_iter(self.wants.keys().copied().filter(|id| !lacking.contains(id))) {
            self.forget(block_store, id);
        }
        lacking.into_iter().for_each(|id| _ = self.wants.entry(id).or_default());
    }

    /// Whether the invariant holds.
    pub fn wants_all_that_is_lacking(&self, commit_state: &CommitState, block_store: &BlockStore) -> bool {
        self.lacking(commit_state, block_store)
            .into_iter()
            .all(|id| block_store.is_sound(id) || self.wants(id))
    }

    /// Ends a want, and its transfer.
    fn forget(&mut self, block_store: &mut BlockStore, id: BlockId) {
        if self.wants.remove(&id).is_some_and(|want| matches!(want.step, Step::Fetching | Step::Rewriting)) {
            self.fetching.retain(|_, fetch| fetch.id != id);
            self.rewrite.take_if(|rewrite| rewrite.id == id);
            block_store.discard(id);
        }
    }

    /// Says which surplus blocks callers wait for. True if that is news.
    pub fn open(&mut self, block_store: &mut BlockStore, opened: BTreeSet<BlockId>) -> bool {
        let before = std::mem::replace(&mut self.opened, opened);
        for id in &self.opened - &before {
            // A fetch that is under way builds nothing, and earlier failures are not this caller's.
            if self.wants.get(&id).is_none_or(|want| want.step != Step::Rewriting) {
                self.forget(block_store, id);
                self.wants.insert(id, Want { step: Step::Ready, ..Want::default() });
            }
        }
        before != self.opened
    }

    /// Whether a block has been tried for in vain for so long, since a caller began to wait for it.
    pub fn has_failed_for(&self, id: BlockId, now: Time, time: Duration) -> bool {
        let resting =
            self.wants.get(&id).filter(|want| want.step == Step::Resting && self.opened.contains(&id));
        resting.and_then(|want| want.failed_at).is_some_and(|at| now >= at + time)
    }

    /// The wants that keep this rank from starting a round.
    fn pressing(&self, block_store: &BlockStore) -> impl Iterator<Item = &Want> {
        let presses = |&(&id, want): &(&BlockId, &Want)| {
            !(block_store.is_sound(id) || want.is_last && block_store.is_stored(id))
                || self.must_build(block_store, id) && !block_store.surplus.contains(&id)
        };
        self.wants.iter().filter(presses).map(|(_, want)| want)
    }

    pub fn is_done(&self, block_store: &BlockStore) -> bool {
        self.sealing.is_empty() && self.pressing(block_store).next().is_none()
    }

    pub fn is_put_off(&self, block_store: &BlockStore) -> bool {
        self.pressing(block_store).any(|want| want.step == Step::Resting)
    }

    /// How many blocks are on their way to this rank's disk.
    pub fn wanted(&self, block_store: &BlockStore) -> usize {
        self.wants.keys().filter(|&&id| !block_store.is_sound(id)).count()
    }

    pub fn wants(&self, id: BlockId) -> bool {
        self.wants.contains_key(&id)
    }

    /// The wanted blocks that are whole in this rank's memory, or lack only their sync.
    pub fn at_hand(&self, block_store: &BlockStore) -> impl Iterator<Item = BlockId> {
        self.wants
            .keys()
            .copied()
            .filter(|id| self.sealing.contains(id) || block_store.blocks.contains_key(id))
    }

    /// Whether this rank has a source for a block, and is storing it.
    pub fn is_storing(&self, id: BlockId) -> bool {
        self.sealing.contains(&id)
            || self.rewrite.as_ref().is_some_and(|rewrite| rewrite.id == id)
            || self.fetching.values().any(|fetch| fetch.id == id && fetch.has_begun())
    }

    /// A holder whose disk keeps this rank from a block.
    pub fn failing_holder(&self) -> Option<Rank> {
        self.wants.values().find_map(|want| want.failing)
    }

    pub fn lost(&self) -> &BTreeSet<BlockId> {
        &self.lost
    }

    pub fn note_no_memory(&mut self, now: Time) {
        self.lacked_memory.take_if(|[_, last]| now > *last + SHORTAGE_GAP);
        self.lacked_memory.get_or_insert([now; 2])[1] = now;
    }

    fn set_step(&mut self, id: BlockId, step: Step) {
        self.wants.entry(id).and_modify(|want| want.step = step);
    }

    fn is_any(&self, step: Step) -> bool {
        self.wants.values().any(|want| want.step == step)
    }

    /// A try has failed, and the next begins soon.
    fn rest(&mut self, now: Time, id: BlockId) {
        if !self.is_any(Step::Resting) {
            self.retry_at = now + RETRY_GAP;
        }
        if let Some(want) = self.wants.get_mut(&id) {
            (want.step, want.has_tried_own, want.asked, want.may_exist) = (Step::Resting, false, 0, false);
            want.failed_at.get_or_insert(now);
        }
    }

    /// Ends the rest of some blocks.
    pub fn rouse(&mut self, is_due: impl Fn(BlockId) -> bool) {
        let resting = self.wants.iter_mut().filter(|(id, want)| want.step == Step::Resting && is_due(**id));
        resting.for_each(|(_, want)| want.step = Step::Ready);
    }

    /// Begins a turn. True if it is time for another try.
    pub fn tick(&mut self, now: Time, block_store: &BlockStore) -> bool {
        self.look_at = None;
        let is_due = now >= self.retry_at && self.is_any(Step::Resting);
        if is_due {
            self.retry_at = now + RETRY_GAP;
            self.rouse(|id| has_any_room() || block_store.is_sound(id));
            let put_off = self.wants.values_mut().filter(|want| want.step == Step::Resting);
            put_off.for_each(|want| _ = want.failed_at.get_or_insert(now));
        }
        is_due
    }

    /// Chooses sources, and begins as many fetches as there is room for. Gives the blocks that are to be loaded.
    pub fn advance(
        &mut self,
        mail: &mut Mail,
        holders: &Holders,
        block_store: &mut BlockStore,
        recycler: &Recycler,
    ) -> Vec<BlockId> {
        let mut ids = Vec::from_iter(self.wants.keys().copied().filter(|id| !self.sealing.contains(id)));
        ids.sort_by_key(|id| (!self.opened.contains(id), id.owner != self.me, Reverse(id.round)));
        for &id in &ids {
            if matches!(self.wants[&id].step, Step::Ready | Step::ToRewrite) {
                self.choose_source(mail.now, holders, block_store, id);
            }
            if let Some(&Want { step: Step::ToFetch(holder), .. }) = self.wants.get(&id)
                && self.make_way(block_store, id, holder)
            {
                // An earlier writing of it may have been left unfinished.
                block_store.discard(id);
                let assembly = match self.must_build(block_store, id) {
                    true => Assembly::building(recycler),
                    false => Assembly::checking(),
                };
                self.nonce = self.nonce.wrapping_sub(1);
                let mut fetch =
                    Fetch::begin(mail, (holder, self.nonce), id, assembly, self.opened.contains(&id));
                fetch.is_for_disk = !block_store.is_sound(id);
                self.fetching.insert(holder, fetch);
                self.set_step(id, Step::Fetching);
            }
        }
        ids.retain(|id| self.wants.get(id).is_some_and(|want| want.step == Step::Loading));
        ids
    }

    fn choose_source(&mut self, now: Time, holders: &Holders, block_store: &BlockStore, id: BlockId) {
        let Some(want) = self.wants.get_mut(&id) else { return };
        if block_store.is_sound(id) && !want.has_tried_own {
            want.step = Step::Loading;
        } else if block_store.blocks.contains_key(&id) {
            want.step = Step::ToRewrite;
        } else if let Some(holder) =
            holders.of(id.owner).into_iter().filter(|&it| it != self.me).nth(want.asked)
        {
            want.step = Step::ToFetch(holder);
        } else if want.may_exist || block_store.is_stored(id) {
            want.is_last = block_store.unreadable.contains(&id);
            if !block_store.is_stored(id)
                && want.failing_since.is_some_and(|since| now >= since + self.patience)
            {
                self.unreadable_at = want.failing;
            }
            self.rest(now, id);
        } else {
            self.give_up(id);
        }
    }

    pub fn give_up(&mut self, id: BlockId) {
        self.wants.remove(&id);
        if self.lost.insert(id) && id.owner == self.me {
            tracing::warn!("the block of rank {} of round {} is on no disk any more", id.owner, id.round);
        }
    }

    /// Whether a fetch may begin. One that no caller waits for gives way to one that a caller does, since it may never end.
    fn make_way(&mut self, block_store: &mut BlockStore, id: BlockId, holder: Rank) -> bool {
        if self.opened.contains(&id) {
            if self.fetching.values().any(|fetch| self.opened.contains(&fetch.id)) {
                return false;
            }
            for (_, fetch) in
                Vec::from_iter(self.fetching.extract_if(.., |&its, _| its == holder || self.is_in_round))
            {
                block_store.discard(fetch.id);
                self.set_step(fetch.id, Step::Ready);
            }
            // The block that it builds takes this one's place.
            block_store.cached = None;
            return true;
        }
        // A rank that is in no round has 6 blocks of the bound to spare, and 2 for each primary. Besides these, it may
        // be sending a batch to each primary and to its partner, and have one block cached for reads.
        let room = if self.is_in_round { 1 } else { self.room };
        let moving = self.fetching.len() + self.sealing.len();
        if moving >= room || self.fetching.contains_key(&holder) {
            return false;
        }
        let in_transit = moving + usize::from(self.is_any(Step::Loading));
        // Each may have two batches waiting, and more on their way to the disk.
        in_transit < room
            && Allowance::take(if in_transit == 0 { 0 } else { (in_transit + 1) * 3 * BATCH_BYTES }).is_some()
    }

    /// A load has ended. If it gave no block, that has failed or been set aside.
    pub fn loaded(&mut self, now: Time, block_store: &BlockStore, id: BlockId) {
        let Some(want) = self.wants.get_mut(&id).filter(|want| want.step == Step::Loading) else { return };
        if !block_store.is_sound(id) || self.opened.contains(&id) {
            (want.step, want.has_tried_own) = (Step::Ready, block_store.is_sound(id));
        } else if block_store.block(id).is_none() {
            self.rest(now, id);
        }
    }

    /// The fetch that a reply is for.
    pub fn fetch(&mut self, from: Rank, nonce: Nonce) -> Option<&mut Fetch> {
        self.fetching.get_mut(&from).filter(|fetch| fetch.nonce == nonce)
    }

    /// Whether a transfer must wait for the disk before it takes more memory.
    fn is_held_back(&self, unwritten: &Replies) -> bool {
        unwritten.bytes() >= UNWRITTEN_BYTES
            && (self.is_in_round || !Allowance::has(self.fetching.len().max(1) * 2 * BATCH_BYTES))
    }

    /// Checks and stores the records that have come, and asks for more. True if a fetch has ended.
    pub fn work(&mut self, mail: &mut Mail, block_store: &mut BlockStore, quantum: &mut Quantum) -> bool {
        let before = self.fetching.len();
        for holder in Vec::from_iter(self.fetching.keys().copied()) {
            let is_held_back = self.is_held_back(&self.fetching[&holder].unwritten);
            let fetch = self.fetching.get_mut(&holder).expect("only its own turn ends it");
            match (fetch.work(mail, block_store, quantum), fetch.id) {
                (Some(end), id) => self.end_fetch(mail.now, block_store, (holder, id), end),
                (None, _) if is_held_back => self.look_at = Some(mail.now + WRITE_GAP),
                (None, _) => fetch.ask(mail),
            }
        }
        self.fetching.len() < before
    }

    fn end_fetch(
        &mut self,
        now: Time,
        block_store: &mut BlockStore,
        (holder, id): (Rank, BlockId),
        end: End,
    ) {
        let fetch = self.fetching.remove(&holder).expect("it has just ended");
        let want = self.wants.get_mut(&id).expect("a fetch ends with its want");
        want.step = Step::Ready;
        if fetch.has_begun() && !matches!(end, End::Refused(Lack::Cannot)) {
            want.failing_since = None;
        }
        match end {
            End::Whole(block) => {
                if fetch.builds() {
                    block_store.hold(id, *block);
                }
                if fetch.is_for_disk {
                    return self.seal(block_store, id);
                }
            }
            End::Interrupted => {}
            End::NoMemory => {
                self.note_no_memory(now);
                self.rest(now, id);
            }
            // One that is fetching it too has no source that this rank will not ask.
            End::Refused(Lack::Missing | Lack::Fetching) => want.asked += 1,
            // If it has expired, this rank will hear so, or that it has been replaced.
            End::Refused(Lack::Busy | Lack::Expired) | End::Silent => {
                (want.asked, want.may_exist) = (want.asked + 1, true)
            }
            End::Refused(Lack::Cannot) => {
                want.failing_since.get_or_insert(now);
                (want.asked, want.may_exist, want.failing) = (want.asked + 1, true, Some(holder))
            }
        }
        block_store.discard(id);
    }

    fn seal(&mut self, block_store: &mut BlockStore, id: BlockId) {
        block_store.seal_fetched(id);
        self.sealing.insert(id);
        self.set_step(id, Step::Sealing);
    }

    pub fn is_rewriting(&self) -> bool {
        self.rewrite.is_some() || self.is_any(Step::ToRewrite) || !self.sealing.is_empty()
    }

    /// Writes a quantum of a block from memory, once the disk has taken the last block. True if there is more.
    pub fn rewrite(
        &mut self,
        now: Time,
        block_store: &mut BlockStore,
        commit_state: &CommitState,
        memory: impl FnOnce() -> Bytes,
    ) -> bool {
        if self.rewrite.is_none()
            && self.sealing.is_empty()
            && let Some((&id, want)) = self.wants.iter_mut().find(|(_, want)| want.step == Step::ToRewrite)
        {
            let record = commit_state.readable().find(|record| record.block(id.owner) == id);
            self.rewrite = record.and_then(|record| Rewrite::begin(block_store, id, record.spec, memory()));
            want.step = if self.rewrite.is_some() { Step::Rewriting } else { Step::Resting };
        }
        if self.rewrite.as_ref().is_some_and(|rewrite| self.is_held_back(&rewrite.unwritten)) {
            self.look_at = Some(now + WRITE_GAP);
            return false;
        }
        if let Some(whole) = self.rewrite.take_if(|rewrite| rewrite.work(block_store)) {
            self.seal(block_store, whole.id);
        }
        self.rewrite.is_some()
    }

    /// The disk has answered for a block. True if it was one of the repair's.
    pub fn end_sealing(&mut self, now: Time, id: BlockId, is_stored: bool) -> bool {
        let is_ours = self.sealing.remove(&id);
        match self.wants.get(&id) {
            Some(Want { step: Step::Sealing, .. }) if is_stored => self.set_step(id, Step::Ready),
            Some(Want { step: Step::Sealing, .. }) => self.rest(now, id),
            Some(_) | None => {}
        }
        is_ours
    }

    pub fn wake_at(&self) -> Option<Time> {
        let retry_at = self.is_any(Step::Resting).then_some(self.retry_at);
        self.fetching.values().filter_map(Fetch::wake_at).chain(retry_at).chain(self.look_at).min()
    }
}

#[test]
fn two_short_shortages_are_not_one_long_one() {
    let mut repair = Repair::default();
    [0, 1, 10, 11].into_iter().for_each(|seconds| repair.note_no_memory(Time::from_secs(seconds)));
    assert_eq!(repair.lacked_memory, Some([10, 11].map(Time::from_secs)));
}
