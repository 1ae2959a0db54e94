//! The messages of `suspicion`: who reports a rank that is away, and how the voters come to fail the round for it.

use super::{Coordinator, Message, presence};
use crate::liveness::suspicion::{REPORT_GAP, Report, Reported, Symptom};
use crate::liveness::watch::{Heartbeat, Presence};
use coscatter_base::{Fault, Outcome, Rank, Round, Time, Topology};
use coscatter_channel::{Health, Mail, PING_WAIT};
use std::time::Duration;

/// How long a retry stays open while a rank is known to be away, so that callers don't spin.
const RETRY_GRACE: Duration = Duration::from_millis(250);
const PING_GAP: Duration = Duration::from_millis(500);
/// A rank that is choked itself doubts all its peers, and each doubt costs every voter a full packet.
const MOST_CHOKED: usize = 4;

pub(super) struct Doubts {
    /// When an answer may next be late.
    look_at: Option<Time>,
    /// Those of choked ranks, and the others. Neither stands for the other.
    sent: [Reported; 2],
    /// The ranks that this one watches beside their parents, and when they may next need a ping.
    watched: Vec<Rank>,
    ping_at: Option<Time>,
}

impl Doubts {
    /// A host's parent may be paused just as the host falls silent. By the time that the parent is missed, a whole timeout
    /// would no longer fit the promised time. So a host's first rank is also watched by those with which it shares copies.
    pub fn new(mail: &Mail, topology: &Topology, voters: &[Rank]) -> Doubts {
        let mut watched = topology.primaries(mail.me);
        watched.extend(topology.partner(mail.me).filter(|it| !watched.contains(it)));
        // Voters watch each other.
        watched.retain(|&it| {
            topology.local_rank(it) == 0
                && topology.host(it) != topology.host(mail.me)
                && !voters.contains(&it)
        });
        let ping_at = (!watched.is_empty()).then_some(mail.now + PING_GAP);
        Doubts { look_at: None, sent: Default::default(), watched, ping_at }
    }

    /// Heartbeats have just been sent.
    pub fn expect_answers(&mut self, now: Time) {
        self.look_at = Some(self.look_at.unwrap_or(Time::MAX).min(now + PING_WAIT));
    }
}

impl Coordinator {
    /// Pings the ranks that this one watches, if they have not been heard from of late.
    pub(super) fn ping_watched(&mut self, mail: &mut Mail) {
        if self.doubts.ping_at.take_if(|at| *at <= mail.now).is_some() {
            let mut next = mail.now + PING_GAP;
            for rank in self.doubts.watched.clone() {
                match mail.channels.idle_since(rank).map(|since| since + PING_GAP) {
                    Some(due) if due <= mail.now => _ = mail.offer(rank, self.topic(), &Message::Ping),
                    due => next = next.min(due.unwrap_or(next)),
                }
            }
            self.doubts.ping_at = Some(next);
            // Whatever a watched rank owes an answer to, that is looked at in time.
            self.doubts.look_at = Some(mail.now);
        }
        self.wake_at = self.wake_at.min(self.doubts.ping_at.unwrap_or(Time::MAX));
    }

    /// Doubts the neighbours that are late to answer. A voter also doubts its fellows, in case the top of the tree is gone.
    pub(super) fn raise_doubts(&mut self, mail: &mut Mail) {
        if self.doubts.look_at.take_if(|at| *at <= mail.now).is_some() {
            let voters =
                self.epoch_config.epoch.voters.iter().map(|&(voter, _)| voter).filter(|_| self.keeps_log());
            // Any other parent is doubted by its own.
            let root = self.parent.filter(|&parent| parent == Rank(0));
            for rank in Vec::from_iter(
                self.children.iter().copied().chain(root).chain(voters).chain(self.doubts.watched.clone()),
            ) {
                let Some(since) = mail.channels.unanswered_since(rank).filter(|_| !self.is_away(mail, rank))
                else {
                    continue;
                };
                let is_late = mail.now >= since + PING_WAIT;
                if is_late {
                    self.doubt(mail, Report { rank, symptom: Symptom::Silent });
                }
                let next = if is_late { mail.now + REPORT_GAP } else { since + PING_WAIT };
                self.doubts.look_at = Some(self.doubts.look_at.map_or(next, |at| at.min(next)));
            }
        }
        self.wake_at = self.wake_at.min(self.doubts.look_at.unwrap_or(Time::MAX));
    }

    /// Any rank doubts a peer with which long frames fail, since heartbeats and pings would not show that.
    pub(super) fn doubt_the_choked(&mut self, mail: &mut Mail) {
        for rank in Vec::from_iter(mail.channels.choked(mail.now).take(MOST_CHOKED)) {
            self.doubt(mail, Report { rank, symptom: Symptom::Choked });
        }
    }

    /// Sends a doubt on its way to the voters, round a parent that is late or choked itself.
    pub(super) fn doubt(&mut self, mail: &mut Mail, report: Report) {
        let answers =
            |&it: &Rank| !self.is_away(mail, it) && !mail.channels.fails_to_answer(mail.now, it, PING_WAIT);
        // A second watcher must not depend on the same ancestors as the first.
        let is_direct = self.keeps_log() || self.doubts.watched.contains(&report.rank);
        let topology = self.roster.topology();
        let is_choked = |&parent: &Rank| {
            report.symptom == Symptom::Choked
                && topology.members(topology.host(parent)).contains(&report.rank)
        };
        let parent = self.parent.filter(|it| !is_direct && !is_choked(it)).filter(answers);
        if self.doubts.sent[usize::from(report.symptom > Symptom::Choked)].admit(
            mail.now,
            report,
            parent.is_none(),
        ) {
            match parent {
                Some(parent) => _ = self.offer(mail, parent, &Message::Doubt(report)),
                None => self.tell_voters(mail, &Message::Sound(report)),
            }
        }
    }

    /// Pings a rank that is doubted, unless it owes this voter an answer already.
    pub(super) fn sound(&self, mail: &mut Mail, Report { rank, symptom }: Report) {
        if rank.index() >= self.roster.member_infos().len() {
            return;
        } else if symptom == Symptom::Choked {
            return mail.channels.examine(mail.now, rank);
        }
        // Only a rank's parent doubts it, so once that is late to answer this voter too, its children are watched from here.
        let is_late = mail.channels.fails_to_answer(mail.now, rank, REPORT_GAP / 2);
        let children = if is_late { self.roster.topology().children(rank) } else { Vec::new() };
        for rank in [rank].into_iter().chain(children) {
            if rank != mail.me && mail.channels.unanswered_since(rank).is_none() {
                mail.offer(rank, self.topic(), &Message::Ping);
            }
        }
    }

    /// Voters ping the ranks that have restarted, even under seal. If one hangs in its join, they have all seen its whole silence.
    pub(super) fn watch_newcomers(&self, mail: &mut Mail) {
        if self.epoch_config.epoch.has_voter(mail.me) {
            for &rank in self.replaced.keys().take(Fault::MAX_LISTED) {
                self.sound(mail, Report { rank, symptom: Symptom::Silent });
            }
        }
    }

    /// The rank for whose absence the last round failed.
    fn last_named(&self) -> Option<Rank> {
        match self.commit_state.outcome(self.commit_state.decided()) {
            Some(Outcome::Failed(Fault::Unreachable { rank })) => Some(rank),
            _ => None,
        }
    }

    /// Some ranks that this one knows to be away. Those that have restarted come last.
    pub(super) fn away(&self, mail: &Mail) -> Vec<Rank> {
        let suspects = mail.channels.suspects();
        let back =
            self.replaced.keys().filter(|&&rank| !suspects.contains(&rank) && self.is_away(mail, rank));
        suspects.iter().chain(back).copied().take(Fault::MAX_LISTED).collect()
    }

    /// Some ranks that anybody in the job knows to be away.
    pub fn missed(&self, mail: &Mail) -> Vec<Rank> {
        self.whole_news(mail, Heartbeat::default()).unreachable
    }

    fn whole_news(&self, mail: &Mail, own: Heartbeat) -> Heartbeat {
        self.watch.news(&self.complete(mail, own), None, &|rank| presence(&self.replaced, mail, rank))
    }

    /// The news of the whole job, given this rank's own. It names a rank that has restarted only if no other is away.
    pub fn news(&self, mail: &Mail, own: Heartbeat) -> Heartbeat {
        let mut news = self.whole_news(mail, own);
        if !news.unreachable.iter().all(|&rank| self.is_back(mail, rank)) {
            news.unreachable.retain(|&rank| !self.is_back(mail, rank));
        }
        news
    }

    /// Whoever retries may be far from whoever misses the absent rank, so word of a retry goes through the tree at once.
    pub(super) fn note_calls(&mut self, now: Time) {
        if self.tally.called_at.is_some() || self.watch.is_called(self.round()) {
            self.tally.awaited_since.get_or_insert(now);
            if self.last_named().is_some() {
                self.watch.hasten_call(now, self.round());
            }
        }
    }

    /// Reports the ranks that are away: at once the first time, since nobody may have called yet;
    /// after that only in rounds that some rank has called, or they would fail without end.
    pub(super) fn suspect(&mut self, mail: &mut Mail, away: &[Rank]) {
        let is_called = self.tally.awaited_since.is_some_and(|at| mail.now >= at + RETRY_GRACE);
        if away.is_empty() || !(is_called || self.last_named().is_none()) {
            return;
        }
        let Some(&rank) = away.iter().find(|&&rank| !self.is_held_up(mail, rank)) else { return };
        if self.replaced.contains_key(&rank) {
            // This is knowledge, not suspicion. The successor would answer the voters' pings.
            self.vote_no(Fault::Unreachable { rank });
        } else {
            let symptom = match mail.channels.health(mail.now, rank) {
                Health::Gone if mail.channels.is_dead(rank) => Symptom::Dead,
                Health::Gone => Symptom::Gone,
                _ if mail.channels.fails_only_exam(mail.now, rank) => Symptom::Choked,
                _ => Symptom::Silent,
            };
            self.report(mail, Report { rank, symptom });
        }
    }

    /// Whether `rank` has restarted, and can't join for lack of another rank, which is then the one to name.
    fn is_held_up(&self, mail: &Mail, rank: Rank) -> bool {
        self.is_back(mail, rank) && !self.missed(mail).into_iter().all(|rank| self.is_back(mail, rank))
    }

    fn is_back(&self, mail: &Mail, rank: Rank) -> bool {
        self.replaced.contains_key(&rank) && !mail.channels.suspects().contains(&rank)
    }

    /// Sends a report on its way to the voters, be it this rank's own or a child's.
    pub(super) fn report(&mut self, mail: &mut Mail, report: Report) {
        let (round, parent) = (self.round(), self.parent.filter(|_| self.can_report(mail)));
        let parent = parent.or_else(|| self.proxy(mail));
        if !self.tally.reported.admit(mail.now, report, parent.is_none()) {
            return;
        }
        match parent {
            Some(parent) => _ = self.offer(mail, parent, &Message::Suspect(round, report)),
            None => self.tell_voters(mail, &Message::Inquire(round, report)),
        }
    }

    pub(super) fn inquire(&mut self, mail: &mut Mail, round: Round, report: Report) {
        let is_other = report.rank != mail.me && report.rank.index() < self.roster.member_infos().len();
        if is_other && self.inquiry.report(mail.now, round, report) {
            mail.offer(report.rank, self.topic(), &Message::Ping);
        }
    }

    pub(super) fn confirm(&mut self, mail: &mut Mail) {
        if !self.inquiry.is_open() {
            return;
        }
        let last_named = self.last_named().filter(|&it| !self.is_held_up(mail, it));
        let is_away = |rank| presence(&self.replaced, mail, rank) != Presence::Here;
        for (round, rank) in self.inquiry.confirm(mail, last_named, is_away) {
            self.tell_voters(mail, &Message::Confirm(round, rank));
        }
    }

    pub(super) fn count_confirmation(&mut self, round: Round, rank: Rank, voter: Rank) {
        let epoch = &self.epoch_config.epoch;
        let is_valid = epoch.has_voter(voter) && rank.0 < epoch.size;
        if is_valid && self.inquiry.count(round, rank, voter) > epoch.voters.len() / 2 {
            self.log
                .iter_mut()
                .for_each(|log| log.propose(round, Outcome::Failed(Fault::Unreachable { rank })));
        }
    }

    fn tell_voters(&self, mail: &mut Mail, message: &Message) {
        self.epoch_config.epoch.voters.iter().for_each(|&(voter, _)| _ = self.offer(mail, voter, message));
    }
}
