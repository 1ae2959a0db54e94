//! `coscatter report`: turns a recording into one page, and into a trace for Perfetto.
//!
//! The `recording` is read twice: once to add all ranks up into `steps`, and once for each rank's part
//! in the slowest of them. So memory grows with rounds times hosts, and the `page` does not grow at all.

mod charts;
mod page;
mod recording;
mod steps;
mod svg;
mod trace;
mod traffic;

use crate::straggler::verdict;
use crate::units::printable;
use anyhow::{Context, Result};
use recording::Recording;
use std::fs;
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;
use steps::{Run, Series};

#[derive(clap::Args)]
#[command(after_long_help = include_str!("../help/report.txt"))]
pub struct Args {
    /// The folder that COSCATTER_RECORD named. If it holds several jobs, the latest is shown
    folder: PathBuf,
    /// The page to write
    #[arg(short, long, default_value = "report.html", value_name = "FILE")]
    output: PathBuf,
    /// Also write every rank's stages as a trace, for ui.perfetto.dev
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// The speed of a host's link, for the floor [default: the best that a link reached in the run]
    #[arg(long, value_name = "MBIT/S", value_parser = clap::value_parser!(u32).range(1..))]
    link_mbit: Option<u32>,
    /// Only these rounds
    #[arg(long, value_name = "FIRST-LAST", value_parser = range)]
    rounds: Option<RangeInclusive<u64>>,
    /// The page's heading
    #[arg(long, default_value = "A coscatter run")]
    title: String,
    /// A PNG of your own to put at the top
    #[arg(long, value_name = "FILE")]
    picture: Option<PathBuf>,
}

pub fn write(args: &Args) -> Result<ExitCode> {
    let read = |path: &PathBuf| fs::read(path).with_context(|| format!("cannot read {}", path.display()));
    let picture = args.picture.as_ref().map(read).transpose()?;
    let recording = Recording::open(&args.folder, args.rounds.clone().unwrap_or(0..=u64::MAX))?;
    let run = Run::read(&recording, args.link_mbit)?;
    let html = page::render(&run, &args.title, picture.as_deref());
    fs::write(&args.output, html).with_context(|| format!("cannot write {}", args.output.display()))?;
    if let Some(step) = run.series.first().map(Series::slowest)
        && let Some(last) = step.straggler()
    {
        say(format!("round {}, the slowest: {} {}", step.round, step.host_name(last.host), verdict(&last)))?;
    }
    run.slow_hosts.values().try_for_each(|it| say(printable(&it.to_string())))?;
    say(format!("page: {}", args.output.display()))?;
    if let Some(path) = &args.trace {
        trace::write(&recording, path).with_context(|| format!("cannot write {}", path.display()))?;
        say(format!("trace: {}", path.display()))?;
    }
    Ok(ExitCode::SUCCESS)
}

/// The files are the result, so they are written even if nobody reads this any more.
fn say(line: String) -> Result<()> {
    match writeln!(io::stdout(), "{line}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => written.context("cannot write the output"),
    }
}

fn range(text: &str) -> Result<RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Ok(first.parse()?..=last.parse()?)
}
