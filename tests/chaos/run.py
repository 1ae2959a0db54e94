#!/usr/bin/env python3
"""Runs jobs under faults, each in namespaces of its own, and checks their records."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import checker
from checker.answers import Oracle
from checker.history import History, read_lines, read_records
from checker.report import Report, summarise
from nemesis.topologies import topology_of

HERE = Path(__file__).resolve().parent
UNSHARE = "unshare --net --mount --pid --fork --kill-child --mount-proc".split()
TOOLS = {
    "ip": "iproute2",
    "tc": "iproute2",
    "ss": "iproute2",
    "nft": "nftables",
    "nsenter": "util-linux",
    "unshare": "util-linux",
}


def why_no_testbed():
    missing = sorted({package for tool, package in TOOLS.items() if not shutil.which(tool)})
    if missing:
        return f"install {' and '.join(missing)}"
    trial = "ip link add port type veth && nft add table ip t"
    trial += " && tc qdisc add dev port root tbf rate 1mbit burst 16k latency 1s"
    tried = subprocess.run([*UNSHARE, "sh", "-c", trial], capture_output=True, text=True)
    return (
        f"network namespaces with throttled links need root ({tried.stderr.strip()})"
        if tried.returncode
        else None
    )


def can_play_scenes():
    trial = "import pathlib, nemesis.valve; nemesis.valve.mount(pathlib.Path('/run'))"
    return not subprocess.run(
        [*UNSHARE, sys.executable, "-c", trial], cwd=HERE, capture_output=True
    ).returncode


def make_out(built, out):
    """A folder for this run, with its own copy of the programs, so that a rebuild cannot change them."""
    out.mkdir(parents=True, exist_ok=True)
    folder = Path(tempfile.mkdtemp(prefix="run-", dir=out)).resolve()
    for program in ("chaos-client", "chaos-oracle", "coscatter", "tidewater"):
        shutil.copy(built / program, folder)
    return folder


def run_job(out, seed, seconds, kinds=(), planted=None):
    """Gives the job's folder, its checked history and its violations."""
    folder = Path(tempfile.mkdtemp(prefix=f"{planted or 'seed'}-{seed}-", dir=out))
    command = [
        *UNSHARE,
        sys.executable,
        "-m",
        "nemesis",
        out / "chaos-client",
        folder,
        str(seed),
        str(seconds),
        *kinds,
    ]
    subprocess.run(
        command, cwd=HERE, env=os.environ | ({"COSCATTER_PLANTED": planted} if planted else {}), check=True
    )
    history = History(
        read_records([folder]), read_lines(folder / "faults.jsonl"), Oracle(out / "chaos-oracle")
    )
    violations = checker.violations(history)
    if (folder / "broken").exists():
        violations.append(("L2", (folder / "broken").read_text()))
    return folder, history, violations


def judge_job(out, seed, seconds, kinds, keep):
    folder, history, violations = run_job(out, seed, seconds, kinds)
    report = Report()
    report.add(history)
    line = f"seed {seed} ({topology_of(seed).name}): "
    line += f"{len(history.faults)} faults, {len(history.commits)} commits"
    if violations:
        print("\n".join([f"{line}, FAILED; kept in {folder}", *summarise(violations)]), flush=True)
    else:
        print(f"{line}, ok", flush=True)
        if not keep:
            shutil.rmtree(folder)
    return report, bool(violations)


def main():
    parser = argparse.ArgumentParser(prog="cargo xtask chaos", description=__doc__)
    parser.add_argument("--seconds", type=float, default=60, help="of faults, in each testbed")
    parser.add_argument("--seed", type=int, default=0, help="of the first job; the others count on from it")
    parser.add_argument("--testbeds", type=int, default=1, help="how many jobs run at once")
    parser.add_argument("--job-seconds", type=float, default=60, help="of faults, before a new job begins")
    parser.add_argument(
        "--only",
        nargs="*",
        default=[],
        metavar="KIND",
        help="kinds of fault or scenes, such as kill or power_loss",
    )
    parser.add_argument("--keep", action="store_true", help="the records of jobs that pass, too")
    parser.add_argument(
        "--out", type=Path, default=HERE.parents[1] / "out/chaos", help="where failed jobs are kept"
    )
    parser.add_argument(
        "--built", type=Path, default=HERE.parents[1] / "target/debug", help="where the programs are"
    )
    args = parser.parse_args()
    if why := why_no_testbed():
        sys.exit(f"cannot run: {why}")
    out, turns = make_out(args.built, args.out), max(1, round(args.seconds / args.job_seconds))
    seeds = range(args.seed, args.seed + turns * args.testbeds)
    total, failed = Report(), 0
    with ProcessPoolExecutor(args.testbeds) as testbeds:
        for job in as_completed(
            testbeds.submit(judge_job, out, it, args.seconds / turns, args.only, args.keep) for it in seeds
        ):
            report, broken = job.result()
            total.merge(report)
            failed += broken
    print(f"\n{total}\n\n{len(seeds) - failed} passed, {failed} failed")
    if not failed and not args.keep:
        shutil.rmtree(out)
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
