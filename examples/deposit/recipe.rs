//! The very lines of coscatter's reference/faults.md survive a pause and a crash. build.rs puts them together.

use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};
use tempfile::TempDir;

#[allow(unused_imports, clippy::single_range_in_vec_init)]
mod program {
    include!(concat!(env!("OUT_DIR"), "/program.rs"));
}

/// Tells the test, by a file, what this rank is doing.
fn announce(what: &str) {
    std::fs::write(format!("{what}-{}", std::env::var("COSCATTER_RANK").unwrap()), "").unwrap();
}

fn sleep(pause: Duration) {
    announce("retrying");
    std::thread::sleep(pause);
}

fn compute() {
    announce("computing");
    wait_until(|| Path::new("computed").exists());
}

fn wait_until(mut is_so: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < Duration::from_secs(180), "the job hangs");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Three processes, each of which runs the test that started it, as a rank.
struct Job {
    id: String,
    seeds: String,
    folder: TempDir,
    ranks: Vec<Child>,
}

impl Job {
    /// Gives the job once all ranks are about to read. In a rank it runs the program instead.
    fn start() -> Option<Job> {
        if std::env::var_os("COSCATTER_RANK").is_some() {
            program::main().unwrap();
            return None;
        }
        // The ports are free now. There are three in case somebody takes one before a rank does.
        let free = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let seeds = free.map(|listener| listener.local_addr().unwrap().to_string()).join(",");
        let folder = TempDir::new().unwrap();
        let id = coscatter::new_job(Some(&folder.path().join("store"))).unwrap();
        let mut job = Job { id, seeds, folder, ranks: Vec::new() };
        job.ranks = (0..3).map(|rank| job.spawn(rank)).collect();
        wait_until(|| (0..3).all(|rank| job.has(&format!("computing-{rank}"))));
        _ = std::fs::remove_file(job.folder.path().join("retrying-2"));
        Some(job)
    }

    fn spawn(&self, rank: usize) -> Child {
        Command::new(std::env::current_exe().unwrap())
            .args(["--exact", std::thread::current().name().unwrap()])
            .current_dir(&self.folder)
            .envs([("COSCATTER_SIZE", "3"), ("COSCATTER_TIMEOUT", "3s"), ("COSCATTER_SEEDS", &self.seeds)])
            .env("COSCATTER_RANK", rank.to_string())
            .env("COSCATTER_JOB", &self.id)
            .env("COSCATTER_KEY", self.folder.path())
            .env("COSCATTER_STORE", self.folder.path().join("store"))
            .spawn()
            .unwrap()
    }

    fn has(&self, file: &str) -> bool {
        self.folder.path().join(file).exists()
    }

    /// Lets the ranks read, and waits until rank 2 tries something again.
    fn go_on(&self) {
        std::fs::write(self.folder.path().join("computed"), "").unwrap();
        wait_until(|| self.has("retrying-2"));
    }

    fn signal_first_two(&self, signal: &str) {
        let command = format!("kill -{signal} {} {}", self.ranks[0].id(), self.ranks[1].id());
        assert!(Command::new("sh").args(["-c", &command]).status().unwrap().success());
    }

    fn assert_ends_well(mut self) {
        for rank in &mut self.ranks {
            wait_until(|| rank.try_wait().unwrap().is_some());
            assert!(rank.wait().unwrap().success());
        }
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        for rank in &mut self.ranks {
            let _ = rank.kill().and_then(|()| rank.wait());
        }
    }
}

#[test]
fn the_recipe_for_grids_survives_a_read_that_fails_on_one_rank_alone() {
    let Some(job) = Job::start() else { return };
    job.signal_first_two("STOP");
    let state = |rank: &Child| std::fs::read_to_string(format!("/proc/{}/status", rank.id())).unwrap();
    wait_until(|| job.ranks[..2].iter().all(|rank| state(rank).contains("(stopped)")));
    job.go_on();
    job.signal_first_two("CONT");
    job.assert_ends_well();
}

#[test]
fn the_recipe_for_grids_survives_the_restart_of_one_rank() {
    let Some(mut job) = Job::start() else { return };
    job.ranks[0].kill().and_then(|()| job.ranks[0].wait()).unwrap();
    job.go_on();
    job.ranks[0] = job.spawn(0);
    job.assert_ends_well();
}
