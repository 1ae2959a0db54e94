//! Page pools: the check that a rank reads the right process's, and the fault of garbage in a lost process's.
//!
//! Neighbours may still be reading a pool when its round has failed. What they find there must do no harm.

use super::Job;
use crate::agenda::Pid;
use crate::net::MemberInfos;
use anyhow::{Result, ensure};
use coscatter_base::{CommitState, Roster, Round, mix};
use coscatter_os::Region;
use std::sync::Arc;

impl Job {
    /// Each pool that `pid` holds for a rank is that of the process on its roster.
    pub(super) fn check_pools(&self, pid: Pid) -> Result<()> {
        let (Some(node), machine) = (&self.processes[pid].node, self.net.ends[pid].machine) else {
            return Ok(());
        };
        for &resident in self.net.machines[machine].residents.iter().filter(|_| self.forger.is_none()) {
            let (rank, own) = (self.net.ends[resident].rank, &self.net.ends[resident].pool);
            let is_named = node.member_info(rank) == self.processes.member_info(resident, rank);
            let is_its_own = node.pool(rank).is_none_or(|pool| Arc::as_ptr(pool) == own.as_ptr());
            ensure!(
                !is_named || is_its_own,
                "{} mistakes the pool of {}",
                self.name(pid),
                self.name(resident)
            );
        }
        Ok(())
    }

    /// A process has died or been started again. Only a forger strikes before its round is decided.
    pub(super) fn orphan_pool(&mut self, pid: Pid) {
        if self.forger.is_some() && self.pool_seed(pid).is_multiple_of(2) {
            self.scribble(pid);
        }
        if !self.orphans.contains(&pid) {
            self.orphans.push(pid);
        }
    }

    /// Somebody has heard `commit_state` under `roster`. Spoils the pools that no round can commit with any more.
    pub(super) fn spoil_pools(&mut self, commit_state: &CommitState, roster: &Roster) {
        for pid in std::mem::take(&mut self.orphans) {
            let (caller, rank) = (&self.processes[pid].caller, self.net.ends[pid].rank);
            let is_spent = match self.processes.member_info(pid, rank) {
                None => caller.commit_state.decided() < commit_state.decided(),
                // One that has never joined may still come in under a new name.
                Some(member_info) => {
                    caller.next > Round(0)
                        && member_info.incarnation < roster.member_infos()[rank.index()].incarnation
                }
            };
            if is_spent { self.scribble(pid) } else { self.orphans.push(pid) }
        }
    }

    /// This draws nothing from the agenda, so that a seed's other faults don't depend on it.
    fn pool_seed(&self, pid: Pid) -> u64 {
        mix(mix(self.scenario.seed) ^ pid as u64)
    }

    fn scribble(&self, pid: Pid) {
        if let Some(pool) = self.net.ends[pid].pool.upgrade() {
            self.say(1, || format!("the pool of {} is scribbled over", self.name(pid)));
            scribble(&pool, self.pool_seed(pid));
        }
    }
}

/// Replaces all the words that have been written, or a few, with random ones. Untouched pages stay untouched.
fn scribble(pool: &Region, seed: u64) {
    // SAFETY: this call only reads a constant of the system.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let mut residence = vec![0; pool.bytes().div_ceil(page_bytes)];
    // SAFETY: the range is mapped, and `residence` has a byte for each of its pages.
    unsafe { libc::mincore(pool.as_ptr().cast(), pool.bytes(), residence.as_mut_ptr()) };
    let (words, one_in) = (page_bytes / 8, [1, 1, 16, 256][(seed >> 62) as usize]);
    for page in (0..residence.len()).filter(|&page| residence[page] & 1 == 1) {
        for at in page * words..(page + 1) * words {
            let noise = mix(seed ^ at as u64);
            // SAFETY: the word is aligned and in a mapped page, and no node runs meanwhile.
            let word = unsafe { &mut *pool.as_ptr().cast::<u64>().add(at) };
            // Zeros are spared, since which of them are resident is the kernel's choice and would spoil a replay.
            if *word != 0 && noise.is_multiple_of(one_in) {
                *word = mix(noise);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scribbling_reaches_what_was_written_anywhere_in_a_pool() {
        let pool = Region::anonymous(64 << 20).unwrap();
        let words = [0, 5 << 20, (8 << 20) - 1].map(|at| pool.as_ptr().cast::<u64>().wrapping_add(at));
        // SAFETY: the words lie in the pool, which nobody else has.
        words.iter().for_each(|word| unsafe { word.write(7) });
        scribble(&pool, 1);
        // SAFETY: likewise.
        assert!(words.iter().all(|word| unsafe { word.read() } != 7));
    }
}
