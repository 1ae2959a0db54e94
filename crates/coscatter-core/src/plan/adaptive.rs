//! The adaptive policy: overloaded owners shed their densest stretches to ranks that have room.
//!
//! Moving adds traffic, since merged values must be forwarded, so the even load is not known beforehand.
//! We look for the lowest *level*, a multiple of the fair share, at which what is shed fits the room left.
//!
//! Entries travel a sweep at a time, so a link that is even only over the whole round is flooded in one sweep and idle in
//! another. An owner therefore sheds the same part of each sweep, and takers are dealt ranges in several *laps* over the sweeps.

use super::loads::{Load, Loads};
use super::stretch::{Sliver, Stretches};
use super::summary::Summary;
use super::weights::Weights;
use crate::model::{Durability, HotRange, Layout, Rank, Topology};
use std::collections::{BTreeMap, VecDeque};

/// Density is judged over at least this part of a fair share.
const SHORTEST_STRETCH: f64 = 0.25;
/// Takers may be this much further above their share than links. Links are slower, and better estimated.
const RANK_SLACK: f64 = 0.04;
/// A heavy rank aims this far below the level. What it keeps is what looked least dense, so it errs one way.
const OWNER_DEVIATIONS: f64 = 2.0;
/// A range with fewer entries is not worth its place in everyone's routes.
const SMALLEST_PIECE: f64 = 64.0;
/// Nor is one with less than this part of a fair share.
const SMALLEST_PIECE_OF_SHARE: f64 = 0.02;
/// Stretches are of one kind if, for each entry that they load a link with, they load a merger alike
/// to within this factor.
const LIKE_KIND: f64 = 1.4;
/// If everything moved and nothing merged, the traffic would only double.
const HIGHEST_LEVEL: f64 = 3.0;
const BISECTIONS: usize = 10;
/// A taker is dealt a range in each lap, and every rank must hold them all.
const MOST_LAPS: usize = 8;
/// A taker's load is split into laps only into parts of at least so many of the smallest pieces.
const LAP_PIECES: f64 = 2.0;

/// The ranges to move, in order.
pub(super) fn moves(
    (summary, weights): (&Summary, &Weights),
    (layout, sweep_cells): (&Layout, u64),
    topology: &Topology,
    durability: Durability,
) -> Vec<HotRange> {
    let Some(mut loads) = Loads::if_uneven(summary, weights, layout, topology) else { return Vec::new() };
    if topology.hosts() > 1 {
        loads.add_summaries(summary, topology);
        loads.add_result_frames(topology, durability, smallest_piece(&loads));
        if durability == Durability::Stored {
            loads.add_copies(layout, topology);
        }
    }
    let planner = Planner::new(loads, summary, layout);
    let (mut low, mut high) = (1.0, HIGHEST_LEVEL);
    for _ in 0..BISECTIONS {
        let level = f64::midpoint(low, high);
        if planner.draft(level).fits() { high = level } else { low = level }
    }
    let mut draft = planner.draft(high);
    // A host's takers are dealt cells far apart. Those of a thin stretch would all have much to forward.
    draft.across_hosts.takers.sort_by_key(|&(rank, _)| topology.seat(rank));
    planner.deal(draft, layout, sweep_cells)
}

fn smallest_piece(loads: &Loads) -> f64 {
    SMALLEST_PIECE.max(SMALLEST_PIECE_OF_SHARE * loads.least_share())
}

/// Some of one stretch's entries: those from `from` to `to`, counted from its first cell.
#[derive(Clone, Copy, Debug)]
struct Portion {
    stretch: usize,
    from: f64,
    to: f64,
}

impl Portion {
    fn entries(&self) -> f64 {
        self.to - self.from
    }
}

/// Portions that have left their owners, and the entries that some ranks have room for.
#[derive(Default)]
struct Handover {
    portions: Vec<Portion>,
    takers: Vec<(Rank, f64)>,
}

impl Handover {
    fn shed(&self) -> f64 {
        self.portions.iter().map(Portion::entries).sum()
    }

    fn room(&self) -> f64 {
        self.takers.iter().map(|&(_, room)| room).sum()
    }
}

/// What would move at one level.
#[derive(Default)]
struct Draft {
    /// Between the ranks of one host. That costs its link nothing.
    within_hosts: Vec<Handover>,
    across_hosts: Handover,
}

impl Draft {
    fn fits(&self) -> bool {
        self.across_hosts.shed() <= self.across_hosts.room()
    }
}

struct Planner<'a> {
    loads: Loads<'a>,
    cut: Stretches,
    /// By link: the stretches behind it, densest first.
    candidates: Vec<Vec<usize>>,
}

impl<'a> Planner<'a> {
    fn new(loads: Loads<'a>, summary: &Summary, layout: &Layout) -> Planner<'a> {
        let (mut wanted, mut link_of) = (vec![false; layout.ranks()], vec![0; layout.ranks()]);
        for (link, members) in loads.members.iter().enumerate() {
            for rank in members.iter().map(|rank| rank.index()) {
                wanted[rank] = loads.links[link].is_heavy() || loads.ranks[rank].is_heavy();
                link_of[rank] = link;
            }
        }
        let cut = Stretches::new(summary, layout, &wanted, loads.least_share() * SHORTEST_STRETCH);
        let mut candidates = vec![Vec::new(); loads.links.len()];
        for (at, stretch) in cut.stretches.iter().enumerate() {
            candidates[link_of[stretch.owner.index()]].push(at);
        }
        for list in &mut candidates {
            list.sort_by(|&a, &b| cut.stretches[b].density.total_cmp(&cut.stretches[a].density));
        }
        Planner { loads, cut, candidates }
    }

    fn draft(&self, level: f64) -> Draft {
        let room = |load: &Load, level: f64| load.share * level - load.entries;
        // What a heavy rank keeps is the small difference of two large estimates. So it gets no slack,
        // and sheds a little more than it seems to need.
        let rank_room = |rank: &Load| match rank.is_heavy() {
            true => room(rank, level) - OWNER_DEVIATIONS * rank.deviation,
            false => room(rank, level + RANK_SLACK),
        };
        let mut rank_room: Vec<f64> = self.loads.ranks.iter().map(rank_room).collect();
        let mut draft = Draft::default();
        let shed = |(link, load)| self.shed(link, room(load, level), &mut rank_room, &mut draft).max(0.0);
        let link_rooms: Vec<f64> = self.loads.links.iter().enumerate().map(shed).collect();
        // Each taker gets the same mixture, so one rate turns a link's room into a merger's entries.
        let carried = |portion: &Portion| portion.entries() / self.cut.stretches[portion.stretch].rate;
        let carried: f64 = draft.across_hosts.portions.iter().map(carried).sum();
        let rate = (draft.across_hosts.shed() / carried).max(1.0);
        for (link, link_room) in link_rooms.into_iter().map(|room| room * rate).enumerate() {
            let takers = self.takers(link, &rank_room);
            let scale = (link_room / takers.clone().map(|(_, room)| room).sum::<f64>()).min(1.0);
            draft.across_hosts.takers.extend(takers.map(|(rank, room)| (rank, room * scale)));
        }
        draft
    }

    /// The ranks behind `link` that have room.
    fn takers(&self, link: usize, rank_room: &[f64]) -> impl Iterator<Item = (Rank, f64)> + Clone {
        let members = self.loads.members[link].iter();
        members.map(|&rank| (rank, rank_room[rank.index()])).filter(|&(_, room)| room > 0.0)
    }

    /// Sheds until `link` and its ranks have no negative room, if it can. Returns the link's room.
    fn shed(&self, link: usize, mut link_room: f64, rank_room: &mut [f64], draft: &mut Draft) -> f64 {
        let untouched =
            |&stretch: &usize| Portion { stretch, from: 0.0, to: self.cut.stretches[stretch].entries };
        let mut left: Vec<Portion> = self.candidates[link].iter().map(untouched).collect();
        let take = |rest: &mut Portion, entries: f64, into: &mut Handover, rank_room: &mut [f64]| {
            let (from, to) = (rest.from, rest.to.min(rest.from + entries.max(0.0)));
            if to > from {
                into.portions.push(Portion { from, to, ..*rest });
                rank_room[self.cut.stretches[rest.stretch].owner.index()] += to - from;
                rest.from = to;
            }
            to - from
        };
        // First only what also relieves a rank, so that one move does both jobs.
        for only_from_full_ranks in [true, false] {
            for rest in left.iter_mut().filter(|_| self.loads.links[link].is_heavy()) {
                let stretch = &self.cut.stretches[rest.stretch];
                let relief = stretch.relief / stretch.entries;
                let most = if only_from_full_ranks { -rank_room[stretch.owner.index()] } else { f64::MAX };
                link_room +=
                    relief * take(rest, most.min(-link_room / relief), &mut draft.across_hosts, rank_room);
            }
        }
        if left.is_empty() {
            return link_room;
        }

        let mut within = Handover { portions: Vec::new(), takers: self.takers(link, rank_room).collect() };
        let mut spare = within.room();
        for rest in &mut left {
            let stretch = &self.cut.stretches[rest.stretch];
            let owner = stretch.owner.index();
            if self.loads.ranks[owner].is_heavy() {
                spare -= take(rest, spare.min(-rank_room[owner]), &mut within, rank_room);
                let sent = take(rest, -rank_room[owner], &mut draft.across_hosts, rank_room);
                link_room += sent * stretch.relief / stretch.entries;
            }
        }
        if !within.portions.is_empty() {
            let unused = spare / within.room();
            within.takers.iter().for_each(|&(rank, _)| rank_room[rank.index()] *= unused);
            draft.within_hosts.push(within);
        }
        link_room
    }

    /// Splits a handover by the kind of its stretches, and the takers' room in the same proportions.
    fn by_kind(&self, mut all: Handover) -> Vec<Handover> {
        let kind = |portion: &Portion| self.cut.stretches[portion.stretch].rate.log(LIKE_KIND) as u32;
        all.portions.sort_by_key(kind);
        let part = |portions: &[Portion]| {
            let share = portions.iter().map(Portion::entries).sum::<f64>() / all.shed();
            let takers = all.takers.iter().map(|&(rank, room)| (rank, room * share)).collect();
            Handover { portions: portions.to_vec(), takers }
        };
        all.portions.chunk_by(|a, b| kind(a) == kind(b)).map(part).collect()
    }

    /// Gives the portions to the takers in proportion to their room, in the order of the sweeps.
    fn deal(&self, draft: Draft, layout: &Layout, sweep_cells: u64) -> Vec<HotRange> {
        let (mut cell_room, mut moves) = (vec![layout.largest_block(); layout.ranks()], Vec::new());
        let smallest = smallest_piece(&self.loads);
        let mut handovers = draft.within_hosts;
        let pieces =
            draft.across_hosts.shed() / draft.across_hosts.takers.len() as f64 / (LAP_PIECES * smallest);
        let sweeps = layout.largest_block().div_ceil(sweep_cells).max(1);
        let laps = (pieces as usize).clamp(1, MOST_LAPS).min(sweeps as usize);
        handovers.extend(self.by_kind(draft.across_hosts));
        for handover in handovers {
            let (room, part) = (handover.room(), 1.0 / laps as f64);
            let lap = handover.takers.iter().map(|&(merger, room)| (merger, room * part));
            let takers = std::iter::repeat_n(lap, laps).flatten();
            let queue = self.slivers(handover.portions, layout, sweep_cells);
            deal_out(queue, (takers, room), smallest * part, &mut cell_room, &mut moves);
        }
        joined(moves)
    }

    /// The cells of `portions`, by sweep and in order, with their owners. A portion is the same part of each sweep of its
    /// stretch, so what the owner keeps is spread over the round as well.
    fn slivers(&self, mut portions: Vec<Portion>, layout: &Layout, sweep_cells: u64) -> Queue {
        portions.sort_by_key(|portion| portion.stretch);
        let mut sweeps = BTreeMap::<u64, Queue>::new();
        for Portion { stretch, from, to } in portions {
            let stretch = &self.cut.stretches[stretch];
            let first = layout.block(stretch.owner.index()).start;
            let sweep = |sliver: &Sliver| (sliver.start - first) / sweep_cells;
            let slivers: Vec<_> =
                self.cut.slivers(stretch).flat_map(|it| cut_at_sweeps(it, first, sweep_cells)).collect();
            for slivers in slivers.chunk_by(|a, b| sweep(a) == sweep(b)) {
                let share = slivers.iter().map(|sliver| sliver.entries).sum::<f64>() / stretch.entries;
                let mut before = 0.0;
                for sliver in slivers {
                    // Two portions that meet get the same cell from this, so they can't overlap.
                    let cell_at = |entries: f64| sliver.start + cells_for(sliver, entries * share - before);
                    let (start, end) = (cell_at(from), cell_at(to));
                    if start < end {
                        sweeps
                            .entry(sweep(sliver))
                            .or_default()
                            .push_back((stretch.owner, sliver.part(start..end)));
                    }
                    before += sliver.entries;
                }
            }
        }
        sweeps.into_values().flatten().collect()
    }
}

/// Slivers in the order of their sweeps, with their owners.
type Queue = VecDeque<(Rank, Sliver)>;

fn entries(queue: &Queue) -> f64 {
    queue.iter().map(|(_, sliver)| sliver.entries).sum()
}

/// Gives each taker the next cells of the queue, in proportion to its part of all their `room`.
fn deal_out(
    mut queue: Queue,
    (takers, mut room): (impl Iterator<Item = (Rank, f64)>, f64),
    smallest: f64,
    cell_room: &mut [u64],
    moves: &mut Vec<(Rank, HotRange)>,
) {
    let (mut shed, mut owed) = (entries(&queue), 0.0);
    for (merger, its_room) in takers {
        // What one taker could not hold is shared among all the later ones, within their room.
        owed += its_room * ((shed - owed) / room).min(1.0);
        room -= its_room;
        if owed < smallest.min(shed) {
            continue;
        }
        let cell_room = &mut cell_room[merger.index()];
        while let Some((owner, sliver)) = queue.front_mut().filter(|_| owed > 0.0 && *cell_room > 0) {
            let piece = split_off(sliver, owed, *cell_room);
            moves.push((*owner, HotRange { start: piece.start, end: piece.end, merger }));
            *cell_room -= piece.end - piece.start;
            (owed, shed) = (owed - piece.entries, shed - piece.entries);
            if sliver.start == sliver.end {
                queue.pop_front();
            }
        }
        owed = 0.0;
    }
}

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
fn joined(mut moves: Vec<(Rank, HotRange)>) -> Vec<HotRange> {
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
