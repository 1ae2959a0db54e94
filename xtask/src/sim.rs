//! `cargo xtask sim`: the simulator, in the profile that keeps assertions and overflow checks.

use crate::workspace::{cores, target_dir};
use anyhow::Result;
use xshell::{Shell, cmd};

#[derive(clap::Args)]
pub struct Args {
    /// Such as `--seeds 1000` or `--replay 17`. `--help` lists them
    #[arg(allow_hyphen_values = true)]
    options: Vec<String>,
}

pub fn run(sh: &Shell, Args { options }: Args) -> Result<()> {
    Ok(cmd!(sh, "cargo run --locked --quiet --package coscatter-sim -- {options...}").run()?)
}

/// With the command among the packages, the dependencies have the features that `cargo xtask install` gives them,
/// and are compiled once.
const RELEASE_TEST: &str =
    "--locked --release -p coscatter-c -p coscatter-cli -p coscatter-sim --test simulator";

/// Also builds the library and the command. Each link takes one core for minutes, and within one call they overlap.
pub fn build_release(sh: &Shell) -> Result<()> {
    Ok(sh.cmd("cargo").args(["build", "--lib", "--bins"]).args(RELEASE_TEST.split(' ')).run()?)
}

pub fn test_release(sh: &Shell) -> Result<()> {
    Ok(sh.cmd("cargo").arg("test").args(RELEASE_TEST.split(' ')).arg("release_build").run()?)
}

/// The share that every change must pass: always the first seeds, and more of them on more cores.
pub fn share(sh: &Shell) -> Result<()> {
    let cores = cores().min(32);
    // The longest seeds come first, so that short ones fill the end.
    let configurations = [
        "--seeds=2 --ranks=128".into(),
        format!("--seeds={} --many-buckets", cores.div_ceil(4)),
        format!("--seeds={cores} --many-hosts"),
        format!("--seeds={} --beyond-budget", cores.max(3)),
        format!("--seeds={cores} --zones"),
        format!("--seeds={cores} --zones --workers"),
        format!("--seeds={} --beyond-budget --workers", cores / 2),
        format!("--seeds={} --fault-mix=disaster", 50 * cores),
        format!("--seeds={} --fault-mix=duplicate-rank", 50 * cores),
        format!("--seeds={} --fault-mix=crash-in-recovery", 10 * cores),
        format!("--seeds={} --fault-mix=partition", 10 * cores),
        format!("--seeds={} --fault-mix=disk-failure", 40 * cores),
        format!("--seeds={} --fault-mix=spares", 2 * cores),
        format!("--seeds={cores} --fault-mix=spares --checkpoints"),
        format!("--seeds={cores} --fault-mix=drains --checkpoints"),
        format!("--seeds={cores} --fault-mix=moves --checkpoints"),
        format!("--seeds={} --grids", 20 * cores),
        format!("--seeds={} --more-operations", 20 * cores),
        format!("--seeds={} --more-operations --patterns", 5 * cores),
        "--seeds=3 --more-operations --beyond-budget".into(),
        format!("--seeds={} --gathers", 30 * cores),
        format!("--seeds={} --unstored", 8 * cores),
        format!("--seeds={} --unstored --patterns", 4 * cores),
        format!("--seeds={} --halos --gathers", 3 * cores),
        format!("--seeds={} --steps --gathers", 10 * cores),
        format!("--seeds={} --steps --several-boxes --more-operations", 2 * cores),
        format!("--seeds={} --steps --out-of-step", 2 * cores),
        format!("--seeds={} --steps --fault-mix=disk-failure", 2 * cores),
        format!("--seeds={} --steps --fault-mix=disaster", 2 * cores),
        format!("--seeds={} --records", 4 * cores),
        format!("--seeds={cores} --records --out-of-step"),
        format!("--seeds={cores} --records --fault-mix=disaster"),
        format!("--seeds={} --several-boxes", 2 * cores),
        format!("--seeds={} --several-boxes --halos --gathers", cores),
        format!("--seeds={} --deferred --gathers", 2 * cores),
        format!("--seeds={} --on-demand --read-once", 2 * cores),
        "--seeds=3 --on-demand --read-once --beyond-budget".into(),
        format!("--seeds={} --halos --more-operations", cores),
        format!("--seeds={} --gathers --fault-mix=disk-failure", 5 * cores),
        format!("--seeds={} --gathers --fault-mix=disaster", 5 * cores),
        format!("--seeds={} --moves --fault-mix=disaster", 10 * cores),
        format!("--seeds={} --checkpoints", 15 * cores),
        format!("--seeds={} --checkpoints --fault-mix=disaster", 5 * cores),
        format!("--seeds={} --checkpoints --fault-mix=disk-failure", 5 * cores),
        format!("--seeds={} --patterns", 10 * cores),
        format!("--seeds={} --patterns --gathers --grids", 5 * cores),
        format!("--seeds={} --patterns --beyond-budget", cores.div_ceil(4).max(3)),
        format!("--seeds={} --on-demand", 20 * cores),
        format!("--seeds={} --on-demand --beyond-budget", cores.div_ceil(4)),
        format!("--seeds={} --out-of-step", 10 * cores),
        format!("--seeds={} --out-of-step --fault-mix=single", 5 * cores),
        format!("--seeds={} --out-of-step --fault-mix=crash-in-recovery", 5 * cores),
        format!("--seeds={}", 300 * cores),
    ];
    let simulator = target_dir()?.join("debug/coscatter-sim");
    Ok(cmd!(sh, "{simulator} --batch").stdin(configurations.join("\n")).run()?)
}
