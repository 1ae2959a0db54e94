//! Rival processes and partitions, in situations that rare seeds came upon. Any change deals a seed's faults
//! afresh, so here they are staged.

mod aliases;
mod backups;
mod close_starts;
mod closes;
mod copies;
mod doubts;
mod forks;
mod halves;
mod leases;
mod leftovers;
mod moves;
mod newcomers;
mod resizes;
mod seats;
mod vacated;
mod vetoes;

use super::*;
use crate::Options;
use crate::agenda::Pid;
use crate::disk::Health;
use crate::job::Exit;
use crate::judge::Submission;
use crate::umpire::{Ending, Umpire};
use coscatter_base::{CommitState, Fault, Outcome, Record, Stop};

/// A job that has committed a round. Its ranks are on the machines in `places`, with right clocks.
pub(super) fn job(places: &[usize], seed_machine: usize) -> Trial {
    job_with(Durability::Stored, places, seed_machine)
}

fn job_with(durability: Durability, places: &[usize], seed_machine: usize) -> Trial {
    let any = Scenario::new(1, &Options { ranks: Some(places.len() as u32), ..Options::default() });
    let (latency, turn, sync) = (us(200), us(50), ms(2));
    let mut trial = Trial::start(Scenario {
        fault_mix: FaultMix::Storm,
        places: places.to_vec(),
        seeds: vec![seed_machine],
        job_config: JobConfig { durability, ..any.job_config },
        timeout: ms(2000),
        hardware: Hardware {
            latency,
            turn,
            sync,
            skew: ms(0),
            link_bytes_per_s: 1 << 27,
            socket_bytes: 1 << 18,
        },
        habits: Habits { depth: 1, rest_after: Some(Round(0)), ..Habits::default() },
        ..any
    })
    .unwrap();
    let round = trial.call();
    trial.commit(round).unwrap();
    trial
}

impl Trial {
    pub(super) fn declaring_every_loss(mut self) -> Trial {
        self.job.declares_every_loss = true;
        self
    }

    pub(super) fn pass(&mut self, time: Duration) {
        let end = self.now() + time;
        self.until("time to pass", |job| job.agenda.now >= end).unwrap();
    }

    pub(super) fn start_afresh(&mut self, rank: u32, machine: usize) -> Pid {
        let disk = Disk::empty(&mut self.job.agenda.rng);
        self.job.start(Rank(rank), machine, disk);
        self.job.lose_disk(Rank(rank), false);
        self.job.newest(Rank(rank))
    }

    /// The wall clocks of the processes that start from now on are ahead by up to this.
    pub(super) fn skew(&mut self, skew: Duration) {
        let hardware = Hardware { skew, ..self.job.scenario.hardware };
        self.job.scenario = Scenario { hardware, ..Scenario::clone(&self.job.scenario) }.into();
    }

    pub(super) fn await_join(&mut self, pid: Pid) {
        let is_over = |job: &Job| job.processes[pid].caller.has_joined || job.processes[pid].exit.is_some();
        self.until("a join", is_over).unwrap();
        assert_eq!(self.job.processes[pid].exit, None);
    }

    pub(super) fn sever(&mut self, near: &[usize], far: &[usize]) -> Cut {
        let cut = Cut { sides: [near.to_vec(), far.to_vec()], one_way: false, refuses: false };
        self.job.net.cuts.push(cut.clone());
        cut
    }
}

/// An older process of rank 1 sleeps unheard while a newer one joins. It wakes after rank 0 has restarted.
///
/// Either the member sleeps on, or it wakes a little later and rank 0's machine has booted again.
fn wake_after_the_only_witness_restarts(member_sleeps: bool) {
    let mut trial = job(&[0, 1], 0);
    trial.job.kill(1);
    let older = trial.start_afresh(1, 1);
    trial.job.set_paused(older, true);
    trial.pass(ms(2000));
    let member = trial.start_afresh(1, 1);
    trial.await_join(member);
    trial.pass(ms(1000));
    // The member's posts must not be what tells the new rank 0 of it.
    trial.job.set_paused(member, true);
    trial.job.net.machines[0].is_down = !member_sleeps;
    trial.job.kill(0);
    trial.pass(ms(5000));
    let disk = std::mem::take(&mut trial.job.processes[0].disk);
    trial.job.start(Rank(0), 0, disk);
    trial.job.set_paused(older, false);
    trial.pass(ms(700));
    trial.job.set_paused(member, member_sleeps);
    trial.pass(ms(10_000));
    let exit = trial.job.processes[older].exit.clone().map(|(exit, _)| exit);
    assert_eq!(exit, Some(Exit::Stopped(Stop::Superseded { rank: Rank(1) })));
    assert!(!trial.job.processes[older].caller.has_joined);
}

#[test]
fn a_sleeping_member_keeps_its_rank_when_all_who_saw_it_join_have_restarted() {
    wake_after_the_only_witness_restarts(true);
}

#[test]
fn a_member_that_answers_keeps_its_rank_when_all_who_saw_it_join_have_lost_power() {
    wake_after_the_only_witness_restarts(false);
}

#[test]
fn a_restart_succeeds_a_dead_member_that_joined_by_a_late_post() {
    let mut trial = job(&[0, 1, 2, 3], 3);
    trial.job.kill(1);
    // The post that wins it the rank lies for 3 s with a seed that sleeps, and no later one arrives.
    let member = trial.start_afresh(1, 1);
    trial.pass(ms(5));
    trial.job.set_paused(3, true);
    trial.pass(ms(50));
    let cut = trial.sever(&[1], &[3]);
    trial.pass(ms(1500));
    let restart = trial.start_afresh(1, 4);
    trial.job.set_paused(restart, true);
    trial.pass(ms(1500));
    trial.job.set_paused(3, false);
    trial.await_join(member);
    trial.job.kill(member);
    trial.pass(ms(1000));
    trial.job.net.heal(trial.now(), &cut);
    trial.job.set_paused(restart, false);
    trial.await_join(restart);
}

#[test]
fn a_rank_that_slept_through_a_handover_begins_that_epoch_before_any_rank_begins_the_next() {
    // Rank 6 is no voter, and hears of outcomes from rank 5.
    let mut trial = job(&[0, 1, 2, 3, 4, 5, 5], 0);
    let is_in = |job: &Job, pid: Pid, member: Pid| {
        let (roster, end) = (job.processes[pid].roster.as_ref(), &job.net.ends[member]);
        roster.is_some_and(|roster| roster.member_infos()[end.rank.index()].address == end.address)
    };
    trial.job.kill(1);
    let first = trial.start_afresh(1, 1);
    // Its parent passes on its promise, and dies before the old log has handed over.
    while !is_in(&trial.job, 0, first) {
        trial.advance().unwrap();
    }
    trial.job.kill(5);
    trial.job.set_paused(6, true);
    trial.pass(ms(100));
    assert!(is_in(&trial.job, first, first) && !is_in(&trial.job, 6, first));
    let second = trial.start_afresh(5, 5);
    trial.pass(ms(100));
    trial.job.set_paused(6, false);
    while !is_in(&trial.job, 0, second) {
        trial.advance().unwrap();
    }
    assert!(is_in(&trial.job, 6, first));
}

#[test]
fn a_round_fails_when_two_ranks_have_no_way_to_each_other_though_most_voters_reach_both() {
    let mut trial = job(&[0, 1, 2, 3, 4], 0);
    trial.sever(&[0], &[1, 3, 4]);
    trial.sever(&[1], &[2]);
    trial.call();
    let took = trial.until("a failure", |job| job.judge.failures > 0).unwrap();
    assert!(took < trial.job.scenario.timeout + ms(12_000), "{took:?}");
}

#[test]
fn a_partition_that_heals_at_any_moment_never_names_a_rank_of_the_side_with_most_voters() {
    let mut failures = 0;
    for (lasts, refuses) in
        (0..60).flat_map(|nth| [(ms(2200 + 25 * nth), false), (ms(5000 + 25 * nth), true)])
    {
        let mut trial = job(&[0, 0, 1, 1, 2, 2, 3, 3], 0);
        let near = lasts.as_millis() as usize % 4;
        let cut =
            Cut { sides: [vec![near], (0..6).filter(|&it| it != near).collect()], one_way: false, refuses };
        trial.job.judge.blameless = (0..8).filter(|rank| *rank as usize / 2 != near).map(Rank).collect();
        trial.job.net.cuts.push(cut.clone());
        trial.call();
        trial.pass(lasts);
        trial.job.net.heal(trial.now(), &cut);
        trial.pass(ms(6000));
        failures += trial.job.judge.failures.min(1);
    }
    assert!((1..120).contains(&failures), "{failures} of 120 partitions failed a round");
}

#[test]
fn a_host_that_stays_cut_off_is_named_in_time_though_another_comes_back_as_the_timeout_ends() {
    for lasts in (0..40).map(|nth| ms(1800 + 25 * nth)) {
        let mut trial = job(&[0, 1, 2, 3, 4], 0);
        trial.job.judge.blameless = [0, 2, 4].map(Rank).into();
        let healing = trial.sever(&[1], &[0, 2, 3, 4]);
        trial.sever(&[3], &[0, 1, 2, 4]);
        trial.call();
        trial.pass(lasts);
        trial.job.net.heal(trial.now(), &healing);
        trial.pass(ms(4000) - lasts);
        assert!(trial.job.judge.failures > 0, "no failure within the timeout plus 2 s, healed at {lasts:?}");
    }
}

#[test]
fn a_half_open_link_from_a_dead_process_does_not_keep_out_a_successor_whose_clock_is_behind() {
    let mut trial = job(&[0, 1], 0);
    trial.job.kill(0);
    trial.job.kill(1);
    let restart = |trial: &mut Trial, old: Pid, skew| {
        trial.skew(skew);
        restart(&mut trial.job, old, Fate::Intact, false);
        trial.job.processes.len() - 1
    };
    let waiter = restart(&mut trial, 1, ms(0));
    let ahead = restart(&mut trial, 0, ms(1 << 30));
    while trial.job.net.neighbours(waiter).is_empty() {
        trial.advance().unwrap();
    }
    // Neither its membership check nor its hang-up arrives.
    let cut = trial.sever(&[0], &[1]);
    trial.job.kill(ahead);
    trial.pass(ms(6000));
    trial.job.net.heal(trial.now(), &cut);
    assert_eq!(trial.job.net.neighbours(waiter), [Rank(0)]);
    let successor = restart(&mut trial, ahead, ms(0));
    trial.await_join(successor);
}

#[test]
fn a_death_is_heard_with_time_to_spare_also_if_it_parts_the_leader_from_the_tree() {
    for (victim, phase) in (0..5).flat_map(|victim| (0..12).map(move |nth| (victim, ms(19 * nth)))) {
        let mut trial = job(&[0, 1, 0, 1, 0], 0);
        // Another rank than the root takes the lead.
        trial.job.set_paused(0, true);
        trial.pass(ms(1500));
        trial.job.set_paused(0, false);
        trial.pass(ms(1000) + phase);
        let leader = trial.job.processes[0].node.as_ref().unwrap().status().leader;
        assert!(leader > Some(Rank(0)));
        if leader == Some(Rank(victim as u32)) {
            continue;
        }
        trial.job.kill(victim);
        trial.call();
        let have_heard = |job: &Job| job.judge.witnesses.iter().all(|it| !it.is_alive || it.blame.is_some());
        let took = trial.until("a failure", have_heard).unwrap();
        assert!(took < ms(750), "the death of rank {victim} took {took:?} of the promised 1 s");
    }
}

/// Two of three voters are cut off and replaced. They fail rounds up to 5, while the job's callers sleep.
fn leave_a_replaced_majority_ahead() -> Trial {
    let mut trial = job(&[0, 1, 2], 2).declaring_every_loss();
    trial.sever(&[0, 1], &[2, 3, 4]);
    let members = [trial.start_afresh(0, 3), trial.start_afresh(1, 4), 2];
    members.iter().for_each(|&pid| trial.await_join(pid));
    members.iter().for_each(|&pid| trial.job.set_paused(pid, true));
    trial.call();
    trial.job.habits.rest_after = Some(Round(5));
    trial.until("failures", |job| job.processes[0].caller.commit_state.decided() >= Round(5)).unwrap();
    members.iter().for_each(|&pid| trial.job.set_paused(pid, false));
    trial
}

#[test]
fn a_replaced_majority_commits_nothing_and_the_job_commits_under_the_numbers_that_it_failed() {
    let mut trial = leave_a_replaced_majority_ahead();
    trial.commit(Round(5)).unwrap();
    assert_eq!(trial.job.processes[0].caller.commit_state.kept().last().unwrap().round, Round(1));
}

#[test]
fn a_commit_of_writes_that_a_replaced_majority_heard_fail_is_caught() {
    let Trial { mut job } = leave_a_replaced_majority_ahead();
    let (earlier, roster) =
        (job.processes[2].caller.commit_state.clone(), job.processes[2].roster.clone().unwrap());
    let (mut forged, record) = (CommitState::clone(&earlier), earlier.kept()[0]);
    forged.push(Outcome::Committed(Record { round: earlier.decided().next(), ..record }), 2);
    let error = job.judge.heard((2, Rank(2)), [&earlier, &forged], &roster).unwrap_err();
    assert!(format!("{error:#}").contains("heard it fail"), "{error:#}");
}

#[test]
fn a_close_with_the_calls_that_a_replaced_majority_heard_fail_is_caught() {
    let Trial { mut job } = leave_a_replaced_majority_ahead();
    let (earlier, roster) =
        (job.processes[2].caller.commit_state.clone(), job.processes[2].roster.clone().unwrap());
    let mut forged = CommitState::clone(&earlier);
    forged.push(Outcome::Closed, 2);
    (0..3).for_each(|pid| job.judge.called(pid, Rank(pid as u32), forged.decided(), Submission::Close));
    let error = job.judge.heard((2, Rank(2)), [&earlier, &forged], &roster).unwrap_err();
    assert!(format!("{error:#}").contains("heard it fail"), "{error:#}");
}

#[test]
fn a_replaced_process_that_hears_a_round_fail_and_then_commit_is_caught() {
    let mut trial = leave_a_replaced_majority_ahead();
    trial.commit(Round(5)).unwrap();
    let Trial { mut job } = trial;
    let (old, jobs) = (&job.processes[0], &job.processes[2].caller.commit_state);
    let heard = job.judge.heard((0, Rank(0)), [&old.caller.commit_state, jobs], old.roster.as_ref().unwrap());
    assert!(format!("{:#}", heard.unwrap_err()).contains("heard it fail"));
}

#[test]
fn a_job_goes_on_when_the_only_disk_that_saved_a_run_of_vetoes_is_lost() {
    for (fate, phase) in [Fate::Empty, Fate::Old].into_iter().flat_map(|it| (0..12).map(move |nth| (it, nth)))
    {
        // Rank 5 is no voter. It survives, but cannot vouch for a round in which it has voted yes.
        let mut trial = job(&[0, 1, 2, 3, 4, 4], 0);
        for pid in 0..4 {
            trial.job.processes[pid].disk.health = Health::Failing;
            trial.job.judge.bad_disks.insert(Rank(pid as u32));
            trial.job.judge.losses.fail(Rank(pid as u32));
        }
        trial.call();
        trial.job.habits.rest_after = None;
        trial.until("failures", |job| job.judge.failures > phase + 3).unwrap();
        trial.pass(ms(8));
        (0..5).for_each(|pid| trial.job.kill(pid));
        (0..5)
            .for_each(|pid| restart(&mut trial.job, pid, if pid == 4 { fate } else { Fate::Intact }, false));
        trial.await_join(6);
        trial.until("a commit", |job| job.judge.commits > 1).unwrap();
    }
}

#[test]
fn an_epoch_config_made_with_a_replaced_process_and_never_begun_does_not_undo_its_successors_commits() {
    for phase in 0..12 {
        let mut trial = job(&[0, 1], 0).declaring_every_loss();
        // Which of two epochs has the greater id is chance, so each run has another rank 0.
        trial.pass(ms(50 * phase));
        trial.job.kill(0);
        restart(&mut trial.job, 0, Fate::Intact, false);
        trial.await_join(2);
        trial.job.set_paused(1, true);
        trial.pass(ms(1500));
        let member = trial.start_afresh(1, 1);
        trial.await_join(member);
        let round = trial.call();
        trial.commit(round).unwrap();
        // Nobody is left who remembers the member, and the replaced process reaches the new rank 0 first.
        trial.job.set_paused(member, true);
        trial.job.kill(2);
        let founder = trial.start_afresh(0, 0);
        trial.job.set_paused(1, false);
        // Its first save is the promise, and its second the epoch config.
        let is_installing = |disk: &Disk| disk.image.saved.is_some() && !disk.queue.is_empty();
        while !is_installing(&trial.job.processes[founder].disk) {
            trial.advance().unwrap();
        }
        trial.job.kill(1);
        trial.job.set_paused(member, false);
        trial.await_join(founder);
        assert_eq!(trial.job.processes[founder].caller.commit_state.kept().last().unwrap().round, round);
    }
}

#[test]
fn the_umpire_does_not_read_from_a_rank_that_it_has_just_restarted() {
    let mut trial = job_with(Durability::Bare, &[0, 1, 2], 0);
    trial.job.kill(1);
    trial.skew(ms(1 << 30));
    let twin = trial.start_afresh(1, 3);
    trial.job.set_paused(twin, true);
    trial.skew(ms(0));
    let newer = trial.start_afresh(1, 1);
    trial.await_join(newer);
    trial.call();
    trial.job.habits = Habits { think: ms(200), depth: 1, ..Habits::default() };
    let (job, wake_at) = (&mut trial.job, ms(8000));
    let mut umpire = Umpire::new(job);
    let ending = loop {
        let due = job.agenda.advance().unwrap();
        if due == Due::Umpire {
            job.set_paused(twin, job.agenda.now < wake_at);
            if let Some(ending) = umpire.attend(job, true).unwrap() {
                break ending;
            }
            let is_reading = job.processes[0].caller.has_errands();
            assert!(!is_reading || job.processes[job.newest(Rank(1))].caller.has_joined);
        }
        job.attend(due).unwrap();
    };
    assert_eq!(ending, Ending::Closed);
    assert!(job.newest(Rank(1)) > newer, "the twin should have stopped the newer process");
}

#[test]
fn a_twin_that_begins_its_own_old_epoch_late_is_not_taken_for_the_winner() {
    for seed in 0..24 {
        let mut trial = job(&[0, 1, 2], 0);
        trial.job.agenda.rng.seed(seed);
        trial.job.kill(1);
        trial.skew(ms(1 << 30));
        let twin = trial.start_afresh(1, 1);
        while trial.job.judge.failures == 0 {
            trial.advance().unwrap();
        }
        // It stops with the news read, but not handled. What is still in a socket can be lost when rank 0 hangs up.
        trial.job.agenda.after(ms(1), Due::Umpire);
        while let Some(due) = trial.job.agenda.advance().filter(|due| *due != Due::Umpire) {
            if due != Due::Turn(twin) {
                trial.job.attend(due).unwrap();
            }
        }
        trial.job.set_paused(twin, true);
        assert!(trial.job.processes[twin].roster.is_none());
        trial.skew(ms(0));
        let newer = trial.start_afresh(1, 3);
        trial.await_join(newer);
        trial.job.set_paused(twin, false);
        trial.until("its epoch", |job| job.processes[twin].caller.next > Round(0)).unwrap();
        assert!(trial.job.are_twins(twin, newer) && trial.job.judge.beaten.is_empty());
    }
}

/// "No failure names a rank of the side with most voters", and a pause "shorter than the timeout only delays".
#[test]
fn a_short_pause_as_a_partition_heals_gets_no_rank_of_the_larger_side_named() {
    let mut named = Vec::new();
    for (pause, lasts) in (0..20).flat_map(|nth| [ms(0), ms(1500)].map(|it| (it, ms(2200 + 25 * nth)))) {
        // The timeout is 2 s. Three of the five voters are on hosts 1 to 3.
        let mut trial = job(&[0, 0, 1, 1, 2, 2, 3, 3], 0);
        let cut = trial.sever(&[0], &[1, 2, 3, 4, 5]);
        trial.call();
        trial.pass(lasts);
        trial.job.net.heal(trial.now(), &cut);
        trial.job.set_paused(2, true);
        trial.pass(pause);
        trial.job.set_paused(2, false);
        trial.pass(ms(6000));
        let outcome = trial.job.processes[4].caller.commit_state.outcome(Round(2));
        if outcome == Some(Outcome::Failed(Fault::Unreachable { rank: Rank(2) })) {
            named.push((lasts, pause));
        }
    }
    assert!(named.is_empty(), "rank 2 was named after these partitions and pauses: {named:?}");
}
