//! The table in docs/guarantees.md: which lost disks excuse what.

use coscatter_base::{BlockId, Rank, Round, Topology};
use std::collections::{BTreeMap, BTreeSet};

/// What has been lost since the last complete recovery. In bare mode, a rank's memory is its disk.
#[derive(Default)]
pub struct Losses {
    bare: bool,
    lost: BTreeSet<Rank>,
    /// The ranks whose disks have refused to save the log, and whether they still do.
    failing: BTreeMap<Rank, bool>,
    old: BTreeSet<Rank>,
    /// The ranks that have come back on copies. Those have lost nothing.
    copied: BTreeSet<Rank>,
    ever: bool,
    /// The ways in which the ranks have been placed since.
    topologies: Vec<Topology>,
    /// By owner: its blocks before this round may have been lost before that recovery.
    doomed: BTreeMap<Rank, Round>,
    /// How many times a failing disk has cost a block one of its copies.
    spoiled: BTreeMap<BlockId, u32>,
}

impl Losses {
    pub fn new(bare: bool) -> Losses {
        Losses { bare, ..Losses::default() }
    }

    pub fn placed(&mut self, topology: &Topology) {
        self.topologies.retain(|known| known != topology);
        self.topologies.push(topology.clone());
    }

    pub fn lose(&mut self, rank: Rank, is_old: bool) {
        self.lost.insert(rank);
        self.old.extend(is_old.then_some(rank));
        self.ever = true;
    }

    pub fn copy(&mut self, rank: Rank) {
        self.copied.insert(rank);
    }

    pub fn fail(&mut self, rank: Rank) {
        self.failing.insert(rank, true);
    }

    pub fn mend(&mut self, rank: Rank) {
        self.failing.entry(rank).and_modify(|still| *still = false);
    }

    pub fn spoil(&mut self, block: BlockId) {
        *self.spoiled.entry(block).or_default() += 1;
    }

    /// All ranks have caught up, and committed `round` while placed as in `topology`.
    pub fn recovered(&mut self, round: Round, topology: &Topology) {
        self.failing.retain(|_, still| *still);
        self.copied.clear();
        let doomed: Vec<Rank> = topology.ranks().filter(|&owner| self.dooms(owner)).collect();
        self.doomed.extend(doomed.into_iter().map(|owner| (owner, round)));
        (self.lost, self.old, self.topologies) = (BTreeSet::new(), BTreeSet::new(), vec![topology.clone()]);
    }

    fn dooms(&self, owner: Rank) -> bool {
        let no_copy = |it: &Topology| it.partner(owner).is_none_or(|partner| self.lost.contains(&partner));
        // Disks that were not rolled back have removed what had expired.
        self.may_roll_back()
            || (self.lost.contains(&owner) && (self.bare || self.topologies.iter().any(no_copy)))
    }

    pub fn is_empty(&self) -> bool {
        self.lost.is_empty()
    }

    pub fn is_old(&self, rank: Rank) -> bool {
        self.old.contains(&rank)
    }

    /// Whether a block may be on no disk any more.
    pub fn may_have_lost(&self, block: BlockId) -> bool {
        let spoiled = self.spoiled.get(&block).copied().unwrap_or(0);
        let alone = self.topologies.iter().any(|topology| topology.size() == 1);
        let doomed = self.doomed.get(&block.owner).is_some_and(|&before| block.round < before);
        doomed || self.dooms(block.owner) || (spoiled > 0 && (spoiled > 1 || self.ever || alone))
    }

    /// The owners whose blocks may have been lost with disks since the last complete recovery.
    pub fn doomed_owners(&self) -> impl Iterator<Item = Rank> {
        self.topologies.iter().flat_map(Topology::ranks).filter(|&owner| self.dooms(owner))
    }

    /// Whether failing disks may have cost a block of `round` its last copy.
    pub fn have_spoiled_a_block_of(&self, round: Round) -> bool {
        self.spoiled.keys().any(|&id| id.round == round && self.may_have_lost(id))
    }

    /// Whether a rank has been on another store than its own since the last complete recovery.
    pub fn has_replaced(&self, rank: Rank) -> bool {
        self.lost.contains(&rank) || self.copied.contains(&rank)
    }

    /// Whether a block may lack one of its two copies, even after a recovery.
    pub fn may_have_spoiled(&self, block: BlockId) -> bool {
        self.may_have_lost(block) || self.spoiled.contains_key(&block)
    }

    /// Whether more voters' disks are lost than the log is promised to survive.
    pub fn exceed_the_log(&self) -> bool {
        self.are_most_voters(|voter| self.lost.contains(voter))
    }

    pub fn include_all(&self) -> bool {
        self.topologies.iter().any(|it| it.ranks().all(|rank| self.lost.contains(&rank)))
    }

    /// Whether most voters are on lost disks or on copies, neither of which shuts out the old process.
    pub fn leave_the_log_unfenced(&self) -> bool {
        self.are_most_voters(|voter| self.lost.contains(voter) || self.copied.contains(voter))
    }

    /// Whether the voters on lost disks or on copies are most, or half without the last. They could go on by themselves.
    pub fn include_a_quorum(&self) -> bool {
        let is_bad = |voter: &&Rank| self.lost.contains(voter) || self.copied.contains(voter);
        self.topologies.iter().map(Topology::voters).any(|voters| {
            let odd = &voters[..(voters.len() - 1) | 1];
            odd.iter().filter(is_bad).count() > odd.len() / 2
        })
    }

    /// Whether a round that a rank voted against may be on no voter's disk.
    pub fn may_lack_a_failure(&self) -> bool {
        self.are_most_voters(|voter| self.lost.contains(voter) || self.failing.contains_key(voter))
    }

    pub fn include_half_of_the_voters(&self) -> bool {
        let mut voters = self.topologies.iter().map(Topology::voters);
        voters.any(|voters| 2 * voters.iter().filter(|&&it| self.has_replaced(it)).count() >= voters.len())
    }

    pub fn include_a_voter(&self) -> bool {
        self.topologies.iter().flat_map(Topology::voters).any(|voter| self.lost.contains(&voter))
    }

    fn are_most_voters(&self, is_bad: impl Fn(&&Rank) -> bool) -> bool {
        let mut voters = self.topologies.iter().map(Topology::voters);
        voters.any(|voters| voters.iter().filter(&is_bad).count() > voters.len() / 2)
    }

    /// Whether old disks may have rolled the job back, as they can if no other disk or process has heard more.
    pub fn may_roll_back(&self) -> bool {
        !self.old.is_empty() && self.exceed_the_log()
    }

    /// Whether nobody may remember that there was a job.
    pub fn are_total(&self) -> bool {
        self.topologies.iter().any(|topology| topology.size() == self.lost.len())
    }

    /// Whether the job may begin a new history.
    pub fn may_forget(&self) -> bool {
        self.are_total() || (self.bare && self.exceed_the_log())
    }
}
