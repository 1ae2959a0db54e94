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

#[test]
fn an_export_counts_the_log_of_a_voter_whose_store_was_moved() {
    let root = tempfile::tempdir().unwrap();
    let commit = || {
        job_with(
            &[1, 1, 1],
            |config: &mut Config| config.store = Some(root.path().into()),
            |world| drop(world.scatter(&Layout::blocks(3, 3), Sum, &[0], &[1]).unwrap()),
        )
    };
    let shell = |script: &str, other: &Path| {
        let mut command = std::process::Command::new("sh");
        assert!(command.args(["-c", script]).arg(other).current_dir(&root).status().unwrap().success());
    };
    commit();
    shell("cp -a rank-2 moved && rm -r rank-2 && mv moved rank-2", root.path());
    commit();
    let earlier = copy_of(&contents(root.path()));
    commit();
    // The blocks of a round that no log has. It takes two logs to show that it has not committed.
    shell(r#"cp rank-0/block-* "$0/rank-0""#, earlier.path());
    let stores = ["rank-0", "rank-2"].map(|name| earlier.path().join(name));
    let refusal = |stores| Export::find(stores, 0, None).err().map(|error| error.to_string());
    assert!(refusal(&stores[..1]).is_some_and(|it| it.contains("may have committed")));
    assert_eq!(refusal(&stores[..]), None);
}
