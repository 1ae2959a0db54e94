//! Ranks that start without a lease, beside launchers that would move them or others.

use super::*;
use crate::disk::Disk;

const TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_secs(4);

/// Starts `rank` by hand on another machine, and pauses that process after so many events, unless it has joined by then.
fn pause_a_successor(ranks: u32, rank: usize, events: usize) -> Option<(Site, Pid)> {
    let mut site = Site::with(4, ranks, 2, |it| Scenario { timeout: TIMEOUT, ..it });
    site.commit();
    site.kill(5);
    let successor = site.trial.start_afresh(rank as u32, 5);
    (0..events).for_each(|_| site.trial.advance().unwrap());
    site.trial.job.set_paused(successor, true);
    let end = site.trial.now() + PAUSE;
    site.until("the pause to end", |site| site.trial.now() > end);
    (site.machine_of(rank) != Some(5)).then_some((site, successor))
}

/// Those of such sites in which the old process has stopped meanwhile.
fn sites_after_a_release(ranks: u32, rank: usize) -> Vec<(Site, Pid)> {
    let sites = (0..).step_by(10).map_while(|events| pause_a_successor(ranks, rank, events));
    let sites = Vec::from_iter(sites.filter(|(site, _)| !site.runs(rank)).take(4));
    assert!(!sites.is_empty());
    sites
}

#[test]
fn no_launcher_takes_a_released_rank_from_a_successor_that_is_slow_to_reach_the_roll() {
    // Host 1 has the only seed, which a successor needs.
    for (ranks, rank) in [(1, 0), (1, 2), (2, 0), (2, 3)] {
        for (mut site, successor) in sites_after_a_release(ranks, rank) {
            site.trial.job.set_paused(successor, false);
            site.commit();
            assert_eq!(site.trial.job.newest(Rank(rank as u32)), successor, "rank {rank}, {ranks} a host");
        }
    }
}

#[test]
fn a_released_rank_is_taken_back_if_its_successor_dies_before_any_roll_call() {
    for rank in [0, 3] {
        let (mut site, successor) = sites_after_a_release(2, rank).swap_remove(0);
        site.trial.job.kill(successor);
        assert!(PAUSE + site.commit() < TIMEOUT + ms(5000));
        assert_eq!(site.machine_of(rank), Some(rank / 2));
    }
}

#[test]
fn a_host_that_restarts_on_an_empty_disk_during_anothers_return_stops_neither() {
    for (returning, lost) in [(0, 2), (2, 0)] {
        for gap in [0, 100, 200, 400, 800] {
            let mut site = Site::new(1);
            site.replace(returning);
            site.run_again(returning, ms(100));
            site.await_grants(returning, 1);
            site.kill(lost);
            for pid in [2 * lost, 2 * lost + 1] {
                site.trial.job.processes[pid].disk = Disk::empty(&mut site.trial.job.agenda.rng);
            }
            let end = site.trial.now() + ms(gap);
            site.until("the reboot", |site| site.trial.now() > end);
            site.run_again(lost, ms(0));
            site.commit();
            for stop in (0..site.trial.job.processes.len()).filter_map(|pid| site.trial.stop_of(pid)) {
                assert!(matches!(stop, Stop::Superseded { .. }), "{stop}");
            }
            site.await_return(returning);
        }
    }
}
