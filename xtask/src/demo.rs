//! `cargo xtask demo`: needs nothing but Rust.

use crate::workspace::target_dir;
use anyhow::Result;
use xshell::{Shell, cmd};

pub fn run(sh: &Shell) -> Result<()> {
    cmd!(sh, "cargo build --locked --release --package coscatter-cli --package tidewater").run()?;
    let (built, out) = (target_dir()?.join("release"), sh.create_dir("out")?);
    let [picture, recording, page, trace] =
        ["flood.png", "recording", "report.html", "trace.json"].map(|name| out.join(name));
    sh.remove_path(&recording)?;
    // With only a few hosts no link is much hotter than the rest, and the plan has nothing to show.
    cmd!(sh, "{built}/coscatter run -n 32 --hosts 32 -- {built}/tidewater --picture {picture}")
        .env("COSCATTER_RECORD", &recording)
        .run()?;
    cmd!(
        sh,
        "{built}/coscatter report {recording} --title Tidewater --picture {picture} --trace {trace} -o {page}"
    )
    .run()?;
    println!("\nOpen {} to see the flood, and where the time went.", page.display());
    Ok(())
}
