//! `coscatter status` on real jobs, stuck for each of the reasons that it names.

#[path = "../common/mod.rs"]
mod common;
mod rank;

use common::{COSCATTER, Job, eventually, pid};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::{Duration, Instant};
use tempfile::TempDir;

/// Eight ranks on eight hosts, of which only rank 0 has children in the tree.
struct Scripted {
    job: Job,
    folder: TempDir,
}

impl Scripted {
    fn start(held: &[u32], settings: &[(&str, &str)]) -> Scripted {
        let folder = TempDir::new().unwrap();
        held.iter().for_each(|rank| fs::write(folder.path().join(format!("hold-{rank}")), "").unwrap());
        fs::write(folder.path().join("step"), "0").unwrap();
        let mut command = common::run("-n 8 --hosts 8 --max-restarts 1");
        command.arg(std::env::current_exe().unwrap()).args(["rank::program", "--exact", "--ignored"]);
        command.env("SCRIPT", folder.path()).env("CELLS", "64");
        command.env("COSCATTER_STORE", folder.path()).env("COSCATTER_TIMEOUT", "10min");
        Scripted { job: Job::start(command.envs(settings.iter().copied())), folder }
    }

    /// A job that has joined. The first rank to start takes the seed's port.
    fn with_seed_at(first: u32, settings: &[(&str, &str)]) -> Scripted {
        let others: Vec<u32> = (0..8).filter(|&rank| rank != first).collect();
        let job = Scripted::start(&others, settings);
        job.until("/asked/rank", json!(first));
        others.into_iter().for_each(|rank| job.release(rank));
        job.until("/stage", json!("idle"));
        job
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn allow(&self, step: u64) {
        fs::write(self.path("step"), step.to_string()).unwrap();
    }

    /// Takes the job to the end of a step.
    fn run_to(&self, step: u64) {
        self.allow(step);
        self.until("/outcomes/0/tag", json!(100 + step));
    }

    fn hold(&self, rank: u32) {
        fs::write(self.path(&format!("hold-{rank}")), "").unwrap();
    }

    fn release(&self, rank: u32) {
        fs::remove_file(self.path(&format!("hold-{rank}"))).unwrap();
    }

    fn pid(&self, rank: u32) -> Pid {
        pid(&fs::read_to_string(self.path(&format!("pid-{rank}"))).unwrap())
    }

    fn signal(&self, rank: u32, signal: Signal) {
        kill_process(self.pid(rank), signal).unwrap();
    }

    fn hang_disk(&self, rank: u32) {
        fs::write(self.path(&format!("hang-{rank}")), "").unwrap();
        eventually("the disk hangs", || !self.path(&format!("hang-{rank}")).exists());
    }

    fn status(&self, arguments: &[&str]) -> Output {
        status(&[&["--job", &self.job.pid().to_string()], arguments].concat())
    }

    fn text(&self) -> String {
        String::from_utf8(self.status(&[]).stdout).unwrap()
    }

    fn ask(&self) -> Value {
        serde_json::from_slice(&self.status(&["--json", "--timeout=2s"]).stdout).unwrap_or_default()
    }

    fn until(&self, part: &str, expected: Value) {
        eventually(&format!("{part} is {expected}"), || self.ask().pointer(part) == Some(&expected));
    }

    fn until_waiting_for(&self, rank: u32, why: &str) -> Value {
        let machine = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let host = (why != "not_joined").then(|| format!("{machine}-{rank}"));
        let culprit = json!({"rank": rank, "host": host});
        // Other mergers run out of credit too, while they wait for the culprit's data.
        let is_named = |wait: &Value| match wait["ranks"].as_array() {
            Some(ranks) => {
                wait["why"] == why && ranks.contains(&culprit) && (ranks.len() == 1 || why == "out_of_credit")
            }
            None => false,
        };
        // Any rank is waited for now and then. The job is stuck if that outlasts the age of the news.
        let (mut since, mut found) = (Instant::now(), Value::Null);
        eventually(&format!("rank {rank} is {why}"), || {
            found = self.ask();
            if !found["waiting_for"].as_array().is_some_and(|all| all.iter().any(is_named)) {
                since = Instant::now();
            }
            since.elapsed() > Duration::from_secs(2)
        });
        found
    }
}

fn status(arguments: &[&str]) -> Output {
    Command::new(COSCATTER).env_clear().arg("status").args(arguments).output().unwrap()
}

fn complaint(output: Output) -> String {
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_rank_that_has_not_joined_is_named() {
    let job = Scripted::start(&[2], &[]);
    assert_eq!(job.until_waiting_for(2, "not_joined")["stage"], "joining");
    job.release(2);
    job.run_to(1);
}

#[test]
fn a_rank_that_freezes_after_announcing_itself_is_named_before_the_first_epoch() {
    let job = Scripted::start(&[2, 3], &[]);
    job.until("/stage", json!("joining"));
    job.release(3);
    job.until_waiting_for(2, "not_joined");
    job.signal(3, Signal::STOP);
    job.release(2);
    assert_eq!(job.until_waiting_for(3, "unreachable")["stage"], "founding");
}

#[test]
fn a_rank_that_has_not_called_is_named_with_its_host_and_the_last_outcomes() {
    let job = Scripted::start(&[], &[]);
    job.run_to(2);
    job.hold(3);
    job.allow(3);
    let found = job.until_waiting_for(3, "not_called");
    assert_eq!((&found["round"], &found["stage"]), (&json!(3), &json!("waiting for calls")));
    let text = job.text();
    let lines: Vec<&str> = text.lines().collect();
    assert!(lines[1].contains("round 3: waiting for calls"), "{text}");
    assert!(
        lines[2].starts_with("waits for rank 3 on ") && lines[2].ends_with("-3: not called yet"),
        "{text}"
    );
    assert_eq!(lines[3..], ["last      round 2 committed, tag 102", "          round 1 committed, tag 101"]);
}

#[test]
fn a_frozen_rank_is_named_though_it_holds_the_only_seed() {
    let job = Scripted::with_seed_at(1, &[("COSCATTER_TIMEOUT", "2s")]);
    job.signal(1, Signal::STOP);
    job.until_waiting_for(1, "unreachable");
    job.until("/outcomes/0/outcome", json!("failed"));
    assert!(job.text().contains("failed: rank 1 is unreachable"));
}

/// Stops rank 2 once it has reported its call of a large round, and lets that round go on.
fn stop_a_merger(links: &str) -> Scripted {
    // Senders get only their credit ahead of a stopped rank, and that shrinks with the budget.
    let settings = [
        ("CELLS", "8000000"),
        ("COSCATTER_BUDGET", "9MiB"),
        ("COSCATTER_DURABILITY", "bare"),
        ("COSCATTER_STORE", ""),
        ("COSCATTER_LINKS", links),
    ];
    // Rank 2 holds the seed, so it is the one that says when it has reported its call.
    let job = Scripted::with_seed_at(2, &settings);
    job.hold(3);
    job.allow(1);
    job.until_waiting_for(3, "not_called");
    let has_reported =
        |found: Value| found["asked"]["rank"] == 2 && found["asked_stage"] == "waiting for calls";
    eventually("rank 2 has reported", || has_reported(job.ask()));
    job.until("/asked/rank", json!(2));
    job.signal(2, Signal::STOP);
    job.release(3);
    job
}

fn wake_the_merger(job: &Scripted) {
    assert_eq!(job.until_waiting_for(2, "not_answering")["waiting_for"][0]["why"], "not_answering");
    job.signal(2, Signal::CONT);
    job.run_to(2);
    assert!(!job.job.stderr().contains("restart"), "a rank got a wrong sum");
}

#[test]
fn a_merger_that_gives_no_credit_is_named_and_asking_does_the_round_no_harm() {
    // With no probe of the links, the plan does not wait for the stopped rank.
    for links in ["slow", "fast"] {
        let job = stop_a_merger(links);
        assert_eq!(job.until_waiting_for(2, "out_of_credit")["stage"], "exchanging");
        wake_the_merger(&job);
    }
}

#[test]
fn a_rank_that_stops_before_the_probe_of_the_links_is_named() {
    wake_the_merger(&stop_a_merger("measured"));
}

#[test]
fn a_rank_whose_disk_hangs_is_named() {
    let job = Scripted::start(&[], &[]);
    job.run_to(1);
    job.hang_disk(3);
    job.allow(2);
    job.until_waiting_for(3, "storing");
}

#[test]
fn a_restarted_rank_that_cannot_get_its_block_back_is_named_as_catching_up() {
    let job = Scripted::start(&[], &[]);
    job.run_to(1);
    // Its partner, a third of the eight hosts away.
    job.hang_disk(4);
    job.hold(2);
    job.signal(2, Signal::KILL);
    fs::rename(job.path("rank-2"), job.path("lost")).unwrap();
    job.release(2);
    job.until_waiting_for(2, "catching_up");
    job.until("/short_of_copies/0/rank", json!(2));
}

#[test]
fn a_job_is_found_by_its_processes_until_it_ends_and_no_other_key_gets_an_answer() {
    let scripted = Scripted::start(&[], &[]);
    scripted.until("/stage", json!("idle"));
    let ranks: Vec<String> = (0..8).map(|rank| scripted.pid(rank).to_string()).collect();
    assert!(status(&["--job", &ranks[5]]).status.success());
    let listed = complaint(status(&["--job", "4294967295"]));
    assert_eq!(ranks.iter().filter(|pid| listed.contains(&format!("--job {pid} "))).count(), 1, "{listed}");

    let environment = fs::read_to_string(format!("/proc/{}/environ", ranks[0])).unwrap();
    let setting = |name| environment.split('\0').find_map(|it| it.strip_prefix(name)).unwrap();
    let (seeds, secret) = (setting("COSCATTER_SEEDS="), setting("COSCATTER_KEY="));
    let key_file = scripted.path("key");
    let with_key = |secret: &str, address: &[&str]| {
        fs::write(&key_file, secret).unwrap();
        status(&[&["--key-file", key_file.to_str().unwrap()], address].concat())
    };
    assert!(with_key(secret, &[seeds]).status.success() && with_key(secret, &[]).status.success());
    assert!(complaint(with_key("a guess", &[seeds])).contains("another key"));
    assert!(complaint(with_key("a guess", &[])).contains("no rank on this machine has that key"));

    scripted.job.signal(Signal::KILL);
    scripted.job.wait();
    let listed = complaint(status(&["--job", &ranks[5]]));
    assert!(!ranks.iter().any(|pid| listed.contains(&format!("--job {pid} "))), "{listed}");
}

/// Other tests have jobs too, so `test` is run again where it sees only its own processes. True there.
///
/// Without user namespaces it is skipped, and says so.
fn is_alone(test: &str) -> bool {
    if std::env::var_os("CONFINED_TEST").is_some() {
        return true;
    }
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--user", "--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc"]);
        command
    };
    if !unshare().arg("true").output().is_ok_and(|trial| trial.status.success()) {
        assert!(std::env::var_os("CI").is_none(), "CI needs user namespaces for {test}");
        _ = writeln!(std::io::stderr(), "{test}: skipped: it needs a namespace for its processes");
        return false;
    }
    let output = unshare().arg(std::env::current_exe().unwrap()).arg(test).env("CONFINED_TEST", "1").output();
    let said = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(said.contains("ok. 1 passed"), "{said}");
    false
}

#[test]
fn with_no_arguments_the_only_job_is_found_and_of_two_neither_is_guessed() {
    if !is_alone("with_no_arguments") {
        return;
    }
    assert!(complaint(status(&[])).contains("you have no rank running"));
    let job = Scripted::start(&[], &[]);
    job.run_to(1);
    let output = status(&[]);
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.starts_with("job       8 ranks on 8 hosts"), "{text}");
    assert!(text.contains("round 1 committed, tag 101"), "{text}");

    let second = Scripted::start(&[], &[]);
    second.until("/stage", json!("idle"));
    let listed = complaint(status(&[]));
    assert!(listed.contains("choose one of your jobs") && listed.matches("--job ").count() == 2, "{listed}");
}

#[test]
fn a_job_that_is_paused_is_not_answered_for_by_another_with_its_key() {
    let key = coscatter::Key::new_secret();
    let [paused, _other] = [(); 2].map(|()| Scripted::with_seed_at(0, &[("COSCATTER_KEY", &key)]));
    (0..8).for_each(|rank| paused.signal(rank, Signal::STOP));
    let has_stopped =
        |task: fs::DirEntry| common::state(pid(&task.file_name().to_string_lossy())) == Some('T');
    let tasks = |rank| fs::read_dir(format!("/proc/{}/task", paused.pid(rank))).unwrap().flatten();
    eventually("all have stopped", || (0..8).flat_map(tasks).all(has_stopped));
    let asked = paused.status(&["--timeout=2s"]);
    assert!(!asked.status.success() && asked.stdout.is_empty(), "{asked:?}");
}

#[test]
fn a_world_that_is_paused_does_not_hide_the_others_under_its_launcher() {
    let folder = TempDir::new().unwrap();
    let script = r#"export SCRIPT=$SCRIPT/$COSCATTER_RANK; mkdir $SCRIPT; printf 0 >$SCRIPT/step; exec "$@""#;
    let mut command = common::run("-n 2");
    command.args(["sh", "-c", script, "sh", COSCATTER, "run", "-n", "1", "--"]);
    command.arg(std::env::current_exe().unwrap()).args(["rank::program", "--exact", "--ignored"]);
    let job = Job::start(command.env("SCRIPT", folder.path()).env("CELLS", "64"));
    let shows = |worlds| {
        let asked = status(&["--job", &job.pid().to_string(), "--json", "--timeout=2s"]);
        asked.status.success() && asked.stdout.iter().filter(|&&byte| byte == b'\n').count() == worlds
    };
    for world in ["0", "1"] {
        eventually("both are shown", || shows(2));
        let rank = pid(&fs::read_to_string(folder.path().join(world).join("pid-0")).unwrap());
        kill_process(rank, Signal::STOP).unwrap();
        eventually("the other is shown", || shows(1));
        kill_process(rank, Signal::CONT).unwrap();
    }
}

#[test]
fn a_seed_answers_also_while_it_passes_to_another_rank() {
    let job = Scripted::with_seed_at(3, &[]);
    let its_pid = job.pid(0).as_raw_pid() as u32;
    let found = coscatter::observe::jobs_here().into_iter().find(|it| it.pids.contains(&its_pid)).unwrap();
    let ask = || coscatter::observe::ask(found.seeds[0], &found.key, Duration::from_secs(60));
    let others = || (0..8).filter(|&rank| rank != 3);
    others().for_each(|rank| job.signal(rank, Signal::STOP));
    job.hold(3);
    job.signal(3, Signal::KILL);
    eventually("the seed is vacant", || std::net::TcpStream::connect(found.seeds[0]).is_err());
    others().for_each(|rank| job.signal(rank, Signal::CONT));
    assert_ne!(ask().unwrap().rank.0, 3);
}
