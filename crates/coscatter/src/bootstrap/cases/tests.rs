use super::*;

/// The last process of a rank's history, which is words such as `a/s:joined`: a command, its store and how far it came.
/// A `|` is a restart by the launcher, and `+` before a command raises `COSCATTER_RESTARTS`.
/// The worlds of a command called `job` resume each other, and a store called `sub` lies in the launcher's.
fn last_of(history: &str) -> (Note, Case) {
    let (mut notes, mut start, mut last) = (Vec::<Note>::new(), 0, None);
    for (pid, word) in (1..).zip(history.split(' ')) {
        if word == "|" {
            start += 1;
            continue;
        }
        let (text, end) = word.split_once(':').unwrap_or((word, "called"));
        let stage = ["loaded", "called", "joined", "closed"].iter().position(|it| *it == end).unwrap() as u32;
        let (restarts, text) = (start + u32::from(text.starts_with('+')), text.trim_start_matches('+'));
        let loaded = Note { pid, start, restarts, command: digest(text), ..Note::default() };
        notes.push(loaded);
        let earlier = Vec::from_iter(notes.iter().filter(|it| it.stage != LOADED));
        let note = Note { parts: [0, 1].map(|n| digest(text.split('/').nth(n))), place: 1, ..loaded }.after(
            &earlier,
            text.starts_with("job"),
            text.contains("/sub"),
        );
        last = Some((note, note.case(&notes, true)));
        notes.extend((CALLED..=stage).map(|stage| Note { stage, ..note }));
    }
    last.unwrap()
}

fn join_while_both_wait(one: &str, other: &str) -> bool {
    let (one, other) = (last_of(one).1, last_of(other).1);
    assert_eq!(one.differs_from(&other), other.differs_from(&one));
    !one.differs_from(&other)
}

fn takes_the_place_of(member: &str, successor: &str) -> bool {
    let (member, successor) = (last_of(member).0, last_of(successor).0);
    member.first != successor.first || member.name == successor.name
}

#[test]
fn ranks_in_different_cases_are_kept_apart() {
    for (one, other) in [
        ("a:loaded b", "a"),
        ("helper:loaded a:loaded b:loaded c", "a"),
        ("a:loaded b b", "a"),
        ("a:loaded b c", "a b"),
        ("a:closed b:loaded c", "a:closed b"),
        ("a1 b1", "a2"),
        ("a1 a1 b1", "a2 a2"),
        ("a1:closed | a1 a1", "a2:closed b2 c2"),
        ("job-a1:closed | job-a1", "job-a2:closed job-b2"),
        ("job-a:closed | job-b", "job-a:closed | job-a"),
        ("a1:joined b1 c1", "a2:joined b2"),
        ("a1:closed | a1", "a2:closed b2"),
        ("a1/s:closed b1/t:joined | resume/s", "a2:closed b2:joined c2"),
        ("a1:closed a1:joined | a1", "a2:closed a2:joined b2"),
        ("a1", "a2:closed b2:closed c2"),
        ("a:closed a:loaded b", "a:closed a"),
        ("a:closed b:joined b", "a:closed b:closed c"),
    ] {
        assert!(!join_while_both_wait(one, other), "{one} and {other}");
    }
}

#[test]
fn ranks_in_different_cases_are_kept_apart_though_one_has_counted_too_few() {
    for (one, other) in [
        // It has died before a join.
        ("a:loaded b:closed c:closed d", "a b:closed c:closed | c"),
        ("a:loaded b:closed c:closed d", "a b:closed c:closed | c c"),
        ("a:loaded b:closed c:closed d", "a b:closed c:joined c"),
        ("a:loaded b:loaded c:closed d:closed e", "a b c:closed d:closed | c"),
        // Its machine has rebooted, and it has skipped to the others' case.
        ("b:closed c:closed d", "a:closed b:closed c:closed | c"),
        ("b1:closed c1:closed d1", "a2:closed b2:closed c2:closed | c2"),
        ("b1:closed c1:closed d1 d1", "a2:closed b2:closed c2:closed | c2"),
        ("b1:closed c1:closed d1", "a2:closed b2:closed c2:closed | c2 c2"),
        // It was killed in a close that went through.
        ("a:joined | b:closed c:closed d", "a:closed b:closed c:closed | c"),
    ] {
        assert!(!join_while_both_wait(one, other), "{one} and {other}");
    }
}

#[test]
fn a_script_that_is_restarted_into_a_command_that_recurs_is_kept_from_later_cases() {
    let [ours, theirs] = ["job-a:closed job-b:closed job-a", "job-a2:closed job-b2:closed job-a2"];
    for (one, other) in [
        (format!("{ours}:closed | job-a job-b"), format!("{ours}:closed job-c")),
        (format!("{ours}:closed | job-a job-b"), format!("{theirs}:closed job-c2")),
        // Its first case has met their third.
        (format!("{ours} | job-a:closed job-b"), format!("{ours}:closed job-c")),
    ] {
        assert!(!join_while_both_wait(&one, &other), "{one} and {other}");
    }
    for (one, other) in [
        (format!("{ours}:joined | job-a:closed job-b"), format!("{theirs}:closed job-b2")),
        (format!("{ours}:joined | job-a:closed job-c"), format!("{theirs}:closed job-c2")),
        (format!("{ours}:closed job-b"), format!("{theirs}:closed job-c2")),
        ("job:closed job:joined | job:closed job".into(), "a:closed b:closed c".into()),
    ] {
        assert!(join_while_both_wait(&one, &other), "{one} and {other}");
    }
}

#[test]
fn ranks_that_had_one_command_are_kept_apart_if_one_goes_back_or_has_counted_otherwise() {
    for (one, other) in [
        // A script repeats a case that failed in its close or after it, or begins again.
        ("a:closed a", "a:closed b"),
        ("a:closed +a", "a:closed b"),
        ("a:joined a a", "a:closed b b"),
        ("job-a:closed job-a", "job-a:closed job-b"),
        ("a:closed b:closed a", "a:closed b:closed c"),
        // Each case is run twice, and the second run has passed for a retry.
        ("a:joined a:closed b", "a:closed a"),
        // A command recurs, and has met its other turn.
        ("job-a:closed job-b:closed | job-a:closed job-b", "job-a:closed job-b:closed job-a:closed job-c"),
        ("a b a:closed c", "a:closed b"),
    ] {
        assert!(!join_while_both_wait(one, other), "{one} and {other}");
    }
    for (one, other) in [
        ("a:closed b1", "a:closed b2"),
        ("a:closed worker:closed a:closed worker", "a:closed b:closed a:closed c"),
        ("job:closed | job-resume", "job:closed job"),
        ("job:joined | job-resume:closed job-resume", "job:closed job"),
        ("a:joined +again", "a:joined a"),
    ] {
        assert!(join_while_both_wait(one, other), "{one} and {other}");
    }
}

#[test]
fn ranks_in_one_case_join_whatever_their_commands() {
    for (one, other) in [
        ("a1", "a2"),
        ("helper:loaded a1", "a2"),
        ("a1 a1", "a2"),
        ("a:loaded +again", "a"),
        ("a +again", "a"),
        ("a/s | resume/t", "a/s"),
        ("a1 b1", "a2 b2"),
        ("worker worker", "a b"),
        ("job1:closed | job1", "job2:closed job2"),
        ("job:joined | job-resume:closed | job-resume", "job:closed job"),
        ("a1/sub1:closed b1/sub2:closed | a1/sub3", "a2/sub1:closed b2/sub2:closed a2/sub3"),
        ("a:loaded b", "a b"),
        ("a b", "a:joined b"),
        ("a:closed b", "b:closed a"),
        ("worker:joined worker", "a:joined b"),
        ("a1:closed b1:joined | a1", "a2:closed b2 | a2"),
        ("a1:closed | b1", "a2:closed b2"),
        ("b", "a:closed b"),
        ("a:loaded b:closed c", "a b:closed | c"),
        ("b1:closed c1", "a2:closed b2:closed c2"),
        ("a1:closed b1:joined c1", "a2:closed b2 c2"),
        ("a1:closed b1:joined c1 c1", "a2:closed b2 c2"),
        ("a1:closed b1:closed c1", "a2:closed b2 | b2:closed c2 c2"),
        ("a1:closed b1:closed | a1:closed | b1", "a2:closed b2:closed | a2:closed b2"),
    ] {
        assert!(join_while_both_wait(one, other), "{one} and {other}");
    }
}

#[test]
fn a_member_is_succeeded_only_by_its_own_case() {
    let member = "a/s:closed b/t:joined";
    for (then, succeeds) in [
        ("b/t", true),
        ("+again/u", true),
        ("| b/t", true),
        ("| resume/t", true),
        ("| b/new", true),
        ("c/u", false),
        ("+again/u:joined c/u", false),
        ("c/u +again/u", false),
        ("| a/s", false),
        ("| resume/s", false),
        ("| a/new", false),
    ] {
        assert_eq!(takes_the_place_of(member, &format!("{member} {then}")), succeeds, "{then}");
    }
    // A rebooted machine has no notes.
    assert!(takes_the_place_of(member, "b/t") && !takes_the_place_of(member, "a/s"));
    assert!(!takes_the_place_of("a:closed a:joined", "a"));
}

/// The same notes are left if the first process was a tool, and `b1` is the case that the others have given up.
#[test]
#[should_panic(expected = "they wait for each other")]
fn known_issue_a_rank_with_its_own_command_that_died_before_its_join_is_kept_from_the_next_case() {
    assert!(join_while_both_wait("a1:loaded b1", "a2 b2"), "they wait for each other");
}

/// The same notes are left if `job-resume` is the script's next case, which it has skipped to.
#[test]
#[should_panic(expected = "they wait for each other")]
fn known_issue_a_rank_that_is_twice_restarted_between_worlds_with_one_more_option_is_kept_from_the_next() {
    let (restarted, others) = ("job:closed | job-resume:closed | job-resume", "job:closed job:closed job");
    assert!(join_while_both_wait(restarted, others), "they wait for each other");
}

/// The same notes are left if the worker's script has begun again, and its `job-b` is the second case.
#[test]
#[should_panic(expected = "they wait for each other")]
fn known_issue_a_worker_that_is_restarted_into_a_command_that_recurs_is_kept_from_its_masters_next_case() {
    let worker = "job-a:closed job-b:closed job-a:joined | job-a:closed job-b";
    assert!(join_while_both_wait(worker, "a:closed b:closed c:closed d"), "they wait for each other");
}

/// The same notes are left by a worker, whose master has come to its next case.
#[test]
#[should_panic(expected = "two cases are summed")]
fn known_issue_a_rank_with_its_own_command_that_repeats_a_closed_case_joins_the_others_next() {
    assert!(!join_while_both_wait("a1:closed a1", "a2:closed b2"), "two cases are summed");
}

/// The same notes are left if the first rank has failed after its close, and repeats that case.
#[test]
#[should_panic(expected = "they wait for each other")]
fn known_issue_ranks_that_had_one_command_are_kept_apart_if_only_some_change_it() {
    assert!(join_while_both_wait("a:closed a", "a:closed a-and-dump"), "they wait for each other");
}
