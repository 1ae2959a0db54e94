//! Which launcher has started this process, and as which rank of which job.
//!
//! Each launcher in [`known`] reads its own variables into a *claim*. Launchers nest, and pass on each other's
//! variables, so [`nesting`] picks the innermost claim. The invariant: a process is a world of one only if no
//! launcher that may have started it says otherwise, or leaves the size open.

mod ancestry;
mod claim;
mod daemon;
mod known;
mod launch;
mod launched;
mod nesting;
mod script;
#[cfg(test)]
mod tests;

pub(crate) use ancestry::{LOCATOR, ancestors, started_at};
pub(crate) use claim::Variables;
pub(crate) use daemon::{Nearest, ancestors_below_launcher};
pub use known::LAUNCHED_RANK;
pub(crate) use known::OUR_LAUNCHER;
pub(crate) use launch::Launch;
pub(crate) use launched::{is_in_interactive_shell, is_started_by};
pub(crate) use script::script_of;

use crate::error::{Error, Result};
use nesting::Innermost;
use std::path::PathBuf;

/// What the launchers' variables say about this process.
#[derive(Default)]
pub(crate) struct Placement {
    /// The rank and the size, unless `COSCATTER_RANK` stands or no launcher is at work. An unknown size reads 1.
    pub rank_and_size: Option<(usize, usize)>,
    pub launch: Option<Launch>,
    /// Why a size of 1 can't be believed.
    pub not_alone: Option<Error>,
    /// Why `COSCATTER_RANK` can't be.
    pub inherited_rank: Option<Error>,
    /// `coscatter run` has started this rank.
    pub is_by_ours: bool,
}

impl Placement {
    /// # Errors
    /// If the innermost launcher's rank or size is no number.
    pub fn find(variables: &Variables, nearest: Option<&Nearest>) -> Result<Placement> {
        let is_by_ours = nesting::is_marked_by_ours(variables, nearest);
        let mut placement = Placement { is_by_ours, ..Placement::default() };
        let is_rank_set = variables.has("COSCATTER_RANK");
        if is_rank_set && variables.get(LAUNCHED_RANK) != variables.get("COSCATTER_RANK") {
            return Ok(placement);
        }
        let innermost = Innermost::find(variables, nearest);
        placement.not_alone = innermost.as_ref().and_then(not_alone);
        if is_rank_set {
            // A launcher of one process may be a rank's wrapper.
            let is_ours = innermost.is_some_and(|it| {
                let is_copy =
                    is_by_ours && (known::OURS.read)(variables).is_some_and(|ours| ours.agrees(&it.claim));
                is_copy || (it.claim.is_alone() && it.claim.rank.name != LAUNCHED_RANK)
            });
            placement.inherited_rank = (!is_ours).then(|| {
                let problem = "is inherited from the `coscatter run` of another job, as its seeds and key may be; \
                               unset the COSCATTER_* variables before you start a job from a rank";
                Error::bad_setting("COSCATTER_RANK", problem)
            });
        } else if let Some(Innermost { launcher, claim, .. }) = innermost {
            let size = claim.size.as_ref().map_or(Ok(1), |size| size.number())?;
            placement.rank_and_size = Some((claim.rank.number()?, size));
            placement.launch = Some(Launch {
                is_named: !(claim.id.is_empty() || claim.is_id_shared),
                id: claim.id,
                rank_variable: claim.rank.name,
                launcher: launcher.name,
                machines: claim.machines,
                home: variables.get("HOME").map(PathBuf::from),
            });
        } else if !variables.has("COSCATTER_SIZE") {
            placement.not_alone = launched::launcher_of_several(nearest).map(|launcher| {
                let problem = format!(
                    "is needed, since this process runs under {launcher} and has none of its variables, as after `env \
                     -i` or `sudo`; pass those on, or set COSCATTER_RANK=0 and COSCATTER_SIZE=1 for a world of one"
                );
                Error::bad_setting("COSCATTER_RANK", problem)
            });
        }
        Ok(placement)
    }
}

fn not_alone(Innermost { launcher, claim, rival }: &Innermost) -> Option<Error> {
    let (name, rank) = (launcher.name, claim.rank.name);
    if claim.size.is_none() {
        let problem = format!(
            "is needed, since {name} has set {rank} and does not say how many ranks it starts; set it to that \
             number, or join from a communicator"
        );
        return Some(Error::bad_setting("COSCATTER_SIZE", problem));
    }
    let (other, its_rank) = (*rival)?;
    let problem = format!(
        "is needed, since {name} ({rank}) says that this rank is alone, and {other} ({its_rank}) does not; set it \
         and COSCATTER_SIZE, or unset the variables of the launcher that has not started this rank"
    );
    Some(Error::bad_setting("COSCATTER_RANK", problem))
}
