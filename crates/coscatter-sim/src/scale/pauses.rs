//! A link that stops in mid-step can't make that up, so no host may wait for a slower one between its passes.

use super::*;

const HOSTS: usize = 8;
const SLOW: usize = 5;
const TICK: Duration = ms(10);

/// Runs a step of several passes. Gives each host's sent bytes after every tick.
fn progress(slow_turn: Duration) -> Vec<Vec<u64>> {
    let size = Size { hosts: HOSTS, writes: 600_000, policy: Policy::Direct, planted: None };
    let mut scenario = size.scenario((0..HOSTS).collect());
    (scenario.cells, scenario.hardware.link_bytes_per_s) = (HOSTS as u64 * 16_000, 250_000);
    scenario.terms.durability = Durability::Bare;
    let mut trial = Trial::start(scenario).unwrap();
    trial.job.net.machines[SLOW].turn = Some(slow_turn);
    let (round, mut sent) = (trial.call(), vec![Vec::new(); HOSTS]);
    while trial.job.judge.witnesses.iter().any(|witness| witness.decided < round) {
        assert!(trial.now() < ms(60_000), "the round is jammed");
        trial.pass_time(TICK).unwrap();
        sent.iter_mut().zip(&trial.job.net.machines).for_each(|(sent, it)| sent.push(it.sent_bytes));
    }
    trial.commit(round).unwrap();
    sent
}

/// The ticks in which a host sent all but the first and last 2% of its bytes.
fn ticks_of_sending(sent: &[u64]) -> usize {
    let all = sent[sent.len() - 1];
    sent.iter().filter(|bytes| (all / 50..all - all / 50).contains(bytes)).count()
}

#[test]
fn the_links_of_the_others_do_not_stop_for_a_host_at_half_speed() {
    let [equal, unequal] = [0, 480].map(|turn| progress(ms(turn)));
    let usual = equal.iter().map(|sent| ticks_of_sending(sent)).max().unwrap();
    let mut ticks = Vec::from_iter(unequal.iter().map(|sent| ticks_of_sending(sent)));
    let slow = ticks.remove(SLOW);
    assert!(10 * slow > 17 * usual, "the slow host sends for {slow} ticks, and equal ones for {usual}");
    assert!(ticks.iter().all(|ticks| 100 * ticks <= 105 * usual), "{ticks:?} ticks against {usual}");
}
