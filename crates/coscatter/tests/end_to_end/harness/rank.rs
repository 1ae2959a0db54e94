//! A rank in a process of its own. It makes the calls that the test orders, and says what it got.

use super::peak::{self, Flood};
use super::reference::{bits, masses, skewed_cells};
use super::storm::{Storm, Touched};
use coscatter::{Config, Error, Fault, Layout, Options, Rank, Round, Scattered, Sum, World};
use coscatter_base::codec;
use nix::sys::signal::{SigSet, Signal};
use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, fork};
use rustix::param::page_size;
use rustix::process::{DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

/// Set for a process that is to be a rank.
pub const MARK: &str = "END_TO_END_RANK";
/// Set to the address space that a rank has to spare as it joins.
pub const SPARE_MIB: &str = "END_TO_END_SPARE_MIB";
/// Set to the hard limit on descriptors of a rank that is to be an ordinary user's, even if the tests are root's.
pub const ORDINARY_USERS_FILES: &str = "END_TO_END_FILES";
/// Set to the number of files that a rank opens for itself once it has joined.
pub const OWN_FILES: &str = "END_TO_END_OWN_FILES";
/// Set to the folder for [`super::hang::SAVES`].
pub const SAVES: &str = "END_TO_END_SAVES";
/// The cells of each block.
pub const BLOCK: u64 = 30_000;
const WRITES: usize = 60_000;

/// What a rank writes in a step.
pub fn input(step: u64, rank: usize, size: usize) -> (Vec<u64>, Vec<f64>) {
    let seed = step << 16 | rank as u64;
    (skewed_cells(seed, WRITES, BLOCK * size as u64), masses(seed, WRITES))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Sums the input of a step, with the step as its tag.
    Step(u64),
    StepWithin(u64, Duration),
    /// Makes a step with only so many bytes of address space to spare.
    StepSqueezed(u64, u64),
    /// Writes to every cell of an array of so many, with so many bytes to spare.
    FillSqueezed(u64, u64),
    /// Makes a call, perhaps with only so many bytes to spare.
    Squeeze(super::squeeze::Call, Option<u64>),
    /// Gathers the cells that a step writes, from an array of that step, and checks the values.
    Gather(u64),
    /// Makes this many small rounds, and holds none of them.
    Spin(u64),
    /// Makes a round of 100 writes all over an array of so many cells, and reads them back.
    Sprinkle(u64),
    /// Makes these rounds, and counts the page faults of each.
    Storm(Storm),
    /// Makes so many writes on demand, and says by how much the memory grew and may grow.
    Deposit(usize),
    /// Adds them to an accumulation, and says the same.
    Accumulate(usize),
    /// The same for blocks of so many cells, each of which gets terms that lie so many binades apart and add up to one from each rank.
    AccumulateWide(u64, u64),
    /// Makes these rounds, and says the same.
    Flood(Flood),
    /// Calls from so many threads, and says the same.
    Crowd(usize),
    /// Leaves so many threads reading rank 2's block of a round, and meanwhile reads rank 1's.
    ReadPast(Round, usize),
    Saving(super::saving::Saving),
    Open(Round),
    /// Reads the whole array of a round that this rank has seen commit.
    ReadAll(Round),
    /// Reads one cell of such a round.
    ReadOne(Round, u64),
    /// Makes a round with one write to cell 0, and holds it.
    Tick,
    Outcome(Round),
    LastCommitted,
    /// Asks the status which ranks are short of copies.
    Shortage,
    /// Asks it which ranks have yet to call.
    Late,
    /// Tries the world in a forked child.
    Fork,
    /// Forks a child that does nothing, and lives as long as the job's folder.
    ForkIdler,
    /// Installs a subscriber for logs that takes nothing.
    Subscribe,
    Close,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Got {
    Joined { restarted: bool },
    Block { round: Round, tag: u64, bits: Bits },
    Values(Bits),
    Commit { round: Round, tag: u64 },
    Done,
    Touched(Vec<Touched>),
    Memory { grown_bytes: u64, bound_bytes: u64, sum: u64 },
    Child { pid: i32 },
    Ranks(Vec<Rank>),
    Failed { round: Round, fault: Fault, host: String },
    InDoubt(Round, Vec<Rank>),
    Lost(Rank),
    Unavailable(Rank),
    Other(String),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Bits(pub Vec<u64>);

impl std::fmt::Debug for Bits {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} values", self.0.len())
    }
}

impl From<Error> for Got {
    fn from(error: Error) -> Got {
        match error {
            Error::Failed { round, fault, host } => Got::Failed { round, fault, host },
            Error::InDoubt { round, waiting_for } => Got::InDoubt(round, waiting_for),
            Error::Lost { owner, .. } => Got::Lost(owner),
            Error::Unavailable { owner, .. } => Got::Unavailable(owner),
            other => Got::Other(other.to_string()),
        }
    }
}

pub fn send(mut line: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    let bytes = codec::encode(message);
    line.write_all(&[&bytes.len().to_le_bytes()[..], &bytes].concat())
}

pub fn receive<T: DeserializeOwned>(mut line: &UnixStream) -> io::Result<T> {
    let mut length = 0_usize.to_le_bytes();
    line.read_exact(&mut length)?;
    let mut bytes = vec![0; usize::from_le_bytes(length)];
    line.read_exact(&mut bytes)?;
    codec::decode(&bytes).map_err(io::Error::other)
}

#[test]
#[ignore = "not a test: the others start it as their ranks"]
fn main() {
    if std::env::var_os(MARK).is_none() {
        return;
    }
    super::clock::set();
    std::env::var_os(SAVES).into_iter().for_each(|folder| super::hang::SAVES.set(folder.into()).unwrap());
    std::env::var(ORDINARY_USERS_FILES).into_iter().for_each(|files| become_ordinary(files.parse().ok()));
    let line = UnixStream::from(io::stdin().as_fd().try_clone_to_owned().unwrap());
    let join = || Config::from_env().and_then(World::join);
    let spare_mib = std::env::var(SPARE_MIB).ok().and_then(|text| text.parse::<u64>().ok());
    let world = match spare_mib.map_or_else(join, |mib| squeezed(mib << 20, join)) {
        Ok(world) => world,
        Err(error) => return send(&line, &Got::from(error)).unwrap(),
    };
    // Some tests limit the size of files, and stderr is one. Not sooner: the library's threads must see to themselves.
    SigSet::from(Signal::SIGXFSZ).thread_block().unwrap();
    let own_files = std::env::var(OWN_FILES).map_or(0, |count| count.parse().unwrap());
    let _own = Vec::from_iter((0..own_files).map(|_| std::fs::File::open("/dev/null").unwrap()));
    send(&line, &Got::Joined { restarted: world.restarted() }).unwrap();
    let layout = Layout::blocks(BLOCK * world.size() as u64, world.size());
    let mut caller = Caller { world, layout, held: BTreeMap::new(), line: line.try_clone().unwrap() };
    while let Ok(order) = receive(&line) {
        send(&line, &caller.obey(order).unwrap_or_else(Got::from)).unwrap();
    }
}

/// Root is exempt from several of the kernel's limits, so a test that runs as root would not meet them.
fn become_ordinary(files: Option<u64>) {
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files }).unwrap();
    if rustix::process::geteuid().is_root() {
        // A user for each job, since some limits count all of a user's processes.
        let seeds = std::env::var("COSCATTER_SEEDS").unwrap();
        let user = 62_000 + codec::checksum(seeds.as_bytes()) % 3000;
        std::os::unix::fs::chown(std::env::temp_dir(), Some(user), None).unwrap();
        std::os::unix::fs::chown(std::env::temp_dir().join("job-id"), Some(user), None).unwrap();
        // SAFETY: it takes no pointers. The C library changes the user of all threads.
        assert_eq!(unsafe { libc::setuid(user) }, 0);
        // As if it had been started by that user.
        set_dumpable_behavior(DumpableBehavior::Dumpable).unwrap();
    }
}

struct Caller {
    line: UnixStream,
    world: World,
    layout: Layout,
    held: BTreeMap<Round, Scattered<f64>>,
}

impl Caller {
    fn obey(&mut self, order: Order) -> Result<Got, Error> {
        let commit = |commit: coscatter::Commit| Got::Commit { round: commit.round, tag: commit.tag };
        match order {
            Order::Step(step) => self.step(step, Options::new()),
            Order::StepWithin(step, deadline) => self.step(step, Options::new().deadline(deadline)),
            Order::StepSqueezed(step, spare_bytes) => {
                let (cells, masses) = input(step, self.world.rank(), self.world.size());
                let options = Options::new().tag(step);
                let scatter = || self.world.scatter_with(&self.layout, Sum, &cells, &masses, options);
                squeezed(spare_bytes, scatter).map(|result| self.hold(result))
            }
            Order::FillSqueezed(count, spare_bytes) => {
                let layout = Layout::blocks(count, self.world.size());
                let (cells, masses) = (Vec::from_iter(0..count), masses(1, count as usize));
                squeezed(spare_bytes, || self.world.scatter(&layout, Sum, &cells, &masses)).map(|_| Got::Done)
            }
            Order::Squeeze(call, spare_bytes) => call.make(&self.world, spare_bytes),
            Order::Gather(step) => {
                let (rank, value) = (self.world.rank(), |cell: u64| cell << 16 | step);
                let (cells, _) = input(step, rank, self.world.size());
                let block = Vec::from_iter(self.layout.block(rank).map(value));
                let is_right = self
                    .world
                    .gather(&self.layout, &block, &cells)?
                    .into_iter()
                    .eq(cells.into_iter().map(value));
                Ok(if is_right { Got::Done } else { Got::Other("wrong values".into()) })
            }
            Order::Spin(rounds) => {
                let layout = Layout::blocks(64, self.world.size());
                let round = |at| self.world.scatter(&layout, Sum, &[at % 64], &[0.1]).map(drop);
                (0..rounds).try_for_each(round).map(|()| Got::Done)
            }
            Order::Sprinkle(cells) => {
                let written: Vec<u64> =
                    (0..100).map(|nth| nth * (cells / 100) + self.world.rank() as u64).collect();
                let result = self.world.scatter(
                    &Layout::blocks(cells, self.world.size()),
                    Sum,
                    &written,
                    &[0.1; 100],
                )?;
                Ok(Got::Values(Bits(bits(&result.read(&written)?))))
            }
            Order::Storm(storm) => {
                storm.run(&self.world, || send(&self.line, &Got::Done).unwrap()).map(Got::Touched)
            }
            Order::Deposit(writes) => peak::deposit(&self.world, &self.layout, writes),
            Order::AccumulateWide(block, binades) => peak::accumulate_wide(&self.world, block, binades),
            Order::Accumulate(writes) => peak::accumulate(&self.world, &self.layout, writes),
            Order::Crowd(threads) => peak::crowd(&self.world, &self.layout, threads),
            Order::ReadPast(round, threads) => {
                let cells = |rank| Vec::from_iter(self.layout.block(rank));
                for _ in 0..threads {
                    let (result, cells) = (self.world.open::<f64>(round, &self.layout)?, cells(2));
                    std::thread::spawn(move || result.read(&cells));
                }
                std::thread::sleep(Duration::from_millis(200));
                self.held[&round].read(&cells(1)).map(|_| Got::Done)
            }
            Order::Flood(flood) => flood.run(&self.world, &self.layout),
            Order::Saving(saving) => saving.run(&self.world, &self.layout),
            Order::Open(round) => self.world.open(round, &self.layout).map(|result| self.hold(result)),
            Order::ReadAll(round) => {
                let values = self.held[&round].read(&(0..self.layout.cells()).collect::<Vec<_>>())?;
                Ok(Got::Values(Bits(bits(&values))))
            }
            Order::ReadOne(round, cell) => Ok(Got::Values(Bits(bits(&self.held[&round].read(&[cell])?)))),
            Order::Tick => {
                let result = self.world.scatter(&self.layout, Sum, &[0], &[1.0])?;
                let (round, tag) = (result.round(), result.tag());
                self.held.insert(round, result);
                Ok(Got::Commit { round, tag })
            }
            Order::Outcome(round) => Ok(self.world.outcome(round, None)?.map_or(Got::Done, commit)),
            Order::LastCommitted => Ok(self.world.last_committed().map_or(Got::Done, commit)),
            Order::Shortage => Ok(Got::Ranks(self.world.status()?.short_of_copies)),
            Order::Late => Ok(Got::Ranks(self.world.status()?.late)),
            Order::Fork => Ok(self.fork()),
            Order::ForkIdler => Ok(fork_idler()),
            Order::Subscribe => {
                let installed = tracing::subscriber::set_global_default(Deaf);
                Ok(installed.map_or_else(|error| Got::Other(error.to_string()), |()| Got::Done))
            }
            Order::Close => self.world.close().map(|()| Got::Done),
        }
    }

    fn step(&mut self, step: u64, options: Options<f64>) -> Result<Got, Error> {
        let (cells, masses) = input(step, self.world.rank(), self.world.size());
        let result = self.world.scatter_with(&self.layout, Sum, &cells, &masses, options.tag(step))?;
        Ok(self.hold(result))
    }

    fn hold(&mut self, result: Scattered<f64>) -> Got {
        let got = Got::Block { round: result.round(), tag: result.tag(), bits: Bits(bits(result.local())) };
        self.held.insert(result.round(), result);
        got
    }

    fn fork(&mut self) -> Got {
        let mut spare = Some(World::join(Config::default()).unwrap());
        // SAFETY: the child needs no lock but the allocator's, which the C library keeps usable.
        if let ForkResult::Parent { child } = unsafe { fork() }.unwrap() {
            let end = waitpid(child, None).unwrap();
            return if end == WaitStatus::Exited(child, 0) {
                Got::Done
            } else {
                Got::Other(format!("{end:?}"))
            };
        }
        let result = self.held.pop_last().map(|(_, result)| result);
        let errors = [
            self.world.scatter(&self.layout, Sum, &[0], &[1.0]).err(),
            result.and_then(|result| result.read(&[0]).err()),
            self.world.status().err(),
            self.world.close().err(),
        ];
        drop(spare.take());
        let refused =
            errors.iter().all(|error| matches!(error, Some(Error::Usage(why)) if why.contains("fork")));
        std::process::exit(i32::from(!refused))
    }
}

/// Runs `body` with only so many bytes of address space beyond what is mapped now.
pub(super) fn squeezed<T>(spare_bytes: u64, body: impl FnOnce() -> T) -> T {
    let (before, counts) = (getrlimit(Resource::As), std::fs::read_to_string("/proc/self/statm").unwrap());
    let mapped_bytes = counts.split(' ').next().unwrap().parse::<u64>().unwrap() * page_size() as u64;
    setrlimit(Resource::As, Rlimit { current: Some(mapped_bytes + spare_bytes), ..before }).unwrap();
    let result = body();
    setrlimit(Resource::As, before).unwrap();
    result
}

fn fork_idler() -> Got {
    let (folder, began) = (std::env::temp_dir(), Instant::now());
    // SAFETY: the child only looks at a folder and sleeps.
    if let ForkResult::Parent { child } = unsafe { fork() }.unwrap() {
        return Got::Child { pid: child.as_raw() };
    }
    while folder.exists() && began.elapsed() < 3 * super::PATIENCE {
        std::thread::sleep(Duration::from_millis(20));
    }
    std::process::exit(0)
}

struct Deaf;

impl tracing::Subscriber for Deaf {
    fn enabled(&self, _: &tracing::Metadata<'_>) -> bool {
        false
    }
    fn new_span(&self, _: &tracing::span::Attributes<'_>) -> tracing::Id {
        tracing::Id::from_u64(1)
    }
    fn record(&self, _: &tracing::Id, _: &tracing::span::Record<'_>) {}
    fn record_follows_from(&self, _: &tracing::Id, _: &tracing::Id) {}
    fn event(&self, _: &tracing::Event<'_>) {}
    fn enter(&self, _: &tracing::Id) {}
    fn exit(&self, _: &tracing::Id) {}
}
