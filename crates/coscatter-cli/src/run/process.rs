//! What launcher and supervisor both need from Linux: signals, exit codes and their descendants.

use crate::processes;
use anyhow::{Context, Result};
use nix::sys::signal::SigSet;
use nix::unistd;
use rustix::io::Errno;
use rustix::process::{self, Pid, Signal, WaitOptions};
use signal_hook::consts::{
    SIGALRM, SIGCHLD, SIGCONT, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGTSTP, SIGUSR1, SIGUSR2,
};
use signal_hook::iterator::Signals;
use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};
use std::{fs, iter, thread};

/// The signals that ask a job to end.
pub const ENDING: [i32; 4] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM];

/// How the launcher tells the supervisor of a second request to stop.
pub const HURRY: i32 = SIGALRM;

/// A scheduler signals the processes of a job one by one, so a rank may die of a request to stop before we have it.
pub const SIGNAL_LAG: Duration = Duration::from_millis(500);

/// Catches the signals that are passed on to the ranks, SIGCHLD, and `more`. Call it before any thread starts.
pub fn catch_signals(more: &[i32]) -> Result<Signals> {
    // Under nohup, SIGHUP stays ignored all the way down to the ranks.
    let nohup = ignores("self", SIGHUP);
    let ending = ENDING.into_iter().filter(|&signal| !(nohup && signal == SIGHUP));
    let others = [SIGUSR1, SIGUSR2, SIGTSTP, SIGCONT, SIGCHLD].into_iter().chain(more.iter().copied());
    let caught: Vec<i32> = ending.chain(others).collect();
    let signals = Signals::new(&caught).context("cannot catch signals")?;
    // A mask is inherited, and a parent that waits by signalfd may have left these blocked.
    let mask: SigSet = caught.into_iter().filter_map(|signal| signal.try_into().ok()).collect();
    mask.thread_unblock().context("cannot unblock signals")?;
    Ok(signals)
}

/// The code that a shell would give for this end.
pub fn exit_code(status: ExitStatus) -> u8 {
    status.code().or(status.signal().map(|signal| 128 + signal)).unwrap_or(1) as u8
}

/// Reaps a child that has ended, if there is one.
pub fn reap() -> Option<(Pid, ExitStatus)> {
    let (pid, status) = process::wait(WaitOptions::NOHANG).ok()??;
    Some((pid, ExitStatus::from_raw(status.as_raw())))
}

/// Whether any child is left. Those that have ended are reaped.
pub fn has_children() -> bool {
    while reap().is_some() {}
    !process::wait(WaitOptions::NOHANG).is_err_and(|error| error == Errno::CHILD)
}

/// Covers the case that launcher and supervisor are killed at the same moment.
pub fn die_with_us(command: &mut Command) {
    let supervisor = process::getpid();
    let arm = move || {
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        if process::getppid() == Some(supervisor) { Ok(()) } else { Err(Errno::SRCH.into()) }
    };
    // SAFETY: between fork and exec the closure makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(arm) };
}

/// Makes orphans among our descendants our children, and kills them all when it is dropped.
///
/// Process groups would not do: a daemon leaves its group, but it cannot leave its ancestors.
pub struct Descendants {
    /// Children from before our `exec`, such as the `gzip` of `> >(gzip)`. They are not ours to end.
    inherited: Vec<Pid>,
}

impl Descendants {
    pub fn adopt() -> Result<Descendants> {
        process::set_child_subreaper(Some(process::getpid())).context("cannot become a subreaper")?;
        Ok(Descendants { inherited: if has_children() { children().collect() } else { Vec::new() } })
    }

    /// Kills nobody.
    pub fn spare(self) {
        std::mem::forget(self);
    }
}

impl Drop for Descendants {
    fn drop(&mut self) {
        // Each pass kills one generation, whose children then become ours.
        while has_children() {
            let ours = children().filter(|pid| !self.inherited.contains(pid));
            // A child's id can't be reused until we reap it, so this never hits a stranger.
            let killed = ours.filter(|&pid| process::kill_process(pid, Signal::KILL).is_ok()).count();
            if killed == 0 {
                return; // What is left was inherited or runs as another user, and could be waited for forever.
            }
            thread::sleep(Duration::from_millis(5));
        }
    }
}

fn all() -> impl Iterator<Item = Pid> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
}

fn parent(pid: Pid) -> Option<Pid> {
    Pid::from_raw(processes::parent(pid.as_raw_pid() as u32)? as i32)
}

fn children() -> impl Iterator<Item = Pid> {
    all().filter(|&pid| parent(pid) == Some(process::getpid()))
}

/// Unlike rustix's calls, these allow for the 0 of a kernel's thread.
fn group_and_session(pid: Pid) -> Option<(Pid, Pid)> {
    let pid = Some(unistd::Pid::from_raw(pid.as_raw_pid()));
    Pid::from_raw(unistd::getpgid(pid).ok()?.as_raw()).zip(Pid::from_raw(unistd::getsid(pid).ok()?.as_raw()))
}

/// How many generations it is below this process.
fn depth(pid: Pid) -> Option<usize> {
    // Ids can be reused between two readings, so the way up may have a circle.
    const MOST_GENERATIONS: usize = 256;
    iter::successors(parent(pid), |&it| parent(it))
        .take(MOST_GENERATIONS)
        .position(|it| it == process::getpid())
}

fn is_timeout(pid: Pid) -> bool {
    fs::read(format!("/proc/{pid}/comm")).is_ok_and(|it| it == b"timeout\n")
}

/// `process` is an id, or `self`.
fn ignores(process: impl Display, signal: i32) -> bool {
    let ignored = processes::field(process, "SigIgn:").and_then(|mask| u64::from_str_radix(&mask, 16).ok());
    ignored.is_some_and(|mask| mask & (1 << (signal - 1)) != 0)
}

/// For a session's leader: its descendants' groups, other than its own and the `known` ones, each with its topmost process.
///
/// Parents come before their children.
fn stray_groups(known: &HashSet<Pid>) -> Vec<(Pid, Pid)> {
    let groups = all().filter_map(|pid| Some((group_and_session(pid)?.0, pid)));
    let strays = groups.filter(|(group, _)| *group != process::getpid() && !known.contains(group));
    let mut strays = Vec::from_iter(strays.filter_map(|(group, pid)| Some((depth(pid)?, group, pid))));
    strays.sort_by_key(|it| it.0);
    let mut seen = HashSet::new();
    strays.into_iter().filter(|it| seen.insert(it.1)).map(|(_, group, pid)| (group, pid)).collect()
}

/// Stops the `ranks`' groups and all below them. A shell with job control must not see its command stop: it would run the next.
pub fn stop_all(ranks: &HashSet<Pid>) {
    const PATIENCE: Duration = Duration::from_secs(1);
    ranks.iter().for_each(|&group| _ = process::kill_process_group(group, Signal::STOP));
    let runs = |pid: Pid| processes::field(pid, "State:").is_some_and(|it| !it.starts_with(['T', 't', 'Z']));
    let began = Instant::now();
    for (group, top) in stray_groups(ranks) {
        while parent(top).is_some_and(|it| it != process::getpid() && runs(it)) && began.elapsed() < PATIENCE
        {
            thread::sleep(Duration::from_millis(1));
        }
        let _ = process::kill_process_group(group, Signal::STOP);
    }
}

/// Undoes [`stop_all`], from the bottom up.
pub fn continue_all(ranks: &HashSet<Pid>) {
    let strays = stray_groups(ranks).into_iter().rev().map(|(group, _)| group);
    strays
        .chain(ranks.iter().copied())
        .for_each(|group| _ = process::kill_process_group(group, Signal::CONT));
}

/// Signals the processes of `groups`, but for a `timeout` beside its command: that would send the command two more.
pub fn signal_once(groups: &HashSet<Pid>, signal: Signal) {
    let members = all().filter_map(|pid| Some((pid, group_and_session(pid)?.0)));
    let members: HashMap<Pid, Pid> = members.filter(|(_, group)| groups.contains(group)).collect();
    let parents = members.keys().filter_map(|&pid| parent(pid)).filter(|it| members.contains_key(it));
    let timeouts: HashSet<Pid> = parents.filter(|&it| is_timeout(it)).collect();
    let timed: HashSet<Pid> = timeouts.iter().map(|it| members[it]).collect();
    let singly = members.iter().filter(|(pid, group)| timed.contains(group) && !timeouts.contains(pid));
    let mut singly = Vec::from_iter(singly.map(|(&pid, _)| pid));
    // A script must have the signal before its command dies of it, or it would run the next.
    singly.sort_by_cached_key(|&pid| depth(pid));
    groups.difference(&timed).for_each(|&group| _ = process::kill_process_group(group, signal));
    singly.into_iter().for_each(|pid| _ = process::kill_process(pid, signal));
}

/// For a session's leader: sends `signal` to its children's groups, or SIGTERM to those that ignore it, and gives the groups.
pub fn ask_orphans(signal: Signal) -> HashSet<Pid> {
    let orphans = children().filter_map(|pid| Some((group_and_session(pid)?.0, pid)));
    let orphans: HashMap<Pid, Pid> = orphans
        .filter(|&(group, _)| group != process::getpid() && process::test_kill_process_group(group).is_ok())
        .collect();
    // A shell's `&` has a command ignore SIGINT.
    let (deaf, others): (HashSet<Pid>, HashSet<Pid>) =
        orphans.keys().partition(|group| ignores(orphans[group], signal.as_raw()));
    signal_once(&others, signal);
    signal_once(&deaf, Signal::TERM);
    &deaf | &others
}

/// The groups of each `timeout` that a shell in `groups` has started, and so on downwards.
pub fn timed_commands(groups: &HashSet<Pid>) -> HashSet<Pid> {
    const SHELLS: [&str; 9] = ["ash", "bash", "busybox", "csh", "dash", "ksh", "sh", "tcsh", "zsh"];
    let is_shell = |pid: &Pid| {
        fs::read_link(format!("/proc/{pid}/exe")).is_ok_and(|path| SHELLS.iter().any(|it| path.ends_with(it)))
    };
    let mut reached = groups.clone();
    for (group, top) in stray_groups(groups) {
        let shells_group = parent(top).filter(is_shell).and_then(group_and_session);
        if is_timeout(top) && shells_group.is_some_and(|it| reached.contains(&it.0)) {
            reached.insert(group);
        }
    }
    &reached - groups
}

/// For a session's leader: kills its descendants' groups, other than the `known` ones, in which a process has `variable`, as `NAME=value`.
///
/// In another session it must also have our own `launch`, since the ranks of an inner launch have the same numbers as ours.
pub fn kill_strays_with(variable: &str, launch: &[u8], known: &HashSet<Pid>) {
    let us = process::getpid();
    for pid in all() {
        let Some((group, session)) = group_and_session(pid) else { continue };
        let has_them = |all: Vec<u8>| {
            let has = |entry: &[u8]| all.split(|&byte| byte == 0).any(|it| it == entry);
            has(variable.as_bytes()) && (session == us || has(launch))
        };
        if group != us
            && !known.contains(&group)
            && (session == us || depth(pid).is_some())
            && fs::read(format!("/proc/{pid}/environ")).is_ok_and(has_them)
        {
            let _ = process::kill_process_group(group, Signal::KILL);
        }
    }
}
