//! A store is one world's. Other cases that are given the same folder are refused it.

use super::*;

fn with_store(ranks: u32, home: &TempDir, at: &str, text: &str) -> Ended {
    let options = format!("-n {ranks} --store {}/results", home.path().display());
    Job::start(&mut script(&options, home.path(), at, text)).wait()
}

/// The first case has its sum, and the second is refused on all its `ranks`.
fn assert_second_refused(ended: &Ended, ranks: usize, cause: &str) {
    let (refused, others): (Vec<_>, Vec<_>) =
        results(ended).into_iter().partition(|it| it.starts_with("10 refused") && it.contains(cause));
    assert_eq!((refused.len(), others), (ranks, vec!["1 right"]), "{ended:?}");
}

#[test]
fn the_second_case_of_a_loop_is_refused_the_named_store_of_the_first_in_that_launch_and_the_next() {
    let home = tempdir().unwrap();
    let job = common::job_in(&home.path().join("results"));
    for text in ["named 1; named 10", "named 10; named 1"] {
        let text = &format!("export COSCATTER_JOB={job}; {text}");
        assert_second_refused(&with_store(2, &home, "", text), 2, "set COSCATTER_WORLD=1.");
    }
}

#[test]
fn cases_without_names_do_not_share_a_named_store_within_a_launch() {
    let under_srun = format!("{SCRIPT_UNDER_SRUN}; export COSCATTER_STORE=~/results; case_ 1 1; case_ 10 10");
    for (ranks, text) in [(2, "case_ 1 1; case_ 10 10"), (2, &under_srun), (1, "case_ 1; only 10")] {
        assert_second_refused(&with_store(ranks as u32, &tempdir().unwrap(), "", text), ranks, USED_NAME);
    }
}

#[test]
fn a_program_that_becomes_its_next_case_by_exec_does_not_resume_its_first() {
    assert_second_refused(&with_store(2, &tempdir().unwrap(), "", "export THEN=10; only 1"), 2, USED_NAME);
}

#[test]
fn a_world_of_one_does_not_resume_the_crashed_case_before_it_in_the_default_store() {
    let home = tempdir().unwrap();
    let text = "case_ 1 && exit; case_ 10; COSCATTER_RESTARTS=1 case_ 10; kill -9 $$";
    let ended = Job::start(&mut script("-n 1 --max-restarts 1", home.path(), "1:0:step:die", text)).wait();
    assert_second_refused(&ended, 2, "raise COSCATTER_RESTARTS");
}

#[test]
fn the_small_worlds_of_two_ranks_do_not_share_a_named_store() {
    let nested = format!("{} run -n 1 --", common::COSCATTER);
    let srun = &*format!("unset LAUNCHED_COSCATTER_RANK; {SCRIPT_UNDER_SRUN}");
    let alone = "env COSCATTER_RANK=0 COSCATTER_SIZE=1";
    for (launcher, how) in [("true", alone), (srun, alone), ("true", &nested), (srun, &nested)] {
        let text = format!(
            "{launcher}; export COSCATTER_STORE=~/results INPUT=1; \
             [ $RANK = 0 ] || {{ INPUT=10; until [ -e ~/done ]; do sleep 0.05; done; }}; \
             {how} \"$0\" --exact rank --ignored --nocapture; touch ~/done"
        );
        assert_second_refused(&with_store(2, &tempdir().unwrap(), "", &text), 1, "set COSCATTER_JOB=");
    }
}

#[test]
fn the_tasks_of_a_job_array_do_not_share_a_named_store() {
    let home = tempdir().unwrap();
    let task = |id: &str, more: &str| {
        let options = format!("-n 2 --store {} {more}", home.path().display());
        let mut command = script(&options, home.path(), "", "only $SLURM_ARRAY_TASK_ID");
        next_result(&mut Job::start(command.env("SLURM_ARRAY_TASK_ID", id)))
    };
    assert_eq!(task("1", ""), "1 right");
    let job = common::job_in(home.path());
    assert_refused(task("10", ""), 10, &format!("set COSCATTER_JOB={job}."));
    assert_eq!(task("1", &format!("--job {job}")), "1 right");
}

#[test]
fn a_variable_that_asks_for_a_bare_world_does_not_override_a_store_or_a_resize() {
    let home = tempdir().unwrap();
    for option in [&format!("--store {}", home.path().display()), "--resize"] {
        let mut command = script(&format!("-n 1 {option}"), home.path(), "", "only 1");
        let mut job = Job::start(command.env("COSCATTER_DURABILITY", "bare"));
        assert_refused(next_result(&mut job), 1, "unset one of them");
    }
}
