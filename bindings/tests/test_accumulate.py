"""Writes that are added as they are made, in each language. The cases are in programs/accumulate.*."""

import re
import sys
from pathlib import Path

import pytest
from tools import PROGRAMS, build, launch, run


def test_c():
    assert launch(3, build("cc", PROGRAMS / "accumulate.c", options=("-fopenmp",))).count("passed") == 3


def test_fortran():
    program = build("gfortran", PROGRAMS / "accumulate.f90", options=("-fopenmp",))
    assert launch(3, program).count("passed") == 3


def test_python():
    assert launch(3, sys.executable, PROGRAMS / "accumulate.py").count("passed") == 3


def check_that_a_forked_child_keeps_no_sums(ending: str, store: Path) -> None:
    said = run(sys.executable, PROGRAMS / "forked_spill.py", ending, store, succeeds=ending != "kill")
    (kept,) = re.findall(r"the child keeps (\d+) bytes", said)
    if int(kept):
        raise ResourceWarning(said)


def test_a_forked_child_keeps_no_room_for_the_sums_of_a_round_that_has_ended(tmp_path: Path) -> None:
    check_that_a_forked_child_keeps_no_sums("commit", tmp_path / "store")


@pytest.mark.xfail(strict=True, raises=ResourceWarning, reason="nobody is left to empty the file")
def test_known_issue_a_forked_child_keeps_no_room_for_the_sums_of_a_killed_rank(tmp_path: Path) -> None:
    check_that_a_forked_child_keeps_no_sums("kill", tmp_path / "store")
