//! When a channel leaves its way, and when it goes back to the usual one.
//!
//! A cut, TCP's back-off, a black hole and a starved relay all look alike: the way delivers nothing. So the cause is not asked for.
//! A way that has kept us waiting for long enough, at once or in *spells*, is raced. Another wins if it brings back a probe and
//! then a trial: while the present one still delivers nothing, or promptly if that one is *lossy*.
//! Where all ways lose packets a detour loses more. So while loss could explain the wait, a rival must bring back many trials in a row promptly.
//!
//! The way back is damped, as flapping routes are (RFC 2439): each time that the usual way is left again, it must answer more probes in a row promptly.

use super::frame::Way;
use coscatter_base::Time;
use std::time::Duration;

/// No round trip that needed one of TCP's timeouts is quicker.
pub(super) const SPELL: Duration = Duration::from_millis(190);
/// A way may keep us waiting in such spells for one part in so many of the time.
const TOLERANCE: u32 = 8;
/// The most ways that are given a trial at once.
const MOST_RIVALS: usize = 3;
/// The prompt echoes in a row after the first, the second and any later departure. With a third of the packets lost, half are prompt.
const PROMPT_ECHOES: [u32; 3] = [0, 6, 16];
/// Departures are forgotten once the usual way has been kept for so long.
const FORGIVEN: Duration = Duration::from_secs(30);

/// A rival that has passed a trial, and gets short ones, each once the last is back.
#[derive(Clone, Copy)]
struct Challenger {
    way: Way,
    echoes: u32,
    /// When the last one was sent, and the least round trip.
    sent_at: Time,
    least: Duration,
}

#[derive(Default)]
pub(super) struct Race {
    /// A leaky bucket of the present way's spells: when it was last filled, and how far.
    lag: (Time, Duration),
    /// About the least of its last few waits. A queue lengthens them all.
    least: Duration,
    /// Many other ways lag too.
    pub is_excused: bool,
    /// Some way of this rank has lately had a spell, so a long stall may be TCP's back-off.
    pub has_seen_loss: bool,
    challenger: Option<Challenger>,
    /// When another way first answered in this stall.
    rivalled_at: Option<Time>,
    /// The ways that are to get a trial, and when.
    rivals: Vec<Way>,
    pub trial_at: Option<Time>,
}

impl Race {
    pub fn lag(&self, now: Time) -> Duration {
        self.lag.1.saturating_sub(now.saturating_sub(self.lag.0) / TOLERANCE)
    }

    /// Whether it has lately had more than one short spell.
    pub fn is_lagging(&self, now: Time) -> bool {
        self.lag(now) > 2 * SPELL
    }

    /// The lag that counts against the present way.
    pub fn own_lag(&self, now: Time) -> Duration {
        if self.is_excused { Duration::ZERO } else { self.lag(now) }
    }

    /// The present way has delivered after a `spell`. It is lossy with a lag of `most`, which takes three: one may have been a pause.
    pub fn note_spell(&mut self, now: Time, spell: Duration, most: Duration) {
        self.least = self.least.min(spell);
        let is_spell = spell >= SPELL + self.least;
        self.least += (spell.min(2 * SPELL).saturating_sub(self.least)) / 4;
        if is_spell {
            self.lag = (now, (self.lag(now) + spell.min(most / 3)).min(most + most / 3));
        }
    }

    /// Whether the present way has had a spell since then.
    pub fn has_lagged_since(&self, then: Time) -> bool {
        self.lag.0 > then
    }

    /// A trial by the rival `way` is back. True once that has been as prompt as the usual way must ever be to come back.
    pub fn challenge(&mut self, now: Time, way: Way, sent_at: Time) -> bool {
        self.challenger.take_if(|it| now >= it.sent_at + it.least + SPELL);
        let round_trip = now.saturating_sub(sent_at);
        let it = self.challenger.get_or_insert(Challenger { way, echoes: 0, sent_at, least: round_trip });
        if (it.way, it.sent_at) != (way, sent_at) {
            return false;
        }
        (it.echoes, it.sent_at, it.least) = (it.echoes + 1, now, it.least.min(round_trip));
        let has_won = it.echoes > PROMPT_ECHOES[2];
        if !has_won {
            self.rivals.truncate(MOST_RIVALS - 1);
            self.enter(way, now);
        }
        has_won
    }

    /// Whether the trial that `way` gets now follows one that it has passed, and so is short.
    pub fn is_challenger(&self, now: Time, way: Way) -> bool {
        self.challenger.is_some_and(|it| (it.way, it.sent_at) == (way, now))
    }

    /// `way` has answered, and is to get a trial by `at`.
    pub fn enter(&mut self, way: Way, at: Time) {
        if self.rivals.len() < MOST_RIVALS && !self.rivals.contains(&way) {
            self.rivals.push(way);
        }
        self.trial_at = Some(self.trial_at.map_or(at, |earlier| earlier.min(at)));
    }

    /// How long other ways have been answering, counted from this echo if it is the first.
    pub fn rivalled_for(&mut self, now: Time) -> Duration {
        now.saturating_sub(*self.rivalled_at.get_or_insert(now))
    }

    /// Whether they have been for so long.
    pub fn is_rivalled(&self, now: Time, time: Duration) -> bool {
        now >= self.rivalled_at.unwrap_or(now) + time
    }

    pub fn take_rivals(&mut self, now: Time) -> Vec<Way> {
        self.trial_at.take_if(|at| *at <= now).map_or(Vec::new(), |_| std::mem::take(&mut self.rivals))
    }

    /// Another way has been taken.
    pub fn begin_anew(&mut self) {
        *self = Race { is_excused: self.is_excused, has_seen_loss: self.has_seen_loss, ..Race::default() };
    }

    /// The present way has delivered.
    pub fn call_off(&mut self) {
        let Race { lag, least, is_excused, has_seen_loss, .. } = *self;
        *self = Race { lag, least, is_excused, has_seen_loss, ..Race::default() };
    }
}

/// What the usual way must show before it is taken again.
#[derive(Default)]
pub(super) struct Comeback {
    /// When it was last left or taken again, and how often it has failed since it was last forgiven.
    changed_at: Time,
    defeats: usize,
    /// That of the last winner.
    round_trip: Duration,
    prompt_echoes: u32,
    /// When it was given a trial that is not back.
    trial_at: Option<Time>,
}

/// What an echo is judged by.
pub(super) struct Terms {
    /// About how long other peers take to answer.
    pub usual: Duration,
    /// Whether the channel has ever had long frames.
    pub needs_trial: bool,
    /// Whether many ways lag, so that no detour would do better.
    pub is_lag_common: bool,
}

pub(super) enum Standing {
    Waiting,
    /// It is to get a trial now.
    OnTrial,
    Won,
}

impl Comeback {
    /// The usual way has been beaten. If it `has_lagged` before, that was no single stall, and counts twice.
    pub fn note_defeat(&mut self, now: Time, round_trip: Duration, has_lagged: bool) {
        let earlier = if now < self.changed_at + FORGIVEN { self.defeats } else { 0 };
        let defeats = earlier + 1 + usize::from(has_lagged);
        *self = Comeback { changed_at: now, defeats, round_trip, ..Comeback::default() };
    }

    pub fn note_return(&mut self, now: Time) {
        (self.changed_at, self.prompt_echoes, self.trial_at) = (now, 0, None);
    }

    /// Takes in an echo by the usual way.
    pub fn hear(&mut self, now: Time, sent_at: Time, is_trial: bool, terms: Terms) -> Standing {
        let Terms { usual, needs_trial, is_lag_common } = terms;
        let is_prompt = now.saturating_sub(sent_at) < SPELL + usual.max(self.round_trip);
        if self.trial_at.is_some_and(|at| sent_at >= at) {
            self.trial_at = None;
            if is_trial {
                return Standing::Won;
            }
            // A trial that is lost holds up all else on its connection, so the next must not follow soon.
            (self.defeats, self.prompt_echoes) = (self.defeats.max(1) + 1, 0);
        } else if self.trial_at.is_some() {
            return Standing::Waiting;
        }
        self.prompt_echoes = if is_prompt { self.prompt_echoes.saturating_add(1) } else { 0 };
        let wanted = PROMPT_ECHOES[self.defeats.clamp(1, PROMPT_ECHOES.len()) - 1];
        if sent_at < self.changed_at || (self.prompt_echoes < wanted && !is_lag_common) {
            return Standing::Waiting;
        }
        self.trial_at = needs_trial.then_some(now);
        if needs_trial { Standing::OnTrial } else { Standing::Won }
    }
}
