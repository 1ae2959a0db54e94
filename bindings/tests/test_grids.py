"""Grid layouts in each language, and against the decompositions of their users. The cases are in programs/grids.*."""

import subprocess
import sys

import pytest
from tools import PROGRAMS, Mpi, build, launch, leave_out, need

PYTHON = [sys.executable, PROGRAMS / "grids.py"]


def test_c():
    assert launch(4, build("cc", PROGRAMS / "grids.c")).count("passed") == 4


def test_fortran():
    assert launch(4, build("gfortran", PROGRAMS / "grids.f90")).count("passed") == 4


@pytest.mark.parametrize("ranks", [1, 6])
def test_python(ranks):
    assert launch(ranks, "env", "COSCATTER_DURABILITY=bare", *PYTHON, "blocks_are_boxes").count("passed") == ranks


def test_a_killed_rank_gets_its_grid_again_and_opens_its_box():
    output = launch(3, *PYTHON, "a_killed_rank_gets_its_grid_again", options=["--max-restarts", 1])
    assert output.count("passed") == 3


def test_a_block_is_the_array_of_a_petsc_dmda():
    mpi = Mpi("openmpi")  # Debian builds PETSc on it.
    need(mpi.cc, "pkg-config")
    if subprocess.run(["pkg-config", "PETSc"]).returncode != 0:
        leave_out("needs PETSc")
    assert mpi.run(6, build(mpi.cc, PROGRAMS / "dmda.c", "PETSc")).count("passed") == 6
