"""A call has one outcome on all ranks, however it ends on one of them. The cases are in programs/outcomes.py."""

import re
import sys

import pytest
from tools import PROGRAMS, launch

PROGRAM = PROGRAMS / "outcomes.py"


@pytest.mark.parametrize("case", re.findall(r"^def (\w+)\(world\):", PROGRAM.read_text(), re.MULTILINE))
def test_python(case):
    assert launch(2, sys.executable, PROGRAM, case).count("passed") == 2
