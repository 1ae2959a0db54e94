//! The Debian packages that some tests need.

use crate::workspace::on_path;
use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

/// Installs those that are missing, as root or in CI. Outside CI it is no error if that can't be done:
/// it then prints the command that would.
pub fn install(sh: &Shell, packages: &str) -> Result<()> {
    let is_installed = |package: &str| {
        let query = sh.cmd("dpkg-query").args(["--show", "--showformat=${db:Status-Status}", package]);
        query.quiet().ignore_stderr().read().is_ok_and(|status| status == "installed")
    };
    let missing: Vec<&str> = packages.split_whitespace().filter(|package| !is_installed(package)).collect();
    let (is_root, in_ci) = (rustix::process::geteuid().is_root(), sh.var_os("CI").is_some());
    if missing.is_empty() {
        return Ok(());
    }
    if on_path("apt-get") && (is_root || in_ci) {
        if apt_get(sh, if is_root { "env" } else { "sudo" }, &missing).is_ok() {
            return Ok(());
        }
        ensure!(!in_ci, "CI needs {}", missing.join(", "));
    }
    println!("Tests that need a missing package will be left out. To run them too:");
    println!("  sudo apt-get install {}", missing.join(" "));
    Ok(())
}

fn apt_get(sh: &Shell, as_root: &str, packages: &[&str]) -> xshell::Result<()> {
    cmd!(sh, "{as_root} apt-get update --quiet").run()?;
    let install = ["DEBIAN_FRONTEND=noninteractive", "apt-get", "install", "--quiet", "--yes"];
    cmd!(sh, "{as_root} {install...} --no-install-recommends {packages...}").run()
}
