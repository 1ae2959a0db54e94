"""Programs that are unusual hosts for a library. The cases themselves are in programs/hosts.c."""

import pytest
from tools import PROGRAMS, build, launch, need, run


def hosts():
    return build("cc", PROGRAMS / "hosts.c")


@pytest.mark.parametrize("ranks", [1, 3])
@pytest.mark.parametrize("case", ["a_small_stack_is_enough", "a_full_stderr_holds_up_no_round"])
def test_hosts(case, ranks):
    assert launch(ranks, hosts(), case).count("passed") == ranks


@pytest.mark.parametrize(
    "case", ["a_block_is_unmapped_by_way_of_the_c_library", "a_signal_handler_does_not_stop_the_engine"]
)
def test_hosts_alone(case):
    assert "passed" in run(hosts(), case)


@pytest.mark.parametrize("mebibytes", [2, 64])
def test_a_program_with_large_thread_local_arrays_runs_with_all_the_librarys_threads(mebibytes, tmp_path):
    source = tmp_path / f"thread_local_{mebibytes}.c"
    source.write_text(f'#define THREAD_LOCAL_BYTES ({mebibytes} << 20)\n#include "{PROGRAMS}/hosts.c"\n')
    settings = ["COSCATTER_LOG=info", f"COSCATTER_RECORD={tmp_path}/record"]
    assert launch(2, "env", *settings, build("cc", source), "rounds_commit").count("passed") == 2


def test_a_program_runs_under_valgrind():
    need("valgrind")
    command = ["env", "COSCATTER_TIMEOUT=60s", "valgrind", "--quiet", "--error-exitcode=9", hosts(), "rounds_commit"]
    assert run("coscatter", "run", "-n", 3, "--hosts", 2, "--", *command).count("passed") == 3
