"""The faults. Each strikes, lasts a while, and is undone."""

import contextlib
import subprocess
import sys
import time
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from .job import RECORDS
from .machines import FREEZE, SCRATCH, THAW, Disk, numbers
from .scenes.stage import Stage

SILENCE = {"arriving": 'iifname "link0" drop', "leaving": 'oifname "link0" drop'}


class Strike:
    """One fault. The methods without an underscore are the kinds."""

    def __init__(self, job, dice, ranks, alone, losable):
        """`ranks` are the victims, and `losable` the ranks whose disks may be lost in this episode."""
        self.job, self.dice, self.ranks, self.alone, self.losable = job, dice, ranks, alone, losable
        self.host, self.timeout = job.hosts.host_of[ranks[0]], job.topology.timeout
        self.fault, self.afterwards = {}, None

    @contextlib.contextmanager
    def _logged(self, kind, **details):
        self.fault = {"kind": kind, "ranks": self.ranks, **details, "begin": time.time()}
        try:
            yield
        finally:
            now = time.time()
            self.job.log({"struck": now, "healing": now} | self.fault | {"end": now})

    def _hold(self, seconds, until=lambda: False):
        self.fault.setdefault("struck", time.time())
        self.job.wait(until, seconds)
        self.fault["healing"] = time.time()

    def _hold_outage(self, limit):
        """Briefly, or until all refusals have come or are overdue, or long enough to catch a stuck read."""
        survivors, since = (
            [self.job.processes[it] for it in self.job.ranks if it not in self.ranks],
            time.time(),
        )
        how = self.dice.choices(["brief", "until refused", "long"], [4, 5, 0.4] if self.alone else [1, 0, 0])[
            0
        ]
        if how == "brief" or not survivors:
            self._hold(self.dice.choice([0, 0.05, 0.3, 0.8, 0.8 if self.alone else 1.3 * self.timeout]))
        elif how == "long":
            self._hold(self.timeout + 5)
        elif self.job.hosts.majority_without(self.ranks):
            self._hold(limit + 3, lambda: all(it.refused > since for it in survivors))
        else:
            self._hold(limit)

    def _hold_under_load(self):
        """Until rounds commit in spite of the fault; sometimes for longer than the timeout."""
        self._hold(self.dice.choice([0.3, 0.8, 1.5 * self.timeout]))
        since = time.time()
        if self.alone:
            self._hold(self.job.limit, lambda: self.job.commits(since))

    def _spare(self):
        """A machine for the victims' host to move to, if a seed stays in use."""
        job = self.job
        with job.lock:
            whole = self.ranks == job.hosts.ranks[self.host]
            return (
                job.spares.pop(0) if whole and job.spares and job.abandon(job.machines[self.host]) else None
            )

    def _move(self, spare):
        old, self.job.machines[self.host] = self.job.machines[self.host], spare
        self.job.names[self.host] = self.dice.choice([self.job.names[self.host], f"new{next(numbers)}"])
        self.fault["moved"] = spare.address
        return old

    def _restart(self):
        job, dice = self.job, self.dice
        how = (
            dice.choice(["intact", "old", "empty", "damaged"]) if self.losable & set(self.ranks) else "intact"
        )
        for rank in self.ranks if job.topology.durability == "stored" else []:
            disk, snapshots = job.disks[rank], job.snapshots[rank]
            snapshots[:] = snapshots[-2:] + [disk.snapshot()]
            if rank in self.losable and how == "damaged":
                disk.damage(dice)
            elif rank in self.losable and how != "intact":
                if job.put_back(rank, dice.choice(snapshots[:-1] or [{}]) if how == "old" else {}):
                    self.fault.setdefault("copied", []).append(rank)
            self.fault["disks"] = how
        if dice.random() < 0.3 and (spare := self._spare()):
            job.release(self._move(spare))
        self.fault["fetch"] = job.topology.fetch_seconds()
        job.start(self.ranks, self._visit() if self.alone and self.fault["kind"] == "kill" else None)

    def _visit(self):
        """Now and then a rank restarts on another host, or as a new one. The next fault brings it home."""
        job = self.job
        if len(self.ranks) > 1 or self.afterwards or self.dice.random() > 0.25:
            return None
        if job.hosts.ranks[self.host] == self.ranks and not job.abandon(job.machines[self.host]):
            return None
        machine, name = self.dice.choice([*zip(job.machines, job.names), (job.spares[0], "spare")])
        self.fault["visits"], self.afterwards = name, self._come_home
        return machine, name

    def _come_home(self):
        self.job.release(self.job.machines[self.host])
        with self._logged("kill"):
            self.job.kill(self.ranks)
            self._hold(self.dice.choice([0, 0.3]))
            self._restart()

    def ruin(self):
        """Takes too many disks. Blocks may be lost and the job may stop, but nothing may be wrong."""
        job = self.job
        with self._logged("kill", ruin=True, disks="too many lost", fetch=job.topology.fetch_seconds()):
            job.kill(self.ranks)
            self._hold(self.dice.choice([0, 0.3, 1.5]))
            for rank in self.ranks:
                if self.dice.random() < 0.3:
                    job.disks[rank].damage(self.dice)
                else:
                    job.disks[rank].restore({})
                    self.fault.setdefault("wiped", []).append(rank)
            job.ending = True
            job.start(self.ranks)

    def kill(self):
        # Killing it again at once catches it while it founds an epoch or fetches its blocks.
        for again in range(1 if self.alone else self.dice.choice([1, 1, 2, 3])):
            time.sleep(again and self.dice.choice([0.01, 0.03, 0.1, 0.3]))
            with self._logged("kill"):
                self.job.kill(self.ranks)
                self._hold_outage(1)
                self._restart()

    def power_loss(self):
        job = self.job
        machines = {job.machines[job.hosts.host_of[rank]] for rank in self.ranks}
        with self._logged("power-loss"):
            job.signal(self.ranks, SIGSTOP)
            # On a busy machine a signal takes a while, and a rank could tell others that its disk is gone.
            job.wait(lambda: all(job.processes[it].is_frozen() for it in self.ranks), job.limit, nap=0.001)
            for rank in self.ranks:
                job.disks[rank].cut_power()
            lifts = [machine.filter(**SILENCE) for machine in machines]
            job.kill(self.ranks)
            self._hold_outage(self.timeout + 2)
            for machine, lift in zip(machines, lifts):
                machine.reset_connections("connected")
                lift()
            for rank in self.ranks:
                job.disks[rank].power_on()
            self._restart()

    def replace(self):
        """Starts new incarnations, on empty disks, while the old ones are only paused or cut off."""
        job, machine = self.job, self.job.machines[self.host]
        if not set(self.ranks) <= self.losable or not job.abandon(machine):
            return self.kill()
        old, disks = [job.processes[it] for it in self.ranks], [job.disks[it] for it in self.ranks]
        spare = self._spare()
        cut_off = bool(spare) and self.dice.random() < 0.5
        with self._logged("replace", disks="empty", fetch=job.topology.fetch_seconds(), cut_off=cut_off):
            if cut_off:
                lift = machine.filter(**SILENCE)
            else:
                job.signal(self.ranks, SIGSTOP)
            self._hold_outage(self.timeout + 2)
            if spare:
                self._move(spare)
            for rank in self.ranks:
                job.disks[rank] = Disk()
            job.start(self.ranks)

        def wake():
            with self._logged("wake", names=[it.name for it in old]):
                if cut_off:
                    lift()
                for process in old:
                    process.child.send_signal(SIGCONT)
                self._hold(job.limit, lambda: all(it.child.poll() is not None for it in old))
            for process, disk in zip(old, disks):
                process.kill()
                disk.discard()
            job.release(machine)

        self.afterwards = wake

    def short_pause(self):
        with self._logged("pause"):
            self.job.signal(self.ranks, SIGSTOP)
            self._hold(self.dice.uniform(0.02, 0.9) * self.timeout)
            self.job.signal(self.ranks, SIGCONT)

    def long_pause(self):
        with self._logged("pause"):
            self.job.signal(self.ranks, SIGSTOP)
            self._hold(self.timeout * self.dice.uniform(0.95, 1.2))
            self._hold_outage(2)
            self.job.signal(self.ranks, SIGCONT)

    def pause_in_turn(self):
        """One rank of a host at a time, while entries keep coming for the others."""
        for rank in self.dice.sample(self.ranks, min(2, len(self.ranks))):
            Strike(self.job, self.dice, [rank], self.alone, self.losable).short_pause()
            if self.alone:
                self.job.settle()

    def slow_link(self):
        machine, mbit = self.job.machines[self.host], self.job.topology.mbit
        slow = mbit / self.dice.choice([3, 6])
        rates = self.dice.choice([(slow, mbit), (mbit, slow), (slow, slow)])
        with self._logged("slow-link", mbit=rates):
            machine.throttle(*rates)
            self._hold(self.dice.choice([0.5, 1, 1.5 * self.timeout]))
            machine.throttle(mbit, mbit)

    def asked_while_busy(self):
        """No fault at all: `coscatter status` asks while callers wait in their rounds."""
        if self.alone:
            with self._logged("asked", ranks=[], reasons=[]):
                stage = Stage(self.job, self.dice, 0)
                self.fault["asks"] = [stage.ask([]) for _ in range(10)]

    def slow_caller(self):
        """Before its call, or in the middle of the callback that makes its writes."""
        seconds = self.timeout * self.dice.uniform(0.2, 1.6)
        where = self.dice.choice(["slow", "slow-callback"])
        order = RECORDS / f"{where}-{self.ranks[0]}"
        with self._logged("slow-caller", where=where):
            order.write_text(str(seconds))
            self._hold(seconds + 1, lambda: not order.exists())
            order.unlink(missing_ok=True)

    def reset(self):
        with self._logged("reset", **{"sockets reset": 0}):
            for _ in range(self.dice.choice([1, 1, 3, 6])):
                self.fault["sockets reset"] += self.job.machines[self.host].reset_connections()
                self._hold(self.dice.uniform(0, 0.15))

    def damage(self):
        """Overwrites bytes of TCP payload. A veth never checks a checksum, so they reach the library."""
        offsets = [self.dice.randrange(32, limit) for limit in (44, 64, 128, 250)]
        rule = 'iifname "link0" meta l4proto tcp meta length > {}'
        rule += " numgen random mod 150 0 counter @th,{},8 set {}"
        rules = "\n".join(rule.format(at + 21, at * 8, self.dice.randrange(256)) for at in offsets)
        with self._logged("damage"):
            lift = self.job.machines[self.host].filter(arriving=rules)
            self._hold(self.dice.uniform(0.3, 1.2))
            self.fault["packets damaged"] = lift()

    def flawed_path(self) -> None:
        """A path that drops long packets, or many, must be gone round as a cut one is."""
        self.cut(self.dice.choice(["meta length > 1500", "numgen random mod 100 < 30"]))

    def cut(self, which=""):
        machines = self.job.machines
        other = self.dice.choice([it for it in range(len(machines)) if it != self.host])
        ways = self.dice.choice(
            [[(self.host, other)], [(other, self.host)], [(self.host, other), (other, self.host)]]
        )
        with self._logged("cut", ways=ways):
            rule = f"ip saddr {{}} {which} drop".format
            lifts = [machines[to].filter(arriving=rule(machines[by].address)) for by, to in ways]
            self._hold_under_load()
            for lift in lifts:
                lift()

    def partition(self):
        job, hosts = self.job, self.job.hosts
        side = {
            self.host,
            *self.dice.sample(range(len(hosts.ranks)), self.dice.randrange(len(hosts.ranks) // 2)),
        }
        if not hosts.majority_without(rank for host in side for rank in hosts.ranks[host]):
            side = set(range(len(hosts.ranks))) - side
        self.ranks = [rank for host in sorted(side) for rank in hosts.ranks[host]]
        inside = [job.machines[host] for host in side]
        outside = ", ".join(it.address for it in job.everywhere if it not in inside)
        rules = {"arriving": f"ip saddr {{ {outside} }} drop"}, {"leaving": f"ip daddr {{ {outside} }} drop"}
        ways = self.dice.choice([rules[0] | rules[1], rules[0] | rules[1], *rules])
        with self._logged("partition", deaf="leaving" not in ways, mute="arriving" not in ways):
            lifts = [machine.filter(**ways) for machine in inside]
            self._hold_outage(self.timeout + 2)
            for lift in lifts:
                lift()

    def full_disk(self):
        disks = [self.job.disks[rank] for rank in self.ranks]
        with self._logged("full-disk"):
            for disk in disks:
                disk.fill()
            self._hold(self.dice.uniform(0.3, 1.2))
            for disk in disks:
                disk.unfill()

    def failing_disk(self):
        with self._logged("failing-disk"):
            for rank in self.ranks:
                self.job.disks[rank].cut_power()
            self._hold(self.dice.uniform(0.3, 1.2))
            self.job.kill(self.ranks)
            for rank in self.ranks:
                self.job.disks[rank].power_on()
            self._restart()

    def stalled_disk(self):
        disk = self.job.disks[self.ranks[0]]
        self.ranks = self.ranks[:1]
        with self._logged("stalled-disk"):
            try:
                disk.control(FREEZE)
                self._hold(self.dice.choice([0.8, 0.8, 1.3 * self.timeout]))
            finally:
                disk.control(THAW)

    def strangers(self):
        job, machine = self.job, self.job.machines[self.host]
        how = self.dice.choice(["garbage", "idle", "another job"])
        with self._logged("strangers", how=how):
            if how == "another job":
                name = f"stranger{next(numbers)}"
                store = SCRATCH / name if job.topology.durability == "stored" else ""
                settings = job.settings | {"KEY": name, "RANK": self.ranks[0], "STORE": store}
                stranger = job.run_client(
                    [], settings, {"records": SCRATCH / name, "name": name, "until": 1e10}
                )
            else:
                script = Path(__file__).with_name("strangers.py")
                stranger = subprocess.Popen(
                    [*machine.enter, sys.executable, script, machine.address, how, "100"]
                )
            self._hold(0.3)
            self._hold_under_load()
            stranger.kill()
            stranger.wait()
