//! This process's ancestors, as `/proc` shows them.

use std::fs;

/// How the name of the file begins that a running rank holds open.
pub(crate) const LOCATOR: &str = "coscatter-badge";

pub(super) fn is_running_rank(pid: &str) -> bool {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let mut files = descriptors.filter_map(|it| fs::read_link(it.path()).ok());
    files.any(|file| file.to_string_lossy().starts_with(&format!("/memfd:{LOCATOR}")))
}

pub(super) fn field(pid: &str, name: &str) -> Option<String> {
    let status = fs::read(format!("/proc/{pid}/status")).ok()?;
    Some(String::from_utf8_lossy(&status).lines().find_map(|line| line.strip_prefix(name))?.trim().to_owned())
}

/// The ids of this process's ancestors, the nearest first.
pub(crate) fn ancestors() -> impl Iterator<Item = String> {
    std::iter::successors(field("self", "PPid:"), |pid| field(pid, "PPid:"))
}

/// A field of a process's `stat`, by its number in proc(5).
fn statistic(pid: &str, number: usize) -> Option<String> {
    let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
    Some(String::from_utf8_lossy(&stat).rsplit_once(") ")?.1.split(' ').nth(number - 3)?.to_owned())
}

/// When a process started, in ticks since the boot.
pub(crate) fn started_at(pid: &str) -> Option<String> {
    statistic(pid, 22)
}

/// Whether a process leads a session that has a terminal.
pub(super) fn has_own_terminal(pid: &str) -> bool {
    statistic(pid, 6).is_some_and(|session| session == pid) && statistic(pid, 7).is_some_and(|it| it != "0")
}

pub(super) fn command_line(pid: &str) -> Vec<u8> {
    fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default()
}

/// A process's name, up to the first dot. It is empty for a script, whose first word and file are its interpreter's.
///
/// The file alone would not do: a launcher's may be a link to one of another name, or hidden from this user.
pub(super) fn program_name(pid: &str) -> Option<String> {
    let (name, command_line) = (field(pid, "Name:")?, command_line(pid));
    let first_word = String::from_utf8_lossy(command_line.split(|&byte| byte == 0).next()?).into_owned();
    let paths = [Some(first_word.into()), fs::read_link(format!("/proc/{pid}/exe")).ok()];
    let mut files =
        paths.iter().flatten().filter_map(|it| Some(it.file_name()?.to_string_lossy().into_owned()));
    let file = files.find(|it| it.starts_with(&name)).unwrap_or_default();
    // The kernel cuts a name to 15 bytes.
    let name = if name.len() == 15 || file.is_empty() { file } else { name };
    name.split('.').next().map(str::to_owned)
}
