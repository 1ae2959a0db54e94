//! A launcher's side of the leases, on the launcher's own clock.
//!
//! It runs a process that has not joined only while it has the lease. And it stays the launcher of a rank that has been
//! superseded until the successor has caught up. So a move that fails leaves no rank without a launcher.

use super::leases::MAX_MOVES;
use super::offer::{
    Cause, Ending, Move, Offer, Process, Progress, Purpose, Reply, Succession, Verdict, is_of_machine,
};
use coscatter_base::{Rank, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// For how long all voters that answer must say that a succession has failed. Another taker may be about to get the rank.
const SECOND_THOUGHT: Duration = Duration::from_secs(1);

/// The same for a job that is starting again. The machine that has the rank on its command line may be late.
const LATE_START: Duration = Duration::from_secs(3);

/// Nobody watches the move of a slow host, so a program that hangs before its join must not hold the job for good.
const LONGEST_UNASKED_MOVE: Duration = Duration::from_secs(300);

/// What a launcher must do.
#[derive(Debug, PartialEq)]
pub enum Duty {
    /// Start these ranks.
    Take(Cause, Vec<Rank>),
    /// Kill these ranks, which must not join.
    Kill(Ending, Vec<Rank>),
    /// Start this rank again on its store, since nobody else runs it.
    TakeBack(Rank),
    /// Count this rank as another's from now on.
    LetGo(Rank),
    /// Be a spare of last resort: the job has moved all its ranks elsewhere, since its machine is slow.
    StandBy,
}

/// The leases of one launcher.
pub struct Leaseholder {
    offer: Offer,
    /// The name of its host.
    host: String,
    /// When the lease of each taken move ends.
    ends: BTreeMap<u64, Time>,
    /// When each move of a slow host is given back, however often its lease is renewed.
    limits: BTreeMap<u64, Time>,
    /// The last few moves whose ranks have joined.
    joined: VecDeque<u64>,
    has_joined: bool,
    /// Its ranks that the job is moving elsewhere, since its machine is slow.
    slow: BTreeSet<Rank>,
    failed_since: BTreeMap<Rank, Time>,
    /// Since when a start has wanted the store of a process that was shut out here, with no word from a running job.
    wanted_since: Option<Time>,
    /// The ranks whose stopped processes were those of an earlier launcher.
    inherited: BTreeSet<Rank>,
    /// The ranks that it starts without a lease, since the job has given up their last processes.
    abandoned: BTreeSet<Rank>,
    duties: VecDeque<Duty>,
}

impl Leaseholder {
    /// A launcher on `host`, which begins with this `offer`.
    pub fn new(offer: Offer, host: String) -> Leaseholder {
        let (ends, limits, joined, has_joined, slow, failed_since, inherited, abandoned, duties) =
            Default::default();
        Leaseholder {
            offer,
            host,
            ends,
            limits,
            joined,
            has_joined,
            slow,
            failed_since,
            wanted_since: None,
            inherited,
            abandoned,
            duties,
        }
    }

    /// What it says to the job.
    pub fn offer(&self) -> &Offer {
        &self.offer
    }

    /// Changes what it asks for. Its leases stay.
    pub fn set_purpose(&mut self, purpose: Purpose) {
        self.offer.purpose = purpose;
    }

    /// Takes in the reply to an offer that was `sent` at that time.
    pub fn hear(&mut self, now: Time, sent: Time, reply: &Reply) {
        self.expire(now);
        if let Verdict::Granted(granted, left) = &reply.verdict
            && now < sent.saturating_add(*left / 2)
            && self.is_new(granted.id)
            && self.wants(granted, reply.size)
        {
            self.ends.insert(granted.id, sent.saturating_add(*left));
            self.limits.extend(
                (granted.cause == Cause::Slowness).then_some((granted.id, now + LONGEST_UNASKED_MOVE)),
            );
            self.offer.taken.push(granted.clone());
            let ranks = self.ranks_in(granted);
            ranks.iter().for_each(|&rank| self.forget(rank));
            self.duties.push_back(Duty::Take(granted.cause, ranks));
        }
        self.abandoned.extend(&reply.abandoned);
        self.wanted_since.take_if(|_| reply.history.is_some());
        reply.moves.iter().for_each(|(id, progress)| self.hear_progress(sent, *id, progress));
        for &(rank, succession) in &reply.stopped {
            if self.has_stopped(rank) {
                self.hear_succession([now, sent], rank, succession);
            }
        }
    }

    fn hear_succession(&mut self, [now, sent]: [Time; 2], rank: Rank, succession: Succession) {
        let patience = match succession {
            Succession::Done => {
                self.forget(rank);
                self.duties.push_back(Duty::LetGo(rank));
                if self.slow.remove(&rank) && self.slow.is_empty() {
                    (self.offer.is_last_resort, self.has_joined) = (true, false);
                    self.duties.push_back(Duty::StandBy);
                }
                return;
            }
            Succession::Pending => {
                self.failed_since.remove(&rank);
                return;
            }
            Succession::Failed => SECOND_THOUGHT,
            Succession::Absent if self.inherited.contains(&rank) => LATE_START,
            // A machine's ranks stay together. The start that wants them may itself have ousted them. Or else the job has
            // released them and runs on, which that start's rank 0 may be the last to hear.
            Succession::Wanted if self.former_members().contains(&rank) => {
                if self.inherited.contains(&rank)
                    || sent >= *self.wanted_since.get_or_insert(now) + SECOND_THOUGHT
                {
                    self.take_back(self.former_members());
                }
                return;
            }
            Succession::Absent | Succession::Wanted => return,
        };
        if sent >= *self.failed_since.entry(rank).or_insert(now) + patience {
            if succession == Succession::Absent {
                return self.take_back([rank].into());
            }
            let stopped = self.offer.stopped.iter().find(|it| it.rank() == rank).cloned();
            self.forget(rank);
            self.abandoned.insert(rank);
            self.offer.retaken.extend(stopped);
            self.duties.push_back(Duty::TakeBack(rank));
        }
    }

    /// Has the launcher start all ranks that its machine had taken over, unless they are known to be another's.
    pub fn take_back_inherited(&mut self) {
        self.take_back(self.inherited.clone());
    }

    fn take_back(&mut self, ranks: BTreeSet<Rank>) {
        for rank in ranks {
            self.forget(rank);
            self.offer.retaken.push(Process::OnHost(rank, self.host.clone(), None));
            self.duties.push_back(Duty::TakeBack(rank));
        }
    }

    /// The ranks whose stopped processes had joined, under this launcher or an earlier one.
    fn former_members(&self) -> BTreeSet<Rank> {
        self.offer.stopped.iter().filter(|it| matches!(it, Process::Member(..))).map(Process::rank).collect()
    }

    /// Whether its process of `rank` has stopped, and the job may still count on that.
    pub fn has_stopped(&self, rank: Rank) -> bool {
        self.offer.stopped.iter().any(|it| it.rank() == rank)
    }

    /// The next thing to do.
    pub fn poll(&mut self, now: Time) -> Option<Duty> {
        self.expire(now);
        self.duties.pop_front()
    }

    /// Whether `rank` has been taken, and is not known to have joined.
    pub fn is_joining(&self, rank: Rank) -> bool {
        self.move_of(rank).is_some()
    }

    /// The processes of all such ranks.
    pub fn joining(&self) -> Vec<Process> {
        self.offer.taken.iter().flat_map(|it| self.successors_in(it)).collect()
    }

    /// Whether the job wants `rank` to start here, so that it may take its folder from a process that hangs with the lock.
    pub fn may_fence(&self, rank: Rank) -> bool {
        self.is_joining(rank) || self.abandoned.contains(&rank)
    }

    /// The process of `rank` has heard that the job is moving it for being slow, or that it is not.
    pub fn note_slow(&mut self, rank: Rank, is_slow: bool) {
        _ = if is_slow { self.slow.insert(rank) } else { self.slow.remove(&rank) };
    }

    /// Whether any share has joined, since it last became a spare.
    pub fn has_joined(&self) -> bool {
        self.has_joined
    }

    /// The process of `rank` has itself said that it joined.
    pub fn note_joined(&mut self, rank: Rank) {
        self.offer.retaken.retain(|it| it.rank() != rank);
        self.abandoned.remove(&rank);
        self.move_of(rank).map(|it| it.id).into_iter().for_each(|id| self.finish(id));
    }

    /// The process of `rank` has ended. If it was taken from a lost or drained host and has not joined, this gives back its
    /// share, whose ranks must be killed at once.
    pub fn note_failure(&mut self, rank: Rank) -> Option<Vec<Rank>> {
        self.offer.retaken.retain(|it| it.rank() != rank);
        let id = self.move_of(rank).filter(|it| it.cause != Cause::Return)?.id;
        Some(self.give_back(id, Ending::ProgramFailed))
    }

    /// This process has stopped, and the job may still count on it.
    pub fn note_stopped(&mut self, process: Process) {
        self.forget(process.rank());
        self.offer.stopped.push(process);
        self.wanted_since = None;
    }

    /// The same for a process of this machine's last launcher, which may have stopped with the whole job.
    pub fn inherit(&mut self, process: Process) {
        self.forget(process.rank());
        self.inherited.insert(process.rank());
        self.offer.stopped.push(process);
    }

    /// The job has ended, so no rank is to be taken back.
    pub fn forget_stopped(&mut self) {
        (self.offer.stopped, self.failed_since, self.inherited) = Default::default();
    }

    fn forget(&mut self, rank: Rank) {
        self.offer.stopped.retain(|it| it.rank() != rank);
        self.offer.retaken.retain(|it| it.rank() != rank);
        self.failed_since.remove(&rank);
        self.inherited.remove(&rank);
        self.abandoned.remove(&rank);
    }

    fn ranks_in(&self, granted: &Move) -> Vec<Rank> {
        granted.share(self.offer.taker).map(|it| it.rank).collect()
    }

    fn successors_in(&self, granted: &Move) -> Vec<Process> {
        let seats = granted.share(self.offer.taker);
        seats.map(|it| Process::OnHost(it.rank, self.host.clone(), Some(it.incarnation))).collect()
    }

    fn move_of(&self, rank: Rank) -> Option<&Move> {
        self.offer.taken.iter().find(|it| self.ranks_in(it).contains(&rank))
    }

    fn is_new(&self, id: u64) -> bool {
        !self.offer.has_taken(id)
            && !self.joined.contains(&id)
            && !self.offer.given_back.iter().any(|it| it.0 == id)
    }

    /// A grant can cross a change of mind.
    fn wants(&self, granted: &Move, size: u32) -> bool {
        let (ranks, Offer { taken, room, .. }) = (self.ranks_in(granted), &self.offer);
        let fits = match &self.offer.purpose {
            Purpose::Spare => {
                taken.iter().chain([granted]).flat_map(|it| self.ranks_in(it)).count() <= *room as usize
            }
            Purpose::Absorb(_) => true,
            Purpose::Return(wanted) => ranks.iter().all(|rank| wanted.iter().any(|it| it.0 == *rank)),
            Purpose::TakeBack => ranks.iter().all(|&rank| self.has_stopped(rank)),
            Purpose::Watch | Purpose::Drain { .. } => false,
        };
        fits && ranks.is_sorted_by(|a, b| a < b) && ranks.last().is_some_and(|last| last.0 < size)
    }

    fn hear_progress(&mut self, sent: Time, id: u64, progress: &Progress) {
        match progress {
            Progress::Unclaimed if self.is_new(id) => _ = self.give_back(id, Ending::Lapsed),
            Progress::Unclaimed => {}
            _ if !self.offer.has_taken(id) => {}
            Progress::Renewed(left) => {
                self.ends.entry(id).and_modify(|end| *end = sent.saturating_add(*left).max(*end));
            }
            Progress::Filled => self.finish(id),
            Progress::FilledInPlace(host) if is_of_machine(host, &self.host) => self.finish(id),
            Progress::FilledInPlace(_) => self.lose(id, Ending::Lapsed),
            Progress::Revoked(why) => self.lose(id, *why),
        }
    }

    fn expire(&mut self, now: Time) {
        while let Some((&id, _)) = self.ends.iter().chain(&self.limits).find(|(_, end)| now >= **end) {
            self.lose(id, Ending::Lapsed);
        }
    }

    fn remove(&mut self, id: u64) -> Option<Move> {
        self.ends.remove(&id);
        self.limits.remove(&id);
        self.offer.taken.extract_if(.., |it| it.id == id).next()
    }

    fn finish(&mut self, id: u64) {
        self.remove(id);
        self.has_joined = true;
        self.joined.truncate(MAX_MOVES);
        self.joined.push_front(id);
    }

    fn lose(&mut self, id: u64, why: Ending) {
        let ranks = self.give_back(id, why);
        self.duties.push_back(Duty::Kill(why, ranks));
    }

    /// An epoch can begin with a process that has just been killed, so those count as stopped.
    fn give_back(&mut self, id: u64, why: Ending) -> Vec<Rank> {
        self.offer.given_back.truncate(MAX_MOVES);
        self.offer.given_back.insert(0, (id, why));
        let Some(lost) = self.remove(id) else { return Vec::new() };
        self.successors_in(&lost).into_iter().for_each(|it| self.note_stopped(it));
        self.ranks_in(&lost)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coscatter_base::{EpochId, Incarnation};

    #[test]
    fn ousted_members_start_again_once_the_job_wants_the_store_of_one() {
        let mut launcher = Leaseholder::new(Offer::new(1, 3, Purpose::TakeBack), "spare".into());
        launcher.note_stopped(Process::Member(Rank(0), Incarnation(1)));
        launcher.note_stopped(Process::Member(Rank(1), Incarnation(1)));
        // This one never joined, so its store is of no use.
        launcher.note_stopped(Process::OnHost(Rank(2), "spare".into(), None));
        let mut duties_after = |seconds, absent: &[Rank], wanted: &[Rank]| {
            let (now, mut reply) = (Duration::from_secs(seconds), Reply::new(6, Verdict::NoVacancy));
            reply.note_absent(launcher.offer(), absent, wanted);
            launcher.hear(now, now, &reply);
            Vec::from_iter(std::iter::from_fn(|| launcher.poll(now)))
        };
        assert_eq!(duties_after(0, &[Rank(0)], &[Rank(2)]), []);
        assert_eq!(duties_after(9, &[Rank(0)], &[Rank(2)]), []);
        assert_eq!(duties_after(10, &[], &[Rank(1)]), []);
        assert_eq!(duties_after(11, &[], &[Rank(1)]), [Rank(0), Rank(1)].map(Duty::TakeBack));
        assert_eq!(duties_after(12, &[], &[Rank(1)]), []);
    }

    #[test]
    fn a_released_member_does_not_start_again_for_a_start_that_has_yet_to_hear_of_its_running_job() {
        let mut launcher = Leaseholder::new(Offer::new(1, 1, Purpose::TakeBack), "spare".into());
        launcher.note_stopped(Process::Member(Rank(1), Incarnation(1)));
        let mut stale = Reply::new(6, Verdict::NoVacancy);
        stale.note_absent(launcher.offer(), &[], &[Rank(1)]);
        let running = Reply { history: Some(EpochId(7)), ..Reply::new(6, Verdict::NoVacancy) };
        for now in (0..20).map(|turn| turn * SECOND_THOUGHT / 2) {
            launcher.hear(now, now, &stale);
            launcher.hear(now, now, &running);
            assert_eq!(launcher.poll(now), None);
        }
    }
}
