//! Turns what a node tells its caller into log lines, and into the lines of a recording.

use super::line::{Committed, Line, Place};
use super::locator;
use super::logbook::{Contacts, Entry};
use super::recorder::Recorder;
use crate::bootstrap::config::Config;
use crate::bootstrap::key::Key;
use crate::error::Result;
use crate::os::close_on_fork::CloseOnFork;
use coscatter_base::{Durability, EpochId, Obstacle, Rank, Record, Remedy, Roster, Round, SlowHost, Stats};
use coscatter_control::{LastLeases, reserve_seeds};
use coscatter_core::node::{Answer, Notice, Stop};
use coscatter_data::combine::Block;
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

pub(crate) struct Observer {
    rank: Rank,
    recorder: Option<Recorder>,
    /// A caller can ask for one outcome again and again.
    last_failed: Round,
    for_launcher: Option<Entry>,
    seeds: Vec<SocketAddr>,
    /// If it has a launcher.
    pub contacts: Option<Contacts>,
    /// How long a start waits for other launchers that have taken over ranks.
    pub patience_for_heirs: Duration,
    /// A call has failed for lack of a rank, and no round has committed since.
    pub is_held_up: bool,
    /// The round of the last checkpoint, and its bytes.
    checkpoint: Option<(Round, u64)>,
    /// What stands against moving this rank unasked.
    pub obstacle: Option<Obstacle>,
    host: String,
    slow_hosts: Vec<SlowHost>,
    /// The launcher has been told of a move, and not yet of a commit after that.
    is_interrupted: bool,
    _locator: Option<CloseOnFork<std::fs::File>>,
}

impl Observer {
    pub fn new(config: &Config, key: &Key) -> Result<Observer> {
        let start = |folder: &std::path::PathBuf| {
            let job = key.tag(&[b"recording", config.size.to_string().as_bytes()]).to_hex();
            let name = format!("{}.{}.{}.jsonl", &job[..12], config.rank, micros_now());
            Recorder::start(folder.join(name))
        };
        let recorder = config.record.as_ref().map(start).transpose()?;
        let for_launcher = Entry::of(config);
        let has_several_launchers = config.start.as_ref().is_some_and(|it| !it.job.is_whole);
        Ok(Observer {
            rank: Rank(config.rank as u32),
            recorder,
            last_failed: Round(0),
            seeds: config.given_seeds(),
            patience_for_heirs: if has_several_launchers {
                config.join_timeout / 2
            } else {
                Default::default()
            },
            is_held_up: false,
            contacts: for_launcher.as_ref().map(Entry::contacts),
            obstacle: match &for_launcher {
                _ if !config.replaces_slow_hosts => Some(Obstacle::TurnedOff),
                Some(entry) => entry.obstacle(),
                None => Some(Obstacle::NoLauncher),
            },
            host: String::new(),
            slow_hosts: Vec::new(),
            is_interrupted: for_launcher.as_ref().is_some_and(Entry::was_interrupted),
            for_launcher,
            checkpoint: None,
            _locator: locator::wear(config),
        })
    }

    /// Another process has taken this rank's store.
    pub fn note_ousted(&self) {
        self.for_launcher.iter().for_each(Entry::note_ousted);
    }

    /// Leaves these to the next process that its launcher starts for this rank.
    pub fn leave_leases(&self, leases: Option<LastLeases>, uptime: Duration) {
        if let Some((entry, leases)) = self.for_launcher.as_ref().zip(leases) {
            entry.leave_leases(leases, uptime);
        }
    }

    pub fn take_leases(&self) -> Option<(LastLeases, Duration)> {
        self.for_launcher.as_ref()?.take_leases()
    }

    pub fn note(&mut self, notice: &Notice, history: Option<EpochId>) {
        self.is_held_up = match notice {
            Notice::Answer(
                _,
                Answer::Failed(_, coscatter_base::Fault::Unreachable { .. })
                | Answer::InDoubt(..)
                | Answer::Unavailable(_),
            ) => true,
            Notice::Answer(_, Answer::Committed { stats, .. } | Answer::Gathered(_, stats)) => {
                self.is_held_up && **stats == Stats::default()
            }
            _ => self.is_held_up,
        };
        if let Notice::Answer(_, Answer::Committed { stats, .. } | Answer::Gathered(_, stats)) = notice
            && self.is_interrupted
            && **stats != Stats::default()
        {
            self.is_interrupted = false;
            self.for_launcher.iter().for_each(Entry::note_went_on);
        }
        match notice {
            // A recording begins with its place. Rank 0 tells the news again in an epoch's first round.
            Notice::SlowHosts(_) if self.host.is_empty() => {}
            Notice::SlowHosts(all) => self.note_slow_hosts(all),
            Notice::Roster(roster) => {
                self.host.clone_from(&roster.member_infos()[self.rank.index()].host.name);
                if let Some(entry) = &mut self.for_launcher {
                    let reserve_seeds = reserve_seeds(roster, &self.seeds);
                    entry.note_epoch(self.rank, roster, &reserve_seeds);
                    self.contacts = Some(Contacts { voters: Vec::new(), reserve_seeds });
                }
                self.record(|| Line::Place(place(self.rank, roster, history)))
            }
            Notice::Stopped(Stop::Superseded { .. }) => {
                self.for_launcher.iter().for_each(Entry::note_superseded)
            }
            Notice::CommitState(state) => {
                self.for_launcher.iter().filter(|_| state.is_closed()).for_each(Entry::note_closed);
                self.checkpoint =
                    state.checkpoint().map(|it| (it.round, it.items.saturating_mul(it.item_bytes)))
            }
            // Only the answer to the call itself has statistics.
            Notice::Answer(_, Answer::Committed { record, block: Some(block), stats })
                if **stats != Stats::default() =>
            {
                log(self.rank, record.round, format_args!("tag {}", record.spec.tag), stats);
                self.record(|| Line::Committed(Box::new(committed(record, block, stats))));
            }
            Notice::Answer(_, Answer::Gathered(round, stats)) if **stats != Stats::default() => {
                let Some((round, bytes)) = self.checkpoint.filter(|(its, _)| its == round) else {
                    return log(self.rank, *round, format_args!("a gather"), stats);
                };
                log(self.rank, round, format_args!("a checkpoint of {bytes} bytes"), stats);
                if self.rank == Rank(0) {
                    self.record(|| Line::Checkpoint { round, bytes, seconds: stats.total().as_secs_f64() });
                }
            }
            Notice::Answer(_, Answer::Failed(round, fault)) if *round != self.last_failed => {
                self.last_failed = *round;
                tell(self.rank, format_args!("round {round} failed: {fault}"));
                self.record(|| Line::Failed { round: *round, fault: fault.to_string() });
            }
            _ => {}
        }
    }

    fn note_slow_hosts(&mut self, all: &[SlowHost]) {
        if let Some(moving) = all.iter().find(|it| it.remedy == Remedy::Moving) {
            self.is_interrupted = true;
            self.for_launcher.iter().for_each(|it| it.note_interrupted(moving.host == self.host));
        }
        let known = std::mem::replace(&mut self.slow_hosts, all.to_vec());
        let is_new = |it: &&SlowHost| {
            !known
                .iter()
                .any(|old| (&old.host, &old.remedy) == (&it.host, &it.remedy) && !it.is_past() || old == *it)
        };
        for news in all.iter().filter(is_new).filter(|_| self.rank == Rank(0)) {
            match news.remedy {
                Remedy::Moving | Remedy::MoveFailed => tracing::warn!("{news}"),
                _ => tracing::info!("{news}"),
            }
            self.record(|| Line::SlowHost(Box::new(news.clone())));
        }
    }

    fn record(&self, line: impl FnOnce() -> Line) {
        if let Some(recorder) = &self.recorder {
            recorder.push(line());
        }
    }
}

/// What all ranks hear is information on rank 0, and detail on the thousands of others.
fn tell(rank: Rank, what: std::fmt::Arguments<'_>) {
    if rank == Rank(0) { tracing::info!("{what}") } else { tracing::debug!("{what}") }
}

fn log(rank: Rank, round: Round, what: std::fmt::Arguments<'_>, stats: &Stats) {
    let Stats { queued, sampling, waiting, exchanging, storing, committing, .. } = *stats;
    tell(
        rank,
        format_args!(
            "round {round} ({what}) committed in {:.1?}: queued {queued:.1?}, sampling {sampling:.1?}, \
             waiting {waiting:.1?}, exchanging {exchanging:.1?}, storing {storing:.1?}, committing {committing:.1?}",
            stats.total()
        ),
    );
    tracing::debug!(
        writes = stats.writes,
        combined = stats.entries_combined,
        sent = stats.entries_sent,
        merged = stats.entries_merged,
        forwarded = stats.entries_forwarded,
        bytes_sent = stats.bytes_sent,
        bytes_received = stats.bytes_received,
        peak_buffer_bytes = stats.peak_buffer_bytes,
        credit_stalls = stats.credit_stalls,
        resends = stats.resends,
        detours = stats.detours,
        hot_ranges = stats.hot_ranges.len(),
        "round {round}:"
    );
    for range in &stats.hot_ranges {
        tracing::trace!("round {round}: rank {} merged cells {}..{}", range.merger, range.start, range.end);
    }
}

fn place(rank: Rank, roster: &Roster, history: Option<EpochId>) -> Place {
    let (member_info, topology) = (&roster.member_infos()[rank.index()], roster.topology());
    let partner = topology.partner(rank).filter(|_| member_info.job_config.durability == Durability::Stored);
    let host = topology.host(rank).0;
    Place {
        rank,
        size: member_info.job_config.size,
        host,
        hosts: topology.hosts() as u32,
        host_name: member_info.host.name.clone(),
        copy_host: partner.map(|partner| topology.host(partner).0).filter(|&other| other != host),
        durability: member_info.job_config.durability,
        policy: member_info.job_config.policy,
        history: history.map_or(0, |history| history.0),
    }
}

fn committed(record: &Record, block: &Block, stats: &Stats) -> Committed {
    let Record { round, epoch, spec, .. } = *record;
    Committed {
        round,
        epoch: epoch.0,
        tag: spec.tag,
        op: spec.op,
        ty: spec.ty,
        cells: spec.cells,
        components: spec.components,
        ended_micros: micros_now(),
        written_values: block.touched_count(),
        stats: stats.clone(),
    }
}

fn micros_now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use coscatter_base::{EpochId, Layout, Op, Spec, Type};
    use coscatter_core::node::Ticket;
    use coscatter_data::combine::{Recycler, Run};
    use std::sync::Arc;
    use std::time::Instant;

    /// A block of which every fourth value is written.
    fn block(len: usize) -> Block {
        let mut block = Block::new(Type::U64, len as u64, 0, &Recycler::default());
        let slots: Vec<u32> = (0..len as u32).step_by(4).collect();
        block.insert(0, len as u64, &Run { words: vec![1; slots.len()], slots, ..Run::default() }).unwrap();
        block
    }

    /// Prints the times quoted in journal/observing.md.
    #[test]
    #[ignore = "a report, not a check"]
    fn report_times() {
        const ROUNDS: u32 = 2000;
        let folder = tempfile::tempdir().unwrap();
        let mut config = Config::default();
        config.record = Some(folder.path().into());
        let spec = Spec::new(&Layout::blocks(1, 1), Op::Sum, Type::U64, 0, 0);
        let (record, mut stats) =
            (Record { round: Round(1), epoch: EpochId(1), spec, ranks: 1 }, Stats::default());
        stats.writes = 1;
        for len in [64, 4096, 1 << 20] {
            let (mut observer, block) =
                (Observer::new(&config, &Key::random()).unwrap(), Arc::new(block(len)));
            let line = Line::Committed(Box::new(committed(&record, &block, &stats)));
            let answer = Answer::Committed { record, block: Some(block), stats: Box::new(stats.clone()) };
            let (notice, began) = (Notice::Answer(Ticket(1), answer), Instant::now());
            (0..ROUNDS).for_each(|_| observer.note(&notice, None));
            let (noting, began) = (began.elapsed() / ROUNDS, Instant::now());
            (0..ROUNDS).for_each(|_| drop(std::hint::black_box(serde_json::to_vec(&line))));
            println!("{len} values: engine {noting:?}, writer {:?}", began.elapsed() / ROUNDS);
        }
    }
}
