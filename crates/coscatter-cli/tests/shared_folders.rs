//! A store in a folder that all may write to, with its owner and a stranger as two ordinary users.
//!
//! Only root can be both, so for anybody else these tests do nothing.

mod common;

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Output};
use tempfile::TempDir;

const OWNER: u32 = 60_001;
const STRANGER: u32 = 60_002;
const JOB: &str =
    "./coscatter run -n 2 --grace 1s --store scratch/job -- ./coscatter bench calm --writes 100 --steps 1";

/// A folder like `/tmp`, with the command, a `scratch` of the same kind, and the owner's `home/secret`.
struct Machine(TempDir);

impl Machine {
    fn new() -> Option<Machine> {
        if !rustix::process::geteuid().is_root() {
            common::leave_out("it takes root to be two users");
            return None;
        }
        let machine = Machine(tempfile::tempdir_in("/tmp").unwrap());
        fs::create_dir(machine.0.path().join("scratch")).unwrap();
        for folder in [".", "scratch"] {
            fs::set_permissions(machine.0.path().join(folder), Permissions::from_mode(0o1777)).unwrap();
        }
        // By another process: a file that this one has open for writing could not be run while other tests fork.
        machine.must(0, &format!("install -m 755 '{}' coscatter", common::COSCATTER));
        machine.must(OWNER, "umask 077; mkdir home; echo private >home/secret");
        Some(machine)
    }

    /// With the loosest umask that there is.
    fn run(&self, user: u32, script: &str) -> Output {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("umask 0; {script}")]).env_clear().env("PATH", "/usr/bin:/bin");
        shell.current_dir(self.0.path()).uid(user).gid(user).output().unwrap()
    }

    #[track_caller]
    fn must(&self, user: u32, script: &str) -> String {
        let output = self.run(user, script);
        assert!(output.status.success(), "{script}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }
}

#[test]
fn a_store_that_another_user_has_prepared_is_refused_and_the_owners_files_stay_private_and_whole() {
    let Some(machine) = Machine::new() else { return };
    let cases = [
        (":", "mkdir -p scratch/job/rank-0; ln -s $PWD/home/secret scratch/job/rank-0/state"),
        (":", "mkdir scratch/job"),
        (":", "ln -s $PWD/home scratch/job"),
        ("mkdir -m 1777 scratch/job", "mkdir scratch/job/rank-0"),
        ("mkdir -m 1777 scratch/job", "ln -s $PWD/home scratch/job/rank-0"),
        ("mkdir -p scratch/job/rank-0", "ln -s $PWD/home/secret scratch/job/rank-0/job"),
        ("mkdir -p scratch/job/rank-0", "touch scratch/job/rank-0/state"),
    ];
    for (by_owner, by_stranger) in cases {
        machine.must(OWNER, by_owner);
        machine.must(STRANGER, by_stranger);
        let output = machine.run(OWNER, JOB);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success(), "{by_stranger}");
        assert!(said.contains("another user") || said.contains("symbolic link"), "{by_stranger}: {said}");
        assert_eq!(machine.must(OWNER, "ls home; cat home/secret"), "secret\nprivate\n");
        assert_eq!(machine.must(0, "grep -rl private scratch; rm -r scratch/job"), "");
    }
}

#[test]
fn another_user_can_neither_read_nor_lock_nor_move_a_store() {
    let Some(machine) = Machine::new() else { return };
    // The second time it is as a careless copy leaves it.
    for before in [":", "chmod -R a+rX scratch/job; export COSCATTER_JOB=$(cat scratch/job/job-id)"] {
        machine.must(OWNER, &format!("{before}; {JOB}"));
        for attack in ["cat rank-0/state", "flock rank-0/state true", "ls rank-1", "mv rank-0 aside"] {
            assert!(
                !machine.run(STRANGER, &format!("cd scratch/job && {attack}")).status.success(),
                "{attack}"
            );
        }
    }
}

#[test]
fn in_a_user_namespace_the_folders_of_root_are_no_strangers() {
    let Some(machine) = Machine::new() else { return };
    let unshare = "unshare --user --map-current-user";
    if machine.run(OWNER, &format!("{unshare} true")).status.success() {
        machine.must(OWNER, &format!("{unshare} {JOB}"));
    }
}

#[test]
fn stores_keys_and_recordings_are_their_owners_under_a_umask_that_allows_nothing() {
    let Some(machine) = Machine::new() else { return };
    let (run, bench) = (
        "COSCATTER_RECORD=home/record ./coscatter run -n 1",
        "./coscatter bench calm --writes 100 --steps 1",
    );
    machine.must(OWNER, &format!("umask 777; ./coscatter key home/key && {run} -- {bench}"));
    machine.must(OWNER, &format!("umask 777; {run} --key-file home/key --store home/job -- {bench}"));
    let odd = "find home -type d ! -perm 700 -o -type f ! -perm 600";
    assert_eq!(machine.must(OWNER, &format!("test -s home/job/rank-0/job && {odd}")), "");
}

#[test]
fn a_rank_finishes_a_folder_that_another_is_making_under_a_umask_that_allows_nothing() {
    let Some(machine) = Machine::new() else { return };
    machine.must(OWNER, "umask 777; mkdir scratch/job home/record");
    assert!(!machine.run(OWNER, JOB).status.success(), "under another umask, that mode is meant");
    machine.must(OWNER, &format!("umask 777; COSCATTER_RECORD=home/record {JOB} && ls home/record/*"));
}

#[test]
fn a_store_can_be_made_in_a_folder_that_cannot_be_listed() {
    let Some(machine) = Machine::new() else { return };
    machine.must(0, "chmod 1733 scratch");
    machine.must(OWNER, JOB);
    machine.must(OWNER, &format!("TMPDIR=$PWD/scratch {}", JOB.replace("--store scratch/job", "")));
}
