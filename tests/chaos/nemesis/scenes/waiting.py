"""Jobs that cannot go on, and what they tell their callers and their operator."""

import time

JOIN_TIMEOUT = {"JOIN_TIMEOUT": "1500ms"}


def a_late_caller(stage):
    rank = stage.pick()
    with stage.fault("slow-caller", [rank], lambda: None, lambda: None) as fault, stage.held_back(rank):
        fault["struck"] = time.time()
        stage.ask_until_named(fault, ["not_called"])
        if not stage.job.topology.deadline:
            stage.note_warnings(fault)


def a_paused_rank(stage):
    with stage.paused([stage.pick()]) as fault:
        stage.ask_until_named(fault, ["not_answering", "unreachable"])


def a_dead_rank(stage):
    with stage.killed([stage.pick()]) as fault:
        stage.ask_until_named(fault, ["unreachable"])


def most_voters_dead(stage):
    spared = stage.dice.choice(stage.job.hosts.ranks[:3])
    with stage.killed(sorted(stage.job.hosts.voters - set(spared))) as fault:
        stage.ask_until_named(fault, ["unreachable"])
        if not stage.job.topology.deadline:
            stage.note_warnings(fault)


def a_stalled_disk(stage):
    rank = stage.pick()
    take = lambda seconds: lambda: setattr(stage.job.valves[rank], "sync_seconds", seconds)
    with stage.fault("stalled-disk", [rank], take(1e6), take(0)) as fault:
        stage.ask_until_named(fault, ["storing"])


def ask_a_stuck_job(stage):
    ways = [a_late_caller, a_paused_rank, most_voters_dead, a_dead_rank]
    ways += [a_stalled_disk] if stage.job.valves else []
    ways[stage.turn % len(ways) if stage.job.valves else stage.dice.randrange(len(ways))](stage)


def join_times_out(stage):
    """One rank stays away while another restarts, or all others do."""
    job = stage.job
    absent = stage.pick()
    joining = [it for it in job.ranks if it != absent]
    if not job.valves or stage.dice.random() < 0.5:
        joining = [stage.pick(joining)]
    with stage.killed([absent]) as fault:
        with stage.killed(joining, JOIN_TIMEOUT):
            pass
        job.down |= set(joining)
        joiners = [job.processes[it] for it in joining]
        fault["joiners"] = [it.name for it in joiners]
        stage.hold(stage.overdue, lambda: all(it.child.poll() is not None for it in joiners))
        with stage.killed(joining):
            pass
        if len(joining) > 1:
            stage.hold(job.limit, lambda: all("start" in job.processes[it].latest for it in joining))
            stage.hold(0.5)
            stage.ask_until_named(fault, ["not_joined"])


def outlast_the_deadline(stage):
    """A pause that is longer than the deadline and shorter than the timeout, of a block's holders or most voters."""
    job, owner = stage.job, stage.pick()
    ranks = stage.dice.choice([[owner], [owner, job.hosts.partner(owner)], sorted(job.hosts.voters)[:3]])
    with stage.paused(ranks):
        stage.hold(job.topology.deadline + 2)


def close_late(stage):
    job, rank = stage.job, stage.pick()
    with stage.fault("slow-caller", [rank], lambda: None, lambda: None), stage.held_back(rank):
        job.close()
        stage.hold(3 * job.topology.deadline + 2)


SCENES = [ask_a_stuck_job, join_times_out, outlast_the_deadline]
