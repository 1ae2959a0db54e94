//! Rival processes and partitions, in situations that rare seeds came upon. Any change deals a seed's faults
//! afresh, so here they are staged.

use super::*;
use crate::Options;
use crate::agenda::Pid;
use crate::job::Exit;
use coscatter_core::model::Stop;

/// A job that has committed a round. Its ranks are on the machines in `places`, with right clocks.
fn job(places: &[usize], seed_machine: usize) -> Trial {
    let any = Scenario::new(1, &Options { ranks: Some(places.len() as u32), ..Options::default() });
    let (latency, turn, sync) = (us(200), us(50), ms(2));
    let mut trial = Trial::start(Scenario {
        weather: Weather::Storm,
        places: places.to_vec(),
        seeds: vec![seed_machine],
        terms: Terms { durability: Durability::Stored, ..any.terms },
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
    fn pass(&mut self, time: Duration) {
        let end = self.now() + time;
        self.until("time to pass", |job| job.agenda.now >= end).unwrap();
    }

    fn start_afresh(&mut self, rank: u32, machine: usize) -> Pid {
        let disk = Disk::empty(&mut self.job.agenda.rng);
        self.job.start(Rank(rank), machine, disk);
        self.job.lose_disk(Rank(rank), false);
        self.job.newest(Rank(rank))
    }

    fn await_join(&mut self, pid: Pid) {
        let is_over = |job: &Job| job.processes[pid].caller.has_joined || job.processes[pid].exit.is_some();
        self.until("a join", is_over).unwrap();
        assert_eq!(self.job.processes[pid].exit, None);
    }

    fn sever(&mut self, near: &[usize], far: &[usize]) -> Cut {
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
        roster.is_some_and(|roster| roster.cards()[end.rank.index()].address == end.address)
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
    trial.until("a failure", |job| job.judge.failures > 0).unwrap();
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
        let scenario = &trial.job.scenario;
        let hardware = Hardware { skew, ..scenario.hardware };
        trial.job.scenario = Scenario { hardware, ..Scenario::clone(scenario) }.into();
        restart(&mut trial.job, old, Fate::Intact, false);
        trial.job.processes.len() - 1
    };
    let waiter = restart(&mut trial, 1, ms(0));
    let ahead = restart(&mut trial, 0, ms(1 << 30));
    while trial.job.net.neighbours(waiter).is_empty() {
        trial.advance().unwrap();
    }
    // Neither its roll call nor its hang-up arrives.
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
