"""A second fault while a restart founds an epoch."""

import contextlib
import random
import time

from .links import isolated
from .stage import Stage

SLOW_SYNC, OPENING = 0.04, 0.02
MORE_KILLS = 8


def restart_slowly(stage, restarted):
    """Slow disks draw out the founding. Gives the new process, which has had the time to open its store."""
    job = stage.job
    with stage.killed(restarted) as death:
        if stage.dice.random() < 0.5 and job.hosts.majority_without(restarted):
            stage.hold_until_named(restarted, stage.others(restarted), death["begin"])
        for rank, valve in enumerate(job.valves):
            valve.sync_seconds = 0 if rank in restarted else SLOW_SYNC
    process = job.processes[restarted[0]]
    job.wait(lambda: "settings" in process.latest, job.limit, nap=0.001)
    if job.valves:
        time.sleep(OPENING)
        job.valves[restarted[0]].sync_seconds = SLOW_SYNC
    return process


def restart_and_await_the_founding(stage, restarted):
    """Returns at some moment of a founding. A job's first such restart is undisturbed, to see how long one takes."""
    job = stage.job
    if job.founding_seconds is None:
        process, since = restart_slowly(stage, restarted), time.time()
        job.wait(lambda: "joined" in process.latest, job.limit, nap=0.001)
        job.founding_seconds = time.time() - since
        speed_up(job)
        job.settle()
    process = restart_slowly(stage, restarted)
    job.wait(lambda: "joined" in process.latest, stage.dice.uniform(0, job.founding_seconds), nap=0.001)


def speed_up(job):
    for valve in job.valves:
        valve.sync_seconds = 0


def choose(stage):
    """Whom to restart and whom to strike then, such that most voters are neither."""
    job, dice = stage.job, stage.dice
    while True:
        restarted, victim = [stage.pick()], stage.pick()
        victims = stage.host_of(victim) if dice.random() < 0.2 else [victim]
        if job.hosts.majority_without(restarted + victims):
            return restarted, victims


def strike_in_a_founding(stage, strike):
    """Says whether the strike came before the restarted rank had joined."""
    restarted, victims = choose(stage)
    restart_and_await_the_founding(stage, restarted)
    process = stage.job.processes[restarted[0]]
    speed_up(stage.job)
    with strike(victims, founding=restarted) as fault:
        stage.hold_until_named(restarted + victims, stage.others(restarted + victims), fault["begin"], 3)
    process.catch_up()
    return "joined" not in process.latest or fault["struck"] < process.latest["joined"]["t"]


def kill_in_a_founding(stage):
    stage.job.founding_hits.append(strike_in_a_founding(stage, stage.killed))


def kill_sooner_if_all_missed(job):
    """The founding that was timed may have been far slower than the rest, so that all kills came late."""
    for turn in range(MORE_KILLS):
        if not job.founding_hits or any(job.founding_hits):
            return
        job.founding_seconds /= 2
        kill_in_a_founding(Stage(job, random.Random(f"{job.seed} sooner {turn}"), turn))
        job.settle()


def silence_in_a_founding(stage):
    strike_in_a_founding(stage, stage.paused)


def partition_in_a_founding(stage):
    """Those cut off live on, and may take the restarted rank with them. Then all may die, and must recall the same."""
    job, dice = stage.job, stage.dice
    while True:
        restarted = [stage.pick()]
        victims = sorted({*stage.host_of(stage.pick()), *dice.choice([[], stage.host_of(restarted[0])])})
        if job.hosts.majority_without(restarted + victims):
            break
    restart_and_await_the_founding(stage, restarted)
    with contextlib.ExitStack() as dead, isolated(stage, victims, founding=restarted) as fault:
        speed_up(job)
        stage.hold_until_named(restarted + victims, stage.others(restarted + victims), fault["begin"], 3)
        if job.valves and dice.random() < 0.4:
            dead.enter_context(stage.killed(dice.choice([job.ranks, sorted(set(job.ranks) - set(victims))])))


def restart_on_a_dead_disk(stage):
    """The disk is dead from the start, so that the rank may not even open it, or dies at one of the first syncs."""
    job, dice = stage.job, stage.dice
    rank = stage.pick(it for it in job.ranks if job.hosts.majority_without([it]))
    valve, survivors = job.valves[rank], stage.others([rank])
    with contextlib.ExitStack() as dead:
        with stage.killed([rank]) as death:
            if dice.random() < 0.5:
                stage.hold_until_named([rank], survivors, death["begin"])
            valve.syncs_left = dice.choice([0, 0, 0, 1, 2, 3])
            how = dice.choice(["writes", "writes", "syncs"])
            fault = dead.enter_context(stage.dead_disks([rank], how, restarting=True, syncs=valve.syncs_left))
        job.down.add(rank)
        process = job.processes[rank]
        stage.hold(stage.overdue, lambda: not valve.syncs_left or process.child.poll() is not None)
        fault["struck"], valve.syncs_left = time.time(), 0
        stage.hold_until_named([rank], survivors, fault["struck"] + 1, times=3)
    start_again_if_ended(stage, [rank])


def start_again_if_ended(stage, ranks):
    """A rank may refuse to start on a dead disk."""
    stage.hold(0.1)
    if ended := [it for it in ranks if "stop" in stage.job.processes[it].latest]:
        with stage.killed(ended):
            pass
    stage.job.down -= set(ranks)


def disk_dies_in_a_founding(stage):
    restarted, victims = choose(stage)
    restart_and_await_the_founding(stage, restarted)
    stage.job.down |= set(restarted)
    with stage.dead_disks(victims, "writes", founding=restarted) as fault:
        speed_up(stage.job)
        stage.hold_until_named(restarted + victims, stage.others(restarted + victims), fault["begin"], 3)
    start_again_if_ended(stage, restarted)


SCENES = [
    partition_in_a_founding,
    kill_in_a_founding,
    silence_in_a_founding,
    restart_on_a_dead_disk,
    disk_dies_in_a_founding,
]
