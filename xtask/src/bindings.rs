//! `cargo xtask bindings`: installs everything into a scratch prefix, and tests it from outside.

use crate::python::{self, PIP_INSTALL};
use crate::workspace::target_dir;
use crate::{install, packages};
use anyhow::Result;
use xshell::{Shell, cmd};

const DEBIAN_PACKAGES: &str = "cmake g++ gfortran iproute2 libmpich-dev libopenmpi-dev libpetsc-real-dev make \
                               mpich munge openmpi-bin pkgconf python3-venv slurm-client slurmctld slurmd \
                               python3-torch valgrind";

#[derive(clap::Args, Default)]
pub struct Args {
    /// Tests a debug build. Quick, but too large for the tests of the memory bound
    #[arg(long)]
    debug: bool,
    /// Arguments for pytest, such as `-k fortran`
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    pytest: Vec<String>,
}

pub fn run(sh: &Shell, Args { debug, pytest }: Args) -> Result<()> {
    let install_line = packages::install(sh, &Vec::from_iter(DEBIAN_PACKAGES.split_whitespace()))?;
    let python = python::environment(sh)?;
    let prefix = target_dir()?.join("bindings/prefix");
    sh.remove_path(&prefix)?;
    install::run(sh, install::Args { prefix: prefix.clone(), fortran: None, debug })?;
    cmd!(sh, "cargo build --locked --package deposit --package tidewater").run()?;
    let programs = target_dir()?.join("debug");
    if !debug {
        cmd!(sh, "{python} {PIP_INSTALL...} bindings/python").run()?;
    }
    let tested =
        cmd!(sh, "{python} -m pytest bindings/tests --prefix={prefix} --programs={programs} {pytest...}")
            .envs(debug.then(|| ("PYTHONPATH", prefix.join("python"))))
            .run();
    if let Some(line) = install_line {
        println!(
            "Tests that need a missing package were left out, as listed above. To run them too:\n  {line}"
        );
    }
    Ok(tested?)
}
