"""What stays of a world that has been closed."""

import sys

from tools import run

SWEEP = """if True:
    import coscatter, os, time
    def held():
        return len(os.listdir("/proc/self/task")) + len(os.listdir("/proc/self/fd"))
    def case():
        with coscatter.join() as world:
            return world, world.scatter(coscatter.Layout.blocks(4, 1), "sum", [1], [1.0])
    case()
    before, kept, give_up = held(), [case() for _ in range(20)], time.monotonic() + 30
    while held() > before:  # The last world's threads end just after its close.
        assert time.monotonic() < give_up, f"{held()} threads and descriptors, and {before} before"
        time.sleep(0.01)
    assert all(result.local[1] == 1 for _, result in kept)
"""


def test_closed_worlds_and_their_results_keep_no_thread_and_no_descriptor():
    run(sys.executable, "-c", SWEEP)
