//! The crates' tests, each in a process of its own. `.config/nextest.toml` says which must run alone.

use crate::workspace::{cores, target_dir};
use anyhow::Result;
use xshell::{Cmd, Shell, cmd};

/// Our own copy, if there is one, comes before the user's.
fn nextest(sh: &Shell) -> Result<Cmd<'_>> {
    let own = target_dir()?.join("tools/bin/cargo-nextest");
    Ok(if own.exists() { cmd!(sh, "{own} nextest") } else { cmd!(sh, "cargo nextest") })
}

/// Builds it under `target`, unless the user has a version that the settings accept.
pub fn install(sh: &Shell) -> Result<()> {
    if nextest(sh)?.args(["show-config", "version"]).quiet().ignore_stderr().read().is_err() {
        let root = target_dir()?.join("tools");
        cmd!(sh, "cargo install --locked --quiet --root {root} cargo-nextest@0.9.143").run()?;
    }
    Ok(())
}

pub fn simulated(sh: &Shell) -> Result<()> {
    let machine = rustix::system::sysinfo();
    let is_large = cores() >= 16 && (machine.totalram >> 30) * u64::from(machine.mem_unit) >= 64;
    run(sh, if is_large { "simulated-at-once" } else { "simulated" }, cores())
}

/// Most of them start several ranks, so each gets two cores.
pub fn others(sh: &Shell) -> Result<()> {
    run(sh, "others", (cores() / 2).max(2))
}

fn run(sh: &Shell, profile: &str, threads: usize) -> Result<()> {
    let report = format!("target/nextest/{profile}/junit.xml");
    sh.remove_path(&report)?;
    let options = format!("run --locked --workspace --profile={profile} --test-threads={threads}");
    let tested = nextest(sh)?.args(options.split(' ')).run();
    // A test that cannot run here says so and passes, and nextest shows the output of failures alone.
    let is_note = |line: &&str| line.contains("skipped") && line.contains(": ");
    for line in sh.read_file(report).unwrap_or_default().lines().filter(is_note) {
        println!("{}", line.trim().trim_start_matches("<system-err>"));
    }
    Ok(tested?)
}
