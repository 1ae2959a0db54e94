//! What `coscatter run` does with its default store, and what it says when a job resumes.
//!
//! The ranks are this test program, started again.

mod common;

use common::{Ended, Job, eventually, run};
use coscatter::{Config, Layout, Sum, World};
use rustix::process::{Signal, kill_process};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use tempfile::tempdir;

/// Adds one to a count that it takes from the last commit, and ends as `END` says.
#[test]
#[ignore = "not a test: the others start it as their ranks"]
fn rank() {
    let Ok(end) = std::env::var("END") else { return };
    let world = World::join(Config::from_env().unwrap()).unwrap_or_else(|error| panic!("{error}"));
    // Only rank 0 has a cell, so that the others' blocks are empty.
    let layout = Layout::blocks(1, world.size());
    let last = world.last_committed().map(|last| world.open::<u32>(last.round, &layout).unwrap());
    let next: Vec<u32> = last.map_or(vec![0; usize::from(world.rank() == 0)], |last| last.local().to_vec());
    let next: Vec<u32> = next.iter().map(|count| count + 1).collect();
    let cell = u32::from(end == "bad-input");
    let Ok(count) = world.scatter(&layout, Sum, &vec![cell; next.len()], &next) else {
        std::process::exit(3)
    };
    count.local().iter().for_each(|count| println!("\ncount {count} under {:?}", rustix::process::getppid()));
    match &*end {
        "close" => world.close().unwrap(),
        "close-and-fail" => world.close().map(|()| std::process::exit(3)).unwrap(),
        "hang" => loop {
            std::thread::park();
        },
        "flood" => loop {
            println!("{:1000}", "");
        },
        // Each rank has had the result by the time that this one fails.
        _ => std::process::exit(world.refuse("the end").fault().map_or(4, |_| 3)),
    }
}

/// The last argument matches no test. It is there to be quoted.
fn start(program: &Path, options: &str, temporary: &Path, end: &str) -> Job {
    let mut command = run(&format!("-n 3 --hosts 2 {options}"));
    command.arg(program).args(["--exact", "rank", "--ignored", "--nocapture", "it's $odd"]);
    Job::start(command.env("TMPDIR", temporary).env("END", end).env("COSCATTER_TIMEOUT", "60s"))
}

fn this_program() -> PathBuf {
    std::env::current_exe().unwrap()
}

fn is_empty(folder: &Path) -> bool {
    folder.read_dir().unwrap().next().is_none()
}

/// Runs the one command that `stderr` offers, which must resume the job after its first round.
fn resume(stderr: &str) -> Ended {
    let commands: Vec<&str> = stderr.lines().filter(|line| line.contains(" run --store ")).collect();
    assert_eq!(commands.len(), 1, "{stderr}");
    let ended = Job::start(Command::new("sh").args(["-c", commands[0]]).env("END", "close")).wait();
    assert!(ended.code == Some(0) && ended.stdout.contains("count 2"), "{ended:?}");
    ended
}

#[test]
fn a_job_that_committed_and_did_not_close_keeps_its_store_and_the_printed_command_resumes_it() {
    let temporary = tempdir().unwrap();
    let crashed = start(&this_program(), "", temporary.path(), "crash").wait();
    assert!(crashed.code == Some(3) && !crashed.stderr.contains("resuming the job"), "{crashed:?}");
    let said = resume(&crashed.stderr).stderr;
    assert!(
        said.lines().count() == 1 && said.contains("resuming the job") && said.contains("round 1"),
        "{said}"
    );
}

#[test]
fn the_store_is_kept_whichever_of_launcher_and_supervisor_is_killed() {
    for kills_launcher in [true, false] {
        let temporary = tempdir().unwrap();
        let mut job = start(&this_program(), "", temporary.path(), "hang");
        let line = std::iter::repeat_with(|| job.line()).find(|line| line.starts_with("count 1")).unwrap();
        let supervisor = common::pid(line.rsplit(['(', ')']).find(|it| !it.is_empty()).unwrap());
        kill_process(if kills_launcher { job.pid() } else { supervisor }, Signal::KILL).unwrap();
        eventually("the command is printed", || job.stderr().contains("odd"));
        resume(&job.stderr());
    }
}

#[test]
fn the_command_is_printed_after_a_kill_of_the_launcher_though_the_output_lags() {
    let temporary = tempdir().unwrap();
    let mut job = start(&this_program(), "--grace 100s", temporary.path(), "flood");
    while !job.line().starts_with("count 1") {}
    // Nobody reads for a moment before the kill and after it, so the ranks' lines hold up the supervisor's.
    std::thread::sleep(Duration::from_millis(100));
    job.signal(Signal::KILL);
    std::thread::sleep(Duration::from_millis(200));
    resume(&job.wait().stderr);
}

#[test]
fn a_job_that_closed_or_committed_nothing_leaves_no_store() {
    for end in ["close", "close-and-fail", "bad-input"] {
        let temporary = tempdir().unwrap();
        let ended = start(&this_program(), "", temporary.path(), end).wait();
        assert_eq!(ended.code, Some(if end == "close" { 0 } else { 3 }));
        assert!(is_empty(temporary.path()) && !ended.stderr.contains("--store"), "{end}: {ended:?}");
    }
}

#[test]
fn another_program_is_refused_a_jobs_store_and_is_told_how_to_resume_or_start_afresh() {
    let folder = tempdir().unwrap();
    let (other, options) = (folder.path().join("other"), format!("--store {}", folder.path().display()));
    std::os::unix::fs::symlink(this_program(), &other).unwrap();
    assert_eq!(start(&this_program(), &options, folder.path(), "close").wait().code, Some(0));

    let refused = start(&other, &options, folder.path(), "close").wait();
    assert!(refused.code != Some(0) && !refused.stdout.contains("count"), "{refused:?}");
    let cure = format!("COSCATTER_JOB={}", this_program().file_name().unwrap().display());
    assert!(refused.stderr.contains(&cure) && refused.stderr.contains("afresh"), "{refused:?}");
    let mut renamed = run(&format!("-n 3 --hosts 2 {options}"));
    renamed.args(["env", &cure, "END=close"]).arg(other).args([
        "--exact",
        "rank",
        "--ignored",
        "--nocapture",
    ]);
    assert!(Job::start(&mut renamed).wait().stdout.contains("count 2"));
}
