//! `cargo xtask chaos`: builds the client, the oracle, the command and Tidewater. tests/chaos/README.md tells the rest.

use crate::workspace::{on_path, target_dir};
use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    /// The options of tests/chaos/run.py, such as --seconds N and --seed S
    #[arg(allow_hyphen_values = true)]
    options: Vec<String>,
}

/// The programs that the testbed starts.
pub const DEBIAN_PACKAGES: &str = "e2fsprogs iproute2 nftables python3";

pub fn run(sh: &Shell, args: Args) -> Result<()> {
    // The debug profile is optimised, and only it keeps the assertions and the planted bugs.
    cmd!(sh, "cargo build --locked -p chaos-client -p chaos-workload -p coscatter-cli -p tidewater").run()?;
    script(sh, "run.py", &args.options)
}

/// The step of `cargo xtask test`. It says so if it has to be skipped.
pub fn short(sh: &Shell) -> Result<()> {
    script(sh, "short.py", &[])
}

fn script(sh: &Shell, name: &str, options: &[String]) -> Result<()> {
    ensure!(on_path("python3"), "the chaos test needs python3, 3.9 or later");
    let built = target_dir()?.join("debug");
    Ok(cmd!(sh, "python3 tests/chaos/{name} --built {built} {options...}").run()?)
}
