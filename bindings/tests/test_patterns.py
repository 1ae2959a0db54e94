"""Patterns in each language. The cases are in programs/patterns.*."""

import sys

from tools import PROGRAMS, build, launch


def test_c():
    assert launch(3, build("cc", PROGRAMS / "patterns.c")).count("passed") == 3


def test_fortran():
    assert launch(3, build("gfortran", PROGRAMS / "patterns.f90")).count("passed") == 3


def test_python():
    assert launch(3, sys.executable, PROGRAMS / "patterns.py").count("passed") == 3


def test_complex_and_located_values_go_through_a_fortran_pattern_and_callback():
    assert launch(3, build("gfortran", PROGRAMS / "pairs.f90")).count("passed") == 3
