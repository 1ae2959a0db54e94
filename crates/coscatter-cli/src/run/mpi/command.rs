//! The user's MPI launcher, and the words by which each kind is told how many ranks to start where.

use crate::run::process::die_with_us;
use anyhow::{Context, Result, ensure};
use std::ffi::OsStr;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    OpenMpi,
    /// MPICH, MVAPICH and Intel MPI.
    Hydra,
    Slurm,
    /// It is only given `-n`, which the MPI standard names.
    Other,
}

/// A machine, and how many ranks it gets.
pub type Share<'a> = (&'a str, u32);

/// Where the ranks of one start go.
#[derive(Default)]
pub struct Placement<'a> {
    /// With none, the launcher chooses.
    pub shares: Vec<Share<'a>>,
    /// The machines may get more ranks than the scheduler has given them cores for.
    pub is_crowded: bool,
}

pub struct MpiLauncher {
    words: Vec<String>,
    kind: Kind,
}

impl MpiLauncher {
    /// Asks the `command`, which may have options, what it is.
    pub fn identify(command: &str) -> Result<MpiLauncher> {
        let words = shlex::split(command).filter(|it| !it.is_empty());
        let words = words.context("--mpi needs a command, such as mpirun, with balanced quotes")?;
        let said = Command::new(&words[0]).args(&words[1..]).arg("--version").stdin(Stdio::null()).output();
        let said = said.with_context(|| format!("cannot start {}; name yours as --mpi=COMMAND", words[0]))?;
        Ok(MpiLauncher {
            kind: Kind::of(&String::from_utf8_lossy(&[said.stdout, said.stderr].concat())),
            words,
        })
    }

    pub fn name(&self) -> &str {
        &self.words[0]
    }

    pub fn check_that_it_places(&self) -> Result<()> {
        ensure!(
            self.places(),
            "{} is none of Open MPI's, MPICH's and Slurm's launchers, so it can't be given --machines; give it its own option",
            self.name()
        );
        Ok(())
    }

    pub fn places(&self) -> bool {
        self.kind != Kind::Other
    }

    /// Open MPI's launchers share a folder on each machine. Of two that make it at the same moment, one can fail.
    pub fn must_start_in_turn(&self) -> bool {
        self.kind == Kind::OpenMpi
    }

    /// A command that lacks only its program. The ranks get the `variables` that it is given or inherits.
    pub fn command(&self, ranks: u32, placement: &Placement, variables: &[impl AsRef<OsStr>]) -> Command {
        let mut command = Command::new(self.name());
        command.args(&self.words[1..]).args(self.kind.options(ranks, placement));
        if self.kind == Kind::OpenMpi {
            variables.iter().for_each(|name| _ = command.arg("-x").arg(name));
        }
        // The watch runs beside the program, and a step on a silent node holds its cores. The MPIs call `srun` too.
        command.env("SLURM_OVERLAP", "1").process_group(0);
        die_with_us(&mut command);
        command
    }
}

impl Kind {
    fn of(version: &str) -> Kind {
        let has = |words: &[&str]| words.iter().any(|it| version.contains(it));
        match () {
            _ if has(&["Open MPI", "OpenRTE"]) => Kind::OpenMpi,
            _ if has(&["HYDRA", "Intel(R) MPI"]) => Kind::Hydra,
            _ if has(&["slurm"]) => Kind::Slurm,
            _ => Kind::Other,
        }
    }

    fn options(self, ranks: u32, Placement { shares, is_crowded }: &Placement) -> Vec<String> {
        let counted = Vec::from_iter(shares.iter().map(|(name, ranks)| format!("{name}:{ranks}"))).join(",");
        let each = shares.iter().flat_map(|&(name, ranks)| std::iter::repeat_n(name, ranks as usize));
        let mut options = vec!["-n".to_owned(), ranks.to_string()];
        let mut add = |words: &[&str]| options.extend(words.iter().map(|&it| it.to_owned()));
        if self == Kind::Slurm {
            add(&["--export=ALL", "--kill-on-bad-exit=1", "--no-kill=off"]);
        }
        match self {
            _ if shares.is_empty() => {}
            Kind::OpenMpi => add(&["--host", &counted]),
            Kind::Hydra => add(&["-hosts", &counted]),
            // Any other distribution sorts the nodes, and would move the ranks behind a spare off their stores.
            Kind::Slurm => add(&["--distribution=arbitrary", "--nodelist", &Vec::from_iter(each).join(",")]),
            Kind::Other => unreachable!("it is given no machines"),
        }
        match self {
            Kind::OpenMpi if *is_crowded => add(&["--oversubscribe"]),
            Kind::Slurm if *is_crowded => add(&["--overcommit"]),
            _ => {}
        }
        options
    }
}
