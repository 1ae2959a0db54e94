//! `tests/stores` has a small job's stores in each format. Those of releases resume, and any other is refused untouched.
//!
//! After raising a version in `src/store/format.rs`, `cargo xtask store-fixture` adds the new format's.

use crate::harness::reference::{Value, assert_same, bits, combine};
use crate::harness::threads::{configs, each, job_with};
use crate::harness::wait_until;
use coscatter::{Config, Layout, Max, Min, Op, Or, Order, Round, Sum, World, restore_stores};
use coscatter_base::codec::{checksum, decode, encode};
use coscatter_base::{Location, Subarray};
use coscatter_control::history::state::Origin;
use coscatter_control::last_location;
use coscatter_core::Label;
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tempfile::{TempDir, tempdir};

const SHAPE: &[usize] = &[1, 1];
const CELLS: u64 = 200;
/// The fixtures of earlier releases. `upgrades.rs` has more on them.
pub const RELEASED: [&str; 5] = [
    "0.1.0",
    "state-2-block-2-job-1",
    "state-4-block-4-job-1",
    "state-5-block-5-job-1",
    "state-6-block-6-job-1",
];
/// The releases of the present format, which have fixtures only in `crashed`: 05218b91, and this one.
pub const OF_THIS_FORMAT: [&str; 2] = ["state-7-block-6-job-1", "0.3.0"];
/// A format between two releases.
const UNRELEASED: &str = "state-3-block-3-job-1";

pub type Contents = BTreeMap<PathBuf, Vec<u8>>;

pub fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores")
}

fn on(root: &Path) -> impl Fn(&mut Config) {
    move |config| (config.store, config.keep, config.job) = (Some(root.to_owned()), 4, "fixture".into())
}

/// Has each state of format 5 or 6 under `root` say that it was saved in the folder where it is, as that of a job in its place does.
pub fn put_in_place(root: &Path) {
    /// The boot, the process, the folder's device, inode and birth, and its path.
    type Writer = (Option<u128>, (Option<u64>, u32, i32), (u64, u64, Option<u64>), Vec<u8>);
    type Tail = (Vec<u8>, u32, Vec<(u64, u64)>);
    for path in entries(root).map(|store| store.join("state")).filter(|it| it.is_file()) {
        let (mut bytes, inode) = (fs::read(&path).unwrap(), path.parent().unwrap().metadata().unwrap().ino());
        for slot in
            bytes.chunks_mut(64 << 10).filter(|it| it.starts_with(b"COSCstat") && matches!(it[8], 5 | 6))
        {
            let end = 40 + u32::from_le_bytes(slot[20..24].try_into().unwrap()) as usize;
            if slot.get(20..end).is_none_or(|body| slot[16..20] != checksum(body).to_le_bytes()) {
                continue;
            }
            let tail_at = |at: usize| {
                if slot[8] == 6 {
                    let (saved, origin, yes): (Option<Location>, Origin, Option<(u64, u64)>) =
                        decode(&slot[at..end]).ok()?;
                    let saved = saved.filter(|it| it.boot.is_some())?;
                    return Some((
                        at,
                        encode(&(Some(Location { boot: None, inode, born: None, ..saved }), origin, yes)),
                    ));
                }
                let (writer, fence, copied): Tail = decode(&slot[at..end]).ok()?;
                let (_, process, _, path): Writer = decode(&writer).ok()?;
                Some((
                    at,
                    encode(&(
                        encode(&(None::<u128>, process, (0_u64, inode, None::<u64>), path)),
                        fence,
                        copied,
                    )),
                ))
            };
            // The first states of that format name no writer.
            let Some((at, tail)) = (40..end).find_map(tail_at) else { continue };
            let (end, length) = (at + tail.len(), (at + tail.len() - 40) as u32);
            slot[at..end].copy_from_slice(&tail);
            slot[20..24].copy_from_slice(&length.to_le_bytes());
            let sum = checksum(&slot[20..end]);
            slot[16..20].copy_from_slice(&sum.to_le_bytes());
        }
        fs::File::options().write(true).open(&path).unwrap().write_all_at(&bytes, 0).unwrap();
    }
}

/// The same for states of the present format, which a later start replaces by its own. So call it once, on a new copy.
pub fn put_present_in_place(root: &Path) {
    let end_of = |slot: &[u8]| 40 + u32::from_le_bytes(slot[20..24].try_into().unwrap()) as usize;
    let location = |slot: &[u8]| last_location(&slot[40..end_of(slot)]).unwrap();
    let machine = location(&new_stores()[Path::new("rank-0/state")]).machine;
    for store in entries(root) {
        let (mut bytes, inode) = (fs::read(store.join("state")).unwrap(), store.metadata().unwrap().ino());
        for slot in bytes.chunks_mut(64 << 10) {
            let (saved, end) = (location(slot), end_of(slot));
            let (old, new) =
                (encode(&saved), encode(&Location { machine, boot: None, inode, born: None, ..saved }));
            let at = slot[..end].windows(old.len()).rposition(|it| it == old).unwrap();
            let mut body = [&slot[20..at], &new, &slot[at + old.len()..end]].concat();
            let length = body.len() as u32 - 20;
            body[..4].copy_from_slice(&length.to_le_bytes());
            slot[16..20].copy_from_slice(&checksum(&body).to_le_bytes());
            slot[20..][..body.len()].copy_from_slice(&body);
        }
        fs::write(store.join("state"), bytes).unwrap();
    }
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}

/// The files of all ranks' stores.
pub fn contents(root: &Path) -> Contents {
    let read = |path: PathBuf| (path.strip_prefix(root).unwrap().to_owned(), fs::read(path).unwrap());
    entries(root).filter(|it| it.is_dir()).flat_map(|store| entries(&store)).map(read).collect()
}

pub fn write(root: &Path, contents: &Contents) {
    for (name, bytes) in contents {
        fs::create_dir_all(root.join(name).parent().unwrap()).unwrap();
        fs::write(root.join(name), bytes).unwrap();
        // As in a real store. A state that others can read would be given a new file.
        fs::set_permissions(root.join(name), fs::Permissions::from_mode(0o600)).unwrap();
    }
}

pub fn copy_of(contents: &Contents) -> TempDir {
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
    run_the_job_with(on(root))
}

fn run_the_job_with(adjust: impl Fn(&mut Config)) -> bool {
    let body = |world: &World| {
        round(world, 1, Sum, 500, |at| 1.0 / (at as f64 + 0.3));
        round(world, 2, Max, 9, |at| at as f32 - 2.5);
        round(world, 3, Min, 150, |at| 40 - (at * at) as i64);
        round(world, 4, Or, 30, |at| 1_u32 << at);
        world.restarted()
    };
    job_with(SHAPE, adjust, body)[0]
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

/// Of the checkpoint that fixtures have from format 6 on.
fn item(at: u32) -> [u32; 3] {
    [at, at * at, 7]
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
        let root = tempdir().unwrap();
        run_the_job(root.path());
        job_with(SHAPE, on(root.path()), |world| {
            let own = [0..100, 100..300][world.rank()].clone();
            world.checkpoint(9, &[Round(3), Round(1)], &Vec::from_iter(own.map(item))).unwrap();
        });
        let stores = contents(root.path());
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
    let root = copy_of(&contents(&fixture));
    restore_stores(&[&root], "copy").unwrap();
    assert!(run_the_job(root.path()));
    job_with(SHAPE, on(root.path()), |world| {
        let saved = world.last_checkpoint().unwrap().unwrap();
        let rounds = Vec::from_iter(saved.rounds().iter().map(|it| it.round.0));
        assert_eq!((saved.tag(), rounds, saved.items_of(1)), (9, vec![3, 1], 100..300));
        assert_eq!(world.restore::<[u32; 3]>(&saved, 0..300).unwrap(), Vec::from_iter((0..300).map(item)));
    });
}

#[test]
fn stores_of_every_release_resume_with_their_values() {
    for release in RELEASED {
        let root = copy_of(&contents(&fixtures().join(release)));
        put_in_place(root.path());
        // The second start finds states of the present format beside the old blocks.
        assert!(run_the_job(root.path()) && run_the_job(root.path()), "{release}");
    }
}

/// Stores of formats that this version does not know: one from before it, and the next.
fn unknown_formats() -> [Contents; 2] {
    let mut later = new_stores();
    for bytes in later.values_mut().filter(|bytes| !bytes.starts_with(b"COSCjob ")) {
        for header in bytes.chunks_mut(64 << 10) {
            header[8] += 1;
            let sum = checksum(&header[..12]);
            header[12..16].copy_from_slice(&sum.to_le_bytes());
        }
    }
    [contents(&fixtures().join(UNRELEASED)), later]
}

#[test]
fn stores_of_an_unknown_format_are_refused_with_every_byte_untouched() {
    for before in unknown_formats() {
        // Each kind of file must be known for what it is without the other.
        for gone in ["nothing", "state", "block-"] {
            let mut before = before.clone();
            before.retain(|path, _| !path.file_name().unwrap().to_str().unwrap().starts_with(gone));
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
fn a_job_does_not_start_from_nothing_beside_its_stores_of_another_format() {
    let released = RELEASED.map(|it| (contents(&fixtures().join(it)), None));
    let unknown = unknown_formats().map(|it| (it, Some("Another version of coscatter")));
    for (stores, complaint) in released.into_iter().chain(unknown) {
        // Each rank has the disk that the other had.
        let disks = ["rank-1", "rank-0"].map(|store| {
            let mut files = stores.clone();
            files.retain(|path, _| path.starts_with(store));
            copy_of(&files)
        });
        let swapped = |config: &mut Config| {
            on(disks[config.rank].path())(config);
            config.join_timeout = Duration::from_secs(20);
        };
        let Some(complaint) = complaint else {
            disks.iter().for_each(|disk| put_in_place(disk.path()));
            assert!(run_the_job_with(swapped));
            continue;
        };
        let errors = each(configs(SHAPE, swapped), |config| World::join(config).err().unwrap().to_string());
        assert!(errors.iter().any(|error| error.contains(complaint)), "{errors:?}");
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

        restore_stores(&[&root], "copy").unwrap();
        // Without the first of two voters, the job needs an operator's word.
        let lost = (!before.contains_key(Path::new("rank-0/state"))).then(|| {
            match each(configs(SHAPE, on(root.path())), |config| World::join(config).err()).remove(0) {
                Some(coscatter::Error::Stopped(coscatter::Stop::StoresMissing { stores, .. })) => stores,
                other => panic!("{other:?}"),
            }
        });
        assert!(run_the_job_with(|config| (on(root.path())(config), config.lost = lost.clone()).0));
        for config in configs(SHAPE, stranger) {
            assert!(World::join(config).err().unwrap().to_string().contains("COSCATTER_JOB=fixture"));
        }
    }
}

/// The label of each block in these stores, with its owner.
pub fn labels(stores: &Contents) -> Vec<(usize, Label)> {
    let word = |bytes: &[u8], at: usize| u32::from_le_bytes(bytes[at..][..4].try_into().unwrap()) as usize;
    let header = &contents(&fixtures().join(present(&new_stores()))).into_values().next().unwrap()[..16];
    let blocks = stores.values().filter(|it| it.starts_with(header) && word(it, 44) > 0);
    blocks.map(|it| (word(it, 32), decode(&it[56..][..word(it, 44)]).unwrap())).collect()
}

#[test]
fn every_copy_of_a_block_says_where_it_lies_even_when_it_is_stored_again() {
    let (root, boxes) = (tempdir().unwrap(), [[0..4, 0..2], [0..4, 2..7]]);
    let layout = Layout::grid([4, 7], boxes.clone(), Order::Fortran).unwrap();
    let own_blocks = |rank: usize| {
        let files = entries(&root.path().join(format!("rank-{rank}")));
        let is_own = |bytes: Vec<u8>| bytes.starts_with(b"COSCblok") && bytes.get(32) == Some(&(rank as u8));
        Vec::from_iter(files.filter(|file| fs::read(file).is_ok_and(is_own)))
    };
    // An owner stores its block again from memory: first as the round has made it, and then as it has been loaded.
    for _ in 0..2 {
        job_with(SHAPE, on(root.path()), |world| {
            if !world.restarted() {
                world.scatter(&layout, Sum, &[3, 6], &[1.0]).unwrap();
            }
            own_blocks(world.rank()).into_iter().for_each(|file| fs::remove_file(file).unwrap());
            wait_until(|| !own_blocks(world.rank()).is_empty());
        });
        let labels = labels(&contents(root.path()));
        assert_eq!(labels.len(), 4);
        for (owner, Label { subarray, .. }) in labels {
            let ranges = boxes[owner].to_vec();
            assert_eq!(subarray, Some(Subarray { shape: vec![4, 7], order: Order::Fortran, ranges }));
        }
    }
}
