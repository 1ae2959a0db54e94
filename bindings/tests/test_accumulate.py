"""Writes that are added as they are made, in each language. The cases are in programs/accumulate.*."""

import sys

from tools import PROGRAMS, build, launch


def test_c():
    assert launch(3, build("cc", PROGRAMS / "accumulate.c")).count("passed") == 3


def test_fortran():
    assert launch(3, build("gfortran", PROGRAMS / "accumulate.f90")).count("passed") == 3


def test_python():
    assert launch(3, sys.executable, PROGRAMS / "accumulate.py").count("passed") == 3
