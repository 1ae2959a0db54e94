//! A histogram of a rank's traffic over time, whose bins double in width whenever a round outgrows them.

use super::seconds;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// About one quantum of work, within which the node's clock stands still.
const NARROWEST: Duration = Duration::from_millis(1);

/// A rank's traffic with other hosts over the time of a round, from the end of [`queued`](crate::Stats::queued).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
#[non_exhaustive]
pub struct Timeline {
    /// The width of a bin.
    #[serde(with = "seconds")]
    pub bin: Duration,
    /// The bytes sent and the bytes received, in each of up to [`BINS`](Self::BINS) bins.
    pub bytes: Vec<[u64; 2]>,
}

impl Timeline {
    /// The most bins that it has.
    pub const BINS: usize = 64;

    /// Counts the bytes sent and received at this time of the round.
    pub fn add(&mut self, at: Duration, bytes: [u64; 2]) {
        if bytes == [0; 2] {
            return;
        }
        let sum = |a: [u64; 2], b: &[u64; 2]| [a[0] + b[0], a[1] + b[1]];
        self.bin = self.bin.max(NARROWEST);
        while at >= self.bin * Self::BINS as u32 {
            self.bytes = self.bytes.chunks(2).map(|pair| pair.iter().fold([0; 2], sum)).collect();
            self.bin *= 2;
        }
        let index = (at.as_nanos() / self.bin.as_nanos()) as usize;
        self.bytes.resize(self.bytes.len().max(index + 1), [0; 2]);
        self.bytes[index] = sum(bytes, &self.bytes[index]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_of_any_length_fits_the_bins_and_every_byte_stays_at_its_time() {
        for millis in [1, 64, 65, 1000, 3_600_000] {
            let mut timeline = Timeline::default();
            (0..millis)
                .for_each(|at| timeline.add(Duration::from_millis(at), [1, u64::from(at == millis / 2)]));
            let (width, bins) = (timeline.bin.as_millis() as u64, &timeline.bytes);
            assert!(bins.len() <= Timeline::BINS && (width == 1 || bins.len() > Timeline::BINS / 2));
            assert!(bins.iter().zip(0..).all(|(bin, at)| bin[0] == width.min(millis - at * width)));
            assert_eq!(bins[(millis / 2 / width) as usize][1], 1);
        }
    }
}
