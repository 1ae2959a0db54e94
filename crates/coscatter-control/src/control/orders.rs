//! Rank 0's part in a recovery: which order follows once all ranks have obeyed the last.
//!
//! Invariant: every order to promise has passed [`Attempt::admit`], so a start that must stop has saved nothing.

use super::{Control, newcomers};
use crate::history::state::{Blocks, Epoch, EpochConfig, Handover, RecoveryState};
use crate::recovery::{Attempt, Order, Step};
use coscatter_base::{Bug, CommitState, Durability, EpochId, Fault, Permit, Stop, Time, mix, name_ranks};

impl Control {
    /// None if the roll must be called again.
    pub(super) fn next_order(&mut self, now: Time, step: Step) -> Option<Order> {
        let attempt = self.attempt.as_mut()?;
        // What was said at the membership check is said again under the seal.
        let all = if step == Step::MembershipCheck {
            attempt.recovery_state.take()
        } else {
            attempt.recovery_state.clone()
        };
        let (all, roster) = (all.unwrap_or_default(), attempt.roster.clone());
        let (member_infos, job_config) = (roster.member_infos(), &self.settings.job_config);
        if step == Step::Find {
            attempt.inventory.drop_taken(&all, member_infos);
        }
        let id = EpochId(mix(self.entropy ^ mix(self.ballot.1)));
        let voters = roster.topology().voters().into_iter();
        let next = Epoch {
            history: id,
            number: all.next_number(),
            id,
            size: job_config.size,
            voters: voters.map(|rank| (rank, all.next_store_name(&member_infos[rank.index()], id))).collect(),
            ancestors: Vec::new(),
            joint: Vec::new(),
        };
        let adopt = || all.adopt(job_config, member_infos, next.clone(), self.settings.has(Bug::ReusedVoter));
        let send_off = |(ranks, stop)| match all.decided_close(member_infos) {
            Some((epoch, last)) => Order::Leave(epoch, last),
            None => Order::Dismiss(ranks, stop),
        };
        let order = match step {
            Step::MembershipCheck | Step::Seal if let Some(outsiders) = all.outsiders() => {
                newcomers::verdict(
                    &self.settings,
                    &all,
                    outsiders,
                    self.directory.has_awaited_successors(now),
                )
            }
            Step::MembershipCheck if all.has_epoch_for_all() => {
                return Some(Order::CallOff(self.rule_on_seats(now, &all)));
            }
            Step::MembershipCheck => match all.handover(next.clone(), attempt.named()) {
                Some(handover) => attempt.admit(&all, id, all.last_commit_state()?, Some(handover)),
                None => all.stragglers(member_infos).map_or(Order::Seal, send_off),
            },
            Step::Seal if let Some(stragglers) = all.stragglers(member_infos) => send_off(stragglers),
            Step::Seal if attempt.must_find_stores(&all) => Order::Find,
            Step::Find
                if let stores = attempt.inventory.choose(&all, job_config.size)
                    && (all.may_resize() || !stores.is_empty()) =>
            {
                attempt.unannexed = Some((Box::new(all.clone()), attempt.inventory.clone()));
                Order::Annex(stores)
            }
            Step::Annex if attempt.unannexed.is_some() => attempt.after_annexing(&all, id, adopt()),
            Step::Seal | Step::Find | Step::Annex => match adopt() {
                Ok(epoch_config) => attempt.admit(&all, id, &epoch_config.commit_state, None),
                Err(stop) => attempt.refuse(&all, stop),
            },
            Step::Look => *attempt.after_look.take()?,
            Step::Promise if attempt.handover.is_some() => Order::HandOver,
            Step::Promise => adopt().map_or_else(Order::Abort, Order::Install),
            Step::HandOver => return None,
            // Another rank 0 could finish what another store has installed, and leave this one's permit unspent.
            Step::Install if attempt.permit == Permit::Unspent => {
                (attempt.permit, self.permit) = (Permit::Lacking, Permit::Lacking);
                Order::Install(attempt.epoch_config.clone()?)
            }
            Step::Install => Order::Start,
        };
        let last = attempt.after_look.as_deref().unwrap_or(&order);
        let heirs = &mut self.vacancies.heirs;
        heirs
            .ask_for_history(now, &roster, last)
            .or_else(|| heirs.put_off(now, (&all, &roster), last, step == Step::Look))
            .or_else(|| heirs.await_starts(now, (&all, &roster), last))
            .or(Some(order))
    }
}

impl Attempt {
    /// The order to promise the epoch `id`, which goes on from `commit_state`, unless the job would pass over a store that it may need.
    fn admit(
        &mut self,
        all: &RecoveryState,
        id: EpochId,
        commit_state: &CommitState,
        handover: Option<Handover>,
    ) -> Order {
        if let Some(stop) = self.other_run(all) {
            return self.refuse(all, stop);
        }
        if all.last_epoch().is_none() && self.permit == Permit::Lacking {
            return self.refuse(all, Stop::NothingToResume);
        }
        let member_infos = self.roster.member_infos();
        let is_stored = member_infos[0].job_config.durability == Durability::Stored;
        let lacking = if is_stored { self.inventory.lacking(commit_state) } else { Blocks::new() };
        let custody = match all.custody(member_infos, id, lacking) {
            Ok(custody) => Box::new(custody),
            Err(stop) => return self.refuse(all, stop),
        };
        let (is_whole, last_commit) =
            (custody.given_up.is_empty(), handover.is_none().then(|| commit_state.last_commit()));
        let last = all.last_epoch().cloned();
        let promise = Order::Promise(all.next_number(), last, handover, last_commit, all.timeline(), custody);
        if is_whole { promise } else { self.look_before(all, promise) }
    }

    fn after_annexing(
        &mut self,
        all: &RecoveryState,
        id: EpochId,
        adopted: Result<EpochConfig, Stop>,
    ) -> Order {
        let stop = match adopted.map(|it| (self.inventory.lacking(&it.commit_state), it)) {
            Ok((lacking, _)) if let Some(first @ (round, _)) = all.first_needed(&lacking) => {
                let owners = lacking.range(first..).take_while(|it| it.0 == round).map(|it| it.1);
                Stop::BlocksMissing { round, owners: owners.take(Fault::MAX_LISTED).collect() }
            }
            Ok((_, epoch_config)) => return self.admit(all, id, &epoch_config.commit_state, None),
            Err(stop @ Stop::NothingToResume) => return self.refuse(all, stop),
            Err(stop) => self.with_folders(stop),
        };
        match self.unannexed.take().filter(|_| !all.may_resize()) {
            // Nobody has asked for this, so the job may still go on from its ranks' own stores, if those suffice.
            Some((own, inventory)) => {
                match stop {
                    Stop::StoresMissing { .. } => {
                        tracing::warn!("the stores that no rank has are too few to go on from")
                    }
                    stop => tracing::warn!("the stores that no rank has are left alone: {stop}"),
                }
                (self.recovery_state, self.inventory) = (Some(*own), inventory);
                Order::Annex(Vec::new())
            }
            None => Order::Abort(stop),
        }
    }

    /// Why the job must stop, if it may be the one whose stores lie beside its ranks' own.
    fn other_run(&self, all: &RecoveryState) -> Option<Stop> {
        let member_infos = self.roster.member_infos();
        let stores = self.inventory.unexplained(all, member_infos.len());
        let host = |rank: coscatter_base::Rank| member_infos.get(rank.index()).map(|it| &it.host.name);
        let rank = stores.iter().map(|it| it.finder).min()?;
        let mut folders =
            Vec::from_iter(stores.iter().filter(|it| host(it.finder) == host(rank)).map(|it| it.folder));
        folders.sort();
        let cause = format!(
            "host {} has results of this job in the folders of {}, and this start would not go on from them. No result has \
             been changed. If they are of another run, move them away. Otherwise start the job on the machines that it last \
             ran on, with any other run's folders moved away, and with COSCATTER_RESIZE=yes if it had another size",
            host(rank)?,
            name_ranks(&folders)
        );
        Some(Stop::CannotJoin { rank, cause })
    }

    /// Running processes wait for the right stores, or to be ended. With none, every rank gives the cause.
    fn refuse(&mut self, all: &RecoveryState, stop: Stop) -> Order {
        match &stop {
            Stop::Copied { ranks } | Stop::Unfenced { ranks, .. } if all.is_running() => {
                Order::Dismiss(ranks.clone(), stop)
            }
            Stop::OtherSize { .. } | Stop::Copied { .. } => Order::Abort(stop),
            Stop::StoresMissing { .. } if let Some(rank) = all.superseded() => {
                Order::Dismiss(vec![rank], Stop::Superseded { rank })
            }
            Stop::StoresMissing { stores, .. } if all.is_running() => {
                self.look_before(all, Order::Dismiss(all.newest_among(&stores.ranks), stop))
            }
            Stop::NoMajority { .. } if all.is_running() => {
                let newcomers = all.newest_among(&Vec::from_iter(self.roster.topology().ranks()));
                self.look_before(all, Order::Dismiss(newcomers, stop))
            }
            _ => self.look_before(all, Order::Abort(stop)),
        }
    }

    /// Has the newcomers look beside their stores first. One that finds what the job lacks says where, in place of `order`.
    fn look_before(&mut self, all: &RecoveryState, order: Order) -> Order {
        self.after_look = Some(Box::new(order));
        Order::Look(all.last_epoch().cloned())
    }
}
