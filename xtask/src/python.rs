//! The virtual environment that holds the Python tools, and `cargo xtask lint-python`.

use crate::workspace::target_dir;
use anyhow::{Context, Result};
use std::path::{Path, PathBuf};
use xshell::{Shell, cmd};

pub const PIP_INSTALL: [&str; 5] = ["-m", "pip", "install", "--quiet", "--disable-pip-version-check"];

/// Brings the environment up to date, and gives its interpreter.
pub fn environment(sh: &Shell) -> Result<PathBuf> {
    let venv = target_dir()?.join("venv");
    let python = venv.join("bin/python");
    // A venv that was copied, or whose Python has gone, is made anew.
    if cmd!(sh, "{python} -m pip --version").quiet().ignore_stderr().read().is_err() {
        cmd!(sh, "python3 -m venv --clear {venv}").run().context("needs Python 3.10 or newer, with venv")?;
    }
    cmd!(sh, "{python} {PIP_INSTALL...} -r bindings/tests/requirements.txt").run()?;
    Ok(python)
}

/// `ruff.toml` says which files are checked, for mypy too.
pub fn lint(sh: &Shell, python: &Path) -> Result<()> {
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
