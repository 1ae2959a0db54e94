//! Fuzzes the pieces of hashed keys, whose values have places, with a block behind their decoder.

use crate::values::config;
use coscatter_base::Type;
use coscatter_data::combine::{Block, Piece, Recycler, Run};
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use proptest::sample::Index;

const VALUES: u64 = 1 << 60;

/// What a block holds once it has taken the piece in `bytes`, unless that is refused.
fn touched(bytes: &[u8]) -> Option<Vec<(u64, u64)>> {
    let (mut block, mut run) = (Block::new(Type::U64, VALUES, 0, &Recycler::default()), Run::default());
    let Piece { offset, width } = Piece::decode(Type::U64, bytes, &mut run).ok()?;
    block.insert(offset, width, &run).ok()?;
    Some(block.touched(0).inspect(|&(place, value)| assert_eq!(block.raw(place), Some(value))).collect())
}

proptest! {
    #![proptest_config(config(4000))]

    #[test]
    fn no_change_to_a_piece_with_places_causes_a_panic(
        places in btree_set((0..VALUES, 0..60u32).prop_map(|(place, shift)| place >> shift), 1..300),
        (at, cut, new) in (any::<Index>(), 0..3usize, vec(any::<u8>(), 0..3)),
    ) {
        let (places, mut bytes) = (Vec::from_iter(places), Vec::new());
        let run = Run { slots: (0..places.len() as u32).collect(), words: places.clone(), places, ..Run::default() };
        Piece { offset: 0, width: VALUES }.encode(Type::U64, &run, &mut bytes);
        prop_assert_eq!(touched(&bytes), Some(run.places.iter().map(|&place| (place, place)).collect()));
        let at = at.index(bytes.len());
        let found = touched(&[&bytes[..at], &new, &bytes[bytes.len().min(at + cut)..]].concat()).unwrap_or_default();
        prop_assert!(found.is_sorted_by(|a, b| a.0 < b.0) && found.iter().all(|&(place, _)| place < VALUES));
    }
}
