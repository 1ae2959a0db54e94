"""The cases in which the documents give up what only replaced processes had heard."""

import math

# The faults of rounds that a rank has voted against. A voter acknowledges them even if it cannot write.
VETOES = ("Disk", "BadInput", "Mismatch", "GaveUp")


def forgettable(history):
    """Each such case, as (whose processes, from which round on, if they were dead by when)."""
    heard = [(process, it) for process in history.processes for it in process.events["outcome"]]
    heard = [(process, it) for process, it in heard if "round" in it]
    commits = [it for _, it in heard if "tag" in it or "gathered" in it]
    faults = history.faults or []

    # More voters' disks were lost than are tolerated: the failures after all that a survivor vouches for.
    for fault in (it for it in faults if it.get("ruin") and not history.hosts.may_lose_log(it["ranks"])):
        vouched = [it for by, it in heard if by.rank not in fault["ranks"] and it["t"] < fault["begin"]]
        vouched += [it for it in commits if it["t"] < fault["end"]]
        yield fault["ranks"], 1 + max((it["round"] for it in vouched), default=0), fault["healing"]

    # A voter's disk was lost while, or since, all the others failed: the failures between two commits.
    for loss in (it for it in faults if it.get("of") in history.hosts.voters):
        until = min((it["t"] for it in commits if it["t"] > loss["end"]), default=math.inf)
        since = max((it["t"] for it in commits if it["t"] < until), default=0)
        dead = (
            it
            for it in faults
            if it["kind"] == "dead-disks" and it["begin"] < loss["end"] and since < it["end"]
        )
        if history.hosts.voters <= {loss["of"], *(rank for it in dead for rank in it["ranks"])}:
            known = max((it["round"] for it in commits if it["t"] < until), default=0)
            yield range(history.size), known + 1, until

    # A bare job was told that its history is lost.
    for lost in (it for _, it in heard if history.bare and it.get("fault") == "HistoryLost"):
        yield lost["ranks"], lost["round"], lost["t"]


def last_heard(events, before):
    """The last round of which a process had the outcome by this time."""
    told = (it for it in events if it["is"] in ("outcome", "open") and it["t"] < before)
    decided = lambda it: "tag" in it or "gathered" in it or it.get("error") == "Failed"
    return max((it["round"] for it in told if decided(it)), default=0)


def without_hearing(events, first_round, last_round=math.inf):
    """A process's events, less what it was told of these rounds."""
    # A forgotten commit made an earlier round expire, for those who knew of it.
    knew_commit = any("tag" in it and it.get("round", 0) >= first_round for it in events)

    def is_forgotten(number, told):
        return first_round <= number <= last_round or knew_commit and told.get("error") == "Expired"

    reads, answers = ([it for it in events if it["is"] == kind] for kind in ("read", "answer"))
    dropped = set()
    for read, answer in zip(reads, answers + [{}]):
        if is_forgotten(read["asked"], answer):
            dropped |= {id(read), id(answer)}
    for it in (it for it in events if it["is"] in ("outcome", "doubt", "open", "held")):
        # A cancelled call has no round of its own, and goes with the failure that it is behind.
        if is_forgotten(it.get("asked") or it.get("round") or it.get("behind", 0), it):
            dropped.add(id(it))
    return [it for it in events if id(it) not in dropped]
