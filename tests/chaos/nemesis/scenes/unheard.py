"""A round commits unheard by a minority of the voters, and then some of those who know lose their disks."""

import contextlib
import time

from .links import isolated


def a_minority(stage):
    """Without rank 0, through which the others' votes may have to go."""
    return stage.dice.sample(stage.job.ranks[1:], len(stage.job.ranks) // 2)


@contextlib.contextmanager
def a_commit_unheard_by(stage, lagging):
    """They vote, and are cut off while the others' slow disks hold up their votes. It may take a few tries."""
    job, others = stage.job, stage.others(lagging)
    last = lambda process: process.latest["outcome"].get("round", 0)
    doing = lambda process: process.latest["stage"]["stage"]
    voted = lambda: all(doing(job.processes[rank]) == "committing" for rank in lagging)
    have_voted_first = lambda: voted() and "storing" in map(doing, others)
    for tries_left in reversed(range(12)):
        for rank in set(job.ranks) - set(lagging):
            job.valves[rank].sync_seconds = 0.1
        stage.hold(0.1)
        job.wait(have_voted_first, 2, nap=0.002)
        with isolated(stage, lagging) as fault:
            for valve in job.valves:
                valve.sync_seconds = 0
            stage.hold(0.3)
            known = max(last(job.processes[rank]) for rank in lagging)
            fault["unheard"] = any("tag" in it.latest["outcome"] and last(it) > known for it in others)
            if fault["unheard"] or not tries_left:
                yield
                return
        job.settle()


def a_commit_is_on_few_disks(stage):
    """A bare majority commits. One of it comes back on an empty disk, and others may restart too."""
    job, dice = stage.job, stage.dice
    lagging = a_minority(stage)
    keeper, *forgetful = dice.sample(sorted(set(job.ranks) - set(lagging)), 2)
    with a_commit_unheard_by(stage, lagging):
        job.ending = True
        with stage.killed(dice.choice([forgetful, [keeper, *forgetful], job.ranks]), disks="empty"):
            job.disks[forgetful[0]].restore({})
        stage.hold(dice.choice([0, 0.5]))
        job.ending = False


def a_commit_is_on_no_disk(stage):
    """A bare majority commits, and loses its disks. Those left have voted, so they cannot vouch for anything."""
    job = stage.job
    lagging = a_minority(stage)
    ruined = sorted(set(job.ranks) - set(lagging))
    with a_commit_unheard_by(stage, lagging):
        job.ending = True
        with stage.killed(ruined, ruin=True, disks="too many lost"):
            for rank in ruined:
                job.disks[rank].restore({})
    since = time.time()
    stage.hold(job.limit, lambda: job.commits(since) or job.has_ended())


SCENES = [a_commit_is_on_few_disks, a_commit_is_on_no_disk]
