"""Another host fails while one of a returning host's ranks is still loading."""

import contextlib
import itertools
import os
import re
import signal
import socket
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import test_moves_returns
from machines import Machines
from test_moves_returns import ADDRESSES, FIRST, TIMEOUT

job, launch = test_moves_returns.job, test_moves_returns.launch
OTHERS = ["m0", "m1", "s0"]


def await_listeners(job: Machines, name: str, count: int) -> None:
    table = Path(f"/proc/{job.commands['net'].pid}/net/tcp")
    address = int.from_bytes(socket.inet_aton(ADDRESSES[name]), sys.byteorder)
    listener = f"{address:08X}:.... 00000000:0000 0A"
    job.wait(lambda: len(re.findall(listener, table.read_text())) >= count, f"the ranks of {name} listen")


@contextlib.contextmanager
def unmissed_restart_of_m2(job: Machines, listeners: int) -> Iterator[None]:
    """The others stand still, so that its ranks are back before they are missed, however slowly they start."""
    for name in OTHERS:
        job.signal(name, signal.SIGSTOP)
    yield
    job.wait(lambda: len(job.events("start", host="m2")) == 4, "its ranks start")
    await_listeners(job, "m2", listeners)
    for name in OTHERS:
        job.signal(name, signal.SIGCONT)


def begin_uneven_return(job: Machines, launch: Callable[..., None], seed: str) -> Path:
    """Rank 2 of m1 shuts out that of s0. Rank 3 loads until this file is gone."""
    job.environment["COSCATTER_SEEDS"] = f"{ADDRESSES[seed]}:7000"
    launch(seed)
    await_listeners(job, seed, 3)
    launch(*(it for it in FIRST if it != seed))
    job.goes_on()
    launch("s0")
    job.hear("s0", "has met the job")
    job.kill("m1")
    job.goes_on(lambda hosts: "s0" in hosts)
    hold = job.touch("hold-m1-3")
    launch("m1")
    job.hear("m1", "moving rank")
    job.hear("s0", "a newer process")
    time.sleep(1)
    return hold


def test_a_job_goes_on_after_ranks_have_crashed_in_a_return_that_outlasts_its_lease(
    job: Machines, launch: Callable[..., None]
) -> None:
    job.environment |= TIMEOUT
    hold = begin_uneven_return(job, launch, "m0")
    pids = [it["pid"] for it in job.events("start", host="m2")]
    with unmissed_restart_of_m2(job, listeners=2):
        for number, pid in itertools.product([signal.SIGSTOP, signal.SIGKILL], pids):
            os.kill(pid, number)
    job.hear("m1", "ended before they join")
    hold.unlink()
    job.goes_on(lambda hosts: "s0" not in hosts)
    job.finish()
