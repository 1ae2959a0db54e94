//! Files that go bad while their store is open.

use super::*;
use coscatter_base::DiskRequest::{Discard, Reread};

/// Reads all that is due, and gives the replies.
fn reread(store: &mut Store) -> Vec<DiskReply> {
    let mut replies = Vec::new();
    store.reread(Duration::MAX, &mut |reply| replies.push(reply));
    replies
}

#[test]
fn a_file_that_is_damaged_in_place_is_found_when_the_core_asks_or_once_it_has_settled() {
    for is_asked in [true, false] {
        let folder = tempdir().unwrap();
        let (mut store, _) = open(folder.path());
        ask(&mut store, (0..9).map(|_| Append(id(1), vec![1; 100_000].into())).chain([Seal(id(1))]));
        // A change in the same tick of the kernel's clock would not show.
        std::thread::sleep(Duration::from_millis(50));
        flip(&names(folder.path())[0], 850_000);
        ask(&mut store, block(2, &["a"]));
        if is_asked {
            ask(&mut store, [Reread]);
            assert!(
                matches!(reread(&mut store)[..], [DiskReply::Gone(it, _), DiskReply::Reread] if it == id(1))
            );
        } else {
            std::thread::sleep(files::scrub::SETTLING);
            store.scrub(false, &mut |reply| panic!("{reply:?}"));
            assert!(matches!(reread(&mut store)[..], [DiskReply::Gone(it, _)] if it == id(1)));
        }
    }
}

#[test]
fn an_unreadable_file_outlasts_a_new_writing_that_is_discarded_and_is_reported_once_it_reads_again() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    ask(&mut store, block(1, &["a"]));
    let mend = fail_reads(&names(folder.path())[0]);
    ask(&mut store, [Reread, Append(id(1), "b".into()), Discard(id(1))]);
    assert!(matches!(reread(&mut store)[..], [DiskReply::Unreadable(..), .., DiskReply::Reread]));
    mend();
    while !store.files.can_reread() {
        std::thread::sleep(Duration::from_millis(50));
    }
    assert!(matches!(reread(&mut store)[..], [DiskReply::Readable(it)] if it == id(1)));
    assert_eq!((ask(&mut store, [Load(id(1), 0)]), files(folder.path())), (vec!["a".to_owned()], 2));
}

#[test]
fn a_block_that_a_successor_has_let_expire_is_not_reported_gone_to_the_process_that_wakes() {
    for request in [CheckBlocks, Load(id(1), 0)] {
        let folder = tempdir().unwrap();
        let (mut old, _) = open(folder.path());
        ask(&mut old, [block(1, &["a"]), vec![Save("old".into())]].concat());
        old.folder.lock.release();
        ask(&mut open(folder.path()).0, [Save("new".into()), Remove(id(1))]);
        assert!(ask(&mut old, [request]).iter().all(|reply| reply == "later"));
        assert!(old.check_standing().is_err());
    }
}
