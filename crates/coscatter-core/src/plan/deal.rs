//! Turns what a draft sheds into ranges of cells, and deals those to the takers.
//!
//! Invariant: no rank is given more than one largest block's worth of others' cells.

use super::stretch::{Sliver, Stretches};
use crate::model::{HotRange, Layout, Rank};
use std::collections::{BTreeMap, VecDeque};

/// Stretches are of one kind if, for each entry that they load a link with, they load a merger alike
/// to within this factor.
const LIKE_KIND: f64 = 1.4;

/// Some of one stretch's entries: those from `from` to `to`, counted from its first cell.
#[derive(Clone, Copy, Debug)]
pub(super) struct Portion {
    pub stretch: usize,
    pub from: f64,
    pub to: f64,
}

impl Portion {
    pub fn entries(&self) -> f64 {
        self.to - self.from
    }
}

/// Portions that have left their owners, and the entries that some ranks have room for.
#[derive(Default)]
pub(super) struct Handover {
    pub portions: Vec<Portion>,
    pub takers: Vec<(Rank, f64)>,
}

impl Handover {
    pub fn shed(&self) -> f64 {
        self.portions.iter().map(Portion::entries).sum()
    }

    pub fn room(&self) -> f64 {
        self.takers.iter().map(|&(_, room)| room).sum()
    }
}

/// Cells of one owner, in one sweep, that another rank merges.
#[derive(Clone, Copy)]
pub(super) struct Piece {
    pub stretch: usize,
    pub cells: Sliver,
    pub merger: Rank,
}

/// Deals the handovers of all phases.
pub(super) struct Dealer<'a> {
    layout: &'a Layout,
    sweep_cells: u64,
    /// The fewest entries that a taker is given at once.
    smallest: f64,
    /// By rank: how many more cells it may be given.
    cell_room: Vec<u64>,
}

impl<'a> Dealer<'a> {
    pub fn new(layout: &'a Layout, sweep_cells: u64, smallest: f64) -> Dealer<'a> {
        Dealer { layout, sweep_cells, smallest, cell_room: vec![layout.largest_block(); layout.ranks()] }
    }

    /// Gives the portions to the takers in proportion to their room. Each gets the same mixture of kinds.
    pub fn deal(&mut self, cut: &Stretches, mut all: Handover, pieces: &mut Vec<Piece>) {
        let kind = |portion: &Portion| cut.stretches[portion.stretch].rate.log(LIKE_KIND) as u32;
        all.portions.sort_by_key(|portion| (kind(portion), portion.stretch));
        for portions in all.portions.chunk_by(|a, b| kind(a) == kind(b)) {
            let share = portions.iter().map(Portion::entries).sum::<f64>() / all.shed();
            let takers: Vec<_> = all.takers.iter().map(|&(rank, room)| (rank, room * share)).collect();
            self.deal_out(self.slivers(cut, portions), &takers, pieces);
        }
    }

    /// The cells of `portions`, by sweep and in order, with their stretches. A portion is the same part of each sweep of its
    /// stretch, so what the owner keeps is spread over the round as well.
    fn slivers(&self, cut: &Stretches, portions: &[Portion]) -> Queue {
        let Dealer { layout, sweep_cells, .. } = *self;
        let mut sweeps = BTreeMap::<u64, Queue>::new();
        for &Portion { stretch: at, from, to } in portions {
            let stretch = &cut.stretches[at];
            let first = layout.block(stretch.owner.index()).start;
            let sweep = |sliver: &Sliver| (sliver.start - first) / sweep_cells;
            let slivers: Vec<_> =
                cut.slivers(stretch).flat_map(|it| cut_at_sweeps(it, first, sweep_cells)).collect();
            for slivers in slivers.chunk_by(|a, b| sweep(a) == sweep(b)) {
                let share = slivers.iter().map(|sliver| sliver.entries).sum::<f64>() / stretch.entries;
                let mut before = 0.0;
                for sliver in slivers {
                    // Two portions that meet get the same cell from this, so they can't overlap.
                    let cell_at = |entries: f64| sliver.start + cells_for(sliver, entries * share - before);
                    let (start, end) = (cell_at(from), cell_at(to));
                    if start < end {
                        sweeps.entry(sweep(sliver)).or_default().push_back((at, sliver.part(start..end)));
                    }
                    before += sliver.entries;
                }
            }
        }
        sweeps.into_values().flatten().collect()
    }

    /// Gives each taker the next cells of the queue, in proportion to its room.
    fn deal_out(&mut self, mut queue: Queue, takers: &[(Rank, f64)], pieces: &mut Vec<Piece>) {
        let mut room: f64 = takers.iter().map(|&(_, room)| room).sum();
        let (mut shed, mut owed) = (queue.iter().map(|(_, sliver)| sliver.entries).sum::<f64>(), 0.0);
        for &(merger, its_room) in takers {
            // What one taker could not hold is shared among all the later ones, within their room.
            owed += its_room * ((shed - owed) / room).min(1.0);
            room -= its_room;
            if owed < self.smallest.min(shed) {
                continue;
            }
            let cell_room = &mut self.cell_room[merger.index()];
            while let Some((stretch, sliver)) = queue.front_mut().filter(|_| owed > 0.0 && *cell_room > 0) {
                let cells = split_off(sliver, owed, *cell_room);
                pieces.push(Piece { stretch: *stretch, cells, merger });
                *cell_room -= cells.end - cells.start;
                (owed, shed) = (owed - cells.entries, shed - cells.entries);
                if sliver.start == sliver.end {
                    queue.pop_front();
                }
            }
            owed = 0.0;
        }
    }
}

/// Slivers in the order of their sweeps, with their stretches.
type Queue = VecDeque<(usize, Sliver)>;

/// Cuts a sliver of the block that begins at `first` wherever a sweep ends.
fn cut_at_sweeps(sliver: Sliver, first: u64, sweep_cells: u64) -> impl Iterator<Item = Sliver> {
    let end =
        move |start: u64| sliver.end.min(start.saturating_add(sweep_cells - (start - first) % sweep_cells));
    std::iter::successors(Some(sliver.start), move |&start| Some(end(start)))
        .take_while(move |&start| start < sliver.end)
        .map(move |start| sliver.part(start..end(start)))
}

/// How many of the sliver's cells hold `entries`.
fn cells_for(sliver: &Sliver, entries: f64) -> u64 {
    let cells = sliver.end - sliver.start;
    ((entries / sliver.entries * cells as f64).round() as u64).min(cells)
}

/// Takes about `entries` from the front of a sliver: at least one cell, and at most `most_cells`.
fn split_off(sliver: &mut Sliver, entries: f64, most_cells: u64) -> Sliver {
    let cut = sliver.start + cells_for(sliver, entries).clamp(1, most_cells);
    let front = sliver.part(sliver.start..cut);
    *sliver = sliver.part(cut..sliver.end);
    front
}

/// Sorts the moves, joins those that continue each other, and drops any that came back to their owners.
pub(super) fn joined(mut moves: Vec<(Rank, HotRange)>) -> Vec<HotRange> {
    moves.retain(|(owner, range)| range.merger != *owner);
    moves.sort_by_key(|(_, range)| range.start);
    moves.dedup_by(|(owner, next), (kept_owner, kept)| {
        let continues = (*owner, next.merger, next.start) == (*kept_owner, kept.merger, kept.end);
        if continues {
            kept.end = next.end;
        }
        continues
    });
    moves.into_iter().map(|(_, range)| range).collect()
}
