"""A fault while a restarted rank fetches its blocks and copies from several holders."""

import time

from .links import dropping


def holders_for(job, rank):
    """Its partner has its block, and its wards have the blocks whose copies it keeps."""
    return sorted({job.hosts.partner(rank), *(it for it in job.ranks if job.hosts.partner(it) == rank)})


def empty_the_disk(stage, rank):
    with stage.killed([rank], disks="empty"):
        stage.job.disks[rank].restore({})
    return stage.job.processes[rank]


def disturb(stage, rank, holder):
    job, dice = stage.job, stage.dice
    home, away = (job.hosts.host_of[it] for it in (rank, holder))
    how = dice.choice(["kill", "kill", "pause", "pause", "reset", "again", "unreadable", "cut"])
    if how == "kill":
        return stage.killed([holder])
    if how == "again":
        return stage.killed([rank])
    if how == "pause":
        return stage.paused([holder])
    if how == "unreadable":
        return stage.dead_disks([holder], "reads", storm=True)
    if how == "cut" and len(job.machines) > 2:
        return dropping(stage, "cut", job.hosts.ranks[home], [(away, home)])
    return stage.fault("reset", job.hosts.ranks[home], job.machines[home].reset_connections, lambda: None)


def strike_during_a_fetch(stage):
    """A rank with the most wards. A job's first restart is undisturbed, to see how long a fetch takes."""
    job, dice = stage.job, stage.dice
    most = max(len(holders_for(job, it)) for it in job.ranks)
    rank = stage.pick([it for it in job.ranks if len(holders_for(job, it)) == most])
    stage.hold(job.limit, lambda: job.processes[rank].latest["call"].get("step", 0) > 2 * job.topology.keep)
    process, since = empty_the_disk(stage, rank), time.time()
    has_joined = lambda: "joined" in process.latest
    if job.founding_seconds is None:
        job.wait(has_joined, job.limit)
        job.founding_seconds = time.time() - since
        return
    job.wait(has_joined, dice.uniform(0.15, 0.8) * job.founding_seconds, nap=0.005)
    fetching = not has_joined()
    with disturb(stage, rank, dice.choice(holders_for(job, rank))) as fault:
        fault["fetching"] = fetching
        if fault["kind"] == "dead-disks":
            del fault["struck"]
        stage.hold(dice.choice([0, 0.3, 1, 1.5 * stage.timeout]))


SCENES = [strike_during_a_fetch]
