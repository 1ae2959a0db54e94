//! Blocks of many batches, and who writes them.

use super::*;
use coscatter_base::{BATCH_BYTES, Batch};
use std::sync::mpsc::channel;

const RECORD_BYTES: usize = 55_001;

fn records(round: u64, count: u64) -> Vec<Bytes> {
    (0..count).map(|number| vec![(round + number) as u8; RECORD_BYTES].into()).collect()
}

fn appends(round: u64, count: u64) -> impl Iterator<Item = DiskRequest> {
    records(round, count).into_iter().map(move |record| Append(id(round), record))
}

fn write(store: &mut Store, round: u64, count: u64) {
    assert_eq!(ask(store, appends(round, count).chain([Seal(id(round))])), [format!("sealed {round}")]);
}

fn load(store: &Store, round: u64, first: u64) -> io::Result<Batch> {
    store.files.load(&store.folder, id(round), first, store.files.batch_bytes)
}

fn load_all(store: &Store, round: u64) -> Vec<Bytes> {
    let mut all = Vec::new();
    loop {
        let Batch { records, total, .. } = load(store, round, all.len() as u64).unwrap();
        assert!((1..BATCH_BYTES / RECORD_BYTES + 2).contains(&records.len()));
        all.extend(records);
        if all.len() as u64 == total {
            return all;
        }
    }
}

fn block_bytes(folder: &Path) -> Vec<usize> {
    let all = names(folder);
    let mut bytes =
        Vec::from_iter(all[..all.len() - 1].iter().map(|it| it.metadata().unwrap().len() as usize));
    bytes.sort_unstable();
    bytes
}

#[test]
fn a_block_is_loaded_in_batches_from_any_record_also_after_a_restart() {
    let (folder, all) = (tempdir().unwrap(), records(1, 100));
    let (mut store, _) = open(folder.path());
    write(&mut store, 1, 100);
    assert!(load_all(&store, 1) == all);
    drop(store);
    let (store, _) = open(folder.path());
    assert!(load_all(&store, 1) == all);
    for first in [1, 38, 39, 40, 99, 100, u64::MAX] {
        assert!(load(&store, 1, first).unwrap().records.first() == all.get(first as usize));
    }
    flip(&names(folder.path())[0], 90 * RECORD_BYTES);
    assert!(load(&store, 1, 0).is_ok() && is_beyond_repair(&load(&store, 1, 80).unwrap_err()));
}

#[test]
fn a_short_batch_ends_with_the_record_that_fills_it_wherever_it_begins() {
    let (folder, all) = (tempdir().unwrap(), records(1, 100));
    let (mut store, _) = open(folder.path());
    write(&mut store, 1, 100);
    store.files.batch_bytes = coscatter_base::SHORT_BATCH_BYTES;
    for first in 0..100 {
        assert!(load(&store, 1, first as u64).unwrap().records == all[first..(first + 3).min(100)]);
    }
}

#[test]
fn the_file_of_an_expired_block_is_used_again_and_cut_if_much_too_long() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    write(&mut store, 1, 20);
    write(&mut store, 2, 20);
    let (before, length) = (names(folder.path()), block_bytes(folder.path())[0]);
    for (round, count) in [(3, 19), (4, 1)] {
        ask(&mut store, [Remove(id(round - 2))]);
        write(&mut store, round, count);
        assert_eq!(names(folder.path()), before);
    }
    assert!(
        matches!(block_bytes(folder.path())[..], [cut, whole] if cut < 2 * RECORD_BYTES && whole == length)
    );
    drop(store);
    let (store, found) = open(folder.path());
    assert!(
        !found.has_damaged && load_all(&store, 3) == records(3, 19) && load_all(&store, 4) == records(4, 1)
    );
}

#[test]
fn the_room_of_a_failed_round_comes_back_at_once() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    write(&mut store, 1, 20);
    write(&mut store, 2, 20);
    ask(&mut store, [Remove(id(2))]);
    assert_eq!(block_bytes(folder.path()).len(), 1);
}

#[test]
fn records_wake_the_thread_only_when_there_are_enough_and_anything_else_does_at_once() {
    let backlog = backlog::Backlog::default();
    let wakes =
        appends(1, 100).filter(|record| backlog.add(vec![record.clone()]) && !backlog.take().is_empty());
    assert_eq!(wakes.count(), 10);
    assert!(backlog.add(vec![Seal(id(1))]) && !backlog.add(vec![Save("s".into())]));
}

#[test]
fn a_store_in_memory_answers_small_requests_on_the_asking_thread_and_all_in_order() {
    let (folder, (replies, heard)) = (tempfile::tempdir_in("/dev/shm").unwrap(), channel());
    let report = move |reply: Result<_>| replies.send((reply.unwrap(), std::thread::current().id())).unwrap();
    let serving = open(folder.path()).0.serve(report).unwrap();
    for (round, count) in [(1, 1), (2, 20), (3, 1)] {
        serving.request(appends(round, count).chain([Seal(id(round))]).collect());
    }
    for round in 1..=3 {
        let (reply, thread) = heard.recv().unwrap();
        assert!(matches!(reply, DiskReply::Sealed(its, Ok(())) if its == id(round)));
        assert_eq!(thread == std::thread::current().id(), round == 1);
    }
}

#[test]
fn very_many_records_wait_in_order_and_in_no_large_allocation() {
    let (backlog, record) = (backlog::Backlog::default(), |nth: u32| Bytes::from(nth.to_le_bytes().to_vec()));
    (0..50_000).for_each(|nth| _ = backlog.add(vec![Append(id(1), record(nth))]));
    let lists = backlog.take();
    assert!(lists.iter().all(|list| list.capacity() * size_of::<DiskRequest>() <= 128 << 10));
    let records =
        lists.into_iter().flatten().map(|it| if let Append(_, bytes) = it { bytes } else { panic!() });
    assert!(records.eq((0..50_000).map(record)));
}
