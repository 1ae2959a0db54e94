//! A start without an id is a new job, and one with an id begins its job once.

use super::*;
use std::collections::BTreeMap;

const NOT_BEGUN: &str = "begins only once";

fn new(folder: &Path) -> Ended {
    Job::start(Command::new(common::COSCATTER).arg("new").arg(folder)).wait()
}

fn launch(home: &TempDir, options: &str, input: u64) -> Ended {
    let mut command =
        script(&format!("-n 2 --store results {options}"), home.path(), "", &format!("only {input}"));
    Job::start(command.current_dir(home)).wait()
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = folder.read_dir().unwrap().map(|it| it.unwrap().path());
    paths
        .flat_map(
            |it| if it.is_dir() { files(&it) } else { [(it.clone(), std::fs::read(it).unwrap())].into() },
        )
        .collect()
}

#[test]
fn a_second_launch_is_refused_the_store_of_the_first_and_the_command_that_it_prints_resumes() {
    let home = tempdir().unwrap();
    let store = home.path().join("results");
    assert_eq!(results(&launch(&home, "", 1)), ["1 right"]);
    let (job, before) = (common::job_in(&store), files(&store));
    let (refused, not_made) = (launch(&home, "", 1), new(&store));
    let cure = format!("set COSCATTER_JOB={job}.");
    assert_refused(results(&refused)[0].into(), 1, &cure);
    assert!(not_made.stdout.is_empty() && not_made.stderr.contains(&cure), "{not_made:?}");
    assert!(files(&store) == before);
    let (_, command) = refused.stderr.split_once("To resume it:").unwrap();
    let resumed = Job::start(Command::new("sh").args(["-c", command]).current_dir(&home)).wait();
    assert!(results(&resumed) == ["1 right"] && resumed.stderr.contains("resuming"), "{resumed:?}");
}

#[test]
fn no_job_is_made_on_stores_that_record_no_id_since_it_would_resume_them() {
    let home = tempdir().unwrap();
    let old = concat!(env!("CARGO_MANIFEST_DIR"), "/../coscatter/tests/stores/0.1.0");
    assert!(Command::new("cp").args(["-r", old, "results"]).current_dir(&home).status().unwrap().success());
    let before = files(home.path());
    let not_made = new(&home.path().join("results"));
    assert!(not_made.stdout.is_empty() && not_made.stderr.contains("set COSCATTER_JOB to"), "{not_made:?}");
    assert!(files(home.path()) == before);
}

#[test]
fn an_id_begins_its_job_once_and_only_in_the_folder_that_it_was_made_for() {
    let home = tempdir().unwrap();
    let elsewhere = format!("--job {}", new(&home.path().join("other")).stdout.trim());
    assert_refused(results(&launch(&home, &elsewhere, 1))[0].into(), 1, NOT_BEGUN);
    let job = format!("--job {}", new(&home.path().join("results")).stdout.trim());
    assert_eq!(results(&launch(&home, &job, 1)), ["1 right"]);
    for emptied in ["results/rank-0 results/rank-1", "results"] {
        assert!(
            Command::new("rm")
                .arg("-r")
                .args(emptied.split(' '))
                .current_dir(&home)
                .status()
                .unwrap()
                .success()
        );
        assert_refused(results(&launch(&home, &job, 10))[0].into(), 10, NOT_BEGUN);
    }
}

#[test]
fn ranks_that_their_launcher_restarts_on_emptied_stores_do_not_begin_again() {
    let home = tempdir().unwrap();
    let text = "[ $COSCATTER_RESTARTS = 0 ] || rm -r $COSCATTER_STORE/rank-0; only 1";
    let ended = Job::start(&mut script("-n 1 --max-restarts 1", home.path(), "1:0:step:die", text)).wait();
    assert_refused(results(&ended).concat(), 1, NOT_BEGUN);
}

#[test]
fn a_launcher_that_has_drawn_the_id_does_not_begin_again_once_the_whole_store_is_deleted() {
    for hides in ["", "unset LEDGER_OF_COSCATTER_LAUNCHER;"] {
        let home = tempdir().unwrap();
        let text = format!("{hides} [ $COSCATTER_RESTARTS = 0 ] || rm -r $COSCATTER_STORE; only 1");
        let ended =
            Job::start(&mut script("-n 1 --max-restarts 1", home.path(), "1:0:step:die", &text)).wait();
        assert_refused(results(&ended).concat(), 1, NOT_BEGUN);
    }
}

#[test]
fn a_rank_0_that_is_restarted_before_its_job_has_begun_still_begins_it() {
    let (home, text) = (tempdir().unwrap(), "[ $COSCATTER_RESTARTS = 1 ] || kill -9 $$; only 1");
    assert_eq!(
        results(&Job::start(&mut script("-n 2 --max-restarts 1", home.path(), "", text)).wait()),
        ["1 right"]
    );
}

#[test]
fn of_two_starts_of_one_id_that_have_both_opened_their_subfolders_one_begins() {
    let home = tempdir().unwrap();
    let job = common::job_in(&home.path().join("results"));
    // Neither can begin until both ranks 0 have read the permit.
    let waits = "until [ -e ~/results/1/rank-0/job ] && [ -e ~/results/10/rank-0/job ]; do sleep 0.01; done; sleep 0.5";
    let jobs = [1, 10].map(|input| {
        let options = format!("-n 2 --job {job} --store {}/results/{input}", home.path().display());
        Job::start(&mut script(
            &options,
            home.path(),
            "",
            &format!("[ $RANK = 0 ] || {{ {waits}; }}; only {input}"),
        ))
    });
    let ended = jobs.map(Job::wait);
    let said = ended.each_ref().map(|it| results(it).concat());
    assert_eq!(said.iter().filter(|it| it.ends_with(" right")).count(), 1, "{ended:?}");
    assert_eq!(said.iter().filter(|it| it.contains(NOT_BEGUN)).count(), 1, "{ended:?}");
}

#[test]
fn a_rank_that_is_refused_its_store_tells_the_others() {
    let home = tempdir().unwrap();
    launch(&home, "", 1);
    let text = "[ $RANK = 0 ] || export COSCATTER_STORE=~/results; export COSCATTER_JOIN_TIMEOUT=1h; only 10";
    let options = format!("-n 2 --grace 1h --store {}/empty", home.path().display());
    let ended = Job::start(&mut script(&options, home.path(), "", text)).wait();
    assert_eq!(results(&ended).iter().filter(|it| it.contains("belongs to the job")).count(), 2, "{ended:?}");
}

#[test]
fn a_recovery_spends_a_permit_that_a_crash_has_left_unspent() {
    let home = tempdir().unwrap();
    let store = home.path().join("results");
    let job = format!("--job {}", common::job_in(&store));
    let marks =
        || Vec::from_iter(files(&store).into_keys().filter(|it| it.to_string_lossy().contains("/begun-")));
    launch(&home, &job, 1);
    let [mark] = marks().try_into().unwrap();
    std::fs::remove_dir_all(mark.parent().unwrap()).unwrap();
    assert_eq!((results(&launch(&home, &job, 1)), marks()), (vec!["1 right"], vec![mark]));
}

#[test]
fn the_id_alone_resumes_a_job_in_the_default_store() {
    let home = tempdir().unwrap();
    let start =
        |options: &str| Job::start(&mut script(options, home.path(), "1:1:step:die", "only 1")).wait();
    let said = start("-n 2 --grace 0s").stderr;
    let job = said.split_once("COSCATTER_JOB=").unwrap().1.split(' ').next().unwrap();
    let resumed = start(&format!("-n 2 --job {job}"));
    assert!(results(&resumed) == ["1 right"] && resumed.stderr.contains("resuming"), "{resumed:?}");
    assert_refused(results(&start(&format!("-n 2 --job {job}")))[0].into(), 1, NOT_BEGUN);
}

#[test]
fn a_launch_whose_id_recurs_does_not_resume_the_last_one() {
    let home = tempdir().unwrap();
    let start = |input| {
        let text = format!("{SCRIPT_UNDER_SRUN}; export COSCATTER_STORE=~/results; only {input}");
        next_result(&mut Job::start(&mut script("-n 2", home.path(), "", &text)))
    };
    assert_eq!(start(1), "1 right");
    assert_refused(start(10), 10, "set COSCATTER_JOB=");
}
