//! Which jobs keep their whole blocks open, by their real plans and exponents.

use super::Rng;
use super::jobs::{Job, Workload, job_config};
use super::tidewater::Tidewater;
use crate::flow::budget::{self, Budget};
use crate::plan::{Exponents, Plan, Summary, Weights};
use coscatter_base::{Durability, JobConfig, Layout, Op, Policy, Rank, Settings, Spec, Topology, Type};
use std::time::Duration;

/// Those of all ranks' masses, of which each has seen 20,000. One in each thousand is multiplied by `factor`.
fn masses(job: &Job, factor: f64) -> Exponents {
    let mut all = Exponents::default();
    for mut rng in (0..job.topology.size() as u64).map(Rng) {
        let mass = |at| 1025.0 * rng.unit() * rng.unit() * if at % 1000 == 7 { factor } else { 1.0 };
        let (words, mut own) =
            (Vec::from_iter((0..20_000).map(mass).map(f64::to_bits)), Exponents::default());
        own.expect(&mut words[..32].to_vec());
        words.chunks(128).for_each(|batch| own.add_all(batch));
        own.extrapolate(job.writes / 20_000);
        all.merge(own);
    }
    all
}

/// The job's band and sweeps, and what its results lend.
fn band(
    (job, summary): (&Job, &Summary),
    (budget_bytes, durability): (u64, Durability),
    exponents: Exponents,
) -> (u32, u32, u64) {
    let job_config = JobConfig { budget_bytes, durability, ..job_config(Policy::Adaptive) };
    let settings =
        Settings { rank: Rank(0), job_config, timeout: Duration::MAX, estimates: false, planted: None };
    let spec = Spec::new(&job.layout, Op::Sum, Type::F64, 0, 0);
    let tiling = budget::tiling(&job_config, &spec, &job.layout).unwrap();
    let cells = (&job.layout, tiling.sweep_values());
    let mut plan = Plan::new(&job_config, (summary, Weights::default()), cells, &job.topology);
    plan.exponents = exponents;
    let (budget, routes) = Budget::planned(&settings, &spec, &tiling, &plan).unwrap();
    assert!(!routes.is_direct());
    (budget.band, tiling.sweeps(), budget::lent_bytes(&job_config, &spec, &tiling))
}

#[test]
fn tidewaters_mergers_keep_their_blocks_open_and_their_room_for_results() {
    for hosts in [256, 1024] {
        let Tidewater { job, summary, .. } = Tidewater::new(hosts, 1);
        let band = |durability, factor| band((&job, &summary), (256 << 20, durability), masses(&job, factor));
        assert_eq!([Durability::Stored, Durability::Bare].map(|it| band(it, 1.0)), [(15, 15, 0); 2]);
        assert_eq!(band(Durability::Stored, 1e-300).0, 15);
        assert!(band(Durability::Bare, 1e-300).0 < 15, "8e7 rare values may all be for one merger");
    }
}

#[test]
fn smaller_storms_keep_their_blocks_open_under_a_quarter_of_the_budget() {
    let storm: Workload = |writer| {
        let (cells, shore) = (writer.cells, writer.cells / 1000);
        let start = writer.shared(0, cells - 6 * shore);
        writer.each(|rng| if rng.unit() < 0.3 { start + 6 * rng.below(shore) } else { rng.below(cells) })
    };
    for (hosts, each, cells) in [(120, 1, 30_000_000), (40, 2, 47_000_000)] {
        let topology = Topology::new((0..hosts * each).map(|rank| rank / each));
        let job = Job { layout: Layout::blocks(cells, hosts * each), topology, writes: 400_000 };
        let summary = job.write(storm, 1).summary;
        for factor in [1.0, 1e-300] {
            let exponents = masses(
                &Job { writes: 4_000_000, layout: job.layout.clone(), topology: job.topology.clone() },
                factor,
            );
            let (band, sweeps, _) = band((&job, &summary), (64 << 20, Durability::Stored), exponents);
            assert_eq!(band, sweeps, "{hosts} hosts, and a factor of {factor:e}");
        }
    }
}
