//! A host is lost while the successors of a drain or a return join, or fetch their blocks.

use super::*;
use crate::disk::Health;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Drain,
    Return,
}

impl Site {
    /// Moves the ranks of host `moved`, until their successors have just started. Gives the machine of those.
    fn start_successors(&mut self, kind: Kind, moved: usize) -> usize {
        let taker = if kind == Kind::Drain {
            let host = self.trial.job.scenario.host_name(moved);
            self.drain = Some(Offer::new(99, 0, Purpose::Drain { host, at_once: true }));
            self.trial.job.scenario.size() / self.ranks as usize
        } else {
            self.replace(moved);
            self.run_again(moved, ms(0));
            moved
        };
        self.launchers[taker].load_time = Some(ms(300));
        self.await_grants(taker, 1);
        self.drain = None;
        // In a return these commit, and the last is open as the roll is called.
        for _ in 0..6 {
            self.trial.pass(ms(50));
            self.trial.call();
        }
        self.launchers[taker].run(&mut self.trial.job, &mut self.voters, &mut None).unwrap();
        taker
    }

    fn advance_until(&mut self, is_done: impl Fn(&Site) -> bool) {
        let end = self.trial.now() + ms(10_000);
        while !is_done(self) {
            assert!(self.trial.now() < end);
            self.trial.advance().unwrap();
        }
    }
}

fn pairs(hosts: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..hosts * hosts).map(move |it| (it / hosts, it % hosts)).filter(|it| it.0 != it.1)
}

/// Runs `scene` for each host that moves, with the first of its ranks, and each other host.
fn for_each_pair(kind: Kind, (hosts, ranks): (usize, u32), scene: impl Fn(&dyn Fn() -> Site, Rank, usize)) {
    for (moved, lost) in pairs(hosts) {
        println!("{kind:?} of host {moved} of {hosts}, with {ranks} rank(s) each; host {lost} is lost");
        let start = || {
            let mut site = Site::of(hosts, ranks, 3);
            site.start_successors(kind, moved);
            site
        };
        scene(&start, Rank(ranks * moved as u32), lost);
    }
}

#[test]
fn a_host_is_taken_over_that_is_lost_before_a_successor_has_fetched_from_it() {
    for (kind, shape) in [Kind::Drain, Kind::Return].into_iter().flat_map(|it| [(it, (3, 1)), (it, (4, 2))]) {
        for_each_pair(kind, shape, |start, rank, lost| {
            let mut site = start();
            site.advance_until(|site| site.has_begun(rank));
            site.unplug(lost);
            site.commit();
        });
    }
}

#[test]
#[should_panic(expected = "no spare has taken over")]
fn known_issue_a_host_is_not_taken_over_that_is_lost_after_a_rank_has_restarted_during_a_move() {
    for_each_pair(Kind::Drain, (3, 1), |start, rank, lost| {
        for restarted in (0..3).map(Rank).filter(|&it| it != rank) {
            let mut site = start();
            site.trial.job.kill(site.trial.job.newest(restarted));
            site.launchers[restarted.index()].start(&mut site.trial.job, restarted, &site.voters.addresses);
            let end = site.trial.now() + ms(200);
            site.advance_until(|site| site.has_begun(rank) || site.trial.now() > end);
            if !site.has_begun(rank) {
                site.commit();
            }
            site.unplug(lost);
            let end = site.trial.now() + ms(40_000);
            site.until("a takeover", |site| site.machine_of(lost) != Some(lost) || site.trial.now() > end);
            site.assert_no_stops();
            assert_ne!(site.machine_of(lost), Some(lost), "no spare has taken over");
        }
    });
}

#[test]
fn third_copies_are_on_no_disk_while_rounds_can_commit() {
    for kind in [Kind::Drain, Kind::Return] {
        let mut site = Site::of(3, 1, 1);
        let owners = |site: &Site| {
            let disk = &site.trial.job.processes[0].disk;
            std::collections::BTreeSet::from_iter(disk.blocks().map(|it| it.owner)).len()
        };
        site.start_successors(kind, 2);
        assert_eq!(owners(&site), 2);
        site.advance_until(|site| site.has_begun(Rank(2)));
        assert_eq!(owners(&site), 3);
        site.commit();
        assert_eq!(owners(&site), 2);
    }
}

#[test]
fn a_deputy_keeps_all_its_copies_until_the_successor_has_all() {
    let mut site = Site::of(3, 1, 1);
    (0..3).for_each(|_| _ = site.commit());
    site.start_successors(Kind::Drain, 2);
    site.advance_until(|site| site.has_begun(Rank(2)));
    let blocks = |site: &Site, pid: Pid| site.trial.job.processes[pid].disk.blocks().count();
    let (successor, all) = (site.trial.job.newest(Rank(2)), blocks(&site, 0));
    site.trial.job.processes[successor].disk.stall = ms(800);
    site.advance_until(|site| blocks(site, successor) == all * 2 / 3);
    assert_eq!([0, 1].map(|pid| blocks(&site, pid)), [all; 2]);
}

/// Of the two hosts that stay, both or only one can lack room.
const FULL_HOSTS: [&[usize]; 3] = [&[0, 1], &[0], &[1]];

/// Host 2 of three is to move, and the `full` hosts have no room. Gives the machine that has its rank, once an epoch has begun.
fn move_without_room(site: &mut Site, kind: Kind, full: &[usize]) -> Option<usize> {
    site.start_successors(kind, 2);
    full.iter().for_each(|&pid| site.trial.job.processes[pid].disk.health = Health::Full);
    site.trial.job.judge.bad_disks.extend(full.iter().map(|&it| Rank(it as u32)));
    let end = site.trial.now() + ms(1000);
    site.advance_until(|site| site.has_begun(Rank(2)) || site.trial.now() > end);
    site.until("an epoch", |site| site.has_begun(Rank(2)));
    (0..2).for_each(|pid| site.trial.job.processes[pid].disk.health = Health::Sound);
    site.machine_of(2)
}

#[test]
fn ranks_stay_where_they_were_if_a_disk_has_no_room_for_third_copies() {
    for (kind, machine) in [(Kind::Drain, 2), (Kind::Return, 3)] {
        for full in FULL_HOSTS {
            let mut site = Site::of(3, 1, 1);
            assert_eq!(move_without_room(&mut site, kind, full), Some(machine));
            site.commit();
        }
    }
}

#[test]
fn a_host_is_taken_over_that_is_lost_after_a_move_had_no_room_for_third_copies() {
    for (kind, lost) in [Kind::Drain, Kind::Return].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        for full in FULL_HOSTS {
            let mut site = Site::of(3, 1, 2);
            move_without_room(&mut site, kind, full);
            site.unplug(lost);
            site.commit();
        }
    }
}

#[test]
fn a_host_that_is_switched_off_in_its_drain_is_taken_over_without_room_for_third_copies() {
    let mut site = Site::of(3, 1, 1);
    site.trial.job.processes[0].disk.health = Health::Full;
    site.trial.job.judge.bad_disks.insert(Rank(0));
    let taker = site.start_successors(Kind::Drain, 2);
    site.unplug(2);
    site.until("the takeover", |site| site.machine_of(2) == Some(taker) && site.has_begun(Rank(2)));
    site.trial.job.processes[0].disk.health = Health::Sound;
    site.commit();
}

fn kill_each_host_as_each_other_is_drained(hosts: usize, ranks: u32, spares: usize) {
    for (moved, lost) in pairs(hosts) {
        let mut site = Site::with(hosts, ranks, spares, |it| Scenario { timeout: ms(20_000), ..it });
        let (host, old) = (site.trial.job.scenario.host_name(moved), ranks as usize * moved);
        site.drain = Some(Offer::new(99, 0, Purpose::Drain { host, at_once: true }));
        site.launchers.iter_mut().for_each(|it| it.load_time = Some(ms(100)));
        site.until("a lease", |site| site.launchers.iter().any(|it| it.grants > 0));
        // It never saves its promise.
        site.trial.job.processes[ranks as usize * lost].disk.stall = ms(2000);
        let end = site.trial.now() + ms(500);
        site.until("the successors", |site| site.trial.now() > end);
        assert!(site.trial.job.newest(Rank(old as u32)) != old);
        site.drain = None;
        site.kill(lost);
        let took = site.commit();
        assert!(took < ms(6000), "{took:?} without host {lost} of {hosts}, as host {moved} was drained");
    }
}

#[test]
fn a_host_that_is_killed_as_a_drain_shuts_out_voters_is_taken_over_without_a_wait_for_the_timeout() {
    for (hosts, ranks) in [(3, 1), (3, 2), (4, 1), (4, 2), (5, 1)] {
        kill_each_host_as_each_other_is_drained(hosts, ranks, 2);
    }
}

#[test]
#[should_panic(expected = "was drained")]
fn known_issue_absorbers_wait_for_the_timeout_if_a_host_is_killed_as_a_drain_shuts_out_voters() {
    [3, 4].into_iter().for_each(|hosts| kill_each_host_as_each_other_is_drained(hosts, 2, 0));
}

/// The voter's process is killed, so nobody can tell which other leases it had.
#[test]
fn a_voter_that_has_lost_its_leases_in_a_failed_drain_votes_only_once_they_have_run_out() {
    let mut site = Site::with(3, 1, 2, |it| Scenario { timeout: ms(20_000), ..it });
    let taker = site.start_successors(Kind::Drain, 2);
    site.trial.job.kill(2);
    site.kill(1);
    site.until("the drain to give way", |site| !site.launchers[taker].is_replacing(Rank(2)));
    site.launchers[2].start(&mut site.trial.job, Rank(2), &site.voters.addresses);
    let took = site.until("a lease", |site| site.launchers.iter().any(|it| it.is_replacing(Rank(1))));
    assert!(took > ms(24_000), "a lease was granted after {took:?}");
    site.commit();
}
