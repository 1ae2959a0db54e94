//! `coscatter run`, with shell scripts as its ranks.

mod common;

use common::{COSCATTER, Ended, Job, eventually, pid, run, state, unlabelled};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

fn start(options: &str, script: &str) -> Job {
    Job::start(run(options).args(["sh", "-c", script]).process_group(0))
}

fn finish(options: &str, script: &str) -> Ended {
    start(options, script).wait()
}

fn sorted(text: &str) -> Vec<&str> {
    let mut lines: Vec<&str> = text.lines().collect();
    lines.sort_unstable();
    lines
}

fn distinct(text: &str) -> BTreeSet<&str> {
    text.lines().map(unlabelled).collect()
}

#[test]
fn each_rank_learns_its_place_and_neighbours_share_a_pretend_host() {
    let script = "echo $COSCATTER_RANK/$COSCATTER_SIZE $COSCATTER_HOST $COSCATTER_RESTARTS";
    let ended =
        Job::start(run("-n 4 --hosts 2").args(["sh", "-c", script]).env("COSCATTER_HOST", "m")).wait();
    assert_eq!(sorted(&ended.stdout), ["[0] 0/4 m-0 0", "[1] 1/4 m-0 0", "[2] 2/4 m-1 0", "[3] 3/4 m-1 0"]);
    assert_eq!((ended.code, ended.stderr.as_str()), (Some(0), ""));
}

#[test]
fn a_launch_inside_a_rank_does_not_take_the_default_store_that_the_outer_one_resumes() {
    let store = tempfile::tempdir().unwrap();
    // Without anything that is worth keeping, it would refuse to resume.
    std::fs::create_dir(store.path().join("rank-0")).unwrap();
    std::fs::write(store.path().join("rank-0/orphaned-1"), "?").unwrap();
    let mut command = run(&format!("-n 1 --no-labels --store {}", store.path().display()));
    command.env(coscatter::observe::TEMPORARY_STORE, store.path());
    command.args([COSCATTER, "run", "-n", "1", "--no-labels", "--", "printenv", "COSCATTER_STORE"]);
    let ended = Job::start(&mut command).wait();
    assert!(ended.code == Some(0) && std::path::Path::new(ended.stdout.trim()) != store.path(), "{ended:?}");
}

#[test]
fn a_launch_inside_a_rank_has_its_own_seeds_and_shares_only_a_key_and_a_store_that_the_user_has_named() {
    let show = "echo $COSCATTER_SEEDS $COSCATTER_KEY $COSCATTER_STORE";
    let named = "COSCATTER_SEEDS=127.0.0.1:7000 COSCATTER_KEY=k COSCATTER_STORE=/nowhere";
    let launch = |outer: &str, inner: &str| {
        let mut command = run("-n 1 --no-labels");
        command.envs(outer.split_whitespace().filter_map(|it| it.split_once('=')));
        let script = format!("{show}; {inner} '{COSCATTER}' run -n 1 --no-labels -- sh -c '{show}'");
        let shown = Job::start(command.args(["sh", "-c", &script])).wait().stdout;
        let words = Vec::from_iter(shown.split_whitespace().map(str::to_owned));
        ([0, 1, 2].map(|at| words[at] == words[at + 3]), words[3..].join(" "))
    };
    assert_eq!(launch("", "").0, [false; 3]);
    assert_eq!(launch(named, "").0, [false, true, true]);
    assert_eq!(launch("", named).1, "127.0.0.1:7000 k /nowhere");
}

#[test]
fn a_machine_of_several_starts_only_its_own_ranks() {
    let script = "echo $COSCATTER_SIZE $COSCATTER_SEEDS $COSCATTER_PORTS $COSCATTER_INTERFACE";
    for (place, size) in [("--nodes 3 --node 1", 6), ("--size 5 --first-rank 2", 5)] {
        let options =
            format!("-n 2 {place} --job tide --seeds 127.0.0.1:7000 --ports 7001-7009 --interface lo");
        let ended = Job::start(run(&options).args(["sh", "-c", script]).env("COSCATTER_KEY", "k")).wait();
        let expected = [2, 3].map(|rank| format!("[{rank}] {size} 127.0.0.1:7000 7001-7009 lo"));
        assert_eq!(sorted(&ended.stdout), expected);
    }
}

#[test]
fn options_that_make_no_job_are_explained_and_start_nothing() {
    for (options, hint) in [
        ("-n 2 --nodes 2 --node 0", "--seeds"),
        ("-n 2 --nodes 2 --node 0 --seeds 127.0.0.1:7000", "--key-file"),
        ("-n 2 --nodes 2 --node 0 --seeds 127.0.0.1:7000 --key-file Cargo.toml", "JOB=$(coscatter new)"),
        ("-n 2 --nodes 2 --node 2", "less than --nodes"),
        ("-n 2 --size 3 --first-rank 2", "don't fit"),
        ("-n 2 --hosts 3", "--hosts"),
        ("-n 2 --key-file /dev/null", "empty"),
    ] {
        let ended = finish(options, "echo started");
        assert!(ended.code != Some(0) && ended.stdout.is_empty() && ended.stderr.contains(hint), "{ended:?}");
    }
}

#[test]
fn jobs_started_together_each_get_a_port_and_a_key_of_their_own() {
    let mut jobs: Vec<Job> =
        (0..8).map(|_| start("-n 2", "echo $COSCATTER_SEEDS $COSCATTER_KEY; exec sleep 600")).collect();
    let (mut seeds, mut keys) = (BTreeSet::new(), BTreeSet::new());
    for job in &mut jobs {
        let line = job.line();
        assert_eq!(line, job.line(), "the ranks of a job agree");
        let (seed, key) = line.split_once(' ').unwrap();
        assert!(seed.starts_with("127.0.0.1:") && key.len() >= 32);
        assert!(seeds.insert(seed.to_owned()) && keys.insert(key.to_owned()));
    }
    let command_lines =
        std::fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path().join("cmdline"));
    for line in command_lines.filter_map(|path| std::fs::read_to_string(path).ok()) {
        assert!(!keys.iter().any(|key| line.contains(key)), "a key shows in {line}");
    }
}

#[test]
fn a_key_file_is_private_and_reaches_the_ranks_by_its_name() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("key");
    let make = || Command::new(COSCATTER).arg("key").arg(&file).output().unwrap();
    assert!(make().stdout.is_empty());
    assert!(!make().status.success(), "a key is never overwritten");
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let ended =
        finish(&format!("-n 1 --key-file {}", file.display()), "echo $COSCATTER_KEY $COSCATTER_KEY_FILE");
    assert_eq!(ended.stdout, format!("[0] {}\n", file.display()));
}

#[test]
fn lines_written_in_pieces_come_out_whole_on_their_own_stream() {
    let script = "for i in $(seq 200); do printf a; printf b; echo c; done; printf unfinished >&2";
    let ended = finish("-n 11", script);
    assert_eq!((ended.stdout.lines().count(), distinct(&ended.stdout)), (2200, ["abc"].into()));
    assert_eq!(sorted(&ended.stderr)[9..], ["[ 9] unfinished", "[10] unfinished"]);
    assert_eq!(finish("-n 1 --no-labels", "printf plain").stdout, "plain");
}

#[test]
fn long_lines_come_out_whole_and_lose_nothing() {
    let line = "head -c 1000000 /dev/zero | tr '\\0' $COSCATTER_RANK";
    let ended = finish("-n 2", &format!("{line}; echo; {line}"));
    let expected = [0, 0, 1, 1].map(|rank| format!("[{rank}] {}", rank.to_string().repeat(1_000_000)));
    assert!(sorted(&ended.stdout) == expected, "{} lines", ended.stdout.lines().count());
}

#[test]
fn only_rank_0_reads_the_input() {
    let script = format!("echo hello | {COSCATTER} run -n 3 cat");
    assert_eq!(Job::start(Command::new("sh").args(["-c", &script])).wait().stdout, "[0] hello\n");
}

#[test]
fn a_restarted_rank_0_reads_its_input_from_the_beginning() {
    let rank =
        "[ $COSCATTER_RESTARTS = 2 ] && exec cksum; head -c ${COSCATTER_RESTARTS}5000 >/dev/null; kill -9 $$";
    let launcher = format!("{COSCATTER} run -n 1 --max-restarts 2 --no-labels -- sh -c '{rank}'");
    let folder = tempfile::tempdir().unwrap();
    let output =
        |script: &str| Job::start(Command::new("sh").args(["-c", script]).current_dir(&folder)).wait().stdout;
    let expected = output("seq 30000 >input; cksum <input");
    assert_eq!(output(&format!("{launcher} <input")), expected);
    assert_eq!(output(&format!("cat input | {launcher}")), expected);
    // What no rank reads is left for the script.
    assert_eq!(
        output(&format!("cat input | {{ {COSCATTER} run -n 1 --max-restarts 2 sleep 0.1; cksum; }}")),
        expected
    );
}

#[test]
fn what_rank_0_has_read_of_a_pipe_is_not_left_for_the_script() {
    for (rank, rest) in [("read a", "2\n3\n"), ("read a; read b; read c", "")] {
        let script = format!("seq 3 | {{ {COSCATTER} run -n 1 --max-restarts 1 -- sh -c '{rank}'; cat; }}");
        assert_eq!(Job::start(Command::new("sh").args(["-c", &script])).wait().stdout, rest);
    }
}

#[test]
fn a_missing_program_is_named_once() {
    let ended = Job::start(run("-n 4").arg("/no/such/program")).wait();
    assert_eq!((ended.code, ended.stderr.matches("/no/such/program").count()), (Some(127), 1));
}

#[test]
fn survivors_get_their_grace_and_the_first_failure_gives_the_exit_code() {
    let mut job = start(
        "-n 2 --grace 1h",
        "trap 'echo heard; exit 9' USR1; trap 'exit 7' USR2; echo $$; sleep 600 & wait",
    );
    let (first, second) = (pid(&job.line()), pid(&job.line()));
    kill_process(first, Signal::USR2).unwrap();
    eventually("the failure is reported", || job.stderr().contains("exit status: 7"));
    kill_process(second, Signal::USR1).unwrap();
    assert_eq!(job.line(), "heard");
    assert_eq!(job.wait().code, Some(7));
}

#[test]
fn survivors_that_outstay_their_grace_are_ended_even_if_they_ignore_sigterm() {
    let mut job = start("-n 3 --grace 100ms", "trap '' TERM; echo $$; sleep 600");
    let ranks = [(); 3].map(|()| pid(&job.line()));
    kill_process(ranks[0], Signal::KILL).unwrap();
    let ended = job.wait();
    assert!(ended.code == Some(137) && ended.stderr.contains("SIGKILL"), "{ended:?}");
    assert_eq!(ranks.map(state), [None; 3]);
}

#[test]
fn a_rank_that_ends_well_does_not_hurry_the_others() {
    let ended = finish("-n 2 --grace 0s", "[ $COSCATTER_RANK = 0 ] || { sleep 0.5; echo late; }");
    assert_eq!((ended.code, ended.stdout.as_str()), (Some(0), "[1] late\n"));
}

#[test]
fn signals_reach_every_rank_and_cause_no_restart() {
    let script = "trap 'echo usr1' USR1; echo ready; while :; do sleep 0.05; done";
    let mut job = start("-n 2 --max-restarts 5", script);
    assert_eq!([job.line(), job.line()], ["ready", "ready"]);
    job.signal(Signal::USR1);
    assert_eq!([job.line(), job.line()], ["usr1", "usr1"]);
    job.signal(Signal::TERM);
    let ended = job.wait();
    assert_eq!((ended.code, ended.stdout.as_str()), (Some(128 + 15), ""));
}

#[test]
fn a_job_whose_output_nobody_reads_can_still_be_ended() {
    let mut job = start("-n 1", "echo $$; exec yes");
    let rank = pid(&job.line());
    eventually("the pipes are full", || state(rank) == Some('S'));
    eventually("the launcher ends", || {
        job.signal(Signal::TERM);
        state(job.pid()).is_none()
    });
    assert_eq!(state(rank), None);
}

#[test]
fn ctrl_z_stops_the_ranks_until_the_launcher_goes_on() {
    let mut job = start("-n 1", "echo $$; exec sleep 600");
    let rank = pid(&job.line());
    job.signal(Signal::TSTP);
    eventually("both stop", || state(rank) == Some('T') && state(job.pid()) == Some('T'));
    job.signal(Signal::CONT);
    eventually("the rank goes on", || state(rank) == Some('S'));
}

#[test]
fn a_crashed_rank_is_restarted_on_the_same_store_up_to_the_limit() {
    let script = "cd $COSCATTER_STORE; echo >>starts; echo $COSCATTER_RESTARTS $(wc -l <starts); \
                  [ $COSCATTER_RESTARTS = 2 ] || kill -9 $$";
    let ended = finish("-n 1 --max-restarts 2", script);
    assert_eq!((ended.code, sorted(&ended.stdout)), (Some(0), vec!["[0] 0 1", "[0] 1 2", "[0] 2 3"]));
    let ended = finish("-n 1 --max-restarts 1", script);
    assert_eq!((ended.code, ended.stdout.lines().count()), (Some(137), 2));
    assert_eq!(finish("-n 1", script).stdout.lines().count(), 1);
}

#[test]
fn an_exit_that_the_program_chose_is_no_crash_unless_asked() {
    let starts = |options, code| finish(options, &format!("echo; exit {code}")).stdout.lines().count();
    assert_eq!(starts("-n 1 --max-restarts 2", 1), 1);
    assert_eq!(starts("-n 1 --max-restarts 2", 139), 3);
    assert_eq!(starts("-n 1 --max-restarts 2 --restart-on failure", 1), 3);
}

/// A job whose two ranks each have a child, and a daemon that has left their session.
struct Family {
    job: Job,
    supervisor: Pid,
    ranks: Vec<Pid>,
    members: Vec<Pid>,
    store: PathBuf,
}

impl Family {
    fn start() -> Family {
        let script = "touch $COSCATTER_STORE/block; daemon=$(setsid sleep 600 >/dev/null & echo $!); \
                      trap 'exit 0' USR1; sleep 600 & echo $COSCATTER_STORE $PPID $$ $! $daemon; wait";
        let mut job = start("-n 2", script);
        let lines = [job.line(), job.line()];
        let words = lines.each_ref().map(|line| line.split(' ').collect::<Vec<_>>());
        let store = PathBuf::from(words[0][0]);
        assert_eq!(store.metadata().unwrap().permissions().mode() & 0o777, 0o700);
        let members: Vec<Pid> = words.iter().flat_map(|words| &words[1..]).map(|word| pid(word)).collect();
        Family { job, supervisor: members[0], ranks: vec![members[1], members[5]], members, store }
    }

    fn is_gone(&self) -> bool {
        self.members.iter().all(|&pid| state(pid).is_none()) && !self.store.exists()
    }
}

#[test]
fn nothing_is_left_when_the_ranks_end_well() {
    let family = Family::start();
    family.ranks.iter().for_each(|&rank| kill_process(rank, Signal::USR1).unwrap());
    eventually("the launcher ends", || state(family.job.pid()).is_none());
    assert!(family.is_gone());
    assert_eq!(family.job.wait().code, Some(0));
}

#[test]
fn nothing_is_left_when_the_launcher_and_its_group_are_killed() {
    let family = Family::start();
    kill_process_group(family.job.pid(), Signal::KILL).unwrap();
    eventually("all is gone", || family.is_gone());
}

#[test]
fn nothing_is_left_when_the_supervisor_is_killed() {
    let family = Family::start();
    kill_process(family.supervisor, Signal::KILL).unwrap();
    eventually("all is gone", || family.is_gone());
    assert_eq!(family.job.wait().code, Some(137));
}

#[test]
fn a_store_that_the_user_names_is_kept() {
    let store = tempfile::tempdir().unwrap();
    finish(&format!("-n 1 --store {}", store.path().display()), "touch $COSCATTER_STORE/block");
    assert!(Path::exists(&store.path().join("block")));
}

#[test]
fn two_thousand_ranks_need_three_threads_and_a_low_descriptor_limit_is_named() {
    let limited = |limit: &str| {
        let ranks = "sh -c 'grep Threads /proc/$PPID/status'";
        let script = format!("ulimit {limit} && exec {COSCATTER} run -n 2048 -- {ranks}");
        Job::start(Command::new("sh").args(["-c", &script])).wait()
    };
    let ended = limited("-n 1024");
    assert!(ended.stdout.is_empty() && ended.stderr.contains("limit is 1024"), "{ended:?}");
    if rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum.is_some_and(|hard| hard < 4200) {
        return eprintln!("skipped the rest: this machine's hard limit on descriptors is too low");
    }
    let ended = limited("-S -n 1024");
    assert_eq!((ended.stdout.lines().count(), distinct(&ended.stdout)), (2048, ["Threads:\t3"].into()));
}
