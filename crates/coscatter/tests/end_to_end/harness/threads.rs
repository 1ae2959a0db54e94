//! Jobs whose ranks are threads of the test.

use super::{PATIENCE, hosts_of, new_seed};
use coscatter::{Config, Key, World, observe};
use std::panic::resume_unwind;
use std::path::Path;
use tempfile::{TempDir, tempdir, tempdir_in};

thread_local! {
    /// Holds the stores that a test does not look at, until it ends.
    static STORES: TempDir = tempdir().unwrap();
}

/// The settings of all ranks of a job with `shape[h]` ranks on host `h`.
pub fn configs(shape: &[usize], adjust: impl Fn(&mut Config)) -> Vec<Config> {
    configs_in(&STORES.with(|all| tempdir_in(all).unwrap().keep()), shape, adjust)
}

fn configs_in(store: &Path, shape: &[usize], adjust: impl Fn(&mut Config)) -> Vec<Config> {
    let (hosts, mut config) = (hosts_of(shape), Config::default());
    (config.size, config.seeds, config.key) = (hosts.len(), vec![new_seed()], Some(Key::random()));
    (config.join_timeout, config.deadline) = (PATIENCE, Some(PATIENCE));
    config.store = Some(store.into());
    let of_rank = |(rank, host)| {
        let mut config = config.clone();
        (config.rank, config.host) = (rank, Some(host));
        adjust(&mut config);
        config
    };
    let mut all = Vec::from_iter(hosts.into_iter().enumerate().map(of_rank));
    let store = all[0].store.clone().filter(|_| all[0].durability != coscatter::Durability::Bare);
    if all[0].job.is_empty() {
        let job = job_in(store.as_deref());
        all.iter_mut().for_each(|it| it.job.clone_from(&job));
    } else if let Some(empty) = store.filter(|it| it.read_dir().is_ok_and(|mut it| it.next().is_none())) {
        // As an earlier release named a job.
        observe::grant_permit(&empty, &all[0].job).unwrap();
    }
    all
}

/// Puts an unused permit of `job` in `store`.
pub fn permit(store: &Path, job: &str) {
    observe::grant_permit(store, job).unwrap();
    let marks = store
        .read_dir()
        .unwrap()
        .flatten()
        .filter(|it| it.file_name().to_string_lossy().starts_with("begun-"));
    marks.for_each(|it| std::fs::remove_dir_all(it.path()).unwrap());
}

/// As a batch script does it: the job that was made in rank 0's store, or else a new one.
pub fn job_in(store: Option<&Path>) -> String {
    let made =
        store.and_then(|it| std::fs::read_to_string(it.join("job-id")).ok().or(observe::job_in_store(it)));
    let new = || coscatter::new_job(store).or_else(|_| coscatter::new_job(None)).unwrap();
    made.map_or_else(new, |id| id.trim().into())
}

/// Runs `body` on a thread for each item.
pub fn each<T: Send, R: Send>(items: Vec<T>, body: impl Fn(T) -> R + Sync) -> Vec<R> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| body(item))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic))).collect()
    })
}

/// Joins, runs `body` on every rank, and closes. Gives what each rank returned.
pub fn job_with<R: Send>(
    shape: &[usize],
    adjust: impl Fn(&mut Config),
    body: impl Fn(&World) -> R + Sync,
) -> Vec<R> {
    let store = tempdir().unwrap();
    each(configs_in(store.path(), shape, adjust), |config| {
        let world = World::join(config).unwrap();
        let result = body(&world);
        world.close().unwrap();
        result
    })
}

/// [`job_with`] the default settings.
pub fn job<R: Send>(shape: &[usize], body: impl Fn(&World) -> R + Sync) -> Vec<R> {
    job_with(shape, |_| {}, body)
}
