//! News and recoveries on links that are full: of what was sent before one slowed, or of the ranks' own posts.

use crate::scenarios::*;

/// Host 3's link slows from 1000 to 1 Mbit/s among large rounds, and rank 5 is killed a second later.
fn time_until_a_death_is_heard_behind_a_deep_queue() -> Duration {
    let size = Size { hosts: 7, writes: 200_000, policy: Policy::Adaptive, planted: None };
    let mut scenario = size.scenario((0..7).collect());
    (scenario.cells, scenario.job_config.budget_bytes) = (2_000_000, 256 << 20);
    scenario.hardware.link_bytes_per_s = 125_000_000;
    let mut trial = Trial::start(scenario).unwrap();
    for _ in 0..3 {
        let round = trial.call();
        trial.commit(round).unwrap();
    }
    trial.job.net.machines[3].link_lag = 999;
    let round = trial.call();
    trial.pass(ms(1000));
    trial.job.kill(5);
    let have_heard = |job: &Job| job.judge.witnesses.iter().all(|it| !it.is_alive || it.decided >= round);
    trial.until("a failure", have_heard).unwrap()
}

/// The news waits for the queue to drain. If it never came, this would fail with another message.
#[test]
#[should_panic(expected = "heard late")]
fn known_issue_a_death_is_heard_late_behind_a_link_that_slows_from_1000_to_1_mbit() {
    let took = time_until_a_death_is_heard_behind_a_deep_queue();
    assert!(took < ms(1000), "heard late: {took:?}");
}

/// The simulator gives posts no time on a link. Real ones that fill a seed's 2 Mbit/s prolong the recovery.
#[test]
fn members_that_wait_for_a_recovery_leave_most_of_a_slow_link_to_the_seed_free() {
    let mut trial = Trial::for_counting(40, 1, Policy::Adaptive, 64 << 20).unwrap();
    // It stands for a rank whose answer to the membership check is late.
    trial.job.set_paused(39, true);
    trial.job.kill(28);
    restart(&mut trial.job, 28, Fate::Intact, false);
    trial.pass(ms(1000));
    trial.job.net.posted_bytes = 0;
    trial.pass(ms(6000));
    let each_second = trial.job.net.posted_bytes / 6;
    assert!(each_second < 250_000 / 5, "{each_second} bytes a second");
}

/// This leaves out each post's connection, which takes most of a real link.
#[test]
#[should_panic(expected = "bytes in the first second")]
fn known_issue_many_joiners_leave_most_of_a_slow_link_to_the_seed_free() {
    let mut trial = Trial::for_counting(40, 1, Policy::Adaptive, 64 << 20).unwrap();
    trial.job.set_paused(39, true);
    (0..30).for_each(|pid| trial.job.kill(pid));
    (0..30).for_each(|pid| restart(&mut trial.job, pid, Fate::Intact, false));
    trial.job.net.posted_bytes = 0;
    trial.pass(ms(1000));
    let bytes = trial.job.net.posted_bytes;
    assert!(bytes < 250_000 / 5, "{bytes} bytes in the first second");
}

/// Rank 0 has one of three seeds, and the other two pass on to it what they hear.
#[test]
fn the_posts_of_a_restart_of_many_ranks_leave_most_of_a_slow_link_to_rank_0_free() {
    let scenario = idle((0..40).collect(), Policy::Adaptive, 64 << 20);
    let mut trial = Trial::start(Scenario { seeds: vec![0, 1, 2], ..scenario }).unwrap();
    trial.job.set_paused(39, true);
    (0..30).for_each(|pid| trial.job.kill(pid));
    (0..30).for_each(|pid| restart(&mut trial.job, pid, Fate::Intact, false));
    let [first, later] = [2, 6].map(|seconds| {
        trial.job.net.machines[0].post_bytes = 0;
        trial.pass(ms(1000 * seconds));
        trial.job.net.machines[0].post_bytes / seconds as usize
    });
    assert!(first < 250_000 / 3 && later < 250_000 / 5, "{first} bytes a second, and then {later}");
}

/// Ranks that stop for lost stores start twice, so one start has half of the promised 5 s.
#[test]
fn a_restart_of_22_of_40_hosts_takes_under_1_5_s_of_rank_0s_link_of_2_mbit() {
    // What reaches a rank for each post, beside the message: two parts of a handshake, and the headers of TCP.
    const CONNECTION_BYTES: usize = 700;
    for seed in 1..=4 {
        let mut scenario = idle((0..40).collect(), Policy::Adaptive, 64 << 20);
        scenario.hardware = Hardware { link_bytes_per_s: 250_000, latency: ms(5), ..scenario.hardware };
        let mut trial = Trial::start(Scenario { seed, seeds: vec![0, 1, 2], ..scenario }).unwrap();
        let victims = Vec::from_iter((0..40).filter(|it| it % 2 == 0 || *it > 36));
        victims.iter().for_each(|&pid| trial.job.kill(pid));
        trial.pass(ms(1500));
        let (start, before) = (trial.now(), trial.job.net.machines[0].clone());
        for &pid in &victims {
            restart(&mut trial.job, pid, Fate::Intact, false);
            trial.pass(ms(25));
        }
        trial.until("the joins", |job| job.processes[40..].iter().all(|it| it.caller.has_joined)).unwrap();
        let (took, after) = (trial.now() - start, &trial.job.net.machines[0]);
        let posted = after.post_bytes - before.post_bytes + CONNECTION_BYTES * (after.posts - before.posts);
        let sent = after.sent_bytes - before.sent_bytes;
        assert!(
            took < ms(2500) && posted < 375_000 && sent < 175_000,
            "{took:?}, {posted} bytes in and {sent} out"
        );
    }
}
