//! Single files that rot or give read errors in a running job. One bad copy must never block the use of a good one.

use crate::agenda::Draw;
use crate::disk::{Flaw, Health};
use crate::scenarios::*;
use coscatter_base::{BlockId, DiskReply, Fault, Outcome};
use coscatter_core::node::Event;

const RANKS: [Rank; 3] = [Rank(0), Rank(1), Rank(2)];

/// Runs a scene for both flaws, in jobs of three hosts that have a round which only their checkpoint keeps.
fn in_many_jobs(scene: impl Fn(&mut Trial, Flaw) -> Result<()>) -> Result<()> {
    for (seed, flaw) in (0..24).zip([Flaw::Rot, Flaw::ReadError].into_iter().cycle()) {
        let idle = idle(vec![0, 1, 2], Policy::Adaptive, small_budget_bytes(3));
        let mut trial =
            Trial::start(Scenario { seed, cells: 5000, writes: 400, checkpoint_percent: 30, ..idle })?;
        while trial.job.processes[0].caller.commit_state.pinned().next().is_none() {
            trial.commit_next()?;
        }
        trial.job.judge.checkpoints.until = Some(trial.job.judge.last_commit);
        trial.pass_time(ms(1000))?;
        scene(&mut trial, flaw).with_context(|| format!("seed {seed}, with {flaw:?}"))?;
    }
    Ok(())
}

impl Trial {
    fn commit_next(&mut self) -> Result<()> {
        let round = self.call();
        self.commit(round)
    }

    /// Gives the flaw to all that `holder` has of `owner`'s.
    fn spoil_files(&mut self, holder: Rank, owner: Rank, flaw: Flaw) -> Vec<BlockId> {
        let pid = self.job.newest(holder);
        let disk = &mut self.job.processes[pid].disk;
        let blocks = Vec::from_iter(disk.image.sealed.keys().copied().filter(|id| id.owner == owner));
        disk.flaws.extend(blocks.iter().map(|&id| (id, flaw)));
        blocks
    }

    /// The ranks open and read every round, and restore. The judge checks each answer.
    fn use_all_blocks(&mut self, ranks: &[Rank], must_reach: bool) -> Result<()> {
        let (pids, job) = (Vec::from_iter(ranks.iter().map(|&rank| self.job.newest(rank))), &mut self.job);
        for &pid in &pids {
            let caller = &mut job.processes[pid].caller;
            for record in caller.commit_state.clone().readable() {
                caller.read(&mut job.agenda.rng, &mut job.judge, *record, must_reach);
            }
            (0..8).for_each(|_| caller.restore(&mut job.agenda.rng, &job.judge, must_reach));
            job.submit(pid);
        }
        self.until("the answers", |job| pids.iter().all(|&pid| !job.processes[pid].caller.has_errands()))
            .map(drop)
    }

    /// Restarts a rank, and commits a round.
    fn recover_from(&mut self, rank: Rank, fate: Fate) -> Result<()> {
        let (old, failed) = (self.job.newest(rank), self.job.judge.witnesses[0].decided.next());
        self.job.kill(old);
        restart(&mut self.job, old, fate, false);
        self.until("the restart", |job| {
            job.judge
                .witnesses
                .iter()
                .all(|it| it.decided >= failed && job.processes[it.pid].caller.has_joined)
        })?;
        self.commit_next()
    }
}

#[test]
fn a_recovery_replaces_bad_copies_that_nobody_has_read_so_that_the_next_lost_disk_loses_nothing() -> Result<()>
{
    in_many_jobs(|trial, flaw| {
        trial.spoil_files(Rank(1), Rank(0), flaw);
        trial.recover_from(Rank(2), Fate::Intact)?;
        trial.recover_from(Rank(0), Fate::Empty)?;
        trial.use_all_blocks(&RANKS, true)
    })
}

#[test]
fn bad_files_keep_no_caller_from_the_other_copies_even_in_a_round_or_on_a_full_disk() -> Result<()> {
    in_many_jobs(|trial, flaw| {
        trial.spoil_files(Rank(0), Rank(0), flaw);
        trial.job.processes[0].disk.health = trial.job.agenda.rng.pick(&[Health::Sound, Health::Full]);
        trial.job.judge.bad_disks.insert(Rank(0));
        // Only rank 0 makes the next call.
        trial.job.processes[1..].iter_mut().for_each(|it| it.caller.is_resting = true);
        let round = trial.call();
        trial.pass_time(ms(100))?;
        trial.use_all_blocks(&RANKS, true)?;
        ensure!(trial.job.judge.last_commit < round, "the round was not open");
        Ok(())
    })
}

#[test]
fn a_caller_gets_the_copy_however_long_a_full_disk_has_refused_its_repair() -> Result<()> {
    in_many_jobs(|trial, flaw| {
        trial.spoil_files(Rank(0), Rank(0), flaw);
        trial.job.processes[0].disk.health = Health::Full;
        trial.job.judge.bad_disks.insert(Rank(0));
        trial.use_all_blocks(&RANKS[1..], true)?;
        trial.pass_time(ms(45_000))?;
        trial.use_all_blocks(&RANKS, true)
    })
}

#[test]
fn callers_are_answered_when_one_copy_is_bad_and_the_holder_of_the_other_is_dead() -> Result<()> {
    in_many_jobs(|trial, flaw| {
        trial.spoil_files(Rank(0), Rank(0), flaw).into_iter().for_each(|id| trial.job.judge.losses.spoil(id));
        trial.job.kill(1);
        trial.use_all_blocks(&[Rank(0), Rank(2)], false)
    })
}

#[test]
fn two_unreadable_copies_are_both_kept_and_hold_up_neither_callers_nor_rounds() -> Result<()> {
    in_many_jobs(|trial, _| {
        trial.spoil_files(Rank(1), Rank(0), Flaw::ReadError);
        let blocks = trial.spoil_files(Rank(0), Rank(0), Flaw::ReadError);
        blocks.iter().for_each(|&id| trial.job.judge.losses.spoil(id));
        trial.use_all_blocks(&RANKS, false)?;
        ensure!(blocks.iter().all(|&id| trial.job.copies(id) == 2), "a file was given up");
        trial.commit_next()
    })
}

#[test]
fn an_empty_partner_gets_the_blocks_that_their_owner_has_only_in_memory_and_in_bad_files() -> Result<()> {
    in_many_jobs(|trial, flaw| {
        let owner = &mut trial.job.processes[0];
        let kept = Vec::from_iter(owner.caller.commit_state.kept().iter().map(|it| it.block(Rank(0))));
        owner.disk.flaws.extend(kept.iter().map(|&id| (id, flaw)));
        trial.recover_from(Rank(1), Fate::Empty)?;
        trial.recover_from(Rank(0), Fate::Empty)?;
        trial.use_all_blocks(&RANKS, true)
    })
}

#[test]
fn rounds_fail_and_name_the_holder_while_a_last_copy_cannot_be_read_and_commit_once_it_can() -> Result<()> {
    in_many_jobs(|trial, _| {
        let owner = &mut trial.job.processes[0];
        let commit_state = &owner.caller.commit_state;
        // Only the last is in memory, from which a disk with room would get it again.
        let checkpoint = commit_state.checkpoint().map(|it| it.block(Rank(0)));
        let [pinned, kept] = [commit_state.pinned().next(), commit_state.kept().last()]
            .map(|it| it.map(|it| it.block(Rank(0))));
        let (id, health) = trial.job.agenda.rng.pick(&[
            (checkpoint, Health::Sound),
            (pinned, Health::Sound),
            (kept, Health::Full),
        ]);
        let id = id.context("there is no such block")?;
        owner.disk.health = health;
        owner.disk.flaws.insert(id, Flaw::ReadError);
        trial.job.judge.bad_disks.insert(Rank(0));
        trial.job.kill(1);
        restart(&mut trial.job, 1, Fate::Empty, false);
        trial.pass_time(ms(3000))?;
        let names_holder = |job: &Job| {
            let heard = &job.processes[2].caller.commit_state;
            matches!(heard.outcome(heard.decided()), Some(Outcome::Failed(Fault::Disk { rank: Rank(0), .. })))
        };
        trial.call();
        trial.until("the failure", names_holder)?;
        trial.job.processes[0].disk.flaws.clear();
        trial.job.processes[0].disk.health = Health::Sound;
        trial.job.give(0, Event::Disk(DiskReply::Readable(id)));
        trial.await_join(trial.job.newest(Rank(1)));
        trial.commit_next()?;
        trial.use_all_blocks(&RANKS, true)
    })
}

/// The judge accepts no *lost*, since the replaced store has the blocks.
#[test]
fn no_read_or_restore_calls_a_block_lost_as_its_holders_stop_for_a_replaced_store() -> Result<()> {
    in_many_jobs(|trial, _| {
        trial.spoil_files(Rank(0), Rank(0), Flaw::Rot);
        trial.job.kill(1);
        trial.job.declares_every_loss = false;
        let (disk, end) = (crate::disk::Disk::empty(&mut trial.job.agenda.rng), trial.now() + ms(20_000));
        trial.job.start(Rank(1), 1, disk);
        while [0, 3].iter().all(|&pid| trial.job.processes[pid].exit.is_none()) {
            let Job { processes, agenda, judge, .. } = &mut trial.job;
            let caller = &mut processes[2].caller;
            let record = agenda.rng.pick(&Vec::from_iter(caller.commit_state.readable().copied()));
            caller.read(&mut agenda.rng, judge, record, false);
            caller.restore(&mut agenda.rng, judge, false);
            trial.job.submit(2);
            trial.pass_time(us(200))?;
            ensure!(trial.now() < end, "no holder has stopped");
        }
        trial.until("the answers", |job| !job.processes[2].caller.has_errands()).map(drop)
    })
}
