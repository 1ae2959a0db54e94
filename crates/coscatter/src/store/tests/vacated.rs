//! Stores that a rank has annexed and let go.

use super::*;
use coscatter_base::DiskRequest::{Annex, DropAnnexed, ReleaseAnnexed, SaveAnnexed};

#[test]
fn the_blocks_of_an_annexed_store_stay_once_a_rank_has_had_it_as_its_own() {
    for has_had_a_rank in [false, true] {
        let root = tempdir().unwrap();
        let [own, other] = ["rank-0", "rank-1"].map(|name| root.path().join(name));
        ask(&mut open(&other).0, block(1, &["a"]).into_iter().chain([Save("first".into())]));
        let (mut store, annexed) = (open(&own).0, vec![(Rank(1), "annexed".into())]);
        ask(&mut store, [Annex(vec![Rank(1)]), SaveAnnexed(annexed), ReleaseAnnexed]);
        if has_had_a_rank {
            ask(&mut open(&other).0, [Save("joined".into())]);
        }
        ask(&mut store, [DropAnnexed(vec![id(1)])]);
        assert_eq!(open(&other).1.blocks.len(), usize::from(has_had_a_rank));
    }
}
