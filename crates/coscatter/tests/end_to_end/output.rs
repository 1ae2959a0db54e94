//! Scatters into an array of the caller's.

use crate::harness::threads::job;
use coscatter::{Error, Fault, Layout, Options, Sum};

#[test]
fn an_output_is_written_only_by_a_commit_and_the_kept_round_has_values_of_its_own() {
    job(&[1, 1], |world| {
        // In each block: a thick stretch, a gap of whole tiles, and a lone cell.
        let own = |start: u32| (start + 70_000..start + 110_000).step_by(2).chain([start + 299_998]);
        let mut cells = Vec::from_iter(own(0).chain(own(300_000)));
        let (layout, options) = (Layout::blocks(600_000, 2), Options::new().fill(-1.0));
        let (values, mut out) = (vec![0.25; cells.len()], vec![7.0; 300_000]);
        let (pattern, good) = (world.pattern(&layout, &cells).unwrap(), cells.clone());

        let short = pattern.scatter_into(Sum, &values, &mut out[world.rank()..], options);
        *cells.last_mut().unwrap() += 2 * world.rank() as u32;
        let beyond = world.scatter_into(&layout, Sum, &cells, &values, &mut out, options);
        for failed in [short, beyond] {
            assert!(matches!(failed.unwrap_err().fault(), Some(Fault::BadInput { rank, .. }) if rank.0 == 1));
        }
        assert!(out.iter().all(|&value| value == 7.0));

        let result = world.scatter_into(&layout, Sum, &good, &values, &mut out, options).unwrap();
        let value = |cell: u64| if good.binary_search(&(cell as u32)).is_ok() { 0.5 } else { -1.0 };
        let expected = Vec::from_iter(result.local_cells().map(value));
        assert!(out == expected);
        out.fill(7.0);
        assert_eq!(result.read(&[70_000_u64, 70_001, 370_000]).unwrap(), [0.5, -1.0, 0.5]);
        let kept = world.open::<f64>(result.round(), &layout).unwrap();
        assert!(matches!(kept.copy_into(&mut out[1..]), Err(Error::Usage(_))) && out[1] == 7.0);
        assert!(kept.local() == expected);
        pattern.scatter_into(Sum, &values, &mut out, options).unwrap();
        assert!(out == expected);
    });
}
