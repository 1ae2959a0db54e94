//! Empty files in `TMPDIR` that say which jobs have closed. With them the next run can tell the store of a rank that was
//! killed in a close from that of a job which has crashed.
//!
//! All is in the name, so one needs neither room nor a descriptor. The name ends in a tag of the key, so nobody else can make one.

use crate::bootstrap::config::Config;
use crate::bootstrap::key::Key;
use coscatter_base::EpochId;
use coscatter_control::Tombstone;
use std::cmp::Reverse;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const PREFIX: &str = ".coscatter-closed-";
/// How many of a user's stay in one folder, whatever their keys.
const MOST_KEPT: usize = 1024;
/// How many a rank reports. A store is met by the next run, unless that leaves its machine out.
const MOST_REPORTED: usize = 16;

/// The tombstones of the jobs with one key and size.
pub(crate) struct Tombstones {
    folder: PathBuf,
    key: Key,
    size: usize,
}

impl Tombstones {
    /// Gives nothing unless the job has several ranks, and the next run would find their temporary stores.
    pub fn of(config: &Config, key: &Key) -> Option<Tombstones> {
        let is_needed = config.store.is_none() && config.size > 1 && !key.is_derived();
        is_needed.then(|| Tombstones { folder: std::env::temp_dir(), key: key.clone(), size: config.size })
    }

    fn name(&self, Tombstone(epoch): Tombstone) -> String {
        let epoch = format!("{:016x}", epoch.0);
        let tag = self.key.tag(&[b"tombstone", format!("{epoch} of {}", self.size).as_bytes()]);
        format!("{PREFIX}{epoch}-{}", &tag.to_hex()[..24])
    }

    /// Call it before the store is removed. If it fails, another machine's may do.
    pub fn add(&self, tombstone: Tombstone) {
        crate::bootstrap::temporary::make_file(&self.folder.join(self.name(tombstone)));
        let _ = File::open(&self.folder).and_then(|folder| folder.sync_all());
    }

    /// Why a rank stops whose `store` has this tombstone, and may have been put there on purpose.
    pub fn explain(&self, store: &Path, tombstone: Tombstone) -> String {
        format!(
            "its store {} is of a job that has closed, and may be a backup. To begin afresh, move it away. To resume \
             it, end all ranks, delete the file {} from TMPDIR on every machine, and start them again",
            store.display(),
            self.name(tombstone),
        )
    }

    /// The latest ones. It removes the oldest of this user's, if there are too many.
    pub fn read(&self) -> Vec<Tombstone> {
        let user = rustix::process::geteuid().as_raw();
        let entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let mut all = Vec::from_iter(entries.filter_map(|entry| {
            let name = entry.file_name().into_string().ok()?;
            let tombstone = parse(&name)?;
            let about =
                entry.metadata().ok().filter(|it| it.uid() == user && it.is_file() && it.len() == 0)?;
            Some((Reverse(about.modified().ok()?), name, tombstone))
        }));
        all.sort_unstable();
        let ours = all.iter().filter(|(_, name, it)| *name == self.name(*it));
        let ours = ours.map(|(.., it)| *it).take(MOST_REPORTED).collect();
        all.iter().skip(MOST_KEPT).for_each(|(_, name, _)| _ = fs::remove_file(self.folder.join(name)));
        ours
    }
}

/// Moves a store that a close has missed out of the way. Call it with the store's lock held.
///
/// It is not deleted, since its volume may have been rolled back on purpose.
pub(crate) fn set_aside(store: &Path) {
    let aside = store.with_extension(format!("closed-{}", &Key::new_secret()[..8]));
    let (store_name, aside_name) = (store.display(), aside.display());
    match fs::rename(store, &aside) {
        Ok(()) => tracing::warn!(
            "this rank's store was of a job that has closed, and can be removed: it is now {aside_name}"
        ),
        Err(error) => tracing::warn!("cannot move away {store_name}, whose job has closed: {error}"),
    }
}

fn parse(name: &str) -> Option<Tombstone> {
    let (epoch, _) = name.strip_prefix(PREFIX)?.split_once('-')?;
    u64::from_str_radix(epoch, 16).ok().map(|id| Tombstone(EpochId(id)))
}

#[test]
fn only_tombstones_of_the_key_and_size_count_and_they_do_not_pile_up() {
    let (folder, key) = (tempfile::tempdir().unwrap(), Key::random());
    let of = |key: &Key, size| Tombstones { folder: folder.path().into(), key: key.clone(), size };
    let (tombstone, other) = (|number| Tombstone(EpochId(number)), of(&Key::random(), 2));
    for number in 0..MOST_KEPT as u64 {
        let file = File::create(folder.path().join(other.name(tombstone(number)))).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    of(&key, 2).add(tombstone(20));
    of(&key, 3).add(tombstone(30));
    assert_eq!([2, 3].map(|size| of(&key, size).read()), [[tombstone(20)], [tombstone(30)]]);
    assert_eq!(fs::read_dir(&folder).unwrap().count(), MOST_KEPT);
}
