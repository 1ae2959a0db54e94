//! `coscatter bench` on real processes: its checks, its floor, and its way through failures.

mod common;

use common::bench::{Bench, CAN_PLANT, bench};
use common::{COSCATTER, Job, run};
use rustix::process::{Signal, kill_process};
use std::process::Command;

const WORKLOADS: [&str; 11] = [
    "calm",
    "storm",
    "zipf",
    "halo",
    "one-block",
    "ordered",
    "unequal",
    "wide-shore",
    "graph",
    "binades",
    "stencil",
];

#[test]
fn every_workload_passes_the_full_and_the_sampled_check_with_the_same_bits() {
    for workload in WORKLOADS {
        let options = format!("{workload} --writes 2e4 --cells 5e4 --steps 2");
        let full = bench("-n 6 --hosts 3", "", &options);
        let sampled =
            bench("-n 6 --hosts 2", "POLICY=dealt", &format!("{options} --sample 4096 --index-bits 64"));
        assert_eq!(full.figures("/checked_cells"), [5e4; 3]);
        assert!(sampled.figures("/checked_cells").iter().all(|cells| (2000.0..=4096.0).contains(cells)));
        assert_eq!(full.all("step")[0]["fingerprint"], "exact");
        let digests = full.digests();
        assert_eq!(digests, sampled.digests(), "{workload}");
        assert_ne!(digests[1], digests[2], "each step has new data");
    }
}

#[test]
fn every_operation_passes_both_checks() {
    for op in ["max", "min", "or", "and", "xor"] {
        for check in ["", "--sample 4096"] {
            bench(
                "-n 4 --hosts 2",
                "",
                &format!("binades --op {op} --writes 2e4 --cells 5e4 --steps 1 {check}"),
            );
        }
    }
}

#[test]
fn without_a_launcher_it_is_a_world_of_one_and_prints_a_table() {
    let ended = Job::start(Command::new(COSCATTER).args("bench --writes 1e3 --steps 2".split(' '))).wait();
    assert!(ended.code == Some(0) && ended.stdout.contains("every check passed"), "{ended:?}");
    assert_eq!(ended.stdout.lines().filter(|line| !line.starts_with('#')).count(), 1 + 3);
}

#[test]
fn two_launchers_with_one_seed_and_key_make_one_job() {
    // Another job holds a port for us, which it never binds.
    let mut holder = Job::start(run("-n 1").args(["sh", "-c", "echo $COSCATTER_SEEDS; exec sleep 600"]));
    let (seeds, options) = (holder.line(), "--writes 1e4 --steps 1");
    let store = tempfile::tempdir().unwrap();
    let job = format!("--store {} --job {}", store.path().display(), common::job_in(store.path()));
    let machine = |place, name| {
        Bench::start(
            &format!("{place} --size 5 --seeds {seeds} {job}"),
            &format!("KEY=secret HOST={name}"),
            options,
        )
    };
    let (second, first) = (machine("-n 3 --first-rank 2", "b"), machine("-n 2 --first-rank 0", "a"));
    let outcome = first.wait().well();
    assert_eq!((second.wait().ended.code, &outcome.last("setup")["hosts"]), (Some(0), &2.into()));
    assert_eq!(outcome.digests(), bench("-n 5", "", options).digests());
}

#[test]
fn a_sum_that_rounds_on_the_way_is_caught_by_both_references() {
    for check in ["", "--sample 4096"].into_iter().filter(|_| CAN_PLANT) {
        let options = format!("--writes 1e5 --cells 2e5 {check}");
        let outcome = Bench::start("-n 4 --hosts 2", "PLANTED=inexact-sum", &options).wait();
        let wrong = outcome.figures("/wrong_cells");
        assert!(
            matches!(wrong[..], [0.0, next] if next > 0.0),
            "whole masses hide it, the next step not: {wrong:?}"
        );
        assert!(outcome.ended.code == Some(1) && outcome.ended.stderr.contains("wrong answer"));
    }
}

#[test]
fn a_wrong_answer_is_not_forgotten_by_later_runs_on_the_same_store() {
    let store = tempfile::tempdir().unwrap();
    let launcher =
        format!("-n 4 --hosts 2 --store {} --job {}", store.path().display(), common::job_in(store.path()));
    for _ in (0..3).filter(|_| CAN_PLANT) {
        let outcome =
            Bench::start(&launcher, "PLANTED=inexact-sum", "calm --writes 1e4 --cells 100 --steps 1").wait();
        assert_eq!((outcome.ended.code, &outcome.last("summary")["correct"]), (Some(1), &false.into()));
    }
}

#[test]
fn a_doubled_parcel_is_caught_by_the_fingerprint_on_either_kind_of_mass() {
    for warmup in [0, 1].into_iter().filter(|_| CAN_PLANT) {
        let options = format!("--writes 2e5 --sample 1 --warmup {warmup} --steps 50");
        let outcome = Bench::start("-n 8 --hosts 4", "PLANTED=doubled-frame", &options).wait();
        assert_eq!((outcome.ended.code, &outcome.last("step")["fingerprint"]), (Some(1), &"wrong".into()));
    }
}

#[test]
fn the_floor_counts_distinct_remote_cells_and_written_own_ones() {
    // Every host writes every cell: 750 remote ones, and 250 of its own.
    let saturated = bench("-n 8 --hosts 4", "", "calm --writes 2e4 --cells 1000 --steps 1 --link-mbit 8");
    assert_eq!(saturated.figures("/floor_bytes"), [8000.0; 2]);
    assert_eq!(saturated.figures("/floor_seconds"), [0.008; 2]);
}

#[test]
fn an_estimated_floor_is_close_to_what_chance_predicts() {
    let (hosts, writes, cells) = (96.0_f64, 2e4, 8e6);
    let outcome = bench("-n 96 --hosts 96", "DURABILITY=bare", "calm --writes 2e4 --cells 8e6 --steps 0");
    assert_eq!(outcome.last("setup")["floor_stride"], 2);
    let distinct = |writes: f64| -cells * (-writes / cells).exp_m1();
    let expected = 8.0 * (distinct(writes) * (1.0 - 1.0 / hosts) + distinct(hosts * writes) / hosts);
    // The busiest of 96 hosts is a little over the mean.
    let ratio = outcome.figures("/floor_bytes")[0] / expected;
    assert!((1.0..1.025).contains(&ratio), "{ratio}");
}

#[test]
fn a_killed_rank_or_host_is_restarted_and_the_steps_have_the_bits_of_an_undisturbed_run() {
    let options = "--writes 1e6 --cells 2e6 --steps 12";
    let undisturbed = bench("-n 8 --hosts 4", "", options);
    for victims in [&[5][..], &[2, 3], &[0, 1]] {
        let mut running = Bench::start("-n 8 --hosts 4 --max-restarts 1", "", options);
        running.wait_for_step(2);
        victims.iter().for_each(|&rank| kill_process(running.pid_of(rank), Signal::KILL).unwrap());
        let outcome = running.wait().well();
        assert_eq!(outcome.digests(), undisturbed.digests());
        assert_eq!(outcome.all("recovery")[0]["survivors"], 8 - victims.len());
        assert_eq!(outcome.all("read-back")[0]["same"], true);
    }
}

#[test]
fn a_rank_that_is_gone_for_good_is_named_and_ends_the_job() {
    let mut running =
        Bench::start("-n 8 --hosts 4 --grace 1h", "", "--writes 1e5 --steps 1000000 --patience 0s");
    running.wait_for_step(1);
    kill_process(running.pid_of(5), Signal::KILL).unwrap();
    let outcome = running.wait();
    assert!(outcome.last("failure")["error"].as_str().unwrap().contains("rank 5"));
    assert_eq!(outcome.ended.code, Some(137));
}

#[test]
fn ranks_with_different_options_are_told_so() {
    let script = format!("exec {COSCATTER} bench --writes 1e3 --seed $COSCATTER_RANK");
    let ended = Job::start(run("-n 2").args(["sh", "-c", &script])).wait();
    assert!(ended.code == Some(1) && ended.stderr.contains("same calls"), "{ended:?}");
}
