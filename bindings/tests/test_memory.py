"""The memory bound by the kernel's count, which includes the pages of the shared library's code."""

import os
import re
import sys

import pytest
from tools import PROGRAMS, build, launch, leave_out, run


@pytest.mark.parametrize("threads", [1, 6])
@pytest.mark.parametrize("budget", ["8300KiB", "10MiB", "14MiB", "24MiB"])
def test_a_small_budget_keeps_to_its_bound_with_the_shared_librarys_code(budget, threads):
    program = build("cc", PROGRAMS / "peak.c")
    settings = [f"COSCATTER_BUDGET={budget}", f"COSCATTER_THREADS={threads}"]
    output = run("env", *settings, "coscatter", "run", "-n", 8, "--hosts", 8, "--", program)
    excess_kib = [int(kib) for kib in re.findall(r"over by (-?\d+)", output)]
    assert len(excess_kib) == 8
    assert max(excess_kib) <= 0


@pytest.mark.parametrize("spare_kib", [0, 4, 64, 256, 1 << 10, 3 << 10, 8 << 10, 1 << 20])
def test_each_call_of_a_new_thread_succeeds_or_names_the_cause_with_any_address_space_left(spare_kib):
    assert launch(2, build("cc", PROGRAMS / "squeezed.c"), spare_kib).count("passed") == 2


@pytest.mark.parametrize("sizes", [(1000, 15_000, 50), (10_000, 400, 200)], ids=["of 120 kB", "under a page"])
def test_many_small_results_that_are_freed_leave_a_rank_within_its_bound(sizes):
    output = run("env", "COSCATTER_BUDGET=16MiB", build("cc", PROGRAMS / "freed.c"), *sizes)
    assert int(re.findall(r"over by (-?\d+)", output)[0]) <= 0


@pytest.mark.parametrize("pool", ["plain", "locked"])
def test_a_round_of_local_writes_frees_a_part_of_the_pool_or_does_without_that_room(pool):
    if pool == "locked" and os.geteuid() != 0:
        leave_out("needs root")
    # On one host, since a rank keeps its whole pool once it has found a link slow.
    output = run("coscatter", "run", "-n", 2, "--", sys.executable, PROGRAMS / "ceded.py", pool)
    assert output.count("passed") == 2


def test_no_array_is_resized_while_a_call_uses_it(tmp_path):
    assert launch(2, sys.executable, PROGRAMS / "freed_arrays.py", tmp_path).count("passed") == 2
