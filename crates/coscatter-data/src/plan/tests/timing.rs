//! Prints the times quoted in journal/sampling.md and journal/planning.md. It asserts nothing.

use super::Rng;
use super::balance::{calm, storm, zipf};
use super::jobs::{Job, Workload};
use super::tidewater::Tidewater;
use crate::plan::{Routes, Sampler, Summary, Tiling};
use coscatter_base::{Host, Policy, Round, codec};
use std::hint::black_box;
use std::time::Instant;

/// The best of some runs, in microseconds.
fn micros<T>(mut run: impl FnMut() -> T) -> f64 {
    let once = |_| {
        let start = Instant::now();
        black_box(run());
        start.elapsed().as_secs_f64() * 1e6
    };
    (0..20).map(once).fold(f64::MAX, f64::min)
}

fn report(name: &str, job: &Job, summary: &Summary, cells: &[u64]) {
    let take_sample = || {
        let mut sampler = Sampler::new(Host(0), Round(1), cells.len());
        cells.chunks(1024).for_each(|chunk| sampler.add_all(chunk));
        sampler.finish()
    };
    let shrunk = || {
        let mut summary = summary.clone();
        summary.shrink(job.topology.size(), 1);
        summary
    };
    let (sample, each) = (take_sample(), 1e3 / cells.len() as f64);
    println!(
        "{name}: sample {:.2} ns a write, {} B; unite {:.1} us; of_host {:.1} us; shrink {:.1} us, {} B",
        micros(take_sample) * each,
        codec::encode(&sample).len(),
        micros(|| sample.clone().unite(sample.clone())),
        micros(|| Summary::of_host(&sample, Host(0), &job.layout, &job.topology, false)),
        micros(shrunk),
        codec::encode(&shrunk()).len(),
    );
    println!(
        "  for a recording: on each host {:.1} us; on rank 0 {:.1} us",
        micros(|| sample.remote_cells(Host(0), &job.layout, &job.topology)),
        micros(|| (
            summary.direct_entries(&job.layout, &job.topology),
            summary.entries_by_stripe(&job.layout)
        )),
    );
    for policy in [Policy::Direct, Policy::Adaptive, Policy::Dealt] {
        let plan = job.plan(policy, summary);
        let make_routes = || Routes::new(Tiling::new(&job.layout, 15).unwrap(), &plan, u64::MAX).unwrap();
        let (routes, mut positions) = (make_routes(), [0; 1024]);
        let locate = || {
            for chunk in cells.chunks(1024) {
                routes.tiling.locate(chunk, &mut positions);
                black_box(&mut positions);
            }
        };
        println!(
            "  {policy:?}: plan {:.1} us, {} B; routes {:.1} us, {} B; locate {:.2} ns",
            micros(|| job.plan(policy, summary)),
            codec::encode(&plan).len(),
            micros(make_routes),
            routes.bytes(),
            micros(locate) * each,
        );
    }
}

#[test]
#[ignore = "a report, not a check"]
fn report_times() {
    let (small, standard) = (Job::new(8, 2, 1000), Job::new(64, 4, 400_000));
    let cases: [(&str, &Job, Workload); 4] = [
        ("8x2 storm, 1,000 writes", &small, storm),
        ("64x4 calm", &standard, calm),
        ("64x4 storm", &standard, storm),
        ("64x4 zipf", &standard, zipf),
    ];
    for (name, job, workload) in cases {
        report(name, job, &job.write(workload, 1).summary, &job.writes_of(0, workload, 1));
    }
    let (full, mut rng) = (Tidewater::new(256, 1), Rng(1));
    let cell = |_| {
        if rng.unit() < 0.3 { full.shore.start + 6 * rng.below(2_000_000) } else { rng.below(2_000_000_000) }
    };
    report(
        "256x8 Tidewater, 4e6 writes",
        &full.job,
        &full.summary,
        &(0..4_000_000).map(cell).collect::<Vec<_>>(),
    );
}
