//! Runs named steps, each in a process of its own, as soon as the steps before it have ended.

use crate::workspace::target_dir;
use anyhow::{Context, Result, ensure};
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};
use xshell::Shell;

/// What a step may run beside.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// Busy on cores and disk, and indifferent to time. Runs beside any step that is not `Timed`.
    Build,
    /// Has timeouts, ports and stores. Waits for every build, and runs beside `Simulated` steps alone.
    Timed,
    /// Has neither clock nor disk, so it takes only the time that other steps leave idle.
    Simulated,
}

pub struct Step {
    pub name: &'static str,
    pub kind: Kind,
    /// Earlier steps that must have passed.
    pub needs: &'static [&'static str],
    pub run: fn(&Shell) -> Result<()>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Waiting,
    Running,
    Passed,
    Failed,
    /// A step that it needs has not passed.
    Blocked,
}

/// The steps that are named, and all that they need, in their order. No names means all.
pub fn select<'a>(steps: &'a [Step], names: &[String]) -> Vec<&'a Step> {
    let mut chosen: Vec<&Step> = Vec::new();
    for step in steps.iter().rev() {
        let is_needed = chosen.iter().any(|later| later.needs.contains(&step.name));
        if names.is_empty() || is_needed || names.iter().any(|name| name == step.name) {
            chosen.insert(0, step);
        }
    }
    chosen
}

/// The next waiting step whose state can change, and its new state.
fn next(steps: &[&Step], states: &[State], side_by_side: bool) -> Option<(usize, State)> {
    let is_open = |at: &usize| matches!(states[*at], State::Waiting | State::Running);
    (0..steps.len()).filter(|&at| states[at] == State::Waiting).find_map(|at| {
        let step = steps[at];
        let is_needed = |earlier: &usize| step.needs.contains(&steps[*earlier].name);
        let must_wait = (0..at).filter(is_open).any(|earlier| {
            let is_in_the_way = step.kind == Kind::Timed && steps[earlier].kind != Kind::Simulated;
            !side_by_side || is_in_the_way || is_needed(&earlier)
        });
        let can_run = (0..at).filter(is_needed).all(|earlier| states[earlier] == State::Passed);
        (!must_wait).then_some((at, if can_run { State::Running } else { State::Blocked }))
    })
}

/// Goes on after a failure. Prints each step's output as it ends, and at last every step's time and result.
pub fn run_all(steps: &[&Step], side_by_side: bool) -> Result<()> {
    let (logs, began, (sender, endings)) = (target_dir()?.join("steps"), Instant::now(), channel());
    std::fs::create_dir_all(&logs)?;
    let log_of = |step: &Step| logs.join(step.name).with_extension("log");
    let mut states = vec![State::Waiting; steps.len()];
    let mut spans = vec![[Duration::ZERO; 2]; steps.len()];
    loop {
        while let Some((at, state)) = next(steps, &states, side_by_side) {
            (states[at], spans[at]) = (state, [began.elapsed(); 2]);
            if state == State::Running {
                let log = log_of(steps[at]);
                println!("=== {} begins, and writes to {}", steps[at].name, log.display());
                let (mut command, sender) = (command(steps[at], &log)?, sender.clone());
                std::thread::spawn(move || sender.send((at, command.status())));
            }
        }
        if !states.contains(&State::Running) {
            break;
        }
        let (at, status) = endings.recv()?;
        let status = status.with_context(|| format!("cannot start {}", steps[at].name))?;
        states[at] = if status.success() { State::Passed } else { State::Failed };
        spans[at][1] = began.elapsed();
        std::io::stdout().write_all(&std::fs::read(log_of(steps[at]))?)?;
        println!(
            "=== {}: {:?} after {} s",
            steps[at].name,
            states[at],
            (spans[at][1] - spans[at][0]).as_secs()
        );
    }
    println!("\n{:<18} {:>8} {:>8}", "step", "began, s", "took, s");
    for ((step, state), [from, to]) in steps.iter().zip(&states).zip(spans) {
        println!("{:<18} {:>8} {:>8}  {state:?}", step.name, from.as_secs(), (to - from).as_secs());
    }
    println!("{:<18} {:>8} {:>8}", "all", 0, began.elapsed().as_secs());
    let failed = steps.iter().zip(states).filter(|(_, state)| *state != State::Passed);
    let failed: Vec<&str> = failed.map(|(step, _)| step.name).collect();
    ensure!(failed.is_empty(), "these did not pass: {}. See {}", failed.join(" "), logs.display());
    Ok(())
}

fn command(step: &Step, log: &Path) -> Result<Command> {
    let log = File::create(log)?;
    // Unlike its path, this outlasts the step that builds this program again.
    let mut command = Command::new("/proc/self/exe");
    command.args(["test", "--only", step.name]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    Ok(command)
}

/// Runs a step in this process.
pub fn run_one(sh: &Shell, step: &Step) -> Result<()> {
    match step.kind {
        Kind::Build => {}
        // Otherwise the tests' own syncs would wait behind the gigabytes that the builds have written.
        Kind::Timed => rustix::fs::syncfs(File::open(target_dir()?)?)?,
        Kind::Simulated => {
            // SAFETY: the call only reads its argument. A kernel that refuses it merely shares the cores evenly.
            unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) };
        }
    }
    (step.run)(sh)
}

#[cfg(test)]
mod tests {
    use super::State::*;
    use super::*;

    const fn step(name: &'static str, kind: Kind, needs: &'static [&'static str]) -> Step {
        Step { name, kind, needs, run: |_| Ok(()) }
    }

    const STEPS: [Step; 5] = [
        step("build", Kind::Build, &[]),
        step("lint", Kind::Build, &[]),
        step("sim", Kind::Simulated, &["build"]),
        step("tests", Kind::Timed, &["build"]),
        step("chaos", Kind::Timed, &["build"]),
    ];

    #[test]
    fn a_timed_step_runs_beside_simulated_ones_alone() {
        let next = |states: [State; 5]| next(&select(&STEPS, &[]), &states, true);
        assert_eq!(next([Running, Waiting, Waiting, Waiting, Waiting]), Some((1, Running)));
        assert_eq!(next([Running, Passed, Waiting, Waiting, Waiting]), None);
        assert_eq!(next([Passed, Running, Running, Waiting, Waiting]), None);
        assert_eq!(next([Passed, Passed, Running, Waiting, Waiting]), Some((3, Running)));
        assert_eq!(next([Passed, Passed, Passed, Running, Waiting]), None);
    }

    #[test]
    fn a_failure_blocks_only_the_steps_that_need_it() {
        let next = |states: [State; 5]| next(&select(&STEPS, &[]), &states, false);
        assert_eq!(next([Passed, Failed, Passed, Failed, Waiting]), Some((4, Running)));
        assert_eq!(next([Failed, Waiting, Waiting, Waiting, Waiting]), Some((1, Running)));
        assert_eq!(next([Failed, Passed, Waiting, Waiting, Waiting]), Some((2, Blocked)));
    }

    #[test]
    fn a_small_machine_runs_one_step_at_a_time() {
        assert_eq!(next(&select(&STEPS, &[]), &[Running, Waiting, Waiting, Waiting, Waiting], false), None);
    }

    #[test]
    fn a_named_step_brings_those_that_it_needs() {
        let names = Vec::from_iter(select(&STEPS, &["chaos".into()]).iter().map(|step| step.name));
        assert_eq!(names, ["build", "chaos"]);
    }
}
