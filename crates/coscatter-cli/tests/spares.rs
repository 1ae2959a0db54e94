//! Hosts of a running benchmark are lost, and nobody steps in. Each pretend host has a launcher and a store of its own.
//!
//! Partitions need namespaces, and are in `tests/chaos`. `bench/takeover.py` has the times.

mod common;

use common::bench::bench;
use common::{COSCATTER, Ended, Job, eventually, pid, run};
use rustix::process::{Signal, kill_process};
use serde_json::Value;
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::process::Command;
use std::sync::atomic::{AtomicU16, Ordering};
use tempfile::TempDir;

/// Each has two ranks. Hosts 0 to 4 vote, and a host's copies are two hosts further on.
const HOSTS: usize = 6;
const WORK: &str = "storm --writes 5e4 --steps 30 --patience 300s";

struct Cluster {
    /// The hosts, and then the spares.
    launchers: Vec<Option<Job>>,
    /// What the destroyed ones have said.
    last_words: String,
    seed: SocketAddr,
    job: String,
    folder: TempDir,
}

impl Cluster {
    fn new() -> Cluster {
        // A loopback address and a port that no other test has.
        static PORT: AtomicU16 = AtomicU16::new(7400);
        let seed =
            (Ipv4Addr::from_bits(0x7f40_0000 | std::process::id()), PORT.fetch_add(1, Ordering::Relaxed));
        let folder = tempfile::tempdir_in("/dev/shm").ok().filter(|it| common::bench::has_room(it.path()));
        let folder = folder.unwrap_or_else(|| tempfile::tempdir().unwrap());
        Cluster {
            job: coscatter::new_job(Some(&folder.path().join("store-0"))).unwrap(),
            launchers: Vec::new(),
            last_words: String::new(),
            seed: seed.into(),
            folder,
        }
    }

    /// Returns as the clock of a step starts, with so many spares waiting. Host 0 holds the only seed.
    fn start(spares: usize) -> Cluster {
        let mut cluster = Cluster::new();
        let waiting =
            Vec::from_iter((HOSTS..HOSTS + spares).map(|it| Job::start(&mut cluster.command(it, "--spare"))));
        for host in 0..HOSTS {
            cluster.launchers.push(Some(Job::start(&mut cluster.command(host, &format!("--node {host}")))));
            eventually("the seed listens", || TcpStream::connect(cluster.seed).is_ok());
        }
        cluster.launchers.extend(waiting.into_iter().map(Some));
        // One rank holds the job up meanwhile. Its host still answers.
        eventually("the job begins", || !cluster.records("begin").is_empty());
        let brake = pid(cluster.read("pids-5").lines().last().unwrap());
        kill_process(brake, Signal::STOP).unwrap();
        (HOSTS..HOSTS + spares).for_each(|spare| cluster.await_words(spare, "has met the job"));
        kill_process(brake, Signal::CONT).unwrap();
        cluster.await_more("step");
        cluster.await_more("begin");
        cluster
    }

    /// A rank waits before its program starts, while its machine has a file `hold`.
    fn command(&self, machine: usize, place: &str) -> Command {
        let mut command =
            run(&format!("-n 2 --nodes {HOSTS} {place} --seeds {} --store store-{machine}", self.seed));
        let script = format!(
            "echo $$ >>pids-{machine}; while [ -e hold-{machine} ]; do sleep 0.05; done; exec \"$0\" bench {WORK} --record record >/dev/null"
        );
        command.args(["sh", "-c", &script, COSCATTER]).current_dir(&self.folder);
        command.env("COSCATTER_KEY", self.folder.path()).env("COSCATTER_HOST", format!("machine-{machine}"));
        command
            .env("COSCATTER_JOB", &self.job)
            .env("COSCATTER_TIMEOUT", "3s")
            .env("COSCATTER_BUDGET", "16MiB");
        command
    }

    fn add(&mut self, place: &str) {
        let job = Job::start(&mut self.command(self.launchers.len(), place));
        self.launchers.push(Some(job));
    }

    fn read(&self, name: &str) -> String {
        std::fs::read_to_string(self.folder.path().join(name)).unwrap_or_default()
    }

    fn records(&self, kind: &str) -> Vec<Value> {
        let text = self.read("record");
        text.lines()
            .filter_map(|line| serde_json::from_str::<Value>(line).ok())
            .filter(|it| it["kind"] == kind)
            .collect()
    }

    fn await_more(&self, kind: &str) {
        let before = self.records(kind).len();
        eventually(kind, || self.records(kind).len() > before);
    }

    fn said(&self, machine: usize) -> String {
        self.launchers[machine].as_ref().map(Job::stderr).unwrap_or_default()
    }

    fn await_words(&self, machine: usize, words: &str) {
        eventually(words, || self.said(machine).contains(words));
    }

    fn signal(&self, machines: &[usize], signal: Signal) {
        for machine in machines {
            self.read(&format!("pids-{machine}")).lines().for_each(|it| _ = kill_process(pid(it), signal));
        }
    }

    /// With their disks.
    fn destroy(&mut self, machines: &[usize]) {
        self.signal(machines, Signal::KILL);
        for &machine in machines {
            self.last_words += &self.launchers[machine].take().unwrap().wait().stderr;
            std::fs::remove_dir_all(self.folder.path().join(format!("store-{machine}"))).unwrap();
        }
    }

    /// The ends of the launchers that are left, once each step has had the digest that it has in an undisturbed run.
    fn wait(&mut self) -> Vec<Ended> {
        eventually("the job ends", || self.launchers.iter_mut().flatten().all(Job::has_ended));
        let (calm, steps) =
            (bench("-n 12 --hosts 6", "BUDGET=16MiB DURABILITY=bare", WORK), self.records("step"));
        let expected =
            BTreeMap::from_iter(calm.all("step").into_iter().map(|it| (it["step"].as_u64(), &it["digest"])));
        assert!(steps.iter().all(|it| it["digest"] == *expected[&it["step"].as_u64()]));
        assert_eq!(steps.last().unwrap()["step"], calm.last("step")["step"]);
        self.launchers.drain(..).flatten().map(Job::wait).collect()
    }

    /// All end well, nothing is lost, and spares have taken just these ranks.
    fn ends_with_takeovers(mut self, expected: &[&str]) {
        let ends = self.wait();
        assert!(ends.iter().all(|it| it.code == Some(0)), "{ends:#?}");
        assert!(!self.records("recovery").is_empty());
        assert!(self.records("read-back").iter().all(|it| it["same"] == true));
        let lines = ends.iter().flat_map(|it| it.stderr.lines()).chain(self.last_words.lines());
        let mut taken = Vec::from_iter(
            lines.filter_map(|it| it.split_once("taking over ranks ")?.1.strip_suffix(" from a lost host")),
        );
        taken.sort_unstable();
        assert_eq!(taken, expected, "{ends:#?}");
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..self.launchers.len()).for_each(|machine| println!("machine {machine}:\n{}", self.said(machine)));
    }
}

#[test]
fn one_of_two_spares_takes_over_a_killed_host_and_the_other_ends_with_the_job() {
    let mut cluster = Cluster::start(2);
    cluster.destroy(&[5]);
    cluster.ends_with_takeovers(&["10, 11"]);
}

#[test]
fn spares_take_over_the_host_of_rank_0_and_another_at_once() {
    let mut cluster = Cluster::start(2);
    cluster.destroy(&[0, 3]);
    cluster.ends_with_takeovers(&["0, 1", "6, 7"]);
}

#[test]
fn a_silent_host_with_rank_0_and_the_only_seed_is_taken_over_and_shut_out_and_so_is_its_spare() {
    let mut cluster = Cluster::start(2);
    cluster.signal(&[0], Signal::STOP);
    cluster.await_more("recovery");
    cluster.await_more("begin");
    cluster.destroy(&[if cluster.said(HOSTS).contains("taking over") { HOSTS } else { HOSTS + 1 }]);
    cluster.await_more("recovery");
    // The job must outlast the old processes, which learn of their successors from it.
    cluster.signal(&[5, 1], Signal::STOP);
    cluster.signal(&[0], Signal::CONT);
    cluster.await_words(0, "shut out");
    cluster.signal(&[5, 1], Signal::CONT);
    assert_eq!(cluster.launchers[0].take().unwrap().wait().code, Some(1));
    cluster.ends_with_takeovers(&["0, 1", "0, 1"]);
}

#[test]
fn a_paused_owner_and_its_paused_partner_are_waited_for() {
    let cluster = Cluster::start(2);
    cluster.signal(&[3, 5], Signal::STOP);
    (HOSTS..HOSTS + 2).for_each(|spare| cluster.await_words(spare, "not taken over: no holder"));
    cluster.signal(&[3, 5], Signal::CONT);
    cluster.ends_with_takeovers(&[]);
}

#[test]
fn a_spare_gives_up_its_ranks_if_their_last_holder_falls_silent_before_they_join() {
    let cluster = Cluster::start(1);
    let hold = cluster.folder.path().join(format!("hold-{HOSTS}"));
    std::fs::write(&hold, "").unwrap();
    cluster.signal(&[3], Signal::STOP);
    cluster.await_words(HOSTS, "taking over");
    cluster.signal(&[5], Signal::STOP);
    cluster.await_words(HOSTS, "has not renewed");
    cluster.await_words(HOSTS, "not taken over: no holder");
    std::fs::remove_file(hold).unwrap();
    cluster.signal(&[3, 5], Signal::CONT);
    cluster.await_more("step");
    assert!(!cluster.folder.path().join(format!("store-{HOSTS}/rank-6")).exists());
    cluster.ends_with_takeovers(&["6, 7"]);
}

#[test]
fn a_spare_with_another_key_or_size_or_too_little_room_gets_nothing() {
    let mut cluster = Cluster::start(0);
    cluster.destroy(&[5]);
    let spare = |options: &str, settings: &[(&str, &str)]| {
        let mut command = run(&format!("--spare {options} --seeds {} --job {}", cluster.seed, cluster.job));
        command
            .args(["touch", "ran"])
            .current_dir(&cluster.folder)
            .env("COSCATTER_KEY", cluster.folder.path());
        Job::start(command.envs(settings.iter().copied()))
    };
    let stranger = spare("-n 2 --size 12", &[("COSCATTER_KEY", "other"), ("COSCATTER_JOIN_TIMEOUT", "3s")]);
    let (larger, small) = (spare("-n 2 --size 14", &[]), spare("-n 1 --size 12", &[]));
    eventually("it says why", || small.stderr().contains("it had 2 ranks, and this spare has -n 1"));
    for (spare, words) in [(stranger, "the job's seeds and key"), (larger, "the job has 12 ranks")] {
        let ended = spare.wait();
        assert!(ended.code == Some(1) && ended.stderr.contains(words), "{ended:?}");
    }
    small.signal(Signal::TERM);
    assert_eq!(small.wait().code, Some(143));
    assert!(!cluster.folder.path().join("ran").exists());
    cluster.add("--spare");
    cluster.ends_with_takeovers(&["10, 11"]);
}

#[test]
fn the_benchmark_reports_blocks_that_an_operator_gave_up_as_lost_and_not_as_wrong() {
    let mut cluster = Cluster::start(0);
    cluster.destroy(&[3, 5]);
    let places = [3, 5].map(|node| format!("--node {node}"));
    places.iter().for_each(|place| cluster.add(place));
    let refused = [HOSTS, HOSTS + 1].map(|machine| cluster.launchers[machine].take().unwrap().wait());
    let (_, advice) = refused[0].stderr.split_once("COSCATTER_LOST=").expect("it needs an operator");
    for (machine, place) in (HOSTS..).zip(&places) {
        let mut command = cluster.command(machine, place);
        cluster.launchers[machine] =
            Some(Job::start(command.env("COSCATTER_LOST", advice.split('.').next().unwrap())));
    }
    let ends = cluster.wait();
    let summary = cluster.records("summary").pop().unwrap();
    assert_eq!((&summary["correct"], &summary["lost_blocks"]), (&true.into(), &2.into()));
    assert!(ends[0].code == Some(1) && ends[0].stderr.contains("2 stored block(s) were lost"), "{ends:#?}");
    assert!(!ends.iter().any(|it| it.stderr.contains("wrong answer")));
}
