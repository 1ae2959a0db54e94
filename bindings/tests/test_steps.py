"""Steps, and calls with several operations, in each language. The cases are in programs/steps.*."""

import re
import sys

import pytest
from tools import PROGRAMS, build, launch

PROGRAM = PROGRAMS / "steps.py"


@pytest.mark.parametrize(
    ("compiler", "source"), [("cc", "steps.c"), ("c++", "steps.cpp"), ("gfortran", "steps.f90")]
)
def test_compiled(compiler, source):
    assert launch(3, build(compiler, PROGRAMS / source)).count("passed") == 3


@pytest.mark.parametrize("case", re.findall(r"^def (\w+)\(world\):", PROGRAM.read_text(), re.MULTILINE))
def test_python(case):
    assert launch(3, sys.executable, PROGRAM, case).count("passed") == 3


def test_a_model_ends_with_the_same_bits_after_ranks_are_killed_inside_its_steps(tmp_path):
    def digests(kills):
        options = ["--max-restarts", 3, "--store", tmp_path / f"store-{kills}"]
        output = launch(4, sys.executable, PROGRAMS / "diffusion.py", tmp_path, kills, options=options)
        assert len(list(tmp_path.glob("killed-*"))) == kills
        return re.findall(r"digest (\w+)", output)

    assert digests(0) * 2 == digests(2)[:1] * 8
