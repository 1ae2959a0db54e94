//! Slow hosts beside spares, with nobody to drain them.

use super::*;
use crate::nemesis::launcher::Mishap;
use crate::net::{Flaw, Losses};
use coscatter_base::{Limit, Obstacle, Remedy, Resumption, SlowHost};
use fastrand::Rng;

const WRITES: usize = 20_000;
/// With these, a healthy round takes about a second, for its cores or for its link.
const TURN: Duration = ms(200);
const LINK_BYTES_PER_S: u64 = 500_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ailment {
    ThirdOfItsCores,
    TenthOfItsLink,
    Loss,
}

const AILMENTS: [Ailment; 3] = [Ailment::ThirdOfItsCores, Ailment::TenthOfItsLink, Ailment::Loss];

/// A job in which nobody is slow yet, and whose rounds are limited by what the ailment strikes.
struct Ward {
    site: Site,
    ailment: Ailment,
    hosts: usize,
    mishap: Option<Mishap>,
}

impl Ward {
    fn new(ailment: Ailment, shape: [usize; 3], resumption: Resumption, seed: u64) -> Ward {
        Ward::with(ailment, shape, resumption, |it| Scenario { seed, ..it })
    }

    fn with(
        ailment: Ailment,
        [hosts, ranks, spares]: [usize; 3],
        resumption: Resumption,
        change: impl FnOnce(Scenario) -> Scenario,
    ) -> Ward {
        let checkpoint_percent = if resumption == Resumption::Checkpoint { 20 } else { 0 };
        let mut site = Site::with(hosts, ranks as u32, spares, |it| {
            let mut scenario =
                Size { hosts, writes: WRITES, policy: Policy::Adaptive, planted: None }.scenario(it.places);
            if ailment != Ailment::ThirdOfItsCores {
                scenario.hardware.link_bytes_per_s = LINK_BYTES_PER_S * ranks as u64;
            }
            change(Scenario { cells: 100_000, checkpoint_percent, ..scenario })
        });
        let job = &mut site.trial.job;
        job.resumption = Some(resumption);
        for process in &mut job.processes {
            process.node.iter_mut().for_each(|node| node.set_obstacle(None));
            process.caller.requests.push(coscatter_core::node::Request::Resumes(resumption));
        }
        if ailment == Ailment::ThirdOfItsCores {
            job.net.machines.iter_mut().for_each(|it| it.turn = Some(TURN));
        }
        Ward { site, ailment, hosts, mishap: None }
    }

    fn strike(&mut self, machine: usize) {
        let net = &mut self.site.trial.job.net;
        match self.ailment {
            Ailment::ThirdOfItsCores => {
                net.machines[machine].turn = net.machines[machine].turn.map(|it| 3 * it)
            }
            Ailment::TenthOfItsLink => net.machines[machine].link_lag = 9,
            Ailment::Loss => {
                let sides =
                    [Vec::from_iter((0..net.machines.len()).filter(|&it| it != machine)), vec![machine]];
                let on = Cut { sides, one_way: true, refuses: false };
                net.flaws.push(Flaw { on, loses: Losses::Percent(30) });
            }
        }
    }

    fn last_commit(&self) -> Round {
        self.site.trial.job.judge.witnesses.iter().map(|it| it.committed).min().unwrap_or_default()
    }

    /// Gives how many rounds have committed meanwhile.
    fn until(&mut self, what: &str, is_done: impl Fn(&Ward) -> bool) -> u64 {
        let (start, commits) = (self.site.trial.now(), self.site.trial.job.judge.commits);
        while !is_done(self) {
            assert!(self.site.trial.now() < start + ms(200_000), "waited for {what}: {:#?}", self.news());
            let Site { trial, launchers, voters, .. } = &mut self.site;
            for launcher in launchers {
                launcher.run(&mut trial.job, voters, &mut self.mishap).unwrap();
            }
            trial.call();
            trial.pass(ms(20));
        }
        self.site.trial.job.judge.commits - commits
    }

    /// Gives the mean time of so many.
    fn steps(&mut self, count: u64) -> f64 {
        let (start, commits) = (self.site.trial.now(), self.site.trial.job.judge.commits);
        self.until("commits", |it| it.site.trial.job.judge.commits >= commits + count);
        (self.site.trial.now() - start).as_secs_f64() / count as f64
    }

    fn pass(&mut self, time: Duration) {
        let end = self.site.trial.now() + time;
        self.until("time to pass", |it| it.site.trial.now() >= end);
    }

    /// As rank 0 has it.
    fn news(&self) -> Vec<SlowHost> {
        let job = &self.site.trial.job;
        job.judge.enrolled[0].map_or(Vec::new(), |pid| job.processes[pid].slow_hosts.clone())
    }

    fn remedies(&self) -> Vec<Remedy> {
        self.news().into_iter().map(|it| it.remedy).collect()
    }

    fn grants(&self) -> u32 {
        self.site.launchers.iter().map(|it| it.grants).sum()
    }

    fn has_left(&self, machine: usize) -> bool {
        (0..self.site.trial.job.scenario.size())
            .all(|it| self.site.machine_of(it).is_some_and(|it| it != machine))
    }

    fn await_last_resort(&mut self, machine: usize) {
        self.until("a spare of last resort", |it| it.site.launchers[machine].is_last_resort());
    }
}

/// The shapes of two jobs, each with the host that turns slow.
const SIX_HOSTS: ([usize; 3], usize) = ([6, 1, 1], 4);
const FOUR_HOSTS: ([usize; 3], usize) = ([4, 2, 1], 0);
/// With these turns, a healthy round takes a tenth of a second.
const SHORT_TURN: Duration = ms(20);

/// Gives the number of steps before the move began.
fn replace_a_slow_host(mut ward: Ward, victim: usize) -> u64 {
    let ailment = ward.ailment;
    ward.steps(2);
    let healthy = ward.steps(6);
    ward.strike(victim);
    let steps = ward.until("a lease", |it| it.grants() > 0);
    ward.await_last_resort(victim);
    ward.steps(2);
    let after = ward.steps(6);
    println!("{ailment:?} on {victim}: {healthy:.2} s, {steps} steps, {after:.2} s; {}", ward.news()[0]);
    assert!(after < 1.1 * healthy, "{ailment:?}: {after} s against {healthy}");
    let [slow] = &ward.news()[..] else { panic!("{:?}", ward.news()) };
    let limit = if ailment == Ailment::ThirdOfItsCores { Limit::Cores } else { Limit::Link };
    let remedy = Remedy::MovedTo(format!("host-{}", ward.hosts));
    assert_eq!((&slow.host, slow.lag.limit, &slow.remedy), (&format!("host-{victim}"), limit, &remedy));
    steps
}

fn replace_within_five_steps(ailment: Ailment, (shape, victim): ([usize; 3], usize)) {
    let steps = replace_a_slow_host(Ward::new(ailment, shape, Resumption::Commit, 1), victim);
    assert!(steps <= 20, "{ailment:?}: {steps} steps are more than the known issue explains");
    assert!(steps <= 5, "{ailment:?}: the move began late, after {steps} steps");
}

#[test]
fn a_slow_host_is_replaced_within_five_steps_and_the_job_is_then_as_quick_as_ever() {
    AILMENTS.into_iter().for_each(|it| replace_within_five_steps(it, FOUR_HOSTS));
    [Ailment::TenthOfItsLink, Ailment::Loss]
        .into_iter()
        .for_each(|it| replace_within_five_steps(it, SIX_HOSTS));
}

#[test]
#[should_panic(expected = "the move began late")]
fn known_issue_one_of_six_hosts_that_has_a_third_of_its_cores_is_replaced_late() {
    replace_within_five_steps(Ailment::ThirdOfItsCores, SIX_HOSTS);
}

#[test]
#[should_panic(expected = "the move began late")]
fn known_issue_slow_cores_are_not_replaced_within_five_short_steps() {
    for (shape, victim) in [SIX_HOSTS, FOUR_HOSTS] {
        let mut ward = Ward::new(Ailment::ThirdOfItsCores, shape, Resumption::Commit, 1);
        ward.site.trial.job.net.machines.iter_mut().for_each(|it| it.turn = Some(SHORT_TURN));
        ward.steps(8);
        ward.strike(victim);
        let last = ward.site.trial.job.judge.commits + 5;
        ward.until("a lease", |it| it.grants() > 0 || it.site.trial.job.judge.commits > last);
        assert!(ward.grants() > 0, "the move began late, if ever");
    }
}

#[test]
#[should_panic(expected = "waited for a lease")]
fn known_issue_one_of_three_hosts_that_loses_packets_is_not_always_found_slow() {
    for seed in [551, 696] {
        let mut ward = Ward::new(Ailment::Loss, [3, 1, 2], Resumption::Commit, seed);
        ward.strike(0);
        ward.until("a lease", |it| it.grants() > 0);
    }
}

fn report_one_of_two_hosts(ailment: Ailment, socket_bytes: usize) {
    let sockets = |it: Scenario| Scenario { hardware: Hardware { socket_bytes, ..it.hardware }, ..it };
    let mut ward = Ward::with(ailment, [2, 1, 1], Resumption::Commit, sockets);
    ward.strike(1);
    ward.steps(12);
    assert_eq!((ward.grants(), ward.site.trial.job.judge.failures), (0, 0));
    assert!(!ward.news().is_empty(), "no host is found slow");
    assert_eq!(ward.remedies(), [Remedy::None(Obstacle::NoCopies)]);
    ward.site.trial.job.net.machines[1].link_lag = 0;
    ward.site.trial.job.net.machines[1].turn = ward.site.trial.job.net.machines[0].turn;
    ward.until("its recovery", |it| it.news().is_empty());
}

#[test]
fn the_slow_link_of_one_of_two_hosts_is_only_reported() {
    report_one_of_two_hosts(Ailment::TenthOfItsLink, 16 << 10);
}

#[test]
#[should_panic(expected = "no host is found slow")]
fn known_issue_that_link_is_not_reported_if_a_round_fits_the_sockets() {
    report_one_of_two_hosts(Ailment::TenthOfItsLink, HARDWARE.socket_bytes);
}

#[test]
#[should_panic(expected = "no host is found slow")]
fn known_issue_the_slow_cores_of_one_of_two_hosts_are_not_reported() {
    report_one_of_two_hosts(Ailment::ThirdOfItsCores, HARDWARE.socket_bytes);
}

/// The simulator checks of every move that it begins where the program would resume.
#[test]
fn a_program_that_resumes_from_checkpoints_is_moved_just_after_one() {
    let mut ward = Ward::new(Ailment::TenthOfItsLink, [4, 1, 1], Resumption::Checkpoint, 1);
    ward.strike(2);
    ward.until("a move to be due", |it| it.remedies() == [Remedy::Due]);
    ward.await_last_resort(2);
}

#[test]
fn a_slow_host_is_only_reported_if_anything_stands_against_a_move() {
    use Obstacle::*;
    for obstacle in [NoSpare, NoResumption, NoLauncher, TurnedOff] {
        let resumption = if obstacle == NoResumption { Resumption::Unknown } else { Resumption::Commit };
        let mut ward = Ward::new(Ailment::TenthOfItsLink, [4, 1, 1], resumption, 1);
        match obstacle {
            NoSpare => ward.site.kill(4),
            NoLauncher | TurnedOff => {
                ward.site.trial.job.processes[3].node.as_mut().unwrap().set_obstacle(Some(obstacle))
            }
            _ => {}
        }
        ward.strike(1);
        ward.steps(12);
        let last = ward.site.trial.job.processes.last().unwrap();
        assert_eq!(Vec::from_iter(last.slow_hosts.iter().map(|it| &it.remedy)), [&Remedy::None(obstacle)]);
        assert_eq!((ward.grants(), ward.site.trial.job.judge.failures), (0, 0));
        // It is forgotten once it has recovered.
        ward.site.trial.job.net.machines[1].link_lag = 0;
        ward.until("its recovery", |it| it.news().is_empty());
    }
}

#[test]
fn slow_hosts_go_one_after_another_while_unused_spares_last() {
    let mut ward = Ward::new(Ailment::ThirdOfItsCores, [8, 1, 2], Resumption::Commit, 1);
    [0, 3, 7].into_iter().for_each(|it| ward.strike(it));
    ward.until("two moves", |it| it.site.launchers.iter().filter(|it| it.is_last_resort()).count() == 2);
    ward.steps(15);
    let remedies = ward.remedies();
    assert!(
        matches!(remedies[..], [Remedy::MovedTo(_), Remedy::MovedTo(_), Remedy::None(Obstacle::NoSpare)]),
        "{remedies:?}"
    );
    assert_eq!(ward.grants(), 2);
}

#[test]
fn ranks_that_are_slow_wherever_they_run_are_moved_twice_and_no_more() {
    let mut ward = Ward::new(Ailment::TenthOfItsLink, [4, 1, 3], Resumption::Commit, 1);
    [2, 4, 5, 6].into_iter().for_each(|it| ward.strike(it));
    ward.until("it to give up", |it| it.remedies().contains(&Remedy::None(Obstacle::TriedEnough)));
    ward.steps(8);
    assert_eq!(ward.grants(), 2);
}

#[test]
fn a_replaced_host_takes_over_a_lost_one_but_only_when_no_other_spare_is_left() {
    let mut ward = Ward::new(Ailment::TenthOfItsLink, [5, 2, 2], Resumption::Commit, 1);
    ward.strike(1);
    ward.await_last_resort(1);
    for (lost, is_needed) in [(3, false), (4, true)] {
        ward.steps(1);
        ward.site.kill(lost);
        ward.until("a takeover", |it| it.has_left(lost));
        assert_eq!(ward.has_left(1), !is_needed);
    }
    ward.steps(6);
    assert_eq!(ward.grants(), 3);
}

#[test]
fn a_host_stays_whose_spare_cannot_run_the_program_and_the_tries_come_to_an_end() {
    let mut ward = Ward::new(Ailment::TenthOfItsLink, [4, 2, 1], Resumption::Commit, 1);
    ward.strike(3);
    for tries in 1..=4 {
        ward.mishap = Some(Mishap::Fails);
        ward.until("a try", |it| {
            it.remedies().iter().filter(|&it| *it == Remedy::MoveFailed).count() == tries
        });
    }
    ward.steps(8);
    assert_eq!(ward.remedies().last(), Some(&Remedy::None(Obstacle::TriedEnough)));
    assert_eq!((ward.grants(), ward.site.machine_of(6), ward.site.machine_of(7)), (4, Some(3), Some(3)));
}

fn moves_among_equal_hosts(steps: u64) -> usize {
    let loads = [(1, 1), (1, 2), (1, 6), (2, 1), (2, 3)];
    let jobs = AILMENTS[..2].iter().flat_map(|&it| loads.map(|load| (it, load)));
    let moves = jobs.map(|(limit, (ranks, times))| {
        let mut ward = Ward::new(limit, [4, ranks, 1], Resumption::Commit, 1);
        let (first, judge) = (ward.last_commit().0 + 2, &mut ward.site.trial.job.judge);
        let counts =
            (0..4 * ranks).map(|it| (Rank(it as u32), if it / ranks == 2 { times * WRITES } else { WRITES }));
        let shape = judge.shape(Round(first)).with_counts(counts.collect());
        (first..first + steps).for_each(|round| judge.prescribe(Round(round), shape.clone()));
        (0..steps).filter(|_| (ward.steps(1), !ward.news().is_empty()).1).count()
    });
    moves.sum()
}

#[test]
fn equal_hosts_are_never_found_slow_however_unequal_their_writes() {
    assert_eq!(moves_among_equal_hosts(12), 0);
}

#[test]
#[ignore = "it takes minutes"]
fn nor_are_they_in_a_thousand_steps_of_each_job() {
    assert_eq!(moves_among_equal_hosts(1000), 0);
}

#[test]
fn a_host_that_pauses_now_and_then_is_not_found_slow() {
    let mut ward = Ward::new(Ailment::ThirdOfItsCores, [4, 1, 1], Resumption::Commit, 1);
    for _ in 0..5 {
        ward.site.trial.job.net.machines[2].turn = Some(20 * TURN);
        ward.steps(1);
        ward.site.trial.job.net.machines[2].turn = Some(TURN);
        ward.steps(12);
        assert_eq!(ward.news(), []);
    }
}

#[derive(Clone, Copy, Debug)]
enum Blow {
    SpareDies,
    SpareLosesPower,
    SlowHostDies,
    RankRestarts,
    RankZeroPauses,
    SpareIsSlow,
    AnotherTurnsSlow,
    AnotherDies,
}

/// The blow falls at any moment from the announcement until the successors have joined.
fn strike_a_move(seed: u64, blows: &[Blow]) {
    let rng = &mut Rng::with_seed(seed);
    let (hosts, ranks, blow) = (rng.usize(4..7), rng.usize(1..3), blows[seed as usize % blows.len()]);
    let (victim, ailment) = (rng.usize(..hosts) * usize::from(rng.bool()), AILMENTS[rng.usize(..3)]);
    let (other, load_time) = ((victim + rng.usize(1..hosts)) % hosts, ms(rng.u64(..2000)));
    println!("seed {seed}: {blow:?}, {ailment:?} on {victim} of {hosts}x{ranks}, and {other}");
    let mut ward = Ward::new(ailment, [hosts, ranks, 2], Resumption::Commit, seed);
    ward.site.launchers.iter_mut().for_each(|it| it.load_time = Some(load_time));
    ward.strike(victim);
    ward.until("a move", |it| it.remedies().contains(&Remedy::Moving) || it.grants() > 0);
    ward.pass(ms(rng.u64(..load_time.as_millis() as u64 + 2500)));
    let spare = hosts + usize::from(ward.site.launchers[hosts + 1].grants > 0);
    match blow {
        Blow::SpareDies => ward.site.kill(spare),
        Blow::SpareLosesPower => ward.site.unplug(spare),
        Blow::SlowHostDies => ward.site.kill(victim),
        Blow::AnotherDies => ward.site.kill(other),
        Blow::RankRestarts => ward.site.restart(Rank((other * ranks) as u32)),
        Blow::RankZeroPauses => {
            let pid = ward.site.trial.job.newest(Rank(0));
            ward.site.trial.job.set_paused(pid, true);
            ward.pass(ms(rng.u64(..8000)));
            ward.site.trial.job.set_paused(pid, false);
        }
        Blow::SpareIsSlow => ward.strike(spare),
        Blow::AnotherTurnsSlow => ward.strike(other),
    }
    ward.steps(3);
}

const BLOWS: [Blow; 8] = {
    use Blow::*;
    [
        SpareDies,
        SpareLosesPower,
        SlowHostDies,
        RankRestarts,
        RankZeroPauses,
        SpareIsSlow,
        AnotherTurnsSlow,
        AnotherDies,
    ]
};

#[test]
fn the_job_goes_on_whatever_befalls_a_move() {
    (0..16).for_each(|seed| strike_a_move(seed, &BLOWS));
}

#[test]
#[ignore = "it takes minutes"]
fn so_it_does_in_many_more_seeds() {
    let failed = Vec::from_iter(
        (16..400).filter(|&seed| std::panic::catch_unwind(|| strike_a_move(seed, &BLOWS)).is_err()),
    );
    assert!(failed.is_empty(), "{failed:?}");
}

/// Runs `scene` for each host of three that turns slow and each other one, just as the successors have started.
fn as_successors_start(scene: impl Fn(&mut Site, Rank, usize)) {
    for (victim, other, ranks) in [(0, 1, 1), (1, 0, 1), (1, 2, 1), (2, 0, 2), (2, 1, 2), (0, 2, 2)] {
        println!("host {victim} is slow, with {ranks} rank(s); host {other} restarts");
        let mut ward = Ward::new(Ailment::TenthOfItsLink, [3, ranks, 2], Resumption::Commit, 1);
        ward.strike(victim);
        ward.site.exactly_until("successors", |site| site.trial.job.processes.len() > 3 * ranks);
        scene(&mut ward.site, Rank((victim * ranks) as u32), other);
        ward.steps(2);
        ward.site.assert_no_stops();
    }
}

#[test]
fn a_host_is_taken_over_that_is_lost_after_a_rank_has_restarted_during_the_move_of_a_slow_one() {
    for is_same_host in [false, true] {
        as_successors_start(|site, moved, other| {
            let restarted = Rank(other as u32 * site.ranks);
            site.restart(restarted);
            site.exactly_until("an epoch", |site| site.has_begun(restarted) && site.has_begun(moved));
            // A real launcher asks the seeds where the voters are.
            site.voters =
                Voters::of(site.trial.job.processes[site.trial.job.newest(moved)].roster.as_ref().unwrap());
            site.unplug(if is_same_host { other } else { 3 - other - (moved.0 / site.ranks) as usize });
        });
    }
}

#[test]
fn the_move_of_a_slow_host_gives_way_to_a_host_that_restarts_on_an_empty_disk() {
    as_successors_start(|site, _, other| site.reimage(other));
}

/// The successors are ended before the old processes have heard of them, so those seem lost.
#[test]
fn a_move_that_has_given_way_is_not_made_again_as_a_takeover() {
    let mut ward = Ward::new(Ailment::TenthOfItsLink, [7, 3, 2], Resumption::Commit, 1);
    ward.strike(6);
    ward.site.exactly_until("successors", |site| site.trial.job.processes.len() > 21);
    ward.site.trial.sever(&[6], &[0, 1, 2, 3, 4, 5, 7, 8]);
    ward.site.restart(Rank(0));
    ward.pass(ms(6000));
    ward.site.trial.job.net.cuts.clear();
    ward.steps(1);
    assert_eq!((ward.grants(), ward.site.machine_of(18)), (1, Some(6)));
}
