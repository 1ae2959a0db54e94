//! The records that ranks give to an exchange, an allgather or a broadcast, and what must arrive.

use crate::{Dice, Unstored, Update, digest};

/// Twelve bytes, so that records straddle words and pages.
pub type Item = [u32; 3];

/// A digest of what has arrived, and of how much came from each rank.
pub fn digest_of_arrival(counts: &[u64], items: &[Item]) -> u64 {
    digest(counts.iter().copied().chain(items.iter().flatten().map(|&word| word.into())))
}

impl Unstored {
    /// The root of a broadcast, and the rank that an exchange may send most to.
    pub fn root(&self) -> usize {
        self.step.hot_owner
    }

    /// What a rank gives, with the rank that an exchange sends each to. Each call has a `salt` of its own.
    pub fn records(&self, salt: u64) -> (Vec<u64>, Vec<Item>) {
        let (job, mut dice) = (self.step.job, Dice::new(&[salt, 8]));
        let mut lengths =
            Dice::new(&[if self.update == Update::Broadcast { self.step.number } else { salt }]);
        let most = lengths.pick(&[1, 3, 100, job.writes, job.writes]);
        let record = |_| {
            let is_hot = dice.below(100) < self.step.hot_percent;
            let rank = if is_hot { self.root() as u64 } else { dice.below(job.ranks) };
            (rank, [(); 3].map(|()| dice.bits() as u32))
        };
        (0..lengths.below(most)).map(record).unzip()
    }

    /// The digest of each rank's arrival.
    pub fn arrivals(&self, salts: &[u64]) -> Vec<u64> {
        let given = Vec::from_iter(salts.iter().map(|&salt| self.records(salt)));
        let arrival = |rank| {
            if self.update == Update::Broadcast {
                return digest_of_arrival(&[], &given[self.root()].1);
            }
            let from = |(ranks, items): &(Vec<u64>, Vec<Item>)| {
                let sent =
                    ranks.iter().zip(items).filter(|it| *it.0 == rank || self.update == Update::Allgather);
                Vec::from_iter(sent.map(|it| *it.1))
            };
            let parts = Vec::from_iter(given.iter().map(from));
            digest_of_arrival(&Vec::from_iter(parts.iter().map(|it| it.len() as u64)), &parts.concat())
        };
        (0..salts.len() as u64).map(arrival).collect()
    }
}
