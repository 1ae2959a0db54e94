//! The corners of the protocol that a search must be seen to reach. Finding nothing elsewhere says little.

use crate::digits::Verdict;
use crate::state::{Stage, State};
use crate::step::Step;
use crate::{council, founding, handover, restart};

/// A kind of step that is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Path {
    /// A log names an heir.
    Handover,
    /// It names one of several that all had promised.
    Rivals,
    /// A rank begins an heir after it has promised a later number.
    LateHeir,
    /// A rank begins an heir without having begun the one before.
    Skip,
    /// A rank is sealed before it begins an heir that was named.
    SealedHeir,
    /// A founding under seal takes over a log that names an heir.
    EndedLog,
    /// A paused process comes back as its rank, and still serves its epoch.
    Woken,
    /// An unsaved acknowledgement decides a round.
    Unsaved,
    /// A founding takes over a disk failure that somebody heard, and that no log has.
    HeardOnly,
}

pub(crate) fn paths(before: &State, step: Step, after: &State, reached: &mut impl FnMut(Path)) {
    let mut note = |path: Path, is_taken: bool| is_taken.then(|| reached(path));
    match step {
        Step::Council(council::Step::Accept(link, _) | council::Step::Propose(link, _)) => {
            let (at, decided) = (link.epoch, after.epochs[link.epoch].decided);
            if decided != before.epochs[at].decided {
                let heirs = after.epochs().iter().filter(|epoch| epoch.from == Some(at as u8));
                note(Path::Handover, decided.successor().is_some());
                note(Path::Rivals, decided.successor().is_some() && heirs.count() > 1);
                note(Path::Unsaved, !link.saves);
            }
        }
        Step::Handover(handover::Step::Inherit { rank, heir }) => {
            let process = &before.members[rank].process;
            note(Path::LateHeir, process.memory.promised > before.epochs[heir].number);
            note(Path::Skip, process.heirs().any(|other| other < heir && before.epochs[other].started));
        }
        Step::Founding(founding::Step::Seal { .. } | founding::Step::AllSeal) => {
            let sealed = before.members.iter().zip(&after.members).filter(|(_, now)| now.process.heirs == 0);
            let mut dropped = sealed.flat_map(|(then, _)| then.process.heirs());
            note(Path::SealedHeir, dropped.any(|heir| before.epochs[heir].started));
        }
        Step::Founding(founding::Step::Adopt { .. }) if after.stage == Stage::Install => {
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
