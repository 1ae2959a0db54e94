//! Adopting a log on other ranks than those that kept it: a change of membership by joint consensus, as in Raft.
//!
//! A plain restart takes a voter's store that it lacks for lost. A start that may resize, or has *annexed* stores that
//! are no rank's own, cannot: the rest of the job may be starting elsewhere. So it needs a strict majority of the last
//! voters' stores, and saves its promise and its epoch in all that it holds. Until that epoch has begun, some of them may
//! lack it. So whoever adopts it before then needs a majority of the earlier voters too.
//!
//! Invariant: of two starts that hold no store in common, at most one goes on. journal/resize-model.md has the rules that fail.

use super::{Ancestor, Epoch, EpochConfig, Fence, Memory, Quorum, RecoveryState};
use coscatter_base::{EpochId, JobConfig, MemberInfo, Rank, Stop};

impl Epoch {
    fn quorum(&self) -> Quorum {
        Quorum { number: self.number, stores: self.voters.iter().map(|(_, store)| *store).collect() }
    }

    /// The least number that a store has promised, if its vote can count towards adopting this epoch.
    pub fn first_quorum_number(&self) -> u64 {
        self.joint.first().map_or(self.number, |quorum| quorum.number)
    }
}

fn demand_majority(found: usize, voters: usize) -> Result<(), Stop> {
    if 2 * found > voters {
        Ok(())
    } else {
        Err(Stop::NoMajority { found: found as u32, voters: voters as u32 })
    }
}

impl RecoveryState {
    /// The recovery state of a rank that was started with `COSCATTER_RESIZE`, or not.
    pub fn resizing(self, may_resize: bool) -> RecoveryState {
        RecoveryState { may_resize, ..self }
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
        self.may_resize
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
            let is_here = |&(rank, store): &(Rank, u64)| {
                member_infos.get(rank.index()).is_some_and(|it| it.store == store)
            };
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
        mut next: Epoch,
        trusting: bool,
    ) -> Result<EpochConfig, Stop> {
        let is_strict = self.may_resize || !self.annexed.is_empty();
        let regrouped = is_strict.then(|| Box::new(self.by_stores(member_infos)));
        let (all, holders) =
            regrouped.as_deref().map_or((self, member_infos), |(all, holders)| (all, holders));
        let Some((old, branch)) = all.choose() else {
            return all.adopt_in_place(job_config, holders, next, trusting);
        };
        if old.size != next.size && !self.may_resize {
            return Err(Stop::OtherSize { stored: old.size, size: next.size });
        }
        next.joint = old.joint.clone();
        next.joint.extend(Some(old.quorum()).filter(|it| is_strict && it.stores != next.quorum().stores));
        let mut adopted = all.adopt_in_place(job_config, holders, next, trusting);
        if adopted.as_ref().is_err_and(|stop| !matches!(stop, Stop::LogLost { .. })) {
            return adopted;
        }
        if is_strict {
            let lost = all.lost_voters(old, &branch.memory, holders);
            let better_than =
                |fence| old.voters.len() - lost.len() - all.unfenced_voters(old, &lost, fence).len();
            demand_majority(better_than(Fence::Copied), old.voters.len())?;
            // Whatever else a voter has logged was never decided. It may come back when these stores can no longer show that.
            if let Ok(EpochConfig { epoch, .. }) = &mut adopted
                && 2 * better_than(Fence::Moved) > old.voters.len()
            {
                epoch
                    .ancestors
                    .iter_mut()
                    .filter(|it| it.id == old.id)
                    .for_each(|it| it.term = Ancestor::EVERY_TERM);
            }
        }
        for Quorum { number, stores } in &old.joint {
            let fit = all.ranks(|it| it.promised >= *number && it.origin.fence != Fence::Copied);
            let is_found = |store: &&u64| {
                fit.iter().filter_map(|it| holders.get(it.index())).any(|it| it.store == **store)
            };
            demand_majority(stores.iter().filter(is_found).count(), stores.len())?;
        }
        adopted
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
                *voter = Rank(holders.iter().position(|it| it.store == *store).unwrap_or(nobody) as u32);
            }
        }
        (all, holders)
    }
}
