//! This rank's part in a takeover by a spare.

use super::{Control, Output};
use crate::commit::coordinator::Coordinator;
use crate::recovery::Attempt;
use crate::vacancies::{
    Copying, Draining, Hold, LastLeases, Offer, Process, Reply, Survey, Verdict, lease_time,
};
use coscatter_base::{BlockId, Malformed, Rank, Roster, SlowHost, Time};
use coscatter_channel::Mail;
use std::net::SocketAddr;
use std::time::Duration;

/// The roster of an epoch that is not sealed, and that of the roll call for the next.
fn rosters<'a>(present: &'a Option<Coordinator>, next: &'a Option<Attempt>) -> Option<[&'a Roster; 2]> {
    Some([&present.as_ref().filter(|it| !it.sealed)?.roster, &next.as_ref()?.roster])
}

impl Control {
    /// Its launcher has this process greet the ranks at these addresses as it does the seeds, which may have died.
    pub fn set_contacts(&mut self, contacts: Vec<SocketAddr>) {
        (self.directory.contacts, self.vacancies.doubt.has_launcher) = (contacts, true);
    }

    /// Other launchers may have taken over ranks of this job, so a start that lacks their stores waits, at most until `limit`.
    pub fn await_heirs(&mut self, limit: Time) {
        self.vacancies.heirs.limit = limit;
    }

    /// The leases of a voter that is stopping.
    pub fn last_leases(&self, mail: &Mail) -> Option<LastLeases> {
        let coordinator = self.coordinator.as_ref().filter(|it| it.epoch_config.epoch.has_voter(mail.me))?;
        Some(
            self.vacancies
                .last_leases(mail.now, coordinator.roster.member_infos()[mail.me.index()].incarnation),
        )
    }

    /// Takes on those of a process that stopped so long before this one's start.
    pub fn inherit_leases(&mut self, last: LastLeases, ago: Duration) {
        self.vacancies.inherit_leases(&self.settings, last, ago);
    }

    /// Greets the voters once in each timeout in which this process misses a peer. They answer if it has been superseded.
    pub fn check_seat(&mut self, mail: &Mail) {
        let Some(roster) = self.coordinator.as_ref().map(|it| &it.roster) else { return };
        if self.vacancies.doubt.is_due(mail.now, !mail.channels.suspects().is_empty(), self.settings.timeout)
        {
            for voter in roster.topology().voters().into_iter().filter(|&it| it != mail.me) {
                self.directory.tell_of_successor(mail.now, &roster.member_infos()[voter.index()]);
            }
        }
    }

    /// Once all ranks have caught up in this epoch, `has_loss` says whether any kept block is on no disk.
    pub fn answer_spare(&mut self, mail: &mut Mail, offer: &Offer, has_loss: Option<bool>) -> Reply {
        if offer.job.is_some_and(|its| its != self.directory.world.id.job) {
            return Reply::new(self.settings.job_config.size, Verdict::OtherJob);
        }
        if let Some(coordinator) = &self.coordinator {
            self.vacancies.ask_restarted(mail, coordinator, &mut self.directory);
            self.vacancies.call_reserves(mail, (&self.settings, coordinator), &mut self.directory);
        }
        let mut reply =
            self.vacancies.offer(mail, (&self.settings, self.coordinator.as_ref()), offer, has_loss);
        self.directory.has_met_history |= offer.stopped.iter().any(|it| matches!(it, Process::Member(..)));
        if self.coordinator.is_none() && (self.memory.epoch.is_some() || self.directory.has_met_history) {
            let size = self.settings.job_config.size;
            let is_latest =
                |it: &&Process| it.rank().0 < size && self.vacancies.heirs.is_latest(mail.now, it);
            let mut ranks = Vec::from_iter(offer.stopped.iter().filter(is_latest).map(Process::rank));
            let is_wanted = |rank: &Rank| {
                self.attempt.is_none()
                    && self.vacancies.heirs.wanted.contains(rank)
                    && self.directory.newcomer(*rank).is_none()
            };
            let wanted = Vec::from_iter(ranks.iter().copied().filter(is_wanted));
            self.vacancies.heirs.note_starts(mail.now, offer, &ranks, !wanted.is_empty());
            let missing = self.directory.missing();
            ranks.retain(|it| missing.contains(it));
            reply.note_absent(offer, &ranks, &wanted);
            reply.voters.extend(self.directory.founder().map(|it| it.address));
        }
        reply
    }

    /// An epoch has begun. The processes that a move has replaced would see only silence, so the voters tell them.
    pub fn end_moves(&mut self, mail: &mut Mail) {
        let Some(coordinator) = &self.coordinator else { return };
        self.vacancies.replacements.begin_epoch(mail, &coordinator.roster);
        for old in self.vacancies.begin_epoch(&coordinator.roster) {
            self.directory.tell_of_successor(mail.now, &old);
        }
    }

    /// Answers the membership check, unless it has only some of the ranks of a move, or this rank owes it third copies.
    pub(super) fn answer_roll(&mut self, now: Time) {
        self.deputy_for(now);
        let owes_copies = self.vacancies.deputy.is_needed()
            && self.coordinator.as_ref().is_some_and(|it| {
                !self.vacancies.deputy.has_copied(it.commit_state.last_commit())
                    || self.last_yes == Some(it.round())
            });
        let Some(attempt) = &mut self.attempt else { return };
        let present = self.coordinator.as_ref().map(|it| &*it.roster);
        let promised = self.pending_configs.first().map(|it| &*it.roster);
        let gives_way =
            present.is_some_and(|it| self.vacancies.give_way_to_roll(now, [it, &attempt.roster], promised));
        attempt.awaits_spare = owes_copies || gives_way || self.vacancies.splits_a_move(now, &attempt.roster);
        self.out.extend((!attempt.awaits_spare).then_some(Output::ReportState));
    }

    /// The owners of whose blocks this rank is to fetch third copies.
    pub fn deputy_for(&mut self, now: Time) -> Vec<Rank> {
        let patience = self.deputys_patience();
        self.vacancies.deputy.owners(now, rosters(&self.coordinator, &self.attempt), patience)
    }

    /// Says how far it has come with those.
    pub fn note_third_copies(&mut self, mail: &mut Mail, copying: Copying) {
        if let Some(rosters) = rosters(&self.coordinator, &self.attempt) {
            let times = [self.deputys_patience(), lease_time(&self.settings)];
            self.vacancies.deputy.note(mail, rosters, copying, times);
        }
    }

    /// A deputy gives up before the successors' joins would. But if the holder is only away, the lease lapses first.
    fn deputys_patience(&self) -> Duration {
        self.vacancies.heirs.limit.max(2 * lease_time(&self.settings))
    }

    /// Whether a deputy for which this rank's join waits has fetched more since the last call.
    pub fn take_deputys_progress(&mut self) -> bool {
        std::mem::take(&mut self.vacancies.has_deputy_advanced)
    }

    pub(super) fn vacancy_post(&mut self, mail: &mut Mail, is_settled: impl Fn(BlockId) -> bool) {
        let Some((from, message)) = self.directory.polled.take() else { return };
        let (when, keeps_log) =
            ((mail.now, &self.settings), self.coordinator.as_ref().is_some_and(Coordinator::keeps_log));
        if !self.vacancies.take_post(when, &mut self.directory, (&from, &message), keeps_log, &is_settled) {
            // A malformed post is dropped, like any other.
            _ = self.vacancy_message(mail, (from.rank, &message), is_settled);
        }
    }

    /// The caller asks whether a drain waits for a checkpoint. Only the leader says so, or for a slow host rank 0.
    pub fn wants_checkpoint(&mut self, mail: &Mail) -> bool {
        self.vacancies.expect_checkpoints();
        (mail.me == Rank(0) && self.vacancies.replacements.is_due())
            || self.coordinator.as_ref().is_some_and(|it| {
                self.vacancies.draining(mail.now, it).any(|(.., stage)| stage == Draining::AwaitsCheckpoint)
            })
    }

    /// On rank 0, at the end of a survey. [`hold`](Self::hold) then says whether the round may go on.
    pub fn review_hosts(&mut self, mail: &mut Mail, survey: &Survey) {
        if let Some(coordinator) = &self.coordinator {
            self.vacancies.replacements.review(mail, coordinator, survey);
        }
    }

    /// What is to become of that round, for now.
    pub fn hold(&mut self, mail: &mut Mail) -> Hold {
        self.coordinator.as_ref().map_or(Hold::GoOn, |it| self.vacancies.hold(mail, (&self.settings, it)))
    }

    /// The hosts that have been replaced as slow, and those that are slow now.
    pub fn slow_hosts(&self) -> &[SlowHost] {
        self.vacancies.replacements.news()
    }

    /// Whether those have changed since the last call.
    pub fn take_news_of_slow_hosts(&mut self) -> bool {
        std::mem::take(&mut self.vacancies.replacements.has_news)
    }

    /// Whether a drained host's ranks are moving, so that any round that began now would have to be repeated.
    pub fn holds_calls(&self, mail: &Mail) -> bool {
        self.coordinator.as_ref().is_some_and(|it| self.vacancies.holds_calls(mail.now, it))
    }

    /// This rank is to vouch only for files that its disk has read since then.
    pub fn rereads_since(&self) -> Time {
        self.vacancies.rereads_since()
    }

    /// `is_settled` says whether this rank has such a file of a block, or knows that nobody has.
    pub fn vacancy_message(
        &mut self,
        mail: &mut Mail,
        message: (Rank, &[u8]),
        is_settled: impl Fn(BlockId) -> bool,
    ) -> Result<(), Malformed> {
        self.vacancies.handle(mail, (&self.settings, self.coordinator.as_ref()), message, is_settled)
    }
}
