"""A rank is killed or paused while the others of its host are reading its pages, or it theirs."""


def await_the_exchange(stage, ranks):
    """Whether all of these were seen to be exchanging at once."""
    says = lambda rank: stage.job.processes[rank].latest.get("stage", {}).get("stage")
    return stage.job.wait(lambda: all(says(it) == "exchanging" for it in ranks), stage.job.limit, nap=0.001)


def choose(stage):
    """A victim, and a neighbour of its."""
    victim = stage.pick(it for it in stage.job.ranks if len(stage.host_of(it)) > 1)
    return victim, stage.dice.choice([it for it in stage.host_of(victim) if it != victim])


def kill_a_neighbour(stage):
    victim, neighbour = choose(stage)
    with stage.killed([victim], amid_neighbours=await_the_exchange(stage, [victim, neighbour])):
        stage.hold(stage.dice.choice([0, 0, 0.3]))


def pause_a_neighbour(stage):
    """After a long pause it wakes to pages that have been given to later rounds."""
    victim, neighbour = choose(stage)
    with stage.paused([victim], amid_neighbours=await_the_exchange(stage, [victim, neighbour])):
        stage.hold(stage.dice.choice([0.2, stage.timeout + 1]))


def replace_the_neighbour_of_a_paused_rank(stage):
    """It wakes in mid-round, with pages of a process that is gone."""
    victim, neighbour = choose(stage)
    with stage.paused([neighbour], amid_neighbours=await_the_exchange(stage, [victim, neighbour])):
        with stage.killed([victim]):
            pass
        stage.hold(0.3)


SCENES = [kill_a_neighbour, pause_a_neighbour, replace_the_neighbour_of_a_paused_rank]
