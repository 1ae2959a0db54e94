//! Runs the model check's cases, and prints a line for each.

use clap::Parser;
use coscatter_check::{Size, cases};
use std::process::ExitCode;
use std::time::Instant;

/// Checks commit and epoch recovery in every run of a small job.
#[derive(Parser)]
#[command(bin_name = "cargo xtask model")]
struct Args {
    /// Only the cases whose description has this text, such as "flawed" or "voters 3+1"
    #[arg(default_value = "")]
    filter: String,
    /// Only the cases that take seconds
    #[arg(long)]
    small: bool,
    /// Prints a run for each finding, the expected ones too
    #[arg(long)]
    traces: bool,
    /// The default is one for each core
    #[arg(long)]
    threads: Option<usize>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let threads = args.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let mut cases = cases();
    cases.retain(|case| case.to_string().contains(&args.filter) && (case.size == Size::Small || !args.small));
    let mut surprises = 0;
    for case in &cases {
        let start = Instant::now();
        let report = case.run(threads);
        let (is_expected, seconds) = (case.accepts(&report), start.elapsed().as_secs_f64());
        let (verdict, found) = (if is_expected { "ok" } else { "FAILED" }, report.findings.keys());
        println!("{verdict:6} {case}: {} states, {seconds:.1} s, found {found:?}", report.states);
        if !report.reached.is_empty() {
            println!("       reached {:?}", report.reached);
        }
        for (finding, run) in report.findings.iter().filter(|_| args.traces || !is_expected) {
            println!("  {finding:?}:\n    {}", run.join("\n    "));
        }
        surprises += usize::from(!is_expected);
    }
    println!("{} cases, {surprises} failed", cases.len());
    if surprises == 0 && !cases.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
