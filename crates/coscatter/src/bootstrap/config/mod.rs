//! A rank's settings, and how they come from the environment.

mod default_store;
mod durability;
mod mpi_start;
mod seeds;
mod start;
mod table;
#[cfg(test)]
mod tests;

pub use crate::bootstrap::launchers::LAUNCHED_RANK;
pub(crate) use crate::bootstrap::launchers::{LOCATOR, ancestors_below_launcher};
pub use default_store::{TEMPORARY_STORE, is_temporary};
pub use durability::Durability;
pub use mpi_start::MpiStart;
pub(crate) use seeds::MovedSeeds;
pub use seeds::known_seeds_variable;
pub use start::{LAUNCH, LAUNCHERS_RESTARTS, LaunchedJob};

use crate::bootstrap::key::Key;
use crate::bootstrap::launchers::{Launch, Nearest, OUR_LAUNCHER, Placement, Variables};
use crate::error::{Error, Result};
use crate::os::close_on_fork::CloseOnFork;
use crate::store::MAX_NAME_BYTES;
use coscatter_base::{Bug, JobConfig, LinkSpeed, Policy, Rank, Settings};
use coscatter_os::cpu::Simd;
use start::Start;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fmt;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tracing::level_filters::LevelFilter;

const TIMEOUTS: RangeInclusive<Duration> = Duration::from_millis(10)..=Duration::from_hours(24 * 30);

/// A rank's settings. The default is a world of one. `docs/settings.md` says more about each.
///
/// All ranks of a job need the same `size`, `key`, `durability`, `policy`, `budget_bytes` and `keep`.
#[derive(Clone)]
#[non_exhaustive]
pub struct Config {
    /// `COSCATTER_RANK`: which rank this is, from 0.
    pub rank: usize,
    /// `COSCATTER_SIZE`: the number of ranks.
    pub size: usize,
    /// `COSCATTER_SEEDS`: where ranks meet. The first rank on a seed's machine takes that port.
    pub seeds: Vec<SocketAddr>,
    /// `COSCATTER_KEY` or `COSCATTER_KEY_FILE`: the job's secret. A world of one needs none.
    pub key: Option<Key>,
    /// `COSCATTER_HOST`: ranks with one name on one machine share memory. Default: the machine's name.
    pub host: Option<String>,
    /// `COSCATTER_DOMAIN`: machines with one name may fail together, as a rack does, so copies leave it. Default: none.
    pub domain: Option<String>,
    /// `COSCATTER_INTERFACE`: addresses or names of interfaces, with commas between, or `fastest`. Default: the one that leads to the seeds.
    pub interface: Option<String>,
    /// `COSCATTER_PORTS`: the ports on which a rank may listen. Default: any.
    pub ports: Option<RangeInclusive<u16>>,
    /// `COSCATTER_STORE`: rank r uses the folder `rank-r` in it. Default: none, so nothing is stored.
    pub store: Option<PathBuf>,
    /// `COSCATTER_JOB`: the id of the job to join or resume, from [`new_job`](crate::new_job) or [`World::job`](crate::World::job).
    /// Default: empty, for a new job of the ranks of one launch. See [the whole rule](crate::reference::launching).
    pub job: String,
    /// `COSCATTER_WORLD`: only ranks with the same name join each other, and a store is refused to any other. Default: `main`.
    /// A process that a rank's script has started must give one.
    pub world: Option<String>,
    /// `COSCATTER_DURABILITY`: what a commit waits for. Default: `Auto`, or `Stored` if the environment names a store.
    pub durability: Durability,
    /// `COSCATTER_POLICY`: how buckets get their mergers.
    pub policy: Policy,
    /// `COSCATTER_LINKS`: what the links between hosts are taken to be. By default they are measured.
    pub links: Option<LinkSpeed>,
    /// `COSCATTER_SLOW_HOSTS`: whether a spare replaces a slow host, as by default, or that is only reported.
    pub replaces_slow_hosts: bool,
    /// `COSCATTER_BUDGET`: the memory that a rank may use beside its blocks. Default: 256 MiB.
    pub budget_bytes: u64,
    /// `COSCATTER_KEEP`: how many committed scatters stay readable. One fewer rounds may be open. Default: 4.
    pub keep: u32,
    /// `COSCATTER_SIMD`: the vector instructions that the whole process uses from the join on. Default: the best.
    pub simd: Option<Simd>,
    /// `COSCATTER_THREADS`: how many threads work on a round, as far as the budget has room for them.
    /// Default: `OMP_NUM_THREADS` or 1, but no more than the rank's share of its host's cores.
    pub threads: Option<usize>,
    /// `COSCATTER_TIMEOUT`: how long a rank may be silent before a round is refused. Default: 10 s.
    pub timeout: Duration,
    /// `COSCATTER_JOIN_TIMEOUT`: how long joining may take, or stand still while it fetches blocks. Default: 300 s.
    pub join_timeout: Duration,
    /// `COSCATTER_DEADLINE`: the deadline of calls that give none. Default: none.
    // Off, since a call that meets it is in doubt, and the program must then ask for its outcome. Set it to bound the wait
    // for a rank that lives and never calls. No gain was measured, and it has no journal page: see docs/recovery.md.
    pub deadline: Option<Duration>,
    /// `COSCATTER_LOG`: what goes to stderr if the program has no `tracing` subscriber. Default: warnings.
    pub log: LevelFilter,
    /// `COSCATTER_RECORD`: a folder in which to record each round, for `coscatter report`. Default: none.
    // Off, since it needs a folder, and writes about 1.1 kB a rank and round. It gains no speed, and costs under 1% of
    // a step. Turn it on to see why a job is slow. See journal/observing.md.
    pub record: Option<PathBuf>,
    /// `COSCATTER_RESTARTS`: how often this rank has been restarted. A join with a higher one means the last world again.
    pub restarts: u32,
    /// `COSCATTER_RESIZE`: the job may resume from the stores of another number of ranks. Default: no.
    // Off, since a wrong number of ranks is more often a mistake, and a program must expect to open results that it did
    // not cut. It gains no speed. Turn it on to go on after a lost machine with no spare. See journal/resize-model.md.
    pub resize: bool,
    /// `COSCATTER_LOST`: stores that are gone for good, as [`Stop::StoresMissing`](crate::Stop::StoresMissing) gave them.
    /// If they are not, the job can split. Default: none.
    pub lost: Option<coscatter_base::LostStores>,
    pub(crate) planted: Option<Bug>,
    /// What `OMP_NUM_THREADS` asks for at its outermost level.
    pub(crate) openmp_threads: Option<usize>,
    /// What `job` was in the environment.
    inherited_job: String,
    /// Keeps the port that [`Config::introduce`] chose from others, until the world has joined.
    pub(crate) held_port: Option<Arc<CloseOnFork>>,
    /// Why the launcher's rank and size can't be trusted. A communicator has its own.
    pub(crate) unknown_place: Option<Error>,
    /// Why a size of 1 can't be, unless the program sets that itself.
    not_alone: Option<Error>,
    /// It comes from [`Config::introduce`].
    pub(crate) is_introduced: bool,
    /// The text of `COSCATTER_SEEDS`, and the seeds that it gave.
    seed_names: Option<(String, Vec<SocketAddr>)>,
    /// Why some seeds were left out. The join warns of them.
    pub(crate) unresolved_seeds: Vec<String>,
    /// The temporary folder of `coscatter run`. A store in it is not one that the user named.
    pub(crate) temporary_folder: Option<PathBuf>,
    /// What another launcher says about the job.
    launch: Option<Launch>,
    /// That launcher's name, once the settings are complete.
    other_launcher: Option<&'static str>,
    /// What that launcher or a communicator calls this start of all ranks, if anything.
    pub(crate) launch_id: Option<String>,
    /// If `coscatter run` has started this rank.
    pub(crate) start: Option<Box<Start>>,
    pub(crate) mpi_start: Option<Box<MpiStart>>,
    /// It is the environment that has set `durability`, and not the program.
    is_durability_inherited: bool,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            rank: 0,
            size: 1,
            seeds: Vec::new(),
            key: None,
            host: None,
            domain: None,
            interface: None,
            ports: None,
            store: None,
            job: String::new(),
            world: None,
            durability: Durability::default(),
            policy: Policy::default(),
            links: None,
            replaces_slow_hosts: true,
            budget_bytes: 256 << 20,
            keep: 4,
            simd: None,
            threads: None,
            timeout: Duration::from_secs(10),
            join_timeout: Duration::from_secs(300),
            deadline: None,
            log: LevelFilter::WARN,
            record: None,
            restarts: 0,
            resize: false,
            lost: None,
            planted: None,
            openmp_threads: None,
            inherited_job: String::new(),
            held_port: None,
            unknown_place: None,
            not_alone: None,
            is_introduced: false,
            seed_names: None,
            unresolved_seeds: Vec::new(),
            temporary_folder: None,
            launch: None,
            start: None,
            mpi_start: None,
            other_launcher: None,
            launch_id: None,
            is_durability_inherited: false,
        }
    }
}

impl Config {
    /// The settings in the `COSCATTER_*` variables. An empty variable counts as not set.
    ///
    /// With no `COSCATTER_RANK`, the rank and the size come from the launcher, and so do the
    /// seeds and the key unless they are set: see `docs/running.md`. With no launcher at all, this is
    /// a world of one.
    ///
    /// # Errors
    /// [`Error::Config`] for an unknown variable, a bad value, or settings that cannot work together.
    pub fn from_env() -> Result<Config> {
        let config = Config::partly_from_env()?.completed()?;
        config.settings().map(|_| config)
    }

    /// Like [`from_env`](Config::from_env), for a program that sets the rest itself, such as the key
    /// and the seeds. Whether the settings work together is then checked when it joins.
    pub fn partly_from_env() -> Result<Config> {
        Config::from_variables(std::env::vars_os(), Nearest::find())
    }

    /// Like [`from_env`](Config::from_env), with the addresses that stand in for the seeds if no name resolves.
    #[doc(hidden)] // For `coscatter run`.
    pub fn from_env_knowing(seeds: &[SocketAddr]) -> Result<Config> {
        let variables = std::env::vars_os().chain([known_seeds_variable(seeds)]);
        let config = Config::from_variables(variables, Nearest::find())?.completed()?;
        config.settings().map(|_| config)
    }

    /// Sets one setting from text, by its variable's name.
    ///
    /// ```
    /// let mut config = coscatter::Config::default();
    /// config.set("COSCATTER_BUDGET", "1GiB")?;
    /// assert_eq!(config.budget_bytes, 1 << 30);
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        table::find(name)?(self, value.trim()).map_err(|problem| Error::bad_setting(name, problem))
    }

    pub(super) fn from_variables(
        variables: impl Iterator<Item = (OsString, OsString)>,
        nearest: Option<Nearest>,
    ) -> Result<Config> {
        let variables: BTreeMap<String, OsString> = variables
            .filter(|(_, value)| !value.is_empty())
            .map(|(name, value)| (name.to_string_lossy().into_owned(), value))
            .collect();
        let as_text = Variables::from_iter(&variables);
        let placement = Placement::find(&as_text, nearest.as_ref())?;
        let has = |name: &str| variables.contains_key(name);
        let temporary_folder = variables.get(TEMPORARY_STORE).map(PathBuf::from);
        let start = Start::by_ours(|name| variables.get(name)).filter(|_| placement.is_by_ours).map(Box::new);
        let mpi_start = as_text.get(MpiStart::VARIABLE).and_then(MpiStart::read).map(Box::new);
        let mut config = Config { temporary_folder, start, mpi_start, ..Config::default() };
        for (name, value) in variables.iter().filter(|(name, _)| table::is_meant_as_setting(name)) {
            let value = value.to_str().ok_or_else(|| Error::bad_setting(name, "is not UTF-8 text"))?;
            match as_text.get(seeds::KNOWN).filter(|_| name == "COSCATTER_SEEDS") {
                Some(known) => config.set_seeds_knowing(value, known)?,
                None => config.set(name, value)?,
            }
        }
        config.openmp_threads =
            as_text.get("OMP_NUM_THREADS").and_then(|it| it.split(',').next()?.trim().parse().ok());
        config.inherited_job = config.job.clone();
        config.is_durability_inherited = has("COSCATTER_DURABILITY");
        if config.is_stored() {
            config.durability = Durability::Stored;
        }
        if has("COSCATTER_KEY") && has("COSCATTER_KEY_FILE") {
            return Err(Error::bad_setting(
                "COSCATTER_KEY",
                "is set, and so is COSCATTER_KEY_FILE; give one",
            ));
        }
        if has("COSCATTER_RANK") && !has("COSCATTER_SIZE") {
            return Err(Error::bad_setting("COSCATTER_SIZE", "is needed when COSCATTER_RANK is set"));
        }
        match placement.rank_and_size {
            Some(place) => (config.rank, config.size) = place,
            None if config.size > 1 && !has("COSCATTER_RANK") => {
                return Err(Error::bad_setting("COSCATTER_RANK", "is needed when COSCATTER_SIZE is over 1"));
            }
            None => {}
        }
        (config.launch, config.not_alone) = (placement.launch, placement.not_alone);
        config.unknown_place = placement.inherited_rank;
        Ok(config)
    }

    /// Whether the program has chosen the job's id for this join.
    pub(crate) fn sets_job(&self) -> bool {
        !self.job.is_empty() && self.job != self.inherited_job
    }

    /// Takes an id that the program has not chosen.
    pub(crate) fn inherit_job(&mut self, id: &str) {
        (self.job, self.inherited_job) = (id.into(), id.into());
    }

    /// What `coscatter run` has said, if this is the world of its ranks, and not one that a rank makes beside that.
    pub(crate) fn own_start(&self) -> Option<&Start> {
        self.start.as_deref().filter(|it| (it.rank, it.job.size) == (self.rank, self.size))
    }

    /// The name of the innermost launcher of this rank. A communicator's ranks have none, since they can't miss each other's join.
    pub(crate) fn launcher(&self) -> Option<&'static str> {
        self.other_launcher.or(self.start.as_ref().map(|_| OUR_LAUNCHER)).filter(|_| !self.is_introduced)
    }

    /// The seeds as they were written, which is the same on all machines, wherever the names lead.
    pub(crate) fn written_seeds(&self) -> Option<BTreeSet<&str>> {
        let (text, _) = self.seed_names.as_ref().filter(|(_, seeds)| *seeds == self.seeds)?;
        Some(text.split(',').map(str::trim).collect())
    }

    /// No other world can have the key of one that joins from a communicator.
    pub(crate) fn forget_launcher(&mut self) {
        (self.launch, self.other_launcher, self.not_alone) = (None, None, None);
    }

    /// Takes from the launcher's job whichever of the seeds and the key nobody has set.
    pub(crate) fn completed(mut self) -> Result<Config> {
        if let Some(error) = self.unknown_place.take().or(self.not_alone.take().filter(|_| self.size == 1)) {
            return Err(error);
        }
        self.other_launcher = self.launch.as_ref().map(|it| it.launcher).or(self.other_launcher);
        let Some(mut launch) = self.launch.take().filter(|_| self.size > 1) else { return Ok(self) };
        if launch.is_named {
            self.launch_id = Some(launch.id.clone());
        } else if !launch.id.is_empty() {
            // Jobs that differ only in their ids then have their own seeds and keys too.
            launch.id += &self.job;
        }
        if self.seeds.is_empty() {
            let seeds = launch.seeds(self.ports.clone());
            self.seeds = seeds.map_err(|problem| Error::bad_setting("COSCATTER_SEEDS", problem))?;
        }
        if self.key.is_none() {
            let key =
                launch.key(&self.seeds).map_err(|problem| Error::bad_setting("COSCATTER_KEY", problem))?;
            self.key = Some(key);
        }
        Ok(self)
    }

    /// Makes the whole process use the vector instructions that were asked for, if any were.
    pub(crate) fn force_simd(&self) -> Result<()> {
        self.simd.map_or(Ok(()), Simd::force).map_err(|best| {
            let best = format!("{best:?}").to_lowercase();
            Error::bad_setting(
                "COSCATTER_SIMD",
                format!("asks for more than this processor has; its best is {best}"),
            )
        })
    }

    /// What the protocol needs, if the settings can work together.
    pub(crate) fn settings(&self) -> Result<Settings> {
        let Config { rank, size, budget_bytes, keep, policy, timeout, planted, .. } = *self;
        let refuse = |setting: &str, problem: &str| Err(Error::bad_setting(setting, problem));
        let Ok(size @ 1..=Rank::MAX_COUNT) = u32::try_from(size) else {
            return refuse("COSCATTER_SIZE", &format!("a job cannot have {size} ranks"));
        };
        let least = JobConfig::min_budget_bytes(size);
        if rank >= self.size {
            refuse("COSCATTER_RANK", &format!("is {rank}, but {size} rank(s) count from 0 to {}", size - 1))
        } else if budget_bytes < least {
            let least = least.div_ceil(1 << 20);
            let problem =
                format!("{budget_bytes} bytes are too few for {size} rank(s); give at least {least}MiB");
            refuse("COSCATTER_BUDGET", &problem)
        } else if !(2..=JobConfig::MAX_KEEP).contains(&keep) {
            refuse("COSCATTER_KEEP", &format!("is {keep}, but must be from 2 to {}", JobConfig::MAX_KEEP))
        } else if self.threads == Some(0) {
            refuse("COSCATTER_THREADS", "is 0, but a rank needs at least 1")
        } else if self.job.len() > MAX_NAME_BYTES {
            refuse("COSCATTER_JOB", &format!("is too long; an id has up to {MAX_NAME_BYTES} bytes"))
        } else if !TIMEOUTS.contains(&timeout) {
            refuse("COSCATTER_TIMEOUT", &format!("is {timeout:?}, but must be from 10ms to 720h"))
        } else if self.ports.as_ref().is_some_and(RangeInclusive::is_empty) {
            refuse("COSCATTER_PORTS", "holds no port; put the lower one first")
        } else if size > 1 && self.key.is_none() {
            let problem = "several ranks need a secret; give all of them the same one, here or in \
                           COSCATTER_KEY_FILE, or start them with `coscatter run`";
            refuse("COSCATTER_KEY", problem)
        } else if size > 1 && self.seeds.is_empty() {
            let problem = "several ranks need a place to meet; give all of them the same host:port on a \
                           machine of the job, or start them with `coscatter run`";
            refuse("COSCATTER_SEEDS", problem)
        } else {
            let durability = if self.is_stored() {
                coscatter_base::Durability::Stored
            } else {
                coscatter_base::Durability::Bare
            };
            let job_config = JobConfig { size, budget_bytes, durability, keep, policy };
            Ok(Settings {
                rank: Rank(rank as u32),
                job_config,
                timeout,
                estimates: self.record.is_some(),
                planted,
            })
        }
    }
}

/// Leaves out the key and the seeds, so that a program can log its settings.
impl fmt::Debug for Config {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Config")
            .field("rank", &self.rank)
            .field("size", &self.size)
            .field("host", &self.host)
            .field("domain", &self.domain)
            .field("interface", &self.interface)
            .field("ports", &self.ports)
            .field("store", &self.store)
            .field("job", &self.job)
            .field("world", &self.world)
            .field("durability", &self.durability)
            .field("policy", &self.policy)
            .field("links", &self.links)
            .field("replaces_slow_hosts", &self.replaces_slow_hosts)
            .field("budget_bytes", &self.budget_bytes)
            .field("keep", &self.keep)
            .field("simd", &self.simd)
            .field("threads", &self.threads)
            .field("timeout", &self.timeout)
            .field("join_timeout", &self.join_timeout)
            .field("deadline", &self.deadline)
            .field("record", &self.record)
            .field("resize", &self.resize)
            .field("lost", &self.lost)
            .finish_non_exhaustive()
    }
}
