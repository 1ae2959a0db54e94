"""A call that lacks the memory to prepare its arrays fails one round as *out of memory*, and no more."""

import re
import sys

import pytest
from tools import PROGRAMS, build, launch, run

PROGRAM = """if True:
    import coscatter, numpy as np, resource
    with coscatter.join(durability="bare") as world:
        cells = np.arange(8_000_000) % 1000
        mesh = world.pattern(coscatter.Layout.blocks(1000, 1), cells)
        values, usual = {values}, resource.getrlimit(resource.RLIMIT_AS)
        used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
        resource.setrlimit(resource.RLIMIT_AS, (used + (8 << 20), usual[1]))
        try:
            mesh.scatter("sum", values)
        except coscatter.RoundFailed as failure:
            print("failed as", failure.fault)
        resource.setrlimit(resource.RLIMIT_AS, usual)
        assert (mesh.scatter("sum", values).local == 8000).all()
"""


@pytest.mark.parametrize("values", ["np.ones(len(cells), complex)", "1.0"], ids=["complex", "single"])
def test_a_patterns_round_that_lacked_memory_commits_once_there_is_room(values):
    assert "failed as out_of_memory" in run(sys.executable, "-c", PROGRAM.format(values=values))


REFUSED = PROGRAMS / "refused.py"


@pytest.fixture
def refusing(tmp_path):
    run("cc", "-shared", "-fPIC", PROGRAMS / "refusing.c", "-o", tmp_path / "refusing.so")
    return f"LD_PRELOAD={tmp_path}/refusing.so"


@pytest.mark.parametrize("call", re.findall(r"^def (\w+)\(world\):", REFUSED.read_text(), re.MULTILINE))
def test_a_call_gives_the_answer_or_the_cause_wherever_memory_ends_without_a_limit(call, refusing):
    assert launch(2, "env", refusing, sys.executable, REFUSED, call).count("passed") == 2


LAYOUTS = PROGRAMS / "refused_layouts.py"


@pytest.mark.parametrize("kind", re.findall(r'^ +"(\w+)": lambda', LAYOUTS.read_text(), re.MULTILINE))
def test_a_layout_without_memory_raises_and_is_made_once_there_is_room(kind, refusing):
    assert launch(2, "env", refusing, sys.executable, LAYOUTS, kind).count("passed") == 2


def test_a_layout_without_memory_is_an_error_in_c(refusing):
    assert "passed" in run("env", refusing, build("gcc", PROGRAMS / "refused_layouts.c"))


def test_a_list_of_boxes_without_memory_raises():
    program = """if True:
        import coscatter, resource
        layout = coscatter.Layout.grid([1 << 18], [[((at, at + 1),) for at in range(1 << 18)]])
        used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_AS, (used + (8 << 20), -1))
        try:
            held = [layout.boxes(0) for _ in range(100)]
        except MemoryError:
            print("refused")"""
    assert "refused" in run("env", "RUST_BACKTRACE=0", sys.executable, "-c", program)
