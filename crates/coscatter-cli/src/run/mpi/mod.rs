//! `coscatter run --mpi`: starts all ranks through the user's `mpirun` or `srun`, and all again after any failure.
//!
//! No process can rejoin MPI, so each start is a whole new launch with the job's id, which resumes from the stores. Only
//! the first can begin the job, by a permit on rank 0's machine. A wrong verdict on a machine therefore costs a restart or a
//! refusal, and never an answer.

mod command;
mod events;
mod machines;
mod probes;
mod watch;

pub use events::Events;

use super::args::Args;
use super::input::Input;
use super::output::Output;
use super::process::{self, Descendants, SIGNAL_LAG};
use anyhow::{Context, Result, anyhow, ensure};
use command::{MpiLauncher, Placement};
use coscatter::observe::{LaunchedJob, MpiStart, TEMPORARY_STORE};
use coscatter::{Config, Durability, Key};
use events::Halt;
use machines::Machines;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use std::env;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};
use watch::Watch;

const RESTARTS: &str = "COSCATTER_RESTARTS";
const STORE: &str = "COSCATTER_STORE";

/// A shorter `COSCATTER_TIMEOUT` is meant for the ranks. A launcher needs time to log in, and beats come once a second.
const LEAST_PATIENCE: Duration = Duration::from_secs(3);
/// How one start of the program has ended.
enum End {
    Exited(ExitStatus),
    /// It was ended, since these machines do not answer.
    Lost(Vec<String>),
}

struct Job<'a> {
    args: &'a Args,
    output: &'a Output,
    events: Events<'a>,
    launcher: MpiLauncher,
    /// For how long a machine may be silent, and then take to answer.
    patience: Duration,
    /// The launcher of the program, while that runs.
    program: Option<Child>,
    watch: Option<Watch>,
    /// The id, if it is new and the job stores its results.
    new_id: Option<String>,
    has_started: bool,
    /// A machine was lost under one of its starts.
    has_lost_ranks: bool,
}

/// Gives the exit code, and whether a signal has asked for the end.
pub fn run(args: &Args, mpi: &str, output: &Output, events: Events) -> (u8, bool) {
    try_to_run(args, mpi, output, events).unwrap_or_else(|error| {
        output.note(format_args!("{error:#}"));
        (1, false)
    })
}

fn try_to_run(args: &Args, mpi: &str, output: &Output, events: Events) -> Result<(u8, bool)> {
    let launcher = MpiLauncher::identify(mpi)?;
    let names = match &args.machines[..] {
        [] if launcher.places() => machines::allocation()?,
        [] => Vec::new(),
        names => launcher.check_that_it_places().map(|()| names.to_vec())?,
    };
    let mut config = Config::default();
    for name in ["COSCATTER_TIMEOUT", "COSCATTER_DURABILITY"] {
        env::var(name).iter().filter(|it| !it.is_empty()).try_for_each(|value| config.set(name, value))?;
    }
    let is_bare = config.durability == Durability::Bare;
    let is_temporary = env::var_os(TEMPORARY_STORE).is_some_and(|it| env::var_os(STORE) == Some(it));
    ensure!(
        names.is_empty() || !is_temporary || is_bare,
        "on several machines, --mpi needs --store: a folder that each of them has, or that they share"
    );
    let mut machines = Machines::new(names, args)?;
    let first_places = machines.in_use();
    let new_id = LaunchedJob::of_launcher().filter(|it| it.is_drawn && !is_bare).map(|it| it.id);
    let patience = config.timeout.max(LEAST_PATIENCE);
    let mut job = Job {
        args,
        output,
        events,
        launcher,
        patience,
        program: None,
        watch: None,
        new_id,
        has_started: false,
        has_lost_ranks: false,
    };
    let ended = job.run(&mut machines);
    let mut stopped = |signal| job.end(signal).map_or(0, process::exit_code);
    let (code, was_asked) = match ended {
        Ok(code) => (code, false),
        // MPICH's launcher can exit with 0 once it has killed the ranks.
        Err(Halt::Asked(signal)) => {
            (Some(stopped(signal)).filter(|&it| it != 0).unwrap_or(128 + signal.as_raw() as u8), true)
        }
        Err(Halt::Hurried) => (128 + Signal::KILL.as_raw() as u8, true),
        Err(Halt::Failed(error)) => {
            stopped(Signal::TERM);
            output.note(format_args!("{error:#}"));
            (1, false)
        }
    };
    // The launcher says how to resume from a temporary store.
    if job.has_started && !is_temporary {
        let id = job.new_id.as_ref().filter(|_| code != 0).map(|id| format!("--job {id}"));
        let moved =
            (machines.in_use() != first_places && !machines.in_use().is_empty()).then(|| machines.options());
        let options = Vec::from_iter(id.into_iter().chain(moved));
        if !options.is_empty() {
            output.note(format_args!("to resume the job, run it with {}", options.join(" ")));
        }
    }
    Ok((code, was_asked))
}

impl Job<'_> {
    fn run(&mut self, machines: &mut Machines) -> Result<u8, Halt> {
        let limit = self.args.max_restarts;
        let input = if limit > 0 { Input::for_restarts() } else { Ok(Input::Inherited) };
        let input = input.context("cannot keep the input for a restart")?;
        let (mut restarts, mut lost) = (0, Vec::new());
        loop {
            if lost.is_empty() {
                lost = self.silent(&machines.in_use())?;
            }
            self.has_lost_ranks |= self.has_started && !lost.is_empty();
            let changes = machines.replace(&lost, |some| self.silent(some))?;
            if !lost.is_empty() && machines.in_use().is_empty() {
                return Err(self.explain_silence(&lost[0]));
            }
            changes.into_iter().for_each(|it| self.output.note(it));
            if restarts == 0
                && let Some(code) = self.permit(machines)?
            {
                return Ok(code);
            }
            let descendants = Descendants::adopt()?;
            let end =
                self.attempt(machines, restarts, input.open().context("cannot give the program its input")?);
            // The ranks get their time to answer a request to stop.
            let Ok(end) = end else {
                descendants.spare();
                return end.map(|_| 1);
            };
            self.end(Signal::TERM);
            drop(descendants);
            let (code, how) = match &end {
                End::Exited(status) if status.success() => return Ok(0),
                End::Exited(status) => {
                    (process::exit_code(*status), format!("{} ended with {status}", self.launcher.name()))
                }
                End::Lost(lost) => {
                    (1, format!("the program was ended, since {} fell silent", lost.join(", ")))
                }
            };
            if restarts == limit {
                self.output.note(format_args!("{how}, and --max-restarts is {limit}"));
                return Ok(code);
            }
            if !input.can_be_repeated() {
                self.output.note(format_args!(
                    "{how}, and there was no room to keep its input for a restart; give it a file"
                ));
                return Ok(code);
            }
            let ended = Instant::now();
            while ended.elapsed() < SIGNAL_LAG {
                self.pause()?;
            }
            restarts += 1;
            self.output.note(format_args!("{how}; restart {restarts} of {limit}"));
            lost = if let End::Lost(lost) = end { lost } else { Vec::new() };
        }
    }

    fn pause(&self) -> Result<(), Halt> {
        self.events.pause(self.program.as_ref().map(Pid::from_child))
    }

    fn spawn(&self, command: &mut Command) -> Result<Child> {
        command.spawn().with_context(|| format!("cannot start {}", self.launcher.name()))
    }

    /// Starts one process on each of the `machines`, or with none on the launcher's first.
    fn on_each(&self, machines: &[impl AsRef<str>]) -> Command {
        let placement =
            Placement { shares: machines.iter().map(|it| (it.as_ref(), 1)).collect(), is_crowded: false };
        let mut command = self.launcher.command(machines.len().max(1) as u32, &placement, &[""; 0]);
        command.stdin(Stdio::null());
        command
    }

    /// If the launcher has drawn the id, lets the job begin where rank 0 will run. Gives the exit code if that is refused.
    fn permit(&self, machines: &Machines) -> Result<Option<u8>, Halt> {
        let Some(id) = &self.new_id else { return Ok(None) };
        // Under Slurm, the MPIs order the machines themselves. So each gets a process, and the first one acts.
        let mut command = self.on_each(&machines.in_use());
        command.arg(env::current_exe().context("cannot find my own program")?);
        command.args(["new", "--drawn", id]).args(env::var_os(STORE)).stdout(Stdio::null());
        let (mut launch, deadline) = (self.spawn(&mut command)?, Instant::now() + 3 * self.patience);
        loop {
            match launch.try_wait().context("cannot wait for a process")? {
                Some(status) => return Ok(Some(process::exit_code(status)).filter(|&it| it != 0)),
                None if Instant::now() < deadline => self.pause()?,
                None => return Err(anyhow!("rank 0's machine has not made the job's folder in time").into()),
            }
        }
    }

    /// Starts the heartbeats of the `machines`, in place of any earlier ones.
    fn watch(&mut self, machines: &[String]) -> Result<()> {
        self.watch.take().iter_mut().for_each(|it| kill(&mut it.launch));
        if !machines.is_empty() {
            let watch = Watch::start(self.on_each(machines), machines.len());
            self.watch = Some(watch.context("cannot watch the machines")?);
        }
        Ok(())
    }

    /// Starts the program, and waits until it ends or loses a machine.
    fn attempt(&mut self, machines: &Machines, restarts: u32, input: Stdio) -> Result<End, Halt> {
        let is_ours = |name: &String| name.starts_with("COSCATTER_") || name == TEMPORARY_STORE;
        let names = env::vars_os().filter_map(|(name, _)| name.into_string().ok()).filter(is_ours);
        let names = Vec::from_iter(
            names.filter(|it| it != RESTARTS).chain([RESTARTS, MpiStart::VARIABLE].map(Into::into)),
        );
        let mut command =
            self.launcher.command(self.args.ranks, &machines.placement(self.args.ranks), &names);
        command.args(&self.args.program).env(RESTARTS, restarts.to_string()).stdin(input);
        let job = LaunchedJob::of_launcher().context("the launcher has named no job")?.id;
        let start = MpiStart { job, name: Key::new_secret()[..16].into(), fences: self.has_lost_ranks };
        command.env(MpiStart::VARIABLE, start.value());
        let in_use = machines.in_use();
        self.watch(&in_use)?;
        while self.launcher.must_start_in_turn()
            && self.watch.as_mut().is_some_and(|it| it.is_starting() && it.silence() < self.patience)
        {
            self.pause()?;
        }
        self.program = Some(self.spawn(&mut command)?);
        self.has_started = true;
        // It holds the input's end.
        drop(command);
        loop {
            if let Some(status) = self.program.as_mut().and_then(|it| it.try_wait().ok()?) {
                return Ok(End::Exited(status));
            }
            if self.watch.as_mut().is_some_and(|it| it.silence() > self.patience) {
                // If none answers, the fault may be with the scheduler or with this machine, and the program may be well.
                let lost = self.silent(&in_use)?;
                let is_over =
                    self.program.as_mut().is_some_and(|it| it.try_wait().is_ok_and(|it| it.is_some()));
                if !is_over && (1..in_use.len()).contains(&lost.len()) {
                    return Ok(End::Lost(lost));
                }
                self.watch(&in_use)?;
            }
            self.pause()?;
        }
    }

    /// Gives the launchers `--grace` to end their processes. Says how that of the program has ended, if it had started.
    fn end(&mut self, signal: Signal) -> Option<ExitStatus> {
        let (mut program, mut watch) = (self.program.take(), self.watch.take().map(|it| it.launch));
        let runs = |launch: &mut Child| launch.try_wait().is_ok_and(|it| it.is_none());
        for (launch, signal) in [(&mut program, signal), (&mut watch, Signal::TERM)] {
            if let Some(launch) = launch.as_mut().and_then(|it| runs(it).then_some(it)) {
                let _ = kill_process(Pid::from_child(launch), signal);
            }
        }
        let asked = Instant::now();
        while program.iter_mut().chain(&mut watch).any(runs)
            && asked.elapsed() < self.args.grace
            && !matches!(self.events.pause(None), Err(Halt::Hurried))
        {}
        watch.iter_mut().for_each(kill);
        program.iter_mut().for_each(kill);
        program?.wait().ok()
    }
}

/// Its daemons on other machines end their processes once they miss it.
fn kill(launch: &mut Child) {
    if launch.try_wait().is_ok_and(|it| it.is_none()) {
        let _ = kill_process_group(Pid::from_child(launch), Signal::KILL);
        let _ = launch.wait();
    }
}
