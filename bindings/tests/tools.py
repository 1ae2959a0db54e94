"""Compiling and starting programs."""

import functools
import math
import os
import re
import shutil
import signal
import struct
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
PROGRAMS = ROOT / "bindings/tests/programs"
DEPOSIT = ROOT / "examples/deposit"
MPIS = ["openmpi", "mpich"]
HANG_SECONDS = 120


class Mpi:
    """One MPI's commands, by the names that Debian gives them so that both can be installed."""

    def __init__(self, name):
        self.cc, self.cxx, self.fortran = (f"{tool}.{name}" for tool in ["mpicc", "mpicxx", "mpifort"])
        self.launcher = f"mpirun.{name}"

    def run(self, ranks, *command):
        return run(self.launcher, "-n", ranks, *command)


def leave_out(why):
    (pytest.fail if "CI" in os.environ else pytest.skip)(why)


def need(*tools):
    if missing := [tool for tool in tools if not shutil.which(tool)]:
        leave_out(f"needs {', '.join(missing)}")


def run(*command, succeeds=True, seconds=HANG_SECONDS):
    """Gives all that a command printed. One that hangs is ended, with whatever it started."""
    command = [str(word) for word in command]
    pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    with subprocess.Popen(command, text=True, start_new_session=True, **pipes) as process:
        try:
            output, _ = process.communicate(timeout=seconds)
        except subprocess.TimeoutExpired as hang:
            process.terminate()  # A launcher passes this on to ranks in groups of their own.
            try:
                process.wait(10)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
            pytest.fail(f"{command} hangs:\n{(hang.output or b'').decode()}")
    assert (process.returncode == 0) == succeeds, f"{command} gave {process.returncode}:\n{output}"
    return output


def launch(ranks, *command, options=()):
    """Runs ranks on up to three pretend hosts."""
    return run("coscatter", "run", "-n", ranks, "--hosts", min(ranks, 3), *options, "--", *command)


def job_in(store):
    """As a batch script does it: the id of the job that was made in `store`, or else of a new one."""
    made = Path(store) / "job-id"
    return (made.read_text() if made.exists() else run("coscatter", "new", store)).strip()


@functools.cache
def build(compiler, source, *packages, options=()):
    """Compiles one file as the documents say to, and with warnings as errors."""
    need(compiler, "pkg-config")
    strict = {".c": ["-std=gnu11", "-Wextra"], ".cpp": ["-std=c++20"], ".f90": ["-std=f2018", "-fcheck=all"]}
    flags = run("pkg-config", "--cflags", "--libs", "coscatter", *packages).split() + ["-lm"]
    program = Path.cwd() / f"{source.name}-{compiler}"
    words = "-O2", "-Wall", "-Werror", *strict[source.suffix], *options, source, *flags, "-o", program
    run(compiler, *words, seconds=10 * HANG_SECONDS)  # The largest source takes over half a minute of one core.
    return program


def digests(output):
    return [digest.lower() for digest in re.findall(r"digest:? (\w{16})", output)]


@functools.cache
def exact_digest():
    """What examples/deposit must print, worked out without coscatter."""
    cells = [[] for _ in range(10_000)]
    for p in range(1_000_000):
        cells[p % 7 if p % 3 == 0 else p * 7919 % len(cells)].append(1 / (p + 1))
    assert any(math.fsum(masses) != functools.reduce(float.__add__, masses) for masses in cells)
    digest = 0
    for masses in cells:
        [bits] = struct.unpack("Q", struct.pack("d", math.fsum(masses)))
        digest = ((digest << 1 | digest >> 63) % 2**64) ^ bits
    return f"{digest:016x}"
