//! Tidewater ends with the same bits whatever the ranks, the policy and the crashes.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use tempfile::TempDir;

/// Real processes on up to three pretend hosts. The test is their launcher, so that it can kill them.
struct Job {
    size: usize,
    width: u32,
    steps: u32,
    settings: &'static [(&'static str, &'static str)],
    id: String,
    seeds: String,
    folder: TempDir,
    ranks: Vec<Child>,
}

impl Job {
    fn start(size: usize, steps: u32, settings: &'static [(&'static str, &'static str)]) -> Job {
        Job::start_with_width(size, 96, steps, settings)
    }

    fn start_with_width(
        size: usize,
        width: u32,
        steps: u32,
        settings: &'static [(&'static str, &'static str)],
    ) -> Job {
        // The ports are free now. There are three in case somebody takes one before a rank does.
        let free = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let seeds = free.map(|listener| listener.local_addr().unwrap().to_string()).join(",");
        let folder = TempDir::new().unwrap();
        let id = coscatter::new_job(Some(folder.path())).unwrap();
        let mut job = Job { size, width, steps, settings, id, seeds, folder, ranks: Vec::new() };
        job.ranks = (0..size).map(|rank| job.spawn(rank)).collect();
        job
    }

    fn spawn(&self, rank: usize) -> Child {
        let heard = || if rank == 0 { Stdio::piped() } else { Stdio::inherit() };
        Command::new(env!("CARGO_BIN_EXE_tidewater"))
            .args([
                &format!("--width={}", self.width),
                "--particles=6000",
                &format!("--steps={}", self.steps),
            ])
            .current_dir(&self.folder)
            .env("COSCATTER_RANK", rank.to_string())
            .env("COSCATTER_SIZE", self.size.to_string())
            .env("COSCATTER_HOST", format!("host{}", rank % 3))
            .env("COSCATTER_SEEDS", &self.seeds)
            .env("COSCATTER_JOB", &self.id)
            .env("COSCATTER_KEY", self.folder.path())
            .env("COSCATTER_STORE", self.folder.path())
            .env("COSCATTER_DEADLINE", "120s") // Turns a hang into a failure.
            .envs(self.settings.iter().copied())
            .stdout(heard())
            .stderr(heard())
            .spawn()
            .unwrap()
    }

    /// The next step that rank 0's progress bar shows. It reads no further, so no line is lost.
    fn next_step_shown(&mut self) -> u32 {
        let lines = BufReader::with_capacity(1, self.ranks[0].stderr.as_mut().unwrap()).lines();
        let mut shown = lines.map(Result::unwrap).inspect(|line| eprintln!("{line}"));
        let step = shown.find_map(|line| line.strip_prefix("step")?.split_whitespace().next()?.parse().ok());
        step.expect("rank 0 has ended")
    }

    fn kill_and_restart(&mut self, ranks: &[usize]) {
        self.kill(ranks);
        self.restart(ranks);
    }

    fn kill(&mut self, ranks: &[usize]) {
        for &rank in ranks {
            self.ranks[rank].kill().unwrap();
            assert_eq!(self.ranks[rank].wait().unwrap().code(), None, "the job ended before the kill");
        }
    }

    fn restart(&mut self, ranks: &[usize]) {
        for &rank in ranks {
            self.ranks[rank] = self.spawn(rank);
        }
    }

    fn digest(self) -> String {
        self.line("digest")
    }

    /// Waits for the job's end, and gives the line of its summary that begins so.
    fn line(mut self, start: &str) -> String {
        let output = self.ranks.remove(0).wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        assert!(self.ranks.iter_mut().all(|rank| rank.wait().unwrap().success()));
        assert!(std::fs::read(self.folder.path().join("flood.png")).unwrap().starts_with(b"\x89PNG"));
        let printed = String::from_utf8(output.stdout).unwrap();
        assert!(printed.contains("mass is conserved"));
        printed.lines().find(|line| line.starts_with(start)).unwrap().to_owned()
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
fn the_digest_is_the_same_for_any_rank_count_and_policy() {
    let alone = Job::start(1, 12, &[]).digest();
    assert_ne!(Job::start(1, 13, &[]).digest(), alone);
    assert_eq!(Job::start(7, 12, &[]).digest(), alone);
    assert_eq!(Job::start(2, 12, &[("COSCATTER_POLICY", "direct")]).digest(), alone);
    assert_eq!(Job::start(5, 12, &[("COSCATTER_POLICY", "dealt")]).digest(), alone);
}

#[test]
fn a_checkpoint_of_a_storm_with_other_steps_is_refused() {
    let mut job = Job::start(1, 10, &[]);
    assert!(job.ranks.remove(0).wait_with_output().unwrap().status.success());
    job.steps = 20;
    let said = String::from_utf8(job.spawn(0).wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("the store has another storm"), "{said}");
}

#[test]
fn the_skew_that_is_printed_counts_each_particle_once_for_any_rank_count() {
    let [alone, five] = [1, 5].map(|size| Job::start(size, 12, &[]).line("skew"));
    assert!(alone.contains("6000 writes hit 5 of 5760 cells"), "{alone}");
    assert_eq!(alone.split(';').next(), five.split(';').next());
}

#[test]
fn killed_ranks_resume_where_the_job_stood_and_end_with_the_same_bits() {
    let mut job = Job::start(6, 200, &[]);
    let mut reached = job.next_step_shown();
    for (ranks, nth) in [&[3][..], &[0], &[1, 4], &[0, 1, 2, 3, 4, 5], &[5], &[2]].into_iter().zip(1..) {
        // The bar is shown between steps. The harder case is a kill between two fields of one.
        std::thread::sleep(Duration::from_millis(5 * nth));
        job.kill_and_restart(ranks);
        let next = job.next_step_shown();
        assert!(next > reached, "after {ranks:?} died past step {reached}, the job went back to step {next}");
        reached = next;
    }
    assert_eq!(job.digest(), Job::start(1, 200, &[]).digest());
}

#[test]
fn a_host_that_is_lost_with_its_disks_gets_its_particles_back_and_the_job_ends_with_the_same_bits() {
    // The bar shows every 25th step, so the first that it shows is five steps past a checkpoint.
    let undisturbed = Job::start(1, 250, &[]);
    let mut job = Job::start(6, 250, &[]);
    assert_eq!(job.next_step_shown(), 25);
    job.kill(&[2, 5]);
    for rank in [2, 5] {
        std::fs::remove_dir_all(job.folder.path().join(format!("rank-{rank}"))).unwrap();
    }
    job.restart(&[2, 5]);
    let mut said = BufReader::new(job.ranks[0].stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.starts_with("back at the checkpoint")));
    assert_eq!(job.digest(), undisturbed.digest());
}

#[test]
fn a_bare_job_begins_again_after_a_crash_and_ends_with_the_same_bits() {
    let mut job = Job::start(4, 100, &[("COSCATTER_DURABILITY", "bare"), ("COSCATTER_STORE", "")]);
    job.next_step_shown();
    job.kill_and_restart(&[2]);
    assert_eq!(job.digest(), Job::start(1, 100, &[]).digest());
}

#[test]
fn a_bare_job_begins_again_if_a_rank_dies_while_rank_0_reads() {
    let mut job =
        Job::start_with_width(3, 2000, 1, &[("COSCATTER_DURABILITY", "bare"), ("COSCATTER_STORE", "")]);
    // Rank 0 can't end the job while its picture is a pipe that nobody reads.
    let picture = job.folder.path().join("flood.png");
    let pipe = job.folder.path().join("pipe");
    assert!(Command::new("mkfifo").arg(&picture).status().unwrap().success());
    job.next_step_shown();
    // One small round is left, and then the long reads. A kill at any other moment must do no harm either.
    std::thread::sleep(Duration::from_millis(100));
    job.ranks[2].kill().and_then(|()| job.ranks[2].wait()).unwrap();
    std::fs::rename(&picture, &pipe).unwrap();
    std::thread::spawn(|| std::fs::read(pipe));
    job.ranks[2] = job.spawn(2);
    job.digest();
}
