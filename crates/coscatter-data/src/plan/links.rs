//! The verdict on the links, which holds for all ranks and the whole of a round.
//!
//! A round ends with its last host. The slow way takes as long as the host with the fewest cores needs to encode its entries, and
//! the fast way as long as the slowest link needs to carry them plain. So the [`Judge`] holds the least rate of any host, for each
//! of its ranks, against the least share of a core that any host's ranks get. Both come up the tree as a [`LeastMean`].
//!
//! The rate comes from a probe. Whatever disturbs one makes a link look slower, so the better of the last two counts, as in BBR.
//! journal/judging-links.md has the figures.

use coscatter_base::{LinkSpeed, Time};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use std::time::Duration;

/// Where a link carries this much for each core, both ways take equally long.
const CROSSING_BYTES_PER_S: f64 = 250e6;
/// The length of a probe among ranks that have a core each. A shaper's burst and the windows' first growth are small parts of it.
const PROBE: Duration = Duration::from_millis(8);
/// The part of it in which a link is full. The rest goes into opening the window, and into the last echoes.
const FULL_SHARE: f64 = 0.8;
/// A rank that gets less of a core is more likely to have been held up once than to be starved for good.
const LEAST_SHARE: f32 = 1.0 / 16.0;
/// A rank that delivers no more has had one packet answered at most.
const CRAWLING_BYTES: f64 = 2e3;
/// A verdict turns only for a rate that is so many times beyond the crossing.
const HYSTERESIS: f64 = 1.25;
/// The time until the next probe, in what one takes. It grows by the factor with each that agrees with the verdict.
const PAUSES: RangeInclusive<u32> = 128..=2048;
const PAUSE_GROWTH: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// The same after one that has been outvoted by the last.
const DOUBTING_PAUSE: u32 = 16;
/// No other stands behind an epoch's first probe. So that is tried up to so often, in a round that would take so many times as long.
const MOST_TRIES: u32 = 3;
const LENGTHS_A_TRY: f64 = 32.0;
/// Not if it has taken so many times its length. Such distant hosts would fail every try.
const DISTANT_LENGTHS: u32 = 4;

/// What the ranks of a subtree know of their links and cores.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Links {
    /// What the user has chosen. If ranks differ, the links count as slow.
    pub setting: Option<LinkSpeed>,
    /// The most that a rank has moved since the last probe, with this round. Nothing, if this round is small.
    pub bytes: u64,
    /// The part of a core that a rank gets when it has work.
    pub core_share: LeastMean,
}

impl Links {
    /// Adds those of other ranks.
    pub fn merge(&mut self, other: Links) {
        self.setting = self.setting.into_iter().chain(other.setting).min();
        self.bytes = self.bytes.max(other.bytes);
        self.core_share.merge(other.core_share);
    }

    /// The fewer cores some host has, the more time the links are given for the same bytes.
    fn probe_length(&self) -> Duration {
        let share = self.core_share.least.filter(|it| !it.is_nan()).unwrap_or(1.0);
        PROBE.div_f32(share.clamp(LEAST_SHARE, 1.0))
    }
}

/// Of a figure that ranks have: the least of the hosts' means.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LeastMean {
    /// The sum and the number of this host's figures, on their way to its first rank.
    open: Option<(f32, u32)>,
    least: Option<f32>,
}

impl LeastMean {
    /// That of one rank.
    pub fn of_rank(figure: Option<f32>) -> LeastMean {
        LeastMean { open: figure.map(|it| (it, 1)), least: None }
    }

    /// Adds those of other ranks.
    pub fn merge(&mut self, other: LeastMean) {
        self.open =
            self.open.into_iter().chain(other.open).reduce(|a, b| (a.0 + b.0, a.1.saturating_add(b.1)));
        self.least = self.least.into_iter().chain(other.least).reduce(f32::min);
    }

    /// All ranks of this host have been added.
    pub fn close_host(&mut self) {
        let least = self.open.take().map(|(sum, ranks)| sum / ranks as f32);
        self.merge(LeastMean { open: None, least });
    }
}

/// What rank 0 remembers of the links from round to round, within an epoch.
#[derive(Debug, Default)]
pub struct Judge {
    verdict: Option<LinkSpeed>,
    /// The rate of the last probe, over the crossing.
    last_ratio: f64,
    tries: u32,
    pause: u32,
    next_probe_at: Time,
}

impl Judge {
    /// What each rank must deliver in a probe, for the links to be at the crossing.
    pub const CROSSING_BYTES: usize =
        (CROSSING_BYTES_PER_S * FULL_SHARE * PROBE.as_nanos() as f64 / 1e9) as usize;
    /// A rank that moves less takes about as long over that as a probe does.
    pub const LEAST_BYTES: u64 = 1 << 20;
    /// No probe is longer.
    pub const LONGEST_PROBE: Duration = PROBE.saturating_mul(LEAST_SHARE.recip() as u32);

    /// For how long to probe before the plan is made, if at all.
    pub fn probe(&self, now: Time, links: &Links) -> Option<Duration> {
        let is_due =
            links.setting.is_none() && links.bytes >= Judge::LEAST_BYTES && now >= self.next_probe_at;
        is_due.then(|| links.probe_length())
    }

    /// Takes in what was `delivered` in the probe that `links` called for. Another may then be due at once.
    pub fn learn(&mut self, [began, now]: [Time; 2], links: &Links, delivered: LeastMean) {
        // Between distant hosts, the way down the tree and up again takes far longer than the probe.
        let took = now.saturating_sub(began).max(links.probe_length());
        let bytes = f64::from(delivered.least.unwrap_or(0.0));
        let ratio = bytes / Judge::CROSSING_BYTES as f64;
        self.tries = self.tries.saturating_add(1);
        let is_long = links.bytes as f64 > bytes * LENGTHS_A_TRY * f64::from(self.tries);
        if self.verdict.is_none()
            && ratio < 1.0
            && is_long
            && self.tries < MOST_TRIES
            && took < links.probe_length() * DISTANT_LENGTHS
        {
            return;
        }
        let best = ratio.max(std::mem::replace(&mut self.last_ratio, ratio));
        let crossing = match self.verdict {
            None => 1.0,
            Some(LinkSpeed::Slow) => HYSTERESIS,
            Some(LinkSpeed::Fast) => 1.0 / HYSTERESIS,
        };
        let judge = |ratio: f64| Some(if ratio >= crossing { LinkSpeed::Fast } else { LinkSpeed::Slow });
        self.pause = match (judge(ratio) == judge(best), judge(best) == self.verdict) {
            (false, _) => DOUBTING_PAUSE,
            (true, false) => *PAUSES.start(),
            (true, true) => (self.pause * PAUSE_GROWTH).clamp(*PAUSES.start(), *PAUSES.end()),
        };
        (self.verdict, self.next_probe_at) = (judge(best), now + (took * self.pause).min(LONGEST_PAUSE));
    }

    /// Whether some link has carried next to nothing in the last probe.
    pub fn has_crawling_link(&self) -> bool {
        self.verdict == Some(LinkSpeed::Slow)
            && self.last_ratio * (Judge::CROSSING_BYTES as f64) < CRAWLING_BYTES
    }

    /// That of this round. On unknown links, one that is large enough for a plan saves bytes.
    pub fn verdict(&self, links: &Links) -> LinkSpeed {
        links.setting.or(self.verdict).unwrap_or(LinkSpeed::Slow)
    }
}
