//! `coscatter key`: a key goes straight to a private file, and never to a terminal or a log.

use anyhow::{Context, Result};
use coscatter::Key;
use std::fs::{File, Permissions};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The file to make. It must not exist, and only its owner can read it
    file: PathBuf,
}

pub fn write(args: &Args) -> Result<ExitCode> {
    File::options()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(&args.file)
        .and_then(|file| file.set_permissions(Permissions::from_mode(0o600)).map(|()| file))
        .and_then(|mut file| writeln!(file, "{}", Key::new_secret()))
        .with_context(|| format!("cannot write a key to {}", args.file.display()))?;
    Ok(ExitCode::SUCCESS)
}
