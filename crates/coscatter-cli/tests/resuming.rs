//! What `coscatter run` does with its default store, and what it says when a job resumes.
//!
//! The ranks are this test program, started again.

mod common;

use common::{Ended, Job, eventually, run};
use coscatter::observe::{TEMPORARY_STORE, holds_unclosed_job};
use coscatter::{Config, Error, Layout, Sum, World};
use rustix::process::{Signal, kill_process};
use std::os::unix::fs::MetadataExt;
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
    if end == "until-superseded" {
        println!("\njoined");
        while !matches!(world.refuse("not yet"), Error::Stopped(_)) {
            std::thread::sleep(Duration::from_millis(20));
        }
        std::process::exit(3)
    }
    if end == "print-to-closed" {
        coscatter::expect_copies();
        let (layout, cells) = (Layout::blocks(1 << 20, 1), Vec::from_iter(0..1 << 20));
        let result = world.scatter(&layout, Sum, &cells, &vec![1.0; 1 << 20]).unwrap();
        // SAFETY: nothing owns it, and nothing more is printed through Rust's handle.
        unsafe { rustix::io::close(1) };
        let copy = result.local_copy().unwrap();
        (0..1024).for_each(|_| _ = rustix::io::write(rustix::stdio::stdout(), &[b'x'; 4096]));
        let is_whole = result.local().iter().chain(copy.iter()).all(|&cell| cell == 1.0);
        std::process::exit(if is_whole { 7 } else { 3 })
    }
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
        "copy-and-close" => {
            Command::new("sh").args(["-c", "cp -a rank-$COSCATTER_RANK $HOME"]).status().unwrap();
            world.close().unwrap()
        }
        "spawn-and-close" => {
            let mut child = Command::new(this_program());
            child.args(["--exact", "rank", "--ignored", "--nocapture"]).env("END", "close");
            assert!(!child.env("COSCATTER_JOIN_TIMEOUT", "20s").status().unwrap().success());
            world.close().unwrap()
        }
        "close-a-bare-world" => {
            let mut config = Config::from_env().unwrap();
            (config.durability, config.key, config.seeds) = (coscatter::Durability::Bare, None, Vec::new());
            World::join(config).unwrap().close().unwrap();
            std::process::exit(3)
        }
        "join-again" | "join-again-as-a-restart" => {
            drop((count, world));
            let mut config = Config::from_env().unwrap();
            config.restarts += u32::from(end != "join-again");
            let world = World::join(config).unwrap_or_else(|error| panic!("{error}"));
            std::process::exit(world.last_committed().map_or(3, |_| 7))
        }
        "close-and-join-the-next" => {
            world.close().unwrap();
            for (name, value) in std::env::vars() {
                // SAFETY: the world's threads have ended, and the harness's own only waits.
                name.strip_prefix("NEXT_").inspect(|name| unsafe { std::env::set_var(name, value) });
            }
            rank()
        }
        "close-and-fail" => world.close().map(|()| std::process::exit(3)).unwrap(),
        "hang" => loop {
            std::thread::park();
        },
        "kill-rank-1" if world.rank() == 1 => std::process::exit(3),
        "kill-rank-1" => loop {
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

/// Runs the one command that `stderr` offers.
fn run_again(stderr: &str) -> Ended {
    let commands: Vec<&str> = stderr.lines().filter(|line| line.contains(" run --store ")).collect();
    assert_eq!(commands.len(), 1, "{stderr}");
    Job::start(Command::new("sh").args(["-c", commands[0]]).env("END", "close")).wait()
}

/// The command must resume the job after its first round.
fn resume(stderr: &str) -> Ended {
    let ended = run_again(stderr);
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
fn a_start_without_the_id_is_refused_a_jobs_store_and_any_program_resumes_it_with_the_id() {
    let folder = tempdir().unwrap();
    let (other, options) = (folder.path().join("other"), format!("--store {}", folder.path().display()));
    std::os::unix::fs::symlink(this_program(), &other).unwrap();
    assert_eq!(start(&this_program(), &options, folder.path(), "close").wait().code, Some(0));

    let refused = start(&this_program(), &options, folder.path(), "close").wait();
    assert!(refused.code != Some(0) && !refused.stdout.contains("count"), "{refused:?}");
    let cure = format!("COSCATTER_JOB={}", common::job_in(folder.path()));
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

/// Its ranks are a shell script, in which `rank` starts the program, and `next` does so for a second world.
fn start_script(options: &str, temporary: &Path, script: &str) -> Job {
    let rank = "export COSCATTER_WORLD=main; rank() { \"$0\" --exact rank --ignored --nocapture; }; next() { COSCATTER_WORLD=next rank; }";
    // A process that is slow to exit would be taken into the restart's epoch, and then fail its first round.
    let barrier = "barrier() { touch \"$ENDED-$COSCATTER_RANK\"; for r in 0 1 2; do \
        until [ -e \"$ENDED-$r\" ]; do sleep 0.01; done; done; }";
    let script = format!("{rank}; {barrier}; {script}");
    let mut command = run(&format!("-n 3 --hosts 2 {options}"));
    command.args(["sh", "-c", &script]).arg(this_program());
    command.env("ENDED", Path::new(env!("CARGO_TARGET_TMPDIR")).join(temporary.file_name().unwrap()));
    Job::start(command.env("TMPDIR", temporary).env("HOME", temporary).env("COSCATTER_TIMEOUT", "60s"))
}

fn counts(stdout: &str) -> Vec<&str> {
    stdout.lines().filter_map(|line| line.split_once("count ")?.1.split(' ').next()).collect()
}

#[test]
fn a_world_that_follows_a_closed_one_starts_from_nothing_even_if_a_rank_left_its_store() {
    // Each rank puts back a copy of its store, as if it had been killed before it could remove that.
    let leaves_a_store =
        "cd $COSCATTER_STORE; END=copy-and-close rank; mv $HOME/rank-$COSCATTER_RANK .; END=close next";
    let subfolder = "COSCATTER_STORE=$COSCATTER_STORE/ocean; END=close rank; END=close next";
    for script in ["END=close rank; END=close next", subfolder, leaves_a_store] {
        let temporary = tempdir().unwrap();
        let ended = start_script("", temporary.path(), script).wait();
        assert_eq!((ended.code, counts(&ended.stdout)), (Some(0), vec!["1", "1"]), "{ended:?}");
        assert!(is_empty(temporary.path()), "{ended:?}");
    }
}

#[test]
fn a_resumed_script_repeats_its_closed_world_from_nothing_whichever_rank_left_its_store() {
    for rank in 0..3 {
        let temporary = tempdir().unwrap();
        let leaves =
            format!("END=copy-and-close rank; [ $COSCATTER_RANK != {rank} ] || mv $HOME/rank-{rank} .");
        let script = format!(
            "cd $COSCATTER_STORE; if [ $END ]; then rank; else {leaves}; fi; END=${{END:-crash}} next"
        );
        let crashed = start_script("", temporary.path(), &script).wait();
        assert_eq!(counts(&resume(&crashed.stderr).stdout), ["1", "2"]);
    }
}

#[test]
fn the_printed_command_resumes_the_world_that_was_open_and_any_other_starts_from_nothing() {
    let skips = "[ $END ] || END=close rank; END=${END:-crash} next; [ $END ] && COSCATTER_WORLD=third rank";
    let repeats = "END=${END:-close} COSCATTER_WORLD=first rank; END=${END:-crash} next";
    for (script, expected) in [(skips, ["2", "1"]), (repeats, ["1", "2"])] {
        let temporary = tempdir().unwrap();
        let crashed = start_script("", temporary.path(), script).wait();
        assert_eq!(counts(&resume(&crashed.stderr).stdout), expected);
    }
}

#[test]
fn the_printed_command_resumes_a_job_with_other_arguments_also_in_the_folders_of_earlier_releases() {
    // Those had their first world in the store itself under any name, and the next after each close in a subfolder.
    for (name, old_folder) in
        [("main", None), ("main", Some("after-close-2")), ("a", Some(".")), ("a", Some("after-close-1"))]
    {
        let temporary = tempdir().unwrap();
        let script = format!(
            "export COSCATTER_WORLD={name}; [ $END ] && exec \"$0\" --exact rank --ignored --nocapture more-steps; END=crash rank"
        );
        let crashed = start_script("", temporary.path(), &script).wait();
        if let Some(old) = old_folder {
            let moves =
                format!("cd coscatter-*; mkdir -p {old}; mv $(find . -name 'rank-*') {old}; rm -rf world-*");
            assert!(
                Command::new("sh").args(["-ec", &moves]).current_dir(&temporary).status().unwrap().success()
            );
        }
        resume(&crashed.stderr);
    }
}

#[test]
fn a_case_that_did_not_get_to_its_join_is_not_given_the_results_of_the_next() {
    let temporary = tempdir().unwrap();
    let script = "[ $END ] || END=crash next || exit; COSCATTER_WORLD=first rank; rank; next";
    let crashed = start_script("", temporary.path(), script).wait();
    assert_eq!(counts(&run_again(&crashed.stderr).stdout), ["1", "1", "2"]);
}

#[test]
fn a_script_that_is_run_again_with_other_arguments_gives_no_case_the_results_of_another() {
    let run_case =
        "one() { COSCATTER_WORLD=$1 END=${END:-$2} \"$0\" --exact rank --ignored --nocapture case-$1 $END; }";
    // The second case has two commits.
    let second = "one 2 crash; [ $END ] || { barrier; COSCATTER_RESTARTS=1 one 2 crash; }";
    for (first, expected) in [("close", ["1", "3"]), ("crash", ["2", "3"])] {
        let temporary = tempfile::Builder::new().prefix("it's $odd").tempdir().unwrap();
        let script = format!("{run_case}; one 1 {first}; {second}");
        let resumed = run_again(&start_script("", temporary.path(), &script).wait().stderr);
        assert_eq!((resumed.code, counts(&resumed.stdout)), (Some(0), expected.to_vec()), "{resumed:?}");
    }
}

#[test]
fn three_ranks_that_crashed_in_their_second_world_resume_it_whether_they_repeat_the_first_or_skip_it() {
    let both = "NEXT_COSCATTER_WORLD=next NEXT_END=${END:-crash} END=close-and-join-the-next rank";
    let skips = format!("if [ $END ]; then next; else {both}; fi");
    for (script, expected) in [(both, &["1", "2"][..]), (&skips, &["2"])] {
        let temporary = tempdir().unwrap();
        let crashed = start_script("", temporary.path(), script).wait();
        assert_eq!(counts(&crashed.stdout), ["1", "1"], "{crashed:?}");
        let resumed = resume(&crashed.stderr);
        assert_eq!(counts(&resumed.stdout), expected, "{resumed:?}");
    }
}

#[test]
fn the_case_that_follows_a_crashed_one_starts_from_nothing_and_each_resumes_its_own() {
    let temporary = tempdir().unwrap();
    let script = "export END=${END:-crash}; rank; next; COSCATTER_WORLD=third END=close rank";
    let crashed = start_script("", temporary.path(), script).wait();
    assert_eq!(counts(&crashed.stdout), ["1", "1", "1"], "{crashed:?}");
    assert_eq!(counts(&resume(&crashed.stderr).stdout), ["2", "2", "1"]);
}

#[test]
fn a_rank_that_is_restarted_with_other_arguments_resumes() {
    let temporary = tempdir().unwrap();
    let mut command = run("-n 1 --max-restarts 1 --restart-on failure");
    let script = "exec \"$0\" --exact rank --ignored --nocapture try-$COSCATTER_RESTARTS";
    command.args(["sh", "-c", script]).arg(this_program());
    let ended = Job::start(command.env("TMPDIR", temporary.path()).env("END", "crash")).wait();
    assert_eq!(counts(&ended.stdout), ["1", "2"], "{ended:?}");
}

#[test]
fn a_process_that_joins_again_after_a_drop_resumes_only_if_it_says_so() {
    let [silent, announced] = ["join-again", "join-again-as-a-restart"].map(|end| {
        let folder = tempdir().unwrap();
        let ended = join_in(folder.path(), end, &[]).wait();
        assert!(holds_unclosed_job(folder.path()));
        ended
    });
    assert!(silent.code == Some(101) && silent.stderr.contains("COSCATTER_RESTARTS"), "{silent:?}");
    assert_eq!(announced.code, Some(7), "{announced:?}");
}

#[test]
fn a_kept_folder_that_is_saved_and_named_resumes_the_world_that_was_open() {
    let (temporary, elsewhere) = (tempdir().unwrap(), tempdir().unwrap());
    start_script("", temporary.path(), "END=close rank; END=crash next").wait();
    let saved = elsewhere.path().join("saved");
    std::fs::rename(temporary.path().read_dir().unwrap().next().unwrap().unwrap().path(), &saved).unwrap();
    let options = format!("--store {} --job {}", saved.display(), common::job_in(&saved));
    let ended = start_script(&options, temporary.path(), "END=close rank; END=close next").wait();
    assert_eq!(counts(&ended.stdout), ["1", "2"], "{ended:?}");
}

/// Joins as a world of one in the launcher's `folder`.
fn joining_in(folder: &Path, end: &str) -> Command {
    let mut command = Command::new(this_program());
    command
        .args(["--exact", "rank", "--ignored", "--nocapture"])
        .envs([("END", end), ("COSCATTER_KEY", "k")]);
    command
        .envs([("COSCATTER_STORE", folder), (TEMPORARY_STORE, folder)])
        .env("COSCATTER_JOB", common::job_in(folder));
    command
}

fn join_in(folder: &Path, end: &str, settings: &[(&str, &str)]) -> Job {
    Job::start(joining_in(folder, end).envs(settings.iter().copied()))
}

#[test]
fn a_restarted_script_repeats_its_closed_world_from_nothing_and_resumes_its_open_one() {
    for (durability, expected) in [("stored", ["1", "1", "1", "2"]), ("bare", ["1"; 4])] {
        let temporary = tempdir().unwrap();
        let script = "rank() { COSCATTER_WORLD=$1 END=$1 \"$0\" --exact rank --ignored --nocapture; }; \
                      rank close || exit 5; rank crash; kill -9 $$";
        let mut command = run("-n 1 --max-restarts 1");
        command.args(["sh", "-c", script]).arg(this_program()).env("COSCATTER_DURABILITY", durability);
        let ended = Job::start(command.env("TMPDIR", temporary.path())).wait();
        assert_eq!(counts(&ended.stdout), expected, "{ended:?}");
    }
}

#[test]
fn the_printed_command_resumes_a_job_during_which_the_launcher_was_installed_anew() {
    let folder = tempdir().unwrap();
    // By another process: a file that this one has open for writing could not be run while other tests fork.
    let script = r#"install "$0" coscatter; exec ./coscatter run -n 1 -- sh -c \
        '[ $END = close ] || install "$0" $HOME/coscatter; exec "$1" --exact rank --ignored --nocapture' "$0" "$1""#;
    let mut command = Command::new("sh");
    command.args(["-c", &script.replace("$HOME", folder.path().to_str().unwrap()), common::COSCATTER]);
    command.arg(this_program()).current_dir(&folder).env("TMPDIR", folder.path()).env("END", "crash");
    resume(&Job::start(&mut command).wait().stderr);
}

#[test]
fn the_close_of_a_bare_world_leaves_the_commits_of_a_stored_one_that_is_open() {
    let temporary = tempdir().unwrap();
    let mut command = run("-n 1 --max-restarts 1");
    command.arg(this_program()).args(["--exact", "rank", "--ignored", "--nocapture"]);
    let ended = Job::start(command.env("TMPDIR", temporary.path()).env("END", "close-a-bare-world")).wait();
    assert_eq!((ended.code, counts(&ended.stdout)), (Some(3), vec!["1"]), "{ended:?}");
    let has_store = |folder: std::fs::DirEntry| folder.path().join("rank-0/state").exists();
    assert!(temporary.path().read_dir().unwrap().flatten().any(has_store), "{ended:?}");
}

#[test]
fn the_launchers_folder_and_its_permit_do_not_look_old() {
    let temporary = tempdir().unwrap();
    let mut job = start_script("", temporary.path(), "END=close rank; END=hang next");
    (0..2).for_each(|_| while !job.line().starts_with("count 1") {});
    let folder = temporary.path().read_dir().unwrap().next().unwrap().unwrap().path();
    let inside = Vec::from_iter(folder.read_dir().unwrap().flatten().map(|it| it.path()));
    // The later mark is the open world's.
    let marks = inside.iter().filter(|it| it.join("spent").exists());
    let mark = marks.max_by_key(|it| it.metadata().unwrap().modified().unwrap()).unwrap().clone();
    let in_use = inside.into_iter().filter(|it| it.is_file() || it.join("rank-0").exists());
    let paths = Vec::from_iter(in_use.chain([mark.join("spent"), mark, folder]));
    assert!(paths.len() >= 5, "{paths:?}");
    for path in paths.iter().filter_map(|it| std::fs::File::open(it).ok()) {
        path.set_modified(std::time::UNIX_EPOCH).unwrap();
        let is_renewed = |it: std::fs::Metadata| it.modified().unwrap() > std::time::UNIX_EPOCH;
        eventually("it is renewed", || path.metadata().is_ok_and(|it| it.nlink() == 0 || is_renewed(it)));
    }
}

#[test]
fn a_block_takes_no_descriptor_of_a_stream_that_the_program_has_closed() {
    let folder = tempdir().unwrap();
    assert_eq!(join_in(folder.path(), "print-to-closed", &[]).wait().code, Some(7));
}

#[test]
fn an_unclosed_store_is_kept_at_any_depth_and_beside_a_closed_one() {
    let temporary = tempdir().unwrap();
    let script = "END=close rank; COSCATTER_STORE=$COSCATTER_STORE/deep/ocean; END=${END:-crash} next";
    let crashed = start_script("", temporary.path(), script).wait();
    assert_eq!(counts(&resume(&crashed.stderr).stdout), ["1", "2"]);
}

#[test]
fn the_printed_command_has_the_jobs_settings_but_not_its_key() {
    let temporary = tempdir().unwrap();
    let mut command = run("-n 3 --hosts 2");
    command.arg(this_program()).args(["--exact", "rank", "--ignored", "--nocapture"]);
    command.envs([
        ("END", "crash"),
        ("COSCATTER_WORLD", "it's $odd"),
        ("COSCATTER_KEEP", "8"),
        ("COSCATTER_KEY", "hunter2"),
    ]);
    let said = Job::start(command.env("TMPDIR", temporary.path())).wait().stderr;
    assert!(said.contains("COSCATTER_KEEP=8") && !said.contains("hunter2"), "{said}");
    resume(&said);
}

/// Makes a rank look as one of `srun` does, with nothing configured, in a step whose number recurs.
const AS_UNDER_SRUN: &str = "export SLURM_PROCID=$COSCATTER_RANK SLURM_STEP_NUM_TASKS=3 SLURM_STEP_NUM_NODES=1 \
    SLURM_JOB_ID=$HOME SLURM_STEP_ID=0; unset COSCATTER_RANK COSCATTER_KEY COSCATTER_SEEDS COSCATTER_STORE";

#[test]
fn under_a_derived_key_a_crash_leaves_nothing_behind_for_the_next_run() {
    let home = tempdir().unwrap();
    let temporary = home.path().join("tmp");
    std::fs::create_dir(&temporary).unwrap();
    for end in ["crash", "close"] {
        let script = format!("{AS_UNDER_SRUN}; TMPDIR=$HOME/tmp END={end} rank");
        let ended = start_script("", home.path(), &script).wait();
        assert_eq!(
            (counts(&ended.stdout), ended.stderr.matches("is bare").count()),
            (vec!["1"], 1),
            "{ended:?}"
        );
        assert!(is_empty(&temporary), "{end}");
    }
}

#[test]
fn under_a_derived_key_all_ranks_are_refused_if_only_some_name_a_store() {
    for with in [0, 2] {
        let temporary = tempdir().unwrap();
        let script = format!(
            "{AS_UNDER_SRUN}; [ $SLURM_PROCID = {with} ] && export COSCATTER_STORE=$HOME/store; \
             COSCATTER_WORLD=one END=close rank; true"
        );
        let ended = start_script("", temporary.path(), &script).wait();
        assert!(
            counts(&ended.stdout).is_empty() && ended.stderr.matches("no COSCATTER_STORE").count() == 3,
            "{ended:?}"
        );
    }
}

#[test]
fn the_default_store_of_a_launcher_that_would_delete_it_is_refused_with_nothing_written() {
    let folder = tempdir().unwrap();
    let (store, named) = (folder.path().join("default"), folder.path().join("named"));
    // Its supervisor has this command line, and no `TEMPORARY_STORE`.
    std::fs::write(folder.path().join("supervise"), r#""$PROGRAM" --exact rank --ignored --nocapture; exit"#)
        .unwrap();
    let start = |store_of_rank: &Path, durability| {
        let mut command = Command::new("sh");
        command.args(["supervise", "--launcher=1", "--temporary"]).arg(&store).current_dir(&folder);
        command
            .env("PROGRAM", this_program())
            .env("COSCATTER_STORE", store_of_rank)
            .env("COSCATTER_SIZE", "1");
        Job::start(command.envs([("END", "crash"), ("COSCATTER_DURABILITY", durability)])).wait()
    };
    for refused in [start(&store, ""), start(&store.join("ocean"), "stored")] {
        assert!(refused.stderr.contains("upgrade that launcher") && !store.exists(), "{refused:?}");
    }
    for ended in [start(&named, ""), start(Path::new(""), "bare")] {
        assert_eq!(counts(&ended.stdout), ["1"], "{ended:?}");
    }
}

#[test]
fn the_next_run_of_one_launch_does_not_join_the_survivors_of_the_last() {
    for (restarts, cause) in [(0, "has used this world's name"), (1, "earlier run")] {
        // It names the launch, and the last launch's ranks may still be dying.
        let temporary = tempdir().unwrap();
        let second = format!("COSCATTER_RESTARTS={restarts} END=close rank");
        let script = format!("{AS_UNDER_SRUN}; END=kill-rank-1 rank; {second}; echo over");
        let mut job = start_script("", temporary.path(), &script);
        eventually("the second run has joined or failed", || job.stderr().contains(cause));
        while job.line() != "over" {}
    }
}

#[test]
fn a_rank_that_has_missed_a_run_of_its_launch_does_not_found_it_under_the_next_ones_name() {
    let temporary = tempdir().unwrap();
    let script = format!(
        "{AS_UNDER_SRUN}; COSCATTER_WORLD=case-$((SLURM_PROCID % 2)) COSCATTER_JOIN_TIMEOUT=2s END=close rank; true"
    );
    let ended = start_script("", temporary.path(), &script).wait();
    assert!(counts(&ended.stdout).is_empty() && ended.stderr.matches("panicked").count() == 3, "{ended:?}");
}

#[test]
fn a_superseded_rank_is_not_restarted_and_the_others_go_on() {
    let temporary = tempdir().unwrap();
    let script = "[ $COSCATTER_RANK = 1 ] && env | grep -E '^COSCATTER_(SEEDS|KEY)=' >$HOME/job; \
                  COSCATTER_TIMEOUT=2s END=until-superseded rank";
    let mut job = start_script("--max-restarts 3 --restart-on failure --grace 0s", temporary.path(), script);
    while job.line() != "joined" {}
    // Starts that are closer than this may be ordered either way.
    std::thread::sleep(Duration::from_secs(1));
    let settings = std::fs::read_to_string(temporary.path().join("job")).unwrap();
    let mut replacement = Command::new("env");
    replacement.args(settings.lines()).args(["COSCATTER_RANK=1", "COSCATTER_SIZE=3", "END=until-superseded"]);
    let folder = temporary.path().read_dir().unwrap().flatten().find(|it| it.path().is_dir()).unwrap().path();
    replacement.arg(format!("COSCATTER_JOB={}", common::job_in(&folder)));
    replacement.arg(format!("COSCATTER_STORE={}", temporary.path().join("other").display()));
    let _replacement =
        Job::start(replacement.arg(this_program()).args(["--exact", "rank", "--ignored", "--nocapture"]));
    eventually("the old rank ends", || job.stderr().contains("rank 1 ended"));
    let said = job.stderr();
    assert!(said.contains("a newer process has its place") && !said.contains("still running"), "{said}");
}

#[test]
fn a_ranks_subprocess_that_joins_is_refused_and_does_not_take_its_place() {
    let temporary = tempdir().unwrap();
    let ended =
        start_script("", temporary.path(), "COSCATTER_DURABILITY=bare END=spawn-and-close rank").wait();
    assert_eq!(
        (ended.code, ended.stderr.matches("inherited from process").count()),
        (Some(0), 3),
        "{ended:?}"
    );
}

#[test]
fn a_launch_inside_a_rank_does_not_take_the_history_of_another() {
    let temporary = tempdir().unwrap();
    let script = r#"for END in crash close; do END=$END "$0" run -n 2 -- "$1" --exact rank --ignored --nocapture; done"#;
    let mut command = run("-n 1");
    command.args(["sh", "-c", script, common::COSCATTER]).arg(this_program());
    let ended = Job::start(command.env("TMPDIR", temporary.path()).env("COSCATTER_TIMEOUT", "60s")).wait();
    assert_eq!((ended.code, ended.stdout.matches("count 1").count()), (Some(0), 2), "{ended:?}");
}

#[test]
fn a_launch_inside_a_rank_leaves_the_job_in_the_ranks_subfolder_of_the_default_store() {
    let script = r#"export COSCATTER_STORE=$COSCATTER_STORE/case; COSCATTER_WORLD=main END=crash "$@"; END=close "$0" run -n 1 -- "$@""#;
    let mut command = run("-n 1");
    command.args(["sh", "-c", script, common::COSCATTER]).arg(this_program());
    let ended = Job::start(command.args(["--exact", "rank", "--ignored", "--nocapture"])).wait();
    assert_eq!(counts(&ended.stdout), ["1", "1"], "{ended:?}");
    assert!(ended.stderr.contains("To resume"), "{ended:?}");
}

#[test]
fn the_default_store_of_an_inner_launch_that_is_killed_is_removed_or_its_command_is_printed() {
    let crash = r#"COSCATTER_WORLD=main END=crash "$@""#;
    for (depth, work) in [(1, "true"), (2, "true"), (1, crash), (2, crash)] {
        let temporary = tempdir().unwrap();
        // The innermost supervisor is stopped, so that it is always too late to clean up.
        let script = format!(r#"[ "$END" ] && exec "$@"; {work}; kill -STOP $PPID; >"$0"; exec sleep 600"#);
        let ready = temporary.path().join("ready");
        let mut command = run("-n 1");
        command.args([common::COSCATTER, "run", "-n", "1", "--"].repeat(depth));
        command.args(["sh", "-c", &script]).arg(&ready).arg(this_program());
        command.args(["--exact", "rank", "--ignored", "--nocapture"]).env("TMPDIR", temporary.path());
        let job = Job::start(&mut command);
        eventually("the rank is ready", || std::fs::remove_file(&ready).is_ok());
        let ended = job.end();
        if work == "true" {
            assert!(is_empty(temporary.path()), "{ended:?}");
        } else {
            // A supervisor in between may have had the time to say it too.
            resume(common::unlabelled(
                ended.stderr.lines().rfind(|it| it.contains(" run --store ")).unwrap(),
            ));
        }
    }
}

#[test]
fn the_printed_command_begins_no_job_once_its_folder_has_been_cleared() {
    let temporary = tempdir().unwrap();
    let crashed = start(&this_program(), "", temporary.path(), "crash").wait();
    temporary.path().read_dir().unwrap().for_each(|it| std::fs::remove_dir_all(it.unwrap().path()).unwrap());
    let ended = run_again(&crashed.stderr);
    assert!(ended.code != Some(0) && ended.stderr.contains("no job to resume"), "{ended:?}");
    assert!(is_empty(temporary.path()));
}

/// Runs `cases`, each with a store of its own, and goes on after any failure.
fn loop_over(folder: &Path, options: &str, cases: &str, end: &str) -> Ended {
    let script = format!(
        "for case in {cases}; do COSCATTER_WORLD=$case COSCATTER_STORE=$COSCATTER_STORE/$case \
         \"$0\" --exact rank --ignored --nocapture; done; true"
    );
    let mut command =
        run(&format!("{options} --store {} --job {}", folder.display(), common::job_in(folder)));
    Job::start(command.args(["sh", "-c", &script]).arg(this_program()).env("END", end)).wait()
}

#[test]
fn a_resized_loop_begins_no_case_at_first_or_after_a_closed_one() {
    let cases = [(None, &[][..]), (Some("close"), &["2"])];
    for (ranks, (first_end, expected)) in [1, 2].into_iter().flat_map(|it| cases.map(|case| (it, case))) {
        let folder = tempdir().unwrap();
        first_end.into_iter().for_each(|end| _ = loop_over(folder.path(), "-n 3", "a", end));
        let ended = loop_over(folder.path(), &format!("-n {ranks} --resize"), "a b", "close");
        assert_eq!(counts(&ended.stdout), expected, "{ranks} rank(s) after {first_end:?}: {ended:?}");
    }
}

#[test]
fn a_loop_does_not_begin_a_case_again_whose_store_is_missing_and_begins_a_new_one_only_without_a_resize() {
    for ranks in [1, 2] {
        let folder = tempdir().unwrap();
        loop_over(folder.path(), "-n 3", "a b", "crash");
        std::fs::remove_dir_all(folder.path().join("b")).unwrap();
        let ended = loop_over(folder.path(), &format!("-n {ranks} --resize"), "a b c", "close");
        assert_eq!(counts(&ended.stdout), ["2"], "{ended:?}");
        assert!(ended.stderr.contains("start without that setting"), "{ended:?}");
        let ended = loop_over(folder.path(), &format!("-n {ranks}"), "a b c", "close");
        assert_eq!(
            (counts(&ended.stdout), ended.stderr.matches("only once").count()),
            (vec!["3", "1"], ranks),
            "{ended:?}"
        );
    }
}
