"""The Fortran module. The cases themselves are in programs/contract.f90; test_examples.py adds mpi_f08."""

import pytest
from tools import PROGRAMS, build, launch, need, run


def contract():
    return build("gfortran", PROGRAMS / "contract.f90")


@pytest.mark.parametrize("ranks", [1, 4])
@pytest.mark.parametrize(
    "case",
    [
        "every_kind_counts_from_one",
        "the_pointer_has_global_bounds_and_components",
        "touched_cells_are_walked_and_merged",
        "a_huge_array_has_no_dense_block",
        "strided_arrays_are_never_misread",
        "a_transposed_table_is_never_misread",
        "values_must_lie_as_their_cells_do",
        "a_committed_block_is_no_output",
        "index_zero_fails_the_round_on_all",
        "a_complex_sum_is_opened_again",
        "open_rounds_can_be_found_again",
    ],
)
def test_fortran(case, ranks):
    assert launch(ranks, contract(), case).count("passed") == ranks


def test_a_deadline_ends_in_one_outcome(tmp_path):
    assert launch(3, contract(), "a_deadline_ends_in_one_outcome", tmp_path / "doubt").count("passed") == 3


def test_a_crashed_rank_resumes():
    restart = ["--max-restarts", 1, "--restart-on", "failure"]
    assert launch(3, contract(), "a_crashed_rank_resumes", options=restart).count("passed") == 3


def test_the_library_gets_the_callers_own_arrays():
    assert run(build("gfortran", PROGRAMS / "no_copy.f90")).count("the caller's own") == 3


def test_no_call_traps_or_raises_a_floating_point_flag():
    assert launch(2, build("gfortran", PROGRAMS / "traps.f90")).count("passed") == 2


def test_an_error_without_stat_ends_the_program_with_its_message():
    assert "index 11" in run(contract(), "an_error_without_stat", succeeds=False)


@pytest.mark.parametrize("values, compiles", [("values", True), ("2*values", False)])
def test_an_expression_cannot_be_lent_to_an_open_round(values, compiles, tmp_path, prefix):
    need("gfortran")
    source = tmp_path / "lend.f90"
    source.write_text(f"""
        use coscatter
        type(coscatter_world) :: world
        type(coscatter_layout) :: grid
        type(coscatter_pending) :: round
        integer, target :: cells(1), values(1)
        call coscatter_begin(world, grid, COSCATTER_SUM, cells, {values}, round)
        end""")
    run("gfortran", "-fsyntax-only", f"-I{prefix}/include", source, succeeds=compiles)
