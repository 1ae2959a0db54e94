//! What is checked, and what each check must find.

use crate::bounds::{Bounds, Failing, Flaw};
use crate::finding::Finding::{
    self, DiskForgotten, Disputed, HistoryLost, LostCommit, OtherFault, ReusedNumber, Split, Stop, Unvoted,
};
use crate::path::Path::{
    self, EndedLog, Handover, HeardOnly, LatePendingConfig, Rivals, SealedPendingConfig, Skip, Unsaved, Woken,
};
use crate::search::{Report, explore};
use crate::unsaved::{self, Synced};
use crate::{custody, exchanges, permit, resize, seats};
use std::fmt;

/// How long a case takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Size {
    /// A few seconds on one core. These run as tests.
    Small,
    /// Up to a few minutes, and a few gigabytes.
    Large,
}

#[derive(Clone, Copy)]
enum Expect {
    /// The search is exhaustive. It finds just these, and takes at least those paths.
    Exactly(&'static [Finding], &'static [Path]),
    /// The search ends when it finds this.
    Counterexample(Finding),
}

#[derive(Clone, Copy)]
enum Model {
    Commit(Bounds),
    Resize(resize::Bounds),
    Custody(custody::Bounds),
    Seats(seats::Bounds),
    Permit(permit::Bounds),
    Exchanges(exchanges::Bounds),
    Unsaved(unsaved::Bounds),
}

/// One search.
pub struct Case {
    /// The claim that it bears on.
    pub claim: &'static str,
    /// How long it takes.
    pub size: Size,
    model: Model,
    expect: Expect,
}

impl Case {
    /// Searches on so many threads.
    pub fn run(&self, threads: usize) -> Report {
        let goal = match self.expect {
            Expect::Exactly(..) => None,
            Expect::Counterexample(finding) => Some(finding),
        };
        match &self.model {
            Model::Commit(bounds) => explore(bounds, goal, threads),
            Model::Resize(bounds) => resize::explore(bounds, goal),
            Model::Custody(bounds) => custody::explore(bounds, goal),
            Model::Seats(bounds) => seats::explore(bounds, goal),
            Model::Permit(bounds) => permit::explore(bounds, goal),
            Model::Exchanges(bounds) => exchanges::explore(bounds, goal),
            Model::Unsaved(bounds) => unsaved::explore(bounds, goal),
        }
    }

    /// Whether the search has found what it must, and nothing that it must not.
    pub fn accepts(&self, report: &Report) -> bool {
        match &self.expect {
            Expect::Exactly(findings, paths) => {
                report.findings.keys().eq(*findings)
                    && paths.iter().all(|path| report.reached.contains_key(path))
            }
            Expect::Counterexample(finding) => report.findings.contains_key(finding),
        }
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.model {
            Model::Commit(bounds) => write!(f, "{}: {bounds}", self.claim),
            Model::Custody(bounds) => write!(f, "{}: {bounds}", self.claim),
            Model::Seats(bounds) => write!(f, "{}: {bounds}", self.claim),
            Model::Unsaved(bounds) => write!(f, "{}: {bounds}", self.claim),
            Model::Permit(bounds) => write!(f, "{}: {bounds}", self.claim),
            Model::Exchanges(bounds) => write!(f, "{}: {bounds}", self.claim),
            Model::Resize(bounds) => write!(f, "{}: {bounds}", self.claim),
        }
    }
}

/// Every case, by claim.
pub fn cases() -> Vec<Case> {
    [
        tolerated(),
        handover(),
        failing(),
        mended(),
        lost(),
        bare(),
        gathers(),
        old(),
        snapshots(),
        flawed(),
        resized(),
        custody(),
        seats(),
        permit(),
        exchanges(),
    ]
    .into_iter()
    .flatten()
    .collect()
}

/// Voters, restarts, proposals and elections. It takes three proposals to reuse a number: two failures
/// that are forgotten, and a commit.
const RUN: fn(usize, u8, u8, u8) -> Bounds = Bounds::tolerated;

/// What two restarts can do to a handover.
const RACES: &[Path] = &[Handover, Rivals, LatePendingConfig, SealedPendingConfig, EndedLog];

fn exhaustive(
    claim: &'static str,
    (findings, paths): (&'static [Finding], &'static [Path]),
    small: &[Bounds],
    large: &[Bounds],
) -> Vec<Case> {
    let sized = small.iter().map(|it| (Size::Small, it)).chain(large.iter().map(|it| (Size::Large, it)));
    sized
        .map(|(size, &bounds)| Case {
            claim,
            size,
            model: Model::Commit(bounds),
            expect: Expect::Exactly(findings, paths),
        })
        .collect()
}

fn counterexample(claim: &'static str, bounds: Bounds, finding: Finding) -> Case {
    Case { claim, size: Size::Small, model: Model::Commit(bounds), expect: Expect::Counterexample(finding) }
}

/// Within the tolerance nothing goes wrong at all, in recoveries under seal.
fn tolerated() -> Vec<Case> {
    let small =
        [RUN(1, 3, 3, 1), RUN(2, 2, 1, 0).with_old_disks(1), RUN(2, 2, 1, 1), RUN(3, 2, 1, 0).sealed()];
    let large = [
        RUN(2, 2, 2, 1).with_old_disks(1),
        RUN(2, 4, 1, 0),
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
    let mut cases = exhaustive("tolerated", (&[], &[]), &small, &large.map(Bounds::sealed));
    // But a voter can log a commit alone, be replaced, and come back on that disk. It is then just like a job whose other
    // voter is on a started snapshot.
    cases.extend(exhaustive(
        "tolerated",
        (&[Disputed], &[]),
        &[],
        &[RUN(2, 3, 1, 0).with_old_disks(2).sealed()],
    ));
    cases
}

/// Nor does it when logs hand over.
fn handover() -> Vec<Case> {
    let once = [RUN(3, 1, 1, 1), RUN(3, 1, 1, 0).with_old_disks(1), RUN(3, 2, 1, 0).bare()];
    let twice = [RUN(3, 2, 1, 0), RUN(2, 2, 1, 0).with_non_voter().with_renames()];
    let large = [RUN(3, 2, 2, 0), RUN(3, 2, 0, 1), RUN(3, 3, 0, 0), RUN(4, 2, 0, 0), RUN(5, 2, 0, 0)];
    let old = [RUN(2, 2, 1, 0).with_non_voter(), RUN(1, 3, 1, 0).with_non_voter(), RUN(3, 2, 1, 0)];
    let thrice =
        [RUN(1, 3, 2, 0).with_non_voter().with_renames(), RUN(2, 3, 1, 0).with_non_voter().with_renames()];
    // It takes four restarts for a process to wake in a pending config that no other rank has stored.
    let forgotten = [RUN(1, 4, 0, 0).with_non_voter().with_sleeper()];
    let woken = [RUN(1, 2, 1, 0).with_non_voter().with_old_disks(1)];
    [
        exhaustive("handover", (&[], &[Handover]), &once, &[RUN(5, 1, 1, 0)]),
        exhaustive("handover", (&[], RACES), &twice, &large),
        exhaustive("handover", (&[], &[Rivals, Woken]), &woken, &old.map(|it| it.with_old_disks(1))),
        exhaustive("handover", (&[], &[Rivals, Skip]), &[], &thrice),
        exhaustive("handover", (&[], &[SealedPendingConfig, Woken]), &[], &forgotten),
    ]
    .into_iter()
    .flatten()
    .collect()
}

/// Nor if disks fail, and count as bad ones while they do.
fn failing() -> Vec<Case> {
    let failing = |bounds: Bounds| bounds.with_failing(Failing::AsBad);
    let large = [RUN(2, 2, 3, 0), RUN(2, 1, 2, 1), RUN(3, 1, 2, 0), RUN(3, 2, 1, 0)];
    exhaustive("failing", (&[], &[Unsaved]), &[failing(RUN(2, 2, 2, 0))], &large.map(failing))
}

/// If all disks fail and come back intact, one reason can change. With a lost disk besides, still no commit does.
fn mended() -> Vec<Case> {
    let intact = |bounds: Bounds| bounds.with_failing(Failing::All).with_bad_voters(0);
    let small = [RUN(1, 2, 3, 0), RUN(2, 1, 3, 0), RUN(1, 2, 1, 0).with_non_voter()].map(intact);
    let large = [
        RUN(1, 2, 3, 0).with_non_voter(),
        RUN(1, 2, 2, 1).with_non_voter(),
        RUN(2, 1, 3, 1),
        RUN(2, 1, 3, 0).with_non_voter(),
        RUN(3, 1, 1, 1),
        RUN(3, 1, 2, 0),
        RUN(3, 2, 1, 0),
    ];
    let mut cases =
        exhaustive("mended", (&[DiskForgotten], &[Unsaved, HeardOnly]), &small, &large.map(intact));
    let findings = &[DiskForgotten, OtherFault, ReusedNumber];
    cases.extend(exhaustive(
        "mended",
        (findings, &[Unsaved]),
        &[],
        &[RUN(2, 2, 3, 0).with_failing(Failing::All)],
    ));
    cases
}

/// However many disks are empty or damaged, no commit is lost or made up.
fn lost() -> Vec<Case> {
    let beyond = Bounds::beyond_tolerance;
    let (small, large) = ([RUN(1, 2, 3, 0).with_non_voter()], [RUN(2, 2, 3, 0).with_non_voter().sealed()]);
    let mut cases =
        exhaustive("lost", (&[Stop, OtherFault, ReusedNumber], &[]), &small.map(beyond), &large.map(beyond));
    let sealed =
        [RUN(3, 3, 1, 0), RUN(3, 2, 1, 1), RUN(3, 2, 1, 0).with_non_voter()].map(|it| beyond(it).sealed());
    cases.extend(exhaustive("lost", (&[Stop, OtherFault], &[]), &[], &sealed));
    cases.extend(exhaustive("lost", (&[Stop, OtherFault], RACES), &[beyond(RUN(3, 2, 1, 0))], &[]));
    // With both of two ranks gone, no witness is left.
    cases.extend(exhaustive("lost", (&[Stop], &[]), &[], &[beyond(RUN(2, 4, 1, 0))]));
    cases
}

/// A bare job never stops, and is told if it may have lost a commit.
fn bare() -> Vec<Case> {
    let small = [RUN(1, 2, 3, 0).with_non_voter()].map(|it| it.bare().beyond_tolerance());
    let large =
        [RUN(3, 2, 3, 0).sealed(), RUN(2, 2, 3, 0).with_non_voter()].map(|it| it.bare().beyond_tolerance());
    exhaustive("bare", (&[HistoryLost, OtherFault, ReusedNumber], &[]), &small, &large)
}

/// A gather is as safe as a scatter, though no block's label tells of it.
fn gathers() -> Vec<Case> {
    const ALL: u16 = !0;
    const EVEN: u16 = 0x5555;
    let tolerated = [RUN(1, 3, 3, 1), RUN(2, 2, 1, 0).with_old_disks(1), RUN(3, 1, 1, 1)];
    let large = [RUN(3, 2, 2, 0).sealed(), RUN(3, 2, 1, 0), RUN(2, 2, 2, 0).with_failing(Failing::AsBad)];
    let mended = RUN(2, 1, 3, 0).with_failing(Failing::All).with_bad_voters(0);
    let lost = RUN(1, 2, 3, 0).with_non_voter().beyond_tolerance();
    let cases = |gathers: u16| {
        let with = |bounds: Bounds| bounds.with_gathers(gathers);
        [
            exhaustive("gathers", (&[], &[]), &tolerated.map(with), &large.map(with)),
            exhaustive("gathers", (&[DiskForgotten], &[Unsaved]), &[with(mended)], &[]),
            exhaustive("gathers", (&[Stop, OtherFault, ReusedNumber], &[]), &[with(lost)], &[]),
        ]
    };
    let mixed = cases(EVEN).into_iter().flatten().map(|case| Case { size: Size::Large, ..case });
    let mut all: Vec<Case> = cases(ALL).into_iter().flatten().chain(mixed).collect();
    all.push(counterexample(
        "gathers",
        RUN(2, 1, 1, 0).with_gathers(ALL).with_flaw(Flaw::NoTail),
        LostCommit,
    ));
    // A gather, then a scatter, and no disk goes bad. journal/unstored-rounds-sync.md says why voters save the gather.
    let saved = RUN(3, 1, 1, 0).with_bad_voters(0).with_gathers(1 << 1);
    all.extend(exhaustive("gathers", (&[], &[]), &[saved], &[]));
    let unsaved = saved.with_flaw(Flaw::UnsavedGather);
    all.extend([LostCommit, Stop].map(|finding| counterexample("gathers", unsaved, finding)));
    // No other recovery would do without that save.
    let others = [
        (Synced::Log, 3, true, false),
        (Synced::Nothing, 1, true, false),
        (Synced::Nothing, 2, false, true),
        (Synced::Votes, 3, false, false),
        (Synced::Votes, 3, true, true),
    ];
    all.extend(others.map(|(synced, most_without_power, loses_a_disk, splits)| Case {
        claim: "gathers",
        size: Size::Small,
        model: Model::Unsaved(unsaved::Bounds { synced, most_without_power, loses_a_disk }),
        expect: if splits { Expect::Counterexample(Split) } else { Expect::Exactly(&[], &[]) },
    }));
    all
}

/// One bad disk too many can give a wrong answer unnoticed, if one of them is old.
fn old() -> Vec<Case> {
    let beyond = |bounds: Bounds| bounds.with_bad_voters(bounds.bad_voters + 1).with_old_disks(1);
    let runs = [
        (RUN(1, 1, 1, 0), LostCommit),
        (RUN(2, 2, 1, 0), LostCommit),
        (RUN(3, 2, 1, 0).sealed(), LostCommit),
        (RUN(2, 3, 1, 0), Split),
    ];
    runs.map(|(bounds, finding)| counterexample("old", beyond(bounds), finding)).into()
}

/// An old disk on which a program has been started meanwhile can stop the job, but takes no commit from it.
fn snapshots() -> Vec<Case> {
    let started = |bounds: Bounds| bounds.sealed().with_started_snapshot();
    let (small, large) = ([RUN(2, 2, 1, 0)], [RUN(2, 2, 1, 1), RUN(2, 3, 1, 0), RUN(3, 2, 1, 0)]);
    exhaustive("snapshots", (&[Stop, Disputed, OtherFault], &[]), &small.map(started), &large.map(started))
}

/// Each part of the protocol is needed. Without its flaw, none of these finds the same.
fn flawed() -> Vec<Case> {
    let flaws = [
        (Flaw::Trusting, RUN(2, 2, 1, 0).beyond_tolerance(), LostCommit),
        (Flaw::CarelessWitness, RUN(1, 2, 1, 0).with_non_voter().beyond_tolerance(), LostCommit),
        (Flaw::NoPromise, RUN(2, 4, 1, 0).with_sleeper().sealed(), LostCommit),
        (Flaw::NoSeal, RUN(2, 1, 1, 0), LostCommit),
        (Flaw::NoTail, RUN(2, 1, 1, 0), LostCommit),
        (Flaw::EarlyAck, RUN(2, 2, 1, 0), LostCommit),
        (Flaw::MissingVote, RUN(2, 1, 1, 0), Unvoted),
        (Flaw::PendingConfigAfterSeal, RUN(2, 2, 1, 0).with_non_voter(), LostCommit),
        (Flaw::AnyTerm, RUN(2, 2, 1, 0).sealed().with_started_snapshot(), LostCommit),
        (Flaw::SameTerm, RUN(2, 2, 1, 0).sealed().with_started_snapshot(), LostCommit),
        (Flaw::ThinLabel, RUN(1, 2, 1, 0).with_non_voter(), Stop),
        (Flaw::EarlyJoin, RUN(3, 3, 0, 0), Stop),
        (Flaw::TwoUnsaved, RUN(1, 1, 3, 0).with_failing(Failing::All), ReusedNumber),
        (Flaw::UnsavedTimeout, RUN(1, 1, 1, 0).with_failing(Failing::All), OtherFault),
        (
            Flaw::SaidSaved,
            RUN(1, 1, 1, 0).with_non_voter().with_failing(Failing::All).with_bad_voters(0),
            Stop,
        ),
    ];
    let mut cases =
        Vec::from(flaws.map(|(flaw, bounds, found)| counterexample("flawed", bounds.with_flaw(flaw), found)));
    // Two epochs then get one number. The job stops for that, where the same bounds with no flaw find nothing.
    let hasty = RUN(1, 3, 1, 0).with_non_voter().with_flaw(Flaw::HastyHandover);
    cases.push(Case { size: Size::Large, ..counterexample("flawed", hasty, Stop) });
    cases
}

/// With a quorum of the last voters' stores, all of them written, and joint quorums meanwhile, rival starts never both go on and lose no commit.
fn resized() -> Vec<Case> {
    use resize::Flaw::{
        CopyKeepsName, FalseLoss, FalseLossInResizes, HalfSuffices, NoJointMajority, UnrecordedSuccessor,
        UnseenSuccessor, UnwrittenAnnex, WitnessSuffices,
    };
    let run = |ranks, stores, sizes, starts, votes| resize::Bounds {
        ranks,
        stores,
        sizes,
        starts,
        votes,
        hands_over: false,
        has_copy: false,
        flaw: None,
    };
    let cut_off = |bounds| resize::Bounds { flaw: Some(FalseLoss { is_declared: false }), ..bounds };
    let resizing = |bounds| resize::Bounds { flaw: Some(FalseLossInResizes), ..bounds };
    let handed_over = resize::Bounds { hands_over: true, ..run(3, 4, &[2], 3, 2) };
    let copied = resize::Bounds { has_copy: true, ..run(3, 4, &[2, 3], 2, 1) };
    let case = |size, bounds, expect| Case { claim: "resized", size, model: Model::Resize(bounds), expect };
    let (shrinks, grows): (&[Path], &[Path]) =
        (&[Path::Shrunk, Path::HalfSaved], &[Path::Grown, Path::HalfSaved]);
    let sound = [
        (Size::Small, run(3, 3, &[1, 2, 3], 2, 2), shrinks),
        (Size::Small, run(2, 4, &[1, 2, 3], 2, 2), grows),
        (Size::Small, run(2, 3, &[2], 2, 2), &[Path::Declared]),
        (Size::Small, cut_off(run(3, 5, &[2, 3], 2, 2)), &[Path::Shrunk]),
        (Size::Small, cut_off(run(2, 4, &[1, 2], 2, 2)), &[Path::Shrunk]),
        (Size::Small, resizing(run(3, 5, &[2, 3], 2, 2)), &[Path::Shrunk]),
        (Size::Small, resizing(run(2, 4, &[1, 2], 2, 2)), &[Path::Shrunk]),
        (Size::Small, cut_off(handed_over), &[Path::Shrunk]),
        (Size::Large, resize::Bounds { starts: 2, sizes: &[2, 3], ..handed_over }, shrinks),
        (Size::Small, resize::Bounds { flaw: Some(UnrecordedSuccessor), ..handed_over }, &[Path::Shrunk]),
        (Size::Large, cut_off(resize::Bounds { votes: 2, ..copied }), &[Path::Shrunk]),
        (Size::Large, run(2, 4, &[2], 2, 3), &[Path::Declared, Path::HalfSaved]),
        (Size::Large, run(4, 4, &[2], 2, 3), shrinks),
        (Size::Large, run(3, 3, &[1], 3, 2), shrinks),
        (Size::Large, run(2, 3, &[1, 2, 3], 3, 2), grows),
    ];
    let sound = sound.map(|(size, bounds, paths)| case(size, bounds, Expect::Exactly(&[], paths)));
    let flawed = [
        (HalfSuffices, run(2, 2, &[1], 2, 2)),
        (WitnessSuffices, run(3, 3, &[1], 2, 2)),
        (UnwrittenAnnex, run(3, 3, &[1], 2, 2)),
        (NoJointMajority, run(1, 2, &[1], 3, 2)),
        (UnseenSuccessor, handed_over),
        // So it was when an empty store counted as a declaration: journal/two-halves.md.
        (FalseLoss { is_declared: true }, run(3, 5, &[2, 3], 2, 2)),
        (FalseLoss { is_declared: true }, run(2, 4, &[2], 2, 2)),
    ];
    let flawed = flawed.map(|(flaw, bounds)| {
        case(Size::Small, resize::Bounds { flaw: Some(flaw), ..bounds }, Expect::Counterexample(Split))
    });
    let same_name = resize::Bounds { flaw: Some(CopyKeepsName), ..copied };
    sound
        .into_iter()
        .chain(flawed)
        .chain([case(Size::Large, same_name, Expect::Counterexample(LostCommit))])
        .collect()
}

/// No block is given up while a replaced store may have it, and no store is asked for without need.
fn custody() -> Vec<Case> {
    use custody::Flaw::{OnlyAtTheStart, SavedIsCurrent, UnsavedLoss};
    let case = |size, starts, flaw, expect| Case {
        claim: "custody",
        size,
        model: Model::Custody(custody::Bounds { starts, flaw }),
        expect,
    };
    let sound = Expect::Exactly(&[], &[Path::GivenUp, Path::Moved]);
    let flaws = [
        (SavedIsCurrent, Finding::LostBlock),
        (OnlyAtTheStart, Finding::LostBlock),
        (UnsavedLoss, Finding::NeedlessStop),
    ];
    let flawed =
        flaws.map(|(flaw, finding)| case(Size::Small, 2, Some(flaw), Expect::Counterexample(finding)));
    [case(Size::Small, 2, None, sound), case(Size::Large, 3, None, sound)].into_iter().chain(flawed).collect()
}

/// No number of later starts costs a running job its quorum, a block or its history, and each gets its seat in the end.
fn seats() -> Vec<Case> {
    use seats::Flaw::{ByAge, NoBond, NoCatchingUp, NoRollCall, YoungerHistory};
    let case = |hosts, flaw, expect| Case {
        claim: "seats",
        size: Size::Small,
        model: Model::Seats(seats::Bounds { hosts, flaw }),
        expect,
    };
    let shapes: [&[u8]; 6] =
        [&[0, 0, 0], &[0, 1, 2], &[0, 0, 1, 1], &[0, 0, 1, 2], &[0, 0, 0, 0, 1], &[0, 0, 1, 1, 2, 2]];
    let sound = shapes.map(|hosts| case(hosts, None, Expect::Exactly(&[], &[Path::Moved, Path::Outlasted])));
    let flaws = [
        (ByAge, Stop),
        (NoRollCall, Stop),
        (NoCatchingUp, Stop),
        (NoBond, LostCommit),
        (YoungerHistory, LostCommit),
    ];
    let flawed = flaws.map(|(flaw, finding)| case(shapes[1], Some(flaw), Expect::Counterexample(finding)));
    sound.into_iter().chain(flawed).collect()
}

/// A job begins once, and a crash as it begins does not keep it from beginning.
fn permit() -> Vec<Case> {
    use permit::Flaw::{
        NeverSpent, NoPermit, NoReservation, OnlyLocked, SpentFirst, SpentLast, SpentOnlyAtBeginning,
    };
    let case = |(ranks, starts), flaw, expect| Case {
        claim: "permit",
        size: Size::Small,
        model: Model::Permit(permit::Bounds { ranks, starts, flaw }),
        expect,
    };
    let sound =
        [(1, 2), (2, 2), (3, 1)].map(|size| case(size, None, Expect::Exactly(&[], &[Path::HalfSaved])));
    let flaws = [
        (NoPermit, LostCommit),
        (NeverSpent, LostCommit),
        (SpentFirst, Finding::NeedlessStop),
        (SpentLast, LostCommit),
        (SpentOnlyAtBeginning, LostCommit),
        (NoReservation, LostCommit),
        (OnlyLocked, LostCommit),
    ];
    let flawed = flaws.map(|(flaw, finding)| case((2, 2), Some(flaw), Expect::Counterexample(finding)));
    sound.into_iter().chain(flawed).collect()
}

fn exchanges() -> Vec<Case> {
    use exchanges::Flaw::{HastyLeg, HastyVeto, LateGivingUp, NoDigest, NoQuestions, NoRetraction, NoSurvey};
    let case = |parents, flaw, expect| Case {
        claim: "steps",
        size: Size::Small,
        model: Model::Exchanges(exchanges::Bounds { parents, calls: 2, flaw }),
        expect,
    };
    let (trees, sound) = ([[0, 0], [0, 1]], Expect::Exactly(&[], &[Path::Retracted, Path::Exchanged]));
    let flaws = [
        (NoQuestions, Finding::Hang),
        (NoRetraction, Finding::Hang),
        (HastyVeto, Finding::NeedlessStop),
        (HastyLeg, Finding::NeedlessStop),
        (NoDigest, Finding::WrongValue),
        (NoSurvey, Unvoted),
        (LateGivingUp, Split),
    ];
    let flawed = flaws.map(|(flaw, finding)| case(trees[0], Some(flaw), Expect::Counterexample(finding)));
    trees.map(|parents| case(parents, None, sound)).into_iter().chain(flawed).collect()
}
