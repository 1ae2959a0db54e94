//! Windows of hosts: among many, a pass takes all that an input has for the next few, and not a few sweeps for all.
//!
//! A pair of hosts then trades one long message, and not one for each pass. The array is cut into equal *grains*, and each goes
//! with the host that merges its middle cell. So a hot range follows the plan, and is spread over the passes as it is over the hosts.
//! The few writes of a grain for another host leave with it, which costs a short message and nothing else.
//!
//! Invariant: each grain is in exactly one window.

use super::filter::Grains;
use crate::flow::context::Context;
use crate::flow::message::Served;
use coscatter_base::{BadInput, Rank, Writes, mix};
use std::ops::Range;

/// With fewer connections, a pass over some sweeps has a long message for each.
pub(super) const FEWEST_PEERS: usize = 48;
/// So many writes tell each window's size to within 2%.
const SAMPLED_WRITES: usize = 16 << 10;
/// A grain has so many bytes of the room for partitions. The default budget's bitmap then takes half of the first-level cache.
const BYTES_A_GRAIN: usize = 64;
/// A window of fewer hosts would leave gateways without work.
const FEWEST_HOSTS_A_WINDOW: usize = 8;

pub(super) struct Rotation {
    pub sweeps: Range<u32>,
    /// By grain: how many hosts on its merger is.
    hosts_on: Vec<u32>,
    /// The ends of the windows that have not been handed over, from the last, and the end of the one before them.
    ends: Vec<u32>,
    served: u32,
    /// Those of the first of them.
    pub grains: Grains,
}

impl Rotation {
    /// Cuts the `writes` to some `sweeps` into at least `fewest` windows of up to `capacity` entries, after a first of `first` entries.
    ///
    /// None if they crowd on few hosts.
    pub fn new(
        context: &Context,
        (writes, sweeps): (&Writes, Range<u32>),
        [first, capacity]: [usize; 2],
        fewest: usize,
    ) -> Result<Option<Rotation>, BadInput> {
        let (layout, hosts) = (context.routes.tiling.layout(), context.topology().hosts());
        let most_grains = (context.settings.job_config.partition_bytes() / BYTES_A_GRAIN).max(1) as u64;
        let shift = layout.cells().div_ceil(most_grains).next_power_of_two().ilog2();
        let middle = |grain: u64| ((grain << shift) + (1 << shift) / 2).min(layout.cells() - 1);
        let hosts_on = (0..layout.cells().div_ceil(1 << shift)).map(|grain| {
            let (owner, offset) = place(context, middle(grain));
            context.hosts_on(context.routes.range(owner, offset).expect("the cell is in its block").1)
        });
        let (hosts_on, count) = (Vec::from_iter(hosts_on), layout.count(writes.cells));
        let (mut entries, stride) = (vec![0; hosts], count.div_ceil(SAMPLED_WRITES));
        for at in (0..count).step_by(stride) {
            let cell = &mut [0];
            layout.number(
                writes.cells,
                writes.first_index,
                at + mix(at as u64) as usize % stride.min(count - at),
                cell,
            )?;
            if sweeps.contains(&((place(context, cell[0]).1 / context.routes.tiling.sweep_values()) as u32)) {
                entries[hosts_on[(cell[0] >> shift) as usize] as usize] +=
                    stride * layout.components() as usize;
            }
        }
        if entries.iter().any(|&it| it > capacity / FEWEST_HOSTS_A_WINDOW) {
            return Ok(None);
        }
        let (ends, grains) =
            (window_ends(&entries, [first, capacity], fewest), Grains::new(shift, hosts_on.len()));
        let mut rotation = Rotation { sweeps, hosts_on, ends, served: 0, grains };
        rotation.choose_grains();
        Ok(Some(rotation))
    }

    fn choose_grains(&mut self) {
        let window = self.served..self.ends.last().copied().unwrap_or(0);
        self.grains.choose(self.hosts_on.iter().map(|it| window.contains(it)));
    }

    /// A window has been handed over. False if that was the last.
    pub fn advance(&mut self) -> bool {
        self.served = self.ends.pop().expect("a pass has a window");
        self.choose_grains();
        !self.ends.is_empty()
    }

    pub fn served(&self) -> Served {
        Served { hosts: self.served, until: self.sweeps.end }
    }
}

/// The owner of a cell, and the offset of its first value.
fn place(context: &Context, cell: u64) -> (Rank, u64) {
    let layout = context.routes.tiling.layout();
    let owner = layout.owner(cell).expect("the cell is in the layout");
    (Rank(owner as u32), (cell - layout.block(owner).start) * u64::from(layout.components()))
}

/// From the last: the ends of a window of about `first` of the hosts' `entries`, unless that is 0, and of equal ones for the rest.
fn window_ends(entries: &[usize], [first, capacity]: [usize; 2], fewest: usize) -> Vec<u32> {
    let sums =
        Vec::from_iter(entries.iter().scan(0, |sum, it| Some(std::mem::replace(sum, *sum + it) + it / 2)));
    let rest = entries.iter().sum::<usize>().saturating_sub(first);
    let windows = rest.div_ceil(capacity).max(fewest);
    let end = |nth: usize| sums.partition_point(|&sum| sum < first + rest * nth / windows) as u32;
    let mut ends = Vec::from_iter([entries.len() as u32].into_iter().chain((0..windows).rev().map(end)));
    ends.dedup();
    ends.retain(|&end| end > 0);
    ends
}

#[test]
fn windows_are_equal_after_the_first_and_end_with_the_last_host() {
    assert_eq!(window_ends(&[10; 100], [100, 300], 1), [100, 70, 40, 10]);
    assert_eq!(window_ends(&[10; 100], [0, 600], 4), [100, 75, 50, 25]);
    let uneven = [[0; 50], [20; 50]].concat();
    assert_eq!(window_ends(&uneven, [0, 500], 1), [100, 75]);
    assert_eq!(window_ends(&[0; 100], [100, 300], 3), [100]);
}
