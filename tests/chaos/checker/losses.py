"""When a block of a bare job must read as *lost*, and when it may not. These need the log of faults."""

from .answers import attempts

DEATHS = {"kill", "power-loss"}


def failed_reads(history, error):
    """Each such answer, as (reader, the process that held the block, when the read began, the answer)."""
    for reader, number, began, got in (
        attempts(history) if history.bare and history.faults is not None else []
    ):
        if got.get("error") == error and reader.replaced > got["t"] + history.skew:
            commit = history.rounds.get(number)
            if call := commit and commit.calls.get(got["owner"]):
                yield reader, call.process, began, got


def death_of(history, process):
    """The fault that ended this process, if one did."""
    hits = (it for it in history.faults if it["kind"] in DEATHS and process.rank in it["ranks"])
    later = [it for it in hits if process.started < it.get("healing", it["end"]) + history.skew]
    return min(later, key=lambda it: it["begin"], default=None)


def neighbours(history, process):
    """The processes, of any time, of the other ranks on its host."""
    hosts = process.joined["hosts"]
    return [
        it for it in history.processes if it.rank != process.rank and hosts[it.rank] == hosts[process.rank]
    ]


def lost_needs_a_death_and_a_witness(history):
    answers = list(failed_reads(history, "Lost"))
    for reader, holder, _, got in answers:
        time, death = got["t"] + history.skew, death_of(history, holder)
        if min(holder.replaced, holder.closing) < time:
            continue
        history.counts["reads lost before a restart"] += 1
        what = f"{reader} was told at {history.at(got['t'])} that the block of {holder} was lost"
        if not death or time < death["begin"]:
            yield "B", f"{what}, but it had not died"
            continue
        outlived = any(
            it.started < time and (death_of(history, it) or {"end": time})["end"] > death["begin"]
            for it in neighbours(history, holder)
            if death_of(history, it) is not death
        )
        # The ranks of a host are killed one by one, so a read at that moment may still find a witness.
        meanwhile = neighbours(history, holder) and any(
            it is holder and began < death.get("struck", death["end"]) + history.skew
            for _, it, began, _ in answers
        )
        if not outlived and not meanwhile:
            yield "B", f"{what}, but no rank could know"


def a_witness_ends_unavailable(history):
    """After a kill on its own, once the promised second has passed, a surviving neighbour can be asked."""
    for reader, holder, began, got in failed_reads(history, "Unavailable"):
        episodes, death = history.episodes_between(began - 5, got["t"]), death_of(history, holder)
        if not death or death["kind"] != "kill" or "struck" not in death:
            continue
        if not any(it.single is death for it in episodes):
            continue
        if any(one["kind"] in ("cut", "partition") for it in episodes for one in it.faults):
            continue
        noticed = death["struck"] + 1 + history.skew + history.stalled(death["struck"], got["t"])
        witnesses = {it.rank for it in neighbours(history, holder)} - set(death["ranks"])
        if witnesses and noticed < began and got["t"] < death["healing"] - history.skew:
            yield "B", f"{reader} had {got} at {history.at(got['t'])}, though {witnesses} could be asked"


CHECKS = [lost_needs_a_death_and_a_witness, a_witness_ends_unavailable]
