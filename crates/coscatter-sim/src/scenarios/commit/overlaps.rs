//! Faults that strike while the job is still recovering from others, staged step by step.

use crate::agenda::Pid;
use crate::job::Exit;
use crate::net::MemberInfos;
use crate::scenarios::recovery::job;
use crate::scenarios::*;
use coscatter_base::Stop;

impl Trial {
    pub(crate) fn step_until(&mut self, is_done: impl Fn(&Job) -> bool) {
        let end = self.now() + ms(60_000);
        while !is_done(&self.job) {
            assert!(self.now() < end, "waited for a minute");
            self.advance().unwrap();
        }
    }

    /// Stops at the very step in which the process begins its next epoch.
    fn await_epoch(&mut self, pid: Pid) {
        let last = self.job.processes[pid].roster.clone().unwrap();
        self.step_until(|job| {
            job.processes[pid].roster.as_ref().is_some_and(|it| it.member_infos() != last.member_infos())
        });
    }

    /// Starts rank 0 with a clock that is up to `skew` ahead, and lets its membership check reach rank 3.
    fn start_proposer(&mut self, skew: Duration) -> Pid {
        self.skew(skew);
        let pid = self.start_afresh(0, 0);
        self.step_until(|job| {
            job.processes.member_info(3, Rank(0)) == job.processes.member_info(pid, Rank(0))
        });
        pid
    }
}

/// Three processes of rank 0 die in turn. The last had the greatest name, which links now insist on, and only
/// then does the old log begin the epoch that the first proposed.
fn begin_the_epoch_of_a_lesser_name(seed_machine: usize) -> Trial {
    let mut trial = job(&[0, 1, 2, 3, 4], seed_machine);
    let leader = |job: &Job| job.processes[3].node.as_ref().unwrap().status().leader;
    trial.job.kill(0);
    trial.job.set_paused(1, true);
    trial.step_until(|job| leader(job) == Some(Rank(2)));
    trial.job.set_paused(1, false);
    trial.pass(ms(1000));

    // Rank 1 is the last to promise, and the only one to hear the order to hand over. It does not lead.
    let first = trial.start_proposer(ms(0));
    trial.step_until(|job| !job.processes[1].disk.queue.is_empty());
    trial.job.set_paused(1, true);
    trial.pass(ms(50));
    let cut = trial.sever(&[0], &[2, 3, 4]);
    trial.job.set_paused(1, false);
    trial.pass(ms(20));
    trial.job.kill(first);
    // Until TCP has given up on what the dead process sent.
    trial.pass(ms(6000));
    trial.job.net.heal(trial.now(), &cut);
    // The third settles only with the second. Rank 1 would tell it of the first.
    let second = trial.start_proposer(ms(0));
    trial.job.kill(second);
    trial.pass(ms(1500));
    let cut = trial.sever(&[0], &[1]);
    let third = trial.start_proposer(ms(1 << 30));
    trial.job.kill(third);
    trial.pass(ms(6000));
    trial.job.net.heal(trial.now(), &cut);

    trial.job.set_paused(2, true);
    trial.await_epoch(3);
    trial.job.set_paused(2, false);
    trial.pass(ms(3000));
    let member = &trial.job.processes[3].roster.as_ref().unwrap().member_infos()[0];
    assert!(member.incarnation < trial.job.processes.member_info(3, Rank(0)).unwrap().incarnation);
    trial
}

#[test]
fn a_restart_passes_the_name_of_a_dead_process_that_lost_its_rank_to_an_earlier_member() {
    // If rank 0 is the only seed, nobody hears its claim, and so nobody can refuse it.
    for seed_machine in [3, 0] {
        let mut trial = begin_the_epoch_of_a_lesser_name(seed_machine);
        trial.skew(ms(0));
        let restart = trial.start_afresh(0, 0);
        trial.await_join(restart);
    }
}

#[test]
fn a_rank_that_begins_an_epoch_late_under_a_replaced_parent_hears_of_a_death_within_1_s() {
    for late in (0..10).map(|nth| ms(100 * nth)) {
        // Rank 7 is no voter, and hears of outcomes from rank 6, which dies before it has passed on the new epoch.
        let mut trial = job(&[0, 0, 0, 1, 1, 1, 2, 2, 2], 0);
        trial.job.kill(2);
        restart(&mut trial.job, 2, Fate::Intact, false);
        trial.await_epoch(0);
        trial.job.set_paused(7, true);
        trial.job.kill(6);
        restart(&mut trial.job, 6, Fate::Intact, false);
        let (death, decided) = (trial.now(), trial.job.judge.witnesses[0].decided);
        trial.job.kill(3);
        trial.pass(late);
        trial.job.set_paused(7, false);
        trial.step_until(|job| job.judge.witnesses[7].blame.is_some_and(|(round, _)| round > decided));
        assert!(trial.now() < death + ms(1000), "{late:?} late, it heard after {:?}", trial.now() - death);
    }
}

#[test]
fn a_process_that_a_member_beats_by_age_and_by_wall_clock_stays_out_when_an_older_twin_has_won() {
    for rank in [0, 1] {
        // The first beats the third by its wall clock, and the second started after the first.
        let mut trial = job(&[0, 1, 2, 3], 3);
        trial.job.kill(rank as Pid);
        let [first, second, third] = [ms(1 << 36), ms(0), ms(1 << 20)].map(|skew| {
            trial.skew(skew);
            let pid = trial.start_afresh(rank, 4);
            trial.job.set_paused(pid, true);
            trial.pass(ms(100));
            pid
        });
        assert!(trial.job.are_twins(first, third) && !trial.job.are_twins(second, third));
        trial.job.set_paused(third, false);
        trial.await_join(third);
        trial.job.kill(third);
        trial.job.set_paused(first, false);
        trial.await_join(first);
        trial.job.set_paused(second, false);
        trial.pass(ms(10_000));
        let exit = |pid: Pid| trial.job.processes[pid].exit.clone().map(|(exit, _)| exit);
        assert_eq!(exit(second), Some(Exit::Stopped(Stop::Superseded { rank: Rank(rank) })));
        assert_eq!(exit(first), None);
    }
}

/// Rank 7 restarts, and then rank 5, while the old log is still saving the first handover. Rank 7 dies after the membership check.
///
/// If that is held up at rank 5, its child answers from the new epoch, though the voters have answered from the old one.
fn kill_a_rank_in_the_second_of_two_recoveries(is_held_up: bool) {
    // Ranks 0 to 4 are the voters, and are left alone. Rank 6 is the child of rank 5.
    let mut trial = job(&[0, 1, 2, 3, 4, 5, 5, 0], 1);
    let stall = |trial: &mut Trial, time| (0..5).for_each(|pid| trial.job.processes[pid].disk.stall = time);
    let knows = |job: &Job, pid: Pid, newer: Pid| {
        let rank = job.net.ends[newer].rank;
        job.processes.member_info(pid, rank) == job.processes.member_info(newer, rank)
    };
    let old = trial.job.processes[0].roster.clone().unwrap();
    let has_moved_on = |job: &Job, pid: Pid| {
        job.processes[pid].roster.as_ref().is_some_and(|it| it.member_infos() != old.member_infos())
    };
    trial.job.kill(7);
    trial.pass(ms(2000));
    stall(&mut trial, ms(300));
    let first = trial.start_afresh(7, 0);
    trial.step_until(|job| knows(job, 0, first));
    // The promises take one stall, and the handover's entry the next.
    trial.pass(ms(330));
    trial.job.kill(5);
    let second = trial.start_afresh(5, 5);
    trial.step_until(|job| knows(job, 0, second));
    trial.job.set_paused(second, is_held_up);
    trial.pass(ms(1));
    stall(&mut trial, ms(0));
    assert!((0..5).all(|pid| knows(&trial.job, pid, second) && !has_moved_on(&trial.job, pid)));
    trial.job.set_paused(first, true);
    trial.step_until(|job| has_moved_on(job, 6));
    trial.job.set_paused(second, false);
    trial.pass(ms(100));

    trial.job.kill(first);
    let round = trial.call();
    let has_heard = |job: &Job, rank: usize| job.judge.witnesses[rank].decided >= round;
    trial.pass(ms(30_000));
    let status = trial.job.processes[0].node.as_ref().unwrap().status();
    assert!((0..5).all(|rank| has_heard(&trial.job, rank)), "round {round} is open after 30 s: {status}");
}

#[test]
fn rounds_fail_for_a_death_in_a_recovery_whose_membership_check_straddles_the_last_handover() {
    kill_a_rank_in_the_second_of_two_recoveries(false);
    println!("with a prompt roll call the round fails");
    kill_a_rank_in_the_second_of_two_recoveries(true);
}

/// The leader alone hears that its log has handed over. It saves the new epoch, and is restarted before there is another leader.
///
/// So only its disk tells of that epoch, which all other voters have promised. Rank 5 dies after the membership check.
#[test]
fn rounds_fail_for_a_death_in_a_recovery_whose_membership_check_straddles_a_handover_that_only_a_disk_knows()
{
    let mut trial = job(&[0, 1, 2, 3, 4, 4], 1);
    let stall = |trial: &mut Trial, time| (1..5).for_each(|pid| trial.job.processes[pid].disk.stall = time);
    let knows = |job: &Job, pid: Pid, newer: Pid| {
        let rank = job.net.ends[newer].rank;
        job.processes.member_info(pid, rank) == job.processes.member_info(newer, rank)
    };
    let old = trial.job.processes[1].roster.clone().unwrap();
    trial.job.kill(5);
    trial.pass(ms(2000));
    stall(&mut trial, ms(100));
    let victim = trial.start_afresh(5, 4);
    trial.step_until(|job| knows(job, 0, victim));
    // The promises take one stall, and the handover's entry the next.
    trial.pass(ms(150));
    stall(&mut trial, ms(0));
    let cut = Cut { sides: [vec![0], vec![1, 2, 3, 4]], one_way: true, refuses: false };
    // The acknowledgements are on their way when the cut begins.
    trial.job.set_paused(0, true);
    trial.pass(ms(80));
    trial.job.net.cuts.push(cut);
    trial.job.set_paused(0, false);
    trial.await_epoch(0);
    trial.pass(ms(10));
    trial.job.kill(0);
    let disk = std::mem::take(&mut trial.job.processes[0].disk);
    trial.job.start(Rank(0), 5, disk);
    let leader = trial.job.newest(Rank(0));
    trial.job.processes[victim].disk.stall = ms(1000);
    trial.step_until(|job| knows(job, victim, leader));
    assert!((1..5).all(|pid| trial.job.processes[pid].roster.as_ref().unwrap().member_infos() == old.member_infos()));
    trial.pass(ms(100));

    trial.job.kill(victim);
    let round = trial.call();
    trial.pass(ms(30_000));
    let status = trial.job.processes[1].node.as_ref().unwrap().status();
    let has_heard = |rank: usize| trial.job.judge.witnesses[rank].decided >= round;
    assert!((1..5).all(has_heard), "round {round} is open after 30 s: {status}");
}
