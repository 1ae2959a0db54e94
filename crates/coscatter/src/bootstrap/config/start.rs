//! The start of a rank by a launcher. The rank may be a script, which runs one process after another.

use super::marks::{self, LAUNCH, LaunchMarks};
use crate::bootstrap::launchers::OUR_LAUNCHER;
use std::ffi::{OsStr, OsString};
use std::net::SocketAddr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// How often `coscatter run` has restarted the rank. A rank's script may raise `COSCATTER_RESTARTS` beyond that.
pub const LAUNCHERS_RESTARTS: &str = "RESTARTS_BY_COSCATTER";

/// The variable in which `coscatter run` says which worlds had closed in its default store before it started.
pub const EARLIER_CLOSES: &str = "EARLIER_CLOSES_OF_COSCATTER";

/// What `coscatter run` puts in its ranks' environment, so that they know what their scripts have changed.
pub fn launch_variable(size: u32, store: &Path) -> (&'static str, OsString) {
    let mut value = OsString::from(format!("{} {size} ", &crate::Key::new_secret()[..16]));
    value.push(store);
    (LAUNCH, value)
}

#[derive(Clone, Default)]
pub(crate) struct Start {
    /// Tells this launch from others on the machine.
    pub launch: String,
    /// The name of the innermost launcher.
    pub launcher: &'static str,
    /// The rank and the size that `coscatter run` gave.
    pub place: Option<(usize, usize)>,
    /// See [`LAUNCHERS_RESTARTS`].
    pub restarts: Option<u32>,
    /// The store that it gave.
    pub store: Option<PathBuf>,
    /// See [`EARLIER_CLOSES`].
    pub earlier_closes: Option<String>,
    /// The launcher's name for the job, if all ranks get the same.
    pub name: Option<String>,
    /// Nothing tells this launch from another, so the user must.
    pub is_anonymous: bool,
    pub marks: LaunchMarks,
    /// The seeds that were drawn from that.
    pub drawn: Vec<SocketAddr>,
}

impl Start {
    /// Gives nothing unless `coscatter run` has started this rank.
    pub(super) fn by_ours<'a>(variable: impl Fn(&str) -> Option<&'a OsString>) -> Option<Start> {
        let rank = variable(super::LAUNCHED_RANK)?.to_str()?.parse().ok()?;
        let mut words = variable(LAUNCH)?.as_bytes().splitn(3, |&byte| byte == b' ').map(OsStr::from_bytes);
        let (launch, size) = (words.next()?.to_str()?.to_owned(), words.next()?.to_str()?.parse().ok()?);
        let store = std::path::absolute(words.next()?).ok();
        let restarts = variable(LAUNCHERS_RESTARTS).and_then(|it| it.to_str()?.parse().ok());
        let earlier_closes = variable(EARLIER_CLOSES).and_then(|it| Some(it.to_str()?.to_owned()));
        let marks = marks::read(variable(marks::VARIABLE).and_then(|it| it.to_str()));
        Some(Start {
            name: marks.is_whole.then(|| launch.clone()),
            marks,
            launch,
            launcher: OUR_LAUNCHER,
            place: Some((rank, size)),
            restarts,
            store,
            earlier_closes,
            ..Start::default()
        })
    }
}
