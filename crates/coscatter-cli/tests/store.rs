//! `coscatter store restore`, on the stores of real jobs.

mod common;

use common::{COSCATTER, Ended, Job, run};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::{TempDir, tempdir};

fn job_on(store: &Path) -> Command {
    let mut command = run(&format!("-n 3 --store {} --job {}", store.display(), common::job_in(store)));
    command.args([COSCATTER, "bench", "calm", "--writes", "100", "--cells", "100", "--steps", "1"]);
    command
}

fn start_on(store: &Path) -> Ended {
    Job::start(&mut job_on(store)).wait()
}

fn assert_resumes(store: &Path) {
    let ended = start_on(store);
    assert!(ended.code == Some(0) && ended.stderr.contains("resuming the job"), "{ended:?}");
}

fn restore(root: &TempDir, args: &[&str]) -> Ended {
    Job::start(Command::new(COSCATTER).current_dir(root).args(["store", "restore"]).args(args)).wait()
}

fn shell(root: &TempDir, script: &str) {
    assert!(Command::new("sh").args(["-c", script]).current_dir(root).status().unwrap().success());
}

/// A folder with the stores of a job that has closed in `job`, and a copy of those in `copy`.
fn copied() -> (TempDir, PathBuf) {
    let root = tempdir().unwrap();
    assert_eq!(start_on(&root.path().join("job")).code, Some(0));
    shell(&root, "cp -a job copy");
    let copy = root.path().join("copy");
    (root, copy)
}

fn files(folder: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let mut paths = Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
    paths.sort();
    let read = |it: PathBuf| if it.is_dir() { files(&it) } else { vec![(it.clone(), fs::read(it).unwrap())] };
    paths.into_iter().flat_map(read).collect()
}

#[test]
fn a_copy_resumes_once_all_its_stores_are_restored_and_the_original_goes_on_too() {
    let (root, copy) = copied();
    let refused = start_on(&copy);
    assert!(
        refused.code != Some(0) && refused.stderr.contains("`coscatter store restore FOLDER"),
        "{refused:?}"
    );

    assert_eq!(
        restore(&root, &["copy/rank-0/", "copy/rank-1", "--as", "test"]).stdout,
        "restored 2 store(s) as `test`\n"
    );
    let refused = start_on(&copy);
    assert!(
        refused.code != Some(0) && refused.stderr.contains("stores of rank 2 are of another job"),
        "{refused:?}"
    );

    assert_eq!(
        restore(&root, &["copy", "--as", "test"]).stdout,
        "restored 1 store(s) as `test`, and 2 had been\n"
    );
    assert_resumes(&copy);
    assert_eq!(
        restore(&root, &["copy", "--as", "test"]).stdout,
        "restored 0 store(s) as `test`, and 3 had been\n"
    );
    [copy, root.path().join("job")].iter().for_each(|store| assert_resumes(store));
}

#[test]
fn a_copy_by_hard_links_is_restored_without_a_change_to_its_original() {
    let (root, _) = copied();
    shell(&root, "cp -al job linked");
    let before = files(&root.path().join("job"));
    assert_eq!(restore(&root, &["linked", "--as", "test"]).code, Some(0));
    assert_resumes(&root.path().join("linked"));
    assert!(files(&root.path().join("job")) == before);
}

#[test]
fn a_store_behind_a_link_is_restored_if_that_is_named() {
    let (root, copy) = copied();
    shell(&root, "mv copy/rank-1 disk && ln -s ../disk copy/rank-1");
    assert_eq!(restore(&root, &["copy/rank-0", "copy/rank-1", "copy/rank-2", "--as", "test"]).code, Some(0));
    assert_resumes(&copy);
}

#[test]
fn a_store_without_a_state_is_named_and_the_job_resumes_with_it() {
    let (root, copy) = copied();
    shell(&root, "rm copy/rank-1/state*");
    let ended = restore(&root, &["copy", "--as", "test"]);
    assert!(ended.code == Some(0) && ended.stderr.contains("rank-1 has no intact state"), "{ended:?}");
    assert_resumes(&copy);
}

#[test]
fn a_mistake_is_explained_and_changes_nothing() {
    let (root, _) = copied();
    assert_eq!(restore(&root, &["copy", "--as", "used"]).code, Some(0));
    shell(
        &root,
        "cp -a copy again && mkdir -p empty/rank-0 links && ln -s ../job/rank-0 links/rank-0 && echo text >file",
    );
    let before = files(root.path());
    for (args, complaint) in [
        (&["again", "--as", "used"][..], "give a new name"),
        (&["job", "again", "--as", "new"], "copies of one store"),
        (&["job", "missing", "--as", "new"], "restoring missing: No such file"),
        (&["job", "file", "--as", "new"], "restoring file: Not a directory"),
        (&[".", "--as", "new"], "it is no rank's store"),
        (&["empty", "--as", "new"], "no job to restore"),
        (&["links", "--as", "new"], "`rank-0` is a symbolic link"),
        (&["job", "--as", ""], "needs a name"),
        (&["job"], "--as <NAME>"),
    ] {
        let ended = restore(&root, args);
        assert!(ended.code != Some(0) && ended.stderr.contains(complaint), "{args:?}: {ended:?}");
        assert!(files(root.path()) == before, "{args:?}");
    }
}

#[test]
fn the_setting_that_vouched_for_copies_names_the_command() {
    let (_root, copy) = copied();
    let ended = Job::start(job_on(&copy).env("COSCATTER_FENCED", "yes")).wait();
    let is_named =
        ended.stderr.contains("COSCATTER_FENCED") && ended.stderr.contains("coscatter store restore");
    assert!(ended.code != Some(0) && is_named, "{ended:?}");
}
