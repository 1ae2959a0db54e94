//! Of two processes of a rank the later start wins, whatever their wall clocks say.

use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order};
use crate::harness::{PATIENCE, new_seed, wait_until};
use crate::restarts::restart_and_go_on;
use coscatter::{Key, Rank, Round, observe};
use std::fs;
use std::net::SocketAddr;
use std::time::Duration;

/// Promise 11 lets wall clocks order starts that are closer than this.
const APART: Duration = Duration::from_secs(1);
/// The number by which a test knows the older process.
const OLDER: usize = 9;

#[track_caller]
fn assert_shut_out(got: Got) {
    assert!(matches!(&got, Got::Other(text) if text.contains("shut out")), "{got:?}");
}

#[test]
fn restarts_under_clocks_that_are_hours_ahead_and_behind_each_fail_one_round() {
    for (victim, seed_holder) in [(0, 0), (0, 2), (3, 3), (3, 1)] {
        let mut job = Job::start_from(seed_holder, &[2, 2], &[]);
        for (step, hours) in (1..).zip([-1, 1, 0, -2]) {
            let round = job.commit(step);
            job.kill(&[victim]);
            job.clock_hours = hours;
            job.restart(&[victim]);
            job.hear_of_restart(&[victim], round);
            job.check_kept(round, step);
        }
        job.close();
    }
}

#[test]
fn an_old_disk_that_remembers_a_dead_process_with_a_later_clock_gets_no_living_rank_called_restarted() {
    let mut job = Job::start_from(0, &[1, 1, 1, 1, 1], &[]);
    job.commit(1);
    job.kill(&[1, 2]);
    let old_disk = job.files(1);
    fs::remove_dir_all(job.store(2)).unwrap();
    job.restart(&[1, 2]);
    // Whoever has a member's store succeeds it under any name, so this leaves rank 2 with a lesser one than it first had.
    job.kill(&job.all());
    job.clock_hours = -1;
    job.restart(&job.all());
    let round = job.commit(2);

    job.kill(&[1]);
    job.files(1).into_iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    old_disk.into_iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    job.restart(&[1]);
    job.hear_of_restart(&[1], round);
    job.commit(3);
    job.close();
}

#[test]
fn a_restart_whose_clock_is_behind_shuts_out_its_paused_predecessor() {
    for victim in [0, 3] {
        let mut job = Job::start_from(2, &[2, 2], &[]);
        assert_eq!([job.commit(1), job.commit(2)], [Round(1), Round(2)]);
        job.pause(victim);
        set_aside(&mut job, victim);
        job.clock_hours = -1;
        restart_and_go_on(&mut job, &[victim]);
        job.resume(OLDER);
        assert_shut_out(job.ask(&[OLDER], Order::Step(3)));
        job.commit(1);
        job.close();
    }
}

fn set_aside(job: &mut Job, rank: usize) {
    job.move_aside(rank, OLDER);
    fs::rename(job.store(rank), job.store(OLDER)).unwrap();
    std::thread::sleep(APART);
}

/// A job whose seed is rank 1's. An older process of `rank`, with its clock ahead, was paused before anyone heard of it.
fn with_unknown_predecessor(rank: usize) -> Job {
    let mut job = Job::new(&[2, 2], &[("COSCATTER_LOG", "info")]);
    job.spawn_seed(1);
    job.pause(1);
    job.clock_hours = 1;
    job.spawn(rank);
    wait_until(|| job.log(rank).contains("joining"));
    job.pause(rank);
    set_aside(&mut job, rank);
    job.clock_hours = 0;
    job.resume(1);
    job.all_but(&[1]).into_iter().for_each(|rank| job.spawn(rank));
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: false });
    job
}

#[test]
fn an_older_process_that_never_joined_stops_and_fails_no_round() {
    for rank in [0, 3] {
        let job = with_unknown_predecessor(rank);
        job.resume(OLDER);
        assert_shut_out(job.got(OLDER));
        assert_eq!(job.commit(1), Round(1));
        job.close();
    }
}

#[test]
fn a_restarted_seed_shuts_out_an_older_process_by_what_its_store_says() {
    let mut job = with_unknown_predecessor(3);
    let round = job.commit(1);
    let members = job.all_but(&[1]);
    members.iter().for_each(|&member| job.pause(member));
    job.kill(&[1]);
    job.spawn_seed(1);
    job.resume(OLDER);
    assert_shut_out(job.got(OLDER));
    members.iter().for_each(|&member| job.resume(member));
    assert_eq!(job.got(1), Got::Joined { restarted: true });
    job.check_kept(round, 1);
}

#[test]
fn a_member_joins_again_under_a_new_name_and_keeps_its_results() {
    for rank in [0, 3] {
        let mut job = with_unknown_predecessor(rank);
        let round = job.commit(1);

        // A new seed on an empty disk hears of the predecessor first, and so refuses the member's lesser name.
        let members = job.all_but(&[1]);
        members.iter().for_each(|&member| job.pause(member));
        job.kill(&[1]);
        fs::remove_dir_all(job.store(1)).unwrap();
        job.spawn_seed(1);
        job.resume(OLDER);
        let seed = job.setting("COSCATTER_SEEDS").parse().unwrap();
        let key = Key::from_secret(job.setting("COSCATTER_KEY").as_bytes());
        let missing = || observe::ask(seed, &key, PATIENCE).unwrap().status.unreachable;
        wait_until(|| !missing().contains(&Rank(rank as u32)));
        job.kill(&[OLDER]);
        members.iter().for_each(|&member| job.resume(member));

        assert_eq!(job.got(1), Got::Joined { restarted: true });
        job.check_kept(round, 1);
        let mut named = Vec::new();
        while ![1, rank].iter().all(|&it| named.contains(&Rank(it as u32))) {
            let fault = job.fail(&members, 2);
            named.extend(fault.ranks().iter().filter(|_| fault.is_restart()));
        }
        job.commit(2);
        job.close();
    }
}

#[test]
fn a_process_left_over_from_a_start_with_clocks_ahead_fails_no_round() {
    let mut job = Job::new(&[2, 2], &[]);
    job.clock_hours = 1;
    job.spawn_seed(1);
    job.all_but(&[1]).into_iter().for_each(|rank| job.spawn(rank));
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: false });
    job.commit(1);
    job.pause(2);
    job.kill(&[0, 1, 3]);
    set_aside(&mut job, 2);
    job.clock_hours = 0;
    job.restart(&job.all());
    job.resume(OLDER);
    assert_shut_out(job.ask(&[OLDER], Order::Step(2)));
    job.commit(2);
    job.close();
}

#[test]
fn a_process_that_was_held_up_at_its_store_is_still_the_older() {
    let mut job = Job::start_from(1, &[2, 2], &[]);
    let round = job.commit(1);
    // The second start waits for the lock of the first, and gets it only when the third has joined.
    job.pause(3);
    job.move_aside(3, OLDER + 1);
    job.spawn(3);
    let files = format!("/proc/{}/fd", job.pid(3).as_raw_pid());
    let is_store =
        |file: fs::DirEntry| fs::read_link(file.path()).is_ok_and(|path| path.starts_with(job.store(3)));
    wait_until(|| fs::read_dir(&files).unwrap().flatten().any(is_store));
    job.pause(3);
    job.move_aside(3, OLDER);
    job.kill(&[OLDER + 1]);
    std::thread::sleep(APART);
    job.set("COSCATTER_STORE", job.folder.path().join("spare").display().to_string());
    job.restart(&[3]);
    job.hear_of_restart(&[3], round);
    job.resume(OLDER);
    assert_shut_out(job.got(OLDER));
    job.commit(2);
    job.close();
}

#[test]
fn a_leftover_process_of_a_run_without_commits_does_not_shut_out_the_job_on_its_real_stores() {
    let mut job = Job::start(&[1, 1, 1], &[]);
    let (round, real) = (job.commit(1), job.setting("COSCATTER_STORE").to_owned());
    job.kill(&[0, 1, 2]);
    let wrong = tempfile::tempdir().unwrap();
    job.set("COSCATTER_STORE", wrong.path().display().to_string());
    job.permit();
    (0..3).for_each(|rank| job.spawn(rank));
    assert_eq!(job.agreed(&[0, 1, 2]), Got::Joined { restarted: false });
    job.kill(&[0, 1]);
    job.move_aside(2, OLDER);
    job.set("COSCATTER_STORE", real);
    std::thread::sleep(2 * APART);
    (0..3).for_each(|rank| job.spawn(rank));
    assert_eq!(job.agreed(&[0, 1, 2]), Got::Joined { restarted: true });
    assert_eq!(job.ask(&[0, 1, 2], Order::LastCommitted), Got::Commit { round, tag: 1 });
}

#[test]
fn a_rank_of_another_job_with_the_same_key_that_gets_a_dead_ranks_port_or_a_seeds_joins_only_its_own() {
    for takes_seed in [false, true] {
        let (mut old, spare) = (Job::new(&[1, 1, 1], &[]), new_seed());
        let seed: SocketAddr = old.setting("COSCATTER_SEEDS").parse().unwrap();
        let only = |port: u16| format!("{port}-{port}");
        // Its own loopback address stands for a machine.
        old.set("COSCATTER_INTERFACE", seed.ip().to_string());
        old.set("COSCATTER_PORTS", only(spare.port()));
        old.spawn_seed(0);
        old.set("COSCATTER_PORTS", String::new());
        [1, 2].into_iter().for_each(|rank| old.spawn(rank));
        assert_eq!(old.agreed(&old.all()), Got::Joined { restarted: false });
        old.commit(1);

        let mut new = Job::new(&[1, 1, 1], &[("COSCATTER_KEY", old.setting("COSCATTER_KEY"))]);
        new.set("COSCATTER_INTERFACE", seed.ip().to_string());
        new.set("COSCATTER_PORTS", only(if takes_seed { seed.port() } else { spare.port() }));
        [1, 2].into_iter().for_each(|rank| old.pause(rank));
        old.kill(&[0]);
        new.spawn_seed(0);
        [1, 2].into_iter().for_each(|rank| old.resume(rank));
        // The old job's survivors post twice a second.
        std::thread::sleep(2 * APART);
        new.set("COSCATTER_PORTS", String::new());
        [1, 2].into_iter().for_each(|rank| new.spawn(rank));
        assert_eq!(new.agreed(&new.all()), Got::Joined { restarted: false });
        assert_eq!(new.commit(2), Round(1));
    }
}
