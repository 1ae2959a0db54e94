//! Tells a long way from a queue: a queue shrinks when its senders hold back, and distance does not.
//!
//! So the least delay expires, as in BBR and LEDBAT++. But a queue that other senders keep up does not shrink either, and
//! whoever takes it for distance makes it longer. Each rule here says what bounds that mistake.

use coscatter_base::Time;
use std::time::Duration;

/// Two trips are about the same if the shorter is over this part of the longer.
const SAME: f64 = 0.7;
/// Before a first base, they may also differ by no more than this. The long queue of a first burst drains slowly.
const SPREAD: Duration = Duration::from_millis(40);
/// For a later base it is this, since a queue that many senders keep up wanders by more.
const LATER_SPREAD: Duration = Duration::from_millis(20);
/// A sender whose first frames were in time narrows its window only in its third round trip. The next shows the effect.
const TRIPS: u32 = 4;
/// How long a way must have been late: from its first frame on, or after it has been in time.
const FIRST_WAIT: Duration = Duration::from_millis(100);
const WAIT: Duration = Duration::from_secs(2);
/// Each new base makes the wait for the next so many times as long, until it has held for so many such waits.
const BACKOFF: u32 = 4;
const HELD_WAITS: u32 = 8;
/// How long the outlet must have been starved.
const STARVED: Duration = Duration::from_millis(200);

pub(super) fn is_about_the_same(one: Duration, other: Duration) -> bool {
    one.min(other) > one.max(other).mul_f64(SAME)
}

/// Round trips in a row that were all late, by about as much as the first.
#[derive(Clone, Copy)]
struct Plateau {
    since: Time,
    trips: u32,
    first: Duration,
    least: Duration,
}

/// Finds a new base for a way that stays late while its window narrows.
///
/// The waits for that back off. Or the senders to a full link would outbid each other, and its queue would grow without end.
#[derive(Default)]
pub(super) struct Lateness {
    /// When the present round trip began, and the quickest of its late frames.
    period: Time,
    present: Option<Duration>,
    plateau: Option<Plateau>,
    /// Not all its trips have been late by the same.
    pub has_varied: bool,
    /// How many new bases there have lately been, and when the last was.
    raises: u32,
    raised_at: Time,
}

impl Lateness {
    pub fn in_time(&mut self, now: Time) {
        (self.period, self.present, self.plateau, self.has_varied) = (now, None, None, true);
    }

    /// Takes in the acknowledgement of a late frame, and may give a new base.
    pub fn late(&mut self, now: Time, sent_at: Time, is_new: bool) -> Option<Duration> {
        let took = now.saturating_sub(sent_at).min(self.present.take().unwrap_or(Duration::MAX));
        if sent_at < self.period {
            self.present = Some(took);
            return None;
        }
        self.period = now;
        self.has_varied |= self.plateau.is_some_and(|it| it.first.abs_diff(took) > SPREAD);
        let is_later = !is_new || self.has_varied;
        let has_wandered = |first: Duration| is_later && first.abs_diff(took) > LATER_SPREAD;
        self.has_varied |=
            self.plateau.take_if(|it| !is_about_the_same(it.first, took) || has_wandered(it.first)).is_some();
        if now > self.raised_at.saturating_add(self.wait().saturating_mul(HELD_WAITS)) {
            self.raises = 0;
        }
        let is_new = is_new && !self.has_varied;
        let wait = if is_new { FIRST_WAIT } else { self.wait() };
        let plateau = self.plateau.get_or_insert(Plateau { since: now, trips: 0, first: took, least: took });
        (plateau.trips, plateau.least) = (plateau.trips.saturating_add(1), plateau.least.min(took));
        let plateau = self.plateau.take_if(|it| it.trips >= TRIPS && now.saturating_sub(it.since) >= wait)?;
        (self.raises, self.raised_at, self.has_varied) = (self.raises + u32::from(!is_new), now, true);
        Some(plateau.least)
    }

    fn wait(&self) -> Duration {
        WAIT.saturating_mul(BACKOFF.saturating_pow(self.raises))
    }
}

/// The part of the waits on one way that starving the outlet has not shortened, and which it therefore passes over.
///
/// A peer's window goes by the whole wait, and so bounds a queue that is taken for distance here.
#[derive(Default)]
pub(super) struct Discount {
    distance: Duration,
    /// Since when the outlet has been starved, and the shortest wait since.
    starved: Option<(Time, Duration)>,
}

impl Discount {
    /// Takes in the `wait` of a frame, and gives the rest of it.
    pub fn deduct(&mut self, now: Time, sent_at: Time, wait: Duration, is_starved: bool) -> Duration {
        let (since, least) = self.starved.take().unwrap_or((now, wait));
        if is_starved && sent_at >= since + STARVED {
            self.distance = least;
        } else if is_starved {
            self.starved = Some((since, least.min(wait)));
        }
        self.distance = self.distance.min(wait);
        wait - self.distance
    }
}
