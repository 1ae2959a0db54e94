//! How a user finds their own jobs on a machine, under any launcher and with no key at hand.
//!
//! Each rank holds open a file in memory, its *job locator*, with the key and the seeds. The file has no path.
//! Only those who may read the rank's environment can open it, through `/proc`, and it ends with the rank.

use crate::bootstrap::config::{Config, LOCATOR as NAME, ancestors_below_launcher};
use crate::bootstrap::key::Key;
use crate::os::close_on_fork::CloseOnFork;
use coscatter_base::codec::{decode, encode};
use coscatter_os::growing_a_file;
use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirEntry, File};
use std::io::{ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

const MAX_BYTES: u64 = 1 << 20;

/// One of the user's jobs that has ranks on this machine.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Job {
    /// Its key.
    pub key: Key,
    /// Its seeds.
    pub seeds: Vec<SocketAddr>,
    /// Its number of ranks, on all machines.
    pub size: usize,
    /// The ids of its processes here, ascending. There is at least one.
    pub pids: Vec<u32>,
}

impl Job {
    /// The addresses of its ranks here, paused ones included. Another job may have the same key.
    pub fn ranks(&self) -> Vec<SocketAddr> {
        let descriptors = self.pids.iter().flat_map(|pid| entries(Path::new(&format!("/proc/{pid}/fd"))));
        let held = BTreeSet::from_iter(descriptors.filter_map(|it| fs::read_link(it.path()).ok()));
        crate::transport::ranks_with_sockets(&self.key, |inode| {
            held.contains(Path::new(&format!("socket:[{inode}]")))
        })
    }
}

/// The same on all ranks of a job.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Locator {
    key: [u8; 32],
    seeds: Vec<SocketAddr>,
    size: usize,
}

/// The rank can be found while the file is open. It runs all the same if there can be none.
pub(crate) fn wear(config: &Config) -> Option<CloseOnFork<File>> {
    let locator =
        Locator { key: config.key.as_ref()?.to_bytes(), seeds: config.seeds.clone(), size: config.size };
    let file = CloseOnFork::open(|| memfd_create(name(config), MemfdFlags::CLOEXEC).map(File::from)).ok()?;
    growing_a_file(|| (&*file).write_all(&encode(&locator))).ok().map(|()| file)
}

fn name(config: &Config) -> String {
    format!("{NAME}-{}", config.rank)
}

/// The ancestor of this process that is running as this very rank. Its child has inherited its settings.
pub(crate) fn ancestor_in_place_of(config: &Config) -> Option<String> {
    let key = config.key.as_ref().filter(|_| config.size > 1)?.to_bytes();
    let target = format!("/memfd:{} (deleted)", name(config));
    let is_ours = |descriptor: &Path| {
        fs::read_link(descriptor).is_ok_and(|it| it.as_os_str() == &*target)
            && read(descriptor)
                .is_some_and(|it| it.key == key && it.size == config.size && it.seeds == config.seeds)
    };
    ancestors_below_launcher()
        .find(|pid| entries(Path::new(&format!("/proc/{pid}/fd"))).any(|it| is_ours(&it.path())))
}

/// The jobs of this user that have a rank on this machine, by their lowest process id. Paused ranks count.
pub fn jobs_here() -> Vec<Job> {
    let mut wearers: BTreeMap<Locator, Vec<u32>> = BTreeMap::new();
    for process in entries(Path::new("/proc")) {
        let Some(pid) = own_pid(&process) else { continue };
        for locator in entries(&process.path().join("fd")).filter_map(|descriptor| read(&descriptor.path())) {
            wearers.entry(locator).or_default().push(pid);
        }
    }
    let job = |(Locator { key, seeds, size }, mut pids): (Locator, Vec<u32>)| {
        pids.sort_unstable();
        Job { key: Key::from_bytes(key), seeds, size, pids }
    };
    let mut jobs: Vec<Job> = wearers.into_iter().map(job).collect();
    jobs.sort_by_key(|job| job.pids[0]);
    jobs
}

/// The groups under which this user has ranks that [`jobs_here`] can't find: the kernel hides their descriptors from other groups.
pub fn groups_of_hidden_ranks() -> BTreeSet<u32> {
    let is_engine = |task: DirEntry| fs::read(task.path().join("comm")).is_ok_and(|it| it == b"coscatter\n");
    let is_hidden_rank = |process: &DirEntry| {
        let first = entries(&process.path().join("fd")).next().map(|it| fs::read_link(it.path()));
        first.is_some_and(|it| it.is_err_and(|error| error.kind() == ErrorKind::PermissionDenied))
            && entries(&process.path().join("task")).skip(1).any(is_engine)
    };
    let hidden = entries(Path::new("/proc")).filter(|it| own_pid(it).is_some()).filter(is_hidden_rank);
    let groups = hidden.filter_map(|it| Some(it.metadata().ok()?.gid()));
    groups.filter(|&it| it != rustix::process::getegid().as_raw()).collect()
}

fn entries(folder: &Path) -> impl Iterator<Item = DirEntry> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten()
}

/// Root could read every job locator, but should not dial wherever another user's sends it.
fn own_pid(process: &DirEntry) -> Option<u32> {
    let pid = process.file_name().to_str()?.parse().ok()?;
    (process.metadata().ok()?.uid() == rustix::process::geteuid().as_raw()).then_some(pid)
}

fn read(descriptor: &Path) -> Option<Locator> {
    let target = fs::read_link(descriptor).ok()?;
    target.to_str()?.strip_prefix("/memfd:")?.strip_prefix(NAME)?;
    let mut bytes = Vec::new();
    File::open(descriptor).ok()?.take(MAX_BYTES).read_to_end(&mut bytes).ok()?;
    decode(&bytes).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_is_found_for_as_long_as_its_locator_is_worn() {
        let key = Key::random();
        let found = || jobs_here().into_iter().find(|job| job.key.to_bytes() == key.to_bytes());
        let seeds = vec![SocketAddr::from(([127, 0, 0, 1], 7))];
        let mut config = Config::default();
        (config.key, config.seeds, config.size) = (Some(key.clone()), seeds.clone(), 5);
        let locator = wear(&config).unwrap();
        let job = found().unwrap();
        assert_eq!((job.seeds, job.size), (seeds, 5));
        assert!(job.pids.contains(&std::process::id()));
        drop(locator);
        // A child that another test has forked may still hold it.
        assert!(found().is_none_or(|job| !job.pids.contains(&std::process::id())));
    }
}
