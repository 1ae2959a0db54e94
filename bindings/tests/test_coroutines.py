"""Whole programs run in a coroutine of 32 KiB, whose stack no address tells from its thread's."""

import pytest
from tools import PROGRAMS, build, launch


@pytest.mark.parametrize("durability", ["bare", "stored"])
@pytest.mark.parametrize(
    "ranks, command",
    [
        (1, "hosts.c rounds_commit"),
        (3, "hosts.c rounds_commit"),
        (3, "contract.c every_operation_type_and_index_gives_the_right_cells"),
        (3, "contract.c touched_cells_are_walked_and_merged"),
        (3, "contract.c open_rounds_commit_in_order_and_old_ones_expire"),
        (4, "gather.c"),
        (4, "grids.c"),
        (3, "on_demand.c"),
        (3, "patterns.c"),
    ],
)
def test_no_call_writes_below_a_coroutines_stack(ranks, command, durability, tmp_path):
    name, *arguments = command.split()
    source = tmp_path / f"coroutine_{name}"
    source.write_text(f'#include "{PROGRAMS / name}"\n')
    program = build("cc", source, options=(PROGRAMS / "coroutine.c", "-Wl,--wrap=main"))
    said = launch(ranks, "env", f"COSCATTER_DURABILITY={durability}", program, *arguments)
    assert said.count("passed") == said.count("the coroutine used") == ranks
