"""An argument's own error fails its round everywhere, even if it has passed through a signal handler. A handler's is raised."""

import functools
import inspect
import signal
import sys

import coscatter
import pytest


@pytest.fixture
def alarm():
    def handler(number, frame):
        raise OSError("time is up")

    before = signal.signal(signal.SIGUSR1, handler)
    yield lambda: signal.raise_signal(signal.SIGUSR1)
    signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("way", ["called", "stored", "stored by a generator"])
def test_an_argument_that_calls_a_handler_or_raises_its_old_exception_is_bad_input(way):
    def abort(number=None, frame=None):
        raise OSError("no input")

    def catch():
        try:
            signal.raise_signal(signal.SIGUSR1)
        except OSError as error:
            yield error

    def load(*_, **__):
        raise abort() if way == "called" else stored.value if way == "stored" else list(catch())[0]

    before = signal.signal(signal.SIGUSR1, abort)
    try:
        with pytest.raises(OSError) as stored:
            signal.raise_signal(signal.SIGUSR1)
        with coscatter.join(durability="bare") as world, pytest.raises(coscatter.RoundFailed, match="bad input"):
            world.scatter(coscatter.Layout.blocks(1, 1), "sum", [0], type("Lazy", (), dict(__array__=load))())
    finally:
        signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("way", ["a helper", "the handler", "its own timeout"])
@pytest.mark.parametrize("call", ["scatter", "begin", "gather", "pattern", "pattern.gather", "scatter_from", "grid"])
def test_an_arguments_own_error_takes_its_round_though_it_comes_with_a_number_and_a_frame(call, way):
    def abort(number, frame):
        raise OSError("no input")

    def fail(line, frame):
        raise OSError("no input")

    class Lazy:
        def __array__(self, *_, **__):
            if way == "a helper":
                fail(int(signal.SIGUSR1), inspect.currentframe())
            if way == "the handler":
                abort(signal.SIGUSR1, inspect.currentframe())
            before = signal.signal(signal.SIGUSR2, abort)
            try:
                signal.raise_signal(signal.SIGUSR2)
            finally:
                signal.signal(signal.SIGUSR2, before)

        __index__ = __iter__ = __array__

    before = signal.signal(signal.SIGUSR1, abort)
    try:
        with coscatter.join(durability="bare") as world:
            one = coscatter.Layout.blocks(1, 1)
            calls = {
                "scatter": lambda: world.scatter(one, "sum", [0], Lazy()),
                "begin": lambda: world.begin(one, "sum", [0], Lazy()).wait(),
                "gather": lambda: world.gather(one, Lazy(), [0]),
                "pattern": lambda: world.pattern(one, [0]).scatter("sum", Lazy()),
                "pattern.gather": lambda: world.pattern(one, [0]).gather(Lazy()),
                "scatter_from": lambda: world.scatter_from(one, "sum", Lazy(), print),
                "grid": lambda: world.grid([1, 1], Lazy()),
            }
            with pytest.raises(coscatter.RoundFailed, match="bad input"):
                calls[call]()
            assert world.scatter(one, "sum", [0], [1.0]).round == 2
    finally:
        signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("kind", ["method", "partial of a method", "decorated"])
def test_the_exception_of_a_wrapped_handler_makes_no_round(kind):
    class Job:
        def stop(self, *_):
            raise OSError("time is up")

    stop = Job().stop
    handlers = {
        "method": stop,
        "partial of a method": functools.partial(stop, "now"),
        "decorated": functools.wraps(stop)(lambda *arguments: stop(*arguments)),
    }
    slow = type("Slow", (), dict(__array__=lambda *_, **__: signal.raise_signal(signal.SIGUSR1)))()
    before = signal.signal(signal.SIGUSR1, handlers[kind])
    try:
        with coscatter.join(durability="bare") as world:
            with pytest.raises(OSError, match="time is up"):
                world.scatter(coscatter.Layout.blocks(1, 1), "sum", [0], slow)
            assert world.scatter(coscatter.Layout.blocks(1, 1), "sum", [0], [1.0]).round == 1
    finally:
        signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("call", ["scatter", "begin", "pattern", "scatter_from", "grid"])
@pytest.mark.parametrize("nth", [1, 2])
def test_no_signal_is_lost_while_a_name_is_read(alarm, call, nth):
    class Name(str):
        """`str` runs the handlers, and gives this very object. So the signal can come in any one `str` of the name."""

        readings = 0

        def __str__(self):
            Name.readings += 1
            if Name.readings == nth:
                alarm()
            return self

    with coscatter.join(durability="bare") as world:
        one, name, raised = coscatter.Layout.blocks(1, 1), Name("sum"), False
        calls = dict(
            scatter=lambda: world.scatter(one, name, [0], [1.0]),
            begin=lambda: world.begin(one, name, [0], [1.0]).wait(),
            pattern=lambda: world.pattern(one, [0]).scatter(name, [1.0]),
            scatter_from=lambda: world.scatter_from(one, name, 1, lambda *_: ([0], [1.0])),
            grid=lambda: world.grid([1, 1], [(0, 1), (0, 1)], order=Name("C")),
        )
        try:
            calls[call]()
        except OSError as error:
            raised = str(error) == "time is up"
        assert raised == (Name.readings >= nth)


def test_no_signal_is_lost_while_a_join_reads_its_settings(alarm, monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    slow = type("Slow", (), dict(__str__=lambda _: alarm()))()
    with pytest.raises(OSError, match="time is up"):
        coscatter.join(store=slow).close()
    assert list(tmp_path.iterdir()) == []


def test_a_setting_that_has_no_text_is_refused(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(coscatter.UsageError, match="store.*ZeroDivisionError"):
        coscatter.join(store=type("Broken", (), dict(__str__=lambda _: 1 / 0))()).close()


def test_lists_are_converted_without_a_generator_which_would_hide_a_handlers_exception():
    frames = []
    with coscatter.join(durability="bare") as world:
        grid = coscatter.Layout.even_grid((8, 8), (1, 1))
        sys.setprofile(lambda frame, *_: frames.append(frame))
        try:
            world.scatter(grid, "sum", [(0, 1), [1, 0], range(2)], [1.0, 2, True])
        finally:
            sys.setprofile(None)
    own = [it.f_code for it in frames if it.f_globals["__name__"].startswith("coscatter.")]
    assert own and [it for it in own if it.co_flags & inspect.CO_GENERATOR] == []


def test_no_signal_is_lost_while_a_bad_argument_is_judged(alarm, monkeypatch):
    def interrupted(*_):
        monkeypatch.undo()
        alarm()

    monkeypatch.setattr("coscatter._errors._has_handler", interrupted)
    with coscatter.join(durability="bare") as world, pytest.raises(OSError, match="time is up"):
        world.scatter(coscatter.Layout.blocks(1, 1), "no such operation", [0], [1.0])


def test_no_signal_is_lost_while_an_arguments_exception_is_worded(alarm):
    class Unfit(Exception):
        def __array__(self, *_, **__):
            raise self

        def __str__(self):
            del Unfit.__str__
            alarm()

    with coscatter.join(durability="bare") as world, pytest.raises(OSError, match="time is up"):
        world.scatter(coscatter.Layout.blocks(1, 1), "sum", [0], Unfit())


def test_no_signal_is_lost_while_a_bad_argument_is_quoted(alarm):
    class Unfit:
        def __repr__(self):
            del Unfit.__repr__
            alarm()

    with coscatter.join(durability="bare") as world, pytest.raises(OSError, match="time is up"):
        world.scatter(coscatter.Layout.blocks(1, 1), "sum", [0], [1.0], tag=Unfit())
