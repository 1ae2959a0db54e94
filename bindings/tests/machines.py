"""Pretend machines on loopback, each with a name, a launcher and a store, which run programs/mover.py."""

import contextlib
import itertools
import json
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

from tools import HANG_SECONDS, PROGRAMS, run

PORTS = itertools.count(8200)


def family(pid):
    children, tasks = [], []
    with contextlib.suppress(OSError):
        tasks = list(Path(f"/proc/{pid}/task").iterdir())
    for task in tasks:
        # A launcher's threads come and go, and one that has ended must not hide the others' children.
        with contextlib.suppress(OSError):
            children += map(int, (task / "children").read_text().split())
    return [pid, *itertools.chain(*map(family, children))]


class Machines:
    def __init__(self, folder):
        self.folder, self.commands, self.seen = folder, {}, []
        # A loopback address that no other test has.
        seed = f"{socket.inet_ntoa((0x7F40_0000 | os.getpid()).to_bytes(4, 'big'))}:{next(PORTS)}"
        settings = dict(BUDGET="64MiB", KEY_FILE="key", SEEDS=seed)
        self.environment = os.environ | {f"COSCATTER_{name}": value for name, value in settings.items()}
        # Words before each rank's program, and before each command.
        self.wrapper, self.enter = [], []
        self.program = PROGRAMS / "mover.py"
        run("coscatter", "key", folder / "key")
        self.touch("events")
        (folder / "input").write_text("parameters")
        self.unread = (folder / "events").open("rb")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self.commands)
        self.unread.close()
        for name in self.commands:
            print(f"{name}:\n{self.said(name)}")

    def touch(self, name):
        (self.folder / name).touch()
        return self.folder / name

    def spawn(self, name, *command):
        with open(self.folder / f"{name}.log", "w") as log, open(self.folder / "input") as given:
            pipes = dict(stdin=given, stdout=log, stderr=log, cwd=self.folder)
            self.commands[name] = subprocess.Popen(
                [*self.enter, *command], env=self.environment | {"COSCATTER_HOST": name}, **pipes
            )

    def new_job(self, first="m0"):
        """Gives all later commands the id of a new job, whose rank 0 is on the machine `first`."""
        store = [] if self.store is None else [self.store.format(first)]
        made = subprocess.check_output(["coscatter", "new", *store], cwd=self.folder, env=self.environment)
        self.environment["COSCATTER_JOB"] = made.decode().strip()

    def launch(self, name, *options, ranks=2):
        if "COSCATTER_JOB" not in self.environment:
            self.new_job()
        program = [*self.wrapper, sys.executable, self.program]
        store = [] if self.store is None else [f"--store={self.store.format(name)}"]
        self.spawn(
            name,
            "coscatter",
            "run",
            f"-n{ranks}",
            f"--size={sum(self.sizes)}",
            *store,
            *options,
            "--",
            *program,
        )

    def boot(self, node):
        """Runs the command that machine `node` always has."""
        self.launch(
            f"m{node}", f"--first-rank={sum(self.sizes[:node])}", *self.options, ranks=self.sizes[node]
        )

    def start(self, sizes, *options, store="{}"):
        self.sizes, self.options, self.store = sizes, options, store
        for node in range(len(sizes)):
            self.boot(node)
            self.wait(self.has_seed, "the first machine has the seed")
        self.goes_on()

    def has_seed(self):
        host, port = self.environment["COSCATTER_SEEDS"].split(":")
        with socket.socket() as caller:
            return caller.connect_ex((host, int(port))) == 0

    def spare(self, name, *options, ranks=2):
        self.launch(name, "--spare", *options, ranks=ranks)
        self.hear(name, "has met the job")

    def drain(self, host, *options):
        self.spawn(f"drain-{host}", "coscatter", "drain", host, *options)
        return f"drain-{host}"

    def signal(self, name, number):
        for pid in family(self.commands[name].pid) if self.commands[name].poll() is None else []:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self, *names):
        for number, name in itertools.product([signal.SIGSTOP, signal.SIGKILL], names):
            self.signal(name, number)
        for name in names:
            self.commands[name].wait()

    def events(self, *kinds, **fields):
        lines, _, rest = self.unread.read().rpartition(b"\n")
        self.unread.seek(-len(rest), os.SEEK_CUR)
        self.seen += map(json.loads, lines.splitlines())
        return [it for it in self.seen if it["what"] in kinds and fields.items() <= it.items()]

    def wait(self, is_so, what):
        until = time.monotonic() + HANG_SECONDS
        while not (found := is_so()) and not self.events("lost", "wrong"):
            assert time.monotonic() < until, f"never happened: {what}"
            time.sleep(0.01)
        assert self.events("lost", "wrong") == []
        return found

    def goes_on(self, is_placed=lambda hosts: True):
        """Waits until all ranks have made some more steps on hosts that are so placed, and gives those."""
        last = max((it["round"] for it in self.events("step")), default=0)

        def hosts():
            steps = [it for it in self.events("step") if it["round"] > last + 9 and is_placed(it["hosts"])]
            return len({it["rank"] for it in steps}) == sum(self.sizes) and steps[-1]["hosts"]

        return self.wait(hosts, "the job goes on")

    def said(self, name):
        return (self.folder / f"{name}.log").read_text()

    def hear(self, name, words):
        self.wait(lambda: self.commands[name].poll() is not None or words in self.said(name), words)
        assert words in self.said(name)

    def code(self, name):
        self.wait(lambda: self.commands[name].poll() is not None, f"{name} ends")
        return self.commands[name].returncode

    def finish(self, replaced=()):
        """Closes the job. Each launcher that has ranks in it must end well.

        One that had been `replaced` may have lost only some of its ranks to its heir, and must then fail.
        """
        hosts = set(self.goes_on())
        finish = self.touch("finish")
        codes = {name: self.code(name) for name in hosts}
        assert codes == {it: int(it in replaced and "a newer process" in self.said(it)) for it in hosts}
        finish.unlink()
