//! `coscatter store`: works on the stores of a job that is not running.

use anyhow::Result;
use coscatter::{Restored, restore_stores};
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make copies of a job's stores a job of its own, which then resumes from them
    ///
    /// Run it on the stores of all ranks, on each machine that has some, with one NAME. It changes no result, and can be
    /// repeated if it was cut short.
    Restore {
        /// What the job is given as its store, or one rank's folder `rank-R` in that
        #[arg(required = true, value_name = "FOLDER")]
        folders: Vec<PathBuf>,
        /// Any text that no earlier restore of this job has used, such as today's date and time. It is not COSCATTER_JOB,
        /// which stays as it was
        #[arg(long = "as", value_name = "NAME")]
        name: String,
    },
}

pub fn run(Command::Restore { folders, name }: &Command) -> Result<ExitCode> {
    let stores = restore_stores(folders, name)?;
    for (path, _) in stores.iter().filter(|(_, it)| *it == Restored::WithoutState) {
        crate::complain(format_args!(
            "{} has no intact state, so its rank will count as one on a lost disk",
            path.display()
        ));
    }
    let count = |wanted| stores.iter().filter(|(_, it)| *it == wanted).count();
    let (now, already) = (count(Restored::Now), count(Restored::Already));
    let before = if already > 0 { format!(", and {already} had been") } else { String::new() };
    writeln!(std::io::stdout(), "restored {now} store(s) as `{name}`{before}")?;
    Ok(ExitCode::SUCCESS)
}
