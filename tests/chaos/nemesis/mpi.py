"""Jobs that `coscatter run --mpi` starts on several machines. The nemesis only strikes and heals: it never starts a rank."""

from __future__ import annotations

import contextlib
import json
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from checker.faults import recovery_limit

from .faults import SILENCE
from .job import RECORDS, Broken, Follower
from .machines import SCRATCH, Disk, Machine, make_switch, sh
from .topologies import Topology

SPARES = 2
SCENES = ["kill", "power_loss", "silence", "kill_in_a_restart", "short_pause"]
STORE, LOGIN, NET = SCRATCH / "store", SCRATCH / "login", "198.18.0.0/16"
LAUNCHERS = {
    "mpich": f"mpirun.mpich -iface switch -launcher ssh -launcher-exec {LOGIN}",
    "openmpi": f"mpirun.openmpi --allow-run-as-root --bind-to none --mca oob_tcp_if_include {NET}"
    f" --mca plm_rsh_agent {LOGIN} --mca plm_rsh_no_tree_spawn 1 --mca orte_tmpdir_base {SCRATCH}",
}
# It stands in for ssh. Each machine has a network, a name and a disk of its own, and may be down or silent.
LOGIN_SCRIPT = f"""#!/bin/sh
while [ "${{1#-}}" != "$1" ]; do shift; done
node=$1; shift
while [ -e {SCRATCH}/$node.silent ]; do sleep 1; done
[ -e {SCRATCH}/$node.down ] && exit 255
read address disk < {SCRATCH}/$node
nsenter --net=/run/netns/$address unshare --uts --mount sh -c "hostname $node; mount --bind $disk {STORE}; $*"
"""


class Node:
    def __init__(self, number: int, count: int, mbit: int) -> None:
        self.name, self.machine, self.disk = f"node{number}", Machine(number, count, mbit), Disk()
        self.disk.folder.chmod(0o700)
        (SCRATCH / self.name).write_text(f"{self.machine.address} {self.disk.folder}\n")

    def pids(self) -> list[int]:
        return [int(it) for it in sh("ip", "netns", "pids", self.machine.address).split()]

    def signal(self, number: int) -> None:
        for pid in self.pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)


class Launch:
    def __init__(self, topology: Topology, seed: int, client: str, folder: Path) -> None:
        make_switch()
        RECORDS.mkdir()
        STORE.mkdir()
        LOGIN.write_text(LOGIN_SCRIPT)
        LOGIN.chmod(0o700)
        self.topology, self.folder, self.dice = topology, folder, random.Random(seed)
        self.size, count = sum(topology.hosts), len(topology.hosts) + SPARES
        self.nodes = [Node(it, count, topology.mbit) for it in range(count)]
        self.followers: dict[Path, Follower] = {}
        names = "".join(f"{it.machine.address} {it.name}\n" for it in self.nodes)
        (SCRATCH / "hosts").write_text(f"127.0.0.1 localhost\n198.18.255.254 {os.uname().nodename}\n{names}")
        sh("mount", "--bind", SCRATCH / "hosts", "/etc/hosts")
        command = [str(Path(client).with_name("coscatter")), "run", f"--mpi={LAUNCHERS[topology.mpi]}"]
        command += [f"-n{self.size}", f"--machines={','.join(it.name for it in self.nodes)}"]
        command += f"--spares={SPARES} --max-restarts=1000 --grace=2s --store={STORE} --".split()
        command += [client, f"--records={RECORDS}", "--until=1e10", f"--seed={seed}", "--checkpoints=true"]
        command += [f"--cells={topology.cells}", f"--writes={topology.writes}", "--more-calls=true"]
        # The client has no communicator to join from.
        seeds = ",".join(f"{it.name}:7000" for it in self.nodes)
        environment = os.environ | {"COSCATTER_TIMEOUT": f"{topology.timeout}s", "COSCATTER_SEEDS": seeds}
        with open(RECORDS / "launcher.log", "w") as log:
            self.child = subprocess.Popen(
                command,
                env=environment,
                start_new_session=True,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def processes(self, since: float = 0) -> list[Follower]:
        """The latest of each rank, if it has started since then."""
        for path in RECORDS.glob("*.record"):
            self.followers.setdefault(path, Follower(path.stem)).catch_up()
        begun = [it for it in self.followers.values() if "settings" in it.latest]
        begun.sort(key=lambda it: it.latest["start"]["t"])
        return list(
            {it.latest["start"]["rank"]: it for it in begun if it.latest["start"]["t"] > since}.values()
        )

    def wait(self, condition: Callable[[], bool], what: str) -> None:
        limit = 2 * recovery_limit(self.topology.timeout)
        until = time.time() + limit
        while not condition():
            if time.time() > until:
                raise Broken(f"{what} in {limit} s")
            time.sleep(0.02)

    def await_commit(self) -> None:
        since = time.time()
        self.wait(
            lambda: sum(it.committed_call > since for it in self.processes()) == self.size,
            "rounds stopped committing: none",
        )

    def await_start(self, since: float) -> None:
        self.wait(lambda: len(self.processes(since)) == self.size, "the ranks were not started again")

    def victim(self) -> int:
        """The process of some rank, and often that of rank 0."""
        pids = {it.latest["start"]["rank"]: it.latest["settings"]["pid"] for it in self.processes()}
        return int(pids[self.dice.choice([0, *self.dice.choices(range(self.size), k=2)])])

    def some_node(self) -> Node:
        pid = self.victim()
        return next(it for it in self.nodes if pid in it.pids())

    def log(self, fault: dict[str, object]) -> None:
        with open(self.folder / "faults.jsonl", "a") as log:
            print(json.dumps(fault), file=log)

    def outlive(self, how: str, begin: float, last_strike: float) -> None:
        """To the ranks, any fault that the launcher answers is the death of all."""
        self.await_start(last_strike)
        end = max(it.latest["start"]["t"] for it in self.processes())
        fault = {
            "kind": "kill",
            "under mpi": how,
            "ranks": list(range(self.size)),
            "begin": begin,
            "end": end,
        }
        self.log(fault | {"fetch": self.topology.fetch_seconds()})
        self.await_commit()

    def kill(self) -> None:
        begin = time.time()
        os.kill(self.victim(), signal.SIGKILL)
        self.outlive("kill", begin, begin)

    def kill_in_a_restart(self) -> None:
        begin = time.time()
        os.kill(self.victim(), signal.SIGKILL)
        self.await_start(begin)
        time.sleep(self.dice.uniform(0, 0.3))
        again = time.time()
        os.kill(self.victim(), signal.SIGKILL)
        self.outlive("kill in a restart", begin, again)

    def power_loss(self) -> None:
        """The machine is down until a spare has its ranks. It then waits as a spare, with its old disk or an empty one."""
        node, begin = self.some_node(), time.time()
        (down := SCRATCH / f"{node.name}.down").touch()
        node.signal(signal.SIGSTOP)
        node.disk.cut_power()
        node.signal(signal.SIGKILL)
        self.outlive("power loss", begin, begin)
        node.disk.power_on()
        if self.dice.random() < 0.5:
            node.disk.restore({})
        down.unlink()

    def silence(self) -> None:
        """Its ranks run on, and are heard again once a spare has taken over."""
        node, begin = self.some_node(), time.time()
        (silent := SCRATCH / f"{node.name}.silent").touch()
        lift = node.machine.filter(**SILENCE)
        self.outlive("silence", begin, begin)
        lift()
        silent.unlink()
        self.wait(lambda: not node.pids(), f"the old processes of {node.name} did not end")

    def short_pause(self) -> None:
        node, begin = self.some_node(), time.time()
        pids = node.pids()
        ranks = [
            it.latest["start"]["rank"] for it in self.processes() if it.latest["settings"]["pid"] in pids
        ]
        node.signal(signal.SIGSTOP)
        time.sleep(self.topology.timeout / 2)
        node.signal(signal.SIGCONT)
        self.log({"kind": "pause", "ranks": sorted(ranks), "begin": begin, "end": time.time()})


def run(launch: Launch, seconds: float, kinds: Sequence[str]) -> None:
    launch.await_commit()
    until = time.time() + seconds
    while time.time() < until:
        time.sleep(launch.dice.uniform(0, 1))
        getattr(launch, launch.dice.choice([it for it in SCENES if it in kinds] or SCENES))()
        launch.await_commit()
    (RECORDS / "close").touch()
    launch.wait(lambda: launch.child.poll() == 0, "the launcher did not end well")
    if "panicked at" in (RECORDS / "launcher.log").read_text():
        raise Broken("the launcher's log has a panic")
