"""Promise 15, in jobs whose clients weigh themselves."""

# The client's reader holds four results and opens a fifth, and its caller holds one.
HELD_BLOCKS = 6
# An input takes 12 bytes a cell and 16 a value as its call is made, and at most 8 and 8 once it has begun.
BEGUN_SHARE = 2 / 3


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


def own_bytes(history, process, time):
    # A call is recorded once its input has been made.
    upcoming = min((it.made["t"] for it in process.calls if it.made["t"] > time), default=time)
    return most_input_bytes(process, upcoming + 1e-6) + HELD_BLOCKS * 8 * history.job["cells"]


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
    own = HELD_BLOCKS * 8 * history.job["cells"]
    for process in (it for it in history.processes if it.events["memory at rest"]):
        high = max(process.events["memory at rest"], key=lambda it: it["bytes"])
        history.times["(share of the bound at rest)"].append(max(0, high["bytes"] - own) / high["bound"])
        if high["bytes"] > high["bound"] + own:
            yield 15, f"{process} had {high} at {history.at(high['t'])}, of which at most {own} were its own"


def buffers_stay_within_the_budget(history):
    for process in history.processes:
        for usage in process.events["usage"]:
            history.counts.update(["calls with several sweeps"] * (usage["sweeps"] > 1))
            if usage["buffers"] > process.settings["budget"]:
                yield 15, f"{process} reported {usage}, with the budget {process.settings['budget']}"


CHECKS = [memory_stays_within_its_bound, memory_at_rest_is_within_its_bound, buffers_stay_within_the_budget]
