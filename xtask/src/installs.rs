//! `cargo xtask installs`: installs coscatter in each way that users do, outside the checkout, and runs storms with it.

use crate::workspace::cores;
use crate::{bindings, packages, python};
use anyhow::Result;
use xshell::{Cmd, Shell};

pub fn run(sh: &Shell) -> Result<()> {
    packages::install(sh, bindings::DEBIAN_PACKAGES)?;
    python::install_tools(sh)?;
    Ok(pytest(sh, "")?.run()?)
}

/// These ways compile everything again. Unoptimised, they take a quarter of the time.
pub fn from_source(sh: &Shell) -> Result<()> {
    let profile = [("OPT_LEVEL", "0"), ("LTO", "off"), ("DEBUG", "false")];
    let profile = profile.map(|(key, value)| (format!("CARGO_PROFILE_RELEASE_{key}"), value));
    Ok(pytest(sh, "crates or git_url")?.args((cores() >= 16).then_some("-n2")).envs(profile).run()?)
}

pub fn from_wheel(sh: &Shell) -> Result<()> {
    Ok(pytest(sh, "wheel")?.run()?)
}

fn pytest<'a>(sh: &'a Shell, tests: &str) -> Result<Cmd<'a>> {
    Ok(sh.cmd(python::interpreter()?).args(["-m", "pytest", "tests/installs", "-k", tests]))
}
