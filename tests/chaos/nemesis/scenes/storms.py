"""Faults that come and go in quick succession on slow disks, so that most land in a founding or in a write of the log."""

import contextlib

from .foundings import speed_up, start_again_if_ended
from .links import dropping, isolated


class Storm:
    def __init__(self, stage):
        self.stage, self.job, self.dice = stage, stage.job, stage.dice
        self.active, self.killed = [], set()  # what is in force, as (its sort, its ranks, the way to end it)
        losable = [it for it in self.job.ranks if self.job.valves and self.job.hosts.may_lose_disks([it])]
        self.losable, self.old = self.dice.choice(losable or [None]), None

    def free(self, sort, ranks):
        return sorted(set(ranks) - {rank for it, taken, _ in self.active if it == sort for rank in taken})

    def begin(self, sort, ranks, fault):
        ending = contextlib.ExitStack()
        self.active.append((sort, ranks, ending))
        return ending.enter_context(fault)

    def victims(self):
        rank = self.stage.pick()
        return self.dice.choice([[rank]] * 5 + [self.stage.host_of(rank)] * 2 + [self.job.ranks])

    def kill(self):
        ranks = self.free("process", self.victims())
        # A bare job that loses every rank is a new job.
        if not ranks or not self.job.valves and len(self.killed | set(ranks)) == len(self.job.ranks):
            return
        self.killed |= set(ranks)
        lost = {"disks": "old" if self.old else "empty", "of": self.losable} if self.losable in ranks else {}
        fault = self.begin("process", ranks, self.stage.killed(ranks, **lost))
        if lost:
            now = self.job.disks[self.losable].snapshot()
            fault["copied"] = [self.losable] * self.job.put_back(self.losable, self.old or {})
            self.old = self.old or now
        if self.dice.random() < 0.5:
            self.active.pop()[2].close()

    def pause(self):
        if ranks := self.free("process", self.victims()):
            self.begin("process", ranks, self.stage.paused(ranks))

    def partition(self):
        hosts = self.job.hosts.ranks
        if len(hosts) > 1:
            ranks = sum(self.dice.sample(hosts, self.dice.randint(1, len(hosts) // 2)), [])
            self.begin("link", ranks, isolated(self.stage, ranks))

    def cut(self):
        one, other = self.dice.sample(range(len(self.job.machines)), 2)
        ways = self.dice.choice([[(one, other)], [(one, other), (other, one)]])
        self.begin("link", [], dropping(self.stage, "cut", self.job.hosts.ranks[one], ways))

    def disks(self):
        voters = sorted(self.job.hosts.voters)
        some = self.dice.choice([self.victims(), voters, self.dice.sample(voters, (len(voters) + 1) // 2)])
        if ranks := self.free("disk", some):
            self.begin("disk", ranks, self.stage.dead_disks(ranks, storm=True))

    def blow(self, faults):
        job, dice = self.job, self.dice
        for valve in job.valves:
            valve.sync_seconds = dice.choice([0, 0.01, 0.03])
        job.ending = True
        for _ in range(dice.choice([4, 8, 16])):
            if self.active and dice.random() < len(self.active) / 4:
                self.active.pop(dice.randrange(len(self.active)))[2].close()
            else:
                dice.choice(faults)()
            self.stage.hold(
                dice.choice([0.02, 0.05, 0.1, 0.2, 0.3, 1, 1.5 * self.stage.timeout]) * dice.random() * 1.3
            )
        for _, _, ending in dice.sample(self.active, len(self.active)):
            ending.close()
        speed_up(job)
        start_again_if_ended(self.stage, job.ranks)
        job.ending = False


def a_storm_of_restarts(stage):
    storm = Storm(stage)
    storm.blow([storm.kill] * 3 + [storm.pause, storm.partition])


def a_storm_of_disks(stage):
    storm = Storm(stage)
    storm.blow([storm.disks] * 4 + [storm.kill] * 2 + [storm.pause, storm.partition])


def a_storm_of_cuts(stage):
    """What a cut has held back may arrive in the next epoch."""
    storm = Storm(stage)
    storm.blow([storm.cut] * 3 + [storm.kill] * 2)


SCENES = [a_storm_of_cuts, a_storm_of_restarts, a_storm_of_disks]
