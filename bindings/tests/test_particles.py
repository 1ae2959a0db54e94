"""Deposits and interpolations by position, in each language. The cases are in programs/particles.*."""

import re
import sys
from pathlib import Path

import pytest
from tools import PROGRAMS, build, launch

PROGRAM = PROGRAMS / "particles.py"
AT_HOME = "clouds_at_home_go_whole_into_the_tables"


@pytest.mark.parametrize(("compiler", "source"), [("cc", "particles.c"), ("gfortran", "particles.f90")])
def test_compiled(compiler: str, source: str) -> None:
    assert launch(3, build(compiler, PROGRAMS / source)).count("passed") == 3


@pytest.mark.parametrize("case", re.findall(r"^def (\w+)\(world: World\)", PROGRAM.read_text(), re.MULTILINE))
def test_python(case: str) -> None:
    assert launch(3, sys.executable, PROGRAM, case, "16MiB").count("passed") == 3


@pytest.mark.parametrize("simd", ["plain", "avx2"])
def test_narrower_vector_instructions_give_the_same_bits(simd: str) -> None:
    if simd == "avx2" and " avx2" not in Path("/proc/cpuinfo").read_text():
        pytest.skip("the processor lacks it")
    for case in "every_cloud_has_the_bits_of_its_terms", AT_HOME:
        assert "passed" in launch(1, "env", f"COSCATTER_SIMD={simd}", sys.executable, PROGRAM, case, "256MiB")


def test_several_threads_give_the_same_bits() -> None:
    assert (
        launch(2, "env", "COSCATTER_THREADS=3", sys.executable, PROGRAM, AT_HOME, "256MiB").count("passed")
        == 2
    )
