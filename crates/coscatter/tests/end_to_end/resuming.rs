//! Ranks that are started again: in other places, with another `COSCATTER_KEEP`, or while others are still away.

use crate::backups::first_with;
use crate::harness::processes::Job;
use crate::harness::rank::{Got, Order, SAVES};
use crate::harness::threads::job_with;
use crate::harness::wait_until;
use coscatter::{Config, Error, Fault, Layout, Round, Sum};
use rustix::process::Resource;
use std::fs;

/// Starts two ranks on each of these machines, each of which has a disk of its own.
fn start_on(job: &mut Job, machines: &[&str]) {
    job.kill(&job.running());
    for rank in job.all() {
        job.hosts[rank] = machines[rank / 2].into();
        job.set("COSCATTER_STORE", job.folder.path().join(machines[rank / 2]).display().to_string());
        job.spawn(rank);
    }
}

#[test]
fn a_job_whose_machines_have_changed_places_resumes_and_again_in_the_old_order() {
    // On its ranks' own stores it would start from nothing, call blocks lost, or find too few voters.
    for orders in [
        [["spare", "a", "b", "c"], ["a", "b", "c", "spare"]],
        [["a", "b", "d", "spare"], ["a", "b", "spare", "d"]],
        [["a", "c", "d", "spare"], ["a", "spare", "c", "d"]],
    ] {
        let mut job = Job::new(&[2, 2, 2, 2], &[]);
        start_on(&mut job, &["a", "b", "c", "d"]);
        assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: false });
        let round = job.commit(1);
        for order in orders {
            start_on(&mut job, &order);
            assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
            job.check_kept(round, 1);
        }
    }
}

#[test]
fn half_of_a_job_in_another_place_stops_and_names_its_stores_and_resumes_in_its_own() {
    let mut job = Job::new(&[2, 2], &[]);
    start_on(&mut job, &["a", "b"]);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: false });
    let round = job.commit(1);

    start_on(&mut job, &["b", "spare"]);
    let Got::Other(error) = job.got(0) else { panic!("it has joined") };
    assert!(error.contains("has results of this job in") && error.contains("/rank-"), "{error}");
    start_on(&mut job, &["spare", "b"]);
    job.declare_lost(&job.all());
    start_on(&mut job, &["spare", "b"]);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
    job.check_kept(round, 1);
}

/// Starts all ranks of three machines, and gives those that are `astray` an empty folder somewhere else.
fn start_astray(job: &mut Job, astray: &[usize]) {
    job.kill(&job.running());
    for rank in job.all() {
        job.hosts[rank] = ["a", "b", "c"][rank / 2].into();
        let folder = if astray.contains(&rank) { "elsewhere" } else { &job.hosts[rank] };
        job.set("COSCATTER_STORE", job.folder.path().join(folder).display().to_string());
        job.spawn(rank);
    }
}

/// A job that has ended after its first step, which is in the round that is given.
fn ended_on_three() -> (Job, Round) {
    let mut job = Job::new(&[2, 2, 2], &[]);
    start_astray(&mut job, &[]);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: false });
    let round = job.commit(1);
    job.kill(&job.all());
    (job, round)
}

#[test]
fn a_whole_restart_goes_on_with_an_empty_folder_though_the_old_one_lies_beside_a_neighbours() {
    for astray in 0..6 {
        let (mut job, first) = ended_on_three();
        start_astray(&mut job, &[astray]);
        assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
        job.check_kept(first, 1);
        let second = job.commit(2);
        // Back on its old folder, it has an old disk like any other.
        start_astray(&mut job, &[]);
        assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
        job.check_kept(first, 1);
        job.check_kept(second, 2);
    }
}

#[test]
fn a_whole_restart_finds_a_block_that_is_only_in_folders_that_no_rank_has() {
    let (mut job, round) = ended_on_three();
    // Rank 3 has the copy of rank 1's block.
    start_astray(&mut job, &[1, 3]);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
    job.check_kept(round, 1);
    start_astray(&mut job, &[]);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
    job.check_kept(round, 1);
}

#[test]
fn a_whole_restart_that_can_annex_nothing_stops_before_any_rank_joins_if_it_passes_over_a_block() {
    let (mut job, round) = ended_on_three();
    // Nothing is annexed while a block is missing, and these two stores have rank 0's.
    let folders = ["a/rank-0", "b/rank-2"].map(|it| job.folder.path().join(it));
    let files = folders.iter().flat_map(|it| fs::read_dir(it).unwrap().flatten());
    let blocks = files.filter(|file| file.file_name().to_string_lossy().starts_with("block-"));
    let blocks = Vec::from_iter(blocks.map(|file| (file.path(), fs::read(file.path()).unwrap())));
    blocks.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    start_astray(&mut job, &[1, 3]);
    wait_until(|| job.has_answered(0) || job.has_answered(2));
    let got = job.got(if job.has_answered(0) { 0 } else { 2 });
    assert!(matches!(&got, Got::Other(error) if error.contains("has results of this job in")), "{got:?}");
    for rank in [1, 3, 4, 5].into_iter().filter(|&rank| job.has_answered(rank)) {
        assert!(matches!(job.got(rank), Got::Other(_)), "rank {rank} has joined");
    }
    job.kill(&job.running());
    blocks.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    start_astray(&mut job, &[]);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
    job.check_kept(round, 1);
}

#[test]
fn a_whole_restart_does_not_pass_over_the_only_good_copy_of_a_block() {
    let (mut job, round) = ended_on_three();
    // Rank 3 loses an older round's blocks, which shows only as the ranks catch up.
    let older = Vec::from_iter(fs::read_dir(job.folder.path().join("b/rank-3")).unwrap().flatten());
    start_astray(&mut job, &[]);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
    job.commit(2);
    job.kill(&job.all());
    let blocks = older.iter().filter(|file| file.file_name().to_string_lossy().starts_with("block-"));
    blocks.for_each(|file| fs::remove_file(file.path()).unwrap());
    start_astray(&mut job, &[1]);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
    job.check_kept(round, 1);
    start_astray(&mut job, &[]);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
    job.check_kept(round, 1);
}

#[test]
fn a_whole_restart_does_not_pass_over_the_only_store_that_has_a_commit_if_only_in_its_log() {
    for is_only_logged in [false, true] {
        let (mut job, saves) = (Job::new(&[2, 2, 2], &[]), tempfile::tempdir().unwrap());
        let state =
            |job: &Job, rank: usize| job.folder.path().join(format!("{}/rank-{rank}/state", job.hosts[rank]));
        for rank in job.all().into_iter().rev() {
            job.hosts[rank] = ["a", "b", "c"][rank / 2].into();
            job.set("COSCATTER_STORE", job.folder.path().join(&job.hosts[rank]).display().to_string());
            if rank == 0 {
                job.set(SAVES, saves.path().display().to_string());
            }
            job.spawn(rank);
        }
        assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: false });
        let scatter = job.commit(1);
        job.all().into_iter().for_each(|rank| job.pause(rank));
        let old = Vec::from_iter((1..6).map(|rank| state(&job, rank)).map(|it| (fs::read(&it).unwrap(), it)));
        job.all().into_iter().for_each(|rank| job.resume(rank));
        assert_eq!(job.ask(&job.all(), Order::Gather(2)), Got::Done);
        job.kill(&job.all());
        // All other disks forget the gather.
        old.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        if is_only_logged {
            fs::write(state(&job, 0), first_with(saves.path(), scatter.next())).unwrap();
        }
        job.set(SAVES, tempfile::tempdir_in(job.folder.path()).unwrap().keep().display().to_string());
        start_astray(&mut job, &[0]);
        assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
        assert_eq!(job.ask(&job.all(), Order::Outcome(scatter.next())), Got::Done);
    }
}

const FIVE: [&str; 5] = ["a", "b", "c", "d", "e"];
/// The ranks of the third and the fourth.
const AWAY: [usize; 4] = [4, 5, 6, 7];

fn running_on_five() -> Job {
    let mut job = Job::new(&[2; 5], &[]);
    start_on(&mut job, &FIVE);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: false });
    job
}

fn bring_back(job: &mut Job, machines: [&str; 2]) {
    job.kill(&AWAY);
    for rank in AWAY {
        job.hosts[rank] = machines[rank / 2 - 2].into();
        job.set("COSCATTER_STORE", job.folder.path().join(&job.hosts[rank]).display().to_string());
        job.spawn(rank);
    }
}

#[track_caller]
fn swap_in_vain(job: &mut Job) {
    bring_back(job, ["d", "c"]);
    // One that stops may leave another waiting for its answer.
    wait_until(|| AWAY.into_iter().any(|rank| job.has_answered(rank)));
    let got = job.got(AWAY.into_iter().find(|&rank| job.has_answered(rank)).unwrap());
    assert!(matches!(&got, Got::Other(error) if error.contains("has results of this job in")), "{got:?}");
}

#[test]
fn machines_that_come_back_in_each_others_places_name_the_stores_that_the_running_job_lacks() {
    let mut job = running_on_five();
    let round = job.commit(1);
    // The second time, the stores beside are from before the job's last epoch.
    (0..2).for_each(|_| swap_in_vain(&mut job));
    bring_back(&mut job, ["c", "d"]);
    assert_eq!(job.agreed(&AWAY), Got::Joined { restarted: true });
    job.check_kept(round, 1);
}

#[test]
fn what_a_refused_swap_leaves_does_not_stop_a_start_of_all_in_the_old_order() {
    let mut job = running_on_five();
    let round = job.commit(1);
    swap_in_vain(&mut job);
    start_on(&mut job, &FIVE);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
    job.check_kept(round, 1);
}

#[test]
fn machines_that_come_back_on_old_copies_of_each_others_stores_name_the_newer_ones() {
    let mut job = running_on_five();
    job.commit(1);
    mirror(&job, 4, ["c", "d"]);
    job.commit(2);
    swap_in_vain(&mut job);
}

#[test]
fn a_store_with_lost_blocks_is_named_also_by_ranks_that_lack_nothing() {
    let mut job = Job::new(&[2; 7], &[]);
    start_on(&mut job, &["a", "b", "c", "d", "e", "f", "g"]);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: false });
    job.commit(1);
    // The blocks of `d` are on it and on `f`. Only `d` comes back, in a place whose blocks other machines have.
    job.kill(&[6, 7, 10, 11, 12, 13]);
    for (place, machine) in [(3, "spare"), (5, "other"), (6, "d")] {
        job.set("COSCATTER_STORE", job.folder.path().join(machine).display().to_string());
        for rank in [2 * place, 2 * place + 1] {
            job.hosts[rank] = machine.into();
            job.spawn(rank);
        }
    }
    wait_until(|| job.has_answered(12) || job.has_answered(13));
    let got = job.got(if job.has_answered(12) { 12 } else { 13 });
    assert!(matches!(&got, Got::Other(error) if error.contains("has results of this job in")), "{got:?}");
}

/// Like [`start_on`], with the settings that `of` gives for each machine's name and disk.
fn start_with(job: &mut Job, machines: [&str; 2], of: impl Fn(&str, String) -> [(&'static str, String); 2]) {
    job.kill(&job.running());
    for rank in job.all() {
        let (machine, disk) = (machines[rank / 2], job.folder.path().join(machines[rank / 2]));
        fs::create_dir_all(&disk).unwrap();
        job.hosts[rank] = machine.into();
        of(machine, disk.display().to_string()).into_iter().for_each(|(name, value)| job.set(name, value));
        job.spawn(rank);
    }
}

#[test]
fn machines_that_change_places_resume_also_with_default_stores() {
    let of = |_: &str, disk: String| [("TEMPORARY_COSCATTER_STORE", disk.clone()), ("COSCATTER_STORE", disk)];
    let mut job = Job::new(&[2, 2], &[("COSCATTER_WORLD", "both")]);
    start_with(&mut job, ["a", "b"], of);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: false });
    let round = job.commit(1);
    for machines in [["b", "a"], ["a", "b"]] {
        start_with(&mut job, machines, of);
        assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
        job.check_kept(round, 1);
    }
}

#[test]
fn a_job_does_not_begin_beside_the_results_of_another_name_and_is_told_how_to_resume_them() {
    for setting in ["COSCATTER_JOB", "COSCATTER_WORLD"] {
        let mut job = Job::new(&[2, 2], &[]);
        let start = |job: &mut Job, machines, name: &str| {
            start_with(job, machines, |_, disk| [("COSCATTER_STORE", disk), (setting, name.into())]);
        };
        let id = if setting == "COSCATTER_JOB" { "ocean" } else { job.setting("COSCATTER_JOB") };
        crate::harness::threads::permit(job.folder.path(), id);
        start(&mut job, ["a", "b"], "ocean");
        assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: false });
        let round = job.commit(1);
        start(&mut job, ["b", "a"], "air");
        for rank in job.all() {
            let got = job.agreed(&[rank]);
            assert!(
                matches!(&got, Got::Other(text) if text.contains(&format!("{setting}=ocean"))),
                "{got:?}"
            );
        }
        start(&mut job, ["b", "a"], "ocean");
        assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
        job.check_kept(round, 1);
    }
}

/// Gives each of two machines copies of the other's stores.
fn mirror(job: &Job, first_rank: usize, [a, b]: [&str; 2]) {
    for (rank, (from, to)) in (first_rank..).zip([(a, b), (a, b), (b, a), (b, a)]) {
        let [from, to] = [from, to].map(|it| job.folder.path().join(format!("{it}/rank-{rank}")));
        fs::create_dir(&to).unwrap();
        for file in fs::read_dir(from).unwrap().flatten() {
            fs::copy(file.path(), to.join(file.file_name())).unwrap();
        }
    }
}

/// Restores the copies that `mirror` has made for the first four ranks.
fn restore_mirror(job: &Job) {
    let copies = ["b/rank-0", "b/rank-1", "a/rank-2", "a/rank-3"].map(|it| job.folder.path().join(it));
    coscatter::restore_stores(&copies, "mirror").unwrap();
}

#[test]
fn copies_that_were_made_earlier_in_the_same_run_do_not_win_over_the_stores_beside_them() {
    let mut job = Job::new(&[2, 2], &[]);
    start_on(&mut job, &["a", "b"]);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: false });
    job.commit(1);
    mirror(&job, 0, ["a", "b"]);
    let round = job.commit(2);
    start_on(&mut job, &["b", "a"]);
    assert!(matches!(job.got(0), Got::Other(error) if error.contains("are copies")));
    job.kill(&job.all());
    restore_mirror(&job);
    start_on(&mut job, &["b", "a"]);
    assert!(matches!(job.got(0), Got::Other(error) if error.contains("has results of this job in")));
    start_on(&mut job, &["a", "b"]);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
    job.check_kept(round, 2);
}

#[test]
fn old_copies_do_not_win_over_the_newer_stores_beside_them() {
    let mut job = Job::new(&[2, 2], &[]);
    start_on(&mut job, &["a", "b"]);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: false });
    job.commit(1);
    job.kill(&job.all());
    mirror(&job, 0, ["a", "b"]);
    restore_mirror(&job);
    start_on(&mut job, &["b", "a"]);
    assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: true });
    job.commit(2);
    start_on(&mut job, &["a", "b"]);
    assert!(matches!(job.got(0), Got::Other(error) if error.contains("has results of this job in")));
}

#[test]
fn stores_that_a_job_has_done_without_since_do_not_stop_it() {
    let mut job = Job::new(&[2, 2, 2, 2], &[]);
    let mut round = Round(0);
    for (step, order) in
        [(1, ["a", "b", "c", "d"]), (2, ["a", "b", "spare", "d"]), (3, ["a", "b", "spare", "c"])]
    {
        start_on(&mut job, &order);
        assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: step > 1 });
        if step > 1 {
            job.check_kept(round, step - 1);
        }
        round = job.commit(step);
    }
}

#[test]
fn a_job_that_resumes_with_a_lower_keep_stays_within_its_memory_bound() {
    let mut job = Job::start(&[1], &[("COSCATTER_KEEP", "32"), ("COSCATTER_BUDGET", "16MiB")]);
    const CELLS: u64 = 1 << 19;
    (0..32).for_each(|_| assert_eq!(job.ask(&[0], Order::FillSqueezed(CELLS, 1 << 40)), Got::Done));
    job.kill(&[0]);
    job.set("COSCATTER_KEEP", "2".into());
    job.restart(&[0]);
    let status = fs::read_to_string(format!("/proc/{}/status", job.pid(0).as_raw_nonzero())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let peak_bytes = peak.split_whitespace().next().unwrap().parse::<u64>().unwrap() << 10;
    // This counts the whole test program too.
    assert!(peak_bytes < (16 << 20) + (2 + 6) * 8 * CELLS, "{peak_bytes} bytes");
}

#[test]
fn rounds_beyond_a_lower_keep_can_be_opened_and_read_until_the_next_commit_also_after_lost_disks() {
    let (root, layout) = (tempfile::tempdir().unwrap(), Layout::blocks(3, 3));
    let keeping = |keep| {
        let root = root.path();
        move |config: &mut Config| (config.store, config.keep) = (Some(root.into()), keep)
    };
    job_with(&[1, 1, 1], keeping(6), |world| {
        (1..=6).for_each(|value| drop(world.scatter(&layout, Sum, &[0, 1, 2], &[value; 3]).unwrap()));
    });
    fs::remove_dir_all(root.path().join("rank-1")).unwrap();
    job_with(&[1, 1, 1], keeping(2), |world| {
        std::thread::scope(|scope| {
            for value in 1..=6 {
                scope.spawn(move || {
                    let result = world.open::<i32>(Round(value as u64), &Layout::blocks(3, 3)).unwrap();
                    assert_eq!(result.local(), [3 * value]);
                    assert_eq!(result.read(&[0, 1, 2]).unwrap(), [3 * value; 3]);
                });
            }
        });
        // Nobody reads any more once this has committed.
        world.gather(&layout, &[0], &[0]).unwrap();
    });
    // Rank 0's block and its copy.
    for rank in [0, 1] {
        let files = fs::read_dir(root.path().join(format!("rank-{rank}"))).unwrap().flatten();
        let blocks = files.filter(|file| file.file_name().to_str().unwrap().starts_with("block-"));
        blocks.for_each(|file| fs::remove_file(file.path()).unwrap());
    }
    job_with(&[1, 1, 1], keeping(2), |world| {
        let first = world.open::<i32>(Round(1), &layout);
        assert_eq!(matches!(first, Err(Error::Lost { .. })), world.rank() == 0);
        world.scatter(&layout, Sum, &[0], &[1]).unwrap();
        assert_eq!(world.kept().len(), 2);
    });
}

fn block_files(job: &Job, rank: usize) -> usize {
    let is_block = |path: &std::path::Path| path.file_name().unwrap().to_str().unwrap().starts_with("block-");
    // A spare file has no title.
    let has_title = |bytes: &[u8]| bytes.get(16..44).is_some_and(|title| title != [0; 28]);
    job.files(rank).iter().filter(|(path, bytes)| is_block(path) && has_title(bytes)).count()
}

#[test]
fn a_full_disk_expires_the_rounds_beyond_a_lower_keep() {
    let mut job = Job::start(&[1, 1], &[("COSCATTER_KEEP", "5")]);
    let rounds = [1, 2, 3, 4, 5].map(|step| job.commit(step));
    job.kill(&job.all());
    job.set("COSCATTER_KEEP", "2".into());
    job.restart(&job.all());
    job.check_kept(rounds[0], 1);
    job.limit(&[1], Resource::Fsize, Some(128 << 10));
    assert!(matches!(job.fail(&job.all(), 6), Fault::Disk { .. }));
    wait_until(|| block_files(&job, 1) == 2 * 2);
    job.kill(&job.all());
    job.restart(&job.all());
    assert!(matches!(job.ask(&[0], Order::Open(rounds[2])), Got::Other(error) if error.contains("expired")));
    job.check_kept(rounds[3], 4);
}

#[test]
fn a_full_disk_gives_up_a_stray_copy_only_once_the_proper_holders_have_the_block() {
    // Rank 2 has the copy of rank 0's block. On four hosts rank 1 is to have that, and rank 2 that of rank 1's.
    let mut job = Job::start(&[2, 2], &[]);
    let round = job.commit(1);
    job.kill(&job.all());
    job.hosts = ["a", "b", "c", "d"].map(String::from).into();
    // Nothing is fetched without rank 0. The limit leaves room for the saved state, and not for a block.
    [1, 2, 3].into_iter().for_each(|rank| job.spawn(rank));
    job.limit(&[1, 2], Resource::Fsize, Some(128 << 10));
    job.spawn(0);
    wait_until(|| [1, 2].iter().all(|&rank| job.log(rank).contains("cannot store them")));
    // A file's title has the round at byte 16, which is 0 in a spare, and the owner at 32.
    let is_stray = |it: &[u8]| it.starts_with(b"COSCblok") && it.get(32..36) == Some(&[0; 4]) && it[16] != 0;
    let has_stray = |job: &Job| job.files(2).iter().any(|(_, bytes)| is_stray(bytes));
    // Each of these failures has taken one more refusal, and so one more question about the stray.
    assert_eq!(job.got(0), Got::Joined { restarted: true });
    (0..3).for_each(|_| assert!(matches!(job.fail(&[0], 2), Fault::Disk { .. })));
    assert!(has_stray(&job));

    job.limit(&[1], Resource::Fsize, None);
    wait_until(|| !has_stray(&job));
    job.limit(&[2], Resource::Fsize, None);
    assert_eq!(job.agreed(&[1, 2, 3]), Got::Joined { restarted: true });
    job.kill(&job.all());
    fs::remove_dir_all(job.store(0)).unwrap();
    job.restart(&job.all());
    job.check_kept(round, 1);
}

#[test]
fn a_partner_that_has_restarted_serves_its_copy_while_it_waits_for_the_owner() {
    let mut job = Job::start(&[1; 6], &[]);
    let (round, owner, partner) = (job.commit(1), 3, 5);
    job.kill(&[owner, partner]);
    job.spawn(partner);
    wait_until(|| matches!(job.ask(&[0], Order::ReadAll(round)), Got::Values(_)));
    job.check_read(&[0], round, 1);
}
