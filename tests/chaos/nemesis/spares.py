"""Jobs with a launcher on each machine, and spares or absorbers. The nemesis only strikes and heals: it never starts a rank."""

from __future__ import annotations

import contextlib
import itertools
import json
import os
import random
import re
import secrets
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from checker.faults import recovery_limit
from checker.hosts import Hosts

from .faults import SILENCE
from .job import RECORDS, Broken, Follower, new_job
from .machines import SCRATCH, Machine, make_switch, numbers, sh
from .topologies import FIRST_SPARE_SEED, Topology

SPARES = 4
SCENES = ["partition", "kill", "pause_with_partner", "silence", "kill_two"]
# A takeover is due within the timeout, this, and an election. So where none may come, a fault lasts as long.
TAKEOVER = 5
# How long a slow host may take to cost the job a move.
CONVICTION = 120
# The same ranks leave a slow host only so often.
MOST_MOVES = 2


class Launcher:
    """`coscatter run` on one machine, with a new store and a new host name, or those of an earlier `name`."""

    def __init__(self, cluster: Cluster, machine: Machine, host: int | None, name: str | None = None) -> None:
        self.each, self.folder = cluster.topology.hosts[0], RECORDS / f"machine{next(numbers)}"
        self.machine, self.first_host, self.name = machine, host, name or self.folder.name
        self.followers: dict[str, Follower] = {}
        topology = cluster.topology
        command = [*machine.enter, str(Path(cluster.client).with_name("coscatter")), "run", f"-n{self.each}"]
        command += [f"--nodes={len(topology.hosts)}", "--spare" if host is None else f"--node={host}"]
        command += ["--absorb"] * topology.absorb
        command += [f"--store={SCRATCH / self.name}", "--", cluster.client, f"--records={self.folder}"]
        command += (
            f"--until=1e10 --seed={cluster.seed} --cells={topology.cells} --writes={topology.writes}".split()
        )
        command += ["--checkpoints=true"] * topology.checkpoints + ["--more-calls=true"] * topology.more_calls
        command += ["--spread=true"] * topology.spread + ["--arrays=true"] * topology.arrays
        self.folder.mkdir()
        with open(self.folder / "launcher.log", "w") as log:
            environment = os.environ | cluster.settings | {"COSCATTER_HOST": self.name}
            self.child = subprocess.Popen(
                command,
                env=environment,
                start_new_session=True,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def said(self) -> str:
        return (self.folder / "launcher.log").read_text()

    def host(self) -> int | None:
        """Whose ranks it runs."""
        taken = re.findall(r"taking over ranks? (\d+)|has not renewed", self.said())
        return int(taken[-1]) // self.each if taken and taken[-1] else self.first_host

    def processes(self) -> list[Follower]:
        for path in self.folder.glob("*.record"):
            self.followers.setdefault(path.stem, Follower(f"{self.folder.name}/{path.stem}")).catch_up()
        return list(self.followers.values())

    def signal(self, number: int) -> None:
        """To all that runs on its machine."""
        for pid in sh("ip", "netns", "pids", self.machine.address).split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), number)


class Cluster:
    def __init__(self, topology: Topology, seed: int, client: str, folder: Path) -> None:
        make_switch()
        RECORDS.mkdir()
        self.topology, self.seed, self.client, self.folder = topology, seed, client, folder
        self.dice, self.count = random.Random(seed), len(topology.hosts)
        self.hosts = Hosts([host for host, ranks in enumerate(topology.hosts) for _ in range(ranks)])
        self.moves: list[int] = []
        self.sides = itertools.count(seed - FIRST_SPARE_SEED)
        count = self.count + (0 if topology.absorb else SPARES)
        machines = [Machine(it, count, topology.mbit) for it in range(count)]
        self.settings = {
            "COSCATTER_SEEDS": ",".join(f"{it.address}:7000" for it in machines[: SPARES + 1]),
            "COSCATTER_KEY": secrets.token_hex(32),
            "COSCATTER_TIMEOUT": f"{topology.timeout}s",
            "COSCATTER_KEEP": str(topology.keep),
        }
        first = f"machine{next(numbers)}"
        self.settings["COSCATTER_JOB"] = new_job(client, SCRATCH / first)
        self.launchers = [
            Launcher(self, it, n if n < self.count else None, None if n else first)
            for n, it in enumerate(machines)
        ]

    def wait(self, condition: Callable[[], bool], what: str, more: float = 0) -> None:
        limit = recovery_limit(self.topology.timeout) + TAKEOVER + more
        until = time.time() + limit
        while not condition():
            if time.time() > until:
                raise Broken(f"{what} in {limit} s")
            time.sleep(0.02)

    def await_commit(self) -> None:
        since = time.time()

        def ranks() -> set[int]:
            processes = (it for launcher in self.launchers for it in launcher.processes())
            return {it.latest["start"]["rank"] for it in processes if it.committed_call > since}

        self.wait(lambda: len(ranks()) == len(self.hosts.host_of), "rounds stopped committing: none")

    def spares(self) -> list[Launcher]:
        return [it for it in self.launchers if it.host() is None]

    def launcher_of(self, host: int) -> Launcher:
        return next(it for it in self.launchers if it.host() == host)

    def ranks_of(self, hosts: Sequence[int]) -> list[int]:
        return [rank for host in sorted(hosts) for rank in self.hosts.ranks[host]]

    def can_replace(self, hosts: Sequence[int]) -> bool:
        ranks = self.ranks_of(hosts)
        return bool(self.hosts.may_lose_disks(ranks) and self.hosts.majority_without(ranks))

    def log(self, fault: dict[str, Any]) -> None:
        with open(self.folder / "faults.jsonl", "a") as log:
            print(json.dumps(fault), file=log)

    def starts_since(self, begin: float) -> list[float]:
        processes = (it for launcher in self.launchers for it in launcher.processes() if it.latest)
        return [start for it in processes if (start := it.latest["start"]["t"]) > begin]

    def suffer(self, kind: str, hosts: Sequence[int], strike: Callable[[list[Launcher]], list[Any]]) -> None:
        """`strike` gives the ways to undo it. That is done once spares have the hosts, or have had the time to."""
        self.await_commit()
        spares, victims = self.spares(), [self.launcher_of(it) for it in hosts]
        self.wait(lambda: all("has met" in it.said() for it in spares), "a spare did not find the job")
        fault: dict[str, Any] = {
            "kind": kind,
            "with spares": kind,
            "ranks": self.ranks_of(hosts),
            "begin": time.time(),
        }
        undo = strike(victims)
        # A drained host answers until it is replaced, so no refusal is due.
        fault["asked" if kind == "drain" else "struck"] = time.time()

        def starts() -> list[float]:
            return self.starts_since(fault["begin"])

        if is_replaced := self.can_replace(hosts):
            self.wait(lambda: len(starts()) >= len(fault["ranks"]), f"no spare took over after {fault}")
            fault |= {"kind": "kill" if kind == "kill" else "replace", "disks": "empty"}
            self.log(
                fault
                | {"healing": min(starts()), "end": max(starts()), "fetch": self.topology.fetch_seconds()}
            )
            self.await_commit()
            names = [name for it in victims for name in it.followers if undo]
            fault = {"kind": "wake", "ranks": fault["ranks"], "names": names, "begin": time.time()}
        else:
            time.sleep(self.topology.timeout + TAKEOVER)
        fault["healing"] = time.time()
        for step in undo:
            step()
        if is_replaced:
            self.wait(
                lambda: all(it.child.poll() is not None for it in victims), "a replaced host did not end"
            )
            left = [it for it in self.launchers if not (self.topology.absorb and it in victims)]
            self.launchers = [Launcher(self, it.machine, None) if it in victims else it for it in left]
        self.log({"struck": fault["begin"]} | fault | {"end": time.time()})

    def kill(self, count: int = 1) -> None:
        def strike(victims: list[Launcher]) -> list[Any]:
            for victim in victims:
                victim.signal(signal.SIGKILL)
            return []

        choices = [it for it in itertools.combinations(range(self.count), count) if self.can_replace(it)]
        self.suffer("kill", self.dice.choice([choices[0], self.dice.choice(choices)]), strike)

    def kill_two(self) -> None:
        self.kill(2)

    def kill_beside_paused_spares(self) -> None:
        """All spares but one sleep through the takeover, and must start nothing when they wake."""
        self.wait(lambda: all("has met" in it.said() for it in self.spares()), "a spare did not find the job")
        sleepers = self.dice.sample(self.spares(), SPARES - 1)
        for it in sleepers:
            it.signal(signal.SIGSTOP)
        self.kill()
        for it in sleepers:
            it.signal(signal.SIGCONT)

    def kill_and_return(self) -> None:
        """After the takeover, the host runs its command again on its old stores, and takes its ranks back."""
        before = [self.launcher_of(it) for it in range(self.count)]
        self.kill()
        host, old = next((n, it) for n, it in enumerate(before) if it not in self.launchers)
        taker, ranks = self.launcher_of(host), self.ranks_of([host])
        idle = next(it for it in self.launchers if it.machine is old.machine)
        os.killpg(idle.child.pid, signal.SIGKILL)
        idle.child.wait()
        begin = time.time()
        self.launchers[self.launchers.index(idle)] = Launcher(self, old.machine, host, old.name)
        self.wait(lambda: len(self.starts_since(begin)) >= len(ranks), f"host {host} did not come back")
        starts, fetch = self.starts_since(begin), self.topology.fetch_seconds()
        fault = {"kind": "replace", "with spares": "return", "ranks": ranks, "disks": "old", "fetch": fetch}
        self.log(fault | {"begin": begin, "asked": begin, "healing": min(starts), "end": max(starts)})
        self.await_commit()
        self.wait(lambda: taker.child.poll() is not None, "a spare that lost its ranks did not end")
        self.launchers[self.launchers.index(taker)] = Launcher(self, taker.machine, None)

    def silence(self) -> None:
        host = self.dice.choice([0, self.dice.randrange(self.count)])
        self.suffer("silence", [host], lambda victims: [victims[0].machine.filter(**SILENCE)])

    def drain(self) -> None:
        def strike(victims: list[Launcher]) -> list[Any]:
            line = [
                *self.dice.choice(self.launchers).machine.enter,
                str(Path(self.client).with_name("coscatter")),
            ]
            line += ["drain", victims[0].name, *self.dice.choice([[], ["--now"]])]
            with open(victims[0].folder / "drain.log", "w") as log:
                command = subprocess.Popen(line, env=os.environ | self.settings, stdout=log, stderr=log)
            return [lambda: self.wait(lambda: command.poll() == 0, "the drain did not end well")]

        self.suffer("drain", [self.dice.choice([0, self.dice.randrange(self.count)])], strike)

    def ail(self, kind: str, strike: Callable[[Launcher], Callable[[], None]], dies: bool = False) -> None:
        """A host is slow until a spare has replaced it. From that spare's start on, another is so too, or the first `dies`."""
        self.await_commit()
        self.wait(lambda: all("has met" in it.said() for it in self.spares()), "a spare did not find the job")
        hosts = [it for it in range(self.count) if self.moves.count(it) < MOST_MOVES]
        host = self.dice.choice([hosts[0], self.dice.choice(hosts)])
        self.moves.append(host)
        victim, other = map(
            self.launcher_of, [host, (host + self.dice.randrange(1, self.count)) % self.count]
        )
        ranks, begin = self.ranks_of([host]), time.time()
        with contextlib.ExitStack() as ailments:
            ailments.callback(strike(victim))
            self.wait(
                lambda: len(self.starts_since(begin)) >= len(ranks),
                f"host {host} was not replaced",
                CONVICTION,
            )
            if dies:
                time.sleep(self.dice.choice([0, 0.05, 0.5]))
                victim.signal(signal.SIGKILL)
            else:
                ailments.callback(strike(other))
                self.wait(
                    lambda: "last resort" in victim.said(), f"host {host} did not become a spare", CONVICTION
                )
        starts = self.starts_since(begin)
        fault = {
            "kind": "replace",
            "with spares": kind,
            "ranks": ranks,
            "disks": "empty",
            "is rehearsed": True,
        }
        self.log(fault | {"begin": begin, "asked": begin, "healing": min(starts), "end": time.time()})
        self.await_commit()
        victim.signal(signal.SIGKILL)
        victim.child.wait()
        self.launchers[self.launchers.index(victim)] = Launcher(self, victim.machine, None)

    def slow_link(self, dies: bool = False) -> None:
        def strike(victim: Launcher) -> Callable[[], None]:
            mbit = self.topology.mbit
            victim.machine.throttle(mbit / 10, mbit / 10)
            return lambda: victim.machine.throttle(mbit, mbit)

        self.ail("slow link", strike, dies)

    def slow_link_and_death(self) -> None:
        self.slow_link(dies=True)

    def slow_cores(self) -> None:
        def strike(victim: Launcher) -> Callable[[], None]:
            pids = [int(it) for it in sh("ip", "netns", "pids", victim.machine.address).split()]
            is_over = threading.Event()

            def stutter() -> None:
                while not is_over.is_set():
                    for number, seconds in [(signal.SIGSTOP, 0.05), (signal.SIGCONT, 0.005)]:
                        for pid in pids:
                            with contextlib.suppress(ProcessLookupError):
                                os.kill(pid, number)
                        is_over.wait(seconds)

            def heal() -> None:
                is_over.set()
                thread.join()

            thread = threading.Thread(target=stutter)
            thread.start()
            return heal

        self.ail("slow cores", strike)

    def pause_with_partner(self) -> None:
        def strike(victims: list[Launcher]) -> list[Any]:
            for victim in victims:
                victim.signal(signal.SIGSTOP)
            return [lambda it=it: it.signal(signal.SIGCONT) for it in victims]

        owner = self.dice.choice(self.hosts.ranks)[0]
        self.suffer("pause", [self.hosts.host_of[it] for it in (owner, self.hosts.partner(owner))], strike)

    def partition(self) -> None:
        """Each in turn, with half of the spares on either side."""
        bits = 1 + next(self.sides) % (2 ** (self.count - 1) - 1)
        sides = [[host for host in range(self.count) if bits >> host & 1 == side] for side in (0, 1)]

        def strike(victims: list[Launcher]) -> list[Any]:
            inside = victims + self.spares()[: SPARES // 2]
            outside = ", ".join(it.machine.address for it in self.launchers if it not in inside)
            rules = {
                "arriving": f"ip saddr {{ {outside} }} drop",
                "leaving": f"ip daddr {{ {outside} }} drop",
            }
            return [it.machine.filter(**rules) for it in inside]

        self.suffer(
            "partition", next(it for it in sides if self.hosts.majority_without(self.ranks_of(it))), strike
        )


def run(cluster: Cluster, seconds: float, kinds: Sequence[str]) -> None:
    cluster.await_commit()
    scenes = list(cluster.topology.kinds or SCENES)
    until, scenes = time.time() + seconds, [it for it in scenes if it in kinds] or scenes
    for scene in itertools.cycle([scenes[0], *cluster.dice.sample(scenes[1:], len(scenes) - 1)]):
        getattr(cluster, scene)()
        if time.time() > until or cluster.topology.absorb:
            break
    cluster.await_commit()
    cluster.wait(
        lambda: all("has met" in it.said() for it in cluster.spares()), "a spare did not find the job"
    )
    for launcher in cluster.launchers:
        (launcher.folder / "close").touch()
    cluster.wait(
        lambda: all(it.child.poll() == 0 for it in cluster.launchers), "not all launchers ended well"
    )
    if any("panicked at" in it.read_text() for it in RECORDS.glob("*/launcher.log")):
        raise Broken("a launcher's log has a panic")
