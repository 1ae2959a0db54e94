//! Takeovers that race with other processes, on a file system that locks for each machine apart.

use super::names::StateName;
use super::*;
use std::cell::{Cell, RefCell};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;

type Hook = (usize, Box<dyn FnOnce()>);

thread_local!(static HOOK: Cell<Option<Hook>> = const { Cell::new(None) });

pub(in crate::store) fn step() {
    match HOOK.take() {
        Some((0, act)) => act(),
        hook => HOOK.set(hook.map(|(steps, act)| (steps - 1, act))),
    }
}

/// Has `store` save "new", while `act` happens at its `nth` step, after which it may be killed.
///
/// Gives whether the save has counted, unless it has fewer steps.
pub(super) fn save_interrupted(
    mut store: Store,
    nth: usize,
    is_killed: bool,
    act: impl FnOnce() + 'static,
) -> Option<bool> {
    let act = move || {
        act();
        if is_killed {
            resume_unwind(Box::new("killed"));
        }
    };
    HOOK.set(Some((nth, Box::new(act))));
    let has_counted = match catch_unwind(AssertUnwindSafe(|| saves(&mut store, "new"))) {
        Err(panic) if panic.downcast_ref() == Some(&"killed") => false,
        result => result.unwrap(),
    };
    HOOK.take().is_none().then_some(has_counted)
}

/// Calls `case` for each step, with and without a kill, until it gives nothing.
fn at_each_step(case: impl Fn(usize, bool) -> Option<()>) {
    for is_killed in [false, true] {
        let steps = (0..).map_while(|nth| case(nth, is_killed)).count();
        assert!(steps >= 7, "only {steps} steps");
    }
}

fn saves(store: &mut Store, state: &'static str) -> bool {
    ask(store, [Save(state.into())]) == ["saved"]
}

/// Its lock is hidden from the next.
fn start(folder: &Path) -> Store {
    let mut store = Store::open(Place::Given(folder.into()), "job").unwrap().0;
    store.folder.lock.release();
    store.state.is_contested |= !store.state.is_new();
    store
}

fn saved(folder: &Path) -> Bytes {
    Store::open(Place::Given(folder.into()), "job").unwrap().1.saved.unwrap_or_default()
}

fn network() -> tempfile::TempDir {
    let folder = tempdir().unwrap();
    fs::write(folder.path().join(ON_NETWORK), "").unwrap();
    folder
}

/// A process that has saved "old" after as many earlier starts, and hangs.
fn hung(folder: &Path, earlier: usize) -> Store {
    (0..earlier).for_each(|_| assert!(saves(&mut start(folder), "older")));
    let mut old = start(folder);
    assert_eq!(ask(&mut old, [block(1, &["a"]), vec![Save("old".into())]].concat()), ["sealed 1", "saved"]);
    old.folder.lock.release();
    old
}

#[test]
fn a_save_that_counts_is_kept_at_whichever_step_of_a_takeover_it_comes_and_though_the_successor_is_killed() {
    for (earlier, is_on_network) in [(0, true), (1, true), (0, false), (1, false)] {
        at_each_step(|nth, is_killed| {
            let folder = if is_on_network { network() } else { tempdir().unwrap() };
            let (old, has_woken) =
                (Rc::new(RefCell::new(hung(folder.path(), earlier))), Rc::new(Cell::new(false)));
            let (its, woke) = (old.clone(), has_woken.clone());
            let wake = move || woke.set(saves(&mut its.borrow_mut(), "woken"));
            let has_counted = save_interrupted(start(folder.path()), nth, is_killed, wake)?;
            assert_eq!(has_woken.get(), nth == 0, "it is fenced once the next file is there");
            assert_eq!(has_counted, !is_killed && !has_woken.get());
            let found = saved(folder.path());
            match (has_woken.get(), has_counted) {
                (true, _) => assert_eq!(found, "woken"),
                (_, true) => assert_eq!(found, "new"),
                _ => assert!(found == "old" || found == "new", "{found:?}"),
            }
            assert!(saves(&mut start(folder.path()), "next") && !saves(&mut old.borrow_mut(), "late"));
            let bar = folder.path().join(StateName::Moved(1).to_string()).is_dir();
            assert!(!bar || (is_on_network && is_killed));
            assert_eq!(
                (saved(folder.path()), files(folder.path()) - usize::from(bar)),
                ("next".into(), 3 + 2 * usize::from(is_on_network))
            );
            Some(())
        });
    }
}

#[test]
fn a_start_that_hangs_at_any_step_of_its_takeover_takes_nothing_from_the_next() {
    for earlier in [0, 1] {
        at_each_step(|nth, is_killed| {
            let (folder, next) = (network(), Rc::new(RefCell::new(None)));
            let _old = hung(folder.path(), earlier);
            let first = start(folder.path());
            let (path, its) = (folder.path().to_owned(), next.clone());
            let overtake = move || {
                // The first has locked its new file, which on another machine would not show.
                hide_locks(&path);
                assert!(saves(its.borrow_mut().insert(start(&path)), "next"));
            };
            save_interrupted(first, nth, is_killed, overtake)?;
            assert!(saves(next.borrow_mut().as_mut().unwrap(), "later"));
            next.take();
            assert_eq!(saved(folder.path()), "later");
            Some(())
        });
    }
}

/// Gives up every lock that this process has on a file of `folder`.
fn hide_locks(folder: &Path) {
    for entry in fs::read_dir("/proc/self/fd").unwrap().flatten() {
        if fs::read_link(entry.path()).is_ok_and(|file| file.parent() == Some(folder)) {
            let number = entry.file_name().to_str().unwrap().parse().unwrap();
            // SAFETY: only this thread's stores have files of the folder, so it stays open meanwhile.
            let file = File::from(
                unsafe { std::os::fd::BorrowedFd::borrow_raw(number) }.try_clone_to_owned().unwrap(),
            );
            lock::range_lock(&file, libc::F_OFD_SETLK, libc::F_UNLCK);
            file.unlock().unwrap();
        }
    }
}

/// A save as a process of format 5 makes it. It knows only `state`, and makes that anew if it is missing.
fn save_in_format_5(folder: &Path, own: &mut File, state: &[u8]) -> bool {
    let path = folder.join(names::STATE);
    let is_own = |own: &File| path.metadata().is_ok_and(|named| named.ino() == own.metadata().unwrap().ino());
    if let Ok(new) = File::create_new(&path) {
        *own = new;
    }
    is_own(own)
        && own.write_all_at(&Slot { id: 7, saves: 99, state: state.into() }.encode(), 0).is_ok()
        && is_own(own)
}

#[test]
fn a_process_that_knows_only_the_first_state_file_saves_nothing_unnoticed() {
    at_each_step(|nth, is_killed| {
        let (folder, has_woken) = (network(), Rc::new(Cell::new(false)));
        drop(hung(folder.path(), 0));
        let old = Rc::new(RefCell::new(
            File::options().write(true).open(folder.path().join(names::STATE)).unwrap(),
        ));
        let (path, its, woke) = (folder.path().to_owned(), old.clone(), has_woken.clone());
        let wake = move || woke.set(save_in_format_5(&path, &mut its.borrow_mut(), b"woken"));
        let has_counted = save_interrupted(start(folder.path()), nth, is_killed, wake)?;
        assert_eq!(has_counted, !is_killed && !has_woken.get());
        assert_eq!(saved(folder.path()) == "woken", has_woken.get());
        assert!(saves(&mut start(folder.path()), "next"));
        assert!(!save_in_format_5(folder.path(), &mut old.borrow_mut(), b"late"));
        assert_eq!(saved(folder.path()), "next");
        Some(())
    });
}

#[test]
fn a_process_that_hangs_between_the_sync_of_a_save_and_its_answer_is_not_told_that_it_counts() {
    let folder = network();
    let (old, path) = (hung(folder.path(), 1), folder.path().to_owned());
    let take_over = move || start(&path).prepare().unwrap();
    assert_eq!(save_interrupted(old, 0, false, take_over), Some(false));
}

/// A store of format 4, as its file server sees it.
fn hung_in_format_4() -> tempfile::TempDir {
    let folder = tempdir().unwrap();
    drop(hung(folder.path(), 0));
    fs::write(folder.path().join(names::STATE), state_of_format(4)).unwrap();
    folder
}

pub(super) fn state_of_format(format: u32) -> Vec<u8> {
    let stores = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores");
    fs::read(stores.join(format!("state-{format}-block-{format}-job-1/rank-0/state"))).unwrap()
}

const WOKEN_SAVES: u64 = 9999;

/// Such a process looks only whether its file has been deleted. As with NFS 3, the server opens the file by its `handle` for each write.
fn save_in_format_4(handle: &File) -> bool {
    let path = format!("/proc/self/fd/{}", handle.as_raw_fd());
    let Ok(own) = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open(path) else {
        return false;
    };
    let mut slot = vec![0; SLOT_BYTES];
    own.read_exact_at(&mut slot, 0).unwrap();
    slot.truncate(Slot::length(&slot).unwrap());
    let body = &mut slot[FORMAT_BYTES..];
    body[16..24].copy_from_slice(&WOKEN_SAVES.to_le_bytes());
    let sum = coscatter_base::codec::checksum(&body[4..]);
    body[..4].copy_from_slice(&sum.to_le_bytes());
    own.write_all_at(&slot, 0).is_ok() && own.metadata().unwrap().nlink() > 0
}

/// It wakes at the `nth` step of a takeover. Gives whether its save has counted and is lost, unless there are fewer steps.
fn loses_a_save_of_format_4(nth: usize, is_killed: bool, then: impl FnOnce() + 'static) -> Option<bool> {
    let (folder, has_woken) = (hung_in_format_4(), Rc::new(Cell::new(false)));
    let (own, woke) = (File::open(folder.path().join(names::STATE)).unwrap(), has_woken.clone());
    let wake = move || (woke.set(save_in_format_4(&own)), then()).0;
    let has_counted = save_interrupted(start(folder.path()), nth, is_killed, wake)?;
    let mut next = start(folder.path());
    assert!(saves(&mut next, "next"));
    let found = fs::read(folder.path().join(next.folder.lock.name.to_string())).unwrap();
    Some(has_woken.get() && (has_counted || Slot::decode(&found).unwrap().saves != WOKEN_SAVES + 1))
}

#[test]
fn a_save_of_format_4_is_kept_at_whichever_step_of_a_takeover_it_comes() {
    at_each_step(|nth, is_killed| {
        assert!(!loses_a_save_of_format_4(nth, is_killed, || {})?, "at step {nth}");
        Some(())
    });
}

#[test]
fn a_save_of_format_4_is_kept_though_its_successor_is_killed_one_step_later() {
    let kill_next = || HOOK.set(Some((0, Box::new(|| resume_unwind(Box::new("killed"))))));
    let losses = Vec::from_iter((0..32).filter_map(|nth| loses_a_save_of_format_4(nth, false, kill_next)));
    assert!(losses.len() >= 7 && !losses.contains(&true), "{losses:?}");
}

#[test]
fn a_start_on_the_file_server_waits_while_a_process_of_format_4_has_its_file_open() {
    let folder = hung_in_format_4();
    let own = File::options().write(true).open(folder.path().join(names::STATE)).unwrap();
    let mut new = start(folder.path());
    assert_eq!(ask(&mut new, [Save("new".into())]), ["error"]);
    drop(own);
    assert!(saves(&mut new, "new"));
    drop(new);
    assert_eq!(saved(folder.path()), "new");
}

#[test]
fn a_store_of_format_4_on_a_network_is_refused_unchanged_until_it_is_restored() {
    let root = tempdir().unwrap();
    let folder = root.path().join("rank-0");
    fs::rename(hung_in_format_4().keep(), &folder).unwrap();
    fs::write(folder.join(ON_NETWORK), "").unwrap();
    let before = files(&folder);
    let error = Store::open(Place::Given(folder.clone()), "job").err().unwrap().to_string();
    assert!(error.contains("coscatter store restore"), "{error}");
    assert!(files(&folder) == before && fs::read(folder.join(names::STATE)).unwrap() == state_of_format(4));
    restore_stores(&[&folder], "upgraded").unwrap();
    assert!(!saved(&folder).is_empty() && saves(&mut start(&folder), "new"));
}

#[test]
fn a_start_that_wakes_after_the_next_does_not_let_a_process_of_format_5_back_in() {
    at_each_step(|nth, is_killed| {
        let (folder, has_woken) = (network(), Rc::new(Cell::new(false)));
        drop(hung(folder.path(), 0));
        let mut old = File::options().write(true).open(folder.path().join(names::STATE)).unwrap();
        let (path, woke, has_run) = (folder.path().to_owned(), has_woken.clone(), Rc::new(Cell::new(false)));
        let ran = has_run.clone();
        let overtake = move || {
            hide_locks(&path);
            ran.set(saves(&mut start(&path), "next"));
            HOOK.set(Some((0, Box::new(move || woke.set(save_in_format_5(&path, &mut old, b"woken"))))));
        };
        save_interrupted(start(folder.path()), nth, is_killed, overtake);
        has_run.get().then(|| assert_eq!((has_woken.get(), saved(folder.path())), (false, "next".into())))
    });
}

#[test]
fn of_two_starts_at_once_one_takes_the_store() {
    let folder = network();
    let mut old = hung(folder.path(), 0);
    let [mut first, mut second] = [(); 2].map(|()| start(folder.path()));
    assert!(saves(&mut second, "second") && !saves(&mut first, "first") && saves(&mut second, "later"));
    assert!(!saves(&mut old, "woken") && old.check_standing().is_err() && first.check_standing().is_err());
    drop(second);
    assert_eq!(saved(folder.path()), "later");
}

#[test]
fn a_successor_writes_nothing_if_the_writer_on_another_machine_has_saved_meanwhile() {
    let folder = network();
    let (mut old, mut new) = (hung(folder.path(), 0), start(folder.path()));
    assert!(saves(&mut old, "woken"));
    assert!(ask(&mut new, [Remove(id(1)), Save("new".into())]).is_empty());
    assert!(new.check_standing().unwrap_err().to_string().contains("still writes"));
    assert_eq!(ask(&mut old, [Save("later".into()), Load(id(1), 0)]), ["saved", "a"]);
}

#[test]
fn a_writer_that_wakes_in_the_midst_of_its_requests_erases_no_block_of_its_successors() {
    let folder = network();
    let (mut old, mut new) = (hung(folder.path(), 0), start(folder.path()));
    ask(&mut new, [vec![Save("new".into()), Remove(id(1))], block(2, &["b"])].concat());
    assert_eq!(ask(&mut old, [vec![Remove(id(1))], block(3, &["woken"])].concat()), ["error"]);
    assert_eq!(ask(&mut new, [Load(id(2), 0)]), ["b"]);
}

#[test]
fn a_first_start_that_wakes_on_another_machine_writes_nothing_over_the_second() {
    for folder in [tempdir().unwrap(), network()] {
        let mut first = start(folder.path());
        assert!(saves(&mut start(folder.path()), "second") && !saves(&mut first, "woken"));
        drop(first);
        assert_eq!(saved(folder.path()), "second");
    }
}

#[test]
fn a_writer_on_another_machine_is_fenced_though_its_successor_found_the_state_damaged() {
    let folder = network();
    let mut old = hung(folder.path(), 0);
    fs::write(folder.path().join(names::STATE), "damaged").unwrap();
    assert!(saves(&mut start(folder.path()), "new") && !saves(&mut old, "woken"));
    assert_eq!(saved(folder.path()), "new");
    assert!(has_file(folder.path(), "orphaned-state", b"damaged"));
}

#[test]
fn damage_to_the_newest_state_file_brings_back_no_older_state() {
    let folder = network();
    drop(hung(folder.path(), 2));
    fs::write(folder.path().join(StateName::Numbered(2).to_string()), "damaged").unwrap();
    let found = Store::open(Place::Given(folder.path().into()), "job").unwrap().1;
    assert!(found.saved.is_none() && found.has_damaged);
}

#[test]
fn a_deleted_state_file_is_written_again_unless_another_start_has_found_the_folder_without_it() {
    for is_followed in [false, true] {
        let folder = tempdir().unwrap();
        let mut old = hung(folder.path(), 2);
        fs::remove_file(folder.path().join(StateName::Numbered(2).to_string())).unwrap();
        assert!(!is_followed || saves(&mut start(folder.path()), "new"));
        assert_eq!(saves(&mut old, "again"), !is_followed);
        drop(old);
        assert_eq!(saved(folder.path()), if is_followed { "new" } else { "again" });
    }
}

#[test]
fn a_writer_saves_nothing_though_its_successor_on_a_full_local_disk_could_make_no_new_file() {
    let folder = tempdir().unwrap();
    let (mut old, mut new) = (hung(folder.path(), 0), start(folder.path()));
    fs::write(folder.path().join(FULL), "").unwrap();
    assert!(saves(&mut new, "new"));
    assert!(ask(&mut old, [Save("woken".into())]).is_empty() && old.check_standing().is_err());
    assert_eq!(saved(folder.path()), "new");
}

#[test]
fn a_job_resumes_on_a_full_local_disk_at_whichever_step_its_last_takeover_was_killed() {
    at_each_step(|nth, _| {
        let folder = tempdir().unwrap();
        drop(hung(folder.path(), 0));
        save_interrupted(start(folder.path()), nth, true, || {})?;
        fs::write(folder.path().join(FULL), "").unwrap();
        let mut next = start(folder.path());
        assert!(!next.state.is_new() && saves(&mut next, "next") && saves(&mut next, "later"));
        drop(next);
        assert_eq!(saved(folder.path()), "later");
        Some(())
    });
}

#[test]
fn with_no_lock_and_no_room_a_successor_saves_nothing_that_a_writer_which_hangs_can_overwrite() {
    for wakes_first in [false, true] {
        let folder = network();
        let (mut old, mut new) = (hung(folder.path(), 0), start(folder.path()));
        fs::write(folder.path().join(FULL), "").unwrap();
        assert_eq!(ask(&mut new, [Save("new".into()), Save("new".into())]), ["error"; 2]);
        fs::remove_file(folder.path().join(FULL)).unwrap();
        assert!(wakes_first || saves(&mut new, "new"));
        assert_eq!(saves(&mut old, "woken"), wakes_first);
        assert!(!wakes_first || ask(&mut new, [Save("new".into())]).is_empty());
        drop(new);
        assert_eq!(saved(folder.path()), if wakes_first { "woken" } else { "new" });
    }
}

#[test]
fn a_store_without_a_history_also_waits_for_room_to_fence() {
    let folder = network();
    let mut first = start(folder.path());
    fs::write(folder.path().join(FULL), "").unwrap();
    let mut second = start(folder.path());
    assert_eq!(ask(&mut second, [Save("second".into())]), ["error"]);
    fs::remove_file(folder.path().join(FULL)).unwrap();
    assert!(saves(&mut second, "second") && !saves(&mut first, "woken"));
    drop(second);
    assert_eq!(saved(folder.path()), "second");
}

#[test]
fn a_successor_on_the_last_writers_machine_needs_no_room_unless_another_start_has_yet_to_save() {
    for (earlier, has_saved) in [(0, true), (0, false), (1, true), (1, false)] {
        let folder = network();
        drop(hung(folder.path(), earlier));
        let mut between = start(folder.path());
        between.prepare().unwrap();
        assert!(!has_saved || saves(&mut between, "between"));
        between.folder.lock.release();
        let mut new = start(folder.path());
        // As when the state's writer is seen to be gone.
        new.state.is_uncontended = !new.state.is_newly_taken;
        fs::write(folder.path().join(FULL), "").unwrap();
        assert_eq!(ask(&mut new, [Save("new".into())]), [if has_saved { "saved" } else { "error" }]);
    }
}

#[test]
fn a_successor_on_the_file_server_waits_for_room_if_others_take_that_of_the_reserve() {
    let folder = network();
    let mut old = hung(folder.path(), 0);
    fs::rename(folder.path().join(ON_NETWORK), folder.path().join(FULL)).unwrap();
    assert!(!saves(&mut start(folder.path()), "new") && saves(&mut old, "woken"));
}

#[test]
fn a_start_on_a_full_file_server_never_goes_on_in_the_file_of_an_earlier_release() {
    for format in [2, 4, 5, 6] {
        let folder = tempdir().unwrap();
        drop(hung(folder.path(), 0));
        fs::write(folder.path().join(names::STATE), state_of_format(format)).unwrap();
        fs::write(folder.path().join(FULL), "").unwrap();
        let mut new = Store::open(Place::Given(folder.path().into()), "job").unwrap().0;
        assert!(!saves(&mut new, "new"), "both write to one file of format {format}");
        fs::remove_file(folder.path().join(FULL)).unwrap();
        assert!(saves(&mut new, "new") && new.folder.lock.name > StateName::First);
    }
}

/// Its saves need a file that the hung process cannot overwrite.
#[test]
#[should_panic(expected = "it waits for room")]
fn known_issue_a_start_on_a_network_waits_while_others_take_all_the_room_that_it_frees() {
    let folder = network();
    let _old = hung(folder.path(), 0);
    fs::write(folder.path().join(FULL), "").unwrap();
    assert!(saves(&mut start(folder.path()), "new"), "it waits for room");
}

/// Only a save names its writer, so nothing shows that the first start has ended.
#[test]
#[should_panic(expected = "it waits for room")]
fn known_issue_a_second_start_on_a_new_store_on_a_network_needs_room_for_a_second_state_file() {
    let folder = network();
    let open = || Store::open(Place::Given(folder.path().into()), "job").unwrap().0;
    open().prepare().unwrap();
    fs::write(folder.path().join(FULL), "").unwrap();
    assert!(saves(&mut open(), "second"), "it waits for room");
}

#[test]
fn a_successor_stops_if_the_writer_on_another_machine_has_sealed_a_block_meanwhile_even_in_a_known_file() {
    for first in [vec![], vec![Remove(id(1))]] {
        let folder = network();
        let (mut old, mut new) = (hung(folder.path(), 0), start(folder.path()));
        assert_eq!(ask(&mut old, [first, block(2, &["b"])].concat()), ["sealed 2"]);
        assert!(!saves(&mut new, "new") && new.check_standing().is_err());
        drop(new);
        assert_eq!(ask(&mut start(folder.path()), [Save("next".into()), Load(id(2), 0)]), ["saved", "b"]);
    }
}

#[test]
fn a_start_with_a_lease_fences_a_live_holder_whose_lock_does_not_show() {
    let folder = network();
    let mut old = hung(folder.path(), 0);
    let applicant = Applicant { has_lease: true, .."job".into() };
    let mut new = Store::open(Place::Given(folder.path().into()), applicant).unwrap().0;
    assert!(!saves(&mut old, "busy") && saves(&mut new, "new"));
}

#[test]
fn a_store_that_is_fenced_in_mid_round_reports_no_failure_of_its_disk() {
    for requests in [block(7, &["late"]), vec![DiskRequest::Save("late".into())]] {
        let folder = tempfile::tempdir().unwrap();
        let mut old = open(folder.path()).0;
        assert!(saves(&mut old, "old"));
        let applicant = Applicant { has_lease: true, .."job".into() };
        let _new = Store::open(Place::Given(folder.path().into()), applicant).unwrap();
        assert!(old.answer(requests, &mut |_| panic!("it has answered")).is_err());
    }
}
