use super::Release;
use crate::store::format::SLOT_BYTES;
use crate::store::slot::Slot;
use crate::store::{Place, Store, block};
use coscatter_base::codec::{decode, decode_prefix, encode};
use coscatter_base::{Fault, Field, Op, Rank, Round, Type};
use coscatter_control::history::state::Memory;
use std::fs;
use std::io::Cursor;
use std::path::{Path, PathBuf};

fn store_of(release: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores/crashed").join(release).join("rank-0")
}

/// If this fails, put the new variant at the end. Or else freeze the type as it was, and add a step.
#[test]
fn the_variants_that_releases_have_stored_keep_their_bytes() {
    use coscatter_base::{BadInput::*, Fault::*};
    let (rank, text) = (Rank(1), || "a".to_owned());
    let mismatch = Mismatch { rank, field: Field::Tag, its: text(), other: Rank(2), others: String::new() };
    let faults: [(Fault, &[u8]); 10] = [
        (BadInput { rank, what: Changed }, &[0, 1, 6]),
        (mismatch, &[1, 1, 4, 1, 97, 2, 0]),
        (Unreachable { rank }, &[2, 1]),
        (Restarted { ranks: vec![rank] }, &[3, 1, 1]),
        (HistoryLost { ranks: vec![rank] }, &[4, 1, 1]),
        (GaveUp { rank }, &[5, 1]),
        (Disk { rank, error: text() }, &[6, 1, 1, 97]),
        (OutOfMemory { rank, bytes: 2 }, &[7, 1, 2]),
        (Inconsistent { rank, what: text() }, &[8, 1, 1, 97]),
        (Forgotten, &[9]),
    ];
    faults.into_iter().for_each(|(fault, bytes)| assert_eq!(decode(bytes), Ok(fault)));
    let inputs: [(_, &[u8]); 11] = [
        (IndexOutOfRange { position: 1, index: -2, cells: 4 }, &[0, 1, 3, 4]),
        (UnequalLengths { indices: 1, values: 2, components: 3 }, &[1, 1, 2, 3]),
        (BitwiseOnFloats, &[2]),
        (LayoutRanks { blocks: 1, ranks: 2 }, &[3, 1, 2]),
        (Components { components: 1 }, &[4, 1]),
        (Refused { why: text() }, &[5, 1, 97]),
        (OutsideGrid { position: 1, axis: 2, index: -2, first: 2, extent: 5 }, &[7, 1, 2, 3, 4, 5]),
        (PartOfACell { indices: 1, dimensions: 2 }, &[8, 1, 2]),
        (BlockLength { values: 1, expected: 2 }, &[9, 1, 2]),
        (OutputLength { indices: 1, values: 2, components: 3 }, &[10, 1, 2, 3]),
        (Unpaired { components: 1 }, &[11, 1]),
    ];
    inputs.into_iter().for_each(|(input, bytes)| assert_eq!(decode(bytes), Ok(input)));
    let ops = [Op::Sum, Op::Max, Op::Min, Op::Or, Op::And, Op::Xor, Op::MinLoc, Op::MaxLoc];
    let types = [Type::F32, Type::F64, Type::I32, Type::I64, Type::U32, Type::U64];
    let fields = [Field::Call, Field::Operation, Field::Type, Field::Layout, Field::Tag, Field::Fill];
    assert_eq!(encode(&(ops, types, fields)), Vec::from_iter((0..8).chain(0..6).chain(0..6)));
}

#[test]
fn the_last_vetoes_of_format_2_may_be_unsaved_and_no_other_outcome() {
    let (veto, other) = (|rank| Fault::GaveUp { rank: Rank(rank) }, || Fault::Unreachable { rank: Rank(0) });
    for (reasons, saved) in [
        (vec![(2_u64, 3_u64, other()), (4, 6, veto(0)), (7, 9, veto(1))], 3),
        (vec![(2, 6, veto(0)), (8, 9, veto(0))], 7),
        (vec![(2, 8, veto(0)), (9, 9, other())], 9),
    ] {
        let commit_state = ((9_u64, 0_u64, 0_u64), 0_u64, reasons, None::<u64>);
        let old = encode(&(1_u64, None::<u64>, (0_u64, 0_u64), &commit_state, &commit_state));
        let Memory { heard, tail, .. } = decode_prefix(&Release::Format2.state(&old).unwrap()).unwrap().0;
        assert_eq!((heard.saved(), tail.commit_state.saved()), (Round(saved), Round(9)));
    }
}

#[test]
fn an_epoch_of_format_4_descends_from_those_whose_commits_it_keeps() {
    let bytes = fs::read(store_of("state-4-block-4-job-1").join("state")).unwrap();
    let Memory { epoch, tail, .. } = decode_prefix(&Slot::decode(&bytes).unwrap().state).unwrap().0;
    let (first, ancestors) = (tail.commit_state.kept()[0], epoch.unwrap().ancestors);
    assert_eq!(
        Vec::from_iter(ancestors.iter().map(|it| (it.id, it.last_commit))),
        [(first.epoch, first.round)]
    );
    assert!(tail.commit_state.kept().iter().all(|record| record.ranks == 3));
}

#[test]
fn an_intact_state_that_cannot_be_upgraded_is_refused_and_not_taken_for_damaged() {
    let (root, old) =
        (tempfile::tempdir().unwrap(), fs::read(store_of("state-4-block-4-job-1").join("state")).unwrap());
    let mut slot = Slot { id: 1, saves: 1, state: b"\xff".into() }.encode();
    slot[..16].copy_from_slice(&old[..16]);
    slot.resize(SLOT_BYTES, 0);
    fs::write(root.path().join("state"), &slot).unwrap();
    let error = Store::open(Place::Given(root.path().into()), "job").err().unwrap().to_string();
    assert!(error.contains("another version of coscatter"), "{error}");
    assert!(fs::read(root.path().join("state")).unwrap() == slot);
}

#[test]
fn an_unversioned_block_gives_the_same_records_in_batches_of_any_size() {
    let paths = fs::read_dir(store_of("0.1.0")).unwrap().map(|entry| entry.unwrap().path());
    let bytes = fs::read(paths.min().unwrap()).unwrap();
    let mut whole = Vec::new();
    let (id, index) = block::decode(&bytes[..], |record| whole.push(record)).unwrap();
    assert!(block::peek(&bytes[..]) == Some(id) && block::peek(&bytes[1..]).is_none());
    for (first, batch_bytes) in (0..=whole.len()).flat_map(|first| [(first, 1), (first, usize::MAX)]) {
        let batch = block::decode_batch(Cursor::new(&bytes), id, &index, first as u64, batch_bytes).unwrap();
        assert_eq!((batch.total, batch.records.is_empty()), (whole.len() as u64, first == whole.len()));
        assert!(whole[first..].starts_with(&batch.records));
    }
}

#[test]
fn a_state_of_format_6_may_have_only_its_memory() {
    let memory = Memory { promised: 3, ..Memory::default() };
    assert_eq!(
        decode_prefix::<Memory>(&Release::Format6.state(&encode(&memory)).unwrap()).unwrap().0,
        memory
    );
}
