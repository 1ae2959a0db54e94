"""A resize begins no world, and asks no more of one whose size stays."""

import sys

import pytest
from machines import Machines
from tools import job_in, launch, run

CASE = """
import os, sys, coscatter
store, case, end = sys.argv[1:]
world = coscatter.join(world=case, store=f"{store}/{case}")
world.scatter(coscatter.Layout.blocks(1, world.size), "sum", [0], [1.0])
print(f"case {case} keeps {len(world.kept())}", flush=True)
if end == "close":
    world.close()
os._exit(0)"""


def test_a_launch_of_one_rank_begins_a_new_case_only_without_the_setting(mpi, tmp_path):
    def loop(cases, end, resize):
        script = (
            f'for case in {cases}; do COSCATTER_RESIZE={resize} "$0" -c "$1" "$2" $case {end}; done; true'
        )
        return mpi.run(
            1, "env", f"COSCATTER_JOB={job_in(tmp_path)}", "sh", "-c", script, sys.executable, CASE, tmp_path
        )

    loop("a", "crash", "no")
    said = loop("a b", "close", "yes")
    assert "case a keeps 2" in said and "case b keeps" not in said and "without that setting" in said
    assert "case b keeps 1" in loop("b", "close", "no")


def test_of_two_open_worlds_the_second_does_not_begin_afresh(tmp_path):
    program = """if True:
        import os, coscatter
        store, seed = os.environ["COSCATTER_STORE"], os.environ["COSCATTER_SEEDS"]
        seeds = dict(a=seed, b="127.0.0.2:" + seed.split(":")[1])
        worlds = [coscatter.join(world=it, store=f"{store}/{it}", seeds=seeds[it]) for it in "ab"]
        for world in worlds:
            world.scatter(coscatter.Layout.blocks(1, world.size), "sum", [0], [1.0])"""
    launch(1, sys.executable, "-c", program, options=["--store", tmp_path])
    run("rm", "-r", tmp_path / "b")
    said = run(
        "coscatter",
        "run",
        "-n2",
        "--resize",
        f"--job={job_in(tmp_path)}",
        "--store",
        tmp_path,
        sys.executable,
        "-c",
        program,
        succeeds=False,
    )
    assert "without that setting" in said


@pytest.mark.parametrize("is_running", [True, False])
def test_two_hosts_with_the_option_take_a_new_disk_only_while_the_job_runs(tmp_path, is_running):
    def start_again():
        job.kill("m0", "m1")
        for node in 0, 1:
            job.boot(node)

    with Machines(tmp_path) as job:
        job.start([2, 2])
        job.options = ["--resize"]
        start_again()
        job.goes_on()
        job.kill("m1")
        run("rm", "-r", tmp_path / "m1")
        if is_running:
            job.boot(1)
        else:
            start_again()
            for name in "m0", "m1":
                assert job.code(name) == 1 and "2 of the job's 4 voters" in job.said(name)
            job.options = []
            start_again()
        job.finish()
