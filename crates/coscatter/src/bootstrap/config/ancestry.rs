//! Which launcher started this process. Variables alone don't tell: `sbatch` and `srun` pass on those of the rank that
//! called them, and a job that believed those would fall apart into worlds of one.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;

/// Set by `coscatter run`, to tell its `COSCATTER_RANK` from one that a script of the user's has set.
pub const LAUNCHED_RANK: &str = "LAUNCHED_COSCATTER_RANK";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Launcher {
    Ours,
    OpenMpi,
    Mpich,
    SlurmStep,
    /// It starts a script, and no rank.
    SlurmBatch,
}

/// The variables that say that a launcher has started a rank.
const MARKS: [(&str, Launcher); 5] = [
    (LAUNCHED_RANK, Launcher::Ours),
    ("OMPI_COMM_WORLD_RANK", Launcher::OpenMpi),
    ("PMI_RANK", Launcher::Mpich),
    ("PMI_ID", Launcher::Mpich),
    ("SLURM_PROCID", Launcher::SlurmStep),
];

/// The nearest ancestor that is a known launcher.
pub(super) struct Nearest {
    pub launcher: Launcher,
    /// The environment of the process that it started, as in `/proc`.
    pub handed_down: Vec<u8>,
}

impl Nearest {
    pub fn find() -> Option<Nearest> {
        let mut child = "self".to_owned();
        for pid in ancestors() {
            if let Some(launcher) = launcher(&pid) {
                return Some(Nearest {
                    launcher,
                    handed_down: fs::read(format!("/proc/{child}/environ")).ok()?,
                });
            }
            child = pid;
        }
        None
    }

    /// Whether this launcher is one that sets that variable for a rank.
    pub fn sets(&self, rank_variable: &str) -> bool {
        let mark = if rank_variable == "COSCATTER_RANK" { LAUNCHED_RANK } else { rank_variable };
        MARKS.contains(&(mark, self.launcher))
    }

    /// The other launchers' marks that this one only passed on. One that was set further down stands.
    pub fn inherited(&self, variables: &BTreeMap<String, OsString>) -> Vec<&'static str> {
        let is_handed_down = |name: &str| {
            let Some(value) = variables.get(name) else { return false };
            let entry = [name.as_bytes(), b"=", value.as_encoded_bytes()].concat();
            self.handed_down.split(|&byte| byte == 0).any(|it| it == entry)
        };
        let foreign = MARKS.into_iter().filter(|&(_, owner)| owner != self.launcher);
        foreign.map(|(name, _)| name).filter(|name| is_handed_down(name)).collect()
    }
}

pub(super) fn field(pid: &str, name: &str) -> Option<String> {
    let status = fs::read(format!("/proc/{pid}/status")).ok()?;
    Some(String::from_utf8_lossy(&status).lines().find_map(|line| line.strip_prefix(name))?.trim().to_owned())
}

/// The ids of this process's ancestors, the nearest first.
pub(super) fn ancestors() -> impl Iterator<Item = String> {
    std::iter::successors(field("self", "PPid:"), |pid| field(pid, "PPid:"))
}

/// The ancestors that may be ranks. A launcher is none, and has thousands of descriptors.
pub(crate) fn ancestors_below_launcher() -> impl Iterator<Item = String> {
    ancestors().take_while(|pid| launcher(pid).is_none())
}

/// The process that the nearest launcher has started: this one, or an ancestor.
pub(crate) fn script_of_rank() -> Option<String> {
    let mut child = std::process::id().to_string();
    for pid in ancestors() {
        if let Some(launcher) = launcher(&pid) {
            return (launcher != Launcher::SlurmBatch).then_some(child);
        }
        child = pid;
    }
    None
}

/// When a process started, in ticks since the boot.
pub(crate) fn started_at(pid: &str) -> Option<String> {
    let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
    Some(String::from_utf8_lossy(&stat).rsplit_once(") ")?.1.split(' ').nth(19)?.to_owned())
}

/// A process's name. It is empty for a script, whose first word and file are its interpreter's.
///
/// The file alone would not do: a launcher's may be a link to one of another name, or hidden from this user.
fn program_name(pid: &str, command_line: &[u8]) -> Option<String> {
    let name = field(pid, "Name:")?;
    let first_word = String::from_utf8_lossy(command_line.split(|&byte| byte == 0).next()?).into_owned();
    let paths = [Some(first_word.into()), fs::read_link(format!("/proc/{pid}/exe")).ok()];
    let mut files =
        paths.iter().flatten().filter_map(|it| Some(it.file_name()?.to_string_lossy().into_owned()));
    let file = files.find(|it| it.starts_with(&name)).unwrap_or_default();
    // The kernel cuts a name to 15 bytes.
    Some(if name.len() == 15 || file.is_empty() { file } else { name })
}

pub(super) fn launcher(pid: &str) -> Option<Launcher> {
    let command_line = || fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    let has = |words: &str| String::from_utf8_lossy(&command_line()).contains(words);
    let name = program_name(pid, &command_line())?;
    match name.split('.').next()? {
        "slurmstepd" if has(".batch]") || has(".interactive]") => Some(Launcher::SlurmBatch),
        "slurmstepd" => Some(Launcher::SlurmStep),
        "hydra_pmi_proxy" | "hydra_bstrap_proxy" => Some(Launcher::Mpich),
        // Other MPIs use the last two names too, and their marks are then no foreign ones.
        "orted" | "prted" | "orterun" | "prterun" | "prte" | "mpirun" | "mpiexec" => {
            std::env::var_os("OMPI_COMM_WORLD_RANK").map(|_| Launcher::OpenMpi)
        }
        _ => {
            let line = command_line();
            let mut words = line.split(|&byte| byte == 0).skip(1);
            let id = words
                .next()
                .filter(|it| *it == b"supervise")
                .and(words.next())?
                .strip_prefix(b"--launcher=")?;
            id.iter().all(u8::is_ascii_digit).then_some(Launcher::Ours)
        }
    }
}
