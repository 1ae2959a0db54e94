//! Ranks that mean different worlds of one launch never join each other.
//!
//! The ranks are shell scripts, in which `case_ N` runs this test program on the input N, with any further word as an
//! argument. `named N` also calls its world N, and `only N` runs it in place of the script. A script that names no world gets
//! the world `main` for each case, unless it unsets `COSCATTER_WORLD`.

#[path = "worlds/cases.rs"]
mod cases;
mod common;
#[path = "worlds/launches.rs"]
mod launches;
#[path = "worlds/permits.rs"]
mod permits;
#[path = "worlds/stores.rs"]
mod stores;

use common::{Ended, Job, eventually, run};
use coscatter::{Config, Fault, Layout, Options, Sum, World};
use rustix::process::{Signal, getpid, kill_process};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use tempfile::{TempDir, tempdir};

const STEPS: u64 = 3;

/// Runs a world for each input in `INPUT`. `AT` has words such as `10:1:step:die`: an input, a rank, a point and a deed.
/// With `THEN`, it ends by an `exec` of itself on that input.
#[test]
#[ignore = "not a test: the others start it as their ranks"]
fn rank() {
    let Ok(inputs) = std::env::var("INPUT") else { return };
    for input in inputs.split(',').map(|it| it.parse::<u64>().unwrap()) {
        let mut config = Config::from_env().unwrap();
        if inputs.contains(',') {
            config.world = Some(input.to_string());
        }
        if std::env::var_os("NO_BUDGET").is_some() {
            config.budget_bytes = 0;
        }
        at(input, config.rank, "join");
        let world = World::join(config).unwrap_or_else(|error| {
            println!("\ncase: {input} refused: {error}");
            std::process::exit(3)
        });
        while let Err(error) = solve(&world, input) {
            assert!(
                error.fault().is_some_and(|it| it.is_restart() || matches!(it, Fault::Unreachable { .. }))
            );
            std::thread::sleep(Duration::from_millis(50));
        }
        at(input, world.rank(), "end");
    }
    if let Ok(next) = std::env::var("THEN") {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(std::env::args().skip(1)).env("INPUT", next).env_remove("THEN");
        panic!("{}", command.exec());
    }
}

fn solve(world: &World, input: u64) -> coscatter::Result<()> {
    let layout = Layout::blocks(1, world.size());
    let mut last = world.last_committed().map(|it| world.open::<u64>(it.round, &layout)).transpose()?;
    for step in last.as_ref().map_or(0, |it| it.tag() + 1)..STEPS {
        if step == 1 {
            at(input, world.rank(), "step");
        }
        let value = input + last.map_or(0, |it| it.local().iter().sum());
        last = Some(world.scatter_with(&layout, Sum, &[0_u32], &[value], Options::new().tag(step))?);
    }
    for &sum in last.unwrap().local() {
        let is_right = sum == input * STEPS * world.size() as u64;
        println!("\ncase: {input} {}", if is_right { "right" } else { "WRONG" });
    }
    at(input, world.rank(), "close");
    world.close()
}

/// Each deed is done once, and leaves a file of its name. A rank that waits goes on when that is removed.
fn at(input: u64, rank: usize, point: &str) {
    let deeds = std::env::var("AT").unwrap_or_default();
    for deed in deeds.split(' ').filter(|it| it.starts_with(&format!("{input}:{rank}:{point}:"))) {
        let mark = PathBuf::from(std::env::var("HOME").unwrap()).join(deed);
        if std::fs::File::create_new(mark.with_extension("once")).is_ok() {
            std::fs::write(&mark, "").unwrap();
            if deed.ends_with("die") {
                kill_process(getpid(), Signal::KILL).unwrap();
            }
            eventually("it may go on", || !mark.exists());
        }
    }
}

/// Makes a rank look as one of `srun` does.
const AS_UNDER_SRUN: &str = "export SLURM_PROCID=$COSCATTER_RANK SLURM_STEP_NUM_TASKS=$COSCATTER_SIZE \
    SLURM_STEP_NUM_NODES=1 SLURM_JOB_ID=$HOME SLURM_STEP_ID=${STEP:-0}; \
    unset COSCATTER_RANK COSCATTER_STORE LAUNCH_OF_COSCATTER";

/// Begins the script again as a rank of `srun`. A copy of the shell passes for Slurm's daemon.
const SCRIPT_UNDER_SRUN: &str = "[ $SLURM_PROCID ] || { mkdir ~/bin-$$; cp /bin/sh ~/bin-$$/slurmstepd; \
    exec ~/bin-$$/slurmstepd -c \"$AS_UNDER_SRUN\"'; sh -c \"$SCRIPT\" $0; exit' $0; }";

const ANOTHER_NAME: &str = "theirs has another name";
const USED_NAME: &str = "has used this world's name";

fn script(options: &str, home: &Path, at: &str, script: &str) -> Command {
    let case = "case_() { INPUT=$1 \"$0\" --exact rank --ignored --nocapture $2; }; named() { COSCATTER_WORLD=$1 case_ $@; }; \
                only() { export INPUT=$1; exec \"$0\" --exact rank --ignored --nocapture; }";
    let mut command = run(options);
    let script = format!("{case}; export RANK=${{COSCATTER_RANK:-$RANK}}; {script}");
    command.args(["sh", "-c", &script]).arg(std::env::current_exe().unwrap());
    command.env("SCRIPT", script).env("AS_UNDER_SRUN", AS_UNDER_SRUN);
    command.env("TMPDIR", home).env("HOME", home).env("AT", at).env("COSCATTER_TIMEOUT", "60s");
    command.env("COSCATTER_WORLD", "main");
    command
}

/// Runs `inner` as the `"$@"` of `text`, which may mount what it likes.
fn with_own_mounts(text: &str, inner: &Command) -> Option<Command> {
    if !Command::new("unshare").args(["--mount", "true"]).output().is_ok_and(|it| it.status.success()) {
        common::leave_out("it takes root");
        return None;
    }
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-c", text, "-"]).arg(inner.get_program()).args(inner.get_args());
    command.envs(inner.get_envs().filter_map(|(name, it)| Some((name, it?))));
    Some(command)
}

fn results(ended: &Ended) -> Vec<&str> {
    ended.stdout.lines().filter_map(|line| Some(line.split_once("case: ")?.1)).collect()
}

fn next_result(job: &mut Job) -> String {
    std::iter::repeat_with(|| job.line()).find_map(|line| Some(line.strip_prefix("case: ")?.into())).unwrap()
}

fn assert_refused(result: String, input: u64, cause: &str) {
    assert!(result.starts_with(&format!("{input} refused")) && result.contains(cause), "{result}");
}

/// Options for launchers that share a key and a seed. The address is this process's own.
fn shared(home: &TempDir, port: u16) -> String {
    let ([_, a, b, c], key) = (std::process::id().to_be_bytes(), home.path().join("key"));
    std::fs::write(&key, coscatter::Key::new_secret()).unwrap();
    format!("--seeds 127.{}.{b}.{c}:{port} --key-file {}", a + 128, key.display())
}

/// The same for the launchers of one job, whose default store for rank 0 has the permit.
fn one_job(home: &TempDir, port: u16) -> String {
    let made = Job::start(Command::new(common::COSCATTER).arg("new").env("TMPDIR", home.path())).wait();
    format!("{} --job {}", shared(home, port), made.stdout.trim())
}

#[test]
fn the_next_case_of_a_crashed_rank_does_not_join_the_survivors_of_the_last() {
    let stores = "for c in 1 10; do COSCATTER_STORE=$HOME/$c named $c; done";
    let under_srun = format!("{SCRIPT_UNDER_SRUN}; unset COSCATTER_KEY; {stores}");
    let default = "for c in 1 10; do named $c; done";
    let cases = [(&*under_srun, "1:1:step"), (stores, "1:0:step"), (default, "1:2:step")];
    let jobs = cases.map(|(text, point)| {
        let home = tempdir().unwrap();
        // Only the second case has to give up soon.
        let text = text.replace("do ", "do [ $c = 10 ] && export COSCATTER_JOIN_TIMEOUT=10s; ");
        (Job::start(&mut script("-n 3", home.path(), &format!("{point}:die"), &text)), home)
    });
    for (mut job, _home) in jobs {
        assert_refused(next_result(&mut job), 10, "");
        assert!(job.stderr().contains(ANOTHER_NAME));
    }
}

#[test]
fn the_next_case_of_a_crashed_rank_waits_until_the_others_come_to_it() {
    let home = tempdir().unwrap();
    // The others' first case is ended from outside, well after a rank that was refused would have begun its third.
    let text = "for c in 1 10 100; do \
                if [ $c = 1 -a $COSCATTER_RANK != 1 ]; then \
                INPUT=1 COSCATTER_WORLD=1 COSCATTER_STORE=$HOME/1 \"$0\" --exact rank --ignored --nocapture & \
                until [ -e ~/1:1:step:die ]; do sleep 0.05; done; sleep 6; kill -9 $!; wait; \
                else COSCATTER_STORE=$HOME/$c named $c; fi; done";
    let ended = Job::start(&mut script("-n 3", home.path(), "1:1:step:die", text)).wait();
    assert_eq!(results(&ended), ["10 right", "100 right"], "{ended:?}");
}

#[test]
fn a_restart_that_a_script_announces_does_not_keep_its_rank_from_the_next_world() {
    let text = "for c in 1 10; do export COSCATTER_WORLD=$c; case_ $c || COSCATTER_RESTARTS=1 case_ $c again || exit; done";
    for at in ["1:1:step:die", "10:1:step:die"] {
        let home = tempdir().unwrap();
        let ended = Job::start(&mut script("-n 3 --hosts 3", home.path(), at, text)).wait();
        assert_eq!((ended.code, results(&ended)), (Some(0), vec!["1 right", "10 right"]), "{ended:?}");
    }
}

#[test]
fn a_script_restarts_its_rank_by_saying_so() {
    for text in [
        "case_ 1 || COSCATTER_RESTARTS=1 case_ 1",
        "export COSCATTER_STORE=$HOME/disk; case_ 1 || COSCATTER_RESTARTS=1 case_ 1",
        "export COSCATTER_WORLD=a COSCATTER_STORE=$HOME/disk-$RANK; case_ 1 || COSCATTER_RESTARTS=1 case_ 1",
        "export COSCATTER_WORLD=a; \
         COSCATTER_STORE=$HOME/old case_ 1 || COSCATTER_RESTARTS=1 COSCATTER_STORE=$HOME/new case_ 1 again",
    ] {
        let home = tempdir().unwrap();
        let ended = Job::start(&mut script("-n 3 --hosts 3", home.path(), "1:1:step:die", text)).wait();
        assert_eq!((ended.code, results(&ended)), (Some(0), vec!["1 right"]), "{ended:?}");
    }
}

#[test]
fn a_restart_that_a_script_does_not_announce_is_refused_and_loses_nothing() {
    let (home, text) = (tempdir().unwrap(), "case_ 1 || case_ 1 || kill -9 $$");
    let mut job =
        Job::start(&mut script("-n 3 --hosts 3 --max-restarts 1", home.path(), "1:1:step:die", text));
    assert_refused(next_result(&mut job), 1, "raise COSCATTER_RESTARTS");
    assert_eq!(next_result(&mut job), "1 right");
    assert_eq!(job.wait().code, Some(0));
}

/// Ranks that wait for each other in vain say so, and the test need not wait for their timeouts.
fn assert_kept_apart(mut job: Job, cause: &str) {
    eventually("they hear of each other", || job.stderr().contains(cause) || job.has_ended());
    assert!(job.stderr().contains(cause), "{:?}", job.wait());
    // Ranks that warn and then join all the same have committed well within this.
    std::thread::sleep(Duration::from_secs(2));
    assert_no_wrong_sum(job.end());
}

fn assert_no_wrong_sum(ended: Ended) {
    assert!(!ended.stdout.contains("WRONG"), "two cases were summed: {ended:?}");
}

#[test]
fn a_case_of_another_name_does_not_join_ranks_that_still_wait_for_the_last() {
    let home = tempdir().unwrap();
    let text = "for c in 1 10; do COSCATTER_STORE=$HOME/$c named $c; done";
    let mut command = script("-n 3", home.path(), "1:1:join:die", &format!("{AS_UNDER_SRUN}; {text}"));
    assert_kept_apart(Job::start(&mut command), ANOTHER_NAME);
}

#[test]
fn ranks_may_be_different_programs_with_their_own_arguments_variables_and_folders() {
    let home = tempdir().unwrap();
    let text = "unset COSCATTER_WORLD; mkdir ~/$RANK; cd ~/$RANK; ln -s \"$0\" part-$RANK; \
                SEED=$RANK INPUT=1 exec nice ./part-$RANK --exact rank --ignored --nocapture gpu-$RANK";
    let ended = Job::start(&mut script("-n 3", home.path(), "", text)).wait();
    assert_eq!((ended.code, results(&ended)), (Some(0), vec!["1 right"]), "{ended:?}");
}

#[test]
fn a_restarted_rank_joins_only_the_world_of_its_name() {
    let text = |skips_if: &str| {
        format!(
            "for c in 1 10; do [ $c = 1 ] && {skips_if} && continue; \
             COSCATTER_STORE=$COSCATTER_STORE/$c named $c || exit; done"
        )
    };
    let (skips, repeats) = (text("[ $COSCATTER_RESTARTS = 1 ]"), text("false"));
    let start = |at, text: &str| {
        let home = tempdir().unwrap();
        let options = format!("-n 3 --hosts 3 --max-restarts 1 --store {}", home.path().display());
        (Job::start(&mut script(&options, home.path(), at, text)), home)
    };
    let soon = "[ $COSCATTER_RESTARTS = 1 ] && export COSCATTER_JOIN_TIMEOUT=10s";
    let (mut too_far, _home) = start("1:1:step:die", &format!("{soon}; {skips}"));
    let (not_far_enough, _home) = start("1:1:end:die", &repeats);
    let (right, _home) = start("10:1:step:die", &skips);
    assert_refused(next_result(&mut too_far), 10, "");
    assert!(too_far.stderr().contains(ANOTHER_NAME));
    assert_kept_apart(not_far_enough, ANOTHER_NAME);
    assert_eq!(results(&right.wait()), ["1 right", "10 right"]);
}

#[test]
fn a_rebooted_machine_does_not_take_a_later_world_for_its_first() {
    for (durability, port) in [("stored", 14_001), ("bare", 14_002)] {
        let home = tempdir().unwrap();
        let options = one_job(&home, port);
        let machine = |node| {
            let options = format!("-n 1 --nodes 3 --node {node} {options}");
            let mut command = script(&options, home.path(), "10:2:step:die", "case_ 1,10");
            Job::start(command.env("COSCATTER_DURABILITY", durability))
        };
        let _survivors = [machine(0), machine(1)];
        assert_eq!(machine(2).wait().code, Some(137));
        let mut rebooted =
            script(&format!("-n 1 --nodes 3 --node 2 {options}"), home.path(), "", "only 1,10");
        let rebooted = Job::start(rebooted.env("COSCATTER_DURABILITY", durability)).wait();
        assert_refused(results(&rebooted).concat(), 1, ANOTHER_NAME);
    }
}

#[test]
fn a_rank_that_is_restarted_as_its_close_commits_does_not_bring_that_store_to_the_next_world() {
    let home = tempdir().unwrap();
    let options = one_job(&home, 14_003);
    let machine = |node, at, text| {
        let options = format!("-n 1 --nodes 3 --node {node} --max-restarts 1 {options}");
        Job::start(&mut script(&options, home.path(), at, text))
    };
    let [owner, _other] = [0, 1].map(|node| machine(node, "", "case_ 1,10"));
    // It leaves its folder as it was before the close, as if it had been killed after its vote.
    let text = "export COSCATTER_WORLD=1; S=$COSCATTER_STORE; [ $COSCATTER_RESTARTS = 1 ] && { case_ 1; exit; }; \
                case_ 1 & until [ -e ~/1:2:close:wait ]; do sleep 0.05; done; cp -a $S ~/copy; rm ~/1:2:close:wait; \
                wait; rm -r ${S:?}/*; cp -a ~/copy/* $S; kill -9 $$";
    assert_kept_apart(machine(2, "1:2:close:wait", text), ANOTHER_NAME);
    assert_no_wrong_sum(owner.end());
}

#[test]
fn a_process_that_is_restarted_by_hand_does_not_take_a_later_world_for_its_first() {
    for durability in ["bare", "stored"] {
        let home = tempdir().unwrap();
        let text = "unset LAUNCH_OF_COSCATTER; export COSCATTER_JOB=$JOB COSCATTER_STORE=$STORE TEMPORARY_COSCATTER_STORE=$STORE; \
                    case_ 1,10 || case_ 1,10";
        let mut job = Job::start(
            script("-n 3", home.path(), "10:1:step:die", text)
                .env("COSCATTER_DURABILITY", durability)
                .env("JOB", common::job_in(home.path()))
                .envs((durability == "stored").then_some(("STORE", home.path()))),
        );
        assert_eq!(next_result(&mut job), "1 right");
        assert_refused(next_result(&mut job), 1, ANOTHER_NAME);
    }
}

#[test]
fn a_second_launch_with_the_same_key_and_seeds_does_not_shut_out_the_first() {
    let home = tempdir().unwrap();
    let options = format!("-n 2 {}", shared(&home, 14_004));
    let launch = |input: &str| {
        let text = format!("{AS_UNDER_SRUN}; COSCATTER_STORE=$HOME/$STEP case_ $STEP");
        Job::start(script(&options, home.path(), "1:0:step:wait", &text).env("STEP", input))
    };
    let (first, mark) = (launch("1"), home.path().join("1:0:step:wait"));
    eventually("the first is running", || mark.exists());
    // On one machine its ranks can find each other without the seed, unless they are turned away first.
    let second = next_result(&mut launch("10"));
    assert!(second == "10 right" || second.contains("of another job"), "{second}");
    std::fs::remove_file(mark).unwrap();
    assert_eq!(results(&first.wait()), ["1 right"]);
}

#[test]
fn a_leftover_process_gives_up_its_seed_and_its_store_to_the_next_launch() {
    for (rank, port) in [(0, 14_011), (2, 14_012)] {
        let home = tempdir().unwrap();
        let options = format!("-n 3 {}", shared(&home, port));
        // All come to the close before the other two die.
        let waits = [0, 1, 2].map(|it| format!("1:{}:close:wait", (rank + it) % 3));
        let at = format!("{} {}", waits.join(" "), waits[1..].join(" ").replace("wait", "die"));
        let text = format!(
            "{AS_UNDER_SRUN}; COSCATTER_JOB=$JOB COSCATTER_STORE=$HOME/store case_ 1 || [ $STEP = 1 ]"
        );
        let job = common::job_in(&home.path().join("store"));
        let launch =
            |step| Job::start(script(&options, home.path(), &at, &text).env("STEP", step).env("JOB", &job));
        let _first = launch("1");
        eventually("all wait", || waits.iter().all(|it| home.path().join(it).exists()));
        waits[1..].iter().for_each(|it| std::fs::remove_file(home.path().join(it)).unwrap());
        eventually("one is left", || {
            waits[1..].iter().all(|it| home.path().join(it.replace("wait", "die")).exists())
        });
        let second = launch("2").wait();
        assert_eq!((second.code, results(&second)), (Some(0), vec!["1 right"]), "{second:?}");
    }
}

#[test]
fn two_leftover_processes_give_way_before_their_successors_give_up_on_their_stores() {
    let home = tempdir().unwrap();
    let options = format!("-n 5 {}", shared(&home, 14_031));
    let deeds =
        |ranks: std::ops::Range<u32>, deed| Vec::from_iter(ranks.map(|it| format!("1:{it}:close:{deed}")));
    let are_done = |deeds: &[String]| deeds.iter().all(|it| home.path().join(it).exists());
    let (waits, deaths) = (deeds(0..5, "wait"), deeds(2..5, "die"));
    let at = format!("{} {}", waits.join(" "), deaths.join(" "));
    // Rank 0 takes the seed, so the new launch meets rank 1 only when rank 0 has gone.
    let text = format!(
        "[ $STEP = 2 -o $COSCATTER_RANK = 0 ] || sleep 1; {AS_UNDER_SRUN}; \
         COSCATTER_JOB=$JOB COSCATTER_STORE=$HOME/store case_ 1 || [ $STEP = 1 ]"
    );
    let job = common::job_in(&home.path().join("store"));
    let launch =
        |step| Job::start(script(&options, home.path(), &at, &text).env("STEP", step).env("JOB", &job));
    let _first = launch("1");
    eventually("all wait", || are_done(&waits));
    waits[2..].iter().for_each(|it| std::fs::remove_file(home.path().join(it)).unwrap());
    eventually("two are left", || are_done(&deaths));
    let second = launch("2").wait();
    assert_eq!((second.code, results(&second)), (Some(0), vec!["1 right"]), "{second:?}");
}

#[test]
fn a_job_with_a_paused_rank_does_not_give_way_to_another_launch() {
    let home = tempdir().unwrap();
    let options = format!("-n 2 {}", shared(&home, 14_013));
    let launch = |step, text: &str| {
        let text =
            format!("RANK=$COSCATTER_RANK; {AS_UNDER_SRUN}; export COSCATTER_STORE=$HOME/$STEP; {text}");
        Job::start(script(&options, home.path(), "1:1:step:wait", &text).env("STEP", step))
    };
    let text = "sleep $RANK; COSCATTER_TIMEOUT=1s INPUT=1 \
                sh -c 'echo $$ >~/pid-$1; exec $0 --exact rank --ignored --nocapture' \"$0\" $RANK; exit";
    let (mut first, mark) = (launch("1", text), home.path().join("1:1:step:wait"));
    eventually("the first is running", || mark.exists());
    let paused = common::pid(&std::fs::read_to_string(home.path().join("pid-1")).unwrap());
    kill_process(paused, Signal::STOP).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    launch("2", "[ $RANK = 1 ] || COSCATTER_JOIN_TIMEOUT=5s case_ 10").wait();
    kill_process(paused, Signal::CONT).unwrap();
    std::fs::remove_file(mark).unwrap();
    assert_eq!(next_result(&mut first), "1 right");
}

#[test]
fn two_launches_with_one_key_that_draw_the_same_port_both_finish() {
    let home = tempdir().unwrap();
    shared(&home, 0);
    // Each draws three of twelve ports, and steps 1 and 10 of job 7 have one in common.
    let port = 10_000 + std::process::id() % 300 * 12;
    let launch = |input: &str| {
        let text = format!(
            "{AS_UNDER_SRUN}; unset COSCATTER_SEEDS; SLURM_JOB_ID=7; COSCATTER_STORE=$HOME/$STEP case_ $STEP"
        );
        let options = format!("-n 2 --key-file {}/key --ports {port}-{}", home.path().display(), port + 11);
        Job::start(script(&options, home.path(), "1:0:step:wait", &text).env("STEP", input))
    };
    let (first, mark) = (launch("1"), home.path().join("1:0:step:wait"));
    eventually("the first is running", || mark.exists());
    assert_eq!(results(&launch("10").wait()), ["10 right"]);
    std::fs::remove_file(mark).unwrap();
    assert_eq!(results(&first.wait()), ["1 right"]);
}

#[test]
fn two_launches_with_one_key_and_one_seed_in_common_both_finish() {
    let home = tempdir().unwrap();
    let options = shared(&home, 14_006);
    let launch = |input: &str, port| {
        let text = format!("COSCATTER_SEEDS=$COSCATTER_SEEDS,${{COSCATTER_SEEDS%:*}}:{port} case_ {input}");
        Job::start(&mut script(&format!("-n 2 {options}"), home.path(), "1:0:step:wait", &text))
    };
    let (first, mark) = (launch("1", 14_007), home.path().join("1:0:step:wait"));
    eventually("the first is running", || mark.exists());
    assert_eq!(results(&launch("10", 14_008).wait()), ["10 right"]);
    std::fs::remove_file(mark).unwrap();
    assert_eq!(results(&first.wait()), ["1 right"]);
}

const TOOL: &str = "COSCATTER_RANK=0 COSCATTER_SIZE=1 COSCATTER_SEEDS= case_ 5";

/// Runs the command that the launcher has printed.
fn resume(home: &TempDir, crashed: &Ended) -> Ended {
    let line = crashed.stderr.lines().find(|line| line.contains(" run --store "));
    let line = line.unwrap_or_else(|| panic!("{crashed:?}"));
    Job::start(Command::new("sh").args(["-c", line]).env("HOME", home.path())).wait()
}

#[test]
fn a_serial_tool_on_one_rank_does_not_split_the_default_store() {
    let home = tempdir().unwrap();
    let text = format!(
        "if [ $COSCATTER_RANK = 0 ] && mkdir ~/meshed; then \
         until [ -e $COSCATTER_STORE/rank-1/job -a -e $COSCATTER_STORE/rank-2/job ]; do sleep 0.05; done; {TOOL}; fi; case_ 1"
    );
    let crashed =
        Job::start(&mut script("-n 3 --hosts 3 --grace 0s", home.path(), "1:1:step:die", &text)).wait();
    let resumed = resume(&home, &crashed);
    assert!(results(&resumed) == ["1 right"] && resumed.stderr.contains("resuming"), "{resumed:?}");
}

#[test]
fn the_close_of_a_serial_tool_leaves_the_stores_of_a_job_that_is_open() {
    let home = tempdir().unwrap();
    let options = one_job(&home, 14_005);
    let machine = |node, text: &str| {
        Job::start(&mut script(
            &format!("-n 1 --nodes 2 --node {node} {options}"),
            home.path(),
            "1:1:step:die",
            text,
        ))
    };
    let _other = machine(0, "case_ 1");
    let crashed = machine(1, &format!("case_ 1; {TOOL}")).wait();
    assert!(results(&crashed) == ["5 right"] && crashed.stderr.contains("did not close"), "{crashed:?}");
}

#[test]
fn a_close_on_a_full_disk_lets_the_next_try_of_its_world_begin_from_nothing() {
    let home = tempdir().unwrap();
    let text = "cd $COSCATTER_STORE; case_ 1 & \
                until [ -e ~/1:0:close:wait ]; do sleep 0.05; done; n=0; while touch ../filler-$n; do n=$((n + 1)); done; \
                rm ~/1:0:close:wait; wait $! && rm ../filler-* && COSCATTER_RESTARTS=1 case_ 10";
    let inner = script("-n 1", home.path(), "1:0:close:wait", text);
    let mount = "mkdir $TMPDIR; mount -t tmpfs -o nr_inodes=64 none $TMPDIR && exec \"$@\"";
    let Some(mut command) = with_own_mounts(mount, &inner) else { return };
    let ended = Job::start(command.env("TMPDIR", home.path().join("disk"))).wait();
    assert_eq!((ended.code, results(&ended)), (Some(0), vec!["1 right", "10 right"]), "{ended:?}");
}

#[test]
fn a_wrapper_that_is_called_like_a_launcher_is_none() {
    for name in ["hydra_step.sh", "hydra_pmi_proxy", "slurmstepd.sh", "wrap supervise --launcher=slurm"] {
        let home = tempdir().unwrap();
        let wrapper = home.path().join(name.split(' ').next().unwrap());
        // Written by the shell, since a file that a thread of ours has open for writing can't be run.
        let text = format!(
            "printf '#!/bin/sh\\nINPUT=1 $PROGRAM --exact rank --ignored --nocapture; exit\\n' >~/$COSCATTER_RANK; \
             chmod +x ~/$COSCATTER_RANK; mv ~/$COSCATTER_RANK {0}; \
             export OMPI_COMM_WORLD_RANK=$COSCATTER_RANK OMPI_COMM_WORLD_SIZE=3 PROGRAM=$0; unset COSCATTER_RANK COSCATTER_SIZE; ~/{name}",
            wrapper.display()
        );
        let ended = Job::start(&mut script("-n 3", home.path(), "", &text)).wait();
        assert_eq!((ended.code, results(&ended)), (Some(0), vec!["1 right"]), "{name}: {ended:?}");
    }
}

#[test]
fn a_compiled_wrapper_whose_name_begins_as_a_launchers_is_none() {
    let home = tempdir().unwrap();
    let text = "export OMPI_COMM_WORLD_RANK=$COSCATTER_RANK OMPI_COMM_WORLD_SIZE=3; wrapper=~/hydra_pmi_proxy_$COSCATTER_RANK; \
                unset COSCATTER_RANK COSCATTER_SIZE; cp /bin/sh $wrapper; \
                $wrapper -c 'INPUT=1 $0 --exact rank --ignored --nocapture; exit' \"$0\"";
    let ended = Job::start(&mut script("-n 3", home.path(), "", text)).wait();
    assert_eq!((ended.code, results(&ended)), (Some(0), vec!["1 right"]), "{ended:?}");
}
