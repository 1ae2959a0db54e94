//! A world has one id, used once. This works out a join's [`WorldId`], from the launch, a name and a count.
//!
//! A join that follows a close means the next world, and one with a higher `COSCATTER_RESTARTS` the same again. Any other
//! second use of a name could mean either, and is refused: here within a process, and by [`used`] within a rank's script.
//! A refusal lasts, or a loop of tries would get past it.

mod used;

pub use used::remove_stale_ids;

use crate::bootstrap::config::Config;
use crate::bootstrap::launchers::{Script, change};
use crate::error::{Error, Result};
use coscatter_base::WorldId;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fmt::Debug;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, PoisonError};

/// This process's last join, by a digest of where it was, and by one of its name.
static LAST_JOINS: Mutex<BTreeMap<u64, BTreeMap<u64, LastJoin>>> = Mutex::new(BTreeMap::new());

struct LastJoin {
    count: u32,
    restarts: u32,
    /// A forked child inherits the counts, and is another process all the same.
    pid: u32,
    is_closed: Arc<AtomicBool>,
    is_refused: bool,
}

/// One call of the join.
#[derive(Clone, Default)]
pub(crate) struct Joining {
    pub id: WorldId,
    /// The rank has a script, or has called the join before. So it may be ahead of the other ranks.
    pub is_one_of_several: bool,
    /// The launcher has started this very program, and its command is the world's name. So a new name may only mean more steps.
    pub may_be_renamed: bool,
    /// The digest of the name, and the count among the worlds with this store.
    in_store: (u64, u32),
    /// Set it once the world has closed, before its caller hears of that.
    pub is_closed: Arc<AtomicBool>,
}

impl Joining {
    /// Counts the call, and uses up its id. Call it before anything can fail on this rank alone.
    pub fn begin(config: &Config) -> Result<Joining> {
        let script = config.start.as_ref().and_then(|it| Script::find(it.launcher));
        let (name, ranks) = (name(config, script.as_ref()), (config.rank, config.size));
        let in_store = (name, count((ranks, &config.store), name, config.restarts).count);
        let may_be_renamed = script.is_none() && config.world.is_none();
        let Some(key) = config.key.as_ref().filter(|_| config.size > 1 && !config.is_introduced) else {
            return Ok(Joining { may_be_renamed, in_store, ..Joining::default() });
        };
        // Posts and the names of files are open to others, who must not be able to try out guesses.
        let keyed = |value: &dyn Debug| first_word(key.tag(&[b"world id", format!("{value:?}").as_bytes()]));
        // A set of ports, since a seed's name may lead to other addresses on other machines.
        let place = keyed(&(ranks, BTreeSet::from_iter(config.seeds.iter().map(|seed| seed.port()))));
        let counted = count(place, name, config.restarts);
        if counted.is_refused {
            return Err(used_name("this process has used this world's name, and has not closed that world"));
        }
        let mut id = WorldId { name: keyed(&name), count: counted.count, ..WorldId::default() };
        let mut has_script = false;
        if let Some(start) = &config.start {
            id.launch = start.name.as_ref().map(|it| keyed(it));
            id.seeds = match config.written_seeds().filter(|_| start.place.is_some()) {
                Some(written) => Some(keyed(&written)),
                None => id.launch.filter(|_| start.drawn == config.seeds),
            };
            let in_launch = keyed(&(&start.launch, place, name));
            let this_use = keyed(&(in_launch, id.count, config.restarts));
            let refusal = || used_name("an earlier process of this rank has used this world's name");
            has_script = used::claim(script.as_ref(), (in_launch, this_use), counted.is_first_of_name)?
                .ok_or_else(refusal)?;
        }
        let is_one_of_several = has_script || !counted.is_first;
        Ok(Joining { id, is_one_of_several, may_be_renamed, in_store, is_closed: counted.is_closed })
    }

    /// A name for the world's own subfolder. It is the same on all ranks, and in a later launch with another key.
    pub fn folder(&self) -> String {
        format!("world-{:016x}-{}", self.in_store.0, self.in_store.1)
    }
}

fn used_name(how: &str) -> Error {
    let problem = format!(
        "{how}, so two cases could be summed. Give each case its own COSCATTER_WORLD. To try one case again, raise \
         COSCATTER_RESTARTS for each try. Until this rank is started anew, the name stays refused"
    );
    Error::bad_setting("COSCATTER_WORLD", problem)
}

struct Counted {
    count: u32,
    /// This process has not called the join in that place yet, under any name.
    is_first: bool,
    is_first_of_name: bool,
    is_refused: bool,
    is_closed: Arc<AtomicBool>,
}

/// Worlds in different places never meet, and a rank may be in only some of them. So each place has its own counts.
fn count(place: impl Debug, name: u64, restarts: u32) -> Counted {
    let mut all = LAST_JOINS.lock().unwrap_or_else(PoisonError::into_inner);
    let (by_name, pid) = (all.entry(digest(place)).or_default(), std::process::id());
    let (is_first, last) = (by_name.is_empty(), by_name.remove(&name));
    let (mut count, mut is_refused) = (0, false);
    if let Some(last) = &last {
        let is_next = restarts <= last.restarts;
        count = last.count.wrapping_add(is_next.into());
        is_refused = last.is_refused || (is_next && !last.is_closed.load(SeqCst));
    }
    let is_closed = Arc::<AtomicBool>::default();
    by_name.insert(name, LastJoin { count, restarts, pid, is_closed: is_closed.clone(), is_refused });
    Counted {
        count,
        is_first,
        is_first_of_name: last.is_none_or(|last| last.pid != pid),
        is_refused,
        is_closed,
    }
}

/// A digest of the world's name. It leaves out the store and the working folder that a launcher gave, which each machine
/// may have for itself.
fn name(config: &Config, script: Option<&Script>) -> u64 {
    match (&config.world, config.given_job()) {
        (Some(world), _) => lasting_digest(&[world.into()], &[None]),
        (None, Some(job)) => lasting_digest(&[job.into()], &[subfolder(config)]),
        (None, None) => {
            let [folder, store] = script.map(Script::changes).unwrap_or_default();
            lasting_digest(&command(), &[subfolder(config), folder, store])
        }
    }
}

/// It names folders of stores, so it is part of the stored format.
fn lasting_digest(words: &[OsString], paths: &[Option<PathBuf>]) -> u64 {
    let words = Vec::from_iter(words.iter().map(|word| word.as_bytes()));
    let paths = Vec::from_iter(paths.iter().map(|path| Some(path.as_ref()?.as_os_str().as_bytes())));
    first_word(blake3::hash(&postcard::to_allocvec(&(words, paths)).expect("lists of bytes can be encoded")))
}

fn command() -> Vec<OsString> {
    let mut words = std::env::args_os();
    let program = words.next().and_then(|path| Some(Path::new(&path).file_name()?.to_owned()));
    program.into_iter().chain(words).collect()
}

/// The part of the store's path below the one that `coscatter run` gave, if there is such a part.
fn subfolder(config: &Config) -> Option<PathBuf> {
    let store = std::path::absolute(config.store.as_ref()?).ok()?;
    let launchers = config.start.as_ref()?.store.as_ref()?;
    change(&store, launchers).filter(|it| it.is_relative())
}

fn digest(value: impl Debug) -> u64 {
    first_word(blake3::hash(format!("{value:?}").as_bytes()))
}

fn first_word(hash: blake3::Hash) -> u64 {
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests;
