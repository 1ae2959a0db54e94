"""Scatters into an array of the caller's, in each language. The cases are in programs/output.*."""

import sys

from tools import PROGRAMS, build, launch


def test_c():
    assert launch(3, build("cc", PROGRAMS / "output.c")).count("passed") == 3


def test_fortran():
    assert launch(3, build("gfortran", PROGRAMS / "output.f90")).count("passed") == 3


def test_python():
    assert launch(3, sys.executable, PROGRAMS / "output.py").count("passed") == 3
