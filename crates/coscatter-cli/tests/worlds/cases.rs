//! Scripts of several cases, in which a rank fails outside a world, or begins again.

use super::*;

const OWN_STORES: &str = "for c in 1 10; do COSCATTER_STORE=$HOME/$c case_ $c; done";
const ANOTHER_CASE: &str = "come to another case";

#[test]
fn a_rank_that_dies_before_it_joins_does_not_take_its_next_case_into_the_others_first() {
    for text in [OWN_STORES, &format!("{AS_UNDER_SRUN}; {OWN_STORES}")] {
        for at in ["1:0:join:die", "1:1:join:die"] {
            let home = tempdir().unwrap();
            assert_kept_apart(Job::start(&mut script("-n 3", home.path(), at, text)), ANOTHER_CASE);
        }
    }
}

/// The warning is not looked for, since ranks on a busy machine may not meet before so short a timeout.
#[test]
fn no_sum_is_wrong_up_to_the_end_of_a_script_whose_rank_dies_before_it_joins() {
    let jobs = ["true", AS_UNDER_SRUN].map(|launcher| {
        ["1:0:join:die", "1:1:join:die"].map(|at| {
            let (home, text) = (tempdir().unwrap(), format!("{launcher}; {OWN_STORES}; true"));
            let mut command = script("-n 3", home.path(), at, &text);
            (Job::start(command.env("COSCATTER_JOIN_TIMEOUT", "5s")), home)
        })
    });
    for (job, _home) in jobs.into_iter().flatten() {
        let ended = job.wait();
        let refusals = results(&ended).iter().filter(|it| it.starts_with("1 refused")).count();
        assert_no_wrong_sum(ended);
        assert_eq!(refusals, 2);
    }
}

#[test]
fn a_rank_that_ends_before_its_first_call_does_not_take_its_next_case_into_the_others_first() {
    // On that input the program panics, with the same command line as on any other.
    let text = OWN_STORES.replace("case_ $c", "case_ $([ $c$RANK = 11 ] && echo bad || echo $c)");
    for launcher in ["true", AS_UNDER_SRUN] {
        let (home, text) = (tempdir().unwrap(), format!("RANK=$COSCATTER_RANK; {launcher}; {text}"));
        assert_kept_apart(Job::start(&mut script("-n 3", home.path(), "", &text)), ANOTHER_CASE);
    }
}

#[test]
fn a_rank_whose_join_has_timed_out_does_not_take_its_next_case_into_the_others_first() {
    // Each rank has arguments of its own, and rank 2 is too late for rank 1.
    let text = "[ $RANK = 2 ] && until [ -e ~/late ]; do sleep 0.05; done; \
                (if [ $RANK = 1 ]; then export COSCATTER_JOIN_TIMEOUT=1s; fi; case_ 1 first-$RANK); \
                touch ~/late; case_ 10 second-$RANK";
    for launcher in ["true", &format!("{AS_UNDER_SRUN}; export COSCATTER_DURABILITY=bare")] {
        let (home, text) = (tempdir().unwrap(), format!("RANK=$COSCATTER_RANK; {launcher}; {text}"));
        assert_kept_apart(Job::start(&mut script("-n 3", home.path(), "", &text)), ANOTHER_CASE);
    }
}

#[test]
fn a_rank_whose_join_fails_at_once_does_not_take_its_next_case_into_the_others_first() {
    let text = "([ $COSCATTER_RANK = 1 ] && export NO_BUDGET=1; case_ 1 first-$COSCATTER_RANK); \
                case_ 10 second-$COSCATTER_RANK";
    let home = tempdir().unwrap();
    let mut job = Job::start(&mut script("-n 3", home.path(), "", text));
    assert_refused(next_result(&mut job), 1, "COSCATTER_BUDGET");
    assert_kept_apart(job, ANOTHER_CASE);
}

#[test]
fn ranks_that_have_all_given_up_a_case_join_in_the_next_whatever_their_arguments() {
    let text = "COSCATTER_STORE=/dev/null case_ 1 first-$COSCATTER_RANK; case_ 10 second-$COSCATTER_RANK";
    let home = tempdir().unwrap();
    let ended = Job::start(&mut script("-n 3", home.path(), "", text)).wait();
    assert_eq!((ended.code, results(&ended).pop()), (Some(0), Some("10 right")), "{ended:?}");
}

/// No code of the library has run in that case. So these are ranks of one job, with other arguments and disks.
#[test]
#[should_panic(expected = "two cases were summed")]
fn known_issue_a_rank_whose_script_passes_over_a_case_takes_the_next_into_the_others_first() {
    let text = "for c in 1 10; do [ $c$COSCATTER_RANK = 11 ] || COSCATTER_STORE=$HOME/$c case_ $c; done";
    let home = tempdir().unwrap();
    let mut job = Job::start(&mut script("-n 3", home.path(), "", text));
    assert!(!next_result(&mut job).contains("WRONG"), "two cases were summed");
}

/// Begins a script under `srun`, whose notes are at `$NOTES`. The next launch of scripts removes what is left there.
fn with_notes(text: &str) -> String {
    let name = "coscatter-cases-$(id -u)-$(stat -Lc %i /proc/self/ns/pid)-$$-$(cut -d' ' -f22 /proc/$$/stat)";
    format!("RANK=$COSCATTER_RANK; {AS_UNDER_SRUN}; NOTES=/dev/shm/{name}; {text}")
}

/// The link stands for another user's. A full `/dev/shm` does the same.
const DENY: &str = "ln -s /dev/null $NOTES";

#[test]
fn a_script_that_is_denied_its_notes_does_not_take_its_next_case_into_the_others_first() {
    let for_a_while = OWN_STORES.replace("; done", "; rm $NOTES; done");
    for text in [
        format!("{DENY}; {OWN_STORES}"),
        format!("{DENY}; {for_a_while}"),
        format!("[ $RANK = 1 ] || {DENY}; {OWN_STORES}"),
        // It can't be marked either.
        format!("{DENY}; prlimit --pid $$ --locks=100; {OWN_STORES}"),
        // Its file gets a second name.
        OWN_STORES.replace("; done", "; ln $NOTES $NOTES-$c; done"),
    ] {
        let home = tempdir().unwrap();
        let mut command = script("-n 3", home.path(), "1:1:join:die", &with_notes(&text));
        assert_kept_apart(Job::start(&mut command), ANOTHER_CASE);
    }
}

#[test]
fn a_script_that_is_denied_its_notes_runs_one_case_with_any_arguments_or_several_with_the_same() {
    let retried = "for try in 1 2; do COSCATTER_STORE=$HOME/$RANK case_ 1 $RANK && break; done";
    for (text, at, right) in [
        (retried, "", &["1 right"][..]),
        (retried, "1:1:join:die", &["1 right"]),
        (retried, "1:1:step:die", &["1 right"]),
        (OWN_STORES, "", &["1 right", "10 right"]),
    ] {
        for who in ["true", "[ $RANK = 1 ]"] {
            let (home, text) = (tempdir().unwrap(), with_notes(&format!("{who} && {DENY}; {text}")));
            let ended = Job::start(&mut script("-n 3 --hosts 3", home.path(), at, &text)).wait();
            assert_eq!((ended.code, &*results(&ended)), (Some(0), right), "{ended:?}");
        }
    }
}

/// The same mark is left if one rank has died in a case that the others still wait in.
#[test]
#[should_panic(expected = "they wait for each other")]
fn known_issue_ranks_with_their_own_commands_that_are_denied_their_notes_are_kept_from_their_second_case() {
    let text = with_notes(&format!("{DENY}; {}", OWN_STORES.replace("case_ $c", "case_ $c $RANK")));
    let home = tempdir().unwrap();
    let mut job = Job::start(&mut script("-n 3", home.path(), "", &text));
    assert_eq!(next_result(&mut job), "1 right");
    eventually("they hear of each other", || job.stderr().contains(ANOTHER_CASE) || job.has_ended());
    assert!(!job.stderr().contains(ANOTHER_CASE), "they wait for each other");
}

const LOSES_STORES: &str = "rm -rf ~/*/rank-$COSCATTER_RANK; \
    for c in 1 10; do COSCATTER_STORE=$HOME/$c case_ $c $COSCATTER_RANK || exit; done";

#[test]
fn a_restarted_script_that_has_lost_its_stores_does_not_take_its_first_case_into_the_others_second() {
    for (at, cause) in [("10:1:step:die", "had another command"), ("10:0:join:die", ANOTHER_CASE)] {
        let home = tempdir().unwrap();
        let mut job =
            Job::start(&mut script("-n 3 --hosts 3 --max-restarts 1", home.path(), at, LOSES_STORES));
        assert_eq!(next_result(&mut job), "1 right");
        assert_kept_apart(job, cause);
    }
}

#[test]
fn no_sum_is_wrong_up_to_the_end_of_a_restarted_script_that_has_lost_its_stores() {
    let text = format!("[ $COSCATTER_RESTARTS = 1 ] && export COSCATTER_JOIN_TIMEOUT=5s; {LOSES_STORES}");
    for at in ["10:1:step:die", "10:0:join:die"] {
        for text in [&text, &text.replace("$c $COSCATTER_RANK", "$c")] {
            let (home, options) = (tempdir().unwrap(), "-n 3 --hosts 3 --max-restarts 1 --grace 0s");
            let ended = Job::start(&mut script(options, home.path(), at, text)).wait();
            let results = Vec::from_iter(results(&ended).into_iter().map(|it| it.split(':').next()));
            assert_eq!(results, [Some("1 right"), Some("1 refused")], "{ended:?}");
        }
    }
}

#[test]
fn a_rebooted_machine_that_has_lost_its_stores_does_not_take_its_first_case_into_the_others_second() {
    let cases = [("10:2:step:die", "had another command", 14_009), ("10:2:join:die", ANOTHER_CASE, 14_010)];
    for (at, cause, port) in cases {
        let home = tempdir().unwrap();
        let options = shared(&home, port);
        let machine = |node| {
            let options = format!("-n 1 --nodes 3 --node {node} {options}");
            Job::start(&mut script(&options, home.path(), at, LOSES_STORES))
        };
        let [owner, _other] = [machine(0), machine(1)];
        assert_eq!(machine(2).wait().code, Some(137));
        assert_kept_apart(machine(2), cause);
        assert_no_wrong_sum(owner.end());
    }
}

#[test]
fn a_restarted_script_that_skips_its_finished_cases_goes_on_with_any_disk_and_arguments() {
    let text = "for c in 1 10; do [ $c$COSCATTER_RESTARTS = 11 ] && continue; \
                COSCATTER_STORE=$HOME/$c-$COSCATTER_RESTARTS case_ $c $COSCATTER_RANK-$COSCATTER_RESTARTS || exit; done";
    for at in ["10:1:step:die", "10:1:join:die"] {
        let home = tempdir().unwrap();
        let ended = Job::start(&mut script("-n 3 --hosts 3 --max-restarts 1", home.path(), at, text)).wait();
        assert_eq!((ended.code, results(&ended)), (Some(0), vec!["1 right", "10 right"]), "{ended:?}");
    }
}

#[test]
fn a_rank_that_has_once_died_before_its_join_is_not_joined_by_a_later_restart_of_the_last_case() {
    // Rank 0 gives the first case up, and is killed after the second, which it then runs again.
    let text = "if [ $COSCATTER_RANK = 1 ]; then case_ 1 1; until [ -e ~/late ]; do sleep 0.05; done; \
                elif [ $COSCATTER_RESTARTS = 0 ]; then COSCATTER_JOIN_TIMEOUT=1s case_ 1 1; touch ~/late; fi; \
                case_ 10 10; [ $COSCATTER_RANK$COSCATTER_RESTARTS = 00 ] && kill -9 $$; case_ 100 100";
    let home = tempdir().unwrap();
    let options = format!("-n 2 --hosts 2 --max-restarts 1 --store {}", home.path().display());
    let mut command = script(&options, home.path(), "1:1:join:die", text);
    let mut job = Job::start(command.env("COSCATTER_DURABILITY", "bare"));
    assert_refused(next_result(&mut job), 1, "");
    assert_eq!(next_result(&mut job), "10 right");
    assert_kept_apart(job, ANOTHER_CASE);
}

/// Each rank has commands of its own, and rank 1 has no notes of the second case, as after a reboot. After the `third`,
/// rank 0 is restarted and runs it again. Rank 1 fails to join the fourth, and tries once more.
fn miscounted(home: &Path, at: &str, third: &str) -> Job {
    let text = format!(
        "R=$COSCATTER_RANK; late() {{ until [ -e ~/$1 ]; do sleep 0.05; done; }}; \
         if [ $COSCATTER_RESTARTS = 1 ]; then late fourth; case_ 100 c$R; exit; fi; \
         case_ 1 a$R; (if [ $R = 1 ]; then unset CASES_OF_COSCATTER_RANK; fi; case_ 10 b$R); \
         INPUT=100 \"$0\" --exact rank --ignored --nocapture c$R & {third}; wait; touch ~/third-$R; \
         [ $R = 0 ] && kill -9 $$; late third-0; \
         (export COSCATTER_JOIN_TIMEOUT=1s; case_ 1000 d$R); touch ~/fourth; case_ 1000 d$R"
    );
    let options = format!("-n 2 --hosts 2 --max-restarts 1 --store {}", home.display());
    Job::start(script(&options, home, at, &text).env("COSCATTER_DURABILITY", "bare"))
}

#[test]
fn ranks_with_their_own_commands_check_their_numbers_by_a_closed_world_though_a_join_has_failed_since() {
    let home = tempdir().unwrap();
    assert_kept_apart(miscounted(home.path(), "", "true"), ANOTHER_CASE);
    assert!(home.path().join("fourth").exists());
}

/// The same notes are left if rank 1 has counted right, and its failed join has gone through on rank 0.
#[test]
#[should_panic(expected = "two cases were summed")]
fn known_issue_ranks_with_their_own_commands_that_have_miscounted_join_after_a_crash_and_a_failed_join() {
    let (home, third) = (tempdir().unwrap(), "late 100:0:close:wait; late 100:1:close:wait; kill -9 $!");
    assert_no_wrong_sum(miscounted(home.path(), "100:0:close:wait 100:1:close:wait", third).wait());
}

#[test]
fn a_script_that_repeats_a_case_after_its_close_does_not_join_the_others_next() {
    let text = "for c in 1 10; do case_ $c $c || case_ $c $c; done";
    for launcher in ["true", &format!("{AS_UNDER_SRUN}; export COSCATTER_DURABILITY=bare")] {
        let home = tempdir().unwrap();
        let mut job =
            Job::start(&mut script("-n 3", home.path(), "1:1:end:die", &format!("{launcher}; {text}")));
        assert_eq!(next_result(&mut job), "1 right");
        assert_kept_apart(job, ANOTHER_CASE);
    }
}

#[test]
fn a_master_that_agrees_with_both_does_not_join_a_rank_to_the_case_that_it_has_missed() {
    // In any order they stay apart. In this one the master holds the seed, and the other two never meet.
    let text = "case $COSCATTER_RANK in 0) COSCATTER_STORE=$HOME/1 case_ 1 master;; \
                1) sleep 2; COSCATTER_STORE=$HOME/1 case_ 1;; *) sleep 1; OWN;; esac";
    let (home, text) = (tempdir().unwrap(), text.replace("OWN", OWN_STORES));
    assert_kept_apart(Job::start(&mut script("-n 3", home.path(), "1:2:join:die", &text)), ANOTHER_CASE);
}

#[test]
fn a_process_without_a_script_does_not_take_its_next_case_into_the_others_first() {
    let home = tempdir().unwrap();
    std::fs::create_dir(home.path().join("1")).unwrap();
    std::fs::write(home.path().join("1/rank-1"), "no store").unwrap();
    // The shell passes for Slurm's daemon, so the program itself is the rank.
    let text = format!(
        "mkdir ~/bin-$$; cp /bin/sh ~/bin-$$/slurmstepd; {AS_UNDER_SRUN}; \
        ~/bin-$$/slurmstepd -c '$0 --exact cases::sweep --ignored --nocapture; exit' \"$0\""
    );
    assert_kept_apart(Job::start(&mut script("-n 3", home.path(), "", &text)), ANOTHER_CASE);
}

#[test]
#[ignore = "not a test: another starts it as its ranks"]
fn sweep() {
    for input in [1, 10].into_iter().filter(|_| std::env::var_os("SLURM_STEP_NUM_TASKS").is_some()) {
        let mut config = Config::from_env().unwrap();
        config.store = Some(Path::new(&std::env::var("HOME").unwrap()).join(input.to_string()));
        if World::join(config).and_then(|world| solve(&world, input)).is_ok() {
            return;
        }
    }
}

#[test]
fn a_rank_that_is_restarted_between_two_worlds_of_one_job_joins_the_second() {
    let text = "export COSCATTER_STORE=$HOME/disk-$COSCATTER_RANK; \
                [ $COSCATTER_RESTARTS = 1 ] || case_ 1 || exit; case_ 1";
    let home = tempdir().unwrap();
    let mut command = script("-n 3 --max-restarts 1", home.path(), "1:1:end:die", text);
    let ended = Job::start(command.env("COSCATTER_JOIN_TIMEOUT", "60s")).wait();
    assert_eq!((ended.code, results(&ended)), (Some(0), vec!["1 right"; 2]), "{ended:?}");
}

#[test]
fn a_restarted_script_runs_its_serial_tool_again() {
    let text =
        "(export COSCATTER_RANK=0 COSCATTER_SIZE=1; unset COSCATTER_KEY COSCATTER_SEEDS; case_ 5) && case_ 1";
    let home = tempdir().unwrap();
    let ended =
        Job::start(&mut script("-n 2 --hosts 2 --max-restarts 1", home.path(), "1:1:step:die", text)).wait();
    let count = |result| results(&ended).iter().filter(|it| **it == result).count();
    assert_eq!((ended.code, count("5 right"), count("1 right")), (Some(0), 3, 1), "{ended:?}");
}
