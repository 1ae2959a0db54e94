"""Disks that fail for a moment and lose nothing, just when the library looks at what they hold."""

import contextlib

from .foundings import start_again_if_ended

WAYS = ["syncs", "syncs", "reads", "reads", "writes"]


def the_job_restarts_on_failing_disks(stage):
    """Each disk fails from some sync on, which is mostly while its store is being opened."""
    job, dice = stage.job, stage.dice
    job.ending = True
    with contextlib.ExitStack() as failing:
        with stage.killed(job.ranks):
            syncs = dice.choice([0, 1, 2, 2, 2, 3, 5, 8])
            for valve in job.valves:
                valve.syncs_left = syncs
            fault = failing.enter_context(
                stage.dead_disks(job.ranks, dice.choice(WAYS), storm=True, syncs=syncs)
            )
        stage.hold(0.7)
        # Until then they may have worked, and rounds may have committed.
        del fault["struck"]
        for valve in job.valves:
            valve.syncs_left = 0
    start_again_if_ended(stage, job.ranks)
    job.ending = False


def a_copy_cannot_be_read(stage):
    """Readers ask for it while its owner is dead. Then the disk is mended, and the owner is back on an empty one."""
    job, owner = stage.job, stage.pick()
    with stage.killed([owner], disks="empty"):
        job.disks[owner].restore({})
        with stage.dead_disks([job.hosts.partner(owner)], "reads", storm=True) as fault:
            del fault["struck"]
            stage.hold(1)


SCENES = [the_job_restarts_on_failing_disks, a_copy_cannot_be_read]
