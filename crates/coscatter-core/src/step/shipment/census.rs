//! Tells each rank how many records each other has for it: Bruck's all-to-all, in two hops with a radix of √ranks.
//!
//! The distance round the ring of ranks is written in two signed digits, so the peers of both hops are mutual.
//! Only counts above zero travel, and no rank handles more of them than there are ranks.

use super::notes::{MISFIT, Notes};
use crate::step::room::{blank, reserve};
use coscatter_base::Rank;
use coscatter_data::ExchangeError;
use coscatter_data::combine::NoMemory;

/// The sender, the receiver and the count, as they travel.
pub(super) type Entry = [u8; ENTRY_BYTES];
pub(super) const ENTRY_BYTES: usize = 16;

fn entry(from: Rank, to: Rank, count: u64) -> Entry {
    (u128::from(count) << 64 | u128::from(to.0) << 32 | u128::from(from.0)).to_le_bytes()
}

fn parts(entry: &Entry) -> (Rank, Rank, u64) {
    let all = u128::from_le_bytes(*entry);
    (Rank(all as u32), Rank((all >> 32) as u32), (all >> 64) as u64)
}

pub(super) struct Census {
    me: Rank,
    size: i64,
    /// The low digit goes from minus this to this.
    reach: i64,
}

impl Census {
    pub fn new(me: Rank, size: usize) -> Census {
        Census { me, size: size as i64, reach: (size.isqrt() / 2) as i64 }
    }

    fn at(&self, distance: i64) -> Rank {
        Rank((i64::from(self.me.0) + distance).rem_euclid(self.size) as u32)
    }

    fn peers(&self, hop: usize) -> Vec<Rank> {
        let radix = 2 * self.reach + 1;
        let (most, stride) =
            if hop == 0 { (self.reach, 1) } else { ((self.size / 2 + self.reach) / radix, radix) };
        let mut peers = Vec::from_iter((-most..=most).map(|digit| self.at(digit * stride)));
        peers.retain(|&rank| rank != self.me);
        peers.sort_unstable();
        peers.dedup();
        peers
    }

    /// Where an entry for `to` goes from here.
    fn next(&self, hop: usize, to: Rank) -> Rank {
        let half = self.size / 2;
        let distance = (i64::from(to.0) - i64::from(self.me.0) + half).rem_euclid(self.size) - half;
        if hop == 0 {
            self.at((distance + self.reach).rem_euclid(2 * self.reach + 1) - self.reach)
        } else {
            to
        }
    }

    /// The peers of a hop, and their notes of this rank's `own` counts and the `entries` that it passes on.
    pub fn write(
        &self,
        hop: usize,
        own: impl Iterator<Item = (Rank, u64)>,
        entries: Vec<Entry>,
    ) -> Result<(Vec<Rank>, Notes), ExchangeError> {
        let peers = self.peers(hop);
        let mut notes = Notes::new(blank(peers.len())?)?;
        for entry in own.map(|(to, count)| entry(self.me, to, count)).chain(entries) {
            let note = match self.next(hop, parts(&entry).1) {
                next if next == self.me => &mut notes.kept,
                next => &mut notes.sent[peers.binary_search(&next).map_err(|_| MISFIT)?],
            };
            reserve(note, ENTRY_BYTES)?;
            note.extend_from_slice(&entry);
        }
        Ok((peers, notes))
    }

    /// The entries that a hop has brought here, or has left here.
    pub fn read(&self, notes: &mut Notes) -> Result<Vec<Entry>, NoMemory> {
        let (Notes { received, kept, .. }, mut entries) = (std::mem::take(notes), Vec::new());
        for note in received.iter().chain([&kept]) {
            reserve(&mut entries, note.len() / ENTRY_BYTES)?;
            entries.extend_from_slice(note.as_chunks().0);
        }
        Ok(entries)
    }

    /// By rank, from the entries of the last hop.
    pub fn counts(&self, entries: &[Entry]) -> Result<Vec<u64>, ExchangeError> {
        let mut counts = blank(self.size as usize)?;
        for (from, to, count) in entries.iter().map(parts) {
            *counts.get_mut(from.index()).filter(|_| to == self.me).ok_or(MISFIT)? = count;
        }
        Ok(counts)
    }
}

#[test]
fn any_rank_reaches_any_other_by_two_hops_among_few_and_mutual_peers() {
    for size in (1..200).chain([2048]) {
        let all = Vec::from_iter((0..size as u32).map(|me| Census::new(Rank(me), size)));
        let peers = Vec::from_iter(all.iter().map(|it| [it.peers(0), it.peers(1)]));
        let trades = |hop: usize, a: Rank, b: Rank| a == b || peers[a.index()][hop].binary_search(&b).is_ok();
        for (census, own) in all.iter().zip(&peers) {
            assert!(own.iter().all(|it| it.len() <= size.isqrt() + 3), "{size}");
            assert!((0..2).all(|hop| own[hop].iter().all(|&peer| trades(hop, peer, census.me))));
            for to in (0..size as u32).map(Rank) {
                let between = census.next(0, to);
                assert!(
                    trades(0, census.me, between) && trades(1, between, to),
                    "{size}: {} to {to}",
                    census.me
                );
            }
        }
    }
}
