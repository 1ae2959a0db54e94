//! `cargo xtask demo`: Tidewater on pretend hosts, of which one is lost on the way. It needs nothing but Rust.

use crate::workspace::target_dir;
use anyhow::{Context, Result, ensure};
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use xshell::{Shell, cmd};

/// With only a few no link is much hotter than the rest, and the plan has nothing to show.
const HOSTS: usize = 32;
const LOST_HOST: usize = 13;
/// It lies between two checkpoints, and the progress bar shows it.
const LOST_AFTER_STEP: &str = "24";

pub fn run(sh: &Shell) -> Result<()> {
    cmd!(sh, "cargo build --locked --release --package coscatter-cli --package tidewater").run()?;
    let (built, out) = (target_dir()?.join("release"), sh.create_dir("out")?);
    let [picture, recording, page, trace] =
        ["flood.png", "recording", "report.html", "trace.json"].map(|name| out.join(name));
    sh.remove_path(&recording)?;
    flood(sh, &built, &picture, &recording)?;
    cmd!(
        sh,
        "{built}/coscatter report {recording} --title Tidewater --picture {picture} --trace {trace} -o {page}"
    )
    .run()?;
    println!("\nOpen {} to see the flood, the lost host, and where the time went.", page.display());
    Ok(())
}

/// Each host has a launcher and a store of its own, as on a cluster, and so has a spare.
fn flood(sh: &Shell, built: &Path, picture: &Path, recording: &Path) -> Result<()> {
    let (folder, hosts) = (tempfile::tempdir()?, HOSTS.to_string());
    let key = folder.path().join("key");
    cmd!(sh, "{built}/coscatter key {key}").quiet().ignore_stdout().run()?;
    let job = cmd!(sh, "{built}/coscatter new").arg(folder.path().join("host0")).quiet().read()?;
    // The ports are free now. There are three in case somebody takes one before a rank does.
    let free = (0..3).map(|_| Ok(TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string()));
    let seeds = free.collect::<Result<Vec<_>>>()?.join(",");
    let start = |name: &str, place: &str, stderr: Stdio| {
        let store = folder.path().join(name);
        let launcher = cmd!(
            sh,
            "{built}/coscatter run -n 1 --nodes {hosts} {place} --seeds {seeds} --key-file {key} --store {store}
             --job {job} --no-labels -- {built}/tidewater --picture {picture}"
        );
        let mut command =
            Command::from(launcher.env("COSCATTER_HOST", name).env("COSCATTER_RECORD", recording));
        command.stdin(Stdio::null()).stderr(stderr).spawn().map(Launcher)
    };
    let start_host = |host: usize| {
        start(
            &format!("host{host}"),
            &format!("--node={host}"),
            if host == 0 { Stdio::piped() } else { Stdio::inherit() },
        )
    };
    let mut launchers = (0..HOSTS).map(start_host).collect::<Result<Vec<_>, _>>()?;
    launchers.push(start("spare", "--spare", Stdio::inherit())?);

    for line in BufReader::new(launchers[0].0.stderr.take().context("rank 0's output is piped")?).lines() {
        let line = line?;
        eprintln!("{line}");
        if launchers.len() > HOSTS && line.split_whitespace().take(2).eq(["step", LOST_AFTER_STEP]) {
            eprintln!("The demo now kills host{LOST_HOST}, whose disk nobody will see again.");
            drop(launchers.remove(LOST_HOST));
        }
    }
    for launcher in &mut launchers {
        ensure!(launcher.0.wait()?.success(), "Tidewater has failed");
    }
    Ok(())
}

/// Dropping one kills it, and its rank ends with it.
struct Launcher(Child);

impl Drop for Launcher {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
