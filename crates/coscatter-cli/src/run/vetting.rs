//! Whether a spare was started for the job that it has met. The last case and the next have that key and those seeds too.

use super::args::Args;
use anyhow::{Result, bail};
use coscatter::Config;
use coscatter::observe::{Likeness, NamedTraits, Reply, TEMPORARY_STORE};

/// False while that can't be told.
///
/// # Errors
/// If the spare may have been started for another case.
pub fn is_spare_of(job: &Reply, args: &Args, config: &Config) -> Result<bool> {
    let Some(id) = job.history.map(|it| it.0) else { return Ok(false) };
    // The ranks compare the world's name.
    if args.replace == Some(Some(id)) || config.world.is_some() {
        return Ok(true);
    }
    let default = std::env::var_os(TEMPORARY_STORE).filter(|_| args.store.is_none());
    let store = config.store.as_deref().filter(|it| Some(it.as_os_str()) != default.as_deref());
    match Likeness::ask(&NamedTraits::here(store), config, &job.voters) {
        Likeness::Alike => Ok(true),
        Likeness::Unknown => Ok(false),
        Likeness::DiffersIn(what) => bail!(
            "this spare may be for another case than the job that runs at its seeds: it differs from all of that job's \
             launchers in {what}. If it is for that job, add --replace={id:016x}. For later jobs, give each case's \
             launchers and spares a COSCATTER_WORLD of their own"
        ),
    }
}

/// Fails if the spare has run ranks of the history `stored`, and the job has begun another without having heard of that.
pub fn demand_history(job: &Reply, args: &Args, stored: Option<u64>) -> Result<()> {
    match job.history.map(|it| it.0).zip(stored) {
        Some((id, stored)) if id != stored && args.replace != Some(Some(id)) => bail!(
            "this spare's store has commits that the job at its seeds lacks: that job began from nothing. To go on from those \
             commits, end it, and start the machines that had the ranks before. To serve it all the same, give this spare \
             an empty store, or add --replace={id:016x}"
        ),
        _ => Ok(()),
    }
}
