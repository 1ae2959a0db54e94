"""Promise 15, in jobs whose clients weigh themselves."""

import math

# The client looks at its shared memory ten times in this time.
LOOK_SECONDS = 1
# The client's reader holds four results and opens a fifth, and its caller holds one.
HELD_BLOCKS = 6
# An input takes 12 bytes a cell and 16 a value as its call is made, and at most 8 and 8 once it has begun.
BEGUN_SHARE = 2 / 3
# A pattern's sample and plan take "about 64 KiB", and 24 bytes for each range that the plan moves.
PLAN_BYTES = 128 << 10


def most_input_bytes(process, until):
    """The most that the caller had in the inputs of open calls at once, up to this time."""
    changes = []
    for call in (it for it in process.calls if it.made["t"] < until):
        size = call.made.get("bytes", 0)
        changes += [(call.made["t"], size)] + ([(call.outcome["t"], -size)] if call.outcome else [])
    held = most = 0
    for _, change in sorted(changes):
        most = max(most, round(BEGUN_SHARE * held) + change)
        held += change
    return most


def pattern_bytes(process, time):
    """The most that its patterns have said they hold. They say so after each of their rounds."""
    told = process.events["pattern"]
    begun = {it.made["call"] for it in process.calls if it.made["t"] <= time}
    return max((it["both"] for it in told if it["call"] in begun), default=0)


def own_bytes(history, process, time):
    # A call is recorded once its input has been made.
    upcoming = min((it.made["t"] for it in process.calls if it.made["t"] > time), default=time)
    results = HELD_BLOCKS * 8 * history.job["cells"]
    return most_input_bytes(process, upcoming + 1e-6) + pattern_bytes(process, time) + results


def memory_stays_within_its_bound(history):
    """Every high counts, or a large input that comes later would excuse an earlier excess."""
    for process in (it for it in history.processes if it.events["memory"]):
        highs = [(it, own_bytes(history, process, it["t"])) for it in process.events["memory"]]
        high, own = max(highs, key=lambda it: it[0]["bytes"] - it[1])
        history.times["(share of the memory bound)"].append(max(0, high["bytes"] - own) / high["bound"])
        if high["bytes"] > high["bound"] + own:
            yield 15, f"{process} had {high} at {history.at(high['t'])}, of which at most {own} were its own"


def memory_at_rest_is_within_its_bound(history):
    """With no call open, the caller has no input."""
    results = HELD_BLOCKS * 8 * history.job["cells"]
    for process in (it for it in history.processes if it.events["memory at rest"]):
        weights = [(it, results + pattern_bytes(process, it["t"])) for it in process.events["memory at rest"]]
        high, own = max(weights, key=lambda it: it[0]["bytes"] - it[1])
        history.times["(share of the bound at rest)"].append(max(0, high["bytes"] - own) / high["bound"])
        if high["bytes"] > high["bound"] + own:
            yield 15, f"{process} had {high} at {history.at(high['t'])}, of which at most {own} were its own"


def patterns_have_their_stated_size(history):
    for process in history.processes:
        restarts = [it["call"] for it in process.events["outcome"] if it.get("fault") == "Restarted"]
        for it in process.events["pattern"]:
            if it["committed"]:
                kept = any(it["made in"] <= call < it["call"] for call in restarts)
                history.counts["commits by a pattern"] += 1
                history.counts.update(["commits by a pattern that outlived a restart"] * kept)
            positions = max(8 * (it["values"] + it["block"]), 64 << 10)
            if it["bytes"] > 28 * it["values"] + positions + PLAN_BYTES:
                yield 24, f"{process} has a pattern that is larger than stated: {it}"


def buffers_stay_within_the_budget(history):
    for process in history.processes:
        for usage in process.events["usage"]:
            history.counts.update(["calls with several sweeps"] * (usage["sweeps"] > 1))
            if links := usage.get("links"):
                history.counts[f"calls on {links} links"] += 1
                is_twice = usage["passes"] == 1 and usage["sorted"] > history.job["writes"] / 2
                history.counts.update([f"calls that partitioned twice on {links} links"] * is_twice)
                history.counts.update([f"calls that streamed on {links} links"] * (usage["streamed"] > 0))
                history.counts.update([f"calls that waited for room on {links} links"] * (usage["stalls"] > 0))
                history.counts.update([f"calls of several passes on {links} links"] * (usage["passes"] > 1))
            if usage["buffers"] > process.settings["budget"]:
                yield 15, f"{process} reported {usage}, with the budget {process.settings['budget']}"


def shared_memory_has_no_name(history):
    """Such memory goes with the last process that holds it, so a job can leave none behind."""
    for process in history.processes:
        names = {name for it in process.events["shared"] for name, _, _ in it["files"]}
        for name in (it for it in names if not it.startswith("/memfd:")):
            yield 15, f"{process} mapped {name}, which would outlast it"


def shared_files(event, access=None):
    return {(event["boot"], inode) for _, inode, how in event["files"] if inode and access in (None, how)}


def the_replaced_leave_no_shared_memory(history):
    """Once a rank has committed with a process's successor, it holds neither its pool nor its rings."""
    aimed = (it for it in history.faults or [] if it.get("amid_neighbours"))
    history.counts.update(f"{it['kind']} amid neighbours" for it in aimed)
    for old in (it for it in history.processes if it.superseded < math.inf):
        written = set().union(*(shared_files(it, "rw-s") for it in old.events["shared"]))
        for other in (it for it in history.processes if it.rank != old.rank):
            later = (it.outcome for it in other.calls if it.made["t"] > old.superseded + history.skew)
            commit = next((it["t"] for it in later if it and "error" not in it), math.inf)
            # A look that was due may have been held up by a pause.
            stalls = [it["ended"] for it in other.events["stall"] if it["began"] < commit + LOOK_SECONDS]
            due, looks = max([commit, *stalls]) + LOOK_SECONDS, other.events["shared"]
            if due > other.ended or not any(shared_files(it) & written for it in looks):
                continue
            history.counts["replaced neighbours whose memory was traced"] += 1
            since = [it for it in looks if it["t"] <= due][-1:] + [it for it in looks if it["t"] > due]
            if held := next((it for it in since if shared_files(it) & written), None):
                yield 15, f"{other} still held memory of {old} after {history.at(due)}: {held['files']}"


CHECKS = [
    memory_stays_within_its_bound,
    memory_at_rest_is_within_its_bound,
    patterns_have_their_stated_size,
    buffers_stay_within_the_budget,
    shared_memory_has_no_name,
    the_replaced_leave_no_shared_memory,
]
