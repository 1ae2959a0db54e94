//! `coscatter status`: finds a job, asks one of its ranks, and says who is being waited for.

mod finding;
mod inquiry;

use crate::job_choice::JobChoice;
use anyhow::Result;
use coscatter::Key;
use coscatter::observe::Overview;
use finding::Finding;
use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

#[derive(clap::Args)]
#[command(after_long_help = include_str!("../help/status.txt"))]
pub struct Args {
    #[command(flatten)]
    job: JobChoice,
    /// How long a rank may take to answer
    #[arg(long, default_value = "5s", value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Print JSON, one object a line
    #[arg(long)]
    json: bool,
}

pub fn show(args: &Args) -> Result<ExitCode> {
    let mut code = ExitCode::FAILURE;
    // An MPI program can have a world for each of its communicators.
    for (addresses, key) in args.job.worlds()? {
        match inquiry::first_answer(&addresses, &key, args.timeout) {
            Ok(overview) => {
                show_one(args, &key, overview)?;
                code = ExitCode::SUCCESS;
            }
            Err(error) => crate::complain(format_args!("{error:#}")),
        }
    }
    Ok(code)
}

fn show_one(args: &Args, key: &Key, overview: Overview) -> Result<()> {
    let holder = inquiry::founding_holder(&overview, key, args.timeout);
    let finding = Finding::new(overview, holder);
    let text = if args.json { serde_json::to_string(&finding)? + "\n" } else { finding.to_string() };
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}
