//! The small cases of the model check. `cargo xtask model` runs the large ones too.

use coscatter_check::{Size, cases};

fn check(claim: &str) {
    let mut cases = cases();
    cases.retain(|case| case.claim == claim && case.size == Size::Small);
    assert!(!cases.is_empty());
    for case in cases {
        let report = case.run(2);
        assert!(case.accepts(&report), "{case} found {:#?}", report.findings);
    }
}

#[test]
fn within_the_tolerance_all_hear_the_same_and_no_recovery_stops() {
    check("tolerated");
}

#[test]
fn the_same_holds_when_logs_hand_over_to_rival_pending_configs() {
    check("handover");
}

#[test]
fn failing_disks_within_the_tolerance_forget_nothing() {
    check("failing");
}

#[test]
fn disks_that_all_fail_and_come_back_forget_one_reason_at_most() {
    check("mended");
}

#[test]
fn any_number_of_empty_disks_gives_the_right_commits_or_an_error() {
    check("lost");
}

#[test]
fn a_bare_job_is_told_if_it_may_have_lost_a_commit() {
    check("bare");
}

#[test]
fn a_gather_that_any_rank_heard_commit_is_a_commit_everywhere() {
    check("gathers");
}

#[test]
fn an_old_disk_beyond_the_tolerance_can_lose_a_commit() {
    check("old");
}

#[test]
fn a_snapshot_on_which_a_program_was_started_can_stop_the_job_but_drops_no_commit() {
    check("snapshots");
}

#[test]
fn each_flaw_gives_a_counterexample() {
    check("flawed");
}

#[test]
fn of_two_rival_resizes_at_most_one_goes_on_unless_the_rule_has_a_flaw() {
    check("resized");
}

#[test]
fn a_block_is_given_up_only_once_every_store_that_may_have_it_is_heard_or_declared_lost() {
    check("custody");
}

#[test]
fn later_starts_take_only_the_seats_that_a_running_job_can_do_without() {
    check("seats");
}

#[test]
fn a_job_begins_once_whatever_crashes_and_whichever_stores_are_lost() {
    check("permit");
}

#[test]
fn a_step_commits_only_if_all_calls_are_alike_and_otherwise_fails_without_a_hang() {
    check("steps");
}
