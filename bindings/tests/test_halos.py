"""Ghost cells and shared nodes in each language. The cases are in programs/halos.*."""

import sys

import pytest
from tools import PROGRAMS, build, launch


def test_c():
    assert launch(3, build("cc", PROGRAMS / "halos.c")).count("passed") == 3


def test_fortran():
    assert launch(3, build("gfortran", PROGRAMS / "halos.f90")).count("passed") == 3


@pytest.mark.parametrize("ranks", [1, 4])
def test_python(ranks):
    assert launch(ranks, sys.executable, PROGRAMS / "halos.py").count("passed") == ranks
