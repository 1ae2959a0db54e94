//! The corners of the protocol that a search must be seen to reach. Finding nothing elsewhere says little.

use crate::digits::Verdict;
use crate::state::{Stage, State};
use crate::step::Step;
use crate::{coordinator, handover, recovery, restart};

/// A kind of step that is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Path {
    /// A log names a pending config.
    Handover,
    /// It names one of several that all had promised.
    Rivals,
    /// A rank begins a pending config after it has promised a later number.
    LatePendingConfig,
    /// A rank begins a pending config without having begun the one before.
    Skip,
    /// A rank is sealed before it begins a pending config that was named.
    SealedPendingConfig,
    /// A recovery under seal takes over a log that names a pending config.
    EndedLog,
    /// A paused process comes back as its rank, and still serves its epoch.
    Woken,
    /// An unsaved acknowledgement decides a round.
    Unsaved,
    /// A recovery takes over a disk failure that somebody heard, and that no log has.
    HeardOnly,
    /// An epoch of fewer ranks than the first commits.
    Shrunk,
    /// One of more does.
    Grown,
    /// An epoch commits after a start that ended between its saves.
    HalfSaved,
    /// An epoch commits without stores that were declared lost.
    Declared,
    /// All ranks catch up in an epoch that has begun without a block.
    GivenUp,
    /// They do so with a block on neither of its first two stores.
    Moved,
    /// A job keeps its seats against a younger history.
    Outlasted,
    /// A rank takes back its yes for a step.
    Retracted,
    /// A step of the most calls commits.
    Exchanged,
}

pub(crate) fn paths(before: &State, step: Step, after: &State, reached: &mut impl FnMut(Path)) {
    let mut note = |path: Path, is_taken: bool| is_taken.then(|| reached(path));
    match step {
        Step::Coordinator(coordinator::Step::Accept(link, _) | coordinator::Step::Propose(link, _)) => {
            let (at, decided) = (link.epoch, after.epochs[link.epoch].decided);
            if decided != before.epochs[at].decided {
                let pending_configs = after.epochs().iter().filter(|epoch| epoch.from == Some(at as u8));
                note(Path::Handover, decided.successor().is_some());
                note(Path::Rivals, decided.successor().is_some() && pending_configs.count() > 1);
                note(Path::Unsaved, !link.saves);
            }
        }
        Step::Handover(handover::Step::Inherit { rank, pending_config }) => {
            let process = &before.members[rank].process;
            note(Path::LatePendingConfig, process.memory.promised > before.epochs[pending_config].number);
            note(
                Path::Skip,
                process.pending_configs().any(|other| other < pending_config && before.epochs[other].started),
            );
        }
        Step::Recovery(recovery::Step::Seal { .. } | recovery::Step::AllSeal) => {
            let sealed =
                before.members.iter().zip(&after.members).filter(|(_, now)| now.process.pending_configs == 0);
            let mut dropped = sealed.flat_map(|(then, _)| then.process.pending_configs());
            note(
                Path::SealedPendingConfig,
                dropped.any(|pending_config| before.epochs[pending_config].started),
            );
        }
        Step::Recovery(recovery::Step::Adopt { .. }) if after.stage == Stage::Install => {
            let all = before.members.iter().map(|member| member.process.memory);
            let newest = all.clone().map(|memory| memory.epoch).max().flatten();
            let memories = all.filter(|memory| memory.epoch == newest);
            let tail =
                memories.clone().max_by_key(|it| (it.position, it.tail.len())).unwrap_or_default().tail;
            let heard = memories.map(|it| it.heard).max_by_key(|it| it.len()).unwrap_or_default();
            note(Path::EndedLog, tail.successor().is_some());
            note(Path::HeardOnly, heard.last() == Verdict::Disk.digit() && !tail.starts_with(heard));
        }
        Step::Restart(restart::Step::Restart { rank, .. }) => {
            note(Path::Woken, after.members[rank].process.serving);
        }
        _ => {}
    }
}
