mod file_systems;
mod forged;
mod fuse;
mod large;
mod model;
mod outsiders;
mod scrubbing;
pub(super) mod takeovers;
mod vacated;

use super::block::{Encoder, HEADER_BYTES, TITLE_BYTES};
use super::format::{BLOCK_FORMAT, FORMAT_BYTES, Format, SLOT_BYTES, STATE_FORMAT};
use super::slot::Slot;
use super::*;
use coscatter_base::DiskRequest::{
    Append, CheckBlocks, DropDamaged, KeepDamaged, Load, Remove, Save, Seal, SetAside,
};
use coscatter_base::{EpochId, Rank, Round};
use proptest::collection::vec;
use proptest::prelude::*;
use rustix::fs::OFlags;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tempfile::tempdir;

pub(super) fn id(round: u64) -> BlockId {
    BlockId { round: Round(round), epoch: EpochId(0xe90c), owner: Rank(3) }
}

/// As for a job that is accepted.
pub(super) fn open(folder: &Path) -> (Store, Found) {
    let (mut store, found) = Store::open(Place::Given(folder.to_owned()), "job").unwrap();
    store.prepare().unwrap();
    (store, found)
}

/// Each reply in a few words.
pub(super) fn ask(store: &mut Store, requests: impl IntoIterator<Item = DiskRequest>) -> Vec<String> {
    let mut replies = Vec::new();
    store.carry_out(requests, &mut |reply| {
        replies.push(match reply {
            DiskReply::Saved(Ok(())) => "saved".into(),
            DiskReply::Sealed(id, Ok(())) => format!("sealed {}", id.round),
            DiskReply::Loaded(_, Ok(batch)) => String::from_utf8_lossy(&batch.records.join(&b'|')).into(),
            DiskReply::NotNow(..) => "later".into(),
            DiskReply::Gone(id, _) => format!("gone {}", id.round),
            DiskReply::Unreadable(id, _) => format!("unreadable {}", id.round),
            _ => "error".into(),
        });
    });
    replies
}

pub(super) fn block(round: u64, records: &[&'static str]) -> Vec<DiskRequest> {
    records.iter().map(|&record| Append(id(round), record.into())).chain([Seal(id(round))]).collect()
}

fn flip(file: &Path, at: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[at] ^= 1;
    fs::write(file, bytes).unwrap();
}

/// The blocks' files, and then the state's.
fn names(folder: &Path) -> Vec<PathBuf> {
    let mut names: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    names.retain(|path| !path.ends_with(names::JOB));
    names.sort();
    names
}

fn files(folder: &Path) -> usize {
    names(folder).len()
}

#[test]
fn a_small_file_is_used_again_and_nothing_of_its_old_block_shows() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    ask(&mut store, [block(1, &["a", "b", "c"]), vec![Remove(id(1))]].concat());
    let before = names(folder.path());
    assert_eq!(
        ask(&mut store, [block(2, &["d"]), vec![Load(id(1), 0), Load(id(2), 0)]].concat()),
        ["sealed 2", "error", "d"]
    );
    assert_eq!(names(folder.path()), before);
    drop(store);
    assert_eq!(open(folder.path()).1.blocks, [(id(2), "d".into())]);
}

#[test]
fn removed_blocks_leave_only_a_few_small_files() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    ask(&mut store, [Append(id(1), vec![1; 1 << 20].into()), Seal(id(1)), Remove(id(1))]);
    assert_eq!(files(folder.path()), 1);
    ask(&mut store, (2..20).flat_map(|round| block(round, &["a"])).chain((2..20).map(id).map(Remove)));
    assert_eq!(files(folder.path()), 1 + 4);
}

#[test]
fn a_restart_finds_the_id_the_last_state_and_the_sealed_blocks_only() {
    let folder = tempdir().unwrap();
    let (mut store, first) = open(folder.path());
    assert_eq!((&first.saved, first.blocks.len()), (&None, 0));
    let unsealed = Append(id(3), vec![1; 1 << 20].into());
    let rest = vec![Save("old".into()), unsealed, Remove(id(2)), Save("new".into())];
    let replies = ask(&mut store, [block(1, &["a", "", "b"]), block(2, &["c"]), rest].concat());
    assert_eq!(replies, ["sealed 1", "sealed 2", "saved", "saved"]);
    drop(store);

    let (mut store, found) = open(folder.path());
    assert_eq!(
        found,
        Found { saved: Some("new".into()), blocks: vec![(id(1), "a".into())], has_damaged: true, ..first }
    );
    assert_eq!(
        ask(&mut store, [Load(id(1), 0), Load(id(2), 0), Load(id(3), 0), DropDamaged]),
        ["a||b", "error", "error"]
    );
    assert_eq!(files(folder.path()), 2);
}

#[test]
fn a_sealed_block_stands_until_its_replacement_is_sealed() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    let requests =
        [block(1, &["old"]), vec![Append(id(1), "new".into()), Load(id(1), 0), Seal(id(1)), Load(id(1), 0)]];
    assert_eq!(ask(&mut store, requests.concat()), ["sealed 1", "old", "sealed 1", "new"]);
    ask(&mut store, [Append(id(1), "unsealed".into())]);
    drop(store);
    let (mut store, found) = open(folder.path());
    assert_eq!(found.blocks, [(id(1), "new".into())]);
    ask(&mut store, [DropDamaged]);
    assert_eq!(files(folder.path()), 2);
}

#[test]
fn removing_an_unsealed_block_abandons_it() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    assert_eq!(ask(&mut store, [Append(id(1), "a".into()), Remove(id(1)), Seal(id(1))]), ["error"]);
    assert_eq!(files(folder.path()), 1);
}

#[test]
fn one_damaged_slot_loses_nothing_and_two_make_a_new_store() {
    let folder = tempdir().unwrap();
    let state = folder.path().join(names::STATE);
    for (damage, save) in [(0, "a"), (SLOT_BYTES, "b"), (SLOT_BYTES + 24, "c"), (24, "d")] {
        let (mut store, before) = open(folder.path());
        ask(&mut store, [Save("earlier".into()), Save(save.into())]);
        drop(store);
        flip(&state, damage);
        assert_eq!(open(folder.path()).1, Found { saved: Some(save.into()), ..before });
    }
    let old_id = open(folder.path()).1.id;
    flip(&state, 9);
    flip(&state, SLOT_BYTES + 9);
    let damaged = fs::read(&state).unwrap();
    let found = open(folder.path()).1;
    assert!(found.id != old_id && found.saved.is_none() && found.has_damaged);
    assert!(has_file(folder.path(), "orphaned-state", &damaged));
}

#[test]
fn saving_never_changes_the_size_of_the_file() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    let size = || fs::metadata(folder.path().join(names::STATE)).unwrap().len() as usize;
    assert_eq!(size(), 2 * SLOT_BYTES);
    let saves = [60 << 10, 60 << 10, SLOT_BYTES].map(|bytes| Save(vec![7; bytes].into()));
    assert_eq!(ask(&mut store, saves), ["saved", "saved", "error"]);
    assert_eq!(size(), 2 * SLOT_BYTES);
}

#[test]
fn a_block_damaged_later_fails_to_load_and_is_no_block_after_a_restart() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    ask(&mut store, block(1, &["first", "second"]));
    flip(&names(folder.path())[0], FORMAT_BYTES + TITLE_BYTES + HEADER_BYTES);
    fs::write(folder.path().join("notes.txt"), "not ours").unwrap();
    assert_eq!(ask(&mut store, [Load(id(1), 0)]), ["error"]);
    drop(store);
    assert_eq!(open(folder.path()).1.blocks, []);
    assert_eq!(files(folder.path()), 3);
}

fn has_file(folder: &Path, prefix: &str, bytes: &[u8]) -> bool {
    let is_named = |path: &Path| path.file_name().unwrap().to_str().unwrap().starts_with(prefix);
    contents(folder).iter().any(|(its, path)| its == bytes && is_named(path))
}

/// A store whose only block has a flipped bit, and the bytes of that file.
fn with_damage(at: usize, first: Vec<DiskRequest>) -> (tempfile::TempDir, Vec<u8>) {
    let folder = tempdir().unwrap();
    ask(&mut open(folder.path()).0, [first, block(1, &["a"])].concat());
    flip(&names(folder.path())[0], at);
    let bytes = fs::read(&names(folder.path())[0]).unwrap();
    (folder, bytes)
}

#[test]
fn a_damaged_file_is_set_aside_through_restarts_until_the_core_has_a_good_copy() {
    // In the magic, the version, their checksum and the title.
    for at in [5, 8, 12, FORMAT_BYTES] {
        let (folder, bytes) = with_damage(at, vec![Save("s".into())]);
        drop(open(folder.path()));
        let (mut store, found) = open(folder.path());
        assert!(found.has_damaged && has_file(folder.path(), "damaged-block", &bytes));
        ask(&mut store, [DropDamaged]);
        assert_eq!(files(folder.path()), 1);
    }
}

#[test]
fn no_later_process_deletes_a_damaged_file_that_was_kept_or_that_no_state_tied_to_the_job() {
    for (first, then) in [(vec![Save("s".into())], KeepDamaged), (vec![], Save("new job".into()))] {
        let (folder, bytes) = with_damage(FORMAT_BYTES, first);
        ask(&mut open(folder.path()).0, [then]);
        let (mut store, found) = open(folder.path());
        ask(&mut store, [DropDamaged]);
        assert!(!found.has_damaged && has_file(folder.path(), "orphaned-block", &bytes));
    }
}

#[test]
fn a_block_that_is_set_aside_keeps_its_bytes_while_its_replacement_is_written() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    ask(&mut store, block(1, &["unusable"]));
    let bytes = fs::read(&names(folder.path())[0]).unwrap();
    let requests = [vec![SetAside(id(1)), Load(id(1), 0)], block(1, &["good"]), vec![Load(id(1), 0)]];
    assert_eq!(ask(&mut store, requests.concat()), ["error", "sealed 1", "good"]);
    assert!(has_file(folder.path(), "damaged-block", &bytes));
}

#[test]
fn a_block_of_another_history_is_left_to_the_user_for_good() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    ask(&mut store, block(1, &["of another history"]));
    let bytes = fs::read(&names(folder.path())[0]).unwrap();
    assert_eq!(ask(&mut store, [DiskRequest::Orphan(id(1)), DropDamaged, Load(id(1), 0)]), ["error"]);
    drop(store);
    let (mut store, found) = open(folder.path());
    ask(&mut store, [DropDamaged]);
    assert!(found.blocks.is_empty() && has_file(folder.path(), "orphaned-block", &bytes));
}

#[test]
fn a_copy_of_a_store_has_its_id_and_is_known_for_a_copy() {
    let (folder, copy) = (tempdir().unwrap(), tempdir().unwrap());
    ask(&mut open(folder.path()).0, [Save("state".into())]);
    fs::copy(folder.path().join("state"), copy.path().join("state")).unwrap();
    let [first, again, copied] = [&folder, &folder, &copy].map(|it| open(it.path()).1);
    use coscatter_control::history::state::Fence;
    let fences = [&again, &copied].map(|it| (it.id, Fence::between(&it.location, &first.location)));
    assert_eq!(fences, [(first.id, Fence::Holds), (first.id, Fence::Copied)]);
}

fn contents(folder: &Path) -> Vec<(Vec<u8>, PathBuf)> {
    names(folder).into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect()
}

#[test]
fn a_store_with_one_header_of_another_format_is_refused_with_every_byte_untouched() {
    let next = |format: Format| Format { version: format.version + 1, ..format };
    let cases = [
        (names::STATE, 0, next(STATE_FORMAT)),
        (names::STATE, SLOT_BYTES, next(STATE_FORMAT)),
        ("block-z", 0, next(BLOCK_FORMAT)),
        ("index", 0, Format { magic: *b"COSCindx", version: 1 }),
    ];
    for (name, at, format) in cases {
        let root = tempdir().unwrap();
        let (folder, file) = (root.path().join("store"), root.path().join("store").join(name));
        let place = || Place::Temporary(folder.clone());
        let requests = [block(1, &["a"]), block(2, &["b"]), vec![Save("s".into()), Remove(id(2))]];
        ask(&mut Store::open(place(), "job").unwrap().0, requests.concat());
        let file = fs::File::options().write(true).create(true).truncate(false).open(file).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, &format.header(), at as u64).unwrap();
        let before = contents(&folder);
        for place in [Place::Given(folder.clone()), place()] {
            let error = Store::open(place, "job").err().unwrap().to_string();
            assert!(error.contains("another version") && error.contains(&format!("`{name}`")), "{error}");
            assert!(contents(&folder) == before);
        }
    }
}

/// In a folder with a file of this name, no other opens for a minute.
pub(super) const HANGS: &str = "hangs";

/// A folder with a file of this name passes for one on a network file system.
pub(super) const ON_NETWORK: &str = "on-network";

/// A folder with a file of this name has no room for another state file.
pub(super) const FULL: &str = "full";

pub(super) fn has(directory: &fs::File, name: &str) -> bool {
    rustix::fs::statat(directory, name, rustix::fs::AtFlags::empty()).is_ok()
}

pub(super) fn check_room(directory: &fs::File) -> io::Result<()> {
    if has(directory, FULL) { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
}

/// Lets the store follow the link of [`fail_reads`], and no other.
pub(super) fn let_reads_fail(directory: &fs::File, name: &str, flags: OFlags) -> OFlags {
    if has(directory, HANGS) {
        std::thread::sleep(Duration::from_secs(60));
    }
    match rustix::fs::readlinkat(directory, name, Vec::new()) {
        Ok(target) if target.as_bytes() == b"/proc/self/mem" => flags - OFlags::NOFOLLOW,
        _ => flags,
    }
}

/// Puts a file in the place of `file` whose reads fail with EIO, until the result is called.
fn fail_reads(file: &Path) -> impl FnOnce() + use<> {
    let (file, aside) = (file.to_owned(), file.with_file_name("aside"));
    fs::rename(&file, &aside).unwrap();
    // Nothing is mapped at its start.
    std::os::unix::fs::symlink("/proc/self/mem", &file).unwrap();
    move || {
        assert!(file.is_symlink(), "a file that could not be read was removed");
        fs::rename(aside, file).unwrap();
    }
}

#[test]
fn a_file_that_cannot_be_read_is_neither_removed_nor_taken_for_damaged() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    ask(&mut store, [block(1, &["a"]), vec![Save("state".into())]].concat());
    let mend = fail_reads(&names(folder.path())[0]);
    assert_eq!(ask(&mut store, [Load(id(1), 0)]), ["unreadable 1", "later"]);
    mend();
    assert_eq!(ask(&mut store, [Load(id(1), 0)]), ["a"]);
    drop(store);

    let intact = open(folder.path()).1;
    for file in names(folder.path()) {
        let mend = fail_reads(&file);
        let error = Store::open(Place::Given(folder.path().to_owned()), "job").err().unwrap().to_string();
        let name = file.file_name().unwrap().to_str().unwrap();
        assert!(error.contains(&format!("`{name}`")) && error.contains("os error 5"), "{error}");
        mend();
        assert_eq!(open(folder.path()).1, intact);
    }
}

#[test]
fn nothing_is_called_durable_once_the_folder_has_vanished() {
    let root = tempdir().unwrap();
    let folder = root.path().join("rank-0");
    let (mut store, _) = open(&folder);
    ask(&mut store, [Append(id(1), "a".into())]);
    fs::remove_dir_all(&folder).unwrap();
    fs::create_dir(&folder).unwrap();
    let replies = ask(&mut store, [vec![Seal(id(1)), Save("s".into())], block(2, &["b"])].concat());
    assert_eq!(replies, ["error"; 3]);
    assert_eq!(files(&folder), 0);
}

#[test]
fn a_dying_predecessor_is_waited_for_and_a_living_one_is_named() {
    let folder = tempdir().unwrap();
    let (predecessor, before) = open(folder.path());
    let refusal = Store::open(Place::Given(folder.path().to_owned()), "job").err().unwrap().to_string();
    assert!(refusal.contains("another process holds its lock"), "{refusal}");
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(100));
        drop(predecessor);
    });
    assert_eq!(open(folder.path()).1, before);
}

#[test]
fn a_temporary_store_is_private_and_stays_only_for_a_restart() {
    let root = tempdir().unwrap();
    let folder = root.path().join("store");
    let serve = |requests| {
        let (store, _) = Store::open(Place::Temporary(folder.clone()), "job")?;
        assert_eq!(fs::metadata(&folder).unwrap().permissions().mode() & 0o777, 0o700);
        store.serve(drop).inspect(|serving| serving.request(requests))
    };
    drop(serve(vec![]).unwrap());
    assert!(!folder.exists());
    drop(serve(vec![Save("s".into())]).unwrap());
    drop(serve(vec![]).unwrap());
    assert!(folder.exists());
    serve(vec![]).unwrap().close();
    assert!(!folder.exists());

    fs::create_dir(&folder).unwrap();
    fs::set_permissions(&folder, fs::Permissions::from_mode(0o777)).unwrap();
    assert!(serve(vec![]).err().unwrap().to_string().contains("not private"));
}

#[test]
fn the_blocks_of_failed_rounds_do_not_wait_in_memory_for_a_disk_that_hangs() {
    let (folder, (replies, heard)) = (tempdir().unwrap(), std::sync::mpsc::sync_channel(0));
    // The thread stands still in its first reply, until that is taken.
    let serving =
        open(folder.path()).0.serve(move |reply| replies.send(reply.unwrap()).unwrap()).unwrap().on_disk();
    serving.request(vec![Append(id(1), "begun".into()), Save("a".into()), Save("b".into())]);
    heard.recv().unwrap();
    let record = Bytes::from(vec![7; 1000]);
    for round in 1..=3 {
        serving.request(vec![Append(id(round), record.clone()), Seal(id(round))]);
        serving.request(vec![Remove(id(round))]);
    }
    let is_dropped = record.is_unique();
    serving.request(block(3, &["again"]));
    let sealed: Vec<bool> =
        heard.iter().take(5).skip(1).map(|it| matches!(it, DiskReply::Sealed(_, Ok(())))).collect();
    drop(serving);
    assert_eq!((is_dropped, sealed), (true, vec![false, false, false, true]));
    assert_eq!(open(folder.path()).1.blocks, [(id(3), "again".into())]);
}

fn encoded(stamp: u64, records: &[Bytes]) -> Vec<u8> {
    let mut encoder = Encoder::new(Vec::new(), id(1), stamp);
    records.iter().for_each(|record| encoder.append(record.clone()).unwrap());
    encoder.finish().unwrap();
    assert_eq!(encoder.index.bytes(), encoder.out.len() as u64);
    encoder.out
}

fn decoded(bytes: &[u8]) -> Option<(BlockId, Vec<Bytes>)> {
    let mut records = Vec::new();
    block::decode(bytes, |record| records.push(record)).ok().map(|(id, _)| (id, records))
}

proptest! {
    #[test]
    fn garbage_is_neither_a_slot_nor_a_block(bytes in vec(prop_oneof![Just(0_u8), Just(255), any::<u8>()], 0..99)) {
        prop_assert_eq!(Slot::decode(&bytes), None);
        prop_assert_eq!(decoded(&bytes), None);
    }

    #[test]
    fn any_change_to_a_slot_is_noticed(state in vec(any::<u8>(), 0..99), at: prop::sample::Index, bits in 1_u8..) {
        let slot = Slot { id: 7, saves: 9, state: state[..].into() };
        let mut bytes = slot.encode();
        let at = at.index(bytes.len());
        prop_assert_eq!(Slot::decode(&bytes), Some(slot));
        prop_assert_eq!(Slot::decode(&bytes[..at]), None);
        bytes[at] ^= bits;
        prop_assert_eq!(Slot::decode(&bytes), None);
    }

    #[test]
    fn any_change_to_a_block_is_noticed(
        records in vec(vec(any::<u8>(), 0..40).prop_map(Bytes::from), 1..5),
        at: prop::sample::Index,
        bits in 1_u8..,
    ) {
        let mut bytes = encoded(1, &records);
        let (at, second) = (at.index(bytes.len()), FORMAT_BYTES + TITLE_BYTES + HEADER_BYTES + records[0].len());
        let without_first = [&bytes[..FORMAT_BYTES + TITLE_BYTES], &bytes[second..]].concat();
        let torn_over_an_earlier_writing = [&bytes[..second], &encoded(2, &records)[second..]].concat();
        for changed in [&bytes[..at], &without_first, &torn_over_an_earlier_writing] {
            prop_assert_eq!(decoded(changed), None);
        }
        prop_assert_eq!(decoded(&bytes), Some((id(1), records)));
        bytes[at] ^= bits;
        prop_assert_eq!(decoded(&bytes), None);
    }
}
