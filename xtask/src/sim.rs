//! `cargo xtask sim`: the simulator, in the profile that keeps assertions and overflow checks.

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

/// The share that every change must pass: always the first seeds, and more of them on more cores.
pub fn share(sh: &Shell) -> Result<()> {
    cmd!(sh, "cargo test --locked --release --package coscatter-sim --test simulator release_build").run()?;
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(32);
    // These have so few seeds, and such long ones, that they leave most cores to the rest.
    let narrow = ["--seeds=2 --ranks=128".into(), format!("--seeds={} --many-buckets", cores.div_ceil(4))];
    let wide = [
        format!("--seeds={cores} --many-hosts"),
        format!("--seeds={} --beyond-budget", cores.max(3)),
        format!("--seeds={} --fault-mix=disaster", 50 * cores),
        format!("--seeds={} --fault-mix=duplicate-rank", 50 * cores),
        format!("--seeds={} --fault-mix=crash-in-recovery", 10 * cores),
        format!("--seeds={} --fault-mix=partition", 10 * cores),
        format!("--seeds={} --fault-mix=disk-failure", 40 * cores),
        format!("--seeds={} --grids", 20 * cores),
        format!("--seeds={} --more-operations", 20 * cores),
        format!("--seeds={} --more-operations --patterns", 5 * cores),
        "--seeds=3 --more-operations --beyond-budget".into(),
        format!("--seeds={} --gathers", 30 * cores),
        format!("--seeds={} --gathers --fault-mix=disk-failure", 5 * cores),
        format!("--seeds={} --gathers --fault-mix=disaster", 5 * cores),
        format!("--seeds={} --moves --fault-mix=disaster", 10 * cores),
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
    let run_all = |sh: &Shell, shares: &[String]| {
        shares
            .iter()
            .try_for_each(|share| run(sh, Args { options: share.split(' ').map(Into::into).collect() }))
    };
    let beside = sh.clone();
    let (narrow, wide) = (std::thread::spawn(move || run_all(&beside, &narrow)), run_all(sh, &wide));
    narrow.join().expect("a command gives an error, and does not panic").and(wide)
}
