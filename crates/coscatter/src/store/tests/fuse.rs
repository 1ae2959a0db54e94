//! Takeovers on a real shared file system: each FUSE mount of one folder has its own locks and caches, as a machine has.

use super::*;
use crate::transport::tests::confined::{confined, leave_out};
use std::collections::BTreeSet;
use std::process::Command;
use std::sync::Mutex;

const MACHINES: [&str; 3] = ["a", "b", "c"];
const STARTS: usize = 40;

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

fn race(root: &Path, options: &str) {
    let disk = root.join("disk");
    fs::create_dir(&disk).unwrap();
    let folders = MACHINES.map(|machine| {
        fs::create_dir(root.join(machine)).unwrap();
        assert!(
            Command::new("bindfs")
                .args(["-o", options])
                .arg(&disk)
                .arg(root.join(machine))
                .status()
                .unwrap()
                .success()
        );
        root.join(machine).join("rank-0")
    });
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
    println!("{options}: {} saves, and {:?}", counted.lock().unwrap().len(), names(&disk.join("rank-0")));
}

#[test]
fn machines_that_keep_starting_on_one_folder_with_locks_of_their_own_lose_no_save() {
    const TEST: &str = "machines_that_keep_starting_on_one_folder";
    // The mounts and their processes end with these namespaces.
    const UNSHARE: &str = "unshare --mount --pid --fork --mount-proc";
    if let Some(root) = std::env::var_os("SHARED_FOLDER").map(PathBuf::from) {
        // With the second, an open file that has lost its name can't be read.
        for options in ["rw", "hard_remove"] {
            fs::create_dir(root.join(options)).unwrap();
            race(&root.join(options), options);
        }
        return;
    }
    let root = tempdir().unwrap();
    let trial =
        Command::new("sh").args(["-c", &format!("{UNSHARE} bindfs /usr {}", root.path().display())]).output();
    if !trial.is_ok_and(|it| it.status.success()) {
        return leave_out(TEST, "it takes root, bindfs and FUSE");
    }
    confined(&format!("SHARED_FOLDER={} {UNSHARE}", root.path().display()), TEST);
}
