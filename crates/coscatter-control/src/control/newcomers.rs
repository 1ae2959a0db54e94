//! What a running process does about newcomers whose stores have a commit that its history lacks.
//!
//! Either their stores are the wrong ones, or it is left over from another run, and the whole job is being started again.

use super::Control;
use crate::history::state::RecoveryState;
use crate::membership::directory::Standing;
use crate::recovery::Order;
use coscatter_base::{Rank, Settings, Stop};
use coscatter_channel::{Health, Mail};
use std::time::Duration;

/// How long the last ranks of a start may come after the others, if those are not most of the job.
const PATIENCE: Duration = Duration::from_secs(3);

impl Control {
    /// Those who greet a rank in a `close` may be the program's next run.
    pub(super) fn is_leaving(&self) -> bool {
        self.coordinator
            .as_ref()
            .is_some_and(|it| self.last_close == Some(it.round()) || it.commit_state.is_closed())
    }

    pub(super) fn answer_newcomer(&mut self, mail: &Mail) {
        let Some(coordinator) = &self.coordinator else { return };
        let is_leaving = self.is_leaving();
        self.directory.give_way_to_launch(mail.now, || {
            let epoch = &coordinator.epoch_config.epoch;
            let missed = coordinator.missed(mail).into_iter().filter(|&it| epoch.has_voter(it)).count();
            // A rank that is only silent may be paused, and its job goes on when it wakes.
            let healths = mail.channels.suspects().iter().map(|&it| mail.channels.health(mail.now, it));
            // Only a voter hears from the voters.
            healths.min() == Some(Health::Gone)
                && if epoch.has_voter(mail.me) {
                    2 * missed >= epoch.voters.len()
                } else {
                    coordinator.is_detached_rank(mail)
                }
        });
        self.directory.give_way_to_epoch(self.memory.promised);
        self.directory.answer(mail.now, |rank, is_mixed| {
            let (missed, epoch) = (coordinator.missed(mail), &coordinator.epoch_config.epoch);
            let lacks_voters =
                2 * missed.iter().filter(|&&it| epoch.has_voter(it)).count() >= epoch.voters.len();
            let has_log = match epoch.has_voter(mail.me) {
                true => coordinator.leader().is_some() && !lacks_voters,
                false => missed.is_empty() && !coordinator.sealed,
            };
            // With no process to protect, the roll call dismisses all ranks of another timeline together.
            if has_log && !is_leaving && !(is_mixed && missed.contains(&rank)) {
                Some(Standing::Running)
            } else if rank != mail.me {
                missed.contains(&rank).then_some(Standing::Free)
            } else if lacks_voters && self.memory.given.is_none() {
                // With neither a log nor a commit, it has nothing to keep its seat for.
                Some(Standing::Free)
            } else {
                Some(Standing::Held)
            }
        });
    }

    pub(super) fn defer(&mut self, mail: &Mail, outsiders: &[Rank], patience: Duration) {
        if outsiders.first() == Some(&mail.me) {
            tracing::warn!(
                "the running ranks lack a commit of this store; if they are left over from another run, kill them"
            );
        }
        self.directory.await_successors(mail.now.saturating_add(patience));
    }
}

/// What follows a membership check that has found outsiders.
pub(super) fn verdict(
    settings: &Settings,
    recovery_state: &RecoveryState,
    (ranks, stop): (Vec<Rank>, Stop),
    has_waited: bool,
) -> Order {
    // With no job to keep running, every rank gives the cause.
    if !recovery_state.is_running() {
        Order::Abort(stop)
    } else if has_waited || !recovery_state.may_be_left_over(&ranks) {
        Order::Dismiss(ranks, stop)
    } else if 2 * ranks.len() > settings.job_config.size as usize {
        Order::Defer(ranks, PATIENCE + settings.timeout)
    } else {
        Order::Defer(ranks, PATIENCE)
    }
}
