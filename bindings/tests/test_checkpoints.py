"""Checkpoints from each language. The cases themselves are in programs/checkpoints.*."""

import sys

import pytest
from tools import PROGRAMS, build, launch


@pytest.mark.parametrize("ranks", [1, 3])
@pytest.mark.parametrize("compiler, source", [("cc", "checkpoints.c"), ("gfortran", "checkpoints.f90")])
def test_compiled_checkpoints_give_back_any_items_or_fail_on_all(compiler, source, ranks):
    assert launch(ranks, build(compiler, PROGRAMS / source)).count("passed") == ranks


@pytest.mark.parametrize("ranks", [1, 3])
def test_python_checkpoints_give_back_any_items_or_fail_on_all(ranks):
    assert launch(ranks, sys.executable, PROGRAMS / "checkpoints.py").count("passed") == ranks
