//! Takes what a node tells its caller to that caller, and to the judge.

use super::{Cue, Exit, Job};
use crate::agenda::{Due, Pid, us};
use crate::judge::forks::{check_kept, last_commit};
use crate::net::MemberInfos;
use crate::scenario::FaultMix;
use crate::trace::summarise;
use anyhow::{Result, ensure};
use coscatter_base::{
    CommitState, Fault, Finish, MemberInfo, Remedy, Resumption, Roster, Round, SlowHost, mix,
};
use coscatter_core::node::{Answer, Notice, Request};
use std::sync::Arc;

impl Job {
    pub(super) fn notice(&mut self, pid: Pid, notice: Notice) -> Result<()> {
        self.say(1 + u8::from(matches!(notice, Notice::CatchingUp | Notice::Delivered)), || {
            format!("{} {}", self.name(pid), summarise(&notice))
        });
        if let Notice::Answer(ticket, answer) = &notice {
            self.check_open(pid, *ticket, answer)?;
        }
        let (process, now) = (&mut self.processes[pid], self.agenda.now);
        match notice {
            Notice::Roster(roster) => {
                self.judge.losses.placed(roster.topology());
                self.judge.outcasts.begin(&roster);
                process.roster = Some(roster.clone());
                // Only ranks that have a launcher use them.
                if self.scenario.fault_mix.has_takeovers() {
                    let seeds =
                        Vec::from_iter(self.scenario.seeds.iter().map(|&it| crate::net::seed_address(it)));
                    let contacts = coscatter_control::reserve_seeds(&roster, &seeds);
                    process.node.iter_mut().for_each(|node| node.set_contacts(contacts.clone()));
                    self.reserve_seeds.insert(self.net.ends[pid].machine, contacts);
                }
                self.enrol(pid, &roster)?;
                self.cue(pid, Cue::Roster);
            }
            Notice::CommitState(commit_state) => self.hear_commit_state(pid, commit_state)?,
            Notice::CatchingUp => {
                process.caller.first_fetched_at.get_or_insert(now);
                process.caller.fetched_at = now;
                return Ok(());
            }
            Notice::Delivered => {}
            Notice::SlowHosts(all) => {
                let is_moving = |it: &&SlowHost| it.remedy == Remedy::Moving;
                ensure!(
                    all.iter().filter(is_moving).count() <= 1,
                    "promise 36: two hosts move at once: {all:?}"
                );
                if let Some(moving) = all.iter().find(is_moving) {
                    let state = &process.caller.commit_state;
                    let resumes_from = match self.resumption {
                        Some(Resumption::Commit) => state.kept().last().map(|it| it.round),
                        Some(Resumption::Checkpoint) => state.checkpoint().map(|it| it.round),
                        Some(Resumption::Unknown) | None => None,
                    };
                    let is_stale = state.decided().next() != moving.round;
                    ensure!(
                        resumes_from == Some(state.last_commit()) || is_stale,
                        "promise 36: the program could not resume from where {moving}"
                    );
                    let topology = process.roster.as_ref().expect("a roster comes first").topology();
                    let ranks = topology.members(topology.host(moving.rank)).iter().take(Fault::MAX_LISTED);
                    self.judge.rehearsals.insert(moving.round, ranks.copied().collect());
                }
                process.slow_hosts = all;
            }
            Notice::Joined { .. } => {
                process.caller.has_joined = true;
                process.caller.requests.extend(self.resumption.map(Request::Resumes));
                let lacking = self.lacking(pid).into_iter().find(|&id| !self.judge.losses.may_have_lost(id));
                ensure!(lacking.is_none(), "promise 9: {} has joined without {lacking:?}", self.name(pid));
            }
            Notice::Answer(_, Answer::Closed) => _ = process.exit.get_or_insert((Exit::Closed, now)),
            Notice::Answer(ticket, answer) => {
                if let Answer::Committed { stats, .. } | Answer::Gathered(_, stats) = &answer {
                    self.judge.stats(stats)?;
                    process.merged = (stats.entries_merged, stats.weight);
                    process.judged = (stats.link_speed, stats.plan_bytes);
                    process.finish = Finish::of(stats);
                    process.repairs =
                        [process.repairs[0] + stats.resends, process.repairs[1] + stats.detours];
                }
                process.caller.answered(&mut self.judge, ticket, answer)?
            }
            Notice::Stopped(stop) => {
                let node =
                    process.node.as_ref().filter(|_| matches!(stop, coscatter_base::Stop::Superseded { .. }));
                process.last_leases = node.and_then(|it| Some((it.last_leases()?, now)));
                self.processes[pid].had_cause = self.has_cause(pid, &stop);
                self.processes[pid].exit = Some((Exit::Stopped(stop), now));
            }
        }
        let due = if self.processes[pid].exit.is_some() { Due::Exit(pid) } else { Due::Caller(pid) };
        self.agenda.after(us(5), due);
        Ok(())
    }

    /// Tells the judge of a process that begins an epoch, and of the older incarnations in its roster.
    fn enrol(&mut self, pid: Pid, roster: &Roster) -> Result<()> {
        let superseded = self.superseded();
        let newest: Vec<Pid> = self.judge.witnesses.iter().map(|witness| witness.pid).collect();
        let is_on = |(member, member_info): (Pid, &MemberInfo)| {
            (self.processes.get(member)?.node.as_ref()?.member_info(member_info.rank) == Some(member_info))
                .then_some(member)
        };
        self.judge.joined_as_newest.extend(newest.into_iter().zip(roster.member_infos()).filter_map(is_on));
        for &member in superseded.iter().chain([&pid]) {
            let rank = self.net.ends[member].rank;
            if self.processes.member_info(member, rank) == roster.member_infos().get(rank.index()) {
                let was_replaced = self.judge.enrol(rank, member);
                // An older incarnation may begin, late, an epoch that was founded before it was replaced.
                let is_wrong = was_replaced && self.judge.checks_answers() && !superseded.contains(&pid);
                // A twin may win, but not come back once it has been replaced.
                let twin = self.judge.enrolled[rank.index()].filter(|&it| self.are_twins(member, it));
                let is_new = self.processes[member].caller.next == Round(0);
                // To begin, late, an epoch from before the twin's start is not to beat it.
                let is_late = member == pid && self.judge.joined_as_newest.contains(&member);
                self.judge.beaten.extend(twin.filter(|_| is_new && !is_late));
                let is_excused = twin.is_some_and(|twin| self.judge.beaten.contains(&twin));
                ensure!(!is_wrong || is_excused, "promise 11: {} has been let in again", self.name(member));
            }
        }
        Ok(())
    }

    fn hear_commit_state(&mut self, pid: Pid, commit_state: Arc<CommitState>) -> Result<()> {
        self.cue(pid, Cue::CommitState);
        self.digest = mix(self.digest ^ self.agenda.now.as_nanos() as u64);
        let (process, rank) = (&mut self.processes[pid], self.net.ends[pid].rank);
        let (roster, earlier) =
            (process.roster.clone().expect("a roster comes first"), &process.caller.commit_state);
        // An earlier launch had other disks.
        let had_losses =
            !self.judge.losses.is_empty() || self.judge.left_open.contains_key(&commit_state.last_commit());
        let topology = roster.topology();
        if self.scenario.fault_mix != FaultMix::Hostile {
            check_kept(rank, last_commit(earlier).as_ref(), &commit_state)?;
            check_kept(rank, process.disk.image.given.as_ref(), &commit_state)?;
        }
        if self.scenario.is_stored() && !process.disk.has_refused_last_save {
            process.disk.image.given = last_commit(&commit_state);
        }
        let checkpoints = self.judge.checkpoints.taken.len();
        let commits = self.judge.heard((pid, rank), [earlier, &commit_state], &roster)?;
        process.caller.hear(commit_state.clone());
        self.check_pools(pid)?;
        self.spoil_pools(&commit_state, &roster);
        if self.judge.checkpoints.taken.len() > checkpoints && !had_losses {
            self.check_new_checkpoint()?;
        }
        for record in commits.iter().filter(|_| self.scenario.is_stored() && !had_losses) {
            for owner in topology.ranks() {
                let (id, copies) = (record.block(owner), self.copies(record.block(owner)));
                let is_durable = copies >= topology.size().min(2) || self.judge.losses.may_have_spoiled(id);
                ensure!(is_durable, "promise 13: {id:?} committed while it was on {copies} disk(s)");
            }
        }
        Ok(())
    }
}
