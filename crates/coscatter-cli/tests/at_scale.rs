//! The three failures that appear only at scale, on real processes. Each assertion is on bytes or
//! counts, and is shown to fail when its cure is switched off.

mod common;

use common::bench::{Bench, CAN_PLANT, Outcome, bench};
use common::{COSCATTER, Job, run};
use rustix::process::{PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

/// These jobs are large for a small machine, so they take turns.
fn alone() -> MutexGuard<'static, ()> {
    static MACHINE: Mutex<()> = Mutex::new(());
    MACHINE.lock().unwrap_or_else(PoisonError::into_inner)
}

fn all_at_most(outcome: &Outcome, figure: &str, limit: f64) -> Vec<bool> {
    let figures = outcome.figures(figure);
    eprintln!("{figure}: {figures:.3?}, against {limit}");
    figures.iter().map(|&figure| figure <= limit).collect()
}

/// A probe of the links would send ten times the bytes of such a first step, and its skew would be taken for the plan's.
const SLOW: &str = "LINKS=slow";
/// Tidewater's ratios. The first step is the first large round, and the hot spot then jumps twice.
const STORM: &str = "storm --writes 1e5 --cells 5e6 --warmup 0 --steps 3";

#[test]
fn a_hot_shoreline_overloads_no_link_and_no_merger() {
    let _alone = alone();
    for (policy, holds) in [("adaptive", true), ("direct", false)] {
        let outcome = bench("-n 256 --hosts 64", &format!("POLICY={policy} {SLOW}"), STORM);
        assert_eq!(all_at_most(&outcome, "/links/received_skew", 1.15), [holds; 3], "{policy}");
        assert_eq!(all_at_most(&outcome, "/merger_skew", 1.25), [holds; 3], "{policy}");
    }
}

#[test]
fn the_unmerged_entries_of_a_large_host_do_not_overload_its_hot_owner() {
    let _alone = alone();
    // A plan that is blind to them gives 1.3 to 1.6.
    assert_eq!(all_at_most(&bench("-n 128 --hosts 8", "", STORM), "/merger_skew", 1.25), [true; 3]);
}

#[test]
fn a_link_that_takes_the_copies_of_full_blocks_is_given_less_to_merge() {
    let _alone = alone();
    let outcome = bench("-n 256 --hosts 64", SLOW, "zipf --writes 1e5 --warmup 0 --steps 2");
    // A plan that is blind to copies gives 1.23. The rest is cells with too few writers to gain by moving.
    assert_eq!(all_at_most(&outcome, "/links/received_skew", 1.18), [true; 2]);
}

#[test]
fn finding_the_hot_spots_costs_a_rank_a_logarithmic_number_of_messages() {
    let _alone = alone();
    let is_logarithmic = |ranks: u32, settings| {
        let options = "storm --writes 2e4 --warmup 0 --steps 1";
        let outcome = bench(&format!("-n {ranks} --hosts {}", ranks / 4), settings, options);
        assert!(outcome.figures("/plan_messages")[0] > 0.0);
        all_at_most(&outcome, "/plan_messages", 6.0 * f64::from(ranks).log2())[0]
    };
    assert!([16, 64, 256].into_iter().all(|ranks| is_logarithmic(ranks, "")));
    assert!(!CAN_PLANT || !is_logarithmic(256, "PLANTED=flat-tree"));
}

#[test]
fn a_descriptor_limit_that_is_too_low_for_the_hosts_is_named_while_joining() {
    let _alone = alone();
    // Enough for 128 ranks on 16 hosts, so only the roster can show that it is not.
    let mut command = run("-n 128 --hosts 128");
    command.args(["sh", "-c", "ulimit -n 120; exec \"$0\" bench --writes 100 --patience 1s", COSCATTER]);
    let ended = Job::start(&mut command).wait();
    assert_eq!((ended.code, &*ended.stdout), (Some(1), ""));
    assert!(ended.stderr.contains("128 hosts") && ended.stderr.contains("ulimit -n"), "{}", ended.stderr);
}

const BUDGET: &str = "BUDGET=16MiB";

/// By the kernel's count of resident, shared and socket memory.
fn is_within_bound(outcome: &Outcome) -> bool {
    let memory = &outcome.last("summary")["memory"];
    eprintln!("{memory}");
    memory["peak_bytes"].as_u64().unwrap() <= memory["bound_bytes"].as_u64().unwrap()
}

#[test]
fn memory_stays_within_its_bound_when_every_write_is_for_one_block() {
    let _alone = alone();
    for policy in ["adaptive", "direct"] {
        let settings = format!("{BUDGET} POLICY={policy}");
        assert!(is_within_bound(&bench(
            "-n 32 --hosts 16",
            &settings,
            "one-block --writes 1e6 --cells 4e6 --steps 2"
        )));
    }
}

#[test]
fn memory_stays_within_its_bound_when_hosts_of_many_ranks_write_to_one_block() {
    let _alone = alone();
    for ranks in [128, 256] {
        assert!(is_within_bound(&bench(
            &format!("-n {ranks} --hosts 2"),
            "BUDGET=32MiB DURABILITY=bare KEEP=2",
            "one-block --writes 1.1e6 --cells 5e7 --warmup 0 --steps 1"
        )));
    }
}

#[test]
fn memory_stays_within_its_bound_when_the_input_is_several_times_the_budget() {
    let _alone = alone();
    // 96 MB of writes a rank.
    assert!(is_within_bound(&bench("-n 8 --hosts 4", BUDGET, "storm --writes 8e6 --cells 2e6 --steps 2")));
}

#[test]
fn memory_stays_within_its_bound_when_writes_are_partitioned_twice_or_their_sums_are_held() {
    let _alone = alone();
    let settings = format!("{BUDGET} LINKS=fast");
    assert!(is_within_bound(&bench(
        "-n 16 --hosts 16",
        &settings,
        "storm --writes 1e6 --cells 1e6 --steps 3"
    )));
    assert!(is_within_bound(&bench("-n 4 --hosts 4", &settings, "calm --writes 8e6 --cells 2e5 --steps 3")));
}

#[test]
fn memory_stays_within_its_bound_when_values_span_two_thousand_binades() {
    let _alone = alone();
    assert!(is_within_bound(&bench("-n 8 --hosts 4", BUDGET, "binades --writes 2e6 --cells 1e6 --steps 2")));
}

#[test]
fn memory_stays_within_its_bound_over_many_rounds_with_nearly_the_least_budget() {
    let _alone = alone();
    let options = "binades --writes 5e5 --cells 1e5 --steps 25";
    assert!(is_within_bound(&bench("-n 4 --hosts 2", "BUDGET=10MiB", options)));
}

#[test]
fn memory_stays_within_its_bound_with_small_budgets_and_blocks_that_add_little_to_it() {
    let _alone = alone();
    for budget in ["8300KiB", "11MiB", "16MiB"] {
        let options = "binades --writes 5e5 --cells 3e4 --steps 6";
        assert!(is_within_bound(&bench("-n 4 --hosts 4", &format!("BUDGET={budget}"), options)), "{budget}");
    }
}

/// Keeps rank 5 stopped but for moments. Stopping it once could miss the exchange, or come before the plan.
fn with_a_stalling_receiver(hosts: u32, settings: &str) -> Outcome {
    const STALLS: u32 = 30;
    // Such values hardly combine, so a sender has far more for the receiver than its budget holds.
    let options = "binades --writes 6e6 --cells 1e6 --warmup 0 --steps 1";
    let mut running =
        Bench::start(&format!("-n {hosts} --hosts {hosts}"), &format!("{BUDGET} {settings}"), options);
    running.wait_for_step(0);
    let (receiver, ended) = (running.pid_of(5), AtomicBool::new(false));
    // The descriptor keeps naming this process after its id is free for another.
    let receiver = pidfd_open(receiver, PidfdFlags::empty()).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            for _ in (0..STALLS).take_while(|_| !ended.load(Ordering::Relaxed)) {
                for (signal, millis) in [(Signal::STOP, 400), (Signal::CONT, 20)] {
                    let _ = pidfd_send_signal(&receiver, signal);
                    thread::sleep(Duration::from_millis(millis));
                }
            }
        });
        let outcome = running.wait();
        ended.store(true, Ordering::Relaxed);
        outcome.well()
    })
}

#[test]
fn senders_wait_for_a_stalled_receiver_and_memory_stays_within_its_bound() {
    let _alone = alone();
    for hosts in [6, 24] {
        let outcome = with_a_stalling_receiver(hosts, "");
        assert!(is_within_bound(&outcome));
        assert!(outcome.figures("/credit_stalls")[0] > 0.0);
    }
    // Among few hosts, even a sender without credit is held back by the pages that wait for its own merger.
    assert!(!CAN_PLANT || !is_within_bound(&with_a_stalling_receiver(24, "PLANTED=no-credit")));
}
