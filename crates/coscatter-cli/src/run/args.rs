//! The launcher's options, and this machine's place in the job.

use anyhow::{Context, Result, ensure};
use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

const SEVERAL: &str = "Several machines";
const MPI: &str = "MPI";
const FAULTS: &str = "Faults";

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("place").args(["node", "first_rank", "spare"]))]
#[command(after_long_help = include_str!("../help/run.txt"))]
pub struct Args {
    /// How many ranks to start on this machine, or with --mpi in all
    #[arg(short = 'n', long, value_parser = clap::value_parser!(u32).range(1..))]
    pub ranks: u32,
    /// Pretend that they are spread over this many hosts: TCP between those, shared memory within
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub hosts: Option<u32>,
    /// Where ranks keep results and the log [default: a temporary folder, kept if the job can resume from it]
    #[arg(long, value_name = "FOLDER")]
    pub store: Option<PathBuf>,
    /// The id of the job to join or resume, as `coscatter new` or an error has printed it [default: COSCATTER_JOB, or a new job]
    #[arg(long, value_name = "ID", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub job: Option<String>,
    /// Let the ranks write straight to this command's output, without labels or line buffering
    #[arg(long)]
    // Off, since the ranks' lines could then mix. It saves two descriptors a rank and a copy of the output, which was not
    // measured. Turn it on for progress bars and JSON. The launcher's page is journal/launcher.md.
    pub no_labels: bool,

    /// A few addresses on the job's machines, the same on each
    #[arg(long, value_name = "HOST:PORT,...", help_heading = SEVERAL)]
    pub seeds: Option<String>,
    /// How many machines there are, each with the same number of ranks
    #[arg(long, requires = "place", conflicts_with_all = ["size", "first_rank"], help_heading = SEVERAL)]
    nodes: Option<u32>,
    /// Which of them this is, from 0
    #[arg(long, requires = "nodes", help_heading = SEVERAL)]
    node: Option<u32>,
    /// For unequal machines: how many ranks the whole job has
    #[arg(long, requires = "place", help_heading = SEVERAL)]
    size: Option<u32>,
    /// For unequal machines: the lowest rank of this one
    #[arg(long, requires = "size", value_name = "RANK", help_heading = SEVERAL)]
    first_rank: Option<u32>,
    /// A file with the job's key, as `coscatter key` makes [default: COSCATTER_KEY or COSCATTER_KEY_FILE]
    #[arg(long, value_name = "FILE", help_heading = SEVERAL)]
    pub key_file: Option<PathBuf>,
    /// The ports on which ranks may listen [default: any]
    #[arg(long, value_name = "LOW-HIGH", help_heading = SEVERAL)]
    pub ports: Option<String>,
    /// The interfaces to use, by name or address, with commas between, or `fastest` for the fastest that all hosts share
    /// [default: the one that leads to the seeds]
    #[arg(long, help_heading = SEVERAL)]
    pub interface: Option<String>,

    /// Start all ranks through this command, which may have options, and all again after any failure [default: mpirun]
    #[arg(long, value_name = "COMMAND", num_args = 0..=1, require_equals = true, default_missing_value = "mpirun", help_heading = MPI)]
    #[arg(conflicts_with_all = ["hosts", "place", "nodes", "size", "absorb", "via", "max_absence", "list_finished", "restart_on"])]
    pub mpi: Option<String>,
    /// The machines over which --mpi spreads the ranks evenly [default: a Slurm allocation's, or else the command's own choice]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', requires = "mpi", help_heading = MPI)]
    pub machines: Vec<String>,
    /// So many of them, the last, get ranks only in place of a machine that is lost
    #[arg(long, default_value_t = 0, value_name = "COUNT", requires = "mpi", help_heading = MPI)]
    pub spares: u32,

    /// How often each rank may be restarted. The program must know how to resume
    #[arg(long, default_value_t = 0, value_name = "COUNT", help_heading = FAULTS)]
    // Off, since a program that can't resume would begin again in a running job. With it a job outlives a crash: 40 jobs
    // took 315 kills, all with the right bits (journal/tidewater.md). Turn it on for a program that resumes.
    pub max_restarts: u32,
    /// Start no rank yet: wait until the job loses a machine, and take over its ranks, if they are at most -n.
    /// Give it in place of --node or --first-rank
    #[arg(long, help_heading = FAULTS)]
    pub spare: bool,
    /// If the job loses a machine and has no spare, take a share of its ranks beside this machine's own
    #[arg(long, conflicts_with = "spare", requires = "place", help_heading = FAULTS)]
    // Off, since the machine then needs memory for more ranks, and the busiest one sets the pace. With it a job outlives
    // a lost machine and keeps none idle. Turn it on if there is room for one rank more. See journal/drains.md.
    pub absorb: bool,
    /// Resume from the stores of another number of ranks, if most voters' stores and all kept blocks are on these machines
    #[arg(long, help_heading = FAULTS)]
    pub resize: bool,
    /// Where the job meets once no host of --seeds is left in it, for a machine whose store does not say: the host of
    /// rank 0, with the seeds' lowest port
    #[arg(long, requires = "place", value_name = "HOST:PORT", help_heading = FAULTS)]
    pub via: Option<String>,
    /// End this machine's ranks, and exit with 1, once calls have waited for an absent rank for this long [default: wait for ever]
    #[arg(long, value_parser = humantime::parse_duration, requires = "place")]
    #[arg(value_name = "TIME", help_heading = FAULTS)]
    // Off, since a machine may come back after any time. Set it where none can, as in an allocation, whose nodes it then
    // frees. See journal/bug-batch-job-outlives-its-spares.md.
    pub max_absence: Option<Duration>,
    /// Say "coscatter: finished rank R" on stderr for each rank that ends with 0 after the job has closed
    #[arg(long, requires = "place", help_heading = FAULTS)]
    // Off, since it takes a line for each rank. Set it in a script that must judge a job whose replaced machines have failed.
    // See journal/bug-batch-job-recorded-as-failed.md.
    pub list_finished: bool,
    /// Which ends of a rank lead to a restart
    #[arg(long, value_enum, default_value_t = RestartOn::Crash, value_name = "END", help_heading = FAULTS)]
    pub restart_on: RestartOn,
    /// How long ranks get to finish, once one is gone for good or a signal has asked them to
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    #[arg(value_name = "TIME", help_heading = FAULTS)]
    pub grace: Duration,

    /// The program of each rank, and its arguments
    #[arg(required = true, trailing_var_arg = true, value_name = "PROGRAM")]
    pub program: Vec<OsString>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum RestartOn {
    /// Death by a signal, as a shell reports it too (codes 129 to 159), or a Rust panic (code 101)
    Crash,
    /// Any end but exit code 0
    // Not the default: a restart repeats or hides a failure that the program chose. No gain was measured. Choose it if
    // passing troubles end the program with a code, as a Python exception does. See journal/launcher.md.
    Failure,
}

/// What the launcher tells its supervisor, beside the environment.
#[derive(clap::Args)]
pub struct SuperviseArgs {
    /// The launcher's process id.
    #[arg(long)]
    pub launcher: i32,
    /// The names of the settings that the user gave the launcher in its environment.
    #[arg(long)]
    pub given: Vec<String>,
    /// The default store. It comes last, so what follows it is what followed `coscatter run`.
    #[arg(long)]
    pub temporary: Option<PathBuf>,
    #[command(flatten)]
    pub run: Args,
}

/// This machine's share of the job's ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub first_rank: u32,
    pub ranks: u32,
    pub size: u32,
    /// It learns its ranks from the job.
    pub is_spare: bool,
}

impl Args {
    pub fn place(&self) -> Result<Place> {
        let ranks = self.ranks;
        let (first_rank, size) = match self.node.zip(self.nodes) {
            _ if self.spare => {
                let size = self.nodes.map_or(self.size, |nodes| nodes.checked_mul(ranks));
                (0, size.context("a spare needs the job's size, as --nodes or --size")?)
            }
            Some((node, nodes)) => {
                ensure!(node < nodes, "--node counts from 0, so it must be less than --nodes {nodes}");
                let size = nodes.checked_mul(ranks).context("--nodes times --ranks is too many ranks")?;
                (node * ranks, size)
            }
            None => self.first_rank.zip(self.size).unwrap_or((0, ranks)),
        };
        ensure!(
            first_rank.checked_add(ranks).is_some_and(|end| end <= size),
            "{ranks} ranks from --first-rank {first_rank} don't fit in --size {size}"
        );
        ensure!(self.hosts.unwrap_or(1) <= ranks, "--hosts must be at most the {ranks} ranks");
        Ok(Place { first_rank, ranks, size, is_spare: self.spare })
    }
}

impl Place {
    /// Whether other launchers start some of the ranks.
    pub fn is_partial(&self) -> bool {
        self.ranks < self.size || self.is_spare
    }

    /// The name of the pretend host of this machine's `local`th rank. Neighbouring ranks share a host.
    pub fn pretend_host(&self, machine: &str, hosts: u32, local: u32) -> String {
        let host = u64::from(local) * u64::from(hosts) / u64::from(self.ranks);
        // Several launchers may share a machine, and their hosts must not run together.
        if self.is_partial() {
            format!("{machine}-{}-{host}", self.first_rank)
        } else {
            format!("{machine}-{host}")
        }
    }
}
