//! Windows of hosts: among many, a pass takes all that an input has for the next few, and not a few sweeps for all.
//!
//! A pair of hosts then trades one long message, and not one for each pass. A window has the cells that its hosts merge, so a hot
//! range is spread over the passes as the plan spreads it over the hosts. Each write is compared with each range of cells in a
//! window. So those with few writes go with the range before them, which costs a short message out of turn, and nothing else.
//!
//! Invariant: each cell is in exactly one window.

use crate::flow::context::Context;
use crate::flow::message::Served;
use coscatter_base::{BadInput, Writes, mix};
use std::cmp::Reverse;
use std::ops::Range;

/// With fewer connections, a pass over some sweeps has a long message for each.
pub(super) const FEWEST_PEERS: usize = 48;
/// So many writes tell a window's size to within 3%.
const SAMPLED_WRITES: usize = 4 << 10;
/// A window of fewer hosts would leave gateways without work.
const FEWEST_HOSTS_A_WINDOW: usize = 8;
/// The most ranges in a window. A plan deals a hot range to the ranks of a host in as many pieces.
pub(super) const MOST_RANGES: usize = 16;
/// A range stays in its own window if it has one in so many of the writes. One in so many may lie in others.
const KEPT_RATIO: usize = 256;
const STRAY_RATIO: usize = 16;

/// Consecutive cells, up to the start of the next.
#[derive(Clone, Copy)]
struct Stretch {
    start: u64,
    /// How many hosts on their merger is, and later the number of their window.
    place: usize,
    entries: usize,
}

struct Window {
    /// It ends before the host that is so many on.
    end: u32,
    cells: Vec<Range<u64>>,
}

pub(super) struct Rotation {
    pub sweeps: Range<u32>,
    /// Those that have not been handed over, from the last, and the end of the one before them.
    windows: Vec<Window>,
    served: u32,
}

impl Rotation {
    /// Cuts the `writes` to some `sweeps` into at least `fewest` windows of up to `capacity` entries, after a first of `first` entries.
    ///
    /// None if they crowd on few hosts, or if the cells of a few hosts lie all over the array.
    pub fn new(
        context: &Context,
        (writes, sweeps): (&Writes, Range<u32>),
        [first, capacity]: [usize; 2],
        fewest: usize,
    ) -> Result<Option<Rotation>, BadInput> {
        let mut stretches = weighed_stretches(context, writes, &sweeps)?;
        let mut by_host = vec![0; context.topology().hosts()];
        stretches.iter().for_each(|it| by_host[it.place] += it.entries);
        if by_host.iter().any(|&entries| entries > capacity / FEWEST_HOSTS_A_WINDOW) {
            return Ok(None);
        }
        let ends = window_ends(&by_host, [first, capacity], fewest);
        stretches.iter_mut().for_each(|it| it.place = ends.partition_point(|&end| end as usize <= it.place));
        let Some(kept) = heaviest(stretches, ends.len()) else { return Ok(None) };
        let mut windows = Vec::from_iter(ends.into_iter().map(|end| Window { end, cells: Vec::new() }));
        let mut end = context.routes.tiling.layout().cells();
        for Stretch { start, place, .. } in kept.into_iter().rev() {
            windows[place].cells.push(start..std::mem::replace(&mut end, start));
        }
        windows.reverse();
        Ok(Some(Rotation { sweeps, windows, served: 0 }))
    }

    /// Those of the window that is being read.
    pub fn cells(&self) -> &[Range<u64>] {
        &self.windows[self.windows.len() - 1].cells
    }

    /// That window has been handed over. False if it was the last.
    pub fn advance(&mut self) -> bool {
        self.served = self.windows.pop().expect("a pass has a window").end;
        !self.windows.is_empty()
    }

    pub fn served(&self) -> Served {
        Served { hosts: self.served, until: self.sweeps.end }
    }
}

/// The array by its mergers, with about the entries that each stretch has in some `sweeps`.
fn weighed_stretches(
    context: &Context,
    writes: &Writes,
    sweeps: &Range<u32>,
) -> Result<Vec<Stretch>, BadInput> {
    let (tiling, layout) = (&context.routes.tiling, context.routes.tiling.layout());
    let (components, count) = (u64::from(layout.components()), layout.count(writes.cells));
    let mut stretches = Vec::from_iter(context.topology().ranks().flat_map(|owner| {
        let first = layout.block(owner.index()).start;
        context.routes.ranges_of(owner).into_iter().map(move |(offsets, merger)| Stretch {
            start: first + offsets.start / components,
            place: context.hosts_on(merger) as usize,
            entries: 0,
        })
    }));
    let stride = count.div_ceil(SAMPLED_WRITES);
    for first in (0..count).step_by(stride) {
        let (at, mut cell) = (first + mix(first as u64) as usize % stride.min(count - first), [0]);
        layout.number(writes.cells, writes.first_index, at, &mut cell)?;
        let offset = cell[0] - layout.block(layout.owner(cell[0]).expect("it has been checked")).start;
        if sweeps.contains(&((offset * components / tiling.sweep_values()) as u32)) {
            let stretch = stretches.partition_point(|it| it.start <= cell[0]) - 1;
            stretches[stretch].entries += stride * components as usize;
        }
    }
    Ok(stretches)
}

/// The ends of a window of about `first` of the hosts' `entries`, unless that is 0, and of equal ones for the rest.
fn window_ends(entries: &[usize], [first, capacity]: [usize; 2], fewest: usize) -> Vec<u32> {
    let middle = |sum: &mut usize, &it: &usize| Some(std::mem::replace(sum, *sum + it) + it / 2);
    let middles = Vec::from_iter(entries.iter().scan(0, middle));
    let rest = entries.iter().sum::<usize>().saturating_sub(first);
    let windows = rest.div_ceil(capacity).max(fewest);
    let end = |nth: usize| middles.partition_point(|&sum| sum < first + rest * nth / windows) as u32;
    let mut ends = Vec::from_iter((0..windows).map(end).chain([entries.len() as u32]).filter(|&end| end > 0));
    ends.dedup();
    ends
}

/// Joins the `stretches` of each of so many `windows`, and has the light ones go with a heavy one. None if they weigh too much.
fn heaviest(stretches: Vec<Stretch>, windows: usize) -> Option<Vec<Stretch>> {
    let join = |stretches: Vec<Stretch>| {
        let runs = stretches.chunk_by(|a, b| a.place == b.place);
        Vec::from_iter(runs.map(|run| Stretch { entries: run.iter().map(|it| it.entries).sum(), ..run[0] }))
    };
    let sum = |stretches: &[Stretch]| stretches.iter().map(|it| it.entries).sum::<usize>();
    let (all, mut counts, mut kept) = (sum(&stretches), vec![0; windows], join(stretches));
    kept.sort_by_key(|it| Reverse(it.entries));
    kept.retain(|it| {
        counts[it.place] += 1;
        counts[it.place] <= MOST_RANGES && it.entries >= all / KEPT_RATIO
    });
    kept.sort_by_key(|it| it.start);
    kept.first_mut()?.start = 0;
    (all - sum(&kept) <= all / STRAY_RATIO).then(|| join(kept))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_are_equal_after_the_first_and_end_with_the_last_host() {
        assert_eq!(window_ends(&[10; 100], [100, 300], 1), [10, 40, 70, 100]);
        assert_eq!(window_ends(&[10; 100], [0, 600], 4), [25, 50, 75, 100]);
        assert_eq!(window_ends(&[[0; 50], [20; 50]].concat(), [0, 500], 1), [75, 100]);
        assert_eq!(window_ends(&[0; 100], [100, 300], 3), [100]);
    }

    #[test]
    fn light_stretches_go_with_a_heavy_one_unless_they_are_many() {
        let kept = |stretches: &[(usize, usize)]| {
            let stretch = |(start, &(place, entries))| Stretch { start, place, entries };
            let kept = heaviest((0..).zip(stretches).map(stretch).collect(), 2)?;
            Some(Vec::from_iter(kept.iter().map(|it| (it.start, it.place))))
        };
        assert_eq!(
            kept(&[(1, 1), (0, 500), (1, 2), (0, 300), (1, 100), (1, 100)]).unwrap(),
            [(0, 0), (4, 1)]
        );
        assert_eq!(kept(&[(0, 10), (1, 10)].repeat(MOST_RANGES)).unwrap().len(), 2 * MOST_RANGES);
        assert_eq!(kept(&[(0, 10), (1, 10)].repeat(2 * MOST_RANGES)), None);
    }
}
