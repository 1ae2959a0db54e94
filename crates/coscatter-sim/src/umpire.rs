//! Ends a run: once the faults are over, the job must commit, read back all that it keeps, and close.

use crate::agenda::{Due, Pid, ms};
use crate::disk::Fate;
use crate::job::{Exit, Job, restart, restore};
use crate::scenario::{FaultMix, Habits};
use anyhow::{Result, bail, ensure};
use coscatter_base::{Rank, Stop, Time};
use std::collections::BTreeSet;
use std::time::Duration;

const LOOK_GAP: Duration = ms(100);

/// How a run that broke no promise ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    /// The job closed.
    Closed,
    /// More disks were lost than the log tolerates, and the ranks said so.
    LogLost,
    /// More disks were old or lost than anything is promised for.
    BeyondPromises,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    Faults,
    /// Until the judge has counted this many recoveries.
    Recovering(u64),
    Reading,
    Closing,
}

pub struct Umpire {
    phase: Phase,
    since: Time,
    /// For how long records have been arriving at some joining rank since the faults ended. Promise 9 allows that time.
    fetching: Duration,
}

impl Umpire {
    pub fn new(job: &mut Job) -> Umpire {
        job.agenda.after(ms(1001), Due::Umpire);
        Umpire { phase: Phase::Faults, since: Time::ZERO, fetching: Duration::ZERO }
    }

    pub fn attend(&mut self, job: &mut Job, faults_are_over: bool) -> Result<Option<Ending>> {
        job.agenda.after(LOOK_GAP, Due::Umpire);
        let newest: Vec<Pid> = job.judge.witnesses.iter().map(|witness| witness.pid).collect();
        if job.scenario.fault_mix == FaultMix::Hostile {
            return Ok(
                (faults_are_over && job.agenda.now > 4 * job.habits.think).then_some(Ending::BeyondPromises)
            );
        }
        // The rivals get time to meet, for the one check that is left.
        if job.judge.is_void() {
            self.since = if faults_are_over { self.since } else { job.agenda.now };
            return Ok((job.agenda.now > self.since + ms(10_000)).then_some(Ending::BeyondPromises));
        }
        for &pid in &newest {
            if let Some(ending) = look_after(job, pid)? {
                return Ok(Some(ending));
            }
        }
        // A rank that was restarted just now must join and commit before it is read from.
        let has_restarted = job.judge.witnesses.iter().zip(&newest).any(|(witness, &pid)| witness.pid != pid);
        if let (true, Phase::Recovering(enough)) = (has_restarted, &mut self.phase) {
            *enough = (job.judge.recoveries + 1).max(*enough);
        }
        let callers = || newest.iter().map(|&pid| &job.processes[pid].caller);
        let next = match self.phase {
            Phase::Faults if !faults_are_over => return Ok(None),
            Phase::Faults => {
                (job.net.fickle, job.to_damage) = (false, 0);
                job.habits =
                    Habits { think: ms(200), depth: 1, close_at: job.habits.close_at, ..Habits::default() };
                // No new checkpoint may stand in for the repair of the last.
                job.judge.checkpoints.until = job.processes.iter().map(|it| it.caller.next).max();
                Phase::Recovering(job.judge.recoveries + 2)
            }
            _ if job.judge.is_closed && is_over(job, &newest) => return Ok(Some(Ending::Closed)),
            _ if job.judge.is_closed || job.habits.close_at.is_some() => self.phase,
            // Reads need not succeed while TCP is still backing off from a healed cut.
            Phase::Recovering(_) if job.agenda.now <= job.net.settled_at => self.phase,
            // Promise 11 is that older incarnations stop.
            Phase::Recovering(enough) if job.judge.recoveries >= enough && job.superseded().is_empty() => {
                audit(job, &newest)?;
                job.judge.checkpoints.is_audited = true;
                Phase::Reading
            }
            Phase::Reading if !callers().any(|caller| caller.has_errands()) => {
                job.habits.close_at = callers().map(|caller| caller.next.0).max();
                Phase::Closing
            }
            phase => phase,
        };
        if next != std::mem::replace(&mut self.phase, next) {
            job.say(1, || format!("umpire: {next:?}"));
            self.since = job.agenda.now;
        }
        let is_fetching =
            newest.iter().any(|&pid| job.agenda.now < job.processes[pid].caller.fetched_at + LOOK_GAP);
        if is_fetching && self.fetching + LOOK_GAP <= job.time_to_fetch_checkpoint() {
            (self.fetching, self.since) = (self.fetching + LOOK_GAP, self.since + LOOK_GAP);
        }
        if job.agenda.now
            > self.since + 8 * job.scenario.timeout + ms(30_000) + 3 * job.scenario.slowest_round()
        {
            job.say(1, || format!("copies of the checkpoint: {:?}", job.checkpoint_copies()));
            bail!("stuck {:?}, with older incarnations {:?}:{}", self.phase, job.superseded(), statuses(job));
        }
        Ok(None)
    }
}

/// Does what a launcher would for a process that has stopped, if it had cause to.
fn look_after(job: &mut Job, pid: Pid) -> Result<Option<Ending>> {
    let process = &job.processes[pid];
    let Some((Exit::Stopped(stop), _)) = process.exit.as_ref().filter(|_| process.node.is_none()) else {
        return Ok(None);
    };
    // Wall clocks are asked only once one of the two has joined, or the older is saved as a member and may yet begin.
    let joined = job.judge.enrolled[job.net.ends[pid].rank.index()];
    let has_member =
        |older: Pid| joined.is_some_and(|it| it == older || it == pid) || job.is_saved_as_member(older);
    let is_twin = |&older: &Pid| job.are_twins(older, pid) && has_member(older);
    let twin = (0..pid).find(is_twin);
    match stop {
        Stop::LogLost { .. } if job.judge.losses.exceed_the_log() => Ok(Some(Ending::LogLost)),
        // A job begins only once.
        Stop::NothingToResume if job.judge.losses.include_all() => Ok(Some(Ending::LogLost)),
        // The operator declares those disks lost, as the error says to.
        Stop::StoresMissing { stores, .. } if process.had_cause => {
            job.declared = Some(stores.clone());
            restart(job, pid, Fate::Intact, false);
            Ok(None)
        }
        // One side must be on old disks, with half of the voters, and then gets empty ones, as the error says to.
        Stop::Disputed { logged, lacking, .. }
            if job.judge.losses.include_half_of_the_voters()
                && logged.iter().chain(lacking).any(|&it| job.judge.losses.is_old(it)) =>
        {
            let rank = job.net.ends[pid].rank;
            let is_emptied =
                job.judge.losses.is_old(rank) && logged.iter().chain(lacking).any(|&it| it == rank);
            restart(job, pid, if is_emptied { Fate::Empty } else { Fate::Intact }, true);
            Ok(None)
        }
        // As the error says to. Nobody else may have cause to restart.
        Stop::Forked { ranks, .. } if process.had_cause => {
            let fate = if ranks.contains(&job.net.ends[pid].rank) { Fate::Empty } else { Fate::Intact };
            restart(job, pid, fate, true);
            Ok(None)
        }
        // Copies excuse no loss. A store from before a restore may come back as an old disk.
        Stop::Copied { .. } if !job.judge.losses.leave_the_log_unfenced() => {
            bail!("{} stopped with enough voters on their own stores: {stop}", job.name(pid))
        }
        Stop::Copied { .. } | Stop::Mixed { .. } if job.scenario.moves.is_some() => {
            if job.newest(job.net.ends[pid].rank) == pid {
                restore(job);
            }
            Ok(None)
        }
        Stop::MayHaveClosed { .. } if process.had_cause => Ok(Some(Ending::Closed)),
        Stop::Superseded { .. } if twin.is_some() => {
            twin.into_iter().for_each(|twin| job.kill(twin));
            restart(job, pid, Fate::Intact, true);
            Ok(None)
        }
        _ => bail!("{} stopped without cause: {stop}", job.name(pid)),
    }
}

/// Whether all have left that can. A rank that was away may find that the others have gone without it.
fn is_over(job: &Job, newest: &[Pid]) -> bool {
    let any_left = job.processes.iter().any(|process| matches!(process.exit, Some((Exit::Closed, _))));
    let is_disturbed = job.scenario.fault_mix >= FaultMix::Storm && job.scenario.habits.close_at.is_some();
    let may_be_left = any_left && is_disturbed;
    newest.iter().map(|&pid| (pid, &job.processes[pid])).all(|(pid, process)| {
        let is_beaten = job.judge.beaten.contains(&pid);
        let is_stranded = process.caller.is_abandoned || !process.caller.has_joined || is_beaten;
        process.exit.is_some() || (may_be_left && is_stranded)
    })
}

/// Counts the blocks on the disks, and has every rank read every kept round.
fn audit(job: &mut Job, newest: &[Pid]) -> Result<()> {
    let (size, keep) = (newest.len(), job.scenario.job_config.keep as usize);
    let latest =
        newest.iter().map(|&pid| &job.processes[pid].caller.commit_state).max_by_key(|it| it.decided());
    // The oldest may be expiring.
    let kept: Vec<_> =
        latest.map_or(&[][..], |commit_state| commit_state.kept()).iter().skip(1).copied().collect();
    for (id, copies) in job.checkpoint_copies() {
        let is_whole = copies >= size.min(2) || job.judge.losses.may_have_lost(id);
        ensure!(is_whole, "promise 9: after the recovery, the checkpoint's {id:?} lacks a copy");
    }
    for (rank, &pid) in (0..).map(Rank).zip(newest) {
        // Those of the last but one may be on their way out.
        let checkpoints = job.judge.checkpoints.taken.iter().rev().take(2).map(|taken| &taken.record);
        let pinned =
            Vec::from_iter(checkpoints.flat_map(|it| it.pinned.iter().map(|it| it.round).chain([it.round])));
        let rounds: BTreeSet<_> =
            job.processes[pid].disk.blocks().map(|id| id.round).filter(|it| !pinned.contains(it)).collect();
        ensure!(rounds.len() <= keep + 2, "rank {rank} has blocks of rounds {rounds:?} on its disk");
        for id in kept.iter().map(|record| record.block(rank)).filter(|_| job.scenario.is_stored()) {
            let is_whole = job.copies(id) >= size.min(2) || job.judge.losses.may_have_lost(id);
            ensure!(is_whole, "promise 9: after the recovery, {id:?} lacks a copy");
        }
        let caller = &mut job.processes[pid].caller;
        for record in caller.commit_state.clone().readable() {
            caller.read(&mut job.agenda.rng, &mut job.judge, *record, true);
        }
        caller.restore(&mut job.agenda.rng, &job.judge, true);
        job.submit(pid);
    }
    Ok(())
}

fn statuses(job: &Job) -> String {
    let living =
        job.processes.iter().enumerate().filter_map(|(pid, it)| Some((pid, it.node.as_ref()?.status())));
    let line = |(pid, status): (Pid, coscatter_core::node::Status)| {
        let next = job.processes[pid].caller.next;
        format!(
            "\n    {} decided {}, next call {next}, leader {:?}: {status}",
            job.name(pid),
            status.decided,
            status.leader
        )
    };
    living.take(12).map(line).collect()
}
