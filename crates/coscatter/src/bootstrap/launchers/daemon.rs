//! Finds the launchers' daemons among this process's ancestors.

use super::ancestry::{ancestors, command_line, field, program_name};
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
                let handed_down = Variables::of_process(&child).unwrap_or_default();
                return Some(Nearest { daemon, handed_down });
            }
            child = pid;
        }
        None
    }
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
