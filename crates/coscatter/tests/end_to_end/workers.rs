//! Ranks that work on several threads.

use crate::harness::threads::job_with;
use coscatter::{Config, Error, Layout, LinkSpeed, Sum, World};
use coscatter_base::mix;

const WRITES: u64 = 1_500_000;
const CELLS: u64 = 600_000;

#[test]
fn any_number_of_threads_gives_the_bits_of_one_on_either_way() {
    let aims: [fn(u64) -> u64; 3] = [
        |nth| mix(nth) % CELLS,
        |nth| mix(nth) % if nth % 3 == 0 { 900 } else { CELLS },
        |nth| nth * CELLS / (4 * WRITES),
    ];
    let bits = |threads: [usize; 4], links| {
        let adjust = |config: &mut Config| {
            (config.threads, config.links, config.budget_bytes) =
                (Some(threads[config.rank]), Some(links), 48 << 20);
        };
        job_with(&[1, 2, 1], adjust, |world| {
            let (rank, layout) = (world.rank() as u64, Layout::blocks(CELLS, 4));
            let numbers = rank * WRITES..(rank + 1) * WRITES;
            let values = Vec::from_iter(numbers.clone().map(|nth| (mix(!nth) >> 11) as f64 / 1e9 - 4e6));
            aims.map(|aim| {
                let cells = Vec::from_iter(numbers.clone().map(aim));
                let sums = world.scatter(&layout, Sum, &cells, &values).unwrap();
                Vec::from_iter(sums.local().iter().map(|sum| sum.to_bits()))
            })
        })
    };
    let expected = bits([1; 4], LinkSpeed::Fast);
    for links in [LinkSpeed::Fast, LinkSpeed::Slow] {
        assert!(bits([4, 1, 2, 7], links) == expected, "{links:?}");
    }
}

#[test]
fn no_thread_at_all_is_refused() {
    let mut config = Config::default();
    config.threads = Some(0);
    let error = World::join(config).map(drop).unwrap_err();
    assert!(
        matches!(error, Error::Config { .. }) && error.to_string().contains("COSCATTER_THREADS"),
        "{error}"
    );
}
