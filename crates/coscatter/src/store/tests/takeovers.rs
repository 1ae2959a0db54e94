//! Takeovers that race with another process, on a file system that locks for each machine apart.

use super::*;
use std::cell::Cell;
use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::sync::mpsc::channel;

type Hook = Box<dyn FnOnce(&File)>;

thread_local!(static AFTER_FIRST_LOOK: Cell<Option<Hook>> = const { Cell::new(None) });

pub(in crate::store) fn after_first_look(old: &File) {
    if let Some(hook) = AFTER_FIRST_LOOK.take() {
        hook(old);
    }
}

fn on_two_machines(folder: &Path) -> [Store; 2] {
    let mut old = open(folder).0;
    assert_eq!(ask(&mut old, [Save("old".into())]), ["saved"]);
    old.folder.unlock();
    fs::write(folder.join(ON_NETWORK), "").unwrap();
    [old, Store::open(Place::Given(folder.into()), "job").unwrap().0]
}

/// The old process saves just before the rename, and from then on its successor can't read that file.
fn save_unseen(mut old: Store) {
    AFTER_FIRST_LOOK.set(Some(Box::new(move |file| {
        assert_eq!(ask(&mut old, [Save("woken".into())]), ["saved"]);
        make_unreadable(file);
    })));
}

fn make_unreadable(file: &File) {
    let unreadable = File::options().write(true).open("/dev/null").unwrap();
    // SAFETY: both are open, and stay so.
    assert!(unsafe { libc::dup2(unreadable.as_raw_fd(), file.as_raw_fd()) } >= 0);
}

#[test]
fn a_successor_that_cannot_read_the_old_state_again_saves_nothing_unless_it_is_vouched_for() {
    let folder = tempdir().unwrap();
    let [old, mut new] = on_two_machines(folder.path());
    save_unseen(old);
    for _ in 0..2 {
        assert_eq!(ask(&mut new, [Save("new".into())]), ["error"]);
    }
    new.vouch();
    assert_eq!(ask(&mut new, [Save("new".into())]), ["saved"]);
}

#[test]
#[should_panic(expected = "the last save is lost")]
fn known_issue_a_successor_that_ends_just_after_its_rename_loses_a_save_from_just_before() {
    let folder = tempdir().unwrap();
    let [old, mut new] = on_two_machines(folder.path());
    save_unseen(old);
    ask(&mut new, [Save("new".into())]);
    drop(new);
    assert_eq!(open(folder.path()).1.saved, Some("woken".into()), "the last save is lost");
}

#[test]
fn of_two_starts_at_once_neither_renames_the_others_file() {
    let folder = tempdir().unwrap();
    let [mut first, mut second] = on_two_machines(folder.path());
    let ((begin, begun), (made, is_made), (end, ended)) = (channel(), channel(), channel());
    let other = std::thread::spawn(move || {
        begun.recv().unwrap();
        let fill = |mut file: &File| {
            made.send(()).unwrap();
            ended.recv().unwrap();
            file.write_all(b"second")
        };
        second.folder.replace_state(fill).is_ok()
    });
    let replaced = first.folder.replace_state(|mut file| {
        begin.send(()).unwrap();
        is_made.recv().unwrap();
        file.write_all(b"first")
    });
    end.send(()).unwrap();
    assert_eq!((replaced.is_ok(), other.join().unwrap()), (false, true));
    assert_eq!(fs::read(folder.path().join(names::STATE)).unwrap(), b"second");
}

#[test]
#[should_panic(expected = "the state is lost")]
fn known_issue_a_rename_that_fails_after_fuse_has_moved_the_state_aside_leaves_none() {
    let folder = tempdir().unwrap();
    let [old, mut new] = on_two_machines(folder.path());
    // The other start removes the new file just as libfuse has hidden the open one.
    let replaced = new.folder.replace_state(|_| {
        fs::rename(folder.path().join(names::STATE), folder.path().join(".fuse_hidden0001"))?;
        old.folder.remove_replacements(None)
    });
    assert!(replaced.is_err());
    drop((old, new));
    assert_eq!(open(folder.path()).1.saved, Some("old".into()), "the state is lost");
}

#[test]
#[should_panic(expected = "it never saves")]
fn known_issue_a_successor_never_saves_where_a_file_that_was_renamed_over_cannot_be_read() {
    let folder = tempdir().unwrap();
    let [old, mut new] = on_two_machines(folder.path());
    drop(old);
    AFTER_FIRST_LOOK.set(Some(Box::new(make_unreadable)));
    assert!((0..3).any(|_| ask(&mut new, [Save("new".into())]) == ["saved"]), "it never saves");
}
