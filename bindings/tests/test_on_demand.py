"""Writes that a callback makes, in each language. The cases themselves are in programs/on_demand.*."""

import sys

import pytest
from tools import PROGRAMS, build, launch


@pytest.mark.parametrize("compiler, source", [("cc", "on_demand.c"), ("gfortran", "on_demand.f90")])
def test_a_callback_makes_the_writes_or_fails_the_round_on_all(compiler, source):
    assert launch(3, build(compiler, PROGRAMS / source)).count("passed") == 3


@pytest.mark.parametrize(
    "case, ranks",
    [
        ("large_ranges_give_the_bits_of_a_scatter", 3),
        ("a_callback_that_goes_wrong_fails_the_round_on_all", 3),
        ("ctrl_c_and_a_deadline_end_an_endless_callback", 1),
    ],
)
def test_python_on_demand(case, ranks):
    assert launch(ranks, sys.executable, PROGRAMS / "on_demand.py", case).count("passed") == ranks


@pytest.mark.parametrize(
    "case",
    [
        "a_vast_unsigned_index_wraps_as_in_a_scatter",
        "a_chunk_takes_no_half_cells",
        "ranks_that_differ_in_components_get_no_grid",
        "a_wait_in_a_callback_is_refused_and_leaves_its_round_open",
    ],
)
def test_c_on_grids(case):
    assert launch(2, build("cc", PROGRAMS / "callbacks.c"), case).count("passed") == 2
