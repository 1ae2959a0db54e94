"""Skipped indices, single values and allreduce in each language. The cases are in programs/shorthands.*."""

import sys

from tools import PROGRAMS, build, launch


def test_c():
    assert launch(3, build("cc", PROGRAMS / "shorthands.c")).count("passed") == 3


def test_fortran():
    assert launch(3, build("gfortran", PROGRAMS / "shorthands.f90")).count("passed") == 3


def test_python():
    assert launch(3, sys.executable, PROGRAMS / "shorthands.py").count("passed") == 3
