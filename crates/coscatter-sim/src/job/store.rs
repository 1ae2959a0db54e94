//! Gives each process's disk its requests, and the time that they take.

use super::{Cue, Job};
use crate::agenda::{Draw, Due, Pid, us};
use crate::disk::Health;
use crate::mangle;
use anyhow::{Result, ensure};
use coscatter_base::{Batch, BlockId, DiskReply, DiskRequest, Rank};
use coscatter_core::node::Event;

const MAX_SAVED_BYTES: usize = 60 << 10;

impl Job {
    pub(super) fn request_disk(&mut self, pid: Pid, request: DiskRequest) -> Result<()> {
        ensure!(self.scenario.is_stored(), "a bare rank touched its disk");
        match &request {
            DiskRequest::Save(state) => {
                ensure!(state.len() <= MAX_SAVED_BYTES, "a saved state of {} bytes", state.len());
                self.cue(pid, Cue::Save);
            }
            DiskRequest::Seal(_) => self.cue(pid, Cue::Seal),
            DiskRequest::Load(..) | DiskRequest::LoadOne(..) => self.cue(pid, Cue::Load),
            // Nothing deletes a simulated file while its rank runs, and none is kept for reuse.
            DiskRequest::CheckBlocks | DiskRequest::Trim => return Ok(()),
            DiskRequest::LookBeside => {
                self.give(pid, Event::Disk(self.processes[pid].disk.look_beside()));
                return Ok(());
            }
            _ => {}
        }
        self.processes[pid].disk.queue.push_back(request);
        self.start_disk(pid);
        Ok(())
    }

    fn start_disk(&mut self, pid: Pid) {
        let process = &mut self.processes[pid];
        if !process.disk.queue.is_empty() && !std::mem::replace(&mut process.disk_is_busy, true) {
            let takes = match process.disk.next_is_slow() {
                true => process.disk.stall + self.agenda.rng.up_to(self.scenario.hardware.sync),
                false => self.agenda.rng.up_to(us(20)),
            };
            self.agenda.after(takes, Due::Disk(pid));
        }
    }

    pub(super) fn spin_disk(&mut self, pid: Pid) -> Result<()> {
        if matches!(self.processes[pid].disk.queue.front(), Some(DiskRequest::DropDamaged)) {
            let (damaged, rank) = (&self.processes[pid].disk.image.damaged, self.net.ends[pid].rank);
            let last = self.lacking(pid).into_iter().find(|id| id.owner == rank && damaged.contains(id));
            ensure!(
                last.is_none(),
                "promise 13: the damaged file of {last:?} is deleted without a good copy"
            );
        }
        if let Some(&DiskRequest::Remove(id)) = self.processes[pid].disk.queue.front() {
            self.check_removal(pid, id)?;
        }
        let process = &mut self.processes[pid];
        process.disk_is_busy = false;
        let Some(mut reply) = process.disk.step(&mut self.agenda.rng) else {
            self.start_disk(pid);
            return Ok(());
        };
        let is_sound = process.disk.health == Health::Sound;
        match &mut reply {
            DiskReply::Loaded(id, Err(_)) if !is_sound => self.judge.losses.spoil(*id),
            DiskReply::Loaded(_, Ok(Batch { records, .. }))
                if self.forger.is_some() && !records.is_empty() && self.agenda.rng.one_in(4) =>
            {
                let at = self.agenda.rng.u32(..records.len() as u32) as usize;
                records[at] = mangle::mutate(&mut self.agenda.rng, &records[at]);
            }
            _ => {}
        }
        self.say(2, || format!("{} disk: {:.100}", self.name(pid), format!("{reply:?}")));
        for reply in std::mem::take(&mut self.processes[pid].disk.findings).into_iter().chain([reply]) {
            self.give(pid, Event::Disk(reply));
        }
        self.start_disk(pid);
        Ok(())
    }

    /// The blocks and copies of kept rounds that a process should have on its disk, and has not.
    pub(super) fn lacking(&self, pid: Pid) -> Vec<BlockId> {
        let (process, rank) = (&self.processes[pid], self.net.ends[pid].rank);
        let is_judged = self.scenario.is_stored() && self.judge.checks_answers();
        let Some(roster) = process.roster.as_ref().filter(|_| is_judged) else { return Vec::new() };
        let (mut ranks, kept) = (roster.topology().primaries(rank), &process.caller.commit_state);
        ranks.push(rank);
        let owners =
            kept.owners().filter(|owner| ranks.contains(&Rank(owner.0 % self.scenario.job_config.size)));
        let blocks = owners.flat_map(|owner| kept.blocks_of(owner));
        blocks.filter(|id| !process.disk.image.sealed.contains_key(id)).collect()
    }

    /// On how many disks a block is.
    pub fn copies(&self, id: BlockId) -> usize {
        self.processes.iter().filter(|process| process.disk.image.sealed.contains_key(&id)).count()
    }
}
