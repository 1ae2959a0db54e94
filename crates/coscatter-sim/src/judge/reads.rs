//! Promises 3, 13 and 14: what a read of a committed round may give.

use super::Judge;
use anyhow::{Result, bail, ensure};
use coscatter_base::Record;
use coscatter_core::node::Answer;

/// A read, as it was asked.
pub struct Question {
    pub record: Record,
    pub cells: Vec<u64>,
    /// Nothing excuses an owner and its copy for being out of reach.
    pub must_reach: bool,
}

impl Judge {
    /// Checks the answer to a read.
    pub fn read(&self, question: &Question, answer: &Answer) -> Result<()> {
        let (record, round) = (&question.record, question.record.round);
        match answer {
            Answer::Values(runs) => {
                let values = &runs.concat();
                let (result, width) = (&self.result(record)?.1, u64::from(record.spec.components));
                let expected =
                    question.cells.iter().flat_map(|&cell| result.bits(cell * width..(cell + 1) * width));
                ensure!(
                    expected.eq(values.iter().copied()),
                    "promise 3: a read of round {round} gave other values"
                );
            }
            Answer::Expired(_) => {
                ensure!(self.may_have_expired(round), "promise 13: round {round} expired too soon");
            }
            Answer::Lost(owner) => {
                let excused = self.losses.may_have_lost(record.block(*owner));
                ensure!(excused, "promise 13: rank {owner}'s block of round {round} reads as lost");
            }
            Answer::Unavailable(owner) => {
                let excused = self.is_closed || !question.must_reach;
                ensure!(excused, "promise 14: rank {owner}'s block of round {round} is unavailable");
            }
            other => bail!("a read was answered with {other:?}"),
        }
        Ok(())
    }
}
