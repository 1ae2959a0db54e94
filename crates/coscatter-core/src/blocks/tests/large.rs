//! A large block is loaded, served, received and dropped a quantum at a time.

use super::*;
use crate::blocks::assembly::QUANTUM_VALUES;
use coscatter_base::BATCH_BYTES;

const WIDTH: u64 = 1 << 14;
const PIECES: u64 = 96;
const IN_BATCH: usize = BATCH_BYTES / 8 / WIDTH as usize;

/// The records of a block of 12 MB in which value `n` has the bits `mix(n) >> 2`.
fn records(asker: &Asker) -> Vec<Bytes> {
    let label =
        Label { spec: asker.record.spec, values: WIDTH * PIECES, subarray: None, memory: Bytes::new() };
    let piece = |nth| {
        let (offset, mut run, mut bytes) = (nth * WIDTH, Run::default(), Vec::new());
        run.slots.extend(0..WIDTH as u32);
        run.words.extend((offset..offset + WIDTH).map(|at| coscatter_base::mix(at) >> 2));
        Piece { offset, width: WIDTH }.encode(Type::F64, &run, &mut bytes);
        bytes
    };
    [encode(&label)]
        .into_iter()
        .chain((0..PIECES).map(piece))
        .chain([encode(&1_u64)])
        .map(Bytes::from)
        .collect()
}

fn batch(all: &[Bytes], first: u64) -> Batch {
    Batch {
        records: all.iter().skip(first as usize).take(IN_BATCH).cloned().collect(),
        total: all.len() as u64,
        stamp: 0,
    }
}

fn assert_whole(asker: &Asker, id: BlockId) {
    let block = asker.results.block_store.block(id).unwrap();
    assert_eq!(block.first_index, Some(1));
    assert!((0..WIDTH * PIECES).step_by(999).all(|at| block.raw(at) == Some(coscatter_base::mix(at) >> 2)));
}

#[test]
fn a_fetched_block_is_stored_a_quantum_a_turn_and_never_over_two_batches_wait() {
    let mut asker = Asker::start(1, Durability::Stored);
    let all = records(&asker);
    for id in [Rank(0), Rank(1)].map(|owner| asker.record.block(owner)) {
        let (mut sent, mut stored) = (0, Vec::new());
        while stored.len() < all.len() {
            // The holder answers at once, and so is always ahead of the decoding.
            for (nonce, _) in asker.fetches() {
                let Batch { records, total, stamp } = batch(&all, sent as u64);
                sent += records.len();
                let records = records.into_iter().map(|record| Message::Record(nonce, record));
                for message in records.chain([Message::End(nonce, total, stamp)]) {
                    asker.results.handle(&mut asker.mail, Rank(1), &encode(&message)).unwrap();
                }
            }
            assert!(asker.results.block_store.disk.is_empty() && sent - stored.len() <= 2 * IN_BATCH);
            asker.results.work(&mut asker.mail, false);
            let requests = std::mem::take(&mut asker.results.block_store.disk);
            assert!((1..=3 + QUANTUM_VALUES / WIDTH).contains(&(requests.len() as u64)));
            for request in requests {
                match request {
                    DiskRequest::Append(its, record) if its == id => stored.push(record),
                    other => assert!(matches!(other, DiskRequest::Seal(its) if its == id && stored == all)),
                }
            }
        }
        asker.sync(id);
    }
    assert!(asker.results.has_caught_up() && asker.results.block_store.blocks.len() == 1);
    assert_whole(&asker, asker.record.block(Rank(0)));
}

#[test]
fn a_fetch_that_a_new_epoch_cuts_short_leaves_nothing_on_the_disk() {
    let mut asker = Asker::start(1, Durability::Stored);
    let (nonce, id) = asker.fetches()[0];
    asker.hear(Message::Record(nonce, records(&asker).remove(0)));
    asker.hear(Message::End(nonce, 9, 0));
    let (holders, commit_state) = (asker.results.holders.take().unwrap(), asker.results.commit_state.clone());
    asker.results.start(&mut asker.mail, holders, commit_state);
    let requests = asker.results.block_store.disk.make_contiguous();
    assert!(matches!(requests, [DiskRequest::Append(..), DiskRequest::Remove(its)] if *its == id));
}

#[test]
fn a_holder_loads_only_the_batch_that_is_asked_for() {
    let mut asker = Asker::start(1, Durability::Stored);
    let (all, first, copy) = (records(&asker), asker.fetches(), asker.record.block(Rank(1)));
    asker.serve_all(first);
    asker.hear(Message::Fetch(7, copy, 40));
    assert!(
        matches!(asker.results.block_store.disk.pop_front(), Some(DiskRequest::Load(id, 40)) if id == copy)
    );
    asker.results.loaded(&mut asker.mail, copy, Ok(batch(&all, 40)));
    assert!(
        matches!(asker.results.outbox.back(), Some((_, Message::End(7, total, _))) if *total == 2 + PIECES)
    );
    assert_eq!(asker.results.outbox.len(), IN_BATCH + 1);
    asker.results.work(&mut asker.mail, false);
    assert!(asker.results.block_store.disk.is_empty() && asker.results.block_store.cached.is_none());
}

#[test]
fn a_holder_without_address_space_reads_the_next_batch_as_soon_as_the_last_is_no_longer_under_way() {
    let mut holder = Asker::start(1, Durability::Stored);
    let id = holder.record.block(Rank(0));
    holder.results.block_store.sealed.insert(id);
    let loads = |holder: &mut Asker| {
        holder.results.work(&mut holder.mail, false);
        holder.results.block_store.disk.drain(..).filter(|it| matches!(it, DiskRequest::Load(..))).count()
    };
    let _none = coscatter_os::Allowance::of(0);
    (0..2).for_each(|nonce| holder.hear(Message::Fetch(nonce, id, 0)));
    assert_eq!(loads(&mut holder), 1);
    let records = vec![vec![0; 300 << 10].into()];
    holder.results.loaded(&mut holder.mail, id, Ok(Batch { records, total: 9, stamp: 0 }));
    holder.results.outbox.pop_back();
    assert_eq!([loads(&mut holder), holder.results.outbox.len()], [0, 0]);
    holder.mail.now += Duration::from_secs(1);
    assert_eq!(loads(&mut holder), 0);
    holder.mail.channels = Channels::new(&holder.settings, Incarnation(1));
    assert_eq!(loads(&mut holder), 1);
}

/// Answers a fetch with the first batch, and works until that has been decoded.
fn hear_first_batch(asker: &mut Asker, nonce: Nonce) {
    let Batch { records, total, stamp } = batch(&records(asker), 0);
    records.into_iter().for_each(|record| asker.hear(Message::Record(nonce, record)));
    asker.hear(Message::End(nonce, total, stamp));
    while asker.results.work(&mut asker.mail, false) {}
}

#[test]
fn a_rank_without_address_space_fetches_no_faster_than_its_disk_writes() {
    let mut asker = Asker::start(1, Durability::Stored);
    let (mut nonce, mut id) = asker.fetches()[0];
    if id.owner == Rank(0) {
        asker.receive((nonce, id), true);
        (nonce, id) = asker.fetches()[0];
    }
    let _none = coscatter_os::Allowance::of(0);
    hear_first_batch(&mut asker, nonce);
    assert!(asker.fetches().is_empty() && asker.results.wake_at().is_some());
    asker.results.block_store.disk.clear();
    asker.results.work(&mut asker.mail, false);
    assert_eq!(asker.fetches(), [(nonce, id)]);
}

#[test]
fn a_rank_gives_up_on_a_block_that_it_has_had_no_memory_for_in_a_whole_timeout() {
    let mut asker = Asker::start(1, Durability::Stored);
    let (all, own) = (records(&asker), asker.record.block(Rank(0)));
    let (holders, commit_state) = (asker.results.holders.take().unwrap(), asker.results.commit_state.clone());
    asker.results = Results::new(&asker.settings, BlockStore::new([own].into_iter()), Recycler::default());
    asker.results.start(&mut asker.mail, holders, commit_state);
    let (_none, timeout) = (coscatter_os::Allowance::of(0), asker.settings.timeout);
    while !asker.results.has_no_room_for_blocks() {
        assert!(asker.mail.now < 2 * timeout);
        asker.mail.now += Duration::from_millis(500);
        asker.results.work(&mut asker.mail, false);
        while let Some(DiskRequest::Load(id, first)) = asker.results.block_store.disk.pop_front() {
            asker.results.loaded(&mut asker.mail, id, Ok(batch(&all, first)));
        }
    }
    assert!(asker.mail.now >= timeout);
}

#[test]
fn a_copy_is_built_for_a_read_in_as_many_turns_as_it_has_quanta() {
    let mut asker = Asker::start(1, Durability::Stored);
    let (all, first, copy) = (records(&asker), asker.fetches(), asker.record.block(Rank(1)));
    asker.serve_all(first);
    asker.hear(Message::Read { nonce: 7, block: copy, components: 1, places: super::Words::new(&[5], 0) });
    let turn = |_: &u64| {
        while let Some(DiskRequest::Load(id, first)) = asker.results.block_store.disk.pop_front() {
            asker.results.loaded(&mut asker.mail, id, Ok(batch(&all, first)));
        }
        asker.results.work(&mut asker.mail, false);
        asker.results.block_store.cached.is_some()
    };
    assert!((1..100).find(turn).unwrap() >= WIDTH * PIECES / QUANTUM_VALUES);
    assert_whole(&asker, copy);
}

#[test]
fn a_dropped_array_that_is_of_no_more_use_is_unmapped_16_mib_a_turn() {
    let mut asker = Asker::start(1, Durability::Bare);
    let dense = || {
        let block = Block::new(Type::U64, 8 << 20, 1, &asker.results.recycler);
        block.values::<u64>().unwrap();
        block
    };
    drop([dense(), dense()]);
    let turns = |asker: &mut Asker| (1..100).find(|_| !asker.results.work(&mut asker.mail, false));
    // One is kept for the next block of its size, until a block of another size comes.
    assert_eq!(turns(&mut asker), Some(4));
    drop(Block::new(Type::U64, 1, 0, &asker.results.recycler));
    assert_eq!([turns(&mut asker), turns(&mut asker)], [Some(4), Some(1)]);
}

#[test]
fn a_rank_loads_its_own_blocks_while_it_waits_for_an_epoch_and_gives_none_up_meanwhile() {
    let mut asker = Asker::start(1, Durability::Stored);
    let (all, own) = (records(&asker), asker.record.block(Rank(0)));
    let (unreadable, copy) = (BlockId { round: Round(2), ..own }, asker.record.block(Rank(1)));
    let block_store = BlockStore::new([own, unreadable, copy].into_iter());
    asker.results = Results::new(&asker.settings, block_store, Recycler::default());
    for _ in 0..100 {
        asker.results.work(&mut asker.mail, false);
        while let Some(request) = asker.results.block_store.disk.pop_front() {
            let DiskRequest::Load(id, first) = request else { panic!("{request:?}") };
            assert_ne!(id, copy);
            let batch = if id == own { Ok(batch(&all, first)) } else { Err("damaged".to_owned()) };
            asker.results.loaded(&mut asker.mail, id, batch);
        }
    }
    assert_whole(&asker, own);
    assert_eq!(asker.results.block_store.stored().count(), 3);
}

#[test]
fn two_long_reads_of_blocks_on_the_disk_do_not_have_them_loaded_again_for_each_chunk() {
    const CHUNKS: u64 = 100;
    let mut holder = Asker::among(2, 2, 1, Durability::Stored);
    let (all, first) = (records(&holder), holder.fetches());
    holder.serve_all(first);
    let read = |holder: &mut Asker, nonce: u64| {
        let block = BlockId { round: Round(1 + nonce % 2), ..holder.record.block(Rank(1)) };
        let places = Words::new(&vec![5; holder.settings.job_config.read_values()], 0);
        let read = encode(&Message::Read { nonce, block, components: 1, places });
        holder.results.handle(&mut holder.mail, Rank(0), &read).unwrap();
    };
    (0..2).for_each(|nonce| read(&mut holder, nonce));
    let (mut answers, mut builds) = (0, 0);
    while answers < CHUNKS {
        holder.mail.now += Duration::from_millis(1);
        while let Some(DiskRequest::Load(id, first)) = holder.results.block_store.disk.pop_front() {
            builds += u64::from(first == 0);
            holder.results.loaded(&mut holder.mail, id, Ok(batch(&all, first)));
        }
        // A reader's next question comes a turn after its answer.
        let replies = std::mem::take(&mut holder.mail.own);
        holder.results.work(&mut holder.mail, false);
        for reply in replies {
            let Ok(Message::Values(nonce, _)) = decode(&Topic::read(&reply).unwrap().1) else {
                panic!("refused")
            };
            answers += 1;
            read(&mut holder, nonce + 2);
        }
    }
    assert!((2..CHUNKS / 4).contains(&builds), "{builds} builds");
}
