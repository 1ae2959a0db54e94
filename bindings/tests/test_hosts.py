"""Programs that are unusual hosts for a library. The cases themselves are in programs/hosts.c."""

import sys

import pytest
from tools import PROGRAMS, build, launch, need, run


def hosts():
    return build("cc", PROGRAMS / "hosts.c")


@pytest.mark.parametrize("ranks", [1, 3])
@pytest.mark.parametrize("case", ["a_small_stack_is_enough", "a_full_stderr_holds_up_no_round"])
def test_hosts(case, ranks):
    assert launch(ranks, hosts(), case).count("passed") == ranks


def test_a_coroutine_keeps_to_its_stack_where_the_threads_own_has_no_limit():
    script = 'ulimit -s $(ulimit -H -s); exec "$0" a_coroutine_keeps_to_its_stack'
    assert launch(3, "env", "COSCATTER_DURABILITY=bare", "sh", "-c", script, hosts()).count("passed") == 3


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


def test_no_handler_runs_while_a_chunk_allocates():
    program = build("cc", PROGRAMS / "allocator.c")
    assert "passed" in run("env", "COSCATTER_BUDGET=16MiB", program, "no_handler_runs_while_a_chunk_allocates")


def test_a_round_goes_on_while_a_handler_interrupts_the_allocator(tmp_path):
    # With one arena it happens every time. With more, only if the engine then frees what the caller allocated.
    settings = ["MALLOC_ARENA_MAX=1", "COSCATTER_TIMEOUT=3s", "COSCATTER_DURABILITY=bare"]
    case = [build("cc", PROGRAMS / "allocator.c"), "a_round_goes_on_while_a_handler_interrupts_the_allocator"]
    output = launch(3, "env", "-C", tmp_path, *settings, *case)
    assert "the round: committed" in output


def test_the_librarys_threads_need_no_malloc_once_they_have_started():
    program = build("cc", PROGRAMS / "allocator.c")
    assert launch(3, program, "the_librarys_threads_need_no_malloc").count("passed") == 3


def test_the_programs_own_fork_handlers_may_call_the_library():
    assert "passed" in run(build("cc", PROGRAMS / "allocator.c"), "the_programs_fork_handlers_may_allocate")


def test_loading_and_unloading_the_library_again_and_again_takes_no_more_memory(prefix):
    script = """
import _ctypes, ctypes, sys
def pages_after_use():
    library, layout = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p()
    assert library.coscatter_layout_ranges((ctypes.c_uint64 * 3)(0, 4, 9), ctypes.c_size_t(2), 1, ctypes.byref(layout)) == 0
    library.coscatter_layout_free(layout)
    _ctypes.dlclose(library._handle)
    return int(open("/proc/self/statm").read().split()[0])
pages = [pages_after_use() for _ in range(300)]
assert pages[-1] - pages[0] < 1000, pages
"""
    run(sys.executable, "-c", script, prefix / "lib/libcoscatter.so")


def with_plugin(script):
    plugin = build("cc", PROGRAMS / "plugin.c", options=("-shared", "-fPIC"))
    return sys.executable, "-c", f"import _ctypes, ctypes; plugin = ctypes.CDLL('{plugin}'); {script}"


@pytest.mark.parametrize("setting", ["COSCATTER_DURABILITY=bare", "NOTES_ITS_CLOSE=1"])
def test_a_world_is_closed_as_its_plugin_is_unloaded(setting):
    script = with_plugin("plugin.join(); _ctypes.dlclose(plugin._handle)")
    assert launch(2, "env", setting, *script).count("passed") == 2


@pytest.mark.parametrize("durability", ["bare", "stored"])
def test_a_join_in_a_constructor_under_dlopen_ends_at_its_timeout_and_says_why(durability, tmp_path):
    settings = ["JOINS_ON_LOAD=1", "COSCATTER_JOIN_TIMEOUT=1s", f"COSCATTER_DURABILITY={durability}"]
    store = tmp_path if durability == "stored" else ""
    said = run("env", *settings, f"COSCATTER_STORE={store}", *with_plugin(""))
    assert "refused" in said and "dlopen" in said


def test_cases_of_other_names_stay_apart_in_a_program_that_loads_the_library_as_a_plugin(tmp_path):
    source = tmp_path / "plugin_host.c"
    call = '((void (*)(void))dlsym(dlopen(words[1], RTLD_NOW), "join"))()'
    source.write_text(f"#include <dlfcn.h>\nint main(int count, char **words) {{ {call}; return count - 3; }}\n")
    run("cc", source, "-o", tmp_path / "host", "-ldl")
    plugin = build("cc", PROGRAMS / "plugin.c", options=("-shared", "-fPIC"))
    script = 'cd "$0"; cp "$1" $COSCATTER_RANK.so; COSCATTER_WORLD=case$COSCATTER_RANK ./host ./$COSCATTER_RANK.so input'
    said = launch(2, "env", "COSCATTER_JOIN_TIMEOUT=3s", "sh", "-c", script, tmp_path, plugin)
    assert said.count("refused") == 2


def threadless():
    return build("cc", PROGRAMS / "threadless.c", options=("-rdynamic",))


def test_a_bare_close_with_no_thread_to_spare_is_noted_for_the_scripts_next_case():
    script = ["sh", "-c", 'COSCATTER_WORLD=first "$0" close && COSCATTER_WORLD=next "$0" close', threadless()]
    assert launch(2, "env", "COSCATTER_DURABILITY=bare", "COSCATTER_JOIN_TIMEOUT=60s", *script).count("passed") == 4


def test_a_join_whose_first_thread_only_just_fits_gives_an_error():
    assert "passed" in run(threadless(), "join")


def test_a_recording_is_private_under_any_umask(tmp_path):
    command = ["env", f"COSCATTER_RECORD={tmp_path}/record", hosts(), "rounds_commit"]
    launch(1, "sh", "-c", 'umask 0; exec "$@"', "-", *command)
    assert [it.stat().st_mode & 0o777 for it in tmp_path.rglob("*")] == [0o700, 0o600]
