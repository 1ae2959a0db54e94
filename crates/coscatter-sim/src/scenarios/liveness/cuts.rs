//! A rank is killed some time after a cut: before any detour is taken, or while one leads through it.

use crate::job::Process;
use crate::scenarios::*;
use coscatter_base::{Fault, Outcome};

/// What the death of the log's leader may add, of the promised 2 s. An election can take two tries.
const ELECTION: Duration = ms(1500);

/// A job that has committed a round and has just been let begin another, on hosts with so many `ranks`.
fn job(ranks: &[usize], timeout: Duration, writes: usize) -> Trial {
    let size = Size { hosts: ranks.len(), writes, policy: Policy::Adaptive, planted: None };
    let places = ranks.iter().enumerate().flat_map(|(host, &ranks)| vec![host; ranks]).collect();
    let mut scenario = size.scenario(places);
    (scenario.timeout, scenario.hardware.link_bytes_per_s) = (timeout, 1_000_000);
    let mut trial = Trial::start(scenario).unwrap();
    let round = trial.call();
    trial.commit(round).unwrap();
    trial.call();
    trial
}

/// Cuts two hosts apart, and kills `victim` after `age`. Gives the time until all have heard, less any election.
fn time_to_hear(mut trial: Trial, hosts: [usize; 2], age: Duration, victim: u32) -> Duration {
    trial.cut(hosts);
    trial.pass_time(age).unwrap();
    let follows = |it: &Process| it.node.as_ref().unwrap().status().leader == Some(Rank(victim));
    let election = ELECTION * u32::from(trial.job.processes.iter().any(follows));
    trial.job.kill(victim as usize);
    trial.call();
    let have_heard = |job: &Job| {
        let mut survivors = job.judge.witnesses.iter().filter(|it| it.is_alive);
        survivors.all(|it| it.blame.is_some_and(|(_, named)| named == Rank(victim)))
    };
    trial.until("a failure", have_heard).unwrap().saturating_sub(election)
}

/// Tries every combination in a job of its own, and holds it to `limit`, of the promised 1 s.
fn sweep(job: impl Fn() -> Trial, cuts: &[[usize; 2]], ages_ms: &[u64], victims: &[u32], limit: Duration) {
    let mut late = Vec::new();
    for (&hosts, &age) in cuts.iter().flat_map(|cut| ages_ms.iter().map(move |age| (cut, age))) {
        for &victim in victims {
            let took = time_to_hear(job(), hosts, ms(age), victim);
            if took >= limit {
                late.push(format!("rank {victim}, {age} ms after a cut of {hosts:?}, took {took:.2?}"));
            }
        }
    }
    assert!(late.is_empty(), "{late:#?}");
}

/// "If a third host reaches both, traffic takes a detour and rounds commit."
#[test]
fn a_host_that_reaches_only_one_other_is_gone_round_through_that() {
    for hosts in [8, 16, 32, 200] {
        let size = Size { hosts, writes: 2000, policy: Policy::Adaptive, planted: None };
        let mut trial = Trial::start(size.scenario((0..hosts).collect())).unwrap();
        trial.step().unwrap();
        trial.sever(&[hosts - 1], &Vec::from_iter((0..hosts - 1).filter(|&host| host != 2)));
        let round = trial.call();
        trial.commit(round).unwrap_or_else(|error| panic!("{hosts} hosts: {error}"));
    }
}

#[test]
fn a_death_is_heard_with_time_to_spare_also_if_a_detour_led_through_the_victim() {
    let job = || job(&[2; 4], ms(2000), 1000);
    sweep(job, &[[0, 1], [0, 3], [1, 2]], &[1700, 2400], &[0, 1, 2, 3, 4, 5, 6, 7], ms(600));
}

#[test]
fn a_death_is_heard_with_time_to_spare_also_if_the_leader_needs_the_voters_behind_a_fresh_cut() {
    let job = || job(&[2; 3], ms(10_000), 100);
    sweep(job, &[[0, 1], [0, 2], [1, 2]], &[0, 100, 700, 1500, 2600], &[0, 1, 2, 3, 4, 5], ms(600));
}

#[test]
fn a_death_is_heard_with_time_to_spare_also_by_the_victims_child_behind_a_fresh_cut() {
    let topology = Topology::new((0..36).map(|rank| rank / 2));
    assert!(topology.parent(Rank(18)) == Some(Rank(2)) && !topology.voters().contains(&Rank(18)));
    for hosts in [11, topology.hosts()] {
        let job = || job(&vec![2; hosts], ms(10_000), 100);
        sweep(job, &[[1, 9], [0, 1]], &[100, 1000], &[2, 3, 18, 19], ms(600));
    }
}

#[test]
fn a_death_is_heard_with_time_to_spare_also_if_its_only_witness_missed_the_last_outcome() {
    let job = || {
        // Rank 14 is no voter, and its host is cut from the root's while the outcome is on its way.
        let mut trial = job(&[2; 8], ms(10_000), 0);
        let decided = |job: &Job, pid: usize| job.processes[pid].node.as_ref().unwrap().status().decided;
        trial.step_until(|job| decided(job, 0) == Round(2));
        assert_eq!(decided(&trial.job, 14), Round(1));
        trial
    };
    sweep(job, &[[0, 7]], &[100], &[15], ms(600));
}

#[test]
fn a_death_is_heard_with_time_to_spare_while_load_puts_off_the_detour() {
    // The cut comes before the plan, or when the links are full. The news then waits in their queues too.
    for begun in [ms(0), ms(150)] {
        let job = || {
            let mut trial = job(&[2, 3, 2, 3, 2, 3], ms(10_000), 10_000);
            trial.pass_time(begun).unwrap();
            trial
        };
        sweep(job, &[[0, 1], [0, 5]], &[100, 1000, 2000, 3500, 5000], &[3, 5], ms(750));
    }
}

#[test]
fn a_rank_that_is_back_at_once_behind_a_fresh_cut_is_named_with_time_to_spare() {
    for (hosts, victim) in
        [[0, 1], [0, 3], [1, 2]].into_iter().flat_map(|cut| (1..8).map(move |it| (cut, it)))
    {
        let mut trial = job(&[2; 4], ms(10_000), 100);
        trial.cut(hosts);
        trial.pass_time(ms(100)).unwrap();
        trial.job.kill(victim);
        restart(&mut trial.job, victim, Fate::Intact, false);
        trial.call();
        let has_heard = |it: &Process| {
            let commit_state = &it.caller.commit_state;
            (1..=commit_state.decided().0).any(|round| match commit_state.outcome(Round(round)) {
                Some(Outcome::Failed(Fault::Unreachable { rank })) => rank.index() == victim,
                Some(Outcome::Failed(Fault::Restarted { ranks })) => ranks == [Rank(victim as u32)],
                _ => false,
            })
        };
        let have_heard = |job: &Job| (0..8).all(|pid| pid == victim || has_heard(&job.processes[pid]));
        let took = trial.until("a failure", have_heard).unwrap();
        assert!(took < ms(600), "rank {victim}, with a cut of {hosts:?}, took {took:?}");
    }
}

/// A kill is heard within 1 s. The links carry 10, 4 and 2 Mbit/s, and the victim does not lead.
#[test]
fn a_death_in_a_large_round_is_heard_within_1_s_on_slow_links() {
    let times = [1_250_000, 500_000, 250_000].map(|link_bytes_per_s| {
        let size = Size { hosts: 6, writes: 60_000, policy: Policy::Adaptive, planted: None };
        let mut scenario = size.scenario((0..6).flat_map(|host| vec![host; 2 + host % 2]).collect());
        (scenario.hardware.link_bytes_per_s, scenario.job_config.budget_bytes) =
            (link_bytes_per_s, 256 << 20);
        let mut trial = Trial::start(scenario).unwrap();
        trial.call();
        trial.pass_time(ms(600)).unwrap();
        trial.job.kill(3);
        let have_heard = |job: &Job| job.judge.witnesses.iter().all(|it| !it.is_alive || it.blame.is_some());
        trial.until("a failure", have_heard).unwrap()
    });
    assert!(times.iter().all(|&took| took < ms(1000)), "{times:?}");
}

/// The rounds are so long that every window and queue has filled.
#[test]
fn a_death_at_any_time_of_a_long_round_is_heard_within_1_s_on_links_of_2_to_40_mbit() {
    let times = [5_000_000, 2_500_000, 1_250_000, 500_000, 250_000].map(|link_bytes_per_s| {
        [600, 1000, 1700].map(|into| {
            let size = Size { hosts: 6, writes: 400_000, policy: Policy::Adaptive, planted: None };
            let mut scenario = size.scenario((0..6).flat_map(|host| vec![host; 2 + host % 2]).collect());
            (scenario.hardware.link_bytes_per_s, scenario.job_config.budget_bytes) =
                (link_bytes_per_s, 256 << 20);
            let mut trial = Trial::start(scenario).unwrap();
            trial.call();
            trial.pass_time(ms(into)).unwrap();
            trial.job.kill(3);
            let have_heard =
                |job: &Job| job.judge.witnesses.iter().all(|it| !it.is_alive || it.blame.is_some());
            trial.until("a failure", have_heard).unwrap()
        })
    });
    assert!(times.iter().flatten().all(|&took| took < ms(1000)), "{times:?}");
}

/// No neighbour sees the victim end, so the news sets off only after half a second.
#[test]
fn the_death_of_a_hosts_only_rank_is_heard_within_1_s_on_links_of_24_mbit() {
    for into in [1000, 1300, 1700, 2000] {
        let size = Size { hosts: 12, writes: 800_000, policy: Policy::Adaptive, planted: None };
        let mut scenario = size.scenario((0..12).collect());
        (scenario.hardware.link_bytes_per_s, scenario.job_config.budget_bytes) = (3_000_000, 256 << 20);
        let mut trial = Trial::start(scenario).unwrap();
        trial.call();
        trial.pass_time(ms(into)).unwrap();
        trial.job.kill(11);
        let have_heard = |job: &Job| job.judge.witnesses.iter().all(|it| !it.is_alive || it.blame.is_some());
        let took = trial.until("a failure", have_heard).unwrap();
        assert!(took < ms(1000), "heard late: {took:?}");
    }
}

/// The queue is at the slow host's end, so no sender's own link shows it.
#[test]
fn one_slow_host_among_fast_ones_hears_of_a_death_within_1_s() {
    let size = Size { hosts: 7, writes: 400_000, policy: Policy::Adaptive, planted: None };
    for into in [300, 1000, 2000] {
        let mut scenario = size.scenario((0..14).map(|rank| rank / 2).collect());
        scenario.job_config.budget_bytes = 256 << 20;
        let mut trial = Trial::start(scenario).unwrap();
        trial.job.net.machines[3].link_lag = 249;
        trial.call();
        trial.pass_time(ms(into)).unwrap();
        trial.job.kill(13);
        let have_heard = |job: &Job| job.judge.witnesses.iter().all(|it| !it.is_alive || it.blame.is_some());
        let took = trial.until("a failure", have_heard).unwrap();
        assert!(took < ms(1000), "heard late: {took:?}");
    }
}

/// The least windows of twelve senders keep up a queue there. It must not be taken for distance, again and again.
#[test]
fn a_death_is_heard_within_1_s_after_half_a_minute_on_a_full_link_of_1_mbit() {
    let size = Size { hosts: 7, writes: 600_000, policy: Policy::Adaptive, planted: None };
    let mut scenario = size.scenario((0..14).map(|rank| rank / 2).collect());
    (scenario.cells, scenario.job_config.budget_bytes) = (2_000_000, 256 << 20);
    let mut trial = Trial::start(scenario).unwrap();
    trial.job.net.machines[3].link_lag = 499;
    trial.call();
    trial.pass_time(ms(30_000)).unwrap();
    trial.job.kill(13);
    let have_heard = |job: &Job| job.judge.witnesses.iter().all(|it| !it.is_alive || it.blame.is_some());
    let took = trial.until("a failure", have_heard).unwrap();
    assert!(took < ms(1000), "heard late: {took:?}");
}

/// A job's first large round starts with a guess at its links, and one of 1 Mbit/s takes a second over that.
#[test]
#[should_panic(expected = "heard late")]
fn known_issue_a_death_early_in_the_first_large_round_is_heard_late_on_a_link_of_1_mbit() {
    let size = Size { hosts: 7, writes: 400_000, policy: Policy::Adaptive, planted: None };
    for into in [100, 300, 600] {
        let mut scenario = size.scenario((0..14).map(|rank| rank / 2).collect());
        scenario.job_config.budget_bytes = 256 << 20;
        let mut trial = Trial::start(scenario).unwrap();
        trial.job.net.machines[0].link_lag = 499;
        trial.call();
        trial.pass_time(ms(into)).unwrap();
        trial.job.kill(13);
        let have_heard = |job: &Job| job.judge.witnesses.iter().all(|it| !it.is_alive || it.blame.is_some());
        let took = trial.until("a failure", have_heard).unwrap();
        assert!(took < ms(1000), "heard late: {took:?}");
    }
}

/// Rank 0's link slows from 40 to `mbit` Mbit/s after three rounds. Rank 7 is killed 1 s into the one after so many `slow_rounds`.
fn hears_a_death_after_a_link_has_slowed(mbit: u32, slow_rounds: usize) {
    let size = Size { hosts: 8, writes: 200_000, policy: Policy::Adaptive, planted: None };
    let mut scenario = size.scenario((0..8).collect());
    (scenario.cells, scenario.job_config.budget_bytes) = (2_000_000, 256 << 20);
    scenario.hardware.link_bytes_per_s = 5_000_000;
    let mut trial = Trial::start(scenario).unwrap();
    for link_lag in [0; 3].into_iter().chain(vec![40 / mbit - 1; slow_rounds]) {
        trial.job.net.machines[0].link_lag = link_lag;
        let round = trial.call();
        trial.commit(round).unwrap();
    }
    trial.job.net.machines[0].link_lag = 40 / mbit - 1;
    trial.call();
    trial.pass_time(ms(1000)).unwrap();
    trial.job.kill(7);
    let have_heard = |job: &Job| job.judge.witnesses.iter().all(|it| !it.is_alive || it.blame.is_some());
    let took = trial.until("a failure", have_heard).unwrap();
    assert!(took < ms(1000), "heard late: {took:?}");
}

/// Each sender's whole share of the first slow round fits its old window, so that round is a single round trip.
#[test]
fn a_death_is_heard_within_1_s_in_the_second_round_after_a_link_has_slowed() {
    hears_a_death_after_a_link_has_slowed(1, 1);
    hears_a_death_after_a_link_has_slowed(2, 1);
}

/// What the old windows let into the link's queue has left before any acknowledgement shows the change.
#[test]
#[should_panic(expected = "heard late")]
fn known_issue_a_death_is_heard_late_in_the_round_in_which_a_link_slows() {
    hears_a_death_after_a_link_has_slowed(2, 0);
}

/// Rank 0's link carries 1 Mbit/s, and the last rank is killed so long `into` the first round.
fn hears_a_death_while_44_ranks_send_to_a_slow_link(into: Duration) {
    let size = Size { hosts: 12, writes: 600_000, policy: Policy::Adaptive, planted: None };
    let mut scenario = size.scenario((0..48).map(|rank| rank / 4).collect());
    (scenario.cells, scenario.job_config.budget_bytes) = (2_000_000, 256 << 20);
    let mut trial = Trial::start(scenario).unwrap();
    trial.job.net.machines[0].link_lag = 499;
    trial.call();
    trial.pass_time(into).unwrap();
    trial.job.kill(47);
    let have_heard = |job: &Job| job.judge.witnesses.iter().all(|it| !it.is_alive || it.blame.is_some());
    let took = trial.until("a failure", have_heard).unwrap();
    assert!(took < ms(1000), "heard late: {took:?}");
}

/// One fragment from each sender already makes a long queue at the slow host, so they must rest between fragments.
#[test]
fn a_death_is_heard_within_1_s_after_44_ranks_have_sent_to_a_link_of_1_mbit_for_20_s() {
    hears_a_death_while_44_ranks_send_to_a_slow_link(ms(20_000));
}

/// The queue swings, and any change of timing changes which kills meet it. So each second has one.
#[test]
fn a_death_is_heard_within_1_s_at_other_times_while_44_ranks_send_to_a_link_of_1_mbit() {
    let kill = |into: u64| hears_a_death_while_44_ranks_send_to_a_slow_link(ms(1000 * into));
    std::thread::scope(|scope| {
        for first in 3..7 {
            scope.spawn(move || (first..20).step_by(4).for_each(kill));
        }
    });
}
