"""Scatters that ask not to be stored, in each language. The cases are in programs/unstored.*."""

import sys

import pytest
from tools import PROGRAMS, build, launch


@pytest.mark.parametrize(("compiler", "program"), [("cc", "unstored.c"), ("gfortran", "unstored.f90")])
def test_compiled(compiler, program):
    assert launch(3, build(compiler, PROGRAMS / program)).count("passed") == 3


def test_python():
    assert launch(3, sys.executable, PROGRAMS / "unstored.py").count("passed") == 3
