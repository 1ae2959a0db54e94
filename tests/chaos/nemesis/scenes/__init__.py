"""Faults arranged so that they meet in one corner. A job plays the scenes of its topology in turn."""

import itertools
import random
import time

from . import callers, disks, fetches, forks, foundings, hiccups, links, neighbours, repairs, storms, unheard, waiting
from .stage import Stage

SCENES = {
    it.__name__: it
    for part in (callers, disks, fetches, forks, foundings, hiccups, links, neighbours, repairs, storms, unheard, waiting)
    for it in part.SCENES
}


def play(job, seconds, only):
    job.settle()
    until, names = time.time() + seconds, [it for it in only if it in job.topology.scenes]
    for turn, name in enumerate(itertools.cycle(names or job.topology.scenes)):
        if time.time() > until:
            break
        SCENES[name](Stage(job, random.Random(f"{job.seed} {turn}"), turn))
        if job.ending:
            break
        job.settle()
    foundings.kill_sooner_if_all_missed(job)
    if job.topology.deadline:
        waiting.close_late(Stage(job, random.Random(job.seed), 0))
    job.close()
    job.wait_for_end()
