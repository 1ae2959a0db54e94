"""What can go wrong. The library sets the attributes."""

# `signal.getsignal` looks for an enum member, which takes twenty times as long.
import _signal  # type: ignore[import-not-found]
import functools
import inspect
import itertools
import traceback
from types import CodeType, FrameType, TracebackType


class Error(Exception):
    """Any error of coscatter's."""

    round: int = 0
    """The round that it concerns, or 0. Rounds count from 1."""
    ranks: tuple[int, ...] = ()
    """The ranks to blame, or that were waited for."""


class RoundFailed(Error):
    """The round failed on every rank. The world is still usable."""

    fault: str
    """Why: "bad_input", "mismatch", "unreachable", "restarted", "history_lost", "gave_up", "disk",
    "out_of_memory", "forgotten" or "other"."""
    is_restart: bool
    """Whether some rank has lost its memory, so that all should go back to what committed last."""


class Cancelled(RoundFailed):
    """The call was begun behind the failed `round`, and never became a round.

    This gives the failure too: the next call takes the failed round's place, also if that has not been waited for.
    """


class StepFailed(Error):
    """The step failed on every rank. It is no RoundFailed, since its calls may have changed their fields.

    Put those back as they were before the step, or go back to a checkpoint. The world is still usable.
    """

    fault: str
    """As for RoundFailed."""
    is_restart: bool
    """As for RoundFailed."""


class InDoubt(Error):
    """The deadline passed, and the round may yet commit or fail. Ask `World.outcome`."""


class Expired(Error):
    """The round is older than those kept."""


class Lost(Error):
    """A block no longer exists anywhere."""


class Unavailable(Error):
    """A block and its copy are out of reach for now."""


class NoMemory(Error, MemoryError):
    """A block is too large to be one dense array, though its result is still usable. Or a halo is too large."""


class UsageError(Error, ValueError):
    """A mistake that concerns this rank alone, and made no round."""


class ConfigError(Error, ValueError):
    """A setting is unknown or wrong."""


class JoinTimeout(Error, TimeoutError):
    """Some ranks did not join in time."""


class Stopped(Error):
    """This rank cannot go on, and should exit."""


def _handlers() -> list[object]:
    """What is installed for each signal, from number 1 on."""
    return [*map(_signal.getsignal, range(1, _signal.NSIG))]


def _has_handler(trace: TracebackType | None, handlers: list[object] | None) -> bool:
    """Whether an exception has just come out of one of these signal handlers, or with `None` out of what may be one.

    A wrong yes makes no round, and so puts the rank out of step. A wrong no only fails the round.
    """
    caller = None
    for frame, _ in traceback.walk_tb(trace):
        # The rest may be from an earlier raise of a stored exception.
        if caller not in (None, frame, frame.f_back):
            return False
        number = _signal_of(frame)
        if number and (handlers is None or _code_of(handlers[number - 1]) is frame.f_code):
            return True
        caller = frame
    return False


def _signal_of(frame: FrameType) -> int | None:
    """The signal, if the frame has a handler's arguments: its plain number, and the frame that it has interrupted."""
    names, rest, _, values = inspect.getargvalues(frame)
    more = values.get(rest or "")
    arguments = [*map(values.get, names), *(more if isinstance(more, tuple) else ())]
    for number, it in itertools.pairwise(arguments):
        if type(number) is int and 0 < number < _signal.NSIG and it is not None and it is frame.f_back:
            return number
    return None


def _code_of(handler: object) -> CodeType | None:
    """The code that a call of a function, a method, a `partial` or a callable object runs first."""
    while isinstance(handler, functools.partial):
        handler = handler.func
    return getattr(handler if inspect.isroutine(handler) else type(handler).__call__, "__code__", None)
