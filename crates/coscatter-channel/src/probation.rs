//! Black hole detection, as in RFC 8899: a short answer does not show that bulk gets through.
//!
//! A peer that answers while long frames stay undelivered is put on *probation*. That ends when they arrive, or when a *trial*
//! has been there and back: a probe as long as those frames, up to one full packet.
//!
//! A voter that hears of this holds an *exam*: a full trial, and then short ones, each after the last. TCP gets a packet
//! through any loss in the end, but not that many within a timeout. A long or full link is slow for every trial, and is asked for fewer.
//!
//! Invariant: no other frame puts off the time at which a peer on probation counts as silent.

use super::race::SPELL;
use coscatter_base::Time;
use std::time::Duration;

/// An exam allows so long for each trial, and has so many at most. It is passed with 15% of the packets lost each way, and not with half.
const BETWEEN_TRIALS: Duration = Duration::from_millis(650);
const MOST_TRIALS: u32 = 16;
/// It allows so many of the quickest round trip too.
const SLACK: u32 = 4;
/// So long a [`Run`] shows a queue, and earlier echoes no longer count.
const QUEUED_ECHOES: u32 = 8;

/// What has to arrive.
#[derive(Clone, Copy)]
pub(super) enum Owed {
    /// Our long frames.
    Ours,
    /// The peer's.
    Theirs,
    /// The trials of an exam.
    Exam,
}

#[derive(Clone, Copy)]
pub(super) struct Debt {
    pub began: Time,
    /// Silence counts from here.
    pub since: Time,
    /// The length of the trial that it needs.
    pub bytes: usize,
}

/// The trials of an exam that are back.
#[derive(Clone, Copy)]
struct Score {
    count: u32,
    first_at: Time,
    last_at: Time,
}

/// Echoes that have come one by one, as through a queue. After a back-off, all that it has held up come together.
#[derive(Clone, Copy)]
struct Run {
    count: u32,
    counted_at: Time,
    /// Of their round trips.
    least: Duration,
    most: Duration,
}

#[derive(Default)]
pub(super) struct Probation {
    debts: [Option<Debt>; 3],
    score: Option<Score>,
    /// The least round trip of any echo since it began, or since a queue has shown.
    quickest: Option<Duration>,
    /// The latest echoes, since one last caught up with another.
    run: Option<Run>,
}

impl Probation {
    pub fn begin(&mut self, owed: Owed, debt: Debt) {
        if self.began().is_none() {
            (self.quickest, self.run) = (None, None);
        }
        self.debts[owed as usize].get_or_insert(debt);
    }

    pub fn settle(&mut self, owed: Owed) {
        self.debts[owed as usize] = None;
    }

    pub fn note_echo(&mut self, now: Time, round_trip: Duration) {
        self.run.take_if(|run| round_trip + SPELL <= run.most);
        let first = Run { count: 1, counted_at: now, least: round_trip, most: round_trip };
        let run = self.run.get_or_insert(first);
        (run.least, run.most) = (run.least.min(round_trip), run.most.max(round_trip));
        if now >= run.counted_at + SPELL {
            (run.count, run.counted_at) = (run.count + 1, now);
        }
        let queued = self.run.take_if(|run| run.count >= QUEUED_ECHOES).map(|run| run.least);
        self.quickest = queued.or(Some(self.quickest.map_or(round_trip, |it| it.min(round_trip))));
    }

    /// A trial of so many `bytes` is back. True if the next should follow it at once.
    ///
    /// An exam must be passed `within` some time. If that is zero, the full trial is enough.
    pub fn pass(&mut self, now: Time, sent_at: Time, bytes: usize, within: Duration) -> bool {
        let [ours, theirs, exam] = &mut self.debts;
        [ours, theirs].into_iter().for_each(|debt| _ = debt.take_if(|it| it.bytes <= bytes));
        let Some(debt) = exam else { return false };
        let score = match self.score {
            None if bytes >= debt.bytes => Score { count: 1, first_at: now, last_at: now },
            Some(score) if sent_at >= score.last_at => {
                Score { count: score.count + 1, last_at: now, ..score }
            }
            _ => return false,
        };
        let allowed = BETWEEN_TRIALS.max(self.quickest.unwrap_or_default().saturating_mul(SLACK));
        let is_in_time = within.is_zero() || now < score.first_at + within;
        self.score = is_in_time.then_some(score);
        if is_in_time && (score.count >= MOST_TRIALS || allowed * (score.count + 1) > within) {
            (*exam, self.score) = (None, None);
        }
        exam.is_some()
    }

    /// The debts that this rank has seen for itself.
    fn witnessed(&self) -> impl Iterator<Item = &Debt> {
        self.debts[..Owed::Exam as usize].iter().flatten()
    }

    /// The length of the next trial.
    pub fn bytes(&self) -> usize {
        let exam = self.debts[Owed::Exam as usize].iter().filter(|_| self.score.is_none());
        self.witnessed().chain(exam).map(|debt| debt.bytes).max().unwrap_or(0)
    }

    pub fn began(&self) -> Option<Time> {
        self.debts.iter().flatten().map(|debt| debt.began).min()
    }

    pub fn since(&self) -> Option<Time> {
        self.debts.iter().flatten().map(|debt| debt.since).min()
    }

    pub fn has_lasted(&self, now: Time, time: Duration) -> bool {
        self.began().is_some_and(|began| now >= began + time)
    }

    /// Since when nothing that it owes has arrived.
    pub fn stalled_since(&self) -> Option<Time> {
        let exam = self.debts[Owed::Exam as usize].map(|debt| self.score.map_or(debt.began, |it| it.last_at));
        self.witnessed().map(|debt| debt.began).chain(exam).min()
    }

    /// Whether it has lasted so long, but not as an exam, since voters would keep each other's doubts alive.
    pub fn has_witnessed(&self, now: Time, time: Duration) -> bool {
        self.witnessed().any(|debt| now >= debt.began + time)
    }

    pub fn is_in_exam(&self) -> bool {
        self.debts[Owed::Exam as usize].is_some()
    }

    /// Counts each silence from `from` of its debt, if that is later.
    pub fn put_off(&mut self, from: impl Fn(&Debt) -> Time) {
        self.debts.iter_mut().flatten().for_each(|debt| debt.since = debt.since.max(from(debt)));
    }

    /// Some frame has waited for so long. That is a queue only if all have.
    pub fn allow_for(&mut self, now: Time, wait: Duration) {
        let wait = wait.min(self.quickest.unwrap_or(wait).saturating_mul(SLACK));
        self.put_off(|debt| now.min(debt.began + wait));
    }
}
