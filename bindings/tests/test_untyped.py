"""A rank that gives an empty list has no say in the round's type."""

import sys

import pytest
from tools import PROGRAMS, launch, run


@pytest.mark.parametrize("ranks, hosts", [(1, 1), (2, 2), (6, 2)])
def test_an_empty_list_takes_the_type_of_whichever_rank_has_values(ranks, hosts, tmp_path):
    job = ["env", f"COSCATTER_STORE={tmp_path}", "coscatter", "run", "-n", ranks, "--hosts", hosts]
    assert run(*job, "--", sys.executable, PROGRAMS / "untyped.py").count("passed") == ranks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its round shows only floats")
def test_known_issue_an_empty_list_may_be_the_block_of_a_complex_gather():
    program = """if True:
        import coscatter
        with coscatter.join() as world:
            world.gather(coscatter.Layout.blocks(1, 2), [] if world.rank else [1j], [0])"""
    launch(2, sys.executable, "-c", program)
