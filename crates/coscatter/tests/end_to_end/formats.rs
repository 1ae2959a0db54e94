//! `tests/stores` has a small job's stores in each format. The present one is read, and the others are refused untouched.
//!
//! After raising a version in `src/store/format.rs`, `cargo xtask store-fixture` adds the new format's.

use crate::harness::reference::{Value, assert_same, bits, combine};
use crate::harness::threads::{configs, each, job_with};
use coscatter::{Config, Layout, Max, Min, Op, Or, Round, Sum, World};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tempfile::{TempDir, tempdir};

const SHAPE: &[usize] = &[1, 1];
const CELLS: u64 = 200;

type Contents = BTreeMap<PathBuf, Vec<u8>>;

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores")
}

fn on(root: &Path) -> impl Fn(&mut Config) {
    move |config| (config.store, config.keep, config.job) = (Some(root.to_owned()), 4, "fixture".into())
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}

/// The files of all ranks' stores.
fn contents(root: &Path) -> Contents {
    let read = |path: PathBuf| (path.strip_prefix(root).unwrap().to_owned(), fs::read(path).unwrap());
    entries(root).flat_map(|store| entries(&store)).map(read).collect()
}

fn write(root: &Path, contents: &Contents) {
    for (name, bytes) in contents {
        fs::create_dir_all(root.join(name).parent().unwrap()).unwrap();
        fs::write(root.join(name), bytes).unwrap();
    }
}

fn copy_of(contents: &Contents) -> TempDir {
    let root = tempdir().unwrap();
    write(root.path(), contents);
    root
}

/// Makes a round of `writes` writes on rank 0, unless the stores have it. Then reads all of it back.
///
/// The input uses no hasher, whose bits could change with the compiler while the stores stay.
fn round<T: Value>(world: &World, round: u64, op: Op, writes: u64, value: impl Fn(u64) -> T) {
    let layout = Layout::blocks(CELLS, world.size());
    let (cells, values): (Vec<u64>, Vec<T>) = (0..writes).map(|at| (at * 37 % CELLS, value(at))).unzip();
    if !world.restarted() {
        let own = if world.rank() == 0 { cells.len() } else { 0 };
        world.scatter(&layout, op, &cells[..own], &values[..own]).unwrap();
    }
    let read = world.open::<T>(Round(round), &layout).unwrap().read(&Vec::from_iter(0..CELLS)).unwrap();
    assert_same(&bits(&read), &combine(op, CELLS, &cells, &values), &format!("round {round}"));
}

/// Dense and sparse rounds of several types. True if they were in the stores.
fn run_the_job(root: &Path) -> bool {
    let body = |world: &World| {
        round(world, 1, Sum, 500, |at| 1.0 / (at as f64 + 0.3));
        round(world, 2, Max, 9, |at| at as f32 - 2.5);
        round(world, 3, Min, 150, |at| 40 - (at * at) as i64);
        round(world, 4, Or, 30, |at| 1_u32 << at);
        world.restarted()
    };
    job_with(SHAPE, on(root), body)[0]
}

/// The name of the present format's fixture, from the versions in the headers of new stores.
fn present(stores: &Contents) -> String {
    let version = |prefix: &str| {
        let is_one = |path: &&PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with(prefix);
        let bytes = &stores[stores.keys().find(is_one).unwrap()];
        u32::from_le_bytes(bytes[8..12].try_into().unwrap())
    };
    format!("state-{}-block-{}-job-{}", version("state"), version("block-"), version("job"))
}

fn new_stores() -> Contents {
    let root = tempdir().unwrap();
    assert!(!run_the_job(root.path()));
    contents(root.path())
}

#[test]
#[ignore = "not a test: `cargo xtask store-fixture` runs it"]
fn write_the_fixture() {
    if std::env::var_os("WRITE_STORE_FIXTURE").is_some() {
        let stores = new_stores();
        let fixture = fixtures().join(present(&stores));
        assert!(
            !fixture.exists(),
            "{fixture:?} exists: raise a version, or remove it if it was never released"
        );
        write(&fixture, &stores);
    }
}

#[test]
fn stores_of_the_present_format_resume_with_their_values() {
    let fixture = fixtures().join(present(&new_stores()));
    assert!(fixture.exists(), "{fixture:?} is missing: run `cargo xtask store-fixture`");
    println!("If this fails, a format has changed: raise its version, and run `cargo xtask store-fixture`.");
    assert!(run_the_job(copy_of(&contents(&fixture)).path()));
}

#[test]
fn stores_of_every_earlier_format_are_refused_with_every_byte_untouched() {
    let present = fixtures().join(present(&new_stores()));
    let earlier: Vec<PathBuf> = entries(&fixtures()).filter(|fixture| *fixture != present).collect();
    assert!(!earlier.is_empty());
    for before in earlier.iter().map(|fixture| contents(fixture)) {
        // Each kind of file must be known for what it is without the other.
        for gone in ["nothing", "state", "block-"] {
            let mut before = before.clone();
            before.retain(|path, _| !path.file_name().unwrap().to_str().unwrap().starts_with(gone));
            let is_present = |bytes: &[u8]| contents(&present).values().any(|it| it[..16] == bytes[..16]);
            if before.values().all(|bytes| is_present(bytes)) {
                continue;
            }
            let root = copy_of(&before);
            for config in configs(SHAPE, on(root.path())) {
                let error = World::join(config).err().unwrap().to_string();
                assert!(error.contains("another version of coscatter"), "{error}");
            }
            assert!(contents(root.path()) == before, "the stores have changed");
        }
    }
}

#[test]
fn a_job_does_not_start_from_nothing_beside_its_stores_of_an_earlier_format() {
    let present = fixtures().join(present(&new_stores()));
    for fixture in entries(&fixtures()).filter(|fixture| *fixture != present) {
        // Each rank has the disk that the other had.
        let disks = ["rank-1", "rank-0"].map(|store| {
            let mut files = contents(&fixture);
            files.retain(|path, _| path.starts_with(store));
            copy_of(&files)
        });
        let swapped = |config: &mut Config| {
            on(disks[config.rank].path())(config);
            config.join_timeout = Duration::from_secs(20);
        };
        let errors = each(configs(SHAPE, swapped), |config| World::join(config).err().unwrap().to_string());
        assert!(errors.iter().any(|error| error.contains("Another version of coscatter")), "{errors:?}");
    }
}

#[test]
fn a_refused_job_changes_no_byte_of_a_store_that_has_lost_its_name_and_the_right_one_resumes() {
    let whole = new_stores();
    let harms: [fn(&mut Contents, &Path); 3] = [
        |stores, store| _ = stores.remove(&store.join("job")),
        |stores, store| stores.get_mut(&store.join("job")).unwrap()[20] ^= 1,
        |stores, store| {
            stores.retain(|path, _| *path != store.join("job") && *path != store.join("state"));
            stores.insert(store.join("block-00000000000000ff"), b"a crash left this".into());
        },
    ];
    for (harm, nameless) in harms.into_iter().flat_map(|harm| [(harm, 0), (harm, 1)]) {
        let mut before = whole.clone();
        harm(&mut before, Path::new(&format!("rank-{nameless}")));
        let root = copy_of(&before);
        let stranger = |config: &mut Config| {
            on(root.path())(config);
            (config.job, config.join_timeout) = ("stranger".into(), Duration::from_millis(300));
        };
        let errors = each(configs(SHAPE, stranger), |config| World::join(config).err().unwrap().to_string());
        assert!(errors[1 - nameless].contains("COSCATTER_JOB=fixture"), "{errors:?}");
        // Started alone it meets no other store, and is refused for its size.
        assert!(configs(&[1], stranger).into_iter().all(|config| World::join(config).is_err()));
        assert!(contents(root.path()) == before, "the stores have changed");

        assert!(run_the_job(root.path()));
        for config in configs(SHAPE, stranger) {
            assert!(World::join(config).err().unwrap().to_string().contains("COSCATTER_JOB=fixture"));
        }
    }
}
