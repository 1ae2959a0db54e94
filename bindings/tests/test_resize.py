"""A job resumes on another number of ranks: from each language, and under mpirun."""

import os
import random
import re
import subprocess
import sys

import pytest
from tools import HANG_SECONDS, PROGRAMS, build, digests, job_in, launch, need, run


@pytest.mark.parametrize(
    "compiler, source", [("cc", "resized.c"), ("gfortran", "resized.f90"), (None, "resized.py")]
)
def test_a_program_finds_its_checkpoint_and_its_field_on_any_number_of_ranks(tmp_path, compiler, source):
    program = [build(compiler, PROGRAMS / source)] if compiler else [sys.executable, PROGRAMS / source]
    for step, ranks in enumerate([4, 2, 7, 1]):
        output = launch(
            ranks,
            *program,
            options=[*["--resize"] * (step > 0), "--store", tmp_path, "--job", job_in(tmp_path)],
        )
        assert output.count(f"after step {step}\n") == ranks


def test_tidewater_goes_from_64_ranks_to_56_to_40_to_72_on_shuffled_hosts_and_loses_no_commit(
    programs, tmp_path
):
    need("mpirun.openmpi", "cc")
    storm = [programs / "tidewater", "--width=160", "--particles=50000", "--steps=20", "--checkpoint-every=1"]
    [undisturbed] = digests(run(*storm))
    run("cc", "-shared", "-fPIC", PROGRAMS / "dies_in_adoption.c", "-o", tmp_path / "dies.so")
    dice, reached, made = random.Random(0), 0, []

    def on(hosts, preload=""):
        """Shuffles them. Each has eight ranks, and a folder that only they see."""
        dice.shuffle(hosts)
        if not reached:
            made.append(job_in(tmp_path / hosts[0]))
        script = f"""hosts=({" ".join(hosts)})
            export COSCATTER_HOST=${{hosts[OMPI_COMM_WORLD_RANK / 8]}} LD_PRELOAD={preload}
            export COSCATTER_STORE={tmp_path}/$COSCATTER_HOST COSCATTER_BUDGET=24MiB
            export COSCATTER_JOB={made[0]} COSCATTER_RESIZE={"yes" if reached else "no"}
            COSCATTER_TIMEOUT=60s COSCATTER_DEADLINE={HANG_SECONDS}s exec "$@" """
        mpirun = ["mpirun.openmpi", "--mca", "odls_base_sigkill_timeout", "0", "-n", str(8 * len(hosts))]
        return [*mpirun, "bash", "-c", script, "-", *map(os.fspath, storm)]

    def resumed_after(output):
        return int((re.findall(r"back at the checkpoint after step (\d+)", output) or [0])[0])

    def kill_after_some_steps(command):
        nonlocal reached
        pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        with subprocess.Popen(command, text=True, **pipes) as job:
            output = ""
            while not re.search(r"step +\d+ of", output) and (line := job.stdout.readline()):
                output += line
            job.terminate()
            output += job.stdout.read()
        steps = re.findall(r"step +(\d+) of", output)
        assert steps and resumed_after(output) >= reached, output
        reached = int(steps[-1])

    kill_after_some_steps(on(hosts := list("abcdefgh")))
    kill_after_some_steps(on(hosts := hosts[1:]))
    # Neighbours hold no copies of each other.
    hosts = hosts[2:]
    assert "dies in the adoption" in run(*on(hosts, tmp_path / "dies.so"), succeeds=False)
    kill_after_some_steps(on(hosts))
    output = run(*on(list("abcdefghi")))
    assert resumed_after(output) >= reached and digests(output) == [undisturbed]


def test_a_job_that_has_grown_does_not_load_a_block_for_each_read(tmp_path):
    program = """
import coscatter, numpy as np
def bytes_read(): return int(open("/proc/self/io").readline().split()[1])
with coscatter.join() as world:
    layout = coscatter.Layout.blocks(300_000, 3)
    if world.size == 3:
        for _ in range(2):
            world.scatter(layout, "sum", np.arange(layout.cells), np.random.rand(layout.cells))
    else:
        results = [world.open(it, layout) for it in world.kept() if world.rank == 1]
        before = bytes_read()
        world.allreduce("sum", 1)
        [it.read([0]) for it in 10 * results]
        world.allreduce("sum", 1)
        if world.rank == 0:
            print("loaded", bytes_read() - before)"""
    launch(3, sys.executable, "-c", program, options=("--store", tmp_path, "--job", job_in(tmp_path)))
    said = launch(
        4, sys.executable, "-c", program, options=("--store", tmp_path, "--job", job_in(tmp_path), "--resize")
    )
    assert int(re.search(r"loaded (\d+)", said)[1]) < 4_000_000
