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
# For each planted bug: the job that brings it out, and the promises of which it must break one.
PLANTED = {
    "doubled-frame": (0, 6, ["reset"], {"1-2", "F1"}),
    "inexact-sum": (0, 6, ["slow_caller"], {"1-2"}),
    "uncommitted-read": (0, 6, ["slow_caller", "stalled_disk", "kill"], {3, 4, 5}),
    "hasty-grant": (21_000_000, 1, ["pause_with_partner"], {28}),
}
# The same for those that need scenes.
PLANTED_IN_SCENES = {
    "reused-voter": (8_600_000, 5, ["a_commit_is_on_no_disk"], {4}),
    "failed-repair": (12_000_000, 1, ["a_repair_meets_a_full_disk"], {9}),
    "vote-before-sync": (18_000_000, 10, [], {"F5"}),
}
# Whether a fault meets its moment is up to the machine. An aim that so many plays miss is out of reach.
MOST_PLAYS = 8


def plays(out, seed, seconds, kinds=(), planted=None):
    """The same job, for longer each time. Ask for another only if the last has missed its aim and broken nothing."""
    return (run_job(out, seed, seconds * nth, kinds, planted) + (nth,) for nth in range(1, MOST_PLAYS + 1))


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
    for folder, history, violations, nth in plays(out, seed, seconds):
        report = Report()
        report.add(history)
        hits = report.counts[aim] + len(report.times[aim])
        if hits or violations:
            break
    name = f"seed {seed} keeps every promise ({len(history.faults)} faults; {aim}: {hits}, in play {nth})"
    return [verdict(name, hits > 0 and not violations, f"  kept in {folder}", *summarise(violations))]


def is_caught(out, bug):
    seed, seconds, kinds, promises = (PLANTED | PLANTED_IN_SCENES)[bug]
    for folder, _, violations, nth in plays(out, seed, seconds, kinds, bug):
        if found := [promise for promise, _ in violations if promise in promises]:
            break
    broken = ", ".join(sorted(set(map(str, found))))
    name = f"planted {bug} is caught ({len(found)} violations of {broken}, in play {nth})"
    return [verdict(name, bool(found), f"  kept in {folder}", *summarise(violations))]


def falsify(clean, doctor):
    """What the checker finds once the doctor has been at a copy of the record."""
    records, faults = copy.deepcopy(({it.name: it.all for it in clean.processes}, clean.faults))
    doctor(History(records, faults, clean.oracle))
    return checker.violations(History(records, faults, clean.oracle))


def doctored_records_are_caught(out, seed=10, doctors=DOCTORS):
    verdicts, waiting = [], list(doctors)
    for folder, clean, violations, _ in plays(out, seed, 6, ["kill"]):
        kept = f"  kept in {folder}"
        verdicts.append(verdict("the record to be doctored is clean", not violations, kept, *summarise(violations)))
        for doctor, promise, broken in list(waiting):
            try:
                found = [it for it in falsify(clean, doctor) if it not in violations]
            except StopIteration:  # This job has not had what the doctor falsifies.
                continue
            waiting.remove((doctor, promise, broken))
            name = f"{doctor.__name__.replace('_', ' ')} {'breaks' if broken else 'keeps'} promise {promise}"
            verdicts.append(verdict(name, any(it[0] == promise for it in found) == broken, kept, *summarise(found)))
        if violations or not waiting:
            break
    return verdicts + [verdict(f"{it.__name__} finds something to falsify", False) for it, _, _ in waiting]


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
        tests += [testbeds.submit(resizing.judge, out, it) for it in PARTITIONS]
        if can_play_scenes():
            tests += [testbeds.submit(is_caught, out, bug) for bug in PLANTED_IN_SCENES]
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
