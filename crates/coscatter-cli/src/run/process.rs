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
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::Duration;
use std::{fs, iter, thread};

/// The signals that ask a job to end.
pub const ENDING: [i32; 4] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM];

/// How the launcher tells the supervisor of a second request to stop.
pub const HURRY: i32 = SIGALRM;

/// Catches the signals that are passed on to the ranks, SIGCHLD, and `more`. Call it before any thread starts.
pub fn catch_signals(more: &[i32]) -> Result<Signals> {
    // Under nohup, SIGHUP stays ignored all the way down to the ranks.
    let ignored = processes::field("self", "SigIgn:").and_then(|mask| u64::from_str_radix(&mask, 16).ok());
    let nohup = ignored.is_some_and(|mask| mask & (1 << (SIGHUP - 1)) != 0);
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

fn is_ours(pid: Pid) -> bool {
    // Ids can be reused between two readings, so the way up may have a circle.
    const MOST_GENERATIONS: usize = 256;
    iter::successors(parent(pid), |&it| parent(it)).take(MOST_GENERATIONS).any(|it| it == process::getpid())
}

/// For a session's leader: the process groups of its descendants, other than its own and the `known` ones.
pub fn stray_groups(known: &HashSet<Pid>) -> HashSet<Pid> {
    let us = process::getpid();
    let groups = all().filter_map(|pid| Some((pid, group_and_session(pid)?.0)));
    groups
        .filter(|&(pid, group)| group != us && !known.contains(&group) && is_ours(pid))
        .map(|it| it.1)
        .collect()
}

/// Signals the processes of `groups`, but for a `timeout` beside its command: that would send the command two more.
pub fn signal_once(groups: &HashSet<Pid>, signal: Signal) {
    let members = all().filter_map(|pid| Some((pid, group_and_session(pid)?.0)));
    let members: HashMap<Pid, Pid> = members.filter(|(_, group)| groups.contains(group)).collect();
    let is_timeout = |pid: &Pid| fs::read(format!("/proc/{pid}/comm")).is_ok_and(|it| it == b"timeout\n");
    let parents = members.keys().filter_map(|&pid| parent(pid)).filter(|it| members.contains_key(it));
    let timeouts: HashSet<Pid> = parents.filter(is_timeout).collect();
    let timed: HashSet<Pid> = timeouts.iter().map(|it| members[it]).collect();
    for &group in groups.difference(&timed) {
        let _ = process::kill_process_group(group, signal);
    }
    for (&pid, _) in members.iter().filter(|(pid, group)| timed.contains(group) && !timeouts.contains(pid)) {
        let _ = process::kill_process(pid, signal);
    }
}

/// For a session's leader: the process groups of its children, other than its own.
pub fn orphaned_groups() -> HashSet<Pid> {
    let groups = children().filter_map(|pid| Some(group_and_session(pid)?.0));
    groups
        .filter(|&group| group != process::getpid() && process::test_kill_process_group(group).is_ok())
        .collect()
}

/// The further process groups of the commands that shells in `groups` have started, and so on downwards.
pub fn groups_of_commands(groups: &HashSet<Pid>) -> HashSet<Pid> {
    const SHELLS: [&str; 9] = ["ash", "bash", "busybox", "csh", "dash", "ksh", "sh", "tcsh", "zsh"];
    let is_shell = |pid: Pid| {
        fs::read_link(format!("/proc/{pid}/exe")).is_ok_and(|path| SHELLS.iter().any(|it| path.ends_with(it)))
    };
    let group = |pid| Some(group_and_session(pid)?.0);
    let steps: Vec<(Pid, Pid)> = all()
        .filter_map(|pid| {
            let parent = parent(pid)?;
            Some((group(parent)?, group(pid)?)).filter(|(from, to)| from != to && is_shell(parent))
        })
        .collect();
    let mut reached = groups.clone();
    loop {
        let before = reached.len();
        for (from, to) in &steps {
            if reached.contains(from) {
                reached.insert(*to);
            }
        }
        if reached.len() == before {
            return &reached - groups;
        }
    }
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
            && (session == us || is_ours(pid))
            && fs::read(format!("/proc/{pid}/environ")).is_ok_and(has_them)
        {
            let _ = process::kill_process_group(group, Signal::KILL);
        }
    }
}
