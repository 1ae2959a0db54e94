//! A rank as its machine sees it: its disk, its memory, its idle time, its children and its logs.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use coscatter::{Fault, Rank};
use std::fs;
use std::thread::sleep;
use std::time::Duration;

fn proc_file(job: &Job, rank: usize, name: &str) -> String {
    fs::read_to_string(format!("/proc/{}/{name}", job.pid(rank).as_raw_nonzero())).unwrap()
}

/// Its private memory, and its own page pool.
fn private_kib(job: &Job, rank: usize) -> u64 {
    let status = proc_file(job, rank, "status");
    let after = |text: &str, field| -> u64 {
        text.split(field).nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap()
    };
    let mappings = proc_file(job, rank, "smaps");
    let is_own_pool = |rest: &&str| rest.lines().next().unwrap().contains("memfd:coscatter-pool");
    after(&status, "RssAnon:") + after(mappings.split(" rw-s ").skip(1).find(is_own_pool).unwrap(), "\nRss:")
}

/// In hundredths of a second.
fn processor_ticks(job: &Job, rank: usize) -> u64 {
    let stat = proc_file(job, rank, "stat");
    let fields = stat.rsplit(')').next().unwrap().split_whitespace();
    fields.skip(11).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum()
}

#[test]
fn disk_and_memory_stay_flat_over_thousands_of_rounds() {
    stays_flat_over(4_000);
}

#[test]
#[ignore = "takes minutes"]
fn disk_and_memory_stay_flat_over_100_000_rounds() {
    stays_flat_over(100_000);
}

fn stays_flat_over(rounds: u64) {
    let job = Job::start(&[2, 1], &[]);
    let spin =
        |batches| (0..batches).for_each(|_| assert_eq!(job.ask(&job.all(), Order::Spin(500)), Got::Done));
    spin(2);
    let before = [0, 1, 2].map(|rank| private_kib(&job, rank));
    spin(rounds / 500);
    for rank in job.all() {
        let after = private_kib(&job, rank);
        assert!(after <= before[rank] + 256, "rank {rank} grew from {} to {after} KiB", before[rank]);
        // The name, the state, four spares, and for itself and up to two wards four kept blocks and one about to go.
        let files = job.files(rank);
        println!("rank {rank}: from {} to {after} KiB, {} files", before[rank], files.len());
        assert!(files.len() <= 2 + 4 + 3 * 5);
        assert!(files.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() < 160 << 10);
    }
    job.close();
}

#[test]
fn an_idle_rank_uses_under_one_percent_of_a_core() {
    let job = Job::start(&[2, 2], &[]);
    job.commit(1);
    let total = || job.all().into_iter().map(|rank| processor_ticks(&job, rank)).sum::<u64>();
    let before = total();
    sleep(Duration::from_secs(5));
    let used = total() - before;
    println!("four ranks used {used} hundredths of a second in five seconds");
    assert!(used < 4 * 5);
}

#[test]
fn a_forked_child_is_refused_and_does_no_harm() {
    let job = Job::start(&[1, 1], &[]);
    job.commit(1);
    assert_eq!(job.ask(&job.all(), Order::Fork), Got::Done);
    job.commit(2);
    job.close();
}

#[test]
fn a_forked_child_that_outlives_its_rank_hides_no_death_and_holds_up_no_restart() {
    // Silence would not be noticed within the test's patience. Only the end of the sockets can tell.
    let mut job = Job::start_from(1, &[2, 2], &[("COSCATTER_TIMEOUT", "1000s")]);
    let round = job.commit(1);
    let Got::Child { pid } = job.ask(&[1], Order::ForkIdler) else { panic!("no child") };
    job.commit(2);
    job.kill(&[1]);
    assert_eq!(job.fail(&job.all_but(&[1]), 3), Fault::Unreachable { rank: Rank(1) });
    job.restart(&[1]);
    job.hear_of_restart(&[1], round.next().next());
    job.check_kept(round, 1);

    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
    let files: Vec<_> = descriptors.map(|it| fs::read_link(it.unwrap().path()).unwrap()).collect();
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    assert!(!files.is_empty(), "the child has ended");
    assert!(!format!("{files:?}{maps}").contains("memfd:coscatter"), "it has the key, or the rings");
    job.close();
}

#[test]
fn a_job_without_faults_prints_nothing() {
    let job = Job::start(&[2, 2], &[]);
    job.commit(1);
    job.close();
    assert_eq!(job.all().into_iter().map(|rank| job.log(rank)).collect::<String>(), "");
}

#[test]
fn logs_name_their_rank_and_no_seed_and_the_program_can_still_subscribe() {
    let job = Job::start(&[1, 1], &[("COSCATTER_LOG", "trace")]);
    job.commit(1);
    assert_eq!(job.ask(&job.all(), Order::Subscribe), Got::Done);
    for rank in job.all() {
        let log = job.log(rank);
        assert!(log.starts_with(&format!("coscatter: rank {rank}: ")), "{log}");
        assert!(!log.contains(job.setting("COSCATTER_SEEDS")) && !log.contains(job.setting("COSCATTER_KEY")));
    }
}
