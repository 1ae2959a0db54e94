"""A rank that gives an empty list has no say in the round's type."""

import sys

import pytest
from tools import PROGRAMS, launch, run


@pytest.mark.parametrize("ranks, hosts", [(1, 1), (2, 2), (6, 2)])
def test_an_empty_list_takes_the_type_of_whichever_rank_has_values(ranks, hosts, tmp_path):
    job = ["env", f"COSCATTER_STORE={tmp_path}", "coscatter", "run", "-n", ranks, "--hosts", hosts]
    assert run(*job, "--", sys.executable, PROGRAMS / "untyped.py").count("passed") == ranks


def test_an_empty_list_may_be_the_block_of_a_gather_of_complex_or_located_values():
    program = """if True:
        import coscatter, numpy as np
        with coscatter.join() as world:
            for components, count in [(1, 0), (1, 1), (3, 5), (1, 100_001)]:
                layout = coscatter.Layout.ranges([range(0), range(2), range(2, 2)], components=components)
                numbers = np.arange(1, 1 + 2 * components).reshape(2, -1).squeeze()
                cells = np.arange(count) % 3
                pattern = world.pattern(layout, cells, outside="skip")
                blocks = [(numbers * (1 + 2j)).astype(it) for it in "FD"] + [numbers.astype(it) for it in "fd"]
                for block in blocks + [coscatter.located(numbers.astype(it), -numbers) for it in "fdiIlL"]:
                    due = np.concatenate([block, np.zeros_like(block)])[cells]
                    mine = block if world.rank == 1 else []
                    for got in [world.gather(layout, mine, cells, outside="skip"), pattern.gather(mine)]:
                        assert got.dtype == block.dtype and np.array_equal(got, due), (got, due)"""
    launch(3, sys.executable, "-c", program)


def test_an_empty_list_lets_a_complex_pattern_keep_its_plan():
    program = """if True:
        import coscatter, numpy as np
        with coscatter.join() as world:
            cells = np.random.default_rng(0).integers(1 << 20, size=300_000 * world.rank)
            pattern = world.pattern(coscatter.Layout.blocks(1 << 20, 2), cells)
            sent = [pattern.scatter("sum", 1j * cells if world.rank else []).stats["plan_bytes"] for _ in range(3)]
            assert world.rank == 0 or sent[2] < 260 and sent[0] > 600, sent"""
    # The report of a slow round takes up to 108 bytes more. A probe of the links would count as planning, in any round.
    launch(2, "env", "COSCATTER_LINKS=slow", sys.executable, "-c", program)
