//! The adaptive policy: overloaded owners shed their densest stretches to ranks that have room.
//!
//! Moving adds traffic, since merged values must be forwarded, so the even load is not known beforehand.
//! We look for the lowest *level*, a multiple of the fair share, at which what is shed fits the room left.
//!
//! Entries travel a sweep at a time, so a link that is even only over the whole round is flooded in one sweep and idle in
//! another. The phases of a round are therefore levelled in turn, each on top of the loads that those before it left: what
//! one gets wrong, the next puts right, as in error diffusion. Within a phase, an owner keeps the same part of each sweep.
//!
//! A sum of many writes costs a merger more than a link, so the cores of a hot owner would have their share long before its
//! link. It first takes some colder cells from *donors*, and then sheds that much more of its own.

use super::deal::{Dealer, Handover, Piece, Portion, joined};
use super::loads::{Load, Loads, denoised, doubt_light_ones};
use super::phase::{LEAST_LAG, Phase};
use super::stretch::{Stretch, Stretches};
use super::summary::Summary;
use super::weights::Weights;
use coscatter_base::{Durability, HotRange, Layout, Rank, Topology};
use std::collections::BTreeSet;

/// Takers may be this much further above their share than links. Links are slower, and better estimated.
const RANK_SLACK: f64 = 0.04;
/// A heavy rank aims this far below the level. What it keeps is what looked least dense, so it errs one way.
const OWNER_DEVIATIONS: f64 = 2.0;
/// A range with fewer entries is not worth its place in everyone's routes.
const SMALLEST_PIECE: f64 = 64.0;
/// Nor is one with less than this part of a fair share.
const SMALLEST_PIECE_OF_SHARE: f64 = 0.02;
/// If everything moved and nothing merged, the traffic would only double.
const HIGHEST_LEVEL: f64 = 3.0;
const BISECTIONS: usize = 10;
/// So many phases are each too short to be estimated alone, and light loads borrow from their neighbours.
const MANY_PHASES: usize = 4;
/// An owner takes colder cells for a stretch that has so many times its share.
const HOT: f64 = 1.5;
/// A donor's cells must save its link this part of their entries. The rest comes back as results.
const DONOR_RELIEF: f64 = 0.8;
/// Weights may add so much to the busiest link, beyond its part of one spared host's share.
const TOLERATED_GROWTH: f64 = 0.02;
/// Each try takes as long as a plan does.
const WEIGHED_TRIES: usize = 5;
const GOLDEN_RATIO: f64 = 1.618;

/// The ranges to move, in order, and the weights that are granted.
///
/// What a spared host sheds, the other links must take. So weights are drawn towards 1 until the busiest link takes
/// little more than it would without them.
pub(super) fn moves(
    (summary, mut weights): (&Summary, Weights),
    blocks: (&Layout, u64),
    topology: &Topology,
    durability: Durability,
) -> (Vec<HotRange>, Weights) {
    let plan = |weights: &Weights| level((summary, weights), blocks, topology, durability);
    let (unweighted, busiest) = plan(&Weights::default());
    if Loads::stay_within(topology) {
        return (unweighted, Weights::default());
    }
    let most = busiest * (1.0 + 1.0 / (topology.hosts().max(2) - 1) as f64 + TOLERATED_GROWTH);
    for _ in 0..WEIGHED_TRIES {
        if weights == Weights::default() {
            break;
        }
        match plan(&weights) {
            (moves, busiest) if busiest <= most => {
                return (relieving_alike(moves, &unweighted, blocks.0), weights);
            }
            _ => weights = weights.halved(),
        }
    }
    (unweighted, Weights::default())
}

/// Has `moves` take at least one cell from each owner that sheds in `unweighted`.
///
/// On a fast link, entries are merged and packed only if their block is relieved. Under weights all have more room, so a warm
/// owner may need to shed nothing, and its link would then take a third more bytes than was estimated.
fn relieving_alike(mut moves: Vec<HotRange>, unweighted: &[HotRange], layout: &Layout) -> Vec<HotRange> {
    let mut relieved = BTreeSet::from_iter(moves.iter().map(|range| layout.owner(range.start)));
    let mut room = vec![layout.largest_block(); layout.ranks()];
    moves.iter().for_each(|range| room[range.merger.index()] -= range.end - range.start);
    for range in unweighted {
        if room[range.merger.index()] > 0 && relieved.insert(layout.owner(range.start)) {
            room[range.merger.index()] -= 1;
            moves.push(HotRange { start: range.start, end: range.start + 1, merger: range.merger });
        }
    }
    moves.sort_by_key(|range| range.start);
    moves
}

/// The ranges to move under these weights, and about how many entries the busiest link then takes.
fn level(
    (summary, weights): (&Summary, &Weights),
    (layout, sweep_cells): (&Layout, u64),
    topology: &Topology,
    durability: Durability,
) -> (Vec<HotRange>, f64) {
    let whole = Loads::new(summary, weights, &Phase::whole(layout), topology);
    let busiest = |moved: &[f64]| {
        whole.links.iter().zip(moved).map(|(link, moved)| link.entries + moved).fold(0.0, f64::max)
    };
    if !whole.are_uneven(summary, topology) {
        return (Vec::new(), busiest(&vec![0.0; whole.links.len()]));
    }
    let smallest = SMALLEST_PIECE.max(SMALLEST_PIECE_OF_SHARE * whole.least_share());
    let excess: f64 = whole.ranks.iter().map(Load::excess).sum();
    // In a small round the smallest piece is a larger part of a share, and there are fewer to go round.
    let taken = excess / topology.size() as f64;
    let part = taken / smallest * SMALLEST_PIECE_OF_SHARE;
    let count = Phase::count(part);
    let phase = |(nth, phase): (usize, Phase)| {
        let mut loads = Loads::new(summary, weights, &phase, topology);
        if topology.hosts() > 1 {
            if nth == 0 {
                loads.charge(&loads.summaries(summary, topology, count));
            }
            loads.charge(&loads.result_frames(topology, durability, smallest));
            if durability == Durability::Stored {
                loads.charge(&loads.copies(&phase, topology));
            }
        }
        Planner::new(loads, &whole, summary, &phase)
    };
    let mut phases: Vec<Planner> = Phase::split(layout, sweep_cells, count).enumerate().map(phase).collect();
    accumulate(phases.iter_mut().map(|phase| &mut phase.links).collect(), &whole.links);
    accumulate(phases.iter_mut().map(|phase| &mut phase.ranks).collect(), &whole.ranks);

    // A piece that goes to the wrong taker is such a lump in a short phase that pieces must be finer there.
    let (mut dealer, mut moves) =
        (Dealer::new(layout, sweep_cells, SMALLEST_PIECE.max(smallest / (count as f64).sqrt())), Vec::new());
    let (mut to_links, mut to_ranks) = (vec![0.0; whole.links.len()], vec![0.0; whole.ranks.len()]);
    for (nth, mut phase) in phases.into_iter().enumerate() {
        for (accounts, moved) in [(&mut phase.links, &to_links), (&mut phase.ranks, &to_ranks)] {
            accounts.iter_mut().zip(moved).for_each(|(account, moved)| account.so_far.entries += moved);
        }
        // The same ranks should not get the hottest cells of every phase, nor give up their own.
        let turn = (nth as f64 * GOLDEN_RATIO).fract();
        let donors = spread_out(phase.donors.clone(), |&at| phase.cut.stretches[at].owner, topology, turn);
        let mut pieces = dealer.trade(&phase.cut, phase.wants(), donors, 2.0 * smallest);
        // The donors are made good only in the next phase: here, a piece in return would come in another sweep.
        for Piece { stretch, cells, merger } in &pieces {
            phase.ranks[merger.index()].traded += cells.entries;
            let link = &mut phase.links[phase.link_of[merger.index()]];
            link.so_far.entries += cells.entries / phase.cut.stretches[*stretch].rate;
        }
        let Draft { within_hosts, mut across_hosts } = phase.lowest_draft();
        if whole.stay_within_hosts {
            across_hosts = Handover::default();
        }
        across_hosts.takers = spread_out(across_hosts.takers, |taker| taker.0, topology, turn);
        for handover in within_hosts.into_iter().chain([across_hosts]) {
            dealer.deal(&phase.cut, handover, &mut pieces);
        }
        for Piece { stretch, cells, merger } in pieces {
            let stretch = &phase.cut.stretches[stretch];
            let [from, to] = [stretch.owner, merger].map(|rank| phase.link_of[rank.index()]);
            to_ranks[stretch.owner.index()] -= cells.entries;
            to_ranks[merger.index()] += cells.entries;
            if from != to {
                to_links[from] -= cells.entries * stretch.relief / stretch.entries;
                to_links[to] += cells.entries / stretch.rate;
            }
            moves.push((stretch.owner, HotRange { start: cells.start, end: cells.end, merger }));
        }
    }
    (joined(moves), busiest(&to_links))
}

/// Puts a host's ranks far apart, and begins `turn` of the way round. Otherwise one link would get all of a thin
/// stretch, which has much to forward.
fn spread_out<T>(mut all: Vec<T>, rank: impl Fn(&T) -> Rank, topology: &Topology, turn: f64) -> Vec<T> {
    all.sort_by_key(|one| topology.local_rank(rank(one)));
    let first = turn * all.len() as f64;
    all.rotate_left(first as usize);
    all
}

/// A link or a rank at the end of a phase.
#[derive(Clone, Copy, Default)]
struct Account {
    /// Its load in this phase and those before.
    so_far: Load,
    /// Its share of this phase alone.
    share: f64,
    /// What a rank takes from donors in this phase.
    traded: f64,
    /// Whether it may shed in this phase.
    is_heavy: bool,
    /// Whether this phase alone gives it too much.
    runs_ahead: bool,
    /// What it could shed in this phase.
    movable: f64,
    /// Its load in the later phases, and how much of that it could shed.
    later: Load,
    later_movable: f64,
}

impl Account {
    /// It must leave room for what will come later and can't be shed.
    fn room(&self, level: f64) -> f64 {
        let room = |load: Load| load.share * level - load.entries;
        let (now, later) = (room(self.so_far), room(self.later));
        let room = now + (later + self.later_movable).min(0.0);
        // A small lead that later phases make up for is left alone.
        if self.runs_ahead { room } else { room.max((now + later).min(0.0)) }
    }
}

/// Turns the loads of each phase into running sums. `whole` has those of the whole round.
fn accumulate(mut phases: Vec<&mut Vec<Account>>, whole: &[Load]) {
    let are_many = phases.len() >= MANY_PHASES;
    for accounts in phases.iter_mut().filter(|_| are_many) {
        let loads: Vec<Load> = accounts.iter().map(|account| account.so_far).collect();
        // What a heavy one keeps is its load less its stretches, so those must have the same errors.
        let light = accounts.iter_mut().enumerate().filter(|(_, account)| !account.is_heavy);
        light.for_each(|(at, account)| account.so_far = denoised(&loads, at));
    }
    for nth in (1..phases.len()).rev() {
        let (before, after) = phases.split_at_mut(nth);
        for (account, next) in before[nth - 1].iter_mut().zip(after[0].iter()) {
            account.later.entries = next.later.entries + next.so_far.entries;
            account.later.share = next.later.share + next.so_far.share;
            account.later_movable = next.later_movable + next.movable;
        }
    }
    let mut sums = vec![Load::default(); whole.len()];
    for accounts in phases {
        for ((account, sum), whole) in accounts.iter().zip(&mut sums).zip(whole) {
            (sum.entries, sum.share) =
                (sum.entries + account.so_far.entries, sum.share + account.so_far.share);
            // The margins for noise are the whole round's, spread over its time.
            sum.deviation = whole.deviation * sum.share / (sum.share + account.later.share).max(1.0);
        }
        let mut doubted = sums.clone();
        if !are_many {
            doubt_light_ones(&mut doubted);
        }
        accounts.iter_mut().zip(doubted).for_each(|(account, load)| account.so_far = load);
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

/// Plans one phase.
struct Planner<'a> {
    /// The ranks behind each link.
    members: Vec<&'a [Rank]>,
    link_of: Vec<usize>,
    links: Vec<Account>,
    ranks: Vec<Account>,
    cut: Stretches,
    /// By link: the stretches behind it, densest first.
    candidates: Vec<Vec<usize>>,
    /// The stretches of ranks that shed nothing, if they have little to forward.
    donors: Vec<usize>,
    mean_rate: f64,
    stays_within_hosts: bool,
}

impl<'a> Planner<'a> {
    fn new(loads: Loads<'a>, whole: &Loads, summary: &Summary, phase: &Phase) -> Planner<'a> {
        let account = |(&so_far, whole): (&Load, &Load)| {
            let runs_ahead = so_far.excess() > LEAST_LAG * whole.share;
            Account {
                so_far,
                share: so_far.share,
                is_heavy: runs_ahead || whole.is_heavy(),
                runs_ahead,
                ..Account::default()
            }
        };
        let mut links: Vec<Account> = loads.links.iter().zip(&whole.links).map(account).collect();
        let mut ranks: Vec<Account> = loads.ranks.iter().zip(&whole.ranks).map(account).collect();
        links.iter_mut().for_each(|link| link.is_heavy &= !loads.stay_within_hosts);
        let (cut, mut link_of) = (Stretches::new(summary, phase, &loads), vec![0; ranks.len()]);
        for (link, members) in loads.members.iter().enumerate() {
            for rank in members.iter().map(|rank| rank.index()) {
                link_of[rank] = link;
                ranks[rank].so_far.entries += cut.added[rank];
                links[link].so_far.entries += cut.added[rank];
            }
        }
        let (mut candidates, mut donors) = (vec![Vec::new(); links.len()], Vec::new());
        for (at, stretch) in cut.stretches.iter().enumerate() {
            let owner = stretch.owner.index();
            if links[link_of[owner]].is_heavy || ranks[owner].is_heavy {
                candidates[link_of[owner]].push(at);
                links[link_of[owner]].movable += stretch.relief;
                ranks[owner].movable += stretch.entries;
            } else if !loads.stay_within_hosts
                && stretch.relief > DONOR_RELIEF * stretch.entries / stretch.rate
            {
                donors.push(at);
            }
        }
        for list in &mut candidates {
            list.sort_by(|&a, &b| cut.stretches[b].density.total_cmp(&cut.stretches[a].density));
        }
        Planner {
            members: loads.members,
            link_of,
            links,
            ranks,
            cut,
            candidates,
            donors,
            mean_rate: loads.mean_rate,
            stays_within_hosts: loads.stay_within_hosts,
        }
    }

    /// For each hot stretch: how many entries of the donors' its owner must merge in place of its own, to fill its link.
    fn wants(&self) -> impl Iterator<Item = (usize, f64)> {
        let sum =
            |of: fn(&Stretch) -> f64| self.donors.iter().map(|&at| of(&self.cut.stretches[at])).sum::<f64>();
        // What a link carries for each entry that is merged. An owner keeps less than it may, so it aims high.
        let (cold, aim) =
            (sum(|it| it.entries / it.rate) / sum(|it| it.entries), (1.0 + RANK_SLACK) / self.mean_rate);
        self.candidates.iter().flatten().filter_map(move |&at| {
            let stretch = &self.cut.stretches[at];
            let (share, hot) =
                (self.ranks[stretch.owner.index()].share * stretch.width, stretch.relief / stretch.entries);
            let entries = (share * (aim - hot) - stretch.forwarded) / (cold - hot);
            (stretch.entries > HOT * share && cold > hot && entries > 0.0).then_some((at, entries.min(share)))
        })
    }

    fn lowest_draft(&self) -> Draft {
        let (mut low, mut high) = (1.0, HIGHEST_LEVEL);
        for _ in 0..BISECTIONS {
            let level = f64::midpoint(low, high);
            if self.draft(level).fits() { high = level } else { low = level }
        }
        self.draft(high)
    }

    fn draft(&self, level: f64) -> Draft {
        // What a heavy rank keeps is the small difference of two large estimates. So it gets no slack,
        // and sheds a little more than it seems to need, unless the cells of donors have taken the place of its own.
        let rank_room = |rank: &Account| {
            let kept = (1.0 - rank.traded / rank.share.max(1.0)).max(0.0);
            let slack = match rank.is_heavy {
                true => -OWNER_DEVIATIONS * rank.so_far.deviation * kept,
                false => RANK_SLACK * (rank.so_far.share + rank.later.share),
            };
            rank.room(level) - rank.traded + slack
        };
        let mut rank_room: Vec<f64> = self.ranks.iter().map(rank_room).collect();
        let mut draft = Draft::default();
        let shed = |(link, account): (usize, &Account)| {
            self.shed(link, account.room(level), &mut rank_room, &mut draft).max(0.0)
        };
        let link_rooms: Vec<f64> = self.links.iter().enumerate().map(shed).collect();
        if self.stays_within_hosts {
            return draft;
        }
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
        let members = self.members[link].iter();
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
            for rest in left.iter_mut().filter(|_| self.links[link].is_heavy) {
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
            if self.ranks[owner].is_heavy {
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
}
