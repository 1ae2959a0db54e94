//! `cargo xtask scale`: Tidewater's number of ranks on one machine, with small inputs.
//!
//! Bytes and counts mean what they would on a cluster. Times don't: all ranks share a few cores.

mod checks;
mod job;
mod machine;

use crate::workspace::target_dir;
use anyhow::{Result, ensure};
use checks::Checks;
use job::{Ended, RANKS_ON_HOST, Size};
use xshell::{Shell, cmd};

#[derive(clap::Args)]
pub struct Args {
    /// The sizes of job, each a multiple of 8 from 32 up
    #[arg(long, default_value = "128,512,2048", value_delimiter = ',')]
    ranks: Vec<u32>,
    /// Writes a rank and step. There are 50 times as many cells
    #[arg(long, default_value = "2e4")]
    writes: String,
}

/// The runs of one size.
struct Column {
    ranks: u32,
    adaptive: Ended,
    direct: Ended,
    kills: Ended,
}

pub fn run(sh: &Shell, args: Args) -> Result<()> {
    let fits = |ranks: &u32| *ranks >= 4 * RANKS_ON_HOST && ranks.is_multiple_of(RANKS_ON_HOST);
    ensure!(args.ranks.iter().all(fits), "each of --ranks must be a multiple of 8 from 32 up");
    cmd!(sh, "cargo build --locked --release --package coscatter-cli").run()?;
    let coscatter = target_dir()?.join("release/coscatter");
    let (mut checks, mut columns, mut skipped) = (Checks::default(), Vec::new(), Vec::new());
    for ranks in args.ranks {
        let size = Size { coscatter: coscatter.clone(), ranks, writes: args.writes.clone() };
        println!("\n{ranks} ranks on {} pretend hosts, storm, {} writes a rank", size.hosts(), size.writes);
        let lacks = machine::lacks(&size);
        if !lacks.is_empty() {
            println!("  not run: this machine is too small. It {}", lacks.join("; "));
            skipped.push(ranks);
            continue;
        }
        let adaptive = checks.undisturbed(&size)?;
        let (direct, kills) = (checks.direct(&size, &adaptive)?, checks.kills(&size, &adaptive)?);
        checks.missing_rank(&size, adaptive.join_seconds.unwrap_or(f64::MAX))?;
        checks.low_descriptor_limit(&size)?;
        columns.push(Column { ranks, adaptive, direct, kills });
    }
    ensure!(!columns.is_empty(), "this machine is too small for every size; try fewer --ranks");
    print_table(&columns);
    if !skipped.is_empty() {
        println!("\nThis machine is too small for {skipped:?} ranks, so nothing is known about those.");
    }
    ensure!(checks.failed == 0, "{} checks failed", checks.failed);
    Ok(())
}

/// A name, the number of decimals, and the figure.
type Row = (&'static str, usize, fn(&Column) -> f64);

const ROWS: [Row; 16] = [
    ("ranks", 0, |it| it.ranks.into()),
    ("join, s", 1, |it| it.adaptive.join_seconds.unwrap_or(f64::NAN)),
    ("median step, s", 2, |it| it.adaptive.median("/seconds")),
    ("median step, s, direct", 2, |it| it.direct.median("/seconds")),
    ("mean link, MB", 2, |it| it.adaptive.median("/links/mean_bytes") / 1e6),
    ("mean link, MB, direct", 2, |it| it.direct.median("/links/mean_bytes") / 1e6),
    ("busiest host over the mean", 3, |it| it.adaptive.worst("/links/received_skew")),
    ("busiest host over the mean, direct", 3, |it| it.direct.worst("/links/received_skew")),
    ("busiest merger over the mean", 2, |it| it.adaptive.worst("/merger_skew")),
    ("busiest merger over the mean, direct", 2, |it| it.direct.worst("/merger_skew")),
    ("planning, % of bytes", 2, |it| 100.0 * it.adaptive.worst("/plan_share")),
    ("messages for planning", 0, |it| it.adaptive.worst("/plan_messages")),
    ("messages for commit, median step", 0, |it| it.adaptive.median("/commit_messages")),
    ("sockets", 0, |it| it.adaptive.sockets as f64),
    ("sockets, with kills", 0, |it| it.kills.sockets as f64),
    ("memory, MiB", 1, |it| it.adaptive.worst("/memory/peak_bytes") / f64::from(1 << 20)),
];

fn print_table(columns: &[Column]) {
    println!("\nHow cost grows. Counts and skews are those of the worst rank in the worst step.\n");
    for (at, (name, decimals, figure)) in ROWS.into_iter().enumerate() {
        let cells: String = columns.iter().map(|it| format!(" {:>7.decimals$} |", figure(it))).collect();
        println!("| {name:<36} |{cells}");
        if at == 0 {
            println!("|{:-<38}|{}", "", "--------:|".repeat(columns.len()));
        }
    }
}
