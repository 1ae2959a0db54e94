"""Exchanges of records, broadcasts and allgathers, in each language. The cases are in programs/records.*."""

import re
import sys
from pathlib import Path

import pytest
from tools import PROGRAMS, ROOT, build, launch, run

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


@pytest.mark.parametrize("sums", ["snap=1", "exact=1"])
def test_the_coastal_model_ends_with_the_same_bits_after_a_kill_and_on_other_ranks(
    sums: str, tmp_path: Path
) -> None:
    options = ("-ffp-contract=off", "-fopenmp")
    serial, steps = (
        build("c++", ROOT / f"bench/coast/{it}.cpp", options=options) for it in ("serial", "steps")
    )
    case = ["nx=64", "ny=64", "particles=2e4", "steps=70", "save=25", sums, f"folder={tmp_path}"]
    case += [f"reference={tmp_path}/reference"]
    run(serial, *case)

    def digests(ranks: int, die: int) -> list[str]:
        options = ["--max-restarts", 1, "--store", tmp_path / f"store-{ranks}"]
        output = launch(ranks, "env", "OMP_NUM_THREADS=1", steps, *case, f"die={die}", options=options)
        return re.findall(r"steps right .* digest=(\w+)", output)

    assert digests(3, -1) == digests(4, 55) != []
    assert (tmp_path / "died").exists()
