//! Paths and hosts that lose many packets, or all long ones.

use crate::net::{Flaw, Losses};
use crate::scenarios::*;

const NO_JUMBO_FRAMES: Losses = Losses::LongerThan(1500);

/// A job with steps of about half a second, which has made two.
fn job(hosts: usize, ranks_on_host: usize, seed: u64) -> Trial {
    let size = Size { hosts, writes: 20_000 / ranks_on_host, policy: Policy::Adaptive, planted: None };
    let mut scenario = size.scenario((0..hosts * ranks_on_host).map(|rank| rank / ranks_on_host).collect());
    (scenario.seed, scenario.job_config.budget_bytes) = (seed, 256 << 20);
    scenario.hardware.link_bytes_per_s = 500_000;
    let mut trial = Trial::start(scenario).unwrap();
    trial.time_steps(2);
    trial
}

impl Trial {
    fn spoil(&mut self, sides: [Vec<usize>; 2], one_way: bool, loses: Losses) -> Cut {
        let on = Cut { sides, one_way, refuses: false };
        self.job.net.flaws.push(Flaw { on: on.clone(), loses });
        on
    }

    fn time_steps(&mut self, steps: usize) -> Duration {
        let start = self.now();
        for _ in 0..steps {
            let round = self.call();
            self.commit(round).unwrap();
        }
        self.now() - start
    }

    /// The resends and the detours of all ranks in some more steps.
    fn repairs_in(&mut self, steps: usize) -> [u64; 2] {
        self.job.processes.iter_mut().for_each(|process| process.repairs = [0; 2]);
        self.time_steps(steps);
        [0, 1].map(|kind| self.job.processes.iter().map(|process| process.repairs[kind]).sum())
    }
}

#[test]
fn a_lossy_path_costs_under_twice_what_a_cut_one_does() {
    let cases = [(15, 1), (30, 1), (30, 2), (50, 1)].into_iter().zip(1..);
    let ratios = Vec::from_iter(cases.map(|((percent, ranks_on_host), seed)| {
        let [mut cut, mut lossy] = [(); 2].map(|()| job(6, ranks_on_host, seed));
        cut.cut([1, 4]);
        lossy.spoil([vec![1], vec![4]], false, Losses::Percent(percent));
        let (lossy, cut) = (lossy.time_steps(20), cut.time_steps(20));
        lossy.div_duration_f64(cut)
    }));
    assert!(ratios.iter().all(|&ratio| ratio < 2.0), "{ratios:.2?}");
}

#[test]
fn a_path_that_drops_long_packets_is_left_as_a_cut_one_is_until_it_is_mended() {
    for (one_way, ranks_on_host) in [(false, 1), (true, 1), (false, 2), (true, 2)] {
        let [mut trial, mut cut] = [(); 2].map(|()| job(4, ranks_on_host, 1));
        cut.cut([1, 2]);
        let flaw = trial.spoil([vec![1], vec![2]], one_way, NO_JUMBO_FRAMES);
        let (took, beside_cut) = (trial.time_steps(20), cut.time_steps(20));
        assert!(took < beside_cut * 5 / 4 && trial.repairs_in(1)[1] > 0, "{took:?} for {beside_cut:?}");
        trial.job.net.heal(trial.job.agenda.now, &flaw);
        trial.pass(ms(20_000));
        assert_eq!(trial.repairs_in(1), [0, 0]);
    }
}

/// Spoils the packets for `host`, from it, or both. Gives the time until all others have heard that it is named.
fn time_to_name(mut trial: Trial, host: usize, ways: &[usize], loses: Losses) -> Duration {
    let others = Vec::from_iter((0..trial.job.net.machines.len()).filter(|&it| it != host));
    let is_its = |job: &Job, rank: Rank| job.scenario.places[rank.index()] == host;
    trial.job.judge.blameless =
        Topology::new(&trial.job.scenario.places).ranks().filter(|&it| !is_its(&trial.job, it)).collect();
    trial.call();
    trial.pass(ms(100));
    let flaws = Vec::from_iter(ways.iter().map(|&way| {
        let mut sides = [others.clone(), vec![host]];
        sides.rotate_left(way);
        trial.spoil(sides, true, loses)
    }));
    let have_heard = |job: &Job| {
        let mut witnesses = (0..).map(Rank).zip(&job.judge.witnesses);
        witnesses.all(|(rank, it)| is_its(job, rank) || it.blame.is_some())
    };
    let took = trial.until("a failure", have_heard).unwrap();
    // The judge holds every retry to the same name.
    for _ in 0..10 {
        trial.call();
        trial.pass(ms(3000));
    }
    flaws.iter().for_each(|flaw| trial.job.net.heal(trial.job.agenda.now, flaw));
    trial.pass(ms(10_000));
    trial.until("all outcomes", |job| job.processes.iter().all(|it| it.caller.is_idle())).unwrap();
    trial.time_steps(1);
    took
}

#[test]
fn a_host_that_drops_long_packets_is_named_within_the_timeout_and_12_s_and_no_other_is() {
    let mut times = Vec::new();
    for (hosts, ranks_on_host, host) in [(3, 1, 0), (3, 2, 2), (6, 1, 2), (6, 2, 0), (12, 1, 11), (12, 3, 7)]
    {
        for ways in [&[0][..], &[1], &[0, 1]] {
            times.push(time_to_name(job(hosts, ranks_on_host, 1), host, ways, NO_JUMBO_FRAMES));
        }
    }
    assert!(times.iter().all(|&took| took < ms(22_000)), "{times:.1?}");
}

/// No acknowledgement of TCP's is lost here, so this is milder than half of all real packets.
#[test]
fn a_host_that_loses_two_thirds_of_its_packets_is_named_within_the_timeout_and_12_s_and_no_other_is() {
    let mut times = Vec::new();
    for (seed, (hosts, ranks_on_host, host)) in
        (1..=12).zip([(3, 2, 2), (6, 1, 2), (6, 2, 0), (12, 1, 11)].into_iter().cycle())
    {
        times.push(time_to_name(job(hosts, ranks_on_host, seed), host, &[0, 1], Losses::Percent(67)));
    }
    assert!(times.iter().all(|&took| took < ms(22_000)), "{times:.1?}");
}

#[test]
fn a_host_that_loses_15_percent_of_its_packets_only_delays_the_job() {
    for (seed, (hosts, ranks_on_host, host)) in (1..).zip([(3, 2, 2), (6, 1, 2), (6, 2, 0)]) {
        let mut trial = job(hosts, ranks_on_host, seed);
        trial.spoil([vec![host], (0..hosts).filter(|&it| it != host).collect()], false, Losses::Percent(15));
        trial.time_steps(10);
    }
}
