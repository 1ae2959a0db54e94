//! Reads a caller's records by receiver, where they lie.
//!
//! Unless each receiver's lie together, they are read in *lots*: a counting sort of the places of the next so many.
//! A lot is sent whole before the next is sorted, so the memory does not grow with the input.

use super::records::Records;
use crate::refusal::Refusal;
use crate::step::room::{blank, reserve};
use coscatter_base::{BadInput, Cells, Rank};
use coscatter_data::ExchangeError;
use coscatter_data::combine::NoMemory;
use std::ops::Range;

/// The sort of a lot takes 8 bytes a record, and a lot of so many bytes has at most one record for each this many.
const LEAST_ITEM_BYTES: usize = 32;

/// The records for one rank.
#[derive(Clone, Default)]
struct Share {
    count: usize,
    /// They have gone with an offer.
    is_offered: bool,
    /// So many have been in this lot and those before, and the last `in_lot` of them begin at `start` in it.
    sorted: usize,
    in_lot: usize,
    start: usize,
    read_bytes: usize,
}

pub(super) struct Source {
    records: Box<dyn Records>,
    item_bytes: usize,
    /// By rank.
    shares: Vec<Share>,
    /// None if each rank's records lie together. The input is then one lot, and its own order.
    lot: Option<Lot>,
}

#[derive(Default)]
struct Lot {
    /// Its places in the input, and how many the next may have.
    places: Range<usize>,
    most: usize,
    /// The rank of each, and their places from the lot's first, by rank.
    ranks: Vec<u32>,
    order: Vec<u32>,
    unread_bytes: usize,
    /// The bytes of all later lots that are yet to be sent.
    later_bytes: usize,
}

/// Gives `visit` the place and the rank of some records. It stops at the place of the first rank that is not below `size`.
fn each_rank(
    ranks: Cells,
    places: Range<usize>,
    size: usize,
    visit: impl FnMut(usize, usize),
) -> Result<(), usize> {
    fn each<I: Copy + TryInto<usize>>(
        (ranks, places): (&[I], Range<usize>),
        size: usize,
        mut visit: impl FnMut(usize, usize),
    ) -> Result<(), usize> {
        for (place, &rank) in places.clone().zip(&ranks[places]) {
            visit(place, rank.try_into().ok().filter(|&rank| rank < size).ok_or(place)?);
        }
        Ok(())
    }
    match ranks {
        Cells::U32(ranks) => each((ranks, places), size, visit),
        Cells::U64(ranks) => each((ranks, places), size, visit),
        Cells::I32(ranks) => each((ranks, places), size, visit),
        Cells::I64(ranks) => each((ranks, places), size, visit),
    }
}

impl Source {
    /// Counts the records for each of `size` ranks.
    pub fn by_ranks(records: Box<dyn Records>, item_bytes: usize, size: usize) -> Result<Source, Refusal> {
        let (ranks, count, mut shares) =
            (records.ranks(), records.bytes().len() / item_bytes, blank::<Share>(size)?);
        if ranks.count() != count {
            return Err(format!("it gave {} ranks for {count} records", ranks.count()).into());
        }
        let (mut runs, mut last) = (0, usize::MAX);
        let counted = each_rank(ranks, 0..count, size, |_, rank| {
            runs += usize::from(std::mem::replace(&mut last, rank) != rank);
            shares[rank].count += 1;
        });
        let outside =
            |at| format!("record {at} (from 0) is for rank {}, but there are {size}", ranks.index(at));
        counted.map_err(outside)?;
        let is_grouped = runs == shares.iter().filter(|it| it.count > 0).count();
        let mut start = 0;
        while is_grouped && start < count {
            let share = usize::try_from(ranks.index(start)).ok().and_then(|rank| shares.get_mut(rank));
            let fits = |it: &&mut Share| it.sorted == 0 && (1..=count - start).contains(&it.count);
            let share = share.filter(fits).ok_or_else(|| BadInput::Changed.to_string())?;
            (share.start, share.sorted, share.in_lot) = (start, share.count, share.count);
            start += share.count;
        }
        Ok(Source { records, item_bytes, shares, lot: (!is_grouped).then(Lot::default) })
    }

    /// All are for one rank.
    pub fn all_for(
        to: Rank,
        records: Box<dyn Records>,
        item_bytes: usize,
        size: usize,
    ) -> Result<Source, NoMemory> {
        let (count, mut shares) = (records.bytes().len() / item_bytes, blank(size)?);
        shares[to.index()] = Share { count, sorted: count, in_lot: count, ..Share::default() };
        Ok(Source { records, item_bytes, shares, lot: None })
    }

    /// They are for no rank in particular.
    pub fn whole(records: Box<dyn Records>) -> Source {
        Source { records, item_bytes: 1, shares: Vec::new(), lot: None }
    }

    pub fn bytes(&self) -> &[u8] {
        self.records.bytes()
    }

    pub fn count(&self, rank: Rank) -> u64 {
        self.shares[rank.index()].count as u64
    }

    /// The ranks that get any, and how many.
    pub fn counts(&self) -> impl Iterator<Item = (Rank, u64)> {
        (0..)
            .map(Rank)
            .zip(&self.shares)
            .filter(|it| it.1.count > 0)
            .map(|(rank, it)| (rank, it.count as u64))
    }

    pub fn receivers(&self) -> impl Iterator<Item = Rank> {
        self.counts().map(|it| it.0)
    }

    /// A note for each of the `peers`: its count, and then its records if they have at most so many bytes.
    pub fn offers(&mut self, peers: &[Rank], most_bytes: usize) -> Result<Vec<Vec<u8>>, NoMemory> {
        let (mut notes, all, item_bytes) =
            (blank::<Vec<u8>>(peers.len())?, self.records.bytes(), self.item_bytes);
        let mut is_any_scattered = false;
        for (at, (note, rank)) in notes.iter_mut().zip(peers).enumerate() {
            let share = &mut self.shares[rank.index()];
            share.is_offered = share.count * item_bytes <= most_bytes;
            let bytes = if share.is_offered { share.count * item_bytes } else { 0 };
            reserve(note, size_of::<u64>() + bytes)?;
            note.extend((share.count as u64).to_le_bytes());
            if self.lot.is_none() {
                note.extend_from_slice(&all[share.start * item_bytes..][..bytes]);
            } else if bytes > 0 {
                (share.start, is_any_scattered) = (at, true);
            }
        }
        // A rank that has changed meanwhile leaves a note too short, which its reader refuses.
        let (shares, count) = (&self.shares, if is_any_scattered { all.len() / item_bytes } else { 0 });
        _ = each_rank(self.records.ranks(), 0..count, shares.len(), |place, rank| {
            if shares[rank].is_offered && shares[rank].count > 0 {
                notes[shares[rank].start].extend_from_slice(&all[place * item_bytes..][..item_bytes]);
            }
        });
        Ok(notes)
    }

    /// Says about how many bytes can be on their way at once.
    pub fn size_lots(&mut self, bytes: usize) {
        let unsent: usize = self.shares.iter().filter(|it| !it.is_offered).map(|it| it.count).sum();
        if let Some(lot) = &mut self.lot {
            // A little less than a part for each peer mostly takes one message.
            lot.most = (bytes / 8 * 7 / self.item_bytes.max(LEAST_ITEM_BYTES)).clamp(1, 1 << 17);
            lot.later_bytes = unsent * self.item_bytes;
        }
    }

    /// The end of what is left for a rank after the offers, from the first byte that is in no lot yet.
    pub fn extent(&self, rank: Rank) -> Range<usize> {
        let share = &self.shares[rank.index()];
        if share.is_offered { 0..0 } else { share.sorted * self.item_bytes..share.count * self.item_bytes }
    }

    /// How many bytes for a rank can be read now.
    pub fn unread(&self, rank: Rank) -> usize {
        self.extent(rank).start - self.shares[rank.index()].read_bytes
    }

    /// Gives `sink` the next so many of those.
    pub fn read(&mut self, rank: Rank, mut bytes: usize, mut sink: impl FnMut(&[u8])) {
        let (share, item_bytes, all) =
            (&mut self.shares[rank.index()], self.item_bytes, self.records.bytes());
        if bytes == 0 {
            return;
        }
        let first =
            (share.start + share.in_lot) * item_bytes - (share.sorted * item_bytes - share.read_bytes);
        share.read_bytes += bytes;
        let Some(lot) = &mut self.lot else { return sink(&all[first..][..bytes]) };
        lot.unread_bytes -= bytes;
        let (all, mut skipped) = (&all[lot.places.start * item_bytes..], first % item_bytes);
        for &place in &lot.order[first / item_bytes..] {
            let some = bytes.min(item_bytes - skipped);
            sink(&all[place as usize * item_bytes + skipped..][..some]);
            (bytes, skipped) = (bytes - some, 0);
            if bytes == 0 {
                break;
            }
        }
    }

    pub fn is_lot_due(&self) -> bool {
        self.lot.as_ref().is_some_and(|lot| lot.unread_bytes == 0 && lot.later_bytes > 0)
    }

    pub fn next_lot_if_due(&mut self) -> Result<(), ExchangeError> {
        let is_due = self.is_lot_due();
        let (Some(lot), shares) = (self.lot.as_mut().filter(|_| is_due), &mut self.shares) else {
            return Ok(());
        };
        let ranks = self.records.ranks();
        lot.places = lot.places.end..ranks.count().min(lot.places.end + lot.most);
        for list in [&mut lot.ranks, &mut lot.order] {
            let more = lot.places.len().saturating_sub(list.len());
            reserve(list, more).map(|()| list.resize(lot.places.len(), 0))?;
        }
        shares.iter_mut().for_each(|share| share.in_lot = 0);
        let counted = each_rank(ranks, lot.places.clone(), shares.len(), |place, rank| {
            lot.ranks[place - lot.places.start] = rank as u32;
            shares[rank].in_lot += 1;
        });
        let mut end = 0;
        for share in shares.iter_mut() {
            end += share.in_lot;
            (share.start, share.sorted) = (end, share.sorted + share.in_lot);
            lot.unread_bytes += if share.is_offered { 0 } else { share.in_lot * self.item_bytes };
        }
        if counted.is_err() || lot.places.is_empty() || shares.iter().any(|it| it.sorted > it.count) {
            return Err(BadInput::Changed.into());
        }
        lot.later_bytes -= lot.unread_bytes;
        for (place, &rank) in lot.ranks.iter().enumerate().rev() {
            shares[rank as usize].start -= 1;
            lot.order[shares[rank as usize].start] = place as u32;
        }
        Ok(())
    }
}
