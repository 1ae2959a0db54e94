//! Runs `coscatter bench` under the launcher, and reads its JSON.

use super::{COSCATTER, Ended, Job, pid, run, unlabelled};
use rustix::process::Pid;
use serde_json::Value;
use std::path::Path;
use tempfile::TempDir;

/// Planted bugs exist in debug builds only.
pub const CAN_PLANT: bool = cfg!(debug_assertions);

/// A benchmark that is running.
pub struct Bench {
    job: Job,
    folder: TempDir,
    records: Vec<Value>,
}

/// A benchmark that has ended.
pub struct Outcome {
    pub ended: Ended,
    records: Vec<Value>,
}

impl Bench {
    /// `settings` are like `POLICY=direct BUDGET=16MiB`.
    pub fn start(launcher: &str, settings: &str, options: &str) -> Bench {
        // Hundreds of pretend hosts would otherwise queue for one disk.
        let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let folder = if has_room(folder.path()) { folder } else { tempfile::tempdir().unwrap() };
        let script = format!("echo $$ >pid-$COSCATTER_RANK; exec \"$0\" bench --json {options}");
        let mut command = run(launcher);
        command.args(["sh", "-c", &script, COSCATTER]).current_dir(&folder).env("TMPDIR", folder.path());
        for (name, value) in settings.split_whitespace().map(|setting| setting.split_once('=').unwrap()) {
            command.env(format!("COSCATTER_{name}"), value);
        }
        Bench { job: Job::start(&mut command), folder, records: Vec::new() }
    }

    /// Returns as rank 0 starts the clock of this step.
    pub fn wait_for_step(&mut self, step: u32) {
        while !self.records.last().is_some_and(|last| last["kind"] == "begin" && last["step"] == step) {
            self.records.push(serde_json::from_str(&self.job.line()).unwrap());
        }
    }

    pub fn pid_of(&self, rank: usize) -> Pid {
        pid(&std::fs::read_to_string(self.folder.path().join(format!("pid-{rank}"))).unwrap())
    }

    pub fn wait(self) -> Outcome {
        let (ended, mut records) = (self.job.wait(), self.records);
        records.extend(
            ended.stdout.lines().map(|line| serde_json::from_str::<Value>(unlabelled(line)).unwrap()),
        );
        Outcome { ended, records }
    }
}

pub fn has_room(folder: &Path) -> bool {
    rustix::fs::statvfs(folder).is_ok_and(|disk| disk.f_bavail * disk.f_frsize > 4 << 30)
}

/// Runs a benchmark that must end well.
pub fn bench(launcher: &str, settings: &str, options: &str) -> Outcome {
    Bench::start(launcher, settings, options).wait().well()
}

impl Outcome {
    #[track_caller]
    pub fn well(self) -> Outcome {
        assert_eq!(self.ended.code, Some(0), "{}\n{}", self.ended.stdout, self.ended.stderr);
        assert_eq!(self.last("summary")["correct"], true);
        self
    }

    pub fn all(&self, kind: &str) -> Vec<&Value> {
        self.records.iter().filter(|record| record["kind"] == kind).collect()
    }

    #[track_caller]
    pub fn last(&self, kind: &str) -> &Value {
        self.all(kind)
            .pop()
            .unwrap_or_else(|| panic!("no {kind} in {:?}\n{}", self.records, self.ended.stderr))
    }

    /// One figure of each step, by its JSON pointer.
    #[track_caller]
    pub fn figures(&self, pointer: &str) -> Vec<f64> {
        self.last("step");
        self.all("step").iter().map(|step| step.pointer(pointer).and_then(Value::as_f64).unwrap()).collect()
    }

    /// The digest of each step's whole result.
    pub fn digests(&self) -> Vec<&str> {
        self.all("step").iter().map(|step| step["digest"].as_str().unwrap()).collect()
    }
}
