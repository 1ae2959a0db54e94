//! Runs the real `coscatter` command.
#![allow(dead_code)] // Each test file uses its own part of this.

pub mod bench;

use rustix::process::{Pid, Signal, kill_process};
use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

pub const COSCATTER: &str = env!("CARGO_BIN_EXE_coscatter");

/// Says that a test can't run here, past the capture of its output. In CI that is a failure.
pub fn leave_out(why: &str) {
    assert!(std::env::var_os("CI").is_none(), "CI must run this test, but {why}");
    _ = writeln!(std::io::stderr(), "{}: skipped: {why}", std::thread::current().name().unwrap_or("a test"));
}

/// `coscatter run OPTIONS --`, without the settings of whoever runs the tests.
pub fn run(options: &str) -> Command {
    let mut command = Command::new(COSCATTER);
    for (name, _) in std::env::vars_os().filter(|(name, _)| name.to_string_lossy().starts_with("COSCATTER_"))
    {
        command.env_remove(name);
    }
    command.arg("run").args(options.split_whitespace()).arg("--").stdin(Stdio::null());
    command
}

/// As a batch script does it: the id of the job that was made in `store`, or else of a new one.
pub fn job_in(store: &std::path::Path) -> String {
    let made = std::fs::read_to_string(store.join("job-id"));
    made.map_or_else(|_| coscatter::new_job(Some(store)).unwrap(), |id| id.trim().into())
}

/// A launcher that is running. Dropping it kills the job.
pub struct Job {
    child: Child,
    stdout: BufReader<ChildStdout>,
    stderr: tempfile::NamedTempFile,
    /// Takes the store of a job that is killed, unless the test has a `TMPDIR` of its own.
    _temporary: tempfile::TempDir,
}

/// How a job ended.
#[derive(Debug)]
pub struct Ended {
    pub code: Option<i32>,
    /// What was not read while it ran.
    pub stdout: String,
    pub stderr: String,
}

impl Job {
    pub fn start(command: &mut Command) -> Job {
        let stderr = tempfile::NamedTempFile::new().unwrap();
        let temporary = tempfile::tempdir().unwrap();
        if command.get_envs().all(|(name, _)| name != "TMPDIR") {
            command.env("TMPDIR", temporary.path());
        }
        let mut child = command.stdout(Stdio::piped()).stderr(stderr.reopen().unwrap()).spawn().unwrap();
        Job { stdout: BufReader::new(child.stdout.take().unwrap()), child, stderr, _temporary: temporary }
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(self.pid(), signal).unwrap();
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    pub fn stderr(&self) -> String {
        std::fs::read_to_string(self.stderr.path()).unwrap()
    }

    /// The next line of output, without its label.
    pub fn line(&mut self) -> String {
        let mut line = String::new();
        assert!(self.stdout.read_line(&mut line).unwrap() > 0, "the job ended early: {}", self.stderr());
        unlabelled(line.trim_end()).to_owned()
    }

    /// Kills the job if it still runs, and gives what it has printed.
    pub fn end(mut self) -> Ended {
        self.child.kill().unwrap();
        self.wait()
    }

    pub fn wait(mut self) -> Ended {
        let mut stdout = String::new();
        self.stdout.read_to_string(&mut stdout).unwrap();
        Ended { code: self.child.wait().unwrap().code(), stdout, stderr: self.stderr() }
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub fn unlabelled(line: &str) -> &str {
    line.strip_prefix('[').and_then(|rest| rest.split_once("] ")).map_or(line, |(_, text)| text)
}

pub fn pid(text: &str) -> Pid {
    Pid::from_raw(text.trim().parse().unwrap()).unwrap()
}

/// The state letter of a process, unless it is gone or a zombie.
pub fn state(pid: Pid) -> Option<char> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.chars().next().filter(|&state| state != 'Z')
}

/// The limit only keeps a broken test from hanging.
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(120), "never happened: {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}
