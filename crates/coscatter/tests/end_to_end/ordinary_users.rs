//! Faults in the jobs of a user who is not root, and has a low limit on descriptors.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, ORDINARY_USERS_FILES, OWN_FILES, Order};
use crate::harness::reference::bits;
use crate::harness::wait_until;
use coscatter::{Fault, Rank};
use std::time::Duration;

const SMALL: (&str, &str) = ("COSCATTER_BUDGET", "12MiB");

#[test]
fn a_killed_rank_is_named_and_comes_back_with_its_results() {
    let mut job = Job::start(&[2, 2], &[(ORDINARY_USERS_FILES, "72")]);
    let round = job.commit(1);
    job.kill(&[1]);
    assert_eq!(job.fail(&job.all_but(&[1]), 2), Fault::Unreachable { rank: Rank(1) });
    job.restart(&[1]);
    job.hear_of_restart(&[1], round.next());
    job.check_kept(round, 1);
    job.commit(3);
    job.close();
}

#[test]
fn a_job_that_is_killed_whole_resumes_though_one_disk_is_lost() {
    let mut job = Job::start(&[2, 2], &[(ORDINARY_USERS_FILES, "72")]);
    let round = job.commit(1);
    job.kill(&job.all());
    std::fs::remove_dir_all(job.store(2)).unwrap();
    job.restart(&job.all());
    job.check_kept(round, 1);
    job.commit(2);
    job.close();
}

#[test]
fn a_pause_that_has_all_ranks_dial_one_leaves_it_descriptors_for_its_store() {
    pause_one_of_a_hundred(0);
}

#[test]
fn a_pause_leaves_descriptors_for_the_store_also_where_the_program_has_opened_most_of_them() {
    pause_one_of_a_hundred(400);
}

/// How many connections are in the queues of a rank's TCP listeners.
fn waiting_connections(job: &Job, rank: usize) -> usize {
    // The table is long, so it is not read often.
    std::thread::sleep(Duration::from_millis(200));
    let files = std::fs::read_dir(format!("/proc/{}/fd", job.pid(rank).as_raw_nonzero())).unwrap();
    let own = Vec::from_iter(files.flatten().flat_map(|file| std::fs::read_link(file.path())));
    let queue = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, _, _, "0A", queues, _, _, _, _, inode, ..]
            if own.contains(&format!("socket:[{inode}]").into()) =>
        {
            usize::from_str_radix(queues.split_once(':')?.1, 16).ok()
        }
        _ => None,
    };
    std::fs::read_to_string("/proc/net/tcp").unwrap().lines().filter_map(queue).max().unwrap_or(0)
}

fn pause_one_of_a_hundred(own_files: usize) {
    // The least limit that 100 ranks may join with. A rank has 18 links on its rails, and could get 81 more.
    let [limit, own] = [104 + own_files, own_files].map(|count| count.to_string());
    let job = Job::start(
        &[10; 10],
        &[(ORDINARY_USERS_FILES, &limit), (OWN_FILES, &own), ("COSCATTER_TIMEOUT", "30s"), SMALL],
    );
    let Got::Commit { round, .. } = job.ask(&job.all(), Order::Tick) else { panic!("no commit") };
    let (victim, readers) = (57, job.all_but(&[57]));
    let cell = victim as u64 * crate::harness::rank::BLOCK;
    job.pause(victim);
    job.order(&readers, Order::ReadOne(round, cell));
    // Ranks dial off the rails after half the timeout. The other half is for a busy machine.
    wait_until(|| waiting_connections(&job, victim) >= 81);
    job.resume(victim);
    assert!(matches!(job.agreed(&readers), Got::Values(values) if values.0 == bits(&[0.0])));
    for _ in 0..10 {
        let got = job.ask(&job.all(), Order::Tick);
        assert!(matches!(got, Got::Commit { .. }), "{got:?}");
    }
    let held = std::fs::read_dir(format!("/proc/{}/fd", job.pid(victim).as_raw_nonzero())).unwrap().count();
    assert!(held - own_files < 104 / 4 * 3, "it holds {held} descriptors");
}
