//! What a pattern's rounds put on the links, beside rounds that are given their indices.

use crate::scenario::{Hardware, Inputs, Scenario};
use crate::scenarios::{HARDWARE, Trial, idle, small_budget_bytes};
use crate::workload::{Pattern, Shape};
use coscatter_base::{Bug, Durability, JobConfig, Policy, Round, Spec};

const HOSTS: usize = 2;
/// Too many to set off without a plan, even on a fast link.
const WRITES: usize = 270_000;

fn gather(mut shape: Shape) -> Shape {
    (shape.spec, shape.is_gather) = (Spec::of_gather(&shape.layout, shape.spec.ty, 0), true);
    shape
}

/// The bits that all links carry in each of some rounds, for each write that leaves its host. Few cells repeat.
fn bits_a_write(link_bytes_per_s: u64, (has_patterns, is_gather): (bool, bool), rounds: u64) -> Vec<f64> {
    let scenario = idle(Vec::from_iter((0..2 * HOSTS).map(|rank| rank / 2)), Policy::Adaptive, 256 << 20);
    let (job_config, hardware) = (
        JobConfig { durability: Durability::Bare, ..scenario.job_config },
        Hardware { link_bytes_per_s, ..HARDWARE },
    );
    let cells = 32 * WRITES as u64;
    let scenario =
        Scenario { job_config, hardware, has_patterns, cells, inputs: Inputs::Shoreline, ..scenario };
    let mut trial = Trial::start(scenario).unwrap();
    let shape = Shape::sum(Pattern::Calm, WRITES, cells, 2 * HOSTS);
    let shape = if is_gather { gather(shape) } else { shape };
    let bits = |round| {
        trial.job.judge.prescribe(Round(round), shape.clone());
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
    let [plain, pattern] = [false, true].map(|it| bits_a_write(12_500_000, (it, false), 3));
    // A host writes one cell in 16, so no code has a position in less than 5.4 bits.
    assert!(pattern[0] < plain[0] + 0.2, "{pattern:?} against {plain:?}");
    assert!(pattern[1..].iter().all(|&bits| bits < plain[2] - 5.2), "{pattern:?} against {plain:?}");
}

/// The first rounds do not know yet that the link is fast, and encode. The first that does not sends its positions again.
#[test]
fn on_a_fast_link_a_pattern_sends_eight_bytes_for_a_write_and_not_ten() {
    let bits = bits_a_write(12_500_000_000, (true, false), 5);
    assert!(bits.iter().any(|&bits| bits > 70.0) && (64.0..65.0).contains(&bits[4]), "{bits:?}");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
fn a_stale_dictionary_is_caught_when_a_rank_uses_another_pattern_than_the_rest() {
    let first_failure = |seed, planted| {
        let scenario =
            Scenario { seed, has_patterns: true, planted, ..idle(vec![0, 1, 2], Policy::Direct, 256 << 20) };
        let mut trial = Trial::start(scenario).unwrap();
        (1..=80).find_map(|round| {
            trial.job.judge.prescribe(Round(round), Shape::sum(Pattern::Calm, 1000, 30_000, 3));
            let round = trial.call();
            trial.commit(round).err().map(|error| format!("{error:#}"))
        })
    };
    // Where the stale dictionary has another length, the round fails before there is a wrong cell to catch.
    let gives_a_wrong_cell = |seed| {
        assert_eq!(first_failure(seed, None), None);
        first_failure(seed, Some(Bug::StalePattern)).expect("the bug shows in no way").contains("promise 1:")
    };
    assert!((1..=8).any(gives_a_wrong_cell));
}

#[test]
fn a_patterns_gather_sends_no_positions_from_its_second_round_on() {
    let bits = bits_a_write(12_500_000, (true, true), 2);
    assert!(bits[1] < bits[0] - 5.2, "{bits:?}");
}

/// So many ranks share a host's room for answers that a gather's tiles are smaller than the pattern's.
#[test]
fn a_pattern_gathers_on_a_crowded_host() {
    let places = Vec::from_iter((0..66).map(|rank| rank / 64));
    let scenario = idle(places, Policy::Adaptive, small_budget_bytes(66));
    let mut trial =
        Trial::start(Scenario { has_patterns: true, inputs: Inputs::Shoreline, ..scenario }).unwrap();
    for round in 1..=2 {
        trial.job.judge.prescribe(Round(round), gather(Shape::sum(Pattern::Storm(0), 3000, 66 * 5000, 66)));
        let round = trial.call();
        trial.commit(round).unwrap();
    }
}
