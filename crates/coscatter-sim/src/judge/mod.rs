//! Holds what callers submit and get back against the promises of docs/guarantees.md, by their numbers.

mod block;
mod checkpoints;
pub mod forks;
mod gathers;
mod losses;
mod outcasts;
mod reads;

pub use reads::Question;

use crate::agenda::Pid;
use crate::checkpoints::Terms;
use crate::reference::{self, Batch};
use crate::scenario::{FaultMix, Scenario};
use crate::workload::Shape;
use anyhow::{Context, Result, bail, ensure};
use checkpoints::Checkpoints;
use coscatter_base::{
    CommitState, Fault, JobConfig, Outcome, Rank, Record, Roster, Round, Spec, Stats, Topology,
};
use coscatter_data::combine::Block;
use losses::Losses;
use outcasts::Outcasts;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

/// What easy jobs never do. Counting it shows that the seeds get there.
pub const RARE_PATHS: [&str; 12] = [
    "several sweeps",
    "thousands of buckets",
    "several passes",
    "narrowed passes",
    "streaming",
    "sorting",
    "relays",
    "rerouting",
    "credit stalls",
    "moved ranges",
    "resends",
    "detours",
];

/// What one rank called for in one round.
pub enum Submission {
    Scatter(Spec, Arc<Batch>),
    /// The batch has the cells that are asked for, and the bits of the block.
    Gather(Spec, Arc<Batch>),
    Checkpoint(Terms, Arc<[u8]>),
    /// A step or a lone halo, with a digest of its calls. Their values are checked by its caller.
    Step(u64),
    /// One that makes some of its calls, and then has bad input.
    RefusedStep,
    BadInput,
    Close,
}

/// What the newest incarnation of a rank has heard.
#[derive(Clone, Default)]
pub struct Witness {
    pub pid: Pid,
    pub is_alive: bool,
    pub decided: Round,
    pub committed: Round,
    /// The last round that failed for an unreachable rank, and that rank.
    pub blame: Option<(Round, Rank)>,
}

pub struct Judge {
    scenario: Rc<Scenario>,
    pub witnesses: Vec<Witness>,
    pub losses: Losses,
    pub outcasts: Outcasts,
    pub checkpoints: Checkpoints,
    shapes: BTreeMap<Round, Rc<Shape>>,
    calls: BTreeMap<Round, BTreeMap<Rank, (Pid, Submission)>>,
    /// The number of writes in each rank's last call of each round.
    counts: BTreeMap<Round, BTreeMap<Rank, usize>>,
    gave_up: BTreeSet<(Round, Rank)>,
    outcomes: BTreeMap<Round, Outcome>,
    /// The processes that have heard each of those, and those whose writes are in each commit.
    hearers: BTreeMap<Round, BTreeSet<Pid>>,
    writers: BTreeMap<Round, Vec<Pid>>,
    /// Each commit's values, and each rank's first index.
    results: Vec<(Record, reference::Expected, Vec<u64>)>,
    /// What each process must find in the output of a gather that has committed.
    owed: BTreeMap<(Round, Pid), Vec<u64>>,
    /// The round of the last commit, or 0.
    pub last_commit: Round,
    /// By rank: the newest process that has been in an epoch.
    pub enrolled: Vec<Option<Pid>>,
    /// The processes that were on the roster of an epoch before any successor had started.
    pub joined_as_newest: BTreeSet<Pid>,
    /// The processes that an older twin has replaced.
    pub beaten: BTreeSet<Pid>,
    /// An older incarnation runs, and nothing can show which history or process is the job's.
    is_split: bool,
    /// At some time so much was lost that disks may be of two histories, or a disk came from another run.
    pub may_have_forked: bool,
    /// The rounds that failed for a restart while most voters' disks were lost or had been failing.
    restarts_without_disks: BTreeSet<Round>,
    /// At some time, more voters' disks were lost than the log tolerates.
    has_outlived_log: bool,
    /// Ranks whose disks have ever been full or failing, and whether any rank has ever restarted.
    pub bad_disks: BTreeSet<Rank>,
    any_restart: bool,
    /// The rounds that have been held for the move of a slow host, each with that host's ranks.
    pub rehearsals: BTreeMap<Round, Vec<Rank>>,
    /// Ranks that no failure may name as unreachable: those on the side of a partition that has most voters.
    pub blameless: BTreeSet<Rank>,
    /// How many commits and failures have been seen, and how many of the commits were after all restarts.
    pub commits: u64,
    pub failures: u64,
    pub recoveries: u64,
    /// How many of the commits were gathers, steps or unstored scatters.
    pub gathers: u64,
    /// The values that all ranks have submitted to those commits.
    pub committed_values: u64,
    pub is_closed: bool,
    /// Who had called `close` in each round that has been settled. One of them may not have heard how.
    closers: BTreeMap<Round, Vec<Rank>>,
    /// Which of [`RARE_PATHS`] a committed round has taken.
    pub took: [bool; RARE_PATHS.len()],
    /// The messages of surveys and plans that ranks have sent and received.
    pub plan_messages: u64,
    /// The rounds that were open when a launch ended, each with that launch's number of ranks.
    pub left_open: BTreeMap<Round, u32>,
}

impl Judge {
    pub fn new(scenario: Rc<Scenario>) -> Judge {
        Judge {
            witnesses: vec![Witness::default(); scenario.size()],
            enrolled: vec![None; scenario.size()],
            losses: Losses::new(!scenario.is_stored()),
            outcasts: Outcasts::default(),
            checkpoints: Checkpoints::default(),
            scenario,
            shapes: BTreeMap::new(),
            calls: BTreeMap::new(),
            counts: BTreeMap::new(),
            gave_up: BTreeSet::new(),
            outcomes: BTreeMap::new(),
            hearers: BTreeMap::new(),
            writers: BTreeMap::new(),
            results: Vec::new(),
            owed: BTreeMap::new(),
            last_commit: Round(0),
            gathers: 0,
            joined_as_newest: BTreeSet::new(),
            beaten: BTreeSet::new(),
            is_split: false,
            may_have_forked: false,
            restarts_without_disks: BTreeSet::new(),
            has_outlived_log: false,
            bad_disks: BTreeSet::new(),
            any_restart: false,
            rehearsals: BTreeMap::new(),
            blameless: BTreeSet::new(),
            commits: 0,
            failures: 0,
            recoveries: 0,
            committed_values: 0,
            is_closed: false,
            closers: BTreeMap::new(),
            took: Default::default(),
            plan_messages: 0,
            left_open: BTreeMap::new(),
        }
    }

    /// All processes have ended, and the job starts again on the ranks of `scenario`.
    #[cfg(test)]
    pub fn relaunch(&mut self, scenario: Rc<Scenario>) {
        for &round in self.calls.keys() {
            self.left_open.entry(round).or_insert(self.scenario.job_config.size);
        }
        (self.witnesses, self.enrolled) =
            (vec![Witness::default(); scenario.size()], vec![None; scenario.size()]);
        (self.losses, self.outcasts, self.joined_as_newest) = Default::default();
        (self.scenario, self.any_restart) = (scenario, true);
    }

    fn ranks_in(&self, round: Round) -> u32 {
        self.left_open.get(&round).copied().unwrap_or(self.scenario.job_config.size)
    }

    pub fn shape(&mut self, round: Round) -> Rc<Shape> {
        self.shapes.entry(round).or_insert_with(|| Shape::of(&self.scenario, round).into()).clone()
    }

    /// The shape of another round that is as large as this one, as far as it has been called.
    pub fn shape_as_called(&mut self, round: Round) -> Shape {
        self.shape(round).with_counts(self.counts.get(&round).cloned().unwrap_or_default())
    }

    /// Gives a round that nobody has called yet another shape than the scenario's.
    pub fn prescribe(&mut self, round: Round, shape: Shape) {
        self.shapes.insert(round, shape.into());
    }

    pub fn started(&mut self, rank: Rank, pid: Pid) {
        self.any_restart |= pid >= self.scenario.size();
        self.witnesses[rank.index()] = Witness { pid, is_alive: true, ..Witness::default() };
    }

    pub fn died(&mut self, rank: Rank, pid: Pid) {
        if self.witnesses[rank.index()].pid == pid {
            self.witnesses[rank.index()] = Witness { pid, ..Witness::default() };
        }
    }

    /// A process is in the roster of an epoch. True if a successor has been.
    pub fn enrol(&mut self, rank: Rank, pid: Pid) -> bool {
        let newest = self.enrolled[rank.index()].map_or(pid, |known| known.max(pid));
        self.enrolled[rank.index()] = Some(newest);
        if pid < newest {
            self.lose_disk(rank, true, true);
        }
        pid < newest
    }

    pub fn lose_disk(&mut self, rank: Rank, is_old: bool, older_ones_run: bool) {
        self.losses.lose(rank, is_old);
        self.note_losses(older_ones_run);
    }

    /// Whether there is no one history any more, so that only [`forks`] can still be judged.
    pub fn is_void(&self) -> bool {
        self.is_split
    }

    /// Whether answers must be right. Peers that have the key can make them wrong.
    pub fn checks_answers(&self) -> bool {
        self.scenario.fault_mix != FaultMix::Hostile && !self.is_split
    }

    pub fn called(&mut self, pid: Pid, rank: Rank, round: Round, call: Submission) {
        if let Submission::Scatter(_, batch) | Submission::Gather(_, batch) = &call {
            self.counts.entry(round).or_default().insert(rank, batch.cells.len());
        } else if let Submission::Checkpoint(_, items) = &call {
            self.checkpoints.sizes.entry(round).or_default().insert(rank, items.len());
        }
        let calls = self.calls.entry(round).or_default();
        let standing = |pid: Pid| (!self.beaten.contains(&pid), pid);
        if calls.get(&rank).is_none_or(|(other, _)| standing(*other) <= standing(pid)) {
            calls.insert(rank, (pid, call));
        }
    }

    /// The caller has heard that `round` failed, so its calls behind that one are no calls.
    pub fn cancelled(&mut self, pid: Pid, rank: Rank, round: Round) {
        for (_, calls) in self.calls.range_mut(round.next()..) {
            calls.retain(|caller, (by, _)| (*caller, *by) != (rank, pid));
        }
    }

    pub fn gave_up(&mut self, rank: Rank, round: Round) {
        self.gave_up.insert((round, rank));
    }

    /// A process has heard `commit_state` after `earlier`. Gives the commits of which it is the first to hear.
    pub fn heard(
        &mut self,
        (pid, rank): (Pid, Rank),
        [earlier, commit_state]: [&CommitState; 2],
        roster: &Roster,
    ) -> Result<Vec<Record>> {
        let mut news = Vec::new();
        if !self.checks_answers() {
            return Ok(news);
        }
        ensure!(
            commit_state.decided() >= earlier.decided(),
            "promise 4: rank {rank} went back to an earlier round"
        );
        let is_gather = matches!(commit_state.outcome(earlier.decided().next()), Some(Outcome::Gathered(_)));
        let expires = is_gather
            && commit_state.decided() == earlier.decided().next()
            && commit_state.kept() != earlier.kept();
        ensure!(!expires, "promise 23: a gather has changed what rank {rank} keeps");
        // The last rounds are looked at again, in case a new epoch has changed them.
        let first = commit_state
            .kept()
            .first()
            .map_or(1, |kept| kept.round.0)
            .max(earlier.decided().0.saturating_sub(2));
        let is_left_over = self.has_outlived_log && self.witnesses[rank.index()].pid != pid;
        let is_outcast = is_left_over && self.outcasts.include(rank, roster);
        for round in (first..=commit_state.decided().0).map(Round) {
            let Some(outcome) = commit_state.outcome(round) else { continue };
            self.is_split |= self.is_revived(round, &outcome);
            if self.is_split || self.is_late_veto((pid, rank), round, commit_state) {
                continue;
            }
            // Such a failure needs a cause, and binds the writes of those who hear it, but not the job's numbers.
            if let (true, Outcome::Failed(fault)) =
                (is_outcast && !self.outcomes.contains_key(&round), &outcome)
            {
                let has_cause =
                    self.has_cause(round, fault, self.calls.get(&round).unwrap_or(&BTreeMap::new()));
                let is_first = self.outcasts.hear_failure(round, pid);
                ensure!(has_cause || !is_first, "round {round}: {outcome:?}: it failed without cause");
                continue;
            }
            ensure!(
                matches!(outcome, Outcome::Failed(_)) || !self.outcasts.has_heard_fail(round, pid),
                "promise 4: rank {rank} hears {outcome:?} of round {round}, and has heard it fail"
            );
            if self.is_news((pid, rank), round, &outcome)? {
                self.justify(round, &outcome, roster.topology())
                    .with_context(|| format!("round {round}: {outcome:?}"))?;
                news.extend(commit_state.kept().iter().filter(|record| record.round == round));
                self.outcomes.insert(round, outcome.clone());
                self.hearers.remove(&round);
            }
            if self.outcomes.get(&round) == Some(&outcome) {
                self.hearers.entry(round).or_default().insert(pid);
            }
            match (outcome, &mut self.witnesses[rank.index()]) {
                (_, witness) if witness.pid != pid => {}
                (Outcome::Committed(_) | Outcome::Gathered(_), witness) => witness.committed = round,
                (Outcome::Failed(Fault::Unreachable { rank }), witness) => {
                    witness.blame = Some((round, rank))
                }
                _ => {}
            }
        }
        if self.witnesses[rank.index()].pid == pid {
            self.witnesses[rank.index()].decided = commit_state.decided();
        }
        if !self.is_split {
            self.check_last_checkpoint(rank, commit_state)?;
        }
        Ok(news)
    }

    /// Whether nobody has heard this outcome before. It is an error if somebody has heard another.
    fn is_news(&mut self, (pid, rank): (Pid, Rank), round: Round, outcome: &Outcome) -> Result<bool> {
        let Some(known) = self.outcomes.get(&round) else { return Ok(true) };
        let is_forgotten = |outcome: &Outcome| *outcome == Outcome::Failed(Fault::Forgotten);
        let [was_commit, is_commit] =
            [known, outcome].map(|outcome| matches!(outcome, Outcome::Committed(_) | Outcome::Gathered(_)));
        if known == outcome || (!was_commit && !is_commit && (is_forgotten(known) || is_forgotten(outcome))) {
            return Ok(false);
        }
        let is_told =
            matches!(outcome, Outcome::Failed(Fault::HistoryLost { .. })) || self.losses.are_total();
        // With the log gone, a witness can vouch that a round did not commit, but not for the reason.
        let may_differ = !was_commit && !is_commit && self.losses.exceed_the_log();
        let is_remembered = self.witnesses.iter().any(|witness| witness.decided >= round);
        // Voters that could not save a failure leave it to the disks of the others, and those may be lost.
        let may_be_unsaved =
            matches!(known, Outcome::Failed(fault) if is_no_vote(fault)) && self.losses.may_lack_a_failure();
        let may_recur = !is_remembered
            && (may_differ
                || (may_be_unsaved && self.losses.include_a_voter())
                || (is_told && self.losses.may_forget())
                || self.losses.may_roll_back());
        // A majority of replaced voters that still run can fail rounds among themselves, but none that
        // committed with their writes.
        let is_left_over = self.has_outlived_log && self.witnesses[rank.index()].pid != pid && !is_commit;
        if is_left_over && !(was_commit && self.writers[&round].contains(&pid)) {
            return Ok(false);
        }
        // The ranks of the running job must agree even then, so from now on this fault is the one.
        let has_heard = |witness: &Witness| witness.is_alive && self.hearers[&round].contains(&witness.pid);
        // The last failure may be on no disk yet. It keeps its number, but not its reason.
        let is_last = self.outcomes.last_key_value().is_some_and(|(last, _)| *last == round);
        let was_unsaved = may_be_unsaved && is_last && matches!(outcome, Outcome::Failed(_));
        if ((may_differ && is_remembered) || was_unsaved) && !self.witnesses.iter().any(has_heard) {
            self.restarts_without_disks.extend(was_unsaved.then_some(round));
            self.outcomes.insert(round, outcome.clone());
            self.hearers.remove(&round);
            return Ok(false);
        }
        ensure!(may_recur, "promise 4: round {round} was {known:?}, but rank {rank} hears {outcome:?}");
        self.outcomes.split_off(&round);
        Ok(true)
    }

    /// Checks that there was cause for an outcome.
    fn justify(&mut self, round: Round, outcome: &Outcome, topology: &Topology) -> Result<()> {
        self.closers.extend(Some((round, self.closers_of(round))).filter(|(_, ranks)| !ranks.is_empty()));
        let calls = self.calls.remove(&round).unwrap_or_default();
        let ranks = self.ranks_in(round);
        let all = |wanted: &dyn Fn(&Submission) -> bool| {
            let lacking =
                (0..ranks).map(Rank).find(|rank| calls.get(rank).is_none_or(|(_, call)| !wanted(call)));
            lacking.map_or(Ok(()), |rank| bail!("promise 5: rank {rank} made no such call"))
        };
        let is_disowned = calls.values().any(|(pid, _)| self.outcasts.has_heard_fail(round, *pid));
        let is_failure = matches!(outcome, Outcome::Failed(_));
        ensure!(is_failure || !is_disowned, "promise 4: it has the call of a process that heard it fail");
        match outcome {
            Outcome::Committed(record) => {
                all(&|call| matches!(call, Submission::Scatter(spec, _) if *spec == record.spec))?;
                self.expect_scatter(record, &calls);
            }
            &Outcome::Gathered(epoch) if all(&|call| matches!(call, Submission::Checkpoint(..))).is_ok() => {
                self.expect_checkpoint((round, epoch), &calls)?
            }
            &Outcome::Gathered(epoch)
                if let Some(&(_, Submission::Scatter(spec, _))) = calls.get(&Rank(0)) =>
            {
                all(&|call| matches!(call, Submission::Scatter(its, _) if *its == spec && spec.is_unstored))?;
                self.expect_scatter(
                    &Record { round, epoch, spec, ranks: self.scenario.job_config.size },
                    &calls,
                );
                self.gathers += 1;
            }
            Outcome::Gathered(_) if let Some(&(_, Submission::Step(digest))) = calls.get(&Rank(0)) => {
                all(&|call| matches!(call, Submission::Step(its) if *its == digest))?;
                self.gathers += 1;
            }
            Outcome::Gathered(_) => self.expect_gather(round, &calls)?,
            Outcome::Checkpointed(_) => bail!("a proposal was given as an outcome"),
            Outcome::Closed => {
                self.is_closed = true;
                return all(&|call| matches!(call, Submission::Close));
            }
            Outcome::Failed(fault) => {
                self.failures += 1;
                if fault.is_restart() && self.losses.may_lack_a_failure() {
                    self.restarts_without_disks.insert(round);
                }
                ensure!(self.has_cause(round, fault, &calls), "it failed without cause");
                return Ok(());
            }
        }
        self.last_commit = round;
        self.writers.insert(round, calls.values().map(|(pid, _)| *pid).collect());
        self.commits += 1;
        if calls.values().zip(&self.witnesses).all(|((pid, _), newest)| newest.is_alive && newest.pid == *pid)
        {
            self.recoveries += 1;
            self.losses.recovered(round, topology);
        }
        Ok(())
    }

    fn expect_scatter(&mut self, record: &Record, calls: &BTreeMap<Rank, (Pid, Submission)>) {
        let batches = calls.values().filter_map(|(_, call)| match call {
            Submission::Scatter(_, batch) => Some(&**batch),
            _ => None,
        });
        let first_indices = batches.clone().map(|batch| batch.first_index).collect();
        self.committed_values += batches.clone().map(|batch| batch.bits.len() as u64).sum::<u64>();
        self.results.push((
            *record,
            reference::combine(&record.spec, &Vec::from_iter(batches)),
            first_indices,
        ));
    }

    fn has_cause(&self, round: Round, fault: &Fault, calls: &BTreeMap<Rank, (Pid, Submission)>) -> bool {
        let intent = |rank: &Rank| match calls.get(rank) {
            Some((_, Submission::Scatter(spec, _))) => Some((spec, false)),
            Some((_, Submission::Gather(spec, _))) => Some((spec, true)),
            _ => None,
        };
        let terms = |rank: &Rank| match calls.get(rank) {
            Some((_, Submission::Checkpoint(terms, _))) => Some(terms),
            _ => None,
        };
        let step = |rank: &Rank| match calls.get(rank) {
            Some((_, Submission::Step(digest))) => Some(Some(digest)),
            Some((_, Submission::RefusedStep)) => Some(None),
            _ => None,
        };
        match fault {
            Fault::BadInput { rank, .. } if let Some(terms) = terms(rank) => {
                self.may_lack_rounds(*rank, terms)
            }
            Fault::BadInput { rank, .. } => {
                matches!(calls.get(rank), Some((_, Submission::BadInput | Submission::RefusedStep)))
            }
            Fault::Mismatch { rank, other, .. } => {
                intent(rank) != intent(other) || terms(rank) != terms(other) || step(rank) != step(other)
            }
            Fault::GaveUp { rank } => self.gave_up.contains(&(round, *rank)),
            Fault::Unreachable { rank } => {
                self.scenario.fault_mix != FaultMix::Mild && !self.blameless.contains(rank)
            }
            Fault::Restarted { ranks } if self.rehearsals.get(&round) == Some(ranks) => true,
            Fault::Restarted { .. } | Fault::Forgotten => self.any_restart,
            Fault::HistoryLost { .. } => !self.scenario.is_stored() && self.losses.exceed_the_log(),
            Fault::Disk { rank, .. } => self.bad_disks.contains(rank),
            Fault::OutOfMemory { .. } if self.scenario.read_once && !self.scenario.is_stored() => {
                let batches = calls.values().filter_map(|(_, call)| match call {
                    Submission::Scatter(_, batch) => Some(&**batch),
                    _ => None,
                });
                Shape::of(&self.scenario, round).has_sums_beyond_the_bound(batches)
            }
            _ => false,
        }
    }

    /// The cells that each rank has written or asked for in an undecided round.
    pub fn written(&self, round: Round) -> impl Iterator<Item = (Rank, &[u64])> {
        self.calls.get(&round).into_iter().flatten().filter_map(|(rank, (_, call))| match call {
            Submission::Scatter(_, batch) | Submission::Gather(_, batch) => Some((*rank, &batch.cells[..])),
            _ => None,
        })
    }

    fn result(&self, record: &Record) -> Result<&(Record, reference::Expected, Vec<u64>)> {
        let result = self.results.iter().rfind(|(known, ..)| known == record);
        result.with_context(|| format!("promise 4: {record:?} is in no ledger"))
    }

    /// Checks a rank's own part of a result.
    pub fn block(&mut self, rank: Rank, record: &Record, block: Option<&Block>) -> Result<()> {
        let round = record.round;
        let Some(block) = block else {
            let excused = self.losses.may_have_lost(record.block(rank));
            ensure!(excused, "promise 13: rank {rank} has lost its block of round {round}");
            return Ok(());
        };
        let (cells, width) =
            (self.shape(round).layout.block(rank.index()), u64::from(record.spec.components));
        let (_, expected, first_indices) = self.result(record)?;
        ensure!(
            block.first_index == Some(first_indices[rank.index()]),
            "promise 3: rank {rank} counts round {round} anew"
        );
        let checked = block::check(block, record, cells.start * width..cells.end * width, expected);
        checked.map_err(|error| anyhow::anyhow!("promise 1: round {round}, rank {rank}: {error}"))
    }

    /// Checks what a rank says that it did for a commit.
    pub fn stats(&mut self, stats: &Stats) -> Result<()> {
        let counts = [
            stats.sweeps / 2,
            stats.sweeps * self.scenario.size() as u64 / 2500,
            stats.passes / 2,
            stats.narrowings,
            stats.entries_streamed,
            stats.entries_sorted,
            stats.entries_relayed,
            stats.entries_rerouted,
            stats.credit_stalls,
            stats.hot_ranges.len() as u64,
            stats.resends,
            stats.detours,
        ];
        self.plan_messages += stats.plan_messages;
        self.took.iter_mut().zip(counts).for_each(|(took, count)| *took |= count > 0);
        let budget_bytes = self
            .scenario
            .job_config
            .budget_bytes
            .max(JobConfig::min_budget_bytes(self.scenario.job_config.size));
        let allowed = budget_bytes + 2 * self.scenario.largest_block_bytes();
        ensure!(
            stats.peak_buffer_bytes <= allowed,
            "promise 15: {} bytes in buffers",
            stats.peak_buffer_bytes
        );
        Ok(())
    }
}

/// The faults that coscatter's reference/stores.md lets a failing disk acknowledge.
fn is_no_vote(fault: &Fault) -> bool {
    matches!(
        fault,
        Fault::Disk { .. } | Fault::BadInput { .. } | Fault::Mismatch { .. } | Fault::GaveUp { .. }
    )
}
