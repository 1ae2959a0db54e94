//! `cargo xtask model`: the exhaustive check of commit and epoch founding, which `coscatter-check` carries out.

use anyhow::Result;
use xshell::{Shell, cmd};

#[derive(clap::Args)]
pub struct Args {
    /// Passed on to the check; see `cargo xtask model --help`
    #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
    rest: Vec<String>,
}

pub fn run(sh: &Shell, Args { rest }: Args) -> Result<()> {
    Ok(cmd!(sh, "cargo run --locked --release -p coscatter-check -- {rest...}").run()?)
}
