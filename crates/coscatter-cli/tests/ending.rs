//! How `coscatter run` ends: with all output delivered, and with the whole grace for ranks that are asked to stop.

mod common;

use common::{COSCATTER, Ended, Job, eventually, pid, run, state};
use nix::sys::signal::SigSet;
use rustix::process::{Signal, kill_process};
use std::io::Read;
use std::process::Command;
use std::time::Duration;
use tempfile::tempdir;

/// Runs `script` in an empty folder. Its `$0` is the command.
fn bash(script: &str) -> Ended {
    let folder = tempdir().unwrap();
    Job::start(Command::new("bash").args(["-c", script, COSCATTER]).current_dir(&folder)).wait()
}

#[test]
fn a_reader_that_the_launcher_inherited_gets_all_output() {
    // The reader writes nothing until the launcher has gone.
    let ended = bash(r#"exec "$0" run -n 2 -- seq 1000 > >(wc -l)"#);
    assert_eq!((ended.code, ended.stdout.as_str()), (Some(0), "2000\n"));
}

#[test]
fn an_inherited_reader_outlives_a_supervisor_that_is_killed() {
    let ended = bash(r#"exec "$0" run -n 1 -- sh -c 'kill -9 $PPID; sleep 600' > >(wc -l)"#);
    assert_eq!((ended.code, ended.stdout.as_str()), (Some(137), "0\n"));
}

#[test]
fn output_that_cannot_be_written_is_named_once_and_fails_a_job_that_runs_to_its_end() {
    for (before, redirection) in [("", ">/dev/full"), ("", "1</dev/null"), ("ulimit -f 1;", ">log")] {
        let ended =
            bash(&format!(r#"{before} "$0" run -n 2 -- sh -c 'seq 100000 && echo done >&2' {redirection}"#));
        let count = |words| ended.stderr.matches(words).count();
        assert_eq!((ended.code, count("output is lost"), count("done")), (Some(1), 1, 2), "{ended:?}");
    }
    assert_eq!(bash(r#""$0" run -n 1 -- sh -c 'echo lost >&2' 2>/dev/full"#).code, Some(1));
}

#[test]
fn output_whose_reader_has_left_fails_the_job() {
    for program in ["echo", "yes"] {
        let (_, writer) = std::io::pipe().unwrap();
        // Another test's child may hold the reading end for a moment.
        eventually("the reader is gone", || rustix::io::write(&writer, b"?").is_err());
        assert_eq!(run("-n 1").arg(program).stdout(writer).status().unwrap().code(), Some(141));
    }
}

#[test]
fn a_full_pipe_that_does_not_block_is_waited_for() {
    let (mut reader, writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    let mut launcher = run("-n 2").args(["seq", "100000"]).stdout(writer).spawn().unwrap();
    // Single bytes are read so slowly that the pipe is full at times.
    let (mut byte, mut lines) = ([0], 0);
    while reader.read(&mut byte).unwrap() > 0 {
        lines += u32::from(byte == *b"\n");
    }
    assert_eq!((launcher.wait().unwrap().code(), lines), (Some(0), 200_000));
}

#[test]
fn output_that_a_request_to_stop_cuts_short_fails_the_job() {
    // More than one pipe holds, and less than two and a chunk do.
    let mut job = Job::start(run("-n 1 --grace 0s").args(["sh", "-c", "echo $$; exec seq 15000"]));
    let rank = pid(&job.line());
    eventually("the rank ends", || state(rank).is_none());
    eventually("the launcher ends", || {
        job.signal(Signal::TERM);
        state(job.pid()).is_none()
    });
    assert_ne!(job.wait().code, Some(0));
}

/// A rank that takes a while to save its state. It prints its id and its parent's.
const SAVER: &str = "trap 'trap \"\" TERM HUP; sleep 1; echo saved; exit 0' TERM; echo $$ $PPID; \
                     while :; do sleep 0.05; done";

#[test]
fn a_signal_to_every_process_is_one_request_and_leaves_ranks_their_grace() {
    let mut job = Job::start(run("-n 1 --grace 1h").args(["sh", "-c", SAVER]));
    let supervisor = pid(job.line().split_once(' ').unwrap().1);
    kill_process(supervisor, Signal::TERM).unwrap();
    // Two signals that are pending together would merge.
    std::thread::sleep(Duration::from_millis(100));
    job.signal(Signal::TERM);
    let ended = job.wait();
    assert_eq!((ended.code, ended.stdout.as_str()), (Some(0), "[0] saved\n"));
}

#[test]
fn signals_that_come_together_are_one_request() {
    let mut job =
        Job::start(run("-n 1 --grace 1h").args(["sh", "-c", &SAVER.replace("' TERM;", "' TERM HUP;")]));
    job.line();
    job.signal(Signal::STOP);
    eventually("the launcher stops", || state(job.pid()) == Some('T'));
    [Signal::TERM, Signal::HUP, Signal::CONT].into_iter().for_each(|signal| job.signal(signal));
    assert_eq!(job.wait().stdout, "[0] saved\n");
}

#[test]
fn a_program_has_its_grace_though_its_wrapper_script_dies_at_once() {
    let mut job = Job::start(run("-n 1 --grace 1h").args(["sh", "-c", "sh -c \"$0\"; exit 9", SAVER]));
    job.line();
    job.signal(Signal::TERM);
    let ended = job.wait();
    assert_eq!((ended.code, ended.stdout.as_str()), (Some(143), "[0] saved\n"));
}

#[test]
fn a_program_has_its_grace_also_in_a_process_group_of_its_own() {
    for wrapper in ["timeout 1h", "setsid", "set -m;"] {
        let script = format!("{wrapper} sh -c \"$0\"; exit 9");
        let mut job = Job::start(run("-n 1 --grace 1h").args(["bash", "-c", &script, SAVER]));
        job.line();
        job.signal(Signal::TERM);
        let ended = job.wait();
        assert_eq!((ended.code, ended.stdout.as_str()), (Some(143), "[0] saved\n"), "{wrapper}");
    }
}

#[test]
fn ctrl_c_reaches_a_command_under_timeout_though_its_shell_only_waits_for_it() {
    let (script, saver) = ("timeout 1h sh -c \"$0\"; exit 9", SAVER.replace("TERM", "INT"));
    let mut job = Job::start(run("-n 1 --grace 1h").args(["bash", "-c", script, &saver]));
    job.line();
    job.signal(Signal::INT);
    assert_eq!(job.wait().stdout, "[0] saved\n");
}

#[test]
fn sigterm_is_left_to_a_script_that_passes_it_on_to_a_command_under_timeout() {
    let script = "trap 'sleep 2; echo passing; kill $!; wait $!' TERM; timeout 1h sh -c \"$0\" & wait";
    let mut job = Job::start(run("-n 1 --grace 1h").args(["sh", "-c", script, SAVER]));
    job.line();
    job.signal(Signal::TERM);
    assert_eq!(job.wait().stdout, "[0] passing\n[0] saved\n");
}

#[test]
fn a_script_under_timeout_does_not_run_its_next_command_after_a_request() {
    let script = "sh -c 'echo up; exec sleep 600'; echo next";
    for _ in 0..5 {
        let mut job = Job::start(run("-n 64 --grace 1h").args(["timeout", "1h", "sh", "-c", script]));
        (0..64).for_each(|_| _ = job.line());
        job.signal(Signal::TERM);
        assert_eq!(job.wait().stdout, "");
    }
}

#[test]
fn a_script_with_job_control_does_not_run_its_next_command_after_ctrl_z() {
    let script = "set -m; sh -c 'echo $$; exec sleep 600'; echo next";
    let mut job = Job::start(run("-n 8").args(["bash", "-c", script]));
    let programs = [(); 8].map(|()| pid(&job.line()));
    job.signal(Signal::TSTP);
    eventually("all stop", || programs.iter().chain([&job.pid()]).all(|&it| state(it) == Some('T')));
    job.signal(Signal::CONT);
    eventually("all go on", || programs.iter().all(|&it| state(it) != Some('T')));
    job.signal(Signal::TERM);
    assert_eq!(job.wait().stdout, "");
}

#[test]
fn a_request_is_left_to_a_wrapper_that_passes_it_on() {
    // The first signal ends the wait, and any other the save.
    let program =
        "trap 'trap - INT TERM; sleep 1; echo saved; exit' INT TERM; echo up; while :; do sleep 0.01; done";
    let script = "trap 'sleep 0.5; kill $!; wait $!' INT TERM; setsid env --default-signal \"$@\" & wait";
    let launcher = [COSCATTER, "run", "-n", "1", "--grace", "1h", "--no-labels", "--"];
    let wrappers = [&["sh", "-c", script, "sh"][..], &launcher];
    for (wrapper, signal) in wrappers.into_iter().flat_map(|it| [(it, Signal::TERM), (it, Signal::INT)]) {
        let mut job = Job::start(run("-n 1 --grace 1h").args(wrapper).args(["sh", "-c", program]));
        job.line();
        job.signal(signal);
        assert_eq!(job.wait().stdout, "[0] saved\n", "{wrapper:?} {signal:?}");
    }
}

#[test]
fn a_timeout_that_would_repeat_the_request_does_not_get_it() {
    // Its repeats come so soon that they may merge, so a shell stands in for it.
    let folder = tempfile::tempdir().unwrap();
    let timeout = folder.path().join("timeout");
    std::os::unix::fs::symlink("/bin/sh", &timeout).unwrap();
    let script = "trap 'echo repeated' TERM; sh -c \"$0\"; exit 9";
    let mut job = Job::start(run("-n 1 --grace 1h").arg(timeout).args(["-c", script, SAVER]));
    job.line();
    job.signal(Signal::TERM);
    assert_eq!(job.wait().stdout, "[0] saved\n");
}

#[test]
fn a_daemon_is_asked_to_end_only_after_the_ranks() {
    let daemon = "trap 'echo daemon; exit' TERM; echo up; while :; do sleep 0.01; done";
    let script = "setsid sh -c \"$1\" & exec sh -c \"$0\"";
    for (name, signal) in [("TERM", Signal::TERM), ("INT", Signal::INT)] {
        let saver = SAVER.replace("TERM", name);
        let mut job = Job::start(run("-n 1 --grace 1h").args(["sh", "-c", script, &saver, daemon]));
        job.line();
        job.line();
        job.signal(signal);
        assert_eq!(job.wait().stdout, "[0] saved\n[0] daemon\n", "{name}");
    }
}

#[test]
fn ctrl_z_stops_a_program_in_a_process_group_of_its_own() {
    let mut job =
        Job::start(run("-n 1").args(["sh", "-c", "timeout 1h sh -c 'echo $$; exec sleep 600'; exit 9"]));
    let program = pid(&job.line());
    job.signal(Signal::TSTP);
    eventually("all stop", || state(program) == Some('T') && state(job.pid()) == Some('T'));
    job.signal(Signal::CONT);
    eventually("the program goes on", || state(program) == Some('S'));
    job.signal(Signal::TERM);
    assert_eq!(job.wait().code, Some(143));
}

#[test]
fn a_restart_kills_the_program_that_its_rank_has_left_in_another_session_and_no_rank_of_an_inner_launch() {
    // Rank 1's program is rank 0 too, of a launch of its own.
    let script = r#"if [ $COSCATTER_RANK = 0 ]; then way="setsid -w"; else way="$0 run -n 1 --no-labels --"; fi
        $way sh -c 'echo $1 $0 $$; exec sleep 600' $$ $COSCATTER_RANK; exit 9"#;
    let mut job = Job::start(run("-n 2 --max-restarts 1").args(["sh", "-c", script, COSCATTER]));
    let mut lines = [job.line(), job.line()];
    lines.sort();
    let [first, second] = lines.map(|line| Vec::from_iter(line.split(' ').skip(1).map(pid)));
    kill_process(first[0], Signal::KILL).unwrap();
    job.line();
    eventually("its program ends", || state(first[1]).is_none());
    assert!(state(second[1]).is_some());
}

#[test]
fn a_restart_kills_the_program_that_its_rank_has_left_in_another_group_and_no_other_ranks() {
    let script = "timeout 1h sh -c 'echo $COSCATTER_RANK $0 $$; exec sleep 600' $$; exit 9";
    let mut job = Job::start(run("-n 2 --max-restarts 1").args(["sh", "-c", script]));
    let mut lines = [job.line(), job.line()];
    lines.sort();
    let [first, second] = lines.map(|line| Vec::from_iter(line.split(' ').skip(1).map(pid)));
    kill_process(first[0], Signal::KILL).unwrap();
    job.line();
    eventually("its program ends", || state(first[1]).is_none());
    assert!(state(second[1]).is_some());
}

#[test]
fn a_second_request_does_not_wait() {
    for signal in [Signal::INT, Signal::TERM] {
        let mut job =
            Job::start(run("-n 1 --grace 1h").args(["sh", "-c", "trap '' INT TERM; echo; sleep 600"]));
        job.line();
        eventually("the launcher ends", || {
            job.signal(signal);
            state(job.pid()).is_none()
        });
        assert_eq!(job.wait().code, Some(137));
    }
}

#[test]
fn a_launcher_that_inherits_blocked_signals_ends_with_its_ranks() {
    let mut command = run("-n 2");
    // SAFETY: between fork and exec the closure makes one system call.
    unsafe {
        std::os::unix::process::CommandExt::pre_exec(&mut command, || Ok(SigSet::all().thread_block()?))
    };
    let job = Job::start(command.arg("true"));
    eventually("the launcher ends", || state(job.pid()).is_none());
    assert_eq!(job.wait().code, Some(0));
}

#[test]
fn a_rank_that_dies_of_sigterm_is_not_restarted_before_the_supervisor_could_have_its_own() {
    let mut job = Job::start(run("-n 1 --max-restarts 1").args(["sh", "-c", "echo $$; exec sleep 600"]));
    let (rank, began) = (pid(&job.line()), std::time::Instant::now());
    kill_process(rank, Signal::TERM).unwrap();
    job.line();
    assert!(began.elapsed() >= Duration::from_millis(500));
}
