//! Bulk pauses on slow links while a rank refuses dials, so that the news of its death meets no queue.

use crate::scenarios::*;

/// Twelve hosts of one rank, which have been in their first large round for so long.
fn busy(seed: u64, link_bytes_per_s: u64, into: Duration) -> (Trial, Round) {
    let size = Size { hosts: 12, writes: 100_000, policy: Policy::Adaptive, planted: None };
    let mut scenario = Scenario { seed, ..size.scenario((0..12).collect()) };
    (scenario.hardware.link_bytes_per_s, scenario.job_config.budget_bytes) = (link_bytes_per_s, 256 << 20);
    let mut trial = Trial::start(scenario).unwrap();
    let round = trial.call();
    trial.pass(into);
    (trial, round)
}

/// The news sets off after half of the promised second.
#[test]
fn the_death_of_a_hosts_only_rank_is_heard_with_time_to_spare_on_full_links_whatever_the_seed() {
    let times = [1, 2, 3, 4, 5, 6].map(|seed| {
        let (mut trial, _) = busy(seed, 250_000 << (seed % 2), ms(300 + 200 * seed));
        trial.job.kill(11);
        let have_heard = |job: &Job| job.judge.witnesses.iter().all(|it| !it.is_alive || it.blame.is_some());
        trial.until("a failure", have_heard).unwrap()
    });
    assert!(times.iter().all(|&took| took < ms(800)), "{times:?}");
}

#[test]
fn a_round_on_full_links_commits_if_it_is_a_firewall_that_refuses() {
    let (mut trial, round) = busy(1, 500_000, ms(1000));
    let Job { net, agenda, .. } = &mut trial.job;
    net.cuts.push(Cut { sides: [vec![11], (0..6).collect()], one_way: false, refuses: true });
    for pid in 0..6 {
        net.lose(agenda, pid, Rank(11), false);
        net.lose(agenda, 11, Rank(pid as u32), false);
    }
    trial.commit(round).unwrap();
}
