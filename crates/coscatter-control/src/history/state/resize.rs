//! Adopting a log, perhaps on other ranks than those that kept it.
//!
//! A start that may resize, or has *annexed* stores that are no rank's own, finds its voters by their stores. `quorums`
//! says how many it needs. journal/resize-model.md has the rules that fail.

use super::{Ancestor, Epoch, EpochConfig, Fence, Memory, Proviso, RecoveryState};
use coscatter_base::{Durability, EpochId, JobConfig, MemberInfo, Rank, Stop};

impl RecoveryState {
    /// The recovery state of a rank that is joining with `COSCATTER_RESIZE`, or not.
    pub fn resizing(mut self, may_resize: bool) -> RecoveryState {
        self.provisos.extend(may_resize.then_some(Proviso::Resize));
        self
    }

    /// The recovery state of the annexed `store`, which is counted as the rank `stand_in`, beyond the job's size.
    pub fn annexed(self, stand_in: Rank, store: u64) -> RecoveryState {
        RecoveryState { annexed: vec![(stand_in, store)], ..self }
    }

    /// The recovery state of a store whose blocks of these `owners` will be extra replicas on `holder`.
    pub fn holding(self, holder: Rank, owners: &[Rank]) -> RecoveryState {
        RecoveryState { extra_replicas: owners.iter().map(|&owner| (owner, holder)).collect(), ..self }
    }

    /// Whether any of these ranks may resize the job.
    pub fn may_resize(&self) -> bool {
        self.provisos.contains(&Proviso::Resize)
    }

    /// The history that the job goes on from, if any of these stores has a commit of it.
    pub fn committed_history(&self) -> Option<EpochId> {
        let history = self.last_epoch()?.history;
        let mut memories = self.epochs().filter(|(it, _)| it.history == history).map(|(_, it)| &it.memory);
        memories.any(Memory::has_any_commit).then_some(history)
    }

    /// Whether the last epoch began with as many ranks as have these member infos, all have stored it, and its voters are in their places.
    pub fn is_in_place(&self, member_infos: &[MemberInfo]) -> bool {
        self.last_epoch().is_some_and(|last| {
            let is_here = |&(rank, store): &(Rank, u64)| self.store_name(member_infos, rank) == Some(store);
            [last.size as usize, self.count(|it| it.has(last))] == [member_infos.len(); 2]
                && last.voters.iter().all(is_here)
                && last.joint.is_empty()
        })
    }

    /// The epoch config of the next epoch, from the recovery state of *all* ranks once they are sealed, and of the stores
    /// that they have annexed. These are their member infos.
    ///
    /// `trusting` is the planted bug that takes every restarted voter for its former self.
    pub fn adopt(
        &self,
        job_config: &JobConfig,
        member_infos: &[MemberInfo],
        next: Epoch,
        trusting: bool,
    ) -> Result<EpochConfig, Stop> {
        let has_moved = self.may_resize() || !self.annexed.is_empty();
        let regrouped = has_moved.then(|| Box::new(self.by_stores(member_infos)));
        let (all, holders) =
            regrouped.as_deref().map_or((self, member_infos), |(all, holders)| (all, holders));
        let Some((old, branch)) = all.choose() else {
            return match self.may_resize() {
                true => Err(Stop::NothingToResume),
                false => all.adopt_in_place(job_config, holders, next, trusting),
            };
        };
        let is_resized = old.size != next.size;
        if is_resized && !self.may_resize() {
            return Err(Stop::OtherSize { stored: old.size, size: next.size });
        }
        let adopted = all.adopt_in_place(job_config, holders, next, trusting);
        if self.may_resize() && matches!(adopted, Ok(_) | Err(Stop::LogLost { .. })) {
            all.demand_majorities(old, &branch.memory, holders, !is_resized && self.is_running())?;
        }
        let mut adopted = adopted?;
        let epoch = &mut adopted.epoch;
        if job_config.durability == Durability::Stored && !trusting {
            let own = epoch.quorum().stores;
            epoch.joint = all.demand_quorums(old, &branch.memory, holders)?;
            epoch.joint.retain(|it| it.stores != own);
        }
        // Whatever else a voter has logged was never decided. It may come back when these stores can no longer show that.
        let unfenced = |lost: Vec<Rank>| lost.len() + all.unfenced_voters(old, &lost, Fence::Moved).len();
        if has_moved && 2 * unfenced(all.lost_voters(old, &branch.memory, holders)) < old.voters.len() {
            let parents = epoch.ancestors.iter_mut().filter(|it| it.id == old.id);
            parents.for_each(|it| it.term = Ancestor::EVERY_TERM);
        }
        Ok(adopted)
    }

    /// The same state with each voter named by whoever has its store, and member infos for the annexed stores too.
    fn by_stores(&self, member_infos: &[MemberInfo]) -> (RecoveryState, Vec<MemberInfo>) {
        let (mut all, mut holders) = (self.clone(), member_infos.to_vec());
        for &(stand_in, store) in &self.annexed {
            let blank = || MemberInfo { store: 0, ..member_infos[0].clone() };
            holders.resize_with(holders.len().max(stand_in.index() + 1), blank);
            holders[stand_in.index()].store = store;
        }
        for epoch in all.branches.iter_mut().flat_map(|branch| &mut branch.memory.epoch) {
            for (nobody, (voter, store)) in (holders.len()..).zip(&mut epoch.voters) {
                let mut ranks = (0..holders.len() as u32).map(Rank);
                *voter = ranks
                    .find(|&it| self.store_name(&holders, it) == Some(*store))
                    .unwrap_or(Rank(nobody as u32));
            }
        }
        (all, holders)
    }
}
