"""Plugins that use the library are unloaded, and Python ends under a call."""

import re
import sys

import pytest
from tools import PROGRAMS, build, run


def unloader():
    return build("cc", PROGRAMS / "unloader.c", options=("-rdynamic",))


def test_a_young_world_is_freed_in_a_destructor_though_a_thread_is_slow_to_begin():
    plugin = build("cc", PROGRAMS / "unloaded.c", options=("-shared", "-fPIC"))
    said = run("env", "LATE=coscatter-log", unloader(), plugin, 1, "join")
    assert re.match("(late\n)+freed\nunloaded", said), said


def pages_left_by_a_static_plugin(call, prefix, folder):
    host, plugin = unloader(), folder / "static.so"
    library = [prefix / "lib/libcoscatter.a", "-lpthread", "-ldl", "-lm"]
    run("cc", "-shared", "-fPIC", f"-I{prefix}/include", PROGRAMS / "unloaded.c", *library, "-o", plugin)
    # A further arena would count as 64 MiB, and a further stack in the cache as 2.
    tunables = "GLIBC_TUNABLES=glibc.malloc.arena_max=1:glibc.pthread.stack_cache_size=0"
    return int(re.search(r"(-?\d+) more pages", run("env", tunables, host, plugin, 300, call))[1])


def test_a_plugin_that_joins_with_the_static_library_takes_no_more_memory_at_each_load(prefix, tmp_path):
    assert pages_left_by_a_static_plugin("join_and_end", prefix, tmp_path) < 10_000


@pytest.mark.parametrize("call", ["make_a_layout", "make_all_that_needs_no_world", "keep_layouts_until_the_end"])
def test_a_static_plugin_that_never_joins_takes_no_more_memory_at_each_load(call, prefix, tmp_path):
    assert pages_left_by_a_static_plugin(call, prefix, tmp_path) < 1000


def test_a_layout_outlives_the_static_plugin_that_made_it(prefix, tmp_path):
    pages_left_by_a_static_plugin("use_the_last_loads_layout", prefix, tmp_path)


def test_a_daemon_thread_that_is_in_a_call_lets_its_program_end():
    script = """if True:
        import coscatter, os, resource, sys, threading, time
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        is_in_call = threading.Event()
        class Cells:
            def __array__(self, dtype=None, copy=None):
                is_in_call.set()
                while True:
                    time.sleep(0.001)
        class Slow:
            def __del__(self, sleep=time.sleep):
                sleep(10)  # The thread meets the interpreter's end meanwhile.
        with coscatter.join(durability="bare") as world:
            result = world.scatter(coscatter.Layout.blocks(4, 1), "sum", [0], [1.0])
        threading.Thread(target=result.read, args=(Cells(),), daemon=True).start()
        is_in_call.wait()
        sys.modules["slow"] = Slow()
        print("ending", flush=True)
    """
    said = run("sh", "-c", '"$@"; echo "exit $?"', "sh", sys.executable, "-c", script)
    assert "ending" in said and "exit 0" in said
