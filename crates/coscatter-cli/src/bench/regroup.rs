//! The first round after a start or a failure. All ranks find their place from the log's tags, and
//! read back their blocks of the last timed round that committed.

use super::args::Args;
use super::check::{Fingerprint, Verdict};
use super::figures::{ReadBack, Recovery, unix_now, whole_digest};
use super::input::Block;
use super::rounds::{Phase, Position, Rounds};
use super::step::RankReport;
use coscatter::{Commit, Error, Layout};

/// When a rank first heard that a round had failed.
#[derive(Clone, Copy, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Refusal {
    /// 0 if it has not: it has only just started.
    pub unix: f64,
    pub seconds_into_step: f64,
}

#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct Sign {
    refusal: Refusal,
    digest: u64,
    unreadable_blocks: u64,
}

pub struct Regrouped {
    /// The step to go on with.
    pub step: u32,
    /// On rank 0, if some rank had heard of a failure.
    pub recovery: Option<Recovery>,
    /// On rank 0, if a timed round is still kept.
    pub read_back: Option<ReadBack>,
}

/// On rank 0: whether the last commit is the report of a wrong step. The process that saw it first may be gone.
pub fn last_report_is_wrong(rounds: &Rounds, args: &Args) -> bool {
    let is_wrong = || {
        let commit = rounds.world.last_committed()?;
        let at = rounds.position(&commit).filter(|at| at.phase == Phase::Report)?;
        let reports = rounds.gathered::<RankReport>(&commit).ok()?;
        let fingerprint = Fingerprint::new(args.op, &args.writes_of_step(rounds.world.size(), at.step));
        let verdict = fingerprint.judge(reports.iter().map(|report| report.imbalance));
        Some(verdict == Verdict::Wrong || reports.iter().any(|report| report.wrong_cells > 0))
    };
    is_wrong() == Some(true)
}

/// Collective. No round commits without this rank, so all ranks see the same log here.
pub fn regroup(
    rounds: &Rounds,
    grid: &Layout,
    args: &Args,
    refusal: Refusal,
) -> coscatter::Result<Regrouped> {
    let world = rounds.world;
    let (step, kept) = match world.last_committed().and_then(|commit| rounds.position(&commit)) {
        // What the store holds, if anything, is from another run.
        None | Some(Position { phase: Phase::Done, .. }) => (0, Vec::new()),
        Some(Position { step, phase }) => (step + u32::from(phase == Phase::Report), world.kept()),
    };
    let newest = |wanted: &dyn Fn(Position) -> bool| -> Option<(Commit, Position)> {
        kept.iter()
            .rev()
            .find_map(|commit| Some((*commit, rounds.position(commit).filter(|&at| wanted(at))?)))
    };

    let timed = newest(&|at| at.phase == Phase::Timed);
    let mut sign = Sign { refusal, digest: 0, unreadable_blocks: 0 };
    if let Some((commit, _)) = timed {
        match Block::open(world, commit.round, grid, args.op) {
            Ok(block) => sign.digest = block.values(args, world.size()).digest(),
            Err(Error::Lost { .. }) => sign.unreadable_blocks = 1,
            Err(error) => return Err(error),
        }
    }
    // If the step failed before its report, its retry will say what the digest must be.
    let report =
        timed.filter(|_| world.rank() == 0).and_then(|(_, at)| newest(&|it| it == Phase::Report.of(at.step)));
    let reports = report.and_then(|(commit, _)| rounds.gathered::<RankReport>(&commit).ok());

    let signs = rounds.gather(Phase::Regroup.of(step), &sign)?;
    let read_back = timed.filter(|_| world.rank() == 0).map(|(commit, at)| ReadBack {
        step: at.step,
        round: commit.round.0,
        digest: whole_digest(signs.iter().map(|sign| sign.digest)),
        expected: reports.map(|reports| whole_digest(reports.iter().map(|report| report.digest))),
        lost_blocks: signs.iter().map(|sign| sign.unreadable_blocks).sum(),
    });
    Ok(Regrouped { step, recovery: recovery(step, &signs), read_back })
}

fn recovery(step: u32, signs: &[Sign]) -> Option<Recovery> {
    let refusals = || signs.iter().map(|sign| sign.refusal).filter(|refusal| refusal.unix > 0.0);
    let first_refusal_unix = refusals().map(|refusal| refusal.unix).reduce(f64::min)?;
    let next_commit_unix = unix_now();
    Some(Recovery {
        step,
        survivors: refusals().count(),
        seconds_to_refusal: refusals().map(|refusal| refusal.seconds_into_step).fold(0.0, f64::max),
        seconds_to_next_commit: next_commit_unix - first_refusal_unix,
        first_refusal_unix,
        last_refusal_unix: refusals().map(|refusal| refusal.unix).fold(0.0, f64::max),
        next_commit_unix,
    })
}
