//! The loads that plans give, for many kinds of input.

use super::Rng;
use super::jobs::{Counts, Job, Workload, Writer, job_config};
use crate::plan::{Plan, Weights};
use coscatter_base::{Layout, Policy, Topology};

pub fn calm(w: &mut Writer) -> Vec<u64> {
    let cells = w.cells;
    w.each(|rng| rng.below(cells))
}

/// 30% of the writes land on `shores` stretches, which have `hot` cells in all, `stride` apart.
fn shoreline(w: &mut Writer, shores: u64, hot: u64, stride: u64) -> Vec<u64> {
    let (cells, hot) = (w.cells, hot / shores);
    let starts: Vec<u64> = (0..shores).map(|nth| w.shared(nth, cells - stride * hot + 1)).collect();
    w.each(|rng| match rng.unit() < 0.3 {
        true => starts[rng.below(shores) as usize] + stride * rng.below(hot),
        false => rng.below(cells),
    })
}

pub fn storm(w: &mut Writer) -> Vec<u64> {
    shoreline(w, 1, w.cells / 1000, 6)
}

pub fn zipf(w: &mut Writer) -> Vec<u64> {
    let cells = w.cells;
    w.each(|rng| ((cells as f64).powf(rng.unit()) as u64 - 1) % cells)
}

/// 5% of a rank's writes go to its neighbours' blocks, and the rest to its own.
fn halo(w: &mut Writer) -> Vec<u64> {
    let (layout, rank, ranks) = (w.layout, w.rank, w.layout.ranks() as u64);
    w.each(|rng| {
        let dice = rng.below(40);
        let block =
            layout.block(((rank + ranks + u64::from(dice == 0) - u64::from(dice == 1)) % ranks) as usize);
        block.start + rng.below(block.end - block.start)
    })
}

fn one_block(w: &mut Writer) -> Vec<u64> {
    let block = w.layout.block(w.shared(0, w.layout.ranks() as u64) as usize);
    w.each(|rng| block.start + rng.below(block.end - block.start))
}

/// The targets of an R-MAT graph's edges, as in Graph500: each bit is set with probability 0.24.
fn graph(w: &mut Writer) -> Vec<u64> {
    let cells = w.cells;
    let bits = |rng: &mut Rng| {
        (0..8).zip(rng.next().to_le_bytes()).map(|(at, byte)| u64::from(byte < 61) << at).sum::<u64>()
    };
    w.each(|rng| (bits(rng) << 16 | bits(rng) << 8 | bits(rng)) % cells.next_power_of_two() % cells)
}

/// Makes rank `r`'s number of writes fall off as `1 / (r + 1)`.
fn unequal<'a, 'b>(w: &'a mut Writer<'b>) -> &'a mut Writer<'b> {
    w.writes = 40 * w.writes / (w.rank + 1);
    w
}

const SKEWED: [(&str, Workload); 11] = [
    ("storm", storm),
    ("zipf", zipf),
    ("one block", one_block),
    ("solid shore", |w| shoreline(w, 1, w.cells / 1000, 1)),
    ("strided shore", |w| shoreline(w, 1, w.cells / 1000, 64)),
    ("wide shore", |w| shoreline(w, 1, w.cells / 20, 1)),
    ("seven shores", |w| shoreline(w, 7, w.cells / 200, 2)),
    ("unequal writers", |w| storm(unequal(w))),
    ("ordered storm", |w| {
        let mut cells = storm(w);
        cells.sort_unstable();
        cells
    }),
    ("graph", graph),
    ("halo and shore", |w| {
        let (shore, hot) = (w.shared(0, w.cells / 2), w.cells / 1000);
        [halo(w), w.each(|rng| shore + rng.below(hot))].concat()
    }),
];

const EVEN: [(&str, Workload); 4] = [
    ("calm", calm),
    ("halo", halo),
    ("calm, unequal writers", |w| calm(unequal(w))),
    ("own block, unequal writers", |w| {
        let block = w.layout.block(w.rank as usize);
        unequal(w).each(|rng| block.start + rng.below(block.end - block.start))
    }),
];

#[test]
fn no_link_or_rank_takes_much_more_than_its_share() {
    let job = Job::new(64, 4, 60_000);
    for (name, workload) in SKEWED {
        let written = job.write(workload, 1);
        let (direct, planned) = (written.counts(Policy::Direct), written.counts(Policy::Adaptive));
        assert!(direct.link_skew() > 1.15, "{name} is not skewed");
        assert!(planned.link_skew() <= 1.15, "{name}: a link takes {:.3} shares", planned.link_skew());
        assert!(planned.rank_skew() <= 1.25, "{name}: a rank takes {:.3} shares", planned.rank_skew());
        assert!(planned.busiest_link() < direct.busiest_link(), "{name} gains nothing");
        assert!(written.plan(Policy::Adaptive).ranges(&job.layout).unwrap().len() <= 8 * 256);
    }
}

#[test]
fn a_wide_hot_spot_is_spread_over_the_links_in_every_sweep() {
    let job = Job::new(64, 4, 60_000);
    let written = job.write(|w| shoreline(w, 1, w.cells / 20, 1), 1);
    let cells = job.sweep_cells();
    let worst_skew = |told_cells| {
        let (summary, blocks) = ((&written.summary, Weights::default()), (&job.layout, told_cells));
        let plan = Plan::new(&job_config(Policy::Adaptive), summary, blocks, &job.topology);
        let skew = |sweep| written.counts_within(&plan, sweep * cells..(sweep + 1) * cells).link_skew();
        (0..3).map(skew).fold(0.0, f64::max)
    };
    let (phased, whole) = (worst_skew(cells), worst_skew(u64::MAX));
    assert!(phased <= 1.5 && whole > 2.0, "a link takes {phased:.2} shares of a sweep, against {whole:.2}");
}

#[test]
fn the_parents_in_the_tree_are_relieved_of_what_summaries_add_to_a_small_round() {
    let job = Job::new(256, 8, 20_000);
    let written = job.write(storm, 1);
    let mut counts = written.counts(Policy::Adaptive);
    let by_host = counts.links.iter_mut().zip(&written.summary_bytes);
    by_host.for_each(|(entries, &bytes)| *entries += bytes as f64 / 8.0);
    assert!(written.summary_bytes[0] as f64 / 8.0 > 0.08 * counts.traffic() / 256.0);
    assert!(counts.link_skew() <= 1.06, "{}", counts.link_skew());
}

#[test]
fn even_or_local_input_moves_nothing() {
    let round_robin = Job::on(Topology::new((0..128).map(|rank| rank % 16)), 20_000);
    let lopsided = Job::on(Topology::new((0..100u32).map(u32::isqrt)), 20_000);
    let even =
        [(64, 4, 20_000), (300, 1, 10_000), (2, 3, 200_000), (4, 2, 100_000), (1, 8, 200_000), (8, 2, 1000)];
    let even = even.map(|(hosts, ranks_each, writes)| Job::new(hosts, ranks_each, writes));
    for (nth, job) in even.iter().chain([&round_robin, &lopsided]).enumerate() {
        for (name, workload) in EVEN {
            for seed in 0..3 {
                assert_eq!(
                    job.write(workload, seed).plan(Policy::Adaptive).ranges(&job.layout),
                    Ok(Vec::new()),
                    "{name}, job {nth}"
                );
            }
        }
    }
}

/// One heavy writer floods its neighbours. Nothing can merge, but the summary does not show that.
fn flood(w: &mut Writer) -> Vec<u64> {
    halo(unequal(w))
}

#[test]
fn moving_in_vain_costs_the_busiest_link_little() {
    let job = Job::new(64, 4, 60_000);
    let written = job.write(flood, 1);
    let (direct, planned) = (written.counts(Policy::Direct), written.counts(Policy::Adaptive));
    assert!(planned.busiest_link() <= 1.05 * direct.busiest_link());
}

#[test]
fn a_small_round_moves_nothing_however_skewed() {
    let job = Job::new(4, 2, 40);
    assert_eq!(job.write(one_block, 1).plan(Policy::Adaptive).ranges(&job.layout), Ok(Vec::new()));
}

#[test]
fn hosts_of_unequal_size_or_with_scattered_ranks_are_relieved() {
    for topology in
        [Topology::new((0..256u32).map(u32::isqrt)), Topology::new((0..256).map(|rank| rank % 64))]
    {
        let job = Job::on(topology, 60_000);
        let (calm, storm) =
            (job.write(calm, 1).counts(Policy::Direct), job.write(storm, 1).counts(Policy::Adaptive));
        assert!(storm.link_skew() <= 1.15 * calm.link_skew(), "{}", storm.link_skew());
        assert!(storm.rank_skew() <= 1.25, "{}", storm.rank_skew());
    }
}

#[test]
fn a_rank_that_owns_everything_is_helped_by_the_others() {
    let mut job = Job::new(16, 2, 50_000);
    job.layout = Layout::ranges((0..32).map(|rank| if rank == 5 { 0..50_000 } else { 0..0 })).unwrap();
    let counts = job.write(calm, 1).counts(Policy::Adaptive);
    assert!(
        counts.link_skew() <= 1.25 && counts.rank_skew() <= 1.25,
        "{} {}",
        counts.link_skew(),
        counts.rank_skew()
    );
}

#[test]
fn a_busy_rank_behind_a_quiet_link_is_helped_by_its_own_host() {
    let job = Job::new(16, 4, 50_000);
    let written =
        job.write(|w| calm(w).iter().map(|cell| cell / 156_252 * 156_252 + cell % 30_000).collect(), 1);
    let (direct, planned) = (written.counts(Policy::Direct), written.counts(Policy::Adaptive));
    assert!(direct.rank_skew() > 3.9 && planned.rank_skew() <= 1.25, "{}", planned.rank_skew());
    assert!(planned.traffic() <= 1.001 * direct.traffic());
}

#[test]
fn a_lone_host_shares_out_only_a_large_hot_block() {
    let moved = |writes| {
        let job = Job { layout: Layout::blocks(4 * writes, 8), ..Job::new(1, 8, writes) };
        job.write(one_block, 1).plan(Policy::Adaptive).ranges(&job.layout).unwrap().len()
    };
    assert_eq!(moved(5000), 0);
    assert!(moved(200_000) >= 7);
}

#[test]
fn on_two_hosts_a_hot_rank_is_helped_by_its_own_host_and_the_link_takes_no_more() {
    let job = Job { layout: Layout::blocks(2_000_000, 16), ..Job::new(2, 8, 200_000) };
    for workload in [one_block as Workload, zipf] {
        let written = job.write(workload, 1);
        let (direct, planned) = (written.counts(Policy::Direct), written.counts(Policy::Adaptive));
        let skews = [direct.rank_skew(), planned.rank_skew()];
        // Half of the ranks take all that is hot, so 2 is the least.
        assert!(skews[0] > 4.0 && skews[1] <= 2.5, "{skews:?}");
        assert_eq!(planned.links, direct.links);
    }
    assert_eq!(job.write(calm, 1).plan(Policy::Adaptive).ranges(&job.layout).unwrap(), []);
}

#[test]
#[should_panic(expected = "times the mean")]
fn known_issue_on_one_host_an_owner_merges_all_of_a_hot_block_whose_cells_hardly_repeat() {
    let job = Job { layout: Layout::blocks(8_000_000, 8), ..Job::new(1, 8, 50_000) };
    let skew = job.write(one_block, 1).counts(Policy::Adaptive).rank_skew();
    assert!(skew < 3.0, "a rank merges {skew} times the mean");
}

#[test]
fn dealing_evens_out_a_storm_without_a_sample() {
    let counts = Job::new(16, 4, 50_000).write(one_block, 1).counts(Policy::Dealt);
    assert!(counts.rank_skew() < 1.05, "{}", counts.rank_skew());
}

/// Prints the tables of journal/planning.md. Each figure is the mean of five rounds, or their worst.
#[test]
#[ignore = "a report, not a check"]
fn report_loads() {
    let row = |name: &str, rounds: Vec<([Counts; 3], usize)>| {
        let mean =
            |of: &dyn Fn(&[Counts; 3]) -> f64| rounds.iter().map(|round| of(&round.0)).sum::<f64>() / 5.0;
        let worst = |of: fn(&Counts) -> f64| rounds.iter().map(|round| of(&round.0[1])).fold(0.0, f64::max);
        let busiest = |nth: usize| mean(&|all| all[nth].link_skew() * all[nth].traffic() / all[0].traffic());
        let (direct, adaptive, dealt) = (busiest(0), busiest(1), busiest(2));
        let (skew, link, rank) =
            (mean(&|all| all[1].link_skew()), worst(Counts::link_skew), worst(Counts::rank_skew));
        let ranges = rounds.iter().map(|round| round.1).max().unwrap();
        println!(
            "| {name} | {direct:.2} | {dealt:.2} | {adaptive:.3} | {skew:.3} | {link:.3} | {rank:.3} | {ranges} |"
        );
    };
    let policies = [Policy::Direct, Policy::Adaptive, Policy::Dealt];
    let five = |round: &(dyn Fn(u64) -> ([Counts; 3], usize) + Sync)| {
        std::thread::scope(|scope| {
            [1, 2, 3, 4, 5].map(|seed| scope.spawn(move || round(seed))).map(|run| run.join().unwrap())
        })
    };
    let ranges = |job: &Job, summary| job.plan(Policy::Adaptive, &summary).ranges(&job.layout).unwrap().len();
    println!("| input | direct | dealt | adaptive | link skew | at worst | rank skew at worst | ranges |");
    let job = Job::new(64, 4, 400_000);
    for (name, workload) in SKEWED.into_iter().chain([("flood", flood as Workload), EVEN[0], EVEN[1]]) {
        let round = |seed| {
            let written = job.write(workload, seed);
            (policies.map(|policy| written.counts(policy)), ranges(&job, written.summary))
        };
        row(name, five(&round).into());
    }
}
