//! One slow host among equals, and whether the statistics name it and its limit.

use crate::scenarios::*;
use coscatter_base::{Finish, Limit, Straggler};

const HOSTS: usize = 6;
/// The time of a turn and the bytes a second of a link, where the cores bind and where the links do.
const SLOW_CORES: (Duration, u64) = (ms(12), 1 << 30);
const SLOW_LINKS: (Duration, u64) = (us(20), 4 << 20);

/// The straggler of a first step, on hosts of two ranks of which `slow` has been slowed down.
fn straggler(seed: u64, (turn, link_bytes_per_s): (Duration, u64), slow: usize, limit: Limit) -> Straggler {
    let size = Size { hosts: HOSTS, writes: 150_000, policy: Policy::Adaptive, planted: None };
    let mut scenario = size.scenario((0..2 * HOSTS).map(|rank| rank / 2).collect());
    (scenario.seed, scenario.hardware.link_bytes_per_s) = (seed, link_bytes_per_s);
    let mut trial = Trial::start(scenario).unwrap();
    let machines = &mut trial.job.net.machines;
    machines.iter_mut().for_each(|machine| machine.turn = Some(turn));
    match limit {
        Limit::Cores => machines[slow].turn = Some(4 * turn),
        Limit::Link => machines[slow].link_lag = 1,
        Limit::Neither => {}
    }
    trial.step().unwrap();
    let mut hosts = [Finish::default(); HOSTS];
    trial.job.processes.iter().zip(0..).for_each(|(process, rank)| hosts[rank / 2].add(process.finish));
    Straggler::among(&hosts).unwrap()
}

fn over_median(it: Straggler, limit: Limit) -> f64 {
    match limit {
        Limit::Cores => it.busy.working / it.median_busy.working,
        _ => it.busy.link_full / it.median_busy.link_full,
    }
}

/// How much busier than the median the last of equal hosts was, in the jobs of 15 seeds, from the least up.
fn among_equals(hardware: (Duration, u64), limit: Limit) -> [f64; 15] {
    let of_seed = |nth| over_median(straggler(1 + nth as u64, hardware, 0, Limit::Neither), limit);
    let mut all = std::array::from_fn(of_seed);
    all.sort_by(f64::total_cmp);
    all
}

fn is_named_wherever_it_is(hardware: (Duration, u64), limit: Limit) {
    for slow in [0, 3, 5] {
        let it = straggler(1, hardware, slow, limit);
        assert_eq!((it.host, it.limit), (slow, limit), "{it:?}");
        assert!(over_median(it, limit) > 1.5, "{it:?}");
    }
}

#[test]
fn a_host_with_slow_cores_is_named_as_the_last_and_its_cores_as_the_cause() {
    let equal = straggler(1, SLOW_CORES, 0, Limit::Neither);
    assert!(over_median(equal, Limit::Cores) < 1.25, "{equal:?}");
    is_named_wherever_it_is(SLOW_CORES, Limit::Cores);
}

#[test]
fn a_host_with_a_slow_link_is_named_as_the_last_and_its_link_as_the_cause() {
    let equal = among_equals(SLOW_LINKS, Limit::Link);
    // The slow link must pass this. The known issue below has the bar that equal ones should keep.
    assert!(equal[equal.len() / 2] < 1.5, "{equal:?}");
    assert!(equal[equal.len() / 4] < 1.25, "{equal:?}");
    is_named_wherever_it_is(SLOW_LINKS, Limit::Link);
}

/// Each rank finds its link's rate by itself, and in a first step some take longer.
#[test]
#[should_panic(expected = "looks fuller")]
fn known_issue_in_a_first_step_one_of_equal_links_can_look_a_quarter_fuller() {
    let equal = among_equals(SLOW_LINKS, Limit::Link);
    assert!(equal.iter().all(|&it| it < 1.25), "an equal link looks fuller: {equal:?}");
}
