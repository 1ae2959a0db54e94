"""A `close` that succeeds leaves nothing to the next job, also if its rank can open no file."""

import sys

import pytest
from tools import run

CASE = """if True:
    import coscatter, resource, sys
    world = coscatter.join()
    assert world.last_committed() is None
    value, limit = int(sys.argv[1]), resource.getrlimit(resource.RLIMIT_NOFILE)
    assert world.scatter(coscatter.Layout.blocks(4, world.size), "sum", [0], [value]).read([0]) == [value * world.size]
    if world.rank == world.size - 1:
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, limit[1]))
    world.close()
    resource.setrlimit(resource.RLIMIT_NOFILE, limit)
"""


def test_a_close_without_a_descriptor_to_spare_removes_its_store_in_the_launchers_folder(tmp_path):
    for value in 1, 100:
        run("env", f"COSCATTER_STORE={tmp_path}", f"TEMPORARY_COSCATTER_STORE={tmp_path}", sys.executable, "-c", CASE, value)
        assert list(tmp_path.rglob("rank-*")) == []


@pytest.mark.parametrize("values", ["1 100", "1 1"])
@pytest.mark.parametrize("durability", ["stored", "bare"])
def test_the_next_world_of_a_launch_joins_after_a_close_without_a_descriptor_to_spare(values, durability):
    script = f'for value in {values}; do COSCATTER_WORLD=$((n += 1)) "$0" -c "$1" $value || exit; done'
    settings = f"COSCATTER_DURABILITY={durability}", "COSCATTER_JOIN_TIMEOUT=60s"
    run("env", *settings, "coscatter", "run", "-n", 2, "--", "sh", "-c", script, sys.executable, CASE)
