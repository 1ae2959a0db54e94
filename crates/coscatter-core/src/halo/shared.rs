//! The halo of nodes that several ranks hold, found by a rendezvous: the rank that an id hashes to tells its holders of each other.
//!
//! Each holder then sends its copies to every other, so that one round gives all of them all terms.
//!
//! Invariant: two neighbours list the ids that they share in rising order, and so agree on the slot of each copy.

use super::Halo;
use super::fields::Shape;
use super::points::{Point, push, reserve};
use super::schedule::{Builder, Schedule};
use coscatter_base::{Order, mix};
use coscatter_data::combine::NoMemory;

/// By rank: the words for it, or from it.
pub type Lists = Vec<Vec<u64>>;

/// One rank's part in finding who shares what. Between two of its calls, the caller has all ranks exchange their [`Lists`].
pub struct Rendezvous {
    ranks: usize,
    /// Each node's id and place, in that order.
    nodes: Vec<[u64; 2]>,
    schedule: Option<Schedule>,
}

impl Rendezvous {
    /// For fewer than 2^32 `ids`. The lists have each distinct one, and how often this rank holds it.
    pub fn begin(
        ids: &mut dyn ExactSizeIterator<Item = u64>,
        ranks: usize,
    ) -> Result<(Rendezvous, Lists), NoMemory> {
        let (mut nodes, mut lists) = (Vec::new(), vec![Vec::new(); ranks]);
        u32::try_from(ids.len()).map_err(|_| NoMemory(usize::MAX))?;
        reserve(&mut nodes, ids.len())?;
        nodes.extend(ids.zip(0..).map(<[u64; 2]>::from));
        nodes.sort_unstable();
        for copies in nodes.chunk_by(|a, b| a[0] == b[0]) {
            let home = &mut lists[(mix(copies[0][0]) % ranks as u64) as usize];
            push(home, copies[0][0]).and(push(home, copies.len() as u64))?;
        }
        Ok((Rendezvous { ranks, nodes, schedule: None }, lists))
    }

    /// Whether both were begun with the same ids.
    pub fn has_ids_of(&self, other: &Rendezvous) -> bool {
        self.nodes == other.nodes
    }

    /// As the home of some ids, tells each holder of one about each other holder: the id, and that rank with its copies.
    pub fn introduce(&self, claims: Lists) -> Result<Lists, NoMemory> {
        let (mut holders, mut lists) = (Vec::new(), vec![Vec::new(); self.ranks]);
        for (rank, claims) in (0_u64..).zip(claims) {
            reserve(&mut holders, claims.len() / 2)?;
            holders.extend(claims.as_chunks().0.iter().map(|&[id, copies]| [id, rank << 32 | copies]));
        }
        holders.sort_unstable();
        for holders in holders.chunk_by(|a, b| a[0] == b[0]) {
            for told in holders {
                let list = &mut lists[(told[1] >> 32) as usize];
                reserve(list, 2 * holders.len())?;
                list.extend(holders.iter().filter(|&other| other != told).flatten());
            }
        }
        Ok(lists)
    }

    /// Gives the neighbours their slots. The lists tell each rank a digest of what this one shares.
    pub fn allot(&mut self, introductions: Lists) -> Result<Lists, NoMemory> {
        let mut shared = vec![Vec::new(); self.ranks];
        for &[id, holder] in introductions.iter().flat_map(|list| list.as_chunks().0) {
            push(&mut shared[(holder >> 32) as usize], [id, holder & u64::from(u32::MAX)])?;
        }
        drop(introductions);
        let point = |node: &[u64; 2]| Point { array: 0, at: [node[1] as u32, 0, 0] };
        let mut schedule = Builder::default();
        let (mut slots, mut digest) = (Vec::new(), 0);
        for (rank, mut ids) in shared.into_iter().enumerate() {
            let first_slot = slots.len();
            ids.sort_unstable();
            for [id, copies] in ids {
                with_id(&self.nodes, id)
                    .iter()
                    .try_for_each(|node| push(&mut schedule.sends, point(node)))?;
                (slots.len() as u64..)
                    .take(copies as usize)
                    .try_for_each(|slot| push(&mut slots, [id, slot]))?;
                digest = mix(digest ^ id).wrapping_add(copies);
            }
            if slots.len() > first_slot {
                schedule.close(rank, slots.len() - first_slot)?;
            }
            digest = mix(digest).wrapping_add(1);
        }
        slots.sort_unstable();
        // By the place of a node's first copy, so that the array is walked in order, whatever the ids.
        let (mut groups, mut rest) = (Vec::new(), &slots[..]);
        reserve(&mut groups, self.nodes.len())?;
        groups.resize(self.nodes.len(), None);
        let mut start = 0;
        for copies in self.nodes.chunk_by(|a, b| a[0] == b[0]) {
            let first_slot = u32::try_from(slots.len() - rest.len()).map_err(|_| NoMemory(usize::MAX))?;
            groups[copies[0][1] as usize] = Some([start, first_slot]);
            (start, rest) = (start + copies.len() as u32, &rest[leading(rest, copies[0][0]).len()..]);
        }
        for [start, first_slot] in groups.into_iter().flatten().map(|it| it.map(|it| it as usize)) {
            let id = self.nodes[start][0];
            let theirs = leading(&slots[first_slot..], id).iter().map(|slot| slot[1] as usize);
            schedule.receive(leading(&self.nodes[start..], id).iter().map(point), theirs)?;
        }
        self.schedule = Some(schedule.finish(true)?);
        Ok(vec![vec![digest]; self.ranks])
    }

    /// Its digest is of what all ranks share, so that no round mixes two halos whose slots mean different nodes.
    ///
    /// It takes the lists of all ranks in a row.
    pub fn finish(self, digests: impl Iterator<Item = u64>) -> Halo {
        let digest = digests.fold(0, |all, digest| mix(all ^ digest));
        let schedule = self.schedule.expect("the slots have been allotted");
        let shape = Shape { arrays: vec![(vec![self.nodes.len()], false)], order: Order::C, components: 1 };
        Halo::new(shape, digest, schedule, None)
    }
}

fn with_id(sorted: &[[u64; 2]], id: u64) -> &[[u64; 2]] {
    leading(&sorted[sorted.partition_point(|it| it[0] < id)..], id)
}

fn leading(all: &[[u64; 2]], id: u64) -> &[[u64; 2]] {
    &all[..all.iter().take_while(|it| it[0] == id).count()]
}
