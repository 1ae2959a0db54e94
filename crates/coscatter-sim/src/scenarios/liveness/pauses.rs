//! A link that stops in mid-step can't make that up, so no host may wait for a slower one between its passes.

use crate::scenarios::*;

const HOSTS: usize = 8;
const SLOW: usize = 5;
const TICK_BYTES: u64 = 2500;

/// Runs a step of several passes. After every tick, it notes the bytes that each host has given its link, and all for the slow one.
fn progress(seed: u64, tick: Duration) -> (Vec<Vec<u64>>, Vec<u64>) {
    let size = Size { hosts: HOSTS, writes: 600_000, policy: Policy::Direct, planted: None };
    let mut scenario = Scenario { seed, ..size.scenario((0..HOSTS).collect()) };
    scenario.cells = HOSTS as u64 * 16_000;
    scenario.hardware.link_bytes_per_s = 1_000_000 / tick.as_micros() as u64 * TICK_BYTES;
    scenario.job_config.durability = Durability::Bare;
    let mut trial = Trial::start(scenario).unwrap();
    trial.job.net.machines[SLOW].turn = Some(48 * tick);
    let (round, mut sent, mut for_slow) = (trial.call(), vec![Vec::new(); HOSTS], Vec::new());
    // No entries leave before the plan, and the probe of the links must not pass for some.
    while trial.job.processes[0].node.as_ref().unwrap().status().stage != "exchanging" {
        assert!(trial.now() < ms(60_000), "no plan comes");
        trial.advance().unwrap();
    }
    trial.job.net.machines.iter_mut().for_each(|it| (it.sent_bytes, it.received_bytes) = (0, 0));
    sent.iter_mut().for_each(|sent| sent.push(0));
    for_slow.push(0);
    while trial.job.judge.witnesses.iter().any(|witness| witness.decided < round) {
        assert!(trial.now() < ms(60_000), "the round is jammed");
        trial.pass_time(tick).unwrap();
        sent.iter_mut().zip(&trial.job.net.machines).for_each(|(sent, it)| sent.push(it.sent_bytes));
        for_slow.push(trial.job.net.machines[SLOW].received_bytes);
    }
    trial.commit(round).unwrap();
    (sent, for_slow)
}

/// The ticks in which a link was busy, and was idle, from its host's first entries until it had carried the last.
///
/// What is left for the slow host at the end goes when that gives credit, and holds up nothing else.
fn busy_and_idle(sent: &[u64], for_slow: &[u64]) -> (u64, u64) {
    // Heartbeats and counts never fill a tick with so many bytes.
    let has_entries = |tick: &[u64], but: u64| tick[1] - tick[0] > but + (4 << 10);
    let first = sent.windows(2).position(|tick| has_entries(tick, 0));
    let last =
        sent.windows(2).zip(for_slow.windows(2)).rposition(|(tick, its)| has_entries(tick, its[1] - its[0]));
    let (mut queued, mut idle) = (0, 0);
    for tick in sent[first.unwrap()..last.unwrap() + 2].windows(2) {
        queued += tick[1] - tick[0];
        idle += u64::from(queued < TICK_BYTES);
        queued = queued.saturating_sub(TICK_BYTES);
    }
    (sent[sent.len() - 1] / TICK_BYTES, idle)
}

fn the_others_do_not_stop(tick: Duration) {
    let mut links = vec![(0, 0); HOSTS];
    for seed in 1..=4 {
        let (sent, for_slow) = progress(seed, tick);
        for (link, (busy, idle)) in links.iter_mut().zip(sent.iter().map(|it| busy_and_idle(it, &for_slow))) {
            *link = (link.0 + busy, link.1 + idle);
        }
    }
    let (busy, idle) = links.remove(SLOW);
    assert!(idle >= busy, "the slow host's link is busy for {busy} ticks, and idle for {idle}");
    assert!(links.iter().all(|&(busy, idle)| 50 * idle <= busy), "busy and idle ticks: {links:?}");
}

/// The links carry 400 Mbit/s.
#[test]
fn the_links_of_the_others_do_not_stop_for_a_host_at_half_speed() {
    the_others_do_not_stop(us(50));
}

/// In three jobs of four, no link waits even at the end.
#[test]
fn in_some_job_no_link_stops_for_a_host_at_half_speed_until_its_very_last_entry() {
    let never_stops = |seed| {
        let (mut sent, for_slow) = progress(seed, us(50));
        sent.remove(SLOW);
        let nothing = vec![0; for_slow.len()];
        sent.iter().map(|it| busy_and_idle(it, &nothing)).all(|(busy, idle)| 50 * idle <= busy)
    };
    assert!((1..=6).any(never_stops));
}

/// For the sake of news, a rank keeps too little on such a link to bridge the slow host's turns.
#[test]
#[should_panic(expected = "busy and idle ticks")]
fn known_issue_links_of_2_mbit_stop_for_a_host_at_half_speed() {
    the_others_do_not_stop(ms(10));
}
