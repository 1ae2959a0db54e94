//! File systems that lack a call.

use super::*;

/// Runs `test` on a thread whose every `call` fails with `error`.
fn without<T: Send>(call: libc::c_long, error: i32, test: impl FnOnce() -> T + Send) -> T {
    let step = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let run = || {
        let mut steps = [
            step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
            step(libc::BPF_JMP | libc::BPF_JEQ, call as u32, 1),
            step(libc::BPF_RET, libc::SECCOMP_RET_ERRNO | error as u32, 0),
            step(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
        ];
        let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        rustix::thread::set_no_new_privs(true).unwrap();
        // SAFETY: the kernel copies the filter, which outlives the call.
        let set = unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &raw const filter) };
        assert_eq!(set, 0);
        test()
    };
    std::thread::scope(|scope| scope.spawn(run).join().unwrap())
}

fn start(folder: &Path) -> Result<Store> {
    Store::open(Place::Given(folder.into()), "job").map(|(store, _)| store)
}

#[test]
fn a_file_system_without_locks_is_refused_for_that_reason_and_left_as_it_was() {
    for (error, has_history) in [(libc::ENOSYS, false), (libc::ENOLCK, true), (libc::EOPNOTSUPP, false)] {
        let folder = tempdir().unwrap();
        if has_history {
            ask(&mut open(folder.path()).0, [Save("s".into())]);
        }
        let before = contents(folder.path());
        let refusal = without(libc::SYS_flock, error, || start(folder.path()).err().unwrap().to_string());
        assert!(refusal.contains("no locks") && refusal.contains("COSCATTER_STORE"), "{refusal}");
        assert!(contents(folder.path()) == before);
    }
}

/// Files are synced by `fdatasync`, so only folders meet these errors.
#[test]
fn a_folder_that_has_no_sync_is_used_and_one_whose_sync_fails_is_not() {
    let root = tempdir().unwrap();
    let folder = root.path().join("job/rank-0");
    let requests = [block(1, &["a"]), vec![Save("s".into())]].concat();
    let replies = without(libc::SYS_fsync, libc::EINVAL, || ask(&mut start(&folder).unwrap(), requests));
    assert_eq!(replies, ["sealed 1", "saved"]);
    assert!(without(libc::SYS_fsync, libc::EIO, || start(&folder).is_err()));
    assert_eq!(open(&folder).1.saved, Some("s".into()));
}

#[test]
fn a_save_in_a_local_folder_that_has_not_changed_lists_nothing() {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut store = open(folder.path()).0;
    std::thread::sleep(Duration::from_millis(100));
    assert_eq!(ask(&mut store, [Save("s".into())]), ["saved"]);
    assert_eq!(without(libc::SYS_getdents64, libc::EIO, || ask(&mut store, [Save("t".into())])), ["saved"]);
    fs::write(folder.path().join(names::StateName::Numbered(7).to_string()), "").unwrap();
    assert_eq!(ask(&mut store, [Save("u".into())]), ["error"]);
}

/// A write that a power loss tears must leave an intact slot.
#[test]
fn the_first_write_of_an_upgrade_in_place_spares_the_only_slot_of_the_release() {
    for only in [0, 1] {
        let (folder, mut before) = (tempdir().unwrap(), takeovers::state_of_format(6));
        ask(&mut open(folder.path()).0, [Save("old".into())]);
        before[(1 - only) * SLOT_BYTES..][..SLOT_BYTES].fill(0);
        fs::write(folder.path().join(names::STATE), &before).unwrap();
        fs::write(folder.path().join(FULL), "").unwrap();
        let mut store = start(folder.path()).unwrap();
        store.state.is_uncontended = true;
        store.state.take_over(&mut store.folder, &mut store.quarantine).unwrap();
        without(libc::SYS_fdatasync, libc::EIO, || store.state.mend(&mut store.folder)).unwrap_err();
        let after = fs::read(folder.path().join(names::STATE)).unwrap();
        let is_spared =
            |nth: usize| before[nth * SLOT_BYTES..].starts_with(&after[nth * SLOT_BYTES..][..SLOT_BYTES / 2]);
        assert!(is_spared(only) && !is_spared(1 - only));
    }
}
