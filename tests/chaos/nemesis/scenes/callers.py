"""Ranks are away while the callers are out of step: one retries alone, and the others rest, lag or sit in reads."""

import functools

from ..job import RECORDS
from .foundings import choose, restart_and_await_the_founding, speed_up
from .links import isolated

RETRIES = 3


def is_aimed(stage):
    """Every other scene is aimed at its hard case, beginning with the first."""
    return stage.turn % 2 == 0


def retry_alone(stage, strike, victims, joining=()):
    """Until one caller has heard several refusals by itself, or that is overdue. Then laggards come back, one by one."""
    job, dice, gone = stage.job, stage.dice, [*victims, *joining]
    spared = [it for it in job.ranks if it not in gone]
    # Only a rank's neighbours miss it by themselves, so the hard case is a caller that is far from it.
    far = [it for it in spared if it != 0 and it not in stage.host_of(victims[0])]
    caller = dice.choice(far if far and is_aimed(stage) else spared)
    orders = {RECORDS / f"hold-{it}": job.processes[it] for it in job.ranks if it not in [caller, *victims]}
    for order in orders:
        order.write_text(dice.choice(["rest", "read"]))
    # Some are already late for the open round as the fault strikes.
    stage.hold(0 if joining else dice.choice([0, 0.3]))
    details = {"founding": joining} if joining else {}
    with strike(victims, alone=caller, **details) as fault:
        resting = [it for it in orders.values() if it in stage.others(gone)]
        stage.hold(stage.overdue, lambda: all(it.latest.get("holding", {}).get("held") for it in resting))
        since = max([fault["begin"], *(it.latest["holding"]["t"] for it in resting if "holding" in it.latest)])
        stage.hold_until_named(gone, [job.processes[caller]], since, RETRIES)
        for order in dice.sample(sorted(orders), len(orders)):
            order.unlink()
            stage.hold(dice.choice([0, 0, 0.1]))


def choose_victims(stage):
    # The log would miss a voter, whoever had called.
    others = sorted(set(stage.job.ranks) - stage.job.hosts.voters)
    if others and is_aimed(stage):
        return [stage.dice.choice(others)]
    while True:
        victim = stage.pick()
        victims = stage.host_of(victim) if stage.dice.random() < 0.3 else [victim]
        if stage.job.hosts.majority_without(victims):
            return victims


def one_retries_after_a_kill(stage):
    retry_alone(stage, stage.killed, choose_victims(stage))


def one_retries_in_a_silence(stage):
    victims = choose_victims(stage)
    is_host = victims == stage.host_of(victims[0]) and stage.dice.random() < 0.5
    retry_alone(stage, functools.partial(isolated, stage) if is_host else stage.paused, victims)


def one_retries_in_a_founding(stage):
    restarted, victims = choose(stage)
    restart_and_await_the_founding(stage, restarted)
    speed_up(stage.job)
    retry_alone(stage, stage.dice.choice([stage.killed, stage.paused]), victims, restarted)


SCENES = [one_retries_after_a_kill, one_retries_in_a_silence, one_retries_in_a_founding]
