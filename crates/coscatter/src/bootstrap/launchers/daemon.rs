//! Finds the launchers' daemons among this process's ancestors.

use super::ancestry::{ancestors, command_line, field, is_running_rank, program_name, started_at};
use super::claim::Variables;
use super::known::{LAUNCHERS, SUPERVISOR};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Daemon {
    /// It has this name in the table of launchers.
    OfRanks(&'static str),
    /// It starts a batch script, and no rank.
    OfScript,
}

impl Daemon {
    pub fn of(pid: &str) -> Option<Daemon> {
        let command_line = command_line(pid);
        let has = |words: &str| String::from_utf8_lossy(&command_line).contains(words);
        let program = program_name(pid)?;
        // Flux's broker appends its rank to its name, which then is no file's.
        let is_broker =
            || has("flux-broker") && field(pid, "Name:").is_some_and(|it| it.starts_with("flux-broker-"));
        if (program == "slurmstepd" && (has(".batch]") || has(".interactive]"))) || is_broker() {
            return Some(Daemon::OfScript);
        }
        let known = LAUNCHERS.iter().flat_map(|it| it.daemons).copied().find(|name| *name == program);
        known.or_else(|| is_ours(&command_line).then_some(SUPERVISOR)).map(Daemon::OfRanks)
    }
}

/// The nearest ancestor that is a known daemon.
pub(crate) struct Nearest {
    pub daemon: Daemon,
    /// The environment of the process that it started. It is empty if that is another user's.
    pub handed_down: Variables,
}

impl Nearest {
    pub fn find() -> Option<Nearest> {
        let mut child = "self".to_owned();
        for pid in ancestors() {
            if let Some(daemon) = Daemon::of(&pid) {
                return Some(Nearest {
                    daemon,
                    handed_down: Variables::of_process(&child).unwrap_or_default(),
                });
            }
            child = pid;
        }
        None
    }

    /// For a process with no launcher's variables: the daemon's launcher, if the process may be one of several ranks
    /// of it. Below a rank that has joined, it is only a subprocess.
    pub(super) fn launcher_of_several(&self) -> Option<&'static str> {
        let Daemon::OfRanks(daemon) = self.daemon else { return None };
        let launcher = LAUNCHERS.iter().find(|it| it.daemons.contains(&daemon))?;
        let is_alone = (launcher.read)(&self.handed_down).is_some_and(|claim| claim.is_alone());
        (!is_alone && !ancestors_below_launcher().any(|pid| is_running_rank(&pid))).then_some(launcher.name)
    }
}

/// Names the process that `coscatter run` has started as a rank, or else the nearest other launcher: this one, or an
/// ancestor. No other process has that name, on any machine or after any boot.
pub(crate) fn launched_process() -> Option<String> {
    let line = Vec::from_iter([std::process::id().to_string()].into_iter().chain(ancestors()));
    let started = line.windows(2).filter_map(|pair| match Daemon::of(&pair[1])? {
        Daemon::OfRanks(daemon) => Some((daemon != SUPERVISOR, &pair[0])),
        Daemon::OfScript => None,
    });
    let (_, pid) = started.min_by_key(|(is_by_other, _)| *is_by_other)?;
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{boot} {pid} {}", started_at(pid)?))
}

/// The ancestors that may be ranks. A launcher is none, and has thousands of descriptors.
pub(crate) fn ancestors_below_launcher() -> impl Iterator<Item = String> {
    ancestors().take_while(|pid| Daemon::of(pid).is_none())
}

fn is_ours(command_line: &[u8]) -> bool {
    let mut words = command_line.split(|&byte| byte == 0).skip(1);
    let option = words.next().filter(|it| *it == b"supervise").and(words.next());
    option.and_then(|it| it.strip_prefix(b"--launcher=")).is_some_and(|id| id.iter().all(u8::is_ascii_digit))
}
