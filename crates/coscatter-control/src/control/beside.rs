//! A job must not pass over its own stores, as it would when its machines have changed places and it cannot annex them.
//!
//! A store is *passed over* if it lies beside a rank's own, and no rank of the roster has it, or only an older copy of it. One from before the epoch
//! that the job goes on from is only left over: the job has been through a recovery without it.
//!
//! A job that needs nothing from a store goes on, as it does when a disk is lost. It may need one in three ways:
//!
//! | the job | is stopped |
//! |---|---|
//! | has too few logs, or lacks a kept block | before any promise, by [`Step::Look`] |
//! | has no history, or one that lacks an epoch or a commit which that store has, if only in its log | before its promise is saved |
//! | finds a block lost as it catches up | before any round, by [`Control::find_lost`] |

use super::{Control, decode_state};
use crate::history::inventory::Neighbours;
use crate::history::state::{Epoch, Fence};
use crate::recovery::Step;
use coscatter_base::{BlockId, CommitState, OtherStore, Stop};
use coscatter_channel::Mail;
use std::collections::BTreeSet;

/// How many are named.
const MOST_NAMED: usize = 4;

impl Control {
    /// Whether this process has joined no epoch, and is saving its promise of one, or is about to stop.
    pub fn must_look_beside(&self) -> bool {
        self.coordinator.is_none()
            && self.attempt.as_ref().is_some_and(|it| matches!(it.step, Step::Look | Step::Promise))
    }

    /// The store has looked beside itself. That comes before the promise is saved, so no rank has stored the epoch yet.
    ///
    /// At the start it also looks unasked, if there is any other rank's folder.
    pub fn found_beside(&mut self, mail: &mut Mail, stores: Vec<OtherStore>) {
        self.beside = stores;
        self.inherit_vacated();
        if self.attempt.is_none() {
            self.neighbours = Neighbours::Folders;
        }
        // A log that is about to hand over has no need of the stores. See `find_lost`.
        let attempt = self.attempt.as_ref().filter(|it| self.must_look_beside() && it.handover.is_none());
        let Some(attempt) = attempt else { return };
        let is_current = |its: &Epoch| {
            attempt.last.as_ref().is_none_or(|last| its.history == last.history && its.number >= last.number)
        };
        let cause = self.name_passed_over(mail, attempt.step == Step::Look, is_current);
        if let Some(cause) = cause.or_else(|| self.name_other_job()) {
            self.attempt = None;
            self.withdraw(mail.now, cause);
        }
        self.done(mail, mail.me, Step::Look, None);
    }

    /// A job that stops for want of its stores is told where some are.
    pub fn explain(&self, mail: &Mail, stop: &Stop) {
        if matches!(stop, Stop::LogLost { .. })
            && let Some(cause) = self.name_passed_over(mail, true, |_| true)
        {
            tracing::warn!("{cause}");
        }
    }

    /// Unless the job `is_short` of logs or blocks, only a store that knows more than the job is named.
    fn name_passed_over(
        &self,
        mail: &Mail,
        is_short: bool,
        is_wanted: impl Fn(&Epoch) -> bool,
    ) -> Option<String> {
        let member_infos = mail.channels.roster()?.member_infos();
        let last = self.attempt.as_ref().and_then(|attempt| attempt.last.as_ref());
        let last_commit = self.attempt.as_ref().and_then(|attempt| attempt.last_commit);
        let is_annexed = |id| self.attempt.iter().flat_map(|it| &it.annexed).any(|it| it.store == id);
        let is_passed_over = |store: &&OtherStore| {
            if store.other_owner.is_some() || (last.is_some() && is_annexed(store.id)) {
                return false;
            }
            // Its epoch can't be read. But a job that has a history in this format has gone on without it.
            let Some(saved) = &store.saved else {
                return last.is_none() && store.rank.index() < member_infos.len();
            };
            let Ok((memory, _)) = decode_state(saved) else { return false };
            // A job without a history must not begin one beside its own commits, whatever size those had, or whoever holds them.
            if last.is_none() && memory.last_known_commit().is_some() {
                return true;
            }
            let has_more = last_commit.is_some_and(|last| memory.heard.last_commit() > last);
            let has_logged_more =
                last_commit.is_some_and(|last| memory.tail.commit_state.last_commit() > last);
            memory.epoch.zip(member_infos.get(store.rank.index())).is_some_and(|(its, member_info)| {
                let is_newer =
                    !store.is_locked && (has_more || last.is_some_and(|last| its.number > last.number));
                let is_original = is_short && self.origin.fence == Fence::Copied && !store.is_locked;
                let is_other = (member_info.store != store.id || is_original)
                    && !self.was_only_tried(&its, &memory.heard);
                let is_ahead = has_more || has_logged_more || last.is_none_or(|last| its.id != last.id);
                ((is_other && (is_short || is_ahead)) || is_newer)
                    && its.size as usize == member_infos.len()
                    && is_wanted(&its)
            })
        };
        self.name_stores(is_passed_over)
    }

    /// Whether this machine has committed nothing in the place that it had with a store of `epoch`, which has `heard` so
    /// much. So it is after a start that [`Control::find_lost`] has stopped. The round that was open may have committed.
    fn was_only_tried(&self, epoch: &Epoch, heard: &CommitState) -> bool {
        let is_earlier = |own: &Epoch| own.history == epoch.history && own.number < epoch.number;
        self.memory.epoch.as_ref().is_some_and(is_earlier)
            && heard.last_commit() <= self.memory.heard.decided().next()
    }

    /// Whether this process may join, once it has caught up. It may not if a store beside its own has a block that no rank has.
    ///
    /// It hears of the `jobs_losses` once all ranks have caught up. So it waits for that, if such a store has any kept block.
    pub fn find_lost(
        &self,
        commit_state: &CommitState,
        lost: &BTreeSet<BlockId>,
        jobs_losses: Option<&BTreeSet<BlockId>>,
    ) -> Option<Result<(), Stop>> {
        let naming = |is_missed: &dyn Fn(&BlockId) -> bool| {
            self.name_stores(|store| store.blocks.iter().any(is_missed))
        };
        let mut cause = naming(&|id| lost.contains(id));
        if cause.is_none() && naming(&|id| commit_state.keeps(*id)).is_some() {
            let lost = jobs_losses?;
            cause = naming(&|id| lost.contains(id));
        }
        Some(cause.map_or(Ok(()), |cause| Err(Stop::CannotJoin { rank: self.settings.rank, cause })))
    }

    fn name_stores(&self, is_named: impl Fn(&&OtherStore) -> bool) -> Option<String> {
        let paths = Vec::from_iter(self.beside.iter().filter(&is_named).map(|store| &store.path[..]));
        let is_foreign = self.beside.iter().filter(&is_named).any(|store| store.saved.is_none());
        let (named, more) = paths.split_at(paths.len().min(MOST_NAMED));
        (!named.is_empty()).then(|| {
            format!(
                "host {} has results of this job in {}{}, whose ranks were started elsewhere. Give the machines \
                 their old places in the job, or move each such folder to where its rank runs, and set aside \
                 the one that is there. If it had another size, end its old processes and set COSCATTER_RESIZE=yes. \
                 Or move them all away, to go on without them{}",
                self.member_info().host.name,
                named.join(", "),
                if more.is_empty() { "" } else { " and more" },
                if is_foreign { ". Another version of coscatter wrote them, and only that can resume them; or their `state` is gone or unreadable" } else { "" },
            )
        })
    }
}
