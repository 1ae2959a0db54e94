//! Ranks that run out of address space, as under `ulimit -v`.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order, SPARE_MIB};
use crate::harness::squeeze::{Call, NEW_THREAD};
use crate::harness::wait_until;
use coscatter::{Fault, Rank, Round};
use rustix::process::Resource;
use std::process::Command;
use std::time::{Duration, Instant};

/// Otherwise each thread has 64 MiB set aside, in which malloc goes on for a while.
const ONE_ARENA: (&str, &str) = ("MALLOC_ARENA_MAX", "1");
const DEFAULT_BUDGET: (&str, &str) = ("COSCATTER_BUDGET", "256MiB");

#[test]
fn with_any_address_space_left_a_round_commits_or_fails_everywhere_with_the_cause_and_the_retry_commits() {
    for (shape, squeezed) in [(&[1][..], 0), (&[2, 2], 0), (&[2, 2], 3)] {
        let mut outcomes = [0, 0];
        for spare_kib in [0, 256, 1 << 10, 2 << 10, 4 << 10, 16 << 10, 1 << 20] {
            let job = Job::start(shape, &[ONE_ARENA]);
            job.order(&[squeezed], Order::StepSqueezed(1, spare_kib << 10));
            job.order(&job.all_but(&[squeezed]), Order::Step(1));
            let got = Vec::from_iter(job.all().into_iter().map(|rank| job.got(rank)));
            if let Got::Failed { fault, .. } = &got[0] {
                assert!(
                    matches!(*fault, Fault::OutOfMemory { rank, .. } if rank == Rank(squeezed as u32)),
                    "{fault}"
                );
                assert!(fault.to_string().contains("ulimit -v") && got.iter().all(|it| *it == got[0]));
                outcomes[0] += 1;
            } else {
                got.into_iter().enumerate().for_each(|(rank, got)| _ = job.check_block(rank, 1, got));
                outcomes[1] += 1;
            }
            job.commit(2);
        }
        assert!(outcomes[0] > 0 && outcomes[1] > 0, "{outcomes:?}");
    }
}

#[test]
fn a_block_that_only_just_fits_leaves_room_for_the_rest_of_its_round() {
    let job = Job::start(&[1], &[ONE_ARENA, ("COSCATTER_BUDGET", "9MiB")]);
    // The block takes 4 MB. Each try has 32 KiB more than the last.
    let mut tries = (64..1000).map(|units| job.ask(&[0], Order::FillSqueezed(500_000, units << 15)));
    let is_refused = |got: &Got| matches!(got, Got::Failed { fault: Fault::OutOfMemory { .. }, .. });
    assert!(is_refused(&tries.next().unwrap()));
    assert_eq!(tries.find(|got| !is_refused(got)), Some(Got::Done));
}

#[test]
fn a_rank_that_has_since_lost_the_room_for_a_neighbours_pool_is_out_of_memory_and_not_unreachable() {
    // Ranks 7 and 8 have no link yet: neither is a voter, or the other's parent.
    let job = Job::start(&[9], &[ONE_ARENA]);
    job.order(&[7], Order::StepSqueezed(1, 64 << 20));
    job.order(&job.all_but(&[7]), Order::Step(1));
    let got = job.agreed(&job.all());
    assert!(matches!(got, Got::Failed { fault: Fault::OutOfMemory { rank: Rank(7), .. }, .. }), "{got:?}");
    job.commit(1);
}

#[test]
fn a_rank_without_room_for_its_neighbours_pools_has_every_rank_give_the_cause_at_the_join() {
    // A pool is 126 MiB. One size has room for no neighbour's, and the other for one of the three.
    for spare_mib in [200, 330] {
        for squeezed in [&[0][..], &[3], &[5], &[0, 1, 2, 3, 4, 5, 6, 7]] {
            let mut job = Job::new(&[4, 4], &[ONE_ARENA, ("COSCATTER_JOIN_TIMEOUT", "20s")]);
            for rank in [6, 0, 1, 2, 3, 4, 5, 7] {
                job.set(
                    SPARE_MIB,
                    if squeezed.contains(&rank) { spare_mib.to_string() } else { String::new() },
                );
                if rank == 6 { job.spawn_seed(rank) } else { job.spawn(rank) }
            }
            for rank in job.all() {
                let Got::Other(error) = job.got(rank) else { panic!("rank {rank} has joined") };
                let names_it = squeezed.contains(&rank) || error.contains(&format!("rank {}", squeezed[0]));
                assert!(names_it && error.contains("ulimit -v"), "rank {rank}: {error}");
            }
        }
    }
}

/// Has a new job make `call` for each amount that one rank has to spare. It must give the right answer, or the cause.
fn sweep(call: Call, (shape, squeezed): (&[usize], usize), setting: (&'static str, &str), spare_kib: &[u64]) {
    let mut refusals = 0;
    for &kib in spare_kib {
        let job = Job::start(shape, &[ONE_ARENA, setting, ("COSCATTER_DURABILITY", "bare")]);
        job.order(&job.all_but(&[squeezed]), Order::Squeeze(call, None));
        let got = job.ask(&[squeezed], Order::Squeeze(call, Some(kib << 10)));
        let names_cause = match &got {
            Got::Failed { fault: Fault::OutOfMemory { rank, .. }, .. } => rank.index() == squeezed,
            Got::Other(error) => matches!(call, Call::Read) && error.contains("ulimit -v"),
            _ => false,
        };
        assert!(names_cause || got == Got::Done, "with {kib} KiB: {got:?}");
        refusals += usize::from(names_cause);
        let of_others = if matches!(call, Call::Read) { Got::Done } else { got };
        job.all_but(&[squeezed]).into_iter().for_each(|rank| assert_eq!(job.got(rank), of_others));
        job.commit(1);
    }
    assert!(refusals > 0);
}

#[test]
fn a_streamed_scatter_without_room_gives_the_cause() {
    sweep(
        Call::Streamed,
        (&[1], 0),
        ("COSCATTER_BUDGET", "16MiB"),
        &[12 << 10, 24 << 10, 36 << 10, 48 << 10],
    );
}

#[test]
fn a_scatter_on_demand_without_room_gives_the_cause() {
    sweep(Call::OnDemand, (&[1, 1], 1), DEFAULT_BUDGET, &[0, 256, 1 << 10, 2 << 10, 4 << 10, 1 << 20]);
}

#[test]
fn a_pattern_without_room_gives_the_cause() {
    sweep(
        Call::Pattern,
        (&[1, 1], 1),
        DEFAULT_BUDGET,
        &[0, 4000, 8000, 8500, 9000, 9500, 10_000, 12_000, 1 << 20],
    );
}

#[test]
fn a_read_without_room_gives_the_cause() {
    sweep(
        Call::Read,
        (&[1, 1], 1),
        DEFAULT_BUDGET,
        &[0, 256, 1 << 10, 2 << 10, 4 << 10, 8 << 10, 16 << 10, 24 << 10, 40 << 10, 1 << 20],
    );
}

#[test]
fn a_long_read_without_the_room_for_a_round_goes_in_small_steps() {
    let job = Job::start(&[1, 1], &[ONE_ARENA, DEFAULT_BUDGET]);
    job.order(&[0], Order::Squeeze(Call::ReadInto, None));
    assert_eq!(job.ask(&[1], Order::Squeeze(Call::ReadInto, Some(2 << 20))), Got::Done);
}

#[test]
fn a_callback_whose_buffer_takes_the_last_bytes_fails_its_round() {
    for kib in (160..240).step_by(4) {
        let job = Job::start(&[1, 1], &[(NEW_THREAD, "1"), ("COSCATTER_DURABILITY", "bare")]);
        job.order(&[0], Order::Squeeze(Call::OnDemand, None));
        let got = job.ask(&[1], Order::Squeeze(Call::OnDemand, Some(kib << 10)));
        let is_named = matches!(got, Got::Failed { fault: Fault::OutOfMemory { rank: Rank(1), .. }, .. });
        assert!(is_named || got == Got::Done, "with {kib} KiB: {got:?}");
    }
}

#[test]
fn a_call_on_a_thread_that_has_no_arena_gives_the_answer_or_the_cause() {
    for call in [Call::ReadInto, Call::Each, Call::OnDemand, Call::Pattern] {
        for kib in [0, 4, 16, 64, 80, 128, 256, 1 << 10] {
            let job = Job::start(&[1, 1], &[(NEW_THREAD, "1"), ("COSCATTER_DURABILITY", "bare")]);
            job.order(&[0], Order::Squeeze(call, None));
            eprintln!("{call:?} with {kib} KiB");
            match job.ask(&[1], Order::Squeeze(call, Some(kib << 10))) {
                Got::Done | Got::Failed { fault: Fault::OutOfMemory { rank: Rank(1), .. }, .. } => {}
                Got::Other(error) if matches!(call, Call::ReadInto) && error.contains("ulimit -v") => {}
                other => panic!("{other:?}"),
            }
        }
    }
}

#[test]
fn a_holder_without_room_serves_the_repairs_of_all_its_wards() {
    repair_from_a_holder_with(DEFAULT_BUDGET, &[0, 1000, 2500]);
}

#[test]
fn a_holder_with_room_for_the_rounds_of_a_small_budget_but_for_no_batch_serves_its_wards() {
    repair_from_a_holder_with(("COSCATTER_BUDGET", "9MiB"), &[300, 600]);
}

fn repair_from_a_holder_with(budget: (&'static str, &str), spares_kib: &[u64]) {
    const WARDS: [usize; 4] = [0, 1, 2, 3];
    for spare_kib in spares_kib {
        let mut job = Job::start(&[4, 1], &[ONE_ARENA, budget]);
        assert_eq!(job.ask(&job.all(), Order::FillSqueezed(4_000_000, 1 << 40)), Got::Done);
        // A new process has no free memory left over from a round.
        job.kill(&[4]);
        job.restart(&[4]);
        job.kill(&WARDS);
        delete_blocks(&job, &WARDS);
        leave_spare(&job, 4, *spare_kib);
        job.restart(&WARDS);
    }
}

fn delete_blocks(job: &Job, ranks: &[usize]) {
    for (path, _) in ranks.iter().flat_map(|&rank| job.files(rank)) {
        if path.file_name().unwrap().to_str().unwrap().starts_with("block-") {
            std::fs::remove_file(path).unwrap();
        }
    }
}

fn leave_spare(job: &Job, rank: usize, spare_kib: u64) {
    let counts = std::fs::read_to_string(format!("/proc/{}/statm", job.pid(rank).as_raw_pid())).unwrap();
    let pages: u64 = counts.split(' ').next().unwrap().parse().unwrap();
    job.limit(&[rank], Resource::As, Some(pages * rustix::param::page_size() as u64 + (spare_kib << 10)));
}

#[test]
fn a_rank_without_room_whose_copies_are_deleted_gives_the_cause_and_gets_them_back_once_it_has_some() {
    let mut job = Job::start(&[4, 1], &[ONE_ARENA, DEFAULT_BUDGET]);
    assert_eq!(job.ask(&job.all(), Order::FillSqueezed(4_000_000, 1 << 40)), Got::Done);
    job.kill(&[4]);
    job.restart(&[4]);
    job.hear_of_restart(&[4], Round(1));
    leave_spare(&job, 4, 0);
    delete_blocks(&job, &[4]);
    wait_until(|| job.log(4).contains("a copy short"));
    let lacks_memory = |job: &Job| match job.ask(&job.all(), Order::Spin(1)) {
        Got::Failed { fault, .. } => matches!(fault, Fault::OutOfMemory { rank: Rank(4), .. }),
        other => panic!("{other:?}"),
    };
    // For longer than a repair waits to begin.
    let began = Instant::now();
    while began.elapsed().as_secs() < 2 {
        assert!(lacks_memory(&job));
        std::thread::sleep(Duration::from_millis(200));
    }
    // So it is in a new epoch.
    job.kill(&[1]);
    job.restart(&[1]);
    while !matches!(
        job.ask(&job.all_but(&[1]), Order::Spin(1)),
        Got::Failed { fault: Fault::Restarted { .. }, .. }
    ) {}
    assert!(lacks_memory(&job));
    job.limit(&[4], Resource::As, None);
    job.commit(1);
    let blocks = job.files(4).into_iter().filter(|(_, bytes)| bytes.len() > 1 << 20);
    assert!(blocks.count() >= 5);
}

#[test]
fn a_rank_that_runs_out_of_room_after_its_vote_in_a_gather_gives_the_cause() {
    sweep(Call::GatherPast(3), (&[3, 3], 3), DEFAULT_BUDGET, &[0, 17 << 10, 18 << 10, 20 << 10]);
}

#[test]
fn a_rank_that_runs_out_of_room_after_its_vote_in_a_scatter_gives_the_cause() {
    // Only for a slow link does an aggregator merge, and outlast its own vote. So this runs again on one.
    const LINK: &str =
        "ip link set lo up mtu 9000 && tc qdisc add dev lo root tbf rate 80mbit burst 128k latency 100ms";
    if std::env::var_os("ON_A_SLOW_LINK").is_some() {
        return sweep(
            Call::ScatterPast,
            (&[2, 2], 1),
            ("COSCATTER_POLICY", "direct"),
            &[0, 20 << 10, 24 << 10],
        );
    }
    let run = |then: &str| {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "sh", "-c", &format!("{LINK} && {then}")]);
        command.arg(std::env::current_exe().unwrap()).env("ON_A_SLOW_LINK", "1").output()
    };
    if !run("true").is_ok_and(|trial| trial.status.success()) {
        assert!(std::env::var_os("CI").is_none(), "CI needs user namespaces and iproute2");
        return eprintln!("skipped: it needs user namespaces and iproute2");
    }
    let said = String::from_utf8(run("exec \"$0\" after_its_vote_in_a_scatter").unwrap().stdout).unwrap();
    assert!(said.contains("ok. 1 passed"), "{said}");
}
