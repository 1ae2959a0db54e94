//! A rank's store. A request takes effect when it is done, and a crash keeps only what was.

use crate::agenda::Draw;
use bytes::Bytes;
use coscatter_base::codec::checksum;
use coscatter_base::{
    AnnexedStore, Batch, BlockId, DiskReply, DiskRequest, Location, OtherStore, Outcome, Rank, Round,
    SpillRequest, mix,
};
use coscatter_control::history::state::Timeline;
use coscatter_control::restored_state;
use fastrand::Rng;
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

/// What a restart finds.
#[derive(Clone, Default)]
pub struct Image {
    pub id: u64,
    pub location: Location,
    pub saved: Option<Bytes>,
    pub sealed: BTreeMap<BlockId, Rc<[Bytes]>>,
    /// The blocks whose files are set aside.
    pub damaged: Vec<BlockId>,
    /// Those of other histories, which are left to the user.
    pub orphans: Vec<BlockId>,
    /// For the judge: the last commit that a caller was given while this store could record it.
    pub given: Option<(Round, Outcome)>,
}

impl Image {
    /// A copy in a new folder.
    pub fn copied(&self) -> Image {
        Image { location: Location { inode: self.location.inode + 1, ..self.location }, ..self.clone() }
    }

    /// The same folder on another machine, or a snapshot of its volume there.
    #[cfg(test)]
    pub fn moved(&self) -> Image {
        Image { location: Location { machine: self.location.machine + 1, ..self.location }, ..self.clone() }
    }

    /// What `coscatter store restore --as name` makes of it.
    pub fn restored(&self, name: u64) -> Image {
        let restore = |saved| restored_state(saved, self.location, Timeline(name)).expect("the name is new");
        let saved = self.saved.as_deref().and_then(restore).map(Bytes::from).or(self.saved.clone());
        Image { saved, ..self.clone() }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Health {
    #[default]
    Sound,
    /// Blocks can't be written. The saved state can, since it is overwritten in place.
    Full,
    /// Nothing can be written or read.
    Failing,
}

/// What happens to a disk while its rank is down.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Intact,
    Old,
    Empty,
    Damaged,
}

/// What is wrong with the middle of one block's file. It shows only when that is read, and lasts as long as the file.
#[derive(Clone, Copy, Debug, PartialEq)]
#[cfg_attr(not(test), expect(dead_code))]
pub enum Flaw {
    Rot,
    ReadError,
}

#[derive(Default)]
pub struct Disk {
    pub image: Image,
    pub health: Health,
    pub flaws: BTreeMap<BlockId, Flaw>,
    /// What the store has found out about its files, and says before its next reply.
    pub findings: Vec<DiskReply>,
    /// What each wait for the device takes, beyond the usual.
    pub stall: Duration,
    pub queue: VecDeque<DiskRequest>,
    pub has_refused_last_save: bool,
    /// Blocks that are being written: their records, or none after an error.
    drafts: BTreeMap<BlockId, Option<Vec<Bytes>>>,
    /// Removals are not synced, so a power loss can bring these back.
    removed: Vec<(BlockId, Rc<[Bytes]>)>,
    backups: Vec<Image>,
    spilled: BTreeMap<u64, Bytes>,
    /// The stores on its machine that no rank has as its own, and those of them that it has annexed.
    pub beside: Rc<RefCell<BTreeMap<Rank, Image>>>,
    pub annexed: Vec<Rank>,
}

fn error() -> String {
    "a simulated fault".to_owned()
}

impl Disk {
    pub fn empty(rng: &mut Rng) -> Disk {
        Disk::of(Image { id: rng.u64(..), ..Image::default() })
    }

    pub fn of(image: Image) -> Disk {
        Disk { backups: vec![image.clone()], image, ..Disk::default() }
    }

    /// Whether the next request waits for the device. A block is read ahead, so only its first batch does.
    pub fn next_is_slow(&self) -> bool {
        !matches!(
            self.queue.front(),
            Some(
                DiskRequest::Append(..)
                    | DiskRequest::Flush(_)
                    | DiskRequest::Spill(_)
                    | DiskRequest::Remove(_)
                    | DiskRequest::Discard(_)
                    | DiskRequest::Load(_, 1..)
                    | DiskRequest::LoadOne(_, 1..)
            )
        )
    }

    /// Carries out the next request.
    pub fn step(&mut self, rng: &mut Rng) -> Option<DiskReply> {
        let (sound, failing) = (self.health == Health::Sound, self.health == Health::Failing);
        match self.queue.pop_front()? {
            DiskRequest::Append(id, record) => {
                let draft = self.drafts.entry(id).or_insert(Some(Vec::new()));
                draft.take_if(|_| !sound);
                draft.iter_mut().for_each(|records| records.push(record.clone()));
                None
            }
            DiskRequest::Flush(id) => {
                let has_failed = matches!(self.drafts.get(&id), Some(None));
                Some(DiskReply::Flushed(id, if has_failed { Err(error()) } else { Ok(()) }))
            }
            DiskRequest::Spill(SpillRequest::Write(start, bytes)) => {
                self.spilled.extend(sound.then_some((start, bytes)));
                Some(DiskReply::Spilled(sound.then(Bytes::new).ok_or_else(error)))
            }
            DiskRequest::Spill(SpillRequest::Read(start, _)) => {
                Some(DiskReply::Spilled((!failing).then(|| self.spilled[&start].clone()).ok_or_else(error)))
            }
            DiskRequest::Spill(SpillRequest::Drop) => {
                self.spilled.clear();
                None
            }
            DiskRequest::Remove(id) => {
                self.drafts.remove(&id);
                self.removed.extend(self.image.sealed.remove_entry(&id));
                None
            }
            DiskRequest::Discard(id) => {
                self.drafts.remove(&id);
                None
            }
            DiskRequest::SetAside(id) => {
                self.image.damaged.extend(self.image.sealed.remove(&id).map(|_| id));
                None
            }
            DiskRequest::Orphan(id) => {
                self.image.orphans.extend(self.image.sealed.remove(&id).map(|_| id));
                None
            }
            DiskRequest::DropDamaged | DiskRequest::KeepDamaged => {
                self.image.damaged.clear();
                None
            }
            DiskRequest::Trim
            | DiskRequest::CheckBlocks
            | DiskRequest::LookBeside
            | DiskRequest::ReleaseAnnexed => None,
            DiskRequest::Reread => {
                self.flaws.retain(|id, _| self.image.sealed.contains_key(id));
                self.findings.extend(self.flaws.iter().map(|(&id, flaw)| match flaw {
                    Flaw::Rot => DiskReply::Gone(id, error()),
                    Flaw::ReadError => DiskReply::Unreadable(id, error()),
                }));
                Some(DiskReply::Reread)
            }
            DiskRequest::FindStores(..) => Some(DiskReply::Found(self.others(|_| true))),
            DiskRequest::Annex(ranks) => Some(DiskReply::Annexed(Ok(self.annex(ranks)))),
            DiskRequest::SaveAnnexed(states) => self.save_annexed(states),
            DiskRequest::DropAnnexed(blocks) => {
                let mut beside = self.beside.borrow_mut();
                let annexed = beside.iter_mut().filter(|(rank, _)| self.annexed.contains(rank));
                annexed.for_each(|(_, it)| it.sealed.retain(|id, _| !blocks.contains(id)));
                None
            }
            DiskRequest::Seal(id) => {
                let Some(records) = self.drafts.remove(&id).flatten().filter(|_| sound) else {
                    return Some(DiskReply::Sealed(id, Err(error())));
                };
                self.back_up();
                self.removed.retain(|(removed, _)| *removed != id && rng.bool());
                self.image.sealed.insert(id, records.into());
                self.flaws.remove(&id);
                Some(DiskReply::Sealed(id, Ok(())))
            }
            DiskRequest::Save(state) => {
                self.has_refused_last_save = failing;
                // A write whose sync fails may have reached the disk all the same.
                if !failing || rng.one_in(4) {
                    self.back_up();
                    self.image.saved = Some(state);
                }
                Some(DiskReply::Saved(if failing { Err(error()) } else { Ok(()) }))
            }
            DiskRequest::Load(id, _) | DiskRequest::LoadOne(id, _) if !sound && rng.one_in(8) => {
                Some(DiskReply::NotNow(id, error()))
            }
            DiskRequest::LoadOne(id, number) => Some(self.load(id, number, usize::MAX)),
            // Blocks here are small, so each disk has a number of batches and not a size.
            DiskRequest::Load(id, first) | DiskRequest::LoadFew(id, first) => {
                Some(self.load(id, first, 1 + (self.image.id % 3) as usize))
            }
        }
    }

    /// Reads one of so many `batches` of a block.
    fn load(&mut self, id: BlockId, first: u64, batches: usize) -> DiskReply {
        let Some(all) = self.image.sealed.get(&id).filter(|_| self.health != Health::Failing) else {
            return DiskReply::Loaded(id, Err(error()));
        };
        let (first, most) = (first as usize, all.len().div_ceil(batches));
        match self.flaws.get(&id).filter(|_| (first..first.saturating_add(most)).contains(&(all.len() / 2))) {
            Some(Flaw::Rot) => DiskReply::Loaded(id, Err(error())),
            Some(Flaw::ReadError) => {
                self.findings.push(DiskReply::Unreadable(id, error()));
                DiskReply::NotNow(id, error())
            }
            None => {
                let records = all.iter().skip(first).take(most).cloned().collect();
                // Two writings whose records begin alike are interchangeable.
                let stamp =
                    all.iter().fold(0, |sum, it| mix(sum ^ u64::from(checksum(&it[..it.len().min(24)]))));
                DiskReply::Loaded(id, Ok(Batch { records, total: all.len() as u64, stamp }))
            }
        }
    }

    /// The stores beside this one that hold blocks.
    pub fn look_beside(&self) -> DiskReply {
        DiskReply::Beside(self.others(|it| !it.sealed.is_empty()))
    }

    fn others(&self, is_wanted: impl Fn(&Image) -> bool) -> Vec<OtherStore> {
        let other = |(&rank, image): (&Rank, &Image)| OtherStore {
            rank,
            id: image.id,
            other_owner: None,
            is_locked: false,
            saved: image.saved.clone(),
            blocks: image.sealed.keys().copied().collect(),
            path: format!("rank-{rank}"),
            location: image.location,
        };
        self.beside.borrow().iter().filter(|(_, it)| it.saved.is_some() && is_wanted(it)).map(other).collect()
    }

    fn annex(&mut self, ranks: Vec<Rank>) -> Vec<AnnexedStore> {
        self.annexed = ranks;
        let annex = |&rank: &Rank| {
            let Image { id, location, saved, sealed, .. } = self.beside.borrow().get(&rank)?.clone();
            let blocks = sealed.iter().map(|(id, records)| (*id, records[0].clone())).collect();
            Some(AnnexedStore { rank, id, location, saved, blocks })
        };
        self.annexed.iter().filter_map(annex).collect()
    }

    /// Saves one of the states. The others take a step each, so a crash can come between them.
    fn save_annexed(&mut self, mut states: Vec<(Rank, Bytes)>) -> Option<DiskReply> {
        let Some((rank, state)) = states.pop() else { return Some(DiskReply::Saved(Ok(()))) };
        if let Some(other) = self.beside.borrow_mut().get_mut(&rank) {
            other.saved = Some(state);
            self.image.sealed.extend(other.sealed.clone());
        }
        self.queue.push_front(DiskRequest::SaveAnnexed(states));
        None
    }

    /// Keeps the last few images, and a few from long ago.
    fn back_up(&mut self) {
        if self.backups.len() == 16 {
            self.backups.remove(4);
        }
        self.backups.push(self.image.clone());
    }

    /// The process has died. What it was doing may have been finished.
    pub fn crash(&mut self, rng: &mut Rng, power_lost: bool) {
        if rng.bool() {
            self.step(rng);
        }
        self.queue.clear();
        self.drafts.clear();
        self.image.sealed.extend(self.removed.drain(..).filter(|_| power_lost && rng.bool()));
    }

    pub fn suffer(&mut self, rng: &mut Rng, fate: Fate) {
        match fate {
            Fate::Intact => {}
            Fate::Empty => *self = Disk::empty(rng),
            Fate::Old => {
                self.backups.truncate(rng.u32(1..=self.backups.len() as u32) as usize);
                self.image = self.backups[self.backups.len() - 1].clone();
            }
            // The store sets aside what fails its checksum, and without a saved state it takes a new name.
            Fate::Damaged => {
                let damaged = self.image.sealed.extract_if(.., |_, _| !rng.bool());
                self.image.damaged.extend(damaged.map(|(id, _)| id));
                if rng.bool() {
                    (self.image.id, self.image.saved, self.image.given) = (rng.u64(..), None, None);
                }
            }
        }
    }

    /// Every block that takes up room.
    pub fn blocks(&self) -> impl Iterator<Item = &BlockId> {
        self.image.sealed.keys().chain(self.drafts.keys())
    }
}
