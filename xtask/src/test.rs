//! `cargo xtask test`: everything that a change must pass, the quickest checks first.

use crate::{bindings, chaos, packages, python, sim};
use anyhow::Result;
use xshell::{Shell, cmd};

/// These keep a few cores busy for minutes, so they run beside the last checks where there are cores to spare.
const LONG_TESTS: &str = "1000_hosts_of_two";

/// What the tests of the crates start. The chaos test and the bindings install their own.
const DEBIAN_PACKAGES: [&str; 6] =
    ["bindfs", "btrfs-progs", "iproute2", "mount", "python3-venv", "util-linux"];

pub fn run(sh: &Shell) -> Result<()> {
    if let Some(line) = packages::install(sh, &DEBIAN_PACKAGES)? {
        println!("Tests that need a missing package will be left out. To run them too:\n  {line}");
    }
    cmd!(sh, "cargo fmt --all --check").run()?;
    python::lint(sh, &python::environment(sh)?)?;
    cmd!(sh, "cargo clippy --locked --workspace --all-targets -- -D warnings").run()?;
    cmd!(sh, "cargo doc --locked --workspace --no-deps").env("RUSTDOCFLAGS", "-D warnings").run()?;
    // Some tests start the programs of other packages, which `cargo test` does not promise to build.
    cmd!(sh, "cargo build --locked --workspace").run()?;
    cmd!(sh, "cargo test --locked --workspace --no-fail-fast -- --skip {LONG_TESTS}").run()?;
    sim::share(sh)?;
    let beside = sh.clone();
    let long_tests = move || {
        anyhow::Ok(cmd!(beside, "cargo test --locked --workspace --test counts -- {LONG_TESTS}").run()?)
    };
    let rest = || chaos::short(sh).and_then(|()| bindings::run(sh, bindings::Args::default()));
    if std::thread::available_parallelism().is_ok_and(|cores| cores.get() < 16) {
        return long_tests().and_then(|()| rest());
    }
    let (long_tests, rest) = (std::thread::spawn(long_tests), rest());
    long_tests.join().expect("a command gives an error, and does not panic").and(rest)
}
