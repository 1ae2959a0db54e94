//! What a seed decides before its job starts. Each seed leaves out most of what could happen, so
//! that the rest happens often.

use crate::agenda::{Draw, ms, us};
use coscatter_base::{Bug, Durability, JobConfig, LinkSpeed, Policy, Round, mix};
use fastrand::Rng;
use std::time::Duration;

/// Which faults strike, and so which promises can be held against the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum FaultMix {
    /// Resets, damaged frames, short pauses, slow hosts, and single paths that are cut or lose packets: no round may be refused.
    Mild,
    /// One rank or host at a time goes down or fills its disks: the time bounds must hold.
    Single,
    /// A rank goes down during the recovery for another's restart: the time bounds must hold. No seed chooses this itself.
    CrashInRecovery,
    /// One partition at a time, which often heals just as it is noticed: no rank of the side with most voters
    /// may be named. No seed chooses this itself.
    Partition,
    /// Any faults, on top of each other: all must agree, and go on when it is over.
    Storm,
    /// One rank is started again and again, under wrong clocks, while its other processes are held up.
    /// No seed chooses this itself.
    DuplicateRank,
    /// The whole job crashes as a round is decided, and voters lose their disks. No seed chooses this itself.
    Disaster,
    /// Most disks fail, and their ranks crash meanwhile. No seed chooses this itself.
    DiskFailure,
    /// Whole hosts go down or are cut off, and spares take them over: no block may be lost. No seed chooses this itself.
    Spares,
    /// The same, but hosts are drained too, the others may absorb them, ranks start apart, and holders restart.
    /// No seed chooses this itself.
    Drains,
    /// Drains are called off or fail, and hosts return or reboot after a move: every rank must keep a launcher.
    /// No seed chooses this itself.
    Moves,
    /// Peers that have the key, and disks, give nonsense with good checksums: nothing may panic.
    Hostile,
}

impl FaultMix {
    /// Whether the promised times are held against the job.
    pub(crate) fn is_timed(self) -> bool {
        matches!(self, FaultMix::Single | FaultMix::CrashInRecovery)
    }

    pub(crate) fn has_takeovers(self) -> bool {
        self == FaultMix::Spares || self.has_drains()
    }

    pub(crate) fn has_drains(self) -> bool {
        matches!(self, FaultMix::Drains | FaultMix::Moves)
    }
}

/// What is fixed from outside, instead of by the seed. No seed turns on any of the switches itself.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Options {
    /// Gives every job this many ranks, 8 to a host, with small inputs and few faults
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub ranks: Option<u32>,
    /// Gives every job this kind of faults
    #[arg(long)]
    pub fault_mix: Option<FaultMix>,
    /// Gives every job thousands of buckets, under a budget that is small for them
    #[arg(long, conflicts_with = "ranks")]
    pub many_buckets: bool,
    /// Gives every job enough hosts for relays, and ranks that set off before a plan that moves ranges
    #[arg(long, conflicts_with_all = ["ranks", "many_buckets"])]
    pub many_hosts: bool,
    /// Gives every job the least legal budget, and inputs or an array far beyond it
    #[arg(long, conflicts_with_all = ["ranks", "many_buckets", "many_hosts"])]
    pub beyond_budget: bool,
    /// Gives every job fast links, and so many tiles and writes for its budget that most scatters are partitioned twice
    #[arg(long, conflicts_with_all = ["ranks", "many_buckets", "many_hosts", "beyond_budget"])]
    pub zones: bool,
    /// Has most processes cut their work into jobs for several threads
    #[arg(long)]
    pub workers: bool,
    /// Makes most rounds of every job gathers
    #[arg(long)]
    pub gathers: bool,
    /// Has every job take checkpoints, and restore from them
    #[arg(long)]
    pub checkpoints: bool,
    /// Has half of the scatters ask not to be stored
    #[arg(long)]
    pub unstored: bool,
    /// Gives most rounds a grid layout
    #[arg(long)]
    pub grids: bool,
    /// Gives most rounds, and the halos, a grid with any number of boxes a rank, and perhaps with gaps
    #[arg(long)]
    pub several_boxes: bool,
    /// Gives every round one of and, xor, minloc and maxloc
    #[arg(long)]
    pub more_operations: bool,
    /// Has callers keep their indices in patterns
    #[arg(long)]
    pub patterns: bool,
    /// Makes every round one of ghost cells or shared nodes
    #[arg(long)]
    pub halos: bool,
    /// Makes half of the rounds steps of halos and allreduces, and a quarter lone halos
    #[arg(long)]
    pub steps: bool,
    /// The same, but half of those calls are exchanges of records, allgathers and broadcasts
    #[arg(long)]
    pub records: bool,
    /// Has most callers make their writes on demand, with delays
    #[arg(long)]
    pub on_demand: bool,
    /// With --on-demand: they can make them only once, as in an accumulation
    #[arg(long, requires = "on_demand")]
    pub read_once: bool,
    /// Let most ranks wait to hear the call of others, as those do that give no values.
    #[arg(long)]
    pub deferred: bool,
    /// While a fault lasts, has one caller retry alone, and the others rest, lag or sit in reads
    #[arg(long)]
    pub out_of_step: bool,
    /// Has all restarts, or every third, find their stores copied, and restores the job whenever it stops for that
    #[arg(long)]
    pub moves: bool,
    /// A bug for the checks to find.
    #[arg(skip)]
    pub planted: Option<Bug>,
    /// Whether to print all that happens: 1 for faults and answers, 2 for frames too.
    #[arg(skip)]
    pub trace: u8,
}

/// How fast things are.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    pub latency: Duration,
    pub link_bytes_per_s: u64,
    /// How much a connection takes before frames wait where urgent ones can overtake them.
    pub socket_bytes: usize,
    /// The most that a turn of the engine takes, and the most that a sync does.
    pub turn: Duration,
    pub sync: Duration,
    /// The most by which a machine's wall clock is wrong.
    pub skew: Duration,
}

/// How the callers behave until the faults are over.
#[derive(Clone, Copy, Debug, Default)]
pub struct Habits {
    /// The most that they compute between calls, and the most rounds that they keep open.
    pub think: Duration,
    pub depth: usize,
    pub read: bool,
    pub blunder: bool,
    pub dawdle: bool,
    pub give_up: bool,
    /// While a fault lasts, most of them make no call.
    pub out_of_step: bool,
    /// They close at this round, faults or not.
    pub close_at: Option<u64>,
    /// They make no call after this round.
    pub rest_after: Option<Round>,
}

/// What the rounds of a job are like.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Inputs {
    /// Of any size up to the scenario's.
    Any,
    /// Blocks far beyond the budget, so that they take nearly the most sweeps that there can be.
    ManyBuckets,
    /// Most calls have a few writes, and the others so many that a plan moves ranges.
    Lopsided,
    /// Some rounds have a few writes, and in the others every rank has about the scenario's.
    BeyondBudget,
    /// Tidewater's bad step, at exactly the scenario's sizes.
    Shoreline,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub fault_mix: FaultMix,
    pub faults: u32,
    /// By rank: the machine on which it starts.
    pub places: Vec<usize>,
    /// The machines that have a seed address.
    pub seeds: Vec<usize>,
    pub job_config: JobConfig,
    pub timeout: Duration,
    pub hardware: Hardware,
    pub habits: Habits,
    /// The most cells of an array, and the most writes of a rank.
    pub cells: u64,
    pub writes: usize,
    pub inputs: Inputs,
    /// How many rounds in a hundred are gathers.
    pub gather_percent: u64,
    /// How many are checkpoints instead.
    pub checkpoint_percent: u64,
    /// How many of the other rounds in a hundred are not stored.
    pub unstored_percent: u64,
    pub grids: bool,
    pub more_operations: bool,
    pub has_patterns: bool,
    pub has_halos: bool,
    pub has_steps: bool,
    pub has_records: bool,
    pub read_once: bool,
    pub defers: bool,
    pub several_boxes: bool,
    pub on_demand: bool,
    /// One in so many restarts is on a copy of its store.
    pub moves: Option<usize>,
    /// What the user takes the links to be. Few jobs move enough for a probe, so some are told that they are fast.
    pub links: Option<LinkSpeed>,
    /// The most threads for which a process cuts its work into jobs. Each has from one to so many.
    pub threads: u64,
    pub planted: Option<Bug>,
}

impl Scenario {
    pub fn new(seed: u64, options: &Options) -> Scenario {
        use FaultMix::*;
        let rng = &mut Rng::with_seed(mix(seed));
        let fault_mix = rng.pick(&[Mild, Mild, Single, Single, Storm, Storm, Storm, Storm, Storm, Hostile]);
        let fault_mix = options.fault_mix.unwrap_or(fault_mix);
        let places = match options.ranks {
            Some(ranks) => even_places(ranks as usize, 8),
            None if options.many_buckets => {
                even_places(rng.pick(&[36, 40, 40, 64]), rng.pick(&[3, 4, 8, 12]))
            }
            None if options.many_hosts => {
                let hosts = rng.usize(25..=31);
                (0..hosts).chain((0..rng.usize(..8)).map(|_| rng.usize(..hosts))).collect()
            }
            None if options.beyond_budget => even_places(rng.usize(2..=4), rng.usize(1..=3)),
            None if options.zones => even_places(rng.usize(4..=10), rng.usize(1..=3)),
            None if fault_mix.has_takeovers() => {
                let each = rng.usize(1..=3);
                even_places(each * rng.pick(&[3, 4, 5, 6, 6, 7, 11]), each)
            }
            None => places(rng),
        };
        let size = places.len();
        let large = options.ranks.is_some()
            || options.many_buckets
            || options.many_hosts
            || options.beyond_budget
            || options.zones;
        let heavy = !large && size <= 12 && rng.one_in(if options.patterns { 2 } else { 12 });
        let mut job_config = job_config(rng, size as u32, heavy);
        if options.checkpoints || fault_mix.has_takeovers() {
            job_config.durability = Durability::Stored;
        }
        let timeout = ms(if large { 10_000 } else { rng.pick(&[500, 1000, 1000, 2000, 2000, 10_000]) });
        let mut seeds = vec![rng.pick(&[0, 0, places[size / 2], places[size - 1]])];
        seeds.extend(Some(rng.pick(&places)).filter(|other| *other != seeds[0] && rng.one_in(3)));
        let scenario = Scenario {
            seed,
            fault_mix,
            faults: if large || heavy { rng.u32(1..=3) } else { rng.u32(1..=8) },
            hardware: hardware(rng, fault_mix, large || (heavy && timeout < ms(10_000))),
            habits: Habits {
                out_of_step: options.out_of_step,
                ..habits(rng, fault_mix, timeout * if large || heavy { 4 } else { 1 }, job_config.keep)
            },
            cells: if heavy { rng.pick(&[2000, 30_000, 200_000]) } else { rng.pick(&[4, 40]) * size as u64 },
            writes: if heavy { rng.pick(&[8000, 40_000]) / size.isqrt() } else { rng.pick(&[3, 20, 60]) },
            inputs: Inputs::Any,
            unstored_percent: if options.unstored { 50 } else { 0 },
            gather_percent: if options.gathers { [50, 75, 95][(mix(!seed) % 3) as usize] } else { 0 },
            checkpoint_percent: if options.checkpoints {
                [8, 20, 50][(mix(seed ^ 1) % 3) as usize]
            } else {
                0
            },
            grids: options.grids,
            more_operations: options.more_operations,
            has_patterns: options.patterns,
            has_halos: options.halos,
            has_steps: options.steps || options.records,
            has_records: options.records,
            read_once: options.read_once,
            defers: options.deferred,
            several_boxes: options.several_boxes,
            on_demand: options.on_demand,
            moves: options.moves.then_some(if seed.is_multiple_of(2) { 1 } else { 3 }),
            links: mix(seed ^ 2).is_multiple_of(3).then_some(LinkSpeed::Fast),
            threads: if options.workers { 5 } else { 1 },
            planted: options.planted,
            places,
            seeds,
            job_config,
            timeout,
        };
        if options.many_hosts {
            let (budget_bytes, policy) = (JobConfig::min_budget_bytes(job_config.size), Policy::Adaptive);
            let (cells, writes) = (rng.pick(&[30_000, 100_000]), rng.pick(&[3000, 10_000]));
            let job_config = JobConfig { budget_bytes, policy, ..job_config };
            return Scenario { job_config, cells, writes, inputs: Inputs::Lopsided, ..scenario };
        }
        if options.zones {
            return scenario.with_zones(rng);
        }
        if options.beyond_budget {
            return scenario.beyond_the_least_budget(rng);
        }
        if options.many_buckets { scenario.with_many_buckets(rng) } else { scenario }
    }

    /// A drain names its host. Otherwise all are pretend hosts of one name.
    pub fn host_name(&self, machine: usize) -> String {
        if self.fault_mix.has_drains() { format!("host-{machine}") } else { "host".into() }
    }

    /// Only sizes are chosen here. What the exchange does about them is its own affair.
    fn beyond_the_least_budget(self, rng: &mut Rng) -> Scenario {
        let budget_bytes = JobConfig::min_budget_bytes(self.job_config.size);
        let words = budget_bytes / 8;
        // Values of half the budget, or of twice it; or a few, spread over an array of 1,000 budgets.
        let sizes = [(words, words / 2), (words, 2 * words), (1000 * words, words / 16)];
        let (cells, writes) = sizes[(self.seed % 3) as usize];
        Scenario {
            job_config: JobConfig { budget_bytes, ..self.job_config },
            hardware: Hardware { socket_bytes: 256 << 10, ..self.quick_hardware(rng) },
            cells,
            writes: writes as usize,
            inputs: Inputs::BeyondBudget,
            ..self
        }
    }

    /// For rounds with so many messages that other hardware would not keep them within the promised times.
    fn quick_hardware(&self, rng: &mut Rng) -> Hardware {
        let link_bytes_per_s = self.hardware.link_bytes_per_s.max(125_000_000);
        Hardware { latency: us(rng.pick(&[20, 200])), turn: us(10), link_bytes_per_s, ..self.hardware }
    }

    fn with_zones(self, rng: &mut Rng) -> Scenario {
        Scenario {
            job_config: JobConfig { budget_bytes: 2 << 20, ..self.job_config },
            hardware: self.quick_hardware(rng),
            cells: self.size() as u64 * 4000,
            writes: rng.pick(&[20_000, 80_000]),
            links: Some(LinkSpeed::Fast),
            inputs: Inputs::BeyondBudget,
            ..self
        }
    }

    fn with_many_buckets(self, rng: &mut Rng) -> Scenario {
        let (size, budget_bytes) = (self.size(), rng.pick(&[128 << 10, 256 << 10]));
        Scenario {
            job_config: JobConfig { budget_bytes, ..self.job_config },
            hardware: self.quick_hardware(rng),
            cells: size as u64 * budget_bytes / 12,
            writes: rng.pick(&[160, 160, 500]) * size,
            inputs: Inputs::ManyBuckets,
            ..self
        }
    }

    pub fn size(&self) -> usize {
        self.places.len()
    }

    /// Whether it takes checkpoints under a budget that no user can set. Their records are then so small that each takes
    /// seconds, and millions of steps. Only such a job is allowed more for them before it counts as spinning, stuck or late.
    pub fn has_tiny_records(&self) -> bool {
        let JobConfig { size, budget_bytes, .. } = self.job_config;
        self.checkpoint_percent > 0 && budget_bytes < JobConfig::min_budget_bytes(size)
    }

    /// One rank may own all the cells, with three components each.
    pub fn largest_block_bytes(&self) -> u64 {
        8 * 3 * self.cells
    }

    /// About how long the largest round's data can take: it may move one small credit at a time.
    pub fn slowest_round(&self) -> Duration {
        // Of a vast block, only what was touched is moved.
        let bytes = 2 * self.largest_block_bytes().min(1 << 28) + 3 * 12 * self.writes as u64;
        4 * self.hardware.latency * (bytes / 4096) as u32
    }

    pub fn is_stored(&self) -> bool {
        self.job_config.durability == Durability::Stored
    }
}

fn even_places(ranks: usize, each: usize) -> Vec<usize> {
    (0..ranks).map(|rank| rank / each).collect()
}

fn places(rng: &mut Rng) -> Vec<usize> {
    let most = rng.pick(&[3, 4, 6, 6, 6, 8, 8, 8, 12, 12, 16, 40]);
    let ranks = rng.u32(most / 3..=most) as usize;
    let hosts = rng.u32(1..=ranks as u32) as usize;
    let mut places = match rng.u32(..4) {
        0 => (0..ranks).map(|rank| rank % hosts).collect(),
        1 => (0..ranks).map(|_| rng.u32(..hosts as u32).min(rng.u32(..hosts as u32)) as usize).collect(),
        _ => even_places(ranks, rng.pick(&[1, 1, 2, 2, 3, 4, 12])),
    };
    places[0] = 0;
    places
}

fn job_config(rng: &mut Rng, size: u32, heavy: bool) -> JobConfig {
    // Budgets below the least that a job may have give small inputs many sweeps, passes and stalls.
    let least = JobConfig::min_budget_bytes(size);
    let budgets = if heavy { [128 << 10, 512 << 10, least] } else { [128 << 10, least, 256 << 20] };
    JobConfig {
        size,
        budget_bytes: if size > 40 { least } else { rng.pick(&budgets) },
        durability: if rng.one_in(4) { Durability::Bare } else { Durability::Stored },
        keep: rng.pick(&[2, 2, 3, 4, 8]),
        policy: rng.pick(&[Policy::Adaptive, Policy::Adaptive, Policy::Direct, Policy::Dealt]),
    }
}

/// On the slowest link a `loaded` job would queue for longer than its timeout.
fn hardware(rng: &mut Rng, fault_mix: FaultMix, loaded: bool) -> Hardware {
    let rough = matches!(fault_mix, FaultMix::Storm | FaultMix::DuplicateRank);
    Hardware {
        latency: us(rng.pick(&[20, 200, 2000, if rough { 20_000 } else { 500 }])),
        link_bytes_per_s: rng.pick(&[if loaded { 12 } else { 1 }, 12, 125, 1250]) * 1_000_000,
        socket_bytes: rng.pick(&[1 << 10, 16 << 10, 256 << 10]),
        turn: us(rng.pick(&[10, 100, 1000])),
        sync: us(rng.pick(&[100, 2000, 10_000, if rough { 200_000 } else { 20_000 }])),
        skew: match fault_mix {
            FaultMix::Storm => ms(rng.pick(&[0, 0, 3000, 3_600_000])),
            FaultMix::DuplicateRank => ms(rng.pick(&[0, 3000, 3_600_000, 3_600_000])),
            _ => Duration::ZERO,
        },
    }
}

fn habits(rng: &mut Rng, fault_mix: FaultMix, pace: Duration, keep: u32) -> Habits {
    // A time bound is on the library, so its callers must not add to it.
    let free = !fault_mix.is_timed() && fault_mix != FaultMix::Partition;
    // After a failure, only a retry shows the next.
    let brief = ms(if fault_mix == FaultMix::CrashInRecovery { 100 } else { 600 });
    Habits {
        think: if free { pace / 2 } else { brief },
        depth: if rng.bool() { 1 } else { rng.u32(1..keep) as usize },
        read: !rng.one_in(3),
        blunder: free && rng.one_in(3),
        dawdle: free && rng.one_in(5),
        give_up: free && rng.one_in(3),
        close_at: (free && !fault_mix.has_takeovers() && rng.one_in(8)).then(|| rng.u64(1..8)),
        ..Habits::default()
    }
}
