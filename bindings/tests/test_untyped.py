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


def test_an_empty_list_lets_a_complex_pattern_keep_its_plan():
    program = """if True:
        import coscatter, numpy as np
        with coscatter.join() as world:
            cells = np.random.default_rng(0).integers(1 << 20, size=300_000 * world.rank)
            pattern = world.pattern(coscatter.Layout.blocks(1 << 20, 2), cells)
            sent = [pattern.scatter("sum", 1j * cells if world.rank else []).stats["plan_bytes"] for _ in range(3)]
            assert world.rank == 0 or sent[2] < 200 < sent[0], sent"""
    launch(2, sys.executable, "-c", program)
