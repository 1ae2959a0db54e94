//! Which stores an export takes together. `bindings/tests/test_export.py` checks the arrays.

use crate::formats::{contents, copy_of};
use crate::harness::threads::job_with;
use coscatter::{Config, Export, Layout, Sum, restore_stores};
use std::path::Path;

#[test]
fn an_export_refuses_an_original_together_with_a_restored_copy_that_has_gone_on() {
    let commit = |root: &Path, value: i32| {
        job_with(
            &[1, 1],
            |config: &mut Config| config.store = Some(root.into()),
            |world| drop(world.scatter(&Layout::blocks(2, 2), Sum, &[0], &[value]).unwrap()),
        )
    };
    let original = tempfile::tempdir().unwrap();
    commit(original.path(), 1);
    let copy = copy_of(&contents(original.path()));
    restore_stores(&[&copy], "trial").unwrap();
    commit(copy.path(), 666);
    let mixed = [original.path().join("rank-0"), copy.path().join("rank-1")];
    let error = Export::find(&mixed, 0, None).err().expect("it gives the trial's values").to_string();
    assert!(error.contains("different runs"), "{error}");
    assert!([original, copy].iter().all(|root| Export::find(&[root], 0, None).is_ok()));
}
