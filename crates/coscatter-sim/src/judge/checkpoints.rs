//! Promise 27: a checkpoint holds the very bytes that all ranks gave to one call, and lasts with its rounds until the next.

use super::{Judge, Submission};
use crate::agenda::Pid;
use crate::checkpoints::Terms;
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use coscatter_base::{BlockId, CheckpointRecord, CommitState, EpochId, Outcome, Rank, Round};
use coscatter_core::node::Answer;
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Default)]
pub struct Checkpoints {
    /// The first caller of a round draws them for all.
    pub terms: BTreeMap<Round, Terms>,
    /// The bytes in each rank's last call of each round that was one.
    pub sizes: BTreeMap<Round, BTreeMap<Rank, usize>>,
    /// The bytes that each rank is to save from now on, in place of what it draws.
    pub prescribed: Option<BTreeMap<Rank, usize>>,
    /// No later round is one.
    pub until: Option<Round>,
    /// The umpire has ordered the last restores, and waits until none is open.
    pub is_audited: bool,
    /// Those that have committed, as their calls say that they must be.
    pub taken: Vec<Taken>,
    /// The bytes in all of those.
    pub taken_bytes: u64,
    /// How many records restores have been given.
    pub restored: u64,
}

pub struct Taken {
    pub record: CheckpointRecord,
    pub ranges: Vec<Range<u64>>,
    pub bytes: Vec<u8>,
}

impl Judge {
    pub(super) fn expect_checkpoint(
        &mut self,
        (round, epoch): (Round, EpochId),
        calls: &BTreeMap<Rank, (Pid, Submission)>,
    ) -> Result<()> {
        let (ranks, mut terms, mut ranges, mut bytes) = (self.ranks_in(round), None, Vec::new(), Vec::new());
        for rank in (0..ranks).map(Rank) {
            match calls.get(&rank) {
                Some((_, Submission::Checkpoint(its, items))) if its == *terms.get_or_insert(its) => {
                    let first = bytes.len() as u64 / its.item_bytes;
                    bytes.extend_from_slice(items);
                    ranges.push(first..bytes.len() as u64 / its.item_bytes);
                }
                _ => bail!("promise 5: rank {rank} made no such call"),
            }
        }
        let &Terms { tag, item_bytes, ref rounds } = terms.expect("a job has a rank");
        let find = |round| match self.outcomes.get(round) {
            Some(Outcome::Committed(record)) => Ok(*record),
            _ => bail!("promise 27: it names round {round}, which is no commit"),
        };
        let (items, pinned) =
            (bytes.len() as u64 / item_bytes, rounds.iter().map(find).collect::<Result<_>>()?);
        let record = CheckpointRecord { round, epoch, ranks, tag, item_bytes, items, pinned };
        self.checkpoints.taken_bytes += bytes.len() as u64;
        self.checkpoints.taken.push(Taken { record, ranges, bytes });
        Ok(())
    }

    /// The last checkpoint up to `round`, of those that old disks have not rolled back.
    pub fn checkpoint_at(&self, round: Round) -> Option<&CheckpointRecord> {
        let stands =
            |it: &&CheckpointRecord| self.outcomes.get(&it.round) == Some(&Outcome::Gathered(it.epoch));
        self.checkpoints.taken.iter().map(|taken| &taken.record).filter(stands).rfind(|it| it.round <= round)
    }

    pub fn taken(&self, record: &CheckpointRecord) -> Result<&Taken> {
        let taken = self.checkpoints.taken.iter().rfind(|taken| taken.record == *record);
        taken.with_context(|| format!("promise 27: no calls explain {record:?}"))
    }

    /// Checks what a process has heard to be the last checkpoint.
    pub(super) fn check_last_checkpoint(&self, rank: Rank, commit_state: &CommitState) -> Result<()> {
        let (heard, due) =
            (commit_state.checkpoint().map(|it| &**it), self.checkpoint_at(commit_state.decided()));
        heard.map(|record| self.taken(record)).transpose()?;
        ensure!(heard == due || self.has_outlived_log, "promise 27: rank {rank} has {heard:?}, not {due:?}");
        Ok(())
    }

    /// Whether a scatter need not be readable any more.
    pub(super) fn may_have_expired(&self, round: Round) -> bool {
        let later = self.results.iter().filter(|(later, ..)| later.round > round).count();
        let last = self.checkpoint_at(Round(u64::MAX)).filter(|_| !self.may_have_forked);
        later >= self.scenario.job_config.keep as usize
            && last.is_none_or(|it| it.pinned.iter().all(|it| it.round != round))
    }

    /// Whether `rank` has cause to refuse a checkpoint for the rounds that it names.
    pub(super) fn may_lack_rounds(&self, rank: Rank, terms: &Terms) -> bool {
        terms.rounds.iter().any(|round| match self.outcomes.get(round) {
            Some(Outcome::Committed(it)) => {
                self.may_have_expired(*round) || self.losses.may_have_lost(it.block(rank))
            }
            _ => true,
        })
    }

    /// Checks the answer to a request for a record of `id`, and gives the record if there is one.
    pub fn restored(&mut self, id: BlockId, must_reach: bool, answer: Answer) -> Result<Option<Bytes>> {
        let is_excused = match &answer {
            Answer::Record(record) => {
                self.checkpoints.restored += 1;
                return Ok(Some(record.clone()));
            }
            Answer::Expired(_) => {
                self.may_have_forked
                    || self.checkpoint_at(Round(u64::MAX)).is_some_and(|last| last.round > id.round)
            }
            Answer::Lost(_) => self.losses.may_have_lost(id),
            Answer::Unavailable(_) => self.is_closed || !must_reach,
            _ => false,
        };
        ensure!(is_excused, "promise 27: a restore from {id:?} was answered with {answer:?}");
        Ok(None)
    }
}
