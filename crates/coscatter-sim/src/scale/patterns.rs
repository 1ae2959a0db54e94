//! What a pattern's rounds put on the links, beside rounds that are given their indices.

use super::{HARDWARE, Trial, idle};
use crate::scenario::{Hardware, Inputs, Scenario};
use crate::workload::{Pattern, Shape};
use coscatter_core::model::{Bug, Durability, Policy, Round, Terms};

const HOSTS: usize = 2;
/// Too many to set off without a plan, even on a fast link.
const WRITES: usize = 270_000;

/// The bits that all links carry in each of some rounds, for each write that leaves its host. Few cells repeat.
fn bits_a_write(link_bytes_per_s: u64, has_patterns: bool, rounds: u64) -> Vec<f64> {
    let scenario = idle(Vec::from_iter((0..2 * HOSTS).map(|rank| rank / 2)), Policy::Adaptive, 256 << 20);
    let (terms, hardware) =
        (Terms { durability: Durability::Bare, ..scenario.terms }, Hardware { link_bytes_per_s, ..HARDWARE });
    let cells = 64 * WRITES as u64;
    let scenario = Scenario { terms, hardware, has_patterns, cells, inputs: Inputs::Shoreline, ..scenario };
    let mut trial = Trial::start(scenario).unwrap();
    let bits = |round| {
        trial.job.judge.prescribe(Round(round), Shape::sum(Pattern::Calm, WRITES, cells, 2 * HOSTS));
        trial.job.net.machines.iter_mut().for_each(|it| it.sent_bytes = 0);
        let round = trial.call();
        trial.commit(round).unwrap();
        let bytes: u64 = trial.job.net.machines.iter().map(|it| it.sent_bytes).sum();
        8.0 * bytes as f64 / (2 * (HOSTS - 1) * WRITES) as f64
    };
    (1..=rounds).map(bits).collect()
}

#[test]
fn on_a_slow_link_a_pattern_sends_no_positions_from_its_second_round_on() {
    let [plain, pattern] = [false, true].map(|it| bits_a_write(12_500_000, it, 3));
    println!("{plain:.2?} {pattern:.2?}");
    // A host writes one cell in 32, so no code has a position in less than 6.4 bits.
    assert!(pattern[0] < plain[0] + 0.2, "{pattern:?} against {plain:?}");
    assert!(pattern[1..].iter().all(|&bits| bits < plain[2] - 6.2), "{pattern:?} against {plain:?}");
}

/// The first rounds do not know yet that the link is fast, and encode. The first that does not sends its positions again.
#[test]
fn on_a_fast_link_a_pattern_sends_eight_bytes_for_a_write_and_not_ten() {
    let bits = bits_a_write(12_500_000_000, true, 5);
    assert!(bits.iter().any(|&bits| bits > 70.0) && (64.0..65.0).contains(&bits[4]), "{bits:?}");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_stale_dictionary_is_caught_when_a_rank_uses_another_pattern_than_the_rest() {
    let first_failure = |planted| {
        let scenario =
            Scenario { has_patterns: true, planted, ..idle(vec![0, 1, 2], Policy::Direct, 256 << 20) };
        let mut trial = Trial::start(scenario).unwrap();
        (1..=80).find_map(|round| {
            trial.job.judge.prescribe(Round(round), Shape::sum(Pattern::Calm, 1000, 30_000, 3));
            let round = trial.call();
            trial.commit(round).err().map(|error| format!("{error:#}"))
        })
    };
    assert_eq!(first_failure(None), None);
    let failure = first_failure(Some(Bug::StalePattern));
    assert!(failure.as_ref().is_some_and(|it| it.contains("promise 1:")), "{failure:?}");
}
