"""Exchanges of records, broadcasts and allgathers, in each language. The cases are in programs/records.*."""

import re
import sys

import pytest
from tools import PROGRAMS, build, launch

PROGRAM = PROGRAMS / "records.py"


@pytest.mark.parametrize(("compiler", "source"), [("cc", "records.c"), ("gfortran", "records.f90")])
def test_compiled(compiler: str, source: str) -> None:
    assert launch(3, build(compiler, PROGRAMS / source)).count("passed") == 3


@pytest.mark.parametrize("case", re.findall(r"^def (\w+)\(world: World\)", PROGRAM.read_text(), re.MULTILINE))
def test_python(case: str) -> None:
    assert launch(3, sys.executable, PROGRAM, case).count("passed") == 3


def test_many_budgets_of_records_take_no_more_than_the_bound_beside_what_arrives() -> None:
    program = build("cc", PROGRAMS / "many_records.c")
    assert launch(4, "env", "COSCATTER_BUDGET=16MiB", program).count("passed") == 4
