//! `coscatter new`: draws a job's id, and leaves the permit by which that job can begin once.

use crate::run::TemporaryStore;
use anyhow::{Context, Result};
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
#[command(after_long_help = include_str!("help/new.txt"))]
pub struct Args {
    /// The job's store on rank 0's machine [default: the temporary one that `coscatter run` takes for that id]
    folder: Option<PathBuf>,
    /// The id that `coscatter run --mpi` has just drawn. It starts this on each machine, for that of rank 0.
    #[arg(long, hide = true, requires = "folder")]
    drawn: Option<String>,
}

pub fn write(args: &Args) -> Result<ExitCode> {
    if let Some((id, folder)) = args.drawn.as_ref().zip(args.folder.as_ref()) {
        if coscatter::Config::partly_from_env()?.rank == 0 {
            coscatter::observe::make_job(folder, id)?;
        }
        return Ok(ExitCode::SUCCESS);
    }
    let id = coscatter::new_job(args.folder.as_deref())?;
    if args.folder.is_none() {
        TemporaryStore::permit(&id)?;
    }
    writeln!(std::io::stdout(), "{id}").context("cannot print the id")?;
    Ok(ExitCode::SUCCESS)
}
