#!/usr/bin/env python3
"""The short run of `cargo xtask test`: a few jobs under faults, and proof that the checker can fail."""

import argparse
import copy
import itertools
import os
import shutil
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import checker
import doctored_calls  # noqa: F401 (it adds to DOCTORS)
import doctored_checkpoints
import doctored_scenes  # noqa: F401 (it adds to DOCTORS)
import doctored_steps
import doctored_unstored
import resizing
from checker.history import History
from checker.report import Report, summarise
from doctored import DOCTORS
from run import HERE, can_play_scenes, make_out, run_job, why_no_testbed

CLEAN_SEEDS = [0, 1, 3, 4]
# For each seed with scenes: its seconds, and what the report must count if they have hit their aim.
SCENES = {
    4_000_000: (10, "kill in a founding"),
    5_000_000: (6, "most disks dead"),
    6_000_001: (6, "joins timed out"),
    6_000_002: (3, "reads that met their deadline"),
    6_000_003: (6, "kill during a cut until named"),
    7_000_000: (4, "launchers ended by out of restarts"),
    9_000_001: (5, "restarts on empty disks"),
    12_000_001: (8, "repairs on full disks"),
    13_000_000: (10, "restores checked"),
    14_000_000: (3, "kills that a child outlived"),
    15_000_000: (6, "replaced neighbours whose memory was traced"),
    16_000_000: (3, "kill just after a cut until named"),
    17_000_000: (6, "retries that failed for their caller alone"),
    18_000_000: (3, "disks stalled before a call"),
    19_000_000: (3, "stores of a copied job"),
    21_000_000: (12, "partitions with spares on both sides"),
    22_000_001: (6, "unstored calls checked"),
    23_000_000: (1, "drain until takeover"),
    23_000_001: (1, "kill until takeover"),
    27_000_000: (8, "values checked in steps that failed"),
}
# The same for jobs at full traffic. They run last and one at a time, so that they starve no other job.
FULL_TRAFFIC = {
    25_000_000: (6, "calls that waited for room on slow links"),
    25_000_001: (6, "calls on fast links"),
}
# Cut off are rank 0, an owner with its partner, and half of the hosts. `resizing.py` deals all 31.
PARTITIONS = [0b00001, 0b01010, 0b00111]
# A reused voter shows in 9 of 10 such jobs.
REUSED_VOTER_SEEDS = range(8_600_000, 8_600_004)
# For each planted bug: the faults that bring it out, and the promises of which it must break one.
PLANTED = {
    "doubled-frame": (["reset"], {"1-2", "F1"}),
    "inexact-sum": (["slow_caller"], {"1-2"}),
    "uncommitted-read": (["slow_caller", "stalled_disk", "kill"], {3, 4, 5}),
}


def verdict(name, passed, *details):
    return passed, "\n".join(
        [f"chaos: {name} ... {'ok' if passed else 'FAILED'}", *([] if passed else details)]
    )


def keeps_its_promises(out, seed):
    folder, history, violations = run_job(out, seed, 15)
    name = f"seed {seed} keeps every promise ({len(history.faults)} faults, {len(history.commits)} commits)"
    return [verdict(name, not violations, f"  kept in {folder}", *summarise(violations))]


def scenes_keep_their_promises(out, seed):
    seconds, aim = (SCENES | FULL_TRAFFIC)[seed]
    folder, history, violations = run_job(out, seed, seconds)
    report = Report()
    report.add(history)
    hits = report.counts[aim] + len(report.times[aim])
    name = f"seed {seed} keeps every promise ({len(history.faults)} faults; {aim}: {hits})"
    return [verdict(name, hits > 0 and not violations, f"  kept in {folder}", *summarise(violations))]


def a_reused_voter_is_caught(out):
    jobs = [run_job(out, seed, 5, ["a_commit_is_on_no_disk"], "reused-voter") for seed in REUSED_VOTER_SEEDS]
    caught = sum(any(promise == 4 for promise, _ in violations) for _, _, violations in jobs)
    return [
        verdict(
            f"planted reused-voter is caught (in {caught} of {len(jobs)} jobs)",
            caught > 0,
            f"  kept in {out}",
        )
    ]


def a_failed_repair_is_caught(out):
    folder, _, violations = run_job(out, 12_000_000, 1, ["a_repair_meets_a_full_disk"], "failed-repair")
    found = {promise for promise, _ in violations}
    return [verdict("planted failed-repair is caught", 9 in found, f"  kept in {folder}")]


def a_hasty_grant_is_caught(out):
    folder, _, violations = run_job(out, 21_000_000, 1, ["pause_with_partner"], "hasty-grant")
    found = {promise for promise, _ in violations}
    return [verdict("planted hasty-grant is caught", 28 in found, f"  kept in {folder}")]


def a_vote_before_the_sync_is_caught(out):
    folder, _, violations = run_job(out, 18_000_000, 10, planted="vote-before-sync")
    found = sum(promise == "F5" for promise, _ in violations)
    name = f"planted vote-before-sync is caught ({found} violations of F5)"
    return [verdict(name, found > 0, f"  kept in {folder}", *summarise(violations))]


def is_caught(out, bug):
    kinds, promises = PLANTED[bug]
    folder, history, violations = run_job(out, 0, 6, kinds, planted=bug)
    found = [promise for promise, _ in violations if promise in promises]
    name = f"planted {bug} is caught ({len(found)} violations of {', '.join(sorted(set(map(str, found))))})"
    return [verdict(name, bool(found), f"  kept in {folder}", *summarise(violations))]


def doctored_records_are_caught(out, seed=10, doctors=DOCTORS):
    folder, clean, violations = run_job(out, seed, 6, ["kill"])
    verdicts = [
        verdict(
            "the record to be doctored is clean",
            not violations,
            f"  kept in {folder}",
            *summarise(violations),
        )
    ]
    for doctor, promise, broken in doctors:
        records, faults = copy.deepcopy(({it.name: it.all for it in clean.processes}, clean.faults))
        doctor(History(records, faults, clean.oracle))
        found = [
            it for it in checker.violations(History(records, faults, clean.oracle)) if it not in violations
        ]
        name = f"{doctor.__name__.replace('_', ' ')} {'breaks' if broken else 'keeps'} promise {promise}"
        verdicts.append(verdict(name, any(it[0] == promise for it in found) == broken, *summarise(found)))
    return verdicts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--built", type=Path, default=HERE.parents[1] / "target/debug", help="where the programs are"
    )
    args = parser.parse_args()
    why = why_no_testbed()
    if "CI" in os.environ and (why or not can_play_scenes()):
        sys.exit(f"chaos: CI must run every test: {why or 'the scenes need /dev/fuse'}")
    if why:
        return print(f"chaos: SKIPPED, so no faults were tried: {why}\nchaos: 0 passed, 0 failed")
    out, results = make_out(args.built, HERE.parents[1] / "out/chaos"), []
    with ProcessPoolExecutor(max(3, min(9, len(os.sched_getaffinity(0))))) as testbeds:
        tests = [testbeds.submit(keeps_its_promises, out, seed) for seed in CLEAN_SEEDS]
        tests += [testbeds.submit(doctored_records_are_caught, out)]
        tests += [testbeds.submit(doctored_records_are_caught, out, 13_000_001, doctored_checkpoints.DOCTORS)]
        tests += [testbeds.submit(doctored_records_are_caught, out, 22_000_000, doctored_unstored.DOCTORS)]
        tests += [testbeds.submit(doctored_records_are_caught, out, 27_000_006, doctored_steps.DOCTORS)]
        tests += [testbeds.submit(is_caught, out, bug) for bug in PLANTED]
        tests += [testbeds.submit(a_hasty_grant_is_caught, out)]
        tests += [testbeds.submit(resizing.judge, out, it) for it in PARTITIONS]
        if can_play_scenes():
            tests += [testbeds.submit(a_reused_voter_is_caught, out)]
            tests += [testbeds.submit(a_failed_repair_is_caught, out)]
            tests += [testbeds.submit(a_vote_before_the_sync_is_caught, out)]
            tests += [testbeds.submit(scenes_keep_their_promises, out, seed) for seed in SCENES]
        else:
            print("chaos: scenes ... skipped: they need /dev/fuse")
        pooled = (result for test in tests for result in test.result())
        alone = (result for seed in FULL_TRAFFIC for result in scenes_keep_their_promises(out, seed))
        for passed, text in itertools.chain(pooled, alone):
            print(text, flush=True)
            results.append((passed, text))
    failures = [text for passed, text in results if not passed]
    # They come again, since a log's reader may see only its end.
    print(*failures, f"chaos: {len(results) - len(failures)} passed, {len(failures)} failed", sep="\n")
    if failures:
        sys.exit(1)
    shutil.rmtree(out)


if __name__ == "__main__":
    main()
