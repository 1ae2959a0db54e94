//! A world has one id, used once. This works out a join's [`WorldId`] from the launch and a name, and who asks for its store.
//!
//! A join with a higher `COSCATTER_RESTARTS` means the same world again. Any other second use of a name may mean any
//! case, since a rank may have passed over one. It is refused: here within a process, and by [`used`] within a rank.
//! A refusal lasts, or a loop of tries would get past it.

mod runs;
mod used;

pub use crate::os::notes::remove_stale_ids;

use crate::bootstrap::config::{Config, is_broadcast_copy};
use crate::bootstrap::launchers::{
    Script, change, is_started_by, lasting_name, launched_process, start_id, variables_of_case,
    variables_of_launch,
};
use crate::error::{Error, Result};
use crate::os::close_on_fork::CloseOnFork;
use crate::store::{Applicant, Attempt};
use coscatter_base::{CaseVariables, WorldId, WorldStage};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fmt::Debug;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

/// This process's last join, by a digest of where it was, and by one of its name.
static LAST_JOINS: Mutex<BTreeMap<u64, BTreeMap<u64, LastJoin>>> = Mutex::new(BTreeMap::new());

struct LastJoin {
    count: u32,
    restarts: u32,
    /// A forked child inherits the counts, and is another process all the same.
    pid: u32,
}

/// Posts and the names of files are open to others, who must not be able to try out guesses.
pub(crate) fn keyed(key: &crate::Key, value: &dyn Debug) -> u64 {
    first_word(key.tag(&[b"world id", format!("{value:?}").as_bytes()]))
}

/// One call of the join.
#[derive(Clone, Default)]
pub(crate) struct Joining {
    pub id: WorldId,
    /// The rank has a script, or has called the join before. So it may be ahead of the other ranks.
    pub is_one_of_several: bool,
    /// See [`LaunchCommand::digest`](coscatter_base::LaunchCommand::digest).
    pub command: Option<u64>,
    pub applicant: Applicant,
    /// The digest of the name, and the count among the worlds with this store.
    in_store: (u64, u32),
    /// Keeps the id from the rank's other processes, for as long as it is open.
    pub reservation: Option<Arc<CloseOnFork>>,
}

impl Joining {
    /// Counts the call, and uses up its id. Call it before anything can fail on this rank alone.
    #[inline(never)] // Its hashers are large, and the caller's stack may be small.
    pub fn begin(config: &Config) -> Result<Joining> {
        let script = config.start.as_ref().and_then(|it| Script::find(it.launcher));
        let ([as_called, name], ranks) = (names(config, script.as_ref()), (config.rank, config.size));
        let in_store = (as_called, count((ranks, &config.store), as_called, config.restarts).count);
        let mut joining = Joining { applicant: applicant(config, name), in_store, ..Joining::default() };
        let Some(key) = config.key.as_ref().filter(|_| config.size > 1 && !config.is_introduced) else {
            return Ok(joining);
        };
        let keyed = |value: &dyn Debug| keyed(key, value);
        // A set of ports, since a seed's name may lead to other addresses on other machines.
        let place = keyed(&(ranks, BTreeSet::from_iter(config.seeds.iter().map(|seed| seed.port()))));
        let counted = count(place, name, config.restarts);
        if counted.count > 0 {
            return Err(used_name("this process has used this world's name"));
        }
        let id = &mut joining.id;
        (id.name, joining.is_one_of_several) = (keyed(&name), !counted.is_first);
        let Some(start) = &config.start else { return Ok(joining) };
        if start.is_anonymous && config.world.is_none() {
            let problem = format!(
                "is needed, since {} does not tell this launch from your others, and two could be summed; give all its \
                 ranks a name that no other job has, or give torchrun such an --rdzv-id",
                start.launcher
            );
            return Err(Error::bad_setting("COSCATTER_WORLD", problem));
        }
        if config.world.is_none() && !is_started_by(start.launcher, config.rank) {
            let problem =
                "is needed, since the launcher has started a script or a wrapper, and not this process";
            return Err(Error::bad_setting("COSCATTER_WORLD", problem));
        }
        id.replaces = start.marks.job;
        if config.world.is_none() {
            let earlier_runs = runs::earlier(config).map(|it| it.all);
            id.stage =
                WorldStage::Beginning { earlier_runs, variables: case_variables(key, script.as_ref()) };
        }
        id.launch = start.name.as_ref().map(|it| keyed(it));
        id.seeds = match config.written_seeds().filter(|_| start.place.is_some()) {
            Some(written) => Some(keyed(&written)),
            None => id.launch.filter(|_| start.drawn == config.seeds),
        };
        if config.world.is_none() {
            [id.allocation, id.folder] =
                [&start.marks.allocation, &start.marks.folder].map(|it| it.as_ref().map(|it| keyed(it)));
        }
        joining.command = start.marks.command_of(config.rank, config.world.is_some()).map(|it| keyed(&it));
        let in_launch = keyed(&(&start.launch, place, name));
        let this_use = keyed(&(in_launch, config.restarts));
        joining.is_one_of_several |=
            used::claim(script.as_ref(), (in_launch, this_use), counted.is_first_of_name)?
                .ok_or_else(|| used_name("an earlier process of this rank has used this world's name"))?;
        joining.reservation = used::reserve(this_use)?.map(Arc::new);
        Ok(joining)
    }

    /// A name for the world's own subfolder. It is the same on all ranks, and in a later launch with another key.
    pub fn folder(&self) -> String {
        format!("world-{:016x}-{}", self.in_store.0, self.in_store.1)
    }
}

#[inline(never)] // As for `Joining::begin`.
fn case_variables(key: &crate::Key, script: Option<&Script>) -> Box<CaseVariables> {
    let digest = |it: &[String; 2]| *keyed(key, it).to_le_bytes().first_chunk().expect("it has 8 bytes");
    let digests = |variables: Vec<[String; 2]>| variables.iter().map(digest).collect();
    let given = digests(script.map_or_else(variables_of_case, Script::variables_of_case));
    let launch = variables_of_launch().map(|(depth, variables)| (depth, digests(variables)));
    Box::new(CaseVariables::new(digests(variables_of_case()), &given, launch))
}

fn applicant(config: &Config, name: u64) -> Applicant {
    let is_first_of_size = count((&config.store, config.size), 0, 0).is_first;
    let is_resized_in_place = !count(&config.store, 0, 0).is_first && is_first_of_size && config.resize;
    let is_compared = config.store.is_some() && config.enclosing.is_launched && !is_resized_in_place;
    let attempt = is_compared.then(launched_process).flatten().and_then(|pid| {
        let earlier = runs::earlier(config).unwrap_or_default();
        let cases = [digest((name, earlier.all)), digest((name, earlier.alike))];
        let by_ours =
            config.start.as_ref().and_then(|it| Some(digest((&it.launch, it.place?, it.restarts?))));
        let (start, start_id) = (digest(lasting_name(&pid)?), by_ours.or_else(|| start_id().map(digest)));
        let attempt = Attempt { start, start_id, cases, restarts: config.restarts };
        let store = std::path::absolute(config.store.as_ref()?).ok()?;
        Some((attempt, used::notes_of(&pid).note(digest((store, config.rank, name)))))
    });
    Applicant {
        job: config.job.clone(),
        world: config.world.clone(),
        part: config.enclosing.part(config.size),
        attempt,
        has_own_folder: config.launchers_folder().is_some(),
        has_lease: false,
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
    /// The earlier joins of that name in that place, but for restarts.
    count: u32,
    /// This process has not called the join in that place yet, under any name.
    is_first: bool,
    is_first_of_name: bool,
}

/// Worlds in different places never meet, and a rank may be in only some of them. So each place has its own counts.
fn count(place: impl Debug, name: u64, restarts: u32) -> Counted {
    let mut all = LAST_JOINS.lock().unwrap_or_else(PoisonError::into_inner);
    let (by_name, pid) = (all.entry(digest(place)).or_default(), std::process::id());
    let (is_first, last) = (by_name.is_empty(), by_name.remove(&name));
    let count = last.as_ref().map_or(0, |last| last.count.saturating_add((restarts <= last.restarts).into()));
    by_name.insert(name, LastJoin { count, restarts, pid });
    Counted { count, is_first, is_first_of_name: last.is_none_or(|last| last.pid != pid) }
}

/// Digests of the world's name. They leave out the store and the working folder that a launcher gave, which each machine
/// may have for itself. The first names folders. The second is for other ranks, on whose machine `python` may be `python3`.
fn names(config: &Config, script: Option<&Script>) -> [u64; 2] {
    if let Some(world) = &config.world {
        return [given_name(world); 2];
    }
    let [folder, store] = script.map(Script::changes).unwrap_or_default();
    let command =
        config.inherited_command.as_ref().map_or_else(|| command(std::env::args_os()), |it| vec![it.into()]);
    let paths = [subfolder(config), folder, store];
    [command.clone(), usual(command)].map(|command| {
        lasting_digest(
            &Vec::from_iter(config.given_job().map(OsString::from).into_iter().chain(command)),
            &paths,
        )
    })
}

/// Both of those, for this `COSCATTER_WORLD`.
pub(crate) fn given_name(world: &str) -> u64 {
    lasting_digest(&[world.into()], &[None])
}

/// It names folders of stores, so it is part of the stored format.
fn lasting_digest(words: &[OsString], paths: &[Option<PathBuf>]) -> u64 {
    let words = Vec::from_iter(words.iter().map(|word| word.as_bytes()));
    let paths = Vec::from_iter(paths.iter().map(|path| Some(path.as_ref()?.as_os_str().as_bytes())));
    first_word(blake3::hash(&postcard::to_allocvec(&(words, paths)).expect("lists of bytes can be encoded")))
}

fn usual(mut command: Vec<OsString>) -> Vec<OsString> {
    command.iter_mut().take(1).filter(|program| *program == "python").for_each(|program| program.push("3"));
    command
}

fn command(mut words: impl Iterator<Item = OsString>) -> Vec<OsString> {
    let program = words.next().filter(|it| !is_broadcast_copy(it.as_ref()));
    let program = program.and_then(|path| Some(Path::new(&path).file_name()?.to_owned()));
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
