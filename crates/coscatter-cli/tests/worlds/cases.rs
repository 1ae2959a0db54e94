//! Scripts of several cases, in which a rank fails outside a world, or begins again.

use super::*;

const OWN_STORES: &str = "for c in 1 10; do COSCATTER_STORE=$HOME/$c named $c; done";

const UNCLOSED: &str = "this process has used this world's name";

fn bare_under_srun() -> String {
    format!("{SCRIPT_UNDER_SRUN}; export COSCATTER_DURABILITY=bare")
}

#[test]
fn a_rank_that_dies_before_it_joins_does_not_take_its_next_case_into_the_others_first() {
    for text in [OWN_STORES, &format!("{SCRIPT_UNDER_SRUN}; {OWN_STORES}")] {
        for at in ["1:0:join:die", "1:1:join:die"] {
            let home = tempdir().unwrap();
            assert_kept_apart(Job::start(&mut script("-n 3", home.path(), at, text)), ANOTHER_NAME);
        }
    }
}

/// The warning is not looked for, since ranks on a busy machine may not meet before so short a timeout.
#[test]
fn no_sum_is_wrong_up_to_the_end_of_a_script_whose_rank_dies_before_it_joins() {
    let jobs = ["true", SCRIPT_UNDER_SRUN].map(|launcher| {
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
    let text =
        OWN_STORES.replace("named $c", "COSCATTER_WORLD=$c case_ $([ $c$RANK = 11 ] && echo bad || echo $c)");
    for launcher in ["true", SCRIPT_UNDER_SRUN] {
        let (home, text) = (tempdir().unwrap(), format!("{launcher}; {text}"));
        assert_kept_apart(Job::start(&mut script("-n 3", home.path(), "", &text)), ANOTHER_NAME);
    }
}

#[test]
fn a_rank_whose_join_has_timed_out_does_not_take_its_next_case_into_the_others_first() {
    // Each rank has arguments of its own, and rank 2 is too late for rank 1.
    let text = "[ $RANK = 2 ] && until [ -e ~/late ]; do sleep 0.05; done; \
                (if [ $RANK = 1 ]; then export COSCATTER_JOIN_TIMEOUT=1s; fi; named 1 first-$RANK); \
                touch ~/late; named 10 second-$RANK";
    for launcher in ["true", &bare_under_srun()] {
        let (home, text) = (tempdir().unwrap(), format!("{launcher}; {text}"));
        assert_kept_apart(Job::start(&mut script("-n 3", home.path(), "", &text)), ANOTHER_NAME);
    }
}

#[test]
fn a_rank_whose_join_fails_at_once_does_not_take_its_next_case_into_the_others_first() {
    let text = "([ $COSCATTER_RANK = 1 ] && export NO_BUDGET=1; named 1 first-$RANK); named 10 second-$RANK";
    let home = tempdir().unwrap();
    let mut job = Job::start(&mut script("-n 3", home.path(), "", text));
    assert_refused(next_result(&mut job), 1, "COSCATTER_BUDGET");
    assert_kept_apart(job, ANOTHER_NAME);
}

#[test]
fn ranks_that_have_all_given_up_a_case_join_in_the_next_whatever_their_arguments() {
    let text = "COSCATTER_STORE=/dev/null named 1 first-$RANK; named 10 second-$RANK";
    let home = tempdir().unwrap();
    let ended = Job::start(&mut script("-n 3", home.path(), "", text)).wait();
    assert_eq!((ended.code, results(&ended).pop()), (Some(0), Some("10 right")), "{ended:?}");
}

#[test]
fn a_rank_whose_script_passes_over_a_case_does_not_take_the_next_into_the_others_first() {
    let (home, text) = (tempdir().unwrap(), "for c in 1 10; do [ $c$RANK = 11 ] || named $c; done");
    assert_kept_apart(Job::start(&mut script("-n 3", home.path(), "", text)), ANOTHER_NAME);
}

#[test]
fn only_the_process_that_a_launcher_has_started_joins_without_a_name() {
    let program = "\"$0\" --exact rank --ignored --nocapture";
    // Its parent has ended, so it has been adopted: under `coscatter run` by the very parent of the ranks.
    let detached = |how| {
        format!(
            "( {how} sh -c 'until [ -e ~/go-$RANK ]; do sleep 0.05; done; exec {program}' \"$0\" | tee ~/out-$RANK & ); \
             touch ~/go-$RANK; until grep -qs case: ~/out-$RANK; do sleep 0.05; done"
        )
    };
    let own_group = format!(
        "bash -c 'set -m; (until [ -e ~/go-$RANK ]; do sleep 0.05; done; exec {program} >~/out-$RANK) &' \"$0\"; \
         touch ~/go-$RANK; until grep -s case: ~/out-$RANK; do sleep 0.05; done"
    );
    for launcher in ["true", SCRIPT_UNDER_SRUN, SCRIPT_UNDER_TORCHRUN] {
        let start = |text: &str| {
            let text = format!(
                "{launcher}; unset COSCATTER_WORLD; export COSCATTER_DURABILITY=bare INPUT=1; {text}"
            );
            Job::start(&mut script("-n 2", tempdir().unwrap().path(), "", &text)).wait()
        };
        let children = [
            "case_ 1; true".into(),
            format!("timeout 60 {program}; true"),
            detached("setsid"),
            own_group.clone(),
        ];
        // Here it is our supervisor that adopts orphans, and not the first process, so the pretend agent can't be told from it.
        for text in &children[..if launcher == SCRIPT_UNDER_TORCHRUN { 2 } else { 4 }] {
            let ended = start(text);
            let refusals = results(&ended).iter().filter(|it| it.contains("COSCATTER_WORLD=main")).count();
            assert_eq!((refusals, results(&ended).len()), (2, 2), "{text}: {ended:?}");
        }
        let one_wrapped =
            format!("[ $RANK = 0 ] || exec {program}; COSCATTER_WORLD=main timeout 60 {program}; true");
        for text in [format!("exec env nice {program}"), one_wrapped] {
            let ended = start(&text);
            assert_eq!(results(&ended), ["1 right"], "{text}: {ended:?}");
        }
    }
}

/// Its agent has no name to know it by. Nor is it the script, which it may start again.
const SCRIPT_UNDER_TORCHRUN: &str = "[ $WORLD_SIZE ] || { \
    export RANK WORLD_SIZE=$COSCATTER_SIZE TORCHELASTIC_RUN_ID=7 MASTER_ADDR=localhost MASTER_PORT=1; \
    unset COSCATTER_RANK COSCATTER_SIZE LAUNCH_OF_COSCATTER; for attempt in ${ATTEMPTS:-1}; do sh -c \"$SCRIPT\" $0; done; exit; }";

#[test]
fn a_script_that_its_launcher_starts_again_under_the_same_id_may_use_its_ids_again() {
    let (home, text) = (tempdir().unwrap(), format!("{SCRIPT_UNDER_TORCHRUN}; case_ 1; true"));
    let mut command = script("-n 2", home.path(), "", &text);
    let ended = Job::start(command.env("ATTEMPTS", "1 2").env("COSCATTER_DURABILITY", "bare")).wait();
    assert_eq!(results(&ended), ["1 right"; 2], "{ended:?}");
}

/// They differ only in their environment. A shell may become its last case, and a case may have a session of its own.
#[test]
fn cases_that_nothing_tells_apart_are_refused_in_a_run_with_no_fault() {
    let program = "\"$0\" --exact rank --ignored --nocapture";
    for launcher in ["true", AS_UNDER_SRUN, SCRIPT_UNDER_SRUN, SCRIPT_UNDER_TORCHRUN] {
        for text in [
            "case_ 1; case_ 10".to_owned(),
            "for c in 1 10; do case_ $c >~/try-$RANK || COSCATTER_RESTARTS=1 case_ $c; [ $c = 10 ] || cat ~/try-$RANK; done".to_owned(),
            "export COSCATTER_WORLD=sweep; case_ 1 1; case_ 10 10".to_owned(),
            format!("case_ 1; export INPUT=10; exec {program}"),
            format!("for c in 1 10; do (TMPDIR=~/$c INPUT=$c timeout 60 setsid -w {program}); done"),
        ] {
            let (home, text) =
                (tempdir().unwrap(), format!("{launcher}; export COSCATTER_DURABILITY=bare; {text}"));
            let ended = Job::start(&mut script("-n 2", home.path(), "", &text)).wait();
            let (refused, others): (Vec<_>, Vec<_>) = results(&ended)
                .into_iter()
                .partition(|it| it.starts_with("10 refused") && it.contains(USED_NAME));
            assert_eq!((refused.len(), others), (2, vec!["1 right"]), "{ended:?}");
        }
    }
}

#[test]
fn a_crashed_ranks_next_case_that_nothing_tells_from_the_last_is_refused() {
    for (at, first) in [("1:1:step:die", "case_ 1"), ("", "([ $RANK = 1 ] && export NO_BUDGET=1; case_ 1)")] {
        let (home, text) = (tempdir().unwrap(), format!("{first}; case_ 10"));
        let ended = Job::start(&mut script("-n 3 --grace 0s", home.path(), at, &text)).wait();
        assert_refused(results(&ended).pop().unwrap().into(), 10, USED_NAME);
        assert_no_wrong_sum(ended);
    }
}

#[test]
fn ranks_with_their_own_arguments_run_case_after_case() {
    let home = tempdir().unwrap();
    for launcher in ["true", SCRIPT_UNDER_SRUN] {
        let text = format!(
            "{launcher}; for c in 1 10 100; do COSCATTER_WORLD=$c COSCATTER_STORE=$(mktemp -d) case_ $c $RANK; done"
        );
        let ended = Job::start(&mut script("-n 3", home.path(), "", &text)).wait();
        assert_eq!(results(&ended), ["1 right", "10 right", "100 right"], "{ended:?}");
    }
}

#[test]
fn a_launcher_inside_a_rank_is_no_part_of_its_own_ranks_scripts() {
    let inner =
        format!("{} run -n 2 -- \"$0\" --exact rank --ignored --nocapture", env!("CARGO_BIN_EXE_coscatter"));
    let (home, text) = (
        tempdir().unwrap(),
        format!("cd ~; unset COSCATTER_WORLD; for c in 1 10; do INPUT=$c {inner}; done"),
    );
    let ended = Job::start(&mut script("-n 1", home.path(), "", &text)).wait();
    assert_eq!(results(&ended), ["1 right", "10 right"], "{ended:?}");
}

/// Runs a script with a `/dev/shm` of its own, mounted with these options, and lists what is left there.
fn with_own_shm(options: &str, at: &str, text: &str) -> Option<Ended> {
    let home = tempdir().unwrap();
    let mount = format!("mount -t tmpfs -o {options} none /dev/shm || exit; \"$@\"; ls /dev/shm");
    Some(Job::start(&mut with_own_mounts(&mount, &script("-n 3 --hosts 3", home.path(), at, text))?).wait())
}

#[test]
fn a_script_that_cannot_record_its_ids_joins_nothing_and_coscatter_run_keeps_the_records_itself() {
    for options in ["ro", "nr_inodes=1"] {
        let Some(ended) =
            with_own_shm(options, "1:1:join:die", &format!("{SCRIPT_UNDER_SRUN}; {OWN_STORES}"))
        else {
            return;
        };
        assert_eq!(results(&ended).len(), 5, "{ended:?}");
        assert!(results(&ended).iter().all(|it| it.contains("refused: recording in /dev/shm")), "{ended:?}");
        let text = format!("{}; only 1", bare_under_srun());
        assert_eq!(results(&with_own_shm(options, "", &text).unwrap()), ["1 right"]);
        let ended = with_own_shm(options, "", "case_ 1; case_ 10; true").unwrap();
        assert_eq!(
            (ended.stdout.matches("1 right").count(), ended.stdout.matches(USED_NAME).count()),
            (1, 3)
        );
    }
}

#[test]
fn the_records_need_no_room_and_end_with_the_launch() {
    let fill = "[ $RANK = 0 ] && { cat /dev/zero >/dev/shm/filler; touch ~/full; }; \
                until [ -e ~/full ]; do sleep 0.05; done";
    let text = format!(
        "{SCRIPT_UNDER_SRUN}; {fill}; {OWN_STORES}; ls /dev/shm | grep -q coscatter-id && echo recorded"
    );
    let Some(ended) = with_own_shm("size=4k", "", &text) else { return };
    assert_eq!(results(&ended), ["1 right", "10 right"], "{ended:?}");
    assert!(ended.stdout.contains("recorded") && !ended.stdout.contains("coscatter-id"), "{ended:?}");
}

#[test]
fn a_launch_is_not_refused_the_ids_of_an_earlier_one_that_had_its_name_key_and_seeds() {
    let home = tempdir().unwrap();
    let options = format!("-n 2 {}", shared(&home, 14_014));
    let text = format!(
        "{SCRIPT_UNDER_SRUN}; export COSCATTER_DURABILITY=bare; case_ 1; touch ~/closed-$RANK; sleep $STAY"
    );
    let launch = |stay| Job::start(script(&options, home.path(), "", &text).env("STAY", stay));
    // The first launch's scripts are still there, and so are their records.
    let mut first = launch("600");
    assert_eq!(next_result(&mut first), "1 right");
    eventually("its world has closed", || {
        home.path().join("closed-0").exists() && home.path().join("closed-1").exists()
    });
    assert_eq!(results(&launch("0").wait()), ["1 right"]);
}

const LOSES_STORES: &str = "rm -rf ~/*/rank-$COSCATTER_RANK; \
    for c in 1 10; do COSCATTER_STORE=$HOME/$c named $c $COSCATTER_RANK || exit; done";

#[test]
fn a_restarted_script_that_has_lost_its_stores_does_not_take_its_first_case_into_the_others_second() {
    for (at, cause) in [("10:1:step:die", ANOTHER_NAME), ("10:0:join:die", ANOTHER_NAME)] {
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
        let (home, options) = (tempdir().unwrap(), "-n 3 --hosts 3 --max-restarts 1 --grace 0s");
        let ended = Job::start(&mut script(options, home.path(), at, &text)).wait();
        let results = Vec::from_iter(results(&ended).into_iter().map(|it| it.split(':').next()));
        assert_eq!(results, [Some("1 right"), Some("1 refused")], "{ended:?}");
    }
}

#[test]
fn a_rebooted_machine_that_has_lost_its_stores_does_not_take_its_first_case_into_the_others_second() {
    let cases = [("10:2:step:die", ANOTHER_NAME, 14_009), ("10:2:join:die", ANOTHER_NAME, 14_010)];
    for (at, cause, port) in cases {
        let home = tempdir().unwrap();
        let options = format!("{} --job {}", shared(&home, port), common::job_in(home.path()));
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
                COSCATTER_STORE=$HOME/$c-$COSCATTER_RESTARTS named $c $COSCATTER_RANK-$COSCATTER_RESTARTS || exit; done";
    for at in ["10:1:step:die", "10:1:join:die"] {
        let home = tempdir().unwrap();
        let ended = Job::start(&mut script("-n 3 --hosts 3 --max-restarts 1", home.path(), at, text)).wait();
        assert_eq!((ended.code, results(&ended)), (Some(0), vec!["1 right", "10 right"]), "{ended:?}");
    }
}

#[test]
fn a_rank_that_has_once_died_before_its_join_is_not_joined_by_a_later_restart_of_the_last_case() {
    // Rank 0 gives the first case up, and is killed after the second, which it then runs again.
    let text = "if [ $COSCATTER_RANK = 1 ]; then named 1 1; until [ -e ~/late ]; do sleep 0.05; done; \
                elif [ $COSCATTER_RESTARTS = 0 ]; then COSCATTER_JOIN_TIMEOUT=1s named 1 1; touch ~/late; fi; \
                named 10 10; [ $COSCATTER_RANK$COSCATTER_RESTARTS = 00 ] && kill -9 $$; named 100 100";
    let home = tempdir().unwrap();
    let options = "-n 2 --hosts 2 --max-restarts 1";
    let mut command = script(options, home.path(), "1:1:join:die", text);
    let mut job = Job::start(command.env("COSCATTER_DURABILITY", "bare"));
    assert_refused(next_result(&mut job), 1, "");
    assert_eq!(next_result(&mut job), "10 right");
    assert_kept_apart(job, ANOTHER_NAME);
}

/// Each rank has commands of its own. After the third case, closed or not, rank 0 is restarted and runs it again. Rank 1
/// fails to join the fourth, and tries once more.
#[test]
fn a_rank_that_runs_a_case_again_after_a_crash_does_not_join_one_that_tries_the_next_again() {
    let crash = "late 100:0:close:wait; late 100:1:close:wait; kill -9 $!";
    for (at, third) in [("", "true"), ("100:0:close:wait 100:1:close:wait", crash)] {
        let text = format!(
            "R=$RANK; late() {{ until [ -e ~/$1 ]; do sleep 0.05; done; }}; \
             if [ $COSCATTER_RESTARTS = 1 ]; then late fourth; named 100 c$R; exit; fi; named 1 a$R; named 10 b$R; \
             COSCATTER_WORLD=100 INPUT=100 \"$0\" --exact rank --ignored --nocapture c$R & {third}; wait; touch ~/third-$R; \
             [ $R = 0 ] && kill -9 $$; late third-0; \
             (export COSCATTER_JOIN_TIMEOUT=1s; named 1000 d$R); touch ~/fourth; COSCATTER_RESTARTS=1 named 1000 d$R"
        );
        let home = tempdir().unwrap();
        let options = "-n 2 --hosts 2 --max-restarts 1";
        let job = Job::start(script(options, home.path(), at, &text).env("COSCATTER_DURABILITY", "bare"));
        eventually("the fourth case has failed", || home.path().join("fourth").exists());
        assert_kept_apart(job, ANOTHER_NAME);
    }
}

#[test]
fn a_script_that_repeats_a_case_after_its_close_does_not_join_the_others_next() {
    for (launcher, case) in [("true", "named $c"), (&bare_under_srun(), "named $c")] {
        let text = format!("for c in 1 10; do {case} || COSCATTER_RESTARTS=1 {case}; done");
        let home = tempdir().unwrap();
        let mut job =
            Job::start(&mut script("-n 3", home.path(), "1:1:end:die", &format!("{launcher}; {text}")));
        assert_eq!(next_result(&mut job), "1 right");
        assert_kept_apart(job, ANOTHER_NAME);
    }
}

#[test]
fn a_master_does_not_join_a_rank_to_the_case_that_it_has_missed() {
    // In any order they stay apart. In this one the master holds the seed, and the other two never meet.
    let text = "case $COSCATTER_RANK in 0) named 1 master;; 1) sleep 2; named 1;; *) sleep 1; named 1; named 10;; esac";
    let home = tempdir().unwrap();
    assert_kept_apart(Job::start(&mut script("-n 3", home.path(), "1:2:join:die", text)), ANOTHER_NAME);
}

#[test]
fn a_process_without_a_script_does_not_take_its_next_case_into_the_others_first() {
    let home = tempdir().unwrap();
    std::fs::create_dir(home.path().join("1")).unwrap();
    std::fs::write(home.path().join("1/rank-1"), "no store").unwrap();
    let text = format!("{SCRIPT_UNDER_SRUN}; exec \"$0\" --exact cases::sweep --ignored --nocapture");
    assert_kept_apart(Job::start(&mut script("-n 3", home.path(), "", &text)), UNCLOSED);
}

#[test]
fn a_process_that_drops_its_world_does_not_take_its_next_case_for_a_restart() {
    let (home, text) =
        (tempdir().unwrap(), "exec \"$0\" --exact cases::careless_sweep --ignored --nocapture");
    assert_kept_apart(Job::start(&mut script("-n 3 --hosts 3", home.path(), "", text)), UNCLOSED);
}

#[test]
fn a_process_that_tries_its_case_again_does_not_join_others_that_have_given_it_up() {
    let (home, text) = (tempdir().unwrap(), "exec \"$0\" --exact cases::parting_sweep --ignored --nocapture");
    let ended = Job::start(&mut script("-n 3", home.path(), "", text)).wait();
    assert_eq!(ended.stderr.matches(UNCLOSED).count(), 3, "{ended:?}");
    assert_no_wrong_sum(ended);
}

/// All drop their first world. Then rank 1 means that case again, and the others the next.
#[test]
#[ignore = "not a test: another starts it as its ranks"]
fn parting_sweep() {
    if std::env::var_os("SCRIPT").is_some() {
        let mut config = Config::from_env().unwrap();
        config.durability = coscatter::Durability::Bare;
        World::join(config.clone()).unwrap().refuse("all have joined");
        let input = if config.rank == 1 { 1 } else { 10 };
        _ = World::join(config)
            .and_then(|world| solve(&world, input))
            .inspect_err(|error| eprintln!("{error}"));
    }
}

/// Rank 1 gives its first case up after the join, and goes on.
#[test]
#[ignore = "not a test: another starts it as its ranks"]
fn careless_sweep() {
    for input in [1, 10].into_iter().filter(|_| std::env::var_os("SCRIPT").is_some()) {
        let world = World::join(Config::from_env().unwrap()).unwrap_or_else(|error| panic!("{error}"));
        while (input, world.rank()) != (1, 1) && solve(&world, input).is_err() {
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

#[test]
#[ignore = "not a test: another starts it as its ranks"]
fn sweep() {
    for input in [1, 10].into_iter().filter(|_| std::env::var_os("SLURM_STEP_NUM_TASKS").is_some()) {
        let mut config = Config::from_env().unwrap();
        config.store = Some(Path::new(&std::env::var("HOME").unwrap()).join(input.to_string()));
        match World::join(config).and_then(|world| solve(&world, input)) {
            Ok(()) => return,
            Err(error) => eprintln!("{error}"),
        }
    }
}

#[test]
fn a_rank_that_is_restarted_between_two_worlds_of_one_job_joins_the_second() {
    let text = "export COSCATTER_STORE=$HOME/disk-$COSCATTER_RANK; \
                [ $COSCATTER_RESTARTS = 1 ] || named 1 || exit; \
                COSCATTER_STORE=$COSCATTER_STORE/second COSCATTER_WORLD=second case_ 1";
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
