//! `cargo xtask test`: everything that a change must pass, as steps. journal/build-times.md says why they run so.

use crate::steps::Kind::{Build, Simulated, Timed};
use crate::steps::{self, Kind, Step};
use crate::workspace::cores;
use crate::{bindings, chaos, installs, nextest, packages, python, sim};
use anyhow::Result;
use clap::builder::PossibleValuesParser;
use xshell::{Shell, cmd};

/// Builds come first. Tests use what `build` has made, since a choice of packages would compile it again.
const STEPS: &[Step] = &[
    step("fmt", Build, &[], |sh| Ok(cmd!(sh, "cargo fmt --all --check").run()?)),
    step("tools", Build, &[], tools),
    step("lint-python", Build, &["tools"], python::lint),
    step("build", Build, &[], build),
    step("clippy", Build, &["build"], clippy),
    step("doc", Build, &["build"], doc),
    step("build-release", Build, &[], sim::build_release),
    step("install", Build, &["tools"], bindings::install),
    step("wheel", Build, &["tools", "build-release"], bindings::install_wheel),
    step("from-source", Build, &["tools"], installs::from_source),
    step("from-wheel", Build, &["wheel"], installs::from_wheel),
    step("sim-tests", Simulated, &["tools", "build"], nextest::simulated),
    step("sim-seeds", Simulated, &["build"], sim::share),
    step("sim-release", Simulated, &["build-release"], sim::test_release),
    step("tests", Timed, &["tools", "build"], nextest::others),
    step("doc-tests", Timed, &["build"], doc_tests),
    step("bindings", Timed, &["build", "install", "wheel"], bindings::test_installed),
    step("chaos", Timed, &["tools", "build"], chaos::short),
];

const fn step(name: &'static str, kind: Kind, needs: &'static [&str], run: fn(&Shell) -> Result<()>) -> Step {
    Step { name, kind, needs, run }
}

/// What the tests of the crates start.
const DEBIAN_PACKAGES: &str = "bindfs btrfs-progs iproute2 mount openssh-sftp-server sshfs util-linux";

#[derive(clap::Args)]
pub struct Args {
    /// The steps to run, after those that they need [default: all]
    #[arg(value_parser = PossibleValuesParser::new(STEPS.iter().map(|step| step.name)))]
    steps: Vec<String>,
    /// Leaves out the steps that those need, and shows the output as it comes
    #[arg(long, requires = "steps")]
    only: bool,
}

pub fn run(sh: &Shell, Args { steps: names, only }: Args) -> Result<()> {
    if only {
        let mut named = STEPS.iter().filter(|step| names.iter().any(|name| name == step.name));
        return named.try_for_each(|step| steps::run_one(sh, step));
    }
    // A smaller machine has no idle cores, and may lack the memory for the simulator beside other tests.
    steps::run_all(&steps::select(STEPS, &names), cores() >= 16)
}

fn tools(sh: &Shell) -> Result<()> {
    packages::install(sh, &[DEBIAN_PACKAGES, chaos::DEBIAN_PACKAGES, bindings::DEBIAN_PACKAGES].join(" "))?;
    nextest::install(sh)?;
    python::install_tools(sh)
}

fn build(sh: &Shell) -> Result<()> {
    Ok(cmd!(sh, "cargo build --locked --workspace --lib --bins --tests --examples").run()?)
}

fn clippy(sh: &Shell) -> Result<()> {
    Ok(cmd!(sh, "cargo clippy --locked --workspace --all-targets -- -D warnings").run()?)
}

fn doc(sh: &Shell) -> Result<()> {
    Ok(cmd!(sh, "cargo doc --locked --workspace --no-deps").env("RUSTDOCFLAGS", "-D warnings").run()?)
}

fn doc_tests(sh: &Shell) -> Result<()> {
    Ok(cmd!(sh, "cargo test --locked --workspace --doc --no-fail-fast").run()?)
}

#[test]
fn steps_need_only_earlier_ones_and_no_build_follows_a_timed_step() {
    for (at, step) in STEPS.iter().enumerate() {
        let earlier = &STEPS[..at];
        assert!(step.needs.iter().all(|&name| earlier.iter().any(|it| it.name == name)), "{}", step.name);
        assert!(step.kind != Build || earlier.iter().all(|it| it.kind != Timed), "{}", step.name);
    }
}
