//! Works out which job and which world a join means. A job has one id, and begins once:
//!
//! 1. A start without an id is a new job. It needs one launch that has all the ranks, and empty stores.
//! 2. A start with an id joins or resumes that job. It begins it only by a permit: see `store::permit`.
//! 3. A launcher's id goes only to the process that it started. A script's child names its world.
//!
//! A join with a higher `COSCATTER_RESTARTS` means the same world again. Any other second use of a name may mean any
//! case, since a rank may have passed over one. It is refused: here within a process, and by [`used`] within a rank.
//! A refusal lasts, or a loop of tries would get past it.

mod used;

pub use crate::os::notes::remove_stale_ids;

use crate::bootstrap::config::Config;
use crate::bootstrap::key::Key;
use crate::bootstrap::launchers::{is_in_interactive_shell, is_started_by};
use crate::error::{Error, Result};
use crate::os::close_on_fork::CloseOnFork;
use crate::store::{MAIN_WORLD, job_in_store, new_job, quoted, world_name};
use coscatter_base::WorldId;
use coscatter_base::codec::encode;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};

/// This process's last join, by a digest of where it was, and by one of its name.
static LAST_JOINS: Mutex<BTreeMap<u64, BTreeMap<u64, LastJoin>>> = Mutex::new(BTreeMap::new());

struct LastJoin {
    is_refused: bool,
    restarts: u32,
}

/// How a join has come by its job's id.
#[derive(Clone, Default, PartialEq)]
pub(crate) enum Origin {
    /// The id is new with this start, or is another launcher's, which can recur.
    #[default]
    New,
    /// `coscatter run` has drawn it for this launch, which has that store.
    Launch(PathBuf),
    /// The user has given it.
    Given,
}

/// One call of the join.
#[derive(Clone, Default)]
pub(crate) struct Joining {
    /// It is empty if the ranks have no way to agree on one.
    pub job: String,
    pub origin: Origin,
    pub world: String,
    pub id: WorldId,
    /// The rank has a script, or has called the join before. So it may be ahead of the other ranks.
    pub is_one_of_several: bool,
    /// Keeps the id from the rank's other processes, for as long as it is open.
    pub reservation: Option<Arc<CloseOnFork>>,
}

impl Joining {
    /// Counts the call, and uses up its name. Call it before anything can fail on this rank alone.
    #[inline(never)] // Its hashers are large, and the caller's stack may be small.
    pub fn begin(config: &Config) -> Result<Joining> {
        let (job, origin) = job_of(config)?;
        let world = world_name(&job, config.world.as_deref()).to_owned();
        let mut joining = Joining { job, origin, world, ..Joining::default() };
        let key = config.key.as_ref().filter(|_| config.size > 1 && !config.is_introduced);
        // With no peers to mistake, a join can only mistake a store. It means to resume if the program has set the id.
        let may_mistake_store = joining.origin != Origin::New && config.is_stored() && !config.sets_job();
        if joining.job.is_empty() || (key.is_none() && !may_mistake_store) {
            return Ok(joining);
        }
        // A set of ports, since a seed's name may lead to other addresses on other machines.
        let ports = BTreeSet::from_iter(config.seeds.iter().map(|seed| seed.port()));
        let place = digest(&(config.rank, config.size, &joining.job, key.map(|it| keyed(it, &ports))));
        let name = digest(&(place, &joining.world));
        joining.is_one_of_several = count(place, name, config.restarts)?;
        if let Some(key) = key {
            let launch = config.launch_id.as_ref().map(|it| keyed(key, it));
            joining.id = WorldId { job: keyed(key, &joining.job), name: keyed(key, &joining.world), launch };
        }
        let Some(launcher) = config.launcher() else { return Ok(joining) };
        let is_child = !is_started_by(launcher, config.rank);
        if is_child && config.size == 1 && is_in_interactive_shell(launcher) {
            return Ok(joining);
        }
        if is_child && config.world.is_none() {
            let problem = format!(
                "is needed, since {launcher} has not started this process itself, but a script or a wrapper, which could \
                 pass over a case. Give each case of a script its own name. For a single case, set \
                 COSCATTER_WORLD={MAIN_WORLD}, or start the program with `exec`"
            );
            return Err(Error::bad_setting("COSCATTER_WORLD", problem));
        }
        // A leftover of the job's last launch holds none of this one's names.
        let start = config.start.as_ref().map(|it| (&it.launch, it.restarts));
        let name = digest(&(start, &config.launch_id, name));
        let this_use = digest(&(name, config.restarts));
        let is_unused = used::claim(launcher, is_child, name, this_use)?;
        // If the earlier process still runs, that is the better thing to say.
        joining.reservation = used::reserve(this_use)?.map(Arc::new);
        if !is_unused {
            return Err(used_name("an earlier process of this rank has used this world's name"));
        }
        joining.is_one_of_several |= is_child;
        Ok(joining)
    }

    /// Fails if the job has no id.
    pub fn demand_id(&self, config: &Config) -> Result<()> {
        if !self.job.is_empty() {
            return Ok(());
        }
        let store = config.store.as_deref().filter(|_| config.is_stored());
        let cure = match store.and_then(job_in_store) {
            Some(job) => format!("To resume the job in its store, set COSCATTER_JOB={}", quoted(&job)),
            None => format!(
                "For a new job, run COSCATTER_JOB=$(coscatter new{}) once on rank 0's machine, and give that id to all ranks",
                store.map_or(String::new(), |it| format!(" {}", quoted(&it.to_string_lossy())))
            ),
        };
        let problem =
            format!("is needed, since no launcher tells these ranks from those of your other jobs. {cure}");
        Err(Error::bad_setting("COSCATTER_JOB", problem))
    }
}

fn job_of(config: &Config) -> Result<(String, Origin)> {
    if !config.job.is_empty() {
        return Ok((config.job.clone(), Origin::Given));
    }
    let launched = config.own_start().map(|start| {
        let origin = if start.job.is_drawn { Origin::Launch(start.store.clone()) } else { Origin::Given };
        (start.job.id.clone(), origin)
    });
    let new = |id| Ok((id, Origin::New));
    let of_launch = |launch: &String| new(format!("{:016x}", digest(launch)));
    match (launched, &config.start) {
        (Some((id, Origin::Given)), _) => Ok((id, Origin::Given)),
        _ if let Some(launch) = &config.launch_id => of_launch(launch),
        (Some(launched), _) => Ok(launched),
        _ if config.size == 1 => new(new_job(None)?),
        // The program has made a world of some of the launch's ranks.
        (_, Some(start)) if start.job.is_whole => of_launch(&start.launch),
        _ => new(String::new()),
    }
}

fn used_name(how: &str) -> Error {
    let problem = format!(
        "{how}, so two cases could be confused. Give each case its own COSCATTER_WORLD. To try one case again, raise \
         COSCATTER_RESTARTS for each try. Until this rank is started anew, the name stays refused"
    );
    Error::bad_setting("COSCATTER_WORLD", problem)
}

/// Notes this process's use of `name`, and says whether it has called the join in that `place` before, under any.
fn count(place: u64, name: u64, restarts: u32) -> Result<bool> {
    let mut all = LAST_JOINS.lock().unwrap_or_else(PoisonError::into_inner);
    let by_name = all.entry(place).or_default();
    let has_called = !by_name.is_empty();
    let is_refused = by_name.get(&name).is_some_and(|last| last.is_refused || restarts <= last.restarts);
    by_name.insert(name, LastJoin { is_refused, restarts });
    if is_refused { Err(used_name("this process has used this world's name")) } else { Ok(has_called) }
}

/// Posts and the names of files are open to others, who must not be able to try out guesses.
pub(crate) fn keyed(key: &Key, value: &impl Serialize) -> u64 {
    first_word(key.tag(&[b"world id", &encode(value)]))
}

/// It is the same in every build.
pub(crate) fn digest(value: &impl Serialize) -> u64 {
    first_word(blake3::hash(&encode(value)))
}

fn first_word(hash: blake3::Hash) -> u64 {
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests;
