"""The files through which Python's `local` shares its block's pages, under limits on their size and their number."""

import sys

import pytest
from tools import run

UNDER_A_LIMIT = """if True:
    import coscatter, numpy as np, resource
    def resident():
        fields = dict(line.split()[:2] for line in open("/proc/self/smaps_rollup"))
        return (int(fields["Pss_Anon:"]) + int(fields["Pss_Shmem:"])) << 10
    with coscatter.join(budget="32MiB", durability="bare") as world:
        resource.setrlimit(resource.RLIMIT_FSIZE, ({limit}, {limit}))
        cells = np.arange(3_000_001)
        grid = coscatter.Layout.blocks(len(cells), 1)
        for step in range(8):  # The later ones have recycled arrays.
            result = world.scatter(grid, "sum", cells, cells + step)
            try:
                assert (result.local == cells + step).all()
            except coscatter.NoMemory:
                print("refused")
                break
            before, again = resident(), [world.open(world.last_committed(), grid).local for _ in range(8)]
            assert all(it.sum() == result.local.sum() for it in again) and resident() - before < cells.nbytes
            np.add.at(again[0], [0, 1_500_000, 3_000_000], 1)
            assert (result.touched()[1] == cells + step).all() and (again[1] == cells + step).all()
            del again
"""


@pytest.mark.parametrize("limit", [2 << 20, 5_000_000, 24_000_000])
def test_a_block_that_is_larger_than_a_file_may_be_shares_its_pages_with_local(limit):
    assert "refused" not in run(sys.executable, "-c", UNDER_A_LIMIT.format(limit=limit))


@pytest.mark.xfail(strict=True, raises=MemoryError, reason="a block has at most 64 files, of whole huge pages")
def test_known_issue_a_block_has_its_local_under_a_tiny_limit_on_files():
    if "refused" in (said := run(sys.executable, "-c", UNDER_A_LIMIT.format(limit=4096))):
        raise MemoryError(said)


@pytest.mark.parametrize("keep, limit, own, holds", [(64, 80, 0, False), (4, 1024, 900, True)])
def test_locals_leave_the_store_its_descriptors(keep, limit, own, holds):
    script = f"""if True:
        import coscatter, os, resource
        resource.setrlimit(resource.RLIMIT_NOFILE, ({limit}, {limit}))
        files, held = [os.dup(1) for _ in range({own})], []
        with coscatter.join(keep={keep}) as world:
            for cells in 75 * [600_000, 2000][:1 + {holds}]:
                block = world.scatter(coscatter.Layout.blocks(cells, 2), "sum", [0], [0], fill=1).local
                assert block[1] == 1
                held += {holds} * [block]
    """
    run("coscatter", "run", "-n", 2, "--", sys.executable, "-c", script)


def test_every_kept_round_has_a_second_local_though_its_block_has_many_files():
    script = """if True:
        import coscatter, resource
        resource.setrlimit(resource.RLIMIT_FSIZE, (2 << 20, 2 << 20))
        with coscatter.join(durability="bare") as world:
            grid = coscatter.Layout.blocks(6_250_000, 1)
            assert [world.scatter(grid, "sum", [0], [0], fill=1).local[1] for _ in range(4)] == 4 * [1]
            assert [world.open(commit, grid).local[1] for commit in world.kept()] == 4 * [1]
    """
    run(sys.executable, "-c", script)


@pytest.mark.xfail(strict=True, raises=MemoryError, reason="a copy-on-write mapping takes a descriptor, and none was kept")
def test_known_issue_a_round_has_a_second_local_with_no_descriptor_to_spare():
    script = """if True:
        import coscatter, os, resource
        resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
        with coscatter.join(budget="32MiB", durability="bare") as world:
            while (last := os.dup(1)) < 255:
                pass
            os.close(last)
            grid = coscatter.Layout.blocks(600_000, 1)
            assert world.scatter(grid, "sum", [0], [0], fill=1).local[1] == 1
            try:
                assert world.open(world.last_committed(), grid).local[1] == 1
            except coscatter.NoMemory:
                print("refused")
    """
    if "refused" in (said := run(sys.executable, "-c", script)):
        raise MemoryError(said)


@pytest.mark.xfail(strict=True, raises=MemoryError, reason="each file takes two of the process's mappings")
def test_known_issue_a_block_has_its_local_while_over_8000_others_are_held():
    script = """if True:
        import coscatter
        with coscatter.join(budget="32MiB", durability="bare") as world:
            local = lambda cells: world.scatter(coscatter.Layout.blocks(cells, 1), "sum", [0], [0], fill=1).local
            held = [local(512) for _ in range(8200)]
            try:
                assert local(200_000)[1] == 1
            except coscatter.NoMemory:
                print("refused")
    """
    if "refused" in (said := run(sys.executable, "-c", script)):
        raise MemoryError(said)
