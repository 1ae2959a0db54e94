//! `coscatter export`: a committed result becomes a file, whole or not at all.

use anyhow::{Context, Result, ensure};
use coscatter::{Export, Layout, Order};
use rustix::buffer::spare_capacity;
use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr, syncfs};
use std::fs::{File, Metadata, Permissions};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{self, Path, PathBuf};
use std::process::ExitCode;
use tempfile::NamedTempFile;

const ACCESS_LIST: &str = "system.posix_acl_access";
const UPGRADED: &str = "A grid that an earlier release has stored";

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("cut").args(["parts", "boxes"]).requires("shape"))]
#[command(after_long_help = include_str!("help/export.txt"))]
pub struct Args {
    /// What the job was given as its store, or one rank's folder `rank-R` in that. Repeat it for each machine's
    #[arg(long = "store", required = true, value_name = "FOLDER")]
    stores: Vec<PathBuf>,
    /// The scatter's tag. If several kept ones have it, the newest is taken
    #[arg(long)]
    tag: u64,
    /// The file to write, for `numpy.load`. One that exists is replaced, and keeps its permissions
    file: PathBuf,

    /// The number of cells along each axis
    #[arg(long, value_delimiter = ',', requires = "cut", value_name = "CELLS,...", help_heading = UPGRADED)]
    shape: Vec<u64>,
    /// Into how many parts each axis was cut evenly
    #[arg(long, value_delimiter = ',', value_name = "COUNT,...", help_heading = UPGRADED)]
    parts: Vec<usize>,
    /// Or one rank's box, from 0 and without its ends. Repeat it for each rank, in order
    #[arg(long = "box", value_parser = parse_box, value_name = "START:END,...", help_heading = UPGRADED)]
    boxes: Vec<Box<[Range<u64>]>>,
}

fn parse_box(text: &str) -> Result<Box<[Range<u64>]>> {
    let range = |axis: &str| {
        let (start, end) = axis.split_once(':').context("a box is like 0:4,10:20")?;
        Ok(start.parse()?..end.parse()?)
    };
    text.split(',').map(range).collect()
}

fn access_list(path: &Path) -> Option<Vec<u8>> {
    let mut list = Vec::with_capacity(1 << 16);
    getxattr(path, ACCESS_LIST, spare_capacity(&mut list)).ok().map(|_| list)
}

/// Lets those use `file` who could use the `replaced` one at `target`. If its group or its access list cannot be kept,
/// ours get no rights. Others then get none that the old group or list may have denied somebody.
fn take_access(file: &NamedTempFile, target: &Path, replaced: &Metadata) -> io::Result<()> {
    let (group, list) = (Some(replaced.gid()), access_list(target));
    let has_group = fchown(file, Some(replaced.uid()), group).or_else(|_| fchown(file, None, group)).is_ok();
    // Beside a list, the group's bits are its mask.
    let allow = |bits: u32| file.as_file().set_permissions(Permissions::from_mode(replaced.mode() & bits));
    if has_group {
        // A user namespace refuses a list with ids that it lacks, but the folder may have given the same one.
        let _ = match &list {
            Some(list) => fsetxattr(file, ACCESS_LIST, list, XattrFlags::empty()),
            None => fremovexattr(file, ACCESS_LIST),
        };
        allow(0o777)?;
    }
    if has_group && access_list(file.path()) == list {
        Ok(())
    } else {
        allow(0o700 | if list.is_some() { 0 } else { replaced.mode() >> 3 & 0o7 })
    }
}

pub fn write(args: &Args) -> Result<ExitCode> {
    let layout = (!args.shape.is_empty()).then(|| match args.boxes.is_empty() {
        true => Layout::even_grid(&args.shape, &args.parts, Order::C),
        false => Layout::grid(&args.shape, &args.boxes, Order::C),
    });
    let export = Export::find(&args.stores, args.tag, layout.transpose()?.as_ref())?;
    let (name, target) =
        (args.file.display(), args.file.canonicalize().or_else(|_| path::absolute(&args.file))?);
    ensure!(target.is_file() || !target.exists(), "cannot write {name}: it is no plain file");
    let folder = target.parent().unwrap_or(&target);
    let mut builder = tempfile::Builder::new();
    let replaced = target.metadata().ok();
    let mode = if replaced.is_some() { 0o600 } else { 0o666 };
    builder.prefix(".coscatter-export-").permissions(Permissions::from_mode(mode));
    let file =
        builder.tempfile_in(folder).with_context(|| format!("cannot write in {}", folder.display()))?;
    export.write_npy(file.as_file())?;
    let finish = || {
        replaced.map_or(Ok(()), |replaced| take_access(&file, &target, &replaced))?;
        file.as_file().sync_all()?;
        let file = file.persist(&target)?;
        // A folder that may be written and not listed can be synced only with its whole file system.
        File::open(folder).map_or_else(|_| Ok(syncfs(file)?), |folder| coscatter::sync_folder(&folder))
    };
    finish().with_context(|| format!("cannot write {name}"))?;
    writeln!(std::io::stdout(), "wrote round {} to {name}", export.round())?;
    Ok(ExitCode::SUCCESS)
}
