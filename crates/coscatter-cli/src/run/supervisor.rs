//! The ranks' parent. It starts them, restarts those that crash, and ends the job when one is gone for good.

use super::args::{Args, Place, RestartOn, SuperviseArgs};
use super::output::{Output, Stream};
use super::process::{self, Descendants, ENDING};
use super::store::TemporaryStore;
use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, getpid, getppid, kill_process_group, set_parent_process_death_signal};
use signal_hook::consts::{SIGCHLD, SIGTSTP};
use std::collections::HashMap;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode, ExitStatus, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};
use std::{env, io, thread};

/// How long a rank has between our SIGTERM and our SIGKILL.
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
    let code = Job::new(&args.run, &output)?.run(&signals, launcher_lives);
    drop(descendants);
    if let Some(store) = args.temporary.clone().map(TemporaryStore) {
        let arguments = env::args_os().skip_while(|word| *word != store.0).skip(1);
        store.advice(arguments).into_iter().for_each(|advice| output.note(advice));
    }
    // Without a launcher no signal could end the wait, so it has a limit. It can't be none: the advice is the last line.
    let began = Instant::now();
    output.finish(|| {
        let signal = signals.recv_timeout(Duration::from_millis(2));
        (launcher_lives() || began.elapsed() < args.run.grace)
            && !signal.is_ok_and(|signal| ENDING.contains(&signal))
    });
    Ok(code.into())
}

fn signal_channel() -> Result<Receiver<i32>> {
    let mut signals = process::catch_signals()?;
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

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Running,
    /// A rank is gone for good. The others have time to hear of it and to say so.
    Grace,
    /// The ranks have been asked to end, and will be killed at the deadline.
    Ending,
}

struct Job<'a> {
    args: &'a Args,
    place: Place,
    machine: String,
    output: &'a Output,
    alive: HashMap<Pid, Incarnation>,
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
        let (place, alive, phase) = (args.place()?, HashMap::new(), Phase::Running);
        Ok(Job { args, place, machine, output, alive, phase, deadline: None, code: None, failures: 0 })
    }

    /// Returns the job's exit code. Whoever is still alive then is for the caller to kill.
    fn run(mut self, signals: &Receiver<i32>, launcher_lives: impl Fn() -> bool) -> u8 {
        const KILLED: u8 = 128 + Signal::KILL.as_raw() as u8;
        for rank in (self.place.first_rank..).take(self.place.ranks as usize) {
            if !launcher_lives() || !self.start(Incarnation { rank, restarts: 0 }) {
                return self.code.unwrap_or(KILLED);
            }
        }
        while !self.alive.is_empty() && launcher_lives() {
            let patience =
                self.deadline.map_or(Duration::MAX, |at| at.saturating_duration_since(Instant::now()));
            match signals.recv_timeout(patience).ok() {
                Some(SIGCHLD) => {
                    while let Some((pid, status)) = process::reap() {
                        self.handle_end(pid, status);
                    }
                }
                // A second Ctrl-C does not wait.
                Some(signal) if ENDING.contains(&signal) && self.phase == Phase::Ending => break,
                Some(signal) => self.pass_on(signal),
                None if self.phase == Phase::Ending => break,
                None => {
                    self.output.note(format_args!("ending the {} rank(s) still running", self.alive.len()));
                    self.ask_to_end(Signal::TERM, LAST_WORDS);
                }
            }
        }
        if !self.alive.is_empty() {
            self.output.note(format_args!("killing the {} rank(s) still running", self.alive.len()));
            self.code.get_or_insert(KILLED);
        }
        self.code.unwrap_or(0)
    }

    fn enter(&mut self, phase: Phase, patience: Duration) {
        (self.phase, self.deadline) = (phase, Instant::now().checked_add(patience));
    }

    fn signal_all(&self, signal: Signal) {
        for &pid in self.alive.keys() {
            let _ = kill_process_group(pid, signal);
        }
    }

    fn ask_to_end(&mut self, signal: Signal, patience: Duration) {
        self.signal_all(signal);
        self.signal_all(Signal::CONT); // A stopped rank could not answer.
        self.enter(Phase::Ending, patience);
    }

    fn pass_on(&mut self, caught: i32) {
        match Signal::from_named_raw(caught) {
            Some(signal) if ENDING.contains(&caught) => {
                self.failures = MAX_FAILURES_NAMED; // The user knows why they end.
                self.ask_to_end(signal, self.args.grace);
            }
            Some(_) if caught == SIGTSTP => self.signal_all(Signal::STOP),
            Some(signal) => self.signal_all(signal),
            None => {}
        }
    }

    fn handle_end(&mut self, pid: Pid, status: ExitStatus) {
        // Adopted orphans end here too. A rank that ends well may do so long before the others.
        let Some(Incarnation { rank, restarts }) = self.alive.remove(&pid).filter(|_| !status.success())
        else {
            return;
        };
        // If the rank was a wrapper script, its program must not live on as the rank.
        let _ = kill_process_group(pid, Signal::KILL);
        let (code, limit) = (process::exit_code(status), self.args.max_restarts);
        let restartable = self.phase == Phase::Running
            && (self.args.restart_on == RestartOn::Failure || matches!(code, 101 | 129..=159));
        if restartable && restarts < limit {
            let restarts = restarts + 1;
            self.output.note(format_args!("rank {rank} ended with {status}; restart {restarts} of {limit}"));
            if self.start(Incarnation { rank, restarts }) {
                return;
            }
        } else if self.phase != Phase::Ending && self.failures < MAX_FAILURES_NAMED {
            let spent = if restartable { format!(", and --max-restarts is {limit}") } else { String::new() };
            self.output.note(format_args!("rank {rank} ended with {status}{spent}"));
            self.failures += 1;
        }
        self.code.get_or_insert(code);
        if self.phase == Phase::Running {
            self.enter(Phase::Grace, self.args.grace);
        }
    }

    /// Returns whether the rank started.
    fn start(&mut self, incarnation: Incarnation) -> bool {
        let rank = incarnation.rank;
        match self.command(incarnation).spawn() {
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
        if let Some(hosts) = self.args.hosts {
            let local = rank - self.place.first_rank;
            command.env("COSCATTER_HOST", self.place.pretend_host(&self.machine, hosts, local));
        }
        if rank != 0 {
            command.stdin(Stdio::null());
        }
        if !self.args.no_labels {
            command.stdout(Stdio::piped()).stderr(Stdio::piped());
        }
        die_with_us(&mut command);
        command
    }
}

/// Covers the case that launcher and supervisor are killed at the same moment.
fn die_with_us(command: &mut Command) {
    let supervisor = getpid();
    let arm = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(supervisor) { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
    };
    // SAFETY: between fork and exec the closure makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(arm) };
}
