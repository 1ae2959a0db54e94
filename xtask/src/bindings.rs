//! `cargo xtask bindings`: installs everything into a scratch prefix, and tests it from outside.

use crate::workspace::target_dir;
use crate::{install, packages};
use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

const DEBIAN_PACKAGES: &str = "cmake g++ gfortran iproute2 libmpich-dev libopenmpi-dev libpetsc-real-dev make \
                               mpich munge openmpi-bin pkgconf python3-venv slurm-client slurmctld slurmd \
                               valgrind";

#[derive(clap::Args, Default)]
pub struct Args {
    /// Arguments for pytest, such as `-k fortran`
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    pytest: Vec<String>,
}

pub fn run(sh: &Shell, Args { pytest }: Args) -> Result<()> {
    let in_ci = sh.var_os("CI").is_some();
    let install_line = packages::install(sh, &Vec::from_iter(DEBIAN_PACKAGES.split_whitespace()))?;
    let scratch = target_dir()?.join("bindings");
    let (prefix, venv) = (scratch.join("prefix"), scratch.join("venv"));
    let python = venv.join("bin/python");

    // A venv that was copied, or whose Python has gone, is made anew.
    let usable = cmd!(sh, "{python} -m pip --version").quiet().ignore_stderr().read().is_ok();
    let tested = if usable || cmd!(sh, "python3 -m venv --clear {venv}").run().is_ok() {
        sh.remove_path(&prefix)?;
        install::run(sh, install::Args { prefix: prefix.clone(), fortran: None })?;
        cmd!(sh, "cargo build --locked --package deposit --package tidewater").run()?;
        let programs = target_dir()?.join("debug");
        let pip = ["-m", "pip", "install", "--quiet", "--disable-pip-version-check"];
        cmd!(sh, "{python} {pip...} -r bindings/tests/requirements.txt bindings/python").run()?;
        cmd!(sh, "{python} -m pytest bindings/tests --prefix={prefix} --programs={programs} {pytest...}")
            .run()
    } else {
        ensure!(!in_ci, "CI needs Python 3.10 or newer, with venv");
        println!("Left out all tests of the bindings: they need Python 3.10 or newer, with venv.");
        Ok(())
    };
    if let Some(line) = install_line {
        println!(
            "Tests that need a missing package were left out, as listed above. To run them too:\n  {line}"
        );
    }
    Ok(tested?)
}
