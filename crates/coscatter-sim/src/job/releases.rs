//! The members that one epoch releases must leave it a quorum, and a holder of every block.

use super::Job;
use crate::agenda::Pid;
use anyhow::{Result, ensure};
use coscatter_base::Rank;

impl Job {
    pub(super) fn check_release(&mut self, pid: Pid) -> Result<()> {
        let process = &self.processes[pid];
        let is_released = process.node.as_ref().is_some_and(|it| it.is_released());
        let Some(roster) =
            process.roster.as_ref().filter(|_| is_released && !self.released.contains_key(&pid))
        else {
            return Ok(());
        };
        self.released.insert(pid, roster.clone());
        let fellows = self.released.iter().filter(|(_, its)| its.member_infos() == roster.member_infos());
        let gone: Vec<Rank> = fellows.map(|(&it, _)| self.net.ends[it].rank).collect();
        let (topology, voters) = (roster.topology(), roster.topology().voters());
        let odd = &voters[..(voters.len() - 1) | 1];
        let has_quorum = 2 * odd.iter().filter(|it| gone.contains(it)).count() < odd.len();
        let has_blocks = topology.ranks().all(|owner| topology.holders(owner).any(|it| !gone.contains(&it)));
        ensure!(has_quorum && has_blocks, "the job has released {gone:?}, and cannot do without them");
        Ok(())
    }
}
