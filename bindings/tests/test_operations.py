"""Values of two parts, complex or located, in each language. The cases themselves are in programs/operations.*."""

import sys

import pytest
from tools import PROGRAMS, build, launch, run

RANKS = 4


@pytest.mark.parametrize(
    "case",
    [
        "complex_values_are_summed",
        "the_winner_keeps_its_payload",
        "patterns_and_gathers_take_items_of_two_parts",
        "an_operation_that_does_not_suit_one_ranks_values_fails_on_all",
    ],
)
def test_c(case):
    assert launch(RANKS, build("cc", PROGRAMS / "operations.c"), case).count("passed") == RANKS


def test_cpp():
    run(build("c++", PROGRAMS / "operations.cpp"))


def test_fortran():
    assert launch(RANKS, build("gfortran", PROGRAMS / "operations.f90")).count("passed") == RANKS


@pytest.mark.parametrize(
    "case",
    [
        "complex_sums_are_exact_in_each_part",
        "the_winner_keeps_its_payload_and_the_least_payload_wins_a_tie",
        "an_operation_that_does_not_suit_one_ranks_values_fails_on_all",
        "every_call_takes_items_of_two_parts",
        "items_of_two_parts_are_lent_without_a_copy",
    ],
)
def test_python(case):
    assert launch(RANKS, sys.executable, PROGRAMS / "operations.py", case).count("passed") == RANKS
