//! Looks at a folder that is not this rank's own. Its disk may hang, and that must not stop a rank whose own is sound.

use crate::os::threads;
use std::path::Path;
use std::sync::mpsc::sync_channel;
use std::time::Duration;

/// A look takes a few reads. A disk that has not answered by then counts as one that is gone.
const PATIENCE: Duration = Duration::from_secs(5);

/// Runs `look`, which reads in `folder`, on a thread that can be left behind. With no thread to be had, it runs here.
pub(super) fn glance<T: Send + 'static>(
    folder: &Path,
    look: impl FnOnce() -> T + Clone + Send + 'static,
) -> Option<T> {
    let ((report, result), aside) = (sync_channel(1), look.clone());
    let Ok(thread) = threads::spawn("coscatter-look", move || _ = report.send(aside())) else {
        return Some(look());
    };
    let found = result.recv_timeout(PATIENCE).ok();
    match found {
        Some(_) => _ = thread.join(),
        None => {
            tracing::warn!("the disk of {} does not answer, so this rank does without it", folder.display())
        }
    }
    found
}
