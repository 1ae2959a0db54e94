"""A loop of cases that another launcher resizes."""

import sys

CASE = """
import os, sys, coscatter
store, case, end = sys.argv[1:]
world = coscatter.join(job="loop", world=case, store=f"{store}/{case}")
world.scatter(coscatter.Layout.blocks(1, world.size), "sum", [0], [1.0])
print(f"case {case} keeps {len(world.kept())}", flush=True)
if end == "close":
    world.close()
os._exit(0)"""


def test_a_launch_of_one_rank_begins_a_new_case_after_an_unfinished_one(mpi, tmp_path):
    def loop(cases, end, resize):
        script = (
            f'for case in {cases}; do COSCATTER_RESIZE={resize} "$0" -c "$1" "$2" $case {end}; done; true'
        )
        return mpi.run(1, "sh", "-c", script, sys.executable, CASE, tmp_path)

    loop("a", "crash", "no")
    said = loop("a b", "close", "yes")
    assert "case a keeps 2" in said and "case b keeps 1" in said
