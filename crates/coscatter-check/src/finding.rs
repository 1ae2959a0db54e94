//! What can go wrong, as callers would see it.
//!
//! An outcome counts as heard as soon as a majority has acknowledged it, or its epoch has started.

use crate::digits::Verdict;
use crate::state::{Epoch, Stage, State};

/// Something that never happens within the tolerance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Finding {
    /// A later epoch lacks a commit, and nobody is told.
    LostCommit,
    /// One call has both failed and committed, or one epoch's log has decided a round in two ways, or has two pending configs.
    Split,
    /// A round has committed without every rank's yes.
    Unvoted,
    /// A process that is still its rank has heard an outcome that the new epoch lacks.
    Retold,
    /// The recovery stops all ranks with an error.
    Stop,
    /// It stops them because one side has logged a commit that the other has gone on without.
    Disputed,
    /// A bare job is told that its history is lost.
    HistoryLost,
    /// An earlier epoch has failed one round for a disk, and a later one gives it another reason.
    DiskForgotten,
    /// The same of any other failure, or of a second one.
    OtherFault,
    /// An earlier epoch has failed a round, and a later one commits another call under its number.
    ReusedNumber,
    /// A block is given up, though a store that is neither heard nor declared lost has it.
    LostBlock,
    /// Ranks stop for missing stores that the job does not need, or name the wrong ones. Or a step fails though no calls differ.
    NeedlessStop,
    /// A call in a step takes the letter of another call.
    WrongValue,
    /// All ranks of a step wait, and none will vote or veto.
    Hang,
}

impl Finding {
    /// Whether a caller has been given a wrong answer. Nothing after that is explored.
    pub(crate) fn is_wrong(self) -> bool {
        self <= Finding::Retold
    }
}

pub(crate) fn findings(state: &State, found: &mut impl FnMut(Finding)) {
    let pending_configs =
        || state.epochs().iter().filter(|epoch| epoch.started).filter_map(|epoch| epoch.from);
    if state.forked
        || pending_configs().enumerate().any(|(n, from)| pending_configs().take(n).any(|other| other == from))
    {
        found(Finding::Split);
    }
    if state.retold {
        found(Finding::Retold);
    }
    if state.stage == Stage::Stopped {
        found(Finding::Stop);
    }
    if state.stage == Stage::Disputed {
        found(Finding::Disputed);
    }
    let started = || state.epochs().iter().zip(0..).filter(|(epoch, _)| epoch.started);
    for (later, at) in started() {
        for (round, verdict) in later.decided.iter().filter_map(Verdict::of).enumerate() {
            match verdict {
                Verdict::Commit(ran) if state.epochs[usize::from(ran)].unvoted >> round & 1 == 1 => {
                    found(Finding::Unvoted);
                }
                Verdict::HistoryLost => found(Finding::HistoryLost),
                _ => {}
            }
        }
        started().filter(|&(_, before)| before < at).for_each(|earlier| compare(earlier, later, found));
    }
}

fn compare((earlier, at): (&Epoch, u8), later: &Epoch, found: &mut impl FnMut(Finding)) {
    let losses =
        |epoch: &Epoch| epoch.decided.iter().filter(|&it| it == Verdict::HistoryLost.digit()).count();
    if losses(later) > losses(earlier) {
        return;
    }
    let (earlier, later, mut forgot_one) = (earlier.decided.as_heard(), later.decided.as_heard(), false);
    for round in 1..=earlier.len() {
        match (Verdict::of(earlier.at(round)), Verdict::of(later.at(round))) {
            (then, now) if then == now => {}
            (Some(Verdict::Commit(_)), _) => found(Finding::LostCommit),
            (_, None) => {}
            (_, Some(Verdict::Commit(ran))) if ran <= at => found(Finding::Split),
            (_, Some(Verdict::Commit(_))) => found(Finding::ReusedNumber),
            (Some(Verdict::Disk), _) if !std::mem::replace(&mut forgot_one, true) => {
                found(Finding::DiskForgotten)
            }
            _ => found(Finding::OtherFault),
        }
    }
}
