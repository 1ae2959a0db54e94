//! The promised times, which are held against faults that strike one at a time.

use super::victims::leader;
use super::{Kind, Nemesis, Step};
use crate::agenda::{Draw, Pid, ms};
use crate::job::Job;
use crate::scenarios::Trial;
use anyhow::{Result, ensure};
use coscatter_base::{JobConfig, Rank, Round, Time};
use std::time::Duration;

/// The bounds of docs/guarantees.md: on hearing of a death, of silence beyond the timeout, and so on.
pub(super) const DEATH_BOUND: Duration = ms(1000);
pub(super) const SILENCE_BOUND: Duration = ms(2000);
pub(super) const ELECTION_BOUND: Duration = ms(2000);
pub(super) const RESTART_BOUND: Duration = ms(5000);

/// The commits that must follow the end of a fault.
#[derive(Clone, Copy, Debug)]
pub(super) struct Recovery {
    /// What the judge's count of recoveries must reach, and by when.
    enough: u64,
    due: Time,
    /// The last commit before the fault.
    after: Round,
}

/// The outcomes so far.
#[derive(Clone, Copy, Debug)]
pub(super) struct Counts {
    failures: u64,
    scatters: u64,
    gathers: u64,
}

impl Counts {
    fn of(Job { judge, .. }: &Job) -> Counts {
        Counts { failures: judge.failures, scatters: judge.commits - judge.gathers, gathers: judge.gathers }
    }

    /// A disk has been full since these were taken. Gathers need none, and a scatter that was open may have been stored.
    pub(super) fn expect_failure(self, job: &Job) -> Result<()> {
        let now = Counts::of(job);
        let has_only_gathered = now.gathers > self.gathers && now.scatters <= self.scatters + 1;
        ensure!(now.failures > self.failures || has_only_gathered, "a full disk has failed no round");
        Ok(())
    }
}

impl Nemesis {
    /// Plans the checks of the time bounds, and says how long the fault lasts.
    pub(super) fn expect(&mut self, job: &mut Job, kind: Kind, victims: &[Pid]) -> Duration {
        let ranks: Vec<Rank> = victims.iter().map(|&pid| job.net.ends[pid].rank).collect();
        let leads = |&pid: &Pid| leader(job, pid) == Some(job.net.ends[pid].rank);
        let election = if victims.iter().any(leads) { ELECTION_BOUND } else { Duration::ZERO };
        let bound =
            election + if kind == Kind::Crash { DEATH_BOUND } else { job.scenario.timeout + SILENCE_BOUND };
        let lasts = if kind == Kind::BadDisk {
            self.plan(job, RESTART_BOUND, Step::ExpectFailure(Counts::of(job)));
            RESTART_BOUND
        } else if job.habits.out_of_step {
            let decided = job.judge.witnesses.iter().map(|witness| witness.decided).max().unwrap_or_default();
            let lasts = self.time_calls(job, ranks.clone(), (bound - election, election));
            self.plan(job, bound, Step::ExpectBlame(ranks, decided));
            lasts
        } else if job.agenda.rng.one_in(3) {
            job.agenda.rng.any_scale(bound)
        } else {
            let decided = job.judge.witnesses.iter().map(|witness| witness.decided).max().unwrap_or_default();
            self.plan(job, bound, Step::ExpectBlame(ranks, decided));
            bound + job.agenda.rng.any_scale(ms(2000))
        };
        // The round that is open may still commit, without showing that the job has recovered.
        self.expect_commits(job, lasts, 1 + u64::from(matches!(kind, Kind::LongPause | Kind::BadDisk)));
        lasts
    }

    /// Plans the check of promise 9, for a fault that `lasts` so long.
    pub(super) fn expect_commits(&mut self, job: &mut Job, lasts: Duration, commits: u64) {
        let (due, after) = (job.agenda.now + lasts + RESTART_BOUND, job.judge.last_commit);
        let recovery = Recovery { enough: job.judge.recoveries + commits, due, after };
        self.plan(job, lasts + RESTART_BOUND, Step::ExpectCommit(recovery));
    }

    /// A job that a user could run gets the promised time and no more. Under a smaller budget a round can take
    /// seconds with no fault at all, so there the fetch and the awaited rounds are allowed their own time too.
    pub(super) fn check_recovery(&mut self, job: &mut Job, recovery: Recovery) -> Result<()> {
        if job.judge.recoveries >= recovery.enough {
            self.plan(job, Duration::ZERO, Step::Aim);
            return Ok(());
        }
        let (job_config, mut allowed) = (job.scenario.job_config, Duration::ZERO);
        if job_config.budget_bytes < JobConfig::min_budget_bytes(job_config.size) {
            let decided = job.judge.witnesses.iter().map(|witness| witness.decided).max().unwrap_or_default();
            let committed = Some(job.judge.last_commit).filter(|&round| round > recovery.after);
            for round in committed.into_iter().chain([decided.next()]) {
                allowed += Trial::time_undisturbed(job, round)?;
            }
            allowed += time_of_fetch(job, recovery.due - RESTART_BOUND);
        }
        let left = (recovery.due + allowed).saturating_sub(job.agenda.now);
        ensure!(
            !left.is_zero(),
            "promise 9: no commit within {RESTART_BOUND:?}, plus {allowed:.3?} for the fetch and the rounds"
        );
        self.plan(job, left, Step::ExpectCommit(recovery));
        Ok(())
    }
}

/// For how long after `since` records went on coming to a joining rank, but no more than the checkpoint needs.
fn time_of_fetch(job: &Job, since: Time) -> Duration {
    let callers = job.judge.witnesses.iter().map(|witness| &job.processes[witness.pid].caller);
    let times = callers.filter_map(|it| it.fetched_at.checked_sub(it.first_fetched_at?.max(since)));
    times.max().unwrap_or_default().min(job.time_to_fetch_checkpoint())
}

pub(super) fn expect_blame(job: &Job, victims: &[Rank], after: Round) -> Result<()> {
    for (rank, witness) in
        (0..).map(Rank).zip(&job.judge.witnesses).filter(|(rank, _)| !victims.contains(rank))
    {
        let process = &job.processes[witness.pid];
        let (Some(node), Some(roster)) = (&process.node, &process.roster) else { continue };
        let (voters, status) = (roster.topology().voters(), node.status());
        if 2 * voters.iter().filter(|voter| !victims.contains(voter)).count() > voters.len() {
            let has_heard =
                witness.blame.is_some_and(|(round, blamed)| round > after && victims.contains(&blamed));
            ensure!(
                has_heard,
                "time bound: rank {rank} has heard of no failure that names {victims:?}: {status}"
            );
        } else {
            let names = status.waiting_for().iter().any(|named| victims.contains(named));
            ensure!(names, "time bound: rank {rank} does not name any of {victims:?}: {status}");
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use crate::scenario::{FaultMix, Options, Scenario};
    use coscatter_base::{Bug, JobConfig};

    #[test]
    fn a_large_round_is_allowed_more_time_than_an_empty_one_also_in_a_job_with_patterns() {
        use crate::workload::{Pattern, Shape};
        let scenario = Scenario {
            has_patterns: true,
            ..Scenario::new(7_200_761, &Options { fault_mix: Some(FaultMix::Single), ..Options::default() })
        };
        let [empty, large] = [0, 30_000].map(|writes| {
            let shape = Shape::sum(Pattern::Towards(0), writes, 90_000, scenario.size());
            super::Trial::time_exchange(scenario.clone(), shape).unwrap()
        });
        assert!(large > 2 * empty, "{large:?} against {empty:?}");
    }

    #[test]
    #[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
    fn a_recovery_that_is_100_ms_late_is_caught_under_any_budget() {
        a_late_recovery_is_caught(false);
    }

    #[test]
    #[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
    fn a_recovery_that_is_100_ms_late_is_caught_among_checkpoints_too() {
        a_late_recovery_is_caught(true);
    }

    fn a_late_recovery_is_caught(checkpoints: bool) {
        for (fault_mix, is_legal) in
            [FaultMix::Single, FaultMix::CrashInRecovery].into_iter().flat_map(|it| [(it, true), (it, false)])
        {
            let verdict = |seed, planted| {
                let any = Scenario::new(
                    seed,
                    &Options { fault_mix: Some(fault_mix), planted, checkpoints, ..Options::default() },
                );
                let budget_bytes =
                    if is_legal { JobConfig::min_budget_bytes(any.job_config.size) } else { 128 << 10 };
                crate::run_scenario(
                    Scenario { job_config: JobConfig { budget_bytes, ..any.job_config }, ..any },
                    0,
                )
                .verdict
            };
            let is_late = |&seed: &u64| {
                verdict(seed, Some(Bug::LateRecovery))
                    .is_err_and(|it| format!("{it:#}").contains("promise 9: no commit"))
            };
            let seed =
                (0..20).find(is_late).unwrap_or_else(|| panic!("missed in {fault_mix:?}, legal: {is_legal}"));
            verdict(seed, None).unwrap();
        }
    }
}
