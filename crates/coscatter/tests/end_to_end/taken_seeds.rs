//! Somebody else listens at a seed's port, and never answers.

use crate::harness::new_seed;
use crate::harness::threads::{configs, each, job_with};
use coscatter::{Config, Layout, Sum, World};
use std::net::TcpListener;
use std::time::Duration;

/// Retries, since a restart fails a round.
fn count_ranks(world: &World) -> i32 {
    let layout = Layout::blocks(1, world.size());
    let result = (0..100).find_map(|_| world.scatter(&layout, Sum, &[0], &[1]).ok());
    result.unwrap().read(&[0]).unwrap()[0]
}

#[test]
fn a_job_goes_on_by_another_seed() {
    // Ranks whose seeds differ can't meet at rank 0's local socket, so only the seed that they share is left.
    let strangers = [(); 3].map(|()| TcpListener::bind(new_seed()).unwrap());
    let with_both =
        |config: &mut Config| config.seeds.insert(0, strangers[config.rank].local_addr().unwrap());
    assert_eq!(job_with(&[2, 1], with_both, count_ranks), [3; 3]);
}

#[test]
fn ranks_of_one_machine_join_and_come_back_without_any_seed() {
    let (stranger, root) = (TcpListener::bind(new_seed()).unwrap(), tempfile::tempdir().unwrap());
    let all = configs(&[2, 1, 1], |config| {
        (config.seeds, config.store) = (vec![stranger.local_addr().unwrap()], Some(root.path().into()));
        config.timeout = Duration::from_secs(60);
    });
    let mut worlds = each(all.clone(), |config| World::join(config).unwrap());
    assert_eq!(each(worlds.iter().collect(), count_ranks), [4; 4]);
    for rank in [3, 0] {
        drop(worlds.remove(rank));
        let mut again = all[rank].clone();
        again.restarts += 1;
        worlds.insert(rank, World::join(again).unwrap());
        assert_eq!(each(worlds.iter().collect(), count_ranks), [4; 4]);
    }
}
