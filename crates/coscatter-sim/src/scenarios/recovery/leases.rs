//! Moves that overlap each other or the loss of a host, among four hosts of two ranks. Hosts 0 and 2 have three of five voters.

mod choked;
mod jams;
mod losses;
mod restarts;
mod slow;
mod unleased;

use super::*;
use crate::nemesis::launcher::{Launcher, Voters};
use crate::net::Machine;
use coscatter_control::{Offer, Process, Purpose};

struct Site {
    trial: Trial,
    /// By machine.
    launchers: Vec<Launcher>,
    voters: Voters,
    drain: Option<Offer>,
    /// Of each host.
    ranks: u32,
}

impl Site {
    /// Without `spares`, all hosts absorb.
    fn new(spares: usize) -> Site {
        Site::of(4, 2, spares)
    }

    fn of(hosts: usize, ranks: u32, spares: usize) -> Site {
        Site::with(hosts, ranks, spares, |it| it)
    }

    fn with(hosts: usize, ranks: u32, spares: usize, change: impl FnOnce(Scenario) -> Scenario) -> Site {
        let placement = Vec::from_iter((0..hosts * ranks as usize).map(|it| (it / ranks as usize) as _));
        let scenario = change(Scenario::clone(&job(&placement, 1).job.scenario));
        let mut trial = Trial::start(Scenario { fault_mix: FaultMix::Moves, ..scenario }).unwrap();
        trial.commit_among(&trial.newest());
        let job = &mut trial.job;
        job.net.machines.resize_with(job.net.machines.len().max(hosts + spares), Machine::default);
        let launcher = |machine: usize| {
            let own = Process::OnHost(Rank(ranks * machine as u32), job.scenario.host_name(machine), None);
            let purpose = match (machine, spares) {
                _ if machine >= hosts => Purpose::Spare,
                (_, 0) => Purpose::Absorb(own),
                _ => Purpose::Watch,
            };
            let mut launcher = Launcher::new(job, machine, Offer::new(machine as u64, ranks, purpose));
            launcher.load_time = Some(ms(0));
            launcher
        };
        let launchers = (0..hosts + spares).map(launcher).collect();
        let voters = Voters::of(job.processes[0].roster.as_ref().unwrap());
        Site { trial, launchers, voters, drain: None, ranks }
    }

    fn until(&mut self, what: &str, is_done: impl Fn(&Site) -> bool) -> Duration {
        let start = self.trial.now();
        while !is_done(self) {
            assert!(self.trial.now() < start + ms(60_000), "waited a minute for {what}");
            self.drain.iter().for_each(|it| _ = self.voters.ask(&mut self.trial.job, 1, it));
            for launcher in &mut self.launchers {
                launcher.run(&mut self.trial.job, &mut self.voters, &mut None).unwrap();
            }
            self.trial.call();
            self.trial.pass(ms(50));
        }
        self.trial.now() - start
    }

    fn pass(&mut self, time: Duration) {
        let end = self.trial.now() + time;
        self.until("time to pass", |site| site.trial.now() > end);
    }

    /// Like [`until`](Self::until), but it stops at the very event.
    fn exactly_until(&mut self, what: &str, is_done: impl Fn(&Site) -> bool) {
        let (start, mut turn_at) = (self.trial.now(), self.trial.now());
        while !is_done(self) {
            assert!(self.trial.now() < start + ms(60_000), "waited a minute for {what}");
            if self.trial.now() < turn_at {
                self.trial.advance().unwrap();
                continue;
            }
            for launcher in &mut self.launchers {
                launcher.run(&mut self.trial.job, &mut self.voters, &mut None).unwrap();
            }
            self.trial.call();
            turn_at = self.trial.now() + ms(50);
        }
    }

    fn has_begun(&self, rank: Rank) -> bool {
        self.trial.job.processes[self.trial.job.newest(rank)].roster.is_some()
    }

    fn commit(&mut self) -> Duration {
        let open = self.trial.call();
        self.until("a commit", |site| {
            site.trial.job.judge.witnesses.iter().all(|it| it.is_alive && it.committed > open)
        })
    }

    fn await_grants(&mut self, machine: usize, grants: u32) {
        self.until("a lease", |site| site.launchers[machine].grants >= grants);
    }

    fn machine_of(&self, rank: usize) -> Option<usize> {
        self.trial.job.judge.enrolled[rank].map(|pid| self.trial.job.net.ends[pid].machine)
    }

    fn await_return(&mut self, machine: usize) {
        let ranks = self.ranks as usize;
        self.until("a return", |site| {
            (0..ranks).all(|it| site.machine_of(ranks * machine + it) == Some(machine))
        });
        self.commit();
    }

    fn kill(&mut self, machine: usize) {
        self.launchers[machine].end(&mut self.trial.job);
    }

    fn unplug(&mut self, machine: usize) {
        self.trial.job.net.machines[machine].is_down = true;
        self.kill(machine);
    }

    fn replace(&mut self, machine: usize) {
        self.kill(machine);
        self.commit();
    }

    /// Gives the machine's last launcher.
    fn run_again(&mut self, machine: usize, load_time: Duration) -> Launcher {
        let (job, ranks) = (&self.trial.job, self.ranks);
        let own = (0..ranks)
            .map(|it| (Rank(ranks * machine as u32 + it), job.scenario.host_name(machine)))
            .collect();
        let mut next =
            Launcher::new(job, machine, Offer::new(100 + machine as u64, ranks, Purpose::Return(own)));
        next.load_time = Some(load_time);
        std::mem::replace(&mut self.launchers[machine], next)
    }

    /// Kills `rank`, which its launcher starts again on its store.
    fn restart(&mut self, rank: Rank) {
        let pid = self.trial.job.newest(rank);
        self.trial.job.kill(pid);
        let machine = self.trial.job.net.ends[pid].machine;
        self.launchers[machine].start(&mut self.trial.job, rank, &self.voters.addresses);
    }

    /// The machine is back at once with empty disks, and its launcher starts its ranks without finding anybody to ask.
    fn reimage(&mut self, machine: usize) {
        self.kill(machine);
        let job = &mut self.trial.job;
        for (process, _) in job.processes.iter_mut().zip(&job.net.ends).filter(|it| it.1.machine == machine) {
            process.disk = Disk::empty(&mut job.agenda.rng);
        }
        self.run_again(machine, ms(0));
        for rank in (0..self.ranks).map(|it| Rank(self.ranks * machine as u32 + it)) {
            self.launchers[machine].start(&mut self.trial.job, rank, &[]);
        }
    }

    /// Panics if any process has stopped, but for having a successor.
    fn assert_no_stops(&self) {
        for stop in (0..self.trial.job.processes.len()).filter_map(|pid| self.trial.stop_of(pid)) {
            assert!(matches!(stop, Stop::Superseded { .. }), "{stop}");
        }
    }

    fn runs(&self, pid: Pid) -> bool {
        self.trial.job.processes[pid].node.is_some()
    }
}

#[test]
fn a_return_waits_for_the_takeover_of_a_host_that_nobody_misses_yet() {
    let mut site = Site::new(2);
    site.replace(0);
    site.unplug(2);
    site.run_again(0, ms(0));
    site.await_grants(5, 1);
    assert_eq!(site.launchers[0].grants, 0);
    site.await_return(0);
}

#[test]
fn a_drain_waits_for_the_takeover_of_a_host_that_nobody_misses_yet() {
    let mut site = Site::new(2);
    site.unplug(2);
    let host = site.trial.job.scenario.host_name(0);
    site.drain = Some(Offer::new(99, 0, Purpose::Drain { host, at_once: true }));
    site.until("a takeover", |site| site.machine_of(4) != Some(2));
    assert!(site.runs(0) && site.runs(1));
    site.until("the drain", |site| site.machine_of(0) != Some(0));
    site.commit();
}

#[test]
fn a_return_that_has_its_lease_gives_way_to_a_takeover_that_needs_its_voter_or_its_holder() {
    for lost in [0, 1, 3] {
        let mut site = Site::new(2);
        site.replace(2);
        site.run_again(2, ms(4000));
        site.await_grants(2, 1);
        site.kill(lost);
        assert!(site.commit() < ms(3000), "without host {lost}");
        site.await_return(2);
    }
}

#[test]
fn two_hosts_with_most_voters_return_one_after_the_other() {
    let mut site = Site::new(2);
    [0, 2].into_iter().for_each(|it| site.replace(it));
    [0, 2].into_iter().for_each(|it| _ = site.run_again(it, ms(2000)));
    [0, 2].into_iter().for_each(|it| site.await_return(it));
    assert_eq!([0, 2].map(|it| site.launchers[it].grants), [1, 1]);
}

#[test]
fn a_host_is_taken_over_that_is_lost_just_as_a_return_shuts_out_a_voter() {
    for (returning, lost) in [(2, 0), (0, 2)] {
        let mut site = Site::new(2);
        site.replace(returning);
        site.run_again(returning, ms(500));
        site.await_grants(returning, 1);
        site.unplug(lost);
        site.commit();
        site.await_return(returning);
    }
}

#[test]
fn a_restarted_voter_gives_away_a_host_only_if_it_misses_that_host_too() {
    let mut site = Site::new(1);
    site.trial.sever(&[0], &[1, 3]);
    // The restart can't join while this rank sleeps.
    site.trial.job.set_paused(5, true);
    site.trial.job.kill(4);
    site.launchers[2].start(&mut site.trial.job, Rank(4), &site.voters.addresses);
    site.trial.pass(ms(3000));
    site.trial.job.set_paused(5, false);
    let end = site.trial.now() + ms(20_000);
    site.until("time to pass", |site| site.trial.now() > end);
    assert_eq!(site.launchers[4].grants, 0);
    site.unplug(0);
    site.commit();
}

#[test]
fn an_absorber_that_reboots_during_a_return_takes_its_share_back() {
    let mut site = Site::of(3, 1, 0);
    site.replace(1);
    let absorber = site.machine_of(1).unwrap();
    site.run_again(1, ms(300));
    site.await_grants(1, 1);
    site.kill(absorber);
    site.until("the lease to end", |site| !site.launchers[1].is_replacing(Rank(1)));
    let last = site.run_again(absorber, ms(0));
    site.launchers[absorber].inherit(&last, Rank(1));
    site.commit();
    site.await_return(1);
}

/// Host 4 returns for the rank that one absorber has, while another, which has that rank's other copies, is paused.
///
/// The other hosts absorb no more, so nothing makes a new copy.
fn return_beside_a_paused_absorber(planted: Option<Bug>) {
    let mut site = Site::with(5, 2, 0, |it| Scenario { planted, ..it });
    site.replace(4);
    let roster = site.trial.job.processes[0].roster.clone().unwrap();
    let holder = site.machine_of(roster.topology().partner(Rank(8)).unwrap().index()).unwrap();
    let [absorbed, other] = [8, 9].map(|it| site.trial.job.newest(Rank(it)));
    assert_eq!(site.trial.job.net.ends[other].machine, holder, "the holder is no absorber");
    site.launchers.iter_mut().for_each(|it| it.has_ended = true);
    let sleepers = site.trial.job.net.machines[holder].residents.clone();
    sleepers.iter().for_each(|&pid| site.trial.job.set_paused(pid, true));
    site.run_again(4, ms(0));
    let end = site.trial.now() + ms(30_000);
    site.until("time to pass", |site| site.trial.now() > end || site.trial.job.newest(Rank(8)) != absorbed);
    assert!(site.trial.job.newest(Rank(8)) == absorbed && site.runs(absorbed), "the last holder is shut out");
    sleepers.iter().for_each(|&pid| site.trial.job.set_paused(pid, false));
    site.launchers.iter_mut().for_each(|it| it.has_ended = false);
    site.await_return(4);
}

#[test]
fn a_return_waits_for_a_paused_absorber_that_has_the_last_other_copies() {
    return_beside_a_paused_absorber(None);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs are planted only with debug assertions")]
#[should_panic(expected = "the last holder is shut out")]
fn a_return_that_asks_no_holder_is_caught() {
    return_beside_a_paused_absorber(Some(Bug::HastyGrant));
}

/// Promise 28, in its parts. The program starts at once, and the blocks are small.
#[test]
fn among_256_hosts_a_round_commits_within_the_timeout_and_5_s_of_a_power_loss() {
    // A leaf, a parent of other hosts, a voter, and the leader.
    for (lost, election) in [(200, ms(0)), (1, ms(0)), (51, ms(0)), (0, ms(2000))] {
        let mut site =
            Site::with(256, 1, 1, |it| Scenario { timeout: ms(10_000), seeds: vec![0, 1, 2], ..it });
        site.commit();
        site.unplug(lost);
        let refusal = site.until("the refusal", |site| {
            site.trial.job.judge.witnesses.iter().all(|it| !it.is_alive || it.blame.is_some())
        });
        let lease = site.until("a lease", |site| site.launchers[256].grants > 0);
        let (spare, last) = (site.trial.job.newest(Rank(lost as u32)), site.trial.job.judge.last_commit);
        let join = site.until("the join", |site| site.trial.job.processes[spare].caller.has_joined);
        let commit = site
            .until("a commit", |site| site.trial.job.judge.witnesses.iter().all(|it| it.committed > last));
        let parts = [refusal, lease, join, commit];
        assert!(refusal < ms(12_000) + election, "without host {lost}: {parts:?}");
        assert!(parts.iter().sum::<Duration>() < ms(15_000) + election, "without host {lost}: {parts:?}");
    }
}

/// The part that the test above leaves out.
#[test]
fn a_spare_of_eight_ranks_fetches_at_over_half_the_speed_of_its_link() {
    const BLOCK_CELLS: u64 = 20_000;
    const LINK_BYTES_PER_S: u64 = 4_000_000;
    let mut site = Site::with(5, 8, 1, |mut it| {
        (it.timeout, it.hardware.link_bytes_per_s) = (ms(10_000), LINK_BYTES_PER_S);
        it.job_config = JobConfig { budget_bytes: 256 << 20, keep: 8, ..it.job_config };
        Scenario { cells: 40 * BLOCK_CELLS, ..it }
    });
    let round = site.trial.call();
    let shape = Shape::sum(crate::workload::Pattern::Calm, 2 * BLOCK_CELLS as usize, 40 * BLOCK_CELLS, 40);
    site.trial.job.judge.prescribe(round, shape);
    site.trial.commit(round).unwrap();
    site.unplug(3);
    site.await_grants(5, 1);
    let took =
        site.until("the joins", |site| site.trial.job.processes[40..].iter().all(|it| it.caller.has_joined));
    let floor = ms(1000 * 8 * 2 * 8 * BLOCK_CELLS / LINK_BYTES_PER_S);
    assert!((floor / 2..floor * 2).contains(&took), "{took:?}, where blocks and copies need {floor:?}");
}

#[test]
fn a_host_that_is_killed_between_two_steps_of_its_return_is_absorbed_in_time() {
    let mut site = Site::new(0);
    site.replace(3);
    site.run_again(3, ms(2000));
    site.await_grants(3, 2);
    site.kill(3);
    assert!(site.commit() < ms(6000));
}

#[test]
#[should_panic(expected = "are missing or old")]
fn known_issue_a_takeover_stops_if_its_host_was_lost_just_as_the_ranks_of_a_drain_joined() {
    for (lost, steps) in [0, 1, 3].into_iter().flat_map(|lost| (0..40).map(move |it| (lost, 10 * it))) {
        let mut site = Site::new(1);
        let host = site.trial.job.scenario.host_name(2);
        site.drain = Some(Offer::new(99, 0, Purpose::Drain { host, at_once: true }));
        site.launchers[4].load_time = Some(ms(100));
        site.await_grants(4, 1);
        site.drain = None;
        site.trial.pass(ms(100));
        site.launchers[4].run(&mut site.trial.job, &mut site.voters, &mut None).unwrap();
        let successor = site.trial.job.newest(Rank(4));
        while site.trial.job.processes[successor].disk.image.saved.is_none() {
            site.trial.advance().unwrap();
        }
        (0..steps).for_each(|_| site.trial.advance().unwrap());
        if site.machine_of(4) == Some(2) {
            site.unplug(lost);
            let end = site.trial.now() + ms(40_000);
            site.until("time to pass", |site| site.trial.now() > end);
            site.assert_no_stops();
        }
    }
}
