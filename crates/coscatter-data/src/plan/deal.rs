//! Turns what a draft sheds into ranges of cells, and deals those to the takers.
//!
//! Invariant: no rank is given more than one largest block's worth of others' cells.

use super::stretch::{Sliver, Stretches};
use coscatter_base::{HotRange, Layout, Rank};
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
    sweeps: Sweeps<'a>,
    /// The fewest entries that a taker is given at once.
    smallest: f64,
    /// By rank: how many more cells it may be given.
    cell_room: Vec<u64>,
}

impl<'a> Dealer<'a> {
    pub fn new(layout: &'a Layout, sweep_cells: u64, smallest: f64) -> Dealer<'a> {
        let cell_room = vec![layout.largest_block(); layout.ranks()];
        Dealer { sweeps: Sweeps(layout, sweep_cells), smallest, cell_room }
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

    /// Gives the owners of hot stretches the entries that they want of the `donors`, in those stretches' own sweeps.
    /// A piece has at most `most` entries. A donor gives only one, and an owner gets only one for a sweep.
    pub fn trade(
        &mut self,
        cut: &Stretches,
        wants: impl Iterator<Item = (usize, f64)>,
        donors: Vec<usize>,
        most: f64,
    ) -> Vec<Piece> {
        let sweeps = self.sweeps;
        let by_sweep =
            |at: usize, entries| sweeps.cut(cut.evenly(&cut.stretches[at], entries), cut.stretches[at].owner);
        let (mut pieces, mut donors, mut owed) = (Vec::new(), donors.into_iter(), 0.0);
        for (hot, entries) in wants {
            let merger = cut.stretches[hot].owner;
            let cell_room = &mut self.cell_room[merger.index()];
            for (sweep, wanted) in by_sweep(hot, entries) {
                owed += wanted.entries;
                let offer =
                    |at| Some((at, by_sweep(at, cut.stretches[at].entries).find(|it| it.0 == sweep)?.1));
                if owed > 0.0
                    && *cell_room > 0
                    && let Some((stretch, mut cold)) = donors.find_map(offer)
                {
                    let cells = split_off(&mut cold, most, (wanted.end - wanted.start).min(*cell_room));
                    (owed, *cell_room) = (owed - cells.entries, *cell_room - (cells.end - cells.start));
                    pieces.push(Piece { stretch, cells, merger });
                }
                owed = owed.min(0.0);
            }
        }
        pieces
    }

    /// The cells of `portions`, by sweep and in order, with their stretches. A portion is the same part of each sweep of its
    /// stretch, so what the owner keeps is spread over the round as well.
    fn slivers(&self, cut: &Stretches, portions: &[Portion]) -> Queue {
        let mut sweeps = BTreeMap::<u64, Queue>::new();
        for &Portion { stretch: at, from, to } in portions {
            let stretch = &cut.stretches[at];
            let slivers: Vec<_> =
                cut.slivers(stretch).flat_map(|it| self.sweeps.cut(it, stretch.owner)).collect();
            for slivers in slivers.chunk_by(|a, b| a.0 == b.0) {
                let share = slivers.iter().map(|it| it.1.entries).sum::<f64>() / stretch.entries;
                let mut before = 0.0;
                for (sweep, sliver) in slivers {
                    // Two portions that meet get the same cell from this, so they can't overlap.
                    let cell_at = |entries: f64| sliver.start + cells_for(sliver, entries * share - before);
                    let (start, end) = (cell_at(from), cell_at(to));
                    if start < end {
                        sweeps.entry(*sweep).or_default().push_back((at, sliver.part(start..end)));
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

/// The blocks, and how many cells of each a sweep has.
#[derive(Clone, Copy)]
struct Sweeps<'a>(&'a Layout, u64);

impl Sweeps<'_> {
    /// Cuts a sliver of `owner`'s wherever a sweep ends. Gives each part with its sweep.
    fn cut(self, sliver: Sliver, owner: Rank) -> impl Iterator<Item = (u64, Sliver)> {
        let (first, cells) = (self.0.block(owner.index()).start, self.1);
        let edge = move |sweep: u64| {
            first.saturating_add(sweep.saturating_mul(cells)).clamp(sliver.start, sliver.end)
        };
        let sweeps = (sliver.start - first) / cells..(sliver.end - first).div_ceil(cells);
        sweeps.map(move |sweep| (sweep, sliver.part(edge(sweep)..edge(sweep + 1))))
    }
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
