//! Takeovers on a real shared file system: each FUSE mount of one folder has its own locks and caches, as a machine has.

use super::*;
use crate::transport::tests::confined::{confined, leave_out};
use std::collections::BTreeSet;
use std::process::Command;
use std::sync::Mutex;

const MACHINES: [&str; 3] = ["a", "b", "c"];
const STARTS: usize = 40;
const SSHFS: &str = r#"sshfs -o "ssh_command=sh $PWD/server" "localhost:$PWD/disk""#;

fn number(state: Option<Bytes>) -> u64 {
    state.map_or(0, |bytes| u64::from_le_bytes(bytes[..].try_into().unwrap()))
}

/// Starts again and again, and counts on from the state that it finds, until it has saved a few times or is superseded.
fn keep_starting(folder: &Path, nth: usize, counted: &Mutex<BTreeSet<u64>>) {
    for start in 0..STARTS {
        std::thread::sleep(Duration::from_millis((start * (7 + nth) % 40) as u64));
        let before = *counted.lock().unwrap().last().unwrap();
        // Another machine may remove a file as this one opens it.
        let Ok((mut store, found)) = Store::open(Place::Given(folder.into()), "job") else { continue };
        let found = number(found.saved);
        assert!(found >= before, "it found save {found}, though {before} had counted");
        for next in found + 1..found + 20 {
            if ask(&mut store, [Save(next.to_le_bytes().to_vec().into())]) != ["saved"] {
                break;
            }
            assert!(counted.lock().unwrap().insert(next), "two saves have counted as number {next}");
        }
    }
}

/// Mounts the folder `disk` once for each machine, by a `command` that lacks only the place. Gives their stores.
fn mount(root: &Path, command: &str) -> [PathBuf; 3] {
    fs::create_dir_all(root).unwrap();
    // It speaks to a server through pipes, with no network.
    fs::write(root.join("server"), "exec /usr/lib/openssh/sftp-server").unwrap();
    let machines = MACHINES.join(" ");
    let script = format!(
        "mkdir disk {machines}; mount -t tmpfs -o size=2m,mode=700 none disk; for it in {machines}; do {command} $it; done"
    );
    assert!(Command::new("sh").args(["-ec", &script]).current_dir(root).status().unwrap().success());
    MACHINES.map(|machine| root.join(machine).join("rank-0"))
}

fn race(root: &Path, command: &str) {
    let folders = mount(root, command);
    assert_eq!(ask(&mut open(&folders[0]).0, [Save(1_u64.to_le_bytes().to_vec().into())]), ["saved"]);
    let counted = &Mutex::new(BTreeSet::from([1]));
    std::thread::scope(|scope| {
        for (nth, folder) in folders.iter().enumerate() {
            scope.spawn(move || keep_starting(folder, nth, counted));
        }
    });
    for folder in &folders {
        let (mut store, found) = open(folder);
        let next = number(found.saved) + 1;
        assert!(counted.lock().unwrap().last() < Some(&next) && !found.has_damaged);
        counted.lock().unwrap().insert(next);
        assert_eq!(ask(&mut store, [Save(next.to_le_bytes().to_vec().into())]), ["saved"]);
    }
}

/// Runs a test's `body` in namespaces of its own, with which its mounts and their processes end.
fn with_mounts(test: &str, body: impl Fn(&Path)) {
    const UNSHARE: &str = "unshare --mount --pid --fork --mount-proc";
    if let Some(root) = std::env::var_os("SHARED_FOLDER") {
        return body(root.as_ref());
    }
    let root = tempdir().unwrap();
    let root = root.path().display();
    let trial = format!("sshfs -V && test -x /usr/lib/openssh/sftp-server && {UNSHARE} bindfs /usr {root}");
    if !Command::new("sh").args(["-c", &trial]).output().is_ok_and(|it| it.status.success()) {
        return leave_out(test, "it takes root, FUSE, bindfs, sshfs and OpenSSH's sftp-server");
    }
    confined(&format!("SHARED_FOLDER={root} {UNSHARE}"), test);
}

#[test]
fn machines_that_keep_starting_on_one_folder_with_locks_of_their_own_lose_no_save() {
    with_mounts("machines_that_keep_starting_on_one_folder", |root| {
        // With the second, an open file that has lost its name can't be read.
        for options in ["rw", "hard_remove"] {
            race(&root.join(options), &format!("bindfs -o {options} disk"));
        }
    });
}

#[test]
fn a_writer_is_fenced_though_its_machine_caches_listings() {
    with_mounts("a_writer_is_fenced_though_its_machine_caches", |root| {
        let [a, b, _] = mount(root, SSHFS);
        let mut last = open(&a).0;
        for folder in [&b, &a, &b] {
            assert_eq!(ask(&mut last, [Save("older".into()), Save("old".into())]), ["saved"; 2]);
            let (mut next, found) = open(folder);
            assert_eq!(found.saved.unwrap(), "old");
            assert_eq!(ask(&mut next, [Save("new".into())]), ["saved"]);
            assert_ne!(ask(&mut last, [Save("woken".into())]), ["saved"]);
            last = next;
        }
        race(&root.join("race"), SSHFS);
    });
}

#[test]
fn starts_on_other_machines_and_on_the_file_server_fence_each_other_on_a_full_disk() {
    with_mounts("starts_on_other_machines_and_on_the_file_server", |root| {
        let ([a, b, c], local) = (mount(root, "bindfs disk"), root.join("disk/rank-0"));
        let (mut filler, mut hung) =
            (fs::File::create(root.join("disk/filler")).unwrap(), Vec::<Store>::new());
        for folder in [a, local, b, c] {
            let mut store = open(&folder).0;
            assert_eq!(ask(&mut store, [Save("new".into())]), ["saved"]);
            // A file that is removed keeps its room here for as long as it is open.
            for mut old in hung.drain(..) {
                assert!(old.folder.lock.name < store.folder.lock.name, "both write to one file");
                assert_ne!(ask(&mut old, [Save("woken".into())]), ["saved"]);
            }
            while folder.join(names::RESERVE).metadata().unwrap().len() < 2 * SLOT_BYTES as u64 {
                store.scrub(false, &mut drop);
            }
            hung.push(store);
            std::io::copy(&mut std::io::repeat(1), &mut filler).unwrap_err();
        }
    });
}

fn fill_disk(root: &Path, free_bytes: usize) {
    let mut filler = fs::File::create(root.join("disk/filler")).unwrap();
    std::io::copy(&mut std::io::repeat(1), &mut filler).unwrap_err();
    filler.set_len(filler.metadata().unwrap().len() - free_bytes as u64).unwrap();
}

fn mount_full_with_store(root: &Path, format: u32) {
    mount(root, "bindfs disk");
    assert_eq!(ask(&mut open(&root.join("disk/rank-0")).0, [Save("old".into())]), ["saved"]);
    fs::write(root.join("disk/rank-0/state"), takeovers::state_of_format(format)).unwrap();
    fill_disk(root, 0);
}

#[test]
fn an_upgrade_on_a_full_disk_fences_the_earlier_release_with_room_from_its_file() {
    with_mounts("an_upgrade_on_a_full_disk_fences", |root| {
        for (format, place) in [(4, "disk"), (5, "disk"), (6, "disk"), (5, "a"), (6, "a")] {
            let root = root.join(format!("{format}-{place}"));
            mount_full_with_store(&root, format);
            let folder = root.join(place).join("rank-0");
            let mut store = open(&folder).0;
            assert_eq!(ask(&mut store, [Save("new".into())]), ["saved"], "{}", root.display());
            assert!(store.folder.lock.name > names::StateName::First, "both write to one file");
            drop(store);
            assert_eq!(open(&folder).1.saved.unwrap(), "new");
        }
    });
}

#[test]
fn an_upgrade_on_a_full_disk_resumes_after_a_kill_at_any_step() {
    with_mounts("an_upgrade_on_a_full_disk_resumes_after_a_kill", |root| {
        for (format, place) in [(4, "disk"), (6, "disk"), (6, "a")] {
            let case = |nth| {
                let root = root.join(format!("{format}-{place}-{nth}"));
                mount_full_with_store(&root, format);
                // On the server, where a lock ends with its holder, and not a moment later.
                let first = Store::open(Place::Given(root.join("disk/rank-0")), "job").unwrap().0;
                takeovers::save_interrupted(first, nth, true, || {})?;
                let (mut store, found) = open(&root.join(place).join("rank-0"));
                assert!(found.saved.is_some() && !found.has_damaged);
                assert_eq!(ask(&mut store, [Save("next".into())]), ["saved"], "{}", root.display());
                let state = root.join("disk/rank-0").join(store.folder.lock.name.to_string());
                // FUSE frees a removed file's room some time later.
                assert!(place != "disk" || state.metadata().unwrap().len() == 2 * SLOT_BYTES as u64);
                Some(())
            };
            assert!((0..).map_while(case).count() >= 7);
        }
    });
}

#[test]
fn a_reserve_that_cannot_be_completed_gives_its_room_back() {
    with_mounts("a_reserve_that_cannot_be_completed", |root| {
        let [a, _, _] = mount(root, "bindfs disk");
        let mut store = open(&a).0;
        fill_disk(root, SLOT_BYTES);
        assert_eq!(ask(&mut store, [Save("new".into())]), ["saved"]);
        fs::write(root.join("disk/other"), "another rank's state").unwrap();
    });
}

#[test]
fn an_upgraded_store_takes_no_room_for_a_reserve_before_its_job_has_joined() {
    with_mounts("an_upgraded_store_takes_no_room", |root| {
        mount_full_with_store(root, 6);
        // As if other ranks had cut their old files.
        fill_disk(root, 8 * SLOT_BYTES);
        let mut store = open(&root.join("a/rank-0")).0;
        let reserved = || root.join("disk/rank-0").join(names::RESERVE).metadata().unwrap().len();
        assert_eq!(ask(&mut store, [Save("promise".into()), DiskRequest::CheckBlocks]), ["saved"]);
        assert_eq!(reserved(), 0);
        assert_eq!(ask(&mut store, block(1, &["a"])), ["sealed 1"]);
        assert!(reserved() > 2 * SLOT_BYTES as u64);
    });
}

#[test]
fn an_upgrade_on_a_full_disk_resumes_after_many_kills_at_any_step() {
    with_mounts("an_upgrade_on_a_full_disk_resumes_after_many", |root| {
        for (format, nth) in [4, 6].into_iter().flat_map(|format| (0..9).map(move |nth| (format, nth))) {
            let root = root.join(format!("{format}-{nth}"));
            mount_full_with_store(&root, format);
            let start = || Store::open(Place::Given(root.join("disk/rank-0")), "job").unwrap();
            (0..10).for_each(|_| _ = takeovers::save_interrupted(start().0, nth, true, || {}));
            let (mut store, found) = start();
            assert!(found.saved.is_some() && !found.has_damaged);
            assert_eq!(ask(&mut store, [Save("next".into())]), ["saved"], "{}", root.display());
            drop(store);
            assert_eq!(start().1.saved.unwrap(), "next");
        }
    });
}

fn upgrade_without_inodes(root: &Path, free: usize, has_writer_ended: bool) -> Vec<String> {
    mount_full_with_store(root, 6);
    fill_disk(root, 8 * SLOT_BYTES);
    let mut remount = Command::new("mount");
    remount.args(["--options-mode", "ignore", "-o", "remount,nr_inodes=32"]).arg(root.join("disk"));
    assert!(remount.status().unwrap().success());
    let file = |nth: usize| root.join(format!("disk/{nth}"));
    assert!((0..32).any(|nth| fs::write(file(nth), "").is_err()));
    (0..free).for_each(|nth| fs::remove_file(file(nth)).unwrap());
    let mut store = Store::open(Place::Given(root.join("disk/rank-0")), "job").unwrap().0;
    store.state.is_uncontended = has_writer_ended;
    ask(&mut store, [Save("new".into())])
}

#[test]
fn an_upgrade_needs_no_inode_if_the_last_writer_is_known_to_have_ended() {
    with_mounts("an_upgrade_needs_no_inode", |root| {
        for free in 0..3 {
            let root = root.join(free.to_string());
            assert_eq!(upgrade_without_inodes(&root, free, true), ["saved"], "{free}");
            assert_eq!(open(&root.join("disk/rank-0")).1.saved.unwrap(), "new");
        }
    });
}

/// The failure is expected within the body, since that is left out where there are no mounts.
#[test]
fn known_issue_an_upgrade_beside_a_writer_that_may_hang_waits_for_an_inode() {
    with_mounts("known_issue_an_upgrade_beside_a_writer", |root| {
        assert_eq!(upgrade_without_inodes(&root.join("two"), 2, false), ["saved"]);
        assert_eq!(upgrade_without_inodes(&root.join("none"), 0, false), ["error"], "the issue is fixed");
    });
}
