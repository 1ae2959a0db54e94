//! Scatters that ask not to be stored.

use crate::harness::threads::{configs, each, job};
use coscatter::{Error, Fault, Field, Layout, Options, Rank, Round, Sum, World};
use std::path::Path;

fn block_files(folder: &Path) -> usize {
    let count = |entry: std::fs::DirEntry| match entry.path() {
        path if path.is_dir() => block_files(&path),
        _ => usize::from(entry.file_name().to_string_lossy().starts_with("block-")),
    };
    folder.read_dir().unwrap().flatten().map(count).sum()
}

#[test]
fn unstored_scatters_write_no_block_and_expire_nothing_and_no_read_or_restart_finds_them() {
    let (store, layout) = (tempfile::tempdir().unwrap(), Layout::blocks(3, 3));
    let join = || {
        each(configs(&[2, 1], |config| config.store = Some(store.path().into())), |it| {
            World::join(it).unwrap()
        })
    };
    let is_gone = |world: &World| {
        assert_eq!(Vec::from_iter(world.kept().iter().map(|commit| commit.round)), [Round(1)]);
        assert_eq!(world.open::<f64>(Round(1), &layout).unwrap().read(&[0, 2]).unwrap(), [0.0, 3.0]);
        assert_eq!(world.outcome(Round(21), None), Ok(None));
        assert!(
            matches!(world.open::<f64>(Round(21), &layout), Err(Error::Usage(why)) if why.contains("unstored"))
        );
    };
    let worlds = join();
    each(worlds.iter().collect(), |world| {
        world.scatter(&layout, Sum, &[2], &[1.0]).unwrap();
        for step in (0..20).map(f64::from) {
            let flux = world
                .scatter_with(&layout, Sum, &[0, 1, 2], &[step; 3], Options::new().stored(false))
                .unwrap();
            assert_eq!(flux.local(), [3.0 * step]);
            assert!(matches!(flux.read(&[0]), Err(Error::Usage(why)) if why.contains("not stored")));
        }
        is_gone(world);
    });
    assert_eq!(block_files(store.path()), 6);
    drop(worlds);
    each(join().iter().collect(), is_gone);
}

#[test]
fn a_rank_that_differs_in_whether_to_store_fails_the_round_and_is_named() {
    let layout = Layout::blocks(3, 3);
    let body = |world: &World| {
        let scatter =
            |stored| world.scatter_with(&layout, Sum, &[0, 1, 2], &[1; 3], Options::new().stored(stored));
        for (stored, [its, others]) in
            [(true, ["unstored scatter", "scatter"]), (false, ["scatter", "unstored scatter"])]
        {
            // After a commit, data leaves before the calls have been compared.
            assert_eq!(scatter(stored).unwrap().local(), [3]);
            let (its, others) = (its.into(), others.into());
            let named = Fault::Mismatch { rank: Rank(1), field: Field::Call, its, other: Rank(0), others };
            assert_eq!(scatter(stored != (world.rank() == 1)).unwrap_err().fault(), Some(&named));
        }
    };
    job(&[2, 1], body);
}
