//! Two launches stay apart, though they have the same key, seeds and program. So do a rank and its subprocesses.

use super::*;

#[test]
fn a_second_launcher_of_all_ranks_takes_none_from_the_first() {
    let home = tempdir().unwrap();
    let options = format!("-n 2 {}", shared(&home, 14_040));
    let launch = |text| Job::start(&mut script(&options, home.path(), "1:0:step:wait", text));
    let (first, mark) = (launch("only 1"), home.path().join("1:0:step:wait"));
    eventually("the first is running", || mark.exists());
    let mut second = launch("[ $RANK = 0 ] || only 10");
    eventually("one of them gives up", || second.has_ended() || first.stderr().contains("rank 1 ended"));
    std::fs::remove_file(mark).unwrap();
    assert_eq!(results(&first.wait()), ["1 right"]);
    assert_refused(next_result(&mut second), 10, "of another job");
}

#[test]
fn the_next_case_on_a_lost_machine_takes_no_rank_and_the_jobs_id_does_from_any_store_folder_and_allocation() {
    let home = tempdir().unwrap();
    let (options, job) = (shared(&home, 14_041), common::job_in(&home.path().join("first")));
    let machine = |node, more: &str, input| {
        let options = format!("-n 1 --nodes 3 --node {node} {options} {more}");
        let mut command = script(&options, home.path(), "1:2:step:die", &format!("only {input}"));
        command.current_dir(&home).env("SLURM_JOB_ID", "1").env("COSCATTER_JOB", &job);
        command
    };
    let [owner, _other] = [0, 1].map(|node| Job::start(&mut machine(node, "--store first", 1)));
    assert_eq!(Job::start(&mut machine(2, "--store lost", 1)).wait().code, Some(137));
    std::fs::remove_dir_all(home.path().join("lost")).unwrap();
    let next = format!("--store lost --job {}", common::job_in(&home.path().join("next")));
    assert_refused(results(&Job::start(&mut machine(2, &next, 10)).wait()).concat(), 10, "of another job");
    let mut replacement = machine(2, "--store ../third", 1);
    let _replacement =
        Job::start(replacement.current_dir(home.path().join("first")).env("SLURM_JOB_ID", "2"));
    assert_eq!(results(&owner.wait()), ["1 right"]);
}

#[test]
fn the_same_command_replaces_a_machine_that_has_lost_its_disk() {
    let home = tempdir().unwrap();
    let options = one_job(&home, 14_042);
    let machine = |node| {
        Job::start(&mut script(
            &format!("-n 1 --nodes 3 --node {node} {options}"),
            home.path(),
            "1:2:step:die",
            "only 1",
        ))
    };
    let [owner, _other] = [0, 1].map(machine);
    assert_eq!([machine(2).wait().code, machine(2).wait().code], [Some(137), Some(0)]);
    assert_eq!(results(&owner.wait()), ["1 right"]);
}

#[test]
fn a_launch_that_its_launcher_does_not_tell_from_others_needs_an_id() {
    let torch = "RANK=$R WORLD_SIZE=2 MASTER_ADDR=localhost MASTER_PORT=29500";
    for variables in [
        torch,
        &format!("{torch} TORCHELASTIC_RUN_ID=none LOCAL_WORLD_SIZE=1"),
        "PMI_RANK=$R PMI_SIZE=2",
        "PMI_RANK=$R PMI_SIZE=2 MPI_LOCALNRANKS=1 PMI_SPAWNED=1",
    ] {
        let home = tempdir().unwrap();
        // A copy of the shell passes for the proxy of MPICH, which names all jobs that are not spawned.
        let text = format!(
            "[ $R ] || {{ export R=$RANK; unset RANK COSCATTER_RANK COSCATTER_SIZE LAUNCH_OF_COSCATTER; export {variables}; \
             mkdir ~/$R; cp /bin/sh ~/$R/hydra_pmi_proxy; \
             exec ~/$R/hydra_pmi_proxy -c 'sh -c \"$SCRIPT\" $0; exit' $0 --control-port n:1; }}; named 10; COSCATTER_JOB=tide named 1"
        );
        let ended =
            Job::start(script("-n 2", home.path(), "", &text).env("COSCATTER_DURABILITY", "bare")).wait();
        let (refused, others): (Vec<_>, Vec<_>) =
            results(&ended).into_iter().partition(|it| it.contains("COSCATTER_JOB: is needed"));
        assert_eq!((refused.len(), others), (2, vec!["1 right"]), "{variables}: {ended:?}");
    }
}

#[test]
fn ranks_that_have_all_run_their_command_without_a_join_meet_and_take_one_back_that_has_not() {
    let (home, text) = (tempdir().unwrap(), "case_ 5; case_ 1 || COSCATTER_RESTARTS=1 case_ 1");
    let at = "5:0:join:die 5:1:join:die 5:2:join:die 1:1:step:die";
    let ended = Job::start(&mut script("-n 3 --hosts 3", home.path(), at, text)).wait();
    assert_eq!((ended.code, results(&ended)), (Some(0), vec!["1 right"]), "{ended:?}");
}

/// Runs the cases in `CASES`, one after the other, under the default name.
#[test]
#[ignore = "not a test: others start it as their ranks"]
fn unnamed_sweep() {
    for input in std::env::var("CASES").unwrap_or_default().split_whitespace() {
        match World::join(Config::from_env().unwrap()) {
            Ok(world) => solve(&world, input.parse().unwrap()).unwrap(),
            Err(error) => return println!("\ncase: {input} refused: {error}"),
        }
    }
}

fn sweep(cases_of_rank_0: &str, cases_of_rank_1: &str) -> Ended {
    let text = format!(
        "export CASES='{cases_of_rank_0}'; [ $RANK = 0 ] || CASES='{cases_of_rank_1}'; \
         exec \"$0\" --exact launches::unnamed_sweep --ignored --nocapture"
    );
    Job::start(&mut script("-n 2", tempdir().unwrap().path(), "", &text)).wait()
}

#[test]
fn a_second_join_of_a_process_needs_a_name_since_its_rank_may_have_passed_over_a_case() {
    let ended = sweep("1 10", "1 100");
    assert_eq!(
        (ended.stdout.matches("1 right").count(), ended.stdout.matches(USED_NAME).count()),
        (1, 2),
        "{ended:?}"
    );
}

/// Both ranks do just what they would do in one case whose inputs differ. So no rule can tell: it is a limit.
#[test]
#[should_panic(expected = "two cases were summed")]
fn within_one_process_a_rank_that_passes_over_the_very_first_of_its_unnamed_cases_takes_the_next_to_the_others()
 {
    assert_no_wrong_sum(sweep("1 10", "10"));
}

#[test]
fn ranks_whose_wrapper_clears_the_environment_are_refused_until_they_say_that_they_are_alone() {
    let program = "INPUT=1 \"$0\" --exact rank --ignored --nocapture";
    for launcher in ["true", SCRIPT_UNDER_SRUN] {
        let (home, text) = (
            tempdir().unwrap(),
            format!(
                "{launcher}; env -i {program}; env -i COSCATTER_RANK=0 COSCATTER_SIZE=1 {program}; exec env -i {program}"
            ),
        );
        let ended = Job::start(&mut script("-n 2 --grace 100s", home.path(), "", &text)).wait();
        let refusals = ended.stderr.matches("has none of its variables").count();
        assert_eq!((refusals, results(&ended)), (4, vec!["1 right"; 2]), "{ended:?}");
    }
}

#[test]
fn a_process_that_a_rank_has_left_in_the_background_does_not_take_its_place() {
    let home = tempdir().unwrap();
    // Its parent has ended by the time that it joins, so the rank is not among its ancestors.
    let text = "[ $RANK = 0 ] || ( (until [ -e ~/1:1:step:wait ]; do sleep 0.05; done; only 10) & ); only 1";
    let mut command = script("-n 2", home.path(), "1:1:step:wait", text);
    let mut job = Job::start(command.env("COSCATTER_DURABILITY", "bare"));
    assert_refused(next_result(&mut job), 10, "running as that rank");
    std::fs::remove_file(home.path().join("1:1:step:wait")).unwrap();
    assert_eq!(results(&job.wait()), ["1 right"]);
}

#[test]
fn a_ranks_other_worlds_tell_its_launcher_nothing() {
    let count =
        format!("echo case: $(grep -cm1 Joined \"${}\") joined", coscatter::observe::Logbook::VARIABLE);
    let text = format!("[ $RANK = 1 ] && only 1; ({TOOL}); {count}; case_ 1; {count}");
    let ended = Job::start(&mut script("-n 2 --max-restarts 1", tempdir().unwrap().path(), "", &text)).wait();
    assert_eq!(results(&ended), ["5 right", "0 joined", "1 right", "1 joined"], "{ended:?}");
}
