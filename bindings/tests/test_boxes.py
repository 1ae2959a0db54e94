"""Several boxes a rank, and gaps, in each language. The cases are in programs/boxes.*."""

import sys

import numpy as np
from tools import PROGRAMS, build, job_in, launch, run


def test_c():
    assert launch(3, build("cc", PROGRAMS / "boxes.c")).count("passed") == 3


def test_fortran():
    assert launch(3, build("gfortran", PROGRAMS / "boxes.f90")).count("passed") == 3


def test_python_and_the_export_of_its_last_round(tmp_path):
    store, due, found = (tmp_path / name for name in ["store", "due.npy", "found.npy"])
    assert (
        launch(3, sys.executable, PROGRAMS / "boxes.py", due, options=["--store", store]).count("passed") == 3
    )
    run("coscatter", "export", "--store", store, "--tag=0", found)
    assert np.array_equal(np.load(found), np.load(due))


def test_a_resized_job_finds_its_array_in_other_boxes(tmp_path):
    program, options = (
        [sys.executable, PROGRAMS / "dealt_boxes.py"],
        ["--store", tmp_path, "--job", job_in(tmp_path)],
    )
    assert launch(3, *program, options=options).count("found") == 0
    assert launch(2, *program, options=["--resize", *options]).count("found") == 2
