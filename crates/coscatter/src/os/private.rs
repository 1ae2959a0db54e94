//! Files and folders that their owner alone can use, whatever the umask: that can take away the owner's rights too.

use coscatter_os::standard_streams;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

/// A new file, open for writing.
pub(crate) fn create_file(path: &Path) -> io::Result<File> {
    let file =
        standard_streams::avoid(|| File::options().write(true).create_new(true).mode(0o600).open(path))?;
    undo_umask(&file, file.metadata()?.mode()).map(|()| file)
}

/// For a new file that has got `mode`. No needless change is tried, since some file systems refuse any.
pub(crate) fn undo_umask(file: &File, mode: u32) -> io::Result<()> {
    if mode & 0o600 == 0o600 { Ok(()) } else { file.set_permissions(Permissions::from_mode(0o600)) }
}

pub(crate) fn create_folder(path: impl AsRef<Path>) -> io::Result<()> {
    DirBuilder::new().mode(0o700).create(&path)?;
    if fs::metadata(&path)?.mode() & 0o700 == 0o700 {
        Ok(())
    } else {
        fs::set_permissions(path, Permissions::from_mode(0o700))
    }
}

/// Whether a folder of this user's may be another rank's new one, which has yet to get back what the umask took.
pub(crate) fn is_half_made(mode: u32, links: u64) -> bool {
    let umask = || {
        let status = fs::read("/proc/thread-self/status").ok()?;
        let status = String::from_utf8_lossy(&status);
        u32::from_str_radix(status.lines().find_map(|it| it.strip_prefix("Umask:"))?.trim(), 8).ok()
    };
    let lacking = !mode & 0o700;
    lacking != 0 && links <= 2 && umask().is_some_and(|it| it & 0o700 == lacking)
}

/// Makes what is missing of `path`.
pub(crate) fn create_folders(path: impl AsRef<Path>) -> io::Result<()> {
    let is_unfinished = |it: &fs::Metadata| {
        it.uid() == rustix::process::geteuid().as_raw() && is_half_made(it.mode(), it.nlink())
    };
    let is_made = |it: &Path| it.metadata().is_ok_and(|about| about.is_dir() && !is_unfinished(&about));
    let missing = path.as_ref().ancestors().take_while(|it| !it.as_os_str().is_empty() && !is_made(it));
    Vec::from_iter(missing).into_iter().rev().try_for_each(|folder| match create_folder(folder) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists || !folder.is_dir() => Err(error),
        Err(_) if !is_made(folder) => fs::set_permissions(folder, Permissions::from_mode(0o700)),
        _ => Ok(()),
    })
}
