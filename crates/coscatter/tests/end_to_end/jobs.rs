//! Whose a store is, and which worlds get one.

use crate::harness::PATIENCE;
use crate::harness::processes::Job;
use crate::harness::rank::Got;
use crate::harness::threads::each;
use coscatter::{Config, Layout, Sum, World};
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
fn a_communicators_world_in_which_only_some_ranks_name_a_store_is_refused_on_all() {
    let (folder, said, barrier) = (tempdir().unwrap(), Mutex::new([vec![], vec![]]), Barrier::new(2));
    let errors = each(vec![0, 1], |rank| {
        let mut config = Config::default();
        config.store = (rank == 1).then(|| folder.path().into());
        let allgather = |mine: &[u8], all: &mut [u8]| {
            said.lock().unwrap()[rank] = mine.to_vec();
            barrier.wait();
            all.copy_from_slice(&said.lock().unwrap().concat());
            Ok(())
        };
        Config::introduce(Ok(config), rank, 2, allgather).unwrap_err().to_string()
    });
    assert!(
        errors.iter().all(|it| it.contains("COSCATTER_STORE: is set on rank 1, but not on rank 0")),
        "{errors:?}"
    );
}

#[test]
fn a_world_in_which_only_some_ranks_have_the_launchers_default_store_is_refused() {
    for seed in [0, 1] {
        let mut job = Job::new(&[1, 1], &[]);
        let defaults = [job.setting("COSCATTER_STORE").to_owned(), String::new()];
        job.set("TEMPORARY_COSCATTER_STORE", defaults[seed].clone());
        job.spawn_seed(seed);
        job.set("TEMPORARY_COSCATTER_STORE", defaults[1 - seed].clone());
        job.spawn(1 - seed);
        for got in [job.got(0), job.got(1)] {
            assert!(matches!(&got, Got::Other(why) if why.contains("no COSCATTER_STORE")), "{got:?}");
        }
    }
}

#[test]
fn a_world_in_which_only_some_ranks_name_a_store_is_refused() {
    for with in [0, 1] {
        let mut job = Job::new(&[1, 1], &[("COSCATTER_JOIN_TIMEOUT", "3s")]);
        job.spawn_seed(with);
        job.set("COSCATTER_STORE", String::new());
        job.spawn(1 - with);
        let [its, others] = [job.got(1 - with), job.got(with)];
        assert!(matches!(&its, Got::Other(why) if why.contains("COSCATTER_STORE: is needed")), "{its:?}");
        assert!(
            matches!(&others, Got::Other(why) if why.contains(&format!("rank {}", 1 - with))),
            "{others:?}"
        );
    }
}

#[test]
fn a_rank_that_comes_back_without_the_jobs_named_store_is_refused_alone() {
    let mut job = Job::start_from(0, &[1, 1, 1], &[]);
    let (round, store) = (job.commit(1), job.setting("COSCATTER_STORE").to_owned());
    job.kill(&[2]);
    job.set("COSCATTER_STORE", String::new());
    job.spawn(2);
    assert!(matches!(job.got(2), Got::Other(why) if why.contains("COSCATTER_STORE: is needed")));
    job.set("COSCATTER_STORE", store.clone());
    job.set("TEMPORARY_COSCATTER_STORE", store);
    job.spawn(2);
    assert!(matches!(job.got(2), Got::Other(why) if why.contains("no COSCATTER_STORE")));
    job.set("TEMPORARY_COSCATTER_STORE", String::new());
    job.restart(&[2]);
    job.hear_of_restart(&[2], round);
    job.commit(2);
}
