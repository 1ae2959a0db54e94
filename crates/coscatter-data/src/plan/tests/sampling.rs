//! Samples and summaries count distinct cells without bias, in bounded space.

use crate::plan::{Sample, Sampler, Summary};
use coscatter_base::{Host, Layout, Round, Topology, codec};

fn sample(host: u32, round: u64, cells: &[u64]) -> Sample {
    let mut sampler = Sampler::new(Host(host), Round(round), cells.len());
    cells.chunks(1024).for_each(|chunk| sampler.add_all(chunk));
    sampler.finish()
}

fn distinct(sample: &Sample) -> f64 {
    sample.cells().count() as f64 * sample.weight()
}

#[test]
fn no_stride_fools_the_count() {
    // Fibonacci numbers defeat a hash that is one multiplication by the golden ratio.
    for stride in [1, 2, 6, 1000, 4096, 832_040, 1 << 20, (1 << 32) + 1, 1 << 40] {
        let cells: Vec<u64> = (0..100_000).map(|n| n * stride).collect();
        let errors: Vec<f64> = (0..40).map(|round| distinct(&sample(3, round, &cells)) / 1e5 - 1.0).collect();
        let bias = errors.iter().sum::<f64>() / 40.0;
        let spread = (errors.iter().map(|error| error * error).sum::<f64>() / 40.0).sqrt();
        // 3,125 independent cells would give a spread of 0.018.
        assert!(bias.abs() < 0.01 && spread < 0.026, "stride {stride}: bias {bias}, spread {spread}");
    }
}

#[test]
fn neither_order_nor_repeats_change_which_cells_are_sampled() {
    let once: Vec<u64> = (0..50_000).map(|n| n * 7).collect();
    let thrice: Vec<u64> = once.iter().rev().flat_map(|&cell| [cell; 3]).collect();
    let [once, thrice] = [once, thrice].map(|cells| sample(0, 1, &cells).cells().collect::<Vec<_>>());
    assert!(
        once.iter()
            .map(|(cell, tally)| (cell, 3 * tally.handed))
            .eq(thrice.iter().map(|(cell, tally)| (cell, tally.handed)))
    );
}

#[test]
fn hosts_and_rounds_sample_different_cells() {
    let cells: Vec<u64> = (0..100_000).collect();
    for (host, round) in [(1, 1), (0, 2)] {
        let (first, other) = (sample(0, 1, &cells), sample(host, round, &cells));
        let shared = other.cells().filter(|&cell| first.cells().any(|theirs| theirs == cell)).count();
        assert!(shared < 200, "{shared} of about 3,125 cells are in both, where chance gives 98");
    }
}

#[test]
fn a_host_counts_a_cell_once_and_keeps_its_sample_small() {
    let mut united = Sample::default();
    for rank in 0..64 {
        united.unite(sample(2, 1, &(rank * 50_000..(rank + 2) * 50_000).collect::<Vec<_>>()));
        assert!(united.cells().count() <= 16_384);
    }
    assert!((distinct(&united) / (65.0 * 50_000.0) - 1.0).abs() < 0.03, "{}", distinct(&united));
    assert!(codec::encode(&united).len() <= 4 * united.cells().count());
}

#[test]
fn a_summary_is_small_beside_the_traffic_that_it_describes() {
    let (layout, topology) = (Layout::blocks(1_000_000, 2048), Topology::new((0..2048).map(|rank| rank / 8)));
    for entries in [10_000, 100_000] {
        let cells: Vec<u64> = (0..entries).map(|n| n * (1_000_000 / entries)).collect();
        let summary = Summary::of_host(&sample(1, 1, &cells), Host(1), &layout, &topology, false);
        assert!(codec::encode(&summary).len() as u64 <= 8 * entries / 200, "{entries} entries");
    }
}

#[test]
fn a_summary_tells_home_from_remote_and_keeps_both_totals() {
    let (layout, topology) = (Layout::blocks(400_000, 4), Topology::new([0, 1, 1, 2]));
    let sample = sample(1, 1, &(50_000..400_000).collect::<Vec<_>>());
    let one = Summary::of_host(&sample, Host(1), &layout, &topology, false);
    assert!((one.home.entries() / 200_000.0 - 1.0).abs() < 0.1);
    assert!((one.remote.entries() / 150_000.0 - 1.0).abs() < 0.1);
    let mut many = Summary::default();
    (0..20).for_each(|_| many.merge(one.clone()));
    many.shrink(4, 9);
    assert!((many.home.entries() / one.home.entries() - 20.0).abs() < 0.2);
    assert!((many.remote.entries() / one.remote.entries() - 20.0).abs() < 0.2);
    assert!(codec::encode(&many).len() < 900);
}

#[test]
fn sums_over_many_binades_weigh_more_on_a_link_and_on_a_merger() {
    let (layout, topology) = (Layout::blocks(64_000, 64), Topology::new(0..64));
    let weights = |binades| {
        let mut united = Sample::default();
        (0..4).for_each(|_| united.unite(sample(0, 1, &(3000..192_000).map(|n| n / 3).collect::<Vec<_>>())));
        united.binades = binades;
        let summary = Summary::of_host(&united, Host(0), &layout, &topology, true);
        let (link, surplus) = (summary.remote.entries(), summary.surplus.entries());
        [link, link + surplus].map(|entries| (entries / distinct(&united)).round())
    };
    assert_eq!([weights(6), weights(200)], [[1.0, 2.0], [5.0, 5.0]]);
}

#[test]
fn a_hot_cell_of_wide_values_weighs_as_much_as_its_sum_has_words() {
    let (layout, topology) = (Layout::blocks(64_000, 64), Topology::new(0..64));
    let weight = |binades, writes: u64| {
        let mut sample = sample(0, 1, &Vec::from_iter((0..3000 * writes).map(|n| 1000 + n / writes)));
        sample.spread_over(binades);
        (Summary::of_host(&sample, Host(0), &layout, &topology, true).remote.entries() / distinct(&sample))
            .round()
    };
    assert_eq!([weight(6, 100), weight(1000, 10), weight(1000, 100)], [1.0, 10.0, 19.0]);
}
