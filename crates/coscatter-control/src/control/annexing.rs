//! One rank's part in annexing the job's stores that are no rank's own, after a resize or when machines have changed places.
//!
//! An annexed store is locked, reports its recovery state, and saves the promise and the epoch, like a rank's. Its
//! blocks enter this rank's store with the promise, so no epoch depends on its staying annexed. When the epoch begins it is
//! let go. Its blocks stay until they have two holders, and its state shows any later start that the job has gone on.

use super::vacated::Emptying;
use super::{Control, Output, Saver, decode_state};
use crate::history::inventory::{Candidate, EpochSummary, Neighbours};
use crate::history::state::{Fence, Memory, RecoveryState, Tenure};
use crate::membership::members::{Annexation, BlockRuns, SavedMembers};
use crate::recovery::{Attempt, Message, Step};
use coscatter_base::{AnnexedStore, BlockId, DiskRequest, Durability, OtherStore, Rank, Stop, Time, mix};
use coscatter_channel::{Health, Mail, Topic};
use std::collections::BTreeSet;
use std::time::Duration;

/// A channel notices a dead peer only while it has something to deliver.
const NUDGE_GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Annexing {
    held: Vec<Held>,
    /// Requests to annex that the disk has yet to answer. Only the last one's answer counts.
    unanswered: u32,
    /// When the ranks whose folders are held must next show that they live.
    nudge_at: Time,
}

impl Annexing {
    pub fn wake_at(&self) -> Option<Time> {
        self.held.first().map(|_| self.nudge_at)
    }
}

struct Held {
    folder: Rank,
    memory: Memory,
    members: SavedMembers,
    blocks: Vec<BlockId>,
}

impl Attempt {
    /// From the recovery state of *all* ranks: whether stores that no rank has could matter.
    pub(super) fn must_find_stores(&self, all: &RecoveryState) -> bool {
        let member_infos = self.roster.member_infos();
        let may_have_some =
            all.may_resize() || all.last_epoch().is_some() || self.inventory.neighbours > Neighbours::None;
        member_infos[0].job_config.durability == Durability::Stored
            && !all.is_running()
            && (self.inventory.neighbours == Neighbours::Strays
                || (may_have_some && !all.is_in_place(member_infos)))
    }

    /// Names annexed stores by their folders, as the user knows them.
    pub(super) fn with_folders(&self, mut stop: Stop) -> Stop {
        let lists = match &mut stop {
            Stop::Forked { ranks, .. } | Stop::Copied { ranks } => vec![ranks],
            Stop::Mixed { ranks, others } | Stop::Disputed { logged: ranks, lacking: others, .. } => {
                vec![ranks, others]
            }
            _ => Vec::new(),
        };
        let folder = |rank: Rank| {
            let annexed =
                rank.index().checked_sub(self.roster.topology().size()).and_then(|at| self.annexed.get(at));
            annexed.map_or(rank, |it| it.folder)
        };
        for ranks in lists {
            *ranks = Vec::from_iter(BTreeSet::from_iter(ranks.drain(..).map(folder)));
        }
        stop
    }
}

impl Control {
    /// Lets the job resume with another number of ranks. It must then resume.
    pub fn allow_resize(&mut self) {
        self.directory.may_resize = self.settings.job_config.durability == Durability::Stored;
    }

    /// Those of `stores` that are this job's, and that no rank has.
    pub(super) fn strays<'a>(&self, stores: &'a [OtherStore]) -> Vec<&'a OtherStore> {
        let members = self.attempt.iter().flat_map(|it| it.roster.member_infos());
        let taken = BTreeSet::from_iter(members.map(|it| it.store));
        let is_stray = |it: &&OtherStore| it.other_owner.is_none() && !taken.contains(&it.id);
        stores.iter().filter(is_stray).collect()
    }

    /// This rank's place among those of its host, and how many they are.
    fn share(&self, mail: &Mail) -> (u32, u32) {
        let Some(topology) = self.attempt.as_ref().map(|it| it.roster.topology()) else { return (0, 1) };
        (topology.local_rank(mail.me) as u32, topology.members(topology.host(mail.me)).len() as u32)
    }

    pub(super) fn find_stores(&mut self, mail: &Mail) {
        let (part, parts) = self.share(mail);
        self.out.push_back(Output::Disk(DiskRequest::FindStores(part, parts)));
    }

    pub fn found_stores(&mut self, mail: &mut Mail, stores: &[OtherStore]) {
        if self.emptying == Emptying::Finding {
            return self.lock_vacated(stores);
        }
        let ((part, parts), mut strays) = (self.share(mail), self.strays(stores));
        // A rank may be on such a store's original or copy. Only rank 0 can tell.
        strays.extend(
            stores
                .iter()
                .filter(|store| store.other_owner.is_none() && store.saved.is_some() && !store.is_locked),
        );
        let Some(attempt) = self.attempt.as_mut().filter(|it| it.step == Step::Find) else { return };
        for store in strays {
            let Ok(saved) = store.saved.as_deref().map(decode_state).transpose() else { continue };
            let (has_state, (memory, members)) = (saved.is_some(), saved.unwrap_or_default());
            // Its name was in its state. All hosts that share the disk give it this one.
            let by_place =
                mix(mix(store.location.inode) ^ store.location.born.unwrap_or(0)) ^ u64::from(store.rank.0);
            attempt.inventory.add_candidate(Candidate {
                store: if has_state { store.id } else { by_place },
                has_state,
                folder: store.rank,
                finder: mail.me,
                is_finders_share: store.rank.0 % parts == part,
                fence: members.origin(&memory, &store.location).fence,
                promised: memory.promised,
                alias: members.alias,
                has_commit: memory.has_any_commit(),
                epoch: memory.epoch.as_ref().map(EpochSummary::of),
            });
        }
        self.done(mail, mail.me, Step::Find, None);
    }

    pub(super) fn annex(&mut self, folders: Vec<Rank>) {
        self.annexing.held.clear();
        self.annexing.unanswered += 1;
        self.out.push_back(Output::Disk(DiskRequest::Annex(folders)));
    }

    /// A new attempt may deal the stores to other ranks.
    pub(super) fn release_annexed(&mut self) {
        if !self.annexing.held.is_empty() || self.annexing.unanswered > 0 {
            self.annex(Vec::new());
        }
    }

    /// Lets the stores go if the attempt has ended, or if a rank has died whose folder is among them. Its successor may be
    /// started on that folder, and can greet nobody without the lock.
    pub(super) fn watch_annexed(&mut self, mail: &mut Mail) {
        if self.annexing.wake_at().is_none_or(|at| mail.now < at) {
            return;
        }
        self.annexing.nudge_at = mail.now + NUDGE_GAP;
        let mut is_over = self.attempt.is_none();
        let folders = self.annexing.held.iter().map(|it| it.folder);
        for rank in folders.filter(|it| it.0 < self.settings.job_config.size && self.attempt.is_some()) {
            mail.offer(rank, Topic::Recovery, &Message::Nudge);
            if mail.channels.health(mail.now, rank) >= Health::Silent {
                // A new name ends the attempt, and rank 0 begins another, in case the rank was only slow.
                self.directory.name_to_pass =
                    self.directory.name_to_pass.max(Some(self.directory.member_info().incarnation));
                is_over = true;
            }
        }
        if is_over {
            self.release_annexed();
        }
    }

    /// The disk has annexed `stores`, whose blocks come with the memories in their labels. This rank's has the blocks `own`.
    pub fn annexed(&mut self, mail: &mut Mail, stores: Result<Vec<AnnexedStore>, String>, own: &[BlockId]) {
        if self.emptying == Emptying::Locking {
            return self.drop_vacated(mail, &stores.unwrap_or_default());
        }
        self.annexing.unanswered = self.annexing.unanswered.saturating_sub(1);
        let holds_any = self.annexing.unanswered == 0 && stores.as_ref().is_ok_and(|it| !it.is_empty());
        if holds_any && self.attempt.is_none() {
            return self.annex(Vec::new());
        }
        let is_asked = |it: &&mut Attempt| it.step == Step::Annex && self.annexing.unanswered == 0;
        let Some(attempt) = self.attempt.as_mut().filter(is_asked) else { return };
        let stores = match stores {
            Ok(stores) => stores,
            Err(cause) => {
                self.attempt = None;
                return self.withdraw(mail.now, cause);
            }
        };
        let (topology, mut all) = (attempt.roster.topology(), RecoveryState::default());
        let mut reported = BTreeSet::from_iter(own.iter().map(|id| id.owner));
        own.iter().for_each(|&id| attempt.inventory.add_block(id));
        for AnnexedStore { rank: folder, id, location, saved, blocks } in stores {
            let is_this = |it: &Candidate| {
                (it.folder, it.finder) == (folder, mail.me) && (it.store == id || saved.is_none())
            };
            let Some(place) = attempt.annexed.iter().position(is_this) else { continue };
            let Ok((saved, members)) = saved.as_deref().map(decode_state).transpose().map(Option::unzip)
            else {
                continue;
            };
            let labels = blocks.iter().filter_map(|(_, label)| Some(decode_state(label).ok()?.0));
            let (memory, other_labels) = Memory::recall(saved, labels.collect());
            // Only a state names a timeline. Without one, the labels' epochs and commits show whose blocks these are.
            let origin = members.as_ref().map(|it| it.origin(&memory, &location)).unwrap_or_default();
            let (members, blocks) =
                (members.unwrap_or_default(), Vec::from_iter(blocks.iter().map(|it| it.0)));
            blocks.iter().for_each(|&id| attempt.inventory.add_block(id));
            let is_extra =
                |&owner: &Rank| topology.holders(owner).all(|it| it != mail.me) && reported.insert(owner);
            let extra_replicas = Vec::from_iter(blocks.iter().map(|id| id.owner).filter(is_extra));
            let stand_in = Rank((topology.size() + place) as u32);
            let state = RecoveryState::of(stand_in, memory.clone(), None, false, &[])
                .answering(&Tenure::default(), &members.given_up.blocks())
                .with_store(&other_labels, origin, blocks.iter().map(|id| id.round).max());
            all.merge(
                state
                    .known_as(stand_in, members.alias)
                    .expecting(&members.successors)
                    .annexed(stand_in, id)
                    .holding(mail.me, &extra_replicas),
            );
            let members = SavedMembers { location: Some(location), origin, ..members };
            if self.emptying == Emptying::Done {
                self.emptying = Emptying::Own;
            }
            self.annexing.held.push(Held { folder, memory, members, blocks });
        }
        self.done(mail, mail.me, Step::Annex, Some(all));
    }

    /// This rank's store has saved its promise or the epoch. It comes first, since without a state no later start
    /// would annex the blocks that it is about to get.
    pub(super) fn save_annexed(&mut self, mail: &mut Mail, step: Step) {
        if self.annexing.held.is_empty() {
            return self.done(mail, mail.me, step, None);
        }
        let epoch_config =
            self.attempt.as_ref().and_then(|it| Some((it.epoch_config.as_ref()?, &it.custody)));
        let states = self.annexing.held.iter_mut().map(|Held { folder, memory, members, .. }| {
            (memory.promised, members.origin.timeline) = (self.memory.promised, self.origin.timeline);
            if let Some((epoch_config, custody)) = epoch_config {
                memory.install(epoch_config);
                members.successors.clear();
                members.alias = members.alias.after(members.origin.fence, epoch_config.epoch.id);
                members.annexation = Annexation::Vacated;
                members.given_up = BlockRuns::kept(&custody.given_up, &memory.heard);
                (members.claims, members.origin.fence) = (Vec::new(), Fence::Holds);
            }
            (*folder, members.encode_with(memory).into())
        });
        self.out.push_back(Output::Disk(DiskRequest::SaveAnnexed(states.collect())));
        self.savers.push_back(Saver::Annexed(self.ballot, step));
    }

    /// A failure is not waited out, since it may mean that another start has taken the store.
    pub(super) fn saved_annexed(&mut self, mail: &mut Mail, step: Step, result: Result<(), String>) {
        if let Err(error) = result {
            self.attempt = None;
            return self.withdraw(mail.now, format!("it cannot take over another rank's store: {error}"));
        }
        let blocks = self.annexing.held.iter_mut().flat_map(|held| std::mem::take(&mut held.blocks));
        self.out.push_back(Output::Acquired(blocks.collect()));
        self.done(mail, mail.me, step, None);
    }

    /// An epoch has begun, so all stores have it. This rank joins once its own says so.
    pub(super) fn leave_joint_quorum(&mut self, mail: &mut Mail) {
        if self.memory.epoch.as_mut().is_some_and(|epoch| !std::mem::take(&mut epoch.joint).is_empty()) {
            self.save(mail, Saver::EpochConfig);
        }
        if !std::mem::take(&mut self.annexing.held).is_empty() {
            self.out.push_back(Output::Disk(DiskRequest::ReleaseAnnexed));
        }
    }
}
