//! What samples and summaries say about a round, for people to look at. No plan depends on it.

use super::phase::Phase;
use super::sample::Sample;
use super::summary::Summary;
use coscatter_base::{Estimates, Host, Layout, Topology};

impl Sample {
    /// The distinct cells of other hosts that `host` writes, if this is the sample of all its ranks.
    pub fn remote_cells(&self, host: Host, layout: &Layout, topology: &Topology) -> u64 {
        let members = topology.members(host).iter().filter(|rank| rank.index() < layout.ranks());
        let mut blocks = members.map(|rank| layout.block(rank.index())).peekable();
        let remote = self.cells().filter(|(cell, _)| {
            while blocks.next_if(|block| block.end <= *cell).is_some() {}
            blocks.peek().is_none_or(|block| *cell < block.start)
        });
        (remote.count() as f64 * self.weight()) as u64
    }
}

impl Summary {
    /// The entries that would come in over each host's link if no range were moved.
    pub fn direct_entries(&self, layout: &Layout, topology: &Topology) -> Vec<u64> {
        let mut by_host = vec![0; topology.hosts()];
        for (rank, entries) in topology.ranks().zip(self.remote.by_owner(&Phase::whole(layout))) {
            let sum: &mut u64 = &mut by_host[topology.host(rank).index()];
            // On a lone host the summary counts ranks as hosts, but there is no link.
            *sum = sum.saturating_add(if topology.hosts() > 1 { entries as u64 } else { 0 });
        }
        by_host
    }

    /// The entries for each of some equal stripes of the cells.
    pub fn entries_by_stripe(&self, layout: &Layout) -> Vec<u64> {
        let stripes = layout.cells().min(Estimates::STRIPES as u64) as usize;
        let (mut entries, scale) = (vec![0.0; stripes], stripes as f64 / layout.cells() as f64);
        for point in self.remote.parts().chain(self.home.parts()).flatten() {
            if let Some(stripe) = entries.get_mut((point.cell as f64 * scale) as usize) {
                *stripe += point.entries;
            }
        }
        entries.into_iter().map(|entries| entries as u64).collect()
    }
}
