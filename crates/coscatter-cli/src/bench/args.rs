//! The benchmark's options.

use super::random::scramble;
use super::workload::{Operation, Values, Workload, Writes};
use std::path::PathBuf;
use std::time::Duration;

/// More could overflow a limb of the reference.
const MAX_WRITES: u64 = 400_000_000;

#[derive(clap::Args)]
#[command(after_long_help = include_str!("../help/bench.txt"))]
pub struct Args {
    /// Where the writes land
    #[arg(value_enum, default_value_t = Workload::Storm)]
    pub workload: Workload,
    /// Writes a rank and step, on average
    #[arg(long, default_value = "1e6", value_parser = |text: &str| count(text, MAX_WRITES))]
    pub writes: u64,
    /// Cells in the array [default: 50 x writes, as in Tidewater]
    #[arg(long, value_parser = |text: &str| count(text, 1 << 50))]
    cells: Option<u64>,
    /// Timed steps
    #[arg(long, default_value_t = 5)]
    pub steps: u32,
    /// Steps before those. Their masses are whole numbers, so that every cell's sum is checked exactly
    #[arg(long, default_value_t = 1, value_name = "STEPS")]
    pub warmup: u32,
    /// How values are merged: the bitwise operations on u64, the others on f64
    #[arg(long, value_enum, default_value_t = Operation::Sum)]
    pub op: Operation,
    /// The width of an index [default: 32 if that is enough]
    #[arg(long, value_enum, value_name = "BITS")]
    index_bits: Option<IndexBits>,
    /// The same seed gives the same writes
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The speed of a host's link, to give the floor in seconds. It throttles nothing
    #[arg(long, value_name = "MBIT/S", value_parser = |text: &str| count(text, 1 << 40))]
    pub link_mbit: Option<u64>,
    /// Hold up to this many cells against exact answers [default: all if that is cheap, else up to 262,144]
    #[arg(long, value_name = "CELLS", value_parser = |text: &str| count(text, 1 << 24))]
    pub sample: Option<u64>,
    /// How long to go on retrying a step that fails
    #[arg(long, default_value = "10m", value_name = "TIME", value_parser = humantime::parse_duration)]
    pub patience: Duration,
    /// Print JSON, one object a line, in place of the table
    #[arg(long)]
    pub json: bool,
    /// Append the JSON to this file as well
    #[arg(long, value_name = "FILE")]
    pub record: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum IndexBits {
    #[value(name = "32")]
    Narrow,
    #[value(name = "64")]
    Wide,
}

impl Args {
    pub fn cells(&self) -> u64 {
        self.cells.unwrap_or(50 * self.writes)
    }

    pub fn index_bits(&self) -> u32 {
        match self.index_bits {
            Some(IndexBits::Narrow) => 32,
            None if self.cells() <= 1 << 32 => 32,
            _ => 64,
        }
    }

    /// The number of steps, with the warm-up.
    pub fn all_steps(&self) -> u32 {
        self.warmup.saturating_add(self.steps)
    }

    pub fn writes_of_step(&self, ranks: usize, step: u32) -> Writes {
        let values = match (self.op, self.workload) {
            (Operation::Or | Operation::And | Operation::Xor, _) => Values::Flags,
            _ if step < self.warmup => Values::WholeMasses,
            (_, Workload::Binades) => Values::Binades,
            _ => Values::Masses,
        };
        let seed = self.seed ^ (u64::from(step) << 40);
        Writes { workload: self.workload, values, cells: self.cells(), mean_count: self.writes, ranks, seed }
    }

    /// A digest of the options that all ranks must share.
    pub fn digest(&self) -> u64 {
        let counts =
            [self.writes, self.cells(), self.steps.into(), self.warmup.into(), self.sample.unwrap_or(0)];
        let choices = [self.workload as u64, self.op as u64, self.seed];
        counts.into_iter().chain(choices).fold(1, |digest, word| scramble(digest ^ word))
    }
}

/// Reads `40000000` or `4e7`.
fn count(text: &str, most: u64) -> Result<u64, String> {
    let number = text.parse::<f64>().ok().filter(|x| x.fract() == 0.0 && (1.0..=most as f64).contains(x));
    number.map(|x| x as u64).ok_or_else(|| format!("expected a whole number from 1 to {most}, such as 4e5"))
}
