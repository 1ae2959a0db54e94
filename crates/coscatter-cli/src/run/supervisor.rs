//! The ranks' parent. It starts them, restarts those that crash, and ends the job when one is gone for good.

use super::args::{Args, Place, RestartOn, SuperviseArgs};
use super::input::Input;
use super::mpi::{self, Events};
use super::nesting::{clean_up_inner_stores, outermost_store};
use super::output::{Output, Stream, Undelivered};
use super::process::{self, Descendants, ENDING, HURRY, SIGNAL_LAG, die_with_us};
use super::standby::{Change, Standby};
use super::store::{TemporaryStore, advice_for_named_store};
use anyhow::{Context, Result};
use coscatter::Rank;
use coscatter::observe::{
    LAUNCH, LAUNCHED_RANK, LAUNCHERS_RESTARTS, LaunchedJob, Ledger, Logbook, Note, known_seeds_variable,
    name_ranks, remove_stale_ids,
};
use rustix::process::{
    Pid, Signal, getppid, kill_process_group, set_parent_process_death_signal, test_kill_process_group,
};
use signal_hook::consts::{SIGCHLD, SIGTSTP, SIGXFSZ};
use std::collections::{HashMap, HashSet, VecDeque};
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};
use std::{env, io, thread};

/// How long a rank has between our SIGTERM and our SIGKILL. Its children have as long after a good end.
const LAST_WORDS: Duration = Duration::from_secs(2);

/// When thousands of ranks fail together, the first few say why.
const MAX_FAILURES_NAMED: u32 = 8;

pub fn supervise(args: &SuperviseArgs) -> Result<ExitCode> {
    // Out of the launcher's group, a signal to that group reaches the ranks once, and SIGKILL misses us.
    rustix::process::setsid().context("cannot start a session")?;
    let signals = signal_channel()?;
    // SIGCHLD already means "look at who has ended".
    set_parent_process_death_signal(Some(Signal::CHILD)).context("cannot watch the launcher")?;
    let launcher_lives = || getppid() == Pid::from_raw(args.launcher);

    let output = Output::start().context("cannot start copying output")?;
    let descendants = Descendants::adopt()?;
    let (code, was_asked_to_stop) = if let Some(command) = &args.run.mpi {
        mpi::run(&args.run, command, &output, Events::new(&signals, &launcher_lives))
    } else {
        let mut job = Job::new(&args.run, &output)?;
        (job.run(&signals, launcher_lives), job.is_asked_to_stop)
    };
    let job = LaunchedJob::of_launcher().context("the launcher has named no job")?;
    drop(descendants);
    remove_stale_ids();
    if let Some(ours) =
        outermost_store().filter(|it| env::var_os("COSCATTER_STORE").is_some_and(|store| store == *it))
    {
        clean_up_inner_stores(&ours).into_iter().for_each(|advice| output.note(advice));
    }
    if let Some(store) = args.temporary.clone().map(TemporaryStore) {
        let arguments = env::args_os().skip_while(|word| *word != store.0).skip(1);
        store.advice(&job.id, &args.given, arguments).into_iter().for_each(|advice| output.note(advice));
    } else if code != 0 && job.is_drawn && args.run.mpi.is_none() {
        let arguments = env::args_os().skip(3);
        advice_for_named_store(arguments).into_iter().for_each(|advice| output.note(advice));
    }
    // Without a launcher no signal could end the wait, so it has a limit. It can't be none: the advice is the last line.
    // A first request to stop gives the reader the same time.
    let mut limited_since = None;
    let delivered = output.finish(|| {
        let signal = signals.recv_timeout(Duration::from_millis(2)).ok();
        if !launcher_lives() || (!was_asked_to_stop && signal.is_some_and(|it| ENDING.contains(&it))) {
            limited_since.get_or_insert_with(Instant::now);
        }
        signal != Some(HURRY) && limited_since.is_none_or(|since| since.elapsed() < args.run.grace)
    });
    Ok(if code == 0 { delivered.err().map_or(0, Undelivered::exit_code) } else { code }.into())
}

fn signal_channel() -> Result<Receiver<i32>> {
    // With SIGXFSZ caught, output beyond `ulimit -f` is an error like any other.
    let mut signals = process::catch_signals(&[HURRY, SIGXFSZ])?;
    let (sender, receiver) = mpsc::channel();
    thread::Builder::new()
        .name("signals".into())
        .spawn(move || signals.forever().try_for_each(|signal| sender.send(signal)))
        .context("cannot start a thread")?;
    Ok(receiver)
}

/// One start of one of this machine's ranks.
#[derive(Clone, Copy)]
struct Incarnation {
    rank: u32,
    restarts: u32,
}

/// A rank's process has ended. That is acted on when it is `due`.
struct End {
    pid: Pid,
    incarnation: Incarnation,
    status: ExitStatus,
    due: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Running,
    /// A rank is gone for good. The others have time to hear of it and to say so.
    Grace,
    /// The ranks have been asked to end, and will be killed at the deadline.
    Ending(Signal),
}

struct Job<'a> {
    args: &'a Args,
    place: Place,
    /// Those of the command line, or a spare's first, in ascending order.
    ranks: Vec<u32>,
    /// If other launchers start some of the job's ranks.
    standby: Option<Standby<'a>>,
    /// How often each rank has been started.
    starts: HashMap<u32, u32>,
    machine: String,
    output: &'a Output,
    alive: HashMap<Pid, Incarnation>,
    /// In the order of their deaths, since the first failure gives the exit code.
    ends: VecDeque<End>,
    /// Groups that were asked to end and have outlived their leader, as a program outlives its wrapper script.
    headless: Vec<Pid>,
    /// Further groups that were asked to end. A script's program has its own under `timeout`, `setsid` or `set -m`.
    strays: HashSet<Pid>,
    logbook: Option<Logbook>,
    ledger: Arc<Ledger>,
    /// The ranks whose last processes were superseded, each with its exit code once it has one.
    superseded: Vec<(u32, u8)>,
    input: Input,
    is_asked_to_stop: bool,
    phase: Phase,
    deadline: Option<Instant>,
    /// That of the first rank that was gone for good: later failures are likely its echoes.
    code: Option<u8>,
    failures: u32,
}

impl<'a> Job<'a> {
    fn new(args: &'a Args, output: &'a Output) -> Result<Job<'a>> {
        let machine = env::var("COSCATTER_HOST")
            .ok()
            .filter(|name| !name.is_empty())
            .unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().into_owned());
        let place = args.place()?;
        let may_restart = args.max_restarts > 0 || place.is_partial();
        let logbook = may_restart.then(Logbook::new).transpose();
        let may_restart_reader = may_restart && (place.first_rank == 0 || args.absorb);
        let input = if may_restart_reader { Input::for_restarts() } else { Ok(Input::Inherited) };
        Ok(Job {
            args,
            place,
            ranks: (place.first_rank..).take(if args.spare { 0 } else { args.ranks as usize }).collect(),
            standby: None,
            starts: HashMap::new(),
            input: input.context("cannot keep the input for a restart")?,
            machine,
            output,
            alive: HashMap::new(),
            ends: VecDeque::new(),
            headless: Vec::new(),
            strays: HashSet::new(),
            superseded: Vec::new(),
            logbook: logbook.context("cannot make a file in memory")?,
            ledger: Ledger::new().context("cannot make a file in memory")?.into(),
            is_asked_to_stop: false,
            phase: Phase::Running,
            deadline: None,
            code: None,
            failures: 0,
        })
    }

    /// Returns the job's exit code. Whoever is still alive then is for the caller to kill.
    fn run(&mut self, signals: &Receiver<i32>, launcher_lives: impl Fn() -> bool) -> u8 {
        const KILLED: u8 = 128 + Signal::KILL.as_raw() as u8;
        if !self.begin(&launcher_lives) {
            return self.code.unwrap_or(KILLED);
        }
        while launcher_lives() {
            if !self.follow_job(&launcher_lives) {
                return self.code.unwrap_or(KILLED);
            }
            let is_waiting =
                self.phase == Phase::Running && self.standby.as_ref().is_some_and(Standby::is_waiting);
            if !self.has_groups() && !is_waiting {
                break;
            }
            let wake_at = self.ends.front().map(|end| end.due).or(self.deadline);
            let patience = wake_at.map_or(Duration::MAX, |at| at.saturating_duration_since(Instant::now()));
            let turn = self.standby.as_ref().map_or(Duration::MAX, Standby::turn);
            match signals.recv_timeout(patience.min(turn)).ok() {
                Some(SIGCHLD) => self.reap(),
                // A second Ctrl-C does not wait.
                Some(HURRY) => break,
                Some(signal) => self.pass_on(signal),
                None if !self.ends.is_empty() || turn < patience => {}
                None if self.is_ending() => break,
                None => {
                    self.output.note(format_args!("ending the {} rank(s) still running", self.alive.len()));
                    self.ask_to_end(Signal::TERM, LAST_WORDS);
                }
            }
            let is_ending = self.is_ending();
            while let Some(end) = self.ends.pop_front_if(|end| is_ending || end.due <= Instant::now()) {
                self.handle_end(end);
            }
            self.headless.retain(|&group| test_kill_process_group(group).is_ok());
            self.strays.retain(|&group| test_kill_process_group(group).is_ok());
            // Not sooner: a program that saves may need its daemons, and a wrapper may still pass the request on.
            if let Phase::Ending(signal) = self.phase
                && !self.has_groups()
            {
                self.strays = process::ask_orphans(signal);
                process::continue_all(&self.strays);
            }
        }
        let running = self.groups().count();
        if running > 0 {
            self.output.note(format_args!("killing the {running} rank(s) still running"));
            self.code.get_or_insert(KILLED);
        } else if !self.strays.is_empty() {
            self.output.note(format_args!("killing the programs that the ranks have left running"));
        } else if !self.is_ending() {
            // A rank's own `> >(tee log)` ends a moment after the rank, and has its last output until then.
            let began = Instant::now();
            while process::has_children() && launcher_lives() && began.elapsed() < LAST_WORDS {
                thread::sleep(Duration::from_millis(5));
            }
        }
        // An absorbed rank that has moved on says nothing of this machine.
        let superseded = self.superseded.iter().find(|(rank, code)| *code != 0 && self.ranks.contains(rank));
        self.code.or(superseded.map(|it| it.1)).unwrap_or(0)
    }

    /// Starts the ranks, unless the job may have a say in that. Returns whether the launcher goes on.
    fn begin(&mut self, launcher_lives: impl Fn() -> bool) -> bool {
        let own = || self.ranks.iter().map(|&rank| (Rank(rank), self.host_of(rank))).collect();
        match self
            .place
            .is_partial()
            .then(|| Standby::new(self.args, self.output, self.machine.clone(), own()))
        {
            Some(Ok(standby)) => self.standby = Some(standby),
            Some(Err(error)) if self.args.spare || self.args.absorb => return self.give_up(&error),
            // The ranks will say what is wrong with the settings, unless their program sets them itself.
            Some(Err(_)) | None => return self.start_all(&self.ranks.clone(), launcher_lives),
        }
        true
    }

    fn give_up(&mut self, error: &anyhow::Error) -> bool {
        self.output.note(format_args!("{error:#}"));
        self.code.get_or_insert(1);
        false
    }

    fn start_all(&mut self, ranks: &[u32], launcher_lives: impl Fn() -> bool) -> bool {
        ranks.iter().all(|&rank| launcher_lives() && self.start(Incarnation { rank, restarts: 0 }))
    }

    /// Starts and kills ranks as the job has it. Returns whether the launcher goes on.
    fn follow_job(&mut self, launcher_lives: impl Fn() -> bool) -> bool {
        loop {
            self.read_logbook();
            let is_running = self.phase == Phase::Running;
            let Some(standby) = &mut self.standby else { return true };
            match standby.poll(is_running && self.ends.is_empty()) {
                Ok(None) if is_running && standby.is_out_of_patience() => {
                    self.output
                        .note("the job has lacked a rank for longer than --max-absence, so it ends here");
                    self.code.get_or_insert(1);
                    self.ask_to_end(Signal::TERM, self.args.grace);
                }
                Ok(None) => return true,
                Ok(Some(Change::Kill(ranks))) => self.kill(&ranks),
                Ok(Some(Change::Start(ranks))) => {
                    if is_running && !self.take(&ranks, &launcher_lives) {
                        return false;
                    }
                }
                Err(error) => return self.give_up(&error),
            }
        }
    }

    /// Returns whether the launcher goes on. One that has other ranks does so even if the program can't start for these.
    fn take(&mut self, taken: &[Rank], launcher_lives: impl Fn() -> bool) -> bool {
        // A process that has been superseded ends only at its next call.
        self.kill(&Vec::from_iter(taken.iter().copied().filter(|it| self.starts.contains_key(&it.0))));
        let (ranks, had_ranks) = (Vec::from_iter(taken.iter().map(|it| it.0)), self.has_groups());
        if self.args.spare && !had_ranks {
            self.place = Place { first_rank: ranks[0], ranks: ranks.len() as u32, ..self.place };
            self.ranks.clone_from(&ranks);
        }
        if let Some((logbook, standby)) = self.logbook.as_ref().zip(self.standby.as_ref())
            && let Err(error) = standby.briefing().try_for_each(|note| logbook.tell(&note))
        {
            self.output
                .note(format_args!("cannot name the voters to the ranks, which will need a seed: {error}"));
        }
        let code = self.code;
        self.start_all(&ranks, launcher_lives) || {
            let goes_on = had_ranks && self.give_back(ranks[0]);
            self.code = if goes_on { code } else { self.code };
            goes_on
        }
    }

    fn kill(&mut self, ranks: &[Rank]) {
        let ended =
            self.ends.iter().filter(|end| ranks.contains(&Rank(end.incarnation.rank))).map(|end| end.pid);
        let alive = self.alive.extract_if(|_, it| ranks.contains(&Rank(it.rank))).map(|(group, _)| group);
        ended.chain(alive).for_each(|group| _ = kill_process_group(group, Signal::KILL));
        self.ends.retain(|end| !ranks.contains(&Rank(end.incarnation.rank)));
        ranks.iter().for_each(|rank| self.kill_strays_of(rank.0));
    }

    /// Returns whether `rank` was taken over and had not joined, so that the job can do without it.
    fn give_back(&mut self, rank: u32) -> bool {
        let Some(share) = self.standby.as_mut().and_then(|it| it.give_back(Rank(rank))) else { return false };
        self.output.note(format_args!(
            "rank {rank} could not join, so this machine gives back {}",
            name_ranks(&share)
        ));
        self.kill(&share);
        true
    }

    fn reconsider(&mut self, rank: u32) -> bool {
        self.phase == Phase::Running && self.standby.as_mut().is_some_and(|it| it.reconsider(Rank(rank)))
    }

    /// Returns whether the job's own move has ended `rank`, which is then to start again, whatever `--max-restarts` says.
    fn excuse(&mut self, rank: u32, status: ExitStatus) -> bool {
        self.phase == Phase::Running
            && (rank != 0 || self.input.can_be_repeated())
            && self.standby.as_mut().is_some_and(|it| it.excuse(Rank(rank), status.success()))
            && self.logbook.as_ref().is_some_and(|it| it.tell(&Note::EndsAtRestart).is_ok())
    }

    fn read_logbook(&mut self) {
        for note in self.logbook.iter_mut().flat_map(|it| it.read().unwrap_or_default()) {
            if let Note::Superseded(rank) = note {
                self.superseded.push((rank.0, 0));
            }
            if let Some(standby) = &mut self.standby {
                standby.note(note);
            }
        }
    }

    fn host_of(&self, rank: u32) -> String {
        let local = self.ranks.partition_point(|&lower| lower < rank).min(self.ranks.len() - 1) as u32;
        let pretend = |hosts| self.place.pretend_host(&self.machine, hosts, local);
        self.args.hosts.map_or_else(|| self.machine.clone(), pretend)
    }

    /// Under `timeout`, a script's program is not in the group of its rank.
    fn kill_strays_of(&self, rank: u32) {
        let launch = env::var_os(LAUNCH).unwrap_or_default();
        let launch = [LAUNCH.as_bytes(), b"=", launch.as_encoded_bytes()].concat();
        process::kill_strays_with(&format!("{LAUNCHED_RANK}={rank}"), &launch, &self.groups().collect());
    }

    /// The process groups of the ranks that are not done with.
    fn groups(&self) -> impl Iterator<Item = Pid> {
        self.alive.keys().chain(self.ends.iter().map(|end| &end.pid)).chain(&self.headless).copied()
    }

    fn has_groups(&self) -> bool {
        self.groups().next().is_some() || !self.strays.is_empty()
    }

    fn is_ending(&self) -> bool {
        matches!(self.phase, Phase::Ending(_))
    }

    fn reap(&mut self) {
        while let Some((pid, status)) = process::reap() {
            // Adopted orphans end here too.
            let Some(incarnation) = self.alive.remove(&pid) else { continue };
            let may_be_stop = ENDING.contains(&(i32::from(process::exit_code(status)) - 128));
            let due = Instant::now() + if may_be_stop { SIGNAL_LAG } else { Duration::ZERO };
            self.ends.push_back(End { pid, incarnation, status, due });
        }
    }

    fn enter(&mut self, phase: Phase, patience: Duration) {
        (self.phase, self.deadline) = (phase, Instant::now().checked_add(patience));
    }

    /// A wrapper that outlives the signal, as a launcher does, passes it on itself, and a second would break off a save.
    fn ask_to_end(&mut self, signal: Signal, patience: Duration) {
        let ranks: HashSet<Pid> = self.groups().collect();
        // But any shell outlives SIGINT, only to wait for its command. It does not know that `timeout` has left its group.
        if signal == Signal::INT {
            self.strays.extend(process::timed_commands(&ranks));
        }
        process::signal_once(&(&ranks | &self.strays), signal);
        process::continue_all(&ranks); // A stopped rank could not answer.
        self.enter(Phase::Ending(signal), patience);
    }

    fn pass_on(&mut self, caught: i32) {
        match Signal::from_named_raw(caught) {
            // The launcher says which signal is a second request.
            Some(_) if caught == SIGXFSZ || (ENDING.contains(&caught) && self.is_asked_to_stop) => {}
            Some(signal) if ENDING.contains(&caught) => {
                self.is_asked_to_stop = true;
                self.code = self.code.or((!self.has_groups()).then_some(128 + caught as u8));
                self.failures = MAX_FAILURES_NAMED; // The user knows why they end.
                self.ask_to_end(signal, self.args.grace);
            }
            Some(_) if caught == SIGTSTP => process::stop_all(&self.groups().collect()),
            Some(Signal::CONT) => process::continue_all(&self.groups().collect()),
            // These would kill a `timeout` or a daemon, and mean something only to the program.
            Some(signal) => self.groups().for_each(|group| _ = kill_process_group(group, signal)),
            None => {}
        }
    }

    fn handle_end(&mut self, End { pid, incarnation: Incarnation { rank, restarts }, status, .. }: End) {
        if self.is_ending() {
            self.headless.push(pid);
        } else if !status.success() {
            // If the rank was a wrapper script, its program must not live on as the rank.
            let _ = kill_process_group(pid, Signal::KILL);
        }
        let (code, limit) = (process::exit_code(status), self.args.max_restarts);
        self.read_logbook();
        // A restart would shut out its replacement in turn. The job has the rank, so the others go on.
        if let Some(superseded) = self.superseded.iter_mut().find(|it| it.0 == rank) {
            // The job has chosen to move it, so its end is no failure of this machine.
            let is_moved = self.standby.as_ref().is_some_and(|it| it.is_interrupted(Rank(rank)));
            superseded.1 = if is_moved { 0 } else { code };
            self.output.note(format_args!("rank {rank} ended with {status}; a newer process has its place"));
            if self.give_back(rank) || self.reconsider(rank) {
                self.superseded.retain(|it| it.0 != rank);
            } else if let Some(standby) = &mut self.standby {
                standby.note_superseded(Rank(rank));
            }
            return;
        }
        if self.excuse(rank, status) {
            self.output.note(format_args!(
                "rank {rank} ended with {status} while the job was replacing a slow host, so it starts again, \
                 and no host is replaced unasked from now on"
            ));
            self.kill_strays_of(rank);
            if self.start(Incarnation { rank, restarts }) {
                return;
            }
        }
        // A rank that ends well may do so long before the others.
        if status.success() {
            if !self.give_back(rank) {
                self.standby.iter().for_each(|it| it.note_success(Rank(rank)));
            }
            return;
        }
        if self.reconsider(rank) {
            self.output.note(format_args!(
                "rank {rank} ended with {status} before it joined, so the job is asked again who has it"
            ));
            return self.kill_strays_of(rank);
        }
        let restartable = self.phase == Phase::Running
            && (self.args.restart_on == RestartOn::Failure || matches!(code, 101 | 129..=159));
        if restartable && rank == 0 && !self.input.can_be_repeated() {
            self.output.note(format_args!("rank 0 ended with {status}, and there was no room to keep its input for a restart; give it a file"));
        } else if restartable && restarts < limit {
            let restarts = restarts + 1;
            self.output.note(format_args!("rank {rank} ended with {status}; restart {restarts} of {limit}"));
            self.kill_strays_of(rank);
            if self.start(Incarnation { rank, restarts }) {
                return;
            }
        } else if !self.is_ending() && self.failures < MAX_FAILURES_NAMED {
            let spent = if restartable { format!(", and --max-restarts is {limit}") } else { String::new() };
            self.output.note(format_args!("rank {rank} ended with {status}{spent}"));
            self.failures += 1;
        }
        if self.phase == Phase::Running && self.give_back(rank) {
            return;
        }
        self.code.get_or_insert(code);
        if self.phase == Phase::Running {
            self.enter(Phase::Grace, self.args.grace);
        }
    }

    /// Returns whether the rank started.
    fn start(&mut self, incarnation: Incarnation) -> bool {
        let rank = incarnation.rank;
        let restarts = *self.starts.entry(rank).and_modify(|count| *count += 1).or_insert(1) - 1;
        self.superseded.retain(|it| it.0 != rank);
        let input = if rank == 0 { self.input.open() } else { Ok(Stdio::null()) };
        match input.and_then(|input| self.command(Incarnation { rank, restarts }).stdin(input).spawn()) {
            Ok(mut child) => {
                if let Some((out, err)) = child.stdout.take().zip(child.stderr.take()) {
                    let label = format!("[{rank:>0$}] ", (self.place.size - 1).to_string().len());
                    self.output.copy(out, Stream::Out, &label);
                    self.output.copy(err, Stream::Err, &label);
                }
                self.alive.insert(Pid::from_child(&child), incarnation);
                true
            }
            Err(error) => {
                let program = self.args.program[0].display();
                self.output.note(format_args!("cannot start {program} as rank {rank}: {error}"));
                // A shell's codes for the same troubles.
                self.code.get_or_insert(if error.kind() == io::ErrorKind::NotFound { 127 } else { 126 });
                false
            }
        }
    }

    fn command(&self, Incarnation { rank, restarts }: Incarnation) -> Command {
        let mut command = Command::new(&self.args.program[0]);
        command.args(&self.args.program[1..]).process_group(0);
        command.env("COSCATTER_RANK", rank.to_string()).env("COSCATTER_RESTARTS", restarts.to_string());
        // The ranks have it in `LAUNCH`, where the other jobs of their scripts do not look.
        command.env_remove("COSCATTER_JOB");
        command.env(LAUNCHED_RANK, rank.to_string()).env(LAUNCHERS_RESTARTS, restarts.to_string());
        command
            .env_remove(Logbook::VARIABLE)
            .envs(self.logbook.iter().map(|it| (Logbook::VARIABLE, it.path())));
        command.envs([known_seeds_variable(
            &self.standby.as_ref().map(Standby::known_seeds).unwrap_or_default(),
        )]);
        command.envs(self.args.hosts.map(|_| ("COSCATTER_HOST", self.host_of(rank))));
        if !self.args.no_labels {
            command.stdout(Stdio::piped()).stderr(Stdio::piped());
        }
        die_with_us(&mut command);
        let ledger = self.ledger.clone();
        let note = move || {
            ledger.note_start(rank);
            Ok(())
        };
        // SAFETY: between fork and exec the closure makes two system calls, and neither allocates nor locks.
        unsafe { command.env(Ledger::VARIABLE, self.ledger.path()).pre_exec(note) };
        command
    }
}
