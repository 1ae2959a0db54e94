"""An argument's own error fails its round everywhere, even if it has passed through a signal handler."""

import signal

import coscatter
import pytest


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
