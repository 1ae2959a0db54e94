"""Checkpoints from each language. The cases themselves are in programs/checkpoints.*."""

import sys

import pytest
from tools import PROGRAMS, build, launch


@pytest.mark.parametrize("ranks", [1, 3])
@pytest.mark.parametrize("compiler, source", [("cc", "checkpoints.c"), ("gfortran", "checkpoints.f90")])
def test_compiled_checkpoints_give_back_any_items_or_fail_on_all(compiler, source, ranks):
    assert launch(ranks, build(compiler, PROGRAMS / source)).count("passed") == ranks


@pytest.mark.parametrize("ranks", [1, 3])
def test_python_checkpoints_give_back_any_items_or_fail_on_all(ranks):
    assert launch(ranks, sys.executable, PROGRAMS / "checkpoints.py").count("passed") == ranks


def test_status_shows_the_last_checkpoint_and_none_is_wanted_without_a_drain():
    program = """if True:
        import coscatter, subprocess
        with coscatter.join() as world:
            world.checkpoint(7, [], b"state")
            assert world.wants_checkpoint() is False
            subprocess.run(["coscatter", "status"], check=True)"""
    assert "round 1 checkpointed, tag 7" in launch(2, sys.executable, "-c", program)
