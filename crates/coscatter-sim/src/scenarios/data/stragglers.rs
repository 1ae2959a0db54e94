//! One slow host among equals, and whether the statistics name it and its limit.

use crate::scenarios::*;
use coscatter_base::{Finish, Limit, Straggler};

const HOSTS: usize = 6;

/// The straggler of a first step, on hosts of two ranks of which `slow` has been slowed down.
fn straggler(turn: Duration, link_bytes_per_s: u64, slow: usize, limit: Limit) -> Straggler {
    let size = Size { hosts: HOSTS, writes: 150_000, policy: Policy::Adaptive, planted: None };
    let mut scenario = size.scenario((0..2 * HOSTS).map(|rank| rank / 2).collect());
    scenario.hardware.link_bytes_per_s = link_bytes_per_s;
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

fn is_named_wherever_it_is(turn: Duration, link_bytes_per_s: u64, limit: Limit) {
    let over_median = |it: Straggler| match limit {
        Limit::Cores => it.busy.working / it.median_busy.working,
        _ => it.busy.link_full / it.median_busy.link_full,
    };
    let among_equals = straggler(turn, link_bytes_per_s, 0, Limit::Neither);
    assert!(over_median(among_equals) < 1.25, "{among_equals:?}");
    for slow in [0, 3, 5] {
        let it = straggler(turn, link_bytes_per_s, slow, limit);
        assert_eq!((it.host, it.limit), (slow, limit), "{it:?}");
        assert!(over_median(it) > 1.5, "{it:?}");
    }
}

#[test]
fn a_host_with_slow_cores_is_named_as_the_last_and_its_cores_as_the_cause() {
    is_named_wherever_it_is(ms(12), 1 << 30, Limit::Cores);
}

#[test]
fn a_host_with_a_slow_link_is_named_as_the_last_and_its_link_as_the_cause() {
    is_named_wherever_it_is(us(20), 4 << 20, Limit::Link);
}
