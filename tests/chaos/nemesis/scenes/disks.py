"""The disks of half of the voters or more give I/O errors, under ranks that live on."""

import contextlib

MORE_HOLDS = 40


@contextlib.contextmanager
def disks_die(stage, ranks):
    """Mostly before one rank has called, since a round for which all have voted may wait."""
    with contextlib.ExitStack() as dead:
        if stage.dice.random() < 0.75:
            with stage.held_back(stage.pick()):
                stage.hold(stage.dice.choice([0, 0.2]))
                fault = dead.enter_context(stage.dead_disks(ranks))
        else:
            stage.hold(stage.dice.uniform(0, 0.1))
            fault = dead.enter_context(stage.dead_disks(ranks))
        yield fault


def most_disks_die(stage):
    job, dice = stage.job, stage.dice
    voters = sorted(job.hosts.voters)
    ranks = dice.sample(voters, dice.randint((len(voters) + 1) // 2, len(voters) - 1))
    if len(job.hosts.ranks) == 2 and dice.random() < 0.6:
        ranks = dice.choice(job.hosts.ranks)
    with contextlib.ExitStack() as dead, disks_die(stage, ranks) as fault:
        stage.hold_until_named(ranks, job.processes, fault["begin"], times=dice.choice([1, 4, 4]))
        if dice.random() < 0.4:
            dead.enter_context(stage.killed(dice.choice([ranks, job.ranks, [stage.pick()]])))


def every_voter(stage):
    return stage.dice.choice([list(stage.job.ranks), sorted(stage.job.hosts.voters)])


def hold_until_one_failure(stage, fault, processes):
    failed = lambda process: process.failures and process.failures[-1]["t"] > fault["struck"]
    stage.hold(stage.overdue, lambda: all(map(failed, processes)))


def all_disks_die(stage):
    with disks_die(stage, every_voter(stage)) as fault:
        hold_until_one_failure(stage, fault, stage.job.processes)
        if stage.dice.random() < 0.3:
            stage.hold(stage.timeout + 3)
            stage.ask_until_named(fault, ["storing"])
        else:
            stage.hold(stage.dice.choice([0, 0.3]))


def all_disks_die_and_then_the_job(stage):
    """No disk holds the failure that they heard. Mostly all die, and sometimes some are left to remember."""
    job, dice = stage.job, stage.dice
    with contextlib.ExitStack() as dead, disks_die(stage, every_voter(stage)) as fault:
        hold_until_one_failure(stage, fault, job.processes)
        stage.hold(dice.choice([0, 0.3]))
        victims = dice.choice([job.ranks, job.ranks, dice.sample(job.ranks, dice.randint(1, len(job.ranks)))])
        death = dead.enter_context(stage.killed(victims))
        # What was written but not synced goes too.
        for rank in victims if dice.random() < 0.5 else []:
            death["unsynced"] = "lost"
            job.disks[rank].cut_power()
            job.disks[rank].power_on()


def a_disk_stalls_before_its_owner_calls(stage):
    """A rank saves a commit before its caller hears it. So a stall at a random moment mostly keeps that rank from calling."""
    job = stage.job
    rank = stage.dice.choice(sorted(set(job.ranks) - job.hosts.voters))
    take = lambda seconds: lambda: setattr(job.valves[rank], "sync_seconds", seconds)
    # A gather, which has a number, stores nothing.
    is_at_a_gather = lambda: any("as" in it.latest["call"] for it in stage.others([rank]))
    for _ in range(MORE_HOLDS):
        with contextlib.ExitStack() as held:
            held.enter_context(stage.held_back(rank))
            stage.hold(0.1)
            if not is_at_a_gather():
                with stage.fault("stalled-disk", [rank], take(1e6), take(0), aimed=True):
                    held.close()
                    stage.hold(0.8)
                return
        job.settle()


SCENES = [most_disks_die, all_disks_die, all_disks_die_and_then_the_job, a_disk_stalls_before_its_owner_calls]
