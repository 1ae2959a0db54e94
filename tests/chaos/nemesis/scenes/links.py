"""Deaths while links are down."""

import contextlib
import time


def dropping(stage, kind, ranks, ways, **details):
    """Drops what each host of a pair sends to the other of it."""
    machines, lifts = stage.job.machines, []

    def strike():
        for to in {to for _, to in ways}:
            senders = ", ".join(machines[by].address for by, it in ways if it == to)
            lifts.append(machines[to].filter(arriving=f"ip saddr {{ {senders} }} drop"))

    return stage.fault(kind, ranks, strike, lambda: [lift() for lift in lifts], ways=ways, **details)


def kill_during_a_cut(stage):
    """Once rounds commit by the detour. The victim is at an end of the cut, or may be the relay."""
    job, dice, victim = stage.job, stage.dice, stage.pick()
    home, hosts = job.hosts.host_of[victim], range(len(job.machines))
    one = dice.choice([home, home, dice.choice(hosts)])
    other = dice.choice([it for it in hosts if it != one])
    ways = dice.choice([[(one, other)], [(other, one)], [(one, other), (other, one)]])
    with dropping(stage, "cut", job.hosts.ranks[one], ways):
        stage.hold(dice.choice([0, 0, stage.timeout]))
        job.settle()
        with stage.killed([victim], cut=[one, other]) as fault:
            stage.hold_until_named([victim], stage.others([victim]), fault["begin"], times=2)
        if dice.random() < 0.5:
            job.settle()


def kill_just_after_a_cut(stage):
    """Between two other hosts. No detour is taken yet, so the news may be sent into the cut."""
    job, dice, victim = stage.job, stage.dice, stage.pick()
    one, other = dice.sample([it for it in range(len(job.machines)) if it != job.hosts.host_of[victim]], 2)
    ways, after = dice.choice([[(one, other)], [(one, other), (other, one)]]), 0.1 * 30 ** dice.random()
    with dropping(stage, "cut", job.hosts.ranks[one], ways):
        stage.hold(after)
        with stage.killed([victim], cut=[one, other], after=after) as fault:
            stage.hold_until_named([victim], stage.others([victim]), fault["begin"], times=2)


def isolated(stage, ranks, **details):
    job, lifts = stage.job, []
    inside = {job.machines[job.hosts.host_of[rank]] for rank in ranks}
    outside = ", ".join(it.address for it in job.machines if it not in inside)
    rules = {"arriving": f"ip saddr {{ {outside} }} drop", "leaving": f"ip daddr {{ {outside} }} drop"}
    strike = lambda: lifts.extend(machine.filter(**rules) for machine in inside)
    return stage.fault("partition", ranks, strike, lambda: [lift() for lift in lifts], **details)


def a_voter_forgets(stage):
    """A bare majority refuses rounds. One of it restarts on an old or empty disk, and finds only the others.

    If it voted under its old name, it would make a second majority with them, which knows nothing of those rounds.
    """
    job, dice = stage.job, stage.dice
    bridge, *rest = dice.sample(job.ranks, len(job.ranks))
    lagging, ahead = rest[: len(rest) // 2], rest[len(rest) // 2 :]
    with stage.paused([bridge]):
        time.sleep(0.05)
        old = job.disks[bridge].snapshot() if dice.random() < 0.7 else {}
    with contextlib.ExitStack() as first:
        fault = first.enter_context(isolated(stage, lagging))
        stage.hold_until_named(lagging, stage.others(lagging), fault["begin"], times=3)
        with isolated(stage, ahead):
            with stage.killed([bridge], disks="old" if old else "empty") as death:
                death["copied"] = [bridge] * job.put_back(bridge, old)
                first.close()
            stage.hold(stage.timeout + 3)


SCENES = [kill_during_a_cut, kill_just_after_a_cut, a_voter_forgets]
