"""Gathers from each language. The cases themselves are in programs/gather.*."""

import sys

import pytest
from tools import PROGRAMS, build, launch


@pytest.mark.parametrize("ranks", [1, 4])
@pytest.mark.parametrize("compiler, source", [("cc", "gather.c"), ("gfortran", "gather.f90")])
def test_compiled_gathers_give_the_owners_values_or_fail_on_all(compiler, source, ranks):
    assert launch(ranks, build(compiler, PROGRAMS / source)).count("passed") == ranks


@pytest.mark.parametrize("ranks", [1, 4])
def test_python_gathers_give_the_owners_values_or_fail_on_all(ranks):
    assert launch(ranks, sys.executable, PROGRAMS / "gather.py").count("passed") == ranks
