//! `cargo xtask bindings`: installs everything into a scratch prefix, and tests it from outside.

use crate::workspace::{cores, target_dir};
use crate::{install, packages, python};
use anyhow::Result;
use std::path::PathBuf;
use xshell::{Shell, cmd};

pub const DEBIAN_PACKAGES: &str = "cmake g++ gfortran git iproute2 libmpich-dev libopenmpi-dev libpetsc-real-dev make \
                                   mpich munge openmpi-bin pkgconf python3-venv slurm-client slurmctld slurmd \
                                   python3-torch valgrind";

#[derive(clap::Args)]
pub struct Args {
    /// Tests a debug build. Quick, but too large for the tests of the memory bound
    #[arg(long)]
    debug: bool,
    /// Arguments for pytest, such as `-k fortran` or `-n 8`
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    pytest: Vec<String>,
}

pub fn run(sh: &Shell, Args { debug, pytest }: Args) -> Result<()> {
    packages::install(sh, DEBIAN_PACKAGES)?;
    python::install_tools(sh)?;
    install_afresh(sh, debug)?;
    if debug {
        sh.set_var("PYTHONPATH", prefix()?.join("python"));
    } else {
        install_wheel(sh)?;
    }
    cmd!(sh, "cargo build --locked --package deposit --package tidewater").run()?;
    test(sh, &pytest)
}

fn prefix() -> Result<PathBuf> {
    Ok(target_dir()?.join("bindings/prefix"))
}

pub fn install(sh: &Shell) -> Result<()> {
    install_afresh(sh, false)
}

fn install_afresh(sh: &Shell, debug: bool) -> Result<()> {
    sh.remove_path(prefix()?)?;
    install::run(sh, install::Args { prefix: prefix()?, fortran: None, debug })
}

/// As users install it.
pub fn install_wheel(sh: &Shell) -> Result<()> {
    Ok(python::pip_install(sh)?.arg("bindings/python").run()?)
}

/// Most tests start several ranks, and those of MPI spin, so each worker gets four cores.
pub fn test_installed(sh: &Shell) -> Result<()> {
    let workers = if cores() < 8 { 0 } else { cores() / 4 };
    test(sh, &[format!("--numprocesses={workers}")])
}

fn test(sh: &Shell, options: &[String]) -> Result<()> {
    let (python, prefix, programs) = (python::interpreter()?, prefix()?, target_dir()?.join("debug"));
    Ok(cmd!(sh, "{python} -m pytest bindings/tests --prefix={prefix} --programs={programs} {options...}")
        .run()?)
}
