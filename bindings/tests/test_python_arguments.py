"""What Python lets a caller pass gives the right answer, or is refused. Each test is a world of one."""

import array
import collections
import enum
import functools
import os
import signal
import sys

import numpy as np
import pytest
from tools import run

import coscatter
from coscatter import Layout, RoundFailed, UsageError

ONE, TWO, SQUARE = Layout.blocks(4, 1), Layout.blocks(2, 1, components=2), Layout.even_grid([2, 2], [1, 1])


class OnDisk:
    """NumPy can only copy it."""

    def __init__(self, array):
        self.array, self.shape = array, array.shape

    def __array__(self, dtype=None, copy=None):
        return self.array.copy()


class Rows:
    """A sequence to NumPy, but not to `isinstance`."""

    def __init__(self, rows):
        self.rows = rows

    def __len__(self):
        return len(self.rows)

    def __getitem__(self, nth):
        return self.rows[nth]


@pytest.fixture
def world():
    with coscatter.join(durability="bare") as joined:
        yield joined


def test_a_vast_unsigned_index_names_the_same_cell_in_every_call(world):
    torus = Layout.even_grid([10, 7], [1, 1], periodic=True)
    cells = np.random.default_rng(0).integers(0, 2**64, (1000, 2), np.uint64)
    values, due = np.arange(1000.0), np.zeros((10, 7))
    where = tuple(np.array([[(int(i) - 1) % 10, (int(j) - 1) % 7] for i, j in cells]).T)
    np.add.at(due, where, values)
    made = world.scatter_from(torus, "sum", 1000, lambda a, b: (cells[a:b], values[a:b]), first_index=1)
    assert (made.local == due).all() and (made.read(cells) == due[where]).all()
    assert (world.scatter(torus, "sum", cells, values, first_index=1).local == due).all()


def test_indices_wrap_round_from_a_vast_first_index(world):
    ring, first = Layout.even_grid([10], [1], periodic=True), 2**63 + 5
    cells = np.array([first + 2, first + 12, first - 1], np.uint64)
    for made in [
        world.scatter(ring, "sum", cells, [1, 10, 100], first_index=first),
        world.scatter_from(ring, "sum", 1, lambda *_: (cells, [1, 10, 100]), dtype=int, first_index=first),
    ]:
        assert made.local.tolist() == [0, 0, 11, 0, 0, 0, 0, 0, 0, 100]


@pytest.mark.parametrize("wrap", [np.ndarray.tolist, list, OnDisk])
def test_nothing_is_merged_into_a_copy(world, wrap):
    with pytest.raises(UsageError, match="block must be"):
        world.scatter(SQUARE, "sum", [[0, 1]], [5.0]).merge_into(wrap(np.zeros((2, 2))))


@pytest.mark.parametrize(
    "wrap", [np.ma.asarray, list, tuple, collections.deque, Rows, OnDisk, lambda rows: [OnDisk(row) for row in rows]]
)
def test_no_call_drops_a_mask(world, wrap):
    values, cells = wrap(np.ma.masked_equal([[1.0, -9.0], [2.0, 3.0]], -9)), wrap(np.ma.masked_equal([[0, 1], [0, 0]], 1))
    for call in [
        lambda: world.scatter(TWO, "sum", [0, 0], values),
        lambda: world.scatter(SQUARE, "sum", cells, [1.0, 2.0]),
        lambda: world.scatter_from(TWO, "sum", 1, lambda *_: ([0, 0], values)),
        lambda: world.pattern(TWO, [0, 0]).scatter("sum", values),
        lambda: world.gather(SQUARE, values, [[0, 1]]),
        lambda: world.scatter(TWO, "minloc", [0, 0], coscatter.located(values, 7)),
        lambda: world.scatter(TWO, "minloc", [0, 0], coscatter.located(1.0, cells)),
    ]:
        with pytest.raises(RoundFailed, match="masked"):
            call()


def test_a_block_that_is_no_array_is_gathered_in_the_grids_order(world):
    grid, block = Layout.even_grid([2, 3], [1, 1], order="F"), np.arange(6).reshape(2, 3)
    for given in block.tolist(), OnDisk(block):
        assert world.gather(grid, given, [[0, 1], [1, 0]]).tolist() == [1, 3]


def test_only_a_complex_sum_is_opened_as_complex(world):
    half = Layout.blocks(2, 1)
    world.scatter(TWO, "sum", [0], [[1.0, 2.0]])
    with pytest.raises(UsageError, match="another layout"):
        world.open(world.last_committed(), half)
    for scatter in [
        lambda: world.scatter(half, "sum", [0], [1 + 2j]),
        lambda: world.pattern(half, [0]).scatter("sum", [1 + 2j]),
        lambda: world.scatter_from(half, "sum", 1, lambda *_: ([0], [1 + 2j]), dtype=complex),
    ]:
        scatter()
        assert world.open(world.last_committed(), half).local[0] == 1 + 2j
        assert world.open(world.last_committed(), TWO).local[0].tolist() == [1, 2]


def test_an_open_round_holds_no_buffer_that_cannot_be_made_read_only(world):
    values = array.array("d", [1.0])
    pending = world.begin(ONE, "sum", [0], values)
    values[0] = 2.0
    values.append(3.0)  # It raises BufferError while anything has a view of it.
    assert pending.wait().local[0] == 1


def test_any_sequence_without_a_mask_is_read(world):
    assert world.scatter(TWO, "sum", Rows([0, 0]), Rows(np.array([[1.0, 2], [3, 4]]))).local[0].tolist() == [4, 6]


@pytest.mark.parametrize("fill", [1 + 2j, np.complex64(1 + 2j), np.complex128(1 + 2j), np.array(1 + 2j)])
def test_a_real_round_refuses_a_complex_fill(world, fill):
    for values in np.ones(1, "f4"), np.ones(1, "f8"), np.ones(1, "i8"):
        for call in [
            lambda: world.scatter(ONE, "sum", [0], values, fill=fill),
            lambda: world.pattern(ONE, [0]).scatter("sum", values, fill=fill),
            lambda: world.scatter_from(ONE, "sum", 1, lambda *_: ([0], values), dtype=values.dtype, fill=fill),
            lambda: world.scatter(ONE, "minloc", [0], coscatter.located(values, 7), fill=fill),
        ]:
            with pytest.raises(RoundFailed, match="fill is"):
                call()
    assert world.scatter(ONE, "sum", [0], [1j], fill=fill.real * (1 + 1j)).local[1] == 1 + 1j


def test_a_finite_fill_never_becomes_infinite(world):
    for dtype, fill in [("f4", 1e300), ("f4", -(10**39)), ("c8", 1e300 + 1e300j)]:
        with pytest.raises(RoundFailed, match="too large"):
            world.scatter(ONE, "sum", [0], np.ones(1, dtype), fill=fill)
    for fill in np.inf, np.float32(-np.inf), 0.1:
        assert world.scatter(ONE, "sum", [0], np.ones(1, "f4"), fill=fill).local[1] == np.float32(fill)


@pytest.mark.parametrize(
    "call", ["result.read(cells)", "world.scatter_from(grid, 'sum', 1, lambda *_: (cells, values), dtype='f4')"]
)
def test_indices_are_not_copied_beyond_the_memory_bound(call):
    script = f"""if True:
        import coscatter, numpy as np
        resident = lambda name: int(open("/proc/self/status").read().split(name + ":")[1].split()[0]) << 10
        cells, values = np.ones((4_000_000, 3), "i4"), np.ones(4_000_000, "f4")
        before = resident("VmRSS")
        with coscatter.join(budget="32MiB") as world:
            grid = coscatter.Layout.even_grid([8, 8, 8], [1, 1, 1])
            result = world.scatter(grid, "sum", cells[:1], values[:1])
            answer = {call}
            grown = resident("VmHWM") - before - getattr(answer, "nbytes", 0)
            assert grown <= world.memory_bound_bytes(grid), grown
    """
    run(sys.executable, "-c", script)


def holding_every_kept_local(limit, may_refuse=False):
    """A program that must stay within the bound, though it holds the `local` of each of 64 blocks of 1 MiB."""
    return f"""if True:
        import contextlib, coscatter, numpy as np, resource
        def resident():
            fields = dict(line.split()[:2] for line in open("/proc/self/smaps_rollup"))
            return (int(fields["Pss_Anon:"]) + int(fields["Pss_Shmem:"])) << 10
        cells, values = np.arange(1 << 17), np.ones(1 << 17)
        before = resident()
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
        with coscatter.join(budget="32MiB", keep=64) as world:
            {limit}
            grid = coscatter.Layout.blocks(len(cells), 1)
            held = [world.scatter(grid, "sum", cells, values) for _ in range(64)]
            for result in held:
                with contextlib.suppress(coscatter.NoMemory if {may_refuse} else ()):
                    assert (result.local == 1).all()
                assert result.read([0, len(cells) - 1]).tolist() == [1, 1]
            print("within" if resident() - before <= world.memory_bound_bytes(grid) else "beyond")
    """


def test_the_locals_of_small_blocks_stay_within_the_memory_bound():
    assert "within" in run(sys.executable, "-c", holding_every_kept_local(""))


@pytest.mark.parametrize(
    "before",
    [
        "resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))",
        "resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))",  # A block only just fits, so none may be refused.
        # These hold on to every file that stays open. Once they have expired they are the program's own.
        "small = coscatter.Layout.blocks(5000, 1);"
        "old = [world.scatter(small, 'sum', cells[:5000], values[:5000]).local for _ in range(80)]",
    ],
)
def test_locals_stay_within_the_memory_bound_without_descriptors_to_keep(before):
    assert "within" in run(sys.executable, "-c", holding_every_kept_local(before))


def test_locals_stay_within_the_memory_bound_under_a_limit_on_files():
    limit = "resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))"
    assert "within" in run(sys.executable, "-c", holding_every_kept_local(limit, may_refuse=True))


def test_a_local_that_is_refused_for_the_bound_is_given_once_another_is_dropped_or_has_expired():
    script = """if True:
        import coscatter, numpy as np, pytest, resource
        with coscatter.join(budget="32MiB", keep=2, durability="bare") as world:
            resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))
            cells = np.arange(50_000)  # One copy fits the room for them, and two don't.
            step = lambda value: world.scatter(coscatter.Layout.blocks(len(cells), 1), "sum", cells, cells * 0 + value)
            first, second = step(1), step(2)
            np.add.at(first.local, [0], 40)
            with pytest.raises(coscatter.NoMemory, match="-f"):
                second.local
            assert first.read([0]) == [1] and (second.touched()[1] == 2).all()
            del first
            assert (second.local == 2).all()
            assert (step(3), step(4))[1].local[0] == 4 and second.local[0] == 2
    """
    run(sys.executable, "-c", script)


def test_the_locals_of_a_sparse_round_that_is_opened_again_and_again_stay_within_the_memory_bound():
    script = """if True:
        import coscatter, numpy as np, pytest
        with coscatter.join(budget="32MiB", durability="bare") as world:
            grid, cells = coscatter.Layout.blocks(1 << 22, 1), np.arange(0, 1 << 22, 1 << 13)
            world.scatter(grid, "sum", cells, np.ones(len(cells)))
            held = [world.open(world.last_committed(), grid).local for _ in range(4)]
            with pytest.raises(coscatter.NoMemory):  # Each takes 2 MiB, and the bound is 352.
                held += (world.open(world.last_committed(), grid).local for _ in range(200))
            assert held.pop().sum() == len(cells)
    """
    run(sys.executable, "-c", script)


def test_a_handlers_exception_in_a_conversion_is_raised_and_an_arguments_own_is_the_cause_of_bad_input(world):
    class Slow:
        def __array__(self, *args, **keywords):
            signal.raise_signal(signal.SIGUSR1)
            raise OSError("the file has gone")

    def handler(*_):
        raise OSError("time is up")

    before, last = signal.signal(signal.SIGUSR1, handler), world.scatter(ONE, "sum", [0], [1.0]).round
    try:
        with pytest.raises(OSError, match="time is up"):
            world.scatter(ONE, "sum", [0], Slow())
        signal.signal(signal.SIGUSR1, lambda *_: None)
        with pytest.raises(RoundFailed) as failure:
            world.scatter(ONE, "sum", [0], Slow())
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert failure.value.round == last + 1 and str(failure.value.__cause__) == "the file has gone"


@pytest.mark.filterwarnings("ignore:.*fork")
@pytest.mark.parametrize("call", ["last_committed", "kept"])
def test_a_forked_child_is_not_told_that_nothing_has_committed(world, call):
    world.scatter(ONE, "sum", [0], [1.0])
    if not (child := os.fork()):
        try:
            getattr(world, call)()
        finally:
            os._exit(sys.exc_info()[0] is not UsageError)
    assert os.waitpid(child, 0)[1] == 0


def test_a_scatter_is_a_round_however_many_are_open(world):
    open_rounds = [world.begin(ONE, "sum", [0], [1.0]) for _ in range(3)]
    assert world.scatter(ONE, "sum", [0], [2.0]).round == max(it.wait().round for it in open_rounds) + 1


def test_a_begin_with_unusable_arguments_returns_at_once(world):
    pending = world.begin(ONE, "sum", [0], np.ones(1, "f2"))
    with pytest.raises(RoundFailed):
        pending.wait()


@pytest.mark.parametrize("spare_kib", [0, 1024, 2100, 4200])
def test_a_read_without_room_for_a_thread_gives_its_values(spare_kib):
    script = f"""if True:
        import coscatter, resource, threading
        with coscatter.join(durability="bare") as world:
            result = world.scatter(coscatter.Layout.blocks(9, 1), "sum", [3], [1.0])
            threading.stack_size(2 << 20)  # These take the stacks that the C library has kept.
            for _ in range(6):
                threading.Thread(target=threading.Event().wait, daemon=True).start()
            used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
            before = resource.getrlimit(resource.RLIMIT_AS)
            resource.setrlimit(resource.RLIMIT_AS, (used + ({spare_kib} << 10), before[1]))
            values = result.read([3])
            resource.setrlimit(resource.RLIMIT_AS, before)
            assert values == [1]
    """
    run(sys.executable, "-c", script)


def test_touched_without_address_space_raises_and_can_be_asked_again():
    script = """if True:
        import coscatter, numpy as np, pytest, resource
        with coscatter.join(durability="bare") as world:
            cells = np.arange(1 << 24)  # Too many for what malloc has reserved already.
            result = world.scatter(coscatter.Layout.blocks(len(cells), 1), "max", cells, np.ones(len(cells), "i4"))
            used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
            before = resource.getrlimit(resource.RLIMIT_AS)
            resource.setrlimit(resource.RLIMIT_AS, (used + (32 << 20), before[1]))
            with pytest.raises(coscatter.NoMemory):
                result.touched()
            resource.setrlimit(resource.RLIMIT_AS, before)
            assert (result.touched()[0] == cells).all()
    """
    run(sys.executable, "-c", script)


@pytest.mark.parametrize("call", ["pattern(grid, cells)", "scatter(grid, 'sum', cells, values)"])
def test_the_first_call_with_an_array_raises_no_floating_point_flag(call):
    script = f"""if True:
        import coscatter, ctypes, numpy as np
        libm, every_flag = ctypes.CDLL("libm.so.6"), 0x3F
        with coscatter.join(durability="bare") as world:
            grid, cells, values = coscatter.Layout.blocks(4, world.size), np.arange(3), np.ones(3)
            libm.feclearexcept(every_flag)
            world.{call}
            assert libm.fetestexcept(every_flag) == 0
    """
    run("coscatter", "run", "-n", 2, "--", sys.executable, "-c", script)


def test_a_kept_round_has_a_second_local_however_many_older_ones_are_held():
    script = """if True:
        import coscatter
        with coscatter.join(budget="16MiB", durability="bare") as world:
            grid = coscatter.Layout.blocks(300_000, 1)
            held = [world.scatter(grid, "sum", [0], [0], fill=value).local for value in range(1, 76)]
            assert world.open(world.last_committed(), grid).local[1] == 75
    """
    run(sys.executable, "-c", script)


def test_results_that_have_been_dropped_do_not_stay_resident():
    script = """if True:
        import coscatter, numpy as np
        resident = lambda: int(open("/proc/self/statm").read().split()[1]) * 4096
        with coscatter.join(budget="16MiB", durability="bare") as world:
            cells = np.arange(100_000)
            result, before = world.scatter(coscatter.Layout.blocks(len(cells), 1), "sum", cells, cells), resident()
            answers = [result.touched() for _ in range(100)]
            del answers[1:-1]
            assert resident() - before < 32 << 20
    """
    run(sys.executable, "-c", script)


@pytest.mark.parametrize("place", ["values", "tag", "box"])
@pytest.mark.parametrize("kind", ["function", "partial", "object"])
@pytest.mark.parametrize("uninstalls", [True, False])
def test_the_exception_of_any_kind_of_handler_is_raised_even_if_it_has_uninstalled_itself(world, place, kind, uninstalls):
    class Slow:
        def __array__(self, *args, **keywords):
            signal.raise_signal(signal.SIGUSR1)

        __index__ = __iter__ = __array__

    def handler(*_):
        if uninstalls:
            signal.signal(signal.SIGUSR1, before)
        raise OSError("time is up")

    handlers = dict(function=handler, partial=functools.partial(handler, 1), object=type("Alarm", (), dict(__call__=handler))())
    before = signal.signal(signal.SIGUSR1, handlers[kind])
    try:
        with pytest.raises(OSError, match="time is up"):
            if place == "box":
                world.grid([1, 1], Slow())
            world.scatter(ONE, "sum", [0], **{"values": [1.0], place: Slow()})
    finally:
        signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("through", ["an enum", "a handler's decorator"])
def test_an_arguments_own_error_is_not_taken_for_a_handlers(world, through):
    decorated = lambda function: lambda *arguments: function(*arguments)
    look_up = enum.IntEnum("Species", "H HE") if through == "an enum" else decorated([].index)
    before = signal.signal(signal.SIGUSR1, decorated(print))
    try:
        with pytest.raises(RoundFailed, match="bad input"):
            world.scatter(ONE, "sum", [0], type("Lazy", (), dict(__array__=lambda *_, **__: look_up(7)))())
    finally:
        signal.signal(signal.SIGUSR1, before)


@pytest.mark.xfail(strict=True, raises=RoundFailed, reason="a handler is known only by its arguments")
def test_known_issue_the_exception_of_a_handler_that_has_left_no_trace_is_raised(world):
    class Slow:
        def __array__(self, *args, **keywords):
            signal.raise_signal(signal.SIGUSR1)

    def handler(number, frame):
        del number, frame
        signal.signal(signal.SIGUSR1, before)
        raise OSError("time is up")

    before = signal.signal(signal.SIGUSR1, handler)
    with pytest.raises(OSError, match="time is up"):
        world.scatter(ONE, "sum", [0], Slow())


def test_dropped_rounds_are_not_refused_at_a_deadline_because_another_rank_is_slow(tmp_path):
    script = f"""if True:
        import coscatter, os, time
        world, mark, began = coscatter.join(durability="bare"), "{tmp_path}/called", time.monotonic()
        while world.rank == 1 and not os.path.exists(mark) and time.monotonic() < began + 60:
            time.sleep(0.01)
        try:
            for deadline in [None, None, None, 0.1] if world.rank == 0 else []:
                world.begin(coscatter.Layout.blocks(2, 2), "sum", [0], [1.0], deadline=deadline)
        except coscatter.UsageError:
            print("refused", flush=True)
        except coscatter.InDoubt as doubt:
            print("round", doubt.round, "is in doubt", flush=True)
        open(mark, "w").close()
        os._exit(0)
    """
    said = run("coscatter", "run", "-n", 2, "--", sys.executable, "-c", script)
    assert "refused" not in said and "round 4 is in doubt" in said, said


def test_the_last_commit_has_its_local_after_those_of_many_older_results():
    script = """if True:
        import coscatter
        with coscatter.join(durability="bare") as world:
            grid = coscatter.Layout.blocks(700_000, 1)
            held = [world.scatter(grid, "sum", [0], [0], fill=1) for _ in range(75)]
            assert sum(result.local[1] for result in reversed(held)) == 75
            del held
            assert world.open(world.last_committed(), grid).local[1] == 1
    """
    run(sys.executable, "-c", script)


def test_a_kept_round_whose_array_is_used_again_has_its_local_after_those_of_many_older_results():
    script = """if True:
        import coscatter
        with coscatter.join(durability="bare") as world:
            grid = coscatter.Layout.blocks(700_000, 1)
            scatter = lambda: world.scatter(grid, "sum", [0], [0], fill=1)
            first = scatter()
            assert first.local[1] == 1
            held = [scatter() for _ in range(75)]
            del first  # Its array and its file go to the next that needs one.
            assert sum(result.local[1] for result in reversed(held)) == 75
            assert world.open(world.last_committed(), grid).local[1] == 1
    """
    run(sys.executable, "-c", script)


def test_dropped_rounds_are_not_refused_because_another_rank_is_slow():
    script = """if True:
        import coscatter, time
        with coscatter.join(durability="bare") as world:
            grid = coscatter.Layout.blocks(2, 2)
            time.sleep(world.rank)
            for _ in range(9):
                world.begin(grid, "sum", [0], [1.0])
            assert world.scatter(grid, "sum", [0], [1.0]).round == 10
    """
    run("coscatter", "run", "-n", 2, "--", sys.executable, "-c", script)


def test_a_layout_beyond_64_bits_is_told_the_limit():
    with pytest.raises(UsageError, match=r"below 99% of 2\^63"):
        Layout.blocks(2**64, 4)
