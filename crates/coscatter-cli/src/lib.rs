//! The `coscatter` command. It stands on the library's public API alone.

mod bench;
mod drain;
mod export;
mod job_choice;
mod key;
mod new;
mod processes;
mod report;
mod run;
mod status;
mod store;
mod straggler;
mod units;

use clap::{Parser, Subcommand};
use std::io::Write;
use std::process::ExitCode;

/// Starts and measures jobs that use coscatter's combining scatters.
#[derive(Parser)]
#[command(name = "coscatter", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start the ranks of this machine, and wait for them
    Run(run::Args),
    /// Print a new id for a job on several machines, and let that job begin once
    New(new::Args),
    /// Time and check scatters. Run it as the program of each rank
    Bench(bench::Args),
    /// Say what a running job is doing, and who is being waited for
    Status(status::Args),
    /// Move the ranks of one host of a running job to a spare
    Drain(drain::Args),
    /// Draw a recorded run as one HTML page
    Report(report::Args),
    /// Write a new key to a file, for a job on several machines
    Key(key::Args),
    /// Write a committed result for numpy.load, from the stores of a job that is not running
    Export(export::Args),
    /// Work on the stores of a job that is not running
    #[command(subcommand)]
    Store(store::Command),
    #[command(hide = true)]
    Supervise(run::SuperviseArgs),
}

/// Runs the command with this process's arguments. `coscatter run` starts this program again, so it must do nothing else.
pub fn main() -> ExitCode {
    let ended = match Cli::parse().command {
        Command::Run(args) => run::launch(&args),
        Command::New(args) => new::write(&args),
        Command::Bench(args) => bench::run(&args),
        Command::Status(args) => status::show(&args),
        Command::Drain(args) => drain::run(&args),
        Command::Report(args) => report::write(&args),
        Command::Key(args) => key::write(&args),
        Command::Export(args) => export::write(&args),
        Command::Store(command) => store::run(&command),
        Command::Supervise(args) => run::supervise(&args),
    };
    ended.unwrap_or_else(|error| {
        complain(format_args!("{error:#}"));
        ExitCode::FAILURE
    })
}

/// One write, so that the lines of several ranks don't mix. Unlike `eprintln!`, it outlives a reader that has left.
fn complain(text: impl std::fmt::Display) {
    let _ = std::io::stderr().write_all(format!("coscatter: {text}\n").as_bytes());
}
