"""Fortran's `coscatter_begin`, whose arrays may be a copy that the compiler frees while the round is open."""

import re

import pytest
from tools import PROGRAMS, build, launch


def verdicts(folder, *arguments, budget="256MiB", within=()):
    program = build("gfortran", PROGRAMS / "helper.f90", options=("-fcheck=no-array-temps",))
    said = launch(2, *within, "env", "-C", folder, f"COSCATTER_BUDGET={budget}", program, *arguments)
    return re.findall(r"right|WRONG|refused.*", said)


@pytest.mark.parametrize("component", ["mass", "cell"])
@pytest.mark.parametrize("n", [100, 100_000])
def test_a_round_that_a_helper_begins_with_a_component_gives_its_sum(component, n, tmp_path):
    assert verdicts(tmp_path, component, n, n) == 2 * ["right"]


@pytest.mark.parametrize("component", ["mass", "cell"])
@pytest.mark.parametrize("n, later", [(10_000, 10_000), (9_000_000, 0)], ids=["overwritten", "unmapped"])
def test_a_freed_copy_that_was_too_large_to_keep_fails_the_round_on_all_ranks(component, n, later, tmp_path):
    first, second = verdicts(tmp_path, component, n, later, budget="16MiB")
    assert "refused" in first and "refused" in second and "bad input" in first


def test_in_a_sandbox_an_unmapped_copy_fails_its_round_and_sound_arrays_commit(tmp_path):
    sandbox = build("gcc", PROGRAMS / "sandbox.c")
    first, second = verdicts(tmp_path, "mass", 9_000_000, 0, budget="16MiB", within=[sandbox])
    assert "refused" in first and "refused" in second and "bad input" in first
    command = [sandbox, build("gfortran", PROGRAMS / "begun.f90")]
    assert launch(2, "env", "COSCATTER_BUDGET=16MiB", "COSCATTER_DURABILITY=bare", *command).count("passed") == 2


@pytest.mark.xfail(strict=True, raises=LookupError, reason="gfortran frees its copy when the helper returns")
def test_known_issue_a_large_round_that_a_helper_begins_with_a_component_gives_its_sum(tmp_path):
    found = verdicts(tmp_path, "mass", 1_000_000, 1_000_000)
    if found and all("changed or freed" in it for it in found):
        raise LookupError(found)
    assert found == 2 * ["right"]


def test_begun_rounds_of_any_size_have_the_bits_of_blocking_ones():
    program = build("gfortran", PROGRAMS / "begun.f90")
    assert launch(2, "env", "COSCATTER_BUDGET=16MiB", "COSCATTER_DURABILITY=bare", program).count("passed") == 2


def test_a_part_of_one_column_is_dense_enough_for_a_begin(tmp_path):
    (source := tmp_path / "column.f90").write_text("""
        use coscatter
        type(coscatter_world) :: world
        type(coscatter_layout) :: layout
        type(coscatter_pending) :: pending
        type(coscatter_result) :: result
        integer, target, asynchronous :: cells(1) = 1
        real(8), target, asynchronous :: table(3, 2) = reshape([1, 2, 3, 4, 5, 6], [3, 2])
        real(8), pointer :: sums(:)
        call coscatter_join(world)
        call coscatter_layout_blocks(world, 1_8, layout, components=2)
        call coscatter_begin(world, layout, COSCATTER_SUM, cells, table(2:3, 2:2), pending)
        call coscatter_wait(pending, result)
        call coscatter_local(result, sums)
        print '(2i2)', nint(sums)
        call coscatter_close(world)
        end
    """)
    assert " 5 6" in launch(1, build("gfortran", source, options=("-w",)))
