//! What users, other users, purges and failed writes do to a store's files.

use super::*;
use std::os::unix::fs::{MetadataExt, symlink};
use std::time::SystemTime;

fn with_history() -> tempfile::TempDir {
    let folder = tempdir().unwrap();
    ask(&mut open(folder.path()).0, [block(1, &["a"]), block(2, &["b"]), vec![Save("s".into())]].concat());
    folder
}

fn all_files(folder: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = names(folder).into_iter().chain([folder.join(names::JOB)]);
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn refusal(folder: &Path) -> String {
    Store::open(Place::Given(folder.to_owned()), "job").err().unwrap().to_string()
}

fn date_back(path: &Path) {
    let times =
        fs::FileTimes::new().set_accessed(SystemTime::UNIX_EPOCH).set_modified(SystemTime::UNIX_EPOCH);
    fs::File::open(path).unwrap().set_times(times).unwrap();
}

fn looks_old(path: &Path) -> bool {
    path.metadata().is_ok_and(|about| about.atime() == 0 || about.mtime() == 0)
}

#[test]
fn only_a_block_whose_sync_nobody_saw_succeed_is_written_again_before_a_save_is_confirmed() {
    let folder = with_history();
    let (files, whole) = (names(folder.path()), all_files(folder.path()));
    // This is what a process leaves that dies in the sync. Open files keep their inodes from being used again.
    let before = [0, 1].map(|nth| fs::File::options().write(true).open(&files[nth]).unwrap());
    before[0].set_len(encoded(0, &["a".into()]).len() as u64).unwrap();
    let (mut store, found) = Store::open(Place::Given(folder.path().into()), "job").unwrap();
    assert_eq!((found.blocks.len(), found.has_damaged), (2, false));
    assert_eq!(ask(&mut store, [Save("t".into()), CheckBlocks, Load(id(1), 0)]), ["saved", "a"]);
    assert_eq!(before.map(|file| file.metadata().unwrap().nlink()), [0, 1]);
    assert_eq!(all_files(folder.path())[..2], whole[..2]);
}

#[test]
fn the_name_and_the_state_are_written_at_every_start_though_they_read_back_whole() {
    let folder = with_history();
    let [job, state] = [names::JOB, names::STATE].map(|name| folder.path().join(name));
    [&job, &state].into_iter().for_each(|file| date_back(file));
    let (mut store, _) = Store::open(Place::Given(folder.path().into()), "job").unwrap();
    assert_ne!(state.metadata().unwrap().mtime(), 0);
    assert_eq!(ask(&mut store, [Save("t".into())]), ["saved"]);
    assert_ne!(job.metadata().unwrap().mtime(), 0);
}

#[test]
fn a_start_that_never_writes_changes_no_byte_of_a_store_with_a_history() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    let unsealed = Append(id(3), vec![1; 1 << 20].into());
    ask(&mut store, [block(1, &["a"]), block(2, &["b"]), vec![unsealed, Remove(id(1))]].concat());
    ask(&mut store, [Save("a long state".into()), Save("short".into())]);
    store.close();
    drop(store);
    let before = all_files(folder.path());
    drop(Store::open(Place::Given(folder.path().into()), "job").unwrap().0.serve(drop));
    assert!(all_files(folder.path()) == before);
}

#[test]
fn only_a_close_removes_a_temporary_store_that_an_earlier_process_has_left() {
    let root = tempdir().unwrap();
    let folder = root.path().join("store");
    let start = || Store::open(Place::Temporary(folder.clone()), "job");
    ask(&mut start().unwrap().0, [block(1, &["a"]), vec![Save("s".into())]].concat());
    for _ in 0..2 {
        ask(&mut start().unwrap().0, [Save("t".into())]);
        fs::write(folder.join(names::STATE), "damaged").unwrap();
        drop(start().unwrap());
        fs::remove_file(folder.join(names::STATE)).unwrap();
        assert_eq!(start().unwrap().1.blocks.len(), 1);
    }
    start().unwrap().0.close();
    assert!(!folder.exists());
}

#[test]
fn a_temporary_store_whose_removal_was_cut_short_is_not_resumed() {
    let root = tempdir().unwrap();
    let place = Place::Temporary(root.path().join("rank-0"));
    let (mut store, _) = Store::open(place.clone(), "job").unwrap();
    ask(&mut store, [block(1, &["a"]), vec![Save("s".into())]].concat());
    store.close();
    store.folder.leave_untouched();
    drop(store);
    assert!(files(place.path()) == 2 && !holds_unclosed_job(root.path()));
    let (_, found) = Store::open(place, "job").unwrap();
    assert_eq!((found.saved, found.blocks), (None, vec![]));
}

#[test]
fn a_store_that_closed_as_a_named_one_is_resumed_as_a_temporary_one() {
    let root = tempdir().unwrap();
    let folder = root.path().join("rank-0");
    let (mut store, _) = open(&folder);
    ask(&mut store, [block(1, &["a"]), vec![Save("s".into())]].concat());
    store.close();
    drop(store);
    let (_, found) = Store::open(Place::Temporary(folder), "job").unwrap();
    assert_eq!((found.saved, found.blocks.len()), (Some("s".into()), 1));
}

#[test]
fn the_ranks_of_a_machine_together_see_all_stores_beside_theirs_and_each_only_a_few() {
    let root = tempfile::tempdir_in("/dev/shm").unwrap();
    let store = |rank: u32| open(&root.path().join(format!("rank-{rank}"))).0;
    for rank in 100..140 {
        ask(&mut store(rank), [block(1, &["a"]), vec![Save("s".into())]].concat());
    }
    let seen = Vec::from_iter((0..4).map(store).collect::<Vec<_>>().iter().map(Store::look_beside));
    let all = std::collections::BTreeSet::from_iter(seen.iter().flatten().map(|other| other.rank.0));
    assert!(seen.iter().all(|some| some.len() <= 16) && all.into_iter().eq(100..140));
    let (other_job, _) = Store::open(Place::Given(root.path().join("rank-4")), "other").unwrap();
    let seen = other_job.look_beside();
    assert!(!seen.is_empty() && seen.iter().all(|it| it.other_owner.as_deref() == Some("COSCATTER_JOB=job")));
}

fn saved_in(folder: &Path) -> Store {
    let mut store = open(folder).0;
    ask(&mut store, [block(1, &["a"]), vec![Save("s".into())]].concat());
    store
}

#[test]
fn a_store_beside_is_seen_though_its_state_is_gone_or_empty_unless_its_rank_has_it() {
    let root = tempdir().unwrap();
    let [own, other] = ["rank-0", "rank-1"].map(|name| root.path().join(name));
    drop(saved_in(&other));
    let own = open(&own).0;
    let seen = || Vec::from_iter(own.look_beside().into_iter().map(|it| (it.rank, it.saved)));
    fs::write(other.join(names::STATE), "").unwrap();
    assert_eq!(seen(), [(Rank(1), None)]);
    fs::remove_file(other.join(names::STATE)).unwrap();
    assert_eq!(seen(), [(Rank(1), None)]);
    let _started = Store::open(Place::Given(other), "job").unwrap();
    assert_eq!(seen(), []);
}

#[test]
fn a_store_with_a_history_does_without_one_beside_it_whose_disk_hangs() {
    let (root, disk) = (tempdir().unwrap(), tempdir().unwrap());
    let [own, ..] = [&root.path().join("rank-0"), disk.path(), &root.path().join("rank-2")].map(saved_in);
    symlink(disk.path(), root.path().join("rank-1")).unwrap();
    fs::write(disk.path().join(HANGS), "").unwrap();
    assert_eq!(Vec::from_iter(own.look_beside().iter().map(|it| it.rank)), [Rank(2)]);
}

#[test]
fn a_users_own_files_outlast_a_restart_a_repair_and_the_close_of_a_temporary_store() {
    let root = tempdir().unwrap();
    let folder = root.path().join("store");
    let start = || Store::open(Place::Temporary(folder.clone()), "job").unwrap();
    ask(&mut start().0, [block(1, &["a"]), vec![Save("s".into())]].concat());
    let backup = names(&folder)[0].with_extension("bak");
    fs::copy(&names(&folder)[0], &backup).unwrap();
    let own = [
        "state-2",
        "state-20270108",
        "block-2.dat",
        "block-",
        "damaged-cells2.txt",
        "damaged-x-0123456789abcdef",
        "orphaned-notes",
    ];
    own.iter().for_each(|name| fs::write(folder.join(name), "the only copy").unwrap());
    let (mut store, found) = start();
    assert!(!found.has_damaged);
    ask(&mut store, [Save("t".into()), DropDamaged]);
    store.close();
    drop(store);
    assert!(own.iter().all(|name| folder.join(name).exists()) && backup.exists());
    assert_eq!(files(&folder), own.len() + 1);
}

#[test]
fn files_that_have_a_second_name_are_never_overwritten_whenever_they_got_it() {
    for is_running in [false, true] {
        let (folder, copy) = (with_history(), tempdir().unwrap());
        let running = is_running.then(|| open(folder.path()).0).map(|mut store| {
            ask(&mut store, [block(9, &["spare"]), vec![Remove(id(9))]].concat());
            store
        });
        for (path, _) in all_files(folder.path()) {
            fs::hard_link(&path, copy.path().join(path.file_name().unwrap())).unwrap();
        }
        let before = all_files(copy.path());
        let mut store = running.unwrap_or_else(|| open(folder.path()).0);
        for round in 3..6 {
            let requests = [vec![Remove(id(round - 2))], block(round, &["c"]), vec![Save("t".into())]];
            assert_eq!(ask(&mut store, requests.concat()), [&format!("sealed {round}"), "saved"]);
        }
        store.close();
        assert!(all_files(copy.path()) == before);
        assert_eq!(open(copy.path()).1.saved, Some("s".into()), "the copy has a lock of its own");
        assert!(lock::is_locked(store.folder.directory()), "the lock went along to the new file");
        drop(store);
        assert_eq!(open(folder.path()).1.saved, Some("t".into()));
    }
}

#[test]
fn no_link_in_a_store_is_followed() {
    for name in [names::STATE, names::JOB, "block-0123456789abcdef"] {
        let (folder, home) = (tempdir().unwrap(), tempdir().unwrap());
        let secret = home.path().join("secret");
        fs::write(&secret, "private").unwrap();
        symlink(&secret, folder.path().join(name)).unwrap();
        assert!(refusal(folder.path()).contains("is a symbolic link"));
        assert_eq!(fs::read(&secret).unwrap(), b"private");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}

#[test]
fn a_link_of_the_users_own_leads_to_a_store_unless_its_target_is_missing() {
    let root = tempdir().unwrap();
    symlink("disk/../disk", root.path().join("link")).unwrap();
    assert!(refusal(&root.path().join("link/job/rank-0")).contains("os error 2"));
    fs::create_dir(root.path().join("disk")).unwrap();
    open(&root.path().join("link/job/rank-0"));
    assert!(root.path().join("disk/job/rank-0/state").exists());
}

#[test]
fn files_in_use_do_not_look_old() {
    let folder = with_history();
    let (mut store, _) = open(folder.path());
    ask(&mut store, [block(3, &["c"]), block(4, &["d"]), vec![Remove(id(3)), Remove(id(4))]].concat());
    let paths = Vec::from_iter(all_files(folder.path()).into_iter().map(|(path, _)| path));
    paths.iter().for_each(|path| date_back(path));
    ask(&mut store, block(5, &["in a spare file"]));
    assert_eq!(paths.iter().filter(|path| !looks_old(path)).count(), 1);
    ask(&mut store, [CheckBlocks]);
    assert!(!paths.iter().any(|path| looks_old(path)));
}

#[test]
fn an_emptied_state_and_name_are_written_again() {
    let folder = with_history();
    let (mut store, _) = open(folder.path());
    let whole = all_files(folder.path());
    [names::JOB, names::STATE].into_iter().for_each(|name| fs::write(folder.path().join(name), "").unwrap());
    ask(&mut store, [CheckBlocks]);
    assert!(all_files(folder.path()) == whole);
}

#[test]
fn a_new_store_has_no_state_for_another_version_to_refuse_until_it_is_written_to() {
    let folder = tempdir().unwrap();
    let (mut store, first) = Store::open(Place::Given(folder.path().into()), "job").unwrap();
    ask(&mut store, [CheckBlocks]);
    assert!(fs::read(folder.path().join(names::STATE)).unwrap().is_empty());
    ask(&mut store, block(1, &["a"]));
    drop(store);
    assert_eq!(open(folder.path()).1.id, first.id);
}

#[test]
fn a_deleted_state_and_name_are_written_again_and_a_replaced_state_ends_all_writing() {
    let folder = with_history();
    let (mut store, before) = open(folder.path());
    let [job, state] = [names::JOB, names::STATE].map(|name| folder.path().join(name));
    for (request, replies) in [(block(3, &["c"]), "sealed 3"), (vec![Save("t".into())], "saved")] {
        fs::remove_file(&state).unwrap();
        assert_eq!(ask(&mut store, request), [replies]);
    }
    [&job, &state].into_iter().for_each(|file| fs::remove_file(file).unwrap());
    ask(&mut store, [CheckBlocks]);
    assert!(job.exists() && fs::File::open(&state).unwrap().try_lock().is_err());

    let bytes = fs::read(&state).unwrap();
    fs::remove_file(&state).unwrap();
    fs::write(&state, bytes).unwrap();
    assert_eq!(ask(&mut store, [Save("u".into())]), ["error"]);
    assert!(store.check_standing().is_err());
    let found = open(folder.path()).1;
    assert_eq!((found.id, found.saved), (before.id, Some("t".into())));
}

#[test]
fn a_block_whose_file_is_deleted_cut_or_swapped_is_reported_and_one_that_is_put_back_is_not() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    ask(&mut store, (1..=4).flat_map(|round| block(round, &["a"])));
    let files = contents(folder.path());
    let _inodes = Vec::from_iter(files.iter().map(|(_, path)| fs::File::open(path).unwrap()));
    [0, 2, 3].into_iter().for_each(|nth| fs::remove_file(&files[nth].1).unwrap());
    fs::write(&files[1].1, &files[1].0[..50]).unwrap();
    [2, 3].into_iter().for_each(|nth| fs::write(&files[nth].1, &files[3].0).unwrap());
    std::thread::sleep(files::scrub::SETTLING);
    let mut gone = ask(&mut store, [CheckBlocks]);
    gone.sort();
    assert_eq!(gone, ["gone 1", "gone 2", "gone 3"]);

    ask(&mut store, [Append(id(5), "a".into())]);
    fs::remove_file(names(folder.path()).iter().rev().nth(1).unwrap()).unwrap();
    assert_eq!(ask(&mut store, [Seal(id(5))]), ["error"]);
}

/// Opens the state for reading, as another user can while its mode allows that.
fn open_exposed(folder: &Path) -> fs::File {
    let path = folder.join(names::STATE);
    fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(0o644)).unwrap();
    fs::File::open(path).unwrap()
}

#[test]
fn whoever_opened_a_state_that_others_could_read_cannot_lock_the_store_after_its_next_save() {
    for is_running in [false, true] {
        let folder = with_history();
        let running = is_running.then(|| open(folder.path()).0);
        let strangers = open_exposed(folder.path());
        let mut store = running.unwrap_or_else(|| open(folder.path()).0);
        assert_eq!(ask(&mut store, vec![Save("t".into())]), ["saved"]);
        drop(store);
        strangers.lock().unwrap();
        assert_eq!(open(folder.path()).1.saved, Some("t".into()));
    }
}

#[test]
fn whoever_locks_a_state_that_others_could_read_does_not_keep_its_rank_from_starting() {
    let start = |has_lock: bool, has_read_lock: bool| {
        let folder = with_history();
        let (before, strangers) = (all_files(folder.path()), open_exposed(folder.path()));
        assert!(!has_lock || strangers.lock().is_ok());
        assert!(!has_read_lock || lock::range_lock(&strangers, libc::F_OFD_SETLK, libc::F_RDLCK).is_some());
        // Of several starts at once, one gets the store.
        let open = || Store::open(Place::Given(folder.path().to_owned()), "job").ok();
        let opened = std::thread::scope(|scope| [(); 4].map(|()| scope.spawn(open)).map(|it| it.join()));
        let mut opened = Vec::from_iter(opened.into_iter().filter_map(Result::unwrap));
        let [(store, found)] = &mut opened[..] else { panic!("{} have the store", opened.len()) };
        let mut after = all_files(folder.path());
        after.retain(|(_, bytes)| !bytes.is_empty());
        assert!(found.saved == Some("s".into()) && after == before);
        assert_eq!(ask(store, vec![Save("t".into())]), ["saved"]);
    };
    std::thread::scope(|scope| {
        for (has_lock, has_read_lock) in [(true, false), (false, true), (true, true)] {
            scope.spawn(move || start(has_lock, has_read_lock));
        }
    });
}

#[test]
fn a_stranger_that_looks_like_a_dying_process_does_not_keep_a_rank_from_starting() {
    use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
    let folder = with_history();
    let strangers = open_exposed(folder.path());
    let mut flock = std::process::Command::new("flock");
    let mut child = flock.arg("0").stdin(strangers.try_clone().unwrap()).spawn().unwrap();
    waitid(WaitId::Pid(Pid::from_child(&child)), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
    let began = std::time::Instant::now();
    assert_eq!(open(folder.path()).1.saved, Some("s".into()));
    assert!(began.elapsed().as_secs() < 200, "it waited as for a predecessor");
    child.wait().unwrap();
}

#[test]
fn the_lock_on_a_readable_state_of_another_format_holds() {
    let folder = with_history();
    let path = folder.path().join(names::STATE);
    let slot = Slot { id: 7, saves: 0, state: Default::default() }.encode();
    fs::write(&path, [&Format { version: 4, ..STATE_FORMAT }.header(), &slot[FORMAT_BYTES..]].concat())
        .unwrap();
    let older = open_exposed(folder.path());
    older.lock().unwrap();
    assert!(refusal(folder.path()).contains("another process holds its lock"));
    assert_eq!(fs::metadata(path).unwrap().ino(), older.metadata().unwrap().ino());
}

/// Starts a rank on a store whose state a stranger has locked, once `then` has been done to it. Gives the state that it finds.
fn start_under_a_strangers_lock(folder: &Path, then: impl FnOnce(&Path) -> io::Result<()>) -> Option<Bytes> {
    let strangers = open_exposed(folder);
    then(&folder.join(names::STATE)).unwrap();
    strangers.lock().unwrap();
    let (mut store, found) = open(folder);
    assert_eq!((found.blocks.len(), ask(&mut store, [Save("t".into())])), (2, vec!["saved".to_owned()]));
    drop(store);
    assert_eq!(open(folder).1.saved, Some("t".into()));
    found.saved
}

#[test]
fn a_strangers_lock_does_not_hold_on_a_state_that_was_made_private_by_hand() {
    let make_private = |state: &Path| fs::set_permissions(state, PermissionsExt::from_mode(0o600));
    assert_eq!(start_under_a_strangers_lock(with_history().path(), make_private), Some("s".into()));
}

#[test]
fn a_strangers_lock_does_not_hold_on_a_readable_state_that_is_empty() {
    assert_eq!(start_under_a_strangers_lock(with_history().path(), |state| fs::write(state, "")), None);
}

#[test]
fn a_strangers_lock_does_not_hold_on_a_readable_state_that_is_damaged() {
    let folder = with_history();
    assert_eq!(start_under_a_strangers_lock(folder.path(), |state| fs::write(state, "damaged")), None);
    assert!(has_file(folder.path(), "orphaned-state", b"damaged"));
}

#[test]
fn a_lock_that_has_only_just_been_taken_is_no_strangers_though_its_mark_has_yet_to_follow() {
    let folder = with_history();
    let (directory, state) = (fs::File::open(&folder).unwrap(), open_exposed(folder.path()));
    state.lock().unwrap();
    let before = names(folder.path());
    let on_another_file = (names::StateName::Numbered(1), std::time::Instant::now() - Duration::from_secs(9));
    for mut unmarked in [None, Some(on_another_file)] {
        let attempt = lock::Lock::attempt(&directory, lock::Ousts::Strangers, &mut unmarked).unwrap();
        assert!(matches!(attempt, lock::Attempt::Refused(_)) && names(folder.path()) == before);
    }
}

#[test]
fn a_ranks_own_lock_holds_though_others_can_read_its_state() {
    let folder = with_history();
    let mut older = open(folder.path()).0;
    open_exposed(folder.path());
    assert!(refusal(folder.path()).contains("another process holds its lock"));
    assert_eq!(ask(&mut older, vec![Save("t".into())]), ["saved"]);
}

#[test]
fn a_user_who_looks_like_all_others_takes_none_of_their_folders_links_or_files_for_its_own() {
    use crate::transport::tests::confined::{confined, leave_out};
    use std::os::unix::fs::{PermissionsExt, lchown};
    const TEST: &str = "a_user_who_looks_like_all_others";
    if let Some(root) = std::env::var_os("SHARED_FOLDER").map(PathBuf::from) {
        for name in ["folder", "link", "file"] {
            assert!(refusal(&root.join(name)).contains("belongs to another user"), "{name}");
        }
        return drop(open(&root.join("own")));
    }
    let may_unshare = std::process::Command::new("unshare").args(["--user", "true"]).status();
    if !rustix::process::geteuid().is_root() || !may_unshare.is_ok_and(|it| it.success()) {
        return leave_out(TEST, "it takes root and user namespaces");
    }
    let root = tempdir().unwrap();
    let [folder, link, file, own] =
        ["folder", "link", "file/state", "own"].map(|name| root.path().join(name));
    [&folder, file.parent().unwrap(), &own].iter().for_each(|path| fs::create_dir(path).unwrap());
    fs::write(&file, "").unwrap();
    symlink(&own, &link).unwrap();
    for path in [root.path(), &folder, &file] {
        fs::set_permissions(path, PermissionsExt::from_mode(0o777)).unwrap();
    }
    [&folder, &link, &file].iter().for_each(|path| lchown(path, Some(61_002), None).unwrap());
    confined(&format!("SHARED_FOLDER={} unshare --user --map-user=65534", root.path().display()), TEST);
}

#[test]
fn a_state_that_cannot_be_opened_is_named() {
    let folder = tempdir().unwrap();
    fs::create_dir(folder.path().join(names::STATE)).unwrap();
    assert!(refusal(folder.path()).contains("`state`"));
}
