//! An operator's word that stores which a job lacks are gone for good.

use super::ids::{EpochId, Rank};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

/// The text of a range must not make a list that fills the memory.
const MOST_RANKS: usize = Rank::MAX_COUNT as usize;

/// The stores that some ranks had in one epoch. As text it is the value of `COSCATTER_LOST`, such as `0-1,4@9f3a6c1e22b07d45`.
///
/// It means nothing once the job has left that epoch, so it can be used only once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LostStores {
    /// In ascending order.
    pub ranks: Vec<Rank>,
    /// The job's last epoch.
    pub epoch: EpochId,
}

impl LostStores {
    /// Whether it has all stores of `other`.
    pub fn covers(&self, other: &LostStores) -> bool {
        self.epoch == other.epoch && other.ranks.iter().all(|rank| self.ranks.binary_search(rank).is_ok())
    }
}

impl fmt::Display for LostStores {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = |run: &[Rank]| match run {
            [first, .., last] => format!("{first}-{last}"),
            _ => run[0].to_string(),
        };
        let runs = Vec::from_iter(self.ranks.chunk_by(|a, b| a.0.checked_add(1) == Some(b.0)).map(name));
        write!(f, "{}@{:016x}", runs.join(","), self.epoch.0)
    }
}

impl FromStr for LostStores {
    type Err = String;

    fn from_str(text: &str) -> Result<LostStores, String> {
        let parse = || {
            let (runs, epoch) = text.split_once('@').filter(|(_, epoch)| epoch.len() == 16)?;
            let mut ranks = Vec::new();
            for run in runs.split(',') {
                let (first, last) = run.split_once('-').unwrap_or((run, run));
                let (first, last): (u32, u32) = (first.parse().ok()?, last.parse().ok()?);
                last.checked_sub(first).filter(|&more| ranks.len() + (more as usize) < MOST_RANKS)?;
                ranks.extend((first..=last).map(Rank));
            }
            ranks.sort();
            ranks.dedup();
            Some(LostStores { ranks, epoch: EpochId(u64::from_str_radix(epoch, 16).ok()?) })
        };
        parse().ok_or_else(|| "expected what the job's error gave, such as 0-1@9f3a6c1e22b07d45".to_owned())
    }
}

#[test]
fn a_declaration_is_read_as_it_is_printed_and_nothing_less_is() {
    let lost = LostStores { ranks: [0, 1, 2, 5, 7, 8].map(Rank).into(), epoch: EpochId(0xabc) };
    assert_eq!(lost.to_string(), "0-2,5,7-8@0000000000000abc");
    assert_eq!(lost.to_string().parse(), Ok(lost));
    for text in
        ["yes", "0-1", "0@abc", "@0000000000000abc", "2-1@0000000000000abc", "0-4294967295@0000000000000abc"]
    {
        assert!(text.parse::<LostStores>().is_err(), "{text}");
    }
}
