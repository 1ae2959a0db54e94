//! What is checked, and what each check must find.

use crate::bounds::{Bounds, Flaw};
use crate::finding::Finding::{
    self, HistoryLost, LostCommit, OtherFault, ReusedNumber, Split, Stop, Unvoted,
};
use crate::search::{Report, explore};
use std::fmt;

/// How long a case takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Size {
    /// A few seconds on one core. These run as tests.
    Small,
    /// Up to a few minutes, and a few gigabytes.
    Large,
}

enum Expect {
    /// The search is exhaustive, and finds just these.
    Exactly(&'static [Finding]),
    /// The search ends when it finds this.
    Counterexample(Finding),
}

/// One search.
pub struct Case {
    /// The claim that it bears on.
    pub claim: &'static str,
    /// How long it takes.
    pub size: Size,
    bounds: Bounds,
    expect: Expect,
}

impl Case {
    /// Searches on so many threads.
    pub fn run(&self, threads: usize) -> Report {
        let goal = match self.expect {
            Expect::Exactly(_) => None,
            Expect::Counterexample(finding) => Some(finding),
        };
        explore(&self.bounds, goal, threads)
    }

    /// Whether the search has found what it must, and nothing that it must not.
    pub fn accepts(&self, report: &Report) -> bool {
        match &self.expect {
            Expect::Exactly(findings) => report.findings.keys().eq(*findings),
            Expect::Counterexample(finding) => report.findings.contains_key(finding),
        }
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.claim, self.bounds)
    }
}

/// Every case, by claim.
pub fn cases() -> Vec<Case> {
    [tolerated(), failing(), lost(), bare(), old(), flawed()].into_iter().flatten().collect()
}

/// Voters, restarts, proposals and elections. It takes three proposals to reuse a number: two failures
/// that are forgotten, and a commit.
const RUN: fn(usize, u8, u8, u8) -> Bounds = Bounds::tolerated;

fn exhaustive(
    claim: &'static str,
    findings: &'static [Finding],
    small: &[Bounds],
    large: &[Bounds],
) -> Vec<Case> {
    let sized = small.iter().map(|it| (Size::Small, it)).chain(large.iter().map(|it| (Size::Large, it)));
    sized.map(|(size, &bounds)| Case { claim, size, bounds, expect: Expect::Exactly(findings) }).collect()
}

fn counterexample(claim: &'static str, bounds: Bounds, finding: Finding) -> Case {
    Case { claim, size: Size::Small, bounds, expect: Expect::Counterexample(finding) }
}

/// Within the tolerance nothing goes wrong at all.
fn tolerated() -> Vec<Case> {
    let small = [
        RUN(1, 3, 3, 1),
        RUN(2, 2, 1, 1).with_old_disks(1),
        RUN(3, 1, 1, 1),
        RUN(3, 1, 1, 0).with_old_disks(1),
        RUN(3, 2, 1, 0),
        RUN(2, 2, 1, 0).with_non_voter(),
        RUN(3, 2, 1, 0).bare(),
    ];
    let large = [
        RUN(2, 2, 2, 1).with_old_disks(1),
        RUN(2, 3, 1, 0).with_old_disks(2),
        RUN(2, 4, 1, 0),
        RUN(2, 2, 1, 0).with_non_voter().with_old_disks(1),
        RUN(3, 1, 1, 2),
        RUN(3, 1, 2, 1),
        RUN(3, 2, 1, 1),
        RUN(3, 2, 2, 0),
        RUN(3, 1, 1, 1).with_old_disks(1),
        RUN(3, 2, 1, 0).with_old_disks(1),
        RUN(3, 3, 1, 0),
        RUN(3, 2, 1, 0).with_non_voter(),
        RUN(3, 2, 1, 1).bare(),
        RUN(4, 1, 1, 1),
        RUN(4, 2, 1, 0).with_old_disks(1),
        RUN(5, 2, 1, 0),
    ];
    exhaustive("tolerated", &[], &small, &large)
}

/// Rounds that fail for want of a disk are saved like any others, so nothing is forgotten.
fn failing() -> Vec<Case> {
    let small = [RUN(1, 2, 3, 0).with_failing_disks()];
    let large = [RUN(2, 2, 3, 0).with_failing_disks()];
    let mut cases = exhaustive("failing", &[], &small, &large);
    let large = [RUN(2, 1, 2, 1), RUN(3, 2, 2, 0)].map(Bounds::with_failing_disks);
    cases.extend(exhaustive("failing", &[], &[], &large));
    cases
}

/// However many disks are empty or damaged, no commit is lost or made up.
fn lost() -> Vec<Case> {
    let small = [RUN(1, 2, 3, 0).with_non_voter()].map(Bounds::beyond_tolerance);
    let large = [RUN(2, 2, 3, 0).with_non_voter()].map(Bounds::beyond_tolerance);
    let mut cases = exhaustive("lost", &[Stop, OtherFault, ReusedNumber], &small, &large);
    let small = [RUN(3, 2, 1, 0)].map(Bounds::beyond_tolerance);
    let large = [RUN(3, 3, 1, 0), RUN(3, 2, 1, 1), RUN(3, 2, 1, 0).with_non_voter()];
    cases.extend(exhaustive("lost", &[Stop, OtherFault], &small, &large.map(Bounds::beyond_tolerance)));
    // With both of two ranks gone, no witness is left.
    cases.extend(exhaustive("lost", &[Stop], &[], &[RUN(2, 4, 1, 0).beyond_tolerance()]));
    cases
}

/// A bare job never stops, and is told if it may have lost a commit.
fn bare() -> Vec<Case> {
    let small = [RUN(1, 2, 3, 0).with_non_voter()].map(|it| it.bare().beyond_tolerance());
    let large = [RUN(3, 2, 3, 0)].map(|it| it.bare().beyond_tolerance());
    exhaustive("bare", &[HistoryLost, OtherFault, ReusedNumber], &small, &large)
}

/// One bad disk too many can give a wrong answer unnoticed, if one of them is old.
fn old() -> Vec<Case> {
    let beyond = |bounds: Bounds| Bounds { bad_voters: bounds.bad_voters + 1, ..bounds.with_old_disks(1) };
    let runs = [
        (RUN(1, 1, 1, 0), LostCommit),
        (RUN(2, 2, 1, 0), LostCommit),
        (RUN(3, 2, 1, 0), LostCommit),
        (RUN(2, 3, 1, 0), Split),
    ];
    runs.map(|(bounds, finding)| counterexample("old", beyond(bounds), finding)).into()
}

/// Each part of the protocol is needed. Without its flaw, each of these lies within an exhaustive case.
fn flawed() -> Vec<Case> {
    let flaws = [
        (Flaw::Trusting, RUN(3, 2, 1, 0).beyond_tolerance(), LostCommit),
        (Flaw::CarelessWitness, RUN(3, 2, 1, 0).beyond_tolerance(), LostCommit),
        (Flaw::NoPromise, RUN(2, 3, 1, 0).with_old_disks(1), LostCommit),
        (Flaw::NoSeal, RUN(3, 1, 1, 0), LostCommit),
        (Flaw::NoTail, RUN(2, 1, 1, 0), LostCommit),
        (Flaw::EarlyAck, RUN(2, 2, 1, 0), LostCommit),
        (Flaw::MissingVote, RUN(2, 1, 1, 0), Unvoted),
    ];
    flaws.map(|(flaw, bounds, finding)| counterexample("flawed", bounds.with_flaw(flaw), finding)).into()
}
