//! Whose a store is, and which worlds get one.

use crate::harness::PATIENCE;
use crate::harness::processes::Job;
use crate::harness::rank::Got;
use crate::harness::threads::each;
use coscatter::{Config, Layout, Sum, World};
use std::path::Path;
use std::sync::{Arc, Barrier, Mutex};
use tempfile::tempdir;
use tracing::{Event, Level, Metadata, Subscriber, span};

/// Gathers the warnings of the threads on which it is the default.
#[derive(Clone, Default)]
struct Warnings(Arc<Mutex<Vec<String>>>);

impl Warnings {
    fn during<R>(&self, body: impl FnOnce() -> R) -> R {
        tracing::subscriber::with_default(self.clone(), body)
    }

    fn take(&self) -> Vec<String> {
        std::mem::take(&mut self.0.lock().unwrap())
    }
}

impl Subscriber for Warnings {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        *metadata.level() <= Level::WARN
    }
    fn event(&self, event: &Event<'_>) {
        let mut texts = self.0.lock().unwrap();
        event.record(&mut |_: &_, value: &dyn std::fmt::Debug| texts.push(format!("{value:?}")));
    }
    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

/// Makes a round on two hosts that join as a communicator's ranks do. Gives the warnings of the join.
///
/// Checks that the round was stored, or that it was not, by whether a block outlives its rank.
fn join_by_allgather(
    is_stored: bool,
    before: impl Fn(usize, &mut Config) + Sync,
    after: impl Fn(&mut Config) + Sync,
) -> Vec<String> {
    let (warnings, said, barrier) = (Warnings::default(), Mutex::new([vec![], vec![]]), Barrier::new(2));
    let mut results = each(vec![0, 1], |rank| {
        let mut config = Config::default();
        (config.host, config.join_timeout) = (Some(format!("host-{rank}")), PATIENCE);
        before(rank, &mut config);
        let allgather = |mine: &[u8], all: &mut [u8]| {
            said.lock().unwrap()[rank] = mine.to_vec();
            barrier.wait();
            all.copy_from_slice(&said.lock().unwrap().concat());
            barrier.wait();
            Ok(())
        };
        let mut config = Config::introduce(Ok(config), rank, 2, allgather).unwrap();
        after(&mut config);
        let world = warnings.during(|| World::join(config)).unwrap();
        let sum = world.scatter(&Layout::blocks(2, 2), Sum, &[1_u32], &[3_u32]).unwrap();
        (world, sum)
    });
    drop(results.pop());
    assert_eq!(results[0].1.read(&[1]).ok(), is_stored.then(|| vec![6]));
    warnings.take()
}

#[test]
fn a_communicators_world_that_names_no_store_is_bare_and_says_so_once() {
    let warnings = join_by_allgather(false, |_, _| {}, |_| {});
    assert!(matches!(&warnings[..], [one] if one.contains("bare") && one.contains("COSCATTER_STORE")));
}

#[test]
fn a_communicators_world_that_names_a_store_or_a_durability_gets_it_without_a_word() {
    let [first, second] = [(); 2].map(|()| tempdir().unwrap());
    let named = |_, config: &mut Config| config.store = Some(first.path().into());
    assert_eq!(join_by_allgather(true, named, |_| {}), [""; 0]);
    assert_eq!(
        join_by_allgather(true, |_, _| {}, |config| config.store = Some(second.path().into())),
        [""; 0]
    );
    let bare = |_, config: &mut Config| config.set("COSCATTER_DURABILITY", "bare").unwrap();
    assert_eq!(join_by_allgather(false, bare, |_| {}), [""; 0]);
}

#[test]
fn a_killed_world_of_one_leaves_a_temporary_store_only_if_a_key_can_find_it() {
    for (key, stores) in [("", 0), ("a key that the next start has too", 1)] {
        let mut job =
            Job::start(&[1], &[("COSCATTER_STORE", ""), ("COSCATTER_SEEDS", ""), ("COSCATTER_KEY", key)]);
        job.commit(1);
        job.kill(&[0]);
        let left = std::fs::read_dir(job.setting("TMPDIR")).unwrap().flatten();
        assert_eq!((left.filter(|it| it.path().is_dir()).count(), job.log(0)), (stores, String::new()));
    }
}

#[test]
fn a_world_in_which_only_some_ranks_name_a_store_is_refused() {
    for seed in [0, 1] {
        let mut job = Job::new(&[1, 1], &[]);
        let stores = [job.setting("COSCATTER_STORE").to_owned(), String::new()];
        job.set("COSCATTER_STORE", stores[seed].clone());
        job.spawn_seed(seed);
        job.set("COSCATTER_STORE", stores[1 - seed].clone());
        job.spawn(1 - seed);
        for got in [job.got(0), job.got(1)] {
            assert!(matches!(&got, Got::Other(why) if why.contains("no COSCATTER_STORE")), "{got:?}");
        }
    }
}

#[test]
fn a_rank_that_comes_back_without_the_jobs_named_store_is_refused_alone() {
    let mut job = Job::start_from(0, &[1, 1, 1], &[]);
    let (round, store) = (job.commit(1), job.setting("COSCATTER_STORE").to_owned());
    job.kill(&[2]);
    job.set("COSCATTER_STORE", String::new());
    job.spawn(2);
    assert!(matches!(job.got(2), Got::Other(why) if why.contains("no COSCATTER_STORE")));
    job.set("COSCATTER_STORE", store);
    job.restart(&[2]);
    job.hear_of_restart(&[2], round);
    job.commit(2);
}

#[test]
fn a_world_of_one_is_not_stored_where_no_restart_could_find_it() {
    let mut config = Config::default();
    config.set("COSCATTER_DURABILITY", "stored").unwrap();
    let refusal = World::join(config).err().unwrap();
    assert!(refusal.to_string().contains("COSCATTER_STORE: is needed"), "{refusal}");
}

#[test]
#[should_panic(expected = "made bare")]
fn known_issue_a_world_of_one_whose_field_was_set_to_stored_is_made_bare() {
    let mut config = Config::default();
    config.durability = coscatter::Durability::Stored;
    assert!(World::join(config).is_err(), "it was made bare");
}

#[test]
fn a_communicators_world_is_not_stored_where_no_restart_could_find_it() {
    let mut config = Config::default();
    config.set("COSCATTER_DURABILITY", "stored").unwrap();
    let alone = |mine: &[u8], all: &mut [u8]| std::io::Write::write_all(&mut &mut *all, mine);
    let refusal = World::join(Config::introduce(Ok(config), 0, 1, alone).unwrap()).err().unwrap();
    assert!(refusal.to_string().contains("COSCATTER_STORE: is needed"), "{refusal}");
}

#[test]
fn the_temporary_store_of_a_rank_that_missed_the_close_does_not_bring_the_job_back() {
    run_after_a_missed_close(true);
}

#[test]
#[should_panic(expected = "resumed")]
fn known_issue_a_run_that_finds_no_tombstone_resumes_a_store_that_missed_the_close() {
    run_after_a_missed_close(false);
}

fn run_after_a_missed_close(has_tombstone: bool) {
    let start = |job: &mut Job| {
        job.all().into_iter().for_each(|rank| job.spawn(rank));
        job.agreed(&job.all())
    };
    let mut job = Job::new(&[1, 1], &[("COSCATTER_STORE", "")]);
    start(&mut job);
    job.commit(1);
    // A rank that is killed after its vote for the close leaves what this copy has.
    let mut paths = std::fs::read_dir(job.setting("TMPDIR")).unwrap().map(|entry| entry.unwrap().path());
    let store = paths.find(|it| it.is_dir() && it.to_string_lossy().ends_with("rank-1")).unwrap();
    let left = store.with_file_name("left");
    assert!(std::process::Command::new("cp").arg("-a").args([&store, &left]).status().unwrap().success());
    job.close();
    crate::harness::wait_until(|| !store.exists());
    job.kill(&job.all());
    std::fs::rename(left, store).unwrap();
    let files = std::fs::read_dir(job.setting("TMPDIR")).unwrap().flatten();
    let lost = files.filter(|it| !has_tombstone && it.file_name().to_string_lossy().starts_with('.'));
    lost.for_each(|it| std::fs::remove_file(it.path()).unwrap());
    assert!(
        start(&mut job) == Got::Joined { restarted: false },
        "the closed job was resumed, or is in the way"
    );
}

/// Starts each rank with a `TMPDIR` of its own, as on so many machines.
fn start_apart(job: &mut Job) -> Got {
    for rank in job.all() {
        std::fs::create_dir_all(job.store(rank)).unwrap();
        job.set("TMPDIR", job.store(rank).display().to_string());
        job.spawn(rank);
    }
    job.agreed(&job.all())
}

fn back_up(machine: &Path) {
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-a").args([machine, &machine.with_extension("left")]).status().unwrap().success());
}

/// Puts the backup's store beside whatever tombstones the machine has.
fn restore(machine: &Path) {
    for entry in std::fs::read_dir(machine.with_extension("left")).unwrap().flatten() {
        std::fs::rename(entry.path(), machine.join(entry.file_name())).unwrap();
    }
}

#[test]
fn a_tombstone_is_in_the_way_of_no_whole_backup_and_of_no_store_of_an_earlier_epoch() {
    for (backed_up, restarts) in [(0..3, false), (0..2, true)] {
        let mut job = Job::new(&[1, 1, 1], &[("COSCATTER_STORE", "")]);
        start_apart(&mut job);
        let round = job.commit(1);
        backed_up.clone().for_each(|rank| back_up(&job.store(rank)));
        if restarts {
            job.kill(&job.all());
            start_apart(&mut job);
        }
        job.close();
        job.kill(&job.all());
        backed_up.for_each(|rank| restore(&job.store(rank)));
        assert_eq!(start_apart(&mut job), Got::Joined { restarted: true });
        job.check_kept(round, 1);
    }
}

#[test]
fn one_machine_that_saw_the_close_keeps_the_next_run_from_the_stores_on_all_others() {
    // The last rank of the largest job is two steps from the root of the tree.
    for (size, closed) in [(2, 0..1), (2, 1..2), (3, 0..2), (11, 10..11)] {
        let mut job = Job::new(&vec![1; size], &[("COSCATTER_STORE", "")]);
        start_apart(&mut job);
        job.commit(1);
        let missed = Vec::from_iter(job.all_but(&Vec::from_iter(closed)).iter().map(|&it| job.store(it)));
        missed.iter().for_each(|machine| back_up(machine));
        job.close();
        job.kill(&job.all());
        missed.iter().for_each(|machine| restore(machine));
        assert_eq!(start_apart(&mut job), Got::Joined { restarted: false }, "{size} ranks");
        for machine in &missed {
            let mut paths = std::fs::read_dir(machine).unwrap().map(|entry| entry.unwrap().path());
            assert!(paths.any(|it| it.to_string_lossy().contains(".closed-") && it.join("state").exists()));
        }

        // The tombstone is not that of this run.
        let round = job.commit(2);
        job.kill(&job.all());
        assert_eq!(start_apart(&mut job), Got::Joined { restarted: true });
        job.check_kept(round, 2);
    }
}
