//! The virtual environment that holds the Python tools, and `cargo xtask lint-python`.

use crate::workspace::target_dir;
use anyhow::{Context, Result};
use std::path::{Path, PathBuf};
use xshell::{Cmd, Shell, cmd};

pub fn interpreter() -> Result<PathBuf> {
    Ok(target_dir()?.join("venv/bin/python"))
}

pub fn pip_install(sh: &Shell) -> Result<Cmd<'_>> {
    Ok(sh.cmd(interpreter()?).args(["-m", "pip", "install", "--quiet", "--disable-pip-version-check"]))
}

/// Makes the environment, or brings it up to date.
pub fn install_tools(sh: &Shell) -> Result<()> {
    let (venv, python) = (target_dir()?.join("venv"), interpreter()?);
    // A venv that was copied, or whose Python has gone, is made anew.
    if cmd!(sh, "{python} -m pip --version").quiet().ignore_stderr().read().is_err() {
        cmd!(sh, "python3 -m venv --clear {venv}").run().context("needs Python 3.10 or newer, with venv")?;
    }
    Ok(pip_install(sh)?.args(["-r", "bindings/tests/requirements.txt"]).run()?)
}

/// `ruff.toml` says which files are checked, for mypy too.
pub fn lint(sh: &Shell) -> Result<()> {
    let python = interpreter()?;
    cmd!(sh, "{python} -m ruff check --no-cache --quiet").run()?;
    cmd!(sh, "{python} -m ruff format --no-cache --quiet --diff").run()?;
    let files = cmd!(sh, "{python} -m ruff check --quiet --show-files").read()?;
    let root = sh.current_dir();
    let files = files.lines().map(Path::new).map(|file| file.strip_prefix(&root).unwrap_or(file));
    // One at a time, since scripts in different folders may share a name.
    for source in files.filter(|file| !file.iter().any(|folder| folder == "tests")) {
        cmd!(sh, "{python} -m mypy --config-file .config/mypy.ini {source}").run()?;
    }
    Ok(())
}
